//! Numbered rows that never move, and whose changes can be saved as of one instant while they go
//! on changing.
//!
//! Each row is stamped with the generation of the checkpoint that follows its last change. A sweep
//! saves the rows whose stamps belong to the new layer. A row that is about to change before the
//! sweep has reached it is saved first, out of turn.

use std::{
    collections::VecDeque,
    io,
    mem::{replace, take},
    ops::{Index, Range},
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use crate::{
    checkpoint::{
        Shape,
        layers::{Generation, Layers, NewLayer},
        row::{Row, malformed, numbered_rows},
    },
    paged::{PAGE, Paged},
};

/// Saving this much holds up the next voucher by a few tenths of a millisecond.
const PIECE_BYTES: usize = 256 << 10;
/// So does reading the stamps of this many pages.
const PAGES_SWEPT_AT_ONCE: usize = 64;

#[derive(Default)]
pub struct Table<T> {
    rows: Paged<T>,
    stamps: Paged<Generation>,
    layers: Layers,
    saving: Option<Saving>,
}

/// The sweep that writes one layer.
pub struct Saving {
    layer: NewLayer,
    /// The rows that the sweep has still to pass.
    pub unswept: Range<u32>,
    saved: u32,
    /// Saved rows not yet handed out: at most one copy of each.
    full: VecDeque<Vec<u8>>,
    filling: Vec<u8>,
    /// The number of the last row in `filling`. Each number is saved as the step from the last.
    last_number: u32,
    is_done: bool,
}

impl Saving {
    pub fn new(layer: NewLayer, len: u32) -> Self {
        let (full, filling) = Default::default();
        Self { layer, unswept: 0..len, saved: 0, full, filling, last_number: 0, is_done: false }
    }

    /// Whether its last piece has been handed out.
    pub fn is_done(&self) -> bool {
        self.is_done
    }

    /// Whether a row must be saved out of turn before it changes.
    pub fn awaits(&self, number: u32, stamp: Generation) -> bool {
        self.unswept.contains(&number) && self.wants(stamp)
    }

    /// There is at least one piece, and a piece may be empty. `sweep_page` must save the wanted rows
    /// of the first page that is unswept, and move past it.
    pub fn next_piece(
        &mut self,
        mut sweep_page: impl FnMut(&mut Self),
    ) -> Option<(Generation, Vec<u8>)> {
        if self.is_done {
            return None;
        }
        for _ in 0..PAGES_SWEPT_AT_ONCE {
            if self.unswept.is_empty() || !self.full.is_empty() {
                break;
            }
            sweep_page(self);
        }
        if let Some(piece) = self.full.pop_front() {
            return Some((self.layer.generation, piece));
        }
        if self.unswept.is_empty() {
            // Stamps and counts are kept apart. If they disagree, stop before the log is purged.
            assert_eq!(self.saved, self.layer.rows, "a layer lacks some of its rows");
            self.is_done = true;
        }
        Some((self.layer.generation, take(&mut self.filling)))
    }

    pub fn wants(&self, stamp: Generation) -> bool {
        self.layer.since < stamp && stamp <= self.layer.generation
    }

    pub fn save(&mut self, number: u32, row: &impl Row) {
        if self.filling.is_empty() {
            self.filling.reserve(PIECE_BYTES + 1024);
            self.last_number = 0;
        }
        number.wrapping_sub(self.last_number).put(&mut self.filling);
        row.put(&mut self.filling);
        self.last_number = number;
        self.saved += 1;
        if self.filling.len() >= PIECE_BYTES {
            self.full.push_back(take(&mut self.filling));
        }
    }
}

impl<T: Row> Table<T> {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    pub fn get(&self, number: u32) -> Option<&T> {
        self.rows.get(number)
    }

    pub fn push(&mut self, row: T) -> &mut T {
        self.stamps.push(self.layers.open_generation());
        self.rows.push(row)
    }

    /// The only way to change what is saved of a row.
    pub fn change(&mut self, number: u32) -> &mut T {
        let open = self.layers.open_generation();
        let stamp = replace(&mut self.stamps[number], open);
        let row = &mut self.rows[number];
        if stamp != open {
            self.layers.overwrite(stamp);
            if let Some(saving) = &mut self.saving
                && saving.awaits(number, stamp)
            {
                saving.save(number, row);
            }
        }
        row
    }

    /// For rebuilding the fields that are not saved. No checkpoint hears of the change.
    pub fn change_derived(&mut self, number: u32) -> &mut T {
        &mut self.rows[number]
    }

    /// Brings into the cache what [`Self::change`] will touch besides the row.
    pub fn warm(&self, number: u32) {
        crate::prefetch(&self.stamps[number]);
    }

    /// Fixes the rows of a new layer, and returns the table's shape with that layer.
    pub fn begin_saving(&mut self, may_keep: bool) -> Shape {
        self.saving = Some(Saving::new(self.layers.add(self.len(), may_keep), self.len()));
        Shape { len: self.len(), layers: self.layers.clone() }
    }

    /// Some more of the new layer's rows, as they were at [`Self::begin_saving`].
    pub fn next_piece(&mut self) -> Option<(Generation, Vec<u8>)> {
        self.saving.as_mut()?.next_piece(|saving| {
            let stamps = self.stamps.rest_of_page(saving.unswept.start);
            for (number, stamp) in saving.unswept.clone().zip(stamps) {
                if saving.wants(*stamp) {
                    saving.save(number, &self.rows[number]);
                }
            }
            saving.unswept.start += stamps.len() as u32;
        })
    }
}

impl<T> Index<u32> for Table<T> {
    type Output = T;

    fn index(&self, number: u32) -> &T {
        &self.rows[number]
    }
}

/// A table that is being restored. It takes pieces in any order, and from several threads at once.
pub struct LoadingTable<T> {
    shape: Shape,
    pages: Vec<Mutex<LoadingPage<T>>>,
    rows_read: AtomicU64,
}

/// It is allocated by the first thread to need it, because touching fresh memory is most of the work.
#[derive(Default)]
struct LoadingPage<T> {
    rows: Vec<T>,
    /// Zero for a row that has not come yet.
    stamps: Vec<Generation>,
    filled: usize,
}

impl<T: Row + Default> LoadingPage<T> {
    /// Keeps the row unless a newer layer's copy has come already.
    fn put(&mut self, place: usize, generation: Generation, row: T) {
        if self.rows.is_empty() {
            self.rows.resize_with(PAGE, T::default);
            self.stamps.resize(PAGE, 0);
        }
        self.filled += usize::from(self.stamps[place] == 0);
        if self.stamps[place] < generation {
            self.stamps[place] = generation;
            self.rows[place] = row;
        }
    }
}

/// Calls `put` with each row of a piece, its number and its page. Returns how many rows there were.
pub fn load_into_pages<T: Row, P>(
    pages: &[Mutex<P>],
    len: u32,
    piece: &[u8],
    mut put: impl FnMut(&mut P, u32, T),
) -> io::Result<u64> {
    let mut count = 0;
    let mut locked = None;
    for row in numbered_rows(piece) {
        let (number, row) = row?;
        if number >= len {
            return Err(malformed("a saved row lies outside its table"));
        }
        let page_number = number as usize / PAGE;
        // One page is unlocked before the next is locked, so threads cannot deadlock.
        locked.take_if(|(held, _)| *held != page_number);
        let (_, page) = locked.get_or_insert_with(|| {
            (page_number, pages[page_number].lock().expect("a panic ends the process"))
        });
        put(page, number, row);
        count += 1;
    }
    Ok(count)
}

impl<T: Row + Default> LoadingTable<T> {
    pub fn new(shape: Shape) -> io::Result<Self> {
        shape.check()?;
        let pages = (0..(shape.len as usize).div_ceil(PAGE)).map(|_| Mutex::default()).collect();
        Ok(Self { shape, pages, rows_read: AtomicU64::new(0) })
    }

    pub fn load(&self, generation: Generation, piece: &[u8]) -> io::Result<()> {
        self.shape.check_has(generation)?;
        let count = load_into_pages(&self.pages, self.shape.len, piece, |page, number, row| {
            page.put(number as usize % PAGE, generation, row);
        })?;
        self.rows_read.fetch_add(count, Relaxed);
        Ok(())
    }

    pub fn finish(self) -> io::Result<Table<T>> {
        let Shape { len, layers } = self.shape;
        if self.rows_read.into_inner() != layers.written() {
            return Err(malformed("a checkpoint lacks some of its layers' rows"));
        }
        let mut table = Table { layers, ..Table::default() };
        for page in self.pages {
            let mut page = page.into_inner().expect("a panic ends the process");
            let rows = PAGE.min((len - table.len()) as usize);
            if page.filled != rows {
                return Err(malformed("a row is in none of a checkpoint's layers"));
            }
            page.rows.truncate(rows);
            page.stamps.truncate(rows);
            table.rows.push_page(page.rows);
            table.stamps.push_page(page.stamps);
        }
        Ok(table)
    }
}
