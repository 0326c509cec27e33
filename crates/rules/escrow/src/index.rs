//! An account's index of pairs: each provider that it has paid, and the row of that pair.
//!
//! It probes linearly, so a lookup mostly needs one cache line, whose address is known in advance.

use std::{hash::BuildHasher, mem::replace};

use foldhash::quality::FixedState;
use meterline_protocol::ProviderId;
use prefetch_index::prefetch_index;

use crate::{
    checksum::{Checksummed, word},
    fold,
};

type Entry = (ProviderId, u32);

/// No pair has the last row, since the count of rows is a `u32`.
const EMPTY: Entry = (ProviderId(u32::MAX), u32::MAX);
const SMALLEST: usize = 4;

#[derive(Default)]
pub struct PairIndex {
    /// A power of two of them, or none. At least a quarter are empty.
    pub entries: Box<[Entry]>,
    len: u32,
    /// A secret, or a payer could pick providers whose entries form one long run.
    salt: u32,
    /// The sum of the entries' hashes.
    checksum: u64,
}

impl PairIndex {
    /// An empty index that will not grow before it has `len` entries.
    pub fn with_room_for(len: usize, salt: u64) -> Self {
        let size = if len == 0 { 0 } else { (4 * len).div_ceil(3).next_power_of_two() };
        Self { entries: vec![EMPTY; size].into(), salt: salt as u32, ..Self::default() }
    }

    pub fn len(&self) -> usize {
        self.len as usize
    }

    pub fn row_of(&self, provider: ProviderId) -> Option<u32> {
        let entry = self.entries[self.place_of(provider)?];
        (entry != EMPTY).then_some(entry.1)
    }

    /// For a read. A pair that is not found has no row to verify, so all entries are verified (R8).
    pub fn verified_row_of(&self, provider: ProviderId) -> Option<u32> {
        self.row_of(provider).or_else(|| {
            let entry = self.verified().iter().find(|entry| entry.0 == provider);
            assert!(entry.is_none(), "an index hides a pair: check this replica's memory");
            None
        })
    }

    /// Brings into the cache what [`Self::row_of`] will read first.
    pub fn warm(&self, provider: ProviderId) {
        prefetch_index(&self.entries, self.first_place(provider));
    }

    pub fn insert(&mut self, provider: ProviderId, row: u32, salt: u64) {
        self.len += 1;
        if 4 * self.len() > 3 * self.entries.len() {
            self.salt = salt as u32;
            let larger = vec![EMPTY; SMALLEST.max(2 * self.entries.len())];
            let old = replace(&mut self.entries, larger.into());
            old.into_iter().filter(|entry| *entry != EMPTY).for_each(|entry| self.put(entry));
        }
        self.put((provider, row));
        self.checksum = add(self.checksum, (provider, row));
    }

    fn put(&mut self, entry: Entry) {
        let place = self.place_of(entry.0).expect("some entries are empty");
        self.entries[place] = entry;
    }

    /// Where the provider's entry is, or else the empty place where it would go.
    fn place_of(&self, provider: ProviderId) -> Option<usize> {
        let (first, count) = (self.first_place(provider), self.entries.len());
        (first..first + count).map(|place| place & (count - 1)).find(|&place| {
            let entry = self.entries[place];
            entry.0 == provider || entry == EMPTY
        })
    }

    fn first_place(&self, provider: ProviderId) -> usize {
        let hash = FixedState::with_seed(self.salt.into()).hash_one(provider.0);
        hash as usize & self.entries.len().saturating_sub(1)
    }

    fn iter(&self) -> impl Iterator<Item = Entry> {
        self.entries.iter().copied().filter(|entry| *entry != EMPTY)
    }
}

impl Checksummed for PairIndex {
    fn computed(&self) -> u64 {
        self.iter().fold(0, add)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

fn add(checksum: u64, (provider, row): Entry) -> u64 {
    checksum.wrapping_add(fold(1, word(provider.0, row)))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_finds_what_a_map_does(salt: u64, ids: Vec<i8>) {
            let (mut index, mut map) = (PairIndex::default(), BTreeMap::new());
            // These include the id that marks an empty entry.
            let provider = |id: i8| ProviderId(id as u32);
            for (row, id) in (0..).zip(ids) {
                map.entry(id).or_insert_with(|| {
                    index.insert(provider(id), row, salt);
                    row
                });
            }
            for id in i8::MIN..=i8::MAX {
                assert_eq!(index.verified_row_of(provider(id)), map.get(&id).copied());
            }
            assert_eq!(index.len(), map.len());
        }
    }
}
