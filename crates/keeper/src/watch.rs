//! The watcher: it claims the earnings, and has [`crate::guard`] look after each hub.
//!
//! Every step can be done twice, and what is left to do follows from the ledger and the store.
//! So a restart needs no recovery, and two watchers do no harm.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    sync::Arc,
    time::Duration,
};

use meterline_client::{Error as ClientError, STRAGGLERS};
use meterline_host::{Os, System};
use meterline_protocol::{
    Amount, Height, HubId,
    ledger::{BLOCK_INTERVAL, ProviderInfo, Terms},
};
use tokio::{
    sync::Mutex,
    time::{Instant, sleep, timeout},
};

use crate::{Error, Keeper, exposure::sum, guard::Guard, outage::outlast, tasks::HubTasks};

/// The least time between two looks at the hubs where this store has no open receipts. Earnings
/// there come only from vouchers that went another way.
const MIN_SWEEP_INTERVAL: Duration = Duration::from_secs(600);

const NEW_HUB_INTERVAL: Duration = Duration::from_secs(10);
pub const KEY_INTERVAL: Duration = Duration::from_secs(10);
const BALANCE_INTERVAL: Duration = Duration::from_secs(60);

/// What the watcher knows of its claims.
#[derive(Default)]
struct Claims {
    /// The earnings at each hub.
    earned: BTreeMap<HubId, Amount>,
    /// What each hub had paid us when the ledger was last asked, unless we have claimed since.
    paid: Option<BTreeMap<HubId, Amount>>,
    /// Whether the earnings have changed since then.
    is_stale: bool,
    /// The most that a claim at each hub would pay.
    owed: BTreeMap<HubId, Amount>,
    /// The hubs whose pool has been found to hold less than they owe.
    short: BTreeSet<HubId>,
    /// Whether a claim is waiting for money on the hot key.
    lacks_fees: bool,
}

impl Claims {
    fn due(&self) -> Amount {
        sum(self.owed.values().copied())
    }

    fn reckon(&mut self) {
        let paid_by = |hub| self.paid.as_ref()?.get(hub).copied();
        let owed =
            |(hub, earned): (_, &Amount)| earned.saturating_sub(paid_by(hub).unwrap_or_default());
        self.owed = self.earned.keys().copied().zip(self.earned.iter().map(owed)).collect();
    }
}

impl Keeper {
    /// Runs until the store fails, the ledger names [another](Self::check_store), the hot key is
    /// replaced, or another process begins to sell from the file. Trouble with a hub or the ledger is logged, and outlasted.
    pub async fn watch(&self) -> Error {
        tokio::select! {
            error = self.store().failed() => error,
            error = self.key_replaced() => error,
            error = self.seller_started() => error,
            Err(error) = self.keep_sweeping() => error,
            Err(error) = self.keep_guarding() => error,
            Err(error) = Box::pin(self.keep_presenting_in_outages()) => error,
            Err(error) = self.keep_claiming() => error,
            Err(error) = Box::pin(self.keep_releasing_the_float()) => error,
            Err(error) = self.keep_reading_our_record() => error,
            Err(error) = self.keep_recording_position() => error,
        }
    }

    /// What the hot key had on the ledger for fees, when the watcher last looked.
    pub fn fee_balance(&self) -> Option<Amount> {
        *self.fee_balance.lock()
    }

    /// Whether the hot key can pay this many fees.
    pub(crate) async fn has_fees(&self, us: &ProviderInfo, count: u64) -> Result<bool, Error> {
        let balance = self.client().ledger().balance(us.key).await?;
        *self.fee_balance.lock() = Some(balance);
        Ok(balance.0 / count >= self.client().terms().await?.fee.0)
    }

