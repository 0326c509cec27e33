//! Applies a log of format 10 to its snapshot. `None` means that the records contradict each other.

use std::collections::BTreeMap;

use meterline_protocol::{
    AccountId, Amount, AttemptId, LedgerId, PublicKey, Statement, Submission,
};

use super::records::{Attempt, Batch, KeyedSale, Payment, Run, SaleKey, Snapshot};
use crate::{
    recovery::PairTakings,
    sales::{Day, Item, Totals},
    store::{self, state::Kept},
};

pub struct Replay {
    ledger: LedgerId,
    state: Snapshot,
    credit_changes: BTreeMap<AccountId, i64>,
}

impl Replay {
    pub fn new(ledger: LedgerId, state: Snapshot) -> Self {
        Self { ledger, state, credit_changes: BTreeMap::new() }
    }

    pub fn apply(&mut self, batch: Batch, log_id: u64) -> Option<()> {
        self.state.signers.extend(batch.signers);
        self.state.attempts.extend(batch.attempts.iter().map(|it| (it.submission.attempt.0, *it)));
        for (key, sale) in batch.keyed_sales {
            self.state.keyed_sales.remove(&key);
            self.state.keyed_sales.extend(sale.map(|sale| (key, (0, sale))));
        }
        for run in batch.runs {
            self.apply_run(run, batch.day, log_id)?;
        }
        for (attempt, amount) in batch.recoveries {
            self.close_paid(attempt, Some(amount), batch.day)?;
        }
        for attempt in batch.refusals {
            self.state.attempts.remove(&attempt.0)?;
        }
        for ((day, item), payers) in batch.sales {
            self.sell(day, item, payers);
        }
        Some(())
    }

    /// Turns a charge into credit, if its key is still known.
    pub fn cancel(&mut self, key: &SaleKey) {
        if let Some((_, KeyedSale::Charged { day, item, account, amount })) =
            self.state.keyed_sales.remove(key)
        {
            let totals = Totals { charged: -amount.0.cast_signed(), ..Totals::default() };
            self.sell(day, item, vec![(account, totals)]);
        }
    }

    /// Closes an open attempt with credit for `amount`, or else for its price.
    pub fn close_paid(
        &mut self,
        attempt: AttemptId,
        amount: Option<Amount>,
        day: Day,
    ) -> Option<Submission> {
        let Attempt { submission, signer } = self.state.attempts.remove(&attempt.0)?;
        let (account, amount) = (submission.voucher.account, amount.or(submission.price)?);
        if let Some(signer) = signer {
            self.state.signers.entry(account).or_insert(signer);
        }
        *self.credit_changes.entry(account).or_default() += amount.0.cast_signed();
        self.state.days.entry(day).or_default().receive(account.hub, amount);
        Some(submission)
    }

    pub fn finish(mut self) -> Option<Snapshot> {
        let mut by_signer = BTreeMap::<PublicKey, i64>::new();
        for (account, change) in self.credit_changes.iter().filter(|(_, change)| **change != 0) {
            *by_signer.entry(*self.state.signers.get(account)?).or_default() += change;
        }
        for (signer, change) in by_signer {
            let credit = self.state.credit.entry(signer).or_default();
            *credit = Amount(credit.0.checked_add_signed(change)?);
        }
        Some(self.state)
    }

    fn sell(&mut self, day: Day, item: Item, payers: Vec<(AccountId, Totals)>) {
        for (account, totals) in &payers {
            *self.credit_changes.entry(*account).or_default() -= totals.charged;
        }
        self.state.days.entry(day).or_default().sell(item, payers);
    }

    fn apply_run(&mut self, run: Run, day: Day, log_id: u64) -> Option<()> {
        let (mut vouchers, mut statements) = (Vec::new(), Vec::new());
        for payment in run.payments {
            let (voucher, previous, attempt, is_taken) = match payment {
                Payment::Kept { voucher, previous, attempt, is_step_taken } => {
                    (voucher, previous, attempt, is_step_taken)
                }
                Payment::Credited(attempt) => {
                    let Submission { voucher, price, .. } = self.close_paid(attempt, None, day)?;
                    (voucher, voucher.total.checked_sub(price?)?, attempt, true)
                }
            };
            let (account, provider, total) = (voucher.account, voucher.provider, voucher.total);
            let step = if is_taken { total.saturating_sub(previous) } else { Amount::ZERO };
            self.state.pairs.entry(account).or_default().add(PairTakings::of_step(step, total));
            let (ledger, epoch) = (self.ledger, run.epoch);
            statements.push(Statement {
                ledger,
                account,
                provider,
                previous,
                total,
                epoch,
                attempt,
            });
            vouchers.push(voucher);
        }
        let run = store::run::Run { epoch: run.epoch, proof: run.proof, payments: Vec::new() };
        for (voucher, receipt) in vouchers.into_iter().zip(run.receipts(&statements)?) {
            Kept { voucher, receipt, log_id }.add_to(&mut self.state.receipts);
        }
        Some(())
    }
}
