//! What budgets count, and the entries that change it. Replaying the entries gives the same books.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, Amount, ProviderId};

use crate::{SentCall, SentCalls, Units, units};

/// Each day has its own sum, so a clock that is wrong for a while neither renews nor blocks one.
const DAYS_KEPT: usize = 8;

/// Days since 1970, in UTC.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Day(pub u64);

impl Day {
    pub fn at(unix_ms: u64) -> Self {
        Self(unix_ms / 86_400_000)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Budget {
    pub total: Amount,
    pub daily: Amount,
}

impl Budget {
    pub const UNLIMITED: Self = Self { total: Amount::MAX, daily: Amount::MAX };

    /// The name, the size and the used part of whichever limit has less left.
    pub(crate) fn tightest(&self, in_all: Amount, today: Amount) -> (&'static str, Units, Units) {
        let total = ("total budget", units(self.total), units(in_all));
        let daily = ("daily budget", units(self.daily), units(today));
        if daily.1 - daily.2 < total.1 - total.2 { daily } else { total }
    }
}

/// One of those who share a wallet, with the most that its calls may be charged.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Spender {
    pub name: String,
    pub budget: Budget,
}

/// A sum, in all and for recent days.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Tally {
    pub total: Amount,
    days: BTreeMap<Day, Amount>,
}

impl Tally {
    pub fn on(&self, day: Day) -> Amount {
        self.days.get(&day).copied().unwrap_or_default()
    }

    fn change(&mut self, day: Day, change: impl Fn(Amount) -> Amount) {
        self.total = change(self.total);
        self.days.insert(day, change(self.on(day)));
        if self.days.len() > DAYS_KEPT {
            let farthest = self.days.keys().copied().max_by_key(|it| it.0.abs_diff(day.0));
            self.days.retain(|it, _| Some(*it) != farthest);
        }
    }
}

/// All that a voucher names, besides its total.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct PairId {
    pub ledger: [u8; 8],
    pub account: AccountId,
    pub provider: ProviderId,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed {
    /// The highest total that has been counted. To sign it again is free.
    pub total: Amount,
    /// How much of that total these books have counted. The rest is other wallets'.
    pub amount: Amount,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Books {
    /// The number of the newest call.
    pub calls: u64,
    /// The most that the wallet can have cost. A refused voucher counts: it stays spendable.
    pub signed: Tally,
    pub pairs: BTreeMap<PairId, Signed>,
    /// The most that each spender's calls can have been charged: a call's limit, until its charge is
    /// known. Vouchers would not do, since one pays for many calls and leaves credit to others.
    pub spenders: BTreeMap<String, Tally>,
    pub sent: SentCalls,
    /// By origin: the call that got a false bill, and what was wrong with it.
    pub false_bills: BTreeMap<String, (u64, String)>,
    /// The first on which a payment was taken.
    pub ledger: Option<[u8; 8]>,
    /// It tells these books' vouchers from other wallets'. All copies of the books must share it.
    pub mark: [u8; 32],
    /// Whether a provider has shown a voucher with that mark, which these books do not have.
    pub is_outdated: bool,
}

/// `call` is the call's number in the books.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Entry {
    /// `request` is the method and the URL, without the query.
    Opened {
        call: u64,
        unix_ms: u64,
        spender: String,
        provider: ProviderId,
        request: String,
    },
    /// The call's limit has risen by `amount`. All of a call counts on the day that it began.
    Held {
        call: u64,
        spender: String,
        day: Day,
        amount: Amount,
    },
    /// The pair's total may rise by `amount`, to `total`.
    Signed {
        call: u64,
        pair: PairId,
        day: Day,
        amount: Amount,
        total: Amount,
    },
    /// `released` is the part of the call's limit that is known not to be charged.
    Ended {
        call: u64,
        spender: String,
        day: Day,
        released: Amount,
        is_known: bool,
    },
    /// An order of the call is about to leave, or what is kept for its retry has changed.
    Sent {
        call: u64,
        sent: Box<SentCall>,
    },
    /// The provider has said that it has no answer to the call.
    Gone {
        call: u64,
    },
    FalseBill {
        call: u64,
        origin: String,
        fault: String,
    },
    /// The owner lets the wallet pay again where that call got a false bill.
    Forgiven {
        call: u64,
    },
    PaidOn {
        ledger: [u8; 8],
    },
    Outdated,
}

impl Entry {
    /// Whether money could be lost if this were, after the next order has left.
    pub fn must_be_saved(&self) -> bool {
        !matches!(self, Self::Opened { .. } | Self::Ended { .. } | Self::Gone { .. })
    }
}

impl Books {
    pub fn apply(&mut self, entry: &Entry) {
        match entry {
            Entry::Opened { call, .. } => self.calls = *call,
            Entry::Held { call, spender, day, amount } => {
                self.sent.hold(*call, *amount);
                let used = self.spenders.entry(spender.clone()).or_default();
                used.change(*day, |sum| sum.saturating_add(*amount));
            }
            Entry::Signed { pair, day, amount, total, .. } => {
                self.signed.change(*day, |sum| sum.saturating_add(*amount));
                let pair = self.pairs.entry(*pair).or_default();
                *pair = Signed { total: *total, amount: pair.amount.saturating_add(*amount) };
            }
            Entry::Ended { call, spender, day, released, is_known } => {
                self.sent.end(*call, *released, *is_known);
                if let Some(used) = self.spenders.get_mut(spender) {
                    used.change(*day, |sum| sum.saturating_sub(*released));
                }
            }
            Entry::Sent { call, sent } => self.sent.put(*call, sent),
            Entry::Gone { call } => self.sent.remove(*call),
            Entry::FalseBill { call, origin, fault } => {
                self.false_bills.entry(origin.clone()).or_insert_with(|| (*call, fault.clone()));
            }
            Entry::Forgiven { call } => self.false_bills.retain(|_, it| it.0 != *call),
            Entry::PaidOn { ledger } => self.ledger = Some(*ledger),
            Entry::Outdated => self.is_outdated = true,
        }
    }
}
