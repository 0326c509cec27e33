//! Which leaves a validator holds, how it refills them, and to whom it proves them.

use std::sync::Arc;

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, PairProof, ProviderId, Root,
    feed::{Cursor, Event, Page},
    validator::{
        FalseRoot, Leaves, PairTotals, Refusal,
        proofs::{Denied, Finding, MAX_KEYS, Query},
    },
};
use meterline_validator_core::{Export, HubState, Snapshot};

use crate::{
    HUB, Scene, catch_up, certify, hash,
    world::{LEDGER, posted, provider_key},
};

fn export(new: &Arc<Snapshot>, old: &Arc<Snapshot>) -> Vec<Leaves> {
    let mut frames = Vec::new();
    for mut share in Export::shares(new, old) {
        while !share.is_done() {
            frames.extend(share.next_batch());
        }
    }
    frames
}

fn refill(validator: &HubState, frames: &[Leaves], root: Root) -> Result<Arc<Snapshot>, FalseRoot> {
    let mut builder = validator.begin_refill(validator.held());
    frames.iter().try_for_each(|frame| builder.add(frame))?;
    hash(&mut builder)?;
    builder.finish(root).map(Arc::new)
}

/// A validator that starts with an empty store.
fn wiped(scene: &Scene) -> HubState {
    let mut validator = HubState::new(LEDGER, HUB, Scene::MAX_PAIRS);
    catch_up(&mut validator, &scene.chain);
    validator.restore(Arc::default(), None, false);
    validator
}

#[test]
fn a_wiped_validator_refills_before_it_signs_and_is_faulty_until_the_next_root() {
    let mut scene = Scene::new();
    let first = scene.validator.held().clone();
    scene.hub.pay(0, 0, 30);
    scene.land_a_root();
    let second = scene.validator.held().clone();
    let mut validator = wiped(&scene);
    let offer = scene.seal();
    assert_eq!(certify(&mut validator, &offer), Err(Refusal::Refilling { held: Epoch(0) }));

    // The changes come before the older leaves that they supersede.
    let frames = [export(&second, &first), export(&first, &Arc::default())].concat();
    assert!(validator.adopt(refill(&validator, &frames, *second.root().unwrap()).unwrap()));
    assert_eq!(certify(&mut validator, &offer), Ok(()));
    assert!(validator.status().faulty);
    scene.block(vec![posted(&offer.root)]);
    catch_up(&mut validator, &scene.chain);
    assert!(!validator.status().faulty && !validator.needs_refill());

    let mut validator = wiped(&scene);
    scene.block(vec![Event::Frozen]);
    catch_up(&mut validator, &scene.chain);
    assert!(!validator.status().faulty && validator.needs_refill());
}

#[test]
fn a_false_refill_is_refused() {
    let scene = Scene::new();
    let held = scene.validator.held();
    let pairs = |pairs: &[(u32, u32, u64)]| {
        let mut frame = PairTotals::default();
        for &(provider, account, total) in pairs {
            frame.push(ProviderId(provider), AccountIndex(account), Amount(total));
        }
        Leaves::Pairs(frame)
    };
    let accounts = |indexes: &[u32], deposited, spent| {
        let leaf = AccountLeaf { deposited, spent, released: Amount::ZERO };
        Leaves::Accounts(indexes.iter().map(|index| (AccountIndex(*index), leaf)).collect())
    };
    let many = [(0, 1, 1), (0, 2, 1), (2, 0, 1), (2, 1, 1)];
    let (account, provider) = (AccountIndex(u32::MAX), ProviderId(u32::MAX));
    let cases = [
        (pairs(&[(0, 0, 11)]), FalseRoot::WrongTrees),
        (pairs(&[(0, 0, u64::MAX), (0, 1, 1)]), FalseRoot::WrongTrees),
        (pairs(&[(0, 0, u64::MAX), (2, 0, 1)]), FalseRoot::WrongTrees),
        (pairs(&many), FalseRoot::TooManyPairs { limit: 5 }),
        (pairs(&[(provider.0, 0, 1)]), FalseRoot::UnknownProvider { provider }),
        (pairs(&[(0, account.0, 1)]), FalseRoot::UnknownAccount { account }),
        (accounts(&[account.0], Amount(1), Amount(0)), FalseRoot::UnknownAccount { account }),
        (accounts(&[0], Amount(0), Amount::MAX), FalseRoot::WrongTrees),
        (accounts(&[0, 1], Amount::MAX, Amount(0)), FalseRoot::WrongTrees),
    ];
    for (lie, expected) in cases {
        let frames = [export(held, &Arc::default()), vec![lie.clone()]].concat();
        let result = refill(&wiped(&scene), &frames, *held.root().unwrap());
        assert_eq!(result.err(), Some(expected), "{lie:?}");
    }
}

