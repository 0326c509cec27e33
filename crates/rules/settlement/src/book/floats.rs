//! A provider's float: earnings that wait on the ledger, because they are its payers' credit.
//!
//! The hot key orders refunds, so its thief can too. Two rules bound that: no account gets back
//! more than it has paid, and the payee's ceiling limits each day. And once the counts of refunds
//! are locked, it cannot have one counted that was not paid.
//!
//! A provider has no float until an action names it. Until then no table here changes, so older
//! blocks lead to the state that they always did.

use meterline_protocol::{
    AccountId, Amount, Epoch, Height, ProviderId, PublicKey,
    ledger::{Effect, Failure, Float, Outcome, REFUND_DAY, Repayment},
};

use super::{Book, OrdMap, positive};
use crate::check::Proven;

#[cfg_attr(not(target_arch = "bpf"), derive(Clone, Debug, Default, PartialEq, Eq))]
pub(super) struct Floats {
    pub all: OrdMap<ProviderId, Float>,
    /// What has gone back to each account that a float has refunded, with the fees.
    pub refunded: OrdMap<(AccountId, ProviderId), Amount>,
    /// What each pair has paid whose receipt was presented. A chain sweeps the presented totals
    /// away after the window, and credit may go back later than that.
    pub secured: OrdMap<(AccountId, ProviderId), Amount>,
}

impl Book {
    pub fn float(&self, provider: ProviderId) -> Option<Float> {
        self.floats.all.get(&provider).copied()
    }

    /// All that has gone back to the account from the provider, with the fees. Until the float first
    /// refunds it, that is what the provider's stores have counted by `Repay`.
    #[inline(never)]
    pub fn refunded(&self, provider: ProviderId, account: AccountId) -> Amount {
        if let Some(&refunded) = self.floats.refunded.get(&(account, provider)) {
            return refunded;
        }
        let counts =
            self.accounts.get(&account).and_then(|it| self.repaid.get(&(provider, it.signer)));
        let own = counts.into_iter().flatten().filter(|it| it.account == account);
        own.fold(Amount::ZERO, |sum, it| sum.saturating_add(it.total))
    }

    /// Fills the float up to its target, and gives the payee the rest.
    #[inline(never)]
    pub(super) fn pay_provider(&mut self, provider: ProviderId, payee: PublicKey, paid: Amount) {
        let lack = self.floats.all.get(&provider).map(|it| it.target.saturating_sub(it.held));
        let kept = paid.min(lack.unwrap_or_default());
        if kept > Amount::ZERO {
            let float = &mut self.floats.all[&provider];
            float.held += kept;
            float.kept = float.kept.saturating_add(kept);
        }
        self.credit(payee, paid - kept);
    }

    /// Notes that a presented receipt has `paid` on top of its pair's `rooted` total.
    #[inline(never)]
    pub(super) fn note_presented(
        &mut self,
        account: AccountId,
        provider: ProviderId,
        rooted: Amount,
        paid: Amount,
    ) {
        if self.floats.all.contains_key(&provider) {
            let secured = self.floats.secured.entry((account, provider)).or_default();
            *secured = rooted.max(*secured).saturating_add(paid);
        }
    }

    #[inline(never)]
    pub(super) fn set_float(
        &mut self,
        sender: PublicKey,
        provider: ProviderId,
        target: Amount,
    ) -> Outcome {
        let record = self.known_provider(provider)?;
        if sender != record.key && sender != record.payee {
            return Err(Failure::NotHotKey);
        }
        let float = self.floats.all.entry(provider).or_default();
        let released = float.held.saturating_sub(target);
        float.target = target;
        float.held -= released;
        float.released = float.released.saturating_add(released);
        self.credit(record.payee, released);
        Ok(Effect::FloatSet { provider, target, released })
    }

