//! What the ledger's events do to the hub.

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount,
    feed::{Event, Page},
    hub::ForeignRoot,
    ledger::Closed,
};

use crate::{Account, Escrow, Guarded, Provider, checksum::Checksummed, format8};

impl Escrow {
    /// Applies a page only if it starts at the cursor, so each event counts once, whoever leads.
    pub(crate) fn follow(&mut self, page: &Page) {
        if page.from != self.head.cursor {
            return;
        }
        page.events.iter().for_each(|event| self.observe(event));
        self.head.cursor = page.to;
        self.head.record([page.to.height.0, self.head.deposited.0]);
    }

    fn observe(&mut self, event: &Event) {
        match *event {
            Event::Block { .. } | Event::Reserved { .. } => {}
            Event::ProviderRegistered { provider, key } => {
                assert_eq!(provider.0, self.providers.len(), "the ledger skipped a provider");
                let (key, floor) = (Guarded::new(key.0), self.voids.newcomers_floor());
                self.providers.push(Provider { key, floor, ..Provider::default() });
            }
            Event::ProviderKeyReplaced { provider, key } => {
                self.providers.change(provider.0).key = Guarded::new(key.0);
            }
            Event::AccountOpened { account, owner, signer, deposit, pairs } => {
                assert_eq!(account.0, self.accounts.len(), "the ledger skipped an account");
                let row = self.accounts.push(Account::default());
                row.keys = Guarded::new([owner.0, signer.0]);
                row.allow(pairs);
                self.deposit(account, deposit);
            }
            Event::Deposited { account, amount } => self.deposit(account, amount),
            Event::PairsBought { account, pairs } => {
                self.accounts.change(account.0).allow(pairs);
            }
            Event::WithdrawalRequested { account, amount } => self.release(account, amount),
            Event::RootPosted { epoch, id } => {
                // A root that we did not make means that someone else holds our key, or that we
                // were restored from a backup. Either way, no root would honour our receipts.
                if !self.head.epochs.note_posted(epoch, id) {
                    self.head.foreign_root.get_or_insert(ForeignRoot { epoch });
                }
            }
            Event::Closed { successor } => self.head.closed = Some(Closed { successor }),
            Event::Frozen => self.head.frozen = true,
        }
    }

    fn deposit(&mut self, account: AccountIndex, amount: Amount) {
        self.head.deposited += amount;
        self.fund(account, |leaf| leaf.deposited += amount);
    }

    fn release(&mut self, index: AccountIndex, asked: Amount) {
        let account = self.accounts.change(index.0);
        let leaf = account.verified().leaf.now();
        let released = leaf.released + asked.min(leaf.available());
        if account.releases.get().requests != format8::UNCOUNTED {
            account.releases.change(|releases| releases.note(asked, leaf.released, released));
        }
        self.fund(index, |leaf| leaf.released = released);
    }

    fn fund(&mut self, index: AccountIndex, change: impl FnOnce(&mut AccountLeaf)) {
        let account = self.accounts.change(index.0);
        let mut leaf = account.verified().leaf.now();
        change(&mut leaf);
        account.leaf.set(leaf, index, self.head.epochs.open, &mut self.changed_accounts);
        account.checksum = account.computed();
        self.head.record([leaf.deposited.0, leaf.released.0]);
    }
}

impl Account {
    fn allow(&mut self, more_pairs: u32) {
        self.allowance = self.verified().allowance + more_pairs;
        self.checksum = self.computed();
    }
}
