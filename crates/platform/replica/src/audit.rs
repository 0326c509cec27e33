//! Replicas compare their results as they go (R8).
//!
//! Digests are rolling, so a difference shows at every later entry and sampling misses nothing.
//! A replica that a majority contradicts stops. If replicas differ and no result has a majority,
//! as when one of three is down or behind, none of them serves until a majority agrees with it again.
//! Answers and checkpoints do not wait for these verdicts, but for `confirm`.

use std::sync::{Arc, atomic::Ordering::Relaxed};

use futures_util::future::join_all;

use crate::{
    Error, ReplicaId, fork,
    net::{Call, Reply, Report},
    node::Node,
    recover,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    /// Nobody differs, but too few answered to make a majority.
    Unchallenged,
    /// Nobody differs, and a majority of the group has our result.
    Agreed,
    /// Somebody is wrong, and a majority of the group has our result.
    Upheld,
    /// Somebody is wrong, and no result has a majority.
    Disputed,
    Outvoted,
}

/// `own_votes` is 0 at a learner.
fn judge(ours: u64, theirs: &[u64], majority: usize, own_votes: usize) -> Verdict {
    let holders = |digest| theirs.iter().filter(|other| *other == digest).count();
    if theirs.iter().any(|digest| *digest != ours && holders(digest) >= majority) {
        return Verdict::Outvoted;
    }
    let somebody_differs = holders(&ours) < theirs.len();
    let we_have_a_majority = own_votes + holders(&ours) >= majority;
    match (somebody_differs, we_have_a_majority) {
        (false, false) => Verdict::Unchallenged,
        (false, true) => Verdict::Agreed,
        (true, true) => Verdict::Upheld,
        (true, false) => Verdict::Disputed,
    }
}

pub async fn run(node: Arc<Node>) {
    let mut before = Verdict::Agreed;
    // The newest entry at which this replica's result has been disputed.
    let mut disputed_at = 0;
    loop {
        node.pulse.heartbeats(5).await;
        // Until then its disk may be of another history, which no majority may erase (see `fork`).
        if node.raft.get().is_none() {
            continue;
        }
        let Some((index, verdict)) = compare(&node).await else { continue };
        if verdict == Verdict::Outvoted {
            // The note first, or a restart could bring the bad state back from a checkpoint.
            let disk = node.host.disk.clone();
            let note = async move { recover::leave_note(&*disk, recover::DIVERGED).await };
            if let Err(error) = node.disk.reader.run(note).await {
                tracing::error!(%error, "empty this replica's folder before starting it again");
            }
            return node.disk.alarm.raise(Error::Diverged(index));
        }
        match verdict {
            Verdict::Disputed => {
                disputed_at = index.max(disputed_at);
                node.is_disputed.store(true, Relaxed);
            }
            // A peer that is behind agrees only about the time before the difference.
            Verdict::Agreed | Verdict::Upheld if index < disputed_at => {}
            Verdict::Agreed | Verdict::Upheld => node.is_disputed.store(false, Relaxed),
            // A dispute does not end merely because the other side has fallen silent.
            Verdict::Unchallenged | Verdict::Outvoted => {}
        }
        if verdict != before && matches!(verdict, Verdict::Disputed | Verdict::Upheld) {
            tracing::error!(index, ?verdict, "another replica's results differ from this one's");
        }
        before = verdict;
    }
}

/// Compares at the newest entry that a majority with us in it has applied, so that a peer which is
/// behind hides nothing. To be outvoted takes a majority without us, which may have come less far.
async fn compare(node: &Node) -> Option<(u64, Verdict)> {
    let (mut reports, majority) = (node.reports(), node.members.majority());
    reports.retain(|(id, _)| node.members.is_voter(*id));
    let newest = compare_with(node, &reports, majority - own_votes(node)).await;
    if matches!(newest, Some((_, Verdict::Disputed)))
        && let Some(older @ (_, Verdict::Outvoted)) = compare_with(node, &reports, majority).await
    {
        return Some(older);
    }
    newest
}

/// Compares at the newest entry that we and so many `peers` have applied.
async fn compare_with(
    node: &Node,
    reports: &[(ReplicaId, Report)],
    peers: usize,
) -> Option<(u64, Verdict)> {
    let mut applied: Vec<_> = reports.iter().map(|(_, report)| report.applied).collect();
    applied.sort_unstable_by(|a, b| b.cmp(a));
    applied.truncate(peers);
    let index = node.progress.applied().min(*applied.last()?);
    let ours = node.progress.digest_at(index)?;

    let call = Call::Digest { index };
    let replies = join_all(reports.iter().map(|(peer, _)| node.peers.call(*peer, &call))).await;
    // A peer of another history has applied other commands, and must not have ours erased.
    let is_ours = |entry: Option<_>| !entry.is_some_and(|it| fork::has_another(node, it));
    let digest = |reply| match reply {
        Ok(Reply::Digest(digest, entry)) if is_ours(entry) => Some(digest),
        _ => None,
    };
    let theirs: Vec<_> = replies.into_iter().filter_map(digest).collect();
    Some((index, judge(ours, &theirs, node.members.majority(), own_votes(node))))
}

fn own_votes(node: &Node) -> usize {
    node.members.is_voter(node.config.id).into()
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, judge};

    #[test]
    fn only_a_majority_that_agrees_can_outvote_a_replica() {
        let ours = 7;
        let cases: [(&[u64], usize, _); 11] = [
            (&[], 1, Agreed),
            (&[7, 7], 2, Agreed),
            (&[], 2, Unchallenged),
            (&[7], 3, Unchallenged),
            (&[7, 8], 2, Upheld),
            (&[7, 7, 8, 8], 3, Upheld),
            (&[8], 2, Disputed),
            (&[8, 9], 2, Disputed),
            (&[8, 8], 2, Outvoted),
            (&[8, 8, 7, 9], 3, Disputed),
            (&[8, 8, 7, 8], 3, Outvoted),
        ];
        for (theirs, majority, verdict) in cases {
            assert_eq!(judge(ours, theirs, majority, 1), verdict, "{theirs:?}");
        }
        assert_eq!(judge(ours, &[7, 8], 2, 0), Disputed, "a learner breaks no tie");
    }
}