    async fn keep_reading_our_record(&self) -> Result<Infallible, Error> {
        loop {
            let (was_named, asked) = (self.hubs.was_named(), Instant::now());
            if let Ok(us) = self.provider().info().await {
                // We still take payments, and only the name leads a command to their receipts.
                if was_named && us.store.is_none() {
                    outlast("name the store again", self.hubs.ask_to_be_named().await).await?;
                }
                match self.hubs.check_store(&us).await {
                    Err(Error::Unavailable { .. }) => {}
                    checked => checked?,
                }
                if was_named && us.store == Some(self.store().instance()) {
                    self.hubs.note_named(asked);
                }
                if let Ok(balance) = self.client().ledger().balance(us.key).await {
                    *self.fee_balance.lock() = Some(balance);
                }
            }
            sleep(BALANCE_INTERVAL).await;
        }
    }

    /// A replaced key can still claim, so all would look well. But it gets no proofs of pairs and
    /// cannot reserve, so its receipts would be lost at a freeze.
    async fn key_replaced(&self) -> Error {
        loop {
            if let Err(error @ ClientError::KeyReplaced(_)) = self.provider().check_key().await {
                return error.into();
            }
            sleep(KEY_INTERVAL).await;
        }
    }

    async fn seller_started(&self) -> Error {
        loop {
            if let Err(error) = self.store().check_alone() {
                return error;
            }
            sleep(meterline_protocol::ledger::BLOCK_INTERVAL / 2).await;
        }
    }

    async fn keep_sweeping(&self) -> Result<Infallible, Error> {
        loop {
            match self.client().ledger().hubs().await {
                Ok(hubs) => {
                    for info in hubs {
                        self.hubs.learn(info);
                    }
                    let terms = self.terms().await?;
                    // A freeze must be noticed within its window, while validators still have the leaves.
                    let longest = BLOCK_INTERVAL * terms.presentation.div_ceil(3).max(1);
                    let interval = self.policy.age_on(&terms).max(MIN_SWEEP_INTERVAL).min(longest);
                    let _ = timeout(interval, self.keep_noticing_new_hubs()).await;
                }
                Err(error) => outlast("list the hubs", Err(error.into())).await?,
            }
        }
    }

    /// Hubs are numbered in order, so one small lookup finds the next. Without it, an instance
    /// whose hubs have all ended would call itself unready until the next sweep.
    async fn keep_noticing_new_hubs(&self) -> Infallible {
        loop {
            let last = self.hubs.all().last().map(|hub| hub.id.0);
            let next = HubId(last.map_or(0, |last| last.saturating_add(1)));
            if self.hubs.look_up(next).await.is_err() || last == Some(next.0) {
                sleep(NEW_HUB_INTERVAL).await;
            }
        }
    }

    /// It waits for the ledger only the first time.
    pub(crate) async fn terms(&self) -> Result<Terms, Error> {
        loop {
            match self.client().terms().await {
                Ok(terms) => return Ok(terms),
                Err(error) => outlast("read the ledger's terms", Err(error.into())).await?,
            }
        }
    }

    async fn keep_guarding(&self) -> Result<Infallible, Error> {
        let terms = self.terms().await?;
        let (mut guards, slots) = (BTreeMap::new(), Guard::slots(&terms));
        let mut tasks = HubTasks::new("look after a hub");
        let mut now = Height(0);
        loop {
            now = self.client().ledger().reach(now).await.unwrap_or(now);
            for hub in self.hubs.all() {
                if Guard::has_work(&hub.standing.lock(), now, &terms) {
                    let new = || Guard::new(self.hubs.clone(), hub.clone(), terms, slots.clone());
                    let guard = guards.entry(hub.id).or_insert_with(|| Arc::new(Mutex::new(new())));
                    let guard = guard.clone();
                    tasks.start(hub.id, async move { guard.lock().await.look_after().await });
                }
            }
            sleep(BLOCK_INTERVAL / 2).await;
            tasks.collect()?;
        }
    }

    async fn keep_claiming(&self) -> Result<Infallible, Error> {
        let mut claims = Claims::default();
        loop {
            sleep(BLOCK_INTERVAL / 2).await;
            outlast("claim", self.claim_if_due(&mut claims).await).await?;
        }
    }

