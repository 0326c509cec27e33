//! A finished block on disk, so that a restart need not read all history.
//!
//! ```text
//! file   = record(sequence) record(chunk)* record()
//! record = length: u32, bytes, hash        the hash covers the head and every record so far
//! ```
//!
//! The chain has all of it too. So a checkpoint that is damaged, or is another ledger's, is ignored.

use std::{io, sync::Arc, time::Duration};

use meterline_host::{Disk, File};
use meterline_ledger::server::Copies;
use meterline_protocol::{Hash, Height, encode};
use meterline_solana_layout::Head;
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use crate::{
    replay::{Finished, constants},
    restore::Restored,
};

pub const WHOLE: &str = "checkpoint";
/// A ledger that lacks its history has a file of its own, whose first record also says what it lacks.
pub const RESTORED: &str = "restored";
const DRAFT: &str = "checkpoint.new";
const LEAST_PAUSE: Duration = Duration::from_secs(10);
/// The pause after a checkpoint is this many times as long as writing it took.
const REST: u32 = 50;

struct Records {
    file: Arc<dyn File>,
    offset: u64,
    hash: Hash,
}

impl Records {
    fn new(file: Arc<dyn File>, head: &Head) -> Self {
        Self { file, offset: 0, hash: Hash::of(&[b"MLmirror1", &encode(&constants(head))]) }
    }

    fn write(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.hash = Hash::of(&[&self.hash.0, bytes]);
        let record = encode(&(bytes, self.hash));
        self.file.write_at(&record, self.offset)?;
        self.offset += record.len() as u64;
        Ok(())
    }

    fn read(&mut self) -> io::Result<Vec<u8>> {
        let length: u32 = borsh::from_slice(&self.take(4)?)?;
        let bytes = self.take(length.into())?;
        self.hash = Hash::of(&[&self.hash.0, &bytes]);
        if self.take(32)? != self.hash.0 {
            return Err(io::Error::other("it is damaged, or is another ledger's"));
        }
        Ok(bytes)
    }

    fn take(&mut self, count: u64) -> io::Result<Vec<u8>> {
        if self.offset + count > self.file.size()? {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let mut bytes = vec![0; count as usize];
        self.file.read_at(&mut bytes, self.offset)?;
        self.offset += count;
        Ok(bytes)
    }
}

pub fn load(disk: &dyn Disk, name: &str, head: &Head) -> Option<Finished> {
    let load = || -> io::Result<_> {
        let mut records = Records::new(disk.open_to_read(name)?, head);
        let (first, mut chain) = (records.read()?, Copies::default());
        let (sequence, restored) = match name {
            RESTORED => borsh::from_slice(&first)?,
            _ => (borsh::from_slice(&first)?, Restored::default()),
        };
        while let chunk @ [_, ..] = &records.read()?[..] {
            chain.load(chunk)?;
        }
        Ok(Finished { chain, sequence, restored })
    };
    let warn = |error: &io::Error| {
        if error.kind() != io::ErrorKind::NotFound {
            tracing::warn!(%error, "cannot use the checkpoint, so reading all history");
        }
    };
    load().inspect_err(warn).ok()
}

/// Saves the newest block now and then, until the sender is dropped. It blocks its thread.
pub async fn keep(disk: Arc<dyn Disk>, head: Head, mut newest: watch::Receiver<Finished>) {
    let mut pause = LEAST_PAUSE;
    while timeout(pause, async { while newest.changed().await.is_ok() {} }).await.is_err() {
        let (began, finished) = (Instant::now(), newest.borrow().clone());
        if let Err(error) = save(&*disk, &head, finished).await {
            tracing::warn!(%error, "cannot write a checkpoint, so a restart will take longer");
        }
        pause = LEAST_PAUSE.max(REST * began.elapsed());
    }
}

async fn save(disk: &dyn Disk, head: &Head, finished: Finished) -> io::Result<()> {
    let mut records = Records::new(disk.create(DRAFT)?, head);
    let (name, first) = match finished.restored.since {
        Height(0) => (WHOLE, encode(&finished.sequence)),
        _ => (RESTORED, encode(&(finished.sequence, &finished.restored))),
    };
    records.write(&first)?;
    finished.chain.save().try_for_each(|chunk| records.write(&chunk))?;
    records.write(&[])?;
    records.file.sync().await?;
    disk.rename(DRAFT, name)?;
    disk.sync().await
}
