//! Transactions that wait for a block, and who goes first (R10).
//!
//! Each hub has a short lane of its own, which only its key can fill and which every block
//! empties, as it does those for demands and challenges. The other lanes take turns in what is
//! left, so none starves, and one that is alone gets the whole block.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use meterline_protocol::{
    HubId,
    ledger::{ANSWER_RATE, GRACE, MAX_BLOCK, MAX_HUBS, Queued},
};

use crate::{Checked, table::Table};

const HUB_LANE: usize = 2 * ANSWER_RATE as usize;
/// To fill it, and so earn a hub [`GRACE`], burns more fees than to owe as many blocks of answers.
const DEMAND_LANE: usize = 512;
const _: () = assert!(DEMAND_LANE > ANSWER_RATE as usize * GRACE as usize);
/// The least that each of the three other lanes gets of a block.
const LEAST_SHARE: usize = (MAX_BLOCK - (HUB_LANE + 1) * MAX_HUBS - DEMAND_LANE) / 3;
const _: () = assert!(Lane::Disputes.capacity() / LEAST_SHARE + 8 < GRACE as usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum Lane {
    Hub(HubId),
    /// Before challenges, since a demand on a hub that has just been frozen would fail unpaid.
    Demands,
    /// One proof of a lie is enough, and no flood may keep it out.
    Challenge(HubId),
    Disputes,
    Ordinary,
    /// Payouts have no deadline, so they are the ones that may flood.
    Claims,
}

impl Lane {
    const fn capacity(self) -> usize {
        match self {
            Self::Hub(_) => HUB_LANE,
            Self::Challenge(_) => 1,
            Self::Demands => DEMAND_LANE,
            Self::Disputes => MAX_BLOCK,
            Self::Ordinary => 2 * MAX_BLOCK,
            Self::Claims => 4 * MAX_BLOCK,
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Queue {
    /// A lane's tickets are consecutive.
    waiting: OrdMap<(Lane, u64), Arc<Checked>>,
}

impl Queue {
    pub fn is_full(&self, lane: Lane) -> bool {
        let (first, end) = self.tickets(lane);
        end - first >= lane.capacity() as u64
    }

    /// For a lane that is not full.
    pub fn push(&mut self, lane: Lane, transaction: Checked) {
        self.waiting.insert((lane, self.tickets(lane).1), Arc::new(transaction));
    }

    pub fn waiting_in(&self, lane: Lane) -> impl Iterator<Item = &Checked> {
        self.waiting.range((lane, 0)..=(lane, u64::MAX)).map(|(_, transaction)| &**transaction)
    }

    /// Removes the next block's transactions, in the order in which they are to be executed.
    pub fn take_block(&mut self) -> Vec<Arc<Checked>> {
        let mut block = Vec::new();
        while let Some(&((lane, _), _)) = self.waiting.get_min()
            && lane < Lane::Disputes
        {
            block.extend(self.pop(lane));
        }
        let mut turns = [Lane::Disputes, Lane::Ordinary, Lane::Claims].into_iter().cycle();
        while block.len() < MAX_BLOCK && !self.waiting.is_empty() {
            block.extend(turns.next().and_then(|lane| self.pop(lane)));
        }
        block
    }

    pub fn lengths(&self) -> Queued {
        let [demands, disputes, ordinary, claims] =
            [Lane::Demands, Lane::Disputes, Lane::Ordinary, Lane::Claims]
                .map(|lane| self.tickets(lane))
                .map(|(first, end)| (end - first) as u32);
        let disputes = demands + disputes;
        let hubs = self.waiting.len() as u32 - disputes - ordinary - claims;
        Queued { hubs, disputes, ordinary, claims }
    }

    fn pop(&mut self, lane: Lane) -> Option<Arc<Checked>> {
        let (&first, _) = self.waiting.get_next(&(lane, 0)).filter(|(key, _)| key.0 == lane)?;
        self.waiting.remove(&first)
    }

    /// The lane's first ticket, and the one after its last.
    fn tickets(&self, lane: Lane) -> (u64, u64) {
        let first = self.waiting.get_next(&(lane, 0)).filter(|(key, _)| key.0 == lane);
        let ends = first.zip(self.waiting.get_prev(&(lane, u64::MAX)));
        ends.map_or((0, 0), |((first, _), (last, _))| (first.1, last.1 + 1))
    }

    pub fn table(&mut self) -> &mut dyn Table {
        &mut self.waiting
    }
}
