//! The price of one request, and who bears it if the API breaks its answer off.
//!
//! The payer has it as credit, unless we saw it do what can cause such a break: then it could read
//! nearly all, and pay nothing. A whole request that makes the API fail looks just like a crash.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body as _, Frame, Incoming, SizeHint};
use meterline_protocol::Amount;
use tokio::time::Instant;

use super::{Gate, lines::Answer};
use crate::{http::Body, till::Funds};

/// A payer that leaves an answer unread for this long may be why the API gave up. The waits are
/// added up, since many short ones here can be one long one to the API.
const UNREAD: Duration = Duration::from_millis(100);

/// It is spent when dropped, unless it was waived or we stop. Hanging up does not undo the work.
pub struct Charge {
    funds: Funds,
    gate: Arc<Gate>,
    /// No later break makes it credit, once the answer's body has begun.
    is_firm: bool,
    is_uploaded: Arc<AtomicBool>,
}

/// A request's body, which says when the last of it has passed.
struct Upload(Incoming, Arc<AtomicBool>);

struct Charged {
    answer: Answer,
    charge: Charge,
    has_begun: bool,
    /// When we gave out a piece, until we are asked for the next: at once, if the payer reads.
    handed: Option<Instant>,
    unread: Duration,
    /// Kept back for one poll, since a connection that meets an error drops what it has not written.
    broken: Option<hyper::Error>,
}

impl Charge {
    pub fn new(funds: Funds, gate: Arc<Gate>, is_firm: bool) -> Self {
        Self { funds, gate, is_firm, is_uploaded: Arc::default() }
    }

    pub fn waive(&mut self) {
        self.funds.trim(Amount::ZERO);
    }

    pub fn upload(&self, body: Incoming) -> Body {
        self.is_uploaded.store(body.is_end_stream(), Relaxed);
        Upload(body, self.is_uploaded.clone()).boxed_unsync()
    }

    pub fn body(self, answer: Answer) -> Body {
        let (has_begun, handed, unread, broken) = Default::default();
        Charged { answer, charge: self, has_begun, handed, unread, broken }.boxed_unsync()
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if !self.gate.till.is_closed() {
            self.funds.spend(self.funds.amount());
        }
    }
}

impl hyper::body::Body for Upload {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.0).poll_frame(context)).transpose()?;
        if frame.as_ref().is_none_or(Frame::is_trailers) || self.0.is_end_stream() {
            self.1.store(true, Relaxed);
        }
        Poll::Ready(frame.map(Ok))
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl hyper::body::Body for Charged {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Self { answer, charge, has_begun, handed, unread, broken } = self.get_mut();
        if let Some(error) = broken.take() {
            return Poll::Ready(Some(Err(error)));
        }
        *unread += handed.take().map_or(Duration::ZERO, |handed| handed.elapsed());
        match ready!(Pin::new(answer).poll_frame(context)) {
            Some(Err(error)) => {
                let is_earned = *has_begun && (charge.is_firm || *unread >= UNREAD);
                if !is_earned {
                    charge.waive();
                }
                *broken = Some(error);
                context.waker().wake_by_ref();
                Poll::Pending
            }
            frame => {
                // What is still to come of its request, the payer can choose with the work in hand.
                charge.is_firm |= !charge.is_uploaded.load(Relaxed);
                (*has_begun, *handed) = (true, Some(Instant::now()));
                Poll::Ready(frame)
            }
        }
    }

    fn is_end_stream(&self) -> bool {
        self.broken.is_none() && self.answer.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.answer.size_hint()
    }
}
