//! Draws a new ledger's id. Then calls for a block every 2 s, and never catches up after a stall (R10).
//!
//! The wait runs from when this replica applied the last block. That is never before the block
//! was committed, so the rule holds across a change of leader without comparing two clocks.

use meterline_host::System;
use meterline_protocol::{
    Height, encode,
    ledger::{BLOCK_INTERVAL, Genesis},
};
use meterline_replica::Replica;
use tokio::time::{sleep, sleep_until};

use crate::machine::{Command, Mock, View};

/// Returns once the replica has stopped.
pub async fn run(replica: &Replica<Mock>, view: View, system: &dyn System) {
    let mut status = replica.status();
    while status.wait_for(|status| status.leading && status.is_anchored).await.is_ok() {
        if view.ledger().is_none() {
            let salt = system.random().min(Genesis::UNDRAWN - 1);
            propose(replica, &Command::Draw { salt }).await;
            continue;
        }
        let (last, reached) = {
            let tip = view.tip.borrow();
            (tip.height, tip.reached)
        };
        sleep_until(reached + BLOCK_INTERVAL).await;
        if view.height() == last && status.borrow().leading {
            let (height, unix_ms) = (Height(last.0 + 1), system.unix_ms());
            propose(replica, &Command::MakeBlock { height, unix_ms }).await;
        }
    }
}

async fn propose(replica: &Replica<Mock>, command: &Command) {
    if replica.propose(encode(command).into()).await.is_err() {
        sleep(BLOCK_INTERVAL / 20).await;
    }
}
