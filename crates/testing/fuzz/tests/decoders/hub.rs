//! What a hub reads, and what its clients do.

use meterline_escrow::{Checked, Command, Escrow, Payment, Restore};
use meterline_fuzz::{
    Dice, bounded, cases, decoder,
    targets::escrow::{check_balances, escrow},
};
use meterline_protocol::{
    AccountIndex, Epoch, Group, Hash, PairProof, ProviderId, PublicKey, Receipt, Root,
    hub::Answers,
    hub::{Finding, Reply, Request},
    relay::Envelope,
};

/// The index of retries is sized by the checkpoint's word, up to 64 MiB.
const RESTORE_ALLOWANCE: usize = 80 << 20;

#[test]
fn requests() {
    decoder::<Request>(drop);
    decoder::<Envelope<Request>>(drop);
}

#[test]
fn replies_and_what_a_client_checks_in_them() {
    decoder(|reply| {
        if let Reply::Answers(Answers { answers, proof: Some(proof), .. }) = reply {
            let _ = Group::rebuild(&vec![Hash::default(); answers.len()], &proof);
        }
    });
    decoder(|finding| {
        if let Finding::Pair(Some(pair)) = finding {
            assert!(pair.1.verify(&PublicKey([9; 32])).is_err());
        }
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
fn commands() {
    decoder::<Command>(drop);
}

fn trade(escrow: &mut Escrow, dice: &mut Dice) {
    let batch = (0..100).map(|_| Checked::Signed(dice.value::<Payment>()));
    escrow.apply(&Command::Vouchers(batch.collect()));
}

fn save(escrow: &mut Escrow) -> Vec<Vec<u8>> {
    escrow.begin_checkpoint(false);
    std::iter::from_fn(|| escrow.next_chunk()).map(|(_, chunk)| chunk).collect()
}

fn restore(chunks: &[Vec<u8>]) -> std::io::Result<Escrow> {
    Ok(Restore::in_one_go(2, chunks, 2)?.0)
}

/// A payer can sign anything, so any payment can reach every replica's state machine.
#[test]
fn no_voucher_stops_the_escrow_or_overdraws_it() {
    let mut receipts = 0;
    cases(100, |dice| {
        let mut escrow = escrow();
        trade(&mut escrow, dice);
        receipts += escrow.head().receipts;
        check_balances(&escrow);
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
        assert_eq!(save(&mut restore(&valid).unwrap()), save(&mut escrow));
        for _ in 0..100 {
            let (mut chunks, at) = (valid.clone(), dice.below(valid.len()));
            chunks[at] = dice.spoil(valid[at].clone());
            if let Ok(mut restored) = bounded(&chunks[at], RESTORE_ALLOWANCE, || restore(&chunks)) {
                let saved = save(&mut restored);
                assert_eq!(save(&mut restore(&saved).unwrap()), save(&mut restored));
            }
        }
    });
}
