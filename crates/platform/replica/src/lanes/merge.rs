//! The leader's side of the lanes: merges all that is waiting into one log entry, when its
//! [`Cadence`] allows.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, stream::FuturesOrdered};
use meterline_host::note_rare;
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep_until},
};

use super::{
    cadence::{Cadence, Due},
    check_batch,
};
use crate::{
    ReplicaId,
    error::invalid,
    net::{Link, dedup::Copies},
    node::Node,
    raft::{Batch, Raft},
};

/// No more pieces join an entry of this size.
const ENTRY_BYTES: usize = 2 << 20;
const PIECES_WAITING: usize = 128;
const REPORT_HEARTBEATS: u32 = 5;

/// Where pieces of encoded items go. It is replaced whenever one may have been lost, which tells
/// everyone who was sending into it to start over.
pub struct Inlet {
    sender: Mutex<mpsc::Sender<Bytes>>,
}

impl Inlet {
    pub fn closed() -> Self {
        Self { sender: Mutex::new(mpsc::channel(1).0) }
    }

    pub fn current(&self) -> mpsc::Sender<Bytes> {
        self.sender.lock().clone()
    }

    fn replace(&self) -> mpsc::Receiver<Bytes> {
        let (sender, pieces) = mpsc::channel(PIECES_WAITING);
        *self.sender.lock() = sender;
        pieces
    }
}

pub async fn run(node: Arc<Node>, raft: Raft) {
    loop {
        merge(&node, &raft, node.inlet.replace()).await;
    }
}

/// Returns when an entry was refused or overwritten.
async fn merge(node: &Node, raft: &Raft, mut pieces: mpsc::Receiver<Bytes>) {
    let entry_bytes = node.host.system.threshold(ENTRY_BYTES);
    let mut cadence =
        Cadence::new(node.config.tuning.entries_in_flight, entry_bytes, Instant::now());
    let mut uncommitted = FuturesOrdered::new();
    let (mut waiting, mut bytes, mut due) = (Vec::new(), 0, Due::Later);
    loop {
        let timer = async {
            match due {
                Due::At(at) => sleep_until(at).await,
                Due::Now | Due::Later => std::future::pending().await,
            }
        };
        let mut next = tokio::select! {
            biased;
            Some(committed) = uncommitted.next() => {
                let Ok((took, size)) = committed else { return };
                node.peers.throttle.lock().committed(took, size);
                cadence.committed(took, node.peers.farthest_round_trip());
                None
            }
            piece = pieces.recv(), if bytes < entry_bytes => piece,
            () = timer => None,
        };
        while bytes < entry_bytes
            && let Some(piece) = next.take().or_else(|| pieces.try_recv().ok())
        {
            bytes += piece.len();
            waiting.push(piece);
        }
        due = cadence.due(bytes, Instant::now());
        if due != Due::Now {
            continue;
        }
        if bytes >= entry_bytes {
            note_rare("full-entry");
        }
        let batch = if waiting.len() == 1 { waiting.remove(0) } else { waiting.concat().into() };
        waiting.clear();
        let size = std::mem::take(&mut bytes);
        let sent_at = Instant::now();
        cadence.sent(size, sent_at);
        let (responder, committed, _) = ProgressResponder::new();
        if raft.client_write_ff(Batch(batch), Some(responder)).await.is_err() {
            return;
        }
        uncommitted.push_back(committed.map_ok(move |_| (sent_at.elapsed(), size)));
    }
}

/// What the leader tells a follower at intervals, so that a slow link is not taken for a dead one.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Intake {
    /// How many pieces have arrived on this link.
    pub pieces: u64,
    /// Whether bytes have arrived since the last report, or a piece is waiting for room.
    pub is_busy: bool,
    /// The followers that should be sent copies (see `net::share`).
    pub partners: Vec<ReplicaId>,
}

/// Takes in what a follower forwards.
pub async fn receive(node: &Node, peer: ReplicaId, link: Link) -> io::Result<()> {
    let Link { mut reader, mut writer } = link;
    let (inlet, pieces) = (node.inlet.current(), AtomicU64::new(0));
    let has_received = AtomicBool::new(false);
    let take = async {
        loop {
            let note = |took, _| {
                node.peers.note_receive_time(took);
                has_received.store(true, Relaxed);
            };
            let ((number, holders), piece) = reader.receive_timed(note).await?;
            if piece.is_empty() {
                return Err(invalid("a replica forwarded nothing"));
            }
            check_batch(piece.clone(), Some(peer), node.is_well_formed)?;
            pieces.fetch_add(1, Relaxed);
            keep_for_naming(node, peer, number, &piece, holders);
            if inlet.send(piece).await.is_err() {
                return Ok(());
            }
        }
    };
    let report = async {
        loop {
            node.pulse.heartbeats(REPORT_HEARTBEATS).await;
            let is_busy = has_received.swap(false, Relaxed) || inlet.capacity() == 0;
            let partners = node.peers.partners.lock().of(Instant::now(), peer, &node.reports());
            writer.send(&Intake { pieces: pieces.load(Relaxed), is_busy, partners }, &[]).await?;
        }
    };
    tokio::select! {
        biased;
        () = inlet.closed() => Ok(()),
        ended = take => ended,
        ended = report => ended,
    }
}

fn keep_for_naming(
    node: &Node,
    origin: ReplicaId,
    number: u64,
    piece: &Bytes,
    mut holders: Vec<ReplicaId>,
) {
    holders.retain(|holder| node.members.others().any(|id| id == *holder));
    node.peers.partners.lock().vet(Instant::now(), origin, &mut holders);
    let mut others = node.members.others();
    let are_all = !holders.is_empty() && others.all(|id| id == origin || holders.contains(&id));
    if are_all {
        note_rare("piece-shared");
    }
    node.peers.received.lock().keep(origin, number, piece, Copies { holders: &holders, are_all });
}
