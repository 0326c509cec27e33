//! Reads a model server's stream, asks the payer for money, and releases what is covered.
//!
//! The server is read ahead of the money. So one request for money covers all the work done so far,
//! and no payer can keep a server working unpaid for longer than the payment timeout.
//!
//! Without running counts a cover can be far above the true price, and the server finishes its answer
//! whatever the payer does. So if the payer declines, the events are kept until the report, and it
//! is then asked once more, for no more than the true price.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use hyper::body::Body as _;
use meterline_orders::{CallId, Progress};
use meterline_payments::RunningCall;
use meterline_protocol::{Amount, PublicKey};
use tokio::{sync::Notify, time::Instant};

use super::{
    KEEP_ALIVE, KEEP_ALIVE_INTERVAL,
    padding::{PAD_AFTER, PADDING},
};
use crate::{
    billing::{Call, MAX_BUFFERED, Meter, STEP_TOKENS},
    gate::{Gate, TICK, charge::FundedCall, lines::Answer, memory::Reservation},
    http,
    x402::{Need, Note, StreamError, Text},
};

/// The most that is kept of a declined stream until its report. It is some 100,000 events.
const MAX_AWAITING_REPORT: usize = 32 << 20;

/// Why a stream's next event was not released.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Withheld {
    /// Its payer could have paid for it, and did not.
    Unpaid,
    /// The provider's store could save no checkpoint, or take no payment.
    InOutage,
}

/// A checkpoint that the store has, and the gateway's count of pauses when it was sent.
#[derive(Clone, Copy)]
pub struct Saved {
    pub checkpoint: Amount,
    pub pauses: u64,
}

pub struct Flow {
    pub gate: Arc<Gate>,
    pub call: Call,
    pub meter: Meter,
    pub upstream: Answer,
    /// What is released, and not yet handed to the payer's connection.
    pub out: Vec<u8>,
    /// Why nothing more is released, if the server is not the cause.
    pub stopped: Option<StreamError>,
    /// Why its next event was waiting when it was stopped.
    pub withheld: Option<Withheld>,
    /// What the call is charged if this instance dies.
    pub checkpoint: Amount,
    /// The gateway's count of pauses when a shared store last showed that the call runs.
    pauses: Option<u64>,
    /// Whether the next checkpoint has failed or is late. Nothing is released meanwhile.
    pub is_store_away: bool,
    /// Whether a tick has found input that the payer's connection had left unread. The stream's task then
    /// reads on, since a slow reader shows only by a full buffer, which one read in each tick may never fill.
    pub is_payer_behind: bool,
    /// It is told of each request for money, and when a checkpoint is due.
    pub needs_store: Arc<Notify>,
    /// Whether it has been told of the checkpoint that is due. The task that hears of it may also be
    /// the one that reads, and would otherwise wake itself until the store has answered.
    has_asked_for_checkpoint: bool,
    id: CallId,
    signer: PublicKey,
    path: String,
    progress: Progress,
    began: Instant,
    last_read: Instant,
    /// The limit that the last request for money named.
    asked: Amount,
    /// When that request was made, as a time since `began`.
    asked_at: Duration,
    /// Whether padding has followed it.
    is_padded: bool,
    /// For how long the payer's slow reading has kept us from the server, less the time since.
    lag: Duration,
    /// Whether the payer has let the buffer fill since the last tick.
    was_full: bool,
    /// When the payer's connection last took what was released.
    last_taken: Instant,
    /// Counts the events of a declined stream that are kept until its report.
    memory: Option<Reservation>,
    is_declined: bool,
    /// Whether the next event waits for money.
    is_paused: bool,
    /// Whether the store has been away since the payer was asked for money that has not come.
    could_not_pay: bool,
    last_tick: Instant,
    /// The time in which this process was paused or its store was stalled, and when the last of it ended.
    lost_time: (Duration, Instant),
    /// Wakes whoever drives the stream: the payer's connection, until the payer hangs up.
    waker: Waker,
}

impl Flow {
    pub fn new(
        gate: Arc<Gate>,
        call: Call,
        funds: &FundedCall,
        upstream: Answer,
        began: Instant,
        waker: Waker,
    ) -> Self {
        let now = Instant::now();
        Self {
            gate,
            meter: Meter::new(call.clone()),
            call,
            upstream,
            out: Vec::new(),
            stopped: None,
            withheld: None,
            is_store_away: false,
            is_payer_behind: false,
            checkpoint: Amount::ZERO,
            pauses: funds.running.has_shared_store().then_some(funds.pauses),
            needs_store: Arc::default(),
            has_asked_for_checkpoint: false,
            id: funds.running.id(),
            signer: funds.running.signer(),
            path: funds.path.clone(),
            progress: funds.running.progress(),
            began,
            last_read: now,
            asked: Amount::ZERO,
            asked_at: Duration::ZERO,
            is_padded: false,
            lag: Duration::ZERO,
            was_full: false,
            last_taken: now,
            memory: None,
            is_declined: false,
            is_paused: false,
            could_not_pay: false,
            last_tick: now,
            lost_time: (Duration::ZERO, now),
            waker,
        }
    }

