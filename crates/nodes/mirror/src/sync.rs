//! Keeps the replay up with the chain, through whichever RPC node works, and says how fresh it is.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::{FutureExt, future::join_all};
use meterline_host::Host;
use meterline_ledger::server::Publisher;
use meterline_protocol::Height;
use meterline_solana_layout::{Address, Head};
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    checkpoint,
    follower::{Fetched, Follower, Trouble, look},
    quorum::Checkers,
    replay::{Diverged, Finished, Replay},
    restore,
    solana::Rpc,
};

const POLL: Duration = Duration::from_millis(200);
/// A node whose finalized slot stands still for this long is left for the next.
const STUCK: Duration = Duration::from_secs(3);
/// A mirror does not serve from a node that is this many slots behind a quorum.
const MAX_LAG: u64 = 32;
/// How often every node is asked for its finalized slot.
const SURVEY: Duration = Duration::from_millis(400);
/// A mirror that has seen no new finalized slot for this long stops serving.
const STALE: Duration = Duration::from_secs(15);
/// Enough to try another node, and less than a client waits for a greeting or an answer.
const CATCH_UP: Duration = Duration::from_millis(1800);
const WARN_EVERY: Duration = Duration::from_secs(10);
/// For this long, most nodes must lack the history that a starting mirror needs before it does without.
const PRUNED: Duration = Duration::from_secs(12);

/// Each instant is the start of a round that replayed all that was final.
#[derive(Clone, Copy, Default)]
struct Rounds {
    newest: Option<Instant>,
    /// The newest that found a later slot than its node had before. A node that is stuck in the past
    /// thus never makes a restarted mirror serve.
    advanced: Option<Instant>,
    /// The node of that round.
    node: usize,
    /// The newest that was quick enough for a greeting.
    quick: Option<Instant>,
    /// The newest finished block.
    height: Height,
}

/// The newest slot that each node has called final.
struct Survey {
    head: Head,
    slots: Vec<AtomicU64>,
    quorum: usize,
}

impl Survey {
    /// The newest that a quorum has.
    fn slot(&self) -> u64 {
        let mut slots = Vec::from_iter(self.slots.iter().map(|it| it.load(Relaxed)));
        slots.sort_unstable();
        slots[slots.len() - self.quorum]
    }
}

/// How the mirror stands to the chain.
#[derive(Clone)]
pub struct Freshness {
    rounds: watch::Receiver<Rounds>,
    survey: Arc<Survey>,
    nodes: Arc<[Arc<dyn Rpc>]>,
}

impl Freshness {
    fn serves_until(&self) -> Option<Instant> {
        self.rounds.borrow().advanced.map(|at| at + STALE).filter(|end| *end > Instant::now())
    }

    pub fn is_serving(&self) -> bool {
        self.serves_until().is_some()
    }

    /// Whether it can also greet a new client.
    pub fn is_ready(&self) -> bool {
        self.is_serving() && self.rounds.borrow().quick.is_some_and(|at| at.elapsed() < STALE)
    }

    pub async fn stops_serving(&self) {
        while let Some(end) = self.serves_until() {
            sleep_until(end).await;
        }
    }

    /// Waits for a whole round that begins after this call, and has every block that is known to be
    /// final. Says whether one came in time.
    pub async fn catch_up(&self) -> bool {
        let (now, mut rounds) = (Instant::now(), self.rounds.clone());
        let unfinished = self.survey.head.height_at(self.survey.slot() + 1);
        let round = rounds.wait_for(|it| it.newest > Some(now) && it.height.0 + 1 >= unfinished.0);
        matches!(timeout(CATCH_UP, round).await, Ok(Ok(_)))
    }

    /// The node that was last seen to work, and for later attempts the others in turn.
    pub fn node(&self, attempt: usize) -> &dyn Rpc {
        &*self.nodes[(self.rounds.borrow().node + attempt) % self.nodes.len()]
    }
}

pub struct Syncer {
    survey: Arc<Survey>,
    rounds: watch::Sender<Rounds>,
    nodes: Arc<[Arc<dyn Rpc>]>,
}

impl Syncer {
    pub fn new(head: Head, nodes: Arc<[Arc<dyn Rpc>]>, quorum: usize) -> (Self, Freshness) {
        let (sender, rounds) = watch::channel(Rounds::default());
        let survey =
            Arc::new(Survey { head, slots: nodes.iter().map(|_| 0.into()).collect(), quorum });
        (
            Self { survey: survey.clone(), rounds: sender, nodes: nodes.clone() },
            Freshness { rounds, survey, nodes },
        )
    }

