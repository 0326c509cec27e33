//! Keeps the files that recovery cannot use, until an operator removes them.
//!
//! A damaged file is mostly sound, and it may be the last copy: the same bug or the same failing
//! storage can strike every replica. So recovery renames it to `damaged-N-NAME` instead of removing
//! it. `N` counts the starts that found damage, so a later one never replaces an earlier one's file.
//!
//! Catching up does not make the files safe to remove. The peers may have overridden the restart
//! barrier and carried on without entries that only these files hold, and this replica cannot tell.

use std::io;

use meterline_host::Disk;

const PREFIX: &str = "damaged-";
/// The prefix that quarantined files gain once the replica has been repaired.
const KEPT_PREFIX: &str = "kept-";

/// Where one start puts the files that it cannot use. The caller syncs the folder.
pub struct Quarantine {
    prefix: String,
}

impl Quarantine {
    /// `names` lists the folder.
    pub fn new(names: &[String]) -> Self {
        let number = |name: &String| {
            let name = name.strip_prefix(KEPT_PREFIX).unwrap_or(name);
            name.strip_prefix(PREFIX)?.split_once('-')?.0.parse::<u32>().ok()
        };
        let last = names.iter().filter_map(number).max().unwrap_or(0);
        Self { prefix: format!("{PREFIX}{}-", u64::from(last) + 1) }
    }

    pub fn take(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        disk.rename(name, &format!("{}{name}", self.prefix))
    }

    /// Saves a copy of a file whose sound part stays in use.
    pub async fn take_copy(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        let original = disk.open(name)?;
        let mut bytes = vec![0; original.size()? as usize];
        original.read_at(&mut bytes, 0)?;
        let copy = disk.create(&format!("{}{name}", self.prefix))?;
        copy.write_at(&bytes, 0)?;
        copy.sync().await
    }
}

/// Renames the quarantined files once the replica has been repaired, which tells them from those of
/// a later repair.
pub async fn keep_for_operator(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list()?.iter().filter(|name| name.starts_with(PREFIX)) {
        disk.rename(name, &format!("{KEPT_PREFIX}{name}"))?;
    }
    disk.sync().await
}
