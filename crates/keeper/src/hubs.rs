//! Keeps each hub's [`Standing`] up to date, from the ledger and the store.
//!
//! Only hubs at which we have open receipts, unanswered payments or a broken link are followed. Of each
//! root only our own leaf is read. Those hubs take [turns](crate::pace), unless one is
//! [urgent](Standing::is_urgent). Only the first payment at a hub waits for a leaf.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use meterline_client::Provider;
use meterline_host::{Os, System, patience};
use meterline_payments::Lookup;
use meterline_protocol::{
    Amount, Epoch, HubId,
    ledger::{BLOCK_INTERVAL, HubInfo, Terms, wire::MAX_LISTED_HUBS},
};
use parking_lot::{Mutex, RwLock};
use tokio::{
    sync::{OnceCell, OwnedMutexGuard},
    time::{Instant, sleep, timeout},
};

use crate::{
    Error, Storage,
    anchors::{Anchors, Witnesses},
    door::Entered,
    exposure::{Checked, Earnings, RootCheck, Takings},
    fees::Fees,
    line::Lines,
    outage::outlast,
    pace::RoundRobin,
    recovery::Recovery,
    refunds,
    standing::Standing,
    store::HubView,
    tasks::HubTasks,
};

/// The longest that a payment waits for our leaf, or for a lookup that it can do without.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest that the background waits for either, and that a payment waits for a store's first leaf.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);

pub struct Hub {
    pub id: HubId,
    pub standing: Mutex<Standing>,
    /// Recounts take turns, so that an older result never replaces a newer one.
    pub counting: tokio::sync::Mutex<()>,
    /// Payments that need a lookup take turns, so that one lookup serves many.
    looking: Arc<tokio::sync::Mutex<()>>,
}

impl Hub {
    pub fn is_frozen(&self) -> bool {
        self.standing.lock().info.frozen.is_some()
    }
}

pub struct Hubs {
    pub provider: Provider,
    pub store: Storage,
    pub cap: Option<Amount>,
    pub lookup: Lookup,
    pub recovery: Recovery,
    pub fees: Fees,
    pub refunds: Mutex<refunds::Vitals>,
    pub lines: Lines<HubId>,
    pub(crate) entered: Entered,
    /// When the ledger was last known to name this store.
    pub named: Mutex<Option<Instant>>,
    /// Payments that need the name take turns, so that one transaction serves many.
    pub naming: tokio::sync::Mutex<()>,
    pub anchors: Anchors,
    pub witnesses: Arc<Witnesses>,
    pub has_asked_witnesses: OnceCell<()>,
    known: RwLock<BTreeMap<HubId, Arc<Hub>>>,
    /// They are read with the first lookup, since [`Self::follow`] must not wait for the ledger.
    terms: OnceLock<Terms>,
}

impl Hubs {
    pub fn new(provider: Provider, store: Storage, cap: Option<Amount>) -> Self {
        Self {
            anchors: Anchors::default(),
            witnesses: Witnesses::new(&provider, &store).into(),
            has_asked_witnesses: OnceCell::new(),
            lookup: Lookup::new(
                provider.client().clone(),
                provider.identity().clone(),
                provider.id(),
            ),
            provider,
            store,
            cap,
            recovery: Recovery::default(),
            fees: Fees::default(),
            refunds: Mutex::default(),
            lines: Lines::default(),
            entered: Entered::default(),
            named: Mutex::default(),
            naming: tokio::sync::Mutex::default(),
            known: RwLock::default(),
            terms: OnceLock::new(),
        }
    }

    pub fn all(&self) -> Vec<Arc<Hub>> {
        self.known.read().values().cloned().collect()
    }

    pub fn find(&self, id: HubId) -> Option<Arc<Hub>> {
        self.known.read().get(&id).cloned()
    }

    /// Adds a hub that the ledger lists, or updates it.
    pub fn learn(&self, info: HubInfo) -> Arc<Hub> {
        let new = || {
            Arc::new(Hub {
                id: info.id,
                standing: Standing::new(info.clone()).into(),
                counting: tokio::sync::Mutex::default(),
                looking: Arc::default(),
            })
        };
        self.witnesses.learn(&info);
        let hub = self.known.write().entry(info.id).or_insert_with(new).clone();
        hub.standing.lock().learn(info);
        hub
    }

