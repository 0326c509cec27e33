//! Runs a paid stream: reads the model server, asks the payer for money, and releases what is covered.
//!
//! The payer's connection drives the stream, so that a token needs no switch of tasks. A second task
//! ticks a few times a second. It enforces the timeouts, and it keeps reading the server while the
//! payer does not read. When the payer hangs up, a third task reads on to the server's next report.
//!
//! The server is read ahead of the money. So one request for money covers all the work done so far,
//! and no payer can keep a server working unpaid for longer than the payment timeout.
//!
//! Without running counts a cover can be far above the true price, and the server finishes its answer
//! whatever the payer does. So if the payer declines, the events are kept until the report, and it
//! is then asked once more, for no more than the true price.

use std::{
    future::poll_fn,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use bytes::Bytes;
use futures_util::{FutureExt, future::BoxFuture};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame};
use meterline_protocol::Amount;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{
    call_funds::CallFunds,
    calls::{Inbox, Message, STREAMS},
    lines::Answer,
    memory::Reservation,
    turns::Turn,
};
use crate::{
    billing::{End, MAX_BUFFERED, Meter, STEP_TOKENS},
    http::{self, Body, BodyError},
    x402::{Need, Note, StreamError, Text},
};

/// How often a call checks its timeouts.
pub const TICK: Duration = Duration::from_millis(250);
/// The most that is kept of a declined stream until its report. It is some 100,000 events.
const MAX_AWAITING_REPORT: usize = 32 << 20;
const HUNG_UP: &str = "hung_up";

/// Starts a stream whose request went to the server at `began`, and returns the payer's body.
pub fn start(mut funds: CallFunds, upstream: Answer, began: Instant) -> Body {
    funds.tick();
    let gate = funds.gate.clone();
    gate.figures.streams.inc();
    let turn = gate.turns.join();
    let stream = Stream {
        meter: Meter::new(funds.call.clone()),
        inbox: gate.calls.open(STREAMS),
        funds,
        upstream,
        began,
        last_read: Instant::now(),
        out: Vec::new(),
        asked: Amount::ZERO,
        asked_at: Duration::ZERO,
        lag: Duration::ZERO,
        last_taken: Instant::now(),
        memory: None,
        is_declined: false,
        is_paused: false,
        stopped: None,
        waker: turn.waker().clone(),
    };
    let stream = Arc::new(Mutex::new(Some(stream)));
    tokio::spawn(keep_ticking(stream.clone()));
    StreamBody { turn, state: BodyState::Running(stream) }.boxed_unsync()
}

/// It is `None` once the stream has ended, or its payer has hung up.
type SharedStream = Arc<Mutex<Option<Stream>>>;

struct Stream {
    meter: Meter,
    funds: CallFunds,
    inbox: Inbox,
    upstream: Answer,
    began: Instant,
    last_read: Instant,
    /// What is released, and not yet handed to the payer's connection.
    out: Vec<u8>,
    /// The total that the funds will reach when the last request for money is paid.
    asked: Amount,
    /// When that request was made, as a time since `began`.
    asked_at: Duration,
    /// For how long the payer's slow reading has kept us from the server, less the time since.
    lag: Duration,
    /// When the payer's connection last took what was released.
    last_taken: Instant,
    /// Counts the events of a declined stream that are kept until its report.
    memory: Option<Reservation>,
    is_declined: bool,
    /// Whether the next event waits for money.
    is_paused: bool,
    /// Why nothing more is released, if the payer is the cause.
    stopped: Option<StreamError>,
    /// Wakes whoever drives the stream: the payer's connection, until the payer hangs up.
    waker: Waker,
}

impl Stream {
    /// Makes all the progress that is possible now, and has `context` woken when more is.
    fn advance(&mut self, context: &mut Context) {
        loop {
            let is_server_pending = self.read(context).is_pending();
            self.release();
            // Most tokens find the funds sufficient, and then nothing is expected from the payer.
            let expects_message = self.is_paused || self.funds.total() < self.asked;
            if expects_message
                && let Poll::Ready(Some(message)) = self.inbox.messages.poll_recv(context)
            {
                match message {
                    Message::Paying(payment, undecided) => {
                        self.funds.note_paying(&payment, undecided)
                    }
                    Message::Paid(payment, _) => self.funds.add(payment),
                    Message::TurnedAway(payment) => self.funds.note_turned_away(&payment),
                    Message::Declined => self.is_declined = true,
                }
            } else if is_server_pending || !self.wants_input() {
                return;
            }
        }
    }

