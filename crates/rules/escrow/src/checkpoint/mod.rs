//! Saves what has changed since the last checkpoint, as of one instant, in chunks, between commands.
//!
//! The state has four sections that grow: providers, accounts, pairs, and the history of statements.
//! Each is saved as a stack of `layers`. The outline has the rest, and lists those layers.
//! Indexes, the open epoch's changes and the trees are not saved: `restore` rebuilds them.
//! An escrow that is only behind needs just the newest layers of a peer's checkpoint (see `delta`).
//!
//! A chunk is a body, then its layer's generation, and then one byte that names its section.

mod delta;
pub mod layers;
mod restore;
pub mod row;

use std::{collections::BTreeSet, io};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::encode;

pub use self::{
    delta::{Delta, Piece},
    restore::{Loaded, Restore, Scan, Share},
};
use self::{
    layers::{Generation, Layers},
    row::malformed,
};
use crate::{Checksummed, Escrow, Head, voids::SavedVoids};

const OUTLINE: u8 = 0;
const PROVIDERS: u8 = 1;
const ACCOUNTS: u8 = 2;
const PAIRS: u8 = 3;
const HISTORY: u8 = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct Outline {
    head: Head,
    providers: Shape,
    accounts: Shape,
    pairs: Shape,
    history: Shape,
    /// How many statements the history has ever had. The newest of them are the ones in its shape.
    statements: u64,
    voids: SavedVoids,
}

impl Outline {
    fn decode(chunk: &[u8]) -> io::Result<Self> {
        let (OUTLINE, _, body) = split(chunk)? else {
            return Err(malformed("a checkpoint does not begin with its outline"));
        };
        let mut outline: Self = borsh::from_slice(body)?;
        outline.head.update_checksum();
        let epochs = &outline.head.epochs;
        if epochs.seal_before.epoch.min(epochs.seal.epoch).0.saturating_add(2) < epochs.open.0 {
            return Err(malformed("a checkpoint's seals are not its two newest"));
        }
        Ok(outline)
    }
}

/// How many rows a section has, and which layers hold them.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Shape {
    pub len: u32,
    pub layers: Layers,
}

impl Shape {
    pub fn check(&self) -> io::Result<()> {
        let holds = self.layers.describe(self.len);
        if holds { Ok(()) } else { Err(malformed("a checkpoint's layers do not fit its outline")) }
    }

    pub fn check_has(&self, generation: Generation) -> io::Result<()> {
        let holds = self.layers.generations().any(|listed| listed == generation);
        if holds { Ok(()) } else { Err(malformed("a chunk belongs to no layer in the outline")) }
    }
}

/// A checkpoint that is under way.
pub struct Saving {
    outline: Option<Vec<u8>>,
}

/// Names a layer. The outline's label is the lowest.
fn label(section: u8, generation: Generation) -> u64 {
    u64::from(section) << 32 | u64::from(generation)
}

impl Escrow {
    /// Fixes the state to be saved. It copies one page of history and the voids, and no rows.
    ///
    /// Returns the labels of the layers that this checkpoint shares with the last one, which is the
    /// last that was begun or restored. Unless `may_keep`, there are none.
    pub fn begin_checkpoint(&mut self, may_keep: bool) -> BTreeSet<u64> {
        let may_keep = may_keep && self.saving.is_none();
        let outline = Outline {
            head: self.head.verified().clone(),
            providers: self.providers.begin_saving(may_keep),
            accounts: self.accounts.begin_saving(may_keep),
            pairs: self.pairs.begin_saving(may_keep),
            history: self.history.begin_saving(may_keep),
            statements: self.history.pushed(),
            voids: self.voids.save(),
        };
        self.saving = Some(Saving { outline: Some(encode(&outline)) });

        let Outline { providers, accounts, pairs, history, .. } = outline;
        let shapes =
            [(PROVIDERS, providers), (ACCOUNTS, accounts), (PAIRS, pairs), (HISTORY, history)];
        let mut kept = BTreeSet::new();
        for (section, shape) in shapes {
            kept.extend(shape.layers.generations().map(|generation| label(section, generation)));
            // The newest layer is the one that is about to be written.
            kept.pop_last();
        }
        kept
    }

    /// The next chunk of the new layers, and its layer's label. Each layer's chunks come together.
    pub fn next_chunk(&mut self) -> Option<(u64, Vec<u8>)> {
        let Some((section, (generation, mut chunk))) = self.next_piece() else {
            self.saving = None;
            return None;
        };
        chunk.extend(generation.to_le_bytes());
        chunk.push(section);
        Some((label(section, generation), chunk))
    }

    fn next_piece(&mut self) -> Option<(u8, (Generation, Vec<u8>))> {
        if let Some(outline) = self.saving.as_mut()?.outline.take() {
            return Some((OUTLINE, (0, outline)));
        }
        // History goes last, so that fewer rows change before their turn and must be held meanwhile.
        (self.providers.next_piece().map(|piece| (PROVIDERS, piece)))
            .or_else(|| Some((ACCOUNTS, self.accounts.next_piece()?)))
            .or_else(|| Some((PAIRS, self.pairs.next_piece()?)))
            .or_else(|| Some((HISTORY, self.history.next_piece()?)))
    }
}

/// A chunk's section, generation and body.
fn split(chunk: &[u8]) -> io::Result<(u8, Generation, &[u8])> {
    let (body, [generation @ .., section]) =
        chunk.split_last_chunk::<5>().ok_or_else(|| malformed("a chunk is too short"))?;
    Ok((*section, Generation::from_le_bytes(*generation), body))
}
