//! Refunds of a provider's credit.
//!
//! A store can be copied, and no copy can tell by itself what another has paid. So the transfer and
//! the count of it are one step here, and the count stays when the blocks are forgotten.

use alloc::vec::Vec;

use meterline_protocol::{
    Amount, PublicKey,
    ledger::{AccountInfo, Effect, Failure, MAX_REPAID, Outcome, Repaid, Repayment},
};

use super::Book;

/// A refund that repeats none, and the signer's counts as they will be once it is paid.
pub(super) struct Counted {
    pub owner: PublicKey,
    signer: PublicKey,
    counts: Vec<Repaid>,
}

impl Book {
    #[inline(never)]
    pub(super) fn repay(
        &mut self,
        sender: PublicKey,
        repayment: &Repayment,
        hot_key: PublicKey,
    ) -> Outcome {
        if self.known_provider(repayment.provider)?.key != hot_key {
            return Err(Failure::UnknownProvider);
        }
        let counted = self.count(repayment)?;
        let (to, amount) = (counted.owner, repayment.amount);
        if amount > Amount::ZERO {
            self.transfer(sender, to, amount)?;
        }
        self.save_count(repayment, counted);
        Ok(Effect::Transferred { to, amount })
    }

    #[inline(never)]
    pub(super) fn count(&self, repayment: &Repayment) -> Result<Counted, Failure> {
        let &Repayment { provider, position, origin, account, amount, before, seen, totals } =
            repayment;
        // A store that has been replaced must not pay what its backup may be told to pay.
        if self.known_provider(provider)?.store != Some(position.store) {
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
        match self.has_locked_counts(provider) {
            Some(true) if before > counted || amount == Amount::ZERO => {
                return Err(Failure::CountsLocked);
            }
            // Only a thief makes up so many stores. A count that is dropped may be a true one, so that
            // waits until the payee has unlocked them.
            Some(false) if counts.len() >= MAX_REPAID => drop_a_shared_count(&mut counts, origin),
            _ => {}
        }
        // With no amount, it only counts what went back by plain transfers.
        let fee = if amount > Amount::ZERO { self.head.terms.fee } else { Amount::ZERO };
        let total = [amount, fee].into_iter().try_fold(before, Amount::checked_add);
        let total = total.filter(|_| counts.len() < MAX_REPAID).ok_or(Failure::Overflow)?;
        counts.push(Repaid { origin, account, total, store: position.store, totals });
        Ok(Counted { owner, signer, counts })
    }

    #[inline(never)]
    pub(super) fn save_count(&mut self, repayment: &Repayment, counted: Counted) {
        self.repaid.insert((repayment.provider, counted.signer), counted.counts);
        let last = &mut self.providers[&repayment.provider].last_store;
        *last = Some(repayment.position).max(*last);
    }
}

/// Drops the least of another origin's counts that accounts share. A full table has many of those.
#[inline(never)]
fn drop_a_shared_count(counts: &mut Vec<Repaid>, origin: u64) {
    let shared = (0..counts.len()).filter(|&at| counts[at].account == Repaid::OTHERS);
    let least = shared.filter(|&at| counts[at].origin != origin).min_by_key(|&at| counts[at].total);
    if let Some(at) = least {
        counts.remove(at);
    }
}
