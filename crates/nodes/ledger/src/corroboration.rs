//! Compares the ledger's state with what its hubs have read, since its machines may have been restored
//! from snapshots, or its founding folders used before (R7).

use std::{convert::Infallible, io, time::Duration};

use futures_util::future::join_all;
use meterline_client::Route;
use meterline_host::{Host, frame};
use meterline_protocol::{
    Epoch, Height, HubId, LedgerId, VERSION,
    ledger::{HubInfo, ValidatorInfo},
    validator::proofs::{Finding, MAX_REPLY, Query, Reply, Request},
};
use meterline_replica::{Corroboration, Label, Replica, founding_date};
use tokio::time::{sleep, timeout};

use crate::machine::{Mock, View};

/// A hub that is silent for this long is passed over, or a dead one would keep its payers from their exit.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
const READ_AGAIN_AFTER: Duration = Duration::from_millis(100);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// All hubs read the same blocks, so a few are enough.
const MOST_HUBS: usize = 16;
/// How many of the ledger's last blocks a running validator may have missed when the ledger stopped.
const USUAL_LAG: u64 = 2;
/// A block that this folder lacks. The hub that named it may be silent at the next start.
const READ_BY_A_HUB: Label = Label("hub-read-");
/// Two foundings from the same files cannot see each other, and have the same id. A real one follows
/// soon on the writing, while a copy is usually made later.
const FOUND_WITHIN_MS: u64 = 24 * 3_600_000;
const TOO_OLD: &str = "these founding folders are over a day old. If they were ever started \
    elsewhere, each network would take the other's vouchers. Run `fleet write` again for a new \
    network, or `member adopt` if they never were";

/// Whether this folder is too old to found a ledger without an operator's word.
pub fn is_too_old_to_found(host: &Host) -> io::Result<bool> {
    let age_ms = |date| host.system.unix_ms().saturating_sub(date);
    Ok(founding_date::read(host)?.is_some_and(|date| age_ms(date) > FOUND_WITHIN_MS))
}

/// Holds the replica back for as long as its state seems old.
pub async fn run(
    host: &Host,
    replica: &Replica<Mock>,
    view: &View,
    is_too_old: bool,
) -> Infallible {
    let forget = async {
        if replica.status().wait_for(|it| it.is_corroborated).await.is_ok()
            && let Err(error) = READ_BY_A_HUB.clear(host)
        {
            tracing::warn!(%error, "cannot remove the note of what a hub has read");
        }
    };
    tokio::join!(biased; replica.corroborate(compare(host, replica, view, is_too_old)), forget).0
}

async fn compare(host: &Host, replica: &Replica<Mock>, view: &View, is_too_old: bool) {
    let (by_a_hub, by_a_quorum) =
        tokio::join!(biased; newest_read(host, view), read_by_a_quorum(host, view));
    let said = by_a_hub.max(by_a_quorum.unwrap_or_default());
    // The view shows only what is confirmed, and a peer may have made blocks since this start.
    while replica.read(|_| ()).await.is_err() {
        sleep(READ_AGAIN_AFTER).await;
    }
    let ours = view.height();
    loop {
        let why = match remember(host, said, ours).await {
            Err(error) => format!("cannot keep the note of what a hub has read: {error}"),
            Ok(read) if read > ours && !do_validators_end_at(host, view, ours).await => format!(
                "a hub has read block {read}, as it or its validators say, and this ledger ends at \
                 block {ours}: it seems to run on old copies of its folders. Start it on the \
                 newest ones. `member adopt` goes on from these, and loses any later blocks"
            ),
            Ok(_) if ours == Height(0) && is_too_old => TOO_OLD.into(),
            Ok(_) => return replica.note_corroboration(Corroboration::Given),
        };
        replica.note_corroboration(Corroboration::Contradicted);
        tracing::error!("{why}");
        sleep(COMPLAIN_EVERY).await;
    }
}

/// Returns the newest block that a hub has named at this start or at an earlier one.
async fn remember(host: &Host, said: Height, ours: Height) -> io::Result<Height> {
    let earlier = Height(READ_BY_A_HUB.values(host)?.into_iter().max().unwrap_or(0));
    if said > ours.max(earlier) {
        READ_BY_A_HUB.add(host, said.0)?;
        host.disk.sync().await?;
    }
    Ok(said.max(earlier))
}

/// A hub cannot prove what it has read, but a quorum of validators has an honest one (A8).
async fn do_validators_end_at(host: &Host, view: &View, ours: Height) -> bool {
    read_by_a_quorum(host, view).await.is_some_and(|it| it <= ours && ours.0 - it.0 <= USUAL_LAG)
}

/// The newest block that a quorum of any hub's validators has read.
async fn read_by_a_quorum(host: &Host, view: &View) -> Option<Height> {
    let (ledger, hubs) = hubs_to_ask(view);
    let asked = Vec::from_iter(hubs.iter().map(|hub| read_by_validators(host, ledger, hub)));
    let sets = join_all(asked).await;
    let of_each = hubs.iter().zip(sets).filter_map(|(hub, mut read)| {
        read.sort_unstable();
        read.get(read.len().checked_sub(hub.quorum.into())?).copied()
    });
    of_each.max()
}

async fn read_by_validators(host: &Host, ledger: LedgerId, hub: &HubInfo) -> Vec<Height> {
    let request =
        Request { version: VERSION, ledger, hub: hub.id, at_least: Epoch(0), query: Query::Status };
    let ask = |validator| timeout(ANSWER_TIMEOUT, read_by(host, validator, &request));
    let asked = Vec::from_iter(hub.validators.iter().map(ask));
    join_all(asked).await.into_iter().flatten().flatten().collect()
}

async fn read_by(host: &Host, validator: &ValidatorInfo, request: &Request) -> Option<Height> {
    let mut stream = host.net.dial(&validator.proof_address, validator.key, None).await.ok()?;
    frame::send(&mut stream, request).await.ok()?;
    match frame::Reader::new(MAX_REPLY).next::<Reply>(&mut stream).await {
        Ok(Ok(Finding::Status(status))) => Some(status.read),
        _ => None,
    }
}

/// Those that are not frozen come first.
fn hubs_to_ask(view: &View) -> (LedgerId, Vec<HubInfo>) {
    view.chain().read(|chain| {
        let hubs = (0..=u16::MAX).map_while(|id| chain.book().hub(HubId(id)));
        let (live, frozen): (Vec<_>, Vec<_>) = hubs.partition(|hub| hub.frozen.is_none());
        (chain.book().ledger(), live.into_iter().chain(frozen).take(MOST_HUBS).collect())
    })
}

/// The newest block that any hub says it has read.
async fn newest_read(host: &Host, view: &View) -> Height {
    let (ledger, hubs) = hubs_to_ask(view);
    // A hub may have been frozen because its key was stolen, so then only its validators count.
    let asked = hubs.into_iter().filter(|hub| hub.frozen.is_none()).flat_map(|hub| {
        let (net, system, places) = (host.net.clone(), host.system.clone(), 0..hub.addresses.len());
        let route = Route::new(net, system, ledger, hub.id, hub.key, hub.addresses);
        places.map(move |place| (route.clone(), place))
    });
    let asked = Vec::from_iter(asked);
    let answers = join_all(asked.iter().map(|(route, place)| route.status(*place, ANSWER_TIMEOUT)));
    let next = answers.await.into_iter().flatten().map(|status| status.next_block.0).max();
    Height(next.unwrap_or(0).saturating_sub(1))
}
