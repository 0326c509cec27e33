//! Threads that check signatures for whichever intake thread has too many.
//!
//! A connection never leaves its thread, so without them one core would be the limit for the
//! busiest provider, and for all who share its thread.

use std::sync::Arc;

use bytes::Bytes;
use meterline_host::Priority;
use meterline_verify::Verifier;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::batch::Batch;
use crate::Hub;

/// A batch, and its command for the log.
pub type Checked = (Batch, Bytes);
type Errand = (Batch, oneshot::Sender<Checked>);

pub struct Checkers {
    /// The one that finished last is on top, with the warmest caches.
    idle: Mutex<Vec<oneshot::Sender<Errand>>>,
    /// A smaller batch is checked in about the time that it takes to hand it over and back.
    worth_lending: usize,
}

impl Checkers {
    pub fn start(hub: &Arc<Hub>) -> Arc<Self> {
        let tuning = &hub.config.tuning;
        let checkers =
            Arc::new(Self { idle: Mutex::default(), worth_lending: tuning.lent_batch() });
        for _ in 0..tuning.checker_threads(&hub.host) {
            hub.spawn("checker", Priority::Foreground, checkers.clone().serve(hub.clone()));
        }
        checkers
    }

    /// If no checker is idle the caller does the work, here and now, so nothing ever queues.
    pub fn check(
        &self,
        hub: &Hub,
        batch: Batch,
        verifier: &mut Verifier,
    ) -> oneshot::Receiver<Checked> {
        let (done, checked) = oneshot::channel();
        let checker = (batch.len() >= self.worth_lending).then(|| self.idle.lock().pop());
        let kept = match checker.flatten() {
            Some(checker) => checker.send((batch, done)).err(),
            None => Some((batch, done)),
        };
        if let Some(errand) = kept {
            run(hub, errand, verifier);
        }
        checked
    }

    async fn serve(self: Arc<Self>, hub: Arc<Hub>) {
        let mut verifier = Verifier::new();
        loop {
            let (offer, errand) = oneshot::channel();
            self.idle.lock().push(offer);
            run(&hub, errand.await.expect("an offer is kept until it is taken up"), &mut verifier);
        }
    }
}

fn run(hub: &Hub, (mut batch, done): Errand, verifier: &mut Verifier) {
    let command = batch.check(hub, verifier);
    let _ = done.send((batch, command));
}
