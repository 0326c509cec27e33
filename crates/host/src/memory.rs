//! Small files that are kept in the machine's memory (tmpfs). They outlive the process, and are
//! gone after a reboot or a loss of power.
//!
//! Each file's name begins with the kernel's boot id, so a file from before a reboot is never
//! opened, even if `/dev/shm` turns out to be backed by a disk. Beside each file is a symbolic
//! link to the folder that it describes. The link lets us remove the files of deleted folders.

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, symlink},
    path::{Path, PathBuf},
    time::Duration,
};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const LINK_EXTENSION: &str = "folder";
/// A running replica writes to its file at every block of the ledger.
const UNUSED_AFTER: Duration = Duration::from_secs(600);

/// Opens the memory file `name`, which describes `folder`, and creates it if need be.
pub fn open(folder: &Path, name: &str) -> io::Result<fs::File> {
    let directory = private_directory()?;
    remove_where(&directory, is_abandoned)?;

    let path = path_of(&directory, name)?;
    let link = path.with_extension(LINK_EXTENSION);
    remove_if_present(&link)?;
    symlink(folder.canonicalize()?, link)?;
    fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Removes the memory file `name`, and no other.
pub fn remove(name: &str) -> io::Result<()> {
    let path = path_of(&private_directory()?, name)?;
    remove_if_present(&path)?;
    remove_if_present(&path.with_extension(LINK_EXTENSION))
}

/// Removes the memory files of `folder`, as a loss of power would.
pub fn forget(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    // Without the directory, `open` cannot have made any file.
    let Ok(directory) = private_directory() else { return Ok(()) };
    remove_where(&directory, |described, _| described == folder)
}

fn path_of(directory: &Path, name: &str) -> io::Result<PathBuf> {
    Ok(directory.join(format!("{}-{name}", fs::read_to_string(BOOT_ID)?.trim())))
}

/// Anyone can write to `/dev/shm`, so we refuse a directory that another user could change.
fn private_directory() -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let directory = PathBuf::from(format!("/dev/shm/meterline-{user}"));
    match fs::DirBuilder::new().mode(0o700).create(&directory) {
        Err(error) if error.kind() != io::ErrorKind::AlreadyExists => return Err(error),
        _ => {}
    }
    let found = fs::symlink_metadata(&directory)?;
    if !found.is_dir() || found.uid() != user || found.mode() & 0o077 != 0 {
        let why = format!("{} is not private to this user", directory.display());
        return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
    }
    Ok(directory)
}

/// A container that shares `/dev/shm` cannot see another's folder, so a file that is in use stays.
fn is_abandoned(folder: &Path, file: &Path) -> bool {
    let written_at = fs::metadata(file).and_then(|metadata| metadata.modified());
    let is_in_use = written_at.is_ok_and(|at| at.elapsed().unwrap_or_default() < UNUSED_AFTER);
    matches!(folder.try_exists(), Ok(false)) && !is_in_use
}

/// Removes each memory file that meets the condition, which is given its folder and its own path.
fn remove_where(directory: &Path, condition: impl Fn(&Path, &Path) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let link = entry?.path();
        let file = link.with_extension("");
        if fs::read_link(&link).is_ok_and(|folder| condition(&folder, &file)) {
            remove_if_present(&file)?;
            remove_if_present(&link)?;
        }
    }
    Ok(())
}

/// Other processes of this user remove files from the directory too.
fn remove_if_present(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn a_file_whose_folder_cannot_be_seen_is_removed_only_once_it_is_unused() {
        let (ours, theirs) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let name = |whose| format!("test-{}-{whose}", std::process::id());
        let file = open(theirs.path(), &name("theirs")).unwrap();
        drop(theirs);
        for (age, links) in [(Duration::ZERO, 1), (UNUSED_AFTER * 2, 0)] {
            file.set_modified(SystemTime::now() - age).unwrap();
            open(ours.path(), &name("ours")).unwrap();
            assert_eq!(file.metadata().unwrap().nlink(), links, "after {age:?}");
        }
    }
}