    /// The server is not read while too many bytes wait for money, or for the payer to read them.
    fn wants_input(&self) -> bool {
        let is_waiting = self.meter.waiting_since().is_some();
        let held = if is_waiting { self.meter.held_bytes() } else { 0 };
        let most = if self.awaits_report() { MAX_AWAITING_REPORT } else { MAX_BUFFERED };
        let is_full = self.stopped.is_none() && self.out.len() + held >= most;
        self.meter.end().is_none() && !is_full
    }

    fn awaits_report(&self) -> bool {
        let has_more = !self.meter.has_running_counts() && self.meter.end().is_none();
        self.is_paused && self.is_declined && has_more
    }

    fn has_ended(&self) -> bool {
        self.meter.end().is_some() && self.meter.waiting_since().is_none()
    }

    /// Reads about one buffer's worth from the server.
    fn read(&mut self, context: &mut Context) -> Poll<()> {
        let mut size = 0;
        while size < http::BUFFER && self.wants_input() {
            let frame = ready!(Pin::new(&mut self.upstream).poll_frame(context));
            self.last_read = Instant::now();
            let now = self.last_read - self.began;
            match frame {
                Some(Ok(frame)) => {
                    let bytes = frame.into_data().unwrap_or_default();
                    size += bytes.len();
                    self.meter.receive(&bytes, now);
                }
                Some(Err(_)) => self.meter.fail("it broke off"),
                None => self.meter.receive_end(now),
            }
        }
        Poll::Ready(())
    }

    fn release(&mut self) {
        if self.meter.waiting_since().is_some() {
            let cover = self.meter.cover();
            if self.is_declined && self.meter.end().is_some() && cover < self.asked {
                // The payer declined more than the answer has turned out to cost.
                self.is_declined = false;
                self.asked = Amount::ZERO;
            }
            self.provide_for(cover);
            self.meter.release(self.funds.total(), &mut self.out);
        }
        let is_paused = self.meter.is_short_of(self.funds.total());
        if is_paused && !self.is_paused {
            self.funds.gate.figures.pauses.inc();
        }
        self.is_paused = is_paused;
        if is_paused && self.is_declined && !self.keep_until_report() {
            self.stop("payment_declined", "its next tokens were not paid for");
        }
    }

    /// Finds memory for the events of a declined stream. Returns whether they are still kept.
    fn keep_until_report(&mut self) -> bool {
        if !self.awaits_report() || !self.wants_input() {
            return false;
        }
        let reserve = || self.funds.gate.unpaid_answers.reserve(Some(self.funds.signer()));
        let memory = self.memory.get_or_insert_with(reserve);
        memory.resize(self.meter.held_bytes());
        true
    }

    /// Finds the money for `cover` and a little more: first from credit, and then from the payer.
    fn provide_for(&mut self, cover: Amount) {
        let call = &self.funds.call;
        let has_more = self.meter.end().is_none();
        let ceiling = if has_more { cover.max(call.quote.most.0) } else { cover };
        let with_tokens = |tokens| {
            cover
                .checked_add(call.model.price_of_output(tokens))
                .map_or(ceiling, |it| it.min(ceiling))
        };
        let ahead = self.funds.gate.config.ask_ahead_tokens;
        let wanted = with_tokens(ahead);
        let is_payment_open = self.funds.total() < self.asked;
        if self.funds.total() >= wanted || (is_payment_open && !self.is_declined) {
            return;
        }
        let target = with_tokens(ahead + STEP_TOKENS);
        let missing = self.funds.draw(target);
        if self.funds.total() < wanted && !self.is_declined {
            self.asked = target;
            self.asked_at = self.began.elapsed();
            self.funds.note_asked();
            Note::Need(Need { url: self.inbox.url.clone(), amount: Text(missing) })
                .write(&mut self.out);
        }
    }

