//! All that a link decides, as one state machine. It has no socket and no timer.
//!
//! Replies and the time go in. Frames come out, with the time by which it must run again, and the
//! [`Wishes`] that say which other connections are worth looking for.

use std::{mem::take, ops::DerefMut, sync::Arc, time::Duration};

use meterline_host::{frame, prefetch};
use meterline_protocol::{
    Receipt,
    hub::{Answer, Answers, Denied, Goodbye, Reply, Request},
};
use tokio::time::Instant;

use super::{
    Sent, Sink,
    queue::Queue,
    watch::{TICK, Verdict, Watch},
    window::Window,
};
use crate::{Identity, Route, Trouble, route::LastWrite};

/// After this many rounds of nothing but "again", about a second, another replica is tried.
const MAX_AGAIN: u32 = 8;
/// A link that has a better connection waits this long for its answers from an endpoint with a queue.
/// It then sends the rest again, or a backlog would stay with whichever replica served first. A relay
/// keeps its backlog to itself, and so has no need to.
const MAX_DRAIN: Duration = Duration::from_secs(2);

/// How a machine reaches its queue, which other threads may share. It is never open while the sink
/// is delivered to, since the sink may submit more.
pub trait Access {
    type Token;

    fn open(&mut self) -> impl DerefMut<Target = Queue<Self::Token>>;
}

pub struct Machine<Q: Access> {
    pub queue: Q,
    window: Window<Q::Token>,
    talk: Conversation,
    pub wishes: Wishes,
    route: Arc<Route>,
}

/// What the link wants of its search for endpoints, while it has a connection.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct Wishes {
    /// A live replica keeps us waiting for too long, or a relay is cut off.
    pub escape: bool,
    /// The endpoint answers, but too slowly.
    pub relief: bool,
    /// The link's own replica may have more room, so it should go home soon. The driver clears it.
    pub is_pressed: bool,
    /// The endpoint has decided a submission, so earlier failures count no more.
    pub is_served: bool,
}

/// What lives and dies with one connection.
#[derive(Default)]
struct Conversation {
    endpoint: usize,
    watch: Watch,
    /// It is set while answers are awaited.
    next_tick: Option<Instant>,
    /// When to send again what was answered "again".
    pause_end: Option<Instant>,
    pauses: u32,
    /// Whether the endpoint has said that our submissions queue there.
    has_queued: bool,
    /// When a better connection was found. It takes over once all that was sent here is answered, so
    /// that nothing is sent twice.
    successor_found: Option<Instant>,
}

pub fn earlier(one: Option<Instant>, other: Option<Instant>) -> Option<Instant> {
    one.zip(other).map(|(one, other)| one.min(other)).or(one).or(other)
}

impl<T, Q: Access<Token = T>> Machine<Q> {
    pub fn new(queue: Q, window: usize, route: Arc<Route>, identity: Identity) -> Self {
        let (talk, wishes) = Default::default();
        Self { queue, window: Window::new(window, identity), talk, wishes, route }
    }

    /// There is a new connection. Call [`Self::failed`] or [`Self::rewind`] for the last one first.
    pub fn connected(&mut self, endpoint: usize) {
        let mut queue = self.queue.open();
        queue.endpoint = Some(endpoint);
        queue.is_relay_cut_off = false;
        self.window.start_connection();
        self.talk = Conversation { endpoint, ..Conversation::default() };
        self.wishes = Wishes::default();
    }

    /// The connection has ended, or none could be made.
    pub fn failed(&mut self, trouble: Trouble, sink: &mut impl Sink<Token = T>, now: Instant) {
        sink.trouble(&trouble);
        let mut queue = self.queue.open();
        queue.reach.failed(&trouble, self.route.has_lost_majority(), now);
        let backlog = queue.waiting.len() + self.window.used();
        queue.shedder.note_outage(backlog, now);
        queue.endpoint = None;
        queue.trouble = Some(trouble);
        drop(queue);
        self.rewind(sink, now);
    }

    /// Starts over from the oldest submission whose outcome is unknown.
    pub fn rewind<S: Sink<Token = T>>(&mut self, sink: &S, now: Instant) {
        // This is read before the sink is asked, so a stamp is never newer than its caller's wait.
        let voids = self.queue.open().voids;
        let renew = |sent: &mut Sent<T>| {
            if !S::FORWARDS {
                sent.stamp.voids = voids;
            }
            sink.restrict(sent);
            sink.wants(&sent.token)
        };
        self.window.rewind(renew);
        let Queue { waiting, holds, .. } = &mut *self.queue.open();
        holds.lift(waiting, now);
        waiting.retain_mut(renew);
    }

