//! One order's way: it is put to the rules, and put again with whatever they ask for.

use std::{future::pending, sync::Arc, time::Duration};

use meterline_client::Reason;
use meterline_orders::{
    AttemptKey, CallId, Closed, Command, Finding, MAX_AHEAD_MS, Order, Payment, Purpose,
    SignersHubs, Standing, Take, Token, Verdict,
};
use meterline_protocol::{Amount, HubId, Receipt, Refusal, Voucher};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    Accepted, Fee, HubLimits, Outcome, Processor, Refused, RunningCall, Unconfirmed,
    handles::CancelGuard,
    hubs::Sent,
    processor::{HAND_BACK_AFTER, HUB_TIMEOUT, Shared},
    unstoppable::Unstoppable,
};

/// A request gets its answer before the 30 s after which x402's Python middleware gives up.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(28);
/// The most requests that wait for one hub while it is not answering. Each holds a connection, so
/// without this bound one hub's outage would use up the connections that all payers need.
const MAX_WAITING_PER_HUB: usize = 1024;
/// The later payments of calls under way have a line of their own, which new calls cannot fill.
const MAX_LATER_WAITING_PER_HUB: usize = 256;
const INQUIRY_PATIENCE: Duration = Duration::from_secs(1);
const MAX_BACKOFF: Duration = Duration::from_millis(250);

/// One order that is being taken.
struct Request {
    shared: Arc<Shared>,
    take: Take,
    began: Instant,
    backoff: Duration,
    /// The hub's count of voids, from before the last commit.
    voids: u64,
    /// Why the voucher was not paid, if the order turns out to be short.
    obstacle: Option<Refused>,
    /// Whether the last command may have started or charged the call without our knowing.
    is_in_doubt: bool,
    has_sent: bool,
    fee: Fee,
    held_fee: Option<Box<dyn Send + Sync>>,
    /// How far the deposit reaches, once the rules have asked.
    highest_total: Option<Amount>,
    has_unknown_accounts: bool,
    is_anchored: bool,
    /// The signer's, as of the last commit.
    hubs: SignersHubs,
    in_flight: Option<AttemptKey>,
    place: Option<OwnedSemaphorePermit>,
    standing: Option<Standing>,
    /// The signer's, as of the last commit.
    credit: Amount,
    now_ms: Option<u64>,
    ended: Vec<CallId>,
    receipt: Option<Receipt>,
    store_time: Duration,
}

impl Processor {
    /// Pays the order's voucher if that is above the pair's total, and then acts on the order. The
    /// caller has checked the origin and both signatures. `token` is [new](Self::new_token), or is
    /// a settlement's key.
    ///
    /// It goes on if the future is dropped, so that a payer who hangs up leaves nothing undecided.
    /// The call is then left unfunded, but a settlement stands until it is cancelled.
    pub async fn take(&self, order: Order, purpose: Purpose, token: Token) -> Outcome {
        let payment = Payment::Unsent(self.0.new_attempt_id());
        let (findings, allowance, is_signer_known) = Default::default();
        let figure_key = self.0.figure_key();
        let request = Request {
            shared: self.0.clone(),
            take: Take {
                order,
                purpose,
                token,
                payment,
                findings,
                allowance,
                figure_key,
                is_signer_known,
            },
            began: Instant::now(),
            backoff: Duration::from_millis(1),
            voids: 0,
            obstacle: None,
            is_in_doubt: false,
            has_sent: false,
            fee: Fee::Kept,
            held_fee: None,
            highest_total: None,
            has_unknown_accounts: false,
            is_anchored: !self.0.exposure.needs_anchors(),
            hubs: SignersHubs::new(),
            in_flight: None,
            place: None,
            credit: Amount::ZERO,
            standing: None,
            now_ms: None,
            ended: Vec::new(),
            store_time: Duration::ZERO,
            receipt: None,
        };
        Unstoppable::new(request.run()).await
    }
}

