//! The leader's side of the lanes: merges all that is waiting into one log entry.
//!
//! With nothing uncommitted, a command leaves at once. Otherwise it waits for room and for a short
//! gap since the last entry, so under load entries grow instead of multiplying. There is no timer:
//! whatever waits is behind an entry, and leaves with its commit at the latest.
//! There is room for `entries_in_flight`, and for as many more as leave in one round trip.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use futures_util::{StreamExt, TryFutureExt, stream::FuturesOrdered};
use meterline_host::note_rare;
use openraft::impls::ProgressResponder;
use parking_lot::Mutex;
use tokio::{
    sync::mpsc,
    time::{Instant, sleep},
};

use super::check_batch;
use crate::{
    ReplicaId,
    error::invalid,
    net::Link,
    node::Node,
    raft::{Batch, Raft},
};

/// No more pieces join an entry of this size.
const ENTRY_BYTES: usize = 2 << 20;
/// An entry costs each replica up to 500 µs of CPU whatever its size.
const ENTRY_GAP: Duration = Duration::from_millis(2);
/// The most entries that distance adds to those in flight. It is half of a follower's window.
const MOST_ON_THE_WAY: usize = 32;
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
    let in_flight = node.config.tuning.entries_in_flight;
    let entry_bytes = node.host.system.threshold(ENTRY_BYTES);
    let (mut uncommitted, mut last_entry) = (FuturesOrdered::new(), Instant::now());
    let (mut waiting, mut bytes, mut gap) = (Vec::new(), 0, ENTRY_GAP);
    let (mut limit, mut uncommitted_bytes) = (in_flight, 0);
    loop {
        let mut next = tokio::select! {
            biased;
            Some(committed) = uncommitted.next() => {
                let Ok((took, size)) = committed else { return };
                node.peers.throttle.lock().committed(took, size);
                uncommitted_bytes -= entry_bytes.min(size);
                let on_the_way = node.peers.farthest_round_trip().div_duration_f64(ENTRY_GAP);
                limit = in_flight.saturating_add(MOST_ON_THE_WAY.min(on_the_way as usize));
                // Between distant replicas, entries would otherwise leave in a bunch, and all
                // that came after them would wait a whole round trip for room.
                gap = ENTRY_GAP.max(took.div_f64(limit as f64));
                None
            }
            piece = pieces.recv(), if bytes < entry_bytes => piece,
        };
        while bytes < entry_bytes
            && let Some(piece) = next.take().or_else(|| pieces.try_recv().ok())
        {
            bytes += piece.len();
            waiting.push(piece);
        }
        let is_due = uncommitted.is_empty() || bytes >= entry_bytes || last_entry.elapsed() >= gap;
        // A full link also lengthens the round trip, and must not be given more bytes for that.
        let has_room = uncommitted.len() < limit && uncommitted_bytes / entry_bytes < in_flight;
        if waiting.is_empty() || !has_room || !is_due {
            continue;
        }
        if bytes >= entry_bytes {
            note_rare("full-entry");
        }
        let batch = if waiting.len() == 1 { waiting.remove(0) } else { waiting.concat().into() };
        waiting.clear();
        let size = std::mem::take(&mut bytes);
        uncommitted_bytes += entry_bytes.min(size);
        last_entry = Instant::now();
        let (responder, committed, _) = ProgressResponder::new();
        if raft.client_write_ff(Batch(batch), Some(responder)).await.is_err() {
            return;
        }
        uncommitted.push_back(committed.map_ok(move |_| (last_entry.elapsed(), size)));
    }
}

/// What the leader tells a follower at intervals, so that a slow link is not taken for a dead one.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Intake {
    /// How many pieces have arrived on this link.
    pub pieces: u64,
    /// Whether bytes have arrived since the last report, or a piece is waiting for room.
    pub is_busy: bool,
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
            let ((), piece) = reader.receive_timed(note).await?;
            if piece.is_empty() {
                return Err(invalid("a replica forwarded nothing"));
            }
            check_batch(piece.clone(), Some(peer), node.is_well_formed)?;
            pieces.fetch_add(1, Relaxed);
            if inlet.send(piece).await.is_err() {
                return Ok(());
            }
        }
    };
    let report = async {
        loop {
            sleep(node.config.tuning.heartbeats(REPORT_HEARTBEATS)).await;
            let is_busy = has_received.swap(false, Relaxed) || inlet.capacity() == 0;
            writer.send(&Intake { pieces: pieces.load(Relaxed), is_busy }, &[]).await?;
        }
    };
    tokio::select! {
        biased;
        () = inlet.closed() => Ok(()),
        ended = take => ended,
        ended = report => ended,
    }
}
