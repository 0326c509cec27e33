//! The log's thread: writes all that is waiting, syncs once, and only then says so.
//!
//! Any failure ends it. After a failed sync nothing is known about the file, so it is not retried.

use std::{collections::VecDeque, io, sync::Arc, time::Duration};

use bytes::Bytes;
use meterline_host::Disk;
use tokio::{
    sync::mpsc,
    time::{Instant, timeout},
};

use super::{
    DiskThreads, Shared,
    index::Place,
    segment::{self, Purged, Record, Segment},
    witness::LogEnd,
};
use crate::{
    raft::{Ballot, Position, next_index},
    record,
};

/// Writes are padded to whole blocks, so that the kernel never has to read one to change it.
const BLOCK_BYTES: u64 = 4096;
/// No more writes join a group of this size.
pub const GROUP_BYTES: usize = 16 << 20;
/// After this long with nothing to write, the last mark gets a sync of its own.
const IDLE: Duration = Duration::from_secs(1);

pub struct Write {
    pub records: Vec<(Record, Bytes)>,
    /// The end of the log once these are in it.
    pub last: Option<Position>,
    pub on_synced: Box<dyn FnOnce() + Send>,
}

/// A segment, and the index above every entry in it.
pub struct Filled {
    pub segment: Arc<Segment>,
    pub below: u64,
}

/// A segment, and the length of its records with their [`Record::End`].
pub struct Ended {
    pub segment: Arc<Segment>,
    pub bytes: u64,
}

pub struct Writer {
    pub shared: Arc<Shared>,
    pub disk: Arc<dyn Disk>,
    pub segment_bytes: u64,
    pub cache_bytes: u64,
    pub group_bytes: usize,
    pub ready: mpsc::Receiver<Segment>,
    pub retire: mpsc::UnboundedSender<Purged>,
    pub threads: DiskThreads,
    pub full: VecDeque<Filled>,
    /// The segment before the current one, until it says that the current one is in use.
    pub previous: Option<Ended>,
    pub current: Filled,
    /// Where `buffer` goes in the current segment.
    pub offset: u64,
    pub buffer: Vec<u8>,
    /// As of the records written so far. Each segment repeats them, so that older ones can go.
    pub vote: Option<Ballot>,
    pub purged: Option<Position>,
    pub next_index: u64,
}

impl Writer {
    pub async fn run(mut self, queue: &mut mpsc::UnboundedReceiver<Write>) -> io::Result<()> {
        self.begin_segment();
        let mut next = queue.recv().await;
        while let Some(first) = next {
            self.commit(first, queue).await?;
            if queue.is_empty() && !self.buffer.is_empty() {
                self.write_buffer()?;
            }
            next = match timeout(IDLE, queue.recv()).await {
                Ok(write) => write,
                Err(_) => {
                    self.sync_mark().await?;
                    queue.recv().await
                }
            };
        }
        Ok(())
    }

    async fn commit(
        &mut self,
        first: Write,
        queue: &mut mpsc::UnboundedReceiver<Write>,
    ) -> io::Result<()> {
        let (mut places, mut waiting, mut last) = (Vec::new(), Vec::new(), None);
        let mut next = Some(first);
        while let Some(write) = next {
            places.extend(write.records.iter().filter_map(|(head, tail)| self.add(head, tail)));
            waiting.push(write.on_synced);
            last = write.last;
            next = if self.buffer.len() < self.group_bytes { queue.try_recv().ok() } else { None };
        }
        let bytes = self.offset + self.buffer.len() as u64;
        let Segment { salt, number, .. } = *self.current.segment;
        let end = LogEnd { segment: salt, number, bytes };
        // If the next segment is not ready, this one grows on: commits never wait for it.
        let damaged_segment = self.shared.state.lock().damaged_segment;
        let is_done =
            bytes >= self.segment_bytes || Some(self.current.segment.number) <= damaged_segment;
        let mut successor = if is_done { self.ready.try_recv().ok() } else { None };
        if let Some(segment) = &mut successor {
            segment.create_if_missing(&*self.disk).await?;
            self.add(&Record::End, &[]);
        }

        self.shared.state.lock().meter.begin(Instant::now());
        self.write_buffer()?;
        self.current.segment.file.sync().await?;
        // The witness must cover a write before anyone is told that it is synced.
        let next_segment = successor.as_ref().map(|segment| segment.salt);
        self.shared.witness.lock().update(|witness| witness.synced(end, next_segment))?;
        let syncs_marks = self.shared.state.lock().syncs_marks;
        if !syncs_marks {
            waiting.drain(..).for_each(|on_synced| on_synced());
        }

        let synced_end = match &successor {
            Some(next) => (next.number, 0),
            None => (self.current.segment.number, bytes),
        };
        self.publish(places, last, synced_end);
        self.mark_previous(syncs_marks).await?;
        while let Some(old) = self.full.pop_front_if(|old| old.below <= next_index(self.purged)) {
            self.shared.state.lock().oldest_segment = old.segment.number + 1;
            let is_reusable = Some(old.segment.number) > damaged_segment;
            let _ = self.retire.send(Purged { segment: old.segment, is_reusable });
        }
        if let Some(segment) = successor {
            let fresh = Filled { segment: Arc::new(segment), below: 0 };
            self.previous =
                Some(Ended { segment: self.current.segment.clone(), bytes: self.offset });
            self.full.push_back(std::mem::replace(&mut self.current, fresh));
            self.offset = 0;
        }
        self.mark();
        if syncs_marks {
            self.write_buffer()?;
            self.sync_mark().await?;
            waiting.into_iter().for_each(|on_synced| on_synced());
        }
        Ok(())
    }

