//! One process that sells for a provider: what a gateway and a facilitator have in common.

mod closed_hubs;
mod identity;
mod serve;
mod slow_payments;
mod unsent;

use std::{
    fs::{self, File},
    path::Path,
    sync::{Arc, atomic::AtomicBool},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meterline_client::Client;
use meterline_host::Os;
use meterline_keeper::{Keeper, Location, Policy, despite_outages, refunds::RefundPolicy};
use meterline_orders::{Order, Purpose, RETENTION_MS, Token};
use meterline_payments::{Accepted, Outcome, Processor, Refused, Unavailable};
use meterline_protocol::{Amount, HubId, LedgerId, PublicKey, SecretKey, ledger::BLOCK_INTERVAL};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

use self::{closed_hubs::ClosedHubs, slow_payments::SlowPayments, unsent::Unsent};
pub use self::{
    serve::CutOff,
    slow_payments::SLOW_PAYMENT_MS,
    unsent::{Delivery, has_unsent_answers},
};
use crate::{
    Origin,
    failure::Failure,
    metrics::PaymentMetrics,
    settlement::{self, OrderReport},
    verifier::OrderVerifier,
    x402::{Requirements, Settlement},
};

const CAP_WARNING_INTERVAL: Duration = Duration::from_secs(60);
/// A retry is answered without its lost receipt after this long, since credit needs no hub.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(1);

/// What to do about `count_listen` and `count_address`.
pub const SHARED_COUNT_UPGRADE: &str = "instances now share one store, and no longer a count: stop \
    them all, merge their folders with `meterline migrate-store`, and give each the same PostgreSQL \
    URL as its `store`. CHANGELOG.md has the steps";

/// What to do about a refund key.
pub const REFUND_KEY_UPGRADE: &str = "credit now goes back from the provider's float. Move that key's \
    balance there with `meterline float --provider ID --fund all --key FILE`";

pub struct Settings<'a> {
    /// The hot key of a registered provider.
    pub key: SecretKey,
    /// The key that will replace it, or has.
    pub next_key: Option<SecretKey>,
    /// It sells for no provider whose earnings go elsewhere.
    pub payee: Option<PublicKey>,
    /// Where agents reach the provider.
    pub origins: Vec<Origin>,
    /// The URL of a database that all of the provider's instances share.
    pub store: Option<&'a str>,
    /// Where the store is if there is no such URL. Otherwise nothing is written there.
    pub folder: Option<&'a Path>,
    pub claim_every: Option<Duration>,
    pub cap: Option<Amount>,
    /// How long the calls under way may go on after the signal to stop.
    pub drain: Duration,
    /// A payment that takes this long is logged.
    pub slow_payment: Duration,
    /// Credit that has been idle for this long goes back unasked.
    pub refund_after: Duration,
}

pub struct Instance {
    pub keeper: Keeper,
    pub processor: Processor,
    pub verifier: OrderVerifier,
    pub unsent: Arc<Unsent>,
    pub metrics: PaymentMetrics,
    pub closed_hubs: ClosedHubs,
    drain: Duration,
    slow_payments: SlowPayments,
    refunds: RefundPolicy,
    is_stopping: AtomicBool,
    /// Tells paid work to end at once. Each task that does such work holds a receiver.
    is_cut_off: watch::Sender<bool>,
    warned_of_cap: Mutex<Option<Instant>>,
    _lock: Option<File>,
}

