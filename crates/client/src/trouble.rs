//! Why a hub, or one replica of it, gave no answer. None of these is a refusal (R3).

use std::io;

use meterline_host::frame;
use meterline_protocol::{
    BadReceipt,
    hub::{Denied, Goodbye},
};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Trouble {
    #[error("cannot reach the replica ({0}): check that the hub is running")]
    Unreachable(String),
    #[error("the replica does not answer: try again")]
    Silent,
    #[error("too many vouchers are waiting for it already: try again")]
    Backlog,
    #[error(transparent)]
    Goodbye(#[from] Goodbye),
    #[error(transparent)]
    Denied(#[from] Denied),
    #[error(transparent)]
    BadReceipt(#[from] BadReceipt),
    #[error("the replica broke the protocol ({0}): tell the hub's operator")]
    Nonsense(String),
}

impl Trouble {
    /// Whether the replica would say the same however long one waited. So would the others, unless
    /// it is a mismatch.
    pub fn is_lasting(&self) -> bool {
        match self {
            Self::Goodbye(goodbye) => {
                !matches!(goodbye, Goodbye::Elsewhere | Goodbye::Crowded | Goodbye::UnknownParty)
            }
            Self::Denied(denied) => matches!(denied, Denied::NotYours | Denied::Frozen),
            _ => false,
        }
    }

    /// Whether the other side is of another hub or version, which either side may have got wrong.
    pub(crate) fn is_mismatch(&self) -> bool {
        matches!(self, Self::Goodbye(Goodbye::WrongHub { .. } | Goodbye::Version { .. }))
    }

    /// Whether the other side did what no correct replica or relay ever does.
    pub fn is_misconduct(&self) -> bool {
        matches!(self, Self::BadReceipt(_) | Self::Nonsense(_))
    }

    pub(crate) fn nonsense(what: &str) -> Self {
        Self::Nonsense(what.into())
    }
}

impl From<io::Error> for Trouble {
    fn from(error: io::Error) -> Self {
        Self::Unreachable(error.to_string())
    }
}

impl From<frame::Error> for Trouble {
    fn from(error: frame::Error) -> Self {
        match error {
            frame::Error::Closed | frame::Error::Io(_) => Self::Unreachable(error.to_string()),
            _ => Self::Nonsense(error.to_string()),
        }
    }
}
