//! One thread's share of the load: turns arrivals into vouchers, and answers into figures.

mod answers;
mod vouchers;

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque, binary_heap::PeekMut},
    hint::black_box,
    mem::{replace, take},
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use foldhash::HashMap;
use meterline_client::LinkCounts;
use meterline_protocol::{AccountId, Amount, Epoch};
use tokio::sync::watch;

use self::vouchers::{Earlier, Order};
use super::{
    Harvest, News, Shared,
    outlet::{Call, Outlet},
    wallet::{Restarts, Serial},
};
use crate::{
    check::{Checker, Pair, Promise, Violations},
    plan::Source,
    seed::Draws,
    tally::{Place, Tally},
    time::{Clock, Micros},
    traffic::{Arrival, Kind},
};

/// How many arrivals are prepared together.
const BATCH: usize = 32;
/// How many resident pairs go out on one connection together.
const RESIDENT_BATCH: usize = 128;
/// The time of everything before the warm-up.
const BEFORE: Micros = -1;

/// Travels with a submission.
#[derive(Clone, Copy)]
pub struct Token {
    flow: u32,
    pair: u32,
    planned: Micros,
    kind: Kind,
    serial: Serial,
    /// See [`crate::check::Sent::receipted_before`].
    receipted_before: Option<Amount>,
}

/// A source, as it is being played.
struct Flow {
    /// Its sender's place among the shard's outlets.
    outlet: usize,
    source: Source,
    is_priced: bool,
    earlier: Vec<Earlier>,
    restarts: Restarts,
    /// If the stream stops and waits: the pairs with a voucher in flight, and what is behind it.
    held: Option<HashMap<u32, VecDeque<Order>>>,
}

impl Flow {
    fn warm(&self) {
        black_box(self.source.traffic.warm());
        black_box(self.earlier.first().map(|earlier| earlier.pair));
    }
}

pub struct Shard {
    shared: Arc<Shared>,
    news: watch::Receiver<News>,
    seals: Vec<Vec<Range<Micros>>>,
    clock: Option<Clock>,
    draws: Draws,
    /// One for each sender.
    outlets: Vec<Outlet>,
    flows: Vec<Flow>,
    /// Flows, by when their next voucher is due.
    agenda: BinaryHeap<Reverse<(Micros, u32)>>,
    /// These two are only kept for their capacity.
    due_flows: Vec<u32>,
    batch: Vec<(u32, Arrival)>,
    /// The calls to providers that the shard's thread has yet to make.
    pub calls: Vec<Call>,
    next_serial: Serial,
    /// Flows with pairs left to make resident, and the first of those pairs.
    residents: VecDeque<(u32, usize)>,
    /// By hub.
    checkers: Vec<Checker>,
    epochs: Vec<Epoch>,
    violations: Violations,
    tally: Tally,
    in_flight: u64,
    /// Since they were last shown.
    sent: u64,
    answered: u64,
    reconnections: u64,
    pub slow_downs: u64,
    /// What the providers' links had counted when the warm-up began.
    counted_before: LinkCounts,
}

impl Shard {
    pub fn new(shared: Arc<Shared>) -> Self {
        let News { seals, top_ups, .. } = shared.news.borrow().clone();
        let scene = &shared.scene;
        let hubs = scene.payers.iter().zip(top_ups);
        Self {
            news: shared.news.clone(),
            seals,
            clock: None,
            // Attempt ids must differ between shards, and need not be the same in the next run.
            draws: rand::make_rng(),
            outlets: Vec::new(),
            flows: Vec::new(),
            calls: Vec::new(),
            next_serial: 0,
            agenda: BinaryHeap::new(),
            due_flows: Vec::new(),
            batch: Vec::new(),
            residents: VecDeque::new(),
            checkers: hubs.map(|(payers, top_ups)| Checker::new(payers.clone(), top_ups)).collect(),
            epochs: vec![Epoch(0); scene.payers.len()],
            violations: Violations::default(),
            tally: Tally::new(&scene.workload),
            in_flight: 0,
            sent: 0,
            answered: 0,
            reconnections: 0,
            slow_downs: 0,
            counted_before: LinkCounts::default(),
            shared,
        }
    }

    pub fn adopt(&mut self, outlet: Outlet, sources: Vec<Source>) {
        for source in sources {
            let index = self.flows.len() as u32;
            self.agenda.extend(source.traffic.due().map(|due| Reverse((due, index))));
            self.residents.push_back((index, 0));
            let stream = &self.shared.scene.workload.streams[source.stream];
            self.flows.push(Flow {
                outlet: self.outlets.len(),
                source,
                is_priced: stream.priced,
                earlier: Vec::new(),
                restarts: Restarts::default(),
                held: stream.stop_and_wait.then(HashMap::default),
            });
        }
        self.outlets.push(outlet);
    }

    /// Sends resident pairs' vouchers until `window` are out. False once all are answered.
    pub fn make_residents(&mut self, window: u64) -> bool {
        while self.in_flight < window
            && let Some((flow, first)) = self.residents.pop_front()
        {
            let count = self.flows[flow as usize].source.pairs.len();
            let end = count.min(first + RESIDENT_BATCH);
            for pair in first..end {
                let amount = self.flows[flow as usize].source.pairs[pair].signed;
                if amount > Amount::ZERO {
                    let arrival =
                        Arrival { at: BEFORE, pair: pair as u32, kind: Kind::Good, amount };
                    self.send(flow, Order { arrival, model: Amount::ZERO });
                }
            }
            if end < count {
                self.residents.push_back((flow, end));
            }
        }
        self.is_waiting()
    }

