//! The leader's side of the lanes: merges all that is waiting into one log entry.
//!
//! Only a few entries may be uncommitted at once. So a lone command leaves at once, with no timer,
//! and under load entries grow instead of multiplying.

use std::{io, sync::Arc};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesOrdered};
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::Item;
use crate::{
    ReplicaId,
    error::invalid,
    net::Link,
    node::Node,
    raft::{Batch, Raft},
};

/// No more pieces join an entry of this size.
const ENTRY_BYTES: usize = 2 << 20;
const PIECES_WAITING: usize = 128;

/// Where pieces of encoded items go. It is replaced whenever one may have been lost, which tells
/// everyone who was sending into it to start over.
pub struct Inlet(Mutex<mpsc::Sender<Bytes>>);

impl Inlet {
    pub fn closed() -> Self {
        Self(Mutex::new(mpsc::channel(1).0))
    }

    pub fn current(&self) -> mpsc::Sender<Bytes> {
        self.0.lock().clone()
    }

    fn replace(&self) -> mpsc::Receiver<Bytes> {
        let (sender, pieces) = mpsc::channel(PIECES_WAITING);
        *self.0.lock() = sender;
        pieces
    }
}

pub async fn run(node: Arc<Node>, raft: Raft) {
    loop {
        merge(&raft, node.inlet.replace(), node.config.tuning.entries_in_flight).await;
    }
}

/// Returns when an entry was refused or overwritten.
async fn merge(raft: &Raft, mut pieces: mpsc::Receiver<Bytes>, limit: usize) {
    let mut uncommitted = FuturesOrdered::new();
    loop {
        let first = tokio::select! {
            biased;
            Some(committed) = uncommitted.next() => match committed {
                Ok(_) => continue,
                Err(_) => return,
            },
            Some(first) = pieces.recv(), if uncommitted.len() < limit => first,
        };
        let (mut bytes, mut parts) = (first.len(), vec![first]);
        while bytes < ENTRY_BYTES
            && let Ok(piece) = pieces.try_recv()
        {
            bytes += piece.len();
            parts.push(piece);
        }
        let batch = if parts.len() == 1 { parts.remove(0) } else { parts.concat().into() };
        let (responder, committed, _) = ProgressResponder::new();
        if raft.client_write_ff(Batch(batch), Some(responder)).await.is_err() {
            return;
        }
        uncommitted.push_back(committed);
    }
}

/// Takes in what a follower forwards.
pub async fn receive(node: &Node, peer: ReplicaId, mut link: Link) -> io::Result<()> {
    let inlet = node.inlet.current();
    loop {
        let ((), piece) = tokio::select! {
            biased;
            () = inlet.closed() => return Ok(()),
            frame = link.reader.receive() => frame?,
        };
        // What gets into the log must not be able to stop every replica that applies it.
        let mut rest = piece.clone();
        loop {
            if Item::take(&mut rest)?.0.origin().replica != peer {
                return Err(invalid("a replica forwarded another's commands"));
            }
            if rest.is_empty() {
                break;
            }
        }
        if inlet.send(piece).await.is_err() {
            return Ok(());
        }
    }
}
