//! The table of pairs, most of which have not been paid for a long time.
//!
//! ```text
//! Active --unpaid since the last two seals--> Leaving --saved in a durable checkpoint--> Idle
//!    ^-------------------------------------------'----------------- a payment ------------'
//! ```
//!
//! An idle pair's statement is packed, and its payer's signature is only on the disk. No verdict needs
//! the signature. So a pair's stage changes no result, and each replica decides it by itself.
//!
//! Active pairs are saved in one stack of layers, and the others in a second, which is seldom rewritten.

mod loading;
mod packed;
mod rows;
mod saving;

use meterline_protocol::{Amount, Epoch, Signature};

pub use self::{
    loading::LoadingPairs,
    packed::{Packed, Snapshot},
};
use self::{
    rows::{Rows, Stage},
    saving::IdleSaving,
};
use crate::{
    Pair,
    checkpoint::layers::{Generation, Layers},
    table::Saving,
};

/// What one call of [`Pairs::tidy`] may spend, which takes about a tenth of a millisecond. A look at
/// a pair costs one, and a change of its stage `MOVE_COST`.
const TIDY_BUDGET: u32 = 8192;
const MOVE_COST: u32 = 16;

#[derive(Default)]
pub struct Pairs {
    rows: Rows,
    active_layers: Layers,
    idle_layers: Layers,
    /// How many are leaving or idle.
    inactive: u32,
    /// The newest checkpoint that is known to be durable.
    durable: Generation,
    active_saving: Option<Saving>,
    idle_saving: Option<IdleSaving>,
    pass: Pass,
}

/// A pass over the pairs that are not packed, which moves each to its next stage if it is ready.
#[derive(Default)]
struct Pass {
    is_due: bool,
    /// It goes from the last slot to the first, since the last pair takes the slot of one that is packed.
    slots_left: u32,
    /// Whether it began with too many active pairs. Otherwise they all stay active.
    is_crowded: bool,
}

/// Where a pair's signature is.
#[derive(Clone, Copy)]
pub enum Kept {
    InMemory(Signature),
    /// In the oldest layer of signatures whose generation is at least this.
    OnDisk(Generation),
}

impl Pairs {
    pub fn len(&self) -> u32 {
        self.rows.len()
    }

    pub fn idle_count(&self) -> u32 {
        self.len() - self.rows.slots()
    }

    pub fn leaving_count(&self) -> u32 {
        self.inactive - self.idle_count()
    }

    fn active_count(&self) -> u32 {
        self.len() - self.inactive
    }

    /// `None` if the pair is idle.
    #[inline(always)]
    pub fn unpacked(&self, number: u32) -> Option<&Pair> {
        self.rows.unpacked(number)
    }

    #[inline(always)]
    pub fn total(&self, number: u32) -> Amount {
        match self.unpacked(number) {
            Some(pair) => pair.total.now(),
            None => self.rows.packed(number).total,
        }
    }

    /// A pair at any stage, verified.
    pub fn read(&self, number: u32) -> (Packed, Kept) {
        self.rows.read(number)
    }

    pub fn push(&mut self, pair: Pair) -> &mut Pair {
        self.rows.push(self.active_layers.open_generation(), pair)
    }

    /// The only way to change what is saved of a pair. The caller must replace its signature.
    #[inline(always)]
    pub fn change(&mut self, number: u32) -> &mut Pair {
        if !self.rows.entry(number).is(Stage::Active, self.active_layers.open_generation()) {
            self.restamp(number, Stage::Active);
        }
        self.rows.unpacked_mut(number)
    }

    /// For rebuilding the fields that are not saved, of a pair that is not idle.
    pub fn change_derived(&mut self, number: u32) -> &mut Pair {
        self.rows.unpacked_mut(number)
    }

    /// Has the next checkpoint save the pair, as active or as leaving.
    fn restamp(&mut self, number: u32, stage: Stage) {
        let (entry, open) = (self.rows.entry(number), self.active_layers.open_generation());
        let was_active = entry.stage() == Stage::Active;
        if entry.stamp() != open {
            let layers = if was_active { &mut self.active_layers } else { &mut self.idle_layers };
            layers.overwrite(entry.stamp());
            self.save_out_of_turn(number);
        }
        self.inactive = self.inactive + u32::from(was_active) - u32::from(stage == Stage::Active);
        self.rows.restamp(number, stage, open);
    }

    /// Brings into the cache what [`Self::warm_row`] will read.
    #[inline(always)]
    pub fn warm_entry(&self, number: u32) {
        self.rows.warm_entry(number);
    }

    #[inline(always)]
    pub fn warm_row(&self, number: u32) {
        self.rows.warm_row(number);
    }

    /// Call it when the checkpoint that was last begun or restored is durable.
    pub fn note_saved(&mut self) {
        self.durable = self.active_layers.open_generation() - 1;
        self.pass.is_due = true;
    }

    pub fn note_sealed(&mut self) {
        self.pass.is_due = true;
    }

    pub fn needs_tidying(&self, most_active: u32) -> bool {
        let has_work = self.active_count() > most_active || self.leaving_count() > 0;
        self.pass.slots_left > 0 || (self.pass.is_due && has_work)
    }

    /// How many pairs wait for the next checkpoint to turn idle, once the pass has found them all.
    pub fn unsaved_leaving_count(&self) -> u32 {
        if self.pass.slots_left > 0 { 0 } else { self.inactive - self.idle_layers.live() as u32 }
    }

    /// Takes the pass a little further. Pairs that were last paid by the epoch `settled` may leave.
    pub fn tidy(&mut self, most_active: u32, settled: Epoch) {
        if self.pass.slots_left == 0 && self.needs_tidying(most_active) {
            let is_crowded = self.active_count() > most_active;
            self.pass = Pass { is_due: false, slots_left: self.rows.slots(), is_crowded };
        }
        let mut spent = 0;
        while self.pass.slots_left > 0 && spent < TIDY_BUDGET {
            self.pass.slots_left -= 1;
            spent += 1;
            let (number, pair) = self.rows.in_slot(self.pass.slots_left);
            if pair.total.changed_in() > settled {
                continue;
            }
            spent += MOVE_COST;
            let entry = self.rows.entry(number);
            match entry.stage() {
                Stage::Active if self.pass.is_crowded => self.restamp(number, Stage::Leaving),
                Stage::Leaving if entry.stamp() <= self.durable => self.rows.pack(number),
                _ => {}
            }
        }
    }

    /// The idle pairs, in constant time for each thousand.
    pub fn idle_snapshot(&self) -> Snapshot {
        Snapshot::new(self.rows.blocks(), self.idle_count())
    }

    #[cfg(test)]
    pub fn packed_bytes(&mut self) -> &mut [u8] {
        self.rows.first_block().bytes_mut()
    }
}