    #[inline(never)]
    pub(super) fn fund_float(
        &mut self,
        sender: PublicKey,
        provider: ProviderId,
        amount: Amount,
    ) -> Outcome {
        self.known_provider(provider)?;
        positive(amount)?;
        self.debit(sender, amount)?;
        let float = self.floats.all.entry(provider).or_default();
        float.held += amount;
        float.funded = float.funded.saturating_add(amount);
        Ok(Effect::FloatFunded { provider, amount })
    }

    #[inline(never)]
    pub(super) fn set_ceiling(
        &mut self,
        sender: PublicKey,
        provider: ProviderId,
        ceiling: Amount,
    ) -> Outcome {
        if self.known_provider(provider)?.payee != sender {
            return Err(Failure::NotPayee);
        }
        self.floats.all.entry(provider).or_default().ceiling = ceiling;
        Ok(Effect::CeilingSet { provider, ceiling })
    }

    #[inline(never)]
    pub(super) fn lock_counts(
        &mut self,
        sender: PublicKey,
        provider: ProviderId,
        is_locked: bool,
    ) -> Outcome {
        let record = self.known_provider(provider)?;
        if sender != record.payee && !(is_locked && sender == record.key) {
            return Err(if is_locked { Failure::NotHotKey } else { Failure::NotPayee });
        }
        self.floats.all.entry(provider).or_default().has_locked_counts = is_locked;
        Ok(Effect::LockSet { provider, is_locked })
    }

    /// It is `None` if the provider has no float.
    #[inline(never)]
    pub(super) fn has_locked_counts(&self, provider: ProviderId) -> Option<bool> {
        self.floats.all.get(&provider).map(|it| it.has_locked_counts)
    }

    #[inline(never)]
    pub(super) fn repay_from_float(
        &mut self,
        sender: PublicKey,
        repayment: &Repayment,
        rooted: Option<&(Epoch, Proven<Amount>)>,
    ) -> Outcome {
        let &Repayment { provider, account, amount, .. } = repayment;
        if self.known_provider(provider)?.key != sender {
            return Err(Failure::NotHotKey);
        }
        positive(amount)?;
        let counted = self.count(repayment)?;
        let (to, fee) = (counted.owner, self.head.terms.fee);
        let (needed, refunded) = (amount.saturating_add(fee), self.refunded(provider, account));
        let left = self.pair_has_paid(account, provider, rooted)?.saturating_sub(refunded);
        if needed > left {
            return Err(Failure::NeverPaid { left });
        }
        let float = less_a_refund(self.float(provider).unwrap_or_default(), needed, self.head.now)?;
        self.floats.all.insert(provider, float);
        self.floats.refunded.insert((account, provider), refunded + needed);
        self.save_count(repayment, counted);
        self.credit(to, amount);
        self.credit(sender, fee);
        Ok(Effect::Repaid { provider, account, to, amount })
    }

    #[inline(never)]
    fn pair_has_paid(
        &self,
        account: AccountId,
        provider: ProviderId,
        rooted: Option<&(Epoch, Proven<Amount>)>,
    ) -> Result<Amount, Failure> {
        let rooted = rooted.map_or(Ok(Amount::ZERO), |(epoch, total)| {
            total.under(&self.kept_root(account.hub, *epoch)?.providers)
        });
        let secured = self.floats.secured.get(&(account, provider)).copied().unwrap_or_default();
        Ok(rooted.map_err(|row| Failure::Row { row })?.max(secured))
    }
}

fn less_a_refund(mut float: Float, needed: Amount, now: Height) -> Result<Float, Failure> {
    if now >= float.tomorrow {
        (float.today, float.tomorrow) = (Amount::ZERO, Height(now.0 + REFUND_DAY));
    }
    let (room, held) = (float.room(now), float.held);
    if needed > room {
        return Err(Failure::AtCeiling { room, until: float.tomorrow });
    }
    float.held = held.checked_sub(needed).ok_or(Failure::FloatShort { held, needed })?;
    float.today += needed;
    float.refunded = float.refunded.saturating_add(needed);
    Ok(float)
}
