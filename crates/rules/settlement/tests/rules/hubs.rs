//! Admitting a hub, changing it, replacing one of its validators, and closing it (S1, S6).

use meterline_protocol::{ledger::*, *};
use meterline_settlement::Book;

use crate::world::*;

#[test]
fn only_the_admin_admits_a_hub_and_only_a_sound_one() {
    use Failure::*;
    let cases: [(fn(&mut Admission), _); 14] = [
        (|_| {}, None),
        (|it| it.quorum = 4, None),
        (|it| it.quorum = 2, Some(BadQuorum)),
        (|it| it.quorum = 5, Some(BadQuorum)),
        (|it| (it.validators, it.quorum) = (vec![], 0), Some(BadQuorum)),
        (|it| (it.validators, it.quorum) = ((0..8).map(key).collect(), 8), Some(BadQuorum)),
        (|it| it.addresses.clear(), Some(BadAddresses)),
        (|it| it.key = WEAK, Some(WeakKey)),
        (|it| it.owner = WEAK, Some(WeakKey)),
        (|it| it.validators[3] = WEAK, Some(WeakKey)),
        (|it| it.owner = it.key, Some(RepeatedKey)),
        (|it| it.validators[3] = it.validators[0], Some(RepeatedKey)),
        (|it| it.validators[3] = key(RICH), Some(UnknownValidator { key: key(RICH) })),
        (|it| it.key = key(HUBS[1]), Some(AlreadyHub { hub: HubId(1) })),
    ];
    for (spoil, expected) in cases {
        let mut admission = admission(key(STRANGER));
        spoil(&mut admission);
        let action = Action::AdmitHub(admission);
        assert_eq!(act(&mut book(), ADMIN, action.clone()).err(), expected, "{action:?}");
        assert!(act(&mut book(), RICH, action).is_err());
    }
}

#[test]
fn only_live_hubs_count_against_the_limit_and_no_id_or_key_is_used_again() {
    let mut book = book();
    let admit = |n: usize| {
        let seed = Hash::of(&[&n.to_le_bytes()]).0;
        Action::AdmitHub(admission(SecretKey::from_seed(seed).public()))
    };
    for n in HUBS.len()..MAX_HUBS {
        act(&mut book, ADMIN, admit(n)).unwrap();
    }
    assert_eq!(act(&mut book, ADMIN, admit(0)), Err(Failure::TooManyHubs));
    act(&mut book, HUB_OWNER, Action::Freeze { hub: HUB }).unwrap();
    let again = Action::AdmitHub(admission(key(HUBS[0])));
    assert_eq!(act(&mut book, ADMIN, again), Err(Failure::AlreadyHub { hub: HUB }));
    assert_eq!(act(&mut book, ADMIN, admit(0)), Ok(Effect::HubAdmitted { hub: HubId(256) }));
}

#[test]
fn the_owner_changes_a_hubs_addresses_and_a_validator_changes_its_own() {
    let mut book = book();
    let moved = Action::SetHubAddresses { hub: HUB, addresses: vec!["new:1".into()] };
    for sender in [ADMIN, HUBS[0], VALIDATORS[0]] {
        assert_eq!(act(&mut book, sender, moved.clone()), Err(Failure::NotOwner));
    }
    act(&mut book, HUB_OWNER, moved).unwrap();
    let register = |address: &str| Action::RegisterValidator {
        address: address.into(),
        proof_address: "b:2".into(),
    };
    assert_eq!(act(&mut book, VALIDATORS[1], register("")), Err(Failure::BadAddresses));
    act(&mut book, VALIDATORS[1], register("a:1")).unwrap();
    act(&mut book, RICH, register("c:1")).unwrap();
    assert_eq!(balances(&book, [RICH]), [BALANCE - REGISTRATION_FEE]);
    let hub = book.hub(HUB).unwrap();
    assert_eq!([&hub.addresses[0], &hub.validators[1].address], ["new:1", "a:1"]);
    let admitted = |party| book.is_admitted(&key(party));
    assert_eq!([HUBS[0], VALIDATORS[1], RICH, SPARE].map(admitted), [true, true, false, false]);
}

#[test]
fn only_the_owner_lists_relays_and_none_may_hold_a_key_that_signs_for_the_hub() {
    use meterline_protocol::{PublicKey, relay::RelayInfo};
    let mut book = book();
    let relay = |key, address: &str| RelayInfo { key, address: address.into() };
    let sound = relay(key(RICH), "relay:1");
    for (sender, relays, expected) in [
        (ADMIN, vec![sound.clone()], Err(Failure::NotOwner)),
        (HUBS[0], vec![sound.clone()], Err(Failure::NotOwner)),
        (HUB_OWNER, vec![relay(key(HUBS[0]), "relay:1")], Err(Failure::RepeatedKey)),
        (HUB_OWNER, vec![relay(key(HUB_OWNER), "relay:1")], Err(Failure::RepeatedKey)),
        (HUB_OWNER, vec![relay(key(VALIDATORS[0]), "relay:1")], Err(Failure::RepeatedKey)),
        (HUB_OWNER, vec![sound.clone(); 2], Err(Failure::RepeatedKey)),
        (HUB_OWNER, vec![sound.clone(); 257], Err(Failure::BadRelays)),
        (HUB_OWNER, vec![relay(key(SPARE), "")], Err(Failure::BadRelays)),
        (HUB_OWNER, vec![relay(PublicKey([0; 32]), "relay:1")], Err(Failure::WeakKey)),
        (HUB_OWNER, vec![sound.clone()], Ok(Effect::HubRelaysSet { hub: HUB })),
    ] {
        assert_eq!(book.hub(HUB).unwrap().relays, []);
        assert_eq!(act(&mut book, sender, Action::SetHubRelays { hub: HUB, relays }), expected);
    }
    assert_eq!(book.hub(HUB).unwrap().relays, [sound]);
}

