//! Passes on the body of an answer that is priced as a whole, and finds out why it ended.
//!
//! If the API breaks its answer off, that is its own failure, unless the payer did something that
//! can cause such a break. Otherwise a payer could read nearly all of an answer and pay nothing.
//!
//! The API is read ahead of the payer, so a slow payer holds it up only once the spool is full.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, SizeHint};
use meterline_protocol::Amount;
use tokio::time::{Instant, sleep_until, timeout};

use super::{
    answer_copy::AnswerCopy,
    call_end::CallEnd,
    charge::FundedCall,
    lines::{Answer, is_orderly_close},
    pieces::{self, Piece},
    spool::Spool,
    stream::KEEP_ALIVE,
    tool_charge::{Polled, Stop, ToolCall},
    upload::Progress,
    whole_answer::MAX_STORED_BYTES,
};
use crate::{
    billing::{Cause, Ending, Event, Funds, Output, Sent},
    http::End,
};

/// A payer that keeps the API waiting for this long may be why it gave up. The waits are added up,
/// since many short ones here can be one long one to the API.
const MAX_STALL: Duration = Duration::from_millis(100);
/// Reading this many bytes makes up for a second of those waits.
const BYTES_PER_SECOND: u32 = 1 << 20;
/// For how long an answer that keeps coming is read on after a hang-up, to learn its length.
const READ_TO_MEASURE: Duration = Duration::from_secs(10);
/// The same for one that can be kept, while no retry comes. Wallets try to fetch it for this long.
const READ_TO_KEEP: Duration = Duration::from_secs(60);
/// A keep-alive that comes sooner than this after its call waits for the tool's first message.
const QUICK_TOOL: Duration = Duration::from_secs(1);

pub struct Download {
    answer: Answer,
    spool: Spool,
    /// All of the body so far, for as long as it can still be stored.
    copy: Option<AnswerCopy>,
    upload: Arc<Progress>,
    /// How the API's answer has ended.
    end: Option<End>,
    has_begun: bool,
    /// Whether the payer has read so slowly that the API may have given up.
    is_payer_behind: bool,
    /// Whether the payer could choose the rest of its request with some of the answer in hand.
    has_begun_in_upload: bool,
    /// Whether the API has failed in a way that a sound one can be made to.
    is_in_doubt: bool,
    /// Whether this is a tool's answer whose rest its server may give in another stream.
    pub is_resumable: bool,
    /// Why it is no longer read, if the API has not ended it.
    stopped: Option<Stop>,
    is_earned_at_first_byte: bool,
    received_bytes: u64,
    /// How many bytes the payer's connection was given.
    released_bytes: u64,
    /// The time for which the API has waited for the payer, less what reading has made up for.
    stall: Duration,
    /// If this is a tool's answer, its messages decide the charge.
    tool: Option<Box<ToolCall>>,
    /// The request for the rest of a tool's stream, and how that stream ended.
    polling: Option<(BoxFuture<'static, Polled>, End)>,
}

impl Download {
    /// The body is also kept in `copy`, if there is one.
    pub fn new(
        answer: Answer,
        spool: Spool,
        copy: Option<AnswerCopy>,
        upload: Arc<Progress>,
        is_earned_at_first_byte: bool,
    ) -> Self {
        let end = answer.is_end_stream().then_some(End::Whole);
        let copy = copy.filter(|_| answer.size_hint().lower() <= MAX_STORED_BYTES as u64);
        Self {
            answer,
            spool,
            copy,
            upload,
            end,
            has_begun: false,
            is_payer_behind: false,
            has_begun_in_upload: false,
            is_in_doubt: false,
            is_resumable: false,
            stopped: None,
            is_earned_at_first_byte,
            received_bytes: 0,
            released_bytes: 0,
            stall: Duration::ZERO,
            tool: None,
            polling: None,
        }
    }

    /// What the API has said of the whole body's length.
    pub fn length(&self) -> SizeHint {
        let rest = self.answer.size_hint().exact().filter(|_| self.tool.is_none());
        rest.map_or_else(SizeHint::new, |rest| {
            SizeHint::with_exact(self.received_bytes.saturating_add(rest))
        })
    }

