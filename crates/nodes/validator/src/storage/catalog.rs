//! Which complete records a store has for one hub, and which roots they add up to.

use std::collections::{BTreeMap, BTreeSet};

use meterline_protocol::{Epoch, Hash};

use super::format::{PartName, RecordName};

/// A root never takes more records than this, however small they are.
const LONGEST_CHAIN: usize = 256;

#[derive(Default)]
pub(super) struct Catalog {
    records: BTreeMap<RecordName, Record>,
}

#[derive(Clone, Copy)]
struct Record {
    parts: u32,
    /// Its size, or 0 if it has been neither written nor read since the start.
    bytes: u64,
}

impl Catalog {
    /// The catalog of those records whose parts are all listed.
    pub fn of(listed: &BTreeSet<PartName>) -> Self {
        let mut catalog = Self::default();
        for last in listed.iter().filter(|part| part.is_last) {
            catalog.insert(last.record, last.index.saturating_add(1), 0);
        }
        catalog.retain_listed(listed);
        catalog
    }

    pub fn insert(&mut self, name: RecordName, parts: u32, bytes: u64) {
        self.records.insert(name, Record { parts, bytes });
    }

    pub fn set_bytes(&mut self, name: &RecordName, bytes: u64) {
        if let Some(record) = self.records.get_mut(name) {
            record.bytes = bytes;
        }
    }

    pub fn contains(&self, name: &RecordName) -> bool {
        self.records.contains_key(name)
    }

    pub fn retain(&mut self, keep: impl Fn(&RecordName) -> bool) {
        self.records.retain(|name, _| keep(name));
    }

    /// Forgets each record that has lost a part.
    pub fn retain_listed(&mut self, listed: &BTreeSet<PartName>) {
        self.records.retain(|name, record| record.parts(*name).all(|part| listed.contains(&part)));
    }

    pub fn names(&self) -> impl DoubleEndedIterator<Item = RecordName> {
        self.records.keys().copied()
    }

    pub fn parts(&self, name: RecordName) -> Vec<PartName> {
        self.records.get(&name).map_or(Vec::new(), |record| record.parts(name).collect())
    }

    pub fn bytes(&self) -> u64 {
        self.records.values().map(|record| record.bytes).sum()
    }

    /// The records, oldest first, that lead from the root of epoch `have` to the one given.
    ///
    /// From epoch 0 the chain starts at the newest checkpoint. From any other it uses none.
    pub fn chain(&self, have: Epoch, epoch: Epoch, id: Hash) -> Option<Vec<RecordName>> {
        // For each epoch that can be reached, the record that takes the longest step to it.
        let mut steps = BTreeMap::<Epoch, RecordName>::new();
        for name in self.names().filter(|name| name.epoch > have) {
            let is_on_the_way = name.epoch < epoch || (name.epoch == epoch && name.id == id);
            let follows = name.from <= have || steps.contains_key(&name.from);
            if is_on_the_way && follows && (have == Epoch(0) || !name.is_checkpoint()) {
                steps.entry(name.epoch).or_insert(name);
            }
        }
        let mut chain = Vec::new();
        let mut reached = epoch;
        while reached > have {
            let step = *steps.get(&reached)?;
            chain.push(step);
            reached = step.from;
        }
        chain.reverse();
        Some(chain)
    }

    /// The epoch of the chain's checkpoint, if the changes since have outgrown that checkpoint.
    pub fn outgrown_checkpoint(&self, chain: &[RecordName]) -> Option<Epoch> {
        let (checkpoint, changes) = chain.split_first()?;
        let bytes = |name| self.records.get(name).map_or(0, |record| record.bytes);
        let changed_bytes: u64 = changes.iter().map(bytes).sum();
        let is_outgrown = changed_bytes > bytes(checkpoint) || chain.len() >= LONGEST_CHAIN;
        is_outgrown.then_some(checkpoint.epoch)
    }
}

impl Record {
    fn parts(self, record: RecordName) -> impl Iterator<Item = PartName> {
        (0..self.parts).map(move |index| PartName {
            record,
            index,
            is_last: index + 1 == self.parts,
        })
    }
}
