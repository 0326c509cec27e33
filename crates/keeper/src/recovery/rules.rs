//! How much an unanswered payment is owed. This module does no I/O.
//!
//! A pair's total is the sum of its accepted steps. So its total, less all that the provider's
//! instances have taken from it, is exactly what its payer has paid and got nothing for. An
//! unanswered payment is owed that *gap*, up to its price. A replay of a voucher that has bought work
//! finds no gap, at whichever instance it was served.
//!
//! A count knows nothing of the steps before it began, and a dishonest hub can sign receipts that
//! nothing pays. So all such payments together also get no more than the *surplus*: what the provider
//! has been paid since the count began, beyond all that was taken. A payment waits while it needs
//! a part of that which is [pending](super::pending).

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, AccountIndex, Amount, Epoch, HubId};

use super::Pending;
use crate::exposure::{Count, Earnings, Takings, sum};

/// A payment that was sent, and whose hub can no longer say whether it was accepted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Unanswered {
    pub attempt: [u8; 8],
    pub account: AccountId,
    pub total: Amount,
    pub price: Amount,
}

/// What one store, or several, have taken from one pair on receipts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairTakings {
    /// The sum of the steps.
    pub taken: Amount,
    /// The highest total on any receipt that was kept.
    pub highest: Amount,
    /// The total at which the lowest of the steps began.
    start: Option<Amount>,
}

impl PairTakings {
    /// One receipt for `total`. The step is zero if the receipt was only kept.
    pub fn of_step(step: Amount, total: Amount) -> Self {
        let start = (step > Amount::ZERO).then(|| total.saturating_sub(step));
        Self { taken: step, highest: total, start }
    }

    pub fn add(&mut self, other: Self) {
        self.taken = self.taken.saturating_add(other.taken);
        self.widen(other);
    }

    fn widen(&mut self, other: Self) {
        self.highest = self.highest.max(other.highest);
        self.start = self.start.into_iter().chain(other.start).min();
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairTally {
    pub takings: PairTakings,
    /// The lowest total among the attempts that may yet get a receipt.
    lowest_open: Option<Amount>,
}

impl PairTally {
    pub fn note_open(&mut self, total: Amount) {
        self.lowest_open = Some(self.lowest_open.map_or(total, |lowest| lowest.min(total)));
    }

    /// Whether the takings are all that the store will ever take up to `ceiling`, and no more.
    fn is_complete(&self, ceiling: Amount) -> bool {
        self.takings.highest <= ceiling && self.lowest_open.is_none_or(|open| open > ceiling)
    }
}

/// One store's account of one hub.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HubTally {
    pub takings: Takings,
    /// [`Takings::due`] is too high for any epoch before this one.
    pub checked_epoch: Epoch,
    pub pairs: BTreeMap<AccountIndex, PairTally>,
}

impl HubTally {
    pub fn pair(&mut self, account: AccountIndex) -> &mut PairTally {
        self.pairs.entry(account).or_default()
    }

    pub fn has_open_attempts(&self) -> bool {
        self.pairs.values().any(|pair| pair.lowest_open.is_some())
    }

    /// Takes in another tally of the same store, which may be late, or an old backup's.
    /// It leaves out the open attempts. Nothing need wait for them, because the holder fences them.
    pub fn merge(&mut self, other: Self) {
        if other.takings.total >= self.takings.total {
            (self.takings, self.checked_epoch) = (other.takings, other.checked_epoch);
        }
        for (account, PairTally { takings: other, .. }) in other.pairs {
            let ours = &mut self.pair(account).takings;
            ours.taken = ours.taken.max(other.taken);
            ours.widen(other);
        }
    }
}

pub type Tally = BTreeMap<HubId, HubTally>;

/// What a store remembers for one hub's recoveries. All but the last field are the holder's.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Recoveries {
    /// What each attempt was given, so that asking again gets the same answer.
    pub given: BTreeMap<[u8; 8], (AccountIndex, Amount)>,
    /// The newest tally of each store that is or was a member. It is complete if that has left.
    pub saved: BTreeMap<u64, HubTally>,
    /// What earlier copies of this member's store took from each pair, and its own log lacks.
    pub inherited: BTreeMap<AccountIndex, PairTakings>,
}

