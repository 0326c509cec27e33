//! Saves what has changed since the last checkpoint, as of one instant, in chunks, between commands.
//!
//! The state has six sections that grow: providers, accounts, active pairs, the history of statements,
//! idle pairs, and their `signatures`. Each is saved as a stack of `layers`. The outline has the rest,
//! and lists those layers. Without idle pairs, a checkpoint has no trace of the last two sections.
//! Indexes, the open epoch's changes and the trees are not saved: `restore` rebuilds them.
//! An escrow that is only behind needs just the newest layers of a peer's checkpoint (see `delta`).
//!
//! A chunk is a body, then its layer's generation, and then one byte that names its section.

mod delta;
pub mod format8;
pub mod layers;
mod restore;
pub mod row;
pub mod signatures;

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
    signatures::{Completer, FIRST_SIGNATURES_LABEL, SignatureFile},
};
use crate::{Checksummed, Escrow, Head, voids::SavedVoids};

const OUTLINE: u8 = 0;
const PROVIDERS: u8 = 1;
const ACCOUNTS: u8 = 2;
const PAIRS: u8 = 3;
const HISTORY: u8 = 4;
const IDLE_PAIRS: u8 = 5;
const SIGNATURES: u8 = 6;

/// What follows the body of a chunk.
const TRAILER_BYTES: usize = 5;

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
    /// It follows the rest, unless there are none.
    #[borsh(skip)]
    idle_pairs: Shape,
}

impl Outline {
    fn decode(chunk: &[u8]) -> io::Result<Self> {
        let (OUTLINE, _, mut body) = split(chunk)? else {
            return Err(malformed("a checkpoint does not begin with its outline"));
        };
        let mut outline = Self::deserialize(&mut body)?;
        if !body.is_empty() {
            outline.idle_pairs = borsh::from_slice(body)?;
        }
        if outline.pairs.len.checked_add(outline.idle_pairs.len).is_none() {
            return Err(malformed("a checkpoint has too many pairs"));
        }
        outline.head.update_checksum();
        let epochs = &outline.head.epochs;
        if epochs.seal_before.epoch.min(epochs.seal.epoch).0.saturating_add(2) < epochs.open.0 {
            return Err(malformed("a checkpoint's seals are not its two newest"));
        }
        Ok(outline)
    }
}

/// How many rows a section has, and which layers hold them.
#[derive(Default, BorshSerialize, BorshDeserialize)]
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
    let first =
        if section == SIGNATURES { FIRST_SIGNATURES_LABEL } else { u64::from(section) << 32 };
    first | u64::from(generation)
}

impl Escrow {
    /// Fixes the state to be saved. It copies one page of history and the voids, and no rows.
    ///
    /// Returns the labels of the layers that this checkpoint shares with the last one, which is the
    /// last that was begun or restored. Unless `may_keep`, there are none.
    pub fn begin_checkpoint(&mut self, may_keep: bool) -> BTreeSet<u64> {
        let may_keep = may_keep && self.saving.is_none();
        let (pairs, idle_pairs) = self.pairs.begin_saving(may_keep);
        let idle_bytes = idle_pairs.as_ref().map(encode).unwrap_or_default();
        let outline = Outline {
            head: self.head.verified().clone(),
            providers: self.providers.begin_saving(may_keep),
            accounts: self.accounts.begin_saving(may_keep),
            pairs,
            idle_pairs: idle_pairs.unwrap_or_default(),
            history: self.history.begin_saving(may_keep),
            statements: self.history.pushed(),
            voids: self.voids.save(),
        };
        self.saving = Some(Saving { outline: Some([encode(&outline), idle_bytes].concat()) });

        let Outline { providers, accounts, pairs, history, idle_pairs, .. } = &outline;
        let shapes = [
            (PROVIDERS, providers),
            (ACCOUNTS, accounts),
            (PAIRS, pairs),
            (HISTORY, history),
            (IDLE_PAIRS, idle_pairs),
            (SIGNATURES, idle_pairs),
        ];
        let mut kept = BTreeSet::new();
        for (section, shape) in shapes {
            let mut generations = Vec::from_iter(shape.layers.generations());
            // The newest layer is the one that is about to be written.
            generations.pop();
            kept.extend(generations.into_iter().map(|generation| label(section, generation)));
        }
        kept
    }

    /// Completes the chunks of signatures of the checkpoint that has just begun.
    ///
    /// If it `may_lose` them, it goes on without the signatures that it cannot read. Their pairs can
    /// still be paid and claimed, but until they are paid again, their vouchers cannot be read.
    pub fn completer(&self, may_lose: bool) -> Completer {
        self.signatures.completer(may_lose)
    }

    /// Says that the checkpoint which was last begun or restored is durable, and gives its layers of
    /// signatures by their labels. Only then can the pairs in them turn idle, or be read.
    pub fn note_saved(&mut self, files: impl Iterator<Item = (u64, Box<dyn SignatureFile>)>) {
        assert!(self.saving.is_none(), "a checkpoint is not durable before it is whole");
        self.signatures.succeed(files);
        self.pairs.note_saved();
    }

    /// The next chunk of the new layers, and its layer's label. A chunk of signatures is only a draft,
    /// for the [`Completer`].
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
            .or_else(|| Some((PAIRS, self.pairs.next_active_piece()?)))
            .or_else(|| Some((SIGNATURES, self.pairs.next_signatures_draft()?)))
            .or_else(|| Some((IDLE_PAIRS, self.pairs.next_idle_piece()?)))
            .or_else(|| Some((HISTORY, self.history.next_piece()?)))
    }
}

/// A chunk's section, generation and body.
fn split(chunk: &[u8]) -> io::Result<(u8, Generation, &[u8])> {
    let (body, [generation @ .., section]) = chunk
        .split_last_chunk::<TRAILER_BYTES>()
        .ok_or_else(|| malformed("a chunk is too short"))?;
    Ok((*section, Generation::from_le_bytes(*generation), body))
}
