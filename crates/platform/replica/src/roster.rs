//! What this replica has lately heard from each of its peers.

use std::{collections::BTreeMap, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{ReplicaId, net::Report};

#[derive(Default)]
pub struct Roster(Mutex<BTreeMap<ReplicaId, Heard>>);

#[derive(Default)]
struct Heard {
    /// Its last answer to a poll, however long it has been silent since.
    report: Option<Report>,
    /// When it was asked for that, unless a later poll has failed.
    asked_at: Option<Instant>,
    probed_at: Option<Instant>,
}

impl Roster {
    pub fn note_poll(&self, peer: ReplicaId, asked: Instant, answer: Option<Report>) {
        let mut peers = self.0.lock();
        let heard = peers.entry(peer).or_default();
        heard.asked_at = answer.map(|_| asked);
        heard.report = answer.or(heard.report);
    }

    pub fn note_probe(&self, peer: ReplicaId) {
        self.0.lock().entry(peer).or_default().probed_at = Some(Instant::now());
    }

    pub fn forget(&self, peer: ReplicaId) {
        self.0.lock().remove(&peer);
    }

    /// Whether this peer has answered a probe within the `limit`.
    pub fn was_probed_within(&self, peer: ReplicaId, limit: Duration) -> bool {
        self.0.lock().get(&peer).and_then(|it| it.probed_at).is_some_and(|at| at.elapsed() < limit)
    }

    /// When this peer was asked for its latest report.
    pub fn asked_at(&self, peer: ReplicaId) -> Option<Instant> {
        self.0.lock().get(&peer)?.asked_at
    }

    /// With the age of each.
    pub fn reports_within(&self, limit: Duration) -> Vec<(ReplicaId, Duration, Report)> {
        let aged =
            |(peer, it): (&ReplicaId, &Heard)| Some((*peer, it.asked_at?.elapsed(), it.report?));
        self.0.lock().iter().filter_map(aged).filter(|(_, age, _)| *age < limit).collect()
    }

    /// Each peer's last report, however old it is.
    pub fn last_reports(&self) -> BTreeMap<ReplicaId, Report> {
        self.0.lock().iter().filter_map(|(peer, it)| Some((*peer, it.report?))).collect()
    }
}
