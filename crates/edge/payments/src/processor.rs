//! The state that one instance's requests and its sweep share.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use meterline_client::Provider;
use meterline_host::System;
use meterline_orders::{AttemptKey, CallId, Command, Order, RETENTION_MS, Reply, Token, Verdict};
use meterline_protocol::{AccountId, Amount, HubId, PublicKey, ledger::SignedMove};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, watch},
    time::{Instant, sleep},
};

use crate::{Exposure, Store, Unavailable, deposits::Deposits, lookup::Lookup, moves::Moves};

/// How long a hub is waited for. It outlasts a failover.
pub const HUB_TIMEOUT: Duration = Duration::from_secs(25);
/// How long a request waits for what this instance cannot reach, if another instance may reach it.
pub const HAND_BACK_AFTER: Duration = Duration::from_secs(4);
/// For this long afterwards, it asks for no more of that hub's payments. It outlasts any wallet's pause.
const SHUNNING: Duration = Duration::from_secs(10);
/// How long to wait before asking a store again that was unavailable.
pub const STORE_RETRY: Duration = Duration::from_millis(250);
/// While the store has fewer rows of calls than this, a settlement can be cancelled for a day.
const FEW_ROWS: usize = 1 << 18;
const DAY_MS: u64 = 24 * 3600 * 1000;

/// One instance's means of taking orders. Clones share everything. Run [`Self::sweep`] beside it.
#[derive(Clone)]
pub struct Processor(pub(crate) Arc<Shared>);

type NewestVerdict = watch::Sender<Option<Verdict>>;

pub struct Shared {
    pub provider: Provider,
    pub system: Arc<dyn System>,
    pub store: Arc<dyn Store>,
    pub exposure: Arc<dyn Exposure>,
    pub started_ms: u64,
    pub lookup: Lookup,
    pub deposits: Deposits,
    pub moves: Moves,
    /// The attempts whose answers this instance is waiting for.
    pub in_flight: Mutex<BTreeSet<AttemptKey>>,
    /// The places of the requests that wait for each hub while it is not answering.
    pub waiting: Mutex<BTreeMap<HubId, [Arc<Semaphore>; 2]>>,
    /// Wakes each call that runs here when an order for it is taken here.
    pub running: Mutex<BTreeMap<(CallId, PublicKey), NewestVerdict>>,
    pub health: Mutex<Health>,
    /// When a payment at each hub was last handed back.
    handed_back: Mutex<BTreeMap<HubId, Instant>>,
    /// The hubs whose limits are being read for requests that did not wait.
    reading_limits: Mutex<BTreeSet<HubId>>,
    /// Each task that saves commands which nobody waits for holds a receiver.
    background: watch::Sender<()>,
}

/// Figures for metrics and the check of readiness. Those of a shared store are up to a second old.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// All that this instance has added to balances.
    pub received: Amount,
    /// The worth of all work that this instance has ended unpaid.
    pub written_off: Amount,
    /// What all payers have paid and not been charged.
    pub unspent: Amount,
    /// How many attempts are open at each hub.
    pub attempts: BTreeMap<HubId, usize>,
    /// How many of them have timed out, and are left to the sweep.
    pub overdue_attempts: usize,
    pub call_rows: usize,
    /// The hubs that left the last payment unanswered. Sweeps keep asking, so they do not stay here.
    pub silent_hubs: BTreeSet<HubId>,
    /// Why the store failed when it was last used, if it did.
    pub store_trouble: Option<Unavailable>,
}

impl Processor {
    pub fn new(
        provider: Provider,
        system: Arc<dyn System>,
        store: Arc<dyn Store>,
        exposure: Arc<dyn Exposure>,
    ) -> Self {
        let identity = provider.identity().clone();
        Self(Arc::new(Shared {
            lookup: Lookup::new(provider.client().clone(), identity, provider.id()),
            provider: provider.with_patience(HUB_TIMEOUT),
            started_ms: system.unix_ms(),
            system,
            store,
            exposure,
            deposits: Deposits::default(),
            moves: Moves::default(),
            in_flight: Mutex::default(),
            waiting: Mutex::default(),
            running: Mutex::default(),
            health: Mutex::default(),
            handed_back: Mutex::default(),
            reading_limits: Mutex::default(),
            background: watch::Sender::new(()),
        }))
    }

    pub fn provider(&self) -> &Provider {
        &self.0.provider
    }

    pub fn health(&self) -> Health {
        let mut health = self.0.health.lock().clone();
        if let Some(totals) = self.0.store.totals() {
            (health.unspent, health.attempts) = (totals.unspent, totals.attempts);
        }
        health
    }

    /// The hubs whose payers had better try another instance first.
    pub fn shunned_hubs(&self) -> Vec<HubId> {
        let mut handed_back = self.0.handed_back.lock();
        handed_back.retain(|_, at| at.elapsed() < SHUNNING);
        handed_back.keys().copied().collect()
    }

    /// What an account whose pair is at `total` can still pay, if the ledger and a root say.
    pub async fn available(&self, account: AccountId, total: Amount) -> Option<Amount> {
        let Shared { deposits, provider, exposure, .. } = &*self.0;
        if exposure.limits(account.hub).await.ok()??.is_frozen {
            return Some(Amount::ZERO);
        }
        Some(deposits.known_highest_total(provider, account).await?.saturating_sub(total))
    }

    /// The moves that lead from this account to the one in its place, if its owner has signed any.
    /// An order that `is_queued` gets them only from a vacant account, since any other may yet pay it.
    pub async fn moved_to(&self, account: AccountId, is_queued: bool) -> Option<Vec<SignedMove>> {
        let trail = self.0.moves.trail(self.0.provider.client(), account).await;
        (!trail.moves.is_empty() && (trail.is_vacant || !is_queued)).then_some(trail.moves)
    }

