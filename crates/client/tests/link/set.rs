//! Links that one loop drives.

use std::{future::poll_fn, time::Duration};

use meterline_client::{
    Identity,
    link::{Limits, Link, Links},
};
use meterline_protocol::{ProviderId, Receipt, hub::Party};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

use crate::{
    Collect,
    scripted::{Hub, Mood, key},
    submission,
};

/// Returns the tokens that were delivered within so many milliseconds.
async fn drive(links: &mut Links<u64>, ms: u64) -> Vec<u64> {
    let (sender, mut deliveries) = mpsc::unbounded_channel();
    let (mut sink, mut batch) = (Collect(sender), Vec::new());
    let run = async {
        loop {
            poll_fn(|cx| links.poll_ready(cx)).await;
            links.take_ready(&mut batch);
            batch.iter().for_each(|link| links.run(*link, &mut sink));
        }
    };
    let _: Result<(), _> = timeout(Duration::from_millis(ms), run).await;
    Vec::from_iter(std::iter::from_fn(|| Some(deliveries.try_recv().ok()?.0)))
}

#[tokio::test(start_paused = true)]
async fn each_link_of_a_set_leaves_a_bad_replica_as_soon_as_one_with_a_task_does() {
    for (mood, within_ms) in [
        (Mood::Dead, 50),
        (Mood::Forging, 50),
        (Mood::Frozen, 1000),
        (Mood::Undecided, 1500),
        (Mood::Stuck, 5050),
    ] {
        let (hub, mut links) = (Hub::default(), Links::default());
        let route = hub.route();
        for _ in 0..3 {
            links.add(route.clone(), Identity::anyone(), Limits { window: 60, queue: 200 });
        }
        drive(&mut links, 1).await;
        hub.set(0, mood);
        for total in 0..450 {
            links.submit(total as usize % 3, submission(total), total).unwrap();
        }
        let delivered = drive(&mut links, within_ms).await;
        for link in 0..3 {
            let own = delivered.iter().copied().filter(|total| total % 3 == link);
            assert!(own.eq((link..450).step_by(3)), "{mood:?}: {delivered:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_relays_socket_is_still_read_once_the_link_that_read_it_last_has_gone() {
    let (hub, mut links) = (Hub::default(), Links::default());
    hub.0.lock().relay = Some(Hub::default());
    let (_client, route) = hub.client_and_route();
    let provider = Identity::new(Party::Provider(ProviderId(0)), key());
    let link = links.add(route.clone(), provider.clone(), Limits::default());
    drive(&mut links, 1).await;

    let (sender, _deliveries) = mpsc::unbounded_channel();
    let other = Link::open(route.clone(), provider, Limits::default(), Collect(sender));
    sleep(Duration::from_millis(1)).await;
    assert!(route.is_relay(other.connection().unwrap()));
    drop(other);
    sleep(Duration::from_millis(1)).await;
    links.submit(link, submission(1), 1).unwrap();
    assert_eq!(drive(&mut links, 10).await, [1]);
}

#[tokio::test(start_paused = true)]
async fn many_providers_receipts_are_all_shown_but_not_at_once() {
    let (hub, mut links) = (Hub::default(), Links::default());
    let link = links.add(hub.route(), Identity::anyone(), Limits::default());
    drive(&mut links, 1).await;
    let receipt: Receipt = borsh::BorshDeserialize::deserialize(&mut &[0; 512][..]).unwrap();
    (0..500).for_each(|_| links.show(link, receipt.clone()));
    drive(&mut links, 10).await;
    assert_eq!(hub.0.lock().shown, 65);
    drive(&mut links, 10_000).await;
    assert_eq!(hub.0.lock().shown, 500);
}
