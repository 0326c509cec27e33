//! Honest clients, which use the stock library and never wait for one call before they make the next.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_client::{Client, Outcome, Provider};
use meterline_host::{Listener, Net, Os, Stream, Tls};
use meterline_protocol::{AccountIndex, Amount, HubId, ProviderId, PublicKey, SecretKey, Voucher};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    task::JoinSet,
    time::{Instant, interval, sleep, timeout},
};

use crate::world::{Kind, World, account, payer_key, provider_key};

const PROMISE: Duration = Duration::from_secs(10);
/// This many providers go straight to the hub, and as many again go through the relay.
const PROVIDERS: u32 = 8;
/// The first of them is paid this many times a second, and the others by Zipf's law.
const LARGEST_RATE: u32 = 500;
const NEWCOMER_INTERVAL: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// How long each call of each kind took, or why it failed.
type Record = BTreeMap<String, Vec<Result<Duration, String>>>;

pub struct Honest {
    record: Arc<Mutex<Record>>,
    stop: watch::Sender<()>,
    streams: JoinSet<()>,
}

impl Honest {
    pub async fn start(world: &World) -> Self {
        let mut honest =
            Self { record: Arc::default(), stop: watch::Sender::new(()), streams: JoinSet::new() };
        honest.pay_by_way_of(world, Kind::Hub, Kind::Relay, 0).await;
        honest.pay_by_way_of(world, Kind::Relay, Kind::Hub, 100).await;

        let client = world.fleet.client().clone();
        let hub = client.hub(HubId(0)).await.unwrap();
        client.settled(HubId(0)).await.unwrap();
        honest.repeat("proofs".into(), NEWCOMER_INTERVAL, move |_| {
            let client = client.clone();
            let hub = hub.clone();
            async move {
                let key = provider_key(0);
                while client
                    .pair_leaves(&hub, ProviderId(0), &key, &[AccountIndex(0)])
                    .await
                    .is_err()
                {
                    sleep(RETRY_INTERVAL).await;
                }
                Ok(())
            }
        });

        // A new client of the ledger waits to see a new root.
        let network = world.fleet.network().clone();
        honest.repeat("roots".into(), NEWCOMER_INTERVAL, move |_| {
            let client = Client::connect(&network);
            async move {
                let newest = async || Some(client.hub(HubId(0)).await.ok()?.newest_epoch());
                let first = newest().await.ok_or("the ledger did not answer")?;
                while newest().await <= Some(first) {
                    sleep(RETRY_INTERVAL).await;
                }
                Ok(())
            }
        });
        honest
    }

    /// Starts providers that can reach only `way`, so that an attack on it cannot be dodged.
    async fn pay_by_way_of(&mut self, world: &World, way: Kind, not: Kind, first_party: u32) {
        let net =
            Arc::new(Without(world.targets(&[not]).into_iter().map(|it| it.address).collect()));
        let ledger = world.fleet.ledger();
        let ledger_id = ledger.id();
        let connect = move |party| {
            let client = Client::new(net.clone(), Arc::new(Os), ledger.clone());
            Provider::new(&client, ProviderId(party), provider_key(party)).with_patience(PROMISE)
        };
        let pay = move |provider: Provider, payer: &SecretKey, total: u32| {
            let id = provider.id();
            let voucher = Voucher::sign(payer, ledger_id, account(id.0), id, Amount(total.into()));
            async move {
                match provider.accept(voucher, None).await {
                    Outcome::Paid(_) => Ok(()),
                    failure => Err(format!("{failure:?}")),
                }
            }
        };
        for rank in 0..PROVIDERS {
            let provider = connect(first_party + rank);
            let payer = payer_key(first_party + rank);
            let gap = Duration::from_secs(1) * (rank + 1) / LARGEST_RATE;
            let call = move |turn| pay(provider.clone(), &payer, turn + 1);
            self.repeat(format!("established, by way of the {way:?}"), gap, call);
        }
        self.repeat(format!("newcomers, by way of the {way:?}"), NEWCOMER_INTERVAL, move |turn| {
            let party = first_party + PROVIDERS + turn % (100 - PROVIDERS);
            pay(connect(party), &payer_key(party), turn + 1)
        });
    }

    /// Begins a `call` after every `gap`. Its time counts from when it was due.
    fn repeat<F: Future<Output = Result<(), String>> + Send + 'static>(
        &mut self,
        name: String,
        gap: Duration,
        call: impl Fn(u32) -> F + Send + 'static,
    ) {
        let record = self.record.clone();
        let mut stop = self.stop.subscribe();
        self.streams.spawn(async move {
            let mut calls = JoinSet::new();
            let mut ticks = interval(gap);
            for turn in 0.. {
                let due: Instant = tokio::select! {
                    _ = stop.changed() => break,
                    due = ticks.tick() => due,
                };
                let call = timeout(PROMISE.saturating_sub(due.elapsed()), call(turn));
                calls.spawn(async move {
                    call.await.map_err(|_| format!("call {turn} timed out"))??;
                    Ok(due.elapsed())
                });
            }
            let times = calls.join_all().await;
            record.lock().entry(name).or_default().extend(times);
        });
    }

    /// Waits for the calls under way, prints a summary, and describes the calls that failed.
    pub async fn finish(self) -> Vec<String> {
        self.stop.send_replace(());
        self.streams.join_all().await;
        let mut failures = Vec::new();
        println!();
        for (name, calls) in self.record.lock().iter() {
            let mut times = Vec::from_iter(calls.iter().flatten());
            times.sort();
            let summary = format!("{name}: {} of {} served in 10 s", times.len(), calls.len());
            let median = times.get(times.len() / 2);
            println!("{summary}; median {median:.0?}, slowest {:.1?}", times.last());
            if let Some(Err(first)) = calls.iter().find(|call| call.is_err()) {
                failures.push(format!("{summary}; the first failure: {first}"));
            }
        }
        failures
    }
}

/// The real network, less some addresses.
struct Without(Vec<String>);

#[async_trait]
impl Net for Without {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        if self.0.iter().any(|hidden| hidden == address) {
            return Err(io::ErrorKind::ConnectionRefused.into());
        }
        Tls::default().dial(address, theirs, ours).await
    }
}
