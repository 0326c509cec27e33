//! An answer leaves only once a majority has computed the same results (R8).
//!
//! Each replica streams its newest digest to every peer. The `tally` works out from those how far
//! this replica's results are confirmed, and the answers up to there leave the `outbox`.
//! What to do about a replica that differs is decided by the `audit`.

mod outbox;
mod tally;

use std::{convert::Infallible, io, sync::Arc};

use tokio::{sync::mpsc, time::timeout};

use self::tally::Tally;
pub use self::{outbox::Outbox, tally::Sample};
use crate::{
    ReplicaId,
    membership::discovery::for_each_peer,
    net::{Link, Purpose},
    node::Node,
};

/// An idle replica repeats its digest once in this many heartbeats, so that a dead link is noticed.
const IDLE_HEARTBEATS: u32 = 5;
const SAMPLES_WAITING: usize = 64;

pub async fn run(node: Arc<Node>) {
    if node.config.is_alone() {
        return node.progress.outbox.release(u64::MAX);
    }
    let (samples, received) = mpsc::channel(SAMPLES_WAITING);
    let samples = &samples;
    let follow = |node: Arc<Node>, peer| async move { follow(&node, peer, samples).await };
    tokio::join!(biased; for_each_peer(node.clone(), follow), count(&node, received));
}

async fn count(node: &Node, mut samples: mpsc::Receiver<(ReplicaId, Sample)>) {
    let mut members = node.members.subscribe();
    let mut tally = Tally::default();
    tally.follow(node.config.id, &members.borrow_and_update());
    let mut applied = node.progress.subscribe();
    loop {
        tokio::select! {
            biased;
            Ok(()) = members.changed() => tally.follow(node.config.id, &members.borrow_and_update()),
            Some((peer, sample)) = samples.recv() => tally.hear(peer, sample),
            _ = applied.changed() => {}
        }
        let ours = *applied.borrow_and_update();
        let agreed = tally.compare(ours, |index| node.progress.digest_at(index));
        node.agreed.send_if_modified(|old| std::mem::replace(old, agreed.max(*old)) < agreed);
        node.progress.outbox.release(agreed);
    }
}

/// Keeps a link open to one peer while it answers polls, and passes on its digests.
async fn follow(node: &Node, peer: ReplicaId, samples: &mpsc::Sender<(ReplicaId, Sample)>) {
    loop {
        if node.roster.asked_at(peer).is_some() {
            let Err(error) = receive(node, peer, samples).await;
            tracing::debug!(%peer, %error, "a peer's digests have stopped");
        }
        node.pulse.heartbeats(1).await;
    }
}

async fn receive(
    node: &Node,
    peer: ReplicaId,
    samples: &mpsc::Sender<(ReplicaId, Sample)>,
) -> io::Result<Infallible> {
    let mut link = node.peers.dial(peer, Purpose::Digests).await?;
    loop {
        let (sample, _) = timeout(node.peers.timeouts().link(), link.reader.receive()).await??;
        samples.send((peer, sample)).await.map_err(|_| crate::threads::stopping())?;
    }
}

/// The other end of the link. Digests are rolling, so only the newest is sent.
pub async fn send(node: &Node, mut link: Link) -> io::Result<()> {
    let mut applied = node.progress.subscribe();
    loop {
        applied.mark_unchanged();
        link.writer.send(&node.progress.newest(), &[]).await?;
        tokio::select! {
            biased;
            _ = applied.changed() => {}
            () = node.pulse.heartbeats(IDLE_HEARTBEATS) => {}
        }
    }
}
