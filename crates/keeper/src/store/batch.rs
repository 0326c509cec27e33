//! What one commit appends to the log.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::Change;
use meterline_protocol::{AccountId, Amount, HubId, PublicKey};

use super::run::Run;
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
    pub rows: Vec<(PublicKey, Vec<Change>)>,
    pub runs: Vec<Run>,
    /// What was taken from pairs, other than the whole step of a receipt in `runs`.
    pub other_takings: Vec<(AccountId, PairTakings)>,
    pub sales: BTreeMap<(Day, Item), Vec<(AccountId, Totals)>>,
}
