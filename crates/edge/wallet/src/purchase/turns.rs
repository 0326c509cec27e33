//! When a call that lacks funds waits for the wallet's other calls.

use std::time::Duration;

use super::{CallState, Purchase};
use crate::pair::Turn;

/// No call waits for a stream that its program has not read for this long.
const UNREAD: Duration = Duration::from_secs(1);

impl Purchase<'_> {
    pub fn join_queue(&mut self) -> Turn {
        let (is_new, has_no_limit) = (!self.has_begun, self.limit == 0);
        let turn = Turn { is_new, has_no_limit, call: self.number };
        self.pair_mut().active.remove(&turn.call);
        self.pair_mut().waiting.insert(turn);
        turn
    }

    pub fn leave_queue(&mut self, turn: Turn) {
        self.pair_mut().waiting.remove(&turn);
        if !self.has_ended {
            self.pair_mut().active.insert(turn.call);
        }
    }

    pub fn is_first_in_queue(&self) -> bool {
        self.pair().waiting.first().is_some_and(|turn| turn.call == self.number)
    }

    /// A call whose answer is due holds its funds only while no other call needs them.
    pub fn note_due(&mut self) {
        self.pair_mut().releases += 1;
    }

    /// Whether another call has released funds since this one's last order.
    pub fn may_have_funds(&self) -> bool {
        self.releases_seen != self.pair().releases
    }

    /// Whether no other call is making progress, so that to wait is of no use.
    pub fn is_alone(&self) -> bool {
        let is_idle = |it: &u64| *it == self.number || self.is_unread(&self.shared.calls[it]);
        self.pair().active.iter().all(is_idle)
    }

    /// Whether there are other calls under way, and all are streams that nobody reads.
    pub fn waits_for_unread(&self) -> bool {
        !self.pair().active.is_empty() && self.is_alone()
    }

    pub(super) fn is_unread(&self, call: &CallState) -> bool {
        call.unread_since.is_some_and(|since| self.wallet.environment.now() > since + UNREAD)
    }
}
