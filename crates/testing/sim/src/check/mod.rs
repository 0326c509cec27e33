//! Holds the record of a run against the promises. It shares no rule with the hub or the ledger.
//!
//! Each violation opens with a word or two that name the promise, and then gives the evidence.

mod chain;
pub mod fees;
mod funds;
mod ledger;
mod refusals;
mod roots;
mod timing;
mod transmissions;
mod validators;

use std::collections::BTreeMap;

use self::chain::Chain;
pub use self::timing::{FOUNDING, longest_latency};
use crate::{
    record::{Closing, Pair, Record},
    scenario::Scenario,
};

pub type Verdict = Result<(), String>;
type Chains<'a> = BTreeMap<Pair, Chain<'a>>;

/// Returns the violation, unless the condition holds.
macro_rules! require {
    ($holds:expr, $($violation:tt)+) => {
        let holds: bool = $holds;
        if !holds {
            return Err(format!($($violation)+));
        }
    };
}
pub(crate) use require;

/// What can be checked of receipts alone, even if the run never settled.
pub fn receipts(record: &Record) -> Verdict {
    chain::build(record, &Closing::default()).map(drop)
}

/// Finds the first broken promise of a run that has settled.
pub fn everything(scenario: &Scenario, record: &Record, closing: &Closing) -> Verdict {
    transmissions::check(record)?;
    let chains = chain::build(record, closing)?;
    chain::check_ends(&chains, closing)?;
    let funds = funds::Funds::read(scenario, closing);
    let sealed = roots::recompute(closing, &chains, &funds)?;
    roots::check_pair_limits(scenario, &sealed, &funds)?;
    ledger::check(scenario, record, closing, &chains, &funds, &sealed)?;
    refusals::check(scenario, &chains, &funds)?;
    timing::check(scenario, record, closing)?;
    validators::check(scenario, record, closing)
}
