//! The price of one request, which is earned with the first byte of a good answer.
//!
//! A later break cannot undo that, because a payer can cause one in ways that we cannot tell from
//! the API's own failure: it would read nearly all, and pay nothing.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use meterline_protocol::Amount;

use super::{Gate, lines::Answer};
use crate::{http::Body, till::Funds};

/// It is spent when dropped, unless it was waived or we stop. Hanging up does not undo the work.
pub struct Charge {
    pub funds: Funds,
    pub gate: Arc<Gate>,
}

struct Charged {
    answer: Answer,
    charge: Charge,
    has_begun: bool,
    /// Kept back for one poll, since a connection that meets an error drops what it has not written.
    broken: Option<hyper::Error>,
}

impl Charge {
    pub fn waive(&mut self) {
        self.funds.trim(Amount::ZERO);
    }

    pub fn body(self, answer: Answer) -> Body {
        Charged { answer, charge: self, has_begun: false, broken: None }.boxed_unsync()
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        if !self.gate.till.is_closed() {
            self.funds.spend(self.funds.amount());
        }
    }
}

impl hyper::body::Body for Charged {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        if let Some(error) = self.broken.take() {
            return Poll::Ready(Some(Err(error)));
        }
        match ready!(Pin::new(&mut self.answer).poll_frame(context)) {
            Some(Err(error)) => {
                if !self.has_begun {
                    self.charge.waive();
                }
                self.broken = Some(error);
                context.waker().wake_by_ref();
                Poll::Pending
            }
            frame => {
                self.has_begun = true;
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
