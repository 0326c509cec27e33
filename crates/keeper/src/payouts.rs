//! A provider's payouts and fees by day. The ledger keeps only totals, so the store notes their changes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, Height, HubId, PublicKey,
    ledger::{Effect, Entry, Header, ProviderInfo, Terms},
};

use crate::sales::Day;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payouts {
    last: Option<Reading>,
    pub days: BTreeMap<Day, OnLedger>,
    /// The last day on which all was as in `last`, or an earlier one.
    read_on: Day,
    pub gaps: Vec<Gap>,
}

/// The record of release 0.2.0. It is left as it is, since that release may share the store.
pub(crate) type EarlierPayouts = (Option<Reading>, BTreeMap<Day, OnLedger>);

impl From<EarlierPayouts> for Payouts {
    fn from((last, days): EarlierPayouts) -> Self {
        let read_on = days.keys().next_back().copied().unwrap_or_default();
        Self { last, days, read_on, gaps: Vec::new() }
    }
}

/// What changed between two readings, and is in none of the blocks that could be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Gap {
    pub first: Day,
    pub last: Day,
    pub sums: OnLedger,
    /// Whether the fees may be higher, as by a top-up in a forgotten block.
    pub may_hide_fees: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OnLedger {
    pub payouts: Amount,
    /// All that has left the hot key.
    pub fees: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Reading {
    /// It was read between these blocks, and the hot key's balance is from the second.
    pub heights: (Height, Height),
    pub key: PublicKey,
    /// If the key is also the payee, this includes what the float holds and has refunded, since no
    /// entry says how a payout was divided between the two.
    pub balance: Amount,
    pub paid: BTreeMap<HubId, Amount>,
    /// What led to it, as far as the ledger remembers.
    #[borsh(skip)]
    pub movements: Vec<Movement>,
    /// Whether the movements may lack fees that no balance shows.
    #[borsh(skip)]
    pub lacks_blocks: bool,
}

/// What one transaction did to a provider's money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Movement {
    pub height: Height,
    pub day: Day,
    pub payout: Amount,
    pub to_hot_key: Amount,
    pub from_hot_key: Amount,
}

impl Movement {
    fn of(entry: &Entry, block: &Header, us: &ProviderInfo, terms: &Terms) -> Option<Self> {
        let nothing = Self { height: block.height, day: Day::of(block.unix_ms), ..Self::default() };
        let (mut this, mut sent) = (nothing, Amount::ZERO);
        let if_ours = |key, amount| if key == us.key { amount } else { Amount::ZERO };
        match entry.outcome {
            Ok(Effect::Transferred { to, amount }) => {
                (this.to_hot_key, sent) = (if_ours(to, amount), amount);
            }
            Ok(
                Effect::Claimed { provider, paid, .. } | Effect::Presented { provider, paid, .. },
            ) if provider == us.id => {
                (this.payout, this.to_hot_key) = (paid, if_ours(us.payee, paid));
            }
            Ok(Effect::FloatFunded { provider, amount }) => {
                let to_us = if provider == us.id { amount } else { Amount::ZERO };
                (this.to_hot_key, sent) = (if_ours(us.payee, to_us), amount);
            }
            // The credit pays its own fee.
            Ok(Effect::Repaid { to, amount, .. }) => {
                this.to_hot_key = if_ours(to, amount);
                return (this != nothing).then_some(this);
            }
            Ok(Effect::ProviderKeyReplaced { .. }) => sent = terms.registration_fee,
            _ => {}
        }
        this.from_hot_key = if_ours(entry.sender, terms.fee.saturating_add(sent));
        (this != nothing).then_some(this)
    }
}

/// Follows the hot key back through the ledger's entries, to the last reading. No two balances span a
/// change of the key, so then only the entries show what has left it.
pub struct Trail {
    /// It has the key that was hot at the entry to be read next.
    us: ProviderInfo,
    last_key: PublicKey,
    has_new_key: bool,
    replacements: usize,
    /// Whether a hot key has sent a transaction whose entry need not show all that it cost.
    has_unknown_cost: bool,
}

impl Trail {
    pub fn new(us: &ProviderInfo, last_key: PublicKey) -> Self {
        let (us, has_new_key) = (us.clone(), us.key != last_key);
        Self { us, last_key, has_new_key, replacements: 0, has_unknown_cost: false }
    }

