//! The steps by which credit becomes a transfer on the ledger, once.

use meterline_protocol::{
    AccountId, Amount,
    ledger::{Repaid, TransactionId},
};

use super::{Transaction, books::signed};
use crate::{
    Balance, Finding, Item, MIN_REFUND, Payment, RefundRequest, RefundStep, Refunds, Sale, State,
    Take, Transfer, Verdict,
    refund::{ELSEWHERE, MAYBE_REFUNDED, RESTORED, RESTORED_BEFORE},
};

impl Transaction<'_> {
    /// A repeat of the order only reads, so a payer polls with it, and a copy of it is worth nothing.
    pub(super) fn take_refund_order(&mut self, take: &Take) -> Verdict {
        let id = take.order.call;
        if !self.can_start(id) {
            return Verdict::Expired;
        }
        // Credit that was converted or repaired has no pair's row, and a frozen hub gives none.
        if take.payment == Payment::Frozen
            && self.rows.free_credit() > Amount::ZERO
            && self.pair(take.order.voucher.account).signature.is_none()
            && !take.findings.iter().any(|it| matches!(it, Finding::Secured(_)))
        {
            return Verdict::AskSecured;
        }
        // A request that came to nothing would tell the payer that it is owed nothing.
        if self.rows.refundable() < self.rows.free_credit().min(MIN_REFUND)
            && take.findings.iter().any(|it| matches!(it, Finding::UnknownAccounts))
        {
            return Verdict::AskAccounts;
        }
        // A key that may be a stranger's must leave no row.
        let has_paid = self.rows.pairs.values().any(|pair| pair.has_paid());
        if has_paid && !self.rows.calls.contains_key(&id) {
            self.set_state(id, State::Withdrawn { until_ms: self.retention_end() });
            self.request_refund();
            self.rows.balance.awaits_pledge = self.rows.ending_pledge() > Amount::ZERO;
        }
        Verdict::Done
    }

    pub(super) fn refund_step(&mut self, step: &RefundStep) {
        let open = self.rows.open_refund();
        let at = |version| open.as_ref().filter(|it| it.row.version == version);
        match *step {
            RefundStep::RequestIfIdle { since_s } => {
                let Balance { awaits_pledge, changed_s, .. } = self.rows.balance;
                let is_due = match awaits_pledge {
                    true => self.rows.ending_pledge() == Amount::ZERO,
                    false => changed_s <= since_s && self.rows.refundable() >= MIN_REFUND,
                };
                if is_due && !self.rows.has_open_refund() {
                    self.rows.balance.awaits_pledge = false;
                    self.request_refund();
                }
            }
            RefundStep::Begin { version, account, amount, ref transaction } => {
                let free = at(version).filter(|it| it.next.is_some()).map(|it| it.free);
                if free >= Some(amount) && self.share_of(account) >= amount {
                    let (at_ms, transaction) = (self.context.now_ms, (**transaction).clone());
                    let transfer = Transfer { account, amount, at_ms, transaction };
                    self.rows.balance.unspent -= amount;
                    self.record_refund((account, at_ms), signed(amount), 0);
                    self.refunds().transfer = Some(transfer);
                }
            }
            RefundStep::End { transaction, is_paid } => self.end_transfer(transaction, is_paid),
            RefundStep::Dismiss { version } => {
                if at(version).is_some() {
                    self.refunds().request = None;
                }
            }
            RefundStep::CatchUp { ref counts, ref ancestors } => self.catch_up(counts, ancestors),
            RefundStep::Doubt { pledged, amount } => {
                let row = self.refunds();
                row.uncounted = row.uncounted.max(amount);
                // The pledge may have ended just now, since an earlier release noted no doubt.
                let balance = &mut self.rows.balance;
                balance.pledged = balance.pledged.max(pledged).min(balance.unspent);
                balance.doubted = balance.pledged;
            }
            RefundStep::Release => {
                let kept = self
                    .rows
                    .refunds
                    .as_ref()
                    .map(|it| it.paid_for(MAYBE_REFUNDED).min(it.total()).max(it.uncounted));
                self.rows.balance.pledged = self.rows.balance.pledged.min(kept.unwrap_or_default());
                self.rows.balance.doubted = self.rows.balance.pledged;
                if self.rows.refunds.as_ref().is_some_and(|it| it.paid.contains_key(&RESTORED)) {
                    self.refunds().set_restored(Amount::ZERO, Amount::ZERO);
                }
            }
        }
    }

    /// Takes in what other copies have refunded. It waits for undecided payments, which they may have.
    fn catch_up(&mut self, counts: &[Repaid], ancestors: &[u64]) {
        let row = self.rows.refunds.clone().unwrap_or_default();
        let all_news = row.news_in(counts);
        let is_settled = row.transfer.is_none() && self.rows.undecided().next().is_none();
        let Some(theirs) = all_news.iter().map(|it| it.0.totals).max().filter(|_| is_settled)
        else {
            return;
        };
        let ours = self.rows.pairs.values().map(|it| it.newest);
        let paid_since = ours.fold(Amount::ZERO, Amount::saturating_add).saturating_sub(theirs);
        let mut in_doubt = Amount::ZERO;
        for (Repaid { account, store, .. }, news) in all_news {
            // All that a backup has in common with its ancestors was pledged at its restore.
            let forked = if ancestors.contains(&store) { Amount::ZERO } else { news };
            let common = self.rows.free_credit().saturating_sub(paid_since);
            let of_free = forked.min(common).min(self.share_of(account));
            let Balance { unspent, held, due, pledged, .. } = self.rows.balance;
            let [all, before] = [RESTORED, RESTORED_BEFORE].map(|it| self.refunds().paid_for(it));
            // The stores in between have added credit, which no earlier refund can have been of.
            let is_earlier = ancestors.split_last().is_some_and(|it| it.1.contains(&store));
            let restored = pledged.min(if is_earlier { before } else { all });
            let of_pledged =
                (news - of_free).min(restored).min((unspent - held - of_free).saturating_sub(due));
            self.rows.balance.pledged -= of_pledged;
            self.rows.balance.doubted = self.rows.balance.doubted.saturating_sub(of_pledged);
            self.refunds().set_restored(
                all - of_pledged,
                if is_earlier { before - of_pledged } else { before },
            );
            self.note_paid_elsewhere(account, news, of_free + of_pledged);
            // What is not debited may still be among the pledged credit, whatever the note says.
            let is_ruled_out = is_earlier && row.paid.contains_key(&RESTORED);
            if !ancestors.is_empty() && !is_ruled_out {
                let (debit, kept) =
                    (of_free + of_pledged, self.refunds().paid.entry(MAYBE_REFUNDED).or_default());
                *kept = kept.saturating_add(news - debit).min(unspent - debit);
            }
            in_doubt = in_doubt.saturating_add(forked.saturating_sub(of_free + of_pledged));
        }
        // Of credit from later payments, nobody knows whether it is the same money.
        self.doubt(in_doubt.min(self.rows.balance.unspent));
        if self.refunds().request.take().is_some() {
            self.request_refund();
        }
    }

    pub(super) fn note_paid_elsewhere(
        &mut self,
        account: AccountId,
        amount: Amount,
        debit: Amount,
    ) {
        if debit > Amount::ZERO {
            self.rows.balance.unspent -= debit;
            self.record_refund((account, self.context.now_ms), signed(debit), 1);
        }
        for key in [account, ELSEWHERE] {
            let paid = self.refunds().paid.entry(key).or_default();
            *paid = paid.saturating_add(amount);
        }
    }

    fn share_of(&self, account: AccountId) -> Amount {
        self.rows.shares().find(|it| it.1 == account).map_or(Amount::ZERO, |it| it.0)
    }

    fn request_refund(&mut self) {
        let must_wait = self.rows.refunds.as_ref().is_some_and(|it| it.has_restored_transfer());
        if !must_wait && self.rows.refundable() > Amount::ZERO {
            let totals =
                self.rows.pairs.iter().map(|(account, it)| (*account, it.newest)).collect();
            let (free, row) = (self.rows.free_credit(), self.refunds());
            let amount = free + row.transfer.as_ref().map_or(Amount::ZERO, |it| it.amount);
            row.request = Some(RefundRequest { amount, totals });
        }
    }

    fn end_transfer(&mut self, id: TransactionId, is_paid: bool) {
        let open = self.rows.refunds.as_ref().and_then(|it| it.transfer.clone());
        let Some(transfer) = open.filter(|it| it.transaction.id() == id) else { return };
        let (row, amount) = (self.refunds(), transfer.amount);
        let is_restored = row.has_restored_transfer();
        row.transfer = None;
        if is_paid {
            *row.paid.entry(transfer.account).or_default() += amount;
            self.rows.refunds.get_or_insert_default().request.take_if(|request| {
                request.amount = request.amount.saturating_sub(amount);
                request.amount == Amount::ZERO
            });
            self.record_refund((transfer.account, transfer.at_ms), 0, 1);
        } else {
            self.rows.balance.unspent += amount;
            self.record_refund((transfer.account, transfer.at_ms), -signed(amount), 0);
            // The store that went on would have paid it by another transaction.
            if is_restored {
                self.doubt(amount);
            }
        }
    }

    fn record_refund(&mut self, (account, unix_ms): (AccountId, u64), charged: i64, calls: i32) {
        let (item, written_off) = (Item::refund(), Amount::ZERO);
        self.effects.sales.push(Sale { unix_ms, item, account, charged, calls, written_off });
    }

    /// The row, in order to change it.
    pub(super) fn refunds(&mut self) -> &mut Refunds {
        self.changed.refunds = true;
        let row = self.rows.refunds.get_or_insert_default();
        row.version += 1;
        row
    }
}
