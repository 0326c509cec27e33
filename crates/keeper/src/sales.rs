//! A gateway's record of what it sold: by day, route, model and payer.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashMap;
use meterline_host::{Os, System};
pub use meterline_orders::Item;
use meterline_orders::Sale;
use meterline_protocol::{AccountId, Amount, HubId};

const DAY_MS: u64 = 24 * 3600 * 1000;

/// A day in UTC, counted from 1 January 1970.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Day(pub u32);

impl Day {
    pub fn today() -> Self {
        Self::of(Os.unix_ms())
    }

    pub fn of(unix_ms: u64) -> Self {
        Self((unix_ms / DAY_MS) as u32)
    }
}

/// The sales of one item to one payer, or a change to them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Totals {
    /// What was charged, in units. Only a change can be negative.
    pub charged: i64,
    /// How many calls stand charged.
    pub calls: i32,
    /// What calls cost beyond the payer's funds and credit, and was never charged.
    pub written_off: u64,
}

impl From<&Sale> for Totals {
    fn from(sale: &Sale) -> Self {
        Self { charged: sale.charged, calls: sale.calls, written_off: sale.written_off.0 }
    }
}

impl Totals {
    pub fn add(&mut self, other: Self) {
        self.charged = self.charged.saturating_add(other.charged);
        self.calls = self.calls.saturating_add(other.calls);
        self.written_off = self.written_off.saturating_add(other.written_off);
    }
}

/// One day's business. What was received, less what was charged, is that day's change in credit.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Sales {
    /// The payments that became credit, at each hub.
    pub received: BTreeMap<HubId, Amount>,
    pub sold: BTreeMap<Item, HashMap<AccountId, Totals>>,
}

impl Sales {
    pub(crate) fn receive(&mut self, hub: HubId, amount: Amount) {
        *self.received.entry(hub).or_default() += amount;
    }

    pub(crate) fn sell(&mut self, item: Item, to: impl IntoIterator<Item = (AccountId, Totals)>) {
        let payers = self.sold.entry(item).or_default();
        for (account, totals) in to {
            payers.entry(account).or_default().add(totals);
        }
    }

    pub(crate) fn merge(&mut self, other: Self) {
        for (hub, amount) in other.received {
            self.receive(hub, amount);
        }
        for (item, payers) in other.sold {
            self.sell(item, payers);
        }
    }
}

/// All of a store's money, as of one commit.
#[derive(Default)]
pub struct Trading {
    pub days: BTreeMap<Day, Sales>,
    /// The sum of all payers' balances.
    pub credit: Amount,
    /// All that was taken at each hub, with bare vouchers.
    pub taken: BTreeMap<HubId, Amount>,
}
