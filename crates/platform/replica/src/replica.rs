//! The handle through which a node uses its replica.

use std::{convert::Infallible, sync::Arc, time::Duration};

use bytes::Bytes;
use meterline_host::{Host, Priority};
use meterline_protocol::{Awaited, SecretKey};
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use crate::{
    Anchoring, Config, Duty, Error, Lane, Machine, ReplicaId, Unknown,
    adoption::Adoption,
    anchor::Standing,
    apply::{Peek, Progress},
    error::Alarm,
    lanes::{Lanes, Origin},
    leadership::duty::OwnerReports,
    membership::Directory,
    node::{self, Parts},
    reads::{self, Barrier},
};

/// Refreshed once a heartbeat, and when the leader changes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Status {
    /// The leader, if one has been heard from lately.
    pub leader: Option<ReplicaId>,
    pub leading: bool,
    /// Past the restart barrier, making progress, and in touch with a leader or with a majority that is
    /// about to elect one. Otherwise clients are better off elsewhere, though lanes still work.
    pub serving: bool,
    /// Without this, its group may have been restored from snapshots. See [`Anchoring`].
    pub is_anchored: bool,
    /// Replaying its log after a start of the whole group. Clients have nowhere better to wait.
    pub starting: bool,
    /// How many voters serve beyond a majority, as far as this replica hears.
    pub spare_replicas: usize,
    /// Those whose silence keeps this replica behind the restart barrier.
    pub waiting_for: Vec<ReplicaId>,
    /// Its folder is as the founding left it, and it waits for peers. So it knows nothing yet.
    pub has_never_run: bool,
    /// Whose word it needs, if all have answered and that was not enough.
    pub awaited: Option<Awaited>,
    /// The index of the last log entry applied here.
    pub applied: u64,
}

impl Status {
    /// Whether its owner may answer clients.
    pub fn may_answer(&self) -> bool {
        self.serving && self.is_anchored
    }

    /// All that replica `me` waits for, as its clients are told.
    pub fn public_waiting_for(&self, me: ReplicaId) -> Vec<u8> {
        let peers = || self.waiting_for.iter().map(|replica| replica.0).collect();
        self.awaited.map_or_else(peers, |awaited| awaited.as_waiting_for(me.0).into())
    }
}

/// Cheap to clone, and usable from any thread's runtime. Dropping the last one stops the replica
/// abruptly.
pub struct Replica<M: Machine>(Arc<Inner<M>>);

struct Inner<M: Machine> {
    deadline: Duration,
    lanes: Arc<Lanes<M::Output>>,
    members: Arc<Directory>,
    progress: Arc<Progress>,
    peeks: mpsc::Sender<Peek<M>>,
    barriers: mpsc::Sender<Barrier>,
    status: watch::Sender<Status>,
    alarm: Alarm,
    owner_reports: Arc<Mutex<OwnerReports>>,
    adoption: Arc<Mutex<Adoption>>,
    standing: Arc<Mutex<Standing>>,
    stop: watch::Sender<()>,
}

impl<M: Machine> Clone for Replica<M> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<M: Machine> Replica<M> {
    /// Returns once the disk has been checked, without waiting for any peer.
    /// `machine` is the group's state before its first command.
    pub async fn start(
        host: Host,
        config: Config,
        key: SecretKey,
        machine: M,
    ) -> Result<Self, Error> {
        Self::start_with(host, config, key, machine, None).await
    }

    /// The same. With `anchoring`, the group does not start once most of its machines were restored.
    pub async fn start_with(
        host: Host,
        config: Config,
        key: SecretKey,
        machine: M,
        anchoring: Option<Anchoring>,
    ) -> Result<Self, Error> {
        config.check_with(&key)?;
        let config = Arc::new(config);
        let (peeks, peek_queue) = mpsc::channel(reads::WAITING);
        let (barriers, barrier_queue) = mpsc::channel(reads::WAITING);
        let origin = Origin { replica: config.id, boot: host.system.random() };
        let inner = Inner {
            deadline: Duration::from_millis(config.tuning.deadline_ms),
            lanes: Arc::new(Lanes::new(origin, M::is_well_formed)),
            members: Arc::new(Directory::new(config.clone())),
            progress: Arc::default(),
            peeks,
            barriers,
            status: watch::Sender::default(),
            alarm: Alarm::default(),
            owner_reports: Arc::default(),
            adoption: Arc::default(),
            standing: Arc::default(),
            stop: watch::Sender::default(),
        };
        let parts = Parts {
            owner_reports: inner.owner_reports.clone(),
            adoption: inner.adoption.clone(),
            standing: inner.standing.clone(),
            host: host.clone(),
            config,
            members: inner.members.clone(),
            key,
            machine,
            anchoring,
            lanes: inner.lanes.clone(),
            progress: inner.progress.clone(),
            peeks: peek_queue,
            barriers: barrier_queue,
            status: inner.status.clone(),
            alarm: inner.alarm.clone(),
        };
        let (started, outcome) = oneshot::channel();
        host.spawn("raft", Priority::Foreground, node::run(parts, started, inner.stop.subscribe()));
        let outcome = outcome.await.map_err(|_| Error::Raft("its thread ended".into()))?;
        outcome.map_err(|error| inner.alarm.reason().unwrap_or(error))?;
        Ok(Self(Arc::new(inner)))
    }