    /// Releases nothing more. The stream goes on until the server's next report.
    fn stop(&mut self, code: &'static str, why: &str) {
        if self.stopped.is_some() {
            return;
        }
        let error = StreamError { code, message: format!("the stream stops here: {why}") };
        self.meter.abandon();
        self.memory = None;
        self.is_paused = false;
        // The bill may now be minutes away, and the wallet should not keep its reader waiting.
        if self.meter.end().is_none() && !self.meter.has_running_counts() {
            Note::Stopped(error.clone()).write(&mut self.out);
        }
        self.stopped = Some(error);
    }

    fn tick(&mut self) {
        self.funds.tick();
        let gate = &self.funds.gate;
        self.meter.check_silence(self.began.elapsed(), gate.config.payment_timeout());
        let payment_timeout = self.funds.payment_timeout();
        if self.is_paused {
            // A payment whose request was cut off ends up as credit.
            self.funds.draw(self.asked);
        }
        let waker = self.waker.clone();
        self.advance(&mut Context::from_waker(&waker));
        let is_unread = self.out.len() >= MAX_BUFFERED;
        self.lag = if is_unread { self.lag + TICK } else { self.lag.saturating_sub(TICK) };

        let seconds = payment_timeout.as_secs();
        if self.is_overdue(payment_timeout) {
            self.stop("payment_timeout", &format!("no payment came within {seconds} s"));
        } else if is_unread && self.last_taken.elapsed() >= payment_timeout {
            self.stop("payment_timeout", &format!("it was not read for {seconds} s"));
        } else if self.is_server_far_ahead() {
            self.stop("payment_timeout", "it was read too slowly");
        } else if self.memory.as_ref().is_some_and(Reservation::is_evicted) {
            self.stop("payment_declined", "there was no memory to keep its next tokens");
        } else if self.wants_input()
            && self.last_read.elapsed() >= self.funds.gate.upstream.patience
        {
            self.meter.fail("it fell silent");
        }
        let step = self.funds.call.model.price_of_output(STEP_TOKENS);
        self.funds.checkpoint(self.meter.released_share(), step);

        if self.stopped.is_some() || self.has_ended() || !self.out.is_empty() {
            waker.wake();
        }
    }

    /// The payer has `time_to_pay` from when it was asked, which is short at a busy gateway. And no
    /// server works on for longer than the usual timeout after an event that is not paid for.
    fn is_overdue(&self, time_to_pay: Duration) -> bool {
        let Some(since) = self.meter.waiting_since() else { return false };
        if !self.is_paused || self.awaits_report() {
            return false;
        }
        let waited = |since| self.funds.time_since(self.began + since);
        let usual = self.funds.gate.config.payment_timeout();
        let is_working = self.meter.end().is_none();
        waited(since.max(self.asked_at)) >= time_to_pay || (is_working && waited(since) >= usual)
    }

    /// A server works on while it is not read. One with running counts has been paid nothing for that.
    fn is_server_far_ahead(&self) -> bool {
        let is_working = self.meter.has_running_counts() && self.meter.end().is_none();
        is_working && self.lag >= self.funds.gate.config.payment_timeout()
    }

    /// Bills the call. Gives the stream's last bytes, and whether the answer is whole.
    fn close(self) -> impl Future<Output = (Vec<u8>, bool)> + Send {
        let Self { meter, mut funds, inbox, upstream, stopped, mut out, .. } = self;
        // Payments that are still in the inbox become credit, on which the bill can draw.
        drop(inbox);
        let is_free = stopped.is_some() && funds.was_unable_to_pay() && !meter.has_released_text();
        if funds.was_unable_to_pay() && stopped.as_ref().is_some_and(|it| it.code != HUNG_UP) {
            funds.charge_at_most(meter.released_share());
        }
        if let (None, Some(End::Failed(why))) = (&stopped, meter.end()) {
            tracing::warn!(model = funds.call.model.name, "the model server failed: {why}");
        }
        let ending = match (stopped, meter.end()) {
            (Some(error), _) => Err(error),
            (None, Some(End::Done(last))) => Ok(last.clone()),
            (None, Some(End::Failed(why))) => Err(StreamError {
                code: "upstream_failed",
                message: format!("the model server failed: {why}"),
            }),
            (None, None) => unreachable!("only a stream that has ended is closed"),
        };
        if meter.beat_speed() {
            let model = &funds.call.model.name;
            tracing::warn!(
                model,
                "an answer was faster than `tokens_per_s`, so some of it may have been released unpaid"
            );
        }
        let figures = &funds.gate.figures;
        figures.streams.dec();
        figures.ends.count(ending.as_ref().map_or_else(|error| error.code, |_| "done"));
        // Closing the connection stops the server. After a whole answer it is kept a moment longer, so
        // that the response can end and the connection be reused.
        let upstream = ending.is_ok().then_some(upstream);
        let work = meter.outcome();
        let bill = if is_free {
            funds.close_free(work).left_future()
        } else {
            funds.close(work).right_future()
        };
        async move {
            Note::Bill(bill.await).write(&mut out);
            drop(upstream);
            match &ending {
                Ok(last) => out.extend_from_slice(last),
                Err(error) => error.write(&mut out),
            }
            (out, ending.is_ok())
        }
    }

