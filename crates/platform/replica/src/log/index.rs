//! What the log holds and where, with the newest batches cached. No I/O.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
};

use bytes::Bytes;

use super::segment::Segment;
use crate::{
    checkpoint::Header,
    membership::Logged,
    raft::{Head, Position, next_index},
};

/// What an entry weighs beyond its batch. Limits are on weight, so they also bound the number
/// of entries, and with it the size of this index.
const ENTRY_WEIGHT: u64 = 4096;

/// Where an entry's record is on disk.
#[derive(Clone)]
pub struct Place {
    pub segment: Arc<Segment>,
    pub offset: u64,
    pub length: usize,
}

#[derive(Clone)]
pub struct Slot {
    pub head: Head,
    /// At least one of these two is present.
    pub batch: Option<Bytes>,
    pub place: Option<Place>,
    /// The checksum of its batch, if that is the first of its leader's in this log.
    pub stamp: Option<u32>,
    /// The weight of all entries before this one.
    start: u64,
}

impl Slot {
    fn end(&self) -> u64 {
        self.start + ENTRY_WEIGHT + self.head.batch_bytes() as u64
    }
}

#[derive(Default)]
pub struct Index {
    /// Consecutive. A tree, since an array of millions would stall the log each time it doubled.
    slots: BTreeMap<u64, Slot>,
    purged: Option<Position>,
    /// The entries that hold a membership.
    memberships: BTreeSet<u64>,
    /// No entry below this index is cached.
    cached_from: u64,
}

impl Index {
    pub fn purged(&self) -> Option<Position> {
        self.purged
    }

    pub fn first(&self) -> Option<&Head> {
        self.slots.values().next().map(|slot| &slot.head)
    }

    pub fn last(&self) -> Option<Position> {
        self.slots.values().next_back().map(|slot| slot.head.position).or(self.purged)
    }

    /// The newest membership in a checkpoint with this header, and the entries after it.
    pub fn membership(&self, checkpoint: Option<&Header>) -> Option<Logged> {
        let covered = next_index(checkpoint.and_then(|header| header.last));
        let Some(index) = self.memberships.range(covered..).next_back() else {
            let header = checkpoint?;
            return Some(Logged {
                since: header.members_since,
                membership: header.members.clone(),
            });
        };
        let Head { position, kind } = &self.slots[index].head;
        Some(Logged { since: Some(*position), membership: kind.membership()? })
    }

    /// Adds an entry, unless that would leave a hole.
    #[must_use]
    pub fn push(&mut self, head: Head, batch: Option<Bytes>, place: Option<Place>) -> bool {
        let stamp = batch.as_ref().and_then(|batch| self.stamp(&head, batch));
        self.insert(Slot { head, batch, place, stamp, start: self.end() })
    }

    /// The same for an entry that was found on the disk, whose batch is not cached.
    #[must_use]
    pub fn push_found(&mut self, head: Head, batch: &[u8], place: Place) -> bool {
        let stamp = self.stamp(&head, batch);
        self.insert(Slot { head, batch: None, place: Some(place), stamp, start: self.end() })
    }

    fn stamp(&self, head: &Head, batch: &[u8]) -> Option<u32> {
        let earlier = self.slots.values().rev().map(|slot| &slot.head);
        let mut run = earlier.take_while(|it| it.position.leader == head.position.leader);
        (head.batch_bytes() > 0 && run.all(|it| it.batch_bytes() == 0))
            .then(|| crc32fast::hash(batch))
    }

    fn insert(&mut self, slot: Slot) -> bool {
        let index = slot.head.position.index;
        let follows = self.slots.is_empty() || index == next_index(self.last());
        if follows {
            self.memberships.extend(slot.head.kind.membership().map(|_| index));
            self.slots.insert(index, slot);
        }
        follows
    }

    pub fn truncate(&mut self, from: u64) {
        self.slots.split_off(&from);
        self.memberships.split_off(&from);
        self.cached_from = self.cached_from.min(from);
    }

    pub fn purge(&mut self, upto: Position) {
        self.slots = self.slots.split_off(&next_index(Some(upto)));
        self.memberships.retain(|index| *index > upto.index);
        self.purged = self.purged.max(Some(upto));
    }

    /// Notes where an entry was written, unless it has been truncated or purged since.
    pub fn written(&mut self, position: Position, place: Place) {
        let slot = self.slots.get_mut(&position.index);
        if let Some(slot) = slot.filter(|slot| slot.head.position == position) {
            slot.place = Some(place);
        }
    }

    /// Forgets the oldest cached batches that are on disk, down to `limit`.
    pub fn evict(&mut self, limit: u64) {
        let end = self.end();
        for (index, slot) in self.slots.range_mut(self.cached_from..) {
            if slot.place.is_none() || end - slot.start <= limit {
                break;
            }
            slot.batch = None;
            self.cached_from = index + 1;
        }
    }

    /// Those of the entries in `range` that the log holds.
    pub fn slots(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = &Slot> {
        self.slots.range(range.start..range.end.max(range.start)).map(|(_, slot)| slot)
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        self.slots.get(&index).map(|slot| slot.head.position)
    }

    pub fn weight(&self, range: Range<u64>) -> u64 {
        let mut slots = self.slots(range);
        slots.next().map_or(0, |first| slots.next_back().unwrap_or(first).end() - first.start)
    }

    pub fn batch_bytes(&self, range: Range<u64>) -> u64 {
        let mut indexes = self.slots(range.clone()).map(|slot| slot.head.position.index);
        let count = indexes.next().map_or(0, |it| 1 + indexes.next_back().unwrap_or(it) - it);
        self.weight(range) - count * ENTRY_WEIGHT
    }

    /// The lowest index held from which the entries below `end` weigh at most `weight`.
    pub fn reach_back(&self, end: u64, weight: u64) -> u64 {
        let (mut low, mut high) = (self.first().map_or(end, |head| head.position.index), end);
        while low < high {
            let middle = low.midpoint(high);
            if self.weight(middle..end) <= weight {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        high
    }

    fn end(&self) -> u64 {
        self.slots.values().next_back().map_or(0, Slot::end)
    }
}