    /// A token that nobody can guess.
    pub fn new_token(&self) -> Token {
        let [high, low] = [(); 2].map(|()| u128::from(self.0.system.random()));
        (high << 64 | low).to_le_bytes()
    }

    /// For how long a settlement that is made now should be cancellable.
    pub fn settlement_keep_ms(&self) -> u64 {
        if self.0.health.lock().call_rows < FEW_ROWS { DAY_MS } else { RETENTION_MS }
    }

    /// Whether the order's call has run, or never will. It changes nothing.
    pub async fn has_started(&self, order: &Order) -> Result<bool, Unavailable> {
        let reply = self.0.run(order.signer, Command::Read { call: order.call }).await?;
        Ok(reply.verdict != Verdict::NotStarted)
    }

    /// The work that was settled for `order` is done, so its charge stands whatever its payer says.
    /// Returns that charge, which is lower if the payer has taken it back and spent it.
    pub async fn confirm(&self, order: &Order) -> Result<Amount, Unavailable> {
        let done = Command::Checkpoint { call: order.call, charge: Amount::MAX };
        Ok(match self.0.run(order.signer, done).await?.verdict {
            Verdict::Closed { closed, .. } => closed.charge,
            // Long work outlasts the row of its early confirmation. One that was taken back stays.
            _ => order.limit,
        })
    }

    /// Gives the service that settled `order` this much more time, from now, to confirm its work.
    pub async fn extend(&self, order: &Order, work_ms: u64) -> Result<(), Unavailable> {
        self.0.run(order.signer, Command::Extend { call: order.call, work_ms }).await.map(drop)
    }

    /// Makes credit of what was settled for `order` under `key`. If that settlement has yet to
    /// arrive, it will charge nothing.
    pub async fn cancel(&self, order: &Order, key: Token) -> Result<(), Unavailable> {
        let (signer, call) = (order.signer, order.call);
        let reply = self.0.run(signer, Command::Read { call }).await?;
        // A key that is not the account's can buy nothing with it, and must leave no row.
        if reply.verdict == Verdict::NotStarted
            && reply.standing.credit == Amount::ZERO
            && self.0.lookup.check_signer(order.voucher.account, signer).await.is_err()
        {
            return Ok(());
        }
        self.0.run(signer, Command::Cancel { call, token: key }).await.map(drop)
    }

    /// Says whether the answer to an earlier process's charge left, for a caller that kept a note
    /// of it. If it did not, the charge is taken back without waiting for its payer's word.
    pub async fn report_delivery(
        &self,
        signer: PublicKey,
        call: CallId,
        has_left: bool,
    ) -> Result<(), Unavailable> {
        let command = if has_left { Command::Confirm { call } } else { Command::TakeBack { call } };
        self.0.run(signer, command).await.map(drop)
    }

    /// Resolves once the confirmations, and the ends of dropped calls, are saved.
    pub async fn flush(&self) {
        self.0.background.closed().await;
    }
}

impl Shared {
    pub fn run(
        &self,
        signer: PublicKey,
        command: Command,
    ) -> impl Future<Output = Result<Reply, Unavailable>> {
        self.run_with_answer(signer, command, None)
    }

    pub async fn run_with_answer(
        &self,
        signer: PublicKey,
        command: Command,
        answer: Option<Bytes>,
    ) -> Result<Reply, Unavailable> {
        let result = self.store.run(signer, command, answer).await;
        match &result {
            Ok(reply) => {
                let mut health = self.health.lock();
                health.store_trouble = None;
                health.received += reply.received;
                health.written_off = health.written_off.saturating_add(reply.written_off);
            }
            Err(why) => {
                self.note_store(Some(why).filter(|it| **it != Unavailable::for_one_signer()))
            }
        }
        result
    }

    pub fn new_attempt_id(&self) -> [u8; 8] {
        self.system.random().to_le_bytes()
    }

    pub fn shun(&self, hub: HubId) {
        self.handed_back.lock().insert(hub, Instant::now());
    }

    /// A first reading can take longer than any request waits.
    pub fn read_limits_in_background(self: &Arc<Self>, hub: HubId) {
        if self.reading_limits.lock().insert(hub) {
            let shared = self.clone();
            tokio::spawn(async move {
                let _ = shared.exposure.limits(hub).await;
                shared.reading_limits.lock().remove(&hub);
            });
        }
    }

    pub fn note_store(&self, trouble: Option<&Unavailable>) {
        let before = std::mem::replace(&mut self.health.lock().store_trouble, trouble.cloned());
        if let (None, Some(why)) = (before, trouble) {
            tracing::warn!(%why, "the store is unavailable, so no payment is taken");
        }
    }

    /// Runs commands that nobody waits for, in order, until they are saved. Each belongs to a call that
    /// the store has started, so none is added while the store is down.
    pub fn run_in_background(
        self: &Arc<Self>,
        signer: PublicKey,
        commands: Vec<Command>,
        saved: impl FnOnce() + Send + 'static,
    ) {
        // A handle can be dropped while its runtime shuts down. A sweep then ends its call.
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        let (shared, under_way) = (self.clone(), self.background.subscribe());
        runtime.spawn(async move {
            for command in commands {
                while shared.run(signer, command.clone()).await.is_err() {
                    sleep(STORE_RETRY).await;
                }
            }
            saved();
            drop(under_way);
        });
    }
}
