//! How a hub learns that its machines were restored (R7).
//!
//! Its validators keep its anchor, and are asked before it starts. Only providers and relays know the
//! receipts since that anchor, and each shows one whenever it connects.

use std::{convert::Infallible, sync::Arc, time::Duration};

use meterline_escrow::{Command, Head};
use meterline_ledger_client::Ledger;
use meterline_protocol::{Epoch, Receipt, SecretKey, hub::Goodbye};
use meterline_replica::{Anchoring, Committee, Keepers};
use tokio::time::sleep;

use crate::{
    Config, Hub,
    machine::{Machine, View},
    steward,
};

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub fn of(config: &Config, key: SecretKey, view: Arc<View>) -> Anchoring {
    let group = (config.network.ledger, config.hub);
    let keepers = move || {
        let head = view.head.borrow();
        // It gives no receipt again, and must be able to say so.
        let committees = Vec::from_iter((!head.has_ended()).then(|| committee(&head)));
        Keepers { ledger: group.0, hub: Some(group.1), committees, ..Keepers::default() }
    };
    Anchoring { key, keepers: Box::new(keepers) }
}

fn committee(Head { terms, epochs, .. }: &Head) -> Committee {
    Committee::new(&terms.validators, terms.quorum, epochs.posted > Epoch(0))
}

/// A hub may have been frozen because its validators are gone. It must still start, to say so.
pub async fn start_if_frozen(hub: &Hub, ledger: &dyn Ledger) -> Infallible {
    loop {
        sleep(LOOK_EVERY).await;
        let is_held = hub.replica.status().borrow().awaited.is_some();
        if is_held && steward::admission(hub, ledger).await.frozen.is_some() {
            hub.replica.note_end();
            return std::future::pending().await;
        }
    }
}

/// Stops the hub for good if it gave this receipt and has lost it. A receipt is signed only after
/// its voucher is committed, so a sound hub has it by the time that the log decides.
pub async fn check_shown(hub: &Hub, receipt: &Receipt) -> Result<(), Goodbye> {
    let statement = receipt.statement;
    let is_ours = statement.ledger == hub.config.network.ledger
        && statement.account.hub == hub.config.hub
        && receipt.verify(&hub.key.public()).is_ok();
    let is_news = move |it: &Machine| !it.escrow.head().has_ended() && it.escrow.lacks(&statement);
    if is_ours && hub.replica.peek(is_news).await.map_err(|_| Goodbye::Elsewhere)? {
        hub.propose(Command::Shown(statement)).await.map_err(|_| Goodbye::Elsewhere)?;
    }
    // After a signature check, other connections go next.
    tokio::task::yield_now().await;
    Ok(())
}
