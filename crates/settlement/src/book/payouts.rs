//! Taking money out against a final root (R9).
//!
//! Leaves hold running totals and the book holds what it has paid against them, so a stale or
//! repeated request pays nothing. The payee is fixed here, so anyone may ask.
//!
//! A root pays no provider and no deposit that is newer than what it has seen. Auditors demand the
//! pages of those who exist, so a liar could hide such a leaf, and bring its owner along later.

use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Epoch, Height, HubId, ProviderId,
    ledger::{BadRow, Effect, Failure, Outcome},
};

use super::{Book, Provider};
use crate::check::{Earned, Shown};

impl Book {
    pub(super) fn claim(&mut self, provider: ProviderId, rows: &[Earned]) -> Outcome {
        let Provider { key: payee, registered } = self.provider_by_id(provider)?;
        let (mut paid, mut bad_rows) = (Amount::ZERO, Vec::new());
        for (place, row) in (0..=u8::MAX).zip(rows) {
            let result = self.due(provider, registered, row).and_then(|due| {
                let drawn = self.draw(row.hub, due);
                if drawn > Amount::ZERO {
                    *self.paid.entry((provider, row.hub)).or_default() += drawn;
                }
                paid += drawn;
                if drawn < due { Err(BadRow::PoolEmpty) } else { Ok(()) }
            });
            bad_rows.extend(result.err().map(|bad| (place, bad)));
        }
        self.credit(payee, paid);
        Ok(Effect::Claimed { provider, paid, bad_rows })
    }

    fn due(
        &self,
        provider: ProviderId,
        registered: Height,
        row: &Earned,
    ) -> Result<Amount, BadRow> {
        let root = self.final_root(row.hub, row.epoch)?;
        let earned = row.earned.under(&root.providers).filter(|_| registered <= root.seen);
        let earned = earned.ok_or(BadRow::BadProof)?;
        Ok(earned.saturating_sub(self.paid.get(&(provider, row.hub)).copied().unwrap_or_default()))
    }

    pub(super) fn withdraw(
        &mut self,
        id: AccountId,
        epoch: Epoch,
        leaf: &Shown<AccountLeaf>,
    ) -> Outcome {
        // At a frozen hub, presented receipts come first, and the refund includes what was released.
        let account = *self.live_account(id)?;
        let root = self.final_root(id.hub, epoch).map_err(|row| Failure::Row { row })?;
        let leaf = leaf.under(&root.accounts).ok_or(Failure::Row { row: BadRow::BadProof })?;
        let deposited = self.told_by(id, root.seen).deposited;
        let due = leaf.released.min(deposited).saturating_sub(account.withdrawn);
        let paid = self.draw(id.hub, due);
        self.accounts[&id].withdrawn += paid;
        self.credit(account.owner, paid);
        Ok(Effect::Withdrawn { account: id, paid })
    }

    /// Takes `due` from the hub's pool, or all there is. Only a hub that lied can run short.
    pub(super) fn draw(&mut self, hub: HubId, due: Amount) -> Amount {
        let pool = &mut self.hubs[&hub].pool;
        let drawn = due.min(*pool);
        *pool -= drawn;
        drawn
    }
}
