//! Faults that signals cannot produce, without root: a layer between a node and its [`Host`].
//!
//! The node's own code is unchanged, and an ordinary node has no such layer. The benchmark writes
//! the [`Conditions`] it wants to a file, so that they also hold for a node that restarts, and
//! the node copies the file once they are in force.

mod disk;
mod net;
mod undo;

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meterline_host::Host;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

pub(super) use self::undo::forget;
pub use self::undo::lose_unsynced;

const POLL: Duration = Duration::from_millis(10);
const WANTED: &str = "wanted.json";
const IN_FORCE: &str = "in-force.json";

/// A connection is named by the address that was called, on both of its sides.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Conditions {
    /// Nothing gets through these, either way, and nobody is told.
    pub silent: Vec<String>,
    pub reset: Vec<String>,
    /// Every connection that was made to this node is silent.
    pub deaf: bool,
    /// A connection falls silent at its first large write.
    pub mtu_hole: bool,
    /// Each connection is silent or not by the toss of a coin, when it is made.
    pub half_flows: bool,
    pub slow_disk: bool,
    pub hung_disk: bool,
}

impl Conditions {
    pub fn impose(&self, data: &Path) -> io::Result<()> {
        publish(&beside(data).join(WANTED), self)
    }

    pub fn are_in_force(&self, data: &Path) -> bool {
        Self::read(&beside(data).join(IN_FORCE)).is_some_and(|found| found == *self)
    }

    fn read(path: &Path) -> Option<Self> {
        serde_json::from_slice(&fs::read(path).ok()?).ok()
    }
}

/// This machine, as [`Host::os`] gives it, but under whatever conditions the benchmark imposes.
pub fn faulty_host(data: &Path) -> io::Result<Host> {
    let Host { net, disk, system } = Host::os(data)?;
    let folder = beside(data);
    let wanted = || Conditions::read(&folder.join(WANTED)).unwrap_or_default();
    let (announce, conditions) = watch::channel(wanted());
    let disk = Arc::new(disk::Disk::new(disk, data, conditions.clone())?);
    std::thread::Builder::new().name("faults".into()).spawn(move || {
        loop {
            publish(&folder.join(IN_FORCE), &*announce.borrow()).expect("cannot confirm a fault");
            let next = std::iter::repeat_with(|| {
                std::thread::sleep(POLL);
                Conditions::read(&folder.join(WANTED))
            });
            let changed = next.flatten().find(|next| *next != *announce.borrow());
            announce.send_replace(changed.expect("the search has no end"));
        }
    })?;
    Ok(Host { net: Arc::new(net::Net { inner: net, conditions }), disk, system })
}

/// Where the layer keeps its files.
fn beside(data: &Path) -> PathBuf {
    data.with_extension("faults")
}

/// Replaces a file in one step.
fn publish(path: &Path, value: &impl Serialize) -> io::Result<()> {
    path.parent().map_or(Ok(()), fs::create_dir_all)?;
    let draft = path.with_extension("draft");
    fs::write(&draft, serde_json::to_vec(value)?)?;
    fs::rename(draft, path)
}