    /// Reads a tool's answer until it has a whole message or a keep-alive, or fills the spool, and releases
    /// nothing. Says why, if no more of it will be read.
    pub async fn read_first_message(
        &mut self,
        mut call: Box<ToolCall>,
    ) -> (&ToolCall, Option<Stop>) {
        call.await_message();
        let began = call.began;
        self.tool = Some(call);
        let mut comments = 0;
        while self.stop().is_none() && self.spool.make_room() {
            self.read_next().await;
            let answer = &self.tool.as_ref().expect("it has been set").answer;
            let has_new_comment = std::mem::replace(&mut comments, answer.comments) < comments;
            if answer.interim > 0 || (has_new_comment && began.elapsed() >= QUICK_TOOL) {
                break;
            }
        }
        (self.tool.as_ref().expect("it has been set"), self.stop())
    }

    fn stop(&self) -> Option<Stop> {
        self.end
            .map(|end| if end == End::Whole { Stop::Ended } else { Stop::BrokeOff })
            .or(self.stopped)
    }

    pub fn is_whole(&self) -> bool {
        self.end == Some(End::Whole)
    }

    /// All of the body, if it has come already and is one piece.
    pub fn short_body(&mut self) -> Option<Bytes> {
        // A tool's price so far rests on what has been read.
        if self.tool.is_none() {
            self.read_what_has_come();
        }
        self.has_only_last_piece().then(|| self.spool.pop().unwrap_or_default())
    }

    /// Whether an answer of known length can be copied and stored.
    pub async fn can_be_kept(&mut self) -> bool {
        let rest = self.answer.size_hint().lower();
        let fits =
            self.copy.as_ref().is_none_or(|it| it.fits_store(rest)) && self.make_room().await;
        self.copy.take_if(|_| !fits);
        fits
    }

    /// Finds the room to keep as much of the answer as is known to come. Says whether there is any.
    async fn make_room(&mut self) -> bool {
        let Some(copy) = &mut self.copy else { return self.stopped != Some(Stop::NoRoom) };
        copy.make_room(self.answer.size_hint().exact()).await
    }

    /// Returns how an answer of this `price` ends, if the rest of it leaves. `patience` is how long
    /// the API may be silent after a hang-up.
    pub async fn send_all_but_the_end(
        &mut self,
        payer: &pieces::Sender,
        price: Amount,
        patience: Duration,
        end: &mut CallEnd,
    ) -> Ending {
        if self.pass_on(payer, end).await.is_err() {
            end.note(Event::PayerGone(Cause::HungUp));
            let funds = end.funds();
            self.read_on(patience, funds).await;
        }
        let has_broken_upload = self.upload.end.get() == Some(&End::Broken);
        let cause = match (self.tool.take(), self.stop().expect("it has been read to a stop")) {
            (_, Stop::NoRoom) => Cause::NoRoom,
            (_, Stop::Closed) => Cause::Failed,
            _ if has_broken_upload => Cause::Spoiled,
            (None, Stop::BrokeOff | Stop::TimedOut) if self.is_payer_behind => Cause::HungUp,
            (None, Stop::BrokeOff | Stop::TimedOut) if self.has_begun_in_upload => Cause::InDoubt,
            (Some(call), _) if self.is_payer_behind && call.answer.response.is_none() => {
                Cause::Spoiled
            }
            (Some(call), stop) => {
                let cause = call.cause(stop).await;
                self.is_resumable = call.answer.is_resumable;
                if call.answer.interim == 0 && call.answer.response.is_none() {
                    // Keep-alives are no part of an answer.
                    self.released_bytes = 0;
                }
                if matches!(cause, Cause::Failed | Cause::InDoubt) {
                    // The head has named the price, so the answer must not pass for whole.
                    (self.end, self.is_earned_at_first_byte) = (Some(End::Broken), false);
                }
                // A request can make its server fail, and this ending stays open to a later charge too.
                let has_given_part = self.is_resumable && self.has_released();
                if cause == Cause::Failed && has_given_part { Cause::InDoubt } else { cause }
            }
            (None, Stop::Ended) => Cause::Answered,
            (None, Stop::HungUp) => Cause::HungUp,
            // An answer of unknown length may be a feed that has no news.
            (None, Stop::TimedOut) if self.has_released() && self.whole_length().is_none() => {
                Cause::InDoubt
            }
            (None, _) if self.is_in_doubt && self.has_released() => Cause::InDoubt,
            (None, _) => Cause::Failed,
        };
        self.ending(cause, price)
    }

