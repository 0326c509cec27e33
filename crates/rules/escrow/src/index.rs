//! An account's index of pairs: each provider that it has paid, and the row of that pair.

use meterline_protocol::ProviderId;

use crate::{
    GOLDEN,
    checksum::{Checksummed, word},
    fold,
};

#[derive(Default)]
pub struct PairIndex {
    pub entries: hashbrown::HashTable<(ProviderId, u32)>,
    /// The sum of the entries' hashes.
    checksum: u64,
}

impl PairIndex {
    pub fn len(&self) -> usize {
        self.entries.len()
    }

    pub fn row_of(&self, provider: ProviderId) -> Option<u32> {
        self.entries.find(scatter(provider), |entry| entry.0 == provider).map(|entry| entry.1)
    }

    /// For a read. A pair that is not found has no row to verify, so all entries are verified (R8).
    pub fn verified_row_of(&self, provider: ProviderId) -> Option<u32> {
        self.row_of(provider).or_else(|| {
            let entry = self.verified().entries.iter().find(|entry| entry.0 == provider);
            assert!(entry.is_none(), "an index hides a pair: check this replica's memory");
            None
        })
    }

    pub fn insert(&mut self, provider: ProviderId, row: u32) {
        self.entries.insert_unique(scatter(provider), (provider, row), |entry| scatter(entry.0));
        self.checksum = add(self.checksum, &(provider, row));
    }
}

impl Checksummed for PairIndex {
    fn computed(&self) -> u64 {
        self.entries.iter().fold(0, add)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

fn add(checksum: u64, &(provider, row): &(ProviderId, u32)) -> u64 {
    checksum.wrapping_add(fold(1, word(provider.0, row)))
}

/// Needs no secret: the ledger deals out provider ids, so a payer cannot mint colliding ones.
fn scatter(provider: ProviderId) -> u64 {
    let spread = u64::from(provider.0).wrapping_mul(GOLDEN);
    spread ^ (spread >> 32)
}
