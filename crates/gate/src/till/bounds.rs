//! The bounds on one hub's open attempts. Hubs share none of them, so one that is down or hostile
//! takes nothing from the payers of another.

use std::{cmp::Reverse, collections::BTreeMap};

use foldhash::HashMap;
use meterline_protocol::AccountIndex;

use super::book::Key;

/// The most undecided payments at one hub.
pub const MAX_PER_HUB: usize = 32_768;
/// The most that one account may have, while the hub is less than half full.
pub const MAX_PER_ACCOUNT: usize = 2048;
/// The other half is kept for each account's first few. So it takes over 2,000 accounts to fill a
/// hub, and each of them costs a fee on the ledger.
pub const RESERVED_PER_ACCOUNT: usize = 8;
/// The most attempts in doubt at one hub, which can make them at will.
pub const MAX_DOUBTS: usize = 512;

#[derive(Default)]
pub struct HubBounds {
    undecided: usize,
    by_account: HashMap<AccountIndex, usize>,
    /// The attempts in doubt, by their numbers, which rise with time.
    doubts: BTreeMap<u64, Key>,
}

impl HubBounds {
    pub fn undecided(&self) -> usize {
        self.undecided
    }

    pub fn doubts(&self) -> usize {
        self.doubts.len()
    }

    pub fn is_full(&self) -> bool {
        self.undecided >= MAX_PER_HUB
    }

    pub fn has_room_for(&self, account: AccountIndex) -> bool {
        let held = self.by_account.get(&account).copied().unwrap_or(0);
        if held < RESERVED_PER_ACCOUNT {
            !self.is_full()
        } else {
            held < MAX_PER_ACCOUNT && self.undecided < MAX_PER_HUB / 2
        }
    }

    pub fn add(&mut self, account: AccountIndex) {
        self.undecided += 1;
        *self.by_account.entry(account).or_default() += 1;
    }

    pub fn remove(&mut self, account: AccountIndex) {
        self.undecided -= 1;
        let held = self.by_account.get_mut(&account).expect("it was added");
        *held -= 1;
        if *held == 0 {
            self.by_account.remove(&account);
        }
    }

    pub fn next_doubt(&self) -> u64 {
        self.doubts.last_key_value().map_or(0, |(newest, _)| newest + 1)
    }

    pub fn add_doubt(&mut self, number: u64, attempt: Key) {
        self.doubts.insert(number, attempt);
    }

    pub fn remove_doubt(&mut self, number: u64) {
        self.doubts.remove(&number);
    }

    /// The doubts that must give way: the oldest ones of the account that has the most.
    pub fn surplus_doubts(&self) -> Vec<Key> {
        let surplus = self.doubts.len().saturating_sub(MAX_DOUBTS);
        if surplus == 0 {
            return Vec::new();
        }
        let mut counts = HashMap::<_, usize>::default();
        for (account, ..) in self.doubts.values() {
            *counts.entry(account).or_default() += 1;
        }
        let mut doubts = Vec::from_iter(self.doubts.values().copied());
        doubts.sort_by_key(|(account, ..)| Reverse(counts[account]));
        doubts.truncate(surplus);
        doubts
    }
}
