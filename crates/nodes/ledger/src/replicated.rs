//! The mock's backend: a replica, and the intake of one listener.

use std::{convert::Infallible, time::Duration};

use meterline_replica::{Replica, ReplicaId};
use tokio::sync::watch;

use crate::{
    intake::Intake,
    machine::Mock,
    server::{Backend, Decision, Standing},
};

pub struct Replicated {
    pub id: ReplicaId,
    pub replica: Replica<Mock>,
    pub intake: Intake,
    pub serving: watch::Receiver<bool>,
}

/// Passes on whether the replica serves. Every connection waits for that, and the whole status
/// would wake them all at each log entry.
pub async fn follow_serving(replica: &Replica<Mock>, serving: &watch::Sender<bool>) -> Infallible {
    let mut status = replica.status();
    loop {
        let is_serving = status.borrow_and_update().may_answer();
        serving.send_if_modified(|was| std::mem::replace(was, is_serving) != is_serving);
        status.changed().await.expect("the replica holds the sender");
    }
}

impl Backend for Replicated {
    const UNANSWERED_BYTES: usize = 512;
    /// A decision takes one commit. A sender that waits longer does well to try another replica.
    const WAITING_EVERY: Option<Duration> = None;

    fn standing(&self) -> Standing {
        let raft = self.replica.status().borrow().clone();
        Standing {
            replica: self.id.0,
            leader: raft.leader.map(|leader| leader.0),
            serving: raft.may_answer(),
            waiting_for: raft.public_waiting_for(self.id),
        }
    }

    async fn stops_serving(&self) {
        let _ = self.serving.clone().wait_for(|serving| !serving).await;
    }

    async fn catch_up(&self) -> bool {
        self.replica.read(|_| ()).await.is_ok()
    }

    async fn offer(
        &self,
        transaction: Vec<u8>,
        still_waiting: impl Fn() + Send + Sync,
    ) -> Decision {
        self.intake.offer(transaction, still_waiting).await
    }
}
