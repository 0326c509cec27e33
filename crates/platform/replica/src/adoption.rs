//! Who vouches for a disk that its machine did not write last. This module does no I/O.
//!
//! Such a disk may be any old copy, so the restart barrier does not count it as intact. An intact
//! majority brings it up to date. Without one, it must be *adopted*: by an operator, or as a founding
//! folder, by a witness outside the group which knows that the group has never run.
//!
//! An adoption is kept only in this process's memory, so no backup can hold it.

use meterline_protocol::Awaited;

#[derive(Clone, Copy, Debug, Default)]
pub struct Adoption {
    /// Whether this machine's watermark speaks for the disk, as it was at this start.
    pub is_known_to_machine: bool,
    pub is_adopted: bool,
    /// No witness will say that the group has never run.
    pub is_founding_denied: bool,
    /// What the last round of polls showed.
    pub lacks_majority: bool,
    pub looks_newly_founded: bool,
    /// See `fork`.
    pub keeps_apart: bool,
    pub has_forked: bool,
}

impl Adoption {
    pub fn is_needed(&self) -> bool {
        !self.is_known_to_machine && !self.is_adopted
    }

    /// Whose word the group needs, if its peers' answers cannot let it go on.
    pub fn awaited(&self) -> Option<Awaited> {
        let is_founding = self.looks_newly_founded && !self.is_founding_denied;
        (self.lacks_majority || self.keeps_apart).then_some(if is_founding {
            Awaited::Founding
        } else {
            Awaited::Operator
        })
    }
}