    /// Reads from the ledger what a payment needs at each live hub that the store has taken one at,
    /// so that payments can go on if the ledger is away later.
    pub async fn find_those_in_use(&self) -> Result<(), Error> {
        let (stored, client) = (self.store.takings().await?, self.provider.client());
        for info in client.ledger().hubs().await? {
            let is_in_use = stored.get(&info.id).is_some_and(|it| it.total > Amount::ZERO);
            if is_in_use && info.frozen.is_none() {
                client.route_to(&info);
                self.learn(info);
            }
        }
        Ok(())
    }

    /// Returns a hub whose exposure has been counted.
    pub async fn get(&self, id: HubId) -> Result<Arc<Hub>, Error> {
        let hub = match self.find(id) {
            Some(hub) => hub,
            None => Box::pin(self.look_up(id)).await?,
        };
        if !hub.standing.lock().is_counted {
            // It is boxed, or the state of this rare step would be part of every payment.
            Box::pin(self.count_first(&hub)).await?;
        }
        Ok(hub)
    }

    /// Whether a payment at this hub has nothing to wait for.
    pub fn is_ready(&self, id: HubId) -> bool {
        self.is_named()
            && self.known.read().get(&id).is_some_and(|it| it.standing.lock().is_counted)
    }

    async fn count_first(&self, hub: &Hub) -> Result<(), Error> {
        let _turn = hub.counting.lock().await;
        if !hub.standing.lock().is_counted {
            let is_essential = self.needs_first_leaf(hub.id).await?;
            let limit = if is_essential { LOOKUP_TIMEOUT } else { PAYMENT_TIMEOUT };
            let _ = timeout(limit, self.read_leaf(hub)).await;
            self.recount(hub).await?;
        }
        Ok(())
    }

    /// Whether the count has yet to read a root. It then has no
    /// room at the hub. Once it has read one, payments can go on without the newest.
    async fn needs_first_leaf(&self, id: HubId) -> Result<bool, Error> {
        self.store.update_hub(id, |view| view.record.count.began().is_none()).await
    }

    /// Whether the hub could have reached `epoch`. It asks the ledger before it says no.
    pub async fn is_plausible(&self, hub: &Arc<Hub>, epoch: Epoch) -> bool {
        let is_plausible = || hub.standing.lock().is_plausible(epoch);
        if !is_plausible() {
            let look_again = async {
                let turn = hub.looking.clone().lock_owned().await;
                is_plausible() || self.look_up_with_neighbours(hub, turn).await
            };
            if Box::pin(patience::timeout(PAYMENT_TIMEOUT, look_again)).await != Ok(true) {
                hub.standing.lock().note_no_news();
            }
        }
        is_plausible()
    }

    /// Also learns of the other hubs in use that one lookup can list, since payments there would soon
    /// wait for lookups of their own. It takes their turns too. Returns whether the ledger answered.
    async fn look_up_with_neighbours(&self, hub: &Arc<Hub>, turn: OwnedMutexGuard<()>) -> bool {
        let first = HubId(hub.id.0 - hub.id.0 % MAX_LISTED_HUBS as u16);
        let page = first..=HubId(first.0 + (MAX_LISTED_HUBS as u16 - 1));
        let mut wanted = BTreeMap::from([(hub.id, (hub.clone(), turn))]);
        for (&id, other) in self.known.read().range(page) {
            if other.standing.lock().takings.is_open()
                && let Ok(turn) = other.looking.clone().try_lock_owned()
            {
                wanted.insert(id, (other.clone(), turn));
            }
        }
        let (ledger, witnesses) = (self.provider.client().ledger().clone(), self.witnesses.clone());
        // It outlasts the payment's wait, or each payment would ask a slow ledger again.
        let lookup = tokio::spawn(async move {
            let &from = wanted.keys().next()?;
            let found = match wanted.len() {
                1 => vec![ledger.hub(from).await.ok()??],
                _ => ledger.hubs_from(from).await.ok()?,
            };
            for info in found {
                witnesses.learn(&info);
                if let Some((hub, _)) = wanted.get(&info.id) {
                    hub.standing.lock().learn(info);
                }
            }
            Some(())
        });
        matches!(lookup.await, Ok(Some(())))
    }

