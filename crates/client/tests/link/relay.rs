//! A scripted relay, and what a provider does when it is slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meterline_client::{
    Identity,
    link::{Limits, Link},
};
use meterline_host::{Net, Stream, frame};
use meterline_protocol::{
    ProviderId,
    hub::{MAX_REPLY, MAX_REQUEST, Party, Reply, Request},
    relay::{ENVELOPE_BYTES, Envelope},
};
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use crate::{
    Collect,
    scripted::{Hub, Mood, REFUSED, key},
    submission,
};

/// Each channel of this connection leads to the first replica of `behind`.
pub fn open(behind: Hub) -> Stream {
    let (ours, theirs) = tokio::io::duplex(1000);
    let (mut from, mut to) = tokio::io::split(theirs);
    let (replies, mut outbox) = mpsc::unbounded_channel::<Envelope<Reply>>();
    tokio::spawn(async move {
        while let Some(reply) = outbox.recv().await {
            let _ = frame::send(&mut to, &reply).await;
        }
    });
    tokio::spawn(async move {
        let mut reader = frame::Reader::new(MAX_REQUEST + ENVELOPE_BYTES);
        let (mut channels, mut used) = (BTreeMap::new(), BTreeSet::new());
        while let Ok(Envelope::<Request> { channel, message }) = reader.next(&mut from).await {
            let Some(request) = message else { continue };
            if let Request::Hello(_) = request {
                let mut stream = behind.dial("0", key().public(), None).await.unwrap();
                if behind.0.lock().blames_the_hub {
                    stream = buffered(stream);
                }
                let ((mut from, to), replies) = (tokio::io::split(stream), replies.clone());
                channels.insert(channel, to);
                tokio::spawn(async move {
                    let mut reader = frame::Reader::new(MAX_REPLY);
                    while let Ok(reply) = reader.next(&mut from).await {
                        let _ = replies.send(Envelope { channel, message: Some(reply) });
                    }
                });
            }
            if let Request::Submit(_) = request {
                used.insert(channel);
            }
            if matches!(request, Request::Ping) && !used.contains(&channel) {
                // The first is what a relay says unasked while it is too busy to read.
                let answer =
                    if behind.0.lock().blames_the_hub { Reply::SlowDown } else { Reply::Pong };
                for reply in [Reply::SlowDown, answer] {
                    let _ = replies.send(Envelope { channel, message: Some(reply) });
                }
                continue;
            }
            let _ = frame::send(channels.get_mut(&channel).unwrap(), &request).await;
        }
    });
    Box::new(ours)
}

/// A sound relay reads on, however slow its hub is.
fn buffered(mut stream: Stream) -> Stream {
    let (ours, mut theirs) = tokio::io::duplex(usize::MAX);
    tokio::spawn(async move { tokio::io::copy_bidirectional(&mut theirs, &mut stream).await });
    Box::new(ours)
}

#[tokio::test(start_paused = true)]
async fn a_provider_leaves_a_starved_relay_unless_the_replicas_are_starved_too() {
    for (replicas, blames_the_hub) in
        [(Mood::Well, false), (Mood::Starved, false), (Mood::Starved, true)]
    {
        let (hub, behind) = (Hub::default(), Hub::default());
        behind.set(0, Mood::Starved);
        behind.0.lock().blames_the_hub = blames_the_hub;
        hub.0.lock().moods = [replicas; 3];
        hub.0.lock().relay = Some(behind);
        let ((_client, route), (sender, mut deliveries)) =
            (hub.client_and_route(), mpsc::unbounded_channel());
        let provider = Identity::new(Party::Provider(ProviderId(0)), key());
        let link = Link::open(route.clone(), provider, Limits::default(), Collect(sender));
        let (mut shed, mut longest) = (0, 0);
        // It is offered 1,000 a second for a minute.
        for tick in 0..6000 {
            shed += (0..10).filter(|_| link.submit(submission(REFUSED.0), tick).is_err()).count();
            sleep(Duration::from_millis(10)).await;
            while let Ok((offered_in, _)) = deliveries.try_recv() {
                longest = longest.max(10 * (tick - offered_in));
            }
            assert!(replicas == Mood::Well || route.is_relay(link.connection().unwrap()));
        }
        if replicas == Mood::Well {
            assert!(shed == 0 && longest < 5000, "{shed} shed, {longest} ms");
        } else {
            let dials = hub.0.lock().dials;
            assert!(shed > 0 && dials < if blames_the_hub { 2 } else { 60 }, "{dials}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn after_a_long_outage_a_provider_finds_the_hub_within_10_s_past_a_relay_and_a_replica() {
    for turn in 0..300 {
        let (hub, behind) = (Hub::default(), Hub::default());
        hub.0.lock().relay = Some(behind.clone());
        let ((_client, route), (sender, mut deliveries)) =
            (hub.client_and_route(), mpsc::unbounded_channel());
        let provider = Identity::new(Party::Provider(ProviderId(0)), key());
        let link = Link::open(route, provider, Limits::default(), Collect(sender));
        link.submit(submission(REFUSED.0), 0).unwrap();
        assert_eq!(deliveries.recv().await.unwrap().0, 0);

        behind.set(0, Mood::CutOff);
        hub.0.lock().moods = [Mood::Frozen; 3];
        link.submit(submission(REFUSED.0), 1).unwrap();
        sleep(Duration::from_millis(30_000 + 100 * turn as u64)).await;
        assert!(hub.0.lock().dials < 45, "{} dials", hub.0.lock().dials);

        hub.0.lock().moods = [Mood::Well; 3];
        hub.set(turn % 3, [Mood::Frozen, Mood::Dead][turn % 2]);
        let returned = Instant::now();
        assert_eq!(deliveries.recv().await.unwrap().0, 1);
        assert!(returned.elapsed() < Duration::from_secs(10), "{:?}", returned.elapsed());
    }
}
