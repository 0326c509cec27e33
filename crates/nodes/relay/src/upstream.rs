//! A relay's links to one hub, and how their answers are split between providers.
//!
//! The links are the client library's. So they follow failovers and send vouchers again by
//! themselves, and providers keep their connections meanwhile.

use std::{
    cell::Cell,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use meterline_client::{
    Inquirer, Route,
    link::{Full, Limits, Link, Sent, Sink, Verified},
};
use meterline_listener::{Rates, SenderId};
use meterline_protocol::{
    Group, Refusal, Statement, Submission,
    hub::{Answer, Answers, Stamp, Step},
};
use tokio::sync::oneshot;

use crate::{
    Relay, Workers,
    channel::Channel,
    hub_keys::HubKeys,
    outbox::ReadNumber,
    queries::Queries,
    reach::Absence,
    shared_link::{MAX_QUEUE, SharedLink, Waiting},
};

/// All of a hub's relays together open at least this many links to it. That is two for each intake
/// thread of three 8-core replicas, which spreads the load well enough and keeps the frames large.
const LINKS_TO_A_HUB: usize = 24;
/// No relay opens more than this to one hub.
const MAX_LINKS: usize = 6;

/// Where a submission came from.
pub struct Origin {
    pub channel: Arc<Channel>,
    /// Its number on that channel.
    pub number: u32,
    pub read: ReadNumber,
    /// As its provider stamped it.
    pub stamp: Stamp,
    /// Whether it counts against the window of the link's spare line.
    pub is_spare: bool,
}

pub struct Upstream {
    /// Each link, with the thread that runs it.
    links: Vec<(usize, Arc<SharedLink>)>,
    next_sender: AtomicU64,
    pub queries: Queries,
    pub counters: Arc<Counters>,
    /// The providers' rates at this hub, and its operator's rules.
    pub rates: Arc<Rates>,
    pub keys: Arc<HubKeys>,
    pub absence: Absence,
}

/// How many submissions had each outcome.
#[derive(Default)]
pub struct Counters {
    pub receipted: AtomicU64,
    pub refused: AtomicU64,
    pub again: AtomicU64,
    /// Those that were sent to the hub more than once.
    pub resent: AtomicU64,
}

impl Upstream {
    /// Opens this relay's share of the links to a hub that lists `relays` relays.
    pub async fn open(route: Arc<Route>, relay: &Relay, relays: usize, workers: &Workers) -> Self {
        let counters = Arc::<Counters>::default();
        let rates = Arc::<Rates>::default();
        let first_thread = usize::from(route.hub().0);
        let limits = Limits { queue: relay.system.threshold(MAX_QUEUE), ..Limits::default() };
        let mut links = Vec::new();
        for index in 0..LINKS_TO_A_HUB.div_ceil(relays).min(MAX_LINKS) {
            let thread = (first_thread + index) % workers.count();
            let route = route.clone();
            let identity = relay.identity.clone();
            let waiting = Arc::new(Waiting::new(rates.clone(), limits.queue));
            let sink = Splitter::new(counters.clone(), waiting.clone());
            let (opened, link) = oneshot::channel();
            workers.spawn(thread, async move {
                let _ = opened.send(Link::open(route, identity, limits, sink));
            });
            let link = link.await.expect("the thread outlives its caller");
            links.push((thread, Arc::new(SharedLink { link, waiting })));
        }
        let (queries, asking) = Queries::start(Inquirer::new(route, relay.identity.clone()));
        workers.spawn(first_thread % workers.count(), asking);
        Self {
            links,
            next_sender: AtomicU64::new(0),
            queries,
            counters,
            rates,
            keys: Arc::default(),
            absence: Absence::default(),
        }
    }

    pub fn links(&self) -> impl Iterator<Item = &SharedLink> {
        self.links.iter().map(|(_, link)| &**link)
    }

    pub fn is_connected(&self) -> bool {
        self.links().any(|shared| shared.link.connection().is_ok())
    }

    /// Whether it has no connection, and that is not merely a failover.
    pub fn is_unreachable(&self) -> bool {
        let is_cut_off = || self.links().any(|shared| shared.link.is_cut_off());
        !self.is_connected() && (is_cut_off() || self.absence.is_longer_than_a_failover())
    }

    /// Chooses the link for a new channel, which keeps it so that its vouchers stay in order. A link
    /// on the channel's own thread is preferred, since it needs no wake-ups between threads.
    /// Of those it takes the one with the fewest senders, each of which holds a reference to it.
    pub fn choose_link(&self, thread: usize) -> (Arc<SharedLink>, SenderId) {
        let cost = |(runs_on, link): &&(usize, _)| (*runs_on != thread, Arc::strong_count(link));
        let (_, link) = self.links.iter().min_by_key(cost).expect("a hub has a link");
        (link.clone(), self.next_sender.fetch_add(1, Relaxed))
    }
}

/// Splits each frame of a hub's answers into one frame for each run of a provider's submissions.
///
/// A run's receipts are neighbours in the hub's signed group. So its proof is cut from the hub's
/// proof, and the relay needs no key that signs receipts.
struct Splitter {
    runs: Vec<Run>,
    counters: Arc<Counters>,
    waiting: Arc<Waiting>,
    /// The spare submissions that were answered, and that were dropped, since the queue was last told.
    spare_answered: usize,
    spare_dropped: Cell<usize>,
    is_moving: bool,
    /// How many voids the hub had recorded when it last said.
    voids: u64,
}

/// The answers to consecutive submissions of one channel.
struct Run {
    first: Origin,
    resent: bool,
    answers: Vec<Answer>,
    /// Where its receipts are in the hub's group.
    places: Option<Range<usize>>,
}

impl Run {
    fn continues_with(&self, sent: &Sent<Origin>) -> bool {
        Arc::ptr_eq(&self.first.channel, &sent.token.channel)
            && self.first.number.wrapping_add(self.answers.len() as u32) == sent.token.number
            && self.first.read == sent.token.read
            && self.resent == sent.resent
    }
}

impl Splitter {
    fn new(counters: Arc<Counters>, waiting: Arc<Waiting>) -> Self {
        Self {
            runs: Vec::new(),
            counters,
            waiting,
            spare_answered: 0,
            spare_dropped: Cell::new(0),
            is_moving: false,
            voids: 0,
        }
    }

    fn add(&mut self, sent: Sent<Origin>, answer: Answer, place: Option<usize>) {
        self.spare_answered += usize::from(sent.token.is_spare);
        if !self.runs.last().is_some_and(|run| run.continues_with(&sent)) {
            let Sent { token: first, resent, .. } = sent;
            self.runs.push(Run { first, resent, answers: Vec::new(), places: None });
        }
        let run = self.runs.last_mut().expect("a run was just made");
        run.answers.push(answer);
        if let Some(place) = place {
            run.places.get_or_insert(place..place).end = place + 1;
        }
    }

    fn count(&self, run: &Run) {
        let receipted = run.places.as_ref().map_or(0, Range::len);
        let again = run.answers.iter().filter(|answer| **answer == Answer::Again).count();
        let refused = run.answers.len() - receipted - again;
        let resent = if run.resent { run.answers.len() } else { 0 };
        for (counter, count) in [
            (&self.counters.receipted, receipted),
            (&self.counters.refused, refused),
            (&self.counters.again, again),
            (&self.counters.resent, resent),
        ] {
            if count > 0 {
                counter.fetch_add(count as u64, Relaxed);
            }
        }
    }
}

impl Sink for Splitter {
    type Token = Origin;

    const FORWARDS: bool = true;

    fn voids(&mut self, count: u64) {
        self.voids = count;
    }

    fn deliver(&mut self, sent: Sent<Origin>, outcome: Result<Verified<'_>, Refusal>) {
        match outcome {
            Ok(verified) => {
                let Statement { previous, epoch, attempt, .. } = verified.statement;
                let answer = Answer::Receipted(Step { previous, epoch, attempt });
                self.add(sent, answer, Some(verified.place()));
            }
            Err(refusal) => self.add(sent, Answer::Refused(refusal), None),
        }
    }

    /// The provider sends it again. If the link did, every other provider's vouchers would wait for it.
    fn again(&mut self, sent: Sent<Origin>) -> Option<Sent<Origin>> {
        self.add(sent, Answer::Again, None);
        None
    }

    fn frame_delivered(&mut self, group: Option<&Group>) {
        let mut runs = std::mem::take(&mut self.runs);
        for run in runs.drain(..) {
            self.count(&run);
            let Run { first, resent, answers, places, .. } = run;
            let proof = group.zip(places).map(|(group, places)| group.prove(places));
            first.channel.tell_voids(first.read, self.voids);
            first
                .channel
                .answer(first.read, Answers { first: first.number, resent, answers, proof });
        }
        self.runs = runs;
        self.waiting.answered(std::mem::take(&mut self.spare_answered));
    }

    fn refill(
        &mut self,
        submit: impl FnMut(Submission, Stamp, Origin) -> Result<(), Full<Origin>>,
    ) -> bool {
        let Some(put_off) = self.waiting.take_turn(self.spare_dropped.take(), submit) else {
            return false;
        };
        self.counters.again.fetch_add(put_off as u64, Relaxed);
        true
    }

    fn kept(&self) -> usize {
        self.waiting.count()
    }

    /// In a flood, spare submissions wait at the hub. Established providers must not wait for them too.
    fn prepare_to_move(&mut self, is_moving: bool) -> bool {
        let was_moving = std::mem::replace(&mut self.is_moving, is_moving);
        (is_moving || was_moving) && self.waiting.close_spare_line(is_moving)
    }

    fn wants(&self, origin: &Origin) -> bool {
        let is_wanted = origin.channel.is_open();
        if !is_wanted && origin.is_spare {
            self.spare_dropped.update(|count| count + 1);
        }
        is_wanted
    }
}
