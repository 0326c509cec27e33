//! Many links that one loop drives, with no task, lock or timer for each.

use std::{
    collections::VecDeque,
    mem::take,
    ops::DerefMut,
    sync::Arc,
    task::{Context, Poll, Waker},
};

use meterline_host::{deadlines::Deadlines, prefetch, prefetch_back, ready::Ready};
use meterline_protocol::{Receipt, Submission, hub::Stamp};
use tokio::time::Instant;

use super::{
    Full, Limits, Sink,
    driver::{Causes, Driver, Wakers},
    machine::Access,
    queue::Queue,
};
use crate::{Identity, Route, Trouble};

/// How many links are run together.
const BATCH: usize = 16;

/// Each behaves as a [`super::Link`] does. They are numbered in the order in which they were added.
///
/// Their owner waits for [`Self::poll_ready`], and then has each that [`Self::take_ready`] names [run](Self::run).
pub struct Links<T> {
    links: Vec<Entry<T>>,
    schedule: Schedule,
    /// A link's socket has twice its number here, and its search has the next.
    woken: Ready,
    deadlines: Deadlines,
}

struct Entry<T> {
    driver: Driver<Queue<T>>,
    socket: Waker,
    search: Waker,
}

#[derive(Default)]
struct Schedule {
    ready: VecDeque<usize>,
    /// By link. It is present for those that are to run.
    causes: Vec<Option<Causes>>,
}

impl Schedule {
    fn add(&mut self, link: usize) -> &mut Causes {
        self.causes[link].get_or_insert_with(|| {
            self.ready.push_back(link);
            Causes::default()
        })
    }
}

impl<T> Access for Queue<T> {
    type Token = T;

    fn open(&mut self) -> impl DerefMut<Target = Self> {
        self
    }
}

impl<T> Default for Links<T> {
    /// It needs a runtime.
    fn default() -> Self {
        let (links, schedule, woken, deadlines) = Default::default();
        Self { links, schedule, woken, deadlines }
    }
}

impl<T> Links<T> {
    /// Returns the new link's number.
    pub fn add(&mut self, route: Arc<Route>, identity: Identity, limits: Limits) -> usize {
        let link = self.links.len();
        let queue = Queue::new(limits.queue, Instant::now());
        let driver = Driver::new(queue, limits.window, route, identity);
        let [socket, search] = [0, 1].map(|kind| self.woken.waker(2 * link + kind));
        self.schedule.causes.push(None);
        search.wake_by_ref();
        self.links.push(Entry { driver, socket, search });
        link
    }

    /// Advice that these links will soon be submitted to.
    pub fn prefetch(&self, links: impl Iterator<Item = usize> + Clone) {
        links.clone().for_each(|link| prefetch(self.queue(link)));
        links.for_each(|link| prefetch_back(&self.queue(link).waiting));
    }

    /// As [`super::Link::submit`].
    pub fn submit(&mut self, link: usize, submission: Submission, token: T) -> Result<(), Full<T>> {
        self.submit_stamped(link, submission, self.queue(link).stamp(false), token)
    }

    /// As [`super::Link::submit_stamped`].
    pub fn submit_stamped(
        &mut self,
        link: usize,
        submission: Submission,
        stamp: Stamp,
        token: T,
    ) -> Result<(), Full<T>> {
        let queue = &mut self.links[link].driver.machine.queue;
        queue.submit((submission, stamp, token), Instant::now)?;
        if queue.take_wake_up() {
            self.schedule.add(link);
        }
        Ok(())
    }

    /// As [`Self::submit_stamped`], with nobody else's submissions between these, so that they can share one
    /// proof. A queue that has any room takes them all, unless a payer that is held back has no room.
    /// It returns how many it took, counted from the first.
    pub fn submit_all(
        &mut self,
        link: usize,
        submissions: impl ExactSizeIterator<Item = (Submission, Stamp, T)>,
    ) -> usize {
        let queue = &mut self.links[link].driver.machine.queue;
        let taken = queue.submit_all(submissions, Instant::now);
        if queue.take_wake_up() {
            self.schedule.add(link);
        }
        taken
    }

    /// Shows the hub a receipt that someone else got, unless too many such are waiting.
    pub fn show(&mut self, link: usize, receipt: Receipt) {
        self.links[link].driver.machine.show(receipt);
        self.schedule.add(link);
    }

    /// Has the link call [`Sink::refill`], as soon as its window has room.
    pub fn ask_for_refill(&mut self, link: usize) {
        if take(&mut self.links[link].driver.machine.queue.is_asleep) {
            self.schedule.add(link);
        }
    }

    /// As [`super::Link::backlog`].
    pub fn backlog(&self, link: usize) -> usize {
        self.queue(link).backlog()
    }

    /// As [`Self::backlog`], without the submissions of payers that are held back.
    pub fn queued(&self, link: usize) -> usize {
        self.queue(link).waiting.len()
    }

    /// Whether it has tried for a while to reach any replica, and has had no answer since.
    pub fn is_cut_off(&self, link: usize) -> bool {
        self.queue(link).reach.is_cut_off()
    }

    /// As [`super::Link::connection`].
    pub fn connection(&self, link: usize) -> Result<usize, Trouble> {
        self.queue(link).connection()
    }

    fn queue(&self, link: usize) -> &Queue<T> {
        &self.links[link].driver.machine.queue
    }

    /// Waits until some link has work. Call it after any other call, before the task sleeps.
    pub fn poll_ready(&mut self, cx: &mut Context<'_>) -> Poll<()> {
        for &slot in self.woken.take(cx) {
            let causes = self.schedule.add(slot / 2);
            causes.socket |= slot % 2 == 0;
            causes.search |= slot % 2 == 1;
        }
        self.deadlines.poll(cx, |link| self.schedule.add(link).deadline = true);
        if self.schedule.ready.is_empty() { Poll::Pending } else { Poll::Ready(()) }
    }

    /// Replaces `batch` with the next few links that have work. Each of them must then be run.
    pub fn take_ready(&mut self, batch: &mut Vec<usize>) {
        let ready = &mut self.schedule.ready;
        batch.clear();
        batch.extend(ready.drain(..ready.len().min(BATCH)));
        // Thousands of links fit in no cache. Each pass fetches what the next reads, so the misses overlap.
        let causes = |link: &usize| self.schedule.causes[*link].unwrap_or_default();
        let entries = batch.iter().map(|link| (&self.links[*link], causes(link)));
        entries.clone().for_each(|(entry, _)| prefetch(entry));
        batch.iter().for_each(|link| self.deadlines.prefetch(*link));
        entries.clone().for_each(|(entry, causes)| entry.driver.prefetch(causes));
        entries.for_each(|(entry, causes)| entry.driver.prefetch_further(causes));
    }

    /// Has a link read, deliver and write what it can.
    pub fn run(&mut self, link: usize, sink: &mut impl Sink<Token = T>) {
        let causes = self.schedule.causes[link].take().unwrap_or_default();
        let Entry { driver, socket, search } = &mut self.links[link];
        self.deadlines.set(link, driver.run(Wakers { socket, search }, causes, sink));
    }
}