impl Recoveries {
    /// Notes what the holder's `saved` tally of this store has beyond its `own`.
    pub fn inherit(&mut self, saved: &HubTally, own: &HubTally) {
        for (&account, PairTally { takings, .. }) in &saved.pairs {
            let known = own.pairs.get(&account).map_or(Amount::ZERO, |it| it.takings.taken);
            if takings.taken > known {
                let missing = PairTakings { taken: takings.taken - known, ..*takings };
                self.inherited.entry(account).or_default().add(missing);
            }
        }
    }
}

/// What the ledger and the validators said about a hub, before the stores were asked for tallies.
#[derive(Clone, Debug)]
pub struct Facts {
    pub root: Earnings,
    /// The totals of the pairs in question, in that root.
    pub leaves: BTreeMap<AccountIndex, Amount>,
    pub freeze: Option<Frozen>,
    /// Whether the store that held the count before may yet join this one.
    pub awaits_predecessor: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Frozen {
    /// What the provider's presented receipts have been paid.
    pub presented: Amount,
    pub is_window_open: bool,
}

impl Facts {
    /// The total up to which a pair is tallied. At a live hub the pair goes on rising, but every step
    /// up to its leaf was in some store's log, as a receipt or an open attempt, before it was asked.
    pub fn ceiling(&self, account: AccountIndex) -> Amount {
        if self.freeze.is_some() { Amount::MAX } else { self.leaves[&account] }
    }

    /// The last epoch that has steps up to the ceilings.
    pub fn last_epoch(&self) -> Epoch {
        if self.freeze.is_some() { Epoch(u32::MAX) } else { self.root.epoch }
    }
}

/// Decides what it can of one hub's unanswered payments. `tallies` has those that instances have
/// just made, and `limit` is the most that the holder's takings may reach under the cap.
///
/// What is given joins the holder's takings, so that the same earnings cannot also make room.
pub struct Round<'a> {
    pub facts: &'a Facts,
    pub count: &'a Count,
    pub holder: u64,
    pub tallies: &'a BTreeMap<u64, HubTally>,
    pub limit: Amount,
    /// What those instances had pending when they made their tallies.
    pub pending: &'a BTreeMap<u64, Pending>,
}