    fn hang_up(mut self) {
        // A gateway that is stopping cuts its streams off, and cannot wait for their reports. That is
        // not the payer's doing, so the meter must not charge as if the payer had stopped the call.
        let is_cut_off = self.funds.gate.till.is_closed();
        if !is_cut_off {
            self.stop(HUNG_UP, "the payer hung up");
        }
        self.waker = Waker::noop().clone();
        self.funds.checkpoint(self.meter.released_share(), Amount::ZERO);
        if !is_cut_off && let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn(self.read_to_report());
        }
    }

    async fn read_to_report(mut self) {
        while !self.has_ended() {
            let ended = poll_fn(|context| {
                self.advance(context);
                if self.has_ended() { Poll::Ready(()) } else { Poll::Pending }
            });
            if timeout(TICK, ended).await.is_err() {
                self.tick();
            }
        }
        self.close().await;
    }
}

async fn keep_ticking(stream: SharedStream) {
    loop {
        sleep(TICK).await;
        match &mut *stream.lock() {
            Some(stream) => stream.tick(),
            None => return,
        }
    }
}

/// The body of the payer's response.
struct StreamBody {
    turn: Turn,
    state: BodyState,
}

enum BodyState {
    Running(SharedStream),
    /// The bill is being saved.
    Closing(BoxFuture<'static, (Vec<u8>, bool)>),
    /// The error event was handed over. The connection drops unwritten bytes when a body fails, so
    /// it gets one turn to write them first.
    Flushing,
    /// The connection is cut without its final chunk, since most clients ignore an error event alone.
    Cut,
    Done,
}

impl BodyState {
    fn poll(
        &mut self,
        context: &mut Context,
        turn: &Turn,
    ) -> Poll<Option<Result<Vec<u8>, BodyError>>> {
        match self {
            Self::Running(shared) => {
                let mut slot = shared.lock();
                let stream = slot.as_mut().expect("only this body takes the stream");
                stream.advance(context);
                if !stream.out.is_empty() {
                    if stream.meter.has_released_text() {
                        turn.be_patient();
                    }
                    stream.last_taken = Instant::now();
                    if stream.wants_input() {
                        turn.await_news();
                    }
                    return Poll::Ready(Some(Ok(std::mem::take(&mut stream.out))));
                }
                if !stream.has_ended() {
                    return Poll::Pending;
                }
                let closing = slot.take().expect("it was there just now").close().boxed();
                drop(slot);
                *self = Self::Closing(closing);
                self.poll(context, turn)
            }
            Self::Closing(closing) => {
                let (bytes, is_whole) = ready!(closing.poll_unpin(context));
                *self = if is_whole { Self::Done } else { Self::Flushing };
                Poll::Ready(Some(Ok(bytes)))
            }
            Self::Flushing => {
                *self = Self::Cut;
                context.waker().wake_by_ref();
                Poll::Pending
            }
            Self::Cut => Poll::Ready(Some(Err("the stream ended early".into()))),
            Self::Done => Poll::Ready(None),
        }
    }
}

impl hyper::body::Body for StreamBody {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyError>>> {
        let Self { turn, state } = self.get_mut();
        turn.poll(context, |context| state.poll(context, turn))
            .map_ok(|bytes| Frame::data(bytes.into()))
    }
}

impl Drop for StreamBody {
    fn drop(&mut self) {
        if let BodyState::Running(shared) = &self.state
            && let Some(stream) = shared.lock().take()
        {
            stream.hang_up();
        }
    }
}
