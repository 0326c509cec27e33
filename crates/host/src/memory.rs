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
};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const LINK_EXTENSION: &str = "folder";

/// Opens the memory file `name`, which describes `folder`, and creates it if need be.
pub(crate) fn open(folder: &Path, name: &str) -> io::Result<fs::File> {
    let directory = private_directory()?;
    remove_where(&directory, |folder| matches!(folder.try_exists(), Ok(false)))?;

    let boot_id = fs::read_to_string(BOOT_ID)?;
    let path = directory.join(format!("{}-{name}", boot_id.trim()));
    let link = path.with_extension(LINK_EXTENSION);
    remove_if_present(&link)?;
    symlink(folder.canonicalize()?, link)?;
    fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Removes the memory files of `folder`, as a loss of power would. This is for fault injection.
pub fn forget(folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    // Without the directory, `open` cannot have made any file.
    let Ok(directory) = private_directory() else { return Ok(()) };
    remove_where(&directory, |described| described == folder)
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

/// Removes each memory file whose folder meets the condition.
fn remove_where(directory: &Path, condition: impl Fn(&Path) -> bool) -> io::Result<()> {
    for entry in fs::read_dir(directory)? {
        let link = entry?.path();
        if fs::read_link(&link).is_ok_and(|folder| condition(&folder)) {
            remove_if_present(&link.with_extension(""))?;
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
