//! The story of a hub that is offered four times what its CPU budget can check.
//!
//! Three floods run at once, all through the real client library: from many new identities, from an
//! established provider, and from one payer of another established provider. Meanwhile the other
//! established providers carry on as before, and newcomers arrive.

pub mod backlog;
mod check;

use std::{ops::Range, sync::Arc, time::Duration};

use anyhow::anyhow;
use futures_util::future::join_all;
use meterline_client::{
    Client, Identity, Trouble,
    ledger::Remote,
    link::{Limits, Link, Sent, Sink, Verified},
};
use meterline_host::Host;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, Refusal, Submission, Voucher, hub::Party,
    ledger::HubInfo,
};
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::{
    check::FOUNDING,
    dice::Dice,
    record::Shared,
    scenario::{Payer, Scenario, Settings},
    world::Millis,
};

/// The established providers have had 8 s to earn their rates when this begins.
const FLOOD: Range<Millis> = 14_000..34_000;
pub const KILL_AT: Millis = 19_000;
pub const END: Millis = 38_000;
/// The window of each link, and of each connection at the hub. This hub is a hundred times slower
/// than a real one, so its queues are shorter too.
pub const WINDOW: usize = 512;
const TICK: Millis = 20;
/// The floods offer this many times what the hub can check.
const OVERLOAD: u32 = 4;
/// One voucher in this many of a flood is a true payment. The rest are forgeries, which cost the hub
/// as much and the simulation far less.
const TRUE_ONE_IN: u64 = 16;

const ESTABLISHED: u32 = 8;
const NEWCOMERS: u32 = 12;
const NEW_IDENTITIES: u32 = 120;
/// There are this many providers, and provider `n` is paid by account `n`. The last account is that of
/// the flooding payer.
const PARTIES: u32 = ESTABLISHED + NEWCOMERS + NEW_IDENTITIES + 1;
/// The established provider that floods, and the one that is flooded by a payer.
const GREEDY: u32 = 2;
const FLOODED: u32 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Role {
    Established,
    /// The usual payer of the provider that another payer floods.
    Bystander,
    Newcomer,
    Flood,
}

/// One payer's vouchers for one provider.
#[derive(Clone, Debug)]
struct Stream {
    role: Role,
    payer: u32,
    per_s: u32,
    span: Range<Millis>,
}

/// One voucher, and what became of it.
#[derive(Clone, Copy, Debug)]
struct Call {
    role: Role,
    provider: u32,
    offered_at: Millis,
    is_forged: bool,
    was_shed: bool,
    answer: Option<(Millis, Result<(), Refusal>)>,
}

#[derive(Default)]
struct Log {
    calls: Vec<Call>,
    /// When each connection was lost or could not be made, by which provider, and why.
    troubles: Vec<(Millis, u32, Trouble)>,
}

#[derive(Clone)]
struct Recorder {
    log: Arc<Mutex<Log>>,
    record: Shared,
    provider: u32,
}

impl Sink for Recorder {
    type Token = usize;

    fn deliver(&mut self, sent: Sent<usize>, outcome: Result<Verified<'_>, Refusal>) {
        self.log.lock().calls[sent.token].answer = Some((self.now(), outcome.map(drop)));
    }

    fn trouble(&mut self, trouble: &Trouble) {
        self.log.lock().troubles.push((self.now(), self.provider, trouble.clone()));
    }
}

impl Recorder {
    fn now(&self) -> Millis {
        self.record.lock().now.ms
    }

    async fn until(&self, at: Millis) {
        sleep(Duration::from_millis(at.saturating_sub(self.now()))).await;
    }
}

pub fn parties(settings: &Settings) -> u32 {
    if settings.backlog_load.is_some() { backlog::PROVIDERS + 1 } else { PARTIES }
}

pub fn payer(index: u32, dice: &mut Dice) -> Payer {
    Payer {
        owner: dice.key(),
        signer: dice.key(),
        hub: HubId(0),
        deposit: Amount(1 << 30),
        pairs: 1,
        withdraws: false,
        account: Some(account(index)),
    }
}

fn account(index: u32) -> AccountId {
    AccountId { hub: HubId(0), index: AccountIndex(index) }
}

