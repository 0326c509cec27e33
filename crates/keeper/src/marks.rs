//! Hubs and relays witness a store: it leaves a [`Mark`] with a few of them after each sale.
//!
//! A copy that lacks a marked commit is an old one, whatever its own machine and the ledger say. No sale
//! waits for a mark, and a witness that is away stops nothing, since credit must be good at a dead hub.

use std::{
    collections::BTreeMap,
    pin::pin,
    sync::{
        Arc, OnceLock, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::{
    StreamExt,
    future::{Either, join_all, select},
    stream::FuturesUnordered,
};
use meterline_client::{Provider, Trouble, Witness};
use meterline_host::{Os, System};
use meterline_orders::{Command, Reply, Verdict};
use meterline_protocol::{
    Amount, HubId, PublicKey,
    hub::Goodbye,
    ledger::HubInfo,
    mark::{Mark, Marks, SignedMark},
    relay::RelayInfo,
};
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, timeout, timeout_at},
};

use crate::{Error, Keeper, Storage, hubs::Hubs, storage::Memo};

/// How many witnesses a process tells.
const TELLERS: usize = 3;
/// How long a witness is waited for, and how much longer if it is its hub's last, and others had marks.
const PATIENCE: Duration = Duration::from_secs(2);
const STRAGGLERS: Duration = Duration::from_millis(250);
/// How often a witness that is away is tried, and one with no news is shown to be there.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const REPEAT_INTERVAL: Duration = Duration::from_secs(5);

/// A store's newest mark, and the hub of its newest sale.
#[derive(Default)]
pub struct Progress(watch::Sender<(Option<Mark>, Option<HubId>)>);

/// A command that a copy must not lack. Upkeep is none, so an idle copy never condemns the store.
pub struct Business {
    hub: Option<HubId>,
    call_ms: u64,
}

impl Business {
    pub fn at(hub: HubId) -> Self {
        Self { hub: Some(hub), call_ms: 0 }
    }

    /// Returns what judges the command's reply.
    pub fn of(command: &Command) -> impl FnOnce(&Reply) -> Option<Self> + use<> {
        let hub = command.hub().map(|(hub, _)| hub);
        let order_ms = if let Command::Take(it) = command { it.order.call.unix_ms() } else { 0 };
        let only_reads = matches!(command, Command::Read { .. });
        move |reply| {
            let has_run = matches!(
                reply.verdict,
                Verdict::Started(_)
                    | Verdict::Settled { .. }
                    | Verdict::Running(_)
                    | Verdict::Due { .. }
                    | Verdict::Closed { .. }
            );
            let call_ms = if has_run { order_ms } else { 0 };
            ((has_run && !only_reads) || reply.received > Amount::ZERO)
                .then_some(Self { hub, call_ms })
        }
    }
}

impl Progress {
    /// `mark` is of a durable commit that includes the business.
    pub fn note(&self, mark: Mark, business: Business) {
        self.0.send_if_modified(|(newest, hub)| {
            let old = newest.unwrap_or(mark);
            let latest_call_ms = old.latest_call_ms.max(business.call_ms);
            let new = Mark { latest_call_ms, ..if mark.commit > old.commit { mark } else { old } };
            *hub = business.hub.or(*hub);
            newest.replace(new) != Some(new)
        });
    }
}

/// The witnesses that a process knows, and what they have said.
pub struct Witnesses {
    provider: Provider,
    store: u64,
    hubs: Mutex<BTreeMap<HubId, HubInfo>>,
    heard: Mutex<Marks>,
    /// The latest date of a call in any mark that was heard, and in those of other stores.
    latest_call_ms: AtomicU64,
    floor_ms: AtomicU64,
    token: AtomicU64,
    /// As the store had it when this process began.
    last_key: OnceLock<Option<PublicKey>>,
    /// The newest of our commits whose mark a witness has answered for.
    answered: watch::Sender<Option<u64>>,
}

