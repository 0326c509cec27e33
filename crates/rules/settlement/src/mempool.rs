//! Transactions that wait for a block, in one FIFO queue for each class (R10).
//!
//! Each hub has a short queue of its own for roots, which only its hot key can fill and which
//! every block empties. The other classes share the rest of the block by round robin, so none
//! starves, and one that is alone gets all of it.

use std::sync::Arc;

use imbl::OrdMap;
use meterline_protocol::ledger::{MAX_BLOCK, MAX_HUBS, Queued};

use crate::{Checked, check::TxClass, table::Table};

/// A hub has one root to post at a time. This leaves room for copies from replicas that led before.
const ROOTS_PER_HUB: usize = 4;
const _: () = assert!(ROOTS_PER_HUB * MAX_HUBS < MAX_BLOCK / 2);

impl TxClass {
    fn capacity(self) -> usize {
        match self {
            Self::Root(_) => ROOTS_PER_HUB,
            Self::Exit => MAX_BLOCK,
            Self::Ordinary => 2 * MAX_BLOCK,
            Self::Payout => 4 * MAX_BLOCK,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mempool {
    /// The keys are a class and a sequence number. One class's numbers are consecutive.
    waiting: OrdMap<(TxClass, u64), Arc<Checked>>,
}

impl Mempool {
    pub fn is_full(&self, class: TxClass) -> bool {
        self.len(class) as usize >= class.capacity()
    }

    /// Appends a transaction to a class that is not full.
    pub fn push(&mut self, class: TxClass, transaction: Checked) {
        let next = self.sequence(class).end;
        self.waiting.insert((class, next), Arc::new(transaction));
    }

    /// Removes the next block's transactions, in the order in which they are to be executed.
    pub fn take_block(&mut self) -> Vec<Arc<Checked>> {
        let mut block = Vec::new();
        while let Some(&((class @ TxClass::Root(_), _), _)) = self.waiting.get_min() {
            block.extend(self.pop(class));
        }
        for class in [TxClass::Exit, TxClass::Ordinary, TxClass::Payout].into_iter().cycle() {
            if block.len() >= MAX_BLOCK || self.waiting.is_empty() {
                break;
            }
            block.extend(self.pop(class));
        }
        block
    }

    pub fn lengths(&self) -> Queued {
        let exits = self.len(TxClass::Exit);
        let ordinary = self.len(TxClass::Ordinary);
        let claims = self.len(TxClass::Payout);
        let roots = self.waiting.len() as u32 - exits - ordinary - claims;
        Queued { roots, exits, ordinary, claims }
    }

    fn len(&self, class: TxClass) -> u32 {
        let sequence = self.sequence(class);
        (sequence.end - sequence.start) as u32
    }

    fn pop(&mut self, class: TxClass) -> Option<Arc<Checked>> {
        let first = self.sequence(class).start;
        self.waiting.remove(&(class, first))
    }

    /// The sequence numbers that a class has in use.
    fn sequence(&self, class: TxClass) -> std::ops::Range<u64> {
        let first = self.waiting.get_next(&(class, 0)).filter(|(key, _)| key.0 == class);
        let last = self.waiting.get_prev(&(class, u64::MAX));
        match (first, last) {
            (Some((first, _)), Some((last, _))) => first.1..last.1 + 1,
            _ => 0..0,
        }
    }

    pub fn table(&mut self) -> &mut dyn Table {
        &mut self.waiting
    }
}
