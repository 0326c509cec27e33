//! Holds a stream's events back until the call's funds cover them.
//!
//! Each event gets a *cover*: the most that the call can have cost when the event was made.
//!
//! - With running counts, it is the price of the count. An event with no count waits for the next one.
//! - Without them, it is the bound on input plus what the server can write in the time so far. Time
//!   is the one measure that a payer cannot shrink.
//! - A report lowers the cover of all events before it to the true price. The last one lowers each
//!   further, by a token for every later event that has text.
//!
//! Every time in this module is the time since the call began.

mod outcome;

use std::{collections::VecDeque, time::Duration};

use bytes::{Buf, Bytes, BytesMut};
use meterline_protocol::Amount;

use super::{
    BEYOND_BOUND, Call, Format, NOTE_PREFIX, STEP_TOKENS, Usage,
    counts::Counts,
    events::{self, Splitter},
    json::TextSize,
    quote::percent,
    report::{Event, EventKind, member_span},
    server::RunningCounts,
    skim::Skimmer,
};

/// If this many events in a row lack the running count that was asked for, the server is taken to
/// have none, and the stream is covered by time instead.
const MAX_EVENTS_WITHOUT_COUNT: usize = 64;

/// A longer word is taken to have several tokens.
const MAX_TOKEN_BYTES: u64 = 24;

/// Events are released only while fewer bytes than this wait for the payer to read them.
pub const MAX_BUFFERED: usize = 1 << 20;

/// A checkpoint is due this many tokens before the stream would have to wait for it.
const CHECKPOINT_AHEAD_TOKENS: u64 = 20;

/// How the server's stream ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum End {
    /// With its usage, and with this last event, which the reader gets after the bill.
    Done(Bytes),
    Failed(&'static str),
}

pub struct Meter {
    call: Call,
    splitter: Splitter,
    /// It reads the rest of a stream that has had an event which was too long.
    skimmer: Option<Skimmer>,
    /// The events that are not released yet, oldest first, and their bytes end to end.
    held: VecDeque<Held>,
    held_bytes: BytesMut,
    /// How many of the newest held events wait for a running count.
    awaiting_count: usize,
    is_counted: bool,
    counts: Counts,
    /// The input, if `message_start` gave its true count.
    known_input: Option<Usage>,
    report: Option<Report>,
    received_text: u64,
    events_with_text: u64,
    /// The fewest tokens that all this text can have taken: one for each word, and for each event.
    least_output: u64,
    finished_answers: u64,
    /// When the first event came. Until then the server is loading, queueing or reading the prompt.
    started: Option<Duration>,
    /// Whether the call has just been asked to pay for a silence, and has released no text.
    may_leave_free: bool,
    /// The last event that was released.
    released: Held,
    /// Whether that was after the server's last report, which has lowered its cover.
    has_released_after_report: bool,
    /// Whether the payer stopped paying or hung up. No event is held after that.
    is_abandoned: bool,
    /// For how long the server was seen to write what was never released, and when it was last read.
    /// The time in which a slow reader kept it waiting is left out.
    unsent_time: (Duration, Option<Duration>),
    /// The most tokens in all of the text, if an event of one short word is one token.
    most_output: u64,
    /// Whether the server has counted more input than can be charged.
    is_beyond_bound: bool,
    end: Option<End>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    length: usize,
    cover: Amount,
    /// Whether it only asks for money for a silence. Its cover is then no output's worth.
    is_silence: bool,
    arrived: Duration,
    /// The bytes of text in the stream, up to and including this event.
    text: u64,
    least_output: u64,
    most_output: u64,
}

#[derive(Clone, Copy)]
struct Report {
    usage: Usage,
    arrived: Duration,
    /// The bytes of text that the report accounts for.
    text: u64,
    least_output: u64,
}

