//! The machine's thread: applies committed commands, and between them answers peeks and hands out
//! the chunks of a checkpoint.

use std::{collections::VecDeque, io, ops::Range, sync::Arc};

use bytes::Bytes;
use meterline_host::note_rare;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use super::Jobs;
use crate::{
    MAX_CHUNK_BYTES, Machine,
    checkpoint::{Checkpoint, ChunkSender, Layers},
    confirm::{Outbox, Sample},
    lanes::{Item, Lanes, Sessions, Ticket},
    log::Log,
};

/// Enough for several seconds at full load: replicas further apart than that are compared later.
const DIGESTS_KEPT: usize = 16_384;
/// Peeks answered between two entries, when both are waiting.
const PEEKS_AT_ONCE: usize = 64;

pub type Peek<M> = Box<dyn FnOnce(&M) + Send>;

pub enum Job {
    /// The entries up to `last` are committed. Those with batches are all within `batches`.
    Apply {
        batches: Range<u64>,
        last: u64,
    },
    Checkpoint(oneshot::Sender<Begun>, ChunkSender),
    Restore(Arc<Checkpoint>, oneshot::Sender<()>),
}

/// A checkpoint that the machine has begun.
pub struct Begun {
    pub sessions: Sessions,
    /// The layers that it shares with the one before.
    pub kept: Layers,
    /// Takes the checkpoint once it is durable, so that the next one can share its layers.
    pub on_saved: oneshot::Sender<Arc<Checkpoint>>,
}

/// How far the machine has come, for other threads to see.
#[derive(Default)]
pub struct Progress {
    applied: watch::Sender<u64>,
    /// The machine's digest after recent entries, by index.
    digests: Mutex<VecDeque<(u64, u64)>>,
    pub outbox: Outbox,
}

impl Progress {
    /// The index of the last entry applied.
    pub fn applied(&self) -> u64 {
        *self.applied.borrow()
    }

    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.applied.subscribe()
    }

    pub fn newest(&self) -> Sample {
        let (index, digest) = self.digests.lock().back().copied().unwrap_or_default();
        Sample { index, digest }
    }

    pub async fn reach(&self, index: u64) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= index).await;
    }

    pub fn digest_at(&self, index: u64) -> Option<u64> {
        let digests = self.digests.lock();
        let after = digests.partition_point(|(at, _)| *at <= index);
        let is_applied = digests.back().is_some_and(|(last, _)| index <= *last);
        Some(digests[after.checked_sub(1).filter(|_| is_applied)?].1)
    }

    fn advance(&self, index: u64, digest: u64) {
        let mut digests = self.digests.lock();
        if digests.back() == Some(&(index, digest)) {
            return;
        }
        if digests.len() == DIGESTS_KEPT {
            digests.pop_front();
        }
        digests.push_back((index, digest));
        drop(digests);
        self.applied.send_replace(index);
    }
}

pub struct Worker<M: Machine> {
    machine: M,
    sessions: Sessions,
    log: Log,
    lanes: Arc<Lanes<M::Output>>,
    progress: Arc<Progress>,
    peeks: mpsc::Receiver<Peek<M>>,
    /// Where the checkpoint under way is going.
    chunks: Option<ChunkSender>,
    /// The last checkpoint that the machine began or restored, once it is durable. The machine
    /// tracks its changes since that one, which need not be the newest on disk.
    last_checkpoint: oneshot::Receiver<Arc<Checkpoint>>,
}

impl<M: Machine> Worker<M> {
    pub fn new(
        machine: M,
        log: Log,
        lanes: Arc<Lanes<M::Output>>,
        progress: Arc<Progress>,
        peeks: mpsc::Receiver<Peek<M>>,
    ) -> Self {
        Self {
            machine,
            sessions: Sessions::default(),
            log,
            lanes,
            progress,
            peeks,
            chunks: None,
            last_checkpoint: oneshot::channel().1,
        }
    }

