//! The queue of one signer's calls that are short of money.
//!
//! Wallets on one account sign the same totals, so one's payment can fund another's call. Money
//! therefore goes to the calls that were short in the order in which they came, and the total that
//! each was told stays enough for it. Only once the deposit is spent does a call that is under way
//! go ahead of those that are not.
//!
//! A call that loses its place has signed for another, and its wallet must count that. So a place is
//! lost only to its own wallet's silence: not while its voucher is at the hub, and not in a stall of
//! the provider, which silences all of them.

use std::collections::BTreeSet;

use meterline_protocol::Amount;

use super::{Transaction, wide};
use crate::{CallId, Waiter};

/// How long a place is kept for the call's next order.
const PLACE_MS: u64 = 2000;
/// A call that waits asks at least once a second. So if none is heard for longer, they may all be held up.
const MAX_SILENCE_MS: u64 = 1250;
/// The longest stall that a place outlasts. No request waits for longer.
const MAX_STALL_MS: u64 = 30_000;
const MAX_WAITERS: usize = 256;

impl Transaction<'_> {
    /// The time by which places end. It stands still while no call of the queue is heard.
    fn queue_clock(&self) -> u64 {
        let last_end = self.rows.queue.iter().map(|it| it.until_ms).max().unwrap_or(0);
        let (heard_ms, now_ms) = (last_end.saturating_sub(PLACE_MS), self.context.now_ms);
        if now_ms < heard_ms + MAX_STALL_MS {
            now_ms.min(heard_ms + MAX_SILENCE_MS)
        } else {
            now_ms
        }
    }

    /// What must be left for the calls that are ahead of this one. Only a call that `can_wait` starts
    /// the queue's clock again, so no other is held up by a stall that is over.
    pub(super) fn amount_ahead(&self, call: CallId, may_overtake: bool, can_wait: bool) -> i128 {
        let queue = &self.rows.queue;
        let now_ms = if can_wait { self.queue_clock() } else { self.context.now_ms };
        let place = queue.iter().position(|it| it.call == call).unwrap_or(queue.len());
        let ahead = queue[..place].iter().filter(|it| it.until_ms > now_ms);
        ahead.filter(|it| it.has_started || !may_overtake).map(|it| wide(it.amount)).sum()
    }

    pub(super) fn join_queue(&mut self, call: CallId, amount: Amount, has_started: bool) {
        let (queue, now_ms) = (&mut self.rows.queue, self.context.now_ms);
        self.changed.queue = true;
        if queue.len() >= MAX_WAITERS && queue.iter().all(|it| it.call != call) {
            queue.retain(|it| it.until_ms > now_ms);
            if queue.len() >= MAX_WAITERS {
                return;
            }
        }
        self.hear_from(|_| false);
        let waiter = Waiter { call, amount, has_started, until_ms: now_ms + PLACE_MS };
        match self.rows.queue.iter_mut().find(|it| it.call == call) {
            Some(place) => *place = waiter,
            None => self.rows.queue.push(waiter),
        }
    }

    pub(super) fn leave_queue(&mut self, call: CallId) {
        let (before, now_ms) = (self.rows.queue.len(), self.queue_clock());
        self.rows.queue.retain(|it| it.call != call && it.until_ms > now_ms);
        self.changed.queue |= self.rows.queue.len() < before;
    }

    /// Renews the places of the calls whose vouchers are at the hub. It must come before those are decided.
    pub(super) fn keep_places_of_payers(&mut self) {
        let now_ms = self.context.now_ms;
        let ends_soon = |it: &&Waiter| it.until_ms < now_ms + PLACE_MS / 2;
        if !self.rows.queue.iter().any(|it| ends_soon(&it)) {
            return;
        }
        let open = self.rows.attempts.values().filter(|it| now_ms < it.opened_ms + MAX_STALL_MS);
        let paying = BTreeSet::from_iter(open.filter_map(|it| it.call));
        if self.rows.queue.iter().filter(ends_soon).any(|it| paying.contains(&it.call)) {
            self.hear_from(|call| paying.contains(&call));
            self.changed.queue = true;
        }
    }

    /// Renews these calls' places, and starts the queue's clock again for the others.
    fn hear_from(&mut self, is_heard: impl Fn(CallId) -> bool) {
        let (stopped_ms, now_ms) = (self.queue_clock(), self.context.now_ms);
        self.rows.queue.retain_mut(|it| {
            let left_ms =
                if is_heard(it.call) { PLACE_MS } else { it.until_ms.saturating_sub(stopped_ms) };
            it.until_ms = now_ms + left_ms;
            left_ms > 0
        });
    }
}
