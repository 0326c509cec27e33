//! The records of format 10, field for field. They never change.
//!
//! The types that are imported here have the same bytes today. Copy one here before you change it.
#![allow(dead_code, reason = "a field that has no successor must still be decoded")]

use std::collections::{BTreeMap, VecDeque};

use borsh::BorshDeserialize;
use foldhash::HashMap;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, AttemptId, Epoch, GroupProof, Height, HubId, PublicKey,
    Submission, Voucher,
};

use crate::{
    exposure::{Earnings, Sample},
    recovery::PairTakings,
    sales::{Day, Item, Sales, Totals},
    store::{db::Owner, state::Kept},
};

#[derive(BorshDeserialize)]
pub struct Identity {
    pub owner: Owner,
    /// Whether it is a member's backup that has not taken a payment yet.
    pub is_trial: bool,
    pub adopted_from: Option<u64>,
}

#[derive(BorshDeserialize)]
pub struct Head {
    pub commits: u64,
    pub log_end: u64,
    pub log_bytes: u64,
    pub takings: BTreeMap<HubId, Takings>,
}

#[derive(Default, BorshDeserialize)]
pub struct Snapshot {
    pub signers: BTreeMap<AccountId, PublicKey>,
    pub credit: BTreeMap<PublicKey, Amount>,
    pub attempts: BTreeMap<[u8; 8], Attempt>,
    pub keyed_sales: BTreeMap<SaleKey, (u64, KeyedSale)>,
    pub keys_by_age: BTreeMap<u64, SaleKey>,
    pub receipts: HashMap<(AccountId, Epoch), Kept>,
    pub pairs: BTreeMap<AccountId, PairTakings>,
    pub days: BTreeMap<Day, Sales>,
}

#[derive(BorshDeserialize)]
pub struct Batch {
    pub day: Day,
    pub signers: Vec<(AccountId, PublicKey)>,
    pub attempts: Vec<Attempt>,
    pub runs: Vec<Run>,
    pub recoveries: Vec<(AttemptId, Amount)>,
    pub refusals: Vec<AttemptId>,
    pub sales: BTreeMap<(Day, Item), Vec<(AccountId, Totals)>>,
    pub keyed_sales: Vec<(SaleKey, Option<KeyedSale>)>,
}

#[derive(Clone, Copy, BorshDeserialize)]
pub struct Attempt {
    pub submission: Submission,
    pub signer: Option<PublicKey>,
}

pub type SaleKey = [u8; 16];

#[derive(BorshDeserialize)]
pub enum KeyedSale {
    Charged { day: Day, item: Item, account: AccountId, amount: Amount },
    Cancelled,
}

#[derive(BorshDeserialize)]
pub struct Run {
    pub epoch: Epoch,
    pub proof: GroupProof,
    pub payments: Vec<Payment>,
}

#[derive(BorshDeserialize)]
pub enum Payment {
    Credited(AttemptId),
    Kept { voucher: Voucher, previous: Amount, attempt: AttemptId, is_step_taken: bool },
}

#[derive(Clone, Default, BorshDeserialize)]
pub struct Takings {
    pub total: Amount,
    pub checked: Amount,
    pub by_epoch: BTreeMap<Epoch, Amount>,
    pub began: Option<Epoch>,
    pub late: Amount,
    pub set_aside: Amount,
    pub fence: Option<Epoch>,
    pub attempt_fence: Option<Epoch>,
}

#[derive(Default, BorshDeserialize)]
pub struct HubRecord {
    pub count: Count,
    pub is_member: bool,
    pub checked: (Epoch, u64),
    pub compared: (Epoch, u64),
    pub is_retired: bool,
    pub lost: Amount,
}

#[derive(Default, BorshDeserialize)]
pub struct Count {
    pub newest: Option<Earnings>,
    pub previous: Option<Earnings>,
    pub base: Option<Amount>,
    pub began: Option<Epoch>,
    pub not_before: Epoch,
    pub explained: Option<Amount>,
    pub explained_by_epoch: BTreeMap<Epoch, Amount>,
    pub is_after_another: bool,
    pub handover: Option<(Takings, Amount)>,
    pub undecided: Amount,
    pub assumed: Amount,
    pub brought: Amount,
    pub samples: VecDeque<Sample>,
    pub members: BTreeMap<u64, Member>,
    pub former: BTreeMap<u64, Takings>,
    pub copies: BTreeMap<u64, u64>,
    pub released: (BTreeMap<(u64, u64), Amount>, Amount, Height),
    pub is_frozen: bool,
}

/// What a holder knew of one member.
#[derive(Default, BorshDeserialize)]
pub struct Member {
    /// Its newest report, and the part of that which was in a root before it joined.
    pub takings: Takings,
    pub before: Amount,
    pub limit: Amount,
    pub has_left: bool,
    pub left_attempts: bool,
    /// The generation that was in use, and the highest total that it reported.
    pub restored: u64,
    pub reported: Amount,
    pub forfeited: Amount,
    pub vouched: Amount,
    pub attempt_fence: Option<Epoch>,
}

#[derive(Default, BorshDeserialize)]
pub struct Recoveries {
    /// What the holder decided that each attempt with no receipt was owed.
    pub given: BTreeMap<[u8; 8], (AccountIndex, Amount)>,
    /// The newest tally of each store that was ever a member.
    pub saved: BTreeMap<u64, Tally>,
    /// What earlier copies of a member's store took, and its own log lacks.
    pub inherited: BTreeMap<AccountIndex, PairTakings>,
}

#[derive(Default, BorshDeserialize)]
pub struct Tally {
    pub takings: Takings,
    pub checked_epoch: Epoch,
    pub pairs: BTreeMap<AccountIndex, (PairTakings, Option<Amount>)>,
}
