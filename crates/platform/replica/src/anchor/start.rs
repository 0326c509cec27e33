//! Collects the anchors for a start, before Raft has stored anything.

use std::collections::BTreeMap;

use futures_util::{StreamExt, future::join_all, stream::FuturesUnordered};
use meterline_host::note_rare;
use tokio::time::{Instant, sleep, sleep_until};

use super::{
    Keeper, Keepers,
    link::{DUE_WITHIN, Link, RETRY_AFTER},
    rule::{Decision, Evidence, Word, decide},
};
use crate::{
    barrier::Round,
    fork::{self, Claim},
    net::Report,
    node::Node,
};

/// Whether this replica may start Raft beside the peers of this round. If so, it remembers the newest
/// anchor that it was shown.
pub async fn permits(node: &Node, round: &Round<'_>) -> bool {
    let Some(anchoring) = node.anchoring.as_ref().filter(|_| node.raft.get().is_none()) else {
        return true;
    };
    let runs = |(id, it): &&(_, Report)| it.is_voter && round.group.is_voter(*id);
    let running = Vec::from_iter(round.answers.iter().filter(runs).map(|(_, it)| it));
    let has_majority = running.len() >= round.group.majority();
    let commits = running.iter().filter(|_| has_majority).filter_map(|it| it.committed);
    let mut shown = Vec::from_iter(commits.map(|claim| (u64::MAX, claim)));
    let held = join_all(shown.iter().map(|(_, claim)| is_in_newest_log(node, round, *claim))).await;

    let has_ended = node.standing.lock().has_ended;
    let keepers = Keepers::recall(&*node.host.disk).filter(|_| !has_ended).unwrap_or_default();
    let committees = keepers.all();
    let ask = async |validator: &Keeper| {
        let link = Link::open(node, &anchoring.key, &keepers, validator).await;
        let (word, anchor) = match link.map(|link| link.held()) {
            Err(_) => (Word::Away, None),
            Ok(None) => (Word::Agrees { era: 0 }, None),
            Ok(Some((era, claim))) => match is_in_newest_log(node, round, claim).await {
                Some(true) => (Word::Agrees { era }, Some((era, claim))),
                Some(false) => (Word::Objects { era }, None),
                None => (Word::Away, None),
            },
        };
        (validator.clone(), word, anchor)
    };
    let mut answers: FuturesUnordered<_> = keepers.members().into_iter().map(ask).collect();
    let (mut words, due) = (BTreeMap::new(), Instant::now() + DUE_WITHIN);
    loop {
        let standing = super::update(node);
        let evidence = Evidence {
            running: running.len(),
            holds_their_commits: held.iter().all(|it| *it == Some(true)),
            majority: round.group.majority(),
            committees: &committees,
            words: &words,
            is_overdue: Instant::now() >= due,
            era: standing.era,
            is_waived: standing.is_waived,
        };
        let (decision, era) = (decide(&evidence), evidence.newest_era());
        if decision == Decision::Go {
            let mut standing = node.standing.lock();
            standing.era = era;
            running.iter().for_each(|voter| standing.hear(voter));
            let valid = shown.into_iter().filter(|(of, _)| *of >= era).map(|(_, claim)| claim);
            standing.begin(valid.max_by_key(|claim| claim.position().index));
            return true;
        }
        if decision != Decision::Wait || has_majority || answers.is_empty() {
            note(node, round, decision, has_majority);
            sleep(RETRY_AFTER).await;
            return false;
        }
        if evidence.is_overdue {
            node.standing.lock().is_asking = true;
        }
        tokio::select! {
            biased;
            Some((validator, word, anchor)) = answers.next() => {
                words.insert(validator, word);
                shown.extend(anchor);
            }
            () = sleep_until(due), if Instant::now() < due => {}
        }
    }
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

fn note(node: &Node, round: &Round, decision: Decision, has_majority: bool) {
    let mut standing = node.standing.lock();
    standing.is_asking = decision == Decision::Wait && !has_majority;
    if let Decision::Refuse { era } = decision {
        note_rare("start-refused");
        standing.lacked = standing.lacked.max(Some(era));
        standing.was_refused_with_all |= round.silent().next().is_none();
    }
}

/// `None` if the peer that has that log does not say.
async fn is_in_newest_log(node: &Node, round: &Round<'_>, claim: Claim) -> Option<bool> {
    let newest = round.answers.iter().max_by_key(|(_, it)| it.last);
    match newest.filter(|(_, it)| it.last >= node.log.last()) {
        Some((id, it)) => Some(!fork::compare(node, *id, it.boot, claim).await?.lacks_ours),
        None => Some(!fork::is_lacking(node, claim).await),
    }
}
