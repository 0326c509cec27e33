//! Where each pair is in memory: in a slot of its own, or packed into a block with its neighbours.
//!
//! A pair keeps its number for ever. The slots have no gaps, so their memory is freed as pairs are packed.

use std::mem::take;

use super::{
    Kept,
    packed::{BLOCK_ROWS, Block, Packed},
};
use crate::{
    Pair,
    checkpoint::{layers::Generation, signatures::LOST},
    paged::{PAGE, Paged},
    prefetch,
};

const STAMP_BITS: u32 = 30;
pub const LAST_GENERATION: Generation = (1 << STAMP_BITS) - 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    Active,
    Leaving,
    Idle,
}

/// The default is that of a row which has not been loaded yet.
#[derive(Clone, Copy, Default)]
pub struct Entry {
    stage_and_stamp: u32,
    /// Its slot, or if it is idle, its record's locator.
    place: u32,
}

impl Entry {
    fn new(stage: Stage, stamp: Generation, place: u32) -> Self {
        Self { stage_and_stamp: (stage as u32) << STAMP_BITS | stamp, place }
    }

    pub fn is(self, stage: Stage, stamp: Generation) -> bool {
        self.stage_and_stamp == Self::new(stage, stamp, 0).stage_and_stamp
    }

    pub fn stage(self) -> Stage {
        match self.stage_and_stamp >> STAMP_BITS {
            0 => Stage::Active,
            1 => Stage::Leaving,
            _ => Stage::Idle,
        }
    }

    /// The generation of the checkpoint that follows its last payment, or its leaving.
    pub fn stamp(self) -> Generation {
        self.stage_and_stamp & LAST_GENERATION
    }
}

#[derive(Default)]
pub struct Rows {
    entries: Paged<Entry>,
    slots: Paged<Pair>,
    /// The number of the pair in each slot.
    numbers: Paged<u32>,
    blocks: Paged<Block>,
}

fn block_of(number: u32) -> u32 {
    number / BLOCK_ROWS as u32
}

impl Rows {
    /// Rows that have yet to be loaded.
    pub fn vacant(len: u32) -> Self {
        let mut rows = Self::default();
        (0..len).for_each(|_| rows.push_vacant());
        rows
    }

    /// Puts tables end to end. All but the last must have one page of rows.
    pub fn join(mut parts: Vec<Self>) -> Self {
        let mut all = Self::default();
        // Full pages of slots go first, so that they need not be copied.
        for takes_full in [true, false] {
            for (page, part) in parts.iter_mut().enumerate() {
                if (part.slots() as usize == PAGE) != takes_full {
                    continue;
                }
                for &number in take(&mut part.numbers).iter() {
                    part.entries[number].place = all.numbers.len();
                    all.numbers.push((page * PAGE) as u32 + number);
                }
                all.slots.absorb(take(&mut part.slots));
            }
        }
        for part in parts {
            all.entries.absorb(part.entries);
            all.blocks.absorb(part.blocks);
        }
        all
    }

    pub fn len(&self) -> u32 {
        self.entries.len()
    }

    pub fn slots(&self) -> u32 {
        self.slots.len()
    }

    pub fn blocks(&self) -> impl Iterator<Item = &Block> {
        self.blocks.iter()
    }

    #[cfg(test)]
    pub fn first_block(&mut self) -> &mut Block {
        &mut self.blocks[0]
    }

    #[inline(always)]
    pub fn entry(&self, number: u32) -> Entry {
        self.entries[number]
    }

    /// The entries from `number` to the end of its page.
    pub fn rest_of_page(&self, number: u32) -> &[Entry] {
        self.entries.rest_of_page(number)
    }

    pub fn in_slot(&self, slot: u32) -> (u32, &Pair) {
        (self.numbers[slot], &self.slots[slot])
    }

    #[inline(always)]
    pub fn unpacked(&self, number: u32) -> Option<&Pair> {
        let entry = self.entries[number];
        (entry.stage() != Stage::Idle).then(|| &self.slots[entry.place])
    }

    #[inline(always)]
    pub fn unpacked_mut(&mut self, number: u32) -> &mut Pair {
        let entry = self.entries[number];
        assert!(entry.stage() != Stage::Idle, "an idle pair has no slot");
        &mut self.slots[entry.place]
    }

