//! Small files that are kept in the machine's memory (tmpfs). They outlive the process, and are
//! gone after a reboot or a loss of power.
//!
//! Each file's name begins with the kernel's boot id, so a file from before a reboot is never
//! opened, even if `/dev/shm` turns out to be backed by a disk. Beside each file is a symbolic
//! link to the folder that it describes. The link lets us remove the files of deleted folders.
//!
//! A folder that is missing may be in the middle of a restore, which is when its file matters most.
//! So files are removed only to make room.
//!
//! [`open_lasting`] keeps such a file on the machine's own disk instead, where it outlasts a reboot.

mod mapping;
mod record;
mod witnessed;

use std::{
    fs, io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, symlink},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

pub use self::{record::Record, witnessed::Witnessed};

const MEMORY: &str = "/dev/shm";
const LASTING: &str = "/var/tmp";
const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const LINK_EXTENSION: &str = "folder";
/// A running replica writes to its file at every block of the ledger.
const UNUSED_AFTER: Duration = Duration::from_secs(600);
/// This many abandoned files are kept, however many others there are. Each takes about one page of memory.
const FILES_KEPT: usize = 1024;

/// Opens the memory file `name`, which describes `folder`, and creates it if need be.
pub fn open(folder: &Path, name: &str) -> io::Result<Record> {
    Record::open(MEMORY, folder, &of_this_boot(name)?)
}

/// As [`open`], for a file that outlasts a reboot. Its writes must be synced to outlast a power cut.
pub fn open_lasting(folder: &Path, name: &str) -> io::Result<Record> {
    Record::open(LASTING, folder, name)
}

fn open_in(directory: &Path, folder: &Path, name: &str) -> io::Result<fs::File> {
    let path = directory.join(name);
    let link = path.with_extension(LINK_EXTENSION);
    let folder = folder.canonicalize()?;
    // A link needs room. A file that is there must open without it, or it would be left outdated.
    if fs::read_link(&link).ok().is_none_or(|to| to != folder)
        && let Err(error) = remove_if_present(&link).and_then(|()| symlink(folder, link))
        && !path.exists()
    {
        return Err(error);
    }
    // With its link, this file is no longer abandoned.
    make_room(directory)?;
    fs::File::options().read(true).write(true).create(true).truncate(false).mode(0o600).open(path)
}

/// Renames the memory file and the lasting file `from`, and says whether either existed. Where both
/// names exist, the file that was written last is kept. Neither may be open.
pub fn rename(from: &str, to: &str) -> io::Result<bool> {
    let written_at =
        |path: &Path| fs::metadata(path).ok().filter(|it| it.len() > 0)?.modified().ok();
    let rename_in = |place, from: &str, to: &str| {
        let directory = private_directory(place)?;
        let (from, to) = (directory.join(from), directory.join(to));
        let exists = from.try_exists()?;
        if written_at(&from) > written_at(&to) {
            fs::rename(&from, to)?;
        }
        unlink_with_file(&from.with_extension(LINK_EXTENSION)).map(|()| exists)
    };
    let lasting = rename_in(LASTING, from, to);
    Ok(rename_in(MEMORY, &of_this_boot(from)?, &of_this_boot(to)?)? | lasting?)
}

/// Removes the memory file `name`, and no other.
pub fn remove(name: &str) -> io::Result<()> {
    let path = private_directory(MEMORY)?.join(of_this_boot(name)?);
    remove_with_file(&path.with_extension(LINK_EXTENSION))
}

/// Removes the memory files of `folder`, as a loss of power would.
pub fn forget(folder: &Path) -> io::Result<()> {
    forget_in(MEMORY, folder)
}

/// Removes the lasting files of `folder`, as a move to another machine would.
pub fn forget_lasting(folder: &Path) -> io::Result<()> {
    forget_in(LASTING, folder)
}

fn forget_in(place: &str, folder: &Path) -> io::Result<()> {
    let folder = folder.canonicalize()?;
    // Without the directory, `open` cannot have made any file.
    let Ok(directory) = private_directory(place) else { return Ok(()) };
    let describes_it = |link: &&PathBuf| fs::read_link(link).is_ok_and(|to| to == folder);
    links(&directory)?.iter().filter(describes_it).try_for_each(|link| remove_with_file(link))
}

