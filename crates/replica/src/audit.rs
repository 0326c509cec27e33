//! Replicas compare their results as they go (R8).
//!
//! Digests are rolling, so a difference shows at every later entry and sampling misses nothing.

use std::sync::Arc;

use futures_util::future::join_all;
use tokio::time::sleep;

use crate::{
    Error,
    net::{Call, Reply},
    node::Node,
    recover,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Verdict {
    /// As far as anybody said.
    Agreed,
    /// Somebody is wrong, but no majority says that it is us.
    Disputed,
    Outvoted,
}

fn judge(ours: u64, theirs: &[u64], majority: usize) -> Verdict {
    let holders = |digest| theirs.iter().filter(|other| *other == digest).count();
    if theirs.iter().any(|digest| *digest != ours && holders(digest) >= majority) {
        Verdict::Outvoted
    } else if holders(&ours) < theirs.len() {
        Verdict::Disputed
    } else {
        Verdict::Agreed
    }
}

pub async fn run(node: Arc<Node>) {
    let mut before = Verdict::Agreed;
    loop {
        sleep(node.config.tuning.heartbeats(5)).await;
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
        if verdict == Verdict::Disputed && before == Verdict::Agreed {
            tracing::error!(index, "another replica's results differ from this one's");
        }
        before = verdict;
    }
}

/// Compares at the newest entry that we and a majority of the group, not counting us, have applied.
async fn compare(node: &Node) -> Option<(u64, Verdict)> {
    let reports = node.reports();
    let mut applied: Vec<_> = reports.iter().map(|(_, report)| report.applied).collect();
    applied.sort_unstable_by(|a, b| b.cmp(a));
    applied.truncate(node.config.majority());
    let index = node.progress.applied().min(*applied.last()?);
    let ours = node.progress.digest_at(index)?;

    let call = Call::Digest { index };
    let replies = join_all(reports.iter().map(|(peer, _)| node.peers.call(*peer, &call))).await;
    let digest = |reply| if let Ok(Reply::Digest(digest)) = reply { Some(digest) } else { None };
    let theirs: Vec<_> = replies.into_iter().filter_map(digest).collect();
    Some((index, judge(ours, &theirs, node.config.majority())))
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, judge};

    #[test]
    fn only_a_majority_that_agrees_can_outvote_a_replica() {
        let ours = 7;
        let cases: [(&[u64], usize, _); 8] = [
            (&[], 1, Agreed),
            (&[7, 7], 2, Agreed),
            (&[7, 8], 2, Disputed),
            (&[8], 2, Disputed),
            (&[8, 9], 2, Disputed),
            (&[8, 8], 2, Outvoted),
            (&[8, 8, 7, 9], 3, Disputed),
            (&[8, 8, 7, 8], 3, Outvoted),
        ];
        for (theirs, majority, verdict) in cases {
            assert_eq!(judge(ours, theirs, majority), verdict, "{theirs:?}");
        }
    }
}