impl Instance {
    pub async fn open(client: Client, settings: Settings<'_>) -> Result<Arc<Self>> {
        let Settings { key, next_key, origins, store, folder, claim_every, cap, .. } = settings;
        let shared = store.map(parse_store).transpose()?;
        let folder = folder.filter(|_| shared.is_none());
        let _lock = folder.map(|it| lock(it).with_context(|| about(it))).transpose()?;
        let provider =
            identity::find(&client, (&key, next_key.as_ref()), settings.payee, folder).await?;
        provider.expect_key(next_key);
        let (ledger, id) = (client.ledger().id(), provider.id());
        let owner = identity::owner_name(ledger, id);
        let location = match folder {
            Some(folder) => store_in(folder, &owner).with_context(|| about(folder))?,
            None => shared.context("set `folder`, or `store` if there are several instances")?,
        };
        // If a power cut undid a charge, a used order would be served again.
        let (threshold, age) = (Amount::MAX, claim_every.unwrap_or(Policy::BY_TERMS));
        let policy = Policy { threshold, age, cap, sync: true, ..Policy::default() };
        let keeper = Keeper::open_to_sell(provider.clone(), &location, policy).await?;
        despite_outages(|| keeper.choose_orders()).await?;
        let exposure = Arc::new(keeper.clone());
        let processor = Processor::new(provider, Arc::new(Os), keeper.orders(), exposure);
        let mut unsent = Unsent::default();
        if let Some(own) = folder.map(|folder| folder.join(&owner)) {
            unsent = Unsent::recover(&own, &owner, &processor).await?;
        }
        while let Err(why) = processor.recover().await {
            // Only a database comes back, and only if it has not failed for good.
            let failure = timeout(BLOCK_INTERVAL, keeper.store().failed());
            ensure!(folder.is_none() && failure.await.is_err(), why);
        }
        Ok(Arc::new(Self {
            keeper,
            processor,
            verifier: OrderVerifier::new(ledger, id, origins),
            unsent: unsent.into(),
            metrics: PaymentMetrics::default(),
            closed_hubs: ClosedHubs::default(),
            drain: settings.drain,
            slow_payments: SlowPayments::new(settings.slow_payment),
            refunds: RefundPolicy { idle: settings.refund_after },
            is_stopping: AtomicBool::new(false),
            is_cut_off: watch::Sender::new(false),
            warned_of_cap: Mutex::default(),
            _lock,
        }))
    }

    /// Names the key with which to go on once the hot key is replaced.
    pub fn expect_key(&self, next_key: Option<SecretKey>) {
        self.keeper.provider().expect_key(next_key);
    }

    pub fn ledger(&self) -> LedgerId {
        self.keeper.provider().client().ledger().id()
    }

    pub fn requirements(&self, amount: Amount, prices_id: Option<&str>) -> Requirements {
        let provider = self.keeper.provider().id();
        Requirements::new(self.ledger(), provider, amount, prices_id.map(Into::into))
    }

    /// How long the store's commit or sync that is under way has taken so far.
    pub fn sync_delay(&self) -> Duration {
        self.keeper.store().sync_delay()
    }

    /// As [`Processor::take`], and keeps the metrics.
    pub async fn take(
        &self,
        order: Order,
        purpose: Purpose,
        token: Token,
    ) -> (Result<Accepted, Failure>, OrderReport) {
        let (Order { signer, voucher, .. }, began) = (&order, Instant::now());
        let (signer, voucher, call) = (*signer, *voucher, order.call);
        let asks_for_balance = order.asks_for_balance();
        let is_later_order = order.seq > 1 && !order.is_inquiry();
        let is_inquiry = order.is_inquiry();
        let Outcome {
            mut result,
            mut standing,
            now_ms,
            mut ended,
            mut receipt,
            store_time,
            is_handed_back,
        } = self.take_unless_stopped(order, purpose, token).await;
        self.metrics.latency.observe(began.elapsed().as_secs_f64());
        if is_inquiry
            && result.is_ok()
            && now_ms.is_some_and(|now| call.unix_ms() + RETENTION_MS < now)
        {
            result = Err(Refused::Expired);
        }
        // Anyone may have found a used header in a log.
        if matches!(result, Err(Refused::Replay | Refused::Expired)) {
            (standing, ended) = (None, Vec::new());
        }
        if receipt.is_some() {
            self.metrics.payments.count("paid");
            self.verifier.remember(signer);
        } else if is_later_order
            && result.is_ok()
            && let Some(newest) = standing.and_then(|it| it.newest)
        {
            let earlier = Box::pin(self.processor.earlier_receipt(signer, voucher, call, newest));
            receipt = timeout_at(began + RECEIPT_TIMEOUT, earlier).await.ok().flatten();
        }
        let hub = voucher.account.hub;
        match &result {
            Err(Refused::Voucher { reason, .. }) => self.closed_hubs.note(hub, reason),
            Err(Refused::AtCap) if !self.keeper.lacks_fees_for_new_pairs() => self.warn_of_cap(hub),
            _ => {}
        }
        let timing = self.slow_payments.note(call, voucher.account, began.elapsed(), store_time);
        let mut available = None;
        if let Some(standing) = standing.filter(|_| asks_for_balance) {
            let total = standing.newest.map_or(Amount::ZERO, |it| it.total);
            available = Box::pin(self.processor.available(voucher.account, total)).await;
        }
        let (mut moved_to, is_queued) = (None, matches!(result, Err(Refused::Queued)));
        if available == Some(Amount::ZERO) || result.as_ref().is_err_and(Refused::may_follow_a_move)
        {
            moved_to = Box::pin(self.processor.moved_to(voucher.account, is_queued)).await;
        }
        let clock = now_ms.map(|now_ms| (now_ms, Instant::now()));
        let report = OrderReport {
            signer,
            available,
            moved_to,
            voucher: voucher.into(),
            standing,
            clock,
            ended,
            receipt,
            timing,
            is_handed_back,
        };
        (result.map_err(Failure::Refused), report)
    }

