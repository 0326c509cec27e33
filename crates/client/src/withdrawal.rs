//! What can be said of a withdrawal once it is paid. This module does no I/O.
//!
//! The ledger pays an account and not a request, and a root shows only the sum that was released.
//! So when requests overlap, it is not always known how much was released for each.

use meterline_protocol::{AccountLeaf, Amount};

/// A withdrawal that has been paid. The owner has its money, whatever these figures say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// What the hub released for this request. It is `None` if the payout may be shared with another
    /// request, and nothing shows how it divides. That can happen only if the account ran empty.
    pub paid: Option<Amount>,
    /// All that the account has paid its owner since the withdrawal began, for whichever request.
    pub account_paid: Amount,
    /// The part of that which this call's own transaction paid. No other call reports it too.
    pub collected: Amount,
}

/// What a withdrawal has seen.
pub struct Observed {
    pub asked: Amount,
    /// The ledger's record of the account before the request.
    pub deposited: Amount,
    pub withdrawn: Amount,
    /// The account's leaf in a root before the request, if a validator gave it in time.
    pub before: Option<AccountLeaf>,
    /// Its leaf in a root that has seen the request.
    pub after: AccountLeaf,
    /// What each request between those two roots asked for, in order, and with this one among them.
    pub requests: Vec<Amount>,
    pub collected: Amount,
}

impl Observed {
    pub fn conclude(&self) -> Withdrawal {
        let Self { asked, deposited, withdrawn, before, after, ref requests, collected } = *self;
        let released = before.map(|before| after.released.saturating_sub(before.released));
        let account_paid = after.released.saturating_sub(withdrawn);
        // A request that is not met in full uses up all that was deposited before it.
        let paid = if after.spent.saturating_add(after.released) < deposited {
            Some(asked)
        } else if account_paid == Amount::ZERO {
            Some(Amount::ZERO)
        } else {
            released.filter(|&released| requests.len() == 1 || released == Amount::ZERO)
        };
        Withdrawal { paid, account_paid, collected }
    }

    /// For a request for everything, the most of the payout that is for earlier requests of a given
    /// amount. A move leaves that with the owner. It takes the rest, which may be an earlier move's.
    pub fn for_given_amounts(&self) -> Amount {
        let not_emptied = self.before.filter(|leaf| leaf.available() > Amount::ZERO);
        let uncollected = not_emptied.unwrap_or_default().released.saturating_sub(self.withdrawn);
        let earlier = self.requests.iter().take_while(|&&amount| amount != Amount::MAX);
        earlier.fold(uncollected, |sum, &amount| sum.saturating_add(amount))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL: u64 = u64::MAX;

    /// The last request, from a deposit of 1,000. `released` is for the roots before and after.
    fn observed(requests: &[u64], spent: u64, released: (Option<u64>, u64)) -> Observed {
        let (deposited, spent) = (Amount(1000), Amount(spent));
        let leaf = |released| {
            let released = Amount(released);
            AccountLeaf { deposited: deposited.max(spent + released), spent, released }
        };
        let requests = Vec::from_iter(requests.iter().copied().map(Amount));
        Observed {
            asked: *requests.last().unwrap(),
            deposited,
            withdrawn: Amount::ZERO,
            before: released.0.map(leaf),
            after: leaf(released.1),
            requests,
            collected: Amount::ZERO,
        }
    }

    #[test]
    fn a_withdrawal_reports_only_a_part_that_is_certain() {
        for (name, observed, paid) in [
            ("alone", observed(&[300], 0, (Some(0), 300)), Some(300)),
            ("for more than is left", observed(&[ALL], 100, (Some(0), 900)), Some(900)),
            ("after one that was not collected", observed(&[800], 0, (Some(600), 1000)), Some(400)),
            ("which cannot be ruled out", observed(&[ALL], 0, (None, 1000)), None),
            ("two that leave some money", observed(&[500, 300], 0, (None, 800)), Some(300)),
            ("two that leave none", observed(&[800, 800], 0, (Some(0), 1000)), None),
            ("a top-up and a payment", observed(&[5000, ALL], 100, (Some(0), 1400)), None),
            ("two that find nothing", observed(&[800, 800], 1000, (None, 0)), Some(0)),
        ] {
            assert_eq!(observed.conclude().paid, paid.map(Amount), "{name}");
        }
    }

    #[test]
    fn a_move_leaves_a_withdrawals_money_and_takes_an_earlier_moves() {
        for (name, requests, before, left) in [
            ("a withdrawal waits for the same root", &[300, ALL][..], 0, 300),
            ("it is about to be collected", &[ALL], 300, 300),
            ("an earlier move waits for the same root", &[ALL, 300, ALL], 0, 0),
            ("it was never collected", &[ALL], 1000, 0),
        ] {
            let observed = observed(requests, 0, (Some(before), 1000));
            assert_eq!(observed.for_given_amounts(), Amount(left), "{name}");
        }
    }
}
