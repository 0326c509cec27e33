//! What can be said of a withdrawal once it is paid. This module does no I/O.
//!
//! The ledger pays an account and not a request, and a root shows only the sum that was released.
//! Where the roots do not prove how that sum divides, the hub's record of its releases says it.

use std::ops::Range;

use meterline_protocol::{
    AccountLeaf, Amount,
    hub::{MAX_RELEASES, Release, Releases},
    ledger::ALL_FOR_A_MOVE,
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
    /// Its leaf in a root that has seen the request, or, for a move, that leaves nothing to release.
    pub after: AccountLeaf,
    /// What each request between those two roots asked for, in order.
    pub requests: Vec<Amount>,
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
        let is_proven = match self.asked {
            // Only the hub can say whether earlier payouts were for moves.
            ALL_FOR_A_MOVE => self.is_all_for_moves() && self.withdrawn == Amount::ZERO,
            _ => self.proven_part().is_some(),
        };
        self.releases.is_none() && !is_proven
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
        let released = after.released.saturating_sub(before?.released);
        (requests.len() == 1 || released == Amount::ZERO).then_some(released)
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

    /// Goes back to the account's opening, if all its `earlier` requests were for moves.
    pub fn add_earlier_requests(&mut self, earlier: Vec<Amount>) {
        if earlier.iter().all(|&asked| asked == ALL_FOR_A_MOVE) {
            self.before = Some(AccountLeaf::default());
            self.requests.splice(..0, earlier);
        }
    }

    /// Whether the roots prove that no withdrawal has a part in the payout.
    pub fn is_all_for_moves(&self) -> bool {
        let was_collected = self.before.is_some_and(|before| before.released <= self.withdrawn);
        let only_moves = self.requests.iter().all(|&asked| asked == ALL_FOR_A_MOVE);
        (was_collected && only_moves) || self.account_paid() == Amount::ZERO
    }

    /// What was released for this move, and for earlier ones.
    pub fn for_moves(&self) -> ForMoves {
        let record = self.record();
        let of_moves = record.into_iter().flatten().filter(|it| it.asked == ALL_FOR_A_MOVE);
        let mut parts = Vec::from_iter(of_moves.map(|it| it.from..it.to));
        let mut known_from =
            record.map_or(Amount::MAX, |it| it.first().map_or(Amount::ZERO, |oldest| oldest.from));
        let mut known_until = record.and_then(<[_]>::last).map_or(Amount::ZERO, |last| last.to);
        let first = parts.first().filter(|_| known_from == Amount::ZERO);
        let single_until = match first {
            Some(first) => first.end,
            None => single_until(self.request.saturating_sub(1), self.withdrawn),
        };
        if self.is_all_for_moves() {
            parts.retain(|part| part.end <= self.withdrawn);
            parts.push(self.withdrawn..self.after.released);
            known_from = known_from.min(self.withdrawn);
            known_until = self.after.released;
        }
        ForMoves { since: self.withdrawn, parts, known_from, known_until, single_until }
    }
}

/// For an account that has paid `withdrawn` in at most this many `parts`.
fn single_until(parts: u64, withdrawn: Amount) -> Amount {
    if parts <= 1 { withdrawn } else { Amount::ZERO }
}

/// Which of an account's payouts were for moves. Its amounts are places in the account's `withdrawn`.
pub struct ForMoves {
    /// Where this move began. What was paid before is the owner's, who may have deposited it.
    since: Amount,
    parts: Vec<Range<Amount>>,
    /// From here on, `parts` has all of them.
    known_from: Amount,
    /// What was paid beyond this was for later requests, which may be moves.
    known_until: Amount,
    /// Up to here there is at most one. A move raises the account's `moved` only if it deposits a
    /// part, but it raises it past any earlier part that it leaves on the key.
    single_until: Amount,
}

