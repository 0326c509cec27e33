//! Turns a pair's undecided steps into the attempts that the rules of orders decide. It does no I/O.
//!
//! A step had a price, and several stores may have taken steps from one pair. So a step can be credited
//! only within its price, and is presumed paid only as far as no store has taken that money.

use std::collections::BTreeMap;

use meterline_orders::{Attempt, AttemptKey, Gap, Pair};
use meterline_protocol::{Amount, Submission, Voucher};

use crate::recovery::PairTakings;

/// `takings` are those of all stores on receipts, and `recovered` is what they gave without any.
///
/// The pair has no signature, so its row goes with its last attempt, and its hub is then asked anew.
pub fn reopen(
    mut steps: Vec<Submission>,
    takings: PairTakings,
    recovered: Amount,
) -> (Pair, BTreeMap<AttemptKey, Attempt>) {
    let PairTakings { taken, highest, start } = takings;
    let mut pair = Pair { newest: highest, ..Pair::default() };
    let mut attempts = BTreeMap::new();
    let mut explained = taken.saturating_add(recovered);
    let has_gaps = explained < highest;
    steps.sort_by_key(|step| step.voucher.total);
    for Submission { voucher: Voucher { account, total, signature, .. }, attempt, price } in steps {
        let (price, reached) = (price.unwrap_or(total).min(total), total.max(highest));
        // What lies below the first receipted step was paid before these stores began.
        let since_start = reached - start.filter(|&start| start < total).unwrap_or_default();
        let most =
            price.min(reached.saturating_sub(explained)).min(since_start.saturating_sub(taken));
        // Rivals for the same totals are credited once between them, so they count once.
        let counted = attempts.last_key_value().map(|(key, _): (&AttemptKey, _)| key.total);
        explained = explained.saturating_add(most.min(total - counted.unwrap_or_default()));
        let key = AttemptKey { account, total, id: attempt.0 };
        attempts.insert(key, Attempt { signature, opened_ms: 0, low: total - most, call: None });
        if total <= highest && has_gaps {
            add_gap(&mut pair.gaps, Gap { from: total - price, to: total });
        }
    }
    (pair, attempts)
}

/// No earlier gap ends above the new one.
fn add_gap(gaps: &mut Vec<Gap>, mut new: Gap) {
    while let Some(last) = gaps.pop_if(|last| last.to > new.from) {
        new.from = new.from.min(last.from);
    }
    gaps.push(new);
}

#[cfg(test)]
mod tests {
    use meterline_orders::{Allowance, Command, Context, Finding, InstanceId, Rows};
    use meterline_protocol::{AccountId, ProviderId, Signature};

    use super::*;

    type Steps<'a> = &'a [(u64, u64)];

    /// The credit that the `open` steps get once their hub is frozen with the pair at `rooted`.
    fn credit(receipted: Steps, recovered: u64, open: Steps, rooted: u64) -> u64 {
        let (account, provider): (AccountId, _) = ("0/0".parse().unwrap(), ProviderId(0));
        let mut takings = PairTakings::default();
        for &(from, to) in receipted {
            takings.add(PairTakings::of_step(Amount(to - from), Amount(to)));
        }
        let step = |(id, &(from, to)): (u64, _)| Submission {
            voucher: Voucher {
                account,
                provider,
                total: Amount(to),
                signature: Signature::default(),
            },
            attempt: id.into(),
            price: Some(Amount(to - from)),
        };
        let (pair, attempts) =
            reopen((0..).zip(open).map(step).collect(), takings, Amount(recovered));
        let mut rows = Rows { pairs: [(account, pair.into())].into(), attempts, ..Rows::default() };
        let allowance = Allowance { limit: Amount::MAX, ..Allowance::default() };
        let findings = vec![Finding::Frozen(Amount(rooted))];
        let context = Context {
            now_ms: 0,
            instance: InstanceId(0),
            run: 0,
            is_alive: &|_| true,
            taken: Amount::ZERO,
            hub_attempts: 0,
        };
        rows.run(
            provider,
            &Command::Learn { account, findings, allowance, figure_key: Default::default() },
            &context,
        );
        assert!(rows.attempts.is_empty());
        rows.balance.unspent.0
    }

    #[test]
    fn an_undecided_step_gets_what_was_paid_for_it_and_no_store_took() {
        let cases: [(&str, Steps, u64, Steps, u64, u64); 10] = [
            ("the newest", &[(0, 10)], 0, &[(10, 17)], 17, 7),
            ("never accepted", &[(0, 10)], 0, &[(10, 17)], 10, 0),
            ("below a receipt", &[(0, 10), (17, 30)], 0, &[(10, 17)], 10, 7),
            ("a replay", &[(0, 10), (10, 17)], 0, &[(10, 17)], 17, 0),
            ("open at two stores", &[(0, 10)], 0, &[(10, 17), (10, 17), (17, 20)], 20, 10),
            ("recovered at another", &[(0, 10)], 7, &[(10, 17), (17, 20)], 20, 3),
            ("a new store's first", &[], 0, &[(900, 907)], 907, 7),
            ("a replay at a new store", &[(900, 907)], 0, &[(900, 907)], 907, 0),
            ("overlapping", &[(0, 10)], 0, &[(10, 15), (10, 20)], 20, 10),
            ("one gap for two", &[(0, 10), (15, 20), (20, 30)], 0, &[(10, 15), (15, 20)], 30, 5),
        ];
        for (name, receipted, recovered, open, rooted, owed) in cases {
            assert_eq!(credit(receipted, recovered, open, rooted), owed, "{name}");
        }
    }
}
