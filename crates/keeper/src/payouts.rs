//! A provider's payouts and fees by day. The ledger keeps only totals, so the store notes their changes.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Amount, Height, HubId, PublicKey};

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
    /// The hot key's balance is from one of these blocks.
    pub heights: (Height, Height),
    pub key: PublicKey,
    pub balance: Amount,
    pub paid: BTreeMap<HubId, Amount>,
}

impl Payouts {
    /// Instances read at the same time, so a reading counts only if it is surely the later one.
    pub fn note(&mut self, day: Day, now: &Reading) {
        if let Some(last) = &self.last {
            let rise = |(hub, paid): (_, &Amount)| {
                paid.saturating_sub(last.paid.get(hub).copied().unwrap_or_default())
            };
            let payouts: Amount = now.paid.iter().map(rise).sum();
            let is_news = (now.key, now.balance, payouts) != (last.key, last.balance, Amount::ZERO);
            if now.heights.0 < last.heights.1 || !is_news {
                return;
            }
            let today = self.days.entry(day).or_default();
            today.payouts += payouts;
            if now.key == last.key {
                today.fees += last.balance.saturating_sub(now.balance);
            }
        }
        self.last = Some(now.clone());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
                &Reading { heights, key: PublicKey([key; 32]), balance: Amount(balance), paid },
            );
        }
        assert_eq!(payouts.days[&Day(0)], OnLedger { payouts: Amount(25), fees: Amount(3) });
    }
}
