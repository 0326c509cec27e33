//! Judges a start by its anchors, before Raft has stored anything.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use meterline_host::note_rare;
use tokio::time::{Instant, sleep, timeout_at};

use super::{
    Keeper,
    link::RETRY_AFTER,
    readings::{Latest, Reading, Readings},
    rule::{Decision, Evidence, Word, decide},
};
use crate::{
    barrier::Round,
    fork::{self, Claim},
    net::Report,
    node::Node,
};

/// One try at a start, which goes with one round of polls.
pub struct Attempt<'a> {
    node: &'a Node,
    readings: &'a Readings,
    began: Instant,
}

/// What lets a replica start Raft.
struct Permit {
    era: u64,
    /// The newest anchor that it was shown.
    shown: Option<Claim>,
}

impl<'a> Attempt<'a> {
    /// Call it before the peers are polled.
    pub fn begin(node: &'a Node, readings: &'a Readings) -> Self {
        Self { node, readings, began: Instant::now() }
    }

    /// Whether this replica may start Raft beside the peers of this round. If so, it remembers the
    /// newest anchor that it was shown.
    pub async fn permits(&self, round: &Round<'_>) -> bool {
        if self.node.anchoring.is_none() || self.node.raft.get().is_some() {
            return true;
        }
        let Some(Permit { era, shown }) = self.judge(round, Some(self.began)).await else {
            return false;
        };
        let mut standing = self.node.standing.lock();
        standing.hear_of_era(era);
        running(round).for_each(|voter| standing.hear(voter));
        standing.begin(shown);
        true
    }

    /// Disks that were refused make no majority, so the barrier never asks again. Yet this disk may be as
    /// old as theirs, and must then not count as intact. Or the anchor that they lack may be void, and a
    /// keeper that answers later shows that by its era.
    pub async fn reconsider(&self, round: &Round<'_>) {
        let is_old = || self.node.standing.lock().is_old();
        if !is_old() && !round.answers.iter().any(|(_, it)| it.is_old) {
            return;
        }
        loop {
            // Without a majority, the peers have left no anchor since they were polled.
            if let Some(Permit { era, .. }) = self.judge(round, None).await {
                return self.node.standing.lock().hear_of_era(era);
            }
            if is_old() || Instant::now() >= self.readings.due {
                return;
            }
            sleep(self.node.config.tuning.heartbeats(1)).await;
        }
    }

    /// Waits a moment for enough keepers to answer. If it permits nothing, the standing says why.
    /// An objection that was first read after `objections_until` is not noted.
    async fn judge(&self, round: &Round<'_>, objections_until: Option<Instant>) -> Option<Permit> {
        let (node, readings) = (self.node, self.readings);
        let (running_count, majority) = (running(round).count(), round.group.majority());
        let has_majority = running_count >= majority;
        let commits = running(round).filter(|_| has_majority).filter_map(|it| it.committed);
        let commits = Vec::from_iter(commits);
        let held = join_all(commits.iter().map(|it| is_in_newest_log(node, round, *it))).await;

        let (mut news, ends_at) = (readings.latest.subscribe(), Instant::now() + RETRY_AFTER);
        loop {
            let asks = !has_majority && !node.standing.lock().has_ended;
            let is_overdue = Instant::now() >= readings.due;
            let latest = if asks { news.borrow_and_update().clone() } else { Latest::new() };
            let (words, anchors) = words_of(node, round, &latest).await;
            let standing = super::update(node);
            let evidence = Evidence {
                running: running_count,
                holds_their_commits: held.iter().all(|it| *it == Some(true)),
                majority,
                committees: if asks { &readings.keepers.committees } else { &[] },
                words: &words,
                is_overdue,
                era: standing.era,
                is_waived: standing.is_waived,
            };
            match decide(&evidence) {
                Decision::Go => {
                    let era = evidence.newest_era();
                    let valid = anchors.into_iter().filter(|it| it.0 >= era).map(|it| it.1);
                    let shown = valid.chain(commits).max_by_key(|claim| claim.position().index);
                    return Some(Permit { era, shown });
                }
                Decision::Refuse { era } => {
                    // The peers may have gone on since they were polled, and left a later anchor.
                    let is_earlier =
                        |keeper| objections_until.is_none_or(|at| latest[keeper].1 < at);
                    if words.iter().any(|it| *it.1 == Word::Objects { era } && is_earlier(it.0)) {
                        note_refusal(node, round, era);
                    }
                    return None;
                }
                Decision::Wait => {
                    let are_all_heard = latest.len() == readings.keepers.members().len();
                    node.standing.lock().is_asking = asks && (is_overdue || are_all_heard);
                    timeout_at(ends_at, news.changed()).await.ok()?.ok().filter(|()| asks)?;
                }
            }
        }
    }
}

/// The voters that are past their barriers.
fn running<'a>(round: &'a Round<'_>) -> impl Iterator<Item = &'a Report> {
    let runs = |(id, it): &&(_, Report)| it.is_voter && round.group.is_voter(*id);
    round.answers.iter().filter(runs).map(|(_, it)| it)
}

/// Also returns the anchors that the newest log holds.
async fn words_of(
    node: &Node,
    round: &Round<'_>,
    latest: &Latest,
) -> (BTreeMap<Keeper, Word>, Vec<(u64, Claim)>) {
    let mut anchors = Vec::new();
    for (reading, _) in latest.values() {
        if let Reading::Holds(Some(anchor)) = *reading
            && !anchors.contains(&anchor)
        {
            anchors.push(anchor);
        }
    }
    let held = join_all(anchors.iter().map(|it| is_in_newest_log(node, round, it.1))).await;
    let is_held = |anchor| *anchors.iter().zip(&held).find(|it| *it.0 == anchor)?.1;
    let word = |reading| match reading {
        Reading::Away => Word::Away,
        Reading::Holds(None) => Word::Agrees { era: 0 },
        Reading::Holds(Some(anchor @ (era, _))) => match is_held(anchor) {
            Some(true) => Word::Agrees { era },
            Some(false) => Word::Objects { era },
            None => Word::Away,
        },
    };
    let words = latest.iter().map(|(keeper, (reading, _))| (keeper.clone(), word(*reading)));
    (words.collect(), anchors.iter().copied().filter(|it| is_held(*it) == Some(true)).collect())
}

/// A leader has committed this entry through a majority without this replica, so that one is running.
pub fn take_leaders_word(node: &Node, entry: Claim) {
    node.standing.lock().begin(Some(entry));
}

/// Says why the last attempt has failed, if it was for the anchors. Returns whether that is all.
pub fn complain(node: &Node) -> bool {
    let standing = *node.standing.lock();
    if standing.refused_in().is_some() {
        super::complain_of_old_copy();
    } else if standing.is_asking {
        super::complain_of_silence();
    }
    standing.is_asking
}

fn note_refusal(node: &Node, round: &Round, era: u64) {
    note_rare("start-refused");
    let mut standing = node.standing.lock();
    standing.is_asking = false;
    standing.lacked = standing.lacked.max(Some(era));
    standing.was_refused_with_all |= round.silent().next().is_none();
}

/// `None` if the peer that has that log does not say.
async fn is_in_newest_log(node: &Node, round: &Round<'_>, claim: Claim) -> Option<bool> {
    let newest = round.answers.iter().max_by_key(|(_, it)| it.last);
    match newest.filter(|(_, it)| it.last >= node.log.last()) {
        Some((id, it)) => Some(!fork::compare(node, *id, it.boot, claim).await?.lacks_ours),
        None => Some(!fork::is_lacking(node, claim).await),
    }
}
