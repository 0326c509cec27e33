//! The verdict on an order.

use meterline_protocol::Amount;

use super::{Transaction, wide};
use crate::{
    Balance, CallId, Closed, Delivery, Ending, Finding, Item, Job, MAX_AHEAD_MS, Pair, Payment,
    Progress, Purpose, RETENTION_MS, State, Take, Token, Verdict,
};

/// The most attempts that one verdict asks about.
const MAX_FETCHED: usize = 64;

impl Transaction<'_> {
    pub(super) fn take(&mut self, take: &Take) -> Verdict {
        let (order, account) = (&take.order, take.order.voucher.account);
        if let Some(behind) = self.learn(account, &take.findings) {
            return behind;
        }
        if !order.is_inquiry() && !self.can_start(order.call) {
            return self.refuse_as_expired(take);
        }
        if !order.is_inquiry()
            && let Some(verdict) = self.screen(take)
        {
            return verdict;
        }
        let mut obstacle = None;
        if let Payment::Unsent(id) = take.payment {
            let Some(pair) = self.rows.pairs.get(&account) else { return Verdict::AskNewest };
            if pair.lacks_proof() && take.findings.is_empty() {
                return Verdict::AskNewest;
            }
            let is_higher = order.voucher.total > pair.newest;
            // A voucher would replace the figure of its signer's credit, so that is read first.
            if pair.run != self.context.run && !pair.is_final && (is_higher || order.is_inquiry()) {
                return Verdict::AskNewest;
            }
            if !order.is_inquiry() && !pair.is_final && is_higher {
                let state = self.rows.calls.get(&take.target()).map(|call| &call.state);
                let is_under_way = matches!(state, Some(State::Running { .. } | State::Due { .. }));
                match self.open_attempt(order, id, is_under_way) {
                    send @ Verdict::Send(_) => return send,
                    other => obstacle = Some(other),
                }
            }
        }
        for &call in &order.unanswered {
            if self.end_unanswered(call) {
                self.ended.push(call);
            }
            if call != order.call && call.unix_ms() == order.call.unix_ms() {
                self.keep_as_followed(call);
            }
        }
        if order.asks_for_refund() {
            return self.take_refund_order(take);
        }
        if order.is_inquiry() {
            return Verdict::Done;
        }
        let payment = if obstacle.is_some() { Payment::Delayed } else { take.payment };
        let verdict = match self.spend(take, payment) {
            Ok(()) => self
                .other_sender(take.target(), take.token)
                .filter(|_| !matches!(take.purpose, Purpose::Decline))
                .unwrap_or_else(|| self.outcome(take.target(), Some(take.token))),
            Err(short @ (Verdict::Short { .. } | Verdict::Queued))
                if payment != Payment::Delayed =>
            {
                short
            }
            Err(short @ (Verdict::Short { .. } | Verdict::Queued)) => {
                return obstacle.unwrap_or(short);
            }
            Err(undecided) => return undecided,
        };
        let request = (order.seq, take.token);
        self.note_request(order.call, |call| call.last.replace(request) != Some(request));
        verdict
    }

    /// An id that is too old stays so if the clock is put back, since its wallet goes on to another.
    fn refuse_as_expired(&mut self, take: &Take) -> Verdict {
        let id_ms = take.order.call.unix_ms();
        if (self.rows.balance.floor_ms + 1..self.context.now_ms).contains(&id_ms) {
            // A stranger's order must leave no row.
            if self.rows.pairs.contains_key(&take.order.voucher.account)
                || self.rows.balance.unspent > Amount::ZERO
            {
                self.rows.balance.floor_ms = id_ms;
            } else if matches!(take.payment, Payment::Unsent(_)) {
                return Verdict::AskNewest;
            }
        }
        Verdict::Expired
    }

    /// The verdict on an order that can do nothing more. Its voucher is then not sent either.
    fn screen(&self, take: &Take) -> Option<Verdict> {
        let (order, call) = (&take.order, self.rows.calls.get(&take.order.call));
        // A later order can come between a commit and its repeat, which must still learn its duty.
        // An answer that broke off is no one request's duty, so only a fresh order may fetch it.
        let state = self.rows.calls.get(&take.target()).map(|call| &call.state);
        if !matches!(state, Some(State::Closed { delivery: Delivery::BrokenOff(_), .. }))
            && let duty @ (Verdict::Started(_)
            | Verdict::Settled { .. }
            | Verdict::Closed { must_confirm: true, .. }) =
                self.outcome(take.target(), Some(take.token))
        {
            return Some(duty);
        }
        if let Some(call) = call {
            let request = (order.seq, take.token);
            let is_used = call.last.is_some_and(|last| order.seq <= last.0 && last != request);
            if is_used || call.cancelled.contains(&take.token) {
                return Some(Verdict::Replay);
            }
        }
        let can_fund = match take.purpose {
            Purpose::Start { funds: price, .. }
            | Purpose::Settle { price, .. }
            | Purpose::Escrow { price, .. } => price <= order.limit,
            _ => false,
        };
        let is_unfunded = matches!(self.state(take.target()), State::Unfunded { .. });
        (is_unfunded && !can_fund).then_some(Verdict::NotStarted)
    }

    /// Whether an order could start this call, if it is unfunded.
    pub(super) fn can_start(&self, id: CallId) -> bool {
        let now_ms = self.context.now_ms;
        let floor_ms = self.rows.balance.floor_ms.max(now_ms.saturating_sub(RETENTION_MS));
        self.rows.calls.contains_key(&id)
            || (floor_ms + 1..=self.time_for_new_calls() + MAX_AHEAD_MS).contains(&id.unix_ms())
    }

    /// The store's clock, unless that has been put back behind the floor, which would leave no valid id.
    pub(super) fn time_for_new_calls(&self) -> u64 {
        self.context.now_ms.max(self.rows.balance.floor_ms + 1)
    }

    fn spend(&mut self, take: &Take, payment: Payment) -> Result<(), Verdict> {
        let (id, order) = (take.target(), &take.order);
        let job = |item: &Item, funded| Job {
            account: order.voucher.account,
            item: item.clone(),
            owner: take.token,
            funded,
            reserve: order.reserve.unwrap_or_default(),
            checkpoint: Amount::ZERO,
            spent_pledge: Amount::ZERO,
            spent_doubt: Amount::ZERO,
            is_read: false,
        };
        self.back_pledge();
        match (&take.purpose, self.state(id)) {
            (Purpose::Start { item, funds, is_whole }, State::Unfunded { .. }) => {
                let Balance { due, pledged, unbacked, .. } = self.rows.balance;
                let barred = match is_whole {
                    true => self.kept_for_due(payment),
                    false => (due + pledged).saturating_add(unbacked),
                };
                self.require(take, payment, *funds, barred)?;
                self.rows.balance.held += *funds;
                let spent_pledge = if *is_whole { self.take_pledged(*funds) } else { Amount::ZERO };
                let (job, instance) =
                    (Job { spent_pledge, ..job(item, *funds) }, self.context.instance);
                self.set_state(
                    id,
                    State::Running { job, instance, declined: 0, is_abandoned: false },
                );
            }
            (Purpose::Settle { item, price, keep_ms }, State::Unfunded { .. }) => {
                self.require(take, payment, *price, self.kept_for_due(payment))?;
                self.settle(id, job(item, *price), Delivery::Sent, *keep_ms);
            }
            (Purpose::Escrow { item, price, work_ms }, State::Unfunded { .. }) => {
                self.require(take, payment, *price, self.kept_for_due(payment))?;
                self.settle(id, job(item, *price), Delivery::Failed, *work_ms);
            }
            // There is no answer to repeat, and the charge may yet fall.
            (
                Purpose::Start { .. },
                State::Closed { job, closed, delivery: Delivery::Pending(sender, _), .. },
            ) if !closed.has_answer && self.is_alive(sender) => {
                return Err(Verdict::Running(Progress {
                    funded: job.funded,
                    ..Progress::default()
                }));
            }
            (Purpose::Decline, _) => self.decline(id, order.seq),
            (Purpose::TopUp(_), _) => {
                if let State::Unfunded { until_ms } = self.state(order.call) {
                    let funded = self.job(id).map_or(Amount::ZERO, |job| job.funded);
                    self.resume(take, payment, funded.saturating_add(order.limit))?;
                    self.set_state(order.call, State::Withdrawn { until_ms });
                }
            }
            _ => self.resume(take, payment, order.limit)?,
        }
        Ok(())
    }

    fn resume(&mut self, take: &Take, payment: Payment, limit: Amount) -> Result<(), Verdict> {
        let id = take.target();
        match self.state(id) {
            State::Running { instance, .. } if !self.is_alive(instance) => self.interrupt(id),
            State::Running { job, instance, declined, is_abandoned } if limit > job.funded => {
                self.require(take, payment, limit - job.funded, self.kept_for_due(payment))?;
                self.rows.balance.held += limit - job.funded;
                let spent_pledge = job.spent_pledge + self.take_pledged(limit - job.funded);
                let job = Job { funded: limit, spent_pledge, ..job };
                self.set_state(id, State::Running { job, instance, declined, is_abandoned });
            }
            State::Due { job, cost, .. } if limit >= cost => {
                let kept = self.kept_for_due(payment);
                self.require(take, payment, cost - job.funded.min(kept), kept)?;
                self.release_due(&job);
                self.charge(id, job, cost, true, take.token);
            }
            State::Closed { .. } => self.redeliver(id, take.token),
            _ => {}
        }
        if matches!(take.purpose, Purpose::Start { .. }) {
            self.make_charge_final(id);
        }
        Ok(())
    }

    /// Due calls keep their funds, which may be other wallets' payments, until the deposit is spent.
    /// They then pool them, to finish as many as they can.
    fn kept_for_due(&self, payment: Payment) -> Amount {
        if payment.is_refused() { Amount::ZERO } else { self.rows.balance.due }
    }

    /// Succeeds if the call may have `amount` of the credit, leaving `barred` untouched.
    fn require(
        &mut self,
        take: &Take,
        payment: Payment,
        amount: Amount,
        barred: Amount,
    ) -> Result<(), Verdict> {
        self.check_reserves(take, amount)?;
        let (id, voucher) = (take.target(), &take.order.voucher);
        let has_started = self.job(id).is_some();
        let Balance { unspent, held, unbacked, .. } = self.rows.balance;
        let can_wait =
            matches!(payment, Payment::Unsent(_) | Payment::Reached) && take.order.seq > 0;
        let ahead = self.amount_ahead(id, has_started && payment.is_refused(), can_wait);
        let mut free = wide(unspent - held) - wide(barred) - ahead;
        if !has_started && unbacked > Amount::ZERO {
            free = free.min(wide(amount) - wide(unbacked));
        }
        let is_behind = |pair: &Pair| voucher.total > pair.newest && !pair.is_final;
        let is_unproven = payment == Payment::Reached
            && self
                .rows
                .pairs
                .get(&voucher.account)
                .map_or(voucher.total > Amount::ZERO, |it| is_behind(it));
        if wide(amount) <= free {
            // The credit may be another call's, which could not find this one's money in its place.
            if is_unproven {
                return Err(Verdict::AskNewest);
            }
            if !has_started && !self.has_paid(voucher.account) && !take.is_signer_known {
                return Err(Verdict::AskSigner);
            }
            let is_unanchored = take.findings.iter().any(|it| matches!(it, Finding::Unanchored));
            if !has_started && amount > Amount::ZERO && is_unanchored {
                return Err(Verdict::AskAnchor);
            }
            self.leave_queue(id);
            self.rows.balance.awaits_pledge = false;
            self.pledge_pooled(id, amount);
            return Ok(());
        }
        let pair = self.pair(voucher.account);
        let missing = wide(amount) - free - wide(pair.over_cap);
        if missing <= 0 {
            return Err(Verdict::AtCap { room: Amount::ZERO });
        }
        let reached = match payment {
            Payment::Reached => pair.newest.max(voucher.total),
            Payment::Frozen => Amount::MAX,
            _ => pair.newest,
        };
        let overtaken = self.rows.attempts_within(voucher.account, Amount::ZERO, reached);
        let overtaken = Vec::from_iter(overtaken.take(MAX_FETCHED));
        if !overtaken.is_empty() {
            return Err(Verdict::Fetch(overtaken));
        }
        if is_unproven {
            return Err(Verdict::AskNewest);
        }
        match payment {
            _ if can_wait => self.join_queue(id, amount, has_started),
            // Its voucher is signed, and may yet be paid.
            Payment::Delayed => {}
            _ => self.leave_queue(id),
        }
        let [need, ahead] = [wide(pair.newest) + missing, ahead]
            .map(|amount| u64::try_from(amount).map_or(Amount::MAX, Amount));
        Err(Verdict::Short { need, ahead })
    }

    /// The call's state, as the request with this token is to be told it.
    pub(super) fn outcome(&self, id: CallId, token: Option<Token>) -> Verdict {
        let Some(call) = self.rows.calls.get(&id) else { return Verdict::NotStarted };
        let is_owner = self.job(id).is_some_and(|job| Some(job.owner) == token);
        match call.state {
            State::Unfunded { .. } => Verdict::NotStarted,
            State::Withdrawn { .. } => Verdict::Closed {
                closed: Closed {
                    charge: Amount::ZERO,
                    ending: Ending::Withdrawn,
                    has_answer: false,
                },
                must_confirm: false,
            },
            State::Running { ref job, declined, is_abandoned, .. } => {
                let progress = Progress { funded: job.funded, declined, is_abandoned };
                if is_owner { Verdict::Started(progress) } else { Verdict::Running(progress) }
            }
            State::Due { ref job, cost, .. } => Verdict::Due { funded: job.funded, cost },
            State::Closed { closed, .. } if is_owner && closed.ending == Ending::Settled => {
                Verdict::Settled { charge: closed.charge }
            }
            State::Closed { closed, delivery, .. } => {
                let must_confirm = matches!(delivery, Delivery::Pending(_, by) if Some(by) == token)
                    || matches!(delivery, Delivery::BrokenOff(_));
                Verdict::Closed { closed, must_confirm }
            }
        }
    }

    pub(super) fn job(&self, id: CallId) -> Option<&Job> {
        match &self.rows.calls.get(&id)?.state {
            State::Unfunded { .. } | State::Withdrawn { .. } => None,
            State::Running { job, .. } | State::Due { job, .. } | State::Closed { job, .. } => {
                Some(job)
            }
        }
    }
}
