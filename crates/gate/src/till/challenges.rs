//! The proof of who is asking, for a payer that needs no fresh step: it has credit, or has paid.
//!
//! It signs a random number that we gave out, and each number counts once.

use std::collections::VecDeque;

use foldhash::HashMap;
use meterline_protocol::PublicKey;
use parking_lot::Mutex;

use crate::x402::Challenge;

/// Beyond these, a signer's oldest is forgotten.
const MAX_PER_SIGNER: usize = 1024;

/// Only signers that have paid here are given any.
#[derive(Default)]
pub struct Challenges(Mutex<HashMap<PublicKey, VecDeque<Challenge>>>);

impl Challenges {
    pub fn issue(&self, signer: PublicKey) -> Challenge {
        let challenge = super::new_key();
        let mut all = self.0.lock();
        let open = all.entry(signer).or_default();
        if open.len() == MAX_PER_SIGNER {
            open.pop_front();
        }
        open.push_back(challenge);
        challenge
    }

    /// Uses a challenge up. Returns whether it was open.
    pub fn take(&self, signer: PublicKey, challenge: Challenge) -> bool {
        let mut all = self.0.lock();
        let Some(open) = all.get_mut(&signer) else { return false };
        let taken = open.iter().position(|it| *it == challenge).and_then(|it| open.remove(it));
        if open.is_empty() {
            all.remove(&signer);
        }
        taken.is_some()
    }
}
