//! One thread's share of the load: turns arrivals into vouchers, and answers into figures.

mod answers;
mod arrivals;
mod caps;
mod vouchers;

use std::{
    collections::VecDeque,
    convert::Infallible,
    mem::take,
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
    task::{Context, Poll, ready},
};

use foldhash::HashMap;
use meterline_protocol::{Amount, Epoch};
use tokio::sync::watch;

use self::{
    arrivals::Agenda,
    vouchers::{Draft, Earlier, Order},
};
use super::{
    Harvest, News, Shared,
    outlet::Outlets,
    wallet::{Restarts, Serial},
};
use crate::{
    check::Checker,
    plan::{Sender, Source},
    seed::Draws,
    tally::{Place, Tally},
    time::{Clock, Micros},
    traffic::{Arrival, Kind},
};

/// How many resident pairs go out on one connection together.
const RESIDENT_BATCH: usize = 128;
/// A link may ask to run again at once. After so many rounds, the thread looks for other work first.
const ROUNDS: usize = 4;
/// The time of everything before the warm-up.
const BEFORE: Micros = -1;

/// Travels with a submission.
#[derive(Clone, Copy)]
pub struct Token {
    flow: u32,
    pair: u32,
    pub planned: Micros,
    kind: Kind,
    serial: Serial,
    /// See [`crate::check::Sent::receipted_before`].
    receipted_before: Option<Amount>,
}

/// A source, as it is being played.
struct Flow {
    /// Its sender's link to its hub.
    link: usize,
    source: Source,
    is_priced: bool,
    earlier: Vec<Earlier>,
    restarts: Restarts,
    /// If the stream stops and waits: the pairs with a voucher in flight, and what is behind it.
    held: Option<HashMap<u32, VecDeque<Order>>>,
}

pub struct Shard {
    shared: Arc<Shared>,
    news: watch::Receiver<News>,
    seals: Vec<Vec<Range<Micros>>>,
    clock: Option<Clock>,
    draws: Draws,
    outlets: Outlets,
    flows: Vec<Flow>,
    agenda: Agenda,
    drafts: Vec<Draft>,
    next_serial: Serial,
    capped: caps::Capped,
    /// Flows with pairs left to make resident, and the first of those pairs.
    residents: VecDeque<(u32, usize)>,
    /// How many pairs those flows have, and how many of them have had their turn.
    prefill_pairs: u64,
    prefilled: u64,
    /// By hub.
    checkers: Vec<Checker>,
    epochs: Vec<Epoch>,
    tally: Tally,
    in_flight: u64,
    /// Since they were last shown.
    sent: u64,
    answered: u64,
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
            outlets: Outlets::new(&shared),
            flows: Vec::new(),
            drafts: Vec::new(),
            next_serial: 0,
            capped: caps::Capped::default(),
            agenda: Agenda::default(),
            residents: VecDeque::new(),
            prefill_pairs: 0,
            prefilled: 0,
            checkers: hubs.map(|(payers, top_ups)| Checker::new(payers.clone(), top_ups)).collect(),
            epochs: vec![Epoch(0); scene.payers.len()],
            tally: Tally::new(&scene.workload),
            in_flight: 0,
            sent: 0,
            answered: 0,
            shared,
        }
    }

    /// Returns the links that the sender has begun to connect.
    pub fn adopt(&mut self, sender: Sender) -> Range<usize> {
        let links = self.outlets.open(&self.shared, &sender);
        for source in sender.sources {
            let index = self.flows.len() as u32;
            self.agenda.add(index, source.traffic.due());
            self.residents.push_back((index, 0));
            self.prefill_pairs += source.pairs.len() as u64;
            let stream = &self.shared.scene.workload.streams[source.stream];
            self.flows.push(Flow {
                link: links.start + usize::from(source.hub.0),
                source,
                is_priced: stream.priced,
                earlier: Vec::new(),
                restarts: Restarts::default(),
                held: stream.stop_and_wait.then(HashMap::default),
            });
        }
        links
    }

    pub fn are_connected(&self, links: Range<usize>) -> bool {
        self.outlets.are_connected(links)
    }

    /// Sends resident pairs' vouchers until `window` are out. False once all are answered.
    pub fn make_residents(&mut self, window: u64) -> bool {
        let allowed = self.shared.prefill.allowed_of(self.prefill_pairs);
        while self.in_flight < window
            && self.prefilled < allowed
            && let Some((flow, first)) = self.residents.pop_front()
        {
            let count = self.flows[flow as usize].source.pairs.len();
            let end = count.min(first + RESIDENT_BATCH);
            self.prefilled += (end - first) as u64;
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
        self.submit_drafts();
        self.is_waiting() || !self.residents.is_empty()
    }

    pub fn begin(&mut self, clock: Clock) {
        self.clock = Some(clock);
        self.outlets.inbox.reconnections = 0;
        self.outlets.inbox.slow_downs = 0;
        self.outlets.inbox.anchors.store(0, Relaxed);
    }

    /// Has the links write what was submitted and read what has arrived, and judges the answers.
    pub fn run_links(&mut self, cx: &mut Context<'_>) -> Poll<Infallible> {
        for _ in 0..ROUNDS {
            ready!(self.outlets.poll_ready(cx));
            while self.outlets.run_some(self.clock) {
                self.judge_answers();
            }
        }
        cx.waker().wake_by_ref();
        Poll::Pending
    }

    pub fn is_waiting(&mut self) -> bool {
        self.keep_up();
        self.in_flight > 0
    }

    /// Closes the connections.
    pub fn harvest(mut self) -> Harvest {
        let senders = self.outlets.links() / self.checkers.len();
        let inbox = self.outlets.inbox;
        let mut receipted = Amount::ZERO;
        for Flow { source, .. } in take(&mut self.flows) {
            for pair in &source.pairs {
                self.checkers[usize::from(source.hub.0)].close(pair);
                receipted += pair.total();
            }
        }
        let mut records: Vec<_> = self.checkers.drain(..).map(Checker::finish).collect();
        records[0].violations.merge(inbox.violations);
        Harvest {
            tally: self.tally,
            records,
            epochs: self.epochs,
            receipted,
            unanswered: self.in_flight,
            reconnections: inbox.reconnections,
            slow_downs: inbox.slow_downs,
            anchors: inbox.anchors.load(Relaxed),
            threads: 1,
            senders,
            sockets: None,
            checks: Default::default(),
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
        self.release_capped();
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
