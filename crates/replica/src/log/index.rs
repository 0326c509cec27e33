//! What the log holds and where, with the newest batches cached. No I/O.

use std::{collections::VecDeque, ops::Range, sync::Arc};

use bytes::Bytes;

use super::segment::Segment;
use crate::raft::{Head, Position, next_index};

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
    slots: VecDeque<Slot>,
    purged: Option<Position>,
    /// No entry below this index is cached.
    cached_from: u64,
}

impl Index {
    pub fn purged(&self) -> Option<Position> {
        self.purged
    }

    pub fn first(&self) -> Option<&Head> {
        self.slots.front().map(|slot| &slot.head)
    }

    pub fn last(&self) -> Option<Position> {
        self.slots.back().map(|slot| slot.head.position).or(self.purged)
    }

    /// Adds an entry, unless that would leave a hole.
    #[must_use]
    pub fn push(&mut self, head: Head, batch: Option<Bytes>, place: Option<Place>) -> bool {
        let follows = self.slots.is_empty() || head.position.index == next_index(self.last());
        if follows {
            let start = self.slots.back().map_or(0, Slot::end);
            self.slots.push_back(Slot { head, batch, place, start });
        }
        follows
    }

    pub fn truncate(&mut self, from: u64) {
        self.slots.truncate(self.offset(from));
        self.cached_from = self.cached_from.min(from);
    }

    pub fn purge(&mut self, upto: Position) {
        self.slots.drain(..self.offset(next_index(Some(upto))));
        self.purged = self.purged.max(Some(upto));
    }

    /// Notes where an entry was written, unless it has been truncated or purged since.
    pub fn written(&mut self, position: Position, place: Place) {
        let offset = self.offset(position.index);
        if let Some(slot) = self.slots.get_mut(offset).filter(|s| s.head.position == position) {
            slot.place = Some(place);
        }
    }

    /// Forgets the oldest cached batches that are on disk, down to `limit`.
    pub fn evict(&mut self, limit: u64) {
        let end = self.slots.back().map_or(0, Slot::end);
        let cached = self.slots.range_mut(self.offset(self.cached_from)..);
        for slot in cached.take_while(|slot| slot.place.is_some() && end - slot.start > limit) {
            slot.batch = None;
            self.cached_from = slot.head.position.index + 1;
        }
    }

    /// Those of the entries in `range` that the log holds.
    pub fn slots(&self, range: Range<u64>) -> impl DoubleEndedIterator<Item = &Slot> {
        self.slots.range(self.offset(range.start)..self.offset(range.end.max(range.start)))
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        self.slots(index..index.saturating_add(1)).next().map(|slot| slot.head.position)
    }

    pub fn weight(&self, range: Range<u64>) -> u64 {
        let mut slots = self.slots(range);
        slots.next().map_or(0, |first| slots.next_back().unwrap_or(first).end() - first.start)
    }

    /// The lowest index from which the entries up to `end` weigh at most `weight`.
    pub fn reach_back(&self, end: u64, weight: u64) -> u64 {
        let Some(last) = self.slots(0..end).next_back() else { return end };
        let offset =
            self.slots.partition_point(|slot| slot.start.saturating_add(weight) < last.end());
        self.slots.get(offset).map_or(end, |slot| slot.head.position.index)
    }

    /// Where `index` is or would be in `slots`.
    fn offset(&self, index: u64) -> usize {
        let first = self.first().map_or(0, |head| head.position.index);
        index.saturating_sub(first).min(self.slots.len() as u64) as usize
    }
}