/// The hot key under which this copy was last named. The marks of the sales that it lacks may bear that
/// key, although it has been replaced since.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct LastKey(Option<PublicKey>);

impl Memo for LastKey {
    const NAME: &str = "hot key";
    const ID: u64 = 13;
}

/// As [`Mark::token`].
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Token(Option<u64>);

impl Memo for Token {
    const NAME: &str = "token";
    const ID: u64 = 11;
}

impl Witnesses {
    pub fn new(provider: &Provider, store: &Storage) -> Self {
        let (hubs, heard, latest_call_ms, floor_ms, token, last_key, answered) = Default::default();
        let (provider, store) = (provider.clone(), store.instance());
        Self { provider, store, hubs, heard, latest_call_ms, floor_ms, token, last_key, answered }
    }

    pub fn learn(&self, hub: &HubInfo) {
        match hub.frozen {
            None => self.hubs.lock().insert(hub.id, hub.clone()),
            Some(_) => self.hubs.lock().remove(&hub.id),
        };
    }

    /// As [`meterline_payments::Exposure::floor_ms`].
    pub fn floor_ms(&self) -> u64 {
        self.floor_ms.load(Relaxed)
    }

    /// Reads the store's token, or draws it. It must have succeeded before the first sale.
    pub async fn draw_token(&self, store: &Storage) -> Result<(), Error> {
        if store.progress().is_some() && self.token.load(Relaxed) == 0 {
            let new = Os.random();
            let token = store.update(move |it: &mut Token| *it.0.get_or_insert(new)).await?;
            self.token.store(token, Relaxed);
        }
        Ok(())
    }

    /// The ledger names the store under `key`, and no mark has shown it to be old.
    pub async fn note_key(store: &Storage, key: PublicKey) -> Result<(), Error> {
        store.update(move |it: &mut LastKey| it.0 = Some(key)).await
    }

    /// It must come before the first question.
    async fn read_last_key(&self, store: &Storage) -> Result<(), Error> {
        let key = store.update(|it: &mut LastKey| it.0).await?;
        self.last_key.get_or_init(|| key);
        Ok(())
    }

    /// Fails if any live hub shows the store to be an old copy, which need not know its hubs.
    pub async fn check(&self, store: &Storage) -> Result<(), Error> {
        self.provider.client().ledger().hubs().await?.iter().for_each(|hub| self.learn(hub));
        self.read_last_key(store).await?;
        let marks = self.ask_as(self.provider.key().public(), None, Some(store)).await;
        store.check_marks(&marks.unwrap_or_default()).await
    }

    /// As [`Self::check`], for a reader that has only the public half of the hot `key`. Returns whether
    /// any witness could be asked, or there is none.
    pub async fn check_by_token(
        &self,
        store: &Storage,
        key: PublicKey,
        hubs: &[HubInfo],
    ) -> Result<bool, Error> {
        let Some(token) = store.update(|it: &mut Token| it.0).await? else { return Ok(false) };
        hubs.iter().for_each(|hub| self.learn(hub));
        self.read_last_key(store).await?;
        match self.ask_as(key, Some(token), Some(store)).await {
            Some(marks) => store.check_marks(&marks).await.map(|()| true),
            None => Ok(self.hubs.lock().is_empty()),
        }
    }

    /// It is `None` if no witness has answered.
    pub async fn ask(&self) -> Option<Vec<Mark>> {
        self.ask_as(self.provider.key().public(), None, None).await
    }

    /// A hub's replicas may be closed to providers that have relays. So those behind a relay are given only
    /// a moment, where the `store` shows that it has never been paid and so has no credit.
    async fn ask_as(
        &self,
        key: PublicKey,
        token: Option<u64>,
        store: Option<&Storage>,
    ) -> Option<Vec<Mark>> {
        let hubs = Vec::from_iter(self.hubs.lock().values().cloned());
        let takings = match store.filter(|_| hubs.iter().any(|it| !it.relays.is_empty())) {
            Some(store) => store.takings().await.ok(),
            None => None,
        };
        let patience = |hub| match takings.as_ref().map(|all| all.get(&hub)) {
            Some(taken) if taken.is_none_or(|it| it.total == Amount::ZERO) => STRAGGLERS,
            _ => PATIENCE,
        };
        let asked = hubs.iter().map(|hub| self.ask_one_hub(hub, key, token, patience(hub.id)));
        joined(join_all(asked).await)
    }

