//! Both ends of the link that carries a checkpoint, a chunk at a time from disk to disk.
//! The sender yields to the group's commits.
//!
//! The sender offers its manifest, and the receiver says how much of each layer it has already. So
//! a transfer resumes after a break, even if the sender has made a newer checkpoint meanwhile: the
//! two share their large layers.

use std::{collections::BTreeMap, io, pin::pin, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::time::timeout;

use super::{Link, Network, Purpose, message::WireVote, within};
use crate::{
    ReplicaId, Tuning,
    checkpoint::{Checkpoint, Manifest, Receiving},
    error::invalid,
    node::Node,
    raft::{Ballot, Raft, Vote, next_index},
    threads::stopping,
};

/// What follows the leader's ballot and the manifest.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Sent {
    /// Followed by its bytes.
    Chunk {
        label: u64,
    },
    End,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) enum Answer {
    /// By label, how many bytes of each layer the receiver has.
    Holds(BTreeMap<u64, u64>),
    /// Restoring gigabytes takes long, and must not look like a dead link.
    Working,
    Done(WireVote),
}

/// Both ends wait for their disks, so this link is given longer than others.
fn patience(tuning: &Tuning) -> std::time::Duration {
    tuning.patience() * 5
}

/// Returns the follower's vote once it has installed the checkpoint, or refused to.
pub async fn send(
    network: &Network,
    peer: ReplicaId,
    vote: Vote,
    checkpoint: Arc<Checkpoint>,
) -> io::Result<Vote> {
    let Network { peers, disk, .. } = network;
    let patience = patience(&peers.config.tuning);
    let Link { mut reader, mut writer } = peers.dial(peer, Purpose::Checkpoint).await?;
    peers.checkpoints_sent.lock().insert(peer, next_index(checkpoint.header.last));
    within(patience, writer.send(&(Ballot::of(&vote), checkpoint.manifest()), &[])).await?;
    let held = match within(patience, reader.receive()).await?.0 {
        Answer::Holds(held) => held,
        Answer::Done(vote) => return Ok(vote.into()),
        Answer::Working => return Err(invalid("a checkpoint's receiver answered out of turn")),
    };
    let write = async {
        for (&label, layer) in &checkpoint.layers {
            let mut offset = held.get(&label).copied().unwrap_or(0);
            while offset < layer.bytes() {
                // If the layer is damaged, the monitor has a new checkpoint made for the next attempt.
                let layer = layer.clone();
                let (chunk, next) = disk.reader.run(async move { layer.chunk_at(offset) }).await?;
                let bytes = chunk.len();
                writer.send(&Sent::Chunk { label }, &[chunk]).await?;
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

pub async fn receive(node: &Node, raft: &Raft, link: Link) -> io::Result<()> {
    let Link { mut reader, mut writer } = link;
    let tuning = &node.config.tuning;
    let ((leader, manifest), _): ((Ballot, Manifest), _) =
        within(patience(tuning), reader.receive()).await?;
    // Raft would refuse a deposed leader too, but only after it had displaced its successor's transfer.
    let ours = *node.log.votes().borrow();
    if let Some(ours) = ours.filter(|ours| Ballot::of(ours) > leader) {
        return writer.send(&Answer::Done(ours.into()), &[]).await;
    }
    let Receiving { held, chunks, saved } = node.checkpoints.receive(manifest);
    let held = held.await.map_err(|_| stopping())?;
    let resumed_bytes: u64 = held.values().sum();
    tracing::info!(leader = %leader.candidate, resumed_bytes, "receiving a checkpoint");
    meterline_host::note_rare("checkpoint-received");
    writer.send(&Answer::Holds(held), &[]).await?;

    let given_up = || io::Error::other("the transfer was displaced, or its chunks did not fit");
    let mut install = pin!(async move {
        while let (Sent::Chunk { label }, chunk) =
            reader.receive_unless_silent(|| patience(tuning)).await?
        {
            chunks.send(Some((label, chunk))).await.map_err(|_| given_up())?;
        }
        drop(chunks);
        let snapshot = saved.await.map_err(|_| given_up())?.snapshot();
        raft.install_full_snapshot(leader.vote(true), snapshot).await.map_err(|_| stopping())
    });
    loop {
        match timeout(tuning.patience(), &mut install).await {
            Ok(response) => return writer.send(&Answer::Done(response?.vote.into()), &[]).await,
            Err(_) => writer.send(&Answer::Working, &[]).await?,
        }
    }
}
