//! The order in which transactions are verified. No socket, no clock.
//!
//! Every transaction pays the same fee, and some cost sixty times as much to verify as others. So
//! connections share the verifying by cost, as in fair queueing. A transaction waits about as long
//! as it would take to verify one like it for each connection that is waiting, whatever those send.

use std::collections::{BTreeMap, VecDeque};

/// Transactions in one batch, and so in one log entry.
const BATCH: usize = 64;
/// A batch ends once it costs this many checks of a signature, which take some 25 ms.
const BATCH_COST: u64 = 512;
/// The units of virtual time in one check. It is more than there can be connections.
const RESOLUTION: u128 = 1 << 20;

/// A place among those who wait: a deadline in virtual time, and a number that breaks ties.
pub type Ticket = (u128, u64);

pub struct Queue<T> {
    threads: usize,
    /// Taken in already, and so in their final order. This holds about one batch for each thread.
    accepted: VecDeque<(u64, T)>,
    accepted_cost: u64,
    /// At most one for each connection, which sends nothing more until that one is accepted.
    waiting: BTreeMap<Ticket, (u64, T)>,
    /// The work that each connection that always waits would have been given by now.
    virtual_time: u128,
    arrivals: u64,
}

impl<T> Queue<T> {
    pub fn new(threads: usize) -> Self {
        Self {
            threads,
            accepted: VecDeque::new(),
            accepted_cost: 0,
            waiting: BTreeMap::new(),
            virtual_time: 0,
            arrivals: 0,
        }
    }

    /// It rises whenever a transaction that was waiting is accepted.
    pub fn progress(&self) -> u128 {
        self.virtual_time
    }

    pub fn is_empty(&self) -> bool {
        self.accepted.is_empty()
    }

    pub fn has_full_batch(&self) -> bool {
        self.accepted.len() >= BATCH || self.accepted_cost >= BATCH_COST
    }

    /// Adds a transaction. `on_accept` is called for it if it need not wait.
    pub fn push(&mut self, cost: u64, item: T, on_accept: impl FnMut(&mut T)) -> Ticket {
        self.arrivals += 1;
        let ticket = (self.virtual_time + u128::from(cost) * RESOLUTION, self.arrivals);
        self.waiting.insert(ticket, (cost, item));
        self.accept(on_accept);
        ticket
    }

    /// Removes a transaction, unless it has been accepted.
    pub fn withdraw(&mut self, ticket: Ticket) {
        self.waiting.remove(&ticket);
    }

    /// Removes the next batch. `on_accept` is called for each transaction that takes its room.
    pub fn take_batch(&mut self, on_accept: impl FnMut(&mut T)) -> Vec<T> {
        let mut batch = Vec::new();
        let mut batch_cost = 0;
        while batch.len() < BATCH && batch_cost < BATCH_COST {
            let Some((cost, item)) = self.accepted.pop_front() else { break };
            batch.push(item);
            batch_cost += cost;
        }
        self.accepted_cost -= batch_cost;
        self.accept(on_accept);
        batch
    }

    fn accept(&mut self, mut on_accept: impl FnMut(&mut T)) {
        while self.accepted.len() < BATCH * self.threads
            && self.accepted_cost < BATCH_COST * self.threads as u64
        {
            let rivals = self.waiting.len() as u128;
            let Some((_, (cost, mut item))) = self.waiting.pop_first() else { break };
            self.virtual_time += (u128::from(cost) * RESOLUTION).div_ceil(rivals);
            on_accept(&mut item);
            self.accepted.push_back((cost, item));
            self.accepted_cost += cost;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FLOODERS: u64 = 1500;

    /// How much work is done before a transaction of `cost`, while every flooder always has one of
    /// `junk` waiting. It arrives once `after` batches have been taken.
    fn wait_beside_a_flood(cost: u64, junk: u64, after: usize) -> u64 {
        let mut queue = Queue::new(1);
        for _ in 0..FLOODERS {
            queue.push(junk, false, |_| {});
        }
        let mut work = 0;
        for round in 0.. {
            if round == after {
                queue.push(cost, true, |_| {});
                work = 0;
            }
            let batch = queue.take_batch(|_| {});
            if batch.contains(&true) {
                break;
            }
            for _ in batch {
                queue.push(junk, false, |_| {});
                work += junk;
            }
        }
        work
    }

    #[test]
    fn a_transactions_wait_follows_its_own_cost_and_not_the_floods() {
        for (cost, junk) in [(6, 270), (60, 270), (60, 60), (270, 4)] {
            for after in [0, 100, 1000] {
                let work = wait_beside_a_flood(cost, junk, after);
                let bound = FLOODERS * cost * 11 / 10 + 3 * BATCH_COST;
                assert!(work <= bound, "{cost} waited for {work} beside {junk}, after {after}");
            }
        }
    }

    #[test]
    fn a_transaction_that_is_withdrawn_while_it_waits_is_never_taken() {
        let mut queue = Queue::new(1);
        let mut accepted = Vec::new();
        let tickets = [1, 2, 3].map(|it| queue.push(BATCH_COST, it, |it| accepted.push(*it)));
        queue.withdraw(tickets[0]);
        queue.withdraw(tickets[1]);
        let batches = [(); 3].map(|()| queue.take_batch(|it| accepted.push(*it)));
        assert_eq!((batches, accepted), ([vec![1], vec![3], vec![]], vec![1, 3]));
    }
}
