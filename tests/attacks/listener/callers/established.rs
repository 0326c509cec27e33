//! A provider that has paid itself, against the established providers that are connected already.

use std::{collections::HashSet, ops::Range, time::Duration};

use futures_util::{StreamExt, stream};
use meterline_host::{Net, Stream, Tls, frame};
use meterline_protocol::{
    Delegation, LedgerId, ProviderId, Submission, VERSION,
    hub::{Hello, MAX_DELEGATIONS, Party, Reply, Request},
    relay::{Envelope, MAX_CHANNELS, MAX_REPLY},
};
use tokio::{
    io::AsyncWriteExt,
    sync::mpsc,
    task::JoinSet,
    time::{Instant, sleep},
};

use super::{Calls, EPOCH_MS, HUB, pay, providers, voucher};
use crate::world::{Kind, Target, World, payer_key, provider_key};

/// The parties from this one on are the attacker's.
const HOSTILE: u32 = 100;
/// The names under which it earns a rate in turn.
const NAMES: Range<u32> = HOSTILE..HOSTILE + 16;
/// The connections that it opens under one name. A node has 17,000 places.
const CONNECTIONS: u32 = 15_000;

/// One connection of the attacker's.
struct Peer {
    kind: Kind,
    stream: Stream,
    frames: frame::Reader,
}

impl Peer {
    async fn greet(Target { kind, address, key, ledger }: &Target, party: u32) -> Option<Self> {
        let stream = Tls::default().dial(address, *key, Some(&provider_key(party))).await.ok()?;
        let mut peer = Self { kind: *kind, stream, frames: frame::Reader::new(MAX_REPLY) };
        let party = Party::Provider(ProviderId(party));
        let hello = Hello { version: VERSION, ledger: *ledger, hub: HUB, party };
        peer.send(&[Request::Hello(hello)]).await?;
        (peer.next().await? == Reply::Welcome).then_some(peer)
    }

    async fn greet_many(target: &Target, party: u32, count: u32) -> Vec<Self> {
        let greetings = stream::iter(0..count).map(|_| Self::greet(target, party));
        let peers: Vec<_> = greetings.buffer_unordered(32).collect().await;
        peers.into_iter().flatten().collect()
    }

    async fn send(&mut self, requests: &[Request]) -> Option<()> {
        let mut bytes = Vec::new();
        for request in requests {
            match self.kind {
                Kind::Relay => {
                    frame::put(&mut bytes, &Envelope { channel: 0, message: Some(request) });
                }
                _ => frame::put(&mut bytes, request),
            }
        }
        self.stream.write_all(&bytes).await.ok()?;
        self.stream.flush().await.ok()
    }

    async fn next(&mut self) -> Option<Reply> {
        match self.kind {
            Kind::Relay => {
                self.frames.next::<Envelope<Reply>>(&mut self.stream).await.ok()?.message
            }
            _ => self.frames.next(&mut self.stream).await.ok(),
        }
    }

    /// Pays itself, with too few vouchers on their way for the hub to count as overloaded.
    async fn earn(&mut self, payments: &[Submission]) {
        let mut owed = 0;
        for frame in payments.chunks(256) {
            self.send(&[Request::submit(frame.to_vec())]).await.unwrap();
            owed += frame.len();
            while owed > 512 {
                if let Reply::Answers(answers) = self.next().await.unwrap() {
                    owed -= answers.answers.len();
                }
            }
        }
    }

    /// Keeps a hub's queue full of forgeries.
    async fn keep_forging(mut self, forgery: Submission) -> Option<()> {
        let frame = [Request::submit(vec![forgery; 256])];
        let mut owed = 0;
        loop {
            while owed < 2048 {
                self.send(&frame).await?;
                owed += 256;
            }
            if let Reply::Answers(answers) = self.next().await? {
                owed -= answers.answers.len();
            }
        }
    }

