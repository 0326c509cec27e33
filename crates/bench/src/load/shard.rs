//! One thread's share of the load: turns arrivals into vouchers, and answers into figures.

use std::{
    cmp::Reverse,
    collections::{BinaryHeap, VecDeque, binary_heap::PeekMut, hash_map::Entry},
    hint::black_box,
    mem::{replace, take},
    ops::Range,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use foldhash::HashMap;
use meterline_client::{
    Trouble,
    link::{Link, Sent},
};
use meterline_protocol::{AccountId, Amount, Epoch, HubId, Refusal, Statement, Submission};
use rand::{Rng, RngExt};
use tokio::sync::watch;

use super::{Harvest, News, Scene};
use crate::{
    check::{self, Checker, Promise, Verdict, Violations},
    plan::{Line, Source},
    seed::Draws,
    tally::{Place, Tally},
    time::{Clock, Micros},
    traffic::{Arrival, Kind},
};

/// How many earlier vouchers a source keeps for replays. Each is about twice as old as the one
/// before, so replays range from those still in flight to those long since sealed.
const EARLIER: usize = 16;
/// How many arrivals are prepared together.
const BATCH: usize = 32;
/// How many resident pairs go out on one connection together.
const RESIDENT_BATCH: usize = 128;
/// The time of everything before the warm-up.
const BEFORE: Micros = -1;

/// Travels with a submission.
#[derive(Clone, Copy)]
pub struct Token {
    sender: u32,
    pair: u32,
    planned: Micros,
    kind: Kind,
}

struct Sender {
    hub: HubId,
    link: usize,
    source: Source,
    /// Pairs and their totals.
    earlier: Vec<(u32, Amount)>,
    /// If the stream stops and waits: the pairs with a voucher in flight, and what is behind it.
    held: Option<HashMap<u32, VecDeque<Arrival>>>,
}

pub struct Shard {
    scene: Arc<Scene>,
    news: watch::Receiver<News>,
    seals: Vec<Vec<Range<Micros>>>,
    clock: Option<Clock>,
    draws: Draws,
    links: Vec<Link<Token>>,
    senders: Vec<Sender>,
    /// Senders, by when their next voucher is due.
    agenda: BinaryHeap<Reverse<(Micros, u32)>>,
    batch: Vec<(u32, Arrival)>,
    /// Senders with pairs left to make resident, and the first of those pairs.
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
}

impl Shard {
    pub fn new(scene: Arc<Scene>) -> Self {
        let News { seals, top_ups, .. } = scene.news.borrow().clone();
        let hubs = scene.payers.iter().zip(top_ups);
        Self {
            news: scene.news.clone(),
            seals,
            clock: None,
            // Attempt ids must differ between shards, and need not be the same in the next run.
            draws: rand::make_rng(),
            links: Vec::new(),
            senders: Vec::new(),
            agenda: BinaryHeap::new(),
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
            scene,
        }
    }

    pub fn adopt(&mut self, link: Link<Token>, Line { hub, sources, .. }: Line) {
        for source in sources {
            let index = self.senders.len() as u32;
            self.agenda.extend(source.traffic.due().map(|due| Reverse((due, index))));
            self.residents.push_back((index, 0));
            let waits = self.scene.workload.streams[source.stream].stop_and_wait;
            let (link, held) = (self.links.len(), waits.then(HashMap::default));
            self.senders.push(Sender { hub, link, source, earlier: Vec::new(), held });
        }
        self.links.push(link);
    }

    /// Sends resident pairs' vouchers until `window` are out. False once all are answered.
    pub fn make_residents(&mut self, window: u64) -> bool {
        while self.in_flight < window
            && let Some((sender, first)) = self.residents.pop_front()
        {
            let count = self.senders[sender as usize].source.pairs.len();
            let end = count.min(first + RESIDENT_BATCH);
            for pair in first..end {
                if self.senders[sender as usize].source.pairs[pair].signed > Amount::ZERO {
                    let (pair, kind, amount) = (pair as u32, Kind::Good, Amount::ZERO);
                    self.send(sender, Arrival { at: BEFORE, pair, kind, amount });
                }
            }
            if end < count {
                self.residents.push_back((sender, end));
            }
        }
        self.is_waiting()
    }

    pub fn begin(&mut self, clock: Clock) {
        (self.clock, self.reconnections, self.slow_downs) = (Some(clock), 0, 0);
    }

    /// Sends all that is due, and says how many that was, and when more is.
    pub fn send_due(&mut self) -> (usize, Option<Micros>) {
        let now = self.now();
        let (mut batch, mut count) = (take(&mut self.batch), 0);
        loop {
            batch.extend(std::iter::from_fn(|| self.next_due(now)).take(BATCH));
            if batch.is_empty() {
                break;
            }
            count += batch.len();
            self.warm(&batch);
            batch.iter().for_each(|&(sender, arrival)| self.arrive(sender, arrival));
            let (sent, start) = (self.now(), self.tally.measured.start);
            for (_, arrival) in batch.drain(..).filter(|(_, arrival)| arrival.at >= start) {
                self.tally.lateness.record(sent - arrival.at);
            }
        }
        self.batch = batch;
        self.keep_up();
        (count, self.agenda.peek().map(|Reverse((due, _))| *due))
    }

    /// Reads each voucher's pair and key ahead, in a loop so short that the cache misses overlap.
    fn warm(&self, batch: &[(u32, Arrival)]) {
        for (sender, arrival) in batch {
            let Sender { hub, source, .. } = &self.senders[*sender as usize];
            let index = source.pairs[arrival.pair as usize].account;
            black_box(self.scene.keys.signer(AccountId { hub: *hub, index }).public());
        }
    }

    fn next_due(&mut self, now: Micros) -> Option<(u32, Arrival)> {
        let mut first = self.agenda.peek_mut()?;
        let Reverse((due, sender)) = *first;
        if due > now {
            return None;
        }
        let traffic = &mut self.senders[sender as usize].source.traffic;
        let arrival = traffic.next().expect("it is on the agenda");
        match traffic.due() {
            Some(due) => *first = Reverse((due, sender)),
            None => drop(PeekMut::pop(first)),
        }
        Some((sender, arrival))
    }

    pub fn is_waiting(&mut self) -> bool {
        self.keep_up();
        self.in_flight > 0
    }

    pub fn receive(&mut self, sent: &Sent<Token>, answer: Result<Statement, Refusal>) {
        let (Token { sender: index, pair, planned, kind }, answered) = (sent.token, self.now());
        let Sender { hub, source, held, .. } = &mut self.senders[index as usize];
        let place = Place { hub: hub.0.into(), stream: source.stream, planned };
        let (submission, forged, resent) = (&sent.submission, kind == Kind::Forged, sent.resent);
        let sent = check::Sent { submission, forged, resent, planned, answered };
        let verdict =
            self.checkers[place.hub].judge(&mut source.pairs[pair as usize], sent, answer);
        if let Ok(statement) = answer {
            self.epochs[place.hub] = statement.epoch.max(self.epochs[place.hub]);
        }
        match verdict {
            _ if kind != Kind::Good || planned == BEFORE => {}
            Verdict::New => self.tally.served(place, answered),
            Verdict::Unfunded => self.tally.unfunded(place),
            Verdict::Nothing => {}
        }
        self.in_flight -= 1;
        self.answered += 1;
        if held.is_some() {
            self.release(index, pair, answered);
        }
    }

    pub fn trouble(&mut self, trouble: &Trouble) {
        self.reconnections += 1;
        if matches!(trouble, Trouble::BadReceipt(_) | Trouble::Nonsense(_)) {
            self.violations.add(Promise::ReceiptsVerify, trouble);
        }
    }

    /// Closes the connections, and leaves the shard empty.
    pub fn harvest(&mut self) -> Harvest {
        self.links.clear();
        let mut receipted = Amount::ZERO;
        for Sender { hub, source, .. } in take(&mut self.senders) {
            for pair in &source.pairs {
                self.checkers[usize::from(hub.0)].close(pair);
                receipted += pair.total();
            }
        }
        let mut records: Vec<_> = self.checkers.drain(..).map(Checker::finish).collect();
        records[0].violations.merge(take(&mut self.violations));
        Harvest {
            tally: replace(&mut self.tally, Tally::new(&self.scene.workload)),
            records,
            epochs: take(&mut self.epochs),
            receipted,
            unanswered: self.in_flight,
            reconnections: self.reconnections,
            slow_downs: self.slow_downs,
        }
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
        self.scene.progress.sent.fetch_add(take(&mut self.sent), Relaxed);
        self.scene.progress.answered.fetch_add(take(&mut self.answered), Relaxed);
    }

    /// Points a replayed or lowered voucher at an earlier one, whose total becomes its `amount`.
    fn arrive(&mut self, index: u32, mut arrival: Arrival) {
        let Sender { earlier, held, .. } = &mut self.senders[index as usize];
        if matches!(arrival.kind, Kind::Replayed | Kind::Lowered) {
            if earlier.is_empty() {
                return;
            }
            (arrival.pair, arrival.amount) = earlier[self.draws.random_range(0..earlier.len())];
        }
        match held.as_mut().map(|held| held.entry(arrival.pair)) {
            None => drop(self.send(index, arrival)),
            Some(Entry::Occupied(mut behind)) => behind.get_mut().push_back(arrival),
            Some(Entry::Vacant(idle)) => {
                idle.insert([arrival].into());
                self.release(index, arrival.pair, arrival.at);
            }
        }
    }

    /// Sends a waiting pair's next voucher, planned for no earlier than `now`.
    fn release(&mut self, index: u32, pair: u32, now: Micros) {
        let ended = now >= self.scene.workload.measured().end;
        while let Some(held) = &mut self.senders[index as usize].held {
            let Some(next) = held.get_mut(&pair).filter(|_| !ended).and_then(VecDeque::pop_front)
            else {
                held.remove(&pair);
                return;
            };
            if self.send(index, Arrival { at: next.at.max(now), ..next }) {
                return;
            }
        }
    }

    /// False if the connection's queue is full, so that the voucher is shed.
    fn send(&mut self, index: u32, Arrival { at, pair: place, kind, amount }: Arrival) -> bool {
        let Sender { hub, link, source, earlier, .. } = &mut self.senders[index as usize];
        let (pair, attempt) = (&mut source.pairs[place as usize], self.draws.next_u64());
        let total = match kind {
            Kind::Good => {
                pair.signed += amount;
                match earlier.get_mut((attempt.trailing_zeros() as usize).min(EARLIER - 1)) {
                    Some(older) => *older = (place, pair.signed),
                    None => earlier.push((place, pair.signed)),
                }
                pair.signed
            }
            Kind::Replayed => amount,
            Kind::Lowered => {
                let above = if pair.total() > Amount::ZERO { pair.total() } else { amount };
                Amount(self.draws.random_range(0..above.min(amount).0))
            }
            Kind::Forged => pair.signed + amount,
        };
        let (account, signer) = (AccountId { hub: *hub, index: pair.account }, &self.scene.signer);
        let voucher = match kind {
            Kind::Forged => signer.forge(account, pair.provider, total),
            _ => signer.sign(self.scene.keys.signer(account), account, pair.provider, total),
        };
        let submission = Submission { voucher, attempt: attempt.into(), price: None };
        let token = Token { sender: index, pair: place, planned: at, kind };
        let sent = self.links[*link].submit(submission, token).is_ok();
        self.in_flight += u64::from(sent);
        self.sent += u64::from(sent);
        if kind == Kind::Good && at != BEFORE {
            self.tally.due(Place { hub: hub.0.into(), stream: source.stream, planned: at });
        }
        if let Some(stream) = self.tally.stream(source.stream, at) {
            stream.bad += u64::from(kind != Kind::Good);
            stream.shed += u64::from(kind == Kind::Good && !sent);
        }
        sent
    }
}
