//! The machine as openraft sees it: every request joins the queue of the machine's own thread.
//!
//! To openraft an entry is applied once it is in that queue, since all that it asks later is
//! queued behind it. How far the machine really is, the `worker` publishes in [`Progress`].

mod digests;
mod worker;

use std::{
    io,
    ops::Range,
    sync::{Arc, atomic::Ordering},
};

use futures_util::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    alias::{SnapshotMetaOf, SnapshotOf, StoredMembershipOf},
    storage::{EntryResponder, RaftStateMachine},
};
use tokio::sync::{mpsc, oneshot};

use self::worker::{Begun, Job};
pub use self::worker::{Peek, Progress, Worker};
use crate::{
    checkpoint::{CHUNKS_AHEAD, Checkpoint, Checkpoints, Chunks, Completer, Header, Layers},
    fork::lineage::Lineage,
    log::Log,
    raft::{self, LogId, Types},
    threads::stopping,
};

const JOBS_WAITING: usize = 16;

type Snapshot = SnapshotOf<Types, Arc<Checkpoint>>;

pub struct Applier {
    jobs: mpsc::Sender<Job>,
    checkpoints: Arc<Checkpoints>,
    log: Log,
    last: Option<LogId>,
    members: StoredMembershipOf<Types>,
}

/// The other end of an [`Applier`].
pub struct Jobs(mpsc::Receiver<Job>);

impl Applier {
    /// The machine must have restored the current checkpoint, if there is one.
    pub fn new(checkpoints: Arc<Checkpoints>, log: Log) -> (Self, Jobs) {
        let (jobs, queue) = mpsc::channel(JOBS_WAITING);
        let meta = checkpoints.current().map(|it| it.snapshot().meta).unwrap_or_default();
        let (last, members) = (meta.last_log_id, meta.last_membership);
        (Self { jobs, checkpoints, log, last, members }, Jobs(queue))
    }
}

impl RaftStateMachine<Types> for Applier {
    type SnapshotData = Arc<Checkpoint>;
    type SnapshotBuilder = Builder;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.last, self.members.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut batches: Option<Range<u64>> = None;
        while let Some((entry, responder)) = entries.try_next().await? {
            let index = entry.log_id.index;
            self.last = Some(entry.log_id);
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Normal(_) => batches.get_or_insert(index..index).end = index + 1,
                EntryPayload::Membership(members) => {
                    self.members = StoredMembership::new(self.last, members);
                }
            }
            if let Some(responder) = responder {
                responder.send(());
            }
        }
        let last = self.last.map_or(0, |last| last.index);
        let job = Job::Apply { batches: batches.unwrap_or_default(), last };
        self.jobs.send(job).await.map_err(|_| stopping())
    }

    async fn get_snapshot_builder(&mut self) -> Builder {
        unreachable!("only the default `try_create_snapshot_builder` calls this")
    }

    /// There is none while the machine has skipped ahead of Raft, or once it has stopped.
    async fn try_create_snapshot_builder(&mut self, _: bool) -> Option<Builder> {
        let (to_disk, chunks) = mpsc::channel(self.checkpoints.host.system.threshold(CHUNKS_AHEAD));
        let (reply, begun) = oneshot::channel();
        let index = self.last.map_or(0, |last| last.index);
        self.jobs.send(Job::Checkpoint(index, reply, to_disk)).await.ok()?;
        let Begun { sessions, digest, kept, completer, on_saved } = begun.await.ok()?;
        let header = Header {
            last: self.last.map(Into::into),
            members: raft::from_raft(self.members.membership()),
            members_since: self.members.log_id().map(Into::into),
            sessions,
            digest: Some(digest),
            lineage: Lineage::default(),
        };
        let parts = Some(Parts { header, kept, chunks, completer, on_saved });
        Some(Builder { checkpoints: self.checkpoints.clone(), log: self.log.clone(), parts })
    }

    /// The checkpoint was made durable as it was received.
    async fn install_snapshot(
        &mut self,
        meta: &SnapshotMetaOf<Types>,
        checkpoint: Arc<Checkpoint>,
    ) -> io::Result<()> {
        self.checkpoints.adopt(&checkpoint);
        (self.last, self.members) = (meta.last_log_id, meta.last_membership.clone());
        let (reply, taken) = oneshot::channel();
        self.jobs.send(Job::Install(checkpoint, reply)).await.map_err(|_| stopping())?;
        taken.await.map_err(|_| stopping())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self.checkpoints.current().map(|checkpoint| checkpoint.snapshot()))
    }
}

pub struct Builder {
    checkpoints: Arc<Checkpoints>,
    log: Log,
    parts: Option<Parts>,
}

struct Parts {
    header: Header,
    kept: Layers,
    chunks: Chunks,
    completer: Completer,
    on_saved: oneshot::Sender<Arc<Checkpoint>>,
}

impl RaftSnapshotBuilder<Types> for Builder {
    type SnapshotData = Arc<Checkpoint>;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Parts { mut header, kept, chunks, completer, on_saved } =
            self.parts.take().expect("a builder is used once");
        self.checkpoints.is_building.store(true, Ordering::Relaxed);
        if let (Some(last), before) = (header.last, self.checkpoints.current()) {
            let before = before.as_ref().map(|it| &it.header);
            header.lineage = Lineage::up_to(last, before, &self.log);
        }
        let saved = self.checkpoints.save(header, kept, chunks, completer).await?;
        if let Some(saved) = &saved {
            let _ = on_saved.send(saved.clone());
        }
        self.checkpoints.is_building.store(false, Ordering::Relaxed);
        // Ours is abandoned only for one that the leader sent, which then stands in for it.
        let checkpoint = saved.or_else(|| self.checkpoints.current()).ok_or_else(stopping)?;
        self.checkpoints.adopt(&checkpoint);
        Ok(checkpoint.snapshot())
    }
}