fn of_this_boot(name: &str) -> io::Result<String> {
    Ok(format!("{}-{name}", fs::read_to_string(BOOT_ID)?.trim()))
}

/// Anyone can write to both places, and so can take a name first. Our directory is the first one of
/// `meterline-UID`, `meterline-UID-1` and so on that no other user could change.
fn private_directory(place: &str) -> io::Result<PathBuf> {
    let user = rustix::process::geteuid().as_raw();
    let is_private = |directory: &Path| {
        fs::symlink_metadata(directory)
            .is_ok_and(|found| found.is_dir() && found.uid() == user && found.mode() & 0o077 == 0)
    };
    let usual = format!("{place}/meterline-{user}");
    if is_private(usual.as_ref()) {
        return Ok(usual.into());
    }
    // The names before ours may have become free since we made it.
    let number_of =
        |path: &Path| path.to_str()?.strip_prefix(&usual)?.strip_prefix('-')?.parse().ok();
    let entries = fs::read_dir(place).into_iter().flatten().flatten();
    let ours = entries.filter_map(|it| number_of(&it.path()).filter(|_| is_private(&it.path())));
    for number in ours.min().unwrap_or(0)..u32::MAX {
        let name = if number == 0 { usual.clone() } else { format!("{usual}-{number}") };
        let created = fs::DirBuilder::new().mode(0o700).create(&name);
        if is_private(name.as_ref()) {
            return Ok(name.into());
        }
        match created {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
            Err(error) => return Err(error),
            Ok(()) => break,
        }
    }
    let why = format!("no directory in {place} is private to this user");
    Err(io::Error::new(io::ErrorKind::PermissionDenied, why))
}

/// Removes abandoned files, those that were written longest ago first, while there are too many.
fn make_room(directory: &Path) -> io::Result<()> {
    let links = links(directory)?;
    let mut abandoned =
        Vec::from_iter(links.iter().filter_map(|link| Some((abandoned_since(link)?, link))));
    abandoned.sort_unstable();
    let surplus = abandoned.len().saturating_sub(FILES_KEPT);
    // It releases no record, since a record that is being made again holds its lock here.
    abandoned.into_iter().take(surplus).try_for_each(|(_, link)| unlink_with_file(link))
}

/// A container that shares `/dev/shm` cannot see another's folder, so a file that is in use stays.
fn abandoned_since(link: &Path) -> Option<SystemTime> {
    // A file that is about to be made, or cannot be reached just now, is as old as its link.
    let metadata = fs::metadata(link.with_extension("")).or_else(|_| fs::symlink_metadata(link));
    let written_at = metadata.ok()?.modified().ok()?;
    let is_unused = written_at.elapsed().unwrap_or_default() >= UNUSED_AFTER;
    (is_unused && matches!(link.try_exists(), Ok(false))).then_some(written_at)
}

fn links(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut links = Vec::new();
    for entry in fs::read_dir(directory)? {
        let path = entry?.path();
        links.extend((path.extension() == Some(LINK_EXTENSION.as_ref())).then_some(path));
    }
    Ok(links)
}

fn remove_with_file(link: &Path) -> io::Result<()> {
    record::release(&link.with_extension(""));
    unlink_with_file(link)
}