    /// Carries on from a checkpoint that the machine has just restored.
    pub fn resume_from(&mut self, checkpoint: Arc<Checkpoint>) {
        self.chunks = None;
        self.progress.outbox.discard();
        self.sessions = checkpoint.header.sessions.clone();
        self.follow_session();
        self.progress.digests.lock().clear();
        let last = checkpoint.header.last.map_or(0, |last| last.index);
        self.progress.advance(last, self.machine.digest());
        let _ = self.expect_checkpoint().send(checkpoint);
    }

    pub async fn run(&mut self, Jobs(jobs): &mut Jobs) -> io::Result<()> {
        loop {
            let chunks = self.chunks.clone();
            let chunk_wanted = async { chunks.as_ref()?.reserve().await.ok().map(drop) };
            tokio::select! {
                biased;
                Some(job) = jobs.recv() => self.work(job).await?,
                Some(peek) = self.peeks.recv() => peek(&self.machine),
                Some(()) = chunk_wanted => self.send_chunk(),
                else => return Ok(()),
            }
        }
    }

    async fn work(&mut self, job: Job) -> io::Result<()> {
        match job {
            Job::Apply { mut batches, last } => {
                while !batches.is_empty() {
                    let entries = self.log.read(batches.clone()).await?;
                    assert!(!entries.is_empty(), "an entry is purged only once it is applied");
                    for (head, batch) in entries {
                        assert_eq!(batches.next(), Some(head.position.index));
                        self.apply(head.position.index, batch)?;
                        self.progress.advance(head.position.index, self.machine.digest());
                    }
                    self.take_a_turn();
                }
                self.progress.advance(last, self.machine.digest());
            }
            Job::Checkpoint(reply, chunks) => {
                self.chunks = Some(chunks);
                let _ = reply.send(self.begin_checkpoint());
            }
            Job::Restore(checkpoint, reply) => {
                checkpoint.restore(&mut self.machine).await?;
                self.resume_from(checkpoint);
                let _ = reply.send(());
            }
        }
        Ok(())
    }

    fn apply(&mut self, index: u64, mut batch: Bytes) -> io::Result<()> {
        while !batch.is_empty() {
            match Item::take(&mut batch)? {
                (Item::Command { origin, ticket, .. }, command) => {
                    if self.sessions.admit(origin, ticket) {
                        let output = self.machine.apply(&command);
                        if let Some(publication) = self.machine.take_publication() {
                            self.progress.outbox.publish(index, publication);
                        }
                        if origin == self.lanes.origin {
                            self.answer(index, ticket, output);
                        }
                    }
                }
                (Item::Open { origin, generation }, _) => {
                    self.sessions.open(origin, generation);
                    self.follow_session();
                }
                (Item::Floor { .. }, _) => {}
            }
        }
        Ok(())
    }

    fn answer(&self, index: u64, ticket: Ticket, output: M::Output) {
        self.lanes.note_applied(ticket);
        let lanes = self.lanes.clone();
        self.progress.outbox.hold(index, move |is_confirmed| match is_confirmed {
            true => lanes.deliver(ticket, output),
            false => lanes.abandon(ticket),
        });
    }

    fn begin_checkpoint(&mut self) -> Begun {
        let last = self.last_checkpoint.try_recv().ok().filter(|last| !last.is_damaged());
        let labels = self.machine.begin_checkpoint(last.is_some());
        let mut kept = last.map(|last| last.layers.clone()).unwrap_or_default();
        kept.retain(|label, _| labels.contains(label));
        assert_eq!(kept.len(), labels.len(), "the machine keeps a layer that it never saved");
        note_rare(if kept.is_empty() { "whole-checkpoint" } else { "incremental-checkpoint" });
        Begun { sessions: self.sessions.clone(), kept, on_saved: self.expect_checkpoint() }
    }

