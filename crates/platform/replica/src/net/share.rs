//! A busy follower sends each piece straight to the other followers too, so that the leader need only
//! name it (see `dedup`). Each replica then sends its own commands, and the leader no more than the rest.
//!
//! **Nothing depends on these copies.** The leader has every piece, and says who may exchange them (see
//! `partners`). An origin never waits for a copy to leave, and tells the leader of those that did. A
//! follower waits briefly for one that is named, and then hangs up, so that the entry is sent whole.

use std::{collections::BTreeMap, io, sync::Arc};

use bytes::Bytes;
use meterline_host::note_rare;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    task::JoinSet,
    time::{Instant, timeout_at},
};

use super::{
    Link, Peers, Purpose,
    dedup::{Held, Omitted},
};
use crate::{ReplicaId, error::invalid};

/// A copy costs a message, whatever its size. So the pieces of a quiet group go only to its leader.
const LEAST_BYTES: usize = 1 << 10;

/// An origin's links to its partners. Each is dialled when it is first needed.
pub struct Outlets {
    peers: Arc<Peers>,
    least_bytes: usize,
    outlets: BTreeMap<ReplicaId, Outlet>,
}

enum Outlet {
    Unused,
    Dialling(JoinSet<io::Result<Link>>),
    Open(Link),
    /// Until the leader next names the partners.
    Failed,
}

impl Outlets {
    pub fn new(peers: Arc<Peers>) -> Self {
        Self { least_bytes: peers.system.threshold(LEAST_BYTES), peers, outlets: BTreeMap::new() }
    }

    pub fn follow(&mut self, partners: &[ReplicaId]) {
        self.outlets.retain(|peer, it| partners.contains(peer) && !matches!(it, Outlet::Failed));
        for peer in partners {
            self.outlets.entry(*peer).or_insert(Outlet::Unused);
        }
    }

    /// Returns the partners whose links had room for it.
    pub fn offer(&mut self, number: u64, piece: &Bytes) -> Vec<ReplicaId> {
        if piece.len() < self.least_bytes {
            return Vec::new();
        }
        let offer = |(peer, outlet): (&ReplicaId, &mut Outlet)| {
            let taken = outlet.offer(&self.peers, *peer, number, piece);
            taken.inspect_err(|_| *outlet = Outlet::Failed).ok()?.then_some(*peer)
        };
        self.outlets.iter_mut().filter_map(offer).collect()
    }
}

impl Outlet {
    fn offer(
        &mut self,
        peers: &Arc<Peers>,
        peer: ReplicaId,
        number: u64,
        piece: &Bytes,
    ) -> io::Result<bool> {
        if let Self::Unused = self {
            let peers = peers.clone();
            let dial = async move { peers.dial(peer, Purpose::Share).await };
            *self = Self::Dialling(JoinSet::from_iter([dial]));
        }
        if let Self::Dialling(dial) = self
            && let Some(dialled) = dial.try_join_next()
        {
            *self = Self::Open(dialled??);
        }
        let Self::Open(link) = self else { return Ok(false) };
        link.writer.try_send(&number, std::slice::from_ref(piece))
    }
}

/// The pieces that a leader may name to this replica.
pub struct Inbox {
    pub held: Mutex<Held>,
    arrived: Notify,
}

impl Inbox {
    pub fn new(me: ReplicaId, boot: u64) -> Self {
        Self { held: Mutex::new(Held::new(me, boot)), arrived: Notify::new() }
    }

    /// Takes in the copies that one origin sends.
    pub async fn receive(&self, origin: ReplicaId, mut link: Link) -> io::Result<()> {
        loop {
            let (number, piece): (u64, Bytes) = link.reader.receive().await?;
            if piece.is_empty() {
                return Err(invalid("a replica shared nothing"));
            }
            self.held.lock().keep(origin, number, piece);
            self.arrived.notify_waiters();
        }
    }

    /// An append's batches as they are in the leader's log. A copy has the shorter way, so one that
    /// has not come after a further round trip and a heartbeat is given up.
    pub async fn put_back(
        &self,
        peers: &Peers,
        omitted: &Omitted,
        sent: Bytes,
    ) -> io::Result<Bytes> {
        let began = Instant::now();
        loop {
            let arrived = self.arrived.notified();
            let Some(origin) = self.held.lock().awaited(omitted) else { break };
            let waited = timeout_at(began + peers.late_after(origin, 1), arrived).await;
            waited.inspect_err(|_| note_rare("copy-missed"))?;
        }
        self.held.lock().put_back(omitted, sent)
    }
}
