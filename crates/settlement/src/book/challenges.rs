//! Grounds for a freeze that take one transaction: silence, and lies that prove themselves.
//!
//! None can be met by a hub that is honest and up (R15). A lie counts even in a final root.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Epoch, Height, HubId,
    ledger::{BadRow, Cause, Failure, Outcome},
};

use super::Book;
use crate::check::{Charge, Shown, Side};

/// What the ledger has told a hub about one account, and so what its leaf must show.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Told {
    pub deposited: Amount,
    /// The sum of its withdrawal requests, as far as that fits.
    requested: Amount,
    /// A hub releases less than was asked only if that uses up the deposit. If it ever did,
    /// `spent + released` is at least this: the deposit then, and each request since.
    floor: Amount,
}

impl Told {
    pub fn request(&mut self, amount: Amount) {
        let raised = |total: Amount| total.checked_add(amount).unwrap_or(Amount::MAX);
        let before = if self.requested == Amount::ZERO { Amount::MAX } else { self.floor };
        self.floor = raised(before).min(self.deposited);
        self.requested = raised(self.requested);
    }

    fn fault_in(self, leaf: AccountLeaf) -> Option<Cause> {
        if leaf.deposited != self.deposited {
            return Some(Cause::Misstated);
        }
        match leaf.spent.checked_add(leaf.released).filter(|used| *used <= leaf.deposited) {
            None => Some(Cause::Overdrawn),
            Some(used) => (leaf.released < self.requested && used < self.floor)
                .then_some(Cause::IgnoredWithdrawal),
        }
    }
}

impl Book {
    /// Changes what an account's hub is told, and remembers what it was before this block.
    pub(super) fn amend(&mut self, account: AccountId, change: impl FnOnce(&mut Told)) {
        let told = &mut self.accounts[&account].told;
        // No root sees less than genesis.
        if self.head.now > Height(0) {
            self.told_before.entry((account, self.head.now)).or_insert(*told);
        }
        change(told);
    }

    /// What had been told of the account by the end of block `seen`: zeros if it was not open.
    pub(super) fn told_by(&self, account: AccountId, seen: Height) -> Told {
        match self.told_before.get_next(&(account, Height(seen.0 + 1))) {
            Some(((of, _), told)) if *of == account => *told,
            _ => self.accounts.get(&account).map(|account| account.told).unwrap_or_default(),
        }
    }

    pub(super) fn freeze_silent(&mut self, id: HubId) -> Outcome {
        let hub = self.live_hub(id)?;
        let seen = self.root(id, hub.newest).map_or(Height(0), |newest| newest.root.seen);
        let from = Height(seen.max(hub.registered).0 + u64::from(self.head.terms.silence) + 1);
        if self.head.now < from {
            return Err(Failure::NotSilent { from });
        }
        Ok(self.freeze_hub(id, Cause::Silence))
    }

    pub(super) fn challenge(&mut self, hub: HubId, charge: &Charge) -> Outcome {
        self.live_hub(hub)?;
        let fault = self.judge(hub, charge).map_err(|row| Failure::Row { row })?;
        Ok(self.freeze_hub(hub, fault.ok_or(Failure::NoFault)?))
    }

    fn judge(&self, hub: HubId, charge: &Charge) -> Result<Option<Cause>, BadRow> {
        Ok(match *charge {
            Charge::Shorted { hub_key, receipted: (due_in, total), epoch, ref leaf } => {
                if hub_key != self.hubs[&hub].key {
                    return Err(BadRow::BadReceipt);
                }
                let sealed = self.read(hub, epoch, Side::Providers, leaf)?;
                (due_in <= epoch && sealed < total).then_some(Cause::Shorted)
            }
            Charge::Account { account: index, epoch, ref leaf } => {
                let leaf = self.read(hub, epoch, Side::Accounts, leaf)?;
                let seen = self.roots[&(hub, epoch)].root.seen;
                self.told_by(AccountId { hub, index }, seen).fault_in(leaf)
            }
            Charge::Fell { side, leaves: [(earlier, ref before), (later, ref after)] } => {
                let before = self.read(hub, earlier, side, before)?;
                let after = self.read(hub, later, side, after)?;
                let fell = before.iter().zip(after).any(|(before, after)| after < *before);
                (earlier < later && fell).then_some(Cause::Fell)
            }
        })
    }

    /// What a proof shows in a root that was posted, final or not.
    pub(super) fn read<T: Copy>(
        &self,
        hub: HubId,
        epoch: Epoch,
        side: Side,
        shown: &Shown<T>,
    ) -> Result<T, BadRow> {
        let posted = self.roots.get(&(hub, epoch)).ok_or(BadRow::UnknownRoot)?;
        shown.under(side.of(&posted.root)).ok_or(BadRow::BadProof)
    }
}
