//! Orders the connections of one class that wait for a turn, by start-time fair queueing on two levels.
//!
//! The caller that has used the least time lately goes first, and of its connections the one that
//! has used the least. With one level, each idle connection would get one turn ahead of other
//! callers, however small its weight, and thousands of them would keep those waiting for seconds.
//!
//! Each idle *caller* still gets one turn ahead of others, and thousands of callers can do the same.
//! So while a queue lasts, every second round begins with the heaviest callers that are at most one
//! long turn ahead of their shares. The other rounds keep the light ones from starving.
//!
//! A handshake takes several turns, and is worth nothing unless it gets them all in time. So it
//! queues once for their whole cost, and then keeps its place. Otherwise a crowd's first turns would
//! all go ahead of anyone's last, and every handshake would time out half done.

use std::{cmp::Reverse, collections::BTreeMap};

use super::MAX_TURN_NS;
use crate::Caller;

/// Weights are kept in fixed point, and this stands for 1.
const WEIGHT_UNIT: u64 = 1 << 16;
/// A handshake's turns: one may find nothing yet, two are for TLS, and one is for the hello.
const HANDSHAKE_TURNS: u8 = 4;
/// About what those cost together.
const HANDSHAKE_NS: u64 = 400_000;

/// A virtual time, and a number that keeps equal times in the order of their arrival.
type Ticket = (u128, u64);
/// How often a weight of 1 can be doubled without passing a caller's. The heaviest sort first.
type Rank = Reverse<u32>;

/// `T` is whatever wakes a waiting connection.
pub struct Order<T> {
    clock: Clock,
    /// Every caller that has a connection in this class on this thread.
    flows: BTreeMap<Caller, Flow<T>>,
    waiting: Waiting,
    /// The number of the last arrival before this round.
    arrived_before_round: u64,
    favours_heavy: bool,
}

/// The callers that have a connection waiting.
#[derive(Default)]
struct Waiting {
    all: BTreeMap<Ticket, Caller>,
    /// Those of them that have a rank.
    heavy: BTreeMap<(Rank, Ticket), Caller>,
}

/// One caller's connections.
struct Flow<T> {
    connections: usize,
    /// It is active on the class's clock while any of its connections is active on its own.
    tag: Tag,
    last_cost_ns: u64,
    /// Its keys among the waiting callers.
    keys: Option<(Option<Rank>, Ticket)>,
    clock: Clock,
    waiting: BTreeMap<Ticket, T>,
}

/// One connection's part of an order.
pub struct Position {
    caller: Caller,
    tag: Tag,
    /// It is active, and keeps its place in the order, from its first wait until it has run.
    is_active: bool,
    /// Its part of its caller's weight.
    weight: f64,
    last_cost_ns: u64,
}

/// The virtual time of those who divide one share.
#[derive(Default)]
struct Clock {
    /// The time that a member of weight 1, which always wanted to run, would have had so far.
    virtual_ns: u128,
    /// The latest virtual time at which any turn has ended.
    latest_finish_ns: u128,
    active_weight: u64,
    arrivals: u64,
}

#[derive(Default)]
struct Tag {
    /// The virtual time at which its next turn starts.
    start_ns: u128,
    arrival: u64,
    weight: u64,
    /// The turns left for which it keeps its ticket.
    handshake_turns: u8,
}

impl Tag {
    fn new(has_handshake: bool) -> Self {
        Self { handshake_turns: if has_handshake { HANDSHAKE_TURNS } else { 0 }, ..Self::default() }
    }

    fn ticket(&self) -> Ticket {
        (self.start_ns, self.arrival)
    }

    /// It is `None` for a weight below 2.
    fn rank(&self) -> Option<Rank> {
        (self.weight / WEIGHT_UNIT).checked_ilog2().filter(|log| *log > 0).map(Reverse)
    }

    fn span(&self, cost_ns: u64) -> u128 {
        u128::from((cost_ns * WEIGHT_UNIT).div_ceil(self.weight))
    }
}