#[test]
fn a_closed_hub_takes_no_new_money_and_still_pays() {
    let mut book = book();
    let mine = account(0, 0);
    let close = |successor| Action::CloseHub { hub: HUB, successor: Some(HubId(successor)) };
    assert_eq!(act(&mut book, HUBS[0], close(1)), Err(Failure::NotOwner));
    for successor in [0, 2] {
        assert_eq!(act(&mut book, HUB_OWNER, close(successor)), Err(Failure::BadSuccessor));
    }
    act(&mut book, HUB_OWNER, close(1)).unwrap();
    let circle = Action::CloseHub { hub: HubId(1), successor: Some(HUB) };
    assert_eq!(act(&mut book, HUB_OWNER, circle), Err(Failure::BadSuccessor));
    let closed = Err(Failure::Closed { successor: Some(HubId(1)) });
    let open = Action::OpenAccount { hub: HUB, signer: key(RICH), deposit: Amount(1) };
    assert_eq!(act(&mut book, RICH, open), closed);
    assert_eq!(act(&mut book, RICH, Action::Deposit { account: mine, amount: Amount(1) }), closed);

    let request = Action::RequestWithdrawal { account: mine, amount: Amount::MAX };
    act(&mut book, OWNERS[0][0], request).unwrap();
    let leaves = Leaves::at_genesis().release(0, DEPOSIT);
    leaves.post(&mut book, 0, 0);
    act(&mut book, STRANGER, leaves.withdrawal(mine, 1)).unwrap();
    assert_eq!(balances(&book, [OWNERS[0][0]]), [DEPOSIT]);
}

#[test]
fn a_paused_hub_turns_away_only_new_accounts_and_only_until_it_is_resumed() {
    let mut book = book();
    let pause = |paused| Action::PauseAccounts { hub: HUB, paused };
    let open = |hub| Action::OpenAccount { hub, signer: key(RICH), deposit: Amount(1) };
    assert_eq!(act(&mut book, HUBS[0], pause(true)), Err(Failure::NotOwner));
    act(&mut book, HUB_OWNER, pause(true)).unwrap();
    assert!(book.paused().eq([HUB]));
    assert_eq!(act(&mut book, RICH, open(HUB)), Err(Failure::HubFull));
    act(&mut book, RICH, open(HubId(1))).unwrap();
    let (from, since, until, amount) = (account(1, 2), Amount::ZERO, Amount::ZERO, Amount(1));
    let moved = Action::Redeposit { from, since, until, hub: HUB, amount };
    assert_eq!(act(&mut book, RICH, moved), Err(Failure::HubFull));
    act(&mut book, RICH, Action::Deposit { account: account(0, 0), amount }).unwrap();

    act(&mut book, HUB_OWNER, pause(false)).unwrap();
    assert_eq!(book.paused().count(), 0);
    act(&mut book, RICH, open(HUB)).unwrap();
}

pub fn raise(limit: PairLimit, by: &[usize]) -> Action {
    Action::RaiseMaxPairs { limit, validators: attestations(by, &limit.message(book().ledger())) }
}

#[test]
fn the_owner_and_a_quorum_raise_the_limit_on_pairs_and_nobody_lowers_it() {
    let mut book = book();
    let limit = |max_pairs| PairLimit { hub: HUB, max_pairs, expires: Height(5) };
    let raised = |max_pairs| Ok(Effect::MaxPairsRaised { hub: HUB, max_pairs });
    let quorum = &VALIDATORS[..3];
    let validators = attestations(quorum, &limit(200).message(book.ledger()));
    let altered = Action::RaiseMaxPairs { limit: limit(900), validators };
    let outsider = [VALIDATORS[0], VALIDATORS[1], SPARE];
    for (sender, action, expected) in [
        (HUBS[0], raise(limit(900), quorum), Err(Failure::NotOwner)),
        (HUB_OWNER, raise(limit(900), &outsider), Err(Failure::NoQuorum { signed: 2, quorum: 3 })),
        (HUB_OWNER, altered, Err(Failure::BadAttestation { key: key(VALIDATORS[0]) })),
        (HUB_OWNER, raise(limit(300), quorum), raised(300)),
        (HUB_OWNER, raise(limit(200), quorum), raised(300)),
    ] {
        assert_eq!(act(&mut book, sender, action), expected);
    }
    pass(&mut book, 5);
    assert_eq!(act(&mut book, HUB_OWNER, raise(limit(900), quorum)), Err(Failure::ApprovalExpired));
    assert_eq!(book.hub(HUB).unwrap().max_pairs, 300);
}

