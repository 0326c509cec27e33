//! A provider's payouts and fees by day. The ledger keeps only totals, so the store notes their changes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, Height, HubId, PublicKey,
    ledger::{Effect, Entry, Header, ProviderInfo},
};

use crate::sales::Day;

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Payouts {
    last: Option<Reading>,
    pub days: BTreeMap<Day, OnLedger>,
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
    pub balance: Amount,
    pub paid: BTreeMap<HubId, Amount>,
    /// What led to it, as far as the ledger remembers.
    #[borsh(skip)]
    pub movements: Vec<Movement>,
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
    pub fn of(entry: &Entry, block: &Header, us: &ProviderInfo, fee: Amount) -> Option<Self> {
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
            _ => {}
        }
        this.from_hot_key = if_ours(entry.sender, fee.saturating_add(sent));
        (this != nothing).then_some(this)
    }
}

impl Reading {
    fn paid_since(&self, last: &Self) -> Amount {
        let rise = |(hub, paid): (_, &Amount)| {
            paid.saturating_sub(last.paid.get(hub).copied().unwrap_or_default())
        };
        self.paid.iter().map(rise).sum()
    }

    /// Instances read at the same time, so a reading counts only if it is surely the later one.
    pub fn is_news_after(&self, last: &Self) -> bool {
        self.heights.0 >= last.heights.1
            && (self.key, self.balance, self.paid_since(last))
                != (last.key, last.balance, Amount::ZERO)
    }
}

impl Payouts {
    pub fn last(&self) -> Option<&Reading> {
        self.last.as_ref()
    }

    /// What no movement explains counts on `day`.
    pub fn note(&mut self, day: Day, now: &Reading) {
        if let Some(last) = &self.last {
            if !now.is_news_after(last) {
                return;
            }
            let since = now.movements.iter().filter(|it| it.height > last.heights.1);
            let gained: Amount = since.clone().map(|it| it.to_hot_key).sum();
            let mut left = OnLedger { payouts: now.paid_since(last), fees: Amount::ZERO };
            if now.key == last.key {
                left.fees = last.balance.saturating_add(gained).saturating_sub(now.balance);
            }
            let parts = since.map(|it| (it.day, it.payout, it.from_hot_key));
            for (day, payouts, fees) in parts.chain([(day, Amount::MAX, Amount::MAX)]) {
                let part =
                    OnLedger { payouts: payouts.min(left.payouts), fees: fees.min(left.fees) };
                if part != OnLedger::default() {
                    let sums = self.days.entry(day).or_default();
                    (sums.payouts, sums.fees) =
                        (sums.payouts + part.payouts, sums.fees + part.fees);
                    (left.payouts, left.fees) =
                        (left.payouts - part.payouts, left.fees - part.fees);
                }
            }
        }
        self.last = Some(Reading { movements: Vec::new(), ..now.clone() });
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
    #[ignore = "known bug: journal/bug-new-books-miss-forgotten-blocks.md"]
    fn a_top_up_in_a_forgotten_block_hides_no_fee() {
        let mut payouts = Payouts::default();
        for (height, balance) in [(1, 90), (999, 90 - 1 + 500)] {
            let (heights, key) = ((Height(height), Height(height)), PublicKey([0; 32]));
            let (balance, (paid, movements)) = (Amount(balance), Default::default());
            payouts.note(Day(0), &Reading { heights, key, balance, paid, movements });
        }
        assert_eq!(payouts.days.get(&Day(0)).map(|it| it.fees), Some(Amount(1)));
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
                },
            );
        }
        assert_eq!(payouts.days[&Day(0)], OnLedger { payouts: Amount(25), fees: Amount(3) });
    }
}
