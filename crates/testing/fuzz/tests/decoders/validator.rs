//! What a validator reads, and what hubs and clients read from it.

use std::collections::BTreeMap;

use meterline_fuzz::{bounded, cases, decoder};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Height, HubId, LedgerId, PairProof, ProviderId, PublicKey, Root,
    encode,
    feed::{Cursor, Event, Page},
    validator::{
        FalseRoot, Leaves, PairChange, PairChanges, PairTotals, Reply, Request,
        proofs::{self, Finding},
    },
};
use meterline_validator_core::HubState;

#[test]
fn frames_of_the_peer_listener() {
    decoder(|request| {
        if let Request::Pairs(pairs) = request {
            let _ = pairs.unpack();
        }
    });
    decoder::<Reply>(drop);
}

#[test]
fn queries_for_proofs() {
    let validator = validator();
    decoder(|request: proofs::Request| {
        let _ = validator.answer(Some(KEY), request.at_least, &request.query);
    });
}

#[test]
fn proofs_and_what_a_client_checks_in_them() {
    decoder::<proofs::Reply>(drop);
    decoder(|finding| match finding {
        Finding::Accounts { proofs, .. } => proofs.iter().for_each(|proof| _ = proof.walk(1)),
        Finding::Providers { proofs, .. } => proofs.iter().for_each(|it| _ = it.walk(u32::MAX)),
        Finding::Pairs { root, provider, proofs } => {
            for pair in proofs {
                let proof = PairProof { provider: provider.clone(), pair };
                assert!(proof.verify(&root, AccountIndex(0), ProviderId(0)).is_err());
            }
        }
        Finding::Status(_) => {}
    });
}

fn pack_totals(pairs: impl IntoIterator<Item = (ProviderId, AccountIndex, Amount)>) -> PairTotals {
    let mut list = PairTotals::default();
    pairs.into_iter().for_each(|(provider, account, total)| list.push(provider, account, total));
    list
}

#[test]
fn a_list_of_totals_has_one_encoding() {
    let mut accepted = 0;
    cases(5000, |dice| {
        let pairs = BTreeMap::from_iter(dice.value::<[((ProviderId, AccountIndex), Amount); 6]>());
        let pairs: Vec<_> = pairs.into_iter().map(|(key, total)| (key.0, key.1, total)).collect();
        let valid = encode(&pack_totals(pairs.clone())).split_off(4);
        let bytes = dice.spoil(valid.clone());
        let list: PairTotals = borsh::from_slice(&encode(&bytes)).unwrap();
        if let Ok(found) = bounded(&bytes, 1 << 10, || list.unpack()) {
            assert!(bytes != valid || found == pairs);
            assert_eq!(pack_totals(found), list, "two encodings");
            accepted += 1;
        }
    });
    assert!(accepted > 500, "too few were understood");
}

#[test]
fn a_list_of_changes_has_one_encoding() {
    let pack = |changes: &[PairChange]| {
        let mut list = PairChanges::default();
        changes.iter().for_each(|change| list.push(change));
        list
    };
    let mut accepted = 0;
    cases(5000, |dice| {
        let pairs = BTreeMap::from_iter(dice.value::<[((_, _), (Amount, Amount, _)); 3]>());
        let change = |((account, provider), (a, b, signature)): (_, (Amount, Amount, _))| {
            PairChange { account, provider, total: a.min(b), signed_total: a.max(b), signature }
        };
        let changes: Vec<_> = pairs.into_iter().map(change).collect();
        let valid = encode(&pack(&changes)).split_off(4);
        let bytes = dice.spoil(valid.clone());
        let list: PairChanges = borsh::from_slice(&encode(&bytes)).unwrap();
        if let Ok(found) = bounded(&bytes, 1 << 10, || list.unpack()) {
            assert!(bytes != valid || found == changes);
            assert_eq!(pack(&found), list, "two encodings");
            accepted += 1;
        }
    });
    assert!(accepted > 500, "too few were understood");
}

const KEY: PublicKey = PublicKey([1; 32]);

/// A validator of a hub with 300 accounts and 300 providers, and no root yet.
fn validator() -> HubState {
    let providers =
        (0..300).map(|id| Event::ProviderRegistered { provider: ProviderId(id), key: KEY });
    let accounts = (0..300).map(AccountIndex).map(|account| Event::AccountOpened {
        account,
        owner: KEY,
        signer: KEY,
        deposit: Amount(1),
        pairs: 1,
    });
    let to = Cursor { height: Height(1), offset: 0 };
    let mut validator = HubState::new(LedgerId::default(), HubId(0), 100);
    validator.follow(&Page {
        from: Cursor::default(),
        to,
        events: providers.chain(accounts).collect(),
    });
    validator
}

/// A refill carries no signatures, so any peer can put any numbers into a validator's trees.
#[test]
fn no_refill_stops_a_validator() {
    let validator = validator();
    let mut hashed = 0;
    cases(5000, |dice| {
        let mut builder = validator.begin_refill(validator.held());
        let mut refill = || {
            for _ in 0..2 {
                let pairs = BTreeMap::from_iter(dice.value::<[((u8, u8), Amount); 4]>());
                let pair = |((provider, account), total): ((u8, u8), _)| {
                    (ProviderId(provider.into()), AccountIndex(account.into()), total)
                };
                builder.add(&Leaves::Pairs(pack_totals(pairs.into_iter().map(pair))))?;
                let account = AccountIndex(dice.value::<u8>().into());
                builder.add(&Leaves::Accounts(vec![(account, dice.value())]))?;
                for job in builder.jobs() {
                    builder.restore(job.run()?)?;
                }
            }
            Ok::<_, FalseRoot>(())
        };
        if refill().is_ok() {
            hashed += 1;
            assert!(builder.finish(Root { epoch: Epoch(1), ..dice.value() }).is_err());
        }
    });
    assert!((500..4900).contains(&hashed), "{hashed} were hashed, so too little was tried");
}