impl Meter {
    pub fn new(call: Call) -> Self {
        Self {
            is_counted: call.running_counts.is_some(),
            call,
            splitter: Splitter::default(),
            skimmer: None,
            held: VecDeque::new(),
            held_bytes: BytesMut::new(),
            awaiting_count: 0,
            counts: Counts::default(),
            known_input: None,
            report: None,
            received_text: 0,
            events_with_text: 0,
            least_output: 0,
            finished_answers: 0,
            started: None,
            may_leave_free: false,
            released: Held::default(),
            has_released_after_report: false,
            is_abandoned: false,
            unsent_time: Default::default(),
            most_output: 0,
            is_beyond_bound: false,
            end: None,
        }
    }

    /// Takes in bytes of the server's stream.
    pub fn receive(&mut self, bytes: &[u8], now: Duration) {
        if self.is_abandoned {
            let (time, last_read) = &mut self.unsent_time;
            *time += now.saturating_sub(last_read.replace(now).unwrap_or(now));
        }
        if self.skimmer.is_some() || self.splitter.push(bytes).is_err() {
            return self.skim(bytes, now);
        }
        // The events borrow from the splitter, so it is set aside while the rest of the meter changes.
        let mut splitter = std::mem::take(&mut self.splitter);
        while self.end.is_none()
            && let Some(event) = splitter.next()
        {
            self.receive_event(event, now);
        }
        self.splitter = splitter;
    }

    /// Notes that the server ended its response in good order. Some servers leave out the last event,
    /// which is made up here if every answer has finished and is accounted for.
    pub fn receive_end(&mut self, now: Duration) {
        self.splitter.end();
        self.receive(&[], now);
        let last = match self.call.format {
            _ if self.end.is_some() || self.finished_answers < self.call.answers => {
                return self.fail("its stream lacks its last event");
            }
            Format::Messages => "event: message_stop\ndata: {\"type\":\"message_stop\"}\n\n",
            _ => "data: [DONE]\n\n",
        };
        self.finish(last.as_bytes());
    }

    /// Ends the stream, unless it has ended. Events that no count will now cover are dropped.
    pub fn fail(&mut self, why: &'static str) {
        self.end.get_or_insert(End::Failed(why));
        self.held.truncate(self.held.len() - self.awaiting_count);
        self.awaiting_count = 0;
    }

    /// Notes that nothing more will be released. The meter still reads the server's reports.
    pub fn abandon(&mut self) {
        self.is_abandoned = true;
        let newest = self.held.back().map_or(Duration::ZERO, |event| event.arrived);
        self.unsent_time.0 += newest.saturating_sub(self.released.arrived);
        self.held = VecDeque::new();
        self.held_bytes = BytesMut::new();
        self.awaiting_count = 0;
        if self.may_leave_free {
            self.fail("it was stopped in a silence");
        }
    }

    /// Appends to `out` the events that `funds` cover, until it has [`MAX_BUFFERED`] bytes, or the
    /// text is [`STEP_TOKENS`] ahead of its `saved` checkpoint. That bounds what a crash can lose.
    pub fn release(&mut self, funds: Amount, saved: Amount, out: &mut Vec<u8>) {
        let mut length = 0;
        while out.len() + length < MAX_BUFFERED
            && let Some(&event) = self.next_covered().filter(|event| event.cover <= funds)
            && (event.text == self.released.text || !self.is_ahead_of(saved, STEP_TOKENS))
        {
            self.held.pop_front();
            let cover = if event.is_silence { self.released.cover } else { event.cover };
            self.released = Held { cover, ..event };
            self.has_released_after_report = matches!(self.end, Some(End::Done(_)));
            self.may_leave_free = false;
            length += event.length;
        }
        out.extend_from_slice(&self.held_bytes[..length]);
        self.held_bytes.advance(length);
    }

    pub fn wants_checkpoint(&self, saved: Amount) -> bool {
        self.is_ahead_of(saved, STEP_TOKENS - CHECKPOINT_AHEAD_TOKENS)
    }

    fn is_ahead_of(&self, saved: Amount, tokens: u64) -> bool {
        let unsaved = self.released_share().saturating_sub(saved);
        unsaved >= self.call.model.price_of_output(tokens).max(Amount(1))
    }