/// What is offered through `provider`.
fn streams(provider: u32, settings: &Settings) -> Vec<Stream> {
    let checks_per_s = settings.checks_per_s.expect("an overload has a CPU budget");
    let stream = |role, per_s, span| Stream { role, payer: provider, per_s, span };
    if let Some(load) = settings.backlog_load {
        let limit = 3 * checks_per_s;
        let before = if settings.is_strict_backlog { limit * load } else { limit / 2 };
        let offers = backlog::offers(provider, before, limit * load);
        return offers.map(|(per_s, span)| stream(Role::Flood, per_s, span)).into();
    }
    let whole_flood = OVERLOAD * 3 * checks_per_s;
    // The established providers follow Zipf's law. Together they would fill half of one replica.
    let usual = checks_per_s / 5 / (provider + 1);
    let always = FOUNDING..END - 2000;
    match provider {
        _ if settings.needs_every_replica => {
            vec![stream(Role::Flood, 3 * checks_per_s * 9 / 10 / PARTIES, FLOOD.start..END)]
        }
        GREEDY => vec![
            stream(Role::Established, usual, FOUNDING..FLOOD.start - 1000),
            stream(Role::Flood, whole_flood / 8, FLOOD),
        ],
        FLOODED => vec![
            stream(Role::Bystander, usual, always),
            Stream { payer: PARTIES - 1, ..stream(Role::Flood, whole_flood / 8, FLOOD) },
        ],
        0..ESTABLISHED => vec![stream(Role::Established, usual, always)],
        _ if provider < ESTABLISHED + NEWCOMERS => {
            let arrives_at = FLOOD.start + 1000 * Millis::from(provider - ESTABLISHED + 1);
            vec![stream(Role::Newcomer, 2, arrives_at..arrives_at + 2000)]
        }
        _ => vec![stream(Role::Flood, whole_flood * 3 / 4 / NEW_IDENTITIES, FLOOD)],
    }
}

/// Plays the story, and fails with the first promise that was broken.
pub async fn run(host: Host, scenario: Arc<Scenario>, record: Shared) -> anyhow::Result<()> {
    let network = scenario.network();
    let ledger =
        Remote::with_patience(host.net.clone(), host.system.clone(), &network, Duration::MAX);
    let client = Client::new(host.net, host.system, Arc::new(ledger));
    let hub = client.hub(HubId(0)).await?;
    let log = Arc::<Mutex<Log>>::default();
    let sell = |provider| {
        let recorder = Recorder { log: log.clone(), record: record.clone(), provider };
        sell(&scenario, client.independent(), &hub, recorder)
    };
    join_all((0..parties(&scenario.settings) - 1).map(sell)).await;

    let log = log.lock();
    let mut record = record.lock();
    record.tally(
        if hub.relays.is_empty() { "OverloadedDirectly" } else { "OverloadedByRelay" }.into(),
    );
    if log.calls.iter().any(|call| call.was_shed) {
        record.tally("Shed".into());
    }
    if let Some(load) = scenario.settings.backlog_load {
        record.tally(format!("Load{load}"));
    }
    check::everything(&scenario.settings, &log).map_err(|violation| anyhow!(violation))
}

/// Offers one provider's streams, without ever waiting for an answer.
async fn sell(scenario: &Scenario, client: Client, hub: &HubInfo, recorder: Recorder) {
    let provider = recorder.provider;
    let streams = streams(provider, &scenario.settings);
    recorder.until(streams[0].span.start).await;
    let id = ProviderId(provider);
    let identity =
        Identity::new(Party::Provider(id), scenario.providers[provider as usize].clone());
    let limits = Limits { window: WINDOW, ..Limits::default() };
    let link = Link::open(client.route_to(hub), identity, limits, recorder.clone());
    let sign = |payer: u32, total: u64| {
        let signer = &scenario.payers[payer as usize].signer;
        Voucher::sign(signer, scenario.ledger, account(payer), id, Amount(total))
    };
    let forge = |stream: &Stream| Voucher { total: Amount(2), ..sign(stream.payer, 1) };
    let forgeries = Vec::from_iter(streams.iter().map(forge));
    let mut total = 0;
    for now in (streams[0].span.start..scenario.settings.calm_at).step_by(TICK as usize) {
        recorder.until(now).await;
        for (stream, forgery) in streams.iter().zip(&forgeries) {
            let due = |at: Millis| Millis::from(stream.per_s) * (at - stream.span.start) / 1000;
            let numbers = if stream.span.contains(&now) { due(now)..due(now + TICK) } else { 0..0 };
            for number in numbers {
                total += 1;
                let is_forged = stream.role == Role::Flood && number % TRUE_ONE_IN > 0;
                let voucher = if is_forged { *forgery } else { sign(stream.payer, total) };
                let submission = Submission { voucher, attempt: total.into(), price: None };
                let calls = &mut recorder.log.lock().calls;
                let was_shed = link.submit(submission, calls.len()).is_err();
                let role = stream.role;
                calls.push(Call {
                    role,
                    provider,
                    offered_at: now,
                    is_forged,
                    was_shed,
                    answer: None,
                });
            }
        }
    }
}