impl Request {
    async fn run(mut self) -> Outcome {
        let result = match timeout(REQUEST_TIMEOUT, self.decide()).await {
            Err(_) | Ok(Err(Refused::Store(_))) if self.has_sent => {
                Err(Refused::Pending("its outcome could not be saved in time".into()))
            }
            result => result.unwrap_or(Err(Refused::Busy)),
        };
        drop(self.guard(self.is_in_doubt));
        if self.has_sent && !matches!(self.take.payment, Payment::Refused | Payment::Frozen) {
            self.shared.exposure.note_open_pair(self.take.order.voucher.account);
        }
        let (ended, receipt) = (std::mem::take(&mut self.ended), self.receipt.take());
        let Self { standing, now_ms, store_time, .. } = self;
        let is_handed_back =
            matches!(result, Err(Refused::Busy | Refused::Pending(_))) && self.is_overdue();
        // An instance that cannot see new roots is at the cap sooner than the others.
        if is_handed_back || matches!(result, Err(Refused::AtCap)) {
            self.shared.shun(self.hub());
        }
        Outcome { result, standing, now_ms, ended, receipt, store_time, is_handed_back }
    }

    /// When the order should go to another instance, if there can be one and its payer will ask again.
    /// All its waits for the hub and the ledger share this one limit. A service does not ask again.
    fn hand_back_at(&self) -> Option<Instant> {
        (self.shared.store.is_shared() && self.take.order.seq > 0 && !self.is_settlement())
            .then(|| self.began + self.store_time + HAND_BACK_AFTER)
    }

    fn is_overdue(&self) -> bool {
        self.hand_back_at().is_some_and(|at| at <= Instant::now())
    }

    /// It is `None` if the order is overdue first.
    async fn unless_overdue<T>(&self, work: impl Future<Output = T>) -> Option<T> {
        match self.hand_back_at() {
            Some(at) => timeout_at(at, work).await.ok(),
            None => Some(work.await),
        }
    }

    /// Resolves once the order is overdue and its hub is not answering. At one that is only busy, a
    /// voucher keeps its place in the queue.
    fn cut_off(&self) -> impl Future<Output = ()> + use<> {
        let (at, shared, hub) = (self.hand_back_at(), self.shared.clone(), self.hub());
        async move {
            let Some(at) = at else { return pending().await };
            sleep_until(at).await;
            while shared.provider.is_answering(hub) {
                sleep(MAX_BACKOFF).await;
            }
        }
    }

    async fn limits(&self) -> Result<Option<HubLimits>, Refused> {
        match self.unless_overdue(self.shared.exposure.limits(self.hub())).await {
            Some(limits) => Ok(limits?),
            None => {
                self.shared.read_limits_in_background(self.hub());
                Err(self.undecided())
            }
        }
    }

    fn undecided(&self) -> Refused {
        match self.has_sent {
            true => Refused::Pending("an earlier payment is still undecided".into()),
            false => Refused::Busy,
        }
    }

    fn is_settlement(&self) -> bool {
        matches!(self.take.purpose, Purpose::Settle { .. } | Purpose::Escrow { .. })
    }

    async fn decide(&mut self) -> Result<Accepted, Refused> {
        // A store that is down is tried with a command that leaves nothing to undo.
        if self.shared.health.lock().store_trouble.is_some() {
            let Order { signer, call, .. } = self.take.order;
            self.shared.run(signer, Command::Read { call }).await?;
        }
        if !self.take.order.is_inquiry()
            && self.take.order.call.unix_ms() <= self.shared.exposure.floor_ms()
        {
            Box::pin(self.refuse_if_unknown()).await?;
        }
        if self.take.order.asks_for_refund() {
            self.has_unknown_accounts =
                !Box::pin(self.shared.recall_accounts(&self.take.order)).await?;
        }
        loop {
            let hub = self.hub();
            let mut limits = self.limits().await?.ok_or(Reason::UnknownHub(hub))?;
            if matches!(self.take.payment, Payment::Unsent(_))
                && !(limits.is_frozen || self.take.order.is_inquiry())
            {
                self.fee = self.shared.exposure.fee_for(self.take.order.voucher.account).await;
                if self.fee == Fee::Lacking {
                    limits.allowance.limit = Amount::ZERO;
                }
            }
            if limits.is_frozen && matches!(self.take.payment, Payment::Unsent(_)) {
                self.check_signer().await?;
                self.note(Sent::Refused(Reason::Hub(Refusal::Frozen).into()));
            }
            match self.commit(limits).await? {
                Verdict::Send(key) => self.send(key).await,
                Verdict::AskNewest => self.ask_newest().await?,
                Verdict::AskRooted(proof) => Box::pin(self.ask_rooted(&proof)).await?,
                Verdict::AskSigner => {
                    if !self.check_signer().await? {
                        return Err(self.obstacle.take().unwrap_or(Refused::Busy));
                    }
                }
                Verdict::AskAnchor => Box::pin(self.anchor()).await?,
                Verdict::AskSecured => Box::pin(self.ask_secured()).await?,
                Verdict::AskDeposit => {
                    let Shared { deposits, provider, .. } = &*self.shared;
                    // Few orders come here, and all would otherwise have room for this future.
                    let total = deposits.highest_total(provider, self.take.order.voucher.account);
                    self.highest_total = Some(Box::pin(total).await);
                }
                // The sweep decides them, by the last root.
                Verdict::Fetch(_) if limits.is_frozen => {
                    self.take_place()?;
                    self.pause().await?;
                }
                Verdict::Fetch(attempts) => {
                    self.wait_in_line()?;
                    self.take.findings = tokio::select! {
                        biased;
                        findings = self.shared.fetch(&attempts) => findings,
                        () = self.cut_off() => Vec::new(),
                    };
                    if self.take.findings.is_empty() {
                        self.pause().await?;
                    }
                }
                Verdict::AtCap { room } => {
                    self.shared.exposure.expect_news(hub).await;
                    return Err(self.at_cap(limits.cap, room));
                }
                verdict => return self.conclude(verdict).await,
            }
        }
    }

