//! Claims and withdrawals: taking money out of a hub's pool against one of its roots (R9).
//!
//! Leaves hold running totals, and the book holds what it has paid against them. So a stale or
//! repeated request pays nothing. The payee is fixed, so anyone may ask.

use alloc::vec::Vec;
use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Epoch, HubId, ProviderId,
    ledger::{BadRow, Effect, Failure, Outcome},
};

use super::Book;
use crate::check::{Earned, Proven};

impl Book {
    pub(super) fn claim(&mut self, provider: ProviderId, rows: &[Earned]) -> Outcome {
        let payee = self.known_provider(provider)?.payee;
        let mut paid = Amount::ZERO;
        let mut bad_rows = Vec::new();
        for (place, row) in (0..=u8::MAX).zip(rows) {
            let due = match self.due(provider, row) {
                Ok(due) => due,
                Err(bad) => {
                    bad_rows.push((place, bad));
                    continue;
                }
            };
            let drawn = self.draw(row.hub, due);
            if drawn > Amount::ZERO {
                *self.paid.entry((provider, row.hub)).or_default() += drawn;
            }
            if drawn < due {
                bad_rows.push((place, BadRow::PoolEmpty));
            }
            paid += drawn;
        }
        self.pay_provider(provider, payee, paid);
        Ok(Effect::Claimed { provider, paid, bad_rows })
    }

    fn due(&self, provider: ProviderId, row: &Earned) -> Result<Amount, BadRow> {
        let root = self.kept_root(row.hub, row.epoch)?;
        let earned = row.earned.under(&root.providers)?.ok_or(BadRow::BadProof)?;
        let paid = self.paid.get(&(provider, row.hub)).copied().unwrap_or_default();
        Ok(earned.saturating_sub(paid))
    }

    /// Pays out what a root shows as released. A frozen hub pays no withdrawals, because presented
    /// receipts come first, and the refund afterwards includes what was released.
    pub(super) fn withdraw(
        &mut self,
        id: AccountId,
        epoch: Epoch,
        leaf: &Proven<AccountLeaf>,
    ) -> Outcome {
        let account = *self.live_account(id)?;
        let leaf = self.kept_root(id.hub, epoch).and_then(|root| leaf.under(&root.accounts));
        let released = leaf.map_err(|row| Failure::Row { row })?.released;
        let due = released.min(account.deposited).saturating_sub(account.withdrawn);
        let paid = self.pay_owner(id, due);
        Ok(Effect::Withdrawn { account: id, paid })
    }

    /// Pays an account's owner out of its hub's pool, and returns how much that was.
    pub(super) fn pay_owner(&mut self, id: AccountId, due: Amount) -> Amount {
        let paid = self.draw(id.hub, due);
        self.accounts[&id].withdrawn += paid;
        self.credit(self.accounts[&id].owner, paid);
        paid
    }

    /// Takes `due` from the hub's pool, or all that is there. The pool can run short only if the
    /// hub and a quorum of its validators signed a false root.
    pub(super) fn draw(&mut self, hub: HubId, due: Amount) -> Amount {
        let pool = &mut self.hubs[&hub].pool;
        let drawn = due.min(*pool);
        *pool -= drawn;
        drawn
    }
}
