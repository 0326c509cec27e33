//! Refunds of a provider's credit.
//!
//! A store can be copied, and no copy can tell by itself what another has paid. So the transfer and
//! the count of it are one step here, and the count stays when the blocks are forgotten.

use meterline_protocol::{
    Amount, PublicKey,
    ledger::{AccountInfo, Failure, MAX_REPAYING_STORES, Outcome, Repaid, Repayment},
};

use super::Book;

impl Book {
    #[inline(never)]
    pub(super) fn repay(
        &mut self,
        sender: PublicKey,
        repayment: &Repayment,
        hot_key: PublicKey,
    ) -> Outcome {
        let &Repayment { provider, position, account, amount, before, totals } = repayment;
        let record = self.known_provider(provider)?;
        if record.key != hot_key {
            return Err(Failure::UnknownProvider);
        }
        // A store that has been replaced must not pay what its backup may be told to pay.
        if record.store != Some(position.store) {
            return Err(Failure::OtherStore);
        }
        let AccountInfo { owner, signer, .. } =
            self.account(account).ok_or(Failure::UnknownAccount)?;
        let (row, store) = ((provider, signer), position.store);
        let mut stores = self.repaid.get(&row).cloned().unwrap_or_default();
        let old = stores.iter().position(|it| it.store == store).map(|at| stores.remove(at));
        let (total, sent) = old.map(|it| (it.total, it.sent)).unwrap_or_default();
        if before < total {
            return Err(Failure::AlreadyRepaid);
        }
        let fee = self.head.terms.fee;
        let total = [amount, fee].into_iter().try_fold(before, Amount::checked_add);
        let total =
            total.filter(|_| stores.len() < MAX_REPAYING_STORES).ok_or(Failure::Overflow)?;
        let effect = self.transfer(sender, owner, amount)?;
        stores.push(Repaid { store, total, sent: sent + amount + fee, account, totals });
        self.repaid.insert(row, stores);
        self.providers[&provider].last_store = record.last_store.max(Some(position));
        Ok(effect)
    }
}