    /// A relay that is new or has restarted knows nothing of the marks that its hub's replicas took
    /// meanwhile. So unless a relay has a mark of this store, they are asked too.
    async fn ask_one_hub(
        &self,
        hub: &HubInfo,
        key: PublicKey,
        token: Option<u64>,
        patience: Duration,
    ) -> Option<Vec<Mark>> {
        if hub.relays.is_empty() {
            return self.ask_all(hub, key, token, 2 * PATIENCE).await;
        }
        let bare = HubInfo { relays: Vec::new(), ..hub.clone() };
        let (mut at_relays, mut at_replicas) = (None, None);
        let relays = async {
            at_relays = self.ask_all(hub, key, token, 2 * PATIENCE).await;
            at_relays.iter().flatten().any(|it| it.store == self.store).then_some(())
        };
        let replicas = async {
            at_replicas = self.ask_all(&bare, key, token, patience).await;
            None
        };
        or_else(relays, replicas).await;
        joined([at_relays, at_replicas])
    }

    async fn ask_all(
        &self,
        hub: &HubInfo,
        key: PublicKey,
        token: Option<u64>,
        limit: Duration,
    ) -> Option<Vec<Mark>> {
        let witnesses = self.provider.witnesses(hub);
        let mut answers =
            FuturesUnordered::from_iter(witnesses.iter().map(|it| ask_with_fallback(it, token)));
        let (mut deadline, mut marks) = (Instant::now() + limit, None::<Vec<_>>);
        while let Ok(Some(answer)) = timeout_at(deadline, answers.next()).await {
            if let Some(answer) = answer {
                marks.get_or_insert_default().extend(self.believe(answer, key));
            }
            if answers.len() == 1 && marks.as_ref().is_some_and(|it| !it.is_empty()) {
                deadline = deadline.min(Instant::now() + STRAGGLERS);
            }
        }
        marks
    }

    /// Keeps and returns the marks that the hot `key`, or the store's last, has signed.
    fn believe(&self, marks: Vec<SignedMark>, key: PublicKey) -> Vec<Mark> {
        let (us, ledger) = (self.provider.id(), self.provider.client().ledger().id());
        let is_ours = |signed: &SignedMark| {
            let is_known = self.heard.lock().of(us).contains(signed);
            let is_our_key = signed.key == key || self.last_key.get() == Some(&Some(signed.key));
            is_known || (is_our_key && signed.is_signed_by(signed.key, ledger))
        };
        let keep = |signed: SignedMark| {
            self.heard.lock().keep(us, signed);
            self.latest_call_ms.fetch_max(signed.mark.latest_call_ms, Relaxed);
            if signed.mark.store != self.store {
                self.floor_ms.fetch_max(signed.mark.latest_call_ms, Relaxed);
            }
            signed.mark
        };
        marks.into_iter().filter(is_ours).map(keep).collect()
    }

    fn sign(&self, mark: Mark) -> SignedMark {
        let latest_call_ms = mark.latest_call_ms.max(self.latest_call_ms.load(Relaxed));
        Mark { latest_call_ms, token: self.token.load(Relaxed), ..mark }
            .sign(&self.provider.key(), self.provider.client().ledger().id())
    }
}

/// It is `None` if nobody has answered.
fn joined(answers: impl IntoIterator<Item = Option<Vec<Mark>>>) -> Option<Vec<Mark>> {
    answers.into_iter().flatten().reduce(|all, more| [all, more].concat())
}

