//! What a ledger on a real chain does differently: its money enters and leaves through a vault of
//! tokens, and its fees go to whoever carries a transaction there. The program and its mirrors
//! both call these.

use core::mem;

use meterline_protocol::{
    AccountId, Amount, Height, ProviderId, PublicKey,
    ledger::{Action, Effect, Failure, Outcome, Rejection},
};

use super::{Book, positive};
use crate::{Checked, check::is_weak};

impl Book {
    /// Credits `to` with tokens that have entered the vault.
    pub fn fund(&mut self, to: PublicKey, amount: Amount) -> Result<(), Failure> {
        positive(amount)?;
        if is_weak(&to) {
            return Err(Failure::WeakKey);
        }
        self.credit(to, amount);
        Ok(())
    }

    /// Charges a transaction's fee and executes it at once. `carrier` gets what the mock would
    /// burn. The caller must know that it is no repeat.
    pub fn carry(
        &mut self,
        carrier: PublicKey,
        transaction: &Checked,
    ) -> Result<Outcome, Rejection> {
        let Checked { summary, operation } = transaction;
        summary.check_time(Height(self.head.now.0 - 1), || Height(u64::MAX))?;
        self.can_pay_fee(&summary.sender, summary.keep)?;
        self.charge_fee(summary.sender)?;
        let outcome = self.execute(summary.sender, operation);
        let mut fees = mem::take(&mut self.head.burned);
        // Other registrations cost their carrier rent. This one need not, so a provider that
        // carried its own could fill every hub's feed for next to nothing.
        if let Ok(Effect::ProviderKeyReplaced { .. }) = outcome {
            fees -= self.head.terms.registration_fee;
            self.credit(self.admin(), self.head.terms.registration_fee);
        }
        self.credit(carrier, fees);
        Ok(outcome)
    }

    /// The most lasting accounts that `action` can make on a chain, and that no fee of it pays for.
    /// Nothing that has a deadline makes any.
    #[inline(never)]
    pub fn unpaid_accounts(&self, action: &Action) -> u8 {
        match action {
            Action::Transfer { to, .. } => u8::from(self.balance(to) == Amount::ZERO),
            Action::ReplaceProviderKey { .. } | Action::SwapProviderKey { .. } => 1,
            Action::Repay { repayment, .. } | Action::RepayFromFloat { repayment, .. } => {
                self.accounts_to_repay(repayment.provider, repayment.account)
            }
            _ => 0,
        }
    }

    /// The [unpaid accounts](Self::unpaid_accounts) of a refund.
    pub fn accounts_to_repay(&self, provider: ProviderId, account: AccountId) -> u8 {
        self.account(account).map_or(0, |it| {
            let is_first = !self.repaid.contains_key(&(provider, it.signer));
            u8::from(self.balance(&it.owner) == Amount::ZERO) + u8::from(is_first)
        })
    }

    /// Pays `carrier` a registration fee for each of the `accounts` whose rent it has paid.
    #[inline(never)]
    pub fn charge_rent(
        &mut self,
        sender: PublicKey,
        carrier: PublicKey,
        accounts: u8,
    ) -> Result<(), Rejection> {
        let fee = self.head.terms.registration_fee;
        for _ in 0..accounts {
            let balance = self.balance(&sender);
            self.debit(sender, fee).map_err(|_| Rejection::CannotPayFee { balance, fee })?;
            self.credit(carrier, fee);
        }
        Ok(())
    }

    pub(super) fn cash_out(&mut self, from: PublicKey, amount: Amount) -> Outcome {
        positive(amount)?;
        self.debit(from, amount)?;
        Ok(Effect::CashedOut { amount })
    }
}