    /// For an order that an earlier store may have run.
    async fn refuse_if_unknown(&mut self) -> Result<(), Refused> {
        let (Order { signer, call, .. }, floor_ms) =
            (&self.take.order, self.shared.exposure.floor_ms());
        let reply = self.shared.run(*signer, Command::Read { call: *call }).await?;
        // If that store's clock was far ahead, no id would be left to take.
        if reply.verdict != Verdict::NotStarted || floor_ms >= reply.now_ms + MAX_AHEAD_MS {
            return Ok(());
        }
        self.now_ms = Some(reply.now_ms.max(floor_ms + 1));
        Err(Refused::Expired)
    }

    async fn commit(&mut self, limits: HubLimits) -> Result<Verdict, Refused> {
        let signer = self.take.order.signer;
        self.take.allowance = limits.allowance;
        self.voids = self.shared.provider.voids(self.hub());
        let mut findings = std::mem::take(&mut self.take.findings);
        findings.extend(self.highest_total.map(Finding::HighestTotal));
        findings.extend(self.has_unknown_accounts.then_some(Finding::UnknownAccounts));
        findings.extend(self.needs_anchor().then_some(Finding::Unanchored));
        let command = Command::Take(Take { findings, ..self.take.clone() }.into());
        // A copy of a settlement has the same token, and may be the one that its service acts on.
        self.is_in_doubt = !self.take.order.is_inquiry() && !self.is_settlement();
        let began = Instant::now();
        let reply = self.shared.run(signer, command).await;
        self.store_time += began.elapsed();
        let reply = reply?;
        self.is_in_doubt = false;
        self.forget_attempt();
        self.shared.announce(signer, self.take.target(), &reply.verdict);
        // These come before the key is checked, and before the pair's total is known.
        let is_early = matches!(
            reply.verdict,
            Verdict::AskNewest | Verdict::AskRooted(_) | Verdict::Expired | Verdict::Replay
        );
        if !is_early || reply.standing.newest.is_some() {
            self.standing = Some(reply.standing);
        }
        (self.now_ms, self.credit) = (Some(reply.now_ms), reply.standing.credit);
        (self.ended, self.hubs) = (reply.ended, reply.hubs);
        Ok(reply.verdict)
    }