    async fn claim_if_due(&self, claims: &mut Claims) -> Result<(), Error> {
        let mut earned = BTreeMap::new();
        let mut open = BTreeSet::new();
        let mut has_heard_all = true;
        for hub in self.hubs.all() {
            let standing = hub.standing.lock();
            if standing.takings.is_open() && standing.info.frozen.is_none() {
                open.insert(hub.id);
            }
            has_heard_all &= standing.is_retired || standing.earnings.is_some();
            if let Some(earnings) = standing.earnings.filter(|_| !standing.is_retired) {
                earned.insert(hub.id, earnings.earned);
            }
        }
        if earned != claims.earned {
            (claims.earned, claims.is_stale) = (earned, true);
            claims.reckon();
        }
        if claims.is_stale && claims.paid.is_none() {
            self.read_paid(claims).await?;
        }
        let due = claims.due();
        // After a restart, a hub that has not been heard from may still owe.
        if due == Amount::ZERO && (claims.earned.is_empty() || !has_heard_all) {
            return Ok(());
        }
        let now_ms = Os.unix_ms();
        let since_ms = self.store().note_due(due > Amount::ZERO, now_ms).await?;
        let age = Duration::from_millis(now_ms.abs_diff(since_ms));
        let is_gathering = age < STRAGGLERS
            && !open.is_empty()
            && claims.owed.values().any(|&owed| owed == Amount::ZERO);
        let longest = self.policy.age_on(&self.terms().await?);
        let is_time = due >= self.policy.threshold || age >= longest;
        if due == Amount::ZERO || is_gathering || !is_time {
            return Ok(());
        }
        // Anyone may claim for us, so less may be due. Until now that made no difference.
        if claims.is_stale {
            claims.paid = None;
            return Box::pin(self.claim_if_due(claims)).await;
        }
        self.claim_owed(claims, &open, now_ms).await
    }

    async fn claim_owed(
        &self,
        claims: &mut Claims,
        open: &BTreeSet<HubId>,
        now_ms: u64,
    ) -> Result<(), Error> {
        let due = claims.due();
        // Earnings in a root can wait for ever, and receipts at a frozen hub cannot.
        let kept = self.hubs.kept_fees(&[]).await?;
        let lacks_fees = !self.has_fees(&self.provider().info().await?, kept + 1).await?;
        if !std::mem::replace(&mut claims.lacks_fees, lacks_fees) && lacks_fees {
            tracing::warn!(
                %due,
                "claims wait for money on the hot key: its last {kept} fees are kept for presenting"
            );
        }
        if lacks_fees {
            sleep(KEY_INTERVAL).await;
            return Ok(());
        }

        // A false root can show more than its pool holds. What is there goes to whoever claims first,
        // so we do that once. After that, only what the pool holds counts towards a claim.
        let mut hubs = Vec::new();
        for (&hub, owed) in &mut claims.owed {
            // A hub with open receipts may owe by a root that we have not read yet.
            if *owed == Amount::ZERO && !open.contains(&hub) {
                continue;
            }
            let info = self.client().hub(hub).await?;
            if info.pool < *owed && !claims.short.insert(hub) {
                *owed = info.pool;
            }
            hubs.push(info);
        }
        if claims.due() < due {
            return Ok(());
        }
        let Some(claim) = self.hubs.claim_with_spare_fees(&hubs).await? else { return Ok(()) };
        tracing::info!(paid = %claim.paid, hubs = claim.rows.len(), "claimed");
        for (hub, error) in &claim.missed {
            tracing::warn!(%hub, %error, "cannot claim from a hub; its earnings stay due");
        }
        claims.earned.clear();
        claims.owed.clear();
        claims.paid = None;
        self.store().note_due(false, now_ms).await.map(drop)
    }

    async fn read_paid(&self, claims: &mut Claims) -> Result<(), Error> {
        let us = self.client().ledger().provider(self.provider().id()).await?;
        claims.paid = Some(us.into_iter().flat_map(|us| us.paid).collect());
        claims.is_stale = false;
        claims.reckon();
        Ok(())
    }
}
