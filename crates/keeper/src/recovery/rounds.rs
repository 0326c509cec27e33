//! The holder's side of recovery. It works in rounds, each of which covers all hubs, because a
//! tally costs every instance a replay of its log.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    time::Duration,
};

use futures_util::future::join_all;
use meterline_client::MAX_PROOFS;
use meterline_host::{Os, System};
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Height, HubId,
    ledger::{BLOCK_INTERVAL, HubInfo},
};
use tokio::time::{Instant, sleep, timeout};

use super::{
    Answer, News, Poll, Question,
    rules::{Facts, Frozen, Round, Unanswered},
};
use crate::{Error, exposure::Earnings, hubs::Hubs, watch::outlast};

/// An instance that has not polled for this long is away, and no round begins that needs it.
const AWAY_AFTER: Duration = Duration::from_secs(10);
/// The longest that a round waits for the ledger and a hub's validators.
const FACTS_TIMEOUT: Duration = Duration::from_secs(20);
/// The longest that it waits for the instances to replay their logs.
const TALLY_TIMEOUT: Duration = Duration::from_secs(120);
/// Rounds that decide nothing back off exponentially, up to this pause.
const MAX_PAUSE: Duration = Duration::from_secs(30);

/// What the holder has in memory about the instances' polls.
#[derive(Default)]
pub struct Desk {
    /// Each instance's unanswered payments, and when it last polled.
    polls: BTreeMap<u64, (Vec<Unanswered>, Instant)>,
    /// The newest copy of each instance's store that has polled. No other speaks for it.
    generations: BTreeMap<u64, u64>,
    /// What each unanswered payment is owed, until its instance stops asking.
    decided: BTreeMap<[u8; 8], Amount>,
    question: Option<Question>,
    /// The answers to the question so far.
    tallies: BTreeMap<u64, Answer>,
}

impl Desk {
    pub(super) fn answer(&mut self, poll: Poll) -> News {
        let Poll { instance, generation, unanswered, tally } = poll;
        let newest = self.generations.entry(instance).or_default();
        if generation < Some(*newest) {
            return News { decided: Vec::new(), question: None };
        }
        *newest = generation.unwrap_or_default();
        if let (Some((round, tally)), Some(question)) = (tally, &self.question)
            && round == question.round
        {
            self.tallies.insert(instance, tally);
        }
        let decision = |it: &Unanswered| Some((it.attempt, *self.decided.get(&it.attempt)?));
        let decided = unanswered.iter().filter_map(decision).collect();
        self.polls.insert(instance, (unanswered, Instant::now()));
        let question = self.question.clone().filter(|_| !self.tallies.contains_key(&instance));
        News { decided, question }
    }

    /// The instances that are not away.
    pub(super) fn present(&self) -> BTreeSet<u64> {
        self.polls.keys().copied().collect()
    }

    /// Forgets the instances that have gone away. Returns whether there were any.
    fn forget_absent(&mut self) -> bool {
        let before = self.polls.len();
        self.polls.retain(|_, (_, polled)| polled.elapsed() < AWAY_AFTER);
        self.polls.len() < before
    }

    /// The instances that have unanswered payments at a hub.
    fn askers(&self, hub: HubId) -> Vec<u64> {
        let asks = |payments: &[Unanswered]| payments.iter().any(|it| it.account.hub == hub);
        Vec::from_iter(self.polls.iter().filter(|(_, (it, _))| asks(it)).map(|(&id, _)| id))
    }

    /// The payments that still need a decision, by hub. It forgets what nobody asks about.
    fn undecided(&mut self) -> BTreeMap<HubId, Vec<Unanswered>> {
        let mut decided = BTreeMap::new();
        let mut undecided = BTreeMap::<_, Vec<_>>::new();
        for payment in self.polls.values().flat_map(|(payments, _)| payments) {
            match self.decided.get(&payment.attempt) {
                Some(&owed) => drop(decided.insert(payment.attempt, owed)),
                None => undecided.entry(payment.account.hub).or_default().push(*payment),
            }
        }
        self.decided = decided;
        undecided
    }
}