    /// Makes all the progress that is possible now, and has `context` woken when the server has more.
    pub fn advance(&mut self, context: &mut Context) {
        loop {
            let is_server_pending = self.read(context).is_pending();
            self.release();
            if is_server_pending || !self.wants_input() {
                return;
            }
        }
    }

    /// Leaves the server unheard for a beat, once the payer has its first token.
    pub fn rest(&self) {
        if self.meter.has_released_text() {
            self.gate.beat.own().rest(self.upstream.mute());
        }
    }

    /// Hands over what has been released.
    pub fn take_output(&mut self) -> Vec<u8> {
        self.was_full |= self.is_payer_behind && self.out.len() >= MAX_BUFFERED;
        (self.last_taken, self.is_payer_behind) = (Instant::now(), false);
        std::mem::take(&mut self.out)
    }

    /// Whether the payer has been asked for money that has not come.
    pub fn expects_order(&self) -> bool {
        self.progress.funded < self.asked && self.stopped.is_none()
    }

    /// Takes in what the payer's orders, at any instance, have done to the call.
    pub fn note_orders(&mut self, call: &RunningCall) {
        let before = std::mem::replace(&mut self.progress, call.progress());
        self.is_declined |= self.progress.declined > before.declined;
        self.could_not_pay &= self.progress.funded < self.asked;
        if call.is_closed() {
            self.is_store_away |= self.stopped.is_none();
            self.stop("meterline_closed", "the gateway lost touch with its store");
        } else if self.progress.is_abandoned {
            self.stop("hung_up", "the payer gave it up");
        }
        if self.progress != before {
            self.waker.wake_by_ref();
        }
    }

    pub fn note_saved(&mut self, Saved { checkpoint, pauses }: Saved) {
        self.pauses = self.pauses.and(Some(pauses));
        (self.checkpoint, self.is_store_away) = (checkpoint, false);
        self.has_asked_for_checkpoint = false;
        if self.meter.waiting_since().is_some() {
            self.waker.wake_by_ref();
        }
    }

    pub fn hang_up(&mut self) {
        self.stop("hung_up", "the payer hung up");
        self.waker = Waker::noop().clone();
    }

