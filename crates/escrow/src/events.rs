//! What the ledger's events do to the hub.

use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount,
    feed::{Event, Page},
};

use crate::{Account, AccountKeys, Escrow};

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
            Event::ProviderRegistered { provider, key } => {
                assert_eq!(provider.0, self.providers.len(), "the ledger skipped a provider");
                self.providers.push(key);
            }
            Event::AccountOpened { account, owner, signer, deposit } => {
                assert_eq!(account.0, self.accounts.len(), "the ledger skipped an account");
                self.accounts
                    .push(Account { keys: AccountKeys { owner, signer }, ..Account::default() });
                self.deposit(account, deposit);
            }
            Event::Deposited { account, amount } => self.deposit(account, amount),
            Event::WithdrawalRequested { account, amount } => {
                self.fund(account, |leaf| leaf.released += amount.min(leaf.available()));
            }
            // A root that we did not make means that another history holds our key, or that we
            // have lost ours. Either way, our receipts would be worthless.
            Event::RootPosted { epoch, id } => {
                self.head.frozen |= !self.head.epochs.note_posted(epoch, id)
            }
            Event::RootFinal { epoch } => self.head.epochs.claimable = epoch,
            Event::Frozen => self.head.frozen = true,
        }
    }

    fn deposit(&mut self, account: AccountIndex, amount: Amount) {
        self.head.deposited += amount;
        self.fund(account, |leaf| leaf.deposited += amount);
    }

    fn fund(&mut self, index: AccountIndex, change: impl FnOnce(&mut AccountLeaf)) {
        let tracked = &mut self.accounts.change(index.0).leaf;
        let mut leaf = tracked.now();
        change(&mut leaf);
        tracked.set(leaf, index, self.head.epochs.open, &mut self.changed_accounts);
        self.head.record([leaf.deposited.0, leaf.released.0]);
    }
}