    /// The funds that would release every event whose cover is known.
    pub fn cover(&self) -> Amount {
        let with_cover = self.held.iter().take(self.held.len() - self.awaiting_count);
        with_cover.map(|event| event.cover).max().unwrap_or_default()
    }

    /// Whether the next event needs more than `funds`.
    pub fn is_short_of(&self, funds: Amount) -> bool {
        self.next_covered().is_some_and(|event| event.cover > funds)
    }

    /// When the oldest event arrived that waits for money, or for the payer to read.
    pub fn waiting_since(&self) -> Option<Duration> {
        self.next_covered().map(|event| event.arrived)
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.len()
    }

    pub fn has_running_counts(&self) -> bool {
        self.is_counted
    }

    pub fn has_released_text(&self) -> bool {
        self.released.text > 0
    }

    /// Whether the server wrote faster than the model's `tokens_per_s`, on which the covers relied.
    pub fn beat_speed(&self) -> bool {
        let is_faster =
            |report: Report| report.usage.output > self.worst_usage(report.arrived).output;
        !self.is_counted && self.report.is_some_and(is_faster)
    }

    pub fn is_beyond_bound(&self) -> bool {
        self.is_beyond_bound
    }

    pub fn end(&self) -> Option<&End> {
        self.end.as_ref()
    }

    /// Handles a server with running counts that has started, and has sent none for a long time.
    ///
    /// Such a call prepays only for its input, since the server can be stopped at any event. But a
    /// payer can ask for tokens that make no events. So after half of `timeout` the call owes the usual
    /// share of what it can have cost, and an abandoned call ends after all of it. A payer that has had
    /// no text may decline that share, and then pays nothing: the server is stopped at once.
    pub fn check_silence(&mut self, now: Duration, timeout: Duration) {
        let since = self.report.map(|report| report.arrived).or(self.started);
        let Some(since) = since.or(self.is_abandoned.then_some(Duration::ZERO)) else { return };
        if !self.is_counted || self.end.is_some() || now < since + timeout / 2 {
            return;
        }
        let is_early = now < since + timeout;
        self.may_leave_free &= is_early;
        if !self.is_abandoned && self.next_covered().is_none() {
            let worst = self.call.price(self.worst_usage(now));
            let cover = percent(worst, self.call.model.prepay_percent);
            let output = self.report.map_or(0, |report| report.usage.output);
            self.may_leave_free = is_early && output <= STEP_TOKENS && !self.has_released_text();
            let arrived = since.max(now - timeout / 2);
            let silence = Held { length: 0, cover, is_silence: true, arrived, ..self.released };
            self.held.push_front(silence);
        } else if self.is_abandoned && !is_early {
            self.fail("it was stopped before its next report");
        }
    }

    /// The dearest usage that the call can have at `now`, going by time alone.
    fn worst_usage(&self, now: Duration) -> Usage {
        let Call { model, quote, answers, .. } = &self.call;
        let output = model.tokens_per_s.map_or(u64::MAX, |speed| {
            let each = (u128::from(speed.get()) * now.as_micros()).div_ceil(1_000_000);
            u64::try_from(each).unwrap_or(u64::MAX).saturating_mul(*answers)
        });
        let output = output.min(quote.output_bound);
        let Some(known) = self.known_input else {
            return model.dearest_usage(quote.input_bound, output);
        };
        let mut usage = model.dearest_usage(known.input.saturating_add(known.written), output);
        usage.cached = usage.cached.saturating_add(known.cached);
        usage
    }

    fn next_covered(&self) -> Option<&Held> {
        self.held.front().filter(|_| self.held.len() > self.awaiting_count)
    }