    /// Call it once the current segment has been synced. Like any mark, it is waited for only where
    /// no peer could make up for it.
    async fn mark_previous(&mut self, must_wait: bool) -> io::Result<()> {
        let Some(Ended { segment, bytes }) = self.previous.take() else { return Ok(()) };
        segment.file.write_at(&segment::mark(segment.salt), bytes)?;
        if must_wait {
            return segment.file.sync().await;
        }
        let alarm = self.threads.alarm.clone();
        self.threads.chores.spawn(async move { drop(alarm.check(segment.file.sync().await)) });
        Ok(())
    }

    /// It is timed too, since it is the only sign of a disk that hangs while idle.
    async fn sync_mark(&self) -> io::Result<()> {
        let began = Instant::now();
        self.shared.state.lock().meter.begin(began);
        self.current.segment.file.sync().await?;
        self.shared.state.lock().meter.end(Instant::now());
        Ok(())
    }

    fn publish(
        &self,
        places: Vec<(Position, Place)>,
        last: Option<Position>,
        synced_end: (u64, u64),
    ) {
        let mut state = self.shared.state.lock();
        state.synced_end = synced_end;
        state.meter.end(Instant::now());
        places.into_iter().for_each(|(position, place)| state.index.written(position, place));
        state.index.evict(self.cache_bytes);
        drop(state);
        self.shared.synced.send_replace(last);
    }

    /// Says that everything so far is synced.
    fn mark(&mut self) {
        self.buffer.extend(segment::mark(self.current.segment.salt));
        if self.offset == 0 {
            self.begin_segment();
        }
    }

    fn begin_segment(&mut self) {
        // The truncation removes nothing. It shows how far the older segments reach.
        let reach = Some(Record::Truncate(self.next_index));
        let records = [self.vote.map(Record::Vote), self.purged.map(Record::Purge), reach];
        for record in records.iter().flatten() {
            self.add(record, &[]);
        }
    }

    /// Buffers a record. For an entry, returns where it will be.
    fn add(&mut self, record: &Record, batch: &[u8]) -> Option<(Position, Place)> {
        let start = self.buffer.len();
        record::put(&mut self.buffer, self.current.segment.salt, record, batch);
        match record {
            Record::Entry(head) => {
                self.next_index = head.position.index + 1;
                self.current.below = self.current.below.max(self.next_index);
                let (offset, length) = (self.offset + start as u64, self.buffer.len() - start);
                let segment = self.current.segment.clone();
                return Some((head.position, Place { segment, offset, length }));
            }
            Record::Vote(vote) => self.vote = Some(*vote),
            Record::Purge(upto) => self.purged = Some(*upto),
            Record::Truncate(from) => self.next_index = self.next_index.min(*from),
            Record::Synced(_) | Record::End => {}
        }
        None
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        let end = self.offset + self.buffer.len() as u64;
        let padded = end.next_multiple_of(BLOCK_BYTES);
        if padded > self.offset.next_multiple_of(BLOCK_BYTES) {
            self.buffer.resize((padded - self.offset) as usize, 0);
        }
        self.current.segment.file.write_at(&self.buffer, self.offset)?;
        self.buffer.clear();
        self.offset = end;
        Ok(())
    }
}
