//! Numbered rows that never move, and can be saved as of one instant while they go on changing.
//!
//! A table grows a page at a time, because doubling fifty million rows would stop the hub for
//! seconds. While it is being saved, a row that is about to change is saved first, out of turn.

use std::{collections::VecDeque, io, mem::take, ops::Index};

use borsh::{BorshDeserialize, BorshSerialize};

const PAGE: usize = 4096;
/// Saving this much holds up the next voucher by about a tenth of a millisecond.
pub const PIECE_BYTES: usize = 256 << 10;

#[derive(Default)]
pub struct Table<T> {
    pages: Vec<Vec<T>>,
    len: u32,
    saving: Saving,
}

#[derive(Default)]
struct Saving {
    /// The rows that the sweep has still to pass.
    owed: std::ops::Range<u32>,
    /// A bit for each row that was saved out of turn.
    early: Vec<u64>,
    /// Saved rows not yet handed out: at most one copy of each.
    full: VecDeque<Vec<u8>>,
    filling: Vec<u8>,
}

impl Saving {
    fn save(&mut self, number: u32, row: &impl BorshSerialize) {
        let (word, bit) = (&mut self.early[number as usize / 64], 1 << (number % 64));
        if *word & bit != 0 {
            return;
        }
        *word |= bit;
        if self.filling.is_empty() {
            self.filling.reserve(PIECE_BYTES + 1024);
        }
        (number, row).serialize(&mut self.filling).expect("encoding into memory cannot fail");
        if self.filling.len() >= PIECE_BYTES {
            self.full.push_back(take(&mut self.filling));
        }
    }
}

impl<T: BorshSerialize> Table<T> {
    pub fn len(&self) -> u32 {
        self.len
    }

    pub fn get(&self, number: u32) -> Option<&T> {
        self.pages.get(number as usize / PAGE)?.get(number as usize % PAGE)
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.pages.iter().flatten()
    }

    pub fn push(&mut self, row: T) -> &mut T {
        if self.len as usize == self.pages.len() * PAGE {
            self.pages.push(Vec::with_capacity(PAGE));
        }
        self.len += 1;
        self.pages.last_mut().expect("there is a page with room").push_mut(row)
    }

    /// The only way to change a row.
    pub fn change(&mut self, number: u32) -> &mut T {
        let row = &mut self.pages[number as usize / PAGE][number as usize % PAGE];
        if self.saving.owed.contains(&number) {
            self.saving.save(number, row);
        }
        row
    }

    pub fn begin_saving(&mut self) {
        let early = vec![0; self.len.div_ceil(64) as usize];
        self.saving = Saving { owed: 0..self.len, early, ..Saving::default() };
    }

    /// Some more of the rows as they were at [`Self::begin_saving`], each with its number.
    pub fn next_piece(&mut self) -> Option<Vec<u8>> {
        let saving = &mut self.saving;
        while saving.full.is_empty()
            && let Some(number) = saving.owed.next()
        {
            saving.save(number, &self.pages[number as usize / PAGE][number as usize % PAGE]);
        }
        saving
            .full
            .pop_front()
            .or_else(|| Some(take(saving).filling).filter(|rest| !rest.is_empty()))
    }

    /// Puts a piece's rows in their places, in a table that will have `len` rows. Returns how many.
    pub fn restore_piece(&mut self, mut piece: &[u8], len: u32) -> io::Result<u64>
    where
        T: BorshDeserialize + Default,
    {
        let mut count = 0;
        while !piece.is_empty() {
            let (number, row) = <(u32, T)>::deserialize(&mut piece)?;
            if number >= len {
                return Err(io::Error::other("a saved row lies outside its table"));
            }
            while self.len <= number {
                self.push(T::default());
            }
            *self.change(number) = row;
            count += 1;
        }
        Ok(count)
    }
}

impl<T> Index<u32> for Table<T> {
    type Output = T;

    fn index(&self, number: u32) -> &T {
        &self.pages[number as usize / PAGE][number as usize % PAGE]
    }
}