    /// For a read or a checkpoint. A pair's own checksum does not show that it is the right one (R8).
    pub fn verified_slot(&self, number: u32) -> &Pair {
        let (found, pair) = self.in_slot(self.entries[number].place);
        assert!(found == number, "a row leads to another pair: check this replica's memory");
        pair
    }

    /// Only for an idle pair.
    pub fn packed(&self, number: u32) -> Packed {
        self.blocks[block_of(number)].read(self.entries[number].place)
    }

    pub fn read(&self, number: u32) -> (Packed, Kept) {
        let entry = self.entries[number];
        if entry.stage() == Stage::Idle {
            return (self.packed(number), Kept::OnDisk(entry.stamp()));
        }
        let pair = self.verified_slot(number);
        (Packed::of(pair), Kept::InMemory(pair.signature))
    }

    #[inline(always)]
    pub fn warm_entry(&self, number: u32) {
        prefetch(&self.entries[number]);
    }

    #[inline(always)]
    pub fn warm_row(&self, number: u32) {
        let Some(pair) = self.unpacked(number) else {
            return self.blocks[block_of(number)].warm(self.entries[number].place);
        };
        prefetch(&pair.total);
        prefetch(&pair.checksum);
    }

    /// Brings into the cache what [`Self::read`] will touch.
    pub fn warm_read(&self, number: u32) {
        self.warm_row(number);
        let entry = self.entries[number];
        if entry.stage() != Stage::Idle {
            prefetch(&self.numbers[entry.place]);
        }
    }

    pub fn push(&mut self, stamp: Generation, pair: Pair) -> &mut Pair {
        self.push_vacant();
        self.put_unpacked(self.len() - 1, stamp, pair)
    }

    fn push_vacant(&mut self) {
        if block_of(self.len()) == self.blocks.len() {
            self.blocks.push(Block::default());
        }
        self.entries.push(Entry::default());
    }

    /// Makes a pair active or leaving. One that was idle has no signature afterwards.
    #[inline(always)]
    pub fn restamp(&mut self, number: u32, stage: Stage, stamp: Generation) {
        if self.entries[number].stage() == Stage::Idle {
            self.unpack(number, stamp);
        }
        let entry = &mut self.entries[number];
        *entry = Entry::new(stage, stamp, entry.place);
    }

    #[inline(never)]
    fn unpack(&mut self, number: u32, stamp: Generation) {
        self.put_unpacked(number, stamp, self.packed(number).unpack(LOST));
    }

    pub fn pack(&mut self, number: u32) {
        let packed = Packed::of(self.verified_slot(number));
        self.put_packed(number, self.entries[number].stamp(), &packed);
    }

    pub fn put_unpacked(&mut self, number: u32, stamp: Generation, pair: Pair) -> &mut Pair {
        self.vacate(number);
        self.entries[number] = Entry::new(Stage::Active, stamp, self.slots());
        self.numbers.push(number);
        self.slots.push(pair)
    }

    pub fn put_packed(&mut self, number: u32, stamp: Generation, packed: &Packed) {
        self.vacate(number);
        if self.blocks[block_of(number)].is_wasteful() {
            self.drop_dead_records(block_of(number));
        }
        let locator = self.blocks[block_of(number)].append(packed);
        self.entries[number] = Entry::new(Stage::Idle, stamp, locator);
    }

    fn vacate(&mut self, number: u32) {
        let entry = take(&mut self.entries[number]);
        if entry.stamp() == 0 {
            return;
        }
        if entry.stage() == Stage::Idle {
            return self.blocks[block_of(number)].note_dead();
        }
        let (moved, pair) = (self.numbers.pop(), self.slots.pop());
        if entry.place < self.slots() {
            let old_slot = std::mem::replace(&mut self.entries[moved].place, entry.place);
            assert!(old_slot == self.slots(), "a slot is misnumbered: check this replica's memory");
            (self.numbers[entry.place], self.slots[entry.place]) = (moved, pair);
        }
    }

    fn drop_dead_records(&mut self, block: u32) {
        let old = take(&mut self.blocks[block]);
        for number in (block * BLOCK_ROWS as u32..self.len()).take(BLOCK_ROWS) {
            let entry = &mut self.entries[number];
            if entry.stage() == Stage::Idle {
                entry.place = self.blocks[block].append(&old.read(entry.place));
            }
        }
    }
}
