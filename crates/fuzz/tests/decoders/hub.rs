//! What a hub reads, and what its clients do.

use std::collections::BTreeMap;

use meterline_escrow::{Checked, Command, Escrow, Limits, Payment, Restore, Terms};
use meterline_fuzz::{Dice, bounded, cases, decoder};
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Group, Hash, Height, Node, PairLeaf, PairProof, ProviderId,
    PublicKey, Receipt, Root,
    archive::{Index, Run, Summary, rebuild},
    encode,
    feed::{Cursor, Event, Page},
    hub::{Finding, Reply, Request},
};

/// The index of retries is sized by the checkpoint's word, up to 64 MiB.
const RESTORE_ALLOWANCE: usize = 80 << 20;

#[test]
fn requests() {
    decoder::<Request>(drop);
}

#[test]
fn replies_and_what_a_client_checks_in_them() {
    decoder(|reply| {
        if let Reply::Answers { answers, proof: Some(proof) } = reply {
            let _ = Group::rebuild(&vec![Hash::default(); answers.len()], &proof);
        }
    });
    decoder(|finding| match finding {
        Finding::Pair(Some(pair)) => assert!(pair.1.verify(&PublicKey([9; 32])).is_err()),
        Finding::AccountProof(proof) => drop(proof.walk(1)),
        Finding::ProviderProof(proof) => drop(proof.walk(u32::MAX)),
        Finding::PairProof(found) => {
            assert!(found.1.verify(&found.0, AccountIndex(0), ProviderId(0)).is_err());
        }
        _ => {}
    });
}

#[test]
fn receipts_and_proofs_as_json() {
    cases(2000, |dice| {
        let valid = serde_json::to_vec(&dice.value::<(Receipt, Root, PairProof)>()).unwrap();
        let bytes = dice.spoil(valid);
        bounded(&bytes, 64 << 10, || {
            if let Ok((receipt, root, proof)) =
                serde_json::from_slice::<(Receipt, Root, PairProof)>(&bytes)
            {
                assert!(receipt.verify(&PublicKey([9; 32])).is_err());
                assert!(proof.verify(&root, AccountIndex(0), ProviderId(0)).is_err());
            }
        });
    });
}

#[test]
fn the_archive() {
    decoder::<Vec<Run>>(drop);
    decoder(|(run, key): (Run, u32)| drop(run.crown.trunk(key)));
    decoder(|index: Index| drop(Index::from_bytes(&index.to_bytes())));
    decoder(|summary: Summary| drop(summary.trees(&summary.root)));
}

#[test]
fn a_run_of_pairs() {
    let mut accepted = 0;
    cases(5000, |dice| {
        let pairs = BTreeMap::from_iter(dice.value::<[(u32, PairLeaf); 6]>());
        let pack = |pairs: Vec<_>| Run::pack(ProviderId(0), &Default::default(), pairs.into_iter());
        let valid = encode(&pack(Vec::from_iter(pairs.clone())));
        let valid = &valid[8..valid.len() - 4];
        let rows = dice.spoil(valid.to_vec());
        let (run, mut found) =
            (borsh::from_slice::<Run>(&encode(&(0_u32, &rows, 0_u32))).unwrap(), Vec::new());
        if bounded(&rows, 1 << 10, || run.unpack(&mut found)).is_ok() {
            assert!(rows != valid || found == Vec::from_iter(pairs));
            assert_eq!(pack(found.clone()), run, "two encodings");
            let top = Node::root_of(&found);
            assert_eq!(rebuild(&found, top.unwrap_or(Node::EMPTY)).is_ok(), top.is_some());
            accepted += 1;
        }
    });
    assert!(accepted > 500, "too few were understood");
}

#[test]
fn commands() {
    decoder::<Command>(drop);
}

/// Three providers and three accounts, one of which holds nearly all the money there can be.
fn escrow() -> Escrow {
    let (mut escrow, key) = (Escrow::new(1), PublicKey::default());
    let limits = Limits { retry_horizon: 8, ..Limits::default() };
    escrow.apply(&Command::Terms(Terms { limits, lease_ms: 1, name: None }));
    let providers = (0..3).map(|id| Event::ProviderRegistered { provider: ProviderId(id), key });
    let accounts = (0..).zip([0, 300, u64::MAX - 300]).map(|(index, deposit)| {
        let (account, deposit) = (AccountIndex(index), Amount(deposit));
        Event::AccountOpened { account, owner: key, signer: key, deposit }
    });
    let (from, to) = (Cursor::default(), Cursor { height: Height(1), offset: 0 });
    escrow.apply(&Command::Ledger(Page { from, to, events: providers.chain(accounts).collect() }));
    escrow
}

fn trade(escrow: &mut Escrow, dice: &mut Dice) {
    let batch = (0..100).map(|_| Checked::Signed(dice.value::<Payment>()));
    escrow.apply(&Command::Vouchers(batch.collect()));
}

fn save(escrow: &mut Escrow) -> Vec<Vec<u8>> {
    escrow.begin_checkpoint();
    std::iter::from_fn(|| escrow.next_chunk()).collect()
}

fn restore(chunks: &[Vec<u8>]) -> std::io::Result<Escrow> {
    let mut restore = Restore::new(2);
    chunks.iter().try_for_each(|chunk| restore.chunk(chunk))?;
    Ok(restore.finish()?.0)
}

/// A payer can sign anything, so any payment can reach every replica's state machine.
#[test]
fn no_voucher_stops_the_escrow_or_overdraws_it() {
    let mut receipts = 0;
    cases(100, |dice| {
        let mut escrow = escrow();
        trade(&mut escrow, dice);
        receipts += escrow.head().receipts;
        for account in (0..3).map(AccountIndex) {
            let newest = |id| escrow.newest(Default::default(), account, ProviderId(id));
            let totals: Amount = (0..3).filter_map(newest).map(|(voucher, _)| voucher.total).sum();
            let leaf = escrow.balance(account).unwrap();
            assert!(totals == leaf.spent && totals <= leaf.deposited, "{leaf:?}");
        }
    });
    assert!(receipts > 100, "too few got as far as a receipt");
}

#[test]
fn checkpoints() {
    cases(10, |dice| {
        let mut escrow = escrow();
        trade(&mut escrow, dice);
        escrow.apply(&Command::Seal { epoch: Epoch(1), at_ms: 1 });
        trade(&mut escrow, dice);
        let valid = save(&mut escrow);
        assert_eq!(save(&mut restore(&valid).unwrap()), valid);
        for _ in 0..100 {
            let (mut chunks, at) = (valid.clone(), dice.below(valid.len()));
            chunks[at] = dice.spoil(valid[at].clone());
            if let Ok(mut restored) = bounded(&chunks[at], RESTORE_ALLOWANCE, || restore(&chunks)) {
                let saved = save(&mut restored);
                assert_eq!(save(&mut restore(&saved).unwrap()), saved);
            }
        }
    });
}
