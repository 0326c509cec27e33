//! Sends a call's orders until one is funded or the call must fail. This is the table of errors in
//! `docs/x402.md`. Any of these futures may be dropped at any time.

use std::{convert::Infallible, future::pending, sync::Arc, time::Duration};

use http::header::HeaderValue;
use meterline_billing::{
    Origin,
    x402::{self, Payload},
};
use meterline_orders::Order;
use parking_lot::Mutex;
use serde::Serialize;
use serde_json::Value;

use crate::{
    Lost, Need, PaymentError, Request, Target, Transport, Units, Wallet, amount,
    call_state::Sent,
    messages::{Report, Settlement, Terms},
    pair::Turn,
    purchase::{Author, Purchase, Start},
    transport::Reply,
    units,
};

/// How many replies may decide nothing, before a call that has not begun fails.
pub const MAX_TRIES: u32 = 5;
/// The pause after such a reply grows by this much each time, for that many times.
pub const BACKOFF: Duration = Duration::from_millis(250);
/// The pause after an instance has no store, which doubles while that repeats. The next instance may have one.
const OUTAGE_PAUSE: Duration = Duration::from_millis(40);
/// How long a gateway waits for a call's money by default, and so how long a call tries or waits.
const TIME_TO_PAY: Duration = Duration::from_secs(60);
/// How long a call whose connection broke waits for work that the server says is still running, beyond
/// the time that the server names.
pub const RETRY_FOR: Duration = Duration::from_secs(540);
/// The first pause of a call that asks whether it is its turn.
pub const POLL: Duration = Duration::from_millis(10);
/// It pauses no longer than this for each call that is ahead of it.
const POLL_PER_PLACE: Duration = Duration::from_millis(20);
/// Its longest pause, which is half of the time for which a server keeps its place.
const MAX_POLL: Duration = Duration::from_secs(1);
/// How long it leaves the calls ahead of it to their own wallets.
const PAY_FOR_OTHERS_AFTER: Duration = Duration::from_secs(1);
/// A gateway writes to a stream at least every 15 s. So one that runs, and is silent for longer, is being held back.
const HELD_BACK: Duration = Duration::from_secs(18);
/// How long a gateway that has just woken gets to write.
const WAKING: Duration = Duration::from_secs(2);

/// As [`x402::Payment`], but it repeats any fields of the requirements that we do not know.
#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Header<'a> {
    x402_version: u64,
    accepted: &'a Value,
    payload: Payload,
}

/// Pays for one call, and ends it when it is dropped.
pub struct Payer {
    wallet: Arc<Wallet>,
    number: u64,
    origin: String,
    /// How often its answer has broken off, and when it first did.
    breaks: Mutex<Option<(u32, Duration)>>,
}

/// What a call that lacks funds does before its next order.
enum Remedy {
    Send,
    Pause,
    /// It fails with this unless another call releases funds.
    Wait(PaymentError),
}

struct Queued<'a>(&'a Payer, Turn);

impl Drop for Queued<'_> {
    fn drop(&mut self) {
        self.0.purchase().leave_queue(self.1);
    }
}

impl Drop for Payer {
    fn drop(&mut self) {
        self.purchase().remove();
    }
}

impl Payer {
    /// `used` is how much of the ceiling the call has used at another provider. It gives `None` while
    /// an earlier try of the same request is still open.
    pub fn open(
        wallet: Arc<Wallet>,
        request: &Request,
        terms: Terms,
        used: Units,
    ) -> Result<Option<Self>, PaymentError> {
        wallet.check_origin(&request.origin)?;
        let number = Purchase::open(&wallet, request, terms, used)?.map(|it| it.number);
        Ok(number.map(|number| Self {
            wallet,
            number,
            origin: request.origin.to_string(),
            breaks: Mutex::default(),
        }))
    }