async fn ask_with_fallback(witness: &Witness, token: Option<u64>) -> Option<Vec<SignedMark>> {
    let ask = async |it: &Witness| timeout(PATIENCE, it.read(token)).await.ok()?.ok();
    or_else(ask(witness), async { ask(witness.fallback.as_ref()?).await }).await
}

/// If `own` is slow, `fallback` runs meanwhile, so that their waits do not add up.
async fn or_else<T>(
    own: impl Future<Output = Option<T>>,
    fallback: impl Future<Output = Option<T>>,
) -> Option<T> {
    let (mut own, fallback) = (pin!(own), pin!(fallback));
    let first = match timeout(STRAGGLERS, &mut own).await {
        Ok(marks) => Either::Left((marks, fallback)),
        Err(_) => select(own, fallback).await,
    };
    match first {
        Either::Left((Some(marks), _)) => Some(marks),
        Either::Left((None, fallback)) => fallback.await,
        Either::Right((marks, own)) => own.await.or(marks),
    }
}

impl Keeper {
    /// Waits a moment for a witness to have the newest sale's mark. Call it before the process ends.
    pub async fn await_witness(&self) {
        let newest = self.store().progress().and_then(|it| it.0.borrow().0).map(|it| it.commit);
        let mut answered = self.hubs.witnesses.answered.subscribe();
        let _ = timeout(PATIENCE, answered.wait_for(|it| *it >= newest)).await;
    }
}

impl Hubs {
    /// Asks the witnesses once in a process's life. From then on it hears only from those that it tells,
    /// and asks again if its database has restarted or been promoted.
    pub async fn check_witnesses(&self) -> Result<(), Error> {
        let check = async || {
            self.witnesses.check(&self.store).await?;
            if let Storage::Postgres(database) = &self.store {
                database.check_new_servers_with(self.witnesses.clone());
            }
            Ok(())
        };
        match self.store.progress() {
            Some(_) => self.has_asked_witnesses.get_or_try_init(check).await.copied(),
            None => Ok(()),
        }
    }

    /// The tasks outlast the keeper for as long as they need to send its last mark.
    pub fn start_telling_witnesses(self: &Arc<Self>) {
        let Some(progress) = self.store.progress() else { return };
        for number in 0..TELLERS {
            let (hubs, witnesses) = (Arc::downgrade(self), self.witnesses.clone());
            tokio::spawn(Teller { number, hubs, witnesses, news: progress.0.subscribe() }.run());
        }
    }
}

/// Keeps one witness up to date, and moves on to another when that fails.
struct Teller {
    number: usize,
    hubs: Weak<Hubs>,
    witnesses: Arc<Witnesses>,
    news: watch::Receiver<(Option<Mark>, Option<HubId>)>,
}

impl Teller {
    async fn run(mut self) {
        loop {
            let last = self.news.borrow().1;
            let Some(candidates) = self.candidates(last) else { return };
            for witness in &candidates {
                match self.tell(witness).await {
                    Ok(()) => return,
                    Err(Trouble::Denied(_)) => self.want_news(witness.hub()),
                    Err(trouble) => tracing::debug!(%trouble, "a witness is away"),
                }
                if let Some(fallback) = &witness.fallback
                    && timeout(REPEAT_INTERVAL, self.tell(fallback)).await == Ok(Ok(()))
                {
                    return;
                }
            }
            // A sale at another hub, or the first at any, ends the pause.
            if let Ok(Err(_)) = timeout(RETRY_INTERVAL, self.news.wait_for(|it| it.1 != last)).await
            {
                return;
            }
        }
    }