    async fn send(&mut self, key: AttemptKey) {
        self.shared.in_flight.lock().insert(key);
        self.in_flight = Some(key);
        let (shared, hub) = (self.shared.clone(), self.hub());
        // The key has been checked by now, so no stranger's order can hold a fee.
        if self.fee == Fee::Spare {
            self.held_fee = shared.exposure.hold_fee(key.account);
            if self.held_fee.is_none() {
                self.take.findings.push(Finding::Refused(key));
                return self.note(Sent::Delayed(Refused::AtCap));
            }
        }
        let is_connected = self.wait_in_line().is_ok() && self.connect(hub).await;
        if !is_connected {
            self.take.findings.push(Finding::Refused(key));
            return self.note(Sent::Delayed(Refused::Busy));
        }
        self.has_sent = true;
        let cut_off = self.cut_off();
        let sent = tokio::select! {
            biased;
            sent = shared.send(self.take.order.voucher, key, self.voids, &mut self.take.findings) => sent,
            () = cut_off => Sent::Delayed(Refused::Pending("the hub is not answering".into())),
        };
        let is_overtaken = matches!(sent, Sent::Reached);
        self.note(sent);
        // Its next commit would only ask for this, which on a slow disk takes a sync of its own.
        if is_overtaken && !self.is_anchored && self.price().is_some() {
            self.is_anchored = Box::pin(self.try_to_anchor()).await.unwrap_or(false);
        }
    }

    fn note(&mut self, sent: Sent) {
        (self.take.payment, self.obstacle) = match sent {
            Sent::Paid(receipt) => {
                self.receipt = Some(*receipt);
                (Payment::Reached, None)
            }
            Sent::Reached => (Payment::Reached, None),
            Sent::Voided => (Payment::Unsent(self.shared.new_attempt_id()), None),
            Sent::Refused(reason) if *reason == Reason::Hub(Refusal::Frozen) => {
                (Payment::Frozen, Some((*reason).into()))
            }
            Sent::Refused(reason) => (Payment::Refused, Some((*reason).into())),
            Sent::Delayed(why) => (Payment::Delayed, Some(why)),
        };
    }

    /// For a pair that is new to the store, this also proves the order's key: by the ledger, by the
    /// pair's newest voucher, or failing both by the hub's verdict on the order's own voucher.
    async fn ask_newest(&mut self) -> Result<(), Refused> {
        let Order { signer, voucher, .. } = self.take.order;
        let is_new = matches!(self.take.payment, Payment::Unsent(_));
        let is_known = self.standing.is_some_and(|it| it.newest.is_some());
        let is_proven = !is_new || is_known || self.check_signer().await?;
        // What the store knows is answer enough for an inquiry, if the hub is away.
        let may_go_on = is_new && is_known && self.take.order.is_inquiry();
        let patience = if may_go_on { INQUIRY_PATIENCE } else { REQUEST_TIMEOUT };
        loop {
            let newest = self.unless_overdue(Box::pin(self.shared.newest(voucher.account, signer)));
            match timeout(patience, newest).await.ok().flatten().flatten().transpose()? {
                Some(finding) => {
                    // A key that may be a stranger's must leave no rows of its own choosing.
                    if !is_proven && matches!(finding, Finding::NoReceipt) {
                        self.take.order.unanswered.clear();
                    }
                    self.take.findings.extend([finding, Finding::Asked]);
                    // A hub that keeps naming a total that it cannot prove must not keep us spinning.
                    return if is_new { Ok(()) } else { self.pause().await };
                }
                // Credit that was converted or repaired has no pair's row, and needs no voucher.
                None if may_go_on || (is_new && is_proven && self.has_enough_credit()) => {
                    self.note(Sent::Delayed(Refused::Busy));
                    return Ok(());
                }
                None => {
                    self.take_place()?;
                    self.shared.exposure.expect_news(self.hub()).await;
                    self.pause().await?;
                    let limits = self.limits().await?;
                    if limits.is_some_and(|it| it.is_frozen) {
                        return Ok(());
                    }
                }
            }
        }
    }

    /// Another copy of the store may have sold the same credit, and only the signer's hubs would know.
    async fn anchor(&mut self) -> Result<(), Refused> {
        self.wait_in_line()?;
        while !self.try_to_anchor().await? {
            self.take_place()?;
            self.pause().await?;
        }
        self.is_anchored = true;
        Ok(())
    }

    /// A voucher excuses its order, unless that also needs older credit, and its hub has yet to take
    /// an anchor from this copy. That hub is answering, and may know the copy to be old.
    fn needs_anchor(&self) -> bool {
        let is_excused = |Receipt { statement, .. }: &Receipt| {
            Some(statement.total.saturating_sub(statement.previous)) >= self.price()
                || self.shared.exposure.has_anchored(self.hub())
        };
        !self.is_anchored && !self.receipt.as_ref().is_some_and(is_excused)
    }

