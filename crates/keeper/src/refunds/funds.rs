//! What one round of refunds may take from the float and from the hot key.

use meterline_protocol::{Amount, Height, ledger::Float};

use super::MIN_REFUND;

/// The refunds of one round that must wait, by what they lack.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waiting {
    pub for_ceiling: Amount,
    pub for_float: Amount,
    pub for_fees: Amount,
}

pub struct Funds {
    held: Amount,
    room: Amount,
    ceiling: Amount,
    /// What the hot key can spare. A refund's fee comes back to it, but only once that is paid.
    spare: Amount,
    fee: Amount,
    /// Whether no claim would bring the float more just now.
    pub is_dry: bool,
    pub waiting: Waiting,
}

impl Funds {
    /// The transfers under way may yet take what is `promised`.
    pub fn new(float: &Float, now: Height, promised: Amount, spare: Amount, fee: Amount) -> Self {
        let [held, room] = [float.held, float.room(now)].map(|it| it.saturating_sub(promised));
        Self {
            held,
            room,
            ceiling: float.ceiling,
            spare,
            fee,
            is_dry: false,
            waiting: Waiting::default(),
        }
    }

    /// How much of a refund goes now. Each part costs its payer a fee, so only one is split that no
    /// day's ceiling would let through, or that the float has no prospect of holding.
    pub fn take(&mut self, wanted: Amount, rent: Amount) -> Option<Amount> {
        let mut amount = wanted;
        if wanted > self.ceiling && self.room.0 >= self.ceiling.0 / 2 {
            amount = self.room;
        }
        if self.is_dry && self.held >= MIN_REFUND {
            amount = amount.min(self.held);
        }
        let cost = self.fee.saturating_add(rent);
        let lack = if amount > self.room || amount <= self.fee {
            &mut self.waiting.for_ceiling
        } else if cost > self.spare {
            &mut self.waiting.for_fees
        } else if amount > self.held {
            &mut self.waiting.for_float
        } else {
            self.held -= amount;
            self.room -= amount;
            self.spare -= cost;
            return Some(amount);
        };
        *lack = lack.saturating_add(wanted);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn funds(held: u64, today: u64, spare: u64) -> Funds {
        let [held, today, ceiling] = [held, today, 100].map(Amount);
        let float = Float { held, today, ceiling, tomorrow: Height(9), ..Float::default() };
        Funds::new(&float, Height(8), Amount(10), Amount(spare), Amount(1))
    }

    fn take(funds: &mut Funds, wanted: u64) -> Option<u64> {
        funds.take(Amount(wanted), Amount::ZERO).map(|it| it.0)
    }

    #[test]
    fn a_refund_waits_for_the_ceiling_the_float_or_a_fee_and_holds_up_no_smaller_one() {
        let mut funds = funds(50, 40, 2);
        let taken = [51, 41, 30, 11, 5, 5].map(|it| take(&mut funds, it));
        assert_eq!(taken, [None, None, Some(30), None, Some(5), None]);
        let [for_ceiling, for_float, for_fees] = [51, 52, 5].map(Amount);
        assert_eq!(funds.waiting, Waiting { for_ceiling, for_float, for_fees });
    }

    #[test]
    fn only_a_refund_above_the_ceiling_goes_in_parts() {
        assert_eq!([100, 101].map(|it| take(&mut funds(500, 0, 1), it)), [None, Some(90)]);
        assert_eq!(take(&mut funds(500, 41, 1), 101), None);
    }

    #[test]
    fn a_float_that_no_claim_can_fill_pays_what_it_holds_unless_that_is_little() {
        let least = MIN_REFUND.0;
        for (is_dry, held, paid) in
            [(false, least, None), (true, least, Some(least)), (true, least - 1, None)]
        {
            let float = Float { held: Amount(held), ..Float::default() };
            let funds = Funds::new(&float, Height(0), Amount::ZERO, Amount(1), Amount(1));
            assert_eq!(take(&mut Funds { is_dry, ..funds }, 2 * least), paid);
        }
    }
}
