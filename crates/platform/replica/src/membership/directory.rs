//! What this replica knows of its group. This module does no I/O.
//!
//! Quorums follow its own log alone. What it hears from peers only helps it to find them, and to
//! turn away those that were removed.

use std::{collections::BTreeMap, sync::Arc};

use meterline_protocol::PublicKey;
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Endpoint, Logged, Membership};
use crate::{Config, ReplicaId, raft::Position};

pub struct Directory {
    config: Arc<Config>,
    current: watch::Sender<Arc<Logged>>,
    /// The newest endpoint of each id in any membership that we have seen, with that one's entry.
    heard: Mutex<BTreeMap<ReplicaId, (Option<Position>, Endpoint)>>,
    /// The newest membership that we know to be committed.
    committed: Mutex<Logged>,
}

impl Directory {
    pub fn new(config: Arc<Config>) -> Self {
        let current = watch::Sender::new(Arc::new(without_a_log(&config)));
        let heard = config.endpoints().map(|(id, endpoint)| (id, (None, endpoint))).collect();
        Self { config, current, heard: Mutex::new(heard), committed: Mutex::default() }
    }

    /// The newest membership in this replica's log, as it was at most a heartbeat ago.
    pub fn current(&self) -> Arc<Logged> {
        self.current.borrow().clone()
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Logged>> {
        self.current.subscribe()
    }

    /// Voters and learners.
    pub fn others(&self) -> std::vec::IntoIter<ReplicaId> {
        Vec::from_iter(self.current().ids().filter(|id| *id != self.config.id)).into_iter()
    }

    pub fn majority(&self) -> usize {
        self.current.borrow().majority()
    }

    pub fn is_voter(&self, id: ReplicaId) -> bool {
        self.current.borrow().is_voter(id)
    }

    /// Takes the newest membership in this replica's log, if that has any.
    pub fn follow(&self, logged: Option<Logged>) -> Arc<Logged> {
        let logged = logged.unwrap_or_else(|| without_a_log(&self.config));
        let old = self.current();
        if logged.membership != old.membership {
            let voters = Vec::from_iter(logged.voters().map(|id| id.0));
            let members = Vec::from_iter(logged.ids().map(|id| id.0));
            tracing::info!(?members, ?voters, entry = logged.index(), "the group's membership");
        }
        if logged != *old {
            self.hear(&logged);
            self.current.send_replace(Arc::new(logged));
        }
        self.current()
    }

    pub fn hear(&self, logged: &Logged) {
        let mut heard = self.heard.lock();
        for seat in &logged.seats {
            if let Some(endpoint) = &seat.endpoint
                && heard.get(&seat.id).is_none_or(|(since, _)| *since < logged.since)
            {
                heard.insert(seat.id, (logged.since, endpoint.clone()));
            }
        }
    }

    pub fn note_committed(&self, logged: &Logged) {
        let mut committed = self.committed.lock();
        if committed.since < logged.since {
            *committed = logged.clone();
        }
    }

    /// Whether it is known to have been removed for good.
    pub fn is_removed(&self, id: ReplicaId) -> bool {
        self.committed.lock().has_removed(id)
    }

    /// All other replicas that we have heard of, and that may still be members.
    pub fn contacts(&self) -> Vec<ReplicaId> {
        let mut ids = Vec::from_iter(self.heard.lock().keys().copied());
        ids.retain(|id| *id != self.config.id && !self.is_removed(*id));
        ids
    }

    pub fn endpoint(&self, id: ReplicaId) -> Option<Endpoint> {
        let logged = self.current().seat(id).and_then(|seat| seat.endpoint.clone());
        let (since, heard) = self.heard.lock().get(&id)?.clone();
        Some(logged.filter(|_| since <= self.current().since).unwrap_or(heard))
    }

    /// Those of former members too.
    pub fn endpoints(&self) -> Vec<(ReplicaId, Endpoint)> {
        let ids = Vec::from_iter(self.heard.lock().keys().copied());
        ids.into_iter().filter_map(|id| Some((id, self.endpoint(id)?))).collect()
    }

    /// Wherever a peer may be. A move that we have heard of may never have been committed, and the
    /// file is an operator's only way to give an address to a group that has no majority.
    pub fn addresses(&self, id: ReplicaId) -> Vec<String> {
        let logged = self.current().seat(id).and_then(|seat| seat.endpoint.clone());
        let all = [self.endpoint(id), logged, self.config.endpoint(id)].into_iter().flatten();
        let mut addresses = Vec::from_iter(all.map(|endpoint| endpoint.address));
        addresses.sort();
        addresses.dedup();
        addresses
    }

    pub fn holder_of(&self, key: PublicKey) -> Option<ReplicaId> {
        self.endpoints().into_iter().rfind(|(_, it)| it.key == key).map(|(id, _)| id)
    }
}

fn without_a_log(config: &Config) -> Logged {
    let membership = Membership::of_founders(&config.founders().unwrap_or_default());
    Logged { since: None, membership }
}