    pub fn prefetch(&self, may_be_answered: bool) {
        self.window.prefetch(may_be_answered);
        if may_be_answered {
            prefetch(&*self.route);
        }
    }

    /// Call it a while after [`Self::prefetch`].
    pub fn prefetch_pulse(&self) {
        self.route.prefetch_pulse(self.talk.endpoint);
    }

    pub fn show(&mut self, receipt: Receipt) {
        self.window.evidence.pass_on(receipt);
    }

    /// Some bytes have arrived.
    pub fn heard(&mut self) {
        self.talk.watch.heard();
    }

    pub fn receive(
        &mut self,
        reply: Reply,
        sink: &mut impl Sink<Token = T>,
        now: Instant,
    ) -> Result<(), Trouble> {
        match reply {
            Reply::Answers(frame) => self.answer(&frame, sink, now)?,
            Reply::Voids(count) => {
                self.queue.open().voids = count;
                sink.voids(count);
            }
            Reply::SlowDown => {
                self.talk.watch.slowed();
                self.window.narrow();
                self.note_queue(sink);
            }
            Reply::HoldBack { account, ms } => {
                self.note_queue(sink);
                let Queue { waiting, holds, .. } = &mut *self.queue.open();
                let out = || self.window.payers().filter(|payer| *payer == account).count();
                holds.pause(account, out, Duration::from_millis(ms.into()), waiting, now);
            }
            Reply::CutOff => {
                self.queue.open().is_relay_cut_off = true;
                self.talk.watch.cut_off();
                // An idle link looks for another way too, since its caller may wait for one.
                self.wishes.escape = true;
            }
            Reply::Pong => self.wishes.escape &= !take(&mut self.queue.open().is_relay_cut_off),
            Reply::Found { .. } => {}
            Reply::Goodbye(goodbye) => {
                // A hub that cannot read what we show would end every later connection too.
                if matches!(goodbye, Goodbye::Malformed(_)) {
                    self.window.evidence = Default::default();
                }
                return Err(goodbye.into());
            }
            Reply::Welcome => return Err(Trouble::nonsense("a second welcome")),
        }
        Ok(())
    }

    fn answer(
        &mut self,
        frame: &Answers,
        sink: &mut impl Sink<Token = T>,
        now: Instant,
    ) -> Result<(), Trouble> {
        let kept = sink.kept();
        let mut queue = self.queue.open();
        queue.answered(&self.window, frame, kept, now);
        // A relay's own links do this too, but they cannot help if the relay itself is the slow part.
        self.wishes.relief = queue.shedder.is_lagging();
        self.window.batch(self.talk.has_queued && queue.shedder.is_hub_catching_up(now));
        drop(queue);
        self.window.answer(&self.route, frame, sink, now)?;
        self.talk.watch.answered();
        self.wishes.escape = false;
        if frame.answers.iter().any(|answer| *answer != Answer::Again) {
            if !self.wishes.is_served {
                self.queue.open().trouble = None;
            }
            self.wishes.is_served = true;
            self.talk.pauses = 0;
        }
        Ok(())
    }

    fn note_queue(&mut self, sink: &mut impl Sink) {
        self.talk.has_queued = true;
        self.wishes.is_pressed = true;
        sink.slow_down();
    }

    /// There is a better connection, to which the link should move once [`Self::may_move`].
    pub fn found_successor(&mut self, now: Instant) {
        self.talk.successor_found = Some(now);
    }

    pub fn may_move<S: Sink>(&self, now: Instant) -> bool {
        self.talk.successor_found.is_some_and(|found| {
            // An endpoint that has decided nothing, such as one that is starting, has nothing to finish.
            let is_drain_over = !self.wishes.is_served || now - found >= MAX_DRAIN;
            !self.window.awaits_answers() || (!S::FORWARDS && self.talk.has_queued && is_drain_over)
        })
    }

