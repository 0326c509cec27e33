//! Providers' [marks](meterline_protocol::mark), and a file by which they outlast a restart.
//!
//! No query waits for the file, and no trouble with it stops the replica. It needs no checksums, since
//! providers check each mark's signature.

use std::{collections::BTreeSet, io, time::Duration};

use meterline_host::{Disk, Priority};
use meterline_protocol::{
    ProviderId, encode,
    mark::{Marks, SignedMark},
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::sleep};

use crate::Hub;

const NAME: &str = "provider-marks";
const UNFINISHED: &str = "provider-marks-new";
const RECORD_BYTES: usize = 156;
/// The file is written anew once it has grown by its first size and this much.
const GROWTH_BYTES: u64 = 1 << 20;
const PAUSE: Duration = Duration::from_secs(1);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct SavedMarks {
    pub all: Mutex<Marks>,
    /// All providers that have marks, and those of them whose newest are not in the file.
    providers: Mutex<[BTreeSet<ProviderId>; 2]>,
    news: Notify,
}

impl SavedMarks {
    pub fn load(disk: &dyn Disk) -> Self {
        let this = Self::default();
        let read = || {
            let file = disk.open_to_read(NAME)?;
            let mut bytes = vec![0; file.size()? as usize];
            file.read_at(&mut bytes, 0).map(|()| bytes)
        };
        let bytes = read().unwrap_or_else(|error| {
            if error.kind() != io::ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read the providers' marks");
            }
            Vec::new()
        });
        for (provider, mark) in bytes.chunks_exact(RECORD_BYTES).flat_map(borsh::from_slice) {
            this.all.lock().keep(provider, mark);
            this.providers.lock()[0].insert(provider);
        }
        this
    }

    fn records(&self, providers: BTreeSet<ProviderId>) -> Vec<u8> {
        let of = |id| self.all.lock().of(id).into_iter().flat_map(move |mark| encode(&(id, mark)));
        providers.into_iter().flat_map(of).collect()
    }

    async fn keep_writing(&self, disk: &dyn Disk) {
        loop {
            if let Err(error) = self.fill_one_file(disk).await {
                tracing::warn!(%error, "cannot save the providers' marks");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        }
    }

    async fn fill_one_file(&self, disk: &dyn Disk) -> io::Result<()> {
        let all = self.providers.lock()[0].clone();
        let (file, bytes) = (disk.create(UNFINISHED)?, self.records(all));
        file.write_at(&bytes, 0)?;
        file.sync().await?;
        disk.rename(UNFINISHED, NAME)?;
        let (mut end, limit) = (bytes.len() as u64, 2 * bytes.len() as u64 + GROWTH_BYTES);
        while end < limit {
            self.news.notified().await;
            let unsaved = std::mem::take(&mut self.providers.lock()[1]);
            let bytes = self.records(unsaved);
            // It is not synced, since that would compete with the log.
            file.write_at(&bytes, end)?;
            end += bytes.len() as u64;
            sleep(PAUSE).await;
        }
        Ok(())
    }
}

impl Hub {
    /// As [`Marks::keep`].
    pub fn keep_mark(&self, provider: ProviderId, mark: SignedMark) -> Option<SignedMark> {
        let higher = self.marks.all.lock().keep(provider, mark);
        self.marks.providers.lock().iter_mut().for_each(|set| _ = set.insert(provider));
        self.marks.news.notify_one();
        higher
    }

    /// A hub whose providers leave no marks has no such file.
    pub fn start_saving_marks(&self) {
        let (marks, disk) = (self.marks.clone(), self.host.disk.clone());
        self.spawn("marks", Priority::Background, async move {
            marks.news.notified().await;
            marks.keep_writing(&*disk).await;
        });
    }
}
