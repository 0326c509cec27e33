//! The Raft log and the vote, as checksummed records in a run of segment files.
//!
//! A change shows in memory at once, so that a leader sends an entry while it syncs it. The
//! `writer` makes changes durable in the order they were made.

pub mod generation;
mod index;
mod loaded;
mod meter;
mod scan;
pub mod segment;
mod store;
#[cfg(test)]
mod tests;
pub mod witness;
mod writer;

use std::{io, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use meterline_host::{File, Host, Priority};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::{Instant, sleep},
};

pub use self::{
    index::Index,
    scan::{Found, scan},
    segment::{PREFIX, SPARE_PREFIX},
};
use self::{
    index::Slot,
    meter::Meter,
    segment::{Record, Segment},
    witness::{Witness, WitnessFile},
    writer::{Filled, Write, Writer},
};
use crate::{
    ReplicaId, Tuning,
    error::{Alarm, invalid, unreadable},
    lanes::Origin,
    raft::{Ballot, Head, Kind, Position, Vote, next_index},
    record,
    threads::{Helper, Threads, stopping},
};

/// A read returns no more entries once it has this much.
const READ_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub struct Log {
    shared: Arc<Shared>,
    /// Bounded by what feeds it: a leader's entries in flight, and a follower's append window.
    writes: mpsc::UnboundedSender<Write>,
    disk: DiskThreads,
    read_bytes: usize,
}

/// Where the disk is used, other than by the writer.
#[derive(Clone)]
pub struct DiskThreads {
    /// Reads that somebody is waiting for.
    pub reader: Helper,
    /// Long writes and removals, the supply of segments, and the scrub. It has the normal priority,
    /// since the log is not purged while a checkpoint waits for a core.
    pub chores: Helper,
    pub alarm: Alarm,
}

impl DiskThreads {
    pub fn start(threads: &Threads, alarm: Alarm) -> Self {
        let reader = threads.helper("log-reader", Priority::Foreground);
        Self { reader, chores: threads.helper("chores", Priority::Normal), alarm }
    }
}

struct Shared {
    state: Mutex<State>,
    vote: watch::Sender<Option<Vote>>,
    synced: watch::Sender<Option<Position>>,
    witness: Mutex<WitnessFile>,
}

struct State {
    index: Index,
    meter: Meter,
    /// See [`Log::name_runs`].
    origin: Option<Origin>,
    /// The newest entry that Raft has found committed since this start.
    committed: Option<Position>,
    /// Followers that still need entries below this index are to be sent a checkpoint instead.
    wanted_from: u64,
    is_storing_vote: bool,
    /// See [`Log::sync_marks`].
    syncs_marks: bool,
    /// The number of the segment that is being written, and how much of it is synced.
    synced_end: (u64, u64),
    /// The number of the oldest segment that a start would need.
    oldest_segment: u64,
    /// The newest segment in which the scrub has found damage, and an index above all its entries.
    damaged_segment: Option<u64>,
    damaged_below: u64,
}

/// Writes a new group's log: one entry, which lists the members.
pub async fn found(host: &Host, members: Vec<ReplicaId>) -> io::Result<()> {
    let Segment { file, salt, .. } = Segment::prepare(host, 0, None).await?;
    let head = Head { position: Position::default(), kind: Kind::Members(members) };
    let mut bytes = Vec::new();
    record::put(&mut bytes, salt, &Record::Entry(head), &[]);
    file.write_at(&bytes, 0)?;
    file.sync().await
}

