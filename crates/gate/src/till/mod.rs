//! Turns a payment into funds exactly once, or into a refusal that says how to carry on.

mod book;
mod bounds;
mod challenges;
mod closed;
mod decider;
mod doubts;
mod funds;
mod lookup;
mod short_steps;
mod unsent;

use std::{
    fs::{self, File},
    path::Path,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_client::{Client, Error as ClientError, Identity, Provider, Reason};
use meterline_host::{Os, System};
use meterline_keeper::{Error, Keeper, Policy, Sharing, despite_outages};
pub(crate) use meterline_keeper::{sales::Item, store::SaleKey};
use meterline_protocol::{
    Amount, HubId, LedgerId, ProviderId, PublicKey, Receipt, Refusal, SecretKey, Submission,
    Voucher, encode, hub::Party,
};
use tokio::{
    net::TcpListener,
    sync::SetOnce,
    time::{Instant, timeout_at},
};

pub(crate) use self::{book::Book, bounds::SparePlace, decider::Decider, funds::Funds};
use self::{challenges::Challenges, lookup::Lookup, short_steps::ShortSteps, unsent::Unsent};
use crate::{
    Vitals,
    failure::Failure,
    http::{self, Request, Response},
    x402::{self, CallId, Intent, Payload, Settlement, Standing, Text},
};

/// How long a hub is waited for. It outlasts a failover.
const HUB_TIMEOUT: Duration = Duration::from_secs(25);
/// How long an attempt of unknown outcome is kept for a retry, before we find out alone.
const GRACE: Duration = Duration::from_secs(5);

/// One provider's means of taking payments, and the folder in which it keeps its books.
pub struct Till {
    client: Client,
    decider: Arc<Decider>,
    lookup: Lookup,
    challenges: Challenges,
    short_steps: ShortSteps,
    unsent: Arc<Unsent>,
    closed: AtomicBool,
    _lock: File,
}

/// A payment that was receipted, or that has answered a challenge.
#[derive(Clone)]
pub(crate) struct Sale {
    pub payload: Payload,
    receipt: Option<Receipt>,
}

impl Till {
    /// `key` must be registered as a provider.
    pub async fn open(
        client: Client,
        key: SecretKey,
        folder: &Path,
        claim_every: Duration,
        cap: Option<Amount>,
        sharing: &Sharing,
    ) -> Result<Self> {
        let about = || format!("folder {}", folder.display());
        let _lock = lock(folder).with_context(about)?;
        let provider = despite_outages(|| Provider::resume(&client, key.clone())).await?;
        let provider = provider.with_patience(HUB_TIMEOUT);
        // Credit is owed by one provider on one ledger, and means nothing to another.
        let own = folder.join(format!("{}-{}", client.ledger().id(), provider.id()));
        fs::create_dir_all(&own).with_context(about)?;
        File::open(folder).and_then(|folder| folder.sync_all()).with_context(about)?;
        // A receipt closes its attempt. If a power cut opened that again, a replay would be served.
        let policy = Policy {
            threshold: Amount::MAX,
            age: claim_every,
            cap,
            sync: true,
            ..Policy::default()
        };
        let identity = Identity::new(Party::Provider(provider.id()), key.clone());
        let file = own.join("provider.receipts");
        let keeper = Keeper::open_shared(provider, &file, policy, sharing, &key).await?;
        let book =
            Book::open(keeper.store().clone(), keeper.provider().abandoned().clone()).await?;
        Ok(Self {
            unsent: Unsent::open(&own, book.clone()).await?,
            challenges: Challenges::default(),
            short_steps: ShortSteps::default(),
            lookup: Lookup::new(client.clone(), identity),
            client,
            decider: Decider::new(keeper, book).into(),
            closed: AtomicBool::new(false),
            _lock,
        })
    }

    pub fn ledger(&self) -> LedgerId {
        self.client.ledger().id()
    }

    pub fn provider(&self) -> ProviderId {
        self.decider.keeper.provider().id()
    }

    pub fn vitals(&self) -> Vitals {
        Vitals { till: self.decider.clone(), gate: None }
    }

    /// As [`http::serve`], with the till's chores beside it. Fails if the disk does.
    ///
    /// After `shutdown` it still takes connections until `no_payments_expected`, within the same 10 s.
    /// It stops in that way too if the hot key is replaced, and then fails.
    pub(crate) async fn serve<F: Future<Output = Response> + Send + 'static>(
        &self,
        on: TcpListener,
        most: usize,
        answer: impl Fn(Request) -> F + Clone + Send + 'static,
        shutdown: impl Future<Output = ()>,
        no_payments_expected: impl Future<Output = ()>,
    ) -> Result<()> {
        let key_replaced = SetOnce::new();
        let mut serving = pin!(http::serve_until(on, most, answer, async {
            tokio::select! {
                () = shutdown => {}
                error = key_replaced.wait() => tracing::warn!(%error, "stopping"),
            }
            self.decider.figures.stopping.store(true, Relaxed);
            let deadline = Instant::now() + http::DRAIN;
            let _ = timeout_at(deadline, no_payments_expected).await;
            deadline
        }));
        let keeper = &self.decider.keeper;
        let watching = async {
            match keeper.watch().await {
                // The store is sound, so the calls that are paid for can still be charged.
                error @ Error::Client(ClientError::KeyReplaced(_)) => {
                    let _ = key_replaced.set(error);
                    keeper.store().failed().await
                }
                error => error,
            }
        };
        let ended = tokio::select! {
            unfinished = &mut serving => Ok(unfinished),
            () = self.keep_adopting() => unreachable!("it never ends"),
            () = self.decider.keep_connecting() => unreachable!("it never ends"),
            () = self.decider.closed_hubs.keep_looking(keeper) => unreachable!("it never ends"),
            error = watching => Err(error),
        };
        self.closed.store(true, Relaxed);
        self.unsent.close();
        let stopped = async {
            ended?.shutdown().await;
            keeper.store().synced().await
        };
        stopped.await.context("no payment is safe any more")?;
        self.unsent.remove_file();
        if let Some(error) = key_replaced.get() {
            return Err(error.clone().into());
        }
        if let Err(error) = keeper.leave().await {
            tracing::warn!(%error, "the count keeps our allowances, and awaits our tally, until we are back");
        }
        Ok(())
    }

    /// As [`Provider::is_answering`].
    pub(crate) fn is_answering(&self, hub: HubId) -> bool {
        self.decider.keeper.provider().is_answering(hub)
    }

    /// How long the store's commit or sync that is under way has taken so far.
    pub(crate) fn sync_delay(&self) -> Duration {
        self.decider.keeper.store().sync_delay()
    }

    /// Whether the server has had the signal to stop.
    pub(crate) fn is_stopping(&self) -> bool {
        self.decider.figures.stopping.load(Relaxed)
    }

    /// Whether it is we who are cutting off the requests under way.
    pub(crate) fn is_closed(&self) -> bool {
        self.closed.load(Relaxed)
    }

    /// Takes a payment. The funds are its step.
    pub(crate) async fn take(
        &self,
        payload: Payload,
        spare: Option<SparePlace>,
    ) -> Result<(Funds, Sale), Failure> {
        let began = Instant::now();
        let voucher = Voucher::from(payload.voucher);
        let is_genuine = self.screen(&payload).await?;
        match payload.intent {
            Intent::Pay => {}
            Intent::UseCredit(challenge) => {
                let funds = self.decider.book.no_funds(voucher.account, payload.signer);
                let funds = funds.filter(|_| self.challenges.take(payload.signer, challenge));
                return Ok((funds.ok_or(Failure::BadChallenge)?, Sale { payload, receipt: None }));
            }
            Intent::Inquire => {
                let mut standing = Standing::default();
                if is_genuine {
                    let newest = self.lookup.newest(voucher.account, voucher.provider).await;
                    // An agent that is told of no voucher guesses, which its limits may not allow.
                    if newest.is_none() && !self.lookup.is_frozen(voucher.account.hub).await {
                        return Err(Failure::Busy);
                    }
                    standing.voucher = newest.flatten().map(Into::into);
                    standing.credit = Some(Text(self.credit(payload.signer)));
                }
                return Err(Failure::Inquiry(standing.into()));
            }
        }
        let fresh =
            Submission { voucher, attempt: Os.random().into(), price: Some(payload.step.0) };
        let decided = self.decider.pay(fresh, payload.signer, spare).await;
        self.decider.figures.waits.observe(began.elapsed().as_secs_f64());
        match decided {
            Ok(Ok((funds, receipt))) => Ok((funds, Sale { payload, receipt: Some(receipt) })),
            Ok(Err(reason)) => {
                self.decider.closed_hubs.note(voucher.account.hub, &reason);
                Err(self.correct(&payload, reason).await)
            }
            // Unlike a frozen hub's payer, this one can go on with a new voucher.
            Err(Failure::Inconclusive(reason))
                if matches!(*reason, Reason::Hub(Refusal::Superseded { .. })) =>
            {
                let mut failure = self.correct(&payload, *reason).await;
                if let Failure::Refused(_, standing) = &mut failure {
                    standing.inconclusive = Some(true);
                }
                Err(failure)
            }
            Err(failure) => Err(failure),
        }
    }

    /// Takes a payment, and makes it up to `price` from credit.
    pub(crate) async fn buy(
        &self,
        payload: Payload,
        price: Amount,
    ) -> Result<(Funds, Sale), Failure> {
        self.make_up(&payload, self.take(payload, None).await, price, None)
    }

    /// Makes a payment up to `price` from credit. Credit is touched only after a receipt or a challenge,
    /// which shows that this is the payer and not a copy of its header.
    ///
    /// A call that may cost more than `price` has a `payment_timeout`. For that long a step that
    /// comes up short is kept for the call's next payment.
    pub(crate) fn make_up(
        &self,
        payload: &Payload,
        mut taken: Result<(Funds, Sale), Failure>,
        price: Amount,
        payment_timeout: Option<Duration>,
    ) -> Result<(Funds, Sale), Failure> {
        if let Err(Failure::Refused(reason, standing)) = &mut taken
            && matches!(**reason, Reason::Hub(Refusal::OverLimit { .. }))
            && self.credit(payload.signer) >= price
        {
            standing.challenge = self.challenge(payload);
        }
        let (mut funds, sale) = taken?;
        funds.call = payload.call;
        let mut most = price;
        if payment_timeout.is_some()
            && let Some(short) = self.short_steps.take(payload)
        {
            most = price.checked_add(short.amount()).unwrap_or(price);
            funds.absorb(short);
        }
        funds.fill(price);
        if funds.amount() < price {
            if let Some(timeout) = payment_timeout {
                self.short_steps.keep(payload, funds, timeout);
            } else {
                drop(funds);
            }
            let standing =
                Standing { voucher: Some(sale.payload.voucher), ..self.settlement(&sale).extra };
            return Err(Failure::Short(price, standing.into()));
        }
        funds.trim(most);
        Ok((funds, sale))
    }

    /// The refusal of a copy of a step that was paid. The hub may call it superseded once the pair's
    /// total has moved on, which does not tell its payer that it was paid.
    pub(crate) async fn replay(&self, sale: Sale) -> Failure {
        let receipt = sale.receipt.expect("only a step of 0 has no receipt");
        self.correct(&sale.payload, Reason::Replay(receipt)).await
    }

    /// A new challenge for the signer of a payload, if its account has paid here before.
    pub(crate) fn challenge(&self, payload: &Payload) -> Option<String> {
        let is_known = self.decider.book.signer(payload.voucher.account) == Some(payload.signer);
        is_known.then(|| hex::encode(self.challenges.issue(payload.signer)))
    }

    /// Whether a voucher is genuine and not spent yet. Takes nothing.
    pub(crate) async fn inspect(&self, payload: &Payload) -> Result<(), Failure> {
        let voucher = Voucher::from(payload.voucher);
        if !self.screen(payload).await? {
            return Err(Failure::Busy);
        }
        match self.lookup.newest(voucher.account, voucher.provider).await.ok_or(Failure::Busy)? {
            Some(Voucher { total, .. }) if total >= voucher.total => {
                Err(self.correct(payload, Reason::Hub(Refusal::Superseded { total })).await)
            }
            _ => Ok(()),
        }
    }

    /// What a signer has paid through any of its accounts, and no call has spent or is holding.
    pub(crate) fn credit(&self, signer: PublicKey) -> Amount {
        self.decider.book.credit(signer)
    }

    /// Charges `funds` at once. The future completes when the answer may leave, which is when the
    /// charge would survive a power cut. If the process ends before then, the funds are credit.
    pub(crate) fn earn(
        &self,
        funds: Funds,
        item: &Item,
    ) -> impl Future<Output = ()> + Send + use<> {
        let key = doubts::key_for(funds.call);
        let mut entry = self.unsent.add(key).filter(|_| funds.spend(key, item));
        let store = self.decider.keeper.store().clone();
        async move {
            if let Some(entry) = &mut entry
                && store.synced().await.is_ok()
                && entry.release()
            {
                return;
            }
            // The server is stopping, and must promise nothing meanwhile.
            std::future::pending().await
        }
    }

    /// For a server that [earns](Self::earn) its charges. Call it once, before it serves.
    pub(crate) async fn review_last_charges(&self) -> Result<()> {
        doubts::review(&self.decider.book, self.unsent.has_survived);
        self.decider.keeper.store().synced().await?;
        self.unsent.begin();
        Ok(())
    }

    /// Gives credit for those of a signer's unanswered calls whose charges are in doubt.
    pub(crate) fn reclaim(&self, signer: PublicKey, unanswered: &[CallId]) {
        doubts::reclaim(&self.decider.book, signer, unanswered);
    }

    /// Whether a sale has been made or cancelled under `key`.
    pub(crate) fn has_key(&self, key: &SaleKey) -> bool {
        self.decider.book.has_key(key)
    }

    /// As [`Book::cancel`].
    pub(crate) fn cancel(&self, key: SaleKey) {
        self.decider.book.cancel(key);
    }

    /// Waits until all charges so far would survive a cut in power.
    pub(crate) async fn saved(&self) {
        if self.decider.keeper.store().synced().await.is_err() {
            // The server is stopping, and must promise nothing meanwhile.
            std::future::pending().await
        }
    }

    pub(crate) fn settlement(&self, Sale { payload, receipt }: &Sale) -> Settlement {
        let Payload { voucher, step, signer, .. } = *payload;
        Settlement {
            success: true,
            transaction: voucher.id(),
            network: x402::network(self.ledger()),
            payer: Some(voucher.account),
            amount: Some(step),
            extra: Standing {
                total: Some(voucher.total),
                credit: Some(Text(self.credit(signer))),
                receipt: receipt.as_ref().map(|receipt| hex::encode(encode(receipt))),
                ..Standing::default()
            },
            ..Settlement::default()
        }
    }

    /// What to tell the payer of a failure. It is counted here.
    pub(crate) fn refusal(&self, failure: &Failure, payload: Option<Payload>) -> Settlement {
        tracing::debug!(%failure, "a payment bought nothing");
        self.decider.figures.payments.count(failure.code());
        failure.settlement(self.ledger(), payload)
    }

    /// Checks that the key which signed the voucher is its account's, because the hub would hold a
    /// forgery against us. Returns whether it could tell: payments must go on while the ledger is
    /// away, and the hub checks every one anyway.
    async fn screen(&self, payload: &Payload) -> Result<bool, Failure> {
        let Voucher { account, provider, .. } = payload.voucher.into();
        if provider != self.provider() {
            let reason = Reason::NotOurs { ours: self.provider() };
            return Err(Failure::Refused(reason.into(), Box::default()));
        }
        let signer = match self.decider.book.signer(account) {
            Some(signer) => Some(signer),
            None => self.lookup.signer(account).await?,
        };
        match signer {
            Some(signer) if signer != payload.signer => Err(Refusal::BadSignature.into()),
            known => Ok(known.is_some()),
        }
    }

    /// Adds to a refusal what the agent needs in order to sign a voucher that fits. The hub gives
    /// these reasons only for a genuine voucher, so a stranger learns nothing.
    async fn correct(&self, payload: &Payload, reason: Reason) -> Failure {
        use Refusal::{Early, OverLimit, Superseded, Underpaid};
        let voucher = Voucher::from(payload.voucher);
        let mut standing = Standing::default();
        let pair = match reason {
            Reason::Replay(ref receipt) => {
                standing.receipt = Some(hex::encode(encode(receipt)));
                Some((voucher.total, Some(voucher)))
            }
            Reason::Hub(Superseded { total } | Early { total } | Underpaid { total }) => {
                let newest = self.lookup.newest(voucher.account, voucher.provider).await.flatten();
                Some((newest.map_or(total, |newest| newest.total), newest))
            }
            Reason::Hub(OverLimit { available }) => {
                standing.available = Some(Text(available));
                None
            }
            _ => None,
        };
        if let Some((total, newest)) = pair {
            (standing.total, standing.voucher) = (Some(Text(total)), newest.map(Into::into));
            standing.credit = Some(Text(self.credit(payload.signer)));
        }
        Failure::Refused(reason.into(), standing.into())
    }

    /// Finds out what became of payments whose requests have gone. Their funds become credit.
    async fn keep_adopting(&self) {
        let (mut ticks, mut open) = (tokio::time::interval(GRACE / 5), FuturesUnordered::new());
        loop {
            tokio::select! {
                _ = ticks.tick() => {
                    self.short_steps.expire();
                    open.extend(self.decider.book.adopt(GRACE).into_iter().map(|it| self.decider.decide(it)));
                }
                Some(_) = open.next() => {}
            }
        }
    }
}

/// A number that nobody can guess.
pub(crate) fn new_key() -> [u8; 16] {
    (u128::from(Os.random()) << 64 | u128::from(Os.random())).to_le_bytes()
}

/// Two processes in one folder would each give out the same credit.
fn lock(folder: &Path) -> Result<File> {
    fs::create_dir_all(folder)?;
    let file = File::create(folder.join("lock"))?;
    file.try_lock().context("another process is using it: give each instance its own")?;
    Ok(file)
}