/// One hub's part of a round.
struct Case {
    hub: HubId,
    payments: Vec<Unanswered>,
    facts: Facts,
    /// The instances whose tallies it needs.
    instances: Vec<u64>,
}

impl Hubs {
    /// Runs a round whenever an instance has unanswered payments, until the store fails.
    pub async fn keep_deciding(&self) -> Result<Infallible, Error> {
        let mut pause = BLOCK_INTERVAL / 2;
        loop {
            sleep(pause).await;
            if self.recovery.desk.lock().forget_absent() {
                // The sums that were trusted since its last poll are now in doubt.
                self.all().iter().for_each(|hub| hub.standing.lock().is_wanted = true);
            }
            let undecided = self.recovery.desk.lock().undecided();
            let mut has_progressed = undecided.is_empty();
            if !has_progressed {
                let round = self.run_round(undecided).await;
                has_progressed = matches!(round, Ok(1..));
                outlast("recover payments", round.map(drop)).await?;
            }
            pause = if has_progressed { BLOCK_INTERVAL / 2 } else { (pause * 2).min(MAX_PAUSE) };
        }
    }

    /// Returns how many payments it decided.
    async fn run_round(&self, undecided: BTreeMap<HubId, Vec<Unanswered>>) -> Result<usize, Error> {
        self.check_store(&self.provider.info().await?).await?;
        let prepare = async |(hub, payments)| {
            match timeout(FACTS_TIMEOUT, self.prepare(hub, payments)).await {
                Ok(Ok(case)) => return case,
                Ok(Err(error)) => tracing::warn!(%hub, %error, "cannot recover payments just now"),
                Err(_) => tracing::warn!(%hub, "recovering payments waits for a validator"),
            }
            None
        };
        let cases = Vec::from_iter(
            join_all(undecided.into_iter().map(prepare)).await.into_iter().flatten(),
        );
        if cases.is_empty() {
            return Ok(0);
        }
        let mut tallies = self.gather_tallies(&cases).await;
        let mut decided = Vec::new();
        for case in cases {
            // An instance may have frozen the hub, and the receipts that it presents will count.
            if case.facts.freeze.is_some() || !self.look_up(case.hub).await?.is_frozen() {
                decided.extend(self.decide(case, &mut tallies).await?);
            }
        }
        self.store.witnessed().await?;
        let count = decided.len();
        self.recovery.desk.lock().decided.extend(decided);
        Ok(count)
    }

    /// Returns `None` if the hub's payments must wait for an instance.
    async fn prepare(&self, hub: HubId, payments: Vec<Unanswered>) -> Result<Option<Case>, Error> {
        // A count needs a first root before it has a surplus.
        self.get(hub).await?;
        let count = self.store.view(hub).await?.unwrap_or_default().record.count;
        let all = Vec::from_iter(count.members().chain([self.store.instance()]));
        // A member of an earlier count must join this one first, or its tally would be left out.
        if !self.recovery.desk.lock().askers(hub).iter().all(|asker| all.contains(asker)) {
            return Ok(None);
        }
        let instances = Vec::from_iter(all.into_iter().filter(|&it| !count.has_left(it)));
        let is_away = |instance: &&u64| !self.recovery.desk.lock().polls.contains_key(instance);
        if let Some(instance) = instances.iter().find(is_away) {
            let count = payments.len();
            tracing::warn!(%hub, instance, count, "recovering payments waits for an instance");
            return Ok(None);
        }
        let accounts = BTreeSet::from_iter(payments.iter().map(|it| it.account.index));
        let facts = self.read_facts(hub, &Vec::from_iter(accounts)).await?;
        let is_known = |it: &Unanswered| facts.leaves.contains_key(&it.account.index);
        let payments = payments.into_iter().filter(is_known).collect();
        Ok(Some(Case { hub, payments, facts, instances }))
    }

