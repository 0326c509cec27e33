//! Passes on the body of an answer that is priced as a whole, and decides its charge.
//!
//! If the API breaks its answer off, the payer gets the price as credit, unless it did something
//! that can cause such a break. Otherwise it could read nearly all of an answer and pay nothing. A
//! whole request that makes the API fail looks just like a crash.
//!
//! If the payer's connection ends first, an answer that no retry can fetch costs the share that has left.
//!
//! The API is read ahead of the payer, so a slow payer is to blame only once the spool is full.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, SizeHint};
use meterline_protocol::Amount;
use tokio::time::{Instant, timeout};

use super::{
    lines::{Answer, is_orderly_close},
    pieces::{self, Piece},
    spool::Spool,
    tool_charge::{Stop, ToolCall},
    upload::Progress,
    whole_answer::MAX_STORED_BYTES,
};
use crate::http::End;

/// A payer that keeps the API waiting for this long may be why it gave up. The waits are added up,
/// since many short ones here can be one long one to the API.
const MAX_STALL: Duration = Duration::from_millis(100);
/// Reading this many bytes makes up for a second of those waits.
const BYTES_PER_SECOND: u32 = 1 << 20;
/// For how long an answer is read on after its payer has hung up, to keep it or to learn its length.
const READ_ON: Duration = Duration::from_secs(10);

pub struct Download {
    answer: Answer,
    spool: Spool,
    /// All of the body so far, for as long as it can still be stored.
    copy: Option<Spool>,
    upload: Arc<Progress>,
    /// How the API's answer has ended.
    end: Option<End>,
    has_begun: bool,
    /// Whether no break makes the price credit, once the answer's body has begun.
    is_firm: bool,
    is_earned_at_first_byte: bool,
    received_bytes: u64,
    /// How many bytes the payer's connection was given.
    released_bytes: u64,
    /// The time for which the API has waited for the payer, less what reading has made up for.
    stall: Duration,
    /// If this is a tool's answer, its messages decide the charge.
    tool: Option<Box<ToolCall>>,
}

