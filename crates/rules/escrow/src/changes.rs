//! What changed in the open epoch, kept ready so that a seal only has to hand it over.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Epoch};

use crate::{
    checkpoint::row::{Row, put_below, take_below},
    paged::Paged,
};

/// The newest value of each leaf that changed, once each, in no useful order.
#[derive(Default)]
pub struct Changes<K, V>(Paged<(K, V)>);

impl<K: Copy, V: Copy> Changes<K, V> {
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

    /// Only for a seal's changes, since it moves entries out of their slots.
    pub(crate) fn absorb(&mut self, other: Self) {
        self.0.absorb(other.0);
    }

    /// The lists of so many seals that a delta skips over. The first takes all that is listed here.
    pub(crate) fn hand_over(&mut self, seals: usize) -> Vec<Self> {
        (0..seals).map(|_| Self(std::mem::take(&mut self.0))).collect()
    }

    /// Lists a leaf's `value` at such a seal, if it has changed. Returns the leaf as the seal left it.
    pub(crate) fn list_sealed(&mut self, key: K, value: V, former: Option<Former<V>>) -> Former<V>
    where
        V: PartialEq,
    {
        match former {
            Some(Former { slot: Some(slot), .. }) => self.0[slot].1 = value,
            Some(former) if former.value == value => {}
            _ => _ = self.push(key, value),
        }
        Former::unlisted(value)
    }
}

/// A leaf as it was before a delta replaced it.
#[derive(Clone, Copy)]
pub struct Former<V> {
    value: V,
    /// Its place in the changes of the epoch that was open.
    slot: Option<u32>,
}

impl<V> Former<V> {
    /// One that had not changed in the epoch that was open.
    pub fn unlisted(value: V) -> Self {
        Self { value, slot: None }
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
    /// Its values at the last two seals before that epoch, newest first. With them, any checkpoint
    /// can rebuild the two newest roots. The ledger's root is one of those, because a seal waits
    /// until the root before it is posted.
    sealed: [V; 2],
}

impl<V: Copy> Tracked<V> {
    /// A value that has not changed since the last two seals, so that its older ones no longer matter.
    pub fn settled(now: V, changed_in: Epoch) -> Self {
        Self { now, changed_in, slot: 0, sealed: [now; 2] }
    }

    pub fn now(&self) -> V {
        self.now
    }

    pub fn changed_in(&self) -> Epoch {
        self.changed_in
    }

    /// All its values that a checkpoint saves.
    pub fn values(&self) -> [V; 3] {
        [self.now, self.sealed[0], self.sealed[1]]
    }

    #[cfg(test)]
    pub fn sealed_mut(&mut self) -> &mut [V; 2] {
        &mut self.sealed
    }

    #[inline(always)]
    pub fn set<K: Copy>(&mut self, value: V, key: K, open: Epoch, changes: &mut Changes<K, V>) {
        if self.changed_in == open {
            changes.0[self.slot].1 = value;
        } else {
            let changed_last_epoch = self.changed_in.next() == open;
            let older = if changed_last_epoch { self.sealed[0] } else { self.now };
            self.sealed = [self.now, older];
            self.changed_in = open;
            self.slot = changes.push(key, value);
        }
        self.now = value;
    }

    /// Its value at the seal that ended `epoch`, which must be one of the two newest seals.
    pub fn at_seal(&self, epoch: Epoch) -> V {
        match self.changed_in.0.saturating_sub(epoch.0) {
            0 => self.now,
            epochs_later => self.sealed[epochs_later as usize - 1],
        }
    }

    pub fn former(&self, open: Epoch) -> Former<V> {
        Former { value: self.now, slot: (self.changed_in == open).then_some(self.slot) }
    }

    /// After a delta, takes the `former` leaf's place in the open epoch's changes, or else a new one.
    pub fn succeed<K: Copy>(
        &mut self,
        former: Option<Former<V>>,
        key: K,
        open: Epoch,
        changes: &mut Changes<K, V>,
    ) {
        match former.and_then(|former| former.slot) {
            Some(slot) => (self.slot, changes.0[slot].1) = (slot, self.now),
            None => self.relist(key, open, changes),
        }
    }

    /// After a restore, lists it again if it changed in the open epoch.
    pub fn relist<K: Copy>(&mut self, key: K, open: Epoch, changes: &mut Changes<K, V>) {
        if self.changed_in == open {
            self.slot = changes.push(key, self.now);
        }
    }

    /// Brings into the cache what [`Self::set`] is likely to write.
    pub fn warm<K: Copy>(&self, changes: &Changes<K, V>) {
        changes.0.get(self.slot).inspect(|change| crate::prefetch(&change.1));
    }
}

/// A pair's total only rises, so its sealed values are saved as differences.
impl Row for Tracked<Amount> {
    fn put(&self, out: &mut Vec<u8>) {
        self.now.0.put(out);
        self.changed_in.0.put(out);
        put_below(out, self.now, self.sealed[0]);
        put_below(out, self.sealed[0], self.sealed[1]);
    }

    #[inline]
    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let now = Amount(Row::take(bytes)?);
        let changed_in = Epoch(Row::take(bytes)?);
        let newer = take_below(bytes, now)?;
        let older = take_below(bytes, newer)?;
        Ok(Self { now, changed_in, slot: 0, sealed: [newer, older] })
    }
}
