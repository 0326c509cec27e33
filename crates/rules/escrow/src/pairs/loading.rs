//! Restores the pairs from pieces that come in any order, and from several threads at once.

use std::{
    io,
    sync::{
        Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use super::{
    Packed, Pairs,
    rows::{LAST_GENERATION, Rows},
};
use crate::{
    Pair,
    checkpoint::{
        Shape,
        layers::Generation,
        row::{Row, malformed},
    },
    paged::PAGE,
    table::load_into_pages,
};

pub struct LoadingPairs {
    active: Shape,
    idle: Shape,
    /// Each is allocated by the first thread to need it.
    pages: Vec<Mutex<Option<Box<Page>>>>,
    rows_read: AtomicU64,
}

struct Page {
    rows: Rows,
    filled: u32,
}

impl LoadingPairs {
    pub fn new(active: Shape, idle: Shape) -> io::Result<Self> {
        active.check()?;
        idle.check()?;
        let open = active.layers.open_generation();
        if open > LAST_GENERATION / 2 || idle.layers.open_generation() > open {
            return Err(malformed("a checkpoint's layers of pairs are from a later checkpoint"));
        }
        let pages = ((active.len + idle.len) as usize).div_ceil(PAGE);
        let pages = (0..pages).map(|_| Mutex::default()).collect();
        Ok(Self { active, idle, pages, rows_read: AtomicU64::new(0) })
    }

    pub fn load_active(&self, generation: Generation, piece: &[u8]) -> io::Result<()> {
        self.active.check_has(generation)?;
        self.load(generation, piece, |rows, place, pair: Pair| {
            rows.put_unpacked(place, generation, pair);
        })
    }

    pub fn load_idle(&self, generation: Generation, piece: &[u8]) -> io::Result<()> {
        self.idle.check_has(generation)?;
        self.load(generation, piece, |rows, place, packed: Packed| {
            rows.put_packed(place, generation, &packed);
        })
    }

    /// Keeps each row unless a newer layer's copy has come already, from either stack.
    fn load<T: Row>(
        &self,
        generation: Generation,
        piece: &[u8],
        put: impl Fn(&mut Rows, u32, T),
    ) -> io::Result<()> {
        let len = self.active.len + self.idle.len;
        let count = load_into_pages(&self.pages, len, piece, |page, number, row| {
            let place = number % PAGE as u32;
            let page = page.get_or_insert_with(|| {
                let rows = Rows::vacant((len - (number - place)).min(PAGE as u32));
                Box::new(Page { rows, filled: 0 })
            });
            let stamp = page.rows.entry(place).stamp();
            page.filled += u32::from(stamp == 0);
            if stamp < generation {
                put(&mut page.rows, place, row);
            }
        })?;
        self.rows_read.fetch_add(count, Relaxed);
        Ok(())
    }

    pub fn finish(self) -> io::Result<Pairs> {
        let Self { active, idle, pages, rows_read } = self;
        if rows_read.into_inner() != active.layers.written() + idle.layers.written() {
            return Err(malformed("a checkpoint lacks some of its layers' rows"));
        }
        let pages = pages.into_iter().map(|page| {
            let page = page.into_inner().expect("a panic ends the process")?;
            (page.filled == page.rows.len()).then_some(page.rows)
        });
        let pages = pages.collect::<Option<_>>();
        let rows = Rows::join(pages.ok_or_else(|| malformed("a pair is in no layer"))?);
        if rows.slots() != active.len {
            return Err(malformed("a checkpoint miscounts its idle pairs"));
        }
        let (active_layers, idle_layers) = (active.layers, idle.layers);
        Ok(Pairs { rows, active_layers, idle_layers, inactive: idle.len, ..Pairs::default() })
    }
}