    /// Nothing can be released after an event that is too long. But a payer that has had text must
    /// not be able to lose the report that way, so the stream is read on until that comes.
    fn skim(&mut self, bytes: &[u8], now: Duration) {
        const WHY: &str = "it sent an event of more than 4 MiB";
        if self.is_counted || self.received_text == 0 {
            return self.fail(WHY);
        }
        let skimmer = self.skimmer.get_or_insert_default();
        skimmer.push(&self.splitter.take_unfinished());
        skimmer.push(bytes);
        let format = self.call.format;
        let parse = |usage: Vec<u8>| Counts::parse(format, str::from_utf8(&usage).ok()?);
        let Some(counts) = skimmer.usage.take().and_then(parse) else { return };
        self.counts.update(counts, format);
        if let Some(usage) = self.counts.usage(format) {
            self.note_report(usage, now);
            let price = self.call.price(usage);
            self.cover_held_events(price);
            self.hold(&[], Some(price), now);
            self.fail(WHY);
        }
    }

    fn receive_event(&mut self, bytes: &[u8], now: Duration) {
        let data = events::data(bytes);
        if data.is_empty() {
            // A keep-alive is free. Only the gateway may write notes.
            if !bytes.starts_with(NOTE_PREFIX.as_bytes()) && self.held.is_empty() {
                self.hold(&[bytes], Some(self.released.cover), self.released.arrived);
            }
            return;
        }
        self.started.get_or_insert(now);
        if *data == *b"[DONE]" {
            return self.finish(bytes);
        }
        let Some(event) = Event::parse(&data) else {
            // What cannot be read may well be output, so it is not free.
            self.received_text += data.len() as u64;
            self.least_output += 1;
            self.most_output += data.len() as u64;
            return self.hold(&[bytes], self.cover_by_time(now), now);
        };
        let TextSize { bytes: text, words } = event.text();
        let text = text.max((self.received_text == 0 && event.has_whole_output()).into());
        self.least_output += words.max((text > 0).into());
        self.received_text += text;
        self.most_output += if words <= 1 && text <= MAX_TOKEN_BYTES { text.min(1) } else { text };
        self.events_with_text += u64::from(text > 0);
        self.finished_answers += event.finished_answers();
        let cover = match self.read_report(&event, now) {
            Some(price) if self.is_counted || text == 0 => {
                self.cover_held_events(price);
                Some(price)
            }
            Some(price) => self.cover_by_time(now).max(Some(price)),
            None => self.cover_by_time(now),
        };
        if self.is_beyond_bound && !self.has_released_text() && !self.is_abandoned {
            return self.refuse_to_sell();
        }
        match event.kind() {
            EventKind::Error => self.fail("it sent an error"),
            EventKind::Last => self.finish(bytes),
            EventKind::OnlyUsage if !self.call.wants_usage => self.hold(&[], cover, now),
            _ => self.hold_without_counts(bytes, &data, &event, cover, now),
        }
        if self.is_counted && self.is_abandoned && cover.is_some() {
            self.fail("it was stopped");
        }
    }

    /// Ends the stream as one of which no work is known, so that it costs nothing.
    fn refuse_to_sell(&mut self) {
        (self.report, self.known_input, self.awaiting_count) = (None, None, 0);
        self.held.clear();
        self.held_bytes.clear();
        self.fail(BEYOND_BOUND);
    }

    /// Notes the counts in an event. Returns the price so far, if they make a full report.
    fn read_report(&mut self, event: &Event, now: Duration) -> Option<Amount> {
        let Call { format, running_counts, answers, .. } = self.call;
        let counts = match event.usage_counts(format, answers) {
            Some(counts) => counts,
            None if running_counts == Some(RunningCounts::Timings) => event.timings_counts()?,
            None => return None,
        };
        self.counts.update(counts, format);
        let usage = self.counts.usage(format)?;
        if event.kind() == EventKind::Start {
            if self.call.counts_input_at_start && usage.all_input() > 0 {
                self.known_input = Some(Usage { output: 0, ..usage });
                self.is_beyond_bound |= self.call.is_beyond_bound(usage);
            }
            return None;
        }
        // Some servers put zeros into every event, and those account for no text.
        if usage == Usage::default() {
            return None;
        }
        self.note_report(usage, now);
        self.may_leave_free = false;
        Some(self.call.price(usage))
    }

