//! Decides whether this replica could do a leader's work, and watches the hot key's money.
//!
//! Any replica computes roots and collects signatures, and the log carries both to the leader. So
//! all that a leader needs is the ledger, and only the lack of it makes a leader give way (S4).
//! Validators play no part. If they are away, or lie, a change of leader would not help.

use std::{convert::Infallible, time::Duration};

use meterline_client::ledger::{self, Ledger};
use meterline_protocol::Amount;
use tokio::time::{Instant, sleep, timeout};

use crate::Hub;

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
const PROBE_TIMEOUT: Duration = Duration::from_secs(4);
/// It outlasts a failover of the ledger.
const GRACE: Duration = Duration::from_secs(16);

#[derive(Clone, Copy)]
pub struct Fees {
    /// The hot key's balance.
    pub balance: Amount,
    /// What posting one root costs.
    pub root_fee: Amount,
}

pub async fn run(hub: &Hub, ledger: &dyn Ledger) -> Infallible {
    let mut reached = Instant::now();
    loop {
        let fees = timeout(PROBE_TIMEOUT, read_fees(hub, ledger)).await.ok().and_then(Result::ok);
        if let Some(fees) = fees {
            *hub.fees.lock() = Some(fees);
            reached = Instant::now();
        }
        hub.replica.volunteer(fees.is_some());
        if reached.elapsed() > GRACE {
            hub.replica.step_aside();
            reached = Instant::now();
        }
        sleep(PROBE_INTERVAL).await;
    }
}

async fn read_fees(hub: &Hub, ledger: &dyn Ledger) -> Result<Fees, ledger::Error> {
    let (balance, status) =
        tokio::try_join!(biased; ledger.balance(hub.key.public()), ledger.status())?;
    Ok(Fees { balance, root_fee: status.terms.fee })
}
