//! Decides what a call is charged, whatever it sells. `docs/charges.md` is this function as a table.
//!
//! A payer pays for what it got, and its provider's fault costs it nothing. Where a payer could have
//! caused the ending, some of what it is spared is pledged, which bounds the work that goes unpaid.

use meterline_protocol::Amount;

/// Why a call ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    /// The answer has left, or its payer can fetch it from the API.
    Answered,
    /// The gateway or the API declined to do the work.
    Refused,
    /// The API, the gateway or its store failed.
    Failed,
    /// The payer made begun work fail: it withheld its upload, or stopped a live tool.
    Spoiled,
    /// The payer hung up, stopped reading, or held up an API that then failed.
    HungUp,
    /// The API failed in a way that a payer can also bring about.
    InDoubt,
    /// The gateway had no room for the answer, whose size its payer can choose.
    NoRoom,
    /// The payer did not pay for the rest.
    Unpaid,
}

/// How much of its answer a payer has been sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    Nothing,
    /// The start of a body, whose whole length may be unknown.
    Bytes {
        sent: u64,
        of: Option<u64>,
    },
    /// Events of a model's stream, which are worth this much by themselves.
    Tokens(Amount),
}

#[derive(Clone, Copy, Debug)]
pub struct Ending {
    pub cause: Cause,
    pub sent: Sent,
    /// The price of all the work that was done.
    pub price: Amount,
    /// Whether the call's funds cover that work.
    pub is_funded: bool,
    /// Whether the answer has begun, and its route or model is `earned_at_first_byte`.
    pub is_earned_early: bool,
}

/// What is not charged stays the payer's credit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Charge {
    Exactly(Amount),
    /// The rest of the price is refunded with a tenth of it pledged, unless a retry can fetch the answer.
    RefundedTo(Amount),
    /// A tenth of the rest of the work is pledged, also of what the call's funds did not cover.
    TenthPledged(Amount),
    /// The rest of the price is pledged, as far as the call's funds reach.
    RestPledged(Amount),
}

impl Ending {
    /// A funded call of which nothing was sent.
    pub fn new(cause: Cause, price: Amount) -> Self {
        Self { cause, sent: Sent::Nothing, price, is_funded: true, is_earned_early: false }
    }

    /// The same for an answer of `length` bytes.
    pub fn of_whole(cause: Cause, price: Amount, length: u64) -> Self {
        Self { sent: Sent::Bytes { sent: 0, of: Some(length) }, ..Self::new(cause, price) }
    }

    /// Whether it costs all of its price.
    pub(super) fn is_earned(self) -> bool {
        self.charge().amount() == self.price
    }

    pub fn charge(self) -> Charge {
        let Self { cause, sent, price, is_funded, is_earned_early } = self;
        let share = match sent {
            Sent::Nothing | Sent::Bytes { sent: 0, .. } => Some(Amount::ZERO),
            Sent::Bytes { sent, of } => of.map(|of| {
                let share = (u128::from(price.0) * u128::from(sent)).div_ceil(of.max(sent).into());
                Amount(share as u64)
            }),
            Sent::Tokens(worth) => Some(worth.min(price)),
        };
        let part = match (cause, sent) {
            (Cause::Answered | Cause::Spoiled, _) => return Charge::Exactly(price),
            (Cause::Unpaid, _) => return Charge::RestPledged(share.unwrap_or_default()),
            (Cause::NoRoom, _) => Amount::ZERO,
            (Cause::HungUp, _) if is_earned_early => price,
            _ if is_earned_early => return Charge::Exactly(price),
            (Cause::Failed, Sent::Tokens(worth)) => return Charge::Exactly(worth.min(price)),
            // A request can make its API fail partway, and its payer keeps the first part.
            (Cause::Failed, Sent::Bytes { sent: 1.., .. }) => {
                return Charge::TenthPledged(Amount::ZERO);
            }
            (Cause::Failed | Cause::Refused, _) => return Charge::Exactly(Amount::ZERO),
            // An answer that goes on and on is a feed, which every payer leaves in the end.
            (Cause::HungUp, _) => share.unwrap_or(price),
            (Cause::InDoubt, _) => share.unwrap_or_default(),
        };
        match cause {
            _ if is_funded => Charge::RefundedTo(part),
            Cause::HungUp => Charge::TenthPledged(part),
            _ => Charge::RestPledged(part),
        }
    }
}

impl Charge {
    pub fn amount(self) -> Amount {
        let (Self::Exactly(amount)
        | Self::RefundedTo(amount)
        | Self::TenthPledged(amount)
        | Self::RestPledged(amount)) = self;
        amount
    }

    /// What is pledged together with the charge, for work that is worth this much more.
    pub fn pledge(self, written_off: Amount) -> Amount {
        match self {
            Self::Exactly(_) | Self::RefundedTo(_) => Amount::ZERO,
            Self::TenthPledged(_) => Amount(written_off.0.div_ceil(10)),
            Self::RestPledged(_) => written_off,
        }
    }

    /// What the store is told first. It alone knows whether a refund can follow.
    pub fn before_refund(self, price: Amount) -> Amount {
        if matches!(self, Self::RefundedTo(_)) { price } else { self.amount() }
    }
}

#[cfg(test)]
mod tests {
    use super::{Cause::*, Charge::*, *};

    #[test]
    fn each_ending_has_its_charge() {
        let (third, start) =
            (Sent::Bytes { sent: 1, of: Some(3) }, Sent::Bytes { sent: 1, of: None });
        let (nothing, tokens) = (Sent::Bytes { sent: 0, of: None }, Sent::Tokens(Amount(7)));
        // The charge, and its amount with `earned_at_first_byte`.
        let rows = [
            (Answered, nothing, Exactly(Amount(100)), 100),
            (Spoiled, nothing, Exactly(Amount(100)), 100),
            (Failed, nothing, Exactly(Amount(0)), 100),
            (Failed, third, TenthPledged(Amount(0)), 100),
            (Failed, tokens, Exactly(Amount(7)), 100),
            (HungUp, nothing, RefundedTo(Amount(0)), 100),
            (HungUp, third, RefundedTo(Amount(34)), 100),
            (HungUp, start, RefundedTo(Amount(100)), 100),
            (HungUp, tokens, RefundedTo(Amount(7)), 100),
            (InDoubt, third, RefundedTo(Amount(34)), 100),
            (InDoubt, start, RefundedTo(Amount(0)), 100),
            (NoRoom, third, RefundedTo(Amount(0)), 0),
            (Unpaid, tokens, RestPledged(Amount(7)), 7),
        ];
        for (cause, sent, charge, early) in rows {
            let ending = Ending { sent, ..Ending::new(cause, Amount(100)) };
            assert_eq!(ending.charge(), charge, "{ending:?}");
            assert_eq!(Ending { is_earned_early: true, ..ending }.charge().amount(), Amount(early));
            let unfunded = match charge {
                RefundedTo(part) if cause == HungUp => TenthPledged(part),
                RefundedTo(part) => RestPledged(part),
                other => other,
            };
            assert_eq!(Ending { is_funded: false, ..ending }.charge(), unfunded);
        }
        assert_eq!(Ending::new(Refused, Amount(100)).charge(), Exactly(Amount(0)));
    }
}