    fn expect_checkpoint(&mut self) -> oneshot::Sender<Arc<Checkpoint>> {
        let (sender, receiver) = oneshot::channel();
        self.last_checkpoint = receiver;
        sender
    }

    fn follow_session(&self) {
        if let Some(session) = self.sessions.of(self.lanes.origin.replica) {
            self.lanes.follow(session);
        }
    }

    /// Commands come first, but cannot starve the rest.
    fn take_a_turn(&mut self) {
        for _ in 0..PEEKS_AT_ONCE {
            let Ok(peek) = self.peeks.try_recv() else { break };
            peek(&self.machine);
        }
        self.send_chunk();
    }

    fn send_chunk(&mut self) {
        let Some(Ok(place)) = self.chunks.as_ref().map(ChunkSender::try_reserve) else { return };
        let chunk = self.machine.next_chunk();
        assert!(chunk.as_ref().is_none_or(|(_, chunk)| chunk.len() <= MAX_CHUNK_BYTES));
        let is_end = chunk.is_none();
        place.send(chunk.map(|(label, chunk)| (label, chunk.into())));
        if is_end {
            self.chunks = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use meterline_host::Host;

    use super::*;
    use crate::{
        Broken, ReplicaId, Tuning,
        checkpoint::Header,
        lanes::Origin,
        log::{DiskThreads, Found},
        raft,
        testing::Recorder,
        threads::Threads,
    };

    async fn worker(folder: &Path) -> (Worker<Recorder>, Threads) {
        let host = Host::os(folder).unwrap();
        let threads = Threads::new(host.clone());
        let disk = DiskThreads::start(&threads, Default::default());
        let tuning = Tuning::default();
        let log = Log::open(&host, &tuning, &threads, disk, Found::default(), None, false).await;
        let lanes = Arc::new(Lanes::new(Origin { replica: ReplicaId(0), boot: 0 }, |_| true));
        let peeks = mpsc::channel(1).1;
        (Worker::new(Recorder(vec![]), log.unwrap(), lanes, Arc::default(), peeks), threads)
    }

    /// The restored state agrees with the peers', however wrong the old one was.
    #[tokio::test]
    async fn an_output_that_is_held_when_a_checkpoint_is_restored_never_leaves() {
        let folder = tempfile::tempdir().unwrap();
        let (mut worker, threads) = worker(folder.path()).await;
        let (mut lane, origin) = (worker.lanes.lane(), worker.lanes.origin);
        lane.propose(Bytes::from_static(&[1])).unwrap();
        let (mut batch, ticket) = (Vec::new(), Ticket { slot: 0, lane: 1, sequence: 0 });
        raft::put(&mut batch, &Item::Open { origin, generation: 1 });
        raft::put(&mut batch, &Item::Command { origin, ticket, bytes: 1 });
        batch.push(1);
        worker.apply(1, batch.into()).unwrap();

        let sessions = worker.sessions.clone();
        let header = Header { last: None, members: Vec::new(), members_since: None, sessions };
        worker.resume_from(Checkpoint::new(header, Layers::new()));
        worker.progress.outbox.release(2);
        assert_eq!(lane.next().await, Err(Broken));
        threads.join().await;
    }

    #[tokio::test]
    async fn a_command_that_is_repeated_or_early_never_reaches_the_machine() {
        let folder = tempfile::tempdir().unwrap();
        let (mut worker, threads) = worker(folder.path()).await;
        let origin = Origin { replica: ReplicaId(1), boot: 0 };
        let mut batch = Vec::new();
        raft::put(&mut batch, &Item::Open { origin, generation: 1 });
        for sequence in [0, 0, 2, 1, 0, 2] {
            let ticket = Ticket { slot: 0, lane: 1, sequence };
            raft::put(&mut batch, &Item::Command { origin, ticket, bytes: 1 });
            batch.push(sequence as u8);
        }
        worker.apply(1, batch.into()).unwrap();
        assert_eq!(worker.machine.0, [0, 1, 2]);
        threads.join().await;
    }
}
