//! The keys of the signers that pay most often. Each holds the table that makes its checks fast.
//!
//! A table costs as much as several checks without one. So with more payers than places, a newcomer
//! must not take a place at each payment. It only wears down one of the keys that it could replace,
//! and a key's own payments make up for that.

use std::{hash::BuildHasher, sync::Arc};

use foldhash::quality::RandomState;
use meterline_protocol::PublicKey;
use meterline_verify::Key;
use parking_lot::Mutex;

/// A key has one set in which it can be. A table takes 6 KiB, so all take at most 96 MiB.
const SETS: usize = 2048;
const KEYS_PER_SET: usize = 8;
/// So many payments of others take the place of a key that has stopped paying.
const FULL_STRENGTH: u8 = 8;

pub struct Signers {
    hasher: RandomState,
    sets: Vec<Mutex<Set>>,
}

#[derive(Default)]
struct Set {
    keys: Vec<Kept>,
    /// The one that was last worn down.
    hand: usize,
}

struct Kept {
    signer: PublicKey,
    key: Arc<Key>,
    strength: u8,
}

impl Signers {
    pub fn new() -> Self {
        let sets = std::iter::repeat_with(Mutex::default).take(SETS).collect();
        Self { hasher: RandomState::default(), sets }
    }

    pub fn get(&self, signer: PublicKey) -> Option<Arc<Key>> {
        self.set_of(signer)
            .lock()
            .keys
            .iter()
            .find(|it| it.signer == signer)
            .map(|it| it.key.clone())
    }

    pub fn note_payment(&self, signer: PublicKey) {
        self.set_of(signer).lock().note_payment(signer);
    }

    fn set_of(&self, signer: PublicKey) -> &Mutex<Set> {
        &self.sets[self.hasher.hash_one(signer) as usize % SETS]
    }
}

impl Set {
    fn note_payment(&mut self, signer: PublicKey) {
        let new =
            || Kept { signer, key: Key::registered(&signer.0).into(), strength: FULL_STRENGTH };
        if let Some(kept) = self.keys.iter_mut().find(|it| it.signer == signer) {
            kept.strength = FULL_STRENGTH;
        } else if self.keys.len() < KEYS_PER_SET {
            self.keys.push(new());
        } else {
            self.hand = (self.hand + 1) % KEYS_PER_SET;
            let worn = &mut self.keys[self.hand];
            worn.strength -= 1;
            if worn.strength == 0 {
                *worn = new();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_busy_signer_wins_a_place_and_keeps_it_while_strangers_seldom_take_one() {
        let (mut set, mut admitted) = (Set::default(), 0);
        let has = |set: &Set, number| set.keys.iter().any(|it| it.signer.0[0] == number);
        (1..=8).for_each(|it| set.note_payment(PublicKey([it; 32])));
        (0..64).for_each(|_| set.note_payment(PublicKey([0; 32])));
        for stranger in 10..250 {
            set.note_payment(PublicKey([stranger; 32]));
            admitted += u8::from(has(&set, stranger));
            assert!(has(&set, 0) && set.keys.len() == KEYS_PER_SET, "{stranger}");
            if stranger % 20 == 0 {
                set.note_payment(PublicKey([0; 32]));
            }
        }
        assert!((1..=240 / FULL_STRENGTH + 8).contains(&admitted), "{admitted}");
    }
}
