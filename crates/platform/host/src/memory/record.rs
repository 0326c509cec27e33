//! An open file that makes itself again if it is removed.
//!
//! systemd removes a user's shared memory at the last logout, and old files in `/var/tmp`. Writes
//! to a removed file still succeed, so the loss would otherwise show only at the next start.

use std::{
    fs, io,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use parking_lot::Mutex;

use super::{mapping::Mapping, open_in, private_directory};

/// How often the records that nobody reads or writes are checked.
const CHECK_INTERVAL: Duration = Duration::from_secs(1);
const PAGE_BYTES: usize = 4096;

static OPEN: Mutex<Vec<Weak<Mutex<State>>>> = Mutex::new(Vec::new());

/// A small file that describes a folder, and is kept outside it. Several processes may share one.
pub struct Record(Arc<Mutex<State>>);

struct State {
    place: String,
    folder: PathBuf,
    name: String,
    opened: Opened,
    /// Whether this process has removed the file on purpose.
    is_released: bool,
    has_warned: bool,
}

struct Opened {
    path: PathBuf,
    file: Arc<fs::File>,
    mapping: Option<Mapping>,
    /// It holds a shared lock, with which systemd-tmpfiles leaves a directory alone.
    directory: fs::File,
}

impl Record {
    pub(super) fn open(place: &str, folder: &Path, name: &str) -> io::Result<Self> {
        static HAS_CHECKER: Mutex<bool> = Mutex::new(false);
        let opened = Opened::new(place, folder, name)?;
        if opened.file.metadata()?.len() == 0 {
            opened.directory.sync_all()?;
        }
        let (place, folder, name) = (place.into(), std::path::absolute(folder)?, name.into());
        let state = State { place, folder, name, opened, is_released: false, has_warned: false };
        let state = Arc::new(Mutex::new(state));
        OPEN.lock().push(Arc::downgrade(&state));
        // A record that went unused for want of a thread would be left outdated.
        let mut has_checker = HAS_CHECKER.lock();
        if !*has_checker {
            let started = std::thread::Builder::new().name("records".into()).spawn(keep_checking);
            let warn = |error: &io::Error| tracing::warn!(%error, "cannot watch for records that are removed");
            *has_checker = started.inspect_err(warn).is_ok();
        }
        Ok(Self(state))
    }

    pub fn metadata(&self) -> io::Result<fs::Metadata> {
        self.with_file(fs::File::metadata)
    }

    pub fn set_len(&self, size: u64) -> io::Result<()> {
        self.0.lock().opened.mapping = None;
        self.with_file(|file| file.set_len(size))
    }

    /// A write that needs no system call unless the file grows, for a record in memory that no other
    /// process has open. The end of the process can leave any start of the bytes written.
    ///
    /// A file that was removed misses no write, since it is copied under the same lock.
    pub fn store(&self, bytes: &[u8], offset: usize) -> io::Result<()> {
        let Opened { file, mapping, .. } = &mut self.0.lock().opened;
        while !mapping.as_ref().is_some_and(|it| it.write(bytes, offset)) {
            // A hole in a mapping would end the process when the memory is full.
            let length = file.metadata()?.len();
            let wanted = (offset + bytes.len()).next_multiple_of(PAGE_BYTES);
            file.write_all_at(&vec![0; wanted.saturating_sub(length as usize)], length)?;
            *mapping = Some(Mapping::new(file)?);
        }
        Ok(())
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.with_file(fs::File::sync_data)
    }

    /// Repeats the call if it went to a file that was removed. Another process may have copied that
    /// file earlier, and a record that missed a write could vouch for an old folder.
    fn with_file<T>(&self, mut call: impl FnMut(&fs::File) -> io::Result<T>) -> io::Result<T> {
        let mut file = self.0.lock().opened.file.clone();
        loop {
            let result = call(&file);
            let current = self.0.lock().current();
            if Arc::ptr_eq(&file, &current) {
                return result;
            }
            file = current;
        }
    }
}

impl FileExt for Record {
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        self.with_file(|file| file.read_at(buffer, offset))
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
        self.with_file(|file| file.write_at(bytes, offset))
    }
}

