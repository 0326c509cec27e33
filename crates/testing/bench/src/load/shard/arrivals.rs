//! Which vouchers are due. They are drawn in batches, and each pass over a batch fetches what the next
//! will read, since the pairs and the senders fit in no cache.

use std::{cmp::Reverse, collections::BinaryHeap, iter::from_fn};

use meterline_host::prefetch;

use super::Shard;
use crate::time::Micros;

/// How many flows are drawn from together, and the most arrivals of each.
const BATCH: usize = 32;
/// This leaves enough bits for the microseconds of the longest run.
const FLOW_BITS: u32 = 26;

/// Flows, by when their next voucher is due. One word holds both, so the heap compares without branches.
#[derive(Default)]
pub(super) struct Agenda(BinaryHeap<Reverse<u64>>);

impl Agenda {
    pub fn add(&mut self, flow: u32, due: Option<Micros>) {
        assert!(flow >> FLOW_BITS == 0, "a thread has too many senders: use more --threads");
        if let Some(due) = due {
            self.0.push(Reverse((due as u64) << FLOW_BITS | u64::from(flow)));
        }
    }

    fn first_due(&self) -> Option<Micros> {
        self.0.peek().map(|Reverse(first)| (first >> FLOW_BITS) as Micros)
    }

    fn pop_due(&mut self, now: Micros) -> Option<u32> {
        self.first_due().filter(|due| *due <= now)?;
        self.0.pop().map(|Reverse(first)| (first % (1 << FLOW_BITS)) as u32)
    }
}

impl Shard {
    /// Sends all that is due, and says how many that was, and when more is.
    pub fn send_due(&mut self) -> (usize, Option<Micros>) {
        let (now, mut count) = (self.now(), 0);
        let (mut flows, mut draws, mut arrivals) =
            (Vec::with_capacity(BATCH), Vec::with_capacity(4 * BATCH), Vec::new());
        loop {
            flows.extend(from_fn(|| self.agenda.pop_due(now)).take(BATCH));
            if flows.is_empty() {
                break;
            }
            flows.iter().for_each(|flow| prefetch(&self.flows[*flow as usize]));
            for &index in &flows {
                let flow = &mut self.flows[index as usize];
                flow.earlier.first().map(prefetch);
                let traffic = &mut flow.source.traffic;
                let due = from_fn(|| {
                    traffic.due().filter(|due| *due <= now).and_then(|_| traffic.draw())
                });
                draws.extend(due.take(BATCH).map(|draw| (index, draw)));
                self.agenda.add(index, traffic.due());
            }
            arrivals.extend(draws.drain(..).map(|(flow, draw)| {
                let source = &self.flows[flow as usize].source;
                let arrival = source.traffic.resolve(draw);
                prefetch(&source.pairs[arrival.pair as usize]);
                (flow, arrival)
            }));
            self.outlets.prefetch(flows.iter().map(|flow| self.flows[*flow as usize].link));
            flows.clear();

            count += arrivals.len();
            arrivals.iter().for_each(|&(flow, arrival)| self.arrive(flow, arrival));
            self.submit_drafts();
            let (sent, start) = (self.now(), self.tally.measured.start);
            for (_, arrival) in arrivals.drain(..).filter(|(_, arrival)| arrival.at >= start) {
                self.tally.lateness.record(sent - arrival.at);
            }
        }
        self.keep_up();
        (count, self.agenda.first_due())
    }
}
