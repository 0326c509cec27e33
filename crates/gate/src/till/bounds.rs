//! The bounds on one hub's open attempts. Hubs share none of them, so one that is down or hostile
//! takes nothing from the payers of another.

use foldhash::HashMap;
use meterline_protocol::AccountIndex;
use tokio::sync::OwnedSemaphorePermit;

/// The most undecided payments at one hub.
pub const MAX_PER_HUB: usize = 32_768;
/// The most that one account may have, while the hub is less than half full.
pub const MAX_PER_ACCOUNT: usize = 2048;
/// The other half is kept for each account's first few. So it takes over 2,000 accounts to fill a
/// hub, and each of them costs a fee on the ledger.
pub const RESERVED_PER_ACCOUNT: usize = 8;

/// A call's own place for one undecided payment, beyond these bounds. Payers can fill the bounds at
/// will, so a call that they kept from paying could fairly be neither charged nor free.
pub type SparePlace = OwnedSemaphorePermit;

#[derive(Default)]
pub struct HubBounds {
    undecided: usize,
    by_account: HashMap<AccountIndex, usize>,
}

impl HubBounds {
    pub fn undecided(&self) -> usize {
        self.undecided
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
}
