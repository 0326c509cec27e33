//! What people do with relays, other than pay through them: list them, and try to cheat them.

use std::{convert::Infallible, time::Duration};

use anyhow::{Context, ensure};
use futures_util::future::{join_all, try_join_all};
use meterline_host::frame;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, HubId, ProviderId, Submission, VERSION, Voucher,
    hub::{Denied, Goodbye, Hello, Party, Query, Reply, Request},
    ledger::Action,
    relay::{Envelope, MAX_REPLY, RelayInfo},
};
use tokio::time::{sleep, timeout};

use super::{Market, PATIENCE, Result};
use crate::{check::FOUNDING, dice::Dice};

const POLL_INTERVAL: Duration = Duration::from_millis(100);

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
    let account = AccountId { hub: HubId(0), index: AccountIndex(0) };
    let provider = ProviderId(1);
    let voucher = Voucher::sign(&scenario.stranger, scenario.ledger, account, provider, Amount(1));
    let submit = Request::Submit(vec![Submission { voucher, attempt: 0.into(), price: None }]);
    let ask = Request::Ask { id: 0, query: Query::Pair { account: account.index, provider } };
    loop {
        sleep(Duration::from_millis(dice.roll(0..=5000))).await;
        let relay = &relays[dice.index(relays.len())];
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
    let intruder = ProviderId(0);
    let key = market.provider_key(intruder);
    let mut stream = market.net.dial(&relay.address, relay.key, Some(key)).await?;
    let mut frames = frame::Reader::new(MAX_REPLY);
    let mut call = async |request: &Request| -> Result<Reply> {
        frame::send(&mut stream, &Envelope { channel: 0, message: Some(request) }).await?;
        frames.next::<Envelope<Reply>>(&mut stream).await?.message.context("an empty envelope")
    };
    let ledger = market.scenario.ledger;
    let hello = Hello { version: VERSION, ledger, hub: HubId(0), party: Party::Provider(intruder) };
    ensure!(call(&Request::Hello(hello)).await? == Reply::Welcome);
    call(request).await
}
