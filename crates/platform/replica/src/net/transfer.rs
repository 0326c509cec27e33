//! Both ends of the link that carries a checkpoint, a chunk at a time from disk to disk.
//! The sender yields to the group's commits.
//!
//! The sender offers its manifest, and the receiver asks for the digests that show whether its own
//! state leads there. It then says which layers it needs, and how much of each it has already. So a
//! transfer resumes after a break, even if the sender has made a newer checkpoint meanwhile: the two
//! share their large layers.

use std::{
    collections::{BTreeMap, BTreeSet},
    io,
    pin::pin,
    sync::Arc,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tokio::time::{Instant, timeout};

use super::{Link, Network, Purpose, message::WireVote, within};
use crate::{
    ReplicaId, Tuning,
    apply::Progress,
    checkpoint::{Checkpoint, Digests, Layer, Manifest, Receiving},
    error::invalid,
    fork::{guard, history::History},
    log::DiskThreads,
    node::Node,
    raft::{Ballot, Raft, Vote, next_index},
    threads::stopping,
};

/// The receiver's machine stops within so many entries of its log's end: a few are not yet
/// committed, and a few are still on their way.
const ENTRIES_IN_DOUBT: u64 = 128;
/// A machine that is still working through a backlog can take the layers at so many places in it.
const PLACES_IN_BACKLOG: u64 = 256;

/// What follows the leader's ballot and history, the manifest and the digests.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Sent {
    /// Followed by its bytes.
    Chunk {
        layer: u64,
    },
    End,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Answer {
    /// The indexes at which the receiver wants the sender's digests.
    Compare(BTreeSet<u64>),
    /// The ids of the layers that the receiver needs, and how many bytes of each it has.
    Holds(BTreeMap<u64, u64>),
    /// A slow disk or a busy machine must not look like a dead link.
    Working,
    Done(WireVote),
}

/// Both ends wait for their disks, so this link is given longer than others.
fn patience(tuning: &Tuning) -> std::time::Duration {
    tuning.patience() * 5
}

/// Returns the follower's vote once it has installed the checkpoint, or refused to.
/// Raft will go on to send it the log from `log_from`.
pub async fn send(
    network: &Network,
    peer: ReplicaId,
    vote: Vote,
    checkpoint: Arc<Checkpoint>,
    log_from: u64,
) -> io::Result<Vote> {
    let Network { peers, disk, progress, .. } = network;
    let patience = patience(&peers.config.tuning);
    // That log must outlast the dialling too, or the peer would need another checkpoint.
    peers.checkpoints_sent.lock().insert(peer, log_from);
    let Link { mut reader, mut writer } = peers.dial(peer, Purpose::Checkpoint).await?;
    let offer = (Ballot::of(&vote), network.whole_history(), checkpoint.manifest());
    within(patience, writer.send(&offer, &[])).await?;
    let held = loop {
        match within(patience, reader.receive()).await?.0 {
            Answer::Compare(indexes) => {
                let ancestors = ancestors(progress, &checkpoint, indexes);
                within(patience, writer.send(&ancestors, &[])).await?;
            }
            Answer::Holds(held) => break held,
            Answer::Done(vote) => return Ok(vote.into()),
            Answer::Working => return Err(invalid("a checkpoint's receiver answered out of turn")),
        }
    };
    let write = async {
        for layer in Vec::from_iter(checkpoint.layers.values()) {
            let id = layer.listed().id;
            let Some(mut offset) = held.get(&id).copied() else { continue };
            while offset < layer.bytes() {
                let (chunk, next) = read_chunk(disk, layer, offset).await?;
                let bytes = chunk.len();
                writer.send(&Sent::Chunk { layer: id }, &[chunk]).await?;
                peers.rest(peer, bytes).await;
                offset = next;
            }
        }
        writer.send(&Sent::End, &[]).await
    };
    // Answers are read throughout. A link with unread frames takes in no acknowledgements, and stalls.
    // They also show that the receiver is still there, however long a chunk takes to reach it.
    let read = async {
        loop {
            if let (Answer::Done(vote), _) = within(patience, reader.receive()).await? {
                return Ok(vote.into());
            }
        }
    };
    Ok(tokio::try_join!(biased; write, read)?.1)
}

/// If damage cannot be mended, the monitor has a new checkpoint made for the next attempt.
async fn read_chunk(
    disk: &DiskThreads,
    layer: &Arc<Layer>,
    offset: u64,
) -> io::Result<(Bytes, u64)> {
    let (read, mended) = (layer.clone(), layer.clone());
    match disk.reader.run(async move { read.chunk_at(offset) }).await {
        Err(error) => {
            disk.chores.run(async move { mended.mended_chunk_at(offset).ok_or(error) }).await
        }
        sound => sound,
    }
}

/// Digests are rolling, so a majority has confirmed all of ours that lead to the checkpoint. None do
/// if it came from a peer, and the machine has yet to take it.
fn ancestors(progress: &Progress, checkpoint: &Checkpoint, indexes: BTreeSet<u64>) -> Digests {
    let leads_there = progress.applied() >= checkpoint.header.index();
    let digest = |index| Some((index, progress.digest_at(index).filter(|_| leads_there)?));
    indexes.into_iter().filter_map(digest).collect()
}

/// The entry of this replica's checkpoint, and those at which its machine may be when the layers are here.
async fn own_indexes(node: &Node) -> BTreeSet<u64> {
    let (applied, end) = (node.progress.applied(), next_index(node.log.last()));
    let near_end =
        applied.max(end.saturating_sub(ENTRIES_IN_DOUBT))..end.saturating_add(ENTRIES_IN_DOUBT);
    let on_disk = node.checkpoints.on_disk().await.map(|checkpoint| checkpoint.header.index());
    // It may be restoring the current checkpoint.
    let from = applied.max(node.checkpoints.current().map_or(0, |it| it.header.index()));
    let backlog = (from..end).step_by(1 + (end.saturating_sub(from) / PLACES_IN_BACKLOG) as usize);
    near_end.chain(backlog).chain([applied]).chain(on_disk).collect()
}

pub async fn receive(node: &Node, raft: &Raft, link: Link) -> io::Result<()> {
    let Link { mut reader, mut writer } = link;
    let tuning = &node.config.tuning;
    let ((leader, theirs, manifest), _): ((Ballot, History, Manifest), _) =
        within(patience(tuning), reader.receive()).await?;
    // Raft would refuse a deposed leader too, but only after it had displaced its successor's transfer.
    let ours = *node.log.votes().borrow();
    if let Some(ours) = ours.filter(|ours| Ballot::of(ours) > leader) {
        return writer.send(&Answer::Done(ours.into()), &[]).await;
    }
    guard::admit_checkpoint(node, leader, &theirs).await?;
    writer.send(&Answer::Compare(own_indexes(node).await), &[]).await?;
    let (ancestors, _) = within(patience(tuning), reader.receive()).await?;
    let Receiving { held, chunks, saved } = node.checkpoints.receive(manifest.clone(), ancestors);
    let (held, began) = (held.await.map_err(|_| stopping())?, Instant::now());
    let wanted = manifest.layers.values().filter(|layer| held.contains_key(&layer.id));
    let bytes: u64 = wanted.map(|layer| layer.bytes).sum();
    let resumed_bytes: u64 = held.values().sum();
    tracing::info!(leader = %leader.candidate, bytes, resumed_bytes, "receiving a checkpoint");
    meterline_host::note_rare("checkpoint-received");
    writer.send(&Answer::Holds(held), &[]).await?;

    let given_up = || io::Error::other("the transfer was displaced, or its chunks did not fit");
    let mut install = pin!(async move {
        while let (Sent::Chunk { layer }, chunk) =
            reader.receive_unless_silent(|| patience(tuning)).await?
        {
            chunks.send(Some((layer, chunk))).await.map_err(|_| given_up())?;
        }
        drop(chunks);
        let checkpoint = saved.await.map_err(|_| given_up())?;
        node.progress.offer_shortcut(&checkpoint);
        let snapshot = checkpoint.snapshot();
        tracing::info!(took = ?began.elapsed(), "received a checkpoint");
        raft.install_full_snapshot(leader.vote(true), snapshot).await.map_err(|_| stopping())
    });
    loop {
        match timeout(tuning.patience(), &mut install).await {
            Ok(response) => return writer.send(&Answer::Done(response?.vote.into()), &[]).await,
            Err(_) => writer.send(&Answer::Working, &[]).await?,
        }
    }
}
