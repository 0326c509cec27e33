//! Decides which connection may use a thread next. This is a pure state machine.
//!
//! Classes share the thread by deficit round robin: each round gives every class some credit, and
//! each turn is paid for afterwards, with the time that it took. A round ends as soon as nobody
//! with credit wants to run, so time that one class leaves goes to the others.
//!
//! Within a class, connections go in the order of start-time fair queueing. One that has used
//! little time lately goes ahead of those that have used much.

use std::collections::BTreeMap;

use crate::Class;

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
/// Weights are kept in fixed point, and this stands for 1.
const WEIGHT_UNIT: u64 = 1 << 16;

/// `T` is whatever wakes a waiting connection.
pub struct Schedule<T> {
    queues: [Queue<T>; 4],
    round: u64,
    tickets_issued: u64,
}

struct Queue<T> {
    credit_ns: i64,
    /// The credit that the class was given for the current round.
    quantum_ns: i64,
    last_active_round: Option<u64>,
    /// The time that a connection of weight 1, which always wanted to run, would have had so far.
    virtual_ns: u64,
    /// The latest virtual time at which any connection's turn has ended.
    latest_finish_ns: u64,
    /// Each entry also holds the cost of that connection's last turn.
    waiting: BTreeMap<Ticket, (T, u64)>,
    /// The sum of the weights of all connections that hold a ticket.
    ticket_weight: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Ticket {
    start_ns: u64,
    number: u64,
}

/// One connection's part of the schedule.
pub struct Usage {
    class: Class,
    /// The virtual time at which its last turn ended.
    finish_ns: u64,
    last_cost_ns: u64,
    /// In units of [`WEIGHT_UNIT`].
    weight: u64,
    /// It keeps its ticket, and so its place in the order, until it has run.
    ticket: Option<Ticket>,
}

impl Usage {
    pub fn new(class: Class) -> Self {
        Self { class, finish_ns: 0, last_cost_ns: MIN_TURN_NS, weight: WEIGHT_UNIT, ticket: None }
    }

    pub fn class(&self) -> Class {
        self.class
    }
}

impl<T> Default for Schedule<T> {
    fn default() -> Self {
        let queue = |_| Queue {
            credit_ns: 0,
            quantum_ns: 0,
            last_active_round: None,
            virtual_ns: 0,
            latest_finish_ns: 0,
            waiting: BTreeMap::new(),
            ticket_weight: 0,
        };
        Self { queues: Class::ALL.map(queue), round: 0, tickets_issued: 0 }
    }
}

impl<T> Schedule<T> {
    /// Returns whether the connection may run now. If not, a later round returns its `waker`, and
    /// it must then ask again.
    pub fn request_turn(&mut self, usage: &mut Usage, waker: impl FnOnce() -> T) -> bool {
        let queue = &mut self.queues[usage.class as usize];
        queue.last_active_round = Some(self.round);
        let is_next = match usage.ticket {
            Some(ticket) => !queue.waiting.contains_key(&ticket),
            None => queue.waiting.is_empty(),
        };
        if is_next && queue.credit_ns > 0 {
            return true;
        }
        let start_ns = usage.finish_ns.max(queue.virtual_ns);
        if usage.ticket.is_none() {
            self.tickets_issued += 1;
            queue.ticket_weight += usage.weight;
        }
        let ticket = *usage.ticket.get_or_insert(Ticket { start_ns, number: self.tickets_issued });
        queue.waiting.insert(ticket, (waker(), usage.last_cost_ns));
        false
    }

    /// Pays for a turn. Within its class, the connection is owed time in proportion to `weight`.
    /// Returns whether a new round is due.
    pub fn charge(&mut self, usage: &mut Usage, took_ns: u64, weight: f64) -> bool {
        let cost_ns = took_ns.clamp(MIN_TURN_NS, MAX_TURN_NS);
        let queue = &mut self.queues[usage.class as usize];
        queue.credit_ns -= cost_ns as i64;
        usage.last_cost_ns = cost_ns;
        let old_weight = usage.weight;
        usage.weight = ((weight * WEIGHT_UNIT as f64) as u64).max(1);
        // A turn for which nobody had to wait is not held against the connection later.
        if let Some(ticket) = usage.ticket.take() {
            usage.finish_ns = ticket.start_ns + cost_ns * WEIGHT_UNIT / usage.weight;
            // Virtual time must advance even if every turn goes to a new connection. Otherwise a
            // stream of new connections would keep all others from their second turn.
            let fair_part_ns = (cost_ns * WEIGHT_UNIT).div_ceil(queue.ticket_weight);
            queue.ticket_weight -= old_weight;
            queue.virtual_ns += fair_part_ns;
            queue.latest_finish_ns = queue.latest_finish_ns.max(usage.finish_ns);
            // A busy period has ended, and all start level in the next. Otherwise a quiet provider
            // would go last in every short queue for seconds after each of its turns.
            if queue.ticket_weight == 0 {
                queue.virtual_ns = queue.virtual_ns.max(queue.latest_finish_ns);
            }
        }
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
            ran_lately || !queue.waiting.is_empty()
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
            let mut unpromised_ns = queue.credit_ns;
            while unpromised_ns > 0
                && let Some((_, (waker, expected_ns))) = queue.waiting.pop_first()
            {
                unpromised_ns -= expected_ns as i64;
                woken.push(waker);
            }
        }
        woken
    }

