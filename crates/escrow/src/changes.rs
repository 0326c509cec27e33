//! What changed in the open epoch, kept ready so that a seal only has to hand it over.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::Epoch;

use crate::table::Table;

/// The newest value of each leaf that changed, once each, in no useful order.
#[derive(Default)]
pub struct Changes<K, V>(Table<(K, V)>);

impl<K: Copy + BorshSerialize, V: Copy + BorshSerialize> Changes<K, V> {
    pub fn iter(&self) -> impl Iterator<Item = (K, V)> {
        self.0.iter().copied()
    }

    pub fn count(&self) -> u32 {
        self.0.len()
    }

    pub(crate) fn push(&mut self, key: K, value: V) -> u32 {
        self.0.push((key, value));
        self.0.len() - 1
    }
}

/// A leaf's value, which lists itself in the open epoch's [`Changes`] when it is set.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Tracked<V> {
    now: V,
    changed_in: Epoch,
    /// Its place in that epoch's changes.
    #[borsh(skip)]
    slot: u32,
    /// Its value before that epoch. With it, any checkpoint can rebuild the newest root.
    before: V,
}

impl<V: Copy + BorshSerialize> Tracked<V> {
    pub fn now(&self) -> V {
        self.now
    }

    pub fn changed_in(&self) -> Epoch {
        self.changed_in
    }

    pub fn set<K: Copy + BorshSerialize>(
        &mut self,
        value: V,
        key: K,
        open: Epoch,
        changes: &mut Changes<K, V>,
    ) {
        if self.changed_in == open {
            changes.0.change(self.slot).1 = value;
        } else {
            (self.before, self.changed_in, self.slot) = (self.now, open, changes.push(key, value));
        }
        self.now = value;
    }

    /// After a restore: lists it again if it changed in the open epoch. Returns its sealed value.
    pub fn relist<K: Copy + BorshSerialize>(
        &mut self,
        key: K,
        open: Epoch,
        changes: &mut Changes<K, V>,
    ) -> V {
        if self.changed_in != open {
            return self.now;
        }
        self.slot = changes.push(key, self.now);
        self.before
    }

    /// Brings into the cache what [`Self::set`] is likely to write.
    pub fn warm<K: Copy + BorshSerialize>(&self, changes: &Changes<K, V>) {
        std::hint::black_box(changes.0.get(self.slot).map(|change| change.1));
    }
}