    /// Opens `channels` to one hub, and keeps 32,768 forgeries waiting on all of them together.
    /// If it `renews` them, it replaces each channel at its first answer.
    async fn keep_forging_on(
        mut self,
        channels: u32,
        renews: bool,
        hello: Hello,
        forgery: Submission,
    ) {
        let (mut input, mut output) = tokio::io::split(self.stream);
        let (requests, mut unsent) = mpsc::unbounded_channel();
        let send = |channel, message| requests.send(Envelope { channel, message }).unwrap();
        let submit = |channel, count| {
            send(channel, Some(Request::Resume));
            send(channel, Some(Request::submit(vec![forgery; count])));
        };
        let read = async {
            send(0, None);
            let mut open = HashSet::<u32>::from_iter(1..=channels);
            open.iter().for_each(|&channel| send(channel, Some(Request::Hello(hello))));
            while let Ok(Envelope { channel, message }) = self.frames.next(&mut input).await {
                match message.filter(|_| open.contains(&channel)) {
                    Some(Reply::Welcome) => (0..1024 / channels).for_each(|_| submit(channel, 32)),
                    Some(Reply::Answers(_)) if renews => {
                        open.remove(&channel);
                        open.insert(channel + channels);
                        send(channel, None);
                        send(channel + channels, Some(Request::Hello(hello)));
                    }
                    Some(Reply::Answers(answers)) => submit(channel, answers.answers.len()),
                    Some(Reply::Goodbye(goodbye)) => panic!("{goodbye}"),
                    _ => {}
                }
            }
        };
        let write = async {
            let mut envelopes = Vec::new();
            while unsent.recv_many(&mut envelopes, 256).await > 0 {
                let mut bytes = Vec::new();
                envelopes.drain(..).for_each(|envelope| frame::put(&mut bytes, &envelope));
                output.write_all(&bytes).await.unwrap();
                output.flush().await.unwrap();
            }
        };
        tokio::select! {
            () = read => panic!("the relay closed the attacker's connection"),
            () = write => {}
        }
    }
}

fn payments(ledger: LedgerId, party: u32, count: u32) -> Vec<Submission> {
    let payer = payer_key(party);
    let payment = |total| Submission {
        voucher: voucher(ledger, &payer, party, total),
        attempt: 0.into(),
        price: None,
    };
    (1..=count).map(payment).collect()
}

fn forgery(ledger: LedgerId, party: u32) -> Submission {
    let voucher = voucher(ledger, &provider_key(party), party, 1);
    Submission { voucher, attempt: 0.into(), price: None }
}

/// An honest provider that is paid so many times a second.
fn honest(world: &World, kind: Kind, party: u32, rate: u32) -> Calls {
    let connect = providers(world, kind);
    let mut provider = None;
    Calls::every(Duration::from_secs(1) / rate, move |turn| {
        pay(provider.get_or_insert_with(|| connect(party)).clone(), turn)
    })
}

