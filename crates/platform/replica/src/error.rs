//! Why a replica does not start or had to stop, and what a proposer may be told.

use std::io;

use tokio::sync::watch;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error("the replica's configuration is wrong: {0}")]
    Config(&'static str),
    #[error("{0}")]
    Listen(String),
    #[error("this folder already holds a replica: a group is created only once")]
    AlreadyCreated,
    #[error("the disk failed ({0}): free some space or replace it, then start the replica again")]
    Disk(String),
    #[error("stored data is damaged ({0}): start the replica again, and its peers will repair it")]
    Damaged(String),
    #[error(
        "{0}, and a group of one has no peer to repair it from: \
         bring back the disk that it last wrote, or create the group if it is new"
    )]
    BeyondRepair(String),
    #[error(
        "this replica's results at log entry {0} differ from the majority's: check its hardware \
         and version; when started again it will set its state aside and fetch theirs"
    )]
    Diverged(u64),
    #[error(
        "this replica's state was found to be old, and most of its peers now have other disks: start \
         it again, and it will set its state aside and fetch theirs"
    )]
    Outdated,
    #[error("a sound checkpoint cannot be restored ({0}): run the version that wrote it")]
    Incompatible(String),
    #[error(
        "this folder is in {found}, and this program knows only {known}: run the version that wrote it"
    )]
    Format { found: String, known: &'static str },
    #[error(
        "this folder of an earlier format is damaged ({0}), so it was left as it is: let the version \
         that wrote it repair it, or give this replica an empty folder if its peers' are sound"
    )]
    Unconvertible(String),
    #[error(
        "this folder belongs to {found}, and the configuration is that of {wanted}: correct the \
         configuration, or give it that replica's folder or an empty one. Nothing was changed"
    )]
    WrongFolder { found: String, wanted: String },
    #[error(
        "this folder holds a replica's data, but no file that says whose: if you are sure that it \
         is this replica's, create the empty file {wanted} in it. Nothing was changed"
    )]
    UnmarkedFolder { wanted: String },
    #[error(
        "this replica was removed from its group, and never runs again. To use this machine, add \
         a member with a new key and an empty folder"
    )]
    Removed,
    #[error("Raft stopped: {0}")]
    Raft(String),
}

impl From<&io::Error> for Error {
    fn from(error: &io::Error) -> Self {
        match (error.get_ref().and_then(|inner| inner.downcast_ref::<Self>()), error.kind()) {
            (Some(ours), _) => ours.clone(),
            (None, io::ErrorKind::InvalidData) => Self::Damaged(error.to_string()),
            (None, _) => Self::Disk(error.to_string()),
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::from(&error)
    }
}

/// Bytes from a disk or a peer are not what they should be.
pub(crate) fn invalid(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}

/// A read that fails counts as damage, so that the next start has the file replaced from a peer.
pub(crate) fn unreadable(name: &str, error: &io::Error) -> io::Error {
    invalid(format!("{name} cannot be read: {error}"))
}

/// No answer came in time. A command may or may not have been applied, or may yet be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the group did not answer in time, so the outcome is unknown: try again")]
pub struct Unknown;

/// The lane has as many commands in flight as it may: take an output first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the lane is full: take an output first")]
pub struct Full;

/// The outcomes of all commands in flight are unknown. Those applied are a prefix of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the outcomes of the commands in flight are unknown: take a new lane")]
pub struct Broken;

/// Lets any thread stop the replica. The first reason is the one reported.
#[derive(Clone, Default)]
pub(crate) struct Alarm(watch::Sender<Option<Error>>);

impl Alarm {
    pub fn raise(&self, error: impl Into<Error>) {
        self.0.send_if_modified(|first| {
            let is_first = first.is_none();
            first.get_or_insert(error.into());
            is_first
        });
    }

    /// Raises the alarm if the disk failed, and passes the result on.
    pub fn check<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| {
            if !crate::threads::is_stopping(error) {
                self.raise(error);
            }
        })
    }

    pub fn reason(&self) -> Option<Error> {
        self.0.borrow().clone()
    }

    pub async fn raised(&self) -> Error {
        let _ = self.0.subscribe().wait_for(Option::is_some).await;
        self.reason().expect("we hold a sender, and waited for a reason")
    }
}
