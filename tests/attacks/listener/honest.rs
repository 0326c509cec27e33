//! Honest clients, which use the stock library and never wait for one call before they make the next.

use std::{collections::BTreeMap, fmt::Debug, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use futures_util::future::{join_all, try_join};
use meterline_client::{Client, Identity, Inquirer, Operator, Outcome, Provider, Route, keyfile};
use meterline_host::{Listener, Net, Os, Stream, Tls};
use meterline_protocol::{
    AccountIndex, Amount, HubId, ProviderId, PublicKey, SecretKey, Voucher,
    hub::{Party, Query},
    rules::Rule,
};
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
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
const EXIT_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// When a call was due, and how long it took or why it failed.
type Call = (Instant, Result<Duration, String>);
/// The calls of each kind.
type Record = BTreeMap<String, Vec<Call>>;

pub struct Honest {
    record: Arc<Mutex<Record>>,
    /// When each phase of the test began. The waits are printed for each.
    phases: Mutex<Vec<(Instant, &'static str)>>,
    stop: watch::Sender<()>,
    streams: JoinSet<()>,
}

impl Honest {
    pub async fn start(world: &World) -> Self {
        let mut honest = Self {
            record: Arc::default(),
            phases: vec![(Instant::now(), "before")].into(),
            stop: watch::Sender::new(()),
            streams: JoinSet::new(),
        };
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
        honest.take_money_out(world);
        honest.operate(world);
        honest
    }

    pub fn begin_phase(&self, name: &'static str) {
        self.phases.lock().push((Instant::now(), name));
    }

    /// Each call is that of a new client, which must connect to the ledger and to a validator.
    fn take_money_out(&mut self, world: &World) {
        let network = world.fleet.network().clone();
        self.repeat("claims and withdrawals".into(), EXIT_INTERVAL, move |turn| {
            let client = Client::connect(&network);
            async move {
                let party = turn % PROVIDERS;
                let provider = Provider::new(&client, ProviderId(party), provider_key(party));
                let payer = payer_key(party);
                let requested = client.request_withdrawal(&payer, account(party), Amount(1));
                let (claim, _) = try_join(provider.claim(), requested).await.map_err(describe)?;
                if claim.missed.is_empty() { Ok(()) } else { Err(describe(claim)) }
            }
        });
    }

    /// Uses the ports that the public does not know: the hub's private ones, and those for health.
    fn operate(&mut self, world: &World) {
        let layout = world.fleet.layout();
        let owner = keyfile::read(&layout.owner_key_file(HubId(0))).unwrap();
        let (ledger, hub_key) = (layout.network.ledger, layout.hubs[0].0);
        let private = world.private.clone();
        self.repeat("the operator".into(), EXIT_INTERVAL, move |turn| {
            let net = Arc::new(Tls::default());
            let route = Route::new(net, Arc::new(Os), ledger, HubId(0), hub_key, private.clone());
            let mut operator = Operator::new(route, owner.clone());
            let rule = Rule::Payer { account: AccountIndex(u32::MAX - turn), is_refused: true };
            async move { operator.set(&[rule]).await.map(drop).map_err(describe) }
        });
        let nodes = world.fleet.nodes().iter();
        let addresses = Vec::from_iter(nodes.map(|node| node.http().unwrap().to_owned()));
        self.repeat("health checks".into(), NEWCOMER_INTERVAL, move |_| {
            let checks = join_all(addresses.clone().into_iter().map(check_health));
            async move {
                let failures = Vec::from_iter(checks.await.into_iter().filter_map(Result::err));
                // One node may have been killed.
                if failures.len() <= 1 { Ok(()) } else { Err(describe(failures)) }
            }
        });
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
        let client = connect(first_party).client().clone();
        self.repeat(format!("queries, by way of the {way:?}"), NEWCOMER_INTERVAL, move |_| {
            let client = client.clone();
            async move {
                let provider = ProviderId(first_party);
                let identity = Identity::new(Party::Provider(provider), provider_key(first_party));
                let route = client.route(HubId(0)).await.map_err(describe)?;
                let pair = Query::Pair { account: AccountIndex(first_party), provider };
                Inquirer::new(route, identity).ask(pair, PROMISE).await.map(drop).map_err(describe)
            }
        });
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
                    let ended = call.await.unwrap_or(Err(format!("call {turn} timed out")));
                    (due, ended.map(|()| due.elapsed()))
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
        let phases = self.phases.into_inner();
        let mut failures = Vec::new();
        println!();
        for (name, calls) in self.record.lock().iter() {
            let served = calls.iter().filter(|(_, call)| call.is_ok()).count();
            let summary = format!("{name}: {served} of {} served in 10 s", calls.len());
            println!("{summary}; p99 and slowest {}", describe_waits(calls, &phases));
            if let Some((_, Err(first))) = calls.iter().find(|(_, call)| call.is_err()) {
                failures.push(format!("{summary}; the first failure: {first}"));
            }
        }
        failures
    }
}

fn describe_waits(calls: &[Call], phases: &[(Instant, &str)]) -> String {
    let describe_phase = |(index, &(_, name)): (usize, &(Instant, &str))| {
        let is_in_phase = |due| phases.iter().rposition(|(began, _)| *began <= due) == Some(index);
        let in_phase = calls.iter().filter(|(due, _)| is_in_phase(*due));
        let mut ms = Vec::from_iter(in_phase.flat_map(|(_, call)| call).map(Duration::as_millis));
        ms.sort();
        Some(format!("{name} {} and {} ms", ms.get(ms.len() * 99 / 100)?, ms.last()?))
    };
    Vec::from_iter(phases.iter().enumerate().filter_map(describe_phase)).join(", ")
}

fn describe(failure: impl Debug) -> String {
    format!("{failure:?}")
}

async fn check_health(address: String) -> io::Result<()> {
    let mut stream = TcpStream::connect(&address).await?;
    stream.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await?;
    let mut page = String::new();
    stream.read_to_string(&mut page).await?;
    if page.ends_with("alive\n") { Ok(()) } else { Err(io::Error::other(page)) }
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
