//! Which early vouchers need not wait for their predecessors, because those have been refused. Pure.
//!
//! When a payer runs out of deposit, every voucher that it had signed after the refused one comes
//! back as early. The lobby would send each of those some thirty times over 3 s, and all in vain.

use std::{collections::VecDeque, time::Duration};

use meterline_protocol::{AccountId, Amount, ProviderId, Refusal, Submission};
use tokio::time::Instant;

/// After longer, the payer may have topped up and signed the same totals again.
const REMEMBERED_FOR: Duration = Duration::from_secs(1);
/// A total that is forgotten costs its successor only the wait in the lobby.
const MAX_REMEMBERED: usize = 256;

/// A pair, and one of its totals.
type Step = (AccountId, ProviderId, Amount);

/// Totals that their pairs have lately failed to reach, and when. The oldest comes first.
#[derive(Default)]
pub struct DeadEnds(VecDeque<(Step, Instant)>);

impl DeadEnds {
    /// Takes each refusal in the hub's order. Returns whether the voucher should wait in the lobby.
    pub fn is_worth_holding(
        &mut self,
        submission: &Submission,
        refusal: Refusal,
        now: Instant,
    ) -> bool {
        let Submission { voucher, price: Some(price), .. } = *submission else { return false };
        let step = |total| (voucher.account, voucher.provider, total);
        match refusal {
            Refusal::OverLimit { .. } => {}
            Refusal::Early { .. } => {
                if !self.take(step(voucher.total.saturating_sub(price)), now) {
                    return true;
                }
            }
            _ => return false,
        }
        if self.0.len() == MAX_REMEMBERED {
            self.0.pop_front();
        }
        self.0.push_back((step(voucher.total), now));
        false
    }

    /// Whether `step` is a dead end. It has only one successor, so it is then forgotten.
    fn take(&mut self, step: Step, now: Instant) -> bool {
        let place = self.0.iter().rposition(|(refused, _)| *refused == step);
        let found = place.and_then(|place| self.0.remove(place));
        found.is_some_and(|(_, refused_at)| now - refused_at < REMEMBERED_FOR)
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Signature, Voucher};

    use super::*;

    #[test]
    fn an_early_voucher_is_held_unless_its_own_predecessor_has_just_been_refused() {
        let over = Refusal::OverLimit { available: Amount::ZERO };
        let early = Refusal::Early { total: Amount::ZERO };
        // Every price is 10. The time in milliseconds, the provider, the total and the refusal.
        let steps = [
            ("its predecessor is unknown", 0, 0, 20, early, true),
            ("over the limit", 0, 0, 10, over, false),
            ("another pair", 1, 1, 20, early, true),
            ("a step further on", 1, 0, 30, early, true),
            ("the successor", 1, 0, 20, early, false),
            ("the successor's successor", 2, 0, 30, early, false),
            ("signed again", 3, 0, 20, early, true),
            ("perhaps topped up since", 1002, 0, 40, early, true),
            ("a forgery", 1003, 0, 50, Refusal::BadSignature, false),
            ("behind that forgery", 1003, 0, 60, early, true),
        ];
        let (mut dead_ends, began) = (DeadEnds::default(), Instant::now());
        for (step, ms, provider, total, refusal, is_held) in steps {
            let voucher = Voucher {
                account: "0/0".parse().unwrap(),
                provider: ProviderId(provider),
                total: Amount(total),
                signature: Signature::default(),
            };
            let submission = Submission { voucher, attempt: 0.into(), price: Some(Amount(10)) };
            let now = began + Duration::from_millis(ms);
            assert_eq!(dead_ends.is_worth_holding(&submission, refusal, now), is_held, "{step}");
        }
    }
}