    /// This teller's share of the witnesses of the hubs in use, beginning at that of the newest sale. A few
    /// other hubs follow, since credit is also sold at a hub that is dead or frozen.
    fn candidates(&self, newest: Option<HubId>) -> Option<Vec<Witness>> {
        let hubs = self.hubs.upgrade()?;
        let mut live = Vec::from_iter(hubs.all().iter().filter_map(|hub| {
            let standing = hub.standing.lock();
            let is_unused = standing.used == Amount::ZERO && newest != Some(hub.id);
            standing.info.frozen.is_none().then(|| (is_unused, standing.info.clone()))
        }));
        live.sort_by_key(|(is_unused, hub)| (*is_unused, newest != Some(hub.id)));
        let has_marks = self.news.borrow().0.is_some()
            || !self.witnesses.heard.lock().of(hubs.provider.id()).is_empty();
        live.truncate(live.partition_point(|it| !it.0) + if has_marks { TELLERS } else { 0 });
        let all = live.iter().flat_map(|(_, hub)| hubs.provider.witnesses(hub));
        Some(all.skip(self.number).step_by(TELLERS).collect())
    }

    fn want_news(&self, hub: HubId) {
        if let Some(hub) = self.hubs.upgrade().and_then(|it| it.find(hub)) {
            hub.standing.lock().want_news();
        }
    }

    /// Who would be asked for a hub's marks.
    fn listed(&self, hub: HubId) -> Option<(bool, Vec<RelayInfo>, Vec<String>)> {
        let hub = self.hubs.upgrade()?.find(hub)?;
        let info = &hub.standing.lock().info;
        Some((info.frozen.is_none(), info.relays.clone(), info.addresses.clone()))
    }

    /// Succeeds when the store is closed.
    async fn tell(&mut self, witness: &Witness) -> Result<(), Trouble> {
        let listed = self.listed(witness.hub());
        let (mut link, marks) = witness.connect().await?;
        self.hear(marks).await;
        // One that has restarted has none.
        let heard = self.witnesses.heard.lock().of(self.witnesses.provider.id());
        for mark in heard {
            link.tell(mark).await?;
        }
        loop {
            let newest = self.news.borrow_and_update().0;
            if let Some(mark) = newest {
                link.tell(self.witnesses.sign(mark)).await?;
            }
            if self.listed(witness.hub()) != listed {
                return Err(Goodbye::Elsewhere.into());
            }
            loop {
                tokio::select! {
                    biased;
                    answer = link.answer() => {
                        self.hear(answer?).await;
                        if link.is_answered() {
                            let told = newest.map(|it| it.commit);
                            self.witnesses.answered.send_modify(|it| *it = told.max(*it));
                        }
                    }
                    news = timeout(REPEAT_INTERVAL, self.news.changed()) => match news {
                        Ok(Err(_)) => return Ok(()),
                        _ => break,
                    },
                }
            }
        }
    }

    async fn hear(&self, marks: Vec<SignedMark>) {
        let marks = self.witnesses.believe(marks, self.witnesses.provider.key().public());
        // A process that takes no payments may be presenting an old copy's receipts.
        let Some(hubs) = self.hubs.upgrade().filter(|it| !marks.is_empty() && it.was_named())
        else {
            return;
        };
        match hubs.store.check_marks(&marks).await {
            Err(error) if error.is_fatal() => hubs.store.stop(error),
            // A database that comes back as another server is checked then.
            Err(_) | Ok(()) => {}
        }
    }
}

pub const LACKS_A_SALE: &str = "a hub has its word for a sale that it lacks";

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_relay_and_its_replica_are_waited_for_side_by_side() {
        let after = async |(ms, answer)| {
            tokio::time::sleep(Duration::from_millis(ms)).await;
            answer
        };
        for (own, fallback, answer, ms) in [
            ((10, Some(1)), (2000, None), Some(1), 10),
            ((300, Some(1)), (2000, None), Some(1), 300),
            ((900, Some(1)), (10, Some(2)), Some(1), 900),
            ((10, None), (10, Some(2)), Some(2), 20),
            ((2000, None), (10, Some(2)), Some(2), 2000),
            ((2000, None), (2000, None), None, 2250),
        ] {
            let began = Instant::now();
            assert_eq!(or_else(after(own), after(fallback)).await, answer);
            assert_eq!(began.elapsed().as_millis(), ms);
        }
    }
}