impl Clock {
    fn activate(&mut self, tag: &mut Tag, weight: u64) {
        self.arrivals += 1;
        self.active_weight += weight;
        tag.weight = weight;
        let prepaid_ns = match tag.handshake_turns {
            0 => 0,
            HANDSHAKE_TURNS => HANDSHAKE_NS,
            _ => return,
        };
        tag.start_ns = tag.start_ns.max(self.virtual_ns) + tag.span(prepaid_ns);
        tag.arrival = self.arrivals;
    }

    fn charge(&mut self, tag: &mut Tag, cost_ns: u64, weight: u64) {
        self.active_weight = self.active_weight - tag.weight + weight;
        tag.weight = weight;
        match tag.handshake_turns {
            0 => tag.start_ns += tag.span(cost_ns),
            _ => tag.handshake_turns -= 1,
        }
        self.latest_finish_ns = self.latest_finish_ns.max(tag.start_ns);
        // Virtual time must advance even if every turn goes to a new member. Otherwise a stream of
        // new ones would keep all others from their second turn.
        self.virtual_ns += u128::from((cost_ns * WEIGHT_UNIT).div_ceil(self.active_weight));
    }

    fn deactivate(&mut self, tag: &Tag) {
        self.active_weight -= tag.weight;
        // A busy period has ended, and all start level in the next. Otherwise a quiet provider
        // would go last in every short queue for seconds after each of its turns.
        if self.is_idle() {
            self.virtual_ns = self.virtual_ns.max(self.latest_finish_ns);
        }
    }

    fn is_idle(&self) -> bool {
        self.active_weight == 0
    }
}

impl<T> Flow<T> {
    fn weight(&self, position: &Position) -> u64 {
        ((position.weight * (self.connections as u64 * WEIGHT_UNIT) as f64) as u64).max(1)
    }

    /// Lists the caller under `start_ns` if it has a connection waiting, and otherwise not at all.
    fn list(&mut self, caller: Caller, start_ns: u128, callers: &mut Waiting) {
        let keys =
            (!self.waiting.is_empty()).then(|| (self.tag.rank(), (start_ns, self.tag.arrival)));
        if keys == self.keys {
            return;
        }
        if let Some((rank, ticket)) = std::mem::replace(&mut self.keys, keys) {
            callers.all.remove(&ticket);
            rank.and_then(|rank| callers.heavy.remove(&(rank, ticket)));
        }
        if let Some((rank, ticket)) = keys {
            callers.all.insert(ticket, caller);
            callers.heavy.extend(rank.map(|rank| ((rank, ticket), caller)));
        }
    }
}

impl Waiting {
    fn earliest(&self) -> Option<(Ticket, Caller)> {
        self.all.first_key_value().map(|(ticket, caller)| (*ticket, *caller))
    }

    /// The earliest caller of the highest rank in which one is at most the longest turn ahead of `virtual_ns`.
    fn heaviest_due(&self, virtual_ns: u128) -> Option<(Ticket, Caller)> {
        let mut from = Reverse(u32::MAX);
        loop {
            let (&(rank, ticket), &caller) = self.heavy.range((from, (0, 0))..).next()?;
            if ticket.0 <= virtual_ns + u128::from(MAX_TURN_NS >> rank.0) {
                return Some((ticket, caller));
            }
            from = Reverse(rank.0 - 1);
        }
    }
}

impl Position {
    /// Whether it has had to wait since its last turn.
    pub fn has_waited(&self) -> bool {
        self.is_active
    }

    /// It takes effect at its next wait.
    pub fn set_weight(&mut self, weight: f64) {
        self.weight = weight;
    }
}

impl<T> Default for Order<T> {
    fn default() -> Self {
        Self {
            clock: Clock::default(),
            flows: BTreeMap::new(),
            waiting: Waiting::default(),
            arrived_before_round: 0,
            favours_heavy: false,
        }
    }
}

