//! What people do with relays, other than pay through them: list them, and try to cheat them.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join_all};
use meterline_host::{Stream, frame};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, Submission, VERSION, Voucher,
    hub::{Answer, Denied, Goodbye, Hello, Party, Query, Reply, Request},
    ledger::Action,
    relay::{Envelope, MAX_REPLY, RelayInfo},
};
use tokio::time::{sleep, timeout};

use super::{Market, PATIENCE, Result};
use crate::{check::FOUNDING, dice::Dice};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const ACCOUNT: AccountId = AccountId { hub: HubId(0), index: AccountIndex(0) };

/// Gives the relays time to start. Otherwise most providers would begin at the replicas.
pub async fn await_start(market: &Market) {
    let serves = async |relay: RelayInfo, hub| {
        while market.client.check_relay(&relay, hub).await.is_err() {
            sleep(POLL_INTERVAL).await;
        }
    };
    let relays = market.scenario.relay_script.infos();
    let hubs = market.scenario.settings.hub_ids();
    let all = hubs.flat_map(|hub| relays.iter().map(move |relay| serves(relay.clone(), hub)));
    let _ = timeout(Duration::from_millis(FOUNDING), join_all(all)).await;
}

/// Has the hubs' owners list the relays that the script says, until the faults are over.
pub async fn keep_listing(market: &Market) -> Result<()> {
    let scenario = &market.scenario;
    let all = scenario.relay_script.infos();
    let mut listed = all.clone();
    while !all.is_empty() && (market.is_open() || listed != all) {
        sleep(POLL_INTERVAL).await;
        let relays = scenario.relay_script.listed_at(market.record.lock().now.ms);
        if relays != listed {
            let set = async |(hub, owner)| -> Result<_> {
                let action = Action::SetHubRelays { hub, relays: relays.clone() };
                market.transact(owner, action, 1).await?.context("cannot list relays")
            };
            try_join_all(scenario.settings.hub_ids().zip(&scenario.hub_owners).map(set)).await?;
            listed = relays;
        }
    }
    Ok(())
}

/// The first provider tries to submit the second one's vouchers at relays, and to read its pairs.
pub async fn keep_intruding(market: &Market, mut dice: Dice) -> Result<Infallible> {
    let scenario = &market.scenario;
    let relays = scenario.relay_script.infos();
    if relays.is_empty() {
        return std::future::pending().await;
    }
    let provider = ProviderId(1);
    let submit = Request::submit(vec![forgery(market, provider)]);
    let ask = Request::Ask { id: 0, query: Query::Pair { account: ACCOUNT.index, provider } };
    loop {
        sleep(Duration::from_millis(dice.roll(0..=5000))).await;
        let relay = &relays[dice.index(relays.len())];
        // In this story hub 0 has no faults, so only a full relay answers "again".
        if scenario.settings.only_relays_fail
            && let Ok(Ok(answers)) = timeout(PATIENCE, overfill(market, relay)).await
        {
            let mut after_the_first = answers.iter().skip_while(|it| **it != Answer::Again);
            let is_in_order = after_the_first.all(|it| *it == Answer::Again);
            ensure!(is_in_order, "overtaken: a full relay answered {answers:?}");
        }
        let request = dice.pick(&[&submit, &ask]);
        if let Ok(Ok(reply)) = timeout(PATIENCE, intrude(market, relay, request)).await {
            let is_denied = matches!(
                reply,
                Reply::Goodbye(Goodbye::NotYours { .. } | Goodbye::UnknownParty)
                    | Reply::Found { result: Err(Denied::NotYours), .. }
            );
            ensure!(is_denied, "intruder: another provider's {request:?} got {reply:?}");
            market.record.lock().tally("IntruderDenied".into());
        }
    }
}

async fn intrude(market: &Market, relay: &RelayInfo, request: &Request) -> Result<Reply> {
    let mut channel = Channel::open(market, relay).await?;
    channel.send(request).await?;
    loop {
        match channel.next().await? {
            // A relay says unasked whether it reaches the hub. That is no reply to the request.
            Reply::CutOff | Reply::Pong => {}
            reply => return Ok(reply),
        }
    }
}

/// Sends more forgeries than a short queue holds, and then one more without a `Resume`.
async fn overfill(market: &Market, relay: &RelayInfo) -> Result<Vec<Answer>> {
    let mut channel = Channel::open(market, relay).await?;
    let mut answers = BTreeMap::new();
    for count in [12, 1] {
        let expected = answers.len() + count;
        // Each has its own frame, since a queue that has any room takes a whole one.
        for _ in 0..count {
            channel.send(&Request::submit(vec![forgery(market, ProviderId(0))])).await?;
        }
        while answers.len() < expected {
            if let Reply::Answers(frame) = channel.next().await? {
                answers.extend((frame.first..).zip(frame.answers));
            }
        }
    }
    Ok(answers.into_values().collect())
}

/// A voucher that changes nothing if it does reach the hub.
fn forgery(market: &Market, provider: ProviderId) -> Submission {
    let scenario = &market.scenario;
    let voucher = Voucher::sign(&scenario.stranger, scenario.ledger, ACCOUNT, provider, Amount(1));
    Submission { voucher, attempt: 0.into(), price: None }
}

/// The first provider's channel to hub 0, with no library in between.
struct Channel {
    stream: Stream,
    frames: frame::Reader,
}

impl Channel {
    async fn open(market: &Market, relay: &RelayInfo) -> Result<Self> {
        let provider = ProviderId(0);
        let key = market.provider_key(provider);
        let stream = market.net.dial(&relay.address, relay.key, Some(key)).await?;
        let mut channel = Self { stream, frames: frame::Reader::new(MAX_REPLY) };
        let ledger = market.scenario.ledger;
        let party = Party::Provider(provider);
        let hello = Hello { version: VERSION, ledger, hub: ACCOUNT.hub, party };
        channel.send(&Request::Hello(hello)).await?;
        ensure!(channel.next().await? == Reply::Welcome);
        Ok(channel)
    }

    async fn send(&mut self, request: &Request) -> Result<()> {
        let envelope = Envelope { channel: 0, message: Some(request) };
        Ok(frame::send(&mut self.stream, &envelope).await?)
    }

    async fn next(&mut self) -> Result<Reply> {
        let envelope: Envelope<Reply> = self.frames.next(&mut self.stream).await?;
        envelope.message.context("an empty envelope")
    }
}
