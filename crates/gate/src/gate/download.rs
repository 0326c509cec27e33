//! Passes on the body of an answer that is priced as a whole, and decides its charge.
//!
//! If the API breaks its answer off, the payer gets the price as credit, unless it did something
//! that can cause such a break. Otherwise it could read nearly all of an answer and pay nothing. A
//! whole request that makes the API fail looks just like a crash.
//!
//! The API is read ahead of the payer, so a slow payer is to blame only once the spool is full.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::FutureExt;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame};
use tokio::time::{Instant, timeout};

use super::{
    charge::Charge,
    fairness::Place,
    lines::{Answer, is_orderly_close},
    pieces::{self, Piece},
    spool::Spool,
    upload::Progress,
};
use crate::http::{self, Body, End};

/// A payer that keeps the API waiting for this long may be why it gave up. The waits are added up,
/// since many short ones here can be one long one to the API.
const MAX_STALL: Duration = Duration::from_millis(100);
/// Reading this many bytes makes up for a second of those waits.
const BYTES_PER_SECOND: u32 = 1 << 20;

pub struct Download {
    answer: Answer,
    spool: Spool,
    upload: Arc<Progress>,
    /// How the API's answer has ended.
    end: Option<End>,
    has_begun: bool,
    /// Whether no break makes the price credit, once the answer's body has begun.
    is_firm: bool,
    /// The time for which the API has waited for the payer, less what reading has made up for.
    stall: Duration,
}

impl Download {
    pub fn new(answer: Answer, spool: Spool, upload: Arc<Progress>, is_firm: bool) -> Self {
        let end = answer.is_end_stream().then_some(End::Whole);
        Self { answer, spool, upload, end, has_begun: false, is_firm, stall: Duration::ZERO }
    }

    /// Gives the payer's body. `patience` is how long the API is waited for after a hang-up.
    pub async fn start(mut self, charge: Charge, place: Place, patience: Duration) -> Body {
        let length = self.answer.size_hint();
        self.read_what_has_come();
        // With no body, or a short one, the head is among the last bytes.
        if self.has_only_last_piece() {
            charge.earn().await;
            return http::full(self.spool.pop().unwrap_or_default());
        }
        let (payer, body) = pieces::channel(length);
        tokio::spawn(async move {
            self.run(charge, payer, patience).await;
            drop(place);
        });
        body
    }

    async fn run(mut self, charge: Charge, payer: pieces::Sender, patience: Duration) {
        let is_earned = match self.pass_on(&payer).await {
            Ok(()) => self.is_earned(),
            Err(HungUp) => self.is_earned_after_hang_up(patience).await,
        };
        if !is_earned {
            return charge.waive();
        }
        charge.earn().await;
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
            Some(Err(error)) => {
                // A sound API that closes with a body unread resets the connection, which drops the end
                // of its answer. One that crashes after it has read its request closes in good order.
                self.is_firm |= self.upload.has_body && !is_orderly_close(&error);
                self.end = Some(End::Broken);
            }
            Some(Ok(frame)) => {
                self.spool.push(&frame.into_data().unwrap_or_default());
                self.has_begun = true;
                // What is still to come of its request, the payer can choose with the work in hand.
                self.is_firm |= self.upload.end.get() != Some(&End::Whole);
                self.end = self.answer.is_end_stream().then_some(End::Whole);
            }
        }
    }
}

struct HungUp;