    /// Once selling has stopped, calls under way still end, and credit still goes back.
    async fn take_unless_stopped(&self, order: Order, purpose: Purpose, token: Token) -> Outcome {
        use Purpose::{Escrow, Settle, Start};
        let is_new = matches!(purpose, Start { .. } | Escrow { .. } | Settle { .. });
        if is_new && !order.is_inquiry() && self.keeper.check_refunds_are_ours().is_err() {
            let why = Unavailable("selling has stopped, and the log says why".into());
            return Outcome::refused(why.into());
        }
        self.processor.take(order, purpose, token).await
    }

    /// What to tell the payer of a failure. It is counted here.
    pub fn refusal(&self, report: Option<&OrderReport>, failure: &Failure) -> Settlement {
        tracing::debug!(%failure, "a payment bought nothing");
        self.metrics.payments.count(failure.code());
        settlement::refusal(self.ledger(), report, failure)
    }

    fn warn_of_cap(&self, hub: HubId) {
        let mut warned = self.warned_of_cap.lock();
        if warned.is_some_and(|at| at.elapsed() < CAP_WARNING_INTERVAL) {
            return;
        }
        let exposure = self.keeper.exposure().into_iter().find(|it| it.hub == hub);
        // The cap is not known before a new store has read a root.
        if let Some(cap) = exposure.map(|it| it.cap).filter(|cap| *cap > Amount::ZERO) {
            *warned = Some(Instant::now());
            tracing::warn!(%hub, %cap, "payments must wait for the hub's next root: raise `cap`");
        }
    }
}

/// The URL may hold a password, so no message quotes it.
fn parse_store(url: &str) -> Result<Location> {
    let location = url.parse().map_err(|why| anyhow::anyhow!("`store`: {why}"))?;
    ensure!(
        !matches!(location, Location::File(_)),
        "`store` must be a URL such as postgres://user@host/database. A store on this machine's \
         disk is given as `folder`"
    );
    Ok(location)
}

fn store_in(folder: &Path, owner: &str) -> Result<Location> {
    fs::create_dir_all(folder.join(owner))?;
    File::open(folder)?.sync_all()?;
    Ok(Location::File(folder.join(owner).join(identity::STORE_FILE)))
}

/// Two processes in one folder would each give out the same credit.
fn lock(folder: &Path) -> Result<File> {
    fs::create_dir_all(folder)?;
    let file = File::create(folder.join("lock"))?;
    file.try_lock().context("another process is using it: several instances need a `store`")?;
    Ok(file)
}

fn about(folder: &Path) -> String {
    format!("folder {}", folder.display())
}
