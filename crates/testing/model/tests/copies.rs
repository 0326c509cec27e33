//! No copy of a store spends credit that another has spent, and each rule and limit of that is needed.

use meterline_model::{
    Violation::{CreditSpentTwice, SoundStoreRefused},
    copies::{Copies, Limit, Mistake},
    search,
};
use rayon::prelude::*;

const SMALL: Copies =
    Copies { runs: 2, calls: 3, copies: 1, may_freeze: false, catches_up: true, mistake: None };

/// Set `STARTS` or `CALLS` for a longer search.
#[test]
fn credit_is_spent_once_whether_or_not_a_store_catches_up() {
    let size = |name, least| std::env::var(name).map_or(least, |it| it.parse().expect("a number"));
    let (runs, calls) = (size("STARTS", SMALL.runs), size("CALLS", SMALL.calls));
    let cases = [true, false].map(|catches_up| Copies {
        runs,
        calls,
        catches_up,
        may_freeze: true,
        ..SMALL
    });
    cases.par_iter().for_each(|case| match search(*case) {
        Ok(states) => println!("{states:>9} states: {case:?}"),
        Err(counterexample) => panic!("{case:?}: {counterexample}"),
    });
}

#[test]
fn every_planted_mistake_is_found_and_no_limit_can_be_dropped() {
    let cases = [
        (Mistake::NoWait, SMALL, CreditSpentTwice),
        (Mistake::NoNewCount, SMALL, CreditSpentTwice),
        (Mistake::WaitsOnlyForTheOrdersHub, SMALL, CreditSpentTwice),
        (Mistake::FollowsUpOnlyAtTheOrdersHub, SMALL, CreditSpentTwice),
        (Mistake::NoRuns, SMALL, CreditSpentTwice),
        (Mistake::NoSwap, SMALL, CreditSpentTwice),
        (Mistake::EarlyAnchor, SMALL, SoundStoreRefused),
        (Mistake::Denies(Limit::UnderWay), SMALL, CreditSpentTwice),
        (Mistake::Denies(Limit::Unanchored), SMALL, CreditSpentTwice),
        (Mistake::Denies(Limit::Frozen), Copies { may_freeze: true, ..SMALL }, CreditSpentTwice),
    ];
    cases.par_iter().for_each(|&(mistake, scope, violation)| {
        let found = search(Copies { mistake: Some(mistake), ..scope });
        let found = found.expect_err(&format!("{mistake:?} goes unnoticed"));
        println!("{mistake:?}: {found}");
        assert_eq!(found.violation, violation, "{mistake:?}");
    });
}