    /// Refreshes the hubs that need it, twice a block, until the store fails. It runs with or
    /// without a watcher, which may be in another process, because the cap depends on it.
    pub async fn follow(self: Arc<Self>) -> Result<(), Error> {
        let mut tasks = HubTasks::new("follow a hub");
        let mut turns = [(); 2].map(|()| RoundRobin::new(Instant::now()));
        loop {
            let stored = match self.store.takings().await {
                Ok(stored) => stored,
                Err(error) => {
                    outlast("read the store", Err(error)).await?;
                    continue;
                }
            };
            for id in self.due(&stored, &mut turns) {
                let hubs = self.clone();
                tasks.start(id, async move { hubs.refresh(id).await });
            }
            sleep(BLOCK_INTERVAL / 2).await;
            tasks.collect()?;
        }
    }

    /// Returns the hubs that need a recount, and marks those that need news first.
    ///
    /// Those whose last look failed take the second `turns`, so that they do not wait a whole round.
    fn due(&self, stored: &BTreeMap<HubId, Takings>, turns: &mut [RoundRobin; 2]) -> Vec<HubId> {
        let known = self.known.read();
        let (mut due, mut waiting, mut live) = (Vec::new(), [Vec::new(), Vec::new()], 0);
        for (&id, hub) in known.iter() {
            let mut standing = hub.standing.lock();
            let mut has_changed = false;
            if !standing.is_retired {
                live += 1;
                if let Some(takings) = stored.get(&id) {
                    standing.note_used(takings.total);
                    has_changed = *takings != standing.takings;
                }
                // A dead hub cannot say that it is frozen.
                let is_silent = || standing.expects_an_answer() && !self.provider.is_answering(id);
                if standing.used > standing.takings.checked || standing.is_behind() || is_silent() {
                    match standing.is_urgent() {
                        true => standing.want_news(),
                        false => waiting[usize::from(standing.has_failed)].push(id),
                    }
                } else if standing.info.frozen.is_none() && self.provider.is_unreachable(id) {
                    // No payment waits, but until it is known to be frozen it passes for an outage.
                    waiting[usize::from(standing.has_failed)].push(id);
                }
            }
            if standing.is_wanted || has_changed {
                due.push(id);
            }
        }
        let interval = RoundRobin::interval(live, self.terms.get());
        for (turns, waiting) in turns.iter_mut().zip(waiting) {
            for id in turns.due(Instant::now(), interval, &waiting) {
                known[&id].standing.lock().want_news();
                due.push(id);
            }
        }
        let unknown = stored.iter().filter(|(id, it)| it.is_open() && !known.contains_key(id));
        due.extend(unknown.map(|(&id, _)| id));
        due
    }

    async fn refresh(&self, id: HubId) -> Result<(), Error> {
        let hub = self.get(id).await?;
        let (is_wanted, is_retired) = {
            let mut standing = hub.standing.lock();
            (std::mem::take(&mut standing.is_wanted), standing.is_retired)
        };
        // It is boxed, or its state would be part of every recount.
        let news = if is_wanted { Box::pin(self.read_news(&hub)).await } else { Ok(()) };
        if is_retired {
            return news;
        }
        let _turn = hub.counting.lock().await;
        // If the count has been restarted meanwhile, the next payment must wait for its first root.
        if hub.standing.lock().is_counted {
            self.recount(&hub).await?;
        }
        news
    }

