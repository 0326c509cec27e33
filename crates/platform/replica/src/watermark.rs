//! The watermark: how far this machine has seen the replica's log reach.
//!
//! The witness can prove that a disk is current. The watermark can prove that it is old, and such a
//! disk counts as one that has lost data. It is the witness's record while the machine has one.
//! A copy on the machine's own disk outlasts a reboot. That copy may lag, so it vouches for nothing.
//!
//! The watermark never falls, since a log that is repaired begins a new `log::generation`.

use std::{io, sync::Arc, time::Duration};

use meterline_host::{File, Host, Priority};
use tokio::time::sleep;

use crate::{
    Config,
    log::{Log, generation::Extent, witness},
    record,
    threads::Threads,
};

const COPY_EVERY: Duration = Duration::from_secs(1);

/// A replica's two files outside its folder. A machine may offer neither.
#[derive(Clone)]
pub struct Watermark {
    pub memory: Option<Arc<dyn File>>,
    lasting: Option<Arc<dyn File>>,
}

impl Watermark {
    /// The files are named after the replica's key and not its folder. If an operator moves the
    /// replica to a new folder and later back, the old folder must not find a record that matches it.
    ///
    /// The name also depends on the address, since two clusters on one machine can have the same keys.
    pub fn open(host: &Host, config: &Config) -> Self {
        let key = config.own_endpoint().key;
        let name = format!("{key}-{:08x}", crc32fast::hash(config.listen.as_bytes()));
        let memory = host.disk.memory_file(&name).inspect_err(|error| {
            tracing::warn!(%error, "cannot keep a record in memory: every start will wait for peers");
        });
        let lasting = host.disk.lasting_file(&name).inspect_err(|error| {
            tracing::info!(%error, "after a reboot, this machine will not notice an old disk");
        });
        Self { memory: memory.ok(), lasting: lasting.ok() }
    }

    /// Call it at a start. That may erase the witness's record, so the copy is brought up to date.
    pub fn recall(&self) -> Option<Extent> {
        self.update_copy().or_else(|| record::read_file(self.lasting.as_deref()?))
    }

    /// Returns the witness's record, if there is one.
    pub fn update_copy(&self) -> Option<Extent> {
        let recorded = self.memory.as_deref().and_then(witness::extent);
        if let Some((file, end)) = self.lasting.as_deref().zip(recorded) {
            let _ = write(file, end);
        }
        recorded
    }

    /// For a group that is founded again with the same keys.
    pub async fn erase(&self) -> io::Result<()> {
        self.memory.iter().try_for_each(|file| file.resize(0))?;
        match &self.lasting {
            Some(file) if file.size()? > 0 => {
                file.resize(0)?;
                file.sync().await
            }
            _ => Ok(()),
        }
    }

    /// Keeps the copy up to date. It syncs nothing, since any earlier value is true too.
    /// It has its own thread, so that trouble with the machine's own disk holds nothing else up.
    pub fn keep_copying(&self, threads: &Threads, log: Log) {
        let Some(file) = self.lasting.clone() else { return };
        threads.spawn("watermark", Priority::Background, async move {
            let mut copied = None;
            loop {
                sleep(COPY_EVERY).await;
                let end = log.witness().extent();
                let Some(end) = end.filter(|end| Some(*end) != copied) else { continue };
                copied = write(&*file, end).is_ok().then_some(end);
            }
        });
    }
}

fn write(file: &dyn File, end: Extent) -> io::Result<()> {
    let mut bytes = Vec::new();
    record::put(&mut bytes, 0, &end, &[]);
    file.write_at(&bytes, 0)
}
