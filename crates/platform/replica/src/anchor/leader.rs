//! Keeps the validators' anchors, and the folder's note of those validators, up to date.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_host::note_rare;
use parking_lot::Mutex;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Anchoring, Keeper, Keepers,
    link::{DUE_WITHIN, Link, RETRY_AFTER},
    rule::{Decision, Evidence, Word, decide},
};
use crate::{fork, node::Node, raft::Raft, reads};

/// This bounds what a restore can lose unnoticed. Each anchor costs a validator one write.
const ANCHOR_EVERY: Duration = Duration::from_secs(1);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// One leader's dealings with one list of keepers.
struct Tenure<'a> {
    node: &'a Node,
    raft: &'a Raft,
    anchoring: &'a Anchoring,
    keepers: Keepers,
    began: Instant,
    words: watch::Sender<BTreeMap<Keeper, Word>>,
    /// When each last showed that it holds the newest anchor.
    saved_at: Mutex<BTreeMap<Keeper, Instant>>,
}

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
    let (keepers, began) = ((anchoring.keepers)(), Instant::now());
    let (words, saved_at) = Default::default();
    let tenure = Tenure { node, raft, anchoring, keepers, began, words, saved_at };
    let judge = async {
        let mut heard = tenure.words.subscribe();
        while (anchoring.keepers)() == tenure.keepers {
            judge(node, &tenure.keepers, &heard.borrow_and_update(), began.elapsed() >= DUE_WITHIN);
            let _ = timeout(RETRY_AFTER, heard.changed()).await;
        }
    };
    let keep_all = async {
        join_all(tenure.keepers.members().into_iter().map(|it| tenure.serve(it))).await;
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = judge => {}
        () = keep_all => {}
    }
}

fn judge(node: &Node, keepers: &Keepers, words: &BTreeMap<Keeper, Word>, is_overdue: bool) {
    let (mut standing, committees) = (node.standing.lock(), keepers.all());
    let evidence = Evidence {
        running: 0,
        holds_their_commits: true,
        majority: node.members.majority(),
        committees: &committees,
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

impl Tenure<'_> {
    async fn serve(&self, keeper: &Keeper) {
        loop {
            if let Err(error) = self.keep(keeper).await {
                tracing::debug!(%error, address = keeper.1, "cannot replace an anchor");
                self.words.send_modify(|it| _ = it.entry(keeper.clone()).or_insert(Word::Away));
                let is_anchored = self.node.standing.lock().is_anchored();
                sleep(if is_anchored { ANCHOR_EVERY } else { RETRY_AFTER }).await;
            }
            while !self.is_needed(keeper) {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    fn is_needed(&self, keeper: &Keeper) -> bool {
        let (saved_at, mut committees) = (self.saved_at.lock(), self.keepers.committees.iter());
        let is_fresh =
            |it: &Keeper| saved_at.get(it).unwrap_or(&self.began).elapsed() < 2 * ANCHOR_EVERY;
        committees.any(|it| it.members.contains(keeper) || !it.has_quorum(is_fresh))
    }

    /// A validator agrees once it has saved an anchor of this leader's. A stand-in that is not needed is
    /// only read.
    async fn keep(&self, keeper: &Keeper) -> io::Result<()> {
        let node = self.node;
        let mut link = Link::open(node, &self.anchoring.key, &self.keepers, keeper).await?;
        let say =
            |word| self.words.send_if_modified(|it| it.insert(keeper.clone(), word) != Some(word));
        loop {
            let (next, standing) = (Instant::now() + ANCHOR_EVERY, *node.standing.lock());
            let held = link.held().filter(|(era, _)| *era >= standing.era);
            if let Some((era, claim)) = held
                && !fork::has_committed(node, claim).await
            {
                // A leader that was deposed lacks its successor's anchors, and gets no further.
                confirm_leadership(node, self.raft).await;
                if !fork::has_committed(node, claim).await {
                    note_rare("anchor-lacking");
                    say(Word::Objects { era });
                    sleep(RETRY_AFTER).await;
                    continue;
                }
            }
            let era = held.map_or(standing.era, |(era, _)| era);
            if !self.is_needed(keeper) {
                say(Word::Agrees { era });
                return Ok(());
            }
            // An old copy must not move the anchors of keepers that have missed the newer history.
            if let Some(entry) =
                fork::newest_commit(node).filter(|_| standing.refused_in().is_none())
                && link.swap(era, entry).await?
            {
                self.saved_at.lock().insert(keeper.clone(), Instant::now());
                say(Word::Agrees { era });
            }
            sleep_until(next).await;
        }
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
