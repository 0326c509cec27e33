//! Grounds for a freeze that take one transaction: silence, and lies that prove themselves.
//!
//! None can be met by a hub that is honest and up (R15). A lie counts even in a final root.

use meterline_protocol::{
    AccountId, AccountIndex, Epoch, Height, HubId,
    ledger::{BadRow, Cause, Failure, Outcome, Told, wire::MAX_ENTRIES},
};

use super::Book;
use crate::check::{Charge, Shown, Side};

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
        match self.told_before.get_next(&(account, Height(seen.0.saturating_add(1)))) {
            Some(((of, _), told)) if *of == account => *told,
            _ => self.accounts.get(&account).map(|account| account.told).unwrap_or_default(),
        }
    }

    /// The same for the hub's accounts from `from` on, as many as fit a reply.
    pub fn told(&self, hub: HubId, seen: Height, from: AccountIndex) -> Vec<Told> {
        let last = AccountId { hub, index: AccountIndex(u32::MAX) };
        let accounts = self.accounts.range(AccountId { hub, index: from }..=last);
        accounts.take(MAX_ENTRIES).map(|(id, _)| self.told_by(*id, seen)).collect()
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
