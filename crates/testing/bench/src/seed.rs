//! Every key and draw of a run comes from one seed.

use meterline_protocol::{Hash, SecretKey, encode};
use rand::{SeedableRng, rngs::Xoshiro256PlusPlus};

/// Not for secrets. Small enough that each connection has its own, and the same on every machine.
pub type Draws = Xoshiro256PlusPlus;

/// Each purpose and place gets its own draws, so none depends on the order of the others,
/// nor on how many threads or machines share the work.
#[derive(Clone, Copy, Debug)]
pub struct Seed(pub u64);

impl Seed {
    pub fn bytes(self, purpose: &str, place: &[u32]) -> [u8; 32] {
        Hash::of(&[&encode(&(self.0, purpose, place))]).0
    }

    pub fn draws(self, purpose: &str, place: &[u32]) -> Draws {
        Draws::from_seed(self.bytes(purpose, place))
    }

    pub fn key(self, purpose: &str, place: &[u32]) -> SecretKey {
        SecretKey::from_seed(self.bytes(purpose, place))
    }
}
