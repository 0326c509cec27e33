//! Sends this replica's commands to whoever leads, and starts over when any may have been lost:
//! the leader changed, it hung up, or its link has stopped carrying them.
//! Commands that only wait their turn are not sent again, since that would lengthen the wait.

use std::{
    convert::Infallible,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use meterline_host::note_rare;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::{Item, Lanes, merge::Intake};
use crate::{
    ReplicaId,
    leadership::health::Stall,
    net::{Link, Purpose, share::Outlets},
    node::Node,
    raft,
};

/// No more commands join a piece of this size.
const PIECE_BYTES: usize = 512 << 10;
/// Room for an item's own encoding.
const ITEM_BYTES: usize = 32;

pub async fn run<O>(node: Arc<Node>, lanes: Arc<Lanes<O>>) {
    let mut votes = node.log.votes();
    loop {
        votes.mark_unchanged();
        let attempt = async {
            let Some(leader) = node.log.leader() else { return std::future::pending().await };
            lanes.rewind();
            let Err(error) = send_to(&node, leader, &lanes).await;
            tracing::debug!(%leader, %error, "forwarding starts over");
            sleep(node.config.tuning.heartbeats(1)).await;
        };
        tokio::select! {
            biased;
            _ = votes.changed() => {}
            () = attempt => {}
        }
    }
}

async fn send_to<O>(node: &Node, leader: ReplicaId, lanes: &Lanes<O>) -> io::Result<Infallible> {
    let piece_bytes = node.host.system.threshold(PIECE_BYTES);
    let mut unsent = Unsent { lanes, piece_bytes, items: Vec::new().into_iter() };
    if leader == node.config.id {
        let inlet = node.inlet.current();
        let send = async { while inlet.send(unsent.next_piece().await).await.is_ok() {} };
        tokio::select! {
            biased;
            () = inlet.closed() => {}
            () = send => {}
        }
    } else {
        let Link { mut reader, mut writer } = node.peers.dial(leader, Purpose::Forward).await?;
        let (sent, signs_of_life) = <(AtomicU64, AtomicU64)>::default();
        let outlets = Mutex::new(Outlets::new(node.peers.clone()));
        let send = async {
            loop {
                let piece = unsent.next_piece().await;
                sent.fetch_add(1, Relaxed);
                let number = node.inbox.held.lock().keep_own(piece.clone());
                // Copies leave first, so that they are on their way even if this process ends now.
                let holders = outlets.lock().offer(number, &piece);
                let Ok(()) = writer.send(&(number, holders), &[piece]).await else { return };
            }
        };
        let listen = async {
            while let Ok((Intake { pieces, is_busy, partners }, _)) = reader.receive().await {
                outlets.lock().follow(&partners);
                if is_busy || pieces == sent.load(Relaxed) {
                    signs_of_life.fetch_add(1, Relaxed);
                }
            }
        };
        tokio::select! {
            biased;
            () = listen => {}
            () = send => {}
            () = stalled(node, leader, || Some((lanes.progress()?, signs_of_life.load(Relaxed)))) => {}
        }
    }
    Err(io::ErrorKind::ConnectionAborted.into())
}

/// Resolves once commands have waited for a while with no change in their `progress`.
async fn stalled(node: &Node, leader: ReplicaId, progress: impl Fn() -> Option<(u64, u64)>) {
    const LOOKS: u32 = 4;
    let mut stall = Stall::default();
    loop {
        node.pulse.sleep(node.peers.timeouts().link() / LOOKS).await;
        let limit = node.peers.timeouts_for(leader).stored_answer();
        if stall.look(Instant::now(), progress()) >= limit {
            return;
        }
    }
}

struct Unsent<'a, O> {
    lanes: &'a Lanes<O>,
    piece_bytes: usize,
    items: std::vec::IntoIter<(Item, Bytes)>,
}

impl<O> Unsent<'_, O> {
    /// As many waiting items as make a piece, encoded as they will be in the log.
    async fn next_piece(&mut self) -> Bytes {
        while self.items.as_slice().is_empty() {
            self.items = self.lanes.take_unsent().into_iter();
            if self.items.as_slice().is_empty() {
                self.lanes.news.notified().await;
            }
        }
        let mut bytes = 0;
        let fits = |(_, command): &&(Item, Bytes)| {
            let has_room = bytes < self.piece_bytes;
            bytes += if has_room { ITEM_BYTES + command.len() } else { 0 };
            has_room
        };
        let count = self.items.as_slice().iter().take_while(fits).count();
        if count < self.items.len() {
            note_rare("full-piece");
        }
        let mut piece = Vec::with_capacity(bytes);
        for (item, command) in self.items.by_ref().take(count) {
            raft::put(&mut piece, &item);
            piece.extend_from_slice(&command);
        }
        piece.into()
    }
}
