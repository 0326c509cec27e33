//! The tables of the base point and of each key, and when they are built.
//!
//! | Tables | Additions and doublings | Size |
//! |---|---|---|
//! | Both small | 90 | 6 KiB a key |
//! | The large one of the base point | 80 | and 6 MiB once |
//! | Both large | 55 | and 48 KiB a key |

use std::sync::{
    LazyLock, OnceLock, RwLock, RwLockReadGuard,
    atomic::{AtomicU32, Ordering::Relaxed},
};

use bytemuck::must_cast as cast;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;

use super::comb::Table;
use super::field::{Field, Mask, Serial, has};
use super::{fill, point::Point};
use crate::Key;

pub type SmallKeyTable = Table<4, 5>;
pub type LargeKeyTable = Table<4, 8>;
pub type LargeBaseTable = Table<2, 16>;

pub static SMALL_BASE: LazyLock<Table<2, 10>> = LazyLock::new(base_table);
/// It takes tens of milliseconds to build, so only a process that enlarges a key has it.
pub static LARGE_BASE: OnceLock<LargeBaseTable> = OnceLock::new();

/// Multiples of -A, for a key A. A key that is not a point has none.
#[derive(Default)]
pub struct KeyTables {
    /// It is built at the key's first check.
    pub(super) small: OnceLock<Option<SmallKeyTable>>,
    pub(super) large: RwLock<Option<LargeKeyTable>>,
    uses: AtomicU32,
}

impl KeyTables {
    pub(super) fn small(&self) -> Option<&SmallKeyTable> {
        self.small.get().expect("tables are built first").as_ref()
    }

    /// It never waits, since the thread that changes the table may have no core.
    pub(super) fn large(&self) -> Option<RwLockReadGuard<'_, Option<LargeKeyTable>>> {
        self.large.try_read().ok().filter(|table| table.is_some())
    }

    pub fn set_large(&self, table: Option<LargeKeyTable>) {
        *self.large.write().expect("a panic ends the process") = table;
    }

    /// Threads may lose each other's counts, which is cheaper than a locked instruction.
    pub fn count_use(&self) {
        self.uses.store(self.uses.load(Relaxed).saturating_add(1), Relaxed);
    }

    pub fn take_uses(&self) -> u32 {
        if self.uses.load(Relaxed) == 0 { 0 } else { self.uses.swap(0, Relaxed) }
    }
}

fn base_table<const BLOCKS: usize, const TEETH: usize>() -> Table<BLOCKS, TEETH> {
    let (base, _) = Point::<Serial>::decode(&[cast(ED25519_BASEPOINT_COMPRESSED.0)]);
    Table::build(base, 1).remove(0)
}

pub fn build_missing<'a, F: Field>(keys: impl Iterator<Item = &'a Key>) {
    let mut missing = Vec::from_iter(keys.filter(|key| key.tables.small.get().is_none()));
    missing.sort_unstable_by_key(|&key| &raw const *key);
    missing.dedup_by_key(|key| &raw const **key);
    for (key, table) in missing.iter().zip(build::<F, _, _>(&missing)) {
        // Another thread may have got there first, with the same table.
        key.tables.small.get_or_init(|| table);
    }
}

pub fn enlarge<F: Field>(keys: &[&Key]) {
    LARGE_BASE.get_or_init(base_table);
    for (key, table) in keys.iter().zip(build::<F, _, _>(keys)) {
        key.tables.set_large(table);
    }
}

fn build<F: Field, const BLOCKS: usize, const TEETH: usize>(
    keys: &[&Key],
) -> impl Iterator<Item = Option<Table<BLOCKS, TEETH>>> {
    keys.chunks(F::LANES).flat_map(|group| match group {
        [_] => build_group::<Serial, _, _>(group),
        _ => build_group::<F, _, _>(group),
    })
}

fn build_group<F: Field, const BLOCKS: usize, const TEETH: usize>(
    keys: &[&Key],
) -> Vec<Option<Table<BLOCKS, TEETH>>> {
    let (points, is_point) = Point::<F>::decode(&fill::<F, _>(keys, |key| cast(key.bytes)));
    let tables = Table::build(points.negate(Mask::MAX), keys.len()).into_iter().enumerate();
    tables.map(|(lane, table)| has(is_point, lane).then_some(table)).collect()
}