    async fn try_to_anchor(&self) -> Result<bool, Refused> {
        let hubs: &[HubId] = if self.receipt.is_some() { &[self.hub()] } else { &self.hubs };
        let anchored = self.shared.exposure.anchor(hubs, self.take.order.call.unix_ms());
        Ok(self.unless_overdue(anchored).await.unwrap_or(Ok(false))?)
    }

    /// A hub that freezes meanwhile may never have that root.
    async fn ask_rooted(&mut self, proof: &(Voucher, Receipt)) -> Result<(), Refused> {
        let (signer, Voucher { account, total, .. }) = (self.take.order.signer, proof.0);
        let attempt = AttemptKey { account, total, id: proof.1.statement.attempt.0 };
        loop {
            let rooted = self.unless_overdue(self.shared.rooted(signer, proof)).await;
            if let Some(rooted) = rooted.flatten() {
                // Its wallet no longer names the accounts that it has left.
                if attempt.shows_other_accounts(self.take.figure_key) {
                    self.unless_overdue(self.shared.recall_others(signer, account)).await;
                }
                self.take.findings.push(rooted);
                return Ok(());
            }
            self.take_place()?;
            self.pause().await?;
            if self.limits().await?.is_some_and(|it| it.is_frozen) {
                return Ok(());
            }
        }
    }

    async fn ask_secured(&mut self) -> Result<(), Refused> {
        if !self.check_signer().await? {
            return Err(Refused::Busy);
        }
        let secured = self.shared.secured(self.take.order.voucher.account).await;
        self.take.findings.push(secured.ok_or(Refused::Busy)?);
        Ok(())
    }

    async fn check_signer(&mut self) -> Result<bool, Refused> {
        let Order { signer, voucher, .. } = self.take.order;
        let checked = self.shared.lookup.check_signer(voucher.account, signer).await;
        self.take.is_signer_known |= checked.map_err(Reason::Hub)?;
        Ok(self.take.is_signer_known)
    }

    async fn conclude(&mut self, verdict: Verdict) -> Result<Accepted, Refused> {
        match verdict {
            Verdict::Done => Ok(Accepted::Inquiry),
            Verdict::Started(progress) => Ok(Accepted::Started(RunningCall::new(
                self.guard(true),
                progress,
                self.hand_back_at().is_some(),
            ))),
            Verdict::Settled { charge } => Ok(Accepted::Settled { charge }),
            Verdict::Running(progress) => Ok(Accepted::Running(progress)),
            Verdict::Sending => Ok(Accepted::Sending),
            Verdict::Due { funded, cost } => Ok(Accepted::Due { funded, cost }),
            Verdict::Closed { closed, must_confirm } if closed.has_answer => {
                self.stored_answer(closed, self.guard(must_confirm)).await
            }
            Verdict::Closed { closed, .. } => Ok(Accepted::Closed(closed)),
            Verdict::Expired => Err(Refused::Expired),
            Verdict::Replay => Err(Refused::Replay),
            Verdict::NotStarted => Err(Refused::NotStarted),
            Verdict::Short { need, ahead } => Err(match self.obstacle.take() {
                Some(Refused::Voucher { reason, .. }) => {
                    Refused::Voucher { reason, need: Some(need), ahead }
                }
                obstacle => obstacle.unwrap_or(Refused::Short { need, ahead }),
            }),
            Verdict::Queued => Err(match self.obstacle.take() {
                None | Some(Refused::Voucher { .. }) => Refused::Queued,
                Some(delay) => delay,
            }),
            Verdict::TooManyAttempts | Verdict::AskAccounts => Err(Refused::Busy),
            Verdict::AskNewest
            | Verdict::AskRooted(_)
            | Verdict::AskSigner
            | Verdict::AskAnchor
            | Verdict::AskSecured
            | Verdict::AskDeposit
            | Verdict::Send(_)
            | Verdict::Fetch(_)
            | Verdict::AtCap { .. } => {
                unreachable!("the caller acts on these")
            }
        }
    }