    /// Takes the wallet's lock.
    pub fn purchase(&self) -> Purchase<'_> {
        Purchase::lock(&self.wallet, self.number)
    }

    /// Sets the call's limit, once the spender's other calls have made room for it if they can.
    pub async fn set_limit(&self, via: &impl Transport, limit: Units) -> Result<(), PaymentError> {
        let deadline = self.now() + TIME_TO_PAY;
        loop {
            {
                let mut purchase = self.purchase();
                let can_pay_part =
                    purchase.least_part.is_some_and(|it| purchase.spender_allows(it));
                let waits = purchase.awaits_spender(limit)
                    && !(can_pay_part || purchase.has_next_need)
                    && self.now() < deadline;
                purchase.note_awaiting_spender(waits);
                if !waits {
                    return purchase.set_limit(limit);
                }
            }
            via.pause(POLL).await;
        }
    }

    /// Streams that shared too little money would all be cut short, so this one may have to wait.
    pub async fn start_stream(&self, via: &impl Transport) -> Result<(), PaymentError> {
        let (since, mut start) = (self.now(), self.purchase().start_stream()?);
        loop {
            let (code, money) = match start {
                Start::Done => return Ok(()),
                Start::Ask => {
                    self.ask_about_deposit(via).await?;
                    start = self.purchase().start_stream()?;
                    continue;
                }
                Start::LacksOwnBudget if self.now() < since + TIME_TO_PAY => {
                    via.pause(POLL).await;
                    start = self.purchase().start_stream()?;
                    continue;
                }
                Start::LacksOwnBudget | Start::LacksBudget => ("budget_spent", "budget"),
                Start::LacksDeposit => ("insufficient_funds", "deposit"),
            };
            let waited = self.wait_until(via, since, true, |it| {
                start = it.start_stream()?;
                Ok(matches!(start, Start::Done | Start::Ask | Start::LacksOwnBudget))
            });
            if !waited.await? {
                let message = format!("the streams under way may need the rest of the {money}");
                return Err(PaymentError::new(code, message));
            }
        }
    }

    async fn ask_about_deposit(&self, via: &impl Transport) -> Result<(), PaymentError> {
        let inquiry = self.purchase().draft_inquiry();
        let terms = self.purchase().terms.clone();
        let reply = Reply::new(via.send(Target::Inquire, Some(self.header(inquiry, terms))).await);
        let mut purchase = self.purchase();
        if !purchase.follow(reply.settlement.as_ref().map_or(&[], |it| &it.moves))? {
            purchase.hear_deposit(reply.settlement.and_then(|it| it.report).as_ref());
        }
        Ok(())
    }

    /// If this is lost, the gateway ends the call at its timeout.
    pub async fn decline(&self, via: &impl Transport, target: Target) {
        let _ = via.send(target, Some(self.sign(false).0)).await;
    }

    /// If a hop holds the stream back, with its needs, this pays all that it may cost. It must be
    /// dropped once any of the response comes.
    pub async fn watch_for_a_hop(
        &self,
        via: &impl Transport,
        origin: &Origin,
        has_head: bool,
    ) -> Infallible {
        loop {
            via.watch(HELD_BACK).await;
            // It is boxed, or the state of this rare step would be part of every read.
            if Box::pin(self.pay_ahead(via, origin, has_head)).await {
                return pending().await;
            }
        }
    }

    /// Returns whether the stream is held back.
    async fn pay_ahead(&self, via: &impl Transport, origin: &Origin, has_head: bool) -> bool {
        let is_awaited = |it: Purchase| {
            it.limit < it.reserve() && (has_head || (it.is_in_doubt && !it.has_begun))
        };
        let call = self.purchase().id;
        if !is_awaited(self.purchase())
            || !Reply::new(via.send(Target::Pay(call), Some(self.sign(false).0)).await).is_funded()
        {
            return false;
        }
        // With no head yet, the call may only just have begun.
        via.watch(if has_head { WAKING } else { HELD_BACK }).await;
        if !is_awaited(self.purchase()) || self.wallet.check_origin(origin).is_err() {
            return false;
        }
        let before = self.purchase().limit;
        let (limit, least) = (amount(self.purchase().reserve()), Some(amount(before + 1)));
        if self.pay_need(via, Need { call, limit, least }).await.is_err() {
            let _ = self.purchase().set_limit(before);
        }
        true
    }

    pub fn leave(&self) -> Option<HeaderValue> {
        let mut purchase = self.purchase();
        if !(purchase.has_begun || purchase.is_in_doubt) || purchase.fingerprint.is_some() {
            return None;
        }
        purchase.give_up();
        let (order, terms) = (purchase.draft_leaving(), purchase.terms.clone());
        drop(purchase);
        Some(self.header(order, terms))
    }

    /// Asks for the stored answer of a call that has ended.
    pub async fn fetch_again<T: Transport>(&self, via: &T) -> Option<Reply<T::Body>> {
        let since = self.now();
        let (breaks, first_at) =
            self.breaks.lock().map_or((1, since), |(count, at)| (count + 1, at));
        *self.breaks.lock() = Some((breaks, first_at));
        if breaks >= MAX_TRIES {
            if since >= first_at + TIME_TO_PAY {
                return None;
            }
            via.pause(self.poll_pause(first_at)).await;
        }
        let mut running_at = since;
        let mut latest = since + RETRY_FOR;
        while self.now() < latest.min(running_at + TIME_TO_PAY) {
            let reply = Reply::new(via.send(Target::Call, Some(self.sign(true).0)).await);
            self.purchase().note_closing(&reply);
            if reply.is_funded() {
                return Some(reply);
            }
            let may_come =
                reply.is_undecided(Target::Call) || reply.code() == Some("meterline_running");
            if !may_come || matches!(reply.response, Err(Lost::TimedOut)) {
                break;
            }
            via.pause(BACKOFF + self.poll_pause(since)).await;
            // A gateway can take a minute to notice the break, and then charges for the answer that it stores.
            if reply.code() == Some("meterline_running") {
                (running_at, latest) = (self.now(), since + time_to_run(&reply));
            }
        }
        None
    }

    /// Returns a success, new terms, `meterline_closed`, or a response that ignores the order.
    pub async fn pay<T: Transport>(
        &self,
        via: &T,
        target: Target,
    ) -> Result<Reply<T::Body>, PaymentError> {
        let result = self.send_orders(via, target).await;
        self.purchase().tell_unknown();
        result
    }

    /// Raises the limit to the need's. If only tokens ahead are beyond reach, it pays what it can at once,
    /// and then waits for other calls to free the rest. It returns why, if they do not.
    pub async fn pay_need<T: Transport>(
        &self,
        via: &T,
        need: Need,
    ) -> Result<(Reply<T::Body>, Option<PaymentError>), PaymentError> {
        let since = self.now();
        let (mut reply, mut obstacle) = self.pay_part(via, need).await?;
        while let Some(error) = obstacle.as_ref().filter(|_| reply.is_funded()) {
            let paid = self.purchase().limit;
            let may_rise = if !self.purchase().spender_allows(paid + 1) {
                self.purchase().awaits_spender(units(need.limit))
            } else {
                error.code != "over_ceiling"
                    && self.wait_until(via, since, false, |it| Ok(it.may_have_funds())).await?
            };
            if !may_rise {
                break;
            }
            match self.pay_part(via, need).await {
                Ok(next) => (reply, obstacle) = next,
                Err(error) => {
                    self.purchase().set_limit(paid)?;
                    return Ok((reply, Some(error)));
                }
            }
        }
        Ok((reply, obstacle))
    }

    /// It waits for other calls only if no part that it can pay would let more output through.
    async fn pay_part<T: Transport>(
        &self,
        via: &T,
        need: Need,
    ) -> Result<(Reply<T::Body>, Option<PaymentError>), PaymentError> {
        let before = self.purchase().limit;
        let least = units(need.least.unwrap_or(need.limit)).max(before + 1);
        let (mut limit, mut obstacle, mut tries) = (before.max(units(need.limit)), None, 0);
        self.purchase().least_part = Some(least);
        loop {
            let pay = async {
                self.set_limit(via, limit).await?;
                self.pay(via, Target::Pay(need.call)).await
            };
            let error = match pay.await {
                Ok(reply) => return Ok((reply, obstacle)),
                Err(error) => error,
            };
            (limit, tries) = (limit - error.excess, tries + 1);
            if error.excess == 0 || limit < least || self.purchase().has_ended || tries > MAX_TRIES
            {
                return Err(error);
            }
            self.purchase().set_limit(before)?;
            obstacle = Some(error);
        }
    }

    async fn send_orders<T: Transport>(
        &self,
        via: &T,
        target: Target,
    ) -> Result<Reply<T::Body>, PaymentError> {
        let (since, mut tries, mut shorts) = (self.now(), 0, 0);
        let mut running_since = None;
        let (mut deadline, mut is_cancelling, mut outages) = (None, false, 0);
        loop {
            let (reply, is_moot) = self.send_order(via, target).await;
            if is_moot || reply.is_funded() {
                return Ok(reply);
            }
            let settlement = reply.settlement.as_ref();
            outages = if settlement.is_some_and(|it| it.is_outage) { outages + 1 } else { 0 };
            if self.purchase().follow(settlement.map_or(&[], |it| &it.moves))? {
                continue;
            }
            let code = settlement.and_then(Settlement::code);
            let error = settlement.and_then(|it| it.error.as_ref());
            let report = settlement.and_then(|it| it.report.as_ref());
            if let (Some(error), Some(report @ Report { need: Some(need), .. })) = (error, report) {
                match self.make_up(error, report, *need, since, shorts)? {
                    Remedy::Send => {}
                    Remedy::Pause => {
                        // The whole queue waits for its first call, so those near the front ask often.
                        let places =
                            (report.ahead / self.purchase().limit.max(1)).clamp(1, 1000) as u32;
                        let most =
                            if report.ahead > 0 { POLL_PER_PLACE * places } else { MAX_POLL };
                        via.pause(self.poll_pause(since).min(most)).await;
                    }
                    Remedy::Wait(obstacle) => {
                        let waited =
                            self.wait_until(via, since, false, |it| Ok(it.may_have_funds()));
                        waited.await?.then_some(()).ok_or(obstacle)?;
                    }
                }
                shorts += 1;
            } else if let (Some(error), Some("meterline_queued")) = (error, code) {
                self.wait_for_streams(via, error, since).await?;
            } else if code == Some("meterline_running")
                && self.now() < *running_since.get_or_insert(self.now()) + time_to_run(&reply)
            {
                (tries, deadline) = (0, None);
                via.pause(BACKOFF + self.poll_pause(since)).await;
            } else if self.can_repeat(target, &reply) || (is_cancelling && reply.may_be_cancelled())
            {
                // A service that has lost a `success` cancels it, and the call can then be settled again.
                is_cancelling |= code == Some("settlement_pending");
                tries += 1;
                let has_begun = self.purchase().has_begun;
                if has_begun || reply.is_lost(target) || outages > 0 {
                    // The answer may be stored, and a client's own retry would be charged as a new call.
                    deadline
                        .get_or_insert(self.now() + TIME_TO_PAY.max(self.purchase().time_to_pay));
                }
                if tries >= MAX_TRIES && deadline.is_none_or(|it| self.now() >= it) {
                    return self.give_up(target, reply);
                }
                if code == Some("meterline_expired") {
                    self.purchase().renew_id();
                } else if outages > 0 {
                    via.pause(OUTAGE_PAUSE * (1 << MAX_TRIES.min(outages - 1))).await;
                } else if code != Some("meterline_replay") || tries > 1 {
                    via.pause(BACKOFF * tries.min(MAX_TRIES)).await;
                }
            } else {
                return self.give_up(target, reply);
            }
        }
    }

    /// Also returns whether the call has moved on, so that this payment is not worth another order.
    async fn send_order<T: Transport>(&self, via: &T, target: Target) -> (Reply<T::Body>, bool) {
        let (header, order) = self.sign(true);
        let before = self.purchase().note_sending(order);
        let reply = Reply::new(via.send(target, Some(header)).await);
        let report = reply.settlement.as_ref().and_then(|it| it.report.as_ref());
        let unproven = report.and_then(|report| self.purchase().unproven(order, report));
        let author = match unproven {
            Some((it, ledger)) if self.wallet.voucher_signer.sign(it, ledger) == it => {
                Author::TheseBooks
            }
            Some((it, ledger)) if it.is_signed_by(&self.wallet.signer.public(), ledger) => {
                Author::AnotherWallet
            }
            _ => Author::Unproven,
        };
        let mut purchase = self.purchase();
        purchase.note_reply((order, before), target, &reply, author);
        (reply, purchase.has_ended || purchase.has_next_need)
    }

    fn sign(&self, pays: bool) -> (HeaderValue, Sent) {
        let mut purchase = self.purchase();
        let ((order, sent), terms) = (purchase.draft(pays), purchase.terms.clone());
        drop(purchase);
        (self.header(order, terms), sent)
    }

    fn header(&self, mut order: Order, Terms { ledger, accepted, .. }: Terms) -> HeaderValue {
        order.voucher = self.wallet.voucher_signer.sign(order.voucher, ledger);
        let payload = Payload::sign(&self.wallet.signer, ledger, order, &self.origin);
        x402::to_header(&Header { x402_version: x402::VERSION, accepted: &accepted, payload })
    }

    /// Queues behind the wallet's other calls: while they make progress, or `even_alone`.
    async fn wait_until(
        &self,
        via: &impl Transport,
        since: Duration,
        even_alone: bool,
        mut is_ready: impl FnMut(&mut Purchase) -> Result<bool, PaymentError>,
    ) -> Result<bool, PaymentError> {
        let turn = self.purchase().join_queue();
        let _queued = Queued(self, turn);
        while self.now() < since + TIME_TO_PAY {
            {
                let mut purchase = self.purchase();
                let is_first = purchase.is_first_in_queue();
                if purchase.has_ended || purchase.has_next_need {
                    break;
                } else if is_first && is_ready(&mut purchase)? {
                    return Ok(true);
                } else if is_first && !even_alone && purchase.is_alone() {
                    break;
                }
            }
            via.pause(POLL).await;
        }
        Ok(false)
    }

    /// Waits until a queued call is worth another order. The streams ahead may be another wallet's.
    async fn wait_for_streams(
        &self,
        via: &impl Transport,
        refusal: &PaymentError,
        since: Duration,
    ) -> Result<(), PaymentError> {
        let poll_at = self.now() + BACKOFF + self.poll_pause(since);
        let may_be_queued = {
            let mut purchase = self.purchase();
            purchase.may_be_recorded = true;
            purchase.drop_guess();
            purchase.may_be_queued
        };
        let waited = self.wait_until(via, since, true, |it| {
            it.may_be_queued = !it.waits_for_unread();
            Ok(!it.may_be_queued || it.may_have_funds() || self.now() >= poll_at)
        });
        if may_be_queued && waited.await? {
            return Ok(());
        }
        Err(PaymentError::new("insufficient_funds", &refusal.message))
    }

    /// Prepares the next order of a call that lacks funds, unless none could succeed.
    fn make_up(
        &self,
        refusal: &PaymentError,
        report: &Report,
        need: Units,
        since: Duration,
        shorts: u32,
    ) -> Result<Remedy, PaymentError> {
        let (mut purchase, waited) = (self.purchase(), self.now() - since);
        purchase.may_be_recorded = true;
        // `available` may be from after a payment that `total` lacks. So a stream stops only at a total
        // that is refused.
        let is_streaming = purchase.has_begun && purchase.reserve() > 0;
        let unrefused = if is_streaming { purchase.total - 1 } else { 0 };
        let payable = report.total + report.available.unwrap_or(0);
        let check = |total| match &*refusal.code {
            "insufficient_funds" if total > payable.max(unrefused) => {
                Err(refusal.clone().with_excess(total - payable))
            }
            _ => purchase.check_total(total),
        };
        if let Err(obstacle) = check(need - report.ahead) {
            // Pledged credit starts only a call that is funded in full.
            let (most, rest) = (purchase.most, purchase.most - report.credit);
            let can_fund_all = purchase.can_spare(0)
                && purchase.spender_allows(most)
                && (rest <= 0 || check(report.total + rest).is_ok());
            if !purchase.has_begun && purchase.limit < most && can_fund_all {
                return purchase.set_limit(most).map(|()| Remedy::Send);
            }
            let part = purchase.limit - obstacle.excess;
            if obstacle.excess > 0 && purchase.least_part.is_some_and(|least| part >= least) {
                return Err(obstacle);
            }
            return Ok(Remedy::Wait(obstacle));
        }
        if shorts >= MAX_TRIES && waited > TIME_TO_PAY {
            return check(need).and(Err(refusal.clone()));
        }
        // The calls ahead are their own wallets' to pay for, unless those are slow and this call has room.
        let extra = purchase.extra_for(need);
        let for_others = extra.max(purchase.beyond_own_parts(need));
        let may_pay = for_others == 0
            || (extra == 0 && purchase.may_guess(for_others))
            || (waited > PAY_FOR_OTHERS_AFTER && purchase.can_spare(for_others));
        let is_our_turn = report.ahead == 0 || (may_pay && check(need).is_ok());
        Ok(if is_our_turn && purchase.cover(need) { Remedy::Send } else { Remedy::Pause })
    }

    fn can_repeat<B>(&self, target: Target, reply: &Reply<B>) -> bool {
        let purchase = self.purchase();
        if reply.code() == Some("meterline_expired") {
            // The old id may have been served and forgotten, whatever our own clock says.
            return !purchase.has_begun && !purchase.is_in_doubt;
        }
        match (&reply.response, target) {
            (Err(Lost::TimedOut), Target::Call) => false,
            (Err(_), Target::Call) => purchase.is_in_doubt,
            _ => reply.is_undecided(target),
        }
    }

    fn give_up<B>(&self, target: Target, reply: Reply<B>) -> Result<Reply<B>, PaymentError> {
        match (&reply.response, target) {
            (Ok(_), _) => {}
            (Err(lost), Target::Call) => return Err(lost.clone().into()),
            (Err(lost), _) => {
                let message = format!("a payment could not be delivered: {lost}");
                return Err(PaymentError::new("unreachable", message));
            }
        }
        let Some(error) = reply.settlement.as_ref().and_then(|it| it.error.clone()) else {
            return Ok(reply);
        };
        match &*error.code {
            "invalid_payment_requirements" | "meterline_closed" => Ok(reply),
            code if code != "settlement_pending" && self.purchase().is_in_doubt => {
                let message =
                    format!("an order may have been taken before one was refused ({error})");
                Err(PaymentError::new("settlement_pending", message))
            }
            _ => Err(error),
        }
    }

    fn now(&self) -> Duration {
        self.wallet.environment.now()
    }

    fn poll_pause(&self, since: Duration) -> Duration {
        MAX_POLL.min(POLL + (self.now() - since) / 10)
    }
}

fn time_to_run<B>(reply: &Reply<B>) -> Duration {
    RETRY_FOR + reply.settlement.as_ref().map_or(Duration::ZERO, |it| it.time_to_run)
}
