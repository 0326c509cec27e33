//! Threads that check signatures for whichever intake thread has too many.
//!
//! A connection never leaves its thread, so without them one core would be the limit for the
//! busiest provider, and for all who share its thread.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use futures_util::{StreamExt, stream::FuturesOrdered};
use meterline_host::Priority;
use meterline_verify::Verifier;
use parking_lot::Mutex;
use tokio::sync::oneshot::{self, error::RecvError};

use super::batch::{Batch, FULL};
use crate::Hub;

/// A batch, and its command for the log.
pub type Checked = (Batch, Bytes);
type Errand = (Batch, oneshot::Sender<Checked>);

pub struct Checkers {
    pool: Mutex<Pool<Errand>>,
    /// A batch that is not full has emptied the desk, so its thread would only wait for the checker.
    worth_lending: usize,
}

impl Checkers {
    pub fn start(hub: &Arc<Hub>) -> Arc<Self> {
        let tuning = &hub.config.tuning;
        let count = tuning.checker_threads(&hub.host);
        let checkers = Arc::new(Self {
            pool: Mutex::new(Pool::new(count)),
            worth_lending: tuning.lent_batch.unwrap_or(FULL),
        });
        for _ in 0..count {
            hub.spawn("checker", Priority::Foreground, checkers.clone().serve(hub.clone()));
        }
        checkers
    }

    /// If the checkers have enough to do, the caller does the work, here and now.
    pub fn check(
        &self,
        hub: &Hub,
        batch: Batch,
        verifier: &mut Verifier,
    ) -> oneshot::Receiver<Checked> {
        let (done, checked) = oneshot::channel();
        let kept = match batch.len() >= self.worth_lending {
            true => self.pool.lock().lend((batch, done)),
            false => Some((batch, done)),
        };
        if let Some(errand) = kept {
            run(hub, errand, verifier);
        }
        checked
    }

    async fn serve(self: Arc<Self>, hub: Arc<Hub>) {
        let mut verifier = Verifier::new();
        loop {
            let errand = self.pool.lock().offer();
            run(&hub, errand.await.expect("an offer is kept until it is taken up"), &mut verifier);
        }
    }
}

/// One intake thread's batches that are being checked. They come back in the order in which they were
/// cut, whoever checks them, or a pair's later voucher could reach the log first.
#[derive(Default)]
pub struct Checking(FuturesOrdered<oneshot::Receiver<Checked>>);

impl Checking {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    pub fn push(&mut self, checked: oneshot::Receiver<Checked>) {
        self.0.push_back(checked);
    }

    /// Waits for the oldest batch. It returns `None` if there is none, and an error if its checker has gone.
    pub async fn next(&mut self) -> Option<Result<Checked, RecvError>> {
        self.0.next().await
    }
}

/// Matches errands with checkers.
struct Pool<E> {
    /// The one that finished last is on top, with the warmest caches.
    idle: Vec<oneshot::Sender<E>>,
    /// At most one for each checker. With none waiting, a checker that finishes stands idle for as
    /// long as the lender is checking for itself, which under a backlog is half of the time.
    waiting: VecDeque<E>,
    checkers: usize,
}

impl<E> Pool<E> {
    fn new(checkers: usize) -> Self {
        Self { idle: Vec::new(), waiting: VecDeque::new(), checkers }
    }

    /// Returns the errand if there is no room for it.
    fn lend(&mut self, errand: E) -> Option<E> {
        match self.idle.pop() {
            Some(checker) => checker.send(errand).err(),
            None if self.waiting.len() >= self.checkers => Some(errand),
            None => {
                self.waiting.push_back(errand);
                None
            }
        }
    }

    /// A checker's next errand, now or when there is one.
    fn offer(&mut self) -> oneshot::Receiver<E> {
        let (offer, errand) = oneshot::channel();
        match self.waiting.pop_front() {
            Some(waiting) => drop(offer.send(waiting)),
            None => self.idle.push(offer),
        }
        errand
    }
}

fn run(hub: &Hub, (mut batch, done): Errand, verifier: &mut Verifier) {
    let command = batch.check(hub, verifier);
    let _ = done.send((batch, command));
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use meterline_protocol::{Amount, ProviderId};

    use super::*;
    use crate::testing::TestHub;

    #[tokio::test]
    async fn a_batch_that_is_checked_at_once_does_not_overtake_one_that_was_lent() {
        let (mut test, _seals) = TestHub::new().await;
        let (submission, _) = test.pay(ProviderId(0), Amount(10));
        let checkers = Checkers { pool: Mutex::new(Pool::new(1)), worth_lending: 2 };
        let mut verifier = Verifier::new();
        let mut checking = Checking::default();
        for size in [2, 1] {
            let batch = Batch::of(vec![submission; size]);
            checking.push(checkers.check(&test.hub, batch, &mut verifier));
        }
        assert!(checking.next().now_or_never().is_none(), "the small batch went first");

        let errand = checkers.pool.lock().offer();
        run(&test.hub, errand.await.unwrap(), &mut verifier);
        for size in [2, 1] {
            let (batch, _) = checking.next().await.unwrap().unwrap();
            assert_eq!(batch.len(), size);
        }
    }

    #[test]
    fn errands_go_to_the_idle_then_wait_one_for_each_checker_and_then_come_back() {
        assert_eq!(Pool::new(0).lend(1), Some(1));
        let mut pool = Pool::new(2);
        let idle = [pool.offer(), pool.offer()];
        assert_eq!(
            [1, 2, 3, 4, 5].map(|errand| pool.lend(errand)),
            [None, None, None, None, Some(5)]
        );
        assert_eq!(idle.map(|mut offer| offer.try_recv().ok()), [Some(2), Some(1)]);
        assert_eq!([(); 3].map(|()| pool.offer().try_recv().ok()), [Some(3), Some(4), None]);
    }
}
