//! The watermark: how far this machine has seen the replica's log reach.
//!
//! The witness can prove that a disk is current. The watermark can prove that it is old, and such a
//! disk counts as one that has lost data. It is the witness's record while the machine has one.
//! A copy on the machine's own disk outlasts a reboot. That copy may lag, so it lets no replica skip
//! the barrier. But a disk for which the machine has no watermark needs an `adoption`.
//!
//! The watermark never falls, since a log that is repaired begins a new `log::generation`.

use std::{io, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{File, Host, Priority};
use tokio::{sync::Mutex, time::sleep};

use crate::{
    Config, ReplicaId,
    log::{Log, generation::Extent, witness},
    net::Report,
    record,
    threads::{Helper, Threads},
};

const COPY_EVERY: Duration = Duration::from_secs(1);

/// What the lasting file holds. Missing fields read as zeros.
#[derive(BorshSerialize, BorshDeserialize)]
struct Stored {
    end: Extent,
    /// See [`Copier::leave_record`].
    witness_record: Vec<u8>,
    /// See [`Copier::announce`].
    next_generation: Option<u64>,
}

impl Stored {
    fn of(end: Extent) -> Self {
        Self { end, witness_record: Vec::new(), next_generation: None }
    }
}

/// A replica's two files outside its folder. A machine may offer neither.
#[derive(Clone)]
pub struct Watermark {
    pub memory: Option<Arc<dyn File>>,
    lasting: Option<Arc<dyn File>>,
    /// An earlier release wrote it, which did not raise the generation at a move.
    pub is_inherited: bool,
    /// The copy as this start found it.
    first_copy: Option<Extent>,
    /// The generation that the last run was giving the folder when it ended.
    pub announced: Option<u64>,
    /// How the last write of the copy ended. Writers take turns by this lock.
    copied: Arc<Mutex<Option<Result<Extent, io::ErrorKind>>>>,
}

impl Watermark {
    /// The files are named after the replica's key and group, and not its folder or address. If an
    /// operator changes those and later changes them back, an old disk must not find a record that
    /// matches it.
    pub fn open(host: &Host, config: &Config) -> Self {
        let key = config.own_endpoint().key;
        let name_by = |text: &str| format!("{key}-{:08x}", crc32fast::hash(text.as_bytes()));
        let name = name_by(&config.group);
        // Releases up to 0.2.0 named them after the address.
        let renamed = host.disk.rename_machine_files(&name_by(&config.listen), &name);
        if let Err(error) = &renamed {
            tracing::warn!(%error, "cannot take over the records of an earlier release");
        }
        let memory = host.disk.memory_file(&name).inspect_err(|error| {
            tracing::warn!(%error, "cannot keep a record in memory: every start will wait for peers");
        });
        let lasting = host.disk.lasting_file(&name).inspect_err(warn_of_no_copy);
        let found: Option<Stored> = lasting.as_deref().ok().and_then(record::read_file);
        Self {
            first_copy: found.as_ref().map(|it| it.end),
            announced: found.and_then(|it| it.next_generation),
            memory: memory.ok(),
            lasting: lasting.ok(),
            copied: Arc::default(),
            is_inherited: matches!(renamed, Ok(true)),
        }
    }

    /// Call it at a start. That may erase the witness's record, so the copy is brought up to date.
    pub async fn recall(&self) -> Option<Extent> {
        let recorded = self.memory.as_deref().and_then(witness::extent);
        let copied = self.read_copy();
        // A later run may have had a memory of its own, as a container has.
        let recorded = recorded.filter(|it| copied.is_none_or(|copied| !it.is_before(copied)));
        self.copy(|| recorded).await;
        recorded.or(copied)
    }

    fn read_copy(&self) -> Option<Extent> {
        record::read_file(self.lasting.as_deref()?)
    }

    /// Whether the run that left a folder of this generation may have kept its copy elsewhere, as in
    /// another `/var/tmp`. That copy will fall behind, and must not vouch for later backups.
    pub fn may_have_another_copy(&self, generation: u64) -> bool {
        self.first_copy.is_none_or(|it| it.generation < generation)
    }

    /// After a reboot, puts back the record that [`Copier::leave_record`] left, if it left one.
    pub fn restore_record(&self) {
        let (Some(memory), Some(lasting)) = (&self.memory, &self.lasting) else { return };
        if let Some(Stored { witness_record: left, .. }) = record::read_file(&**lasting)
            && !left.is_empty()
            && witness::extent(&**memory).is_none()
            && let Err(error) = memory.write_at(&left, 0)
        {
            tracing::warn!(%error, "cannot write to memory: this start will wait for peers");
        }
    }

    /// Makes the copy say, durably, that the log reaches `end`.
    pub async fn copy(&self, end: impl FnOnce() -> Option<Extent>) {
        let mut copied = self.copied.lock().await;
        let Some((file, end)) = self.lasting.as_deref().zip(end()) else { return };
        if *copied == Some(Ok(end)) {
            return;
        }
        let written = write(file, Stored::of(end)).await;
        if let Err(error) = &written {
            // A copy that fell ever further behind would let ever older disks pass.
            let erased = file.resize(0);
            if !matches!(*copied, Some(Err(_))) {
                warn_of_no_copy(error);
                if let Err(error) = erased {
                    tracing::error!(%error, "the record in /var/tmp is outdated: remove it");
                }
            }
        }
        *copied = Some(written.map(|()| end).map_err(|error| error.kind()));
    }
}

/// Keeps the copy up to date. It has its own thread, so that trouble with the machine's own disk
/// holds up no replica that is past the barrier.
pub struct Copier {
    pub watermark: Watermark,
    log: Log,
    thread: Helper,
}

impl Copier {
    pub fn start(watermark: Watermark, threads: &Threads, log: Log) -> Self {
        let thread = threads.helper("watermark", Priority::Normal);
        let this = Self { watermark: watermark.clone(), log: log.clone(), thread };
        this.thread.spawn(async move {
            loop {
                sleep(COPY_EVERY).await;
                watermark.copy(|| log.witness().extent()).await;
            }
        });
        this
    }

    /// Call it before the folder gets this generation. A crash right after that would otherwise leave a
    /// disk that seems to have run elsewhere.
    pub async fn announce(&self, generation: u64) -> io::Result<()> {
        let watermark = self.watermark.clone();
        let announce = async move {
            let _turn = watermark.copied.lock().await;
            if let Some((file, end)) = watermark.lasting.as_deref().zip(watermark.read_copy()) {
                // The next copy meets the same fault, and deals with it.
                let _ =
                    write(file, Stored { next_generation: Some(generation), ..Stored::of(end) })
                        .await;
            }
            Ok(())
        };
        self.thread.run(announce).await
    }

    /// Resolves once a write of the copy has failed.
    pub async fn failed(&self) {
        while !matches!(*self.watermark.copied.lock().await, Some(Err(_))) {
            sleep(COPY_EVERY).await;
        }
    }

    /// Copies at once. The log must hold all that this replica has ever acknowledged.
    pub async fn copy_now(&self) -> io::Result<()> {
        let (watermark, log) = (self.watermark.clone(), self.log.clone());
        let copy = async move {
            watermark.copy(|| log.witness().synced_extent()).await;
            Ok(())
        };
        self.thread.run(copy).await
    }

    /// Lets the next start resume with these `peers` even after a reboot, and with no others (see
    /// `incarnation`). Call it at a stop, once nothing more can be acknowledged.
    pub async fn leave_record(&self, peers: Vec<(ReplicaId, Report)>) -> io::Result<()> {
        let (watermark, log) = (self.watermark.clone(), self.log.clone());
        let leave = async move {
            let copied = watermark.copied.lock().await;
            let (Some(file), Some(Ok(end))) = (&watermark.lasting, *copied) else { return Ok(()) };
            let witness_record = log.witness().require_renewal_at(&peers)?;
            write(&**file, Stored { witness_record, ..Stored::of(end) }).await
        };
        self.thread.run(leave).await
    }
}

async fn write(file: &dyn File, stored: Stored) -> io::Result<()> {
    let mut bytes = Vec::new();
    record::put(&mut bytes, 0, &stored, &[]);
    file.write_at(&bytes, 0)?;
    file.sync().await
}

fn warn_of_no_copy(error: &io::Error) {
    tracing::warn!(
        %error,
        "cannot keep a record in /var/tmp: after a reboot, this machine will not vouch for its disk"
    );
}