    pub fn begin(&mut self, clock: Clock) {
        self.clock = Some(clock);
        self.reconnections = 0;
        self.slow_downs = 0;
        self.counted_before = self.link_counts();
    }

    /// What the links of all the shard's providers have counted. Bare links call their sink instead.
    fn link_counts(&self) -> LinkCounts {
        let mut counts = LinkCounts::default();
        for outlet in &self.outlets {
            if let Outlet::Providers(_, providers) = outlet {
                counts += providers[0].link_counts();
            }
        }
        counts
    }

    /// Sends all that is due, and says how many that was, and when more is.
    pub fn send_due(&mut self) -> (usize, Option<Micros>) {
        let now = self.now();
        let (mut batch, mut count) = (take(&mut self.batch), 0);
        loop {
            self.draw_due(now, &mut batch);
            if batch.is_empty() {
                break;
            }
            count += batch.len();
            self.warm(&batch);
            batch.iter().for_each(|&(flow, arrival)| self.arrive(flow, arrival));
            let (sent, start) = (self.now(), self.tally.measured.start);
            for (_, arrival) in batch.drain(..).filter(|(_, arrival)| arrival.at >= start) {
                self.tally.lateness.record(sent - arrival.at);
            }
        }
        self.batch = batch;
        self.keep_up();
        (count, self.agenda.peek().map(|Reverse((due, _))| *due))
    }

    /// Reads each voucher's pair, provider and key ahead, in a loop so short that the cache misses overlap.
    fn warm(&self, batch: &[(u32, Arrival)]) {
        for (flow, arrival) in batch {
            let Flow { source, outlet, .. } = &self.flows[*flow as usize];
            let Pair { account: index, provider, .. } = source.pairs[arrival.pair as usize];
            if let Outlet::Providers(ids, providers) = &self.outlets[*outlet] {
                black_box(providers[ids.place_of(provider)].id());
            }
            black_box(self.shared.scene.keys.signer(AccountId { hub: source.hub, index }).public());
        }
    }

    /// Draws what is due from the flows that have waited longest. It reads all of those flows ahead,
    /// so that their cache misses overlap.
    fn draw_due(&mut self, now: Micros, batch: &mut Vec<(u32, Arrival)>) {
        let mut due_flows = take(&mut self.due_flows);
        while due_flows.len() < BATCH
            && let Some(first) = self.agenda.peek_mut().filter(|first| first.0.0 <= now)
        {
            let Reverse((_, flow)) = PeekMut::pop(first);
            due_flows.push(flow);
        }
        for &flow in &due_flows {
            self.flows[flow as usize].warm();
        }
        for flow in due_flows.drain(..) {
            let traffic = &mut self.flows[flow as usize].source.traffic;
            for _ in 0..BATCH {
                if traffic.due().is_none_or(|due| due > now) {
                    break;
                }
                batch.push((flow, traffic.next().expect("it is due")));
            }
            self.agenda.extend(traffic.due().map(|due| Reverse((due, flow))));
        }
        self.due_flows = due_flows;
    }

    pub fn is_waiting(&mut self) -> bool {
        self.keep_up();
        self.in_flight > 0
    }

    /// Closes the connections, and leaves the shard empty.
    pub fn harvest(&mut self) -> Harvest {
        let counted = self.link_counts();
        if counted.misconduct > 0 {
            let evidence = "a provider's link was sent a bad receipt, or broke off over nonsense";
            self.violations.add_many(Promise::ReceiptsVerify, counted.misconduct, evidence);
        }
        let senders = take(&mut self.outlets).len();
        let mut receipted = Amount::ZERO;
        for Flow { source, .. } in take(&mut self.flows) {
            for pair in &source.pairs {
                self.checkers[usize::from(source.hub.0)].close(pair);
                receipted += pair.total();
            }
        }
        let mut records: Vec<_> = self.checkers.drain(..).map(Checker::finish).collect();
        records[0].violations.merge(take(&mut self.violations));
        Harvest {
            tally: replace(&mut self.tally, Tally::new(&self.shared.scene.workload)),
            records,
            epochs: take(&mut self.epochs),
            receipted,
            unanswered: self.in_flight,
            reconnections: self.reconnections + counted.failures - self.counted_before.failures,
            slow_downs: self.slow_downs + counted.slow_downs - self.counted_before.slow_downs,
            threads: 1,
            senders,
            sockets: None,
        }
    }

    fn place(&self, token: Token) -> Place {
        let source = &self.flows[token.flow as usize].source;
        Place { hub: source.hub.0.into(), stream: source.stream, planned: token.planned }
    }

    fn now(&self) -> Micros {
        self.clock.map_or(BEFORE, |clock| clock.now())
    }

    fn keep_up(&mut self) {
        if self.news.has_changed().unwrap_or(false) {
            let news = self.news.borrow_and_update();
            self.seals.clone_from(&news.seals);
            self.checkers.iter_mut().zip(&news.top_ups).for_each(|(c, new)| c.set_top_ups(new));
        }
        self.tally.file(&self.seals, self.now());
        self.shared.progress.sent.fetch_add(take(&mut self.sent), Relaxed);
        self.shared.progress.answered.fetch_add(take(&mut self.answered), Relaxed);
    }
}
