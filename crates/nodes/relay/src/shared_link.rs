//! One link to a hub, and the submissions of many channels that wait for it.
//!
//! A link is first in, first out. So only a few submissions may wait in the link itself, and the
//! rest wait in a [`FairQueue`], from which the link takes them as its window has room.

use std::sync::Arc;

use meterline_client::link::{Full, Link};
use meterline_listener::{FairQueue, Pushed, Rates, SenderId, SumOfRates};
use meterline_protocol::{ProviderId, Submission, hub::Stamp};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{channel::Channel, upstream::Origin};

/// Submissions go straight to a link only while fewer than this many wait there. It is also the
/// most that the link takes from the queue in one turn.
const DIRECT_QUEUE: usize = 512;
/// No more frames are taken once this many submissions wait for one link. It holds ten seconds of a busy link's traffic.
pub const MAX_QUEUE: usize = 1 << 18;
/// The last eighth of that room is only for what allowances cover, and this many more from each
/// channel. The same goes for the last part of the relay's budget of bytes.
const NEARLY_FULL_WINDOW: usize = 4;

/// The queue's lock is held while submissions move to the link, so that none overtakes another.
pub struct Waiting {
    queue: Mutex<FairQueue<Origin>>,
    rates: Arc<Rates>,
    /// It is [`MAX_QUEUE`], except in a simulation.
    limit: usize,
}

pub struct SharedLink {
    pub link: Link<Origin>,
    pub waiting: Arc<Waiting>,
}

/// The connection that a frame came on.
pub struct Submitter<'a, P> {
    /// All the providers that it has proved, and the sum of their rates at this hub.
    pub providers: P,
    pub rates: &'a mut SumOfRates,
}

impl SharedLink {
    /// How many submissions wait for a place in the link's window.
    pub fn backlog(&self) -> usize {
        let waiting = self.waiting.queue.lock().len();
        waiting + self.link.backlog()
    }

    /// Whether submissions wait for their turns.
    pub fn is_backlogged(&self) -> bool {
        !self.waiting.queue.lock().is_empty()
    }

    /// Whether they do so while the hub is answering.
    pub fn is_busy(&self) -> bool {
        self.waiting.queue.lock().is_busy(Instant::now())
    }

    /// Takes a channel's submissions until one finds no room.
    pub fn submit(
        &self,
        channel: &Channel,
        submitter: Submitter<'_, impl Iterator<Item = ProviderId>>,
        submissions: impl ExactSizeIterator<Item = (Submission, Origin)>,
    ) -> Pushed {
        let Waiting { queue, rates, limit } = &*self.waiting;
        let mut queue = queue.lock();
        if channel.awaits_resume() {
            return Pushed::default();
        }
        if queue.may_bypass(submissions.len()) && self.link.queued() < DIRECT_QUEUE.min(*limit) {
            let as_spare = |(submission, origin): (_, Origin)| {
                (submission, origin.stamp, Origin { is_spare: true, ..origin })
            };
            let taken = self.link.submit_all(submissions.map(as_spare));
            queue.bypassed(taken);
            return Pushed { taken, ..Pushed::default() };
        }
        let allowances = rates.allowances(Instant::now());
        let share = channel.place.share_of(submitter.rates.get(allowances, submitter.providers));
        let is_nearly_full = queue.len() >= limit - limit / 8 || channel.place.is_short_of_bytes();
        let max_uncovered = if is_nearly_full { NEARLY_FULL_WINDOW } else { usize::MAX };
        // A frame is not cut to fit. Its rest would come again after a round trip, and be cut again.
        let fitting = submissions.take(if queue.len() < *limit { usize::MAX } else { 0 });
        let pushed = queue.push(channel.sender, share, fitting, allowances, max_uncovered);
        if queue.has_turn() {
            self.link.ask_for_refill();
        }
        pushed
    }

    /// Discards what a sender has waiting, once all its channels are closed.
    pub fn discard(&self, sender: SenderId) {
        self.waiting.queue.lock().take_all(sender);
    }

    pub fn forget(&self, sender: SenderId) {
        self.waiting.queue.lock().remove(sender);
    }
}

impl Waiting {
    pub fn new(rates: Arc<Rates>, limit: usize) -> Self {
        Self { queue: Mutex::new(FairQueue::new(0).with_short_rounds()), rates, limit }
    }

    pub fn count(&self) -> usize {
        self.queue.lock().len()
    }

    /// The hub has answered a frame, in which so many submissions were `spare`.
    pub fn answered(&self, spare: usize) {
        let (mut queue, now) = (self.queue.lock(), Instant::now());
        queue.answered(spare, now);
        queue.cover_waiting(self.rates.allowances(now), now);
    }

    /// See [`FairQueue::close_spare_line`].
    pub fn close_spare_line(&self, is_closed: bool) -> bool {
        self.queue.lock().close_spare_line(is_closed)
    }

    /// Hands the next turn's submissions to a link, which has dropped so many more spare ones.
    /// Returns how many had to be answered "again", or `None` if nobody may go.
    pub fn take_turn(
        &self,
        spare_dropped: usize,
        mut submit: impl FnMut(Submission, Stamp, Origin) -> Result<(), Full<Origin>>,
    ) -> Option<usize> {
        let mut queue = self.queue.lock();
        queue.dropped(spare_dropped);
        if !queue.has_turn() {
            return None;
        }
        let mut items = Vec::new();
        let allowances = self.rates.allowances(Instant::now());
        let turn = queue.next_turn(DIRECT_QUEUE.min(self.limit), allowances, &mut items)?;
        if let Some(payer) = turn.hold_back {
            items[0].1.channel.hold_back(payer);
        }
        let is_spare = turn.is_spare;
        let closed = items.extract_if(.., |(_, origin)| !origin.channel.is_open()).count();
        if is_spare {
            queue.dropped(closed);
        }
        let mut items = items.into_iter();
        let submit = |(submission, origin): (_, Origin)| {
            submit(submission, origin.stamp, Origin { is_spare, ..origin })
        };
        let Err(Full(first)) = items.try_for_each(submit) else { return Some(0) };
        // The link has no room for this one, and the sender's later ones must not overtake it.
        if is_spare {
            queue.dropped(1 + items.len());
        }
        let later = items.chain(queue.take_all(turn.sender)).map(|(_, origin)| origin);
        let put_off = Vec::from_iter([first].into_iter().chain(later));
        let is_next = |a: &Origin, b: &Origin| {
            Arc::ptr_eq(&a.channel, &b.channel)
                && a.read == b.read
                && a.number.wrapping_add(1) == b.number
        };
        for run in put_off.chunk_by(is_next) {
            run[0].channel.put_off(run[0].read, run[0].number, run.len());
        }
        Some(put_off.len())
    }
}