impl<T> Order<T> {
    /// Adds a connection, which must be given to [`Self::leave`] in the end.
    pub fn join(
        &mut self,
        caller: Caller,
        weight: f64,
        expected_ns: u64,
        has_handshake: bool,
    ) -> Position {
        let flow = self.flows.entry(caller).or_insert_with(|| Flow {
            connections: 0,
            tag: Tag::new(has_handshake),
            last_cost_ns: expected_ns,
            keys: None,
            clock: Clock::default(),
            waiting: BTreeMap::new(),
        });
        flow.connections += 1;
        Position {
            caller,
            tag: Tag::new(has_handshake),
            is_active: false,
            weight,
            last_cost_ns: expected_ns,
        }
    }

    pub fn leave(&mut self, position: &mut Position) {
        self.deactivate(position);
        let flow = self.flows.get_mut(&position.caller).expect("it has joined");
        flow.connections -= 1;
        if flow.connections == 0 {
            self.flows.remove(&position.caller);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.all.is_empty()
    }

    /// Whether [`Self::pop`] has returned this connection, or nobody waits.
    pub fn is_next(&self, position: &Position) -> bool {
        self.is_empty()
            || position.is_active
                && !self.flows[&position.caller].waiting.contains_key(&position.tag.ticket())
    }

    pub fn wait(&mut self, position: &mut Position, waker: T) {
        let flow = self.flows.get_mut(&position.caller).expect("it has joined");
        if flow.clock.is_idle() {
            let weight = flow.weight(position);
            self.clock.activate(&mut flow.tag, weight);
            flow.last_cost_ns = position.last_cost_ns;
        }
        if !std::mem::replace(&mut position.is_active, true) {
            flow.clock.activate(&mut position.tag, WEIGHT_UNIT);
        }
        flow.waiting.insert(position.tag.ticket(), waker);
        flow.list(position.caller, flow.tag.start_ns, &mut self.waiting);
    }

    /// Call it before a round's first [`Self::pop`].
    pub fn begin_round(&mut self) {
        let earlier = std::mem::replace(&mut self.arrived_before_round, self.clock.arrivals);
        let queue_lasts =
            self.waiting.earliest().is_some_and(|((_, arrival), _)| arrival <= earlier);
        self.favours_heavy = queue_lasts && !self.favours_heavy;
    }

    /// Takes out the next connection, and returns it with what its turn is likely to cost. Its caller
    /// moves back by that much until the true cost is known.
    pub fn pop(&mut self) -> Option<(T, u64)> {
        let heavy = self.favours_heavy.then(|| self.waiting.heaviest_due(self.clock.virtual_ns));
        let ((start_ns, _), caller) = heavy.flatten().or_else(|| self.waiting.earliest())?;
        let flow = self.flows.get_mut(&caller).expect("a listed caller has joined");
        let (_, waker) =
            flow.waiting.pop_first().expect("a listed caller has a connection waiting");
        flow.list(caller, start_ns + flow.tag.span(flow.last_cost_ns), &mut self.waiting);
        Some((waker, flow.last_cost_ns))
    }

    /// Records a turn. One for which the connection did not wait is not held against anyone later.
    pub fn charge(&mut self, position: &mut Position, cost_ns: u64, weight: f64) {
        position.weight = weight;
        position.last_cost_ns = cost_ns;
        if position.is_active {
            let flow = self.flows.get_mut(&position.caller).expect("it has joined");
            let weight = flow.weight(position);
            flow.last_cost_ns = cost_ns;
            flow.clock.charge(&mut position.tag, cost_ns, WEIGHT_UNIT);
            self.clock.charge(&mut flow.tag, cost_ns, weight);
            self.deactivate(position);
        }
    }

    fn deactivate(&mut self, position: &mut Position) {
        if std::mem::take(&mut position.is_active) {
            let flow = self.flows.get_mut(&position.caller).expect("it has joined");
            flow.waiting.remove(&position.tag.ticket());
            flow.list(position.caller, flow.tag.start_ns, &mut self.waiting);
            flow.clock.deactivate(&position.tag);
            if flow.clock.is_idle() {
                self.clock.deactivate(&flow.tag);
            }
        }
    }
}