    /// Gives each finished block to `publisher` and to `to_save`.
    pub async fn run(
        self,
        program: Address,
        host: &Host,
        replay: Replay,
        publisher: Publisher,
        to_save: watch::Sender<Finished>,
    ) -> Diverged {
        let survey = |node: usize| {
            let Self { survey, nodes, .. } = &self;
            async move {
                if let Ok((slot, _)) = look(&*nodes[node], program, &survey.head).await {
                    survey.slots[node].store(slot, Relaxed);
                }
            }
        };
        // A single node is behind no other.
        let surveyed = 0..if self.nodes.len() > 1 { self.nodes.len() } else { 0 };
        join_all(Vec::from_iter(surveyed.clone().map(survey))).await;
        let keep_surveying = Vec::from_iter(surveyed.map(|node| async move {
            loop {
                sleep(SURVEY).await;
                survey(node).await;
            }
        }));
        let keep_surveying = join_all(keep_surveying).then(|_: Vec<()>| std::future::pending());
        let publish = |finished: &Finished| {
            if finished.chain.height() > to_save.borrow().chain.height() && finished.is_whole() {
                to_save.send_replace(finished.clone());
                publisher.publish(&finished.chain);
            }
        };
        tokio::select! {
            biased;
            never = keep_surveying => never,
            diverged = self.follow(program, host, replay, publish) => diverged,
        }
    }

    async fn follow(
        &self,
        program: Address,
        host: &Host,
        mut replay: Replay,
        publish: impl Fn(&Finished),
    ) -> Diverged {
        let mut warned: Option<Instant> = None;
        let mut slots = vec![None; self.nodes.len()];
        let mut fetched = vec![Fetched::new(); self.nodes.len()];
        let (mut had_history, mut is_pruned) = (Instant::now(), vec![false; self.nodes.len()]);
        'nodes: for (node, rpc) in self.nodes.iter().enumerate().cycle() {
            let mut moved = Instant::now();
            let trouble = loop {
                let (began, known, system) = (Instant::now(), self.survey.slot(), &*host.system);
                let checkers = &Checkers::of(node, &self.nodes, self.survey.quorum, known);
                let (rpc, fetched, applied) = (&**rpc, &mut fetched[node], &mut |_: &_| {});
                let mut follower = Follower {
                    program,
                    rpc,
                    checkers,
                    system,
                    replay: &mut replay,
                    fetched,
                    applied,
                };
                let caught_up = follower.catch_up().await;
                let caught_up = caught_up.and_then(|slot| {
                    (slot >= known.saturating_sub(MAX_LAG)).then_some(slot).ok_or(Trouble::Behind)
                });
                publish(replay.finished());
                is_pruned[node] = matches!(caught_up, Err(Trouble::Pruned(_)));
                if 2 * is_pruned.iter().filter(|it| **it).count() <= is_pruned.len() {
                    had_history = Instant::now();
                }
                if let Ok(slot) = caught_up
                    && replay.finished().is_whole()
                {
                    let has_moved = slots[node].replace(slot).is_some_and(|before| before < slot);
                    self.note_round(
                        began,
                        replay.finished().chain.height(),
                        has_moved.then_some(node),
                    );
                    moved = if has_moved { Instant::now() } else { moved };
                }
                sleep_until(began + POLL).await;
                match caught_up {
                    // Another node may be quicker, or further on. That is no cause for a warning.
                    Ok(slot) if slot < known || began.elapsed() > CATCH_UP / 2 => continue 'nodes,
                    Ok(_) if moved.elapsed() < STUCK => {}
                    Ok(_) => break "the node's finalized slot stands still".into(),
                    Err(Trouble::Diverged(diverged)) => return diverged,
                    Err(trouble) => break trouble.to_string(),
                }
            };
            if warned.is_none_or(|at| at.elapsed() > WARN_EVERY) {
                tracing::warn!(node, trouble, "cannot follow Solana, so trying the next RPC node");
                warned = Some(Instant::now());
            }
            // A mirror that has served keeps its feeds, and waits for a node that has the history.
            if had_history.elapsed() > PRUNED
                && self.rounds.borrow().advanced.is_none()
                && let Some(start) = self.restore(program, host, &replay).await
            {
                let since = start.restored.since;
                tracing::warn!(%since, "no node has the history, so the mirror serves no feed from before this block");
                (replay, had_history) = (Replay::resume(*replay.head(), start), Instant::now());
            }
        }
        unreachable!("there is a node")
    }

    /// `moved` is the round's node, if its slot has risen.
    fn note_round(&self, began: Instant, height: Height, moved: Option<usize>) {
        self.rounds.send_modify(|rounds| {
            (rounds.newest, rounds.height) = (Some(began), height);
            rounds.quick = rounds.newest.filter(|_| began.elapsed() < CATCH_UP).or(rounds.quick);
            if let Some(node) = moved {
                (rounds.advanced, rounds.node) = (Some(began), node);
            }
        });
    }

    async fn restore(&self, program: Address, host: &Host, stuck: &Replay) -> Option<Finished> {
        let saved = checkpoint::load(&*host.disk, checkpoint::RESTORED, stuck.head());
        match saved.filter(|it| it.sequence > stuck.sequence()) {
            None => restore::fetch(program, stuck.head(), &self.nodes, self.survey.quorum).await,
            saved => saved,
        }
    }
}
