//! Decides which connection may use a thread next. This is a pure state machine.
//!
//! Classes share the thread by deficit round robin: each round gives every class some credit, and
//! each turn is paid for afterwards, with the time that it took. A round ends as soon as nobody
//! with credit wants to run, so time that one class leaves goes to the others.
//!
//! Within a class, [`Order`] decides.

mod order;

use self::order::{Order, Position};
use crate::{Caller, Class};

/// The credit that one round gives to all active classes together. A connection whose class has
/// credit waits for at most about this long.
const ROUND_NS: i64 = 2_000_000;
/// The classes that no flood can fill get this many times their part of that. A busy thread becomes
/// more efficient as its rounds grow, so cutting them short would lower its capacity.
const TRUSTED_FACTOR: i64 = 8;
/// A round that took longer than this counts as this long.
const LONGEST_ROUND_NS: u64 = 128_000_000;
/// A class that has not run for this many rounds is left out when a round is divided.
const ACTIVE_ROUNDS: u64 = 256;
/// The least that a turn costs. The simulator's clock stands still during a turn, so this is also
/// what makes queues form there.
const MIN_TURN_NS: u64 = 2_000;
/// The most that a turn costs. A longer one means that the kernel gave the core to someone else.
const MAX_TURN_NS: u64 = 5_000_000;

/// `T` is whatever wakes a waiting connection.
pub struct Schedule<T> {
    queues: [Queue<T>; 4],
    round: u64,
}

struct Queue<T> {
    credit_ns: i64,
    /// What the connections that have waited may still spend in this round. Others can run between a
    /// round's start and their turns. If that were at their cost, a stream of new connections could
    /// keep them waiting for ever. So the class goes into debt instead.
    woken_credit_ns: i64,
    /// The credit that the class was given for the current round.
    quantum_ns: i64,
    last_active_round: Option<u64>,
    order: Order<T>,
}

/// One connection's part of the schedule.
pub struct Usage {
    class: Class,
    position: Position,
}

impl Usage {
    /// `weight` is as in [`Schedule::charge`].
    pub fn set_weight(&mut self, weight: f64) {
        self.position.set_weight(weight);
    }
}

impl<T> Default for Schedule<T> {
    fn default() -> Self {
        let queue = |_| Queue {
            credit_ns: 0,
            woken_credit_ns: 0,
            quantum_ns: 0,
            last_active_round: None,
            order: Order::default(),
        };
        Self { queues: Class::ALL.map(queue), round: 0 }
    }
}

impl<T> Schedule<T> {
    /// Adds a connection whose time `caller` pays for. `weight` is as in [`Self::charge`].
    pub fn join(&mut self, class: Class, caller: Caller, weight: f64) -> Usage {
        let order = &mut self.queues[class as usize].order;
        Usage {
            class,
            position: order.join(caller, weight, MIN_TURN_NS, class == Class::Anonymous),
        }
    }

    /// Forgets a connection that has ended, or that is about to join as another caller's.
    pub fn leave(&mut self, usage: &mut Usage) {
        self.queues[usage.class as usize].order.leave(&mut usage.position);
    }

    /// Returns whether the connection may run now. If not, a later round returns its `waker`, and
    /// it must then ask again.
    pub fn request_turn(&mut self, usage: &mut Usage, waker: impl FnOnce() -> T) -> bool {
        let may_run = self.may_run(usage);
        let queue = &mut self.queues[usage.class as usize];
        queue.last_active_round = Some(self.round);
        if !may_run {
            queue.order.wait(&mut usage.position, waker());
        }
        may_run
    }

    /// What [`Self::request_turn`] would answer.
    pub fn may_run(&self, usage: &Usage) -> bool {
        let queue = &self.queues[usage.class as usize];
        let credit_ns =
            if usage.position.has_waited() { queue.woken_credit_ns } else { queue.credit_ns };
        credit_ns > 0 && queue.order.is_next(&usage.position)
    }

    /// Pays for a turn. Within its class, a caller is owed time in proportion to `weight` times the
    /// number of its connections here. Returns whether a new round is due.
    pub fn charge(&mut self, usage: &mut Usage, took_ns: u64, weight: f64) -> bool {
        let cost_ns = took_ns.clamp(MIN_TURN_NS, MAX_TURN_NS);
        let queue = &mut self.queues[usage.class as usize];
        queue.credit_ns -= cost_ns as i64;
        if usage.position.has_waited() {
            queue.woken_credit_ns -= cost_ns as i64;
        }
        queue.order.charge(&mut usage.position, cost_ns, weight);
        // Starting a round early spares a class that is within its share from ever queueing.
        queue.credit_ns < queue.quantum_ns / 2
    }

    /// Starts a round, and returns as many waiting connections as its credit is likely to pay for.
    ///
    /// `last_round_ns` includes the thread's work outside any turn, such as a hub's checks of
    /// signatures, which can take many times as long as all the turns. The two classes that a flood
    /// can fill get their shares of that whole time. Otherwise a newcomer's handshake, and then its
    /// first request, would wait for seconds behind the flood's.
    pub fn next_round(&mut self, last_round_ns: u64) -> Vec<T> {
        self.round += 1;
        let is_active = self.queues.each_ref().map(|queue| {
            let ran_lately =
                queue.last_active_round.is_some_and(|round| self.round - round <= ACTIVE_ROUNDS);
            ran_lately || !queue.order.is_empty()
        });
        let active = || Class::ALL.into_iter().filter(|class| is_active[*class as usize]);
        let all_eighths: usize = active().map(Class::eighths).sum();
        let mut woken = Vec::new();
        for class in active() {
            let queue = &mut self.queues[class as usize];
            queue.quantum_ns = ROUND_NS * class.eighths() as i64 / all_eighths as i64;
            if matches!(class, Class::Registered | Class::Anonymous) {
                let share_ns = last_round_ns.min(LONGEST_ROUND_NS) * class.eighths() as u64 / 8;
                queue.quantum_ns = queue.quantum_ns.max(share_ns as i64);
            } else {
                queue.quantum_ns *= TRUSTED_FACTOR;
            }
            queue.credit_ns = queue.credit_ns.min(0) + queue.quantum_ns;
            queue.woken_credit_ns = queue.credit_ns;
            queue.order.begin_round();
            let mut unpromised_ns = queue.credit_ns;
            while unpromised_ns > 0
                && let Some((waker, expected_ns)) = queue.order.pop()
            {
                unpromised_ns -= expected_ns as i64;
                woken.push(waker);
            }
        }
        woken
    }

    pub fn has_waiting(&self) -> bool {
        self.queues.iter().any(|queue| !queue.order.is_empty())
    }
}

#[cfg(test)]
mod tests;
