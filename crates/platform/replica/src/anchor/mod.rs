//! A snapshot of a whole machine restores its watermark with its disk, so a group whose machines were
//! restored passes the restart barrier. Only something outside the group can show it to be old (R7).
//!
//! So validators keep the group's **anchor**, which names a committed entry and its run.
//!
//! - The `leader` replaces it once a second. No command waits for that.
//! - Every `start` collects anchors before it runs Raft, from a running majority or from a quorum of
//!   validators. It goes on only if the newest log holds them all. So a group that is refused has
//!   stored no vote and no entry, and there is nothing to undo.
//! - A group that had no running majority answers once its next anchor is confirmed. From then on, no
//!   copy from before this start can start.
//!
//! `rule` decides all of that, and `model::anchors` checks it.

mod keepers;
pub mod leader;
mod link;
pub mod readings;
pub mod rule;
pub mod start;

use meterline_protocol::{Awaited, SecretKey};

use self::keepers::Keeper;
pub use self::keepers::{Committee, Keepers};
use crate::{fork::Claim, net::Report, node::Node};

/// What a replica's owner tells it, if its group has an anchor.
pub struct Anchoring {
    /// Every replica of the group has this key, and validators know it.
    pub key: SecretKey,
    /// By the state that this replica has applied. It must be brief.
    pub keepers: Box<dyn Fn() -> Keepers + Send + Sync>,
}

/// What a replica has learned since its start. No backup can hold it.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// The newest anchor that this start was shown. Its log may have yet to reach that.
    pub shown: Option<Claim>,
    /// The highest that it has heard of. Anchors of earlier eras are void.
    pub era: u64,
    /// The era of an anchor that the group lacks.
    lacked: Option<u64>,
    /// Its start was refused although it had heard every peer.
    was_refused_with_all: bool,
    /// Its start has asked validators, and too few have answered.
    pub is_asking: bool,
    /// A quorum holds an anchor of this group from after it last had no running majority.
    is_confirmed: bool,
    /// An operator has said that this start needs no validator's word.
    is_waived: bool,
    needs_adoption: bool,
    /// See [`crate::Replica::note_end`].
    pub has_ended: bool,
}

impl Standing {
    pub fn refused_in(&self) -> Option<u64> {
        self.lacked.filter(|era| *era >= self.era)
    }

    /// Such a disk is not intact. One newer disk that holds the anchor may still lack later commits.
    pub fn is_old(&self) -> bool {
        self.was_refused_with_all && self.refused_in().is_some() && !self.has_ended
    }

    fn begin(&mut self, shown: Option<Claim>) {
        *self =
            Self { shown, lacked: None, was_refused_with_all: false, is_asking: false, ..*self };
    }

    /// Whether its owner may answer clients, as far as anchors go.
    pub fn is_anchored(&self) -> bool {
        (self.is_confirmed || self.is_waived) && self.refused_in().is_none()
    }

    /// `is_serving` says that nothing else holds it back.
    pub fn awaited(&self, is_serving: bool) -> Option<Awaited> {
        if self.refused_in().is_some() || self.needs_adoption && !self.is_anchored() {
            return Some(Awaited::Operator);
        }
        (self.is_asking || is_serving && !self.is_anchored()).then_some(Awaited::Validators)
    }

    /// An operator's word. It voids the anchors that were found lacking, and none that is found later.
    pub fn adopt(&mut self, peers_refused_in: Option<u64>) {
        let lacked = self.lacked.max(peers_refused_in);
        self.era = self.era.max(lacked.map_or(0, |era| era.saturating_add(1)));
        self.is_waived = true;
    }

    fn hear_of_era(&mut self, era: u64) {
        self.era = self.era.max(era);
    }

    fn hear(&mut self, voter: &Report) {
        self.hear_of_era(voter.era);
        self.is_confirmed |= voter.is_anchored;
    }
}

/// Takes over what the peers have found, and returns the standing that results.
pub fn update(node: &Node) -> Standing {
    let (reports, ballot) = (node.reports(), node.log.ballot());
    let mut standing = node.standing.lock();
    for (_, report) in reports.iter().filter(|(id, _)| node.members.is_voter(*id)) {
        standing.hear_of_era(report.era);
        if node.raft.get().is_some() {
            standing.hear(report);
        }
        // Any other peer may be of another history.
        if report.leading && report.ballot == ballot && node.raft.get().is_some() {
            standing.lacked = standing.lacked.max(report.refused_in);
        }
    }
    if node.config.unsafe_skip_restart_barrier || node.anchoring.is_none() {
        standing.adopt(None);
    }
    *standing
}

fn complain_of_old_copy() {
    tracing::error!(
        "others hold an anchor that this group lacks, so it runs on old copies of its folders. \
         Start it on the newest ones, or see \"Restored machines\" in docs/replicas.md. `member \
         adopt` goes on from these, and loses all that came later"
    );
}

fn complain_of_silence() {
    tracing::warn!(
        "most of this group's replicas have restarted. It serves once a quorum of validators shows \
         that its state is not old: start those. If you are sure that the machines were not \
         restored, run `member adopt` at each"
    );
}
