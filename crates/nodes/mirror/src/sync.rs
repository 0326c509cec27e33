//! Keeps the replay up with the chain, through whichever RPC node works, and says how fresh it is.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures_util::future::join_all;
use meterline_host::Host;
use meterline_ledger::server::Publisher;
use meterline_solana_layout::Address;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use crate::{
    checkpoint,
    follower::{Fetched, Follower, MAX_LAG, Trouble, look},
    quorum::Checkers,
    replay::{Diverged, Finished, Replay},
    restore,
    solana::Rpc,
};

const POLL: Duration = Duration::from_millis(200);
/// A node whose finalized slot stands still for this long is left for the next.
const STUCK: Duration = Duration::from_secs(3);
/// How often every node is asked for its finalized slot.
const SURVEY: Duration = Duration::from_secs(2);
/// A mirror that has seen no new finalized slot for this long stops serving.
const STALE: Duration = Duration::from_secs(15);
/// Enough to try another node, and less than a client waits for a greeting or an answer.
const CATCH_UP: Duration = Duration::from_millis(1800);
const WARN_EVERY: Duration = Duration::from_secs(10);
/// For this long, all nodes must lack the history that a starting mirror needs before it does without.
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
}

/// How the mirror stands to the chain.
#[derive(Clone)]
pub struct Freshness {
    rounds: watch::Receiver<Rounds>,
    nodes: Arc<[Arc<dyn Rpc>]>,
}

impl Freshness {
    fn serves_until(&self) -> Option<Instant> {
        self.rounds.borrow().advanced.map(|at| at + STALE).filter(|end| *end > Instant::now())
    }

    pub fn is_serving(&self) -> bool {
        self.serves_until().is_some()
    }

    pub async fn stops_serving(&self) {
        while let Some(end) = self.serves_until() {
            sleep_until(end).await;
        }
    }

    /// Waits for a whole round that begins after this call, and says whether one came in time.
    pub async fn catch_up(&self) -> bool {
        let (now, mut rounds) = (Instant::now(), self.rounds.clone());
        let round = rounds.wait_for(|rounds| rounds.newest > Some(now));
        matches!(timeout(CATCH_UP, round).await, Ok(Ok(_)))
    }

    /// The node that was last seen to work, and for later attempts the others in turn.
    pub fn node(&self, attempt: usize) -> &dyn Rpc {
        &*self.nodes[(self.rounds.borrow().node + attempt) % self.nodes.len()]
    }
}

pub struct Syncer {
    /// The newest slot that a quorum has called final.
    highest: AtomicU64,
    quorum: usize,
    rounds: watch::Sender<Rounds>,
    nodes: Arc<[Arc<dyn Rpc>]>,
}

impl Syncer {
    pub fn new(nodes: Arc<[Arc<dyn Rpc>]>, quorum: usize) -> (Self, Freshness) {
        let (sender, rounds) = watch::channel(Rounds::default());
        (
            Self { highest: 0.into(), quorum, rounds: sender, nodes: nodes.clone() },
            Freshness { rounds, nodes },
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
        let head = *replay.head();
        let survey = async || {
            let looks = Vec::from_iter(self.nodes.iter().map(|rpc| look(&**rpc, program, &head)));
            let mut slots =
                Vec::from_iter(join_all(looks).await.into_iter().flatten().map(|it| it.0));
            slots.sort_unstable();
            self.highest
                .fetch_max(slots.into_iter().nth_back(self.quorum - 1).unwrap_or(0), Relaxed);
        };
        survey().await;
        let keep_surveying = async {
            loop {
                sleep(SURVEY).await;
                survey().await;
            }
        };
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
        let mut had_history = Instant::now();
        for (node, rpc) in self.nodes.iter().enumerate().cycle() {
            let (checkers, system) = (&Checkers::of(node, &self.nodes, self.quorum), &*host.system);
            let mut moved = Instant::now();
            let trouble = loop {
                let (began, least) =
                    (Instant::now(), self.highest.load(Relaxed).saturating_sub(MAX_LAG));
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
                let caught_up = caught_up
                    .and_then(|slot| (slot >= least).then_some(slot).ok_or(Trouble::Behind));
                publish(replay.finished());
                if !matches!(caught_up, Err(Trouble::Pruned(_))) {
                    had_history = Instant::now();
                }
                if let Ok(slot) = caught_up
                    && replay.finished().is_whole()
                {
                    let mut rounds = Rounds { newest: Some(began), ..*self.rounds.borrow() };
                    if slots[node].replace(slot).is_some_and(|before| before < slot) {
                        (rounds.advanced, rounds.node, moved) = (Some(began), node, Instant::now());
                    }
                    self.rounds.send_replace(rounds);
                }
                sleep_until(began + POLL).await;
                match caught_up {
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

    async fn restore(&self, program: Address, host: &Host, stuck: &Replay) -> Option<Finished> {
        let saved = checkpoint::load(&*host.disk, checkpoint::RESTORED, stuck.head());
        match saved.filter(|it| it.sequence > stuck.sequence()) {
            None => restore::fetch(program, stuck.head(), &self.nodes, self.quorum).await,
            saved => saved,
        }
    }
}
