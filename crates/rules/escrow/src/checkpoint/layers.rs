//! Decides which of a table's layers the next checkpoint keeps.
//!
//! Each checkpoint adds one layer to each table. It holds the rows that have changed since the
//! last. It may also replace some of the newest layers, and then it holds their live rows too. This
//! is the tiered compaction of an LSM tree, except that the rows come from memory.

use borsh::{BorshDeserialize, BorshSerialize};

/// Counts the checkpoints of a table, from 1. A layer is named after the one that wrote it.
pub type Generation = u32;

/// A table has no more layers than this.
const MAX_LAYERS: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Layer {
    generation: Generation,
    written: u32,
    /// How many of its rows have not changed or expired since. The rest are garbage.
    live: u32,
}

/// The layers of one table's newest checkpoint, oldest first.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Layers(Vec<Layer>);

/// The layer that a checkpoint is to write.
#[derive(Clone, Copy, Debug)]
pub struct NewLayer {
    pub generation: Generation,
    /// It holds the rows whose last change belongs to a later generation than this.
    pub since: Generation,
    pub rows: u32,
}

impl Layers {
    /// The generation of the next checkpoint, to which a change now belongs.
    pub fn open_generation(&self) -> Generation {
        self.newest_generation() + 1
    }

    fn newest_generation(&self) -> Generation {
        self.0.last().map_or(0, |layer| layer.generation)
    }

    pub fn generations(&self) -> impl Iterator<Item = Generation> {
        self.0.iter().map(|layer| layer.generation)
    }

    pub fn written(&self) -> u64 {
        self.0.iter().map(|layer| u64::from(layer.written)).sum()
    }

    pub fn live(&self) -> u64 {
        self.0.iter().map(|layer| u64::from(layer.live)).sum()
    }

    /// Whether these could be the layers of a table of `len` rows, just after a checkpoint.
    pub fn describe(&self, len: u32) -> bool {
        let is_sound = |layer: &Layer| {
            layer.live <= layer.written && (1..Generation::MAX / 2).contains(&layer.generation)
        };
        self.live() == u64::from(len)
            && self.0.iter().all(is_sound)
            && self.0.is_sorted_by(|older, newer| older.generation < newer.generation)
    }

    /// Notes the first change to a row since the checkpoint of `generation` saved it.
    pub fn overwrite(&mut self, generation: Generation) {
        let place = self.0.partition_point(|layer| layer.generation < generation);
        self.0[place].live -= 1;
    }

    /// For a table whose oldest rows expire: only the newest `live` of the saved rows remain.
    pub fn expire_all_but(&mut self, mut live: u32) {
        for layer in self.0.iter_mut().rev() {
            layer.live = layer.live.min(live);
            live -= layer.live;
        }
        self.0.retain(|layer| layer.live > 0);
    }

    /// Adds the layer for a checkpoint of `len` rows. Unless `may_keep`, it replaces all others.
    pub fn add(&mut self, len: u32, may_keep: bool) -> NewLayer {
        self.add_as(self.open_generation(), len, may_keep)
    }

    /// The same, for a table that earlier checkpoints may have left out.
    pub fn add_as(&mut self, generation: Generation, len: u32, may_keep: bool) -> NewLayer {
        self.0.truncate(if may_keep { self.worth_keeping() } else { 0 });
        let since = self.newest_generation();
        let rows = len - self.live() as u32;
        self.0.push(Layer { generation, written: rows, live: rows });
        NewLayer { generation, since, rows }
    }

    /// How many of the oldest layers to keep.
    ///
    /// The newest layers are replaced once half of what they hold is garbage. So a rewrite frees
    /// at least as much as it writes, and the layers hold at most twice the table.
    ///
    /// A table that only grows makes no garbage. When it has too many layers, the rewrite begins at
    /// the one that is smallest in proportion to those above it, so layers of a size merge.
    fn worth_keeping(&self) -> usize {
        let (mut written, mut live) = (0, 0);
        let mut half_garbage_from = None;
        let mut smallest = (self.0.len(), f64::INFINITY);
        for (place, layer) in self.0.iter().enumerate().rev() {
            written += u64::from(layer.written);
            live += u64::from(layer.live);
            if written >= 2 * live {
                half_garbage_from = Some(place);
            }
            let proportion = f64::from(layer.live) / live.max(1) as f64;
            if proportion <= smallest.1 {
                smallest = (place, proportion);
            }
        }
        let crowded_from = (self.0.len() >= MAX_LAYERS).then_some(smallest.0);
        half_garbage_from.or(crowded_from).unwrap_or(self.0.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_newest_layers_are_replaced_once_they_are_half_garbage() {
        // Each layer's written and live rows, oldest first, and how many layers are kept.
        let cases: [(_, &[_], _); 6] = [
            ("the first checkpoint", &[], 0),
            ("growth", &[(100, 100), (100, 100)], 2),
            ("the same few rows keep changing", &[(1000, 990), (10, 2)], 1),
            ("other rows change each time", &[(1000, 980), (10, 10), (10, 9)], 3),
            ("nothing changed", &[(1000, 1000), (0, 0)], 1),
            ("most rows have changed", &[(1000, 200), (400, 300), (400, 400)], 0),
        ];
        for (case, sizes, kept) in cases {
            let layer = |(generation, &(written, live))| Layer { generation, written, live };
            let layers = Layers((1..).zip(sizes).map(layer).collect());
            assert_eq!(layers.worth_keeping(), kept, "{case}");
        }
    }

    #[test]
    fn a_table_that_only_grows_has_few_layers_and_writes_each_row_a_few_times() {
        let mut layers = Layers::default();
        let mut written = 0;
        for len in (1..=5000).map(|checkpoint| checkpoint * 10) {
            written += layers.add(len, true).rows;
            assert!(layers.0.len() <= MAX_LAYERS && layers.describe(len));
            assert!(written <= 5 * len, "{written} rows were written for {len}");
        }
    }
}
