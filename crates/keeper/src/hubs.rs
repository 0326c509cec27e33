//! Keeps each hub's [`Standing`] up to date, from the ledger, the store and a shared count.
//!
//! Only hubs at which we have open receipts or unanswered payments are followed, and of each root
//! only our own leaf is read. A payment waits for none of it, except for the first payment at a hub.

use std::{
    collections::BTreeMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use meterline_client::Provider;
use meterline_host::{Os, System};
use meterline_protocol::{
    Amount, Epoch, Height, HubId,
    ledger::{BLOCK_INTERVAL, HubInfo},
};
use parking_lot::{Mutex, RwLock};
use tokio::time::{Instant, sleep, timeout};

use crate::{
    Error,
    exposure::{Allowance, Checked, Earnings, Grant, Report, RootCheck},
    line::Lines,
    recovery::Recovery,
    share::Holder,
    standing::Standing,
    store::{HubView, Store},
    tasks::HubTasks,
};

/// The longest that a payment waits for our leaf, or for a lookup that it can do without.
const PAYMENT_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest that the background waits for either, and that a payment waits for a store's first leaf.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(20);

/// Who counts the exposure.
pub enum Role {
    /// This store does, unless it is a member of a shared count. Then it takes no payments.
    AsBefore,
    /// This store does, even if it was a member.
    Holder,
    Member(Box<Holder>),
}

pub struct Hub {
    pub id: HubId,
    pub standing: Mutex<Standing>,
    /// Recounts take turns, so that an older result never replaces a newer one.
    pub counting: tokio::sync::Mutex<()>,
    /// Payments that need a lookup take turns, so that one lookup serves many.
    looking: tokio::sync::Mutex<()>,
}

impl Hub {
    pub fn is_frozen(&self) -> bool {
        self.standing.lock().info.frozen.is_some()
    }
}

pub struct Hubs {
    pub provider: Provider,
    pub store: Store,
    pub role: Role,
    pub cap: Option<Amount>,
    pub recovery: Recovery,
    pub lines: Lines,
    /// When the ledger was last known to name this store.
    pub named: Mutex<Option<Instant>>,
    /// Payments that need the name take turns, so that one transaction serves many.
    pub naming: tokio::sync::Mutex<()>,
    /// A member that has left reports nothing, until it is offered another payment.
    pub has_left: AtomicBool,
    known: RwLock<BTreeMap<HubId, Arc<Hub>>>,
}

impl Hubs {
    pub fn new(provider: Provider, store: Store, role: Role, cap: Option<Amount>) -> Self {
        Self {
            provider,
            store,
            role,
            cap,
            recovery: Recovery::default(),
            lines: Lines::default(),
            named: Mutex::default(),
            naming: tokio::sync::Mutex::default(),
            has_left: AtomicBool::new(false),
            known: RwLock::default(),
        }
    }

    pub fn all(&self) -> Vec<Arc<Hub>> {
        self.known.read().values().cloned().collect()
    }

    /// Adds a hub that the ledger lists, or updates it.
    pub fn learn(&self, info: HubInfo) -> Arc<Hub> {
        let new = || {
            Arc::new(Hub {
                id: info.id,
                standing: Standing::new(info.clone()).into(),
                counting: tokio::sync::Mutex::default(),
                looking: tokio::sync::Mutex::default(),
            })
        };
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
        let known = self.known.read().get(&id).cloned();
        let hub = match known {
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
            outlast_holder(self.recount(hub, Amount::ZERO).await)?;
        }
        Ok(())
    }

    /// Whether this store counts for itself, and its count has yet to read a root. It then has no
    /// room at the hub. Once it has read one, payments can go on without the newest.
    async fn needs_first_leaf(&self, id: HubId) -> Result<bool, Error> {
        if matches!(self.role, Role::Member(_)) {
            return Ok(false);
        }
        self.store.update_hub(id, |view| view.record.count.began().is_none()).await
    }

    /// Whether the hub could have reached `epoch`. It asks the ledger before it says no.
    pub async fn is_plausible(&self, hub: &Hub, epoch: Epoch) -> bool {
        let is_plausible = || hub.standing.lock().is_plausible(epoch);
        if !is_plausible() {
            let look_again = async {
                let _turn = hub.looking.lock().await;
                is_plausible() || self.look_up(hub.id).await.is_ok()
            };
            if Box::pin(timeout(PAYMENT_TIMEOUT, look_again)).await != Ok(true) {
                hub.standing.lock().note_no_news();
            }
        }
        is_plausible()
    }

    /// Tries to make `step` fit in the allowance: a member asks the holder for more.
    /// Returns whether it fits now.
    pub async fn make_room(&self, hub: &Hub, step: Amount) -> Result<bool, Error> {
        let _turn = hub.counting.lock().await;
        let mut asked_at = None;
        loop {
            {
                let mut standing = hub.standing.lock();
                let limit = Some(standing.limit());
                // Other payments may use what is granted, so it asks until the limit stops rising.
                if step <= standing.unused() || step > standing.room() || limit == asked_at {
                    standing.want_news();
                    return Ok(step <= standing.unused());
                }
                asked_at = limit;
            }
            outlast_holder(self.recount(hub, step).await)?;
        }
    }

    /// Answers a member of the count that this store holds. It returns `None` if it must first be
    /// told `undecided`, which is what the member's open attempts come to.
    pub async fn grant(
        &self,
        id: HubId,
        report: Report,
        undecided: Option<Amount>,
    ) -> Result<Option<Grant>, Error> {
        self.become_named().await?;
        let hub = self.get(id).await?;
        let (rooted, is_frozen) = {
            let mut standing = hub.standing.lock();
            standing.is_wanted = true;
            if report.need > Some(standing.room()) {
                standing.want_news();
            }
            (standing.rooted(), standing.info.frozen.is_some())
        };
        let (cap, mut present) = (self.cap, self.recovery.present());
        present.insert(report.instance);
        let predecessor = self.store.predecessor().await?.map(|it| it.store);
        let grant = move |view: &mut HubView| {
            let count = &mut view.record.count;
            if count.has_replaced(&report) {
                count.note_old_copy(report.instance);
                return Err(Error::Replaced);
            }
            if count.asks_for_undecided(report.instance, predecessor.is_some()) {
                let Some(undecided) = undecided else { return Ok(None) };
                count.note_undecided(undecided);
            }
            if predecessor == Some(report.instance) && count.handover.is_none() {
                count.handover = report.handover.clone();
            }
            if is_frozen {
                count.note_freeze();
            }
            let mut grant = count.grant(&report, &mut view.takings, cap, rooted);
            grant.allowance.root = count.allow_for_absence(grant.allowance.root, &present);
            Ok(Some(grant))
        };
        let grant = self.store.update_hub(id, grant).await??;
        self.store.witnessed().await?;
        Ok(grant)
    }

    /// Refreshes the hubs that need it, twice a block, until the store fails. It runs with or
    /// without a watcher, which may be in another process, because the cap depends on it.
    pub async fn follow(self: Arc<Self>) -> Result<(), Error> {
        let mut tasks = HubTasks::new("follow a hub");
        let mut reports = HubTasks::new("report to the holder");
        loop {
            let stored = self.store.takings().await?;
            let mut due = Vec::new();
            for hub in self.all() {
                let standing = hub.standing.lock();
                let has_changed = stored.get(&hub.id).is_some_and(|it| *it != standing.takings);
                // A refresh may be waiting for a validator, and an allowance needs none.
                if standing.has_missed_holder && self.is_holder_answering() {
                    let (hubs, hub) = (self.clone(), hub.clone());
                    reports.start(hub.id, async move { hubs.recount_in_turn(&hub).await });
                }
                // A dead hub cannot say that it is frozen.
                let is_silent = standing.expects_an_answer() && !self.provider.is_answering(hub.id);
                let is_waiting = standing.takings.is_open() || standing.is_behind() || is_silent;
                let is_due = match standing.is_retired {
                    // A member may still have to join a new count there, to recover a payment.
                    true => standing.is_wanted && matches!(self.role, Role::Member(_)),
                    false => has_changed || is_waiting || standing.is_wanted,
                };
                if is_due {
                    due.push(hub.id);
                }
            }
            let is_new = |id: &HubId| !self.known.read().contains_key(id);
            due.extend(stored.iter().filter(|(id, it)| it.is_open() && is_new(id)).map(|it| *it.0));
            for id in due {
                let hubs = self.clone();
                tasks.start(id, async move { hubs.refresh(id).await });
            }
            sleep(BLOCK_INTERVAL / 2).await;
            tasks.collect()?;
            reports.collect()?;
        }
    }

    async fn refresh(&self, id: HubId) -> Result<(), Error> {
        let hub = self.get(id).await?;
        if hub.standing.lock().is_retired {
            if !std::mem::take(&mut hub.standing.lock().is_wanted) {
                return Ok(());
            }
            return self.recount_in_turn(&hub).await;
        }
        let news = timeout(LOOKUP_TIMEOUT, self.look_up_if_due(&hub)).await;
        let leaf = match news {
            Ok(Ok(())) => timeout(LOOKUP_TIMEOUT, self.read_leaf(&hub)).await,
            unanswered => {
                hub.standing.lock().note_no_news();
                unanswered
            }
        };
        let _turn = hub.counting.lock().await;
        // If the count has been restarted meanwhile, the next payment must wait for its first root.
        if hub.standing.lock().is_counted {
            self.recount(&hub, Amount::ZERO).await?;
        }
        leaf.unwrap_or(Ok(()))
    }

    fn is_holder_answering(&self) -> bool {
        matches!(&self.role, Role::Member(holder) if holder.trouble().is_none())
    }

    async fn recount_in_turn(&self, hub: &Hub) -> Result<(), Error> {
        let _turn = hub.counting.lock().await;
        outlast_holder(self.recount(hub, Amount::ZERO).await)
    }

    async fn look_up_if_due(&self, hub: &Hub) -> Result<(), Error> {
        let now = self.provider.client().ledger().reach(Height(0)).await?;
        let is_due = {
            let mut standing = hub.standing.lock();
            standing.is_wanted = false;
            standing.info.frozen.is_none() && now >= standing.quiet_until
        };
        if is_due {
            self.look_up(hub.id).await?;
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
        let info = {
            let mut standing = hub.standing.lock();
            standing.earnings = standing.earnings.max(stored);
            if is_retired || !standing.is_behind() {
                return Ok(());
            }
            standing.info.clone()
        };
        let earnings = self.earnings(&info).await?;
        let mut standing = hub.standing.lock();
        standing.earnings = standing.earnings.max(Some(earnings));
        Ok(())
    }

    /// Our leaf in the hub's newest root.
    pub async fn earnings(&self, info: &HubInfo) -> Result<Earnings, Error> {
        let mut earnings = Earnings { epoch: info.newest_epoch(), earned: Amount::ZERO };
        if info.has_paid_out() {
            // All that its leaves show was claimed, so no validator is needed.
            earnings.earned = self.provider.info().await?.paid_by(info.id);
        } else if info.newest.is_some_and(|newest| newest.root.providers.sum > 0) {
            let (root, proven) = self.provider.leaf(info).await?;
            earnings.epoch = root.epoch;
            earnings.earned = proven.leaf.map_or(Amount::ZERO, |leaf| leaf.earned());
        }
        Ok(earnings)
    }

    /// Works out the allowance anew, and lets go of the receipts that a root is found to cover.
    /// The caller holds the hub's turn to count.
    async fn recount(&self, hub: &Hub, need: Amount) -> Result<(), Error> {
        if self.has_left.load(SeqCst) {
            return Ok(());
        }
        let asked = Instant::now();
        let (view, allowance) = match &self.role {
            Role::Member(holder) => self.ask_holder(hub, holder, need).await?,
            Role::AsBefore | Role::Holder => self.count_here(hub).await?,
        };
        let check = match allowance.root {
            RootCheck::Covers(epoch) => {
                Some(Checked { epoch, log_end: view.log_end, due: view.takings.due(epoch) })
            }
            RootCheck::Suspect(_) | RootCheck::Unknown => None,
        };
        let finish = move |view: &mut HubView| {
            if let Some(check) = check {
                view.record.note_checked(&mut view.takings, check);
            }
            view.clone()
        };
        let view = self.store.update_hub(hub.id, finish).await?;

        let mut standing = hub.standing.lock();
        standing.allowance = allowance;
        standing.has_missed_holder = false;
        standing.granted = matches!(self.role, Role::Member(_)).then_some(asked);
        standing.note_count(&view);
        // A member that has fallen idle needs one more recount, to give its allowance back.
        if view.record.is_member && !standing.takings.is_open() {
            standing.is_wanted |= standing.unused() > Amount::ZERO;
        }
        Ok(())
    }

    async fn count_here(&self, hub: &Hub) -> Result<(HubView, Allowance), Error> {
        let (earnings, rooted) = {
            let standing = hub.standing.lock();
            (standing.earnings, standing.rooted())
        };
        let takes_over = matches!(self.role, Role::Holder);
        let cap = self.cap;
        let now_ms = Os.unix_ms();
        // Members poll only the process that holds the count, and not a command beside it.
        let present = takes_over.then(|| self.recovery.present());
        let count = move |view: &mut HubView| {
            let HubView { takings, record, .. } = &mut *view;
            if record.is_member && takes_over {
                record.is_member = false;
                record.count.restart(rooted);
                takings.set_aside = Amount::ZERO;
            }
            if let Some(earnings) = earnings {
                record.count.note_root(earnings, takings);
            }
            // A member's sums cannot show whether a root pays for its receipts.
            let mut allowance =
                Allowance { root: RootCheck::Suspect(rooted), ..Allowance::default() };
            if !record.is_member {
                takings.note_beginning(record.count.began());
                record.count.note_time(now_ms, takings);
                allowance = record.count.allowance(takings, cap);
                if let Some(present) = &present {
                    allowance.root = record.count.allow_for_absence(allowance.root, present);
                }
            }
            (view.clone(), allowance)
        };
        self.store.update_hub(hub.id, count).await
    }
}

/// A member that cannot reach the holder goes on with the allowance that it has.
fn outlast_holder(result: Result<(), Error>) -> Result<(), Error> {
    match result {
        Err(Error::Count { .. }) => Ok(()),
        result => result,
    }
}