impl Download {
    /// The body is also kept in `copy`, if there is one.
    pub fn new(
        answer: Answer,
        spool: Spool,
        copy: Option<Spool>,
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
            is_firm: is_earned_at_first_byte,
            is_earned_at_first_byte,
            received_bytes: 0,
            released_bytes: 0,
            stall: Duration::ZERO,
            tool: None,
        }
    }

    /// What the API has said of the whole body's length.
    pub fn length(&self) -> SizeHint {
        let rest = self.answer.size_hint().exact().filter(|_| self.tool.is_none());
        rest.map_or_else(SizeHint::new, |rest| SizeHint::with_exact(self.received_bytes + rest))
    }

    /// Reads a tool's answer until it has a whole message, or fills the spool, and releases nothing.
    /// Says why, if no more of it will be read.
    pub async fn read_first_message(
        &mut self,
        call: Box<ToolCall>,
        patience: Duration,
    ) -> (&ToolCall, Option<Stop>) {
        (self.tool, self.is_firm) = (Some(call), false);
        let reading = async {
            while self.end.is_none()
                && self.tool.as_ref().is_some_and(|it| it.answer.interim == 0)
                && self.spool.make_room()
            {
                let frame = self.answer.frame().await;
                self.receive(frame);
            }
        };
        let is_late = timeout(patience, reading).await.is_err();
        let call = self.tool.as_ref().expect("it has been set");
        if is_late && call.answer.response.is_some() {
            self.end = Some(End::Whole);
        }
        (call, self.stop().or(is_late.then_some(Stop::TimedOut)))
    }

    fn stop(&self) -> Option<Stop> {
        self.end.map(|end| if end == End::Whole { Stop::Ended } else { Stop::BrokeOff })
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

    /// Returns whether the price is earned. `patience` is how long the API is waited for after a
    /// hang-up.
    pub async fn send_all_but_the_end(
        &mut self,
        payer: &pieces::Sender,
        patience: Duration,
    ) -> bool {
        if self.pass_on(payer).await.is_err() {
            if self.tool.is_none() && !self.is_earned_after_hang_up(patience).await {
                return false;
            }
            let _ = timeout(READ_ON, self.read_on()).await;
        }
        let Some(call) = self.tool.take() else { return self.is_earned() };
        let stop = self.stop().unwrap_or(Stop::HungUp);
        let is_unanswered = call.answer.response.is_none();
        let is_charged = (is_unanswered && self.is_firm) || call.is_charged(stop).await;
        if is_unanswered && !is_charged {
            // The head has named the price, so the answer must not pass for whole.
            self.end = Some(End::Broken);
        }
        is_charged
    }

    /// The body, if it came whole and can be stored.
    pub fn take_copy(&mut self) -> Option<Bytes> {
        let mut copy = self.copy.take().filter(|_| self.end == Some(End::Whole))?;
        Some(Vec::from_iter(std::iter::from_fn(|| copy.pop())).concat().into())
    }

    pub fn has_released(&self) -> bool {
        self.released_bytes > 0
    }

    /// Whether the whole price is owed, however little of the answer has left.
    pub fn is_owed_whole(&self) -> bool {
        self.is_earned_at_first_byte || self.upload.end.get() == Some(&End::Broken)
    }

    /// The part of `cost` for the bytes that have left. A feed that has no end costs all of it.
    pub fn released_share(&self, cost: Amount) -> Amount {
        match self.whole_length() {
            _ if self.is_owed_whole() => cost,
            _ if !self.has_released() => Amount::ZERO,
            Some(length) => {
                let share = u128::from(cost.0) * u128::from(self.released_bytes);
                Amount(share.div_ceil(length.into()) as u64)
            }
            None => cost,
        }
    }

    fn whole_length(&self) -> Option<u64> {
        match self.end {
            Some(End::Whole) => Some(self.received_bytes),
            Some(End::Broken) => None,
            None => Some(self.received_bytes.saturating_add(self.answer.size_hint().exact()?)),
        }
    }

    pub async fn send_the_end(mut self, payer: pieces::Sender) {
        if self.end == Some(End::Whole) {
            let _ = payer.send(Piece::Last(self.spool.pop().unwrap_or_default())).await;
            return;
        }
        while let Some(bytes) = self.spool.pop()
            && payer.send(Piece::More(bytes)).await.is_ok()
        {}
    }

    /// Goes on until the answer breaks off, or the payer is ready for its last piece.
    async fn pass_on(&mut self, payer: &pieces::Sender) -> Result<(), HungUp> {
        while self.end != Some(End::Broken) {
            let has_room = self.end.is_none() && self.spool.make_room();
            let has_output = self.spool.pieces() > 0 || self.end.is_some();
            let began = Instant::now();
            let ready = tokio::select! {
                biased;
                ready = payer.reserve(), if has_output => ready.map_err(|_| HungUp),
                () = payer.closed() => Err(HungUp),
                frame = self.answer.frame(), if has_room => {
                    self.receive(frame);
                    self.read_what_has_come();
                    continue;
                }
            };
            if self.end.is_none() && !has_room {
                self.stall += began.elapsed();
                self.is_firm |= self.stall >= MAX_STALL;
            }
            let ready = ready?;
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

    /// Hanging up neither undoes work nor pays for an API's failure. So the API's next move decides.
    async fn is_earned_after_hang_up(&mut self, patience: Duration) -> bool {
        if self.end.is_none() && !self.is_payer_to_blame() {
            match timeout(patience, self.answer.frame()).await {
                Ok(frame) => self.receive(frame),
                // An answer of unknown length may be a feed that has no news. Any other has failed.
                Err(_) => return self.has_begun && self.answer.size_hint().exact().is_none(),
            }
        }
        self.is_earned()
    }

    async fn read_on(&mut self) {
        let needs_length = self.has_released() && self.whole_length().is_none();
        while self.end.is_none() && (self.copy.is_some() || needs_length) {
            while self.spool.pop().is_some() {}
            let frame = self.answer.frame().await;
            self.receive(frame);
        }
    }

    fn is_earned(&self) -> bool {
        self.end != Some(End::Broken) || self.is_payer_to_blame()
    }

    fn is_payer_to_blame(&self) -> bool {
        (self.has_begun && self.is_firm) || self.upload.end.get() == Some(&End::Broken)
    }

    fn has_only_last_piece(&self) -> bool {
        self.end == Some(End::Whole) && self.spool.pieces() <= 1
    }

    /// Reads up to a piece without waiting, so that an end which has come keeps back the last bytes.
    fn read_what_has_come(&mut self) {
        while self.end.is_none()
            && self.spool.pieces() <= 1
            && let Some(frame) = self.answer.frame().now_or_never()
        {
            self.receive(frame);
        }
    }

    fn receive(&mut self, frame: Option<hyper::Result<Frame<Bytes>>>) {
        match frame {
            None => self.end = Some(End::Whole),
            Some(Err(_)) if self.tool.is_some() => {
                let is_answered = self.tool.as_ref().is_some_and(|it| it.answer.response.is_some());
                self.end = Some(if is_answered { End::Whole } else { End::Broken });
            }
            Some(Err(error)) => {
                // A sound API that closes with a body unread resets the connection, which drops the end
                // of its answer. One that crashes after it has read its request closes in good order.
                self.is_firm |= self.upload.has_body && !is_orderly_close(&error);
                self.end = Some(End::Broken);
            }
            Some(Ok(frame)) => {
                let bytes = frame.into_data().unwrap_or_default();
                self.spool.push(&bytes);
                self.received_bytes += bytes.len() as u64;
                self.copy.take_if(|copy| {
                    self.received_bytes > MAX_STORED_BYTES as u64 || !copy.make_room()
                });
                self.copy.iter_mut().for_each(|copy| copy.push(&bytes));
                self.has_begun = true;
                // What is still to come of its request, the payer can choose with the work in hand.
                self.is_firm |= self.upload.end.get() != Some(&End::Whole);
                self.tool.iter_mut().for_each(|call| call.answer.push(&bytes));
                // Clients hang up at a tool's response, so it must be among the last bytes, which follow the charge.
                let is_over = self.tool.as_ref().is_some_and(|call| call.answer.is_over);
                self.end = (is_over || self.answer.is_end_stream()).then_some(End::Whole);
            }
        }
    }
}

struct HungUp;