    /// A new lane. With 65,536 already open, or after a stop, it is broken from the start.
    pub fn lane(&self) -> Lane<M::Output> {
        self.0.lanes.lane()
    }

    /// Applies one command, at most once.
    ///
    /// # Panics
    /// If the command is longer than [`crate::MAX_COMMAND_BYTES`], or is not well formed.
    pub async fn propose(&self, command: Bytes) -> Result<M::Output, Unknown> {
        let mut lane = self.lane();
        lane.propose(command).expect("a new lane has room");
        self.in_time(async move { lane.next().await.ok() }).await
    }

    /// Looks at a state that holds every command whose output anybody had before this call.
    /// What it saw is returned once a majority has had the same results up to that state (R8).
    pub async fn read<T: Send + 'static>(
        &self,
        look: impl FnOnce(&M) -> T + Send + 'static,
    ) -> Result<T, Unknown> {
        self.in_time(async {
            let (barrier, index) = oneshot::channel();
            self.0.barriers.send(barrier).await.ok()?;
            self.0.progress.reach(index.await.ok()?).await;
            let (progress, (reply, seen)) = (self.0.progress.clone(), oneshot::channel());
            let hold = move |machine: &M| {
                let seen = look(machine);
                let answer =
                    move |is_confirmed: bool| drop(reply.send(is_confirmed.then_some(seen)));
                progress.outbox.hold(progress.applied(), answer);
            };
            self.0.peeks.send(Box::new(hold)).await.ok()?;
            seen.await.ok()?
        })
        .await
    }

    /// Looks at this replica's copy, which may lag and is not confirmed. Commands wait meanwhile, so be brief.
    pub async fn peek<T: Send + 'static>(
        &self,
        look: impl FnOnce(&M) -> T + Send + 'static,
    ) -> Result<T, Unknown> {
        self.in_time(async {
            let (reply, seen) = oneshot::channel();
            self.0.peeks.send(Box::new(|machine| drop(reply.send(look(machine))))).await.ok()?;
            seen.await.ok()
        })
        .await
    }

    /// The members whose results count (R8), by this replica's log.
    pub fn voters(&self) -> Vec<ReplicaId> {
        self.0.members.current().voters().collect()
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.0.status.subscribe()
    }

    /// Says whether this replica could do `duty` now, whether it leads or not. A leader hands over
    /// once a follower has been able at a duty, and it has not, for that duty's grace period.
    ///
    /// Call this at least once in every grace period. An older report counts as `false`.
    pub fn report(&self, duty: Duty, is_able: bool) {
        self.0.owner_reports.lock().record(Instant::now(), duty, is_able);
    }

    /// Founding folders that were made on another machine look the same at their second use. If this
    /// replica has one, it asks a witness outside the group whether the group `has_never_run`.
    pub async fn confirm_founding(&self, has_never_run: impl Future<Output = bool>) -> Infallible {
        let is_founding = |status: &Status| status.awaited == Some(Awaited::Founding);
        if self.status().wait_for(is_founding).await.is_ok() {
            let is_confirmed = has_never_run.await;
            let mut adoption = self.0.adoption.lock();
            adoption.is_adopted |= is_confirmed;
            adoption.is_founding_denied = !is_confirmed;
        }
        std::future::pending().await
    }

    /// The group is known to have ended, so its start asks for no anchor. It answers once its own state
    /// shows that, and so lists no keepers.
    pub fn note_end(&self) {
        self.0.standing.lock().has_ended = true;
    }

    /// Hands over leadership, lets commands in flight finish, and waits for every thread to end.
    pub async fn stop(&self) {
        self.0.stop.send_replace(());
        self.0.stop.closed().await;
    }

    /// Resolves if the replica had to stop by itself. The node should then exit.
    pub async fn failed(&self) -> Error {
        self.0.alarm.raised().await
    }

    async fn in_time<T>(&self, work: impl Future<Output = Option<T>>) -> Result<T, Unknown> {
        tokio::time::timeout(self.0.deadline, work).await.ok().flatten().ok_or(Unknown)
    }
}
