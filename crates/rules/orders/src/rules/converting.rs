//! Brings a pair's row up to the bare vouchers that an earlier release took beside its orders.

use meterline_protocol::{AccountId, Amount, Epoch, Submission, Voucher};

use super::Transaction;
use crate::{Attempt, AttemptKey, Pair};

/// All that a store has taken from one pair, by orders and by bare vouchers.
#[derive(Clone, Debug, Default)]
pub struct BareTakings {
    /// The pair's row and the signer's unspent money, as they were before the rest was read.
    pub seen: (Option<Pair>, Amount),
    /// The highest total at which anything was taken.
    pub highest: Amount,
    /// The highest receipt that the store still has.
    pub newest_kept: Option<(Voucher, Epoch)>,
    pub taken: Amount,
    /// The total below which none of that lies.
    pub start: Amount,
    /// What was given with no receipt, or by another store.
    pub besides: Amount,
    /// Bare attempts that took no step, and whose signatures have been checked.
    pub unanswered: Vec<Submission>,
}

impl Transaction<'_> {
    /// A bare step may lie in any gap, so no attempt that the total has reached can be decided by
    /// itself. Together they get what the pair has paid and had nothing for. Higher ones stay open.
    pub(super) fn convert(&mut self, account: AccountId, pair: &mut Pair, found: &BareTakings) {
        let now =
            (self.rows.pairs.get(&account).map(|it| Pair::clone(it)), self.rows.balance.unspent);
        if now != found.seen {
            return;
        }
        for &Submission { voucher: Voucher { total, signature, .. }, attempt, price } in
            &found.unanswered
        {
            let low = price.map_or(Amount::ZERO, |price| total.saturating_sub(price));
            let open = Attempt { signature, opened_ms: self.context.now_ms, low, call: None };
            let key = AttemptKey { account, total, id: attempt.0 };
            if !self.rows.attempts.contains_key(&key) {
                self.set_attempt(key, Some(open));
            }
        }
        let taken = found.taken.saturating_add(pair.over_cap);
        let total = pair.newest.max(found.highest).max(taken.saturating_add(found.besides));
        // What lies lower was paid before this store began.
        let start = found.start.min(pair.gaps.first().map_or(pair.newest, |gap| gap.from));
        let start = start.max(found.besides);
        let reached = Vec::from_iter(self.rows.attempts_within(account, Amount::ZERO, total));
        let mut most = Amount::ZERO;
        for (key, attempt) in reached {
            most = most.saturating_add(key.total.saturating_sub(attempt.low.max(start)));
            self.set_attempt(key, None);
        }
        if total > pair.newest {
            let kept = found.newest_kept.filter(|(voucher, _)| voucher.total == total);
            (pair.newest, pair.signature) = (total, kept.map(|(voucher, _)| voucher.signature));
        }
        pair.epoch = found.newest_kept.map_or(pair.epoch, |(_, epoch)| epoch.max(pair.epoch));
        pair.gaps.clear();
        let (untaken, epoch) = (total.saturating_sub(taken).saturating_sub(start), pair.epoch);
        self.credit(account, pair, start, untaken.min(most), epoch);
    }
}