    /// Looks the hub up, and reads our leaf if it has a new root.
    async fn read_news(&self, hub: &Hub) -> Result<(), Error> {
        let read = match patience::timeout(LOOKUP_TIMEOUT, pin!(self.read_ledger(hub))).await {
            Ok(Ok(())) => patience::timeout(LOOKUP_TIMEOUT, pin!(self.read_leaf(hub))).await,
            unanswered => {
                hub.standing.lock().note_no_news();
                unanswered
            }
        };
        hub.standing.lock().has_failed = !matches!(read, Ok(Ok(())));
        read.unwrap_or(Ok(()))
    }

    async fn read_ledger(&self, hub: &Hub) -> Result<(), Error> {
        let client = self.provider.client();
        let terms = client.terms().await?;
        self.terms.get_or_init(|| terms);
        if !hub.is_frozen() {
            self.look_up(hub.id).await?;
        }
        if hub.is_frozen() {
            let presented = client.ledger().recovered(hub.id, self.provider.id()).await?;
            hub.standing.lock().presented = presented;
        }
        Ok(())
    }

    pub async fn look_up(&self, id: HubId) -> Result<Arc<Hub>, Error> {
        Ok(self.learn(self.provider.client().hub(id).await?))
    }

    /// Reads our leaf in the newest root, unless the store has it or the hub is retired.
    async fn read_leaf(&self, hub: &Hub) -> Result<(), Error> {
        if !hub.standing.lock().is_behind() {
            return Ok(());
        }
        let stored = |view: &mut HubView| (view.record.count.newest, view.record.is_retired);
        let (stored, is_retired) = self.store.update_hub(hub.id, stored).await?;
        let (info, is_urgent) = {
            let mut standing = hub.standing.lock();
            standing.earnings = standing.earnings.max(stored);
            if is_retired || !standing.is_behind() {
                return Ok(());
            }
            (standing.info.clone(), standing.is_urgent())
        };
        let earnings = self.read_earnings(&info, is_urgent).await?;
        let mut standing = hub.standing.lock();
        standing.earnings = standing.earnings.max(Some(earnings));
        Ok(())
    }

    /// Our leaf in the hub's newest root.
    pub async fn earnings(&self, info: &HubInfo) -> Result<Earnings, Error> {
        self.read_earnings(info, true).await
    }

    async fn read_earnings(&self, info: &HubInfo, is_urgent: bool) -> Result<Earnings, Error> {
        let mut earnings = Earnings { epoch: info.newest_epoch(), earned: Amount::ZERO };
        if info.has_paid_out() {
            // All that its leaves show was claimed, so no validator is needed.
            earnings.earned = self.provider.info().await?.paid_by(info.id);
        } else if info.newest.is_some_and(|newest| newest.root.providers.sum > 0) {
            let (client, us) = (self.provider.client(), self.provider.id());
            let proven = match is_urgent {
                true => client.provider_leaves(info, &[us]).await?,
                false => client.routine_provider_leaf(info, us).await?,
            };
            earnings.epoch = proven.root.epoch;
            earnings.earned = proven.items[0].leaf.map_or(Amount::ZERO, |leaf| leaf.earned());
        }
        Ok(earnings)
    }

    /// Works out the allowance anew, and lets go of the receipts that a root is found to cover.
    /// The caller holds the hub's turn to count.
    async fn recount(&self, hub: &Hub) -> Result<(), Error> {
        let (earnings, cap, now_ms) = (hub.standing.lock().earnings, self.cap, Os.unix_ms());
        let count = move |view: &mut HubView| {
            let HubView { takings, record, log_end } = &mut *view;
            if let Some(earnings) = earnings {
                record.count.note_root(earnings, takings);
            }
            takings.note_beginning(record.count.began());
            record.count.note_time(now_ms, takings);
            let allowance = record.count.allowance(takings, cap);
            if let RootCheck::Covers(epoch) = allowance.root {
                let check = Checked { epoch, log_end: *log_end, due: takings.due(epoch) };
                record.note_checked(takings, check);
            }
            (view.clone(), allowance)
        };
        let (view, allowance) = self.store.update_hub(hub.id, count).await?;
        let mut standing = hub.standing.lock();
        standing.allowance = allowance;
        standing.note_count(&view);
        Ok(())
    }
}

#[cfg(test)]
mod tests;