    /// How an answer of this `price` ends if no more of it leaves.
    pub fn ending(&self, cause: Cause, price: Amount) -> Ending {
        let has_begun = (self.has_begun || self.is_whole()) && cause != Cause::Refused;
        Ending {
            sent: Sent::Bytes { sent: self.released_bytes, of: self.whole_length() },
            is_earned_early: self.is_earned_at_first_byte && has_begun,
            ..Ending::new(cause, price)
        }
    }

    /// The body, if it came whole and can be stored.
    pub async fn take_copy(&mut self) -> Option<Bytes> {
        self.copy.take().filter(|_| self.is_whole())?.into_bytes().await
    }

    fn has_released(&self) -> bool {
        self.released_bytes > 0
    }

    fn whole_length(&self) -> Option<u64> {
        if self.is_whole() { Some(self.received_bytes) } else { self.length().exact() }
    }

    /// The next piece of an answer of which no more is read.
    pub fn next_piece(&mut self) -> Option<Piece> {
        match self.has_only_last_piece() {
            true => Some(Piece::Last(self.spool.pop().unwrap_or_default())),
            false => self.spool.pop().map(Piece::More),
        }
    }

    /// Goes on until the answer breaks off, or must be charged before any more of it leaves.
    async fn pass_on(&mut self, payer: &pieces::Sender, end: &mut CallEnd) -> Result<(), HungUp> {
        // A request's body can make the API fail. If nothing has left by then, nobody need be blamed.
        let mut is_held = self.upload.has_body
            && self.length().exact().is_some()
            && !self.is_earned_at_first_byte;
        while self.end != Some(End::Broken) && self.stopped.is_none() {
            let has_room = self.end.is_none() && self.spool.make_room();
            is_held &= has_room && !self.has_begun_in_upload;
            let has_output = (self.spool.pieces() > 0 || self.end.is_some()) && !is_held;
            let began = Instant::now();
            let ready = tokio::select! {
                biased;
                ready = payer.reserve(), if has_output => ready.map_err(|_| HungUp),
                () = payer.closed() => Err(HungUp),
                () = self.read_next(), if has_room => {
                    self.read_what_has_come();
                    continue;
                }
            };
            if self.end.is_none() && !has_room {
                self.stall += began.elapsed();
                self.is_payer_behind |= self.stall >= MAX_STALL;
                self.tool.iter_mut().for_each(|call| call.deadline = None);
            }
            let ready = ready?;
            if end.may_send().await != Output::AllButTheEnd {
                self.hold_the_rest(end).await;
                break;
            }
            if self.has_only_last_piece() {
                break;
            }
            let bytes = self.spool.pop().unwrap_or_default();
            let made_up = Duration::from_secs(bytes.len() as u64) / BYTES_PER_SECOND;
            self.stall = self.stall.saturating_sub(made_up);
            self.released_bytes += bytes.len() as u64;
            ready.send(Piece::More(bytes));
        }
        Ok(())
    }

    /// A call that another instance has closed is charged for an answer that is whole and stored, or is cut.
    async fn hold_the_rest(&mut self, end: &mut CallEnd) {
        let may_be_charged = end.may_send().await == Output::NothingYet;
        let reading = async {
            while may_be_charged
                && self.stop().is_none()
                && self.copy.is_some()
                && self.spool.make_room()
            {
                self.read_next().await;
            }
        };
        let _ = timeout(READ_TO_MEASURE, reading).await;
        if !(may_be_charged && self.is_whole() && self.copy.is_some()) {
            end.note(Event::Funds(Funds::Lost));
            (self.end, self.stopped) = (None, Some(Stop::Closed));
        }
    }

    /// Hanging up neither undoes work nor pays for an API's failure. So what the API does next decides.
    async fn read_on(&mut self, patience: Duration, call: Option<&FundedCall>) {
        let hung_up = Instant::now();
        let (mut began, mut seq) = (hung_up, call.map_or(0, |it| it.seq));
        while self.stop().is_none() {
            let before = self.progress();
            let reading = async {
                while self.stop().is_none() && self.progress() == before {
                    while self.spool.pop().is_some() {}
                    self.read_next().await;
                }
            };
            let is_silent = timeout(patience, reading).await.is_err();
            let most = match self.copy.is_some() || self.tool.is_some() {
                true => READ_TO_KEEP.min(patience),
                false if self.has_released() && self.whole_length().is_none() => READ_TO_MEASURE,
                false => Duration::ZERO,
            };
            if is_silent {
                self.stopped = Some(Stop::TimedOut);
            } else if began.elapsed() >= most && self.stop().is_none() {
                // A payer that has asked again has only lost its connection. But a feed never ends.
                if let Some(call) = call.filter(|_| self.copy.is_some())
                    && hung_up.elapsed() < 2 * patience
                    && let Ok(newest) = call.running.newest_seq().await
                    && newest > seq
                {
                    (began, seq) = (Instant::now(), newest);
                } else {
                    self.stopped = Some(Stop::HungUp);
                }
            }
        }
    }

