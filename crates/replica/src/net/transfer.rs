//! Both ends of the link that carries a checkpoint, a chunk at a time from disk to disk.
//! The receiver writes at its configured pace, and the sender yields to the group's commits.

use std::{io, pin::pin, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use tokio::{sync::mpsc, time::timeout};

use super::{Link, Network, Purpose, message::WireVote, within};
use crate::{
    ReplicaId, Tuning,
    checkpoint::{CHUNKS_AHEAD, Checkpoint, Header},
    node::Node,
    raft::{Ballot, Raft, Vote, next_index},
    threads::stopping,
};

/// What follows the leader's ballot and the header.
#[derive(BorshSerialize, BorshDeserialize)]
enum Sent {
    /// Followed by its bytes.
    Chunk,
    End,
}

#[derive(BorshSerialize, BorshDeserialize)]
enum Answer {
    /// Restoring gigabytes takes long, and must not look like a dead link.
    Working,
    Done(WireVote),
}

/// Starting over is costly, so this link is given longer than others.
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
    within(patience, writer.send(&(Ballot::of(&vote), &checkpoint.header), &[])).await?;
    let mut file = checkpoint.reader();
    loop {
        let read = disk.reader.run(async move { Ok((file.chunk()?, file)) }).await;
        let (chunk, rest) = disk.alarm.check(read)?;
        let Some(chunk) = chunk else { break };
        let bytes = chunk.len();
        within(patience, writer.send(&Sent::Chunk, &[chunk])).await?;
        peers.rest(peer, bytes).await;
        file = rest;
    }
    within(patience, writer.send(&Sent::End, &[])).await?;
    loop {
        if let (Answer::Done(vote), _) = within(patience, reader.receive()).await? {
            return Ok(vote.into());
        }
    }
}

pub async fn receive(node: &Node, raft: &Raft, link: Link) -> io::Result<()> {
    let Link { mut reader, mut writer } = link;
    let tuning = &node.config.tuning;
    let ((leader, header), _): ((Ballot, Header), _) =
        within(patience(tuning), reader.receive()).await?;
    tracing::info!(leader = %leader.candidate, "receiving a checkpoint");
    meterline_host::note_rare("checkpoint-received");
    let (chunks, to_disk) = mpsc::channel(CHUNKS_AHEAD);
    let read = async move {
        loop {
            let chunk = match within(patience(tuning), reader.receive()).await? {
                (Sent::Chunk, chunk) => Some(chunk),
                (Sent::End, _) => return chunks.send(None).await.map_err(|_| stopping()),
            };
            chunks.send(chunk).await.map_err(|_| stopping())?;
        }
    };
    let mut install = pin!(async {
        let ((), saved) = tokio::try_join!(biased; read, node.checkpoints.save(header, to_disk))?;
        let snapshot = saved.ok_or_else(stopping)?.snapshot();
        raft.install_full_snapshot(leader.vote(true), snapshot).await.map_err(|_| stopping())
    });
    loop {
        match timeout(tuning.patience(), &mut install).await {
            Ok(response) => return writer.send(&Answer::Done(response?.vote.into()), &[]).await,
            Err(_) => writer.send(&Answer::Working, &[]).await?,
        }
    }
}
