//! One flat folder of files.
//!
//! Every call may block its thread, the `async` ones too, so use a disk only from a job that has
//! a thread to itself. They are `async` so that a simulation can let time pass in them.

use std::{
    fs, io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use async_trait::async_trait;

/// A process that has exited can keep its lock while the system is still closing its files.
const DYING: Duration = Duration::from_secs(2);

/// Creating, renaming and removing files survive a loss of power only after [`Disk::sync`].
#[async_trait]
pub trait Disk: Send + Sync {
    /// The files' names, sorted.
    fn list(&self) -> io::Result<Vec<String>>;
    /// An empty file, in place of any of that name.
    fn create(&self, name: &str) -> io::Result<Arc<dyn File>>;
    fn open(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// As [`Self::open`], but it needs no right to write, and a write may fail.
    fn open_to_read(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.open(name)
    }
    /// Replaces `to` in one step, if it exists.
    fn rename(&self, from: &str, to: &str) -> io::Result<()>;
    /// Those who have the file open can go on reading it.
    fn remove(&self, name: &str) -> io::Result<()>;
    async fn sync(&self) -> io::Result<()>;
    /// Opens or creates a small file in the machine's memory. It outlives the process and whatever
    /// happens to the folder, but not a loss of power. All folders of a machine share the names.
    fn memory_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// The same, but on the machine's own disk, where it outlasts a reboot.
    fn lasting_file(&self, name: &str) -> io::Result<Arc<dyn File>>;
    /// Renames the memory file and the lasting file, and says whether an earlier release had left any.
    fn rename_machine_files(&self, _from: &str, _to: &str) -> io::Result<bool> {
        Ok(false)
    }
}

/// Writes and changes of size survive a loss of power only after [`File::sync`].
#[async_trait]
pub trait File: Send + Sync {
    fn size(&self) -> io::Result<u64>;
    fn resize(&self, size: u64) -> io::Result<()>;
    /// Fills all of `buffer`, or fails.
    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    /// After a failure nothing is known of earlier unsynced writes, even if a retry succeeds.
    async fn sync(&self) -> io::Result<()>;
    /// Advice that the first `bytes`, as far as they have been synced, need not be kept in memory.
    fn uncache(&self, _bytes: u64) {}
}

/// Even a clean file's sync can wait for a slow device, so a start does not take them in turn.
const SYNCS_AT_ONCE: usize = 16;

/// A real folder, locked against other processes.
pub struct Folder {
    path: PathBuf,
    handle: fs::File,
}

impl Folder {
    /// Opens the folder, and makes it first if need be.
    pub fn open(path: &Path) -> io::Result<Self> {
        let explain = |kind, why: &dyn std::fmt::Display| {
            io::Error::new(kind, format!("cannot use the folder {}: {why}", path.display()))
        };
        let opened = fs::create_dir_all(path).and_then(|()| {
            fs::File::open(path.join(".."))?.sync_all()?;
            fs::File::open(path)
        });
        let handle = opened.map_err(|error| explain(error.kind(), &error))?;
        let began = Instant::now();
        while handle.try_lock().is_err() {
            if began.elapsed() > DYING {
                let why = "another node has it; stop that first";
                return Err(explain(io::ErrorKind::ResourceBusy, &why));
            }
            std::thread::sleep(DYING / 100);
        }
        sync_files(path).map_err(|error| explain(error.kind(), &error))?;
        Ok(Self { path: path.into(), handle })
    }

    fn file(&self, name: &str, fresh: bool) -> io::Result<Arc<dyn File>> {
        let mut options = fs::File::options();
        options.read(true).write(true).create(fresh).truncate(fresh).mode(0o600);
        Ok(Arc::new(options.open(self.path.join(name))?))
    }
}

impl Drop for Folder {
    /// Closing is not enough: a program that another thread is starting has a copy of the handle.
    fn drop(&mut self) {
        let _ = self.handle.unlock();
    }
}

/// Files that were just copied may be only in memory, and all that their node confirms will rest on them.
fn sync_files(folder: &Path) -> io::Result<()> {
    let sync = |path: &PathBuf| match fs::File::open(path).map(|file| file.sync_all()) {
        // Media that cannot be written take no sync.
        Ok(Err(error))
            if error.kind() != io::ErrorKind::InvalidInput
                && error.kind() != io::ErrorKind::ReadOnlyFilesystem =>
        {
            Err(error)
        }
        // A file that cannot be opened is for its reader to report.
        _ => Ok(()),
    };
    let has_data = |path: &PathBuf| path.metadata().is_ok_and(|it| it.is_file() && it.len() > 0);
    let paths = fs::read_dir(folder)?.map(|entry| Ok(entry?.path()));
    let mut paths = paths.collect::<io::Result<Vec<_>>>()?;
    paths.retain(has_data);
    paths.chunks(SYNCS_AT_ONCE).try_for_each(|paths| {
        std::thread::scope(|scope| {
            let start = |path| std::thread::Builder::new().spawn_scoped(scope, move || sync(path));
            let threads = Vec::from_iter(paths.iter().map(start));
            threads.into_iter().zip(paths).try_for_each(|(thread, path)| match thread {
                Ok(thread) => thread.join().expect("a sync does not panic"),
                Err(_) => sync(path),
            })
        })
    })
}

#[async_trait]
impl Disk for Folder {
    fn list(&self) -> io::Result<Vec<String>> {
        let name =
            |entry: io::Result<fs::DirEntry>| Ok(entry?.file_name().to_string_lossy().into());
        let mut names = fs::read_dir(&self.path)?.map(name).collect::<io::Result<Vec<String>>>()?;
        names.sort();
        Ok(names)
    }

    fn create(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(name, true)
    }

    fn open(&self, name: &str) -> io::Result<Arc<dyn File>> {
        self.file(name, false)
    }

    fn open_to_read(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(fs::File::open(self.path.join(name))?))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.path.join(from), self.path.join(to))
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(self.path.join(name))
    }

    async fn sync(&self) -> io::Result<()> {
        self.handle.sync_all()
    }

    fn memory_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(crate::memory::open(&self.path, name)?))
    }

    fn lasting_file(&self, name: &str) -> io::Result<Arc<dyn File>> {
        Ok(Arc::new(crate::memory::open_lasting(&self.path, name)?))
    }

    fn rename_machine_files(&self, from: &str, to: &str) -> io::Result<bool> {
        crate::memory::rename(from, to)
    }
}

#[async_trait]
impl File for crate::memory::Record {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    async fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

#[async_trait]
impl File for fs::File {
    fn size(&self) -> io::Result<u64> {
        Ok(self.metadata()?.len())
    }

    fn resize(&self, size: u64) -> io::Result<()> {
        self.set_len(size)
    }

    fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        self.read_exact_at(buffer, offset)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    async fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }

    #[cfg(target_os = "linux")]
    fn uncache(&self, bytes: u64) {
        // To the kernel, no length means the whole file.
        if let Some(bytes) = std::num::NonZero::new(bytes) {
            let _ = rustix::fs::fadvise(self, 0, Some(bytes), rustix::fs::Advice::DontNeed);
        }
    }
}
