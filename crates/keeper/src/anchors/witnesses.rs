//! Asks all hubs for their anchors, since an old copy need not know where its store went on to sell.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

use futures_util::future::join_all;
use meterline_client::{Identity, Provider};
use meterline_host::{Os, System};
use meterline_orders::MAX_AHEAD_MS;
use meterline_protocol::{
    Amount, HubId,
    anchor::MAX_STORES,
    hub::{Finding, Query},
    ledger::HubInfo,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Evidence, PART, Secret, Verdict};
use crate::{Error, Storage};

/// How long a silent hub is waited for.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long hubs are asked again for a store that needs the word of all. It outlasts a failover.
const VOUCHING_PATIENCE: Duration = Duration::from_secs(5);

/// The hubs that a process knows.
pub struct Witnesses {
    provider: Provider,
    store: u64,
    hubs: Mutex<BTreeMap<HubId, HubInfo>>,
    /// Those that have taken an anchor from the copy that is in use.
    anchored: Mutex<BTreeSet<HubId>>,
    floor_ms: AtomicU64,
}

pub struct Answers {
    pub evidence: Evidence,
    /// The live hubs that gave none.
    pub silent: Vec<HubId>,
}

impl Witnesses {
    pub fn new(provider: &Provider, store: &Storage) -> Self {
        let (hubs, anchored, floor_ms) = Default::default();
        Self { provider: provider.clone(), store: store.instance(), hubs, anchored, floor_ms }
    }

    /// No hub thaws, so an older record changes nothing about one that is frozen.
    pub fn learn(&self, hub: &HubInfo) {
        let mut hubs = self.hubs.lock();
        if hub.frozen.is_some() || hubs.get(&hub.id).is_none_or(|it| it.frozen.is_none()) {
            hubs.insert(hub.id, hub.clone());
        }
    }

    /// A hub that is not known counts as live.
    pub fn is_live(&self, hub: HubId) -> bool {
        self.hubs.lock().get(&hub).is_none_or(|it| it.frozen.is_none())
    }

    /// In rising order.
    pub fn live(&self) -> Vec<HubId> {
        self.hubs.lock().values().filter(|it| it.frozen.is_none()).map(|it| it.id).collect()
    }

    pub(super) fn info(&self, hub: HubId) -> Option<HubInfo> {
        self.hubs.lock().get(&hub).cloned()
    }

    pub fn has_anchor(&self, hub: HubId) -> bool {
        self.anchored.lock().contains(&hub)
    }

    pub(super) fn note_anchor(&self, hub: HubId) {
        self.anchored.lock().insert(hub);
    }

    /// A database that has restarted or been promoted may be another copy.
    pub fn note_new_server(&self) {
        self.anchored.lock().clear();
    }

    /// As [`meterline_payments::Exposure::floor_ms`].
    pub fn floor_ms(&self) -> u64 {
        self.floor_ms.load(Relaxed)
    }

    pub(super) fn derived_secret(&self) -> Secret {
        Secret::new(self.store, &self.provider.key())
    }

    /// Saves the secret before the first sale, so that every copy with credit keeps it under a new hot key.
    pub async fn begin_history(&self, store: &Storage) -> Result<(), Error> {
        if store.progress().is_some() {
            let derived = self.derived_secret();
            store.update_history(move |it| it.begin(derived)).await?;
        }
        Ok(())
    }

    /// Fails if any hub shows the store to be an old copy.
    pub async fn check(&self, store: &Storage) -> Result<Answers, Error> {
        self.provider.client().ledger().hubs().await?.iter().for_each(|hub| self.learn(hub));
        let answers = self.ask(None).await;
        store.check_anchors(&answers.evidence).await?;
        let (history, Evidence { derived, anchors }) = (store.history().await?, &answers.evidence);
        // These cannot be checked. The worst that a false one does is to date new calls a minute ahead.
        let foreign = anchors.iter().filter(|it| history.judge(*derived, it) == Verdict::Foreign);
        let latest_ms = Os.unix_ms() + MAX_AHEAD_MS;
        let floors = foreign.map(|it| it.latest_call_ms).filter(|it| *it < latest_ms);
        self.floor_ms.fetch_max(floors.max().unwrap_or_default(), Relaxed);
        Ok(answers)
    }

    /// As [`Self::check`], for a reader that lacks the hot key. Returns whether every live hub answered.
    pub async fn check_by_token(&self, store: &Storage, hubs: &[HubInfo]) -> Result<bool, Error> {
        let history = store.history().await?;
        if !history.has_begun(self.store) {
            return Ok(false);
        }
        hubs.iter().for_each(|hub| self.learn(hub));
        let answers = self.ask(Some(history.secret(self.derived_secret()).token())).await;
        store.check_anchors(&answers.evidence).await?;
        Ok(answers.silent.is_empty())
    }

    /// Whether the hubs show that the store is the newest copy: all that are live answer, and it
    /// contains their anchors. There must be one, unless it has never been paid.
    pub async fn vouch(&self, store: &Storage) -> Result<bool, Error> {
        let deadline = Instant::now() + VOUCHING_PATIENCE;
        let evidence = loop {
            match self.check(store).await? {
                Answers { evidence, silent } if silent.is_empty() => break evidence,
                _ if Instant::now() >= deadline => return Ok(false),
                _ => sleep(PATIENCE / 4).await,
            }
        };
        let history = store.history().await?;
        let is_unused = history.has_begun(self.store)
            && !self.live().is_empty()
            && store.takings().await?.values().all(|it| it.total == Amount::ZERO);
        Ok(is_unused || evidence.shows(Verdict::Contained, &history))
    }

    /// A frozen hub is asked too, for as long as its replicas may run.
    pub async fn ask(&self, token: Option<u64>) -> Answers {
        let hubs =
            Vec::from_iter(self.hubs.lock().values().filter(|it| !it.window_closed).cloned());
        let identity = token.map_or(self.provider.identity().clone(), |_| Identity::anyone());
        let query = Query::Anchors { provider: self.provider.id(), part: PART, token };
        let client = self.provider.client();
        let found = join_all(hubs.iter().map(|it| client.ask_once(it, &identity, query, PATIENCE)));
        let (mut anchors, mut silent) = (Vec::new(), Vec::new());
        for (hub, finding) in hubs.iter().zip(found.await) {
            match finding {
                Some(Finding::Anchors(held)) => anchors.extend(held.into_iter().take(MAX_STORES)),
                _ => silent.extend(hub.frozen.is_none().then_some(hub.id)),
            }
        }
        Answers { evidence: Evidence { derived: self.derived_secret(), anchors }, silent }
    }
}