fn unlink_with_file(link: &Path) -> io::Result<()> {
    remove_if_present(&link.with_extension(""))?;
    remove_if_present(link)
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
    use super::*;

    fn temporary<const COUNT: usize>() -> [tempfile::TempDir; COUNT] {
        [(); COUNT].map(|()| tempfile::tempdir().unwrap())
    }

    #[test]
    fn a_file_outlasts_a_slow_restore_of_its_folder() {
        let [directory, ours, theirs] = temporary();
        let file = open_in(directory.path(), theirs.path(), "theirs").unwrap();
        plant(directory.path(), ours.path());
        drop(theirs);
        file.set_modified(SystemTime::now() - UNUSED_AFTER * 1000).unwrap();
        open_in(directory.path(), ours.path(), "ours").unwrap();
        assert_eq!(file.metadata().unwrap().nlink(), 1);
    }

    #[test]
    fn a_file_opens_although_its_link_cannot_be_made() {
        let [directory, folder] = temporary();
        fs::write(directory.path().join("ours"), "record").unwrap();
        fs::create_dir(directory.path().join("ours").with_extension(LINK_EXTENSION)).unwrap();
        let file = open_in(directory.path(), folder.path(), "ours").unwrap();
        assert_eq!(io::read_to_string(file).unwrap(), "record");
    }

    #[test]
    fn the_file_that_is_being_opened_is_never_removed() {
        let [directory, old, new] = temporary();
        let file = open_in(directory.path(), old.path(), "moved").unwrap();
        file.set_modified(SystemTime::now() - UNUSED_AFTER * 1000).unwrap();
        plant(directory.path(), old.path());
        drop(old);
        open_in(directory.path(), new.path(), "moved").unwrap();
        assert_eq!(file.metadata().unwrap().nlink(), 1);
    }

    #[test]
    fn a_file_that_cannot_be_reached_is_not_taken_for_the_oldest() {
        let [directory, ours, theirs] = temporary();
        let path = directory.path().join("theirs");
        symlink(theirs.path().join("elsewhere"), &path).unwrap();
        open_in(directory.path(), theirs.path(), "theirs").unwrap();
        plant(directory.path(), theirs.path());
        drop(theirs);
        open_in(directory.path(), ours.path(), "ours").unwrap();
        assert!(path.is_symlink());
    }

    #[test]
    fn whoever_takes_a_directorys_name_first_does_not_keep_a_file_from_lasting() {
        let [place, folder] = temporary();
        let place_name = place.path().to_str().unwrap();
        let taken = place.path().join(format!("meterline-{}", rustix::process::geteuid().as_raw()));
        symlink(folder.path(), &taken).unwrap();
        let open = || {
            let file = open_in(&private_directory(place_name).unwrap(), folder.path(), "ours");
            file.unwrap().metadata().unwrap().ino()
        };
        let first = open();
        assert_eq!(open(), first);
        fs::remove_file(taken).unwrap();
        assert_eq!(open(), first);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }

    #[test]
    fn a_removed_record_is_made_again_although_that_must_make_room() {
        let [place, ours, theirs] = temporary();
        let place_name = place.path().to_str().unwrap();
        let record = Record::open(place_name, ours.path(), "ours").unwrap();
        let directory = private_directory(place_name).unwrap();
        let oldest = open_in(&directory, theirs.path(), "oldest").unwrap();
        oldest.set_modified(SystemTime::now() - UNUSED_AFTER * 3).unwrap();
        plant(&directory, theirs.path());
        drop(theirs);
        fs::remove_file(directory.join("ours")).unwrap();
        let (done, written) = std::sync::mpsc::channel();
        std::thread::spawn(move || done.send(record.set_len(3)));
        written.recv_timeout(Duration::from_secs(30)).expect("a deadlock").unwrap();
        assert_eq!(fs::read(directory.join("ours")).unwrap(), [0; 3]);
        assert_eq!(oldest.metadata().unwrap().nlink(), 0);
    }

    /// Adds as many unused files for `folder` as are kept.
    fn plant(directory: &Path, folder: &Path) {
        for other in 0..FILES_KEPT {
            let path = directory.join(format!("other-{other}"));
            symlink(folder, path.with_extension(LINK_EXTENSION)).unwrap();
            let file = fs::File::create(path).unwrap();
            file.set_modified(SystemTime::now() - UNUSED_AFTER * 2).unwrap();
        }
    }

    #[test]
    fn a_file_whose_folder_cannot_be_seen_is_removed_only_once_it_is_unused() {
        let [directory, ours, theirs] = temporary();
        let open = |folder: &Path, name: &str| open_in(directory.path(), folder, name).unwrap();
        let files = [(&theirs, "theirs"), (&theirs, "newer"), (&ours, "ours")];
        let files = files.map(|(folder, name)| open(folder.path(), name));
        plant(directory.path(), theirs.path());
        drop(theirs);
        for (ages, links) in [([0, 0, 9], [1, 1, 1]), ([3, 1, 9], [0, 1, 1])] {
            for (file, age) in files.iter().zip(ages) {
                file.set_modified(SystemTime::now() - UNUSED_AFTER * age).unwrap();
            }
            open(ours.path(), "ours");
            assert_eq!(files.each_ref().map(|it| it.metadata().unwrap().nlink()), links);
        }
    }
}
