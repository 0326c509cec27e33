//! What one commit appends to the log.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::Change;
use meterline_protocol::{AccountId, Amount, HubId, PublicKey};

use super::{
    db::{Fault, Result},
    run::Run,
};
use crate::{
    recovery::PairTakings,
    sales::{Day, Item, Totals},
};

/// The changes of one commit, grouped by kind.
#[derive(Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Batch {
    /// The day of the commit, and what joined payers' balances then.
    pub day: Day,
    pub received: BTreeMap<HubId, Amount>,
    /// If this commit restores a backup, the time for [`meterline_orders::Rows::restore`].
    pub restored_ms: Option<u64>,
    /// What each command changed, in order.
    pub rows: Vec<RowChanges>,
    pub runs: Vec<Run>,
    /// What was taken from pairs, other than the whole step of a receipt in `runs`.
    pub other_takings: Vec<(AccountId, PairTakings)>,
    pub sales: BTreeMap<(Day, Item), Vec<(AccountId, Totals)>>,
}

/// A series of signers, each with one command's changes, under LZ4. A change repeats its whole row,
/// so that halves them.
#[derive(Debug, BorshSerialize, BorshDeserialize)]
pub struct RowChanges(Vec<u8>);

/// Makes [`RowChanges`]. Under load, the threads that add to it do most of the compressing.
#[derive(Default)]
pub struct RowEncoder {
    compressed: Vec<RowChanges>,
    rest: Vec<u8>,
}

impl RowEncoder {
    const PIECE_BYTES: usize = 4 << 10;

    pub fn push(&mut self, signer: PublicKey, changes: &[Change]) {
        (signer, changes).serialize(&mut self.rest).expect("a vector takes any bytes");
        if self.rest.len() >= Self::PIECE_BYTES {
            self.compress();
        }
    }

    /// The two must have no signer in common.
    pub fn append(&mut self, other: &mut Self) {
        self.compressed.append(&mut other.compressed);
        self.rest.append(&mut other.rest);
    }

    pub fn finish(mut self) -> Vec<RowChanges> {
        if !self.rest.is_empty() {
            self.compress();
        }
        self.compressed
    }

    fn compress(&mut self) {
        self.compressed.push(RowChanges(lz4_flex::block::compress_prepend_size(&self.rest)));
        self.rest.clear();
    }
}

impl RowChanges {
    pub fn for_each<C: BorshDeserialize>(
        &self,
        mut apply: impl FnMut(PublicKey, Vec<C>),
    ) -> Result<()> {
        let bytes = lz4_flex::block::decompress_size_prepended(&self.0)
            .map_err(|error| Fault::Damaged(format!("the log has unreadable rows: {error}")))?;
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let (signer, changes) = BorshDeserialize::deserialize(&mut rest)?;
            apply(signer, changes);
        }
        Ok(())
    }
}