impl Log {
    /// Carries on from the sound part of what was found, in a new segment.
    /// `memory` is the file that holds the record of the [`witness`].
    pub async fn open(
        host: &Host,
        tuning: &Tuning,
        threads: &Threads,
        disk: DiskThreads,
        mut found: Found,
        memory: Option<Arc<dyn File>>,
        lost_data: bool,
    ) -> io::Result<Self> {
        let after_last = found.segments.last().map(|last| last.segment.number + 1);
        let number = after_last.or(found.first_number).unwrap_or(0);
        let (end, generation) = (found.end(), found.generation);
        let on_disk = host.clone();
        let resume = async move {
            // A segment is ended only once the next one exists, so that its absence shows damage.
            let segment = Segment::prepare(&on_disk, number, None).await?;
            let previous = found.close(&*on_disk.disk).await?;
            Ok((found, previous, segment))
        };
        let (Found { index, vote, segments, .. }, previous, segment) =
            disk.reader.run(resume).await?;

        let (purged, last) = (index.purged(), index.last());
        let witness = WitnessFile::open(memory, end, generation, lost_data, segment.salt)?;
        let shared = Arc::new(Shared {
            state: Mutex::new(State {
                index,
                meter: Meter::default(),
                origin: None,
                committed: None,
                wanted_from: 0,
                is_storing_vote: false,
                syncs_marks: false,
                synced_end: (number, 0),
                oldest_segment: segments.first().map_or(number, |first| first.segment.number),
                damaged_segment: None,
                damaged_below: 0,
            }),
            // Whoever led before the restart must prove that it still does.
            vote: watch::Sender::new(vote.map(|ballot| ballot.vote(false))),
            synced: watch::Sender::new(last),
            witness: Mutex::new(witness),
        });
        let (prepared, ready) = mpsc::channel(1);
        let (retire, retired) = mpsc::unbounded_channel();
        let (writes, queue) = mpsc::unbounded_channel();
        let writer = Writer {
            shared: shared.clone(),
            disk: host.disk.clone(),
            segment_bytes: tuning.segment_bytes,
            cache_bytes: tuning.cache_bytes,
            group_bytes: host.system.threshold(writer::GROUP_BYTES),
            ready,
            retire,
            threads: disk.clone(),
            full: segments.into(),
            previous,
            buffer: segment::mark(segment.salt),
            current: Filled { segment: Arc::new(segment), below: 0 },
            offset: 0,
            vote,
            purged,
            next_index: next_index(last),
        };
        let (alarm, supply) =
            (disk.alarm.clone(), segment::supply(host.clone(), number, prepared, retired));
        disk.chores.spawn(async move { drop(alarm.check(supply.await)) });
        let alarm = disk.alarm.clone();
        threads.spawn("log-writer", Priority::Foreground, async move {
            let mut queue = queue;
            // The alarm first: those who wait for a write would report a vaguer reason.
            let _ = alarm.check(writer.run(&mut queue).await);
        });
        Ok(Self { shared, writes, disk, read_bytes: host.system.threshold(READ_BYTES) })
    }

    /// From now on a write is acknowledged only once the mark that follows it is synced too.
    ///
    /// Until then, a loss of power can make damage to that write look like a torn tail. The restart
    /// barrier makes up for that in a larger group, but a group of one has nobody to ask.
    pub fn sync_marks(&self) {
        self.shared.state.lock().syncs_marks = true;
    }

    /// From now on, each run that this replica leads begins with an entry that names this boot.
    pub fn name_runs(&self, origin: Origin) {
        self.shared.state.lock().origin = Some(origin);
    }

    pub fn committed(&self) -> Option<Position> {
        self.shared.state.lock().committed
    }