impl State {
    /// The file, made again if it was removed. Failing that, the next start does without a record.
    fn current(&mut self) -> Arc<fs::File> {
        if !self.is_released && self.opened.file.metadata().is_ok_and(|it| it.nlink() == 0) {
            let restored = self.restore();
            let path = self.opened.path.display();
            match &restored {
                Ok(()) => tracing::warn!("the record {path} was removed, and has been made again"),
                Err(_) if self.has_warned => {}
                Err(error) => tracing::warn!(%error, "cannot make the removed record {path} again"),
            }
            self.has_warned = restored.is_err();
        }
        self.opened.file.clone()
    }

    fn restore(&mut self) -> io::Result<()> {
        let (old, new) = (&self.opened.file, Opened::new(&self.place, &self.folder, &self.name)?);
        // On a file system that counts no links, every file would seem removed.
        if new.file.metadata()?.nlink() == 0 {
            return Err(io::ErrorKind::NotFound.into());
        }
        // Of the processes that share the record, only the first fills it.
        new.file.lock()?;
        if new.file.metadata()?.len() == 0 {
            let mut contents = vec![0; old.metadata()?.len() as usize];
            old.read_exact_at(&mut contents, 0)?;
            new.file.write_all_at(&contents, 0).inspect_err(|_| drop(new.file.set_len(0)))?;
        }
        self.opened = new;
        self.opened.file.unlock()?;
        self.opened.file.sync_data()?;
        self.opened.directory.sync_all()
    }
}

impl Opened {
    fn new(place: &str, folder: &Path, name: &str) -> io::Result<Self> {
        let path = private_directory(place)?;
        let directory = fs::File::open(&path)?;
        // A cleaner holds the lock while it works.
        let _ = directory.try_lock_shared();
        let file = Arc::new(open_in(&path, folder, name)?);
        Ok(Self { file, mapping: None, path: path.join(name), directory })
    }
}

fn open_records() -> Vec<Arc<Mutex<State>>> {
    let mut open = OPEN.lock();
    open.retain(|state| state.strong_count() > 0);
    open.iter().filter_map(Weak::upgrade).collect()
}

fn keep_checking() {
    loop {
        std::thread::sleep(CHECK_INTERVAL);
        for state in open_records() {
            state.lock().current();
        }
    }
}

/// This process will not make the record at `path` again.
pub(super) fn release(path: &Path) {
    for state in open_records() {
        let mut state = state.lock();
        state.is_released |= state.opened.path == path;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two handles of one record that holds "old", as two processes would have, and its path.
    fn shared(place: &Path) -> ([Record; 2], PathBuf) {
        let records = [(); 2].map(|()| Record::open(place.to_str().unwrap(), place, "a").unwrap());
        records[0].write_all_at(b"old", 0).unwrap();
        let path = records[0].0.lock().opened.path.clone();
        (records, path)
    }

    #[test]
    fn no_write_is_lost_when_a_shared_record_is_removed_with_its_directory() {
        let place = tempfile::tempdir().unwrap();
        let ([first, second], path) = shared(place.path());
        {
            let _unchecked = (first.0.lock(), second.0.lock());
            fs::remove_dir_all(path.parent().unwrap()).unwrap();
        }
        first.write_all_at(b"O", 0).unwrap();
        second.write_all_at(b"D", 2).unwrap();
        assert_eq!(fs::read(&path).unwrap(), b"OlD");
        let cleaner = fs::File::open(path.parent().unwrap()).unwrap();
        assert!(matches!(cleaner.try_lock(), Err(fs::TryLockError::WouldBlock)));
    }

    #[test]
    fn stored_bytes_reach_the_file_as_it_grows_and_after_it_is_made_again() {
        let place = tempfile::tempdir().unwrap();
        let ([record, _], path) = shared(place.path());
        record.store(b"O", 0).unwrap();
        fs::remove_file(&path).unwrap();
        record.store(b"L", 1).unwrap();
        record.0.lock().current();
        record.store(b"D", 2).unwrap();
        record.store(b"far", 3 * PAGE_BYTES - 1).unwrap();
        let bytes = fs::read(&path).unwrap();
        assert!(bytes.starts_with(b"OLD\0") && bytes[3 * PAGE_BYTES - 1..].starts_with(b"far\0"));
    }

    #[test]
    fn a_record_that_was_removed_on_purpose_stays_away() {
        let place = tempfile::tempdir().unwrap();
        let ([record, _], path) = shared(place.path());
        super::super::remove_with_file(&path.with_extension(super::super::LINK_EXTENSION)).unwrap();
        record.write_all_at(b"new", 0).unwrap();
        assert!(!path.exists());
    }
}
