//! Ends the connections to the admitted port of a key that no hub names any more.
//!
//! A replaced validator keeps its leaves until it has seen its successors certify a further root, or
//! the hub pay out. So it may read until then. Memory is enough for that, since a restart ends the
//! connection, and no new one is admitted.

use std::collections::BTreeMap;

use meterline_protocol::{
    Epoch, HubId, PublicKey,
    ledger::{BLOCK_INTERVAL, wire::Goodbye},
};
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

/// Returns what that key is to be told.
pub async fn until_dismissed(mut view: View, key: PublicKey) -> Goodbye {
    let mut ties = Ties::new();
    loop {
        ties = view.latest().read(|chain| next_ties(&ties, chain.book(), &key));
        if ties.is_empty() {
            // The validator must first read the block that releases it.
            sleep(BLOCK_INTERVAL / 2).await;
            return Goodbye::NotAdmitted;
        }
        if view.tip.changed().await.is_err() {
            // This replica is stopping, which says nothing of the key.
            return Goodbye::Elsewhere;
        }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{
        SecretKey,
        ledger::{Admission, Genesis, GenesisHub, ValidatorInfo},
    };
    use meterline_settlement::Chain;

    use super::*;
    use crate::machine::Mock;

    #[tokio::test]
    async fn a_replica_that_stops_tells_no_hub_that_its_key_is_wrong() {
        let [admin, key, owner, validator] =
            [1, 2, 3, 4].map(|seed| SecretKey::from_seed([seed; 32]).public());
        let admission = Admission {
            key,
            owner,
            addresses: vec!["hub:1".into()],
            relays: Vec::new(),
            validators: vec![validator],
            quorum: 1,
            max_pairs: 9,
        };
        let (address, proof_address) = ("v:1".into(), "v:2".into());
        let genesis = Genesis {
            validators: vec![ValidatorInfo { key: validator, address, proof_address }],
            hubs: vec![GenesisHub { admission, accounts: Vec::new() }],
            ..Genesis::empty(admin)
        };
        let (machine, view) = Mock::new(Chain::new(&genesis).unwrap());
        drop(machine);
        assert_eq!(until_dismissed(view, key).await, Goodbye::Elsewhere);
    }
}
