//! The one source of chance. Each part of a run forks dice of its own, so that an extra draw
//! in one part does not reshuffle all the others.

use std::ops::RangeInclusive;

use meterline_protocol::SecretKey;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub struct Dice(ChaCha8Rng);

impl Dice {
    pub fn new(seed: u64) -> Self {
        Self(ChaCha8Rng::seed_from_u64(seed))
    }

    pub fn fork(&mut self) -> Self {
        Self::new(self.any())
    }

    pub fn any(&mut self) -> u64 {
        self.0.random()
    }

    pub fn roll(&mut self, range: RangeInclusive<u64>) -> u64 {
        self.0.random_range(range)
    }

    /// A place in a list of `length` things.
    pub fn index(&mut self, length: usize) -> usize {
        self.roll(0..=length as u64 - 1) as usize
    }

    pub fn pick<T: Copy>(&mut self, from: &[T]) -> T {
        from[self.index(from.len())]
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.random_bool(probability)
    }

    pub fn key(&mut self) -> SecretKey {
        SecretKey::from_seed(self.0.random())
    }
}
