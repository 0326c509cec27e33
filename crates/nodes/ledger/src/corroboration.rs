//! Compares the ledger's state with what its hubs have read, since its machines may have been restored
//! from snapshots, or its founding folders used before (R7).

use std::{io, time::Duration};

use futures_util::future::join_all;
use meterline_client::Route;
use meterline_host::Host;
use meterline_protocol::{Height, HubId};
use meterline_replica::{Corroboration, Replica, founding_date};
use tokio::time::sleep;

use crate::machine::{Mock, View};

/// A hub that is silent for this long is passed over, or a dead one would keep its payers from their exit.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(1500);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);
/// All hubs read the same blocks, so a few are enough.
const MOST_HUBS: usize = 16;
/// Two foundings from the same files cannot see each other, and have the same id. A real one follows
/// soon on the writing, while a copy is usually made later.
const FOUND_WITHIN_MS: u64 = 24 * 3_600_000;

/// Whether this folder is too old to found a ledger without an operator's word.
pub fn is_too_old_to_found(host: &Host) -> io::Result<bool> {
    let age_ms = |date| host.system.unix_ms().saturating_sub(date);
    Ok(founding_date::read(host)?.is_some_and(|date| age_ms(date) > FOUND_WITHIN_MS))
}

pub async fn compare(host: &Host, replica: &Replica<Mock>, view: &View, is_too_old: bool) {
    let read = newest_read(host, view).await;
    // A peer may have been corroborated first, and have made blocks since.
    while read > view.height() && replica.read(|_| ()).await.is_err() {
        sleep(ANSWER_TIMEOUT).await;
    }
    let why = match view.height() {
        ours if read > ours => format!(
            "a hub has read block {read}, and this ledger ends at block {ours}: it runs on old \
             copies of its folders. Start it on the newest ones. `member adopt` goes on from \
             these, and loses the later blocks"
        ),
        Height(0) if is_too_old => "these founding folders are over a day old. If they were ever \
             started elsewhere, each network would take the other's vouchers. Run `fleet write` \
             again for a new network, or `member adopt` if they never were"
            .into(),
        _ => return replica.note_corroboration(Corroboration::Given),
    };
    replica.note_corroboration(Corroboration::Contradicted);
    loop {
        tracing::error!("{why}");
        sleep(COMPLAIN_EVERY).await;
    }
}

/// The newest block that any hub says it has read.
async fn newest_read(host: &Host, view: &View) -> Height {
    let (ledger, hubs) = view.chain().read(|chain| {
        let hubs = (0..=u16::MAX).map_while(|id| chain.book().hub(HubId(id)));
        let live = hubs.filter(|hub| hub.frozen.is_none()).take(MOST_HUBS);
        (chain.book().ledger(), Vec::from_iter(live))
    });
    let asked = hubs.into_iter().flat_map(|hub| {
        let (net, system, places) = (host.net.clone(), host.system.clone(), 0..hub.addresses.len());
        let route = Route::new(net, system, ledger, hub.id, hub.key, hub.addresses);
        places.map(move |place| (route.clone(), place))
    });
    let asked = Vec::from_iter(asked);
    let answers = join_all(asked.iter().map(|(route, place)| route.status(*place, ANSWER_TIMEOUT)));
    let next = answers.await.into_iter().flatten().map(|status| status.next_block.0).max();
    Height(next.unwrap_or(0).saturating_sub(1))
}
