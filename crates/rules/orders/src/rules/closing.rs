//! How a call ends, and when its charge is taken back. A payer is charged only for what it can have.

use meterline_protocol::Amount;

use super::{Transaction, unused_row_ms};
use crate::{
    CallId, Closed, Delivery, Ending, InstanceId, Job, RETENTION_MS, State, Token, Verdict, Work,
};

/// How long a charge that is in doubt waits for its payer's word.
const DOUBT_MS: u64 = 30 * 24 * 3600 * 1000;
/// How long a tool's call that was cut off is known to be unpaid, since its server may keep the response.
const RESUMABLE_MS: u64 = 24 * 3600 * 1000;
/// The age of the oldest id that a wallet tries for a named call.
const FOLLOWED_MS: u64 = 45 * 60 * 1000;
/// A call with more cancelled requests than this is withdrawn.
const MAX_CANCELLED: usize = 64;

impl Transaction<'_> {
    pub(super) fn checkpoint(&mut self, id: CallId, charge: Amount) {
        let mut state = self.state(id);
        if let State::Running { job, .. } = &mut state {
            job.checkpoint = job.checkpoint.max(charge.min(job.funded));
            self.set_state(id, state);
        }
    }

    /// The work of a call that is no longer running is discarded.
    pub(super) fn finish(&mut self, id: CallId, work: Work, has_answer: bool) -> Verdict {
        if let State::Running { mut job, .. } = self.state(id) {
            job.is_read = work.is_read;
            let (owner, funded) = (job.owner, job.funded);
            self.release_funds(&job);
            self.write_off(&job, self.context.now_ms, work.written_off);
            if work.cost > funded && has_answer {
                self.rows.balance.due += funded;
                let until_ms = self.context.now_ms.saturating_add(work.time_to_pay_ms);
                self.set_state(id, State::Due { job, cost: work.cost, until_ms });
            } else {
                let charge = work.cost.min(funded);
                self.charge(id, job, charge, has_answer, owner);
                self.demand_pledge(work.pledge.min(funded - charge));
            }
        }
        self.outcome(id, self.job(id).map(|job| job.owner))
    }

    /// Closes a call whose answer the request with this token is about to send.
    pub(super) fn charge(
        &mut self,
        id: CallId,
        job: Job,
        charge: Amount,
        has_answer: bool,
        token: Token,
    ) {
        let delivery = match charge > job.checkpoint {
            true => Delivery::Pending(self.context.instance, token),
            false => Delivery::Sent,
        };
        let closed = Closed { charge, ending: Ending::Finished, has_answer };
        self.close(id, job, closed, delivery, RETENTION_MS);
    }

    /// Only the service knows whether it did the work, so its payer's word never undoes one that is `Sent`.
    pub(super) fn settle(&mut self, id: CallId, job: Job, delivery: Delivery, keep_ms: u64) {
        let closed = Closed { charge: job.funded, ending: Ending::Settled, has_answer: false };
        self.close(id, job, closed, delivery, keep_ms);
    }

    /// Whether a settlement's service is still within the time that it has named for its work.
    fn awaits_service(&self, id: CallId) -> bool {
        let State::Closed { closed, delivery, at_ms, until_ms, .. } = self.state(id) else {
            return false;
        };
        (closed.ending, delivery) == (Ending::Settled, Delivery::Failed)
            && (self.context.now_ms + 1..at_ms + DOUBT_MS).contains(&until_ms)
    }

    pub(super) fn extend(&mut self, id: CallId, work_ms: u64) {
        let mut state = self.state(id);
        if let State::Closed { closed, delivery: Delivery::Failed, until_ms, .. } = &mut state
            && closed.ending == Ending::Settled
        {
            *until_ms = self.context.now_ms.saturating_add(work_ms);
            self.set_state(id, state);
        }
    }

    pub(super) fn interrupt(&mut self, id: CallId) {
        if let State::Running { job, .. } = self.state(id) {
            self.release_funds(&job);
            let closed =
                Closed { charge: job.checkpoint, ending: Ending::Interrupted, has_answer: false };
            self.close(id, job, closed, Delivery::Sent, RETENTION_MS);
        }
    }

    pub(super) fn decline(&mut self, id: CallId, seq: u32) {
        let mut state = self.state(id);
        if let State::Running { declined, .. } = &mut state {
            *declined = seq;
            self.set_state(id, state);
            self.leave_queue(id);
        }
        self.withhold(id);
    }

    fn release_funds(&mut self, job: &Job) {
        self.rows.balance.held -= job.funded;
        self.pledge(job.spent_pledge);
    }

    /// Other calls may have used its funds already.
    pub(super) fn release_due(&mut self, job: &Job) {
        self.rows.balance.due = self.rows.balance.due.saturating_sub(job.funded);
    }

    /// Closes a due call. Its answer is dropped, so it costs nothing.
    fn withhold(&mut self, id: CallId) {
        if let State::Due { job, cost, .. } = self.state(id) {
            self.release_due(&job);
            self.pledge(job.funded);
            self.write_off(&job, self.context.now_ms, cost);
            let closed = Closed { charge: Amount::ZERO, ending: Ending::Unpaid, has_answer: false };
            self.close(id, job, closed, Delivery::Sent, RETENTION_MS);
        }
    }

    /// Acts on the payer's word that it has left a call. Returns whether the call has ended.
    pub(super) fn end_unanswered(&mut self, id: CallId) -> bool {
        self.leave_queue(id);
        let mut state = self.state(id);
        match &mut state {
            State::Unfunded { .. } if !self.can_start(id) => {}
            &mut State::Unfunded { until_ms } => self.set_state(id, State::Withdrawn { until_ms }),
            State::Withdrawn { .. } => {}
            State::Running { instance, .. } if !self.is_alive(*instance) => self.interrupt(id),
            State::Running { is_abandoned, .. } => {
                *is_abandoned = true;
                self.set_state(id, state);
                return false;
            }
            State::Due { .. } => self.withhold(id),
            State::Closed { .. } if self.awaits_service(id) => return false,
            State::Closed { delivery: Delivery::Failed, .. } => self.undo_charge(id, true),
            State::Closed { delivery, .. } if self.is_in_doubt(*delivery) => self.take_back(id),
            State::Closed { delivery, .. } => return !matches!(delivery, Delivery::Pending(..)),
        }
        true
    }

    /// Keeps the row of a call that has ended, and that another of the same millisecond follows. A
    /// wallet with no memory finds that one only by passing this one.
    pub(super) fn keep_as_followed(&mut self, id: CallId) {
        let mut state = self.state(id);
        let has_room =
            state.has_run() || unused_row_ms(self.rows.balance.unused_rows) == RETENTION_MS;
        if let State::Closed { delivery: Delivery::Sent | Delivery::BrokenOff(_), until_ms, .. }
        | State::Withdrawn { until_ms } = &mut state
            && has_room
        {
            *until_ms = (id.unix_ms() + FOLLOWED_MS).max(*until_ms);
            self.set_state(id, state);
        }
    }

    /// A retry of a closed call. It takes over an answer that is in doubt. If none is stored, the
    /// retry is the payer's word that it had none.
    pub(super) fn redeliver(&mut self, id: CallId, token: Token) {
        let State::Closed { closed, delivery, .. } = self.state(id) else { return };
        match delivery {
            Delivery::Pending(_, sender) if sender == token => {}
            // The store may have dropped the answer, so the retry confirms it only once it has it.
            Delivery::BrokenOff(_) => {}
            _ if !self.is_in_doubt(delivery) => {}
            _ if closed.has_answer => {
                self.set_delivery(id, Delivery::Pending(self.context.instance, token));
            }
            Delivery::Failed if self.awaits_service(id) => {}
            Delivery::Failed => self.undo_charge(id, true),
            _ => self.take_back(id),
        }
    }

    /// The verdict on a retry that comes while another request is sending the stored answer. If two sent
    /// it, the failure of one would show nothing.
    pub(super) fn other_sender(&self, id: CallId, token: Token) -> Option<Verdict> {
        match &self.rows.calls.get(&id)?.state {
            State::Closed { closed, delivery: Delivery::Pending(_, sender), .. }
                if closed.has_answer && *sender != token =>
            {
                Some(Verdict::Sending)
            }
            _ => None,
        }
    }

    pub(super) fn confirm(&mut self, id: CallId) {
        self.set_delivery(id, Delivery::Sent);
    }

    pub(super) fn lose_answer(&mut self, id: CallId) {
        let mut state = self.state(id);
        if let State::Closed { ref mut closed, delivery: Delivery::BrokenOff(released), .. } = state
        {
            // Its payer may have caused this, so the refund has the bound of an answer that was never stored.
            closed.has_answer = false;
            self.set_state(id, state);
            self.break_off(id, released);
        } else {
            self.undo_charge(id, true);
        }
    }

    /// A payer that hangs up can make its request fail, and so pledges as for an answer that broke off.
    fn lose_unsent_answer(&mut self, id: CallId) {
        if let State::Closed { delivery: Delivery::Failed, .. } = self.state(id) {
            self.set_delivery(id, Delivery::BrokenOff(Amount::ZERO));
            self.lose_answer(id);
        } else {
            self.take_back(id);
        }
    }

    /// The instance that was to send the answer has ended, which no payer can bring about.
    pub(super) fn take_back(&mut self, id: CallId) {
        self.undo_charge(id, false);
    }

    /// An answer that broke off is left for its retry, since its charge might not all come back.
    fn undo_charge(&mut self, id: CallId, may_be_payers_doing: bool) {
        let mut state = self.state(id);
        if let State::Closed { job, closed, delivery, at_ms, until_ms } = &mut state
            && matches!(delivery, Delivery::Pending(..) | Delivery::Failed)
        {
            // A service that is only late may yet confirm it.
            if closed.ending == Ending::Settled {
                *until_ms = *at_ms + DOUBT_MS;
            }
            self.change_charge(job, *at_ms, closed.charge, job.checkpoint);
            // A payer can crowd its own due answers out of the store, so that they cannot be sent.
            if may_be_payers_doing && closed.charge > job.funded {
                self.pledge(closed.charge + job.funded);
            } else {
                self.pledge(job.spent_pledge.saturating_sub(job.checkpoint));
            }
            *closed =
                Closed { charge: job.checkpoint, ending: Ending::TakenBack, has_answer: false };
            *delivery = Delivery::Sent;
            self.set_state(id, state);
        }
    }

    pub(super) fn unstart(&mut self, id: CallId, token: Token) {
        if let State::Running { job, is_abandoned: false, .. } = self.state(id)
            && job.owner == token
        {
            self.release_funds(&job);
            self.set_state(id, State::Unfunded { until_ms: self.retention_end() });
        }
        self.cancel(id, token);
    }

    pub(super) fn cancel(&mut self, id: CallId, token: Token) {
        match self.state(id) {
            State::Running { job, .. } if job.owner == token => return self.interrupt(id),
            State::Closed { delivery: Delivery::Pending(_, sender), .. } if sender == token => {
                return self.set_delivery(id, Delivery::Failed);
            }
            State::Closed { mut job, closed, at_ms, .. } if closed.ending == Ending::Settled => {
                if job.owner == token {
                    self.change_charge(&mut job, at_ms, closed.charge, Amount::ZERO);
                    self.pledge(job.spent_pledge);
                    self.set_state(id, State::Unfunded { until_ms: self.retention_end() });
                }
            }
            State::Unfunded { .. } if self.can_start(id) => {}
            State::Due { .. } => {}
            _ => return,
        }
        let is_full =
            self.rows.calls.get(&id).is_some_and(|it| it.cancelled.len() >= MAX_CANCELLED);
        if !is_full {
            self.note_request(id, |call| {
                let is_new = !call.cancelled.contains(&token);
                call.cancelled.extend(is_new.then_some(token));
                is_new
            });
        } else if let State::Unfunded { until_ms } = self.state(id) {
            self.set_state(id, State::Withdrawn { until_ms });
        }
    }

    pub(super) fn sweep(&mut self, id: CallId) {
        let Some(call) = self.rows.calls.get(&id) else { return };
        if call.deadline_ms().is_some_and(|deadline| deadline > self.context.now_ms) {
            return;
        }
        let mut state = call.state.clone();
        match &mut state {
            State::Running { instance, .. } if self.is_alive(*instance) => {}
            State::Running { .. } => self.interrupt(id),
            State::Due { .. } => self.withhold(id),
            State::Closed { job, delivery: Delivery::BrokenOff(_), .. } if job.is_read => {
                self.lose_answer(id);
                self.drop_call(id);
            }
            // Nobody has come for it, so the doubt goes to its payer.
            State::Closed { job, delivery, .. } if job.is_read && self.is_in_doubt(*delivery) => {
                self.lose_unsent_answer(id);
                self.drop_call(id);
            }
            State::Closed { delivery, at_ms, until_ms, .. }
                if self.is_in_doubt(*delivery) && *until_ms < *at_ms + DOUBT_MS =>
            {
                (*delivery, *until_ms) = (Delivery::Failed, *at_ms + DOUBT_MS);
                self.set_state(id, state);
            }
            State::Closed { job, closed, at_ms, until_ms, .. }
                if may_be_resumed(job, *closed) && self.context.now_ms < *at_ms + RESUMABLE_MS =>
            {
                *until_ms = *at_ms + RESUMABLE_MS;
                self.set_state(id, state);
            }
            _ => self.drop_call(id),
        }
    }

    pub(super) fn is_alive(&self, instance: InstanceId) -> bool {
        instance == self.context.instance || (self.context.is_alive)(instance)
    }

    /// Whether only the payer can know if it had the answer.
    fn is_in_doubt(&self, delivery: Delivery) -> bool {
        match delivery {
            Delivery::Pending(instance, _) => !self.is_alive(instance),
            Delivery::Failed => true,
            Delivery::Sent | Delivery::BrokenOff(_) => false,
        }
    }

    /// The caller has released the call's funds.
    fn close(
        &mut self,
        id: CallId,
        mut job: Job,
        closed: Closed,
        delivery: Delivery,
        keep_ms: u64,
    ) {
        job.spent_pledge = self.take_pledged(closed.charge);
        let at_ms = self.context.now_ms;
        self.change_charge(&mut job, at_ms, Amount::ZERO, closed.charge);
        self.leave_queue(id);
        self.set_state(
            id,
            State::Closed { job, closed, delivery, at_ms, until_ms: at_ms + keep_ms },
        );
    }

    fn set_delivery(&mut self, id: CallId, new: Delivery) {
        let mut state = self.state(id);
        if let State::Closed { delivery, .. } = &mut state {
            *delivery = new;
            self.set_state(id, state);
        }
    }
}

/// Whether it may be a tool's call that was cut off uncharged, however that came about. Once its row
/// is gone, a response that its server has kept would pass for paid.
fn may_be_resumed(job: &Job, closed: Closed) -> bool {
    job.item.model.is_some()
        && !job.is_read
        && closed.charge == Amount::ZERO
        && matches!(closed.ending, Ending::Interrupted | Ending::TakenBack)
}
