//! Reaches a peer through a third replica, while the direct link is cut.
//!
//! The third replica passes on the bytes of whole streams, so every purpose works as it does directly.
//! One such step is enough: the majority that follows the leader and any other majority have a member
//! in common.
//!
//! Probes never take a detour. So the duties still judge the direct links, and the lead still moves
//! to a replica that needs none.

use std::{collections::BTreeMap, io, sync::Arc};

use meterline_host::{Stream, note_rare};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional},
    time::{Instant, sleep},
};

use super::{Peers, Purpose, Report, within};
use crate::{ReplicaId, error::invalid, leadership::health::Stall, node::Node, timeouts::Timeouts};

/// For each peer that needs a detour, the replicas through which one leads.
pub type Detours = BTreeMap<ReplicaId, Vec<ReplicaId>>;

/// Decides which peers need a detour. It does no I/O.
#[derive(Default)]
pub struct Planner(BTreeMap<ReplicaId, Stall<()>>);

impl Planner {
    pub fn look(
        &mut self,
        now: Instant,
        timeouts: Timeouts,
        peers: impl Iterator<Item = ReplicaId>,
        ours: &Report,
        reports: &[(ReplicaId, Report)],
    ) -> Detours {
        let plan = |peer| {
            let between = reports.iter().filter(|(id, it)| ours.reaches(*id) && it.reaches(peer));
            let between = Vec::from_iter(between.map(|(id, _)| *id));
            let is_cut = !ours.reaches(peer) && !between.is_empty();
            let cut_for = self.0.entry(peer).or_default().look(now, is_cut.then_some(()));
            // Replicas notice a start or a death at different times, up to a link's timeout apart.
            (cut_for >= timeouts.link()).then_some((peer, between))
        };
        peers.filter_map(plan).collect()
    }
}

impl Peers {
    pub fn has_detour(&self, peer: ReplicaId) -> bool {
        self.detours.lock().contains_key(&peer)
    }

    /// The replica through which the next stream to `peer` should go, if any.
    pub(super) fn choose_detour(&self, peer: ReplicaId) -> Option<ReplicaId> {
        let detours = self.detours.lock();
        detours.get(&peer).map(|between| between[self.system.random() as usize % between.len()])
    }

    pub(super) async fn connect_through(
        &self,
        between: ReplicaId,
        peer: ReplicaId,
    ) -> io::Result<Stream> {
        let mut stream = self.open_leg(between, Purpose::DetourTo, peer).await?;
        // This byte says that the second leg is open too.
        stream.read_u8().await?;
        note_rare("detour");
        Ok(stream)
    }

    async fn open_leg(
        &self,
        to: ReplicaId,
        purpose: Purpose,
        far_end: ReplicaId,
    ) -> io::Result<Stream> {
        let mut stream = self.connect_directly(to).await?;
        stream.write_all(&borsh::to_vec(&(self.hello(purpose), far_end))?).await?;
        stream.flush().await?;
        Ok(stream)
    }
}

/// Reads which replica is at the far end of a detour, whose leg `neighbour` has opened.
pub async fn far_end(
    node: &Node,
    neighbour: ReplicaId,
    stream: &mut Stream,
) -> io::Result<ReplicaId> {
    let id = ReplicaId(stream.read_u8().await?);
    let is_third = id != neighbour && node.members.contacts().contains(&id);
    if is_third { Ok(id) } else { Err(invalid("a detour needs three members")) }
}

/// Passes on one stream that `from` has opened, until it ends or the direct link is back.
pub async fn pass_on(node: Arc<Node>, from: ReplicaId, mut first_leg: Stream) -> io::Result<()> {
    let (to, mut second_leg) = within(node.peers.timeouts().link(), async {
        let to = far_end(&node, from, &mut first_leg).await?;
        let second_leg = node.peers.open_leg(to, Purpose::DetourFrom, from).await?;
        first_leg.write_u8(0).await?;
        first_leg.flush().await?;
        Ok((to, second_leg))
    })
    .await?;
    let is_needless = || node.reports().iter().any(|(id, it)| *id == from && it.reaches(to));
    let needless = async {
        while !is_needless() {
            sleep(node.peers.timeouts().link()).await;
        }
    };
    tokio::select! {
        biased;
        copied = copy_bidirectional(&mut first_leg, &mut second_leg) => copied.map(drop),
        () = needless => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::Tuning;

    #[test]
    fn a_detour_is_taken_only_round_a_lasting_cut_and_through_a_replica_that_reaches_both() {
        // Whom replicas 0, 1 and 2 reach, and for how long. The peer is replica 2.
        for (case, reaches, ms, is_taken) in [
            ("no cut", [0b110, 0b101, 0b011], 1000, false),
            ("a cut", [0b010, 0b101, 0b010], 1000, true),
            ("the peer has just started", [0b010, 0b101, 0b010], 900, false),
            ("the peer is dead", [0b010, 0b001, 0], 1000, false),
            ("we reach nobody", [0, 0b101, 0b011], 1000, false),
        ] {
            let timeouts = Timeouts::new(&Tuning::default(), Duration::ZERO);
            let reports = reaches.map(|reaches| Report { reaches, ..Report::default() });
            let theirs = [1, 2].map(|id| (ReplicaId(id), reports[usize::from(id)]));
            let (mut planner, start) = (Planner::default(), Instant::now());
            let [_, detours] = [0, ms].map(|ms| {
                let now = start + Duration::from_millis(ms);
                planner.look(now, timeouts, [ReplicaId(2)].into_iter(), &reports[0], &theirs)
            });
            let expected = is_taken.then(|| (ReplicaId(2), vec![ReplicaId(1)]));
            assert_eq!(detours, Detours::from_iter(expected), "{case}");
        }
    }
}
