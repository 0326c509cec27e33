//! Decides whose submissions a busy link takes next. This is a pure state machine.
//!
//! Each channel has a queue of its own, and the queues take turns, so a flood lengthens only its
//! senders' queues. Submissions within an established provider's allowance are *reserved*. Channels
//! that have some get four fifths of the link while others are waiting too (deficit round robin).

use std::collections::{BTreeMap, VecDeque};

use meterline_listener::Rates;
use meterline_protocol::ProviderId;

/// The most submissions in one turn. A newcomer waits for one turn of every unreserved channel.
const TURN: usize = 8;
/// How many reserved submissions are taken for each other one, while both kinds wait.
const RESERVED_RATIO: isize = 4;

/// Tells a link's channels apart.
pub type FlowId = usize;

pub struct FairQueue<T> {
    /// The channels that have submissions waiting.
    flows: BTreeMap<FlowId, Flow<T>>,
    /// Those that have reserved submissions, and the others. The lowest ticket goes next.
    reserved_line: BTreeMap<u64, FlowId>,
    other_line: BTreeMap<u64, FlowId>,
    tickets_issued: u64,
    /// While this is above zero, `other_line` goes first.
    owed_to_others: isize,
    len: usize,
}

struct Flow<T> {
    waiting: VecDeque<(ProviderId, T)>,
    /// How many of those are reserved, counted from the oldest.
    reserved: usize,
    ticket: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self {
            flows: BTreeMap::new(),
            reserved_line: BTreeMap::new(),
            other_line: BTreeMap::new(),
            tickets_issued: 0,
            owed_to_others: 0,
            len: 0,
        }
    }
}

impl<T> FairQueue<T> {
    pub fn len(&self) -> usize {
        self.len
    }

    pub fn len_of(&self, id: FlowId) -> usize {
        self.flows.get(&id).map_or(0, |flow| flow.waiting.len())
    }

    pub fn is_over_share(&self, id: FlowId) -> bool {
        self.flows.get(&id).is_some_and(|flow| flow.waiting.len() > flow.reserved + TURN)
    }

    /// Queues `items` behind the channel's earlier ones. The allowances have covered `reserved` of them.
    pub fn push(&mut self, id: FlowId, items: Vec<(ProviderId, T)>, reserved: usize) {
        if items.is_empty() {
            return;
        }
        self.len += items.len();
        let Some(flow) = self.flows.get_mut(&id) else {
            return self.join_line(id, Flow { waiting: items.into(), reserved, ticket: 0 });
        };
        flow.waiting.extend(items);
        flow.reserved += reserved;
        if flow.reserved > 0 && self.other_line.remove(&flow.ticket).is_some() {
            let flow = self.flows.remove(&id).expect("it was just found");
            self.join_line(id, flow);
        }
    }

    /// Takes the oldest few submissions of the channel whose turn it is.
    pub fn next_turn(&mut self, rates: &Rates) -> Option<(FlowId, Vec<T>)> {
        let is_contested = !self.reserved_line.is_empty() && !self.other_line.is_empty();
        let is_reserved = match is_contested {
            true => self.owed_to_others <= 0,
            false => self.other_line.is_empty(),
        };
        let line = if is_reserved { &mut self.reserved_line } else { &mut self.other_line };
        let (_, id) = line.pop_first()?;
        let mut flow = self.flows.remove(&id).expect("a ticket belongs to a flow");
        let count = TURN.min(if is_reserved { flow.reserved } else { flow.waiting.len() });
        let turn = Vec::from_iter(flow.waiting.drain(..count).map(|(_, item)| item));
        flow.reserved = flow.reserved.saturating_sub(count);
        self.len -= count;
        if is_contested {
            self.owed_to_others += count as isize * if is_reserved { 1 } else { -RESERVED_RATIO };
        }
        // Allowances are renewed, so a burst that was too large for one is covered by the next.
        while let Some(&(provider, _)) = flow.waiting.get(flow.reserved)
            && rates.spend([provider].into_iter()) == 1
        {
            flow.reserved += 1;
        }
        if !flow.waiting.is_empty() {
            self.join_line(id, flow);
        }
        Some((id, turn))
    }

    /// Takes all that a channel has waiting.
    pub fn remove(&mut self, id: FlowId) -> Vec<T> {
        let Some(flow) = self.flows.remove(&id) else { return Vec::new() };
        self.reserved_line.remove(&flow.ticket);
        self.other_line.remove(&flow.ticket);
        self.len -= flow.waiting.len();
        flow.waiting.into_iter().map(|(_, item)| item).collect()
    }

    fn join_line(&mut self, id: FlowId, mut flow: Flow<T>) {
        self.tickets_issued += 1;
        flow.ticket = self.tickets_issued;
        let line = if flow.reserved > 0 { &mut self.reserved_line } else { &mut self.other_line };
        line.insert(flow.ticket, id);
        self.flows.insert(id, flow);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn numbered(numbers: std::ops::Range<usize>) -> Vec<(ProviderId, usize)> {
        numbers.map(|number| (ProviderId(0), number)).collect()
    }

    #[test]
    fn a_flood_delays_others_by_a_bounded_amount_and_nobody_is_reordered() {
        const FLOODERS: usize = 100;
        // The last channel's submissions, how many are reserved, and the most that may pass it.
        for (count, reserved, most_ahead) in
            [(1000, 1000, 250), (1, 0, FLOODERS * TURN), (16, 8, (FLOODERS + 1) * TURN)]
        {
            let mut queue = FairQueue::default();
            for flooder in 0..FLOODERS {
                queue.push(flooder, numbered(0..500), 0);
            }
            queue.push(FLOODERS, numbered(0..1), 0);
            queue.push(FLOODERS, numbered(1..count), reserved.min(count - 1));
            let mut served = [0; FLOODERS + 1];
            let mut ahead = 0;
            while let Some((id, turn)) = queue.next_turn(&Rates::default()) {
                for number in turn {
                    assert_eq!(number, served[id]);
                    served[id] += 1;
                    ahead += usize::from(id != FLOODERS && served[FLOODERS] < reserved.max(2) - 1);
                }
            }
            assert!(ahead <= most_ahead + TURN, "{count}: {ahead}");
            assert_eq!(served.iter().sum::<usize>(), 500 * FLOODERS + count);
            assert_eq!(queue.len(), 0);
        }
    }

    #[test]
    fn a_closed_channel_leaves_nothing_behind() {
        let mut queue = FairQueue::default();
        queue.push(0, numbered(0..3), 0);
        queue.push(1, numbered(0..2), 2);
        assert_eq!(queue.remove(0), [0, 1, 2]);
        assert_eq!(queue.remove(1), [0, 1]);
        assert_eq!(queue.len(), 0);
        assert_eq!(queue.next_turn(&Rates::default()), None);
    }
}