    async fn stored_answer(
        &mut self,
        closed: Closed,
        guard: CancelGuard,
    ) -> Result<Accepted, Refused> {
        let CancelGuard { signer, call, .. } = guard;
        if let Some(answer) = self.shared.store.answer(signer, call).await? {
            let (charge, delivery) = (closed.charge, Unconfirmed(guard));
            return Ok(Accepted::Answered { charge, answer, delivery });
        }
        // The store has dropped the answer. It is free, unless it has been sent before.
        self.shared.run(signer, Command::LoseAnswer { call }).await?;
        let reply = self.shared.run(signer, Command::Take(self.take.clone().into())).await?;
        self.standing = Some(reply.standing);
        match reply.verdict {
            Verdict::Closed { closed, .. } => {
                Ok(Accepted::Closed(Closed { has_answer: false, ..closed }))
            }
            _ => Err(Refused::Replay),
        }
    }

    fn price(&self) -> Option<Amount> {
        match self.take.purpose {
            Purpose::Start { funds: price, .. }
            | Purpose::Settle { price, .. }
            | Purpose::Escrow { price, .. } => Some(price),
            _ => None,
        }
    }

    fn has_enough_credit(&self) -> bool {
        !self.take.order.is_inquiry() && self.price().is_some_and(|it| it <= self.credit)
    }

    fn at_cap(&self, cap: Amount, room: Amount) -> Refused {
        let (price, credit) = (self.price().unwrap_or_default(), self.credit);
        match cap > Amount::ZERO && price.saturating_sub(credit) > cap {
            true => Reason::OverCap { room }.into(),
            false => Refused::AtCap,
        }
    }

    /// Whether a connection came while it was worth waiting for.
    async fn connect(&self, hub: HubId) -> bool {
        let in_vain = async {
            while !self.waits_in_vain().await {
                sleep(MAX_BACKOFF).await;
            }
        };
        tokio::select! {
            biased;
            made = timeout_at(self.began + HUB_TIMEOUT, self.shared.provider.connect(hub)) => made == Ok(Ok(())),
            () = self.cut_off() => false,
            () = in_vain => false,
        }
    }

    /// Whether the hub cannot be reached, and the account's money has moved to another.
    async fn waits_in_vain(&self) -> bool {
        let (Shared { provider, moves, .. }, account) =
            (&*self.shared, self.take.order.voucher.account);
        provider.is_unreachable(account.hub)
            && Box::pin(moves.trail(provider.client(), account)).await.is_vacant
    }

    /// Fails if too many requests are waiting for a hub that is not answering.
    fn wait_in_line(&mut self) -> Result<(), Refused> {
        if self.shared.provider.is_answering(self.hub()) { Ok(()) } else { self.take_place() }
    }

    fn take_place(&mut self) -> Result<(), Refused> {
        if self.place.is_none() {
            let is_later = matches!(self.take.purpose, Purpose::Resume | Purpose::TopUp(_))
                && !self.take.order.is_inquiry();
            let new = || {
                [MAX_WAITING_PER_HUB, MAX_LATER_WAITING_PER_HUB].map(Semaphore::new).map(Arc::new)
            };
            let line = self.shared.waiting.lock().entry(self.hub()).or_insert_with(new)
                [usize::from(is_later)]
            .clone();
            self.place = Some(line.try_acquire_owned().map_err(|_| Refused::Busy)?);
        }
        Ok(())
    }

    async fn pause(&mut self) -> Result<(), Refused> {
        if self.began.elapsed() >= HUB_TIMEOUT || self.is_overdue() || self.waits_in_vain().await {
            return Err(self.undecided());
        }
        sleep(self.backoff).await;
        self.backoff = (self.backoff * 2).min(MAX_BACKOFF);
        Ok(())
    }

    fn guard(&self, is_armed: bool) -> CancelGuard {
        let (shared, Take { order, token, .. }) = (self.shared.clone(), &self.take);
        CancelGuard {
            shared,
            signer: order.signer,
            call: self.take.target(),
            token: *token,
            is_armed,
            has_worked: false,
            released: None,
        }
    }

    /// Leaves the attempt to the sweep, if it is still open.
    fn forget_attempt(&mut self) {
        if let Some(key) = self.in_flight.take() {
            self.shared.in_flight.lock().remove(&key);
        }
    }

    fn hub(&self) -> HubId {
        self.take.order.voucher.account.hub
    }
}

impl Drop for Request {
    fn drop(&mut self) {
        self.forget_attempt();
    }
}
