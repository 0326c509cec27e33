//! Keeps the validators' anchors, and the folder's note of those validators, up to date.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_host::note_rare;
use meterline_protocol::PublicKey;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Anchoring, Keepers,
    link::{DUE_WITHIN, Link, RETRY_AFTER},
    rule::{Decision, Evidence, Word, decide},
};
use crate::{fork, node::Node, raft::Raft, reads};

/// This bounds what a restore can lose unnoticed. Each anchor costs a validator one write.
const ANCHOR_EVERY: Duration = Duration::from_secs(1);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

type Words = watch::Sender<BTreeMap<PublicKey, Word>>;

pub async fn run(node: Arc<Node>, raft: Raft) {
    let Some(anchoring) = &node.anchoring else { return };
    let lead = async {
        let mut votes = node.log.votes();
        loop {
            votes.mark_unchanged();
            tokio::select! {
                biased;
                _ = votes.changed() => {}
                () = lead(&node, &raft, anchoring), if node.log.leader() == Some(node.config.id) => {}
            }
        }
    };
    tokio::join!(biased; lead, keep_note(&node, anchoring), complain(&node));
}

async fn keep_note(node: &Node, anchoring: &Anchoring) {
    let mut noted = Keepers::recall(&*node.host.disk);
    loop {
        // Until then the state may be one that is being replayed.
        node.until_serving().await;
        let keepers = (anchoring.keepers)();
        if keepers.committees.is_empty() {
            // Such a group has ended, and only says so.
            node.standing.lock().lacked = None;
        }
        if noted.as_ref() != Some(&keepers) {
            let note = keepers.clone().note(node.host.disk.clone());
            // A disk that fails is the log's to report.
            noted = node.disk.chores.run(note).await.ok().map(|()| keepers);
        }
        sleep(RETRY_AFTER).await;
    }
}

async fn complain(node: &Node) {
    loop {
        sleep(2 * DUE_WITHIN).await;
        let standing = *node.standing.lock();
        if standing.refused_in().is_some() {
            super::complain_of_old_copy();
        } else if !standing.is_anchored() && !standing.needs_adoption && node.report().serving {
            super::complain_of_silence();
        } else {
            continue;
        }
        sleep(COMPLAIN_EVERY).await;
    }
}

/// Returns when the keepers have changed.
async fn lead(node: &Node, raft: &Raft, anchoring: &Anchoring) {
    confirm_leadership(node, raft).await;
    let (keepers, words) = ((anchoring.keepers)(), Words::default());
    let keep = async |validator: (PublicKey, &str)| {
        loop {
            let Err(error) = keep(node, raft, anchoring, &keepers, validator, &words).await;
            tracing::debug!(%error, address = validator.1, "cannot replace an anchor");
            words.send_modify(|words| _ = words.entry(validator.0).or_insert(Word::Away));
            sleep(if node.standing.lock().is_anchored() { ANCHOR_EVERY } else { RETRY_AFTER })
                .await;
        }
    };
    let judge = async {
        let (mut heard, due) = (words.subscribe(), Instant::now() + DUE_WITHIN);
        while (anchoring.keepers)() == keepers {
            judge(node, &keepers, &heard.borrow_and_update(), Instant::now() >= due);
            let _ = timeout(RETRY_AFTER, heard.changed()).await;
        }
    };
    let keep_all = async {
        join_all(keepers.addresses().into_iter().map(keep)).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = judge => {}
        () = keep_all => {}
    }
}

fn judge(node: &Node, keepers: &Keepers, words: &BTreeMap<PublicKey, Word>, is_overdue: bool) {
    let mut standing = node.standing.lock();
    let evidence = Evidence {
        running: 0,
        holds_their_commits: true,
        majority: node.members.majority(),
        committees: &keepers.committees,
        words,
        is_overdue,
        era: standing.era,
        is_waived: false,
    };
    standing.era = evidence.newest_era();
    standing.needs_adoption = keepers.needs_adoption;
    match decide(&evidence) {
        Decision::Go => standing.is_confirmed |= !keepers.needs_adoption,
        Decision::Refuse { era } => standing.lacked = standing.lacked.max(Some(era)),
        Decision::Wait => {}
    }
}

/// A validator agrees once it has saved an anchor of this leader's.
async fn keep(
    node: &Node,
    raft: &Raft,
    anchoring: &Anchoring,
    keepers: &Keepers,
    validator: (PublicKey, &str),
    words: &Words,
) -> io::Result<Infallible> {
    let mut link = Link::open(node, &anchoring.key, keepers, validator).await?;
    let say = |word| words.send_if_modified(|words| words.insert(validator.0, word) != Some(word));
    loop {
        let (next, standing) = (Instant::now() + ANCHOR_EVERY, *node.standing.lock());
        let held = link.held().filter(|(era, _)| *era >= standing.era);
        if let Some((era, claim)) = held
            && !fork::has_committed(node, claim).await
        {
            // A leader that was deposed lacks its successor's anchors, and gets no further.
            confirm_leadership(node, raft).await;
            if !fork::has_committed(node, claim).await {
                note_rare("anchor-lacking");
                say(Word::Objects { era });
                sleep(RETRY_AFTER).await;
                continue;
            }
        }
        let era = held.map_or(standing.era, |(era, _)| era);
        // An old copy must not move the anchors of validators that have missed the newer history.
        if let Some(entry) = fork::newest_commit(node).filter(|_| standing.refused_in().is_none())
            && link.swap(era, entry).await?
        {
            say(Word::Agrees { era });
        }
        sleep_until(next).await;
    }
}

/// Returns once a majority has confirmed this leader, and it has applied all that was committed.
async fn confirm_leadership(node: &Node, raft: &Raft) {
    loop {
        match reads::index_as_leader(raft).await {
            Some(index) => return node.progress.reach(index).await,
            None => sleep(node.config.tuning.heartbeats(1)).await,
        }
    }
}
