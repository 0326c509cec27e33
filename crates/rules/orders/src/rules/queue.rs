//! The queue of one signer's calls that are short of money.
//!
//! Wallets on one account sign the same totals, so one's payment can fund another's call. Money
//! therefore goes to the calls that were short in the order in which they came, and the total that
//! each was told stays enough for it. Only once the deposit is spent does a call that is under way
//! go ahead of those that are not.

use meterline_protocol::Amount;

use super::{Transaction, wide};
use crate::{CallId, Waiter};

/// How long a place is kept for the call's next order.
const PLACE_MS: u64 = 2000;
const MAX_WAITERS: usize = 256;

impl Transaction<'_> {
    /// What must be left for the calls that are ahead of this one.
    pub(super) fn amount_ahead(&self, call: CallId, may_overtake: bool) -> i128 {
        let queue = &self.rows.queue;
        let place = queue.iter().position(|it| it.call == call).unwrap_or(queue.len());
        let ahead = queue.iter().enumerate().filter(|(other, it)| {
            it.until_ms > self.context.now_ms && *other < place && (it.has_started || !may_overtake)
        });
        ahead.map(|(_, it)| wide(it.amount)).sum()
    }

    pub(super) fn join_queue(&mut self, call: CallId, amount: Amount, has_started: bool) {
        let (queue, now_ms) = (&mut self.rows.queue, self.context.now_ms);
        queue.retain(|it| it.until_ms > now_ms);
        let waiter = Waiter { call, amount, has_started, until_ms: now_ms + PLACE_MS };
        match queue.iter().position(|it| it.call == call) {
            Some(place) => queue[place] = waiter,
            None if queue.len() < MAX_WAITERS => queue.push(waiter),
            None => {}
        }
        self.changed.queue = true;
    }

    pub(super) fn leave_queue(&mut self, call: CallId) {
        let before = self.rows.queue.len();
        self.rows.queue.retain(|it| it.call != call && it.until_ms > self.context.now_ms);
        self.changed.queue |= self.rows.queue.len() < before;
    }
}