/// How a move divides what its account has paid out since the last one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Division {
    pub recovered: Amount,
    /// Where the last of `recovered` ends.
    pub until: Amount,
    pub left: Amount,
    pub is_in_doubt: bool,
    pub is_overtaken: bool,
    pub may_have_skipped: bool,
}

impl ForMoves {
    /// For a refund. Before it, the account has paid `since` in at most `earlier_parts`.
    pub fn all_from(since: Amount, earlier_parts: u64) -> Self {
        let single_until = single_until(earlier_parts, since);
        let (known_from, known_until) = (since, Amount::MAX);
        Self { since, parts: vec![since..Amount::MAX], known_from, known_until, single_until }
    }

    /// Takes the ledger's record of the account. `None` if another move has passed all our parts.
    /// That move may have left them on the key, since it deposits only what was paid while it ran.
    pub fn divide(&self, moved: Amount, withdrawn: Amount) -> Option<Division> {
        let above = |start: Amount| -> Amount {
            let overlap = |part: &Range<Amount>| {
                part.end.min(withdrawn).saturating_sub(part.start.max(start))
            };
            self.parts.iter().map(overlap).sum()
        };
        let recovered = above(self.since.max(moved));
        if recovered == Amount::ZERO && above(self.since) > Amount::ZERO {
            return None;
        }
        let until = self.parts.last().map_or(moved, |last| last.end.min(withdrawn));
        let left = withdrawn.saturating_sub(moved) - recovered;
        let was_cut_short = above(moved) > recovered;
        let has_a_gap = self.known_from > self.since.min(moved) || self.known_until < withdrawn;
        let may_be_a_moves = was_cut_short || has_a_gap || recovered == Amount::ZERO;
        Some(Division {
            recovered,
            until,
            left,
            is_in_doubt: left > Amount::ZERO && may_be_a_moves,
            // The last part holds this move's own release, and perhaps those of later moves.
            is_overtaken: recovered > Amount::ZERO
                && self.parts.last().is_some_and(|last| moved > last.start),
            may_have_skipped: moved > self.single_until,
        })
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

    const MOVE: u64 = ALL_FOR_A_MOVE.0;

    /// What the move recovers and leaves, and whether it has doubts.
    fn divide(observed: &Observed, moved: u64) -> Option<(u64, u64, bool)> {
        let division = observed.for_moves().divide(Amount(moved), observed.after.released)?;
        Some((division.recovered.0, division.left.0, division.is_in_doubt))
    }

    #[test]
    fn a_move_leaves_a_withdrawals_money_and_takes_an_earlier_moves() {
        for (name, requests, before, left) in [
            ("a withdrawal waits for the same root", &[(300, 300), (MOVE, 700)][..], 0, 300),
            ("it is about to be collected", &[(300, 300), (MOVE, 700)], 300, 300),
            ("a move waits for the same root", &[(MOVE, 1000), (300, 0), (MOVE, 0)], 0, 0),
            ("it was never collected", &[(MOVE, 1000), (MOVE, 0)], 1000, 0),
            ("and there was a top-up", &[(MOVE, 995), (MOVE, 5)], 995, 0),
            ("a withdrawal of everything, and a top-up", &[(ALL, 995), (MOVE, 5)], 0, 995),
            ("a withdrawal that was not met", &[(5000, 900), (MOVE, 100)], 0, 900),
            ("one between two moves", &[(MOVE, 900), (70, 70), (MOVE, 30)], 0, 70),
        ] {
            let expected = Some((1000 - left, left, false));
            assert_eq!(divide(&recorded(requests, before), 0), expected, "{name}");
        }
    }

    #[test]
    fn a_move_says_when_it_may_have_left_a_moves_money_on_the_key() {
        let two = || recorded(&[(MOVE, 995), (MOVE, 5)], 995);
        assert_eq!(divide(&two(), 995), Some((5, 0, false)), "the first has just deposited");
        assert_eq!(divide(&two(), 1000), None, "a third has deposited both");
        let collected = Observed { withdrawn: Amount(995), ..two() };
        assert_eq!(divide(&collected, 0), Some((5, 995, true)), "the first ended after its payout");
        let unrecorded = Observed { releases: None, ..two() };
        assert!(unrecorded.needs_the_hub());
        assert_eq!(divide(&unrecorded, 0), Some((0, 1000, true)));
        let alone = observed(&[MOVE], 0, (Some(0), 1000));
        assert!(!alone.needs_the_hub());
        assert_eq!(divide(&alone, 0), Some((1000, 0, false)));
    }

    #[test]
    fn a_move_says_when_another_has_passed_a_part_of_its_money() {
        let first = observed(&[MOVE, MOVE, MOVE], 0, (Some(0), 1010)).for_moves();
        for (moved, expected) in [(0, Some((1010, false))), (1005, Some((5, true))), (1010, None)] {
            let division = first.divide(Amount(moved), Amount(1010));
            assert_eq!(division.map(|it| (it.recovered.0, it.is_overtaken)), expected);
        }
    }

    #[test]
    fn a_move_says_when_a_later_moves_money_may_be_on_the_key() {
        let shared = Observed { request: 2, ..recorded(&[(100, 100), (MOVE, 895), (MOVE, 5)], 0) };
        assert_eq!(divide(&shared, 0), Some((895, 105, true)), "it was released in the same root");
        let alone = observed(&[MOVE], 0, (Some(0), 1000)).for_moves();
        let division = alone.divide(Amount::ZERO, Amount(1005)).unwrap();
        assert!(division.is_in_doubt, "it was collected while this move was paused");
    }

    #[test]
    fn a_move_says_when_an_earlier_one_may_have_skipped_a_part() {
        let repeated = |earlier: &[(u64, u64)]| Observed {
            withdrawn: Amount(1000),
            ..recorded(&[earlier, &[(MOVE, 0)]].concat(), 1000)
        };
        let with_the_hub = |earlier| repeated(earlier).for_moves();
        let without_it = |earlier| Observed { releases: None, ..repeated(earlier) }.for_moves();
        for (name, for_moves, expected) in [
            ("one move", with_the_hub(&[(MOVE, 1000)]), false),
            ("two with a top-up", with_the_hub(&[(MOVE, 995), (MOVE, 5)]), true),
            ("two without one", with_the_hub(&[(MOVE, 1000), (MOVE, 0)]), false),
            ("a withdrawal and a move", with_the_hub(&[(995, 995), (MOVE, 5)]), false),
            (
                "a move that the hub has forgotten",
                with_the_hub(&[&[(MOVE, 295)][..], &[(10, 10); 70], &[(MOVE, 5)]].concat()),
                true,
            ),
            ("one request and no record", without_it(&[(MOVE, 1000)]), false),
            ("two requests and no record", without_it(&[(MOVE, 995), (MOVE, 5)]), true),
            ("one part at a frozen hub", ForMoves::all_from(Amount(1000), 1), false),
            ("two parts at a frozen hub", ForMoves::all_from(Amount(1000), 2), true),
        ] {
            let skipped = |moved| for_moves.divide(Amount(moved), Amount(1000)).unwrap();
            assert_eq!(skipped(1000).may_have_skipped, expected, "{name}");
            assert!(!skipped(0).may_have_skipped, "{name}");
        }
    }

    #[test]
    fn without_the_hub_a_move_takes_an_earlier_release_only_if_no_withdrawal_was_requested() {
        for (earlier, expected) in
            [(&[MOVE][..], (1000, 0, false)), (&[300, MOVE], (0, 1000, true))]
        {
            let mut repeated = observed(&[MOVE], 0, (Some(1000), 1000));
            repeated.add_earlier_requests(earlier.iter().copied().map(Amount).collect());
            assert_eq!(divide(&repeated, 0), Some(expected));
        }
    }
}
