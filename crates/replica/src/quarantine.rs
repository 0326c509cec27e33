//! Keeps the files that recovery cannot use until the replica has caught up with its peers.
//!
//! A damaged file is mostly sound, and it may be the last copy: the same bug or the same failing
//! storage can strike every replica. So recovery renames it to `damaged-N-NAME` instead of removing
//! it. `N` counts the starts that found damage, so a later one never replaces an earlier one's file.

use std::io;

use meterline_host::Disk;

const PREFIX: &str = "damaged-";
/// The prefix of quarantined files that only an operator removes.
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

pub fn is_quarantined(name: &str) -> bool {
    name.starts_with(PREFIX)
}

/// Removes the quarantined files. The replica must hold every committed entry by now.
pub async fn clear(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list()?.iter().filter(|name| is_quarantined(name)) {
        disk.remove(name)?;
        // A sync after each, so that the log's own sync never waits for many removals at once.
        disk.sync().await?;
    }
    Ok(())
}

/// Puts the quarantined files out of the reach of [`clear`]. After an operator has overridden the
/// restart barrier, they may hold confirmed entries that the group no longer has.
pub async fn keep_for_operator(disk: &dyn Disk) -> io::Result<()> {
    for name in disk.list()?.iter().filter(|name| is_quarantined(name)) {
        disk.rename(name, &format!("{KEPT_PREFIX}{name}"))?;
    }
    disk.sync().await
}