#[test]
fn a_signed_root_is_held_only_if_it_lands() {
    let mut scene = Scene::new();
    scene.hub.pay(0, 0, 30);
    let offer = scene.seal();
    certify(&mut scene.validator, &offer).unwrap();
    let signed = scene.validator.signed().unwrap().leaves.clone().unwrap();
    assert_eq!(scene.validator.held().epoch(), Epoch(1));

    scene.block(vec![posted(&Root {
        seen: scene.validator.status().read,
        accounts: offer.root.providers,
        ..offer.root
    })]);
    assert!(scene.validator.needs_refill() && scene.validator.signed().is_none());
    assert!(!scene.validator.adopt(signed));
    assert_eq!(scene.validator.held().epoch(), Epoch(1));
}

#[test]
fn pairs_are_proved_only_to_their_providers_current_key() {
    let mut scene = Scene::new();
    let (provider, account) = (ProviderId(1), AccountIndex(1));
    let query = Query::Pairs { provider, accounts: vec![account] };
    let [other, own, new] = [0, 1, 5].map(|n| provider_key(n).public());
    let ask = |scene: &Scene, key| scene.validator.answer(key, Epoch(1), &query);
    assert_eq!(ask(&scene, None), Err(Denied::WrongKey));
    assert_eq!(ask(&scene, Some(other)), Err(Denied::WrongKey));
    let Ok(Finding::Pairs { root, provider: provider_proof, proofs }) = ask(&scene, Some(own))
    else {
        panic!("the provider was denied its own pairs");
    };
    let proof = PairProof { provider: provider_proof, pair: proofs[0].clone() };
    assert_eq!(proof.verify(&root, account, provider), Ok(Amount(20)));

    scene.block(vec![Event::ProviderKeyReplaced { provider, key: new }]);
    assert_eq!(ask(&scene, Some(own)), Err(Denied::WrongKey));
    assert!(ask(&scene, Some(new)).is_ok());

    let public = |epoch, keys| {
        scene.validator.answer(None, Epoch(epoch), &Query::Accounts(vec![account; keys]))
    };
    assert!(public(1, MAX_KEYS).is_ok());
    assert_eq!(public(1, MAX_KEYS + 1), Err(Denied::TooManyKeys));
    assert_eq!(public(2, 1), Err(Denied::Behind { held: Epoch(1) }));
}

#[test]
fn after_a_gap_in_the_feeds_roots_no_id_passes_for_another_epochs() {
    let mut validator = HubState::new(LEDGER, HUB, Scene::MAX_PAIRS);
    let id = |epoch: u8| Hash([epoch; 32]);
    let events =
        [1, 2, 7, 8].map(|it: u8| Event::RootPosted { epoch: Epoch(it.into()), id: id(it) });
    let (from, to) = (Cursor::default(), Cursor { height: Height(9), offset: 0 });
    validator.follow(&Page { from, to, events: events.into() });
    let ids = [6, 7, 8].map(|epoch| validator.root_id(Epoch(epoch)));
    assert_eq!(ids, [None, Some(id(7)), Some(id(8))]);
}

// known limit: journal/bugs/hubs/strangers-learn-about-pairs.md
#[test]
fn no_pairs_proof_is_given_to_anyone_but_its_provider_until_it_is_reserved() {
    let mut scene = Scene::new();
    let pairs = || (0..3).flat_map(|provider| (0..3).map(move |account| (provider, account)));
    for (event, reserved) in [
        (None, None),
        (Some(Event::Frozen), None),
        (Some(Event::Reserved { account: AccountIndex(1), provider: ProviderId(1) }), Some((1, 1))),
    ] {
        scene.block(Vec::from_iter(event));
        for (provider, account) in pairs() {
            let accounts = vec![AccountIndex(account)];
            let query = Query::Pairs { provider: ProviderId(provider), accounts };
            let others = (0..6).filter(|it| *it != provider).map(|it| provider_key(it).public());
            for caller in others.map(Some).chain([None]) {
                let denial = scene.validator.answer(caller, Epoch(1), &query).err();
                let is_public = reserved == Some((provider, account));
                assert_eq!(denial, (!is_public).then_some(Denied::WrongKey));
            }
        }
    }
}

#[test]
fn a_reservation_shows_strangers_no_other_pairs_proof() {
    let mut scene = Scene::new();
    scene.block(vec![Event::Reserved { account: AccountIndex(1), provider: ProviderId(1) }]);
    let denial = |provider, accounts: &[u32]| {
        let accounts = accounts.iter().copied().map(AccountIndex).collect();
        let query = Query::Pairs { provider: ProviderId(provider), accounts };
        scene.validator.answer(None, Epoch(1), &query).err()
    };
    assert_eq!(denial(1, &[1]), None);
    for (provider, accounts) in [(1, &[0][..]), (1, &[1, 0]), (1, &[]), (0, &[1])] {
        assert_eq!(denial(provider, accounts), Some(Denied::WrongKey));
    }
}