    /// It rises while the API is at work.
    fn progress(&self) -> u64 {
        self.tool.as_ref().map_or(self.received_bytes, |call| call.signs_of_life() as u64)
    }

    /// Takes in the next frame, unless its copy has no room. It is safe to cancel.
    async fn read_next(&mut self) {
        if !self.make_room().await {
            self.copy = None;
            // One of unknown length may be too long to store anyway, so it goes on without its copy.
            if self.whole_length().is_some() {
                self.stopped = Some(Stop::NoRoom);
            }
            return;
        }
        let Some(call) = &self.tool else { return self.read_or_poll().await };
        let (listed, deadline) = (call.listed.clone(), call.deadline);
        tokio::select! {
            biased;
            () = listed.must_close.notified() => self.stopped = Some(Stop::Cancelled),
            () = self.read_or_poll() => {}
            Some(()) = OptionFuture::from(deadline.map(sleep_until)) => match self.has_response() {
                true => self.end = Some(End::Whole),
                false => self.stopped = Some(Stop::TimedOut),
            },
        }
    }

    async fn read_or_poll(&mut self) {
        let (Some((polling, end)), Some(call)) = (&mut self.polling, &mut self.tool) else {
            let frame = self.answer.frame().await;
            return self.receive(frame);
        };
        let (polled, end) = (polling.await, *end);
        self.polling = None;
        match polled {
            Polled::Rest(rest) => {
                call.note_polled();
                self.answer = *rest;
            }
            Polled::Lost => (self.end, call.answer.is_resumable) = (Some(end), false),
            Polled::Away => self.end = Some(end),
        }
    }

    fn has_response(&self) -> bool {
        self.tool.as_ref().is_some_and(|it| it.answer.response.is_some())
    }

    fn has_only_last_piece(&self) -> bool {
        self.end == Some(End::Whole) && self.spool.pieces() <= 1
    }

    /// Reads up to a piece without waiting, so that an end which has come keeps back the last bytes.
    fn read_what_has_come(&mut self) {
        while self.stop().is_none()
            && self.polling.is_none()
            && self.spool.pieces() <= 1
            && let Some(frame) = self.answer.frame().now_or_never()
        {
            self.receive(frame);
        }
    }

    fn receive(&mut self, frame: Option<hyper::Result<Frame<Bytes>>>) {
        match frame {
            None => self.end_or_poll(End::Whole),
            Some(Err(_)) if self.tool.is_some() => {
                self.end_or_poll(if self.has_response() { End::Whole } else { End::Broken });
            }
            Some(Err(error)) => {
                // A sound API that closes with a body unread resets the connection, which drops the end
                // of its answer. One that crashes after it has read its request closes in good order.
                self.is_in_doubt = self.upload.has_body && !is_orderly_close(&error);
                self.end = Some(End::Broken);
            }
            Some(Ok(frame)) => {
                self.take_in(&frame.into_data().unwrap_or_default());
                // Clients hang up at a tool's response, so it must be among the last bytes, which follow the charge.
                let is_over = self.tool.as_ref().is_some_and(|call| call.answer.is_over);
                if is_over || self.answer.is_end_stream() {
                    self.end_or_poll(End::Whole);
                }
            }
        }
    }

    fn take_in(&mut self, bytes: &[u8]) {
        self.spool.push(bytes);
        self.received_bytes += bytes.len() as u64;
        self.copy.take_if(|copy| !copy.push(bytes));
        self.has_begun = true;
        self.has_begun_in_upload |= self.upload.end.get() != Some(&End::Whole);
        self.tool.iter_mut().for_each(|call| call.receive(bytes));
    }

    fn end_or_poll(&mut self, end: End) {
        self.polling = self.tool.as_mut().and_then(|call| call.poll()).map(|it| (it, end));
        match self.polling {
            // The client would have seen this end, if it did the polling.
            Some(_) => self.take_in(KEEP_ALIVE),
            None => self.end = Some(end),
        }
    }
}

struct HungUp;