    pub fn has_waiting(&self) -> bool {
        self.queues.iter().any(|queue| !queue.waiting.is_empty())
    }

    /// Forgets a connection that has ended.
    pub fn cancel(&mut self, usage: &mut Usage) {
        if let Some(ticket) = usage.ticket.take() {
            let queue = &mut self.queues[usage.class as usize];
            queue.waiting.remove(&ticket);
            queue.ticket_weight -= usage.weight;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Class::*;

    /// A class, a number of connections, what each turn takes in µs, and each connection's weight.
    type Group = (Class, usize, u64, f64);

    /// Runs groups that always want the thread. Returns each group's part of the time, in percent.
    fn percentages(groups: &[Group]) -> Vec<u64> {
        let mut schedule = Schedule::default();
        let mut connections = Vec::new();
        for (group, &(class, count, ..)) in groups.iter().enumerate() {
            connections.extend((0..count).map(|_| (group, Usage::new(class))));
        }
        let mut used_us = vec![0; groups.len()];
        let mut runnable = Vec::from_iter(0..connections.len());
        for _ in 0..20_000 {
            let before_us: u64 = used_us.iter().sum();
            for index in runnable {
                let (group, usage) = &mut connections[index];
                let (_, _, turn_us, weight) = groups[*group];
                while schedule.request_turn(usage, || index) {
                    schedule.charge(usage, turn_us * 1000, weight);
                    used_us[*group] += turn_us;
                }
            }
            let round_us = used_us.iter().sum::<u64>() - before_us;
            runnable = schedule.next_round(round_us * 1000);
        }
        let all_us: u64 = used_us.iter().sum();
        assert!(all_us >= 20_000 * 1900, "time was left unused");
        used_us.iter().map(|us| (us * 100 + all_us / 2) / all_us).collect()
    }

    #[test]
    fn time_follows_the_shares_and_not_the_number_or_length_of_turns() {
        let cases: [(&[Group], &[u64]); 4] = [
            (&[(Anonymous, 50, 1000, 1.0)], &[100]),
            (&[(Established, 50, 100, 1.0), (Anonymous, 1000, 1500, 1.0)], &[87, 13]),
            (
                &[
                    (Operator, 20, 100, 1.0),
                    (Established, 20, 100, 1.0),
                    (Registered, 2000, 300, 1.0),
                    (Anonymous, 300, 4000, 1.0),
                ],
                &[25, 50, 13, 13],
            ),
            (&[(Registered, 100, 100, 1.0), (Registered, 100, 1000, 1.0)], &[50, 50]),
        ];
        for (groups, expected) in cases {
            let found = percentages(groups);
            let is_close = found.iter().zip(expected).all(|(a, b)| a.abs_diff(*b) <= 1);
            assert!(is_close, "{groups:?} got {found:?}");
        }
    }

    #[test]
    fn a_turn_is_not_held_against_a_quiet_provider_in_a_later_busy_period() {
        let mut schedule = Schedule::default();
        let weights = [1.0, 20_000.0];
        let mut usages = weights.map(|_| Usage::new(Established));
        for _ in 0..3 {
            schedule.queues[Established as usize].credit_ns = 0;
            for (index, usage) in usages.iter_mut().enumerate() {
                assert!(!schedule.request_turn(usage, || index));
            }
            assert_eq!(schedule.next_round(0), [0, 1]);
            for (usage, weight) in usages.iter_mut().zip(weights) {
                schedule.charge(usage, 10_000, weight);
            }
        }
    }

    #[test]
    fn weights_divide_a_class() {
        let found = percentages(&[(Established, 100, 500, 3.0), (Established, 100, 500, 1.0)]);
        assert_eq!(found, [75, 25]);
    }

    #[test]
    fn a_stream_of_new_connections_does_not_starve_an_old_one() {
        let mut schedule = Schedule::default();
        let mut usages = vec![Usage::new(Anonymous)];
        let mut runnable = vec![0];
        let mut old_turns = 0;
        for _ in 0..1000 {
            while schedule.queues[Anonymous as usize].waiting.len() + runnable.len() < 2000 {
                runnable.push(usages.len());
                usages.push(Usage::new(Anonymous));
            }
            for index in runnable {
                while schedule.request_turn(&mut usages[index], || index) {
                    schedule.charge(&mut usages[index], 100_000, 1.0);
                    if index > 0 {
                        break;
                    }
                    old_turns += 1;
                }
            }
            runnable = schedule.next_round(0);
        }
        assert!(old_turns >= 4, "{old_turns}");
    }

    #[test]
    fn newcomers_keep_their_share_of_a_thread_that_mostly_works_outside_turns() {
        const TURN_NS: u64 = 200_000;
        for (class, outside_ns) in [(Anonymous, 20_000_000), (Registered, 100_000_000)] {
            let mut schedule = Schedule::default();
            let mut usage = Usage::new(class);
            let mut round_ns = 0;
            let mut total_ns = 0;
            for _ in 0..1000 {
                schedule.next_round(round_ns);
                round_ns = outside_ns;
                while schedule.request_turn(&mut usage, || ()) {
                    schedule.charge(&mut usage, TURN_NS, 1.0);
                    round_ns += TURN_NS;
                }
                total_ns += round_ns;
            }
            assert_eq!(100 * (total_ns - 1000 * outside_ns) / total_ns, 12, "{outside_ns}");
        }
    }
}
