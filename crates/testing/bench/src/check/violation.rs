//! Broken promises, and the evidence.

use std::{collections::BTreeMap, fmt::Display};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

/// One bug can break a promise millions of times. This many cases are kept, and all are counted.
const EXAMPLES: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
#[derive(BorshSerialize, BorshDeserialize)]
pub enum Promise {
    /// A receipt is signed by its hub, for the voucher that was sent (R2).
    ReceiptsVerify,
    /// A pair's statements form one chain, with no gap, fork or fall.
    TotalsOnlyRise,
    EpochsOnlyRise,
    /// A replayed or lower voucher gets the original statement or a refusal (R4).
    ReplaysBuyNothing,
    /// A priced voucher counts only as a step of exactly its price, and is then `Paid` (R5).
    StepsMatchPrices,
    /// R1.
    ForgeriesAreRefused,
    /// A payer's receipts never add up to more than its deposit, less what was released.
    SpendingIsWithinDeposits,
    /// A refusal's reason is true. Above all, a voucher that fits is not over the limit.
    RefusalsAreJustified,
    /// Each hub's roots follow one another, one for each epoch.
    RootsAreInOrder,
    /// A root holds exactly what was receipted up to its epoch.
    RootsMatchReceipts,
    /// A provider is paid exactly its highest receipted totals, once (R9).
    ClaimsPayOnce,
    /// A payer that asks gets back exactly what it had not spent.
    WithdrawalsPayTheUnspent,
    /// R10.
    BlocksKeepTheirLimits,
    /// While a majority of a hub is sound, no fault keeps a voucher waiting for over 10 s.
    FailoverTakesTenSeconds,
    /// No node stops of itself, every voucher is answered in the end, and all can be settled.
    TheFleetKeepsGoing,
    /// An outage is over 10 s after its fault has ended and a majority is sound again.
    BacklogsAreWorkedOff,
}

#[derive(Clone, Debug, Serialize)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Violation {
    pub promise: Promise,
    pub count: u64,
    pub evidence: Vec<String>,
}

#[derive(Clone, Debug, Default)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Violations(BTreeMap<Promise, Violation>);

impl Violations {
    pub fn add(&mut self, promise: Promise, evidence: impl Display) {
        self.add_many(promise, 1, evidence);
    }

    /// Adds `count` cases that share one piece of evidence.
    pub fn add_many(&mut self, promise: Promise, count: u64, evidence: impl Display) {
        let violation = self.entry(promise);
        violation.count += count;
        if violation.evidence.len() < EXAMPLES {
            violation.evidence.push(evidence.to_string());
        }
    }

    pub fn merge(&mut self, other: Self) {
        for theirs in other.0.into_values() {
            let ours = self.entry(theirs.promise);
            ours.count += theirs.count;
            ours.evidence.extend(theirs.evidence);
            ours.evidence.truncate(EXAMPLES);
        }
    }

    pub fn into_list(self) -> Vec<Violation> {
        self.0.into_values().collect()
    }

    fn entry(&mut self, promise: Promise) -> &mut Violation {
        self.0.entry(promise).or_insert(Violation { promise, count: 0, evidence: Vec::new() })
    }
}