/// The first validator of [`HUB`] is to give way to [`SPARE`].
pub fn replacement() -> Replacement {
    let (old, new) = (key(VALIDATORS[0]), key(SPARE));
    Replacement { hub: HUB, old, new, earlier: 0, expires: Height(1000) }
}

pub fn approved(replacement: Replacement, by: &[usize]) -> Action {
    let validators = attestations(by, &replacement.message(book().ledger()));
    Action::ReplaceValidator { replacement, validators }
}

#[test]
fn a_replacement_needs_the_owner_and_a_quorum() {
    use Failure::*;
    let [_, b, c, d] = VALIDATORS;
    let cases: [(fn(&mut Replacement), _); 10] = [
        (|_| {}, None),
        (|it| it.expires = Height(1), None),
        (|it| it.expires = Height(0), Some(ApprovalExpired)),
        (|it| it.earlier = 1, Some(StaleReplacement { earlier: 0 })),
        (|it| it.old = key(RICH), Some(NotValidator)),
        (|it| it.new = key(VALIDATORS[1]), Some(RepeatedKey)),
        (|it| it.new = key(HUBS[0]), Some(RepeatedKey)),
        (|it| it.new = key(HUB_OWNER), Some(RepeatedKey)),
        (|it| it.new = WEAK, Some(WeakKey)),
        (|it| it.new = key(RICH), Some(UnknownValidator { key: key(RICH) })),
    ];
    for (spoil, expected) in cases {
        let mut replacement = replacement();
        spoil(&mut replacement);
        assert_eq!(act(&mut book(), HUB_OWNER, approved(replacement, &[b, c, d])).err(), expected);
    }
    let for_another_hub = Action::ReplaceValidator {
        replacement: Replacement { hub: HubId(1), ..replacement() },
        validators: attestations(&[b, c, d], &replacement().message(book().ledger())),
    };
    let cases = [
        (HUBS[0], approved(replacement(), &VALIDATORS), NotOwner),
        (ADMIN, approved(replacement(), &VALIDATORS), NotOwner),
        (HUB_OWNER, approved(replacement(), &[b, c, SPARE]), NoQuorum { signed: 2, quorum: 3 }),
        (HUB_OWNER, approved(replacement(), &[b, c, c]), RepeatedSigner { key: key(c) }),
        (HUB_OWNER, for_another_hub, BadAttestation { key: key(b) }),
    ];
    for (sender, action, expected) in cases {
        assert_eq!(act(&mut book(), sender, action), Err(expected));
    }
}

#[test]
fn a_replacement_takes_effect_after_its_notice_with_a_root_that_the_new_set_certifies() {
    let mut book = book();
    let [old, b, c, d] = VALIDATORS;
    let post = |book: &mut Book, signers: &[usize]| {
        let root = Leaves::at_genesis().root(book, 0, 0);
        act(book, STRANGER, signed_by(root, HUBS[0], signers)).is_ok()
    };
    let first = |book: &Book| book.hub(HUB).unwrap().validators[0].key;
    let announced = act(&mut book, HUB_OWNER, approved(replacement(), &[b, c, d]));
    let due = Height(1 + 2 * u64::from(SILENCE) + 1);
    assert_eq!(announced, Ok(Effect::ReplacementAnnounced { hub: HUB, due }));
    assert!(book.is_admitted(&key(SPARE)), "it may refill itself during the notice");
    let second = approved(Replacement { old: key(b), earlier: 1, ..replacement() }, &VALIDATORS);
    assert_eq!(act(&mut book, HUB_OWNER, second), Err(Failure::ReplacementPending { due }));

    pass(&mut book, 2 * SILENCE);
    assert!(!post(&mut book, &[SPARE, b, c]), "the new key does not count during the notice");
    assert!(post(&mut book, &[b, c, d]));
    pass(&mut book, 1);
    assert!(!post(&mut book, &[old, SPARE, b]), "the old key and the new never count together");
    assert!(post(&mut book, &[old, b, c]));
    assert_eq!(first(&book), key(old), "a quorum of the old set changes nothing");

    let mut frozen = book.clone();
    act(&mut frozen, HUB_OWNER, Action::Freeze { hub: HUB }).unwrap();
    assert_eq!((first(&frozen), frozen.hub(HUB).unwrap().pending_replacement), (key(old), None));

    assert!(post(&mut book, &[SPARE, b, c]));
    assert_eq!(first(&book), key(SPARE));
    assert!(!post(&mut book, &[old, b, c]));
    let replayed = act(&mut book, HUB_OWNER, approved(replacement(), &[b, c, d]));
    assert_eq!(replayed, Err(Failure::StaleReplacement { earlier: 1 }));
    assert_eq!(book.hub(HubId(1)).unwrap().validators[0].key, key(old), "other hubs keep theirs");
}
