//! Keeps the attempt that paid a call's voucher in the call's row, so that any instance can fetch its receipt.
//!
//! Whichever command finds an attempt paid may not have that row. So the attempt waits with its pair.

use super::Transaction;
use crate::{AttemptKey, CallId, Order, Pair, RETENTION_MS, Unclaimed};

/// A pair's row is rewritten by each payment, so it must stay small.
const MAX_UNCLAIMED: usize = 64;

impl Transaction<'_> {
    /// The attempt is open, and has a receipt.
    pub(super) fn note_paid(&self, pair: &mut Pair, attempt: AttemptKey) {
        let Some(call) = self.rows.attempts[&attempt].call else { return };
        pair.unclaimed.retain(|it| it.until_ms > self.context.now_ms);
        if pair.unclaimed.len() == MAX_UNCLAIMED {
            pair.unclaimed.remove(0);
        }
        let until_ms = self.context.now_ms + RETENTION_MS;
        pair.unclaimed.push(Unclaimed { call, attempt, until_ms });
    }

    pub(super) fn claim_attempts(&mut self, order: &Order) {
        let account = order.voucher.account;
        let (Some(pair), Some(call)) =
            (self.rows.pairs.get_mut(&account), self.rows.calls.get_mut(&order.call))
        else {
            return;
        };
        for found in pair.unclaimed.extract_if(.., |it| it.call == order.call) {
            call.paid_by = call.paid_by.filter(|it| it.account == account).max(Some(found.attempt));
            self.changed.pairs.push(account);
            self.changed.calls.push(order.call);
        }
        pair.unclaimed.shrink_to_fit();
    }

    /// Those that have paid for the call's orders, and the open ones that a later voucher has passed.
    pub(super) fn attempts_for(&self, id: CallId) -> Vec<AttemptKey> {
        let rows = &*self.rows;
        let claimed = rows.calls.get(&id).and_then(|it| it.paid_by);
        let unclaimed = rows.pairs.values().flat_map(|it| &it.unclaimed).filter(|it| it.call == id);
        let passed = rows.attempts.iter().filter(|(key, attempt)| {
            attempt.call == Some(id)
                && rows.pairs.get(&key.account).is_some_and(|it| key.total <= it.newest)
        });
        let others = unclaimed.map(|it| it.attempt).chain(passed.map(|it| *it.0));
        claimed.into_iter().chain(others).collect()
    }
}