    /// The server is not read while too many bytes wait for money, or for the payer to read them.
    pub fn wants_input(&self) -> bool {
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

    pub fn has_ended(&self) -> bool {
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
        // Another instance may have closed the call, which the next checkpoint will show.
        self.is_store_away |= self.pauses.is_some_and(|it| it != self.gate.pauses.count());
        let funds = if self.is_store_away { Amount::ZERO } else { self.progress.funded };
        if self.meter.waiting_since().is_some() {
            let cover = self.meter.cover();
            if self.is_declined && self.meter.end().is_some() && cover < self.asked {
                // The payer declined more than the answer has turned out to cost.
                self.is_declined = false;
                self.asked = Amount::ZERO;
            }
            self.ask_for(cover);
            self.meter.release(funds, self.checkpoint, &mut self.out);
            let is_due = self.meter.wants_checkpoint(self.checkpoint) && !self.is_store_away;
            if is_due && !std::mem::replace(&mut self.has_asked_for_checkpoint, true) {
                self.needs_store.notify_one();
            }
        }
        let lacks_money = self.meter.is_short_of(self.progress.funded);
        if lacks_money && !self.is_paused {
            self.gate.metrics.pauses.inc();
        }
        self.is_paused = lacks_money;
        if lacks_money && self.is_declined && !self.keep_until_report() {
            self.stop("payment_declined", "its next tokens were not paid for");
        }
    }

    /// Finds memory for the events of a declined stream. Returns whether they are still kept.
    fn keep_until_report(&mut self) -> bool {
        if !self.awaits_report() || !self.wants_input() {
            return false;
        }
        let reserve = || self.gate.unpaid_answers.reserve(Some(self.signer));
        let memory = self.memory.get_or_insert_with(reserve);
        memory.resize(self.meter.held_bytes());
        true
    }

    /// Asks the payer for a limit of `cover` and a little more, if the funds are about to run out.
    fn ask_for(&mut self, cover: Amount) {
        let (call, funded) = (&self.call, self.progress.funded);
        let has_more = self.meter.end().is_none();
        let ceiling = if has_more { cover.max(call.quote.most.0) } else { cover };
        let with_tokens = |tokens| {
            cover
                .checked_add(call.model.price_of_output(tokens))
                .map_or(ceiling, |it| it.min(ceiling))
        };
        let ahead = self.gate.config.ask_ahead_tokens;
        if funded >= with_tokens(ahead) || funded < self.asked || self.is_declined {
            return;
        }
        self.asked = with_tokens(ahead + STEP_TOKENS);
        (self.asked_at, self.is_padded) = (self.began.elapsed(), false);
        let need = Need::new(&self.path, self.id, funded, self.asked);
        let least = (cover < self.asked).then_some(Text(cover));
        Note::Need(Need { least, ..need }).write(&mut self.out);
        self.needs_store.notify_one();
    }

    /// Releases nothing more. The stream goes on until the server's next report.
    fn stop(&mut self, code: &'static str, why: &str) {
        if self.stopped.is_some() {
            return;
        }
        let error = StreamError { code, message: format!("the stream stops here: {why}") };
        self.meter.abandon();
        self.memory = None;
        self.withheld = match std::mem::take(&mut self.is_paused) {
            _ if self.is_in_outage() => Some(Withheld::InOutage),
            true if self.could_not_pay => Some(Withheld::InOutage),
            true => Some(Withheld::Unpaid),
            false => None,
        };
        // The bill may now be minutes away, and the wallet should not keep its reader waiting.
        if self.meter.end().is_none() && !self.meter.has_running_counts() {
            Note::Stopped(error.clone()).write(&mut self.out);
        }
        self.stopped = Some(error);
    }

    /// Whether the stream waits for a checkpoint or a payment that the store cannot take.
    fn is_in_outage(&self) -> bool {
        self.is_store_away
            || (self.expects_order()
                && self.gate.instance.processor.health().store_trouble.is_some())
    }

    /// Enforces the timeouts, and reads the server while the payer does not read. Call it every [`TICK`].
    pub fn tick(&mut self) {
        let (gate, now) = (&self.gate, Instant::now());
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        let is_in_outage = self.is_in_outage();
        self.could_not_pay |= is_in_outage && self.expects_order();
        if is_in_outage || gap > 2 * TICK || gate.instance.sync_delay() > TICK {
            self.lost_time = (self.lost_time.0 + gap, now);
        }
        self.meter.check_silence(self.began.elapsed(), gate.config.payment_timeout());
        let payment_timeout = gate.open_calls.payment_timeout(gate.config.payment_timeout());
        let waker = self.waker.clone();
        self.advance(&mut Context::from_waker(&waker));
        self.is_payer_behind |= self.last_read >= now;
        let is_unread = self.out.len() >= MAX_BUFFERED;
        let lags = std::mem::take(&mut self.was_full) || is_unread;
        self.lag = if lags { self.lag + TICK } else { self.lag.saturating_sub(TICK) };

        let seconds = payment_timeout.as_secs();
        if self.is_overdue(payment_timeout) {
            self.stop("payment_timeout", &format!("no payment came within {seconds} s"));
        } else if is_unread && self.last_taken.elapsed() >= payment_timeout {
            self.stop("payment_timeout", &format!("it was not read for {seconds} s"));
        } else if self.is_server_far_ahead() {
            self.stop("payment_timeout", "it was read too slowly");
        } else if self.memory.as_ref().is_some_and(Reservation::is_evicted) {
            self.stop("payment_declined", "there was no memory to keep its next tokens");
        } else if self.wants_input() && self.last_read.elapsed() >= self.gate.upstream.patience {
            self.meter.fail("it fell silent");
        }
        let is_unanswered = self.is_paused && self.expects_order() && !self.is_declined;
        if is_unanswered && self.began.elapsed() >= self.asked_at + PAD_AFTER && !self.is_padded {
            self.out.extend_from_slice(&PADDING);
            self.is_padded = true;
        }
        if self.out.is_empty() && self.last_taken.elapsed() >= KEEP_ALIVE_INTERVAL {
            self.out.extend_from_slice(KEEP_ALIVE);
        }
        self.wake_if_due();
    }

    /// Wakes the payer's connection, if there is anything for it to do.
    pub fn wake_if_due(&self) {
        if self.stopped.is_some() || self.has_ended() || !self.out.is_empty() {
            self.waker.wake_by_ref();
        }
    }

    /// The payer has `time_to_pay` from when it was asked, which is short at a busy gateway. And no
    /// server works on for longer than the usual timeout after an event that is not paid for.
    fn is_overdue(&self, time_to_pay: Duration) -> bool {
        let Some(since) = self.meter.waiting_since() else { return false };
        if !self.is_paused || self.awaits_report() {
            return false;
        }
        let waited = |since| {
            let (start, (lost, lost_until)) = (self.began + since, self.lost_time);
            let lost = lost.min(lost_until.saturating_duration_since(start));
            Instant::elapsed(&start).saturating_sub(lost)
        };
        let usual = self.gate.config.payment_timeout();
        let is_working = self.meter.end().is_none();
        waited(since.max(self.asked_at)) >= time_to_pay || (is_working && waited(since) >= usual)
    }

    /// A server works on while it is not read. One with running counts has been paid nothing for that.
    fn is_server_far_ahead(&self) -> bool {
        let is_working = self.meter.has_running_counts() && self.meter.end().is_none();
        is_working && self.lag >= self.gate.config.payment_timeout()
    }
}
