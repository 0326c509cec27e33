//! Refunds of a provider's credit.
//!
//! A store can be copied, and no copy can tell by itself what another has paid. So the transfer and
//! the count of it are one step here, and the count stays when the blocks are forgotten.

use meterline_protocol::{
    Amount, PublicKey,
    ledger::{AccountInfo, Effect, Failure, MAX_REPAID, Outcome, Repaid, Repayment},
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
        let &Repayment { provider, position, origin, account, amount, before, seen, totals } =
            repayment;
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
        let mut counts = self.repaid.get(&(provider, signer)).cloned().unwrap_or_default();
        let find = |id| counts.iter().position(|it| (it.origin, it.account) == (origin, id));
        let is_shared = find(account).is_none() && counts.len() >= MAX_REPAID / 2;
        let account = if is_shared { Repaid::OTHERS } else { account };
        let is_current = seen == Repaid::sum(&counts, origin);
        let counted = find(account).map_or(Amount::ZERO, |at| counts.remove(at).total);
        let before = if is_shared { counted } else { before };
        if !is_current || before < counted {
            return Err(Failure::AlreadyRepaid);
        }
        // With no amount, it only counts what went back by plain transfers.
        let is_transfer = amount > Amount::ZERO;
        let fee = if is_transfer { self.head.terms.fee } else { Amount::ZERO };
        let total = [amount, fee].into_iter().try_fold(before, Amount::checked_add);
        let total = total.filter(|_| counts.len() < MAX_REPAID).ok_or(Failure::Overflow)?;
        if is_transfer {
            self.transfer(sender, owner, amount)?;
        }
        counts.push(Repaid { origin, account, total, store: position.store, totals });
        self.repaid.insert((provider, signer), counts);
        self.providers[&provider].last_store = record.last_store.max(Some(position));
        Ok(Effect::Transferred { to: owner, amount })
    }
}
