//! Ends the connections to the admitted port of a key that no hub names any more.
//!
//! A replaced validator keeps its leaves until it has seen its successors certify a further root, or
//! the hub pay out. So it may read until then. Memory is enough for that, since a restart ends the
//! connection, and no new one is admitted.

use std::collections::BTreeMap;

use meterline_protocol::{Epoch, HubId, PublicKey, ledger::BLOCK_INTERVAL};
use meterline_settlement::Book;
use tokio::time::sleep;

use crate::machine::View;

/// The hubs that a key has reason to read of. Each that no longer names it has its epoch of that time.
type Ties = BTreeMap<HubId, Option<Epoch>>;

fn next_ties(before: &Ties, book: &Book, key: &PublicKey) -> Ties {
    let mut ties = Ties::from_iter(book.hubs_naming(key).map(|hub| (hub, None)));
    for (&id, left_in) in before {
        if !ties.contains_key(&id)
            && let Some(hub) = book.hub(id)
            && left_in.is_none_or(|epoch| epoch == hub.newest_epoch())
            && !hub.has_paid_out()
        {
            ties.insert(id, Some(hub.newest_epoch()));
        }
    }
    ties
}

pub async fn until_dismissed(mut view: View, key: PublicKey) {
    let mut ties = Ties::new();
    loop {
        ties = view.latest().read(|chain| next_ties(&ties, chain.book(), &key));
        if ties.is_empty() {
            // The validator must first read the block that releases it.
            return sleep(BLOCK_INTERVAL / 2).await;
        }
        if view.tip.changed().await.is_err() {
            return;
        }
    }
}
