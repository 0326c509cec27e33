//! What can be said of a withdrawal once it is paid. This module does no I/O.
//!
//! The ledger pays an account and not a request, and a root shows only the sum that was released.
//! Where the roots do not prove how that sum divides, the hub's record of its releases says it.

use meterline_protocol::{
    AccountLeaf, Amount,
    hub::{MAX_RELEASES, Release, Releases},
};

/// A withdrawal that has been paid. The owner has its money, whatever these figures say.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Withdrawal {
    /// What the hub released for this request. It is `None` only if requests overlapped, the
    /// account ran empty, and the hub would not say how the payout divides.
    pub paid: Option<Amount>,
    /// All that the account has paid its owner since the withdrawal began, for whichever request.
    pub account_paid: Amount,
    /// The part of that which this call's own transaction paid. No other call reports it too.
    pub collected: Amount,
}

/// What a withdrawal has seen.
pub struct Observed {
    pub asked: Amount,
    /// The request's number among the account's.
    pub request: u64,
    /// The ledger's record of the account before the request.
    pub deposited: Amount,
    pub withdrawn: Amount,
    /// The account's leaf in a root before the request, if a validator gave it in time.
    pub before: Option<AccountLeaf>,
    /// Its leaf in a root that has seen the request.
    pub after: AccountLeaf,
    /// What each request between those two roots asked for, in order.
    pub requests: Vec<Amount>,
    /// This request's place among them.
    pub place: Option<usize>,
    /// The hub's record, from after the request, if it has given that.
    pub releases: Option<Releases>,
    pub collected: Amount,
}

impl Observed {
    pub fn conclude(&self) -> Withdrawal {
        let paid = self.proven_part().or_else(|| self.recorded_part());
        Withdrawal { paid, account_paid: self.account_paid(), collected: self.collected }
    }

    /// Whether the hub has yet to say something that the roots do not.
    pub fn needs_the_hub(&self) -> bool {
        self.releases.is_none() && self.proven_part().is_none()
    }

    fn account_paid(&self) -> Amount {
        self.after.released.saturating_sub(self.withdrawn)
    }

    fn proven_part(&self) -> Option<Amount> {
        let Self { asked, deposited, before, after, ref requests, .. } = *self;
        // A request that is not met in full uses up all that was deposited before it.
        if after.spent.saturating_add(after.released) < deposited {
            return Some(asked);
        }
        if self.account_paid() == Amount::ZERO {
            return Some(Amount::ZERO);
        }
        let before = before?;
        let released = after.released.saturating_sub(before.released);
        if requests.len() == 1 || released == Amount::ZERO {
            return Some(released);
        }
        // With no deposit between them, requests are met in full until one empties the account.
        let earlier =
            requests.get(..self.place?).filter(|_| before.deposited == after.deposited)?;
        Some(earlier.iter().copied().fold(released, Amount::saturating_sub).min(asked))
    }

    fn recorded_part(&self) -> Option<Amount> {
        let last = self.record()?.last();
        let ours = last.filter(|last| last.request == self.request);
        Some(ours.map_or(Amount::ZERO, |ours| ours.to - ours.from))
    }

    /// The hub's releases up to this request's, if they reach that far back and fit the root.
    fn record(&self) -> Option<&[Release]> {
        let all = &self.releases.as_ref()?.newest;
        let record = &all[..all.iter().take_while(|it| it.request <= self.request).count()];
        let fits = |it: &Release| {
            it.from < it.to && it.to <= self.after.released && it.to - it.from <= it.asked
        };
        let is_sound =
            record.iter().all(fits) && record.windows(2).all(|it| it[0].to == it[1].from);
        (is_sound && (!record.is_empty() || all.len() < MAX_RELEASES)).then_some(record)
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
            request: requests.len() as u64,
            place: None,
            releases: None,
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
    fn the_roots_alone_divide_a_payout_that_no_deposit_came_into() {
        for (place, paid) in [(0, 800), (1, 100), (2, 0)] {
            let three =
                Observed { place: Some(place), ..observed(&[800, ALL, 5], 100, (Some(0), 900)) };
            let ours = Observed { asked: three.requests[place], ..three };
            assert_eq!((ours.conclude().paid, ours.needs_the_hub()), (Some(Amount(paid)), false));
        }
        let topped_up = Observed { place: Some(1), ..observed(&[5000, ALL], 100, (Some(0), 1400)) };
        assert_eq!(topped_up.conclude().paid, None);
    }

    /// As [`observed`], with the hub's record. Each request comes with what was released for it.
    fn recorded(requests: &[(u64, u64)], before: u64) -> Observed {
        let (mut releases, mut released) = (Releases::default(), 0);
        for &(asked, part) in requests {
            releases.note(Amount(asked), Amount(released), Amount(released + part));
            released += part;
        }
        let unseen = requests.iter().scan(0, |sum, &(asked, part)| {
            *sum += part;
            Some((*sum - part >= before).then_some(asked))
        });
        let roots = observed(&Vec::from_iter(unseen.flatten()), 0, (Some(before), released));
        Observed { request: releases.requests, releases: Some(releases), ..roots }
    }

    #[test]
    fn the_hubs_record_gives_each_request_its_part_if_it_fits_the_root() {
        let three = || recorded(&[(800, 800), (800, 200), (800, 0)], 0);
        for (request, paid) in [(1, 800), (2, 200), (3, 0)] {
            assert_eq!(Observed { request, ..three() }.conclude().paid, Some(Amount(paid)));
        }
        let mut beyond_the_root = three();
        beyond_the_root.releases.as_mut().unwrap().newest[1].to.0 += 1;
        assert_eq!(beyond_the_root.conclude().paid, None);
        let forgotten = Observed { request: 1, ..recorded(&[(10, 10); 100], 0) };
        assert_eq!(forgotten.conclude().paid, None);
    }
}
