//! One thread's links to one hub, and the submissions of many channels that wait for them.
//!
//! The links are the client library's. So they follow failovers and send vouchers again by
//! themselves, and providers keep their connections meanwhile.
//!
//! A link is first in, first out. So only a few submissions may wait in the link itself, and the
//! rest wait in a [`FairQueue`], from which the link takes them as its window has room.

use std::{
    collections::BTreeMap,
    mem::take,
    sync::Arc,
    task::{Context, Poll},
};

use futures_util::FutureExt;
use meterline_client::{
    Route,
    link::{Limits, Links},
};
use meterline_listener::{FairQueue, Place, Pushed, Rates, SenderId};
use meterline_protocol::{ProviderId, Receipt, Submission, hub::Stamp};
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::Instant};

use crate::{
    Relay,
    channel::{Channel, Origin},
    connections::Connections,
    splitter::{Runs, Splitter},
    upstream::{Counters, Status, UpstreamId},
};

/// Submissions go straight to a link only while fewer than this many wait there. It is also the
/// most that the link takes from the queue in one turn.
const DIRECT_QUEUE: usize = 512;
/// No more frames are taken once this many submissions wait for one link. It holds ten seconds of a busy link's traffic.
const MAX_QUEUE: usize = 1 << 18;
/// The last eighth of that room is only for what allowances cover, and this many more from each
/// channel. The same goes for the last part of the relay's budget of bytes.
const NEARLY_FULL_WINDOW: usize = 4;
/// The most submissions that one channel may have unanswered. It is a link's widest window.
const MAX_UNANSWERED: usize = 32_768;
/// About how much memory a submission takes while it waits in a queue or in a link's window.
pub const SUBMISSION_BYTES: usize = 2 * size_of::<(Submission, Stamp, Origin)>();

pub type LinksByHub = BTreeMap<UpstreamId, HubLinks>;

/// Tells a thread to open `count` links.
pub struct Order {
    pub id: UpstreamId,
    pub count: usize,
    pub route: Arc<Route>,
    pub rates: Arc<Rates>,
    pub status: Arc<Mutex<Status>>,
    /// The links are closed when its sender is dropped.
    pub is_wanted: oneshot::Receiver<()>,
}

pub struct HubLinks {
    order: Order,
    links: Links<Origin>,
    /// By link.
    queues: Vec<LinkQueue>,
    /// It is [`MAX_QUEUE`], except in a simulation.
    limit: usize,
    counters: Counters,
    is_status_stale: bool,
    ready: Vec<usize>,
    runs: Runs,
}

/// What the relay keeps beside each link.
pub struct LinkQueue {
    pub waiting: FairQueue<(Stamp, Origin)>,
    senders: usize,
    /// Whether the link is about to move to a better replica.
    pub is_moving: bool,
    /// How many voids the hub had recorded when it last said.
    pub voids: u64,
}

/// A connection's place on one link. It keeps that link, so that its vouchers stay in order.
#[derive(Clone, Copy)]
pub struct Sender {
    link: usize,
    id: SenderId,
}

impl HubLinks {
    pub fn open(order: Order, relay: &Relay) -> Self {
        let limit = relay.system.threshold(MAX_QUEUE);
        let mut links = Links::default();
        let add = |_| {
            let limits = Limits { queue: limit, ..Limits::default() };
            links.add(order.route.clone(), relay.identity.clone(), limits);
            let waiting = FairQueue::new(0).with_short_rounds();
            LinkQueue { waiting, senders: 0, is_moving: false, voids: 0 }
        };
        let queues = (0..order.count).map(add).collect();
        let (counters, is_status_stale, ready, runs) = Default::default();
        Self { order, links, queues, limit, counters, is_status_stale, ready, runs }
    }

    /// Puts a connection on the link that has the fewest.
    pub fn join(&mut self, id: SenderId) -> Sender {
        let emptiest = self.queues.iter_mut().enumerate().min_by_key(|(_, queue)| queue.senders);
        let (link, queue) = emptiest.expect("each thread has a link");
        queue.senders += 1;
        Sender { link, id }
    }

    /// Discards what a sender has waiting, once all its channels are closed.
    pub fn discard(&mut self, sender: Sender) {
        self.queues[sender.link].waiting.take_all(sender.id);
        self.is_status_stale = true;
    }

