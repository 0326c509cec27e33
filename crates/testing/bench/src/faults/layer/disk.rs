//! A real folder whose syncs can be slow or hang, and whose unsynced changes can be taken back.

use std::{
    collections::BTreeMap,
    io,
    path::Path,
    sync::{Arc, Weak},
    time::Duration,
};

use async_trait::async_trait;
use futures_util::FutureExt;
use meterline_host as host;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{
    Conditions, POLL,
    undo::{Journal, Shadow},
};

const SLOW_SYNC: Duration = Duration::from_millis(200);

pub struct Disk {
    inner: Arc<dyn host::Disk>,
    shadow: Shadow,
    /// Those of open files, by inode. Held while names change, so that none does during a sync.
    journals: Mutex<BTreeMap<u64, Weak<Mutex<Journal>>>>,
    conditions: watch::Receiver<Conditions>,
}

impl Disk {
    pub fn new(
        inner: Arc<dyn host::Disk>,
        data: &Path,
        conditions: watch::Receiver<Conditions>,
    ) -> io::Result<Self> {
        Ok(Self { inner, shadow: Shadow::open(data)?, journals: Mutex::default(), conditions })
    }

    fn track(
        &self,
        name: &str,
        open: impl FnOnce() -> io::Result<Arc<dyn host::File>>,
    ) -> io::Result<Arc<dyn host::File>> {
        let mut journals = self.journals.lock();
        let (inner, inode) = (open()?, self.shadow.link(name)?);
        journals.retain(|_, journal| journal.strong_count() > 0);
        let journal = match journals.get(&inode).and_then(Weak::upgrade) {
            Some(journal) => journal,
            None => Arc::new(Mutex::new(self.shadow.journal(inode)?)),
        };
        journals.insert(inode, Arc::downgrade(&journal));
        Ok(Arc::new(File { inner, journal, conditions: self.conditions.clone() }))
    }
}

/// A slow or hung disk blocks the thread that syncs, as a real one would.
fn dawdle(conditions: &watch::Receiver<Conditions>) {
    while conditions.borrow().hung_disk {
        std::thread::sleep(POLL);
    }
    if conditions.borrow().slow_disk {
        std::thread::sleep(SLOW_SYNC);
    }
}

fn blocking(sync: impl Future<Output = io::Result<()>>) -> io::Result<()> {
    sync.now_or_never().expect("a real disk blocks rather than waits")
}

#[async_trait]
impl host::Disk for Disk {
    fn list(&self) -> io::Result<Vec<String>> {
        self.inner.list()
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn host::File>> {
        self.track(name, || {
            // Emptying a file of that name in place would also empty the link that keeps it.
            match self.inner.remove(name) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
                _ => self.inner.create(name),
            }
        })
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn host::File>> {
        self.track(name, || self.inner.open(name))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        let _names = self.journals.lock();
        self.inner.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        let _names = self.journals.lock();
        self.inner.remove(name)
    }

    async fn sync(&self) -> io::Result<()> {
        dawdle(&self.conditions);
        let _names = self.journals.lock();
        blocking(self.inner.sync())?;
        self.shadow.folder_synced()
    }

    fn memory_file(&self, name: &str) -> io::Result<Arc<dyn host::File>> {
        self.inner.memory_file(name)
    }

    fn lasting_file(&self, name: &str) -> io::Result<Arc<dyn host::File>> {
        self.inner.lasting_file(name)
    }

    fn rename_machine_files(&self, from: &str, to: &str) -> io::Result<bool> {
        self.inner.rename_machine_files(from, to)
    }
}

struct File {
    inner: Arc<dyn host::File>,
    journal: Arc<Mutex<Journal>>,
    conditions: watch::Receiver<Conditions>,
}

#[async_trait]
impl host::File for File {
    fn size(&self) -> io::Result<u64> {
        self.inner.size()
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        let mut journal = self.journal.lock();
        journal.note(&*self.inner, size, u64::MAX)?;
        self.inner.resize(size)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.inner.read_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        let mut journal = self.journal.lock();
        journal.note(&*self.inner, offset, offset + bytes.len() as u64)?;
        self.inner.write_at(bytes, offset)
    }

    async fn sync(&self) -> io::Result<()> {
        dawdle(&self.conditions);
        let mut journal = self.journal.lock();
        blocking(self.inner.sync())?;
        journal.clear()
    }

    fn uncache(&self, bytes: u64) {
        self.inner.uncache(bytes);
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use meterline_host::{Disk as _, Folder};

    use super::{super::lose_unsynced, *};

    #[tokio::test]
    async fn a_loss_of_power_takes_back_exactly_what_was_not_synced() {
        let scratch = tempfile::tempdir().unwrap();
        let data = scratch.path().join("data");
        let boot = || {
            let conditions = watch::channel(Conditions::default()).1;
            Disk::new(Arc::new(Folder::open(&data).unwrap()), &data, conditions).unwrap()
        };
        let disk = boot();
        for name in ["grown", "overwritten", "cut", "removed", "renamed", "replaced", "synced"] {
            let file = disk.create(name).unwrap();
            file.write_at(b"saved", 0).unwrap();
            file.sync().await.unwrap();
        }
        disk.sync().await.unwrap();
        disk.open("grown").unwrap().write_at(b" and more", 5).unwrap();
        disk.open("overwritten").unwrap().write_at(b"xxxxxx", 2).unwrap();
        disk.open("cut").unwrap().resize(1).unwrap();
        disk.remove("removed").unwrap();
        disk.rename("renamed", "other").unwrap();
        disk.create("replaced").unwrap();
        disk.create("unlisted").unwrap().sync().await.unwrap();

        let memory = format!("test-{}", std::process::id());
        disk.memory_file(&memory).unwrap().write_at(b"record", 0).unwrap();

        // A plain restart saves nothing, and leaves the machine's memory as it was.
        drop(disk);
        let disk = boot();
        assert_eq!(disk.memory_file(&memory).unwrap().size().unwrap(), 6);
        disk.open("overwritten").unwrap().write_at(b"yyy", 0).unwrap();
        disk.open("synced").unwrap().write_at(b"S", 0).unwrap();
        disk.open("synced").unwrap().sync().await.unwrap();
        drop(disk);

        lose_unsynced(&data).unwrap();
        assert_eq!(boot().memory_file(&memory).unwrap().size().unwrap(), 0);
        let read =
            |name: String| format!("{name}={}", fs::read_to_string(data.join(&name)).unwrap());
        let found: Vec<String> = boot().list().unwrap().into_iter().map(read).collect();
        assert_eq!(
            found.join(" "),
            "cut=saved grown=saved overwritten=saved removed=saved renamed=saved replaced=saved \
             synced=Saved"
        );
    }
}
