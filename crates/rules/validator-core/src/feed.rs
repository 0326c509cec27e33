//! What a validator remembers of one hub's feed from the ledger.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::Arc,
};

use meterline_protocol::{
    AccountIndex, Amount, Epoch, Hash, Height, ProviderId, PublicKey,
    feed::{Cursor, Event, KEPT_ROOT_IDS, Page},
};

#[derive(Default)]
pub(crate) struct Feed {
    pub cursor: Cursor,
    /// Each account's signer, by index. Checks that are under way share it.
    pub signers: Arc<Vec<PublicKey>>,
    /// Each provider's current hot key, by id.
    pub provider_keys: Vec<PublicKey>,
    /// The epoch of the hub's newest root.
    pub newest: Epoch,
    pub frozen: bool,
    /// The pairs that have had a receipt reserved since the freeze.
    pub reserved: BTreeSet<(ProviderId, AccountIndex)>,
    /// The ids of the newest roots, ending with that of `newest`.
    root_ids: VecDeque<Hash>,
    /// All deposits so far.
    deposited: u128,
    /// The events after block `forgotten`, which a future root may or may not have seen.
    recent: VecDeque<(Height, Change)>,
    forgotten: Option<Height>,
}

#[derive(Clone, Copy)]
enum Change {
    ProviderRegistered,
    AccountOpened,
    Funds(AccountIndex, Movement),
}

/// An event that changes an account's leaf.
#[derive(Clone, Copy)]
pub(crate) enum Movement {
    Deposit(Amount),
    WithdrawalRequest(Amount),
}

/// What the ledger says about a hub at the end of the block that a root has `seen`.
pub(crate) struct LedgerFacts {
    pub accounts: u32,
    pub providers: u32,
    pub deposited: u128,
    /// The movements after the previous root's `seen`, in the ledger's order.
    pub movements: Vec<(AccountIndex, Movement)>,
}

impl Feed {
    /// Applies a page if it starts at the cursor, so that each event counts once.
    pub fn follow(&mut self, page: &Page) {
        if page.from != self.cursor {
            return;
        }
        let mut block = page.from.height;
        for event in &page.events {
            match *event {
                Event::Block { height } => block = height,
                _ => self.apply(block, event),
            }
        }
        self.cursor = page.to;
    }

    fn apply(&mut self, block: Height, event: &Event) {
        match *event {
            Event::ProviderRegistered { key, .. } => {
                self.provider_keys.push(key);
                self.remember(block, Change::ProviderRegistered);
            }
            Event::ProviderKeyReplaced { provider, key } => {
                self.provider_keys[provider.0 as usize] = key;
            }
            Event::AccountOpened { account, signer, deposit, .. } => {
                Arc::make_mut(&mut self.signers).push(signer);
                self.remember(block, Change::AccountOpened);
                self.deposit(block, account, deposit);
            }
            Event::Deposited { account, amount } => self.deposit(block, account, amount),
            Event::WithdrawalRequested { account, amount } => {
                self.remember(block, Change::Funds(account, Movement::WithdrawalRequest(amount)));
            }
            Event::RootPosted { epoch, id } => {
                // The ledger has dropped the roots between, if we were very far behind.
                if epoch != self.newest.next() {
                    self.root_ids.clear();
                }
                self.newest = epoch;
                self.root_ids.push_back(id);
                if self.root_ids.len() > KEPT_ROOT_IDS as usize {
                    self.root_ids.pop_front();
                }
            }
            Event::Frozen => {
                self.frozen = true;
                self.forget_through(Height(u64::MAX));
            }
            Event::Reserved { account, provider } => {
                self.reserved.insert((provider, account));
            }
            // The hub alone enforces allowances, and closing changes no leaf.
            _ => {}
        }
    }

    fn deposit(&mut self, block: Height, account: AccountIndex, amount: Amount) {
        self.deposited += u128::from(amount.0);
        self.remember(block, Change::Funds(account, Movement::Deposit(amount)));
    }

    fn remember(&mut self, block: Height, change: Change) {
        if Some(block) > self.forgotten {
            self.recent.push_back((block, change));
        }
    }

    /// Drops the events up to the `seen` of a root on the ledger, whose leaves account for them.
    pub fn forget_through(&mut self, seen: Height) {
        if Some(seen) <= self.forgotten {
            return;
        }
        self.forgotten = Some(seen);
        let stale = self.recent.partition_point(|(block, _)| *block <= seen);
        self.recent.drain(..stale);
        self.recent.shrink_to(2 * self.recent.len());
    }

    /// Whether the events after block `seen` are all still known. `None` asks for all events.
    pub fn remembers_after(&self, seen: Option<Height>) -> bool {
        self.forgotten <= seen
    }

    /// Whether the whole of this block has been read.
    pub fn has_read(&self, block: Height) -> bool {
        block < self.cursor.height
    }

    /// The id of the hub's root of that epoch, if it has landed and is still remembered.
    pub fn root_id(&self, epoch: Epoch) -> Option<Hash> {
        let age = self.newest.0.checked_sub(epoch.0)?;
        self.root_ids.iter().rev().nth(age as usize).copied()
    }

    /// The facts at the end of block `seen`, for a root whose predecessor had seen `previous`.
    pub fn facts(&self, previous: Option<Height>, seen: Height) -> LedgerFacts {
        let mut facts = LedgerFacts {
            accounts: self.signers.len() as u32,
            providers: self.provider_keys.len() as u32,
            deposited: self.deposited,
            movements: Vec::new(),
        };
        for &(block, change) in &self.recent {
            if block > seen {
                facts.undo(change);
            } else if let Change::Funds(account, movement) = change
                && Some(block) > previous
            {
                facts.movements.push((account, movement));
            }
        }
        facts
    }
}

impl LedgerFacts {
    fn undo(&mut self, change: Change) {
        match change {
            Change::ProviderRegistered => self.providers -= 1,
            Change::AccountOpened => self.accounts -= 1,
            Change::Funds(_, Movement::Deposit(amount)) => self.deposited -= u128::from(amount.0),
            Change::Funds(_, Movement::WithdrawalRequest(_)) => {}
        }
    }
}