    pub fn leave(&mut self, sender: Sender) {
        let queue = &mut self.queues[sender.link];
        queue.senders -= 1;
        if !queue.waiting.remove(sender.id).is_empty() {
            self.publish_status();
        }
    }

    pub fn waiting(&self, sender: Sender) -> usize {
        self.queues[sender.link].waiting.waiting(sender.id).0
    }

    pub fn show(&mut self, sender: Sender, receipt: Receipt) {
        self.links.show(sender.link, receipt);
    }

    pub fn is_cut_off(&self, sender: Sender) -> bool {
        self.links.is_cut_off(sender.link)
    }

    /// Whether submissions wait for the sender's link while the hub is answering.
    pub fn is_busy(&self, sender: Sender) -> bool {
        self.queues[sender.link].waiting.is_busy(Instant::now())
    }

    /// Takes a channel's submissions, from `first` on, until one finds no room. It never waits for
    /// room, because the connection's other channels would wait too. `providers` are all that the
    /// connection has proved.
    pub fn submit(
        &mut self,
        (channel, first): (&mut Channel, Origin),
        submissions: &[(Submission, Stamp)],
        place: &Place,
        providers: impl Iterator<Item = ProviderId>,
    ) -> Pushed {
        let (Sender { link, id }, limit) = (channel.sender, self.limit);
        let queue = &mut self.queues[link].waiting;
        let numbered = submissions.iter().enumerate();
        let pushed = if channel.awaits_resume || channel.unanswered > MAX_UNANSWERED {
            Pushed::default()
        } else if queue.may_bypass(submissions.len())
            && self.links.queued(link) < DIRECT_QUEUE.min(limit)
        {
            let first = Origin { is_spare: true, ..first };
            let spare =
                numbered.map(|(n, &(submission, stamp))| (submission, stamp, first.after(n)));
            let taken = self.links.submit_all(link, spare);
            queue.bypassed(taken);
            Pushed { taken, ..Pushed::default() }
        } else {
            let allowances = self.order.rates.allowances(Instant::now());
            let share = place.share_of(channel.rates.get(allowances, providers));
            let is_nearly_full = queue.len() >= limit - limit / 8 || place.is_short_of_bytes();
            let max_uncovered = if is_nearly_full { NEARLY_FULL_WINDOW } else { usize::MAX };
            // A frame is not cut to fit. Its rest would come again after a round trip, and be cut again.
            let fitting = numbered.take(if queue.len() < limit { usize::MAX } else { 0 });
            let items =
                fitting.map(|(n, &(submission, stamp))| (submission, (stamp, first.after(n))));
            let pushed = queue.push(id, share, items, allowances, max_uncovered);
            if queue.has_turn() {
                self.links.ask_for_refill(link);
            }
            pushed
        };
        self.counters.again += (submissions.len() - pushed.taken) as u64;
        self.is_status_stale = true;
        pushed
    }

    /// Sends what was submitted, and hands out the answers. It is ready once the hub is no longer wanted.
    pub fn poll(&mut self, connections: &mut Connections, cx: &mut Context<'_>) -> Poll<()> {
        if self.links.poll_ready(cx).is_ready() {
            self.links.take_ready(&mut self.ready);
            for &link in &self.ready {
                let mut splitter = Splitter {
                    connections,
                    queue: &mut self.queues[link],
                    turn: DIRECT_QUEUE.min(self.limit),
                    rates: &self.order.rates,
                    counters: &mut self.counters,
                    runs: &mut self.runs,
                };
                self.links.run(link, &mut splitter);
                splitter.report_dropped();
            }
            self.is_status_stale = true;
            if self.links.poll_ready(cx).is_ready() {
                cx.waker().wake_by_ref();
            }
        }
        if take(&mut self.is_status_stale) {
            self.publish_status();
        }
        self.order.is_wanted.poll_unpin(cx).map(drop)
    }

    fn publish_status(&self) {
        let mut status = Status { counters: self.counters, ..Status::default() };
        for (link, queue) in self.queues.iter().enumerate() {
            status.connected_links += usize::from(self.links.connection(link).is_ok());
            status.is_cut_off |= self.links.is_cut_off(link);
            status.is_backlogged |= !queue.waiting.is_empty();
            status.backlog += queue.waiting.len() + self.links.backlog(link);
        }
        *self.order.status.lock() = status;
    }
}
