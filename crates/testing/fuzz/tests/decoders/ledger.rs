//! What the ledger reads, and what its clients do.

use meterline_fuzz::{
    ALLOWANCE, Dice, bounded, cases, decoder,
    targets::ledger::{KEYS, genesis},
};
use meterline_protocol::{
    Height, encode,
    ledger::{
        Action, Genesis, Transaction,
        wire::{MAX_REPLY, Query, Reply, Request},
    },
};
use meterline_settlement::{Chain, Checked, check};

#[test]
fn requests_and_replies() {
    decoder::<Request>(drop);
    decoder::<Reply>(drop);
}

#[test]
fn transactions_as_sent_and_as_logged() {
    decoder(|transaction: Transaction| {
        let _ = check(transaction.body.ledger, &encode(&transaction));
    });
    decoder::<Vec<Checked>>(drop);
}

#[test]
fn genesis_files() {
    let valid = genesis().to_bytes();
    cases(1000, |dice| {
        let bytes = dice.spoil(valid.clone());
        if let Ok(genesis) = bounded(&bytes, ALLOWANCE, || Genesis::from_bytes(&bytes)) {
            assert_eq!(genesis.to_bytes(), bytes);
            let _ = bounded(&bytes, ALLOWANCE, || Chain::new(&genesis));
        }
    });
}

/// Three blocks of anything that a key can sign, and as much again in the queue.
fn busy_chain(dice: &mut Dice) -> Chain {
    let mut chain = Chain::new(&genesis()).unwrap();
    let ledger = chain.book().ledger();
    for nonce in 1..50 {
        let (sender, action) = (&KEYS[dice.below(KEYS.len())], dice.value::<Action>());
        let bytes = encode(&Transaction::sign(sender, ledger, Height(9), nonce, action));
        if let Ok(checked) = bounded(&bytes, ALLOWANCE, || check(ledger, &bytes)) {
            let _ = chain.admit(checked);
        }
        if nonce % 13 == 0 {
            chain.make_block(nonce);
        }
    }
    chain
}

#[test]
fn no_signed_action_and_no_query_stops_the_chain() {
    cases(100, |dice| {
        let chain = busy_chain(dice);
        for _ in 0..100 {
            assert!(encode(&chain.find(dice.value::<Query>())).len() < MAX_REPLY);
        }
    });
}

fn load(chunks: impl IntoIterator<Item = Vec<u8>>) -> std::io::Result<Chain> {
    let mut chain = Chain::default();
    chunks.into_iter().try_for_each(|chunk| chain.load(&chunk))?;
    Ok(chain)
}

#[test]
fn checkpoints() {
    cases(10, |dice| {
        let chain = busy_chain(dice);
        let valid: Vec<_> = chain.save().collect();
        assert_eq!(load(valid.clone()).unwrap(), chain);
        for _ in 0..200 {
            let valid = valid[dice.below(valid.len())].clone();
            let chunk = dice.spoil(valid);
            if let Ok(loaded) = bounded(&chunk, ALLOWANCE, || load([chunk.clone()])) {
                assert_eq!(load(loaded.save()).unwrap(), loaded);
            }
        }
    });
}