    fn note_report(&mut self, usage: Usage, arrived: Duration) {
        let (text, least_output) = (self.received_text, self.least_output);
        self.report = Some(Report { usage, arrived, text, least_output });
        self.is_beyond_bound |= self.call.is_beyond_bound(usage);
    }

    /// The cover of an event with no count. It is `None` if the event must wait for the next count.
    fn cover_by_time(&self, now: Duration) -> Option<Amount> {
        (!self.is_counted).then(|| {
            // The text shows a server that is faster than its `tokens_per_s`.
            let usage = self.worst_usage(now);
            self.call.price(Usage { output: usage.output.max(self.least_output), ..usage })
        })
    }

    /// Notes that no event so far can have cost more than `price`.
    fn cover_held_events(&mut self, price: Amount) {
        // A running count lowers no cover unless it falls, so this is rarely a long loop.
        for event in self.held.iter_mut().rev().take_while(|event| event.cover > price) {
            event.cover = price;
        }
        self.awaiting_count = 0;
    }

    /// Lowers each cover by a token for every later event with text. So a payer whose money does not
    /// reach the whole of an answer without running counts still gets the part that it has paid for.
    fn discount_later_text(&mut self, mut usage: Usage) {
        let mut later_text = self.received_text;
        for event in self.held.iter_mut().rev() {
            usage.output = usage.output.saturating_sub((event.text < later_text).into());
            later_text = event.text;
            event.cover = event.cover.min(self.call.price(usage));
        }
    }

    /// Holds a chat event without the counts that only the gateway asked for. LangChain would add
    /// running counts up.
    fn hold_without_counts(
        &mut self,
        bytes: &[u8],
        data: &[u8],
        event: &Event,
        cover: Option<Amount>,
        now: Duration,
    ) {
        let Call { format, running_counts, wants_usage, .. } = self.call;
        let is_running = running_counts == Some(RunningCounts::ContinuousUsage);
        let keeps_usage = event.kind() == EventKind::OnlyUsage || (wants_usage && !is_running);
        let usage = event.usage.filter(|_| format == Format::Chat && !keeps_usage);
        let timings = event.timings.filter(|_| running_counts == Some(RunningCounts::Timings));
        let Some(member) = usage.or(timings) else { return self.hold(&[bytes], cover, now) };
        let span = member_span(data, member);
        self.hold(&[b"data: ", &data[..span.start], &data[span.end..], b"\n\n"], cover, now);
    }

    fn hold(&mut self, parts: &[&[u8]], cover: Option<Amount>, now: Duration) {
        if self.is_abandoned {
            return;
        }
        parts.iter().for_each(|part| self.held_bytes.extend_from_slice(part));
        self.held.push_back(Held {
            length: parts.iter().map(|part| part.len()).sum(),
            cover: cover.unwrap_or(Amount::MAX),
            is_silence: false,
            arrived: now,
            text: self.received_text,
            least_output: self.least_output,
            most_output: self.most_output,
        });
        self.awaiting_count += usize::from(cover.is_none());
        if self.awaiting_count >= MAX_EVENTS_WITHOUT_COUNT {
            self.is_counted = false;
            self.cover_held_events(self.call.price(self.worst_usage(now)));
        }
    }

    /// Ends the stream at its last event, which may repeat the whole answer and so is paid for too.
    fn finish(&mut self, last: &[u8]) {
        let Some(report) = self.report.filter(|report| report.text == self.received_text) else {
            return self.fail("it did not report its usage");
        };
        let price = self.call.price(report.usage);
        self.cover_held_events(price);
        if !self.is_counted {
            self.discount_later_text(report.usage);
        }
        self.hold(&[], Some(price), report.arrived);
        self.end = Some(End::Done(Bytes::copy_from_slice(last)));
    }
}

#[cfg(test)]
mod tests;
