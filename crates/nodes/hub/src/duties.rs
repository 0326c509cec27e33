//! Reports whether this replica could do a leader's work, and watches the hot key's money.
//!
//! Any replica computes roots and collects signatures, and the log carries both to the leader. So
//! all that a leader needs is the ledger, and only trouble with the ledger makes it give way (S4).
//! Validators play no part. If they are away, a change of leader would not help, and one that lied
//! to leaders alone could otherwise depose each in turn.
//!
//! Every replica reports, and the replica crate moves the lead only to one that would do better.

use std::{convert::Infallible, time::Duration};

use meterline_escrow::Head;
use meterline_ledger_client::{self as ledger, Ledger};
use meterline_protocol::{Amount, Epoch, Height, feed::Cursor};
use meterline_replica::Duty;
use tokio::time::{Instant, sleep, timeout};

use crate::Hub;

/// Getting answers from the ledger. The grace period outlasts a failover of the ledger, after
/// which replicas find its new leader at different times.
const READ_LEDGER: Duty = Duty::new(0, "ledger", Duration::from_secs(10));
/// Copying the ledger's blocks into the log, and getting certified roots into blocks. A link that
/// carries the small probe may still lose large messages.
const SETTLE: Duty = Duty::new(1, "settle", Duration::from_secs(10));

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// A leader fails at settling once the ledger has made this many blocks while it got nowhere.
const STALLED_BLOCKS: u64 = 5;
/// Only a leader can find out that it fails at settling. It goes on saying so for this long after
/// it has given way, so that the others have their turns before it gets another.
const SETTLE_RETRY: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub struct Fees {
    /// The newest block when they were read.
    pub height: Height,
    /// The hot key's balance.
    pub balance: Amount,
    /// What posting one root costs.
    pub root_fee: Amount,
}

pub async fn run(hub: &Hub, ledger: &dyn Ledger) -> Infallible {
    let mut progress = Progress::default();
    let mut failed_at = None;
    loop {
        let reading = timeout(PROBE_TIMEOUT, probe(hub, ledger)).await.ok().and_then(Result::ok);
        hub.replica.report(READ_LEDGER, reading.is_some());
        if !hub.replica.status().borrow().leading {
            progress = Progress::default();
        } else if let Some(fees) = reading {
            let head = hub.view.head.borrow().clone();
            let postable = postable(&head, &hub.voters(), fees);
            failed_at = progress.is_stalled(fees.height, head.cursor, postable).then(Instant::now);
        }
        hub.replica.report(SETTLE, failed_at.is_none_or(|at| at.elapsed() > SETTLE_RETRY));
        if let Some(fees) = reading {
            *hub.fees.lock() = Some(fees);
        }
        sleep(PROBE_INTERVAL).await;
    }
}

/// Reads the ledger's height, and the hot key's money.
async fn probe(hub: &Hub, ledger: &dyn Ledger) -> Result<Fees, ledger::Error> {
    let (balance, status) =
        tokio::try_join!(biased; ledger.balance(hub.key.public()), ledger.status())?;
    Ok(Fees { height: status.newest.height, balance, root_fee: status.terms.fee })
}

/// The epoch of the root that any leader could post now. Without a quorum or a fee, none could.
fn postable(head: &Head, voters: &[u8], fees: Fees) -> Option<Epoch> {
    let root = head.unposted_root(voters)?;
    let can_post = head.quorum_signatures().is_some() && fees.balance >= fees.root_fee;
    can_post.then_some(root.epoch)
}

/// Where the leader stands in each of its two tasks, and since which block. Time is counted in
/// blocks, so that a ledger that stalls makes no leader look stalled.
#[derive(Default)]
struct Progress {
    cursor: Option<(Cursor, Height)>,
    postable: Option<(Epoch, Height)>,
}

impl Progress {
    fn is_stalled(&mut self, height: Height, cursor: Cursor, postable: Option<Epoch>) -> bool {
        let following = blocks_unchanged(&mut self.cursor, Some(cursor), height);
        let posting = blocks_unchanged(&mut self.postable, postable, height);
        following.max(posting) >= STALLED_BLOCKS
    }
}

/// For how many blocks `value` has been what it is. `last` remembers that between calls.
fn blocks_unchanged<T: Copy + PartialEq>(
    last: &mut Option<(T, Height)>,
    value: Option<T>,
    height: Height,
) -> u64 {
    if last.map(|(old, _)| old) != value {
        *last = value.map(|value| (value, height));
    }
    last.map_or(0, |(_, since)| height.0.saturating_sub(since.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leader_is_stalled_only_while_the_ledger_moves_on_without_it() {
        let mut progress = Progress::default();
        for (case, height, next_block, postable, is_stalled) in [
            ("it has just taken the lead, far behind", 100, 1, None, false),
            ("it is catching up", 110, 2, None, false),
            ("it has not moved for four blocks", 114, 2, None, false),
            ("or for five", 115, 2, None, true),
            ("it has caught up", 116, 117, None, false),
            ("the ledger has stalled", 116, 117, Some(7), false),
            ("its root is not in any of five blocks", 121, 122, Some(7), true),
            ("the next root is ready", 122, 123, Some(8), false),
            ("there is no quorum for a long time", 200, 201, None, false),
            ("there is one again", 201, 202, Some(8), false),
        ] {
            let cursor = Cursor { height: Height(next_block), offset: 0 };
            let stalled = progress.is_stalled(Height(height), cursor, postable.map(Epoch));
            assert_eq!(stalled, is_stalled, "{case}");
        }
    }
}
