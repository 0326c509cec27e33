//! The machine's thread: applies committed commands, and between them answers peeks and hands out
//! the chunks of a checkpoint.

use std::{
    io,
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use meterline_host::note_rare;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use super::{Jobs, digests::Digests};
use crate::{
    MAX_CHUNK_BYTES, Machine,
    checkpoint::{Checkpoint, Checkpoints, ChunkSender, Completer, Header, Layers, apply_deltas},
    confirm::{Outbox, Sample},
    lanes::{Item, Lanes, Sessions, Ticket},
    log::Log,
};

/// Peeks answered between two entries, when both are waiting.
const PEEKS_AT_ONCE: usize = 64;
/// A machine that is never idle still tidies once for so many bytes of the log.
const TIDY_EVERY_BYTES: usize = 16 << 10;
/// An urgent checkpoint saves this many bytes for each byte of the log that is applied meanwhile.
/// That is more than a byte can add to later checkpoints, so each leaves less for the next.
const SAVED_PER_APPLIED: i64 = 3;
/// It may be so many bytes short of that, so that its syncs hold no command up.
const HEAD_START_BYTES: i64 = 128 << 20;

pub type Peek<M> = Box<dyn FnOnce(&M) + Send>;

pub enum Job {
    /// The entries up to `last` are committed. Those with batches are all within `batches`.
    Apply { batches: Range<u64>, last: u64 },
    /// A checkpoint at this index. There is no reply if the machine has skipped past it.
    Checkpoint(u64, oneshot::Sender<Begun>, ChunkSender),
    /// The reply says that no more will be read of the log that the checkpoint covers.
    Install(Arc<Checkpoint>, oneshot::Sender<()>),
}

/// A checkpoint that the machine has begun.
pub struct Begun {
    pub sessions: Sessions,
    pub digest: u64,
    /// The layers that it shares with the one before.
    pub kept: Layers,
    pub completer: Completer,
    /// Takes the checkpoint once it is durable, so that the next one can share its layers.
    pub on_saved: oneshot::Sender<Arc<Checkpoint>>,
}

/// How far the machine has come, for other threads to see.
#[derive(Default)]
pub struct Progress {
    applied: watch::Sender<u64>,
    applied_bytes: AtomicU64,
    digests: Mutex<Digests>,
    /// The newest checkpoint that has been received, until another has replaced it on disk.
    shortcut: Mutex<Weak<Checkpoint>>,
    pub outbox: Outbox,
    pub wants_checkpoint: AtomicBool,
}

impl Progress {
    /// The index of the last entry applied.
    pub fn applied(&self) -> u64 {
        *self.applied.borrow()
    }

    /// The size of all the batches that have been applied since this start.
    pub fn applied_bytes(&self) -> u64 {
        self.applied_bytes.load(Relaxed)
    }

    pub fn subscribe(&self) -> watch::Receiver<u64> {
        self.applied.subscribe()
    }

    pub fn newest(&self) -> Sample {
        self.digests.lock().newest().unwrap_or_default()
    }

    pub async fn reach(&self, index: u64) {
        let _ = self.applied.subscribe().wait_for(|applied| *applied >= index).await;
    }

    pub fn digest_at(&self, index: u64) -> Option<u64> {
        self.digests.lock().at(index)
    }

    /// Lets the machine skip to this checkpoint, ahead of the entries that Raft has queued for it.
    pub fn offer_shortcut(&self, checkpoint: &Arc<Checkpoint>) {
        *self.shortcut.lock() = Arc::downgrade(checkpoint);
    }

    pub fn shortcut(&self) -> Option<Arc<Checkpoint>> {
        self.shortcut.lock().upgrade()
    }

    /// See [`Digests::pin`].
    pub fn pin_digests(&self, indexes: impl Iterator<Item = u64>) {
        self.digests.lock().pin(indexes);
    }

    fn advance(&self, index: u64, digest: u64) {
        let mut digests = self.digests.lock();
        if digests.newest() == Some(Sample { index, digest }) {
            return;
        }
        digests.push(Sample { index, digest });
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
    /// By how many bytes it is ahead of the commands that were applied while it was urgent.
    lead_bytes: i64,
    is_urgent: Arc<AtomicBool>,
    /// The last checkpoint that the machine began or restored, once it is durable. The machine
    /// tracks its changes since that one, which need not be the newest on disk.
    last_checkpoint: Option<Arc<Checkpoint>>,
    /// Yields that checkpoint.
    saved: oneshot::Receiver<Arc<Checkpoint>>,
    /// See [`Machine::completer`].
    may_lose_data: bool,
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
            lead_bytes: 0,
            is_urgent: Arc::default(),
            last_checkpoint: None,
            saved: oneshot::channel().1,
            may_lose_data: false,
        }
    }

    /// The machine must have restored the current checkpoint, if there is one.
    pub fn start_from(&mut self, checkpoints: &Checkpoints, may_lose_data: bool) {
        self.may_lose_data = may_lose_data;
        self.is_urgent = checkpoints.is_urgent.clone();
        if let Some(checkpoint) = checkpoints.current() {
            self.resume_from(checkpoint);
        }
    }

    /// Carries on from a checkpoint that the machine has just restored.
    fn resume_from(&mut self, checkpoint: Arc<Checkpoint>) {
        self.chunks = None;
        *self.progress.digests.lock() = Digests::default();
        self.skip_to(&checkpoint.header);
        let _ = self.expect_checkpoint().send(checkpoint);
        self.notice_saved_checkpoint();
    }

    fn skip_to(&mut self, header: &Header) {
        self.progress.outbox.discard();
        self.sessions = header.sessions.clone();
        self.follow_session();
        self.progress.digests.lock().skip();
        self.progress.advance(header.index(), self.machine.digest());
    }

    /// Brings the machine up to a peer's checkpoint.
    ///
    /// A delta replaces the digest and only some of the state, so it would hide a wrong result (R8).
    /// Unless the peer had the same results so far, the state is read from the disk instead.
    async fn install(&mut self, checkpoint: Arc<Checkpoint>) -> io::Result<()> {
        let (applied, began) = (self.progress.applied(), Instant::now());
        let theirs = checkpoint.ancestors.get(&applied);
        let is_ancestor = theirs == Some(&self.machine.digest());
        if let Some(deltas) = checkpoint.layers.after(applied).filter(|_| is_ancestor) {
            apply_deltas(&deltas, &mut self.machine).await?;
            self.skip_to(&checkpoint.header);
            note_rare("delta-applied");
            let bytes = checkpoint.bytes_after(applied);
            tracing::info!(bytes, took = ?began.elapsed(), "applied the layers that had changed");
            return Ok(());
        }
        if theirs.is_some() && !is_ancestor {
            tracing::error!(applied, "this replica's results were wrong: check its memory");
        }
        checkpoint.restore(&mut self.machine).await?;
        self.resume_from(checkpoint);
        Ok(())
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
                Ok(saved) = &mut self.saved, if !self.saved.is_terminated() => self.note_saved(saved),
                () = tokio::task::yield_now(), if self.machine.needs_tidying() => self.tidy(),
                else => return Ok(()),
            }
        }
    }

    async fn work(&mut self, job: Job) -> io::Result<()> {
        match job {
            Job::Apply { batches, last } => {
                self.apply_all(batches).await?;
                self.progress.advance(last.max(self.progress.applied()), self.machine.digest());
            }
            Job::Checkpoint(index, ..) if index < self.progress.applied() => {}
            Job::Checkpoint(_, reply, chunks) => {
                (self.chunks, self.lead_bytes) = (Some(chunks), HEAD_START_BYTES);
                let _ = reply.send(self.begin_checkpoint());
            }
            Job::Install(checkpoint, reply) => {
                // The log that follows the checkpoint arrives meanwhile.
                let _ = reply.send(());
                if checkpoint.header.index() > self.progress.applied() {
                    self.install(checkpoint).await?;
                }
            }
        }
        Ok(())
    }

    /// Entries that are no longer cached are read from the disk while those before them are applied.
    async fn apply_all(&mut self, batches: Range<u64>) -> io::Result<()> {
        let (log, mut entries) = (self.log.clone(), Vec::new());
        loop {
            let mut left = batches.start.max(self.progress.applied() + 1)..batches.end;
            if left.is_empty() {
                return Ok(());
            }
            let shortcut = self.shortcut();
            let may_skip_from =
                |index| shortcut.as_ref().filter(|it| it.ancestors.contains_key(&index));
            if let Some(checkpoint) = may_skip_from(self.progress.applied()) {
                note_rare("backlog-skipped");
                entries.clear();
                self.install(checkpoint.clone()).await?;
                continue;
            }
            if entries.is_empty() {
                entries = log.read(left.clone()).await?;
                assert!(!entries.is_empty(), "an entry is purged only once it is applied");
            }
            let place = left.clone().take(entries.len()).position(|it| may_skip_from(it).is_some());
            entries.truncate(place.map_or(usize::MAX, |place| place + 1));
            let read_more = log.read(left.start + entries.len() as u64..left.end);
            let apply = async {
                let bytes = entries.iter().map(|(_, batch)| batch.len()).sum();
                for (head, batch) in entries {
                    assert_eq!(left.next(), Some(head.position.index));
                    self.apply(head.position.index, batch)?;
                    self.progress.applied_bytes.fetch_add(head.batch_bytes() as u64, Relaxed);
                    self.progress.advance(head.position.index, self.machine.digest());
                }
                self.take_a_turn(bytes);
                self.wait_for_urgent_checkpoint(bytes).await;
                Ok(())
            };
            (entries, ()) = tokio::try_join!(biased; read_more, apply)?;
        }
    }

    /// The checkpoint to skip to, unless the log leads there sooner. A byte of a layer takes less
    /// than half as long as a byte of the log.
    fn shortcut(&self) -> Option<Arc<Checkpoint>> {
        let applied = self.progress.applied();
        let checkpoint = self.progress.shortcut().filter(|it| it.header.index() > applied)?;
        let is_in_log = self.log.last() >= checkpoint.header.last;
        let weight =
            self.log.with_index(|log| log.weight(applied + 1..checkpoint.header.index() + 1));
        (!is_in_log || weight >= checkpoint.bytes_after(applied) / 2).then_some(checkpoint)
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
        self.notice_saved_checkpoint();
        self.progress.wants_checkpoint.store(false, Relaxed);
        let last = self.last_checkpoint.take().filter(|last| !last.is_damaged());
        let labels = self.machine.begin_checkpoint(last.is_some());
        let mut kept = last.map(|last| last.layers.base.clone()).unwrap_or_default();
        kept.retain(|label, _| labels.contains(label));
        assert_eq!(kept.len(), labels.len(), "the machine keeps a layer that it never saved");
        note_rare(if kept.is_empty() { "whole-checkpoint" } else { "incremental-checkpoint" });
        let (sessions, digest) = (self.sessions.clone(), self.machine.digest());
        let completer = self.machine.completer(self.may_lose_data);
        Begun { sessions, digest, kept, completer, on_saved: self.expect_checkpoint() }
    }

    fn notice_saved_checkpoint(&mut self) {
        if let Ok(checkpoint) = self.saved.try_recv() {
            self.note_saved(checkpoint);
        }
    }

    fn note_saved(&mut self, checkpoint: Arc<Checkpoint>) {
        self.machine.note_saved(checkpoint.on_demand_layers());
        self.last_checkpoint = Some(checkpoint);
    }

    fn expect_checkpoint(&mut self) -> oneshot::Sender<Arc<Checkpoint>> {
        let (sender, receiver) = oneshot::channel();
        self.saved = receiver;
        sender
    }

    fn follow_session(&self) {
        if let Some(session) = self.sessions.of(self.lanes.origin.replica) {
            self.lanes.follow(session);
        }
    }

    /// Commands come first, but cannot starve the rest.
    fn take_a_turn(&mut self, applied_bytes: usize) {
        for _ in 0..PEEKS_AT_ONCE {
            let Ok(peek) = self.peeks.try_recv() else { break };
            peek(&self.machine);
        }
        self.send_chunk();
        self.notice_saved_checkpoint();
        (0..=applied_bytes / TIDY_EVERY_BYTES).for_each(|_| self.tidy());
    }

    /// The back-pressure that bounds the memory, and the log to replay, however fast commands come.
    async fn wait_for_urgent_checkpoint(&mut self, applied_bytes: usize) {
        if !self.machine.is_checkpoint_urgent() {
            return;
        }
        self.lead_bytes -= SAVED_PER_APPLIED * applied_bytes as i64;
        while self.lead_bytes < 0
            && let Some(chunks) = self.chunks.clone().filter(|chunks| !chunks.is_closed())
        {
            tokio::select! {
                biased;
                () = async { drop(chunks.reserve().await) } => self.send_chunk(),
                Some(peek) = self.peeks.recv() => peek(&self.machine),
            }
        }
    }

    fn tidy(&mut self) {
        if self.machine.needs_tidying() {
            self.machine.tidy();
            self.progress.wants_checkpoint.store(self.machine.wants_checkpoint(), Relaxed);
        }
    }

    fn send_chunk(&mut self) {
        let Some(Ok(place)) = self.chunks.as_ref().map(ChunkSender::try_reserve) else { return };
        let chunk = self.machine.next_chunk();
        let bytes = chunk.as_ref().map_or(0, |(_, chunk)| chunk.len());
        assert!(bytes <= MAX_CHUNK_BYTES);
        self.lead_bytes += bytes as i64;
        self.is_urgent.store(self.machine.is_checkpoint_urgent(), Relaxed);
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

    use futures_util::FutureExt;
    use meterline_host::Host;
    use openraft::storage::{IOFlushed, RaftLogStorage};

    use super::*;
    use crate::{
        Broken, ReplicaId, Tuning,
        checkpoint::Stack,
        lanes::Origin,
        log::{DiskThreads, Found},
        raft,
        testing::{Recorder, URGENT},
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
        let header = Header { sessions, ..Header::default() };
        worker.resume_from(Checkpoint::new(header, Stack::whole([].into()), [].into()));
        worker.progress.outbox.release(2);
        assert_eq!(lane.next().await, Err(Broken));
        threads.join().await;
    }

    #[tokio::test]
    async fn a_machine_that_has_skipped_ahead_saves_no_checkpoint_of_an_earlier_entry() {
        let folder = tempfile::tempdir().unwrap();
        let (mut worker, threads) = worker(folder.path()).await;
        let last = Some(raft::Position { index: 5, ..Default::default() });
        worker.skip_to(&Header { last, ..Header::default() });
        for (index, begins) in [(3, false), (5, true)] {
            worker.work(Job::Apply { batches: index..index + 1, last: index }).await.unwrap();
            let (reply, begun) = oneshot::channel();
            worker.work(Job::Checkpoint(index, reply, mpsc::channel(1).0)).await.unwrap();
            assert_eq!((worker.progress.applied(), begun.await.is_ok()), (5, begins));
        }
        threads.join().await;
    }

    #[tokio::test]
    async fn commands_wait_for_a_checkpoint_only_if_it_is_urgent_and_far_behind_them() {
        const ENTRY_BYTES: usize = 1 << 20;
        let allowed = (HEAD_START_BYTES / SAVED_PER_APPLIED) as u64 / ENTRY_BYTES as u64 + 1;
        let last = allowed + 2;
        for (byte, applied) in [(0, last), (URGENT, allowed)] {
            let folder = tempfile::tempdir().unwrap();
            let (mut worker, threads) = worker(folder.path()).await;
            let origin = Origin { replica: ReplicaId(1), boot: 0 };
            worker.sessions.open(origin, 1);
            let entries = (0..=last).map(|index| {
                let ticket = Ticket { slot: 0, lane: 1, sequence: index.saturating_sub(1) as _ };
                let mut batch = Vec::new();
                raft::put(&mut batch, &Item::Command { origin, ticket, bytes: ENTRY_BYTES as _ });
                batch.extend(vec![byte; ENTRY_BYTES]);
                let position = raft::Position { index, ..Default::default() };
                let kind = raft::Kind::Batch { bytes: batch.len() as _ };
                raft::Head { position, kind }.join(batch.into())
            });
            worker.log.append(entries, IOFlushed::noop()).await.unwrap();

            let ((chunks, mut disk), progress) = (mpsc::channel(1), worker.progress.clone());
            chunks.try_send(None).unwrap();
            worker.work(Job::Checkpoint(0, oneshot::channel().0, chunks)).await.unwrap();
            let applying = worker.work(Job::Apply { batches: 1..last + 1, last });
            let mut applying = Box::pin(tokio::task::unconstrained(applying));
            let is_done = (&mut applying).now_or_never().is_some();
            assert_eq!((progress.applied(), is_done), (applied, applied == last));
            if !is_done {
                disk.recv().await;
                applying.await.unwrap();
                assert_eq!(progress.applied(), last);
            }
            threads.join().await;
        }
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
