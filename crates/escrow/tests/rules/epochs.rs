//! Seals, roots and the lease.

use meterline_escrow::{Command, PairTrees, Terms};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Hash, Height, PairProof, ProviderId, Root,
    feed::{Cursor, Event, Page},
};

use crate::{Hub, opened, payment};

#[test]
fn a_root_holds_what_was_receipted_before_its_seal_and_chains_to_the_last() {
    let mut hub = Hub::with_deposits(&[100, 50]);
    hub.pay(payment(1, 2, 7, 1));
    let first = hub.seal(0).unwrap();
    hub.pay(payment(1, 2, 9, 2));
    let proven = |hub: &Hub, root: &Root, account| {
        let (account, provider) = (AccountIndex(account), ProviderId(2));
        let pair = PairTrees::prove(&hub.pairs, account, provider);
        PairProof { provider: hub.public.providers.prove(2), pair }.verify(root, account, provider)
    };
    assert_eq!((proven(&hub, &first, 1), proven(&hub, &first, 0)), (Ok(Amount(7)), Ok(Amount(0))));
    assert_eq!(hub.seal(0), None, "the first root is not in a block yet");
    hub.post(first);
    let second = hub.seal(0).unwrap();
    assert_eq!((second.epoch, second.previous, second.seen), (Epoch(2), first.id(), Height(1)));
    assert_eq!((proven(&hub, &second, 1), second.sum()), (Ok(Amount(9)), Some(Amount(150))));
}

#[test]
fn a_page_counts_once_and_no_root_ends_inside_a_block() {
    let mut hub = Hub::with_deposits(&[100]);
    let from = hub.escrow.head().cursor;
    let half = Command::Ledger(Page {
        from,
        to: Cursor { offset: 1, ..from },
        events: vec![opened(1, 5)],
    });
    hub.escrow.apply(&half);
    hub.escrow.apply(&half);
    assert_eq!(hub.seal(0), None);
    hub.block(vec![]);
    assert_eq!(hub.seal(0).unwrap().sum(), Some(Amount(105)));
}

#[test]
fn a_root_is_agreed_only_by_a_majority() {
    let mut hub = Hub::with_deposits(&[100]);
    let root = hub.seal(0).unwrap();
    let (wrong, stale) = (Root { seen: Height(9), ..root }, Root { epoch: Epoch(0), ..root });
    for (replica, word, agreed) in
        [(0, root, false), (0, root, false), (1, wrong, false), (2, stale, false), (2, root, true)]
    {
        hub.escrow.apply(&Command::Computed { replica, root: word });
        assert_eq!(hub.escrow.head().epochs.agreed(3), agreed.then_some(&root));
    }
}

#[test]
fn the_lease_runs_from_the_seal_of_the_newest_posted_root() {
    let mut hub = Hub::with_deposits(&[100]);
    hub.escrow.apply(&Command::Terms(Terms { lease_ms: 600, ..Terms::default() }));
    let first = hub.seal(1000).unwrap();
    assert_eq!(hub.escrow.head().lease_ends_ms(), 0);
    hub.post(first);
    let second = hub.seal(1100).unwrap();
    assert_eq!(hub.escrow.head().lease_ends_ms(), 1600);
    hub.post(second);
    assert_eq!(hub.escrow.head().lease_ends_ms(), 1700);
    hub.block(vec![Event::Frozen]);
    assert_eq!((hub.escrow.head().lease_ends_ms(), hub.seal(1200)), (0, None));
}

#[test]
fn a_hub_that_sees_a_root_it_did_not_make_stops_for_good() {
    let mut hub = Hub::with_deposits(&[100]);
    hub.block(vec![Event::RootPosted { epoch: Epoch(1), id: Hash([1; 32]) }]);
    assert!(hub.escrow.head().frozen);
}