    async fn read_facts(&self, hub: HubId, accounts: &[AccountIndex]) -> Result<Facts, Error> {
        let client = self.provider.client();
        let info = self.look_up(hub).await?.standing.lock().info.clone();
        let mut freeze = None;
        if info.frozen.is_some() {
            let closes = self.provider.freeze(hub).await?.closes;
            // A reserved receipt is still paid after the window.
            let is_window_open = client.ledger().reach(Height(0)).await? < closes
                || !client.ledger().reserved(hub, self.provider.id()).await?.is_empty();
            let presented = client.ledger().recovered(hub, self.provider.id()).await?;
            freeze = Some(Frozen { presented, is_window_open });
        }
        let (root, leaves) = self.read_leaves(&info, accounts).await?;
        let now = client.ledger().reach(Height(0)).await?;
        let awaits_predecessor =
            self.store.predecessor().await?.is_some_and(|it| it.is_awaited(now));
        Ok(Facts { root, leaves, freeze, awaits_predecessor })
    }

    /// Reads our earnings and the pairs' totals, under one root. If the hub posts another root
    /// meanwhile, the remaining accounts are left for the next round.
    pub async fn read_leaves(
        &self,
        info: &HubInfo,
        accounts: &[AccountIndex],
    ) -> Result<(Earnings, BTreeMap<AccountIndex, Amount>), Error> {
        if info.newest.is_none() {
            return Ok((
                Earnings::default(),
                accounts.iter().map(|&it| (it, Amount::ZERO)).collect(),
            ));
        }
        let mut earnings = None;
        let mut leaves = BTreeMap::new();
        for batch in accounts.chunks(MAX_PROOFS) {
            let proven = self.provider.pair_leaves(info, batch).await?;
            let ours =
                proven.items[0].proof.provider.verify(&proven.root.providers, self.provider.id().0);
            let earned = ours.ok().flatten().map_or(Amount::ZERO, |leaf| leaf.earned());
            let root = Earnings { epoch: proven.root.epoch, earned };
            if *earnings.get_or_insert(root) != root {
                break;
            }
            leaves.extend(batch.iter().copied().zip(proven.items.iter().map(|pair| pair.total)));
        }
        Ok((earnings.unwrap_or_default(), leaves))
    }

    async fn gather_tallies(&self, cases: &[Case]) -> BTreeMap<u64, Answer> {
        let mut question = Question {
            round: Os.random(),
            ceilings: Vec::new(),
            frozen: Vec::new(),
            fences: Vec::new(),
        };
        for Case { hub, payments, facts, .. } in cases {
            let ceiling = |account: AccountId| (account, facts.ceiling(account.index));
            question.ceilings.extend(payments.iter().map(|payment| ceiling(payment.account)));
            question.frozen.extend(facts.freeze.map(|_| *hub));
            question.fences.push((*hub, facts.last_epoch()));
        }
        let desk = &self.recovery.desk;
        desk.lock().question = Some(question);
        let instances = BTreeSet::from_iter(cases.iter().flat_map(|case| &case.instances));
        let deadline = Instant::now() + TALLY_TIMEOUT;
        while Instant::now() < deadline {
            if instances.iter().all(|instance| desk.lock().tallies.contains_key(instance)) {
                break;
            }
            sleep(BLOCK_INTERVAL / 20).await;
        }
        let mut desk = desk.lock();
        desk.question = None;
        std::mem::take(&mut desk.tallies)
    }

    async fn decide(
        &self,
        case: Case,
        tallies: &mut BTreeMap<u64, Answer>,
    ) -> Result<Vec<([u8; 8], Amount)>, Error> {
        let Case { hub, payments, facts, .. } = case;
        let pending = BTreeMap::from_iter(
            tallies.iter_mut().filter_map(|(&id, it)| Some((id, it.pending.remove(&hub)?))),
        );
        let of_hub = |(&instance, answer): (&u64, &mut Answer)| {
            (instance, answer.tally.remove(&hub).unwrap_or_default())
        };
        let tallies = tallies.iter_mut().map(of_hub).collect();
        let holder = self.store.instance();
        let cap = self.cap;
        self.store
            .update_recoveries(hub, move |view, recoveries| {
                let count = &mut view.record.count;
                count.note_root(facts.root, &view.takings);
                count.fence_those_that_left(facts.last_epoch());
                let limit = count.allowance(&view.takings, cap).limit;
                let round = Round {
                    facts: &facts,
                    count,
                    holder,
                    tallies: &tallies,
                    limit,
                    pending: &pending,
                };
                round.decide(&payments, &mut view.takings, recoveries)
            })
            .await
    }
}