impl Round<'_> {
    pub fn decide(
        &self,
        payments: &[Unanswered],
        own: &mut Takings,
        recoveries: &mut Recoveries,
    ) -> Vec<([u8; 8], Amount)> {
        let Recoveries { given, saved, .. } = recoveries;
        let Some(tallies) = self.all_tallies(saved) else { return Vec::new() };
        let Some(mut surplus) = self.surplus(&tallies, own) else { return Vec::new() };
        let pending = self.pending(saved);
        // The members of earlier counts have no part in the surplus, but they did take their steps.
        let mut by_store = BTreeMap::from_iter(saved.iter().map(|(&instance, it)| (instance, it)));
        by_store.extend(tallies.iter().copied());
        let presented = self.facts.freeze.map_or(Amount::ZERO, |freeze| freeze.presented);
        let mut given_by_pair = BTreeMap::<AccountIndex, Amount>::new();
        for &(account, amount) in given.values() {
            *given_by_pair.entry(account).or_default() += amount;
        }

        // A pair's lower steps go first, since a payment with no price can take every gap below it.
        let mut payments = Vec::from_iter(payments);
        payments.sort_by_key(|payment| payment.total);
        let mut decided = Vec::new();
        for payment in payments {
            if let Some(&(_, amount)) = given.get(&payment.attempt) {
                decided.push((payment.attempt, amount));
                continue;
            }
            let Some((gap, within_reach)) = self.gap(payment, &by_store) else { continue };
            let given_to_pair = given_by_pair.entry(payment.account.index).or_default();
            let owed = gap.saturating_sub(*given_to_pair).min(within_reach).min(payment.price);
            let room = self.limit.saturating_add(presented).saturating_sub(own.used());
            let amount = owed.min(surplus).min(room);
            let is_contested = amount > surplus.saturating_sub(pending);
            if is_contested || (amount < owed && self.may_grow(&tallies, room < surplus)) {
                continue;
            }
            if amount > Amount::ZERO {
                given.insert(payment.attempt, (payment.account.index, amount));
                *given_to_pair += amount;
                surplus -= amount;
                own.total += amount;
            }
            decided.push((payment.attempt, amount));
        }
        decided
    }

    /// Every instance's tally, or `None` if one is missing.
    fn all_tallies<'a>(
        &'a self,
        saved: &'a BTreeMap<u64, HubTally>,
    ) -> Option<Vec<(u64, &'a HubTally)>> {
        let tally_of = |instance| {
            let saved = saved.get(&instance).filter(|_| self.count.has_left(instance));
            Some((instance, self.tallies.get(&instance).or(saved)?))
        };
        self.count.members().chain([self.holder]).map(tally_of).collect()
    }

    /// What the payment's pair has paid beyond all that was taken from it, or zero if its total
    /// never reached the payment's. Returns `None` if that cannot be known yet.
    ///
    /// With it comes the part of that gap which can hold the payment's step. What lies above both
    /// the payment and every receipt is some later step's. What lies below a receipted step that
    /// began under the payment is some earlier step's, such as one that a lost store took.
    fn gap(
        &self,
        payment: &Unanswered,
        tallies: &BTreeMap<u64, &HubTally>,
    ) -> Option<(Amount, Amount)> {
        let account = payment.account.index;
        let ceiling = self.facts.ceiling(account);
        if ceiling < payment.total {
            return None;
        }
        let mut all = PairTakings::default();
        for pair in tallies.values().filter_map(|tally| tally.pairs.get(&account)) {
            if !pair.is_complete(ceiling) {
                return None;
            }
            all.add(pair.takings);
        }
        // A receipt above the leaf is presented, and so pays for all the steps below it.
        let paid = self.facts.leaves[&account].max(all.highest);
        let gap = if paid < payment.total { Amount::ZERO } else { paid.saturating_sub(all.taken) };
        let start = all.start.filter(|&start| start < payment.total).unwrap_or_default();
        Some((gap, (payment.total.max(all.highest) - start).saturating_sub(all.taken)))
    }

    fn surplus(&self, tallies: &[(u64, &HubTally)], own: &Takings) -> Option<Amount> {
        let earned = self.count.earned_for(self.facts.root.earned, own)?;
        let taken = |part: &dyn Fn(&Takings) -> Amount| {
            let since_joining = |&(instance, tally): &(u64, &HubTally)| {
                // A saved tally may have the total of a lost copy, which this count never heard from.
                let report = self
                    .count
                    .report_of(instance)
                    .filter(|_| !self.tallies.contains_key(&instance));
                part(report.unwrap_or(&tally.takings))
                    .saturating_sub(self.count.taken_before_joining(instance))
            };
            sum(tallies.iter().map(since_joining))
        };
        let in_root = earned.saturating_sub(taken(&|it| it.due(self.facts.root.epoch)));
        let Some(freeze) = self.facts.freeze else { return Some(in_root) };
        let paid = earned.saturating_add(freeze.presented);
        Some(in_root.max(paid.saturating_sub(taken(&|it| it.total))))
    }

    /// The most of the surplus that is pending.
    fn pending(&self, saved: &BTreeMap<u64, HubTally>) -> Amount {
        sum(self.pending.iter().map(|(instance, pending)| {
            let others = Vec::from_iter(saved.iter().filter(|it| it.0 != instance).map(|it| it.1));
            let backdated = |it: &HubTally| pending.backdated(&it.takings, self.facts.root.epoch);
            // No root follows a frozen one.
            let tally = self.tallies.get(instance).filter(|_| self.facts.freeze.is_none());
            let backdated = tally.map_or(Amount::ZERO, backdated);
            pending.open(&others).saturating_add(backdated)
        }))
    }

    /// Whether a later round may find more for a payment than this one has.
    fn may_grow(&self, tallies: &[(u64, &HubTally)], is_at_cap: bool) -> bool {
        let is_root_old = tallies.iter().any(|(_, it)| it.checked_epoch > self.facts.root.epoch);
        let awaits_handover = self.facts.awaits_predecessor && self.count.needs_handover();
        awaits_handover
            || self.facts.freeze.map_or(is_at_cap || is_root_old, |freeze| freeze.is_window_open)
    }
}

#[cfg(test)]
mod tests;