    /// The newest entry comes first.
    pub fn read(&mut self, entry: &Entry, block: &Header, terms: &Terms) -> Option<Movement> {
        if entry.outcome == Ok(Effect::ProviderKeyReplaced { provider: self.us.id }) {
            (self.us.key, self.replacements) = (self.last_key, self.replacements + 1);
        }
        let shows_its_cost = matches!(
            entry.outcome,
            Err(_)
                | Ok(Effect::Transferred { .. }
                    | Effect::Claimed { .. }
                    | Effect::Presented { .. }
                    | Effect::Frozen { .. }
                    | Effect::StoreNamed { .. }
                    | Effect::FloatSet { .. }
                    | Effect::FloatFunded { .. }
                    | Effect::CeilingSet { .. }
                    | Effect::LockSet { .. }
                    | Effect::Repaid { .. }
                    | Effect::ProviderKeyReplaced { .. })
        );
        self.has_unknown_cost |= entry.sender == self.us.key && !shows_its_cost;
        Movement::of(entry, block, &self.us, terms)
    }

    /// No entry names a key that was hot only between two replacements.
    pub fn may_hide_fees(&self) -> bool {
        self.has_new_key && (self.replacements != 1 || self.has_unknown_cost)
    }
}

impl Reading {
    pub fn paid_since(&self, last: &Self) -> Amount {
        let rise = |(hub, paid): (_, &Amount)| {
            paid.saturating_sub(last.paid.get(hub).copied().unwrap_or_default())
        };
        self.paid.iter().map(rise).sum()
    }
}

impl Payouts {
    pub fn last(&self) -> Option<&Reading> {
        self.last.as_ref()
    }

    /// `now` was read on `today`. What none of its movements explains becomes a gap.
    /// Instances read at the same time, so a reading counts only if it is surely the later one.
    pub fn note(&mut self, today: Day, now: &Reading) {
        if self.last.as_ref().is_some_and(|last| now.heights.0 < last.heights.1) {
            return;
        }
        let first = std::mem::replace(&mut self.read_on, today).min(today);
        if let Some(last) = &self.last {
            let since = now.movements.iter().filter(|it| it.height > last.heights.1);
            let had = last.balance.saturating_add(since.clone().map(|it| it.to_hot_key).sum());
            let spent: Amount = since.clone().map(|it| it.from_hot_key).sum();
            let mut left = OnLedger { payouts: now.paid_since(last), fees: Amount::ZERO };
            if now.key == last.key {
                left.fees = had.saturating_sub(now.balance);
            }
            if now.key != last.key || now.lacks_blocks {
                left.fees = left.fees.max(spent);
            }
            for it in since {
                let (payouts, fees) = (it.payout.min(left.payouts), it.from_hot_key.min(left.fees));
                if (payouts, fees) != Default::default() {
                    let sums = self.days.entry(it.day).or_default();
                    (sums.payouts, sums.fees) = (sums.payouts + payouts, sums.fees + fees);
                    (left.payouts, left.fees) = (left.payouts - payouts, left.fees - fees);
                }
            }
            // Even a balance that adds up shows nothing of fees that a top-up has made good.
            if left != OnLedger::default() || now.lacks_blocks {
                self.add(Gap { first, last: today, sums: left, may_hide_fees: now.lacks_blocks });
            }
        }
        self.last = Some(Reading { movements: Vec::new(), lacks_blocks: false, ..now.clone() });
    }

