//! Tells the replica crate which of a leader's duties this replica could do now.
//!
//! Only the leader reads the ledger and posts roots. One that cannot, but still reaches its peers,
//! would otherwise keep the lead until the lease ended. Every replica reports, so the lead moves only
//! to a replica that would do better, and stays put while the ledger is down for all of them.

use std::{convert::Infallible, time::Duration};

use meterline_client::ledger::Ledger;
use meterline_protocol::Epoch;
use meterline_replica::Duty;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::Hub;

/// Reaching the ledger and the archive. The grace period outlasts a failover of the ledger, after
/// which replicas find its new leader at different times.
const READ_LEDGER: Duty = Duty::new(0, "ledger", Duration::from_secs(10));
/// Computing the root of the newest seal.
const SEAL: Duty = Duty::new(1, "seal", Duration::from_secs(10));
/// Getting that root into a block.
const POST: Duty = Duty::new(2, "post", Duration::from_secs(10));

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// A leader fails at posting once a root has waited for this fraction of the lease.
const LATE_ROOT_LEASE_FRACTION: u32 = 8;
/// Only a leader can find out whether it is able to post. One that failed says so for this long,
/// which lets the others have their turns before it gets another.
const POST_RETRY: Duration = Duration::from_secs(60);

/// When this replica last failed at posting, unless it has succeeded since.
#[derive(Default)]
pub struct Posting(Mutex<Option<Instant>>);

impl Posting {
    pub fn record_write(&self, succeeded: bool) {
        *self.0.lock() = (!succeeded).then(Instant::now);
    }

    fn has_failed_lately(&self) -> bool {
        self.0.lock().is_some_and(|failed_at| failed_at.elapsed() < POST_RETRY)
    }
}

pub async fn report(hub: &Hub, ledger: &dyn Ledger, posting: &Posting) -> Infallible {
    let mut waiting: Option<(Epoch, Instant)> = None;
    loop {
        let probe = async {
            while ledger.hub(hub.config.hub).await.is_err() || hub.archive.reach().await.is_err() {
                sleep(PROBE_INTERVAL / 2).await;
            }
        };
        let is_in_touch = timeout(PROBE_TIMEOUT, probe).await.is_ok();
        hub.replica.report(READ_LEDGER, is_in_touch);

        let head = hub.view.head.borrow().clone();
        let sealed = head.epochs.seal.epoch;
        let computed = hub.roots.newest.borrow().as_ref().map_or(Epoch(0), |it| it.root.epoch);
        hub.replica.report(SEAL, computed >= sealed);

        // A write that hangs never fails, so the time that a root waits is watched as well.
        let is_agreed = head.epochs.agreed(hub.config.replica.members.len()).is_some();
        let is_ready = is_agreed && computed > head.epochs.posted && !head.frozen;
        if !(is_ready && is_in_touch && hub.replica.status().borrow().leading) {
            waiting = None;
        } else if waiting.is_none_or(|(epoch, _)| epoch != sealed) {
            waiting = Some((sealed, Instant::now()));
        }
        let limit = Duration::from_millis(head.terms.lease_ms) / LATE_ROOT_LEASE_FRACTION;
        if waiting.is_some_and(|(_, since)| since.elapsed() > limit) {
            posting.record_write(false);
        }
        hub.replica.report(POST, is_in_touch && !posting.has_failed_lately());

        sleep(PROBE_INTERVAL).await;
    }
}
