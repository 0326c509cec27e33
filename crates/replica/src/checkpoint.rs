//! Checkpoint files: a header, the machine's chunks and an end, each a checksummed record.
//!
//! One is written under a temporary name, slowly and with frequent syncs so that the log's own
//! syncs never queue behind much of it, and then renamed over the last.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use meterline_host::{Disk, File, Host};
use openraft::{Snapshot, SnapshotMeta, StoredMembership, alias};
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep, sleep_until},
};

use crate::{
    MAX_CHUNK_BYTES, ReplicaId,
    error::{invalid, unreadable},
    lanes::Sessions,
    log::DiskThreads,
    raft::{self, Position, Types},
    record,
    threads::Helper,
};

pub const NAME: &str = "checkpoint";
pub const UNFINISHED_PREFIX: &str = "unfinished-";
/// Chunks that may wait between whoever makes them and the disk.
pub const CHUNKS_AHEAD: usize = 4;
const SYNC_BYTES: usize = 2 << 20;
/// An old checkpoint is given back to the file system in steps of this size.
const SHRINK_BYTES: u64 = 32 << 20;
const SHRINK_PAUSE: Duration = Duration::from_millis(20);

/// All replicated state other than the machine's.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Header {
    pub last: Option<Position>,
    pub members: Vec<ReplicaId>,
    pub members_since: Option<Position>,
    pub sessions: Sessions,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Part {
    Header(Header),
    /// Followed, within the record, by its bytes.
    Chunk,
    End,
}

/// Chunks in order, then `None`. A channel that closes before that was abandoned.
pub type Chunks = mpsc::Receiver<Option<Bytes>>;

/// A whole, synced checkpoint. It stays readable after a newer one has taken its name.
pub struct Checkpoint {
    pub header: Header,
    pub bytes: u64,
    file: Arc<dyn File>,
    nameless: AtomicBool,
    chores: Helper,
}

impl Checkpoint {
    /// The checkpoint on disk, if any, with every byte checked.
    pub fn find(disk: &dyn Disk, chores: Helper) -> io::Result<Option<Self>> {
        if !disk.list()?.iter().any(|name| name == NAME) {
            return Ok(None);
        }
        let file = disk.open(NAME)?;
        let mut reader = Reader { file: file.clone(), offset: 0 };
        let (Part::Header(header), _) = reader.part()? else { return Err(reader.damaged()) };
        while reader.chunk()?.is_some() {}
        Ok(Some(Self { header, bytes: reader.offset, file, nameless: false.into(), chores }))
    }

    /// Keep the checkpoint for as long as its reader.
    pub fn reader(&self) -> Reader {
        Reader { file: self.file.clone(), offset: 0 }
    }

    pub fn snapshot(self: &Arc<Self>) -> alias::SnapshotOf<Types, Arc<Self>> {
        let Header { last, members, members_since, .. } = &self.header;
        let last_membership =
            StoredMembership::new(members_since.map(Into::into), raft::membership(members));
        let meta = SnapshotMeta { last_log_id: last.map(Into::into), last_membership };
        Snapshot { meta, snapshot: self.clone() }
    }
}

impl Drop for Checkpoint {
    fn drop(&mut self) {
        if *self.nameless.get_mut() {
            self.chores.spawn(shrink(self.file.clone(), self.bytes));
        }
    }
}

/// Freeing gigabytes at once would stall every sync on the same file system.
async fn shrink(file: Arc<dyn File>, mut bytes: u64) {
    while bytes > SHRINK_BYTES && file.resize(bytes - SHRINK_BYTES).is_ok() {
        bytes -= SHRINK_BYTES;
        sleep(SHRINK_PAUSE).await;
    }
}

#[derive(Clone)]
pub struct Reader {
    file: Arc<dyn File>,
    offset: u64,
}

impl Reader {
    /// Blocks on the disk. `None` is the end.
    pub fn chunk(&mut self) -> io::Result<Option<Bytes>> {
        loop {
            match self.part()? {
                (Part::Header(_), _) => {}
                (Part::Chunk, chunk) => return Ok(Some(chunk)),
                (Part::End, _) => return Ok(None),
            }
        }
    }

    fn part(&mut self) -> io::Result<(Part, Bytes)> {
        let length = record::length(&self.read(record::PREFIX_BYTES)?);
        let length = length.filter(|length| *length <= 2 * MAX_CHUNK_BYTES);
        let bytes = Bytes::from(self.read(length.ok_or_else(|| self.damaged())?)?);
        let body = record::body(&bytes, self.offset).ok_or_else(|| self.damaged())?;
        let mut body = bytes.slice_ref(body);
        self.offset += bytes.len() as u64;
        Ok((raft::take(&mut body)?, body))
    }

