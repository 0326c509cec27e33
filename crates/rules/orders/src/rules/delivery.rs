//! Corrects a closed call's charge, once its instance reports how much of the output has left.

use meterline_protocol::Amount;

use super::Transaction;
use crate::{CallId, Delivery, Ending, State};

/// A refund for a lost answer pledges this fraction of itself, which bounds that unpaid work.
const REFUNDS_PER_PAYMENT: u64 = 10;

impl Transaction<'_> {
    /// A service's confirmation, or a checkpoint that an outage has delayed. If the call was ended, its funds
    /// have been credit since then, and what its payer has used of them meanwhile is written off.
    pub(super) fn late_checkpoint(&mut self, id: CallId, released: Amount) {
        let mut state = self.state(id);
        let State::Closed { job, closed, delivery, at_ms, until_ms } = &mut state else { return };
        if (closed.ending, *delivery) == (Ending::Settled, Delivery::Failed) {
            (*delivery, *until_ms) = (Delivery::Sent, self.retention_end());
        }
        let before = job.checkpoint.max(closed.charge);
        let most = match closed.ending {
            Ending::Interrupted | Ending::TakenBack => job.funded,
            _ => closed.charge,
        };
        job.checkpoint = job.checkpoint.max(released.min(most));
        let (missing, balance) = (job.checkpoint.saturating_sub(before), &mut self.rows.balance);
        if missing > Amount::ZERO {
            let more = missing.min((balance.unspent - balance.held).saturating_sub(balance.due));
            balance.pledged = balance.pledged.saturating_sub(more);
            self.change_charge(job, *at_ms, closed.charge, closed.charge + more);
            self.write_off(job, *at_ms, missing - more);
            closed.charge += more;
        }
        self.set_state(id, state);
    }

    /// An interrupted call whose late checkpoint has paid for all of its answer is finished after all.
    pub(super) fn late_answer(&mut self, id: CallId, cost: Amount) {
        let mut state = self.state(id);
        if let State::Closed { closed, until_ms, .. } = &mut state
            && (closed.ending, closed.charge) == (Ending::Interrupted, cost)
            && cost > Amount::ZERO
        {
            (closed.ending, closed.has_answer) = (Ending::Finished, true);
            *until_ms = self.retention_end();
            self.set_state(id, state);
        }
    }

    /// A retry is about to be told this charge, and its wallet frees the rest of its budget. So no late
    /// checkpoint may raise it any more.
    pub(super) fn make_charge_final(&mut self, id: CallId) {
        let mut state = self.state(id);
        if let State::Closed { job, closed, .. } = &mut state
            && matches!(closed.ending, Ending::Interrupted | Ending::TakenBack)
        {
            job.funded = closed.charge;
            self.set_state(id, state);
        }
    }

    /// A payer can break its connection at will, so a tenth of what it is spared is pledged.
    pub(super) fn break_off(&mut self, id: CallId, mut released: Amount) {
        let mut state = self.state(id);
        let State::Closed { job, closed, delivery, at_ms, .. } = &mut state else { return };
        if let Delivery::BrokenOff(earlier) = *delivery {
            released = released.max(earlier);
        }
        let kept = released.max(job.checkpoint).min(closed.charge);
        let refund = closed.charge - kept;
        if *delivery != Delivery::Sent && !closed.has_answer && refund > Amount::ZERO {
            self.change_charge(job, *at_ms, closed.charge, kept);
            self.write_off(job, *at_ms, refund);
            self.pledge(job.spent_pledge.saturating_sub(kept));
            self.demand_pledge(Amount(refund.0.div_ceil(REFUNDS_PER_PAYMENT)));
            (closed.charge, closed.ending) = (kept, Ending::TakenBack);
        }
        let awaits_retry = *delivery != Delivery::Sent && closed.has_answer;
        *delivery = if awaits_retry { Delivery::BrokenOff(released) } else { Delivery::Sent };
        self.set_state(id, state);
    }
}