    /// The log's writer waits for this lock, so hold it only briefly.
    pub fn witness(&self) -> MutexGuard<'_, WitnessFile> {
        self.shared.witness.lock()
    }

    /// From now on the witness vouches for this log, so that a restart can skip the barrier.
    pub fn barrier_passed(&self) -> io::Result<()> {
        self.shared.witness.lock().update(Witness::barrier_passed)
    }

    /// Makes the log agree with a checkpoint, which may have reached the disk ahead of it.
    pub fn align(&self, checkpoint: Position) {
        let (matches, is_whole) = self.with_index(|index| {
            let first = index.first().map(|head| head.position.index);
            let starts_after = first == Some(next_index(Some(checkpoint)));
            let matches = starts_after || index.position(checkpoint.index) == Some(checkpoint);
            (matches, first == Some(next_index(index.purged())))
        });
        if !matches {
            self.truncate(0);
        }
        if !matches || !is_whole {
            self.purge_upto(checkpoint);
        }
    }

    pub fn with_index<T>(&self, look: impl FnOnce(&Index) -> T) -> T {
        look(&self.shared.state.lock().index)
    }

    /// The end of the log, synced or not.
    pub fn last(&self) -> Option<Position> {
        self.with_index(Index::last)
    }

    /// The end of what is synced.
    pub fn synced(&self) -> watch::Receiver<Option<Position>> {
        self.shared.synced.subscribe()
    }

    /// The vote, synced or not.
    pub fn ballot(&self) -> Ballot {
        self.shared.vote.borrow().as_ref().map(Ballot::of).unwrap_or_default()
    }

    /// Changes as soon as Raft learns of a leader, without waiting for the disk.
    pub fn votes(&self) -> watch::Receiver<Option<Vote>> {
        self.shared.vote.subscribe()
    }

    pub fn leader(&self) -> Option<ReplicaId> {
        self.shared.vote.borrow().filter(|vote| vote.committed).map(|vote| vote.leader_id.node_id)
    }

    pub fn slow_for(&self) -> Duration {
        self.shared.state.lock().meter.slow_for(Instant::now())
    }

    /// How long a sync takes at present. `None` while the disk is hung.
    pub fn sync_time(&self) -> Option<Duration> {
        self.shared.state.lock().meter.sync_time(Instant::now())
    }

    pub fn wanted_from(&self) -> u64 {
        self.shared.state.lock().wanted_from
    }

    pub fn want_from(&self, index: u64) {
        self.shared.state.lock().wanted_from = index;
    }

    /// The number of the segment that is being written, and how much of it is synced.
    pub fn synced_end(&self) -> (u64, u64) {
        self.shared.state.lock().synced_end
    }

    /// The number of the oldest segment that a start would need.
    pub fn oldest_segment(&self) -> u64 {
        self.shared.state.lock().oldest_segment
    }

    /// The entries below this index are to be purged as soon as a checkpoint can cover them.
    pub fn damaged_below(&self) -> u64 {
        self.shared.state.lock().damaged_below
    }

    /// Has the writer leave a damaged segment, and then asks for its entries to be purged.
    pub async fn give_up_segment(&self, number: u64) -> io::Result<()> {
        {
            let mut state = self.shared.state.lock();
            state.damaged_segment = state.damaged_segment.max(Some(number));
        }
        // The writer moves on at its first sync at which the next segment is ready.
        while self.synced_end().0 <= number {
            self.flush().await?;
            sleep(Duration::from_millis(10)).await;
        }
        let mut state = self.shared.state.lock();
        state.damaged_below = next_index(state.index.last());
        Ok(())
    }

    pub async fn store_vote(&self, vote: Vote) -> io::Result<()> {
        let before = self.shared.vote.send_replace(Some(vote));
        // The disk holds only the ballot, so it does not change when the candidate has won. Raft
        // stands still until this returns, and a second sync would delay the new leader's first commit.
        if before == Some(Ballot::of(&vote).vote(false)) && vote.committed {
            return Ok(());
        }
        self.shared.state.lock().is_storing_vote = true;
        self.write_and_wait(vec![(Record::Vote(Ballot::of(&vote)), Bytes::new())]).await?;
        self.shared.state.lock().is_storing_vote = false;
        Ok(())
    }

    /// Raft stands still meanwhile.
    pub fn is_storing_vote(&self) -> bool {
        self.shared.state.lock().is_storing_vote
    }

    /// The index that follows the synced entries, if an entry or a vote is waiting for its sync.
    pub fn syncing_from(&self) -> Option<u64> {
        let synced = *self.shared.synced.borrow();
        (synced < self.last() || self.is_storing_vote()).then_some(next_index(synced))
    }

    /// Waits until every change so far is synced.
    pub async fn flush(&self) -> io::Result<()> {
        self.write_and_wait(Vec::new()).await
    }

    /// The first entries of `range`, with their batches: at least one, if the log holds any.
    pub async fn read(&self, range: Range<u64>) -> io::Result<Vec<(Head, Bytes)>> {
        let slots: Vec<Slot> = self.with_index(|index| {
            let mut bytes = 0;
            let fits = |slot: &&Slot| {
                let before = bytes;
                bytes += slot.head.batch_bytes() + size_of::<Slot>();
                before < self.read_bytes
            };
            index.slots(range).take_while(fits).cloned().collect()
        });
        if slots.iter().all(|slot| slot.batch.is_some()) {
            return slots.into_iter().map(load).collect();
        }
        meterline_host::note_rare("log-read-from-disk");
        let from_disk = self.disk.reader.run(async { slots.into_iter().map(load).collect() });
        self.disk.alarm.check(from_disk.await)
    }

    /// The checksum of the batch at this position, if the log holds that entry and can read it. Damage
    /// is left to the scrub, which needs no stop to repair it.
    pub async fn checksum(&self, position: Position) -> Option<u32> {
        let range = position.index..next_index(Some(position));
        let slot = self.with_index(|index| index.slots(range).next().cloned());
        let slot = slot.filter(|slot| slot.head.position == position)?;
        let batch = match slot.batch {
            Some(batch) => batch,
            None => self.disk.reader.run(async { load(slot) }).await.ok()?.1,
        };
        Some(crc32fast::hash(&batch))
    }

    fn push(&self, entries: Vec<(Head, Bytes)>, on_synced: impl FnOnce() + Send + 'static) {
        let mut state = self.shared.state.lock();
        for (head, batch) in &entries {
            let follows = state.index.push(head.clone(), Some(batch.clone()), None);
            assert!(follows, "Raft leaves no holes in its log");
        }
        drop(state);
        let records = entries.into_iter().map(|(head, batch)| (Record::Entry(head), batch));
        self.write(records.collect(), on_synced);
    }

    fn truncate(&self, from: u64) {
        self.shared.state.lock().index.truncate(from);
        self.write(vec![(Record::Truncate(from), Bytes::new())], || ());
    }

    fn purge_upto(&self, upto: Position) {
        self.shared.state.lock().index.purge(upto);
        self.write(vec![(Record::Purge(upto), Bytes::new())], || ());
    }

    fn write(&self, records: Vec<(Record, Bytes)>, on_synced: impl FnOnce() + Send + 'static) {
        // If the writer has failed it has raised the alarm, and this is never acknowledged.
        let _ =
            self.writes.send(Write { records, last: self.last(), on_synced: Box::new(on_synced) });
    }

    async fn write_and_wait(&self, records: Vec<(Record, Bytes)>) -> io::Result<()> {
        let (done, synced) = oneshot::channel();
        self.write(records, move || done.send(()).unwrap_or_default());
        synced.await.map_err(|_| stopping())
    }
}

/// An entry with its batch, read and checked if it is not cached.
fn load(slot: Slot) -> io::Result<(Head, Bytes)> {
    if let Some(batch) = slot.batch {
        return Ok((slot.head, batch));
    }
    let place = slot.place.expect("a batch is evicted only once it is on disk");
    let mut bytes = vec![0; place.length];
    let read = place.segment.file.read_at(&mut bytes, place.offset);
    read.map_err(|error| unreadable(&place.segment.name(), &error))?;
    let body = record::body(&bytes, place.segment.salt);
    let expected = borsh::to_vec(&Record::Entry(slot.head.clone()))?;
    if !body.is_some_and(|body| body.starts_with(&expected)) {
        return Err(invalid(format!("byte {} of {}", place.offset, place.segment.name())));
    }
    Ok((slot.head, Bytes::from(bytes).slice(record::PREFIX_BYTES + expected.len()..)))
}