    fn read(&self, length: usize) -> io::Result<Vec<u8>> {
        if self.offset + length as u64 > self.file.size()? {
            return Err(self.damaged());
        }
        let mut bytes = vec![0; length];
        self.file.read_at(&mut bytes, self.offset).map_err(|error| unreadable(NAME, &error))?;
        Ok(bytes)
    }

    fn damaged(&self) -> io::Error {
        invalid(format!("the checkpoint breaks off at byte {}", self.offset))
    }
}

/// This replica's checkpoints.
pub struct Checkpoints {
    host: Host,
    disk: DiskThreads,
    bytes_per_s: u64,
    /// What a restart would find. It may be ahead of what Raft has accepted.
    named: tokio::sync::Mutex<Option<Arc<Checkpoint>>>,
    /// The newest that Raft knows of.
    current: Mutex<Option<Arc<Checkpoint>>>,
    pub is_building: AtomicBool,
}

impl Checkpoints {
    pub fn new(host: Host, disk: DiskThreads, bytes_per_s: u64, found: Option<Checkpoint>) -> Self {
        let found = found.map(Arc::new);
        let (named, current) = (found.clone().into(), found.into());
        Self { host, disk, bytes_per_s, named, current, is_building: false.into() }
    }

    pub fn current(&self) -> Option<Arc<Checkpoint>> {
        self.current.lock().clone()
    }

    pub fn adopt(&self, checkpoint: &Arc<Checkpoint>) {
        let mut current = self.current.lock();
        if current.as_ref().is_none_or(|current| current.header.last <= checkpoint.header.last) {
            *current = Some(checkpoint.clone());
        }
    }

    /// Makes a checkpoint durable. `None` if it was abandoned.
    pub async fn save(
        self: &Arc<Self>,
        header: Header,
        chunks: Chunks,
    ) -> io::Result<Option<Arc<Checkpoint>>> {
        let this = self.clone();
        let save = async move {
            let name = format!("{UNFINISHED_PREFIX}{:016x}", this.host.system.random());
            let file = this.host.disk.create(&name)?;
            let written = this.fill(&*file, &header, chunks).await;
            let (bytes, chores) = (file.size()?, this.disk.chores.clone());
            let checkpoint =
                Arc::new(Checkpoint { header, bytes, file, nameless: true.into(), chores });
            if !matches!(written, Ok(true)) || !this.name(&name, &checkpoint).await? {
                this.host.disk.remove(&name)?;
            }
            Ok(written?.then_some(checkpoint))
        };
        self.disk.alarm.check(self.disk.chores.run(save).await)
    }

    /// Returns whether the end came.
    async fn fill(&self, file: &dyn File, header: &Header, mut chunks: Chunks) -> io::Result<bool> {
        let (mut offset, mut synced, mut since) = (0, 0, Instant::now());
        let mut buffer = Vec::new();
        let mut write = |part: &Part, tail: &[u8]| {
            buffer.clear();
            record::put(&mut buffer, offset, part, tail);
            file.write_at(&buffer, offset)?;
            offset += buffer.len() as u64;
            io::Result::Ok(offset)
        };
        write(&Part::Header(header.clone()), &[])?;
        while let Some(chunk) = chunks.recv().await {
            let Some(chunk) = chunk else {
                write(&Part::End, &[])?;
                return file.sync().await.map(|()| true);
            };
            let unsynced = write(&Part::Chunk, &chunk)? - synced;
            if unsynced >= self.host.system.threshold(SYNC_BYTES) as u64 {
                meterline_host::note_rare("paced-checkpoint");
                file.sync().await?;
                // So that the same few pages serve again. On a virtual machine, gigabytes of fresh
                // ones cost half a core, and slow every other thread.
                file.uncache();
                let allowed = Duration::from_secs_f64(unsynced as f64 / self.bytes_per_s as f64);
                sleep_until(since + allowed).await;
                (synced, since) = (synced + unsynced, Instant::now());
            }
        }
        Ok(false)
    }

    /// Makes this the checkpoint that a restart finds, unless that is already a newer one.
    async fn name(&self, unfinished: &str, checkpoint: &Arc<Checkpoint>) -> io::Result<bool> {
        let mut named = self.named.lock().await;
        if named.as_ref().is_some_and(|named| named.header.last > checkpoint.header.last) {
            return Ok(false);
        }
        checkpoint.nameless.store(false, Ordering::Relaxed);
        self.host.disk.rename(unfinished, NAME)?;
        self.host.disk.sync().await?;
        if let Some(old) = named.replace(checkpoint.clone()) {
            old.nameless.store(true, Ordering::Relaxed);
        }
        Ok(true)
    }
}
