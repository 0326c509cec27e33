//! Keeps the keepers' anchors, and the folder's note of those keepers, up to date.

use std::{collections::BTreeMap, convert::Infallible, io, sync::Arc, time::Duration};

use futures_util::future::join_all;
use meterline_host::note_rare;
use tokio::{
    sync::watch,
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    Anchoring, Keeper, Keepers,
    link::{DUE_WITHIN, Link, RETRY_AFTER},
    rule::{Decision, Evidence, Word, decide},
};
use crate::{
    fork::{self, Claim},
    node::Node,
    raft::Raft,
    reads,
};

/// This bounds what a restore can lose unnoticed. Each anchor costs a keeper one write.
const ANCHOR_EVERY: Duration = Duration::from_secs(1);
const COMPLAIN_EVERY: Duration = Duration::from_secs(10);

/// One leader's dealings with one list of keepers.
struct Tenure<'a> {
    node: &'a Node,
    raft: &'a Raft,
    anchoring: &'a Anchoring,
    keepers: Keepers,
    words: watch::Sender<BTreeMap<Keeper, Word>>,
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
    let tenure = Tenure { node, raft, anchoring, keepers, words: Default::default() };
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

impl Tenure<'_> {
    async fn serve(&self, keeper: &Keeper) {
        loop {
            let Err(error) = self.keep(keeper).await;
            tracing::debug!(%error, address = keeper.1, "cannot replace an anchor");
            self.words.send_modify(|it| _ = it.entry(keeper.clone()).or_insert(Word::Away));
            let is_anchored = self.node.standing.lock().is_anchored();
            sleep(if is_anchored { ANCHOR_EVERY } else { RETRY_AFTER }).await;
        }
    }

    /// A keeper agrees once it has taken an anchor of this leader's.
    async fn keep(&self, keeper: &Keeper) -> io::Result<Infallible> {
        let node = self.node;
        let mut link = Link::open(node, &self.anchoring.key, &self.keepers, keeper).await?;
        let say =
            |word| self.words.send_if_modified(|it| it.insert(keeper.clone(), word) != Some(word));
        loop {
            let (next, known_era) = (Instant::now() + ANCHOR_EVERY, node.standing.lock().era);
            if let Some((era, claim)) = link.held().filter(|(era, _)| *era >= known_era) {
                if !self.has_committed(claim).await {
                    note_rare("anchor-lacking");
                    say(Word::Objects { era });
                    sleep(RETRY_AFTER).await;
                    continue;
                }
                // A void anchor may have come first, and this ends that refusal.
                node.standing.lock().hear_of_era(era);
            }
            let standing = *node.standing.lock();
            // An old copy must not move the anchors of keepers that have missed the newer history.
            let entry = fork::newest_commit(node).filter(|_| standing.refused_in().is_none());
            if let Some(entry) = entry
                && link.swap(standing.era, entry).await?
            {
                say(Word::Agrees { era: standing.era });
            }
            sleep_until(next).await;
        }
    }

    async fn has_committed(&self, claim: Claim) -> bool {
        fork::has_committed(self.node, claim).await || {
            // A leader that was deposed lacks its successor's anchors, and gets no further.
            confirm_leadership(self.node, self.raft).await;
            fork::has_committed(self.node, claim).await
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
