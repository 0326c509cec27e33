//! Seals, roots and the lease.

use meterline_escrow::{Command, PairTrees, Terms};
use meterline_protocol::{
    AccountIndex, Amount, Attestation, Epoch, Hash, Height, PairProof, ProviderId, Root, SecretKey,
    feed::{Cursor, Event, Page},
    hub::{ForeignRoot, Retirement},
    ledger::{PendingReplacement, ValidatorInfo},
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
        let pair = PairTrees::of(&hub.pairs, provider).unwrap().prove(account.0);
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
        assert_eq!(hub.escrow.head().epochs.agreed(&[0, 1, 2]), agreed.then_some(&root));
    }
    assert_eq!(hub.escrow.head().epochs.agreed(&[0, 1, 3]), None, "only voters count");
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
    for (case, epoch) in [("another root for its seal", 2), ("a root after its seal", 3)] {
        let mut hub = Hub::with_deposits(&[100]);
        hub.escrow.apply(&Command::Terms(Terms { lease_ms: 600, ..Terms::default() }));
        let first = hub.seal(0).unwrap();
        hub.post(first);
        let root = hub.seal(0).unwrap();
        hub.escrow.apply(&Command::Computed { replica: 0, root });
        assert_eq!(hub.escrow.head().unposted_root(&[0]), Some(root));
        let epoch = Epoch(epoch);
        hub.block(vec![Event::RootPosted { epoch, id: Hash([1; 32]) }]);
        let head = hub.escrow.head();
        assert_eq!(head.foreign_root, Some(ForeignRoot { epoch }), "{case}");
        assert_eq!(head.unposted_root(&[0]), None, "{case}");
        assert_eq!(head.lease_ends_ms(), 0, "{case}");
        assert!(!head.can_seal(), "{case}");
    }
}

#[test]
fn a_quorum_is_of_distinct_current_validators_who_signed_this_root() {
    let keys = [0, 1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    let committee = |members: [usize; 3], replacement: Option<(usize, u64)>| {
        let info = |member: usize| ValidatorInfo {
            key: keys[member].public(),
            address: String::new(),
            proof_address: String::new(),
        };
        let validators = members.map(info).into();
        let replacement = replacement.map(|(new, due)| PendingReplacement {
            old: keys[members[2]].public(),
            new: info(new),
            due: Height(due),
        });
        Command::Terms(Terms { validators, replacement, quorum: 2, ..Terms::default() })
    };
    let mut hub = Hub::with_deposits(&[100]);
    let root = hub.seal(0).unwrap();
    let other = Root { seen: Height(9), ..root };
    let signs = |validator: usize, signed: Root, claimed: Root| Command::Certified {
        root: claimed,
        attestation: Attestation::sign(&keys[validator], &signed.message()),
    };
    hub.escrow.apply(&Command::Computed { replica: 0, root });
    for (case, command, has_quorum) in [
        ("no signature", committee([0, 1, 2], None), false),
        ("one", signs(0, root, root), false),
        ("the same again", signs(0, root, root), false),
        ("a stranger", signs(3, root, root), false),
        ("a false signature", signs(1, other, root), false),
        ("another root", signs(1, other, other), false),
        ("the stranger's signature was not kept", committee([0, 1, 3], None), false),
        ("a replacement is announced", committee([0, 1, 2], Some((3, 2))), false),
        ("the incoming validator signs", signs(3, root, root), false),
        ("its notice is over", committee([0, 1, 2], Some((3, 1))), true),
        ("the outgoing one is not of the new set", committee([1, 2, 0], Some((3, 1))), false),
        ("it takes its place", committee([0, 1, 3], None), true),
        ("a signer is replaced", committee([2, 1, 3], None), false),
        ("another signs", signs(1, root, root), true),
    ] {
        hub.escrow.apply(&command);
        assert_eq!(hub.escrow.head().quorum_signatures().is_some(), has_quorum, "{case}");
    }
    hub.post(root);
    hub.seal(0).unwrap();
    assert_eq!(hub.escrow.head().quorum_signatures(), None);
}

#[test]
fn a_hub_is_drained_once_the_epoch_of_its_last_receipt_is_posted() {
    let mut hub = Hub::with_deposits(&[100]);
    hub.block(vec![Event::Closed { successor: None }]);
    let earlier = hub.seal(0).unwrap();
    hub.pay(payment(0, 0, 5, 1));
    assert_eq!(hub.escrow.head().retirement(), Retirement::Closed);
    hub.escrow.apply(&Command::Drain);
    hub.post(earlier);
    let last = hub.seal(0).unwrap();
    assert_eq!(hub.escrow.head().retirement(), Retirement::Draining);
    hub.post(last);
    hub.escrow.apply(&Command::Drain);
    assert_eq!(hub.escrow.head().retirement(), Retirement::Drained);
    assert_eq!(last.providers.sum, 5);
}