    /// Appends the frames that are due, and says when to call it again if nothing else happens.
    /// `last_write` tells of a socket that other links share.
    ///
    /// Call it after all replies that have arrived, so that those are not taken for silence.
    pub fn advance<S: Sink<Token = T>>(
        &mut self,
        out: &mut Vec<u8>,
        sink: &mut S,
        last_write: impl FnOnce() -> Option<LastWrite>,
        now: Instant,
    ) -> Result<Option<Instant>, Trouble> {
        let next_shown = self.window.evidence.send(out, now);
        self.end_pause(out, sink, now)?;
        let mut due = earlier(next_shown, self.talk.pause_end);
        let is_moving = self.talk.successor_found.is_some();
        let is_ready = sink.prepare_to_move(is_moving);
        if !(is_moving && is_ready) {
            due = earlier(due, self.fill(sink, now));
            if self.window.has_unsent()
                && let Some(last_write) = last_write()
            {
                self.window.follow(last_write);
            }
            due = earlier(due, self.window.send(out, S::FORWARDS, now));
        }
        self.keep_watch(out, now)?;
        Ok(earlier(due, self.talk.next_tick))
    }

    /// Once everything sent is answered, waits a little and starts over with those put off.
    fn end_pause(
        &mut self,
        out: &mut Vec<u8>,
        sink: &impl Sink<Token = T>,
        now: Instant,
    ) -> Result<(), Trouble> {
        if !self.window.is_held() || self.window.awaits_answers() {
            return Ok(());
        }
        let Conversation { pause_end, pauses, .. } = &mut self.talk;
        if *pauses >= MAX_AGAIN {
            return Err(Denied::Again.into());
        }
        let most = Duration::from_millis(5 << *pauses);
        if *pause_end.get_or_insert_with(|| now + self.route.jitter(most)) <= now {
            (*pause_end, *pauses) = (None, *pauses + 1);
            frame::put(out, &Request::Resume);
            self.rewind(sink, now);
        }
        Ok(())
    }

    /// Fills the window from the queue, then from what the sink has kept, and then from the payers
    /// that are held back. Returns when the next of those may go.
    fn fill(&mut self, sink: &mut impl Sink<Token = T>, now: Instant) -> Option<Instant> {
        loop {
            let mut queue = self.queue.open();
            self.window.admit(&mut queue.waiting);
            queue.is_asleep = self.window.has_room();
            drop(queue);
            if !self.window.has_room() {
                return None;
            }
            let submit =
                |copy, stamp, token| self.queue.open().push((copy, stamp, token), 0, || now);
            if !sink.refill(submit) {
                break;
            }
            // The sink has a backlog of its own.
            self.wishes.is_pressed = true;
        }
        let Queue { waiting, holds, .. } = &mut *self.queue.open();
        let due = if holds.is_empty() { None } else { holds.release(waiting, now) };
        self.window.admit(waiting);
        due
    }

    /// Queues what the sink sends again by itself.
    pub fn take_resends(&mut self, sink: &mut impl Sink<Token = T>, now: Instant) {
        let stamp = self.queue.open().stamp(false);
        let submit = |copy, stamp, token| self.queue.open().submit((copy, stamp, token), || now);
        sink.resend(now, stamp, submit);
    }

    fn keep_watch(&mut self, out: &mut Vec<u8>, now: Instant) -> Result<(), Trouble> {
        let Self { route, talk, .. } = self;
        let endpoint = talk.endpoint;
        if !self.window.awaits_answers() {
            self.wishes.relief = false;
            if talk.next_tick.take().is_some() {
                route.heard_from(endpoint);
            }
            return Ok(());
        }
        if talk.next_tick.is_some_and(|tick| now < tick) {
            return Ok(());
        }
        if talk.next_tick.replace(now + TICK).is_none() {
            // What was heard while idle may be old. Reported now, it would vouch for a frozen replica.
            talk.watch = Watch::default();
            return Ok(());
        }
        let mut verdict =
            talk.watch.tick(route.pulse(endpoint), route.is_shunned_at(endpoint, now));
        if verdict == Verdict::Leave {
            self.wishes.escape = true;
            verdict = talk.watch.meanwhile();
        } else {
            self.wishes.escape &= self.queue.open().is_relay_cut_off;
        }
        match verdict {
            Verdict::Alive => route.heard_from(endpoint),
            Verdict::Probe => frame::put(out, &Request::Ping),
            Verdict::Wait => {}
            Verdict::Leave => return Err(Trouble::Silent),
        }
        Ok(())
    }
}
