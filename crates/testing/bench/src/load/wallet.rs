//! How the payers of a priced stream go on after a voucher has failed. Pure.
//!
//! A priced voucher counts only as a step of exactly its price. So once one is shed or refused, the
//! vouchers that were signed after it cannot succeed, and the payer starts again from the pair's
//! receipted total. Those later vouchers fail too, but must not make it start again a second time.

use foldhash::HashMap;
use meterline_protocol::Amount;

/// A shard numbers its vouchers in the order in which they are signed.
pub type Serial = u64;

/// The pairs of one source that have ever started again, by their place in the source.
#[derive(Default)]
pub struct Restarts(HashMap<u32, Restart>);

#[derive(Default)]
struct Restart {
    /// The total that the pair's next voucher builds on.
    total: Amount,
    /// The first voucher that was signed after the last restart.
    since: Serial,
    /// The first voucher that was signed after the last rightful refusal as over the limit.
    unfunded_until: Serial,
}

/// A good voucher that got no receipt.
pub struct Failure {
    pub pair: u32,
    pub serial: Serial,
    /// Whether it was rightly refused as over the limit.
    pub is_over_limit: bool,
    /// The pair's receipted total.
    pub receipted: Amount,
}

impl Restarts {
    /// The total that the pair's next voucher builds on, unless that is simply its highest.
    pub fn total(&mut self, pair: u32) -> Option<&mut Amount> {
        self.0.get_mut(&pair).map(|restart| &mut restart.total)
    }

    /// Returns whether the voucher counts as unfunded. `next` is the next voucher to be signed.
    pub fn fail(&mut self, failure: &Failure, next: Serial) -> bool {
        let restart = self.0.entry(failure.pair).or_default();
        if failure.serial >= restart.since {
            restart.total = failure.receipted;
            restart.since = next;
        }
        if failure.is_over_limit {
            restart.unfunded_until = next;
        }
        failure.serial < restart.unfunded_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_payer_starts_again_once_for_each_broken_chain() {
        // The voucher that fails, whether as over the limit, the receipted total and the next
        // voucher. Then whether it is unfunded, and what the pair goes on from.
        let steps = [
            ("over the limit, with 4 and 5 signed", 3, true, 30, 6, true, 30),
            ("signed before that refusal", 4, false, 40, 8, true, 30),
            ("signed after it, and shed", 7, false, 40, 9, false, 40),
            ("the other that was signed before it", 5, false, 50, 10, true, 40),
            ("signed behind the shed one", 8, false, 50, 11, false, 40),
        ];
        let mut restarts = Restarts::default();
        for (step, serial, is_over_limit, receipted, next, is_unfunded, total) in steps {
            let failure = Failure { pair: 1, serial, is_over_limit, receipted: Amount(receipted) };
            assert_eq!(restarts.fail(&failure, next), is_unfunded, "{step}");
            assert_eq!(restarts.total(1).copied(), Some(Amount(total)), "{step}");
        }
        assert_eq!(restarts.total(0), None);
    }
}