/// The attacker opens many connections under one name. Again and again, each of them sends one frame
/// of delegations, which costs 16 checks of signatures.
async fn bursts_starve_nobody(kind: Kind, pays_itself_once: bool) {
    let world = World::with_many_places(EPOCH_MS).await;
    let target = world.target(kind);
    let rates = [2, 200];
    let calls = rates.map(|rate| honest(&world, kind, rate, rate));
    if pays_itself_once {
        assert!(pay(providers(&world, kind)(HOSTILE), 1).await);
    }
    sleep(Duration::from_secs(5)).await;
    let mut peers = Peer::greet_many(&target, HOSTILE, CONNECTIONS).await;

    let began = Instant::now();
    let ours = provider_key(HOSTILE).public();
    let delegate = |it| {
        Delegation::sign(&provider_key(it), world.fleet.network().ledger, ProviderId(it), ours)
    };
    let mut others = (HOSTILE + 1..1000).cycle();
    let mut bursts = Vec::new();
    while began.elapsed() < Duration::from_secs(25) {
        let delegations = Vec::from_iter(others.by_ref().take(MAX_DELEGATIONS).map(delegate));
        let burst = [Request::Delegate(delegations), Request::Ping];
        let sent = Instant::now();
        for peer in &mut peers {
            peer.send(&burst).await;
        }
        for peer in &mut peers {
            peer.next().await;
        }
        bursts.push(sent.elapsed());
        sleep(Duration::from_millis(100)).await;
    }
    bursts.truncate(5);
    println!("{} connections, and bursts of {bursts:.1?}", peers.len());
    let mut failures = 0;
    for (rate, calls) in rates.into_iter().zip(calls) {
        failures += calls.failures(&format!("{rate} a second"), began).await;
    }
    world.fleet.crashed().unwrap();
    assert_eq!(failures, 0);
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_provider_with_a_rate_of_one_gains_nothing_by_many_connections_to_a_hub() {
    bursts_starve_nobody(Kind::Hub, true).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_provider_with_a_rate_of_one_gains_nothing_by_many_connections_to_a_relay() {
    bursts_starve_nobody(Kind::Relay, true).await;
}

/// The control: the same connections, in the registered class.
#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_provider_with_no_rate_gains_nothing_by_many_connections() {
    bursts_starve_nobody(Kind::Hub, false).await;
}

/// The attacker pays itself under 16 names in turn, never so fast that the hub is overloaded. Then
/// all of them send forgeries, and so do 200 names with no rate.
async fn a_flood_leaves_an_established_provider_its_rate(payments_a_name: u32) {
    let world = World::with_many_places(EPOCH_MS).await;
    let target = world.target(Kind::Hub);
    let calls = honest(&world, Kind::Hub, 1, 3000);
    sleep(Duration::from_secs(8)).await;
    let mut peers = Vec::new();
    for party in NAMES {
        let payments = payments(world.fleet.network().ledger, party, payments_a_name);
        let mut peer = Peer::greet(&target, party).await.unwrap();
        peer.earn(&payments).await;
        peers.push((Peer::greet(&target, party).await.unwrap(), party));
    }
    for party in 500..700 {
        peers.push((Peer::greet(&target, party).await.unwrap(), party));
    }
    sleep(Duration::from_secs(2)).await;

    let mut attack = JoinSet::new();
    for (peer, party) in peers {
        attack.spawn(peer.keep_forging(forgery(world.fleet.network().ledger, party)));
    }
    let began = Instant::now();
    sleep(Duration::from_secs(25)).await;
    let failures = calls.failures("3,000 a second", began).await;
    world.fleet.crashed().unwrap();
    assert_eq!(failures, 0);
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn rates_that_are_earned_in_turn_do_not_outweigh_an_established_provider() {
    a_flood_leaves_an_established_provider_its_rate(100_000).await;
}

/// The control: the same flood, from names that have earned nothing.
#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn names_with_no_rate_do_not_outweigh_an_established_provider() {
    a_flood_leaves_an_established_provider_its_rate(0).await;
}

/// One provider floods a relay over one connection. A newcomer then asks for 1,000 vouchers a second.
async fn a_newcomer_gets_its_share_of_a_relay(channels: u32, renews: bool) {
    let world = World::with_many_places(EPOCH_MS).await;
    let target = world.target(Kind::Relay);
    let party = Party::Provider(ProviderId(HOSTILE));
    let hello = Hello { version: VERSION, ledger: world.fleet.network().ledger, hub: HUB, party };
    assert!(pay(providers(&world, Kind::Relay)(0), 1).await);
    let peer = Peer::greet(&target, HOSTILE).await.unwrap();
    let attack = peer.keep_forging_on(
        channels,
        renews,
        hello,
        forgery(world.fleet.network().ledger, HOSTILE),
    );
    let newcomer = async {
        sleep(Duration::from_secs(3)).await;
        let (began, calls) = (Instant::now(), honest(&world, Kind::Relay, 1, 1000));
        sleep(Duration::from_secs(20)).await;
        calls.failures("1,000 a second", began).await
    };
    let failures = tokio::select! {
        () = attack => unreachable!(),
        failures = newcomer => failures,
    };
    world.fleet.crashed().unwrap();
    assert_eq!(failures, 0);
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_provider_gains_nothing_by_many_channels_to_one_hub() {
    a_newcomer_gets_its_share_of_a_relay(MAX_CHANNELS as u32, false).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_provider_gains_nothing_by_replacing_its_channels() {
    a_newcomer_gets_its_share_of_a_relay(MAX_CHANNELS as u32, true).await;
}

/// The control: as many forgeries, on one channel for each of the relay's links.
#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn a_provider_with_one_channel_on_each_link_starves_nobody() {
    a_newcomer_gets_its_share_of_a_relay(6, false).await;
}
