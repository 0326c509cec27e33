//! Says which replica of which group a folder belongs to.
//!
//! Raft would take another group's log for a newer one of its own, and overwrite the peers' logs
//! with it. So this is checked before anything in the folder is read or changed. Like the format, it
//! is the name of an empty file, so it can be neither torn nor damaged.

use std::io;

use meterline_host::Disk;

use crate::{Config, Error};

const PREFIX: &str = "replica-";

/// The key tells apart two groups that were given one name. The peers' keys are left out, so that
/// one member can be given a new key and an empty folder while the others keep theirs.
fn name(config: &Config) -> String {
    let key = config.own_endpoint().key;
    format!("{PREFIX}{}-of-{}-key-{key}", config.id, config.group)
}

/// `names` lists the folder. One that holds no state need not say whose it is yet.
pub fn check(config: &Config, names: &[String], has_state: bool) -> Result<(), Error> {
    let wanted = name(config);
    match names.iter().find(|name| name.starts_with(PREFIX) && **name != wanted) {
        Some(found) => Err(Error::WrongFolder { found: found.clone(), wanted }),
        None if has_state && !names.contains(&wanted) => Err(Error::UnmarkedFolder { wanted }),
        None => Ok(()),
    }
}

/// Says whether it had to make the file. The caller syncs the folder before it writes any state.
pub fn mark(disk: &dyn Disk, config: &Config, names: &[String]) -> io::Result<bool> {
    let name = name(config);
    let is_missing = !names.contains(&name);
    if is_missing {
        disk.create(&name)?;
    }
    Ok(is_missing)
}
