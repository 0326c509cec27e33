//! Certified roots, and the claims and withdrawals that are paid against them (S3, S10, R9).

use meterline_odd_signatures as odd_signatures;
use meterline_protocol::{ledger::*, *};
use meterline_settlement::Book;

use crate::world::*;

fn claim(book: &mut Book, provider: u32, rows: Vec<ClaimRow>) -> (u64, Vec<(u8, BadRow)>) {
    match act(book, STRANGER, Action::Claim { provider: ProviderId(provider), rows }) {
        Ok(Effect::Claimed { paid, bad_rows, .. }) => (paid.0, bad_rows),
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_root_must_continue_its_hubs_chain() {
    use Failure::*;
    let mut book = book();
    let leaves = Leaves::at_genesis().pay(0, 0, 10);
    pass(&mut book, 1);
    leaves.post(&mut book, 0, 1);
    pass(&mut book, 1);
    let good = leaves.root(&book, 0, 2);
    let cases: [(fn(&mut Root), _); 8] = [
        (|r| r.ledger.0[0] ^= 1, ForeignRoot),
        (|r| r.hub = HubId(1), NotHub),
        (|r| r.hub = HubId(2), UnknownHub),
        (|r| r.epoch = Epoch(1), WrongEpoch { expected: Epoch(2) }),
        (|r| r.epoch = Epoch(3), WrongEpoch { expected: Epoch(2) }),
        (|r| r.previous = Hash::default(), WrongPrevious),
        (|r| r.seen = Height(0), WrongSeen { least: Height(1) }),
        (|r| r.seen = Height(3), WrongSeen { least: Height(1) }),
    ];
    for (spoil, expected) in cases {
        let mut root = good;
        spoil(&mut root);
        assert_eq!(act(&mut book, HUBS[0], signed_by(root, HUBS[0], &VALIDATORS)), Err(expected));
    }
    let posted = act(&mut book, STRANGER, certified(good));
    assert_eq!(posted, Ok(Effect::RootPosted { hub: HUB, epoch: Epoch(2) }), "anyone may send it");
    let before = book.clone();
    assert_eq!(act(&mut book, HUBS[0], certified(good)), posted);
    assert_eq!(book, before, "a root that is posted twice is there once");
}

#[test]
fn a_certificate_needs_the_hot_key_and_a_quorum_of_distinct_validators() {
    use Failure::*;
    let root = Leaves::at_genesis().root(&book(), 0, 0);
    let another = Root { seen: Height(1), ..root };
    let [a, b, c, d] = VALIDATORS;
    let two = Some(NoQuorum { signed: 2, quorum: 3 });
    let edited = |edit: &dyn Fn(&mut Certificate)| {
        let mut action = certified(root);
        if let Action::PostRoot { certificate, .. } = &mut action {
            edit(certificate);
        }
        action
    };
    let of_another = |party: usize| Attestation::sign(&KEYS[party], &another.message());
    let weak = Attestation { key: WEAK, signature: Signature::default() };
    let cases = [
        ("any three", signed_by(root, HUBS[0], &[d, a, c]), None),
        ("all, and an outsider", signed_by(root, HUBS[0], &[a, b, SPARE, c, d]), None),
        ("two", signed_by(root, HUBS[0], &[a, b]), two),
        ("two and an outsider", signed_by(root, HUBS[0], &[a, b, SPARE]), two),
        ("two and the hub's keys", signed_by(root, HUBS[0], &[a, b, HUBS[0], HUB_OWNER]), two),
        ("two and a weak key", edited(&|it| it.validators[2] = weak), two),
        ("one twice", signed_by(root, HUBS[0], &[a, b, a]), Some(RepeatedSigner { key: key(a) })),
        ("another hub's key", signed_by(root, HUBS[1], &VALIDATORS), Some(NotHub)),
        ("the owner's key", signed_by(root, HUB_OWNER, &VALIDATORS), Some(NotHub)),
        ("a weak hot key", edited(&|it| it.hub = weak), Some(NotHub)),
        ("the hub signed another", edited(&|it| it.hub = of_another(HUBS[0])), Some(NotHub)),
        (
            "a validator signed another",
            edited(&|it| it.validators[2] = of_another(c)),
            Some(BadAttestation { key: key(c) }),
        ),
    ];
    for (name, action, expected) in cases {
        assert_eq!(act(&mut book(), HUBS[0], action).err(), expected, "{name}");
    }

    // A hub checks attestations by ZIP-215, so one lying validator's odd signature must not fail.
    for kind in 0..odd_signatures::KINDS {
        let odd = odd_signatures::sign(&KEYS[c], &root.message(), kind);
        let action = edited(&|it| it.validators[2].signature = odd);
        assert_eq!(act(&mut book(), HUBS[0], action).err(), None, "kind {kind}");
    }
}

#[test]
fn claims_are_cumulative_and_their_rows_stand_alone() {
    use BadRow::*;
    let mut book = book();
    let first = Leaves::at_genesis().pay(0, 0, 10).pay(1, 0, 5).pay(1, 1, 7);
    let second = first.clone().pay(0, 0, 20);
    let other = Leaves::at_genesis().pay(0, 0, 1);
    first.post(&mut book, 0, 0);
    other.post(&mut book, 1, 0);
    let rows = vec![
        second.row(0, 2, 0),
        first.row(9, 1, 0),
        second.row(0, 1, 0),
        first.row(0, 1, 1),
        first.row(1, 1, 0),
        first.row(0, 1, 0),
        first.row(0, 1, 0),
        other.row(1, 1, 0),
    ];
    let bad = [UnknownRoot, UnknownRoot, BadProof, BadProof, BadProof];
    assert_eq!(claim(&mut book, 0, rows), (16, (0..).zip(bad).collect()));
    assert_eq!(claim(&mut book, 2, vec![first.row(0, 1, 0)]), (0, vec![(0, BadProof)]));
    second.post(&mut book, 0, 0);
    assert_eq!(claim(&mut book, 0, vec![second.row(0, 2, 0), first.row(0, 1, 0)]), (20, vec![]));
    assert_eq!(claim(&mut book, 0, vec![second.row(0, 2, 0)]), (0, vec![]));
    assert_eq!(
        claim(&mut book, 1, vec![first.row(0, 1, 1)]),
        (7, vec![]),
        "recent roots stay good"
    );

    let paid = book.provider(ProviderId(0)).unwrap().paid;
    assert_eq!(paid, [(HubId(0), Amount(35)), (HubId(1), Amount(1))]);
    assert_eq!(balances(&book, [PAYEES[0], PROVIDERS[0], STRANGER]), [36, 0, 0]);
}

#[test]
fn only_the_newest_roots_are_kept() {
    let mut book = book();
    let leaves = Leaves::at_genesis().pay(0, 0, 10);
    for _ in 0..=KEPT_ROOTS {
        leaves.post(&mut book, 0, 0);
    }
    let rows = vec![leaves.row(0, 1, 0), leaves.row(0, 2, 0)];
    assert_eq!(claim(&mut book, 0, rows), (10, vec![(0, BadRow::UnknownRoot)]));
}

#[test]
fn a_withdrawal_pays_the_owner_what_was_released_once() {
    let mut book = book();
    let mine = account(0, 1);
    let leaves = Leaves::at_genesis().pay(1, 0, 60).release(1, 40);
    let paid = |paid| Ok(Effect::Withdrawn { account: mine, paid: Amount(paid) });
    let early = act(&mut book, STRANGER, leaves.withdrawal(mine, 1));
    assert_eq!(early, Err(Failure::Row { row: BadRow::UnknownRoot }));
    leaves.post(&mut book, 0, 0);
    let proof = leaves.account_tree().prove(1);
    let stolen = Action::Withdraw { account: account(0, 0), epoch: Epoch(1), proof };
    for false_one in [stolen, leaves.clone().release(1, 1).withdrawal(mine, 1)] {
        let outcome = act(&mut book, STRANGER, false_one);
        assert_eq!(outcome, Err(Failure::Row { row: BadRow::BadProof }));
    }
    assert_eq!(act(&mut book, STRANGER, leaves.withdrawal(mine, 1)), paid(40));
    assert_eq!(act(&mut book, STRANGER, leaves.withdrawal(mine, 1)), paid(0));
    assert_eq!(balances(&book, [OWNERS[0][1], STRANGER]), [40, 0]);
}

#[test]
fn a_lying_hub_with_a_lying_quorum_cannot_reach_past_its_own_pool() {
    let mut book = book();
    let to = |provider| Leaves::at_genesis().pay(0, provider, 100).pay(1, provider, 50);
    let last = to(1).release(1, u64::MAX);
    to(0).post(&mut book, 0, 0);
    last.post(&mut book, 0, 0);
    assert_eq!(claim(&mut book, 0, vec![to(0).row(0, 1, 0)]), (150, vec![]));
    assert_eq!(claim(&mut book, 1, vec![last.row(0, 2, 1)]), (50, vec![(0, BadRow::PoolEmpty)]));
    act(&mut book, STRANGER, last.withdrawal(account(0, 1), 2)).unwrap();
    assert_eq!(Vec::from_iter(book.hubs(HUB).map(|hub| hub.pool.0)), [0, 2 * DEPOSIT]);
    assert_eq!(book.provider(ProviderId(1)).unwrap().paid_by(HUB), Amount(50));
    assert_eq!(money(&book), SUPPLY);
}
