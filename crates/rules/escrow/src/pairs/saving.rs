//! Saves the pairs as any `table` is saved, but in two sweeps: the active ones, and then the others.
//!
//! The second sweep writes two layers, of statements and of signatures. A layer of signatures is
//! searched by row number, so a pair that changes before its turn is held until its turn.

use std::collections::BTreeMap;

use super::{
    Kept, Packed, Pairs,
    rows::{Entry, Rows, Stage},
};
use crate::{
    checkpoint::{
        Shape,
        layers::{Generation, Layers},
        signatures::Drafts,
    },
    table::Saving,
};

/// A sweep fetches this many rows ahead, since slots are not in the order of their rows.
const FETCH_AHEAD: usize = 8;
/// Few rows are wanted, so a sweep first tests this many together, without a branch.
const RUN: usize = 32;

pub struct IdleSaving {
    statements: Saving,
    signatures: Drafts,
    held: BTreeMap<u32, (Packed, Kept)>,
}

impl Pairs {
    /// Fixes the rows of the new layers. Returns the shapes of the active pairs, and of any others.
    pub fn begin_saving(&mut self, may_keep: bool) -> (Shape, Option<Shape>) {
        let layer = self.active_layers.add(self.active_count(), may_keep);
        self.active_saving = Some(Saving::new(layer, self.len()));
        let active = Shape { len: self.active_count(), layers: self.active_layers.clone() };
        if self.inactive == 0 {
            (self.idle_layers, self.idle_saving) = (Layers::default(), None);
            return (active, None);
        }
        let layer = self.idle_layers.add_as(layer.generation, self.inactive, may_keep);
        self.idle_saving = Some(IdleSaving {
            statements: Saving::new(layer, if layer.rows == 0 { 0 } else { self.len() }),
            signatures: Drafts::new(layer.generation),
            held: BTreeMap::new(),
        });
        (active, Some(Shape { len: self.inactive, layers: self.idle_layers.clone() }))
    }

    /// Call it before a pair changes, or changes its stack.
    pub(super) fn save_out_of_turn(&mut self, number: u32) {
        let entry = self.rows.entry(number);
        if entry.stage() == Stage::Active {
            if let Some(saving) = &mut self.active_saving
                && saving.awaits(number, entry.stamp())
            {
                saving.save(number, self.rows.verified_slot(number));
            }
        } else if let Some(saving) = &mut self.idle_saving
            && saving.statements.awaits(number, entry.stamp())
        {
            saving.held.insert(number, self.rows.read(number));
        }
    }

    pub fn next_active_piece(&mut self) -> Option<(Generation, Vec<u8>)> {
        let rows = &self.rows;
        self.active_saving.as_mut()?.next_piece(|saving| {
            let wanted = wanted_in_next_page(rows, saving, true);
            fetching(rows, &wanted).for_each(|it| saving.save(it, rows.verified_slot(it)));
        })
    }

    /// Take all drafts of signatures before each of these.
    pub fn next_idle_piece(&mut self) -> Option<(Generation, Vec<u8>)> {
        let rows = &self.rows;
        let IdleSaving { statements, signatures, held } = self.idle_saving.as_mut()?;
        let piece = statements.next_piece(|saving| {
            let mut wanted = wanted_in_next_page(rows, saving, false);
            wanted.extend(held.range(..saving.unswept.start).map(|(number, _)| number));
            wanted.sort();
            for number in fetching(rows, &wanted) {
                let early = held.first_entry().filter(|first| *first.key() == number);
                let (packed, kept) = early.map_or_else(|| rows.read(number), |it| it.remove());
                saving.save(number, &packed);
                signatures.push(number, kept);
            }
        })?;
        if statements.is_done() {
            signatures.end();
        }
        Some(piece)
    }

    pub fn next_signatures_draft(&mut self) -> Option<(Generation, Vec<u8>)> {
        self.idle_saving.as_mut()?.signatures.pop()
    }
}

/// Moves the sweep past one page, and returns those of its rows that belong in the new layer.
fn wanted_in_next_page(rows: &Rows, saving: &mut Saving, are_active: bool) -> Vec<u32> {
    let entries = rows.rest_of_page(saving.unswept.start);
    let is_wanted = |entry: &Entry| {
        saving.wants(entry.stamp()) & ((entry.stage() == Stage::Active) == are_active)
    };
    let mut wanted = Vec::new();
    for (run, first) in entries.chunks(RUN).zip(saving.unswept.clone().step_by(RUN)) {
        if run.iter().fold(false, |any, entry| any | is_wanted(entry)) {
            wanted.extend((first..).zip(run).filter(|(_, entry)| is_wanted(entry)).map(|it| it.0));
        }
    }
    saving.unswept.start += entries.len() as u32;
    wanted
}

fn fetching(rows: &Rows, numbers: &[u32]) -> impl Iterator<Item = u32> {
    let mut ahead = numbers.iter();
    ahead.by_ref().take(FETCH_AHEAD).for_each(|number| rows.warm_read(*number));
    numbers.iter().copied().inspect(move |_| _ = ahead.next().inspect(|it| rows.warm_read(**it)))
}