    /// Those of the same days are merged, so each day adds at most two.
    fn add(&mut self, mut gap: Gap) {
        if let Some(same) = self.gaps.pop_if(|it| (it.first, it.last) == (gap.first, gap.last)) {
            gap.sums.payouts += same.sums.payouts;
            gap.sums.fees += same.sums.fees;
            gap.may_hide_fees |= same.may_hide_fees;
        }
        self.gaps.push(gap);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_counts_on_its_blocks_day_and_a_top_up_hides_no_fee() {
        let reading = |height, balance, paid, movements| Reading {
            heights: (Height(height), Height(height)),
            key: PublicKey([0; 32]),
            balance: Amount(balance),
            paid: [(HubId(0), Amount(paid))].into(),
            movements,
            lacks_blocks: false,
        };
        let at =
            |height, day| Movement { height: Height(height), day: Day(day), ..Movement::default() };
        let movements = vec![
            Movement { to_hot_key: Amount(90), ..at(1, 0) },
            Movement { payout: Amount(20), from_hot_key: Amount(1), ..at(2, 1) },
            Movement { to_hot_key: Amount(500), ..at(3, 2) },
        ];
        let mut payouts = Payouts::default();
        payouts.note(Day(0), &reading(1, 90, 0, Vec::new()));
        payouts.note(Day(3), &reading(4, 589, 20, movements));
        let claim = OnLedger { payouts: Amount(20), fees: Amount(1) };
        assert_eq!(payouts.days, [(Day(1), claim)].into());
    }

    #[test]
    fn what_lies_in_forgotten_blocks_gets_no_day_and_its_fees_are_unknown() {
        let mut payouts = Payouts::default();
        for (day, balance, paid) in [(1, 90, 0), (2, 90, 0), (5, 90 - 1 + 500, 20)] {
            let (heights, key) = ((Height(day), Height(day)), PublicKey([0; 32]));
            let (balance, paid) = (Amount(balance), [(HubId(0), Amount(paid))].into());
            let (movements, lacks_blocks) = (Vec::new(), day == 5);
            let reading = Reading { heights, key, balance, paid, movements, lacks_blocks };
            payouts.note(Day(day as u32), &reading);
        }
        let sums = OnLedger { payouts: Amount(20), fees: Amount::ZERO };
        assert_eq!(payouts.gaps, [Gap { first: Day(2), last: Day(5), sums, may_hide_fees: true }]);
        assert_eq!(payouts.days, [].into());
    }

    #[test]
    fn no_top_up_in_a_forgotten_block_makes_the_fees_pass_for_known() {
        for top_up in [0, 1, 500] {
            let mut payouts = Payouts::default();
            for (height, balance) in [(1, 90), (999, 90 - 1 + top_up)] {
                let (heights, key) = ((Height(height), Height(height)), PublicKey([0; 32]));
                let (balance, (paid, movements)) = (Amount(balance), Default::default());
                payouts.note(
                    Day(0),
                    &Reading { heights, key, balance, paid, movements, lacks_blocks: true },
                );
            }
            let sums = OnLedger { payouts: Amount::ZERO, fees: Amount((top_up == 0).into()) };
            assert_eq!(
                payouts.gaps,
                [Gap { first: Day(0), last: Day(0), sums, may_hide_fees: true }]
            );
        }
    }

    #[test]
    fn across_a_new_key_each_key_counts_while_it_is_hot_or_the_fees_are_unknown() {
        fn zeroed<T: BorshDeserialize>() -> T {
            T::deserialize(&mut &[0; 1024][..]).unwrap()
        }
        let [old, new, payee] = [1, 2, 3].map(|it| PublicKey([it; 32]));
        let us = ProviderInfo { key: new, payee, ..zeroed() };
        let terms = Terms { fee: Amount(1), registration_fee: Amount(1000), ..zeroed() };
        let send = |amount| Effect::Transferred { to: payee, amount: Amount(amount) };
        let replace = || Effect::ProviderKeyReplaced { provider: us.id };
        let [early, late] = [[(old, send(10)), (new, send(7))], [(old, send(7)), (new, send(100))]];
        for (between, fees, is_unknown) in [
            (vec![(payee, replace())], 112, false),
            (vec![(old, replace())], 1113, false),
            (vec![(payee, replace()), (payee, replace())], 112, true),
            (vec![(payee, replace()), (new, Effect::ValidatorRegistered)], 113, true),
        ] {
            let (mut trail, block) =
                (Trail::new(&us, old), Header { height: Height(2), ..zeroed() });
            let entries = [&early[..], &between, &late].concat().into_iter().rev();
            let movements = Vec::from_iter(entries.filter_map(|(sender, effect)| {
                trail.read(&Entry { id: zeroed(), sender, outcome: Ok(effect) }, &block, &terms)
            }));
            let (heights, lacks_blocks) = ((Height(2), Height(2)), trail.may_hide_fees());
            let mut payouts = Payouts::default();
            payouts.note(Day(0), &Reading { key: old, ..zeroed() });
            payouts
                .note(Day(0), &Reading { heights, key: new, movements, lacks_blocks, ..zeroed() });
            assert_eq!(payouts.days[&Day(0)].fees, Amount(fees), "{between:?}");
            assert_eq!(payouts.gaps.iter().any(|it| it.may_hide_fees), is_unknown, "{between:?}");
        }
    }

    #[test]
    fn neither_a_stale_reading_nor_a_top_up_nor_a_new_key_counts_as_a_fee() {
        let mut payouts = Payouts::default();
        for (height, key, balance, paid) in [
            (1, 0, 90, 5),
            (3, 0, 89, 25),
            (2, 0, 90, 5),
            (3, 0, 89, 25),
            (4, 0, 500, 25),
            (5, 1, 50, 25),
            (6, 1, 48, 30),
        ] {
            let (heights, paid) =
                ((Height(height), Height(height)), [(HubId(0), Amount(paid))].into());
            payouts.note(
                Day(0),
                &Reading {
                    heights,
                    key: PublicKey([key; 32]),
                    balance: Amount(balance),
                    paid,
                    movements: Vec::new(),
                    lacks_blocks: false,
                },
            );
        }
        let sums = OnLedger { payouts: Amount(25), fees: Amount(3) };
        assert_eq!(payouts.gaps, [Gap { first: Day(0), last: Day(0), sums, may_hide_fees: false }]);
    }
}
