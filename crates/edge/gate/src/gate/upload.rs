//! The body of a request that is priced as a whole, and what the payer has done with it.

use std::{
    convert::Infallible,
    future::pending,
    pin::Pin,
    sync::{Arc, OnceLock},
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{framing::may_hold_request, spool::Spool};
use crate::http::{End, NextFrame, RequestBody, Stall};

/// A payer that is this far behind the least rate of a [`Stall`] may be why the API gave up.
const MAX_STALL: Duration = Duration::from_secs(1);

/// What the payer has done with its upload so far.
pub struct Progress {
    pub has_body: bool,
    /// It is set once all of it has reached the gateway, or its payer has broken it off.
    pub end: Arc<OnceLock<End>>,
    /// As [`Stall::since`], while the API could take more.
    awaited_since: Mutex<Option<Instant>>,
}

impl Progress {
    /// For a body that the gateway has read before it passes it on.
    pub fn of_whole_body() -> Arc<Self> {
        let end = Arc::new(End::Whole.into());
        Self { has_body: true, end, awaited_since: Mutex::default() }.into()
    }

    /// Whether the API has all that has come, and more is due from the payer.
    pub fn is_awaited(&self) -> bool {
        self.awaited_since.lock().is_some()
    }

    /// `paused` is the time in which we ourselves were not running.
    pub fn is_stalled(&self, paused: Duration) -> bool {
        self.awaited_since.lock().is_some_and(|since| since.elapsed() >= MAX_STALL + paused)
    }
}

pub struct Upload {
    body: RequestBody,
    ahead: Spool,
    stall: Stall,
    pub progress: Arc<Progress>,
}

impl Upload {
    pub fn new(body: RequestBody, ahead: Spool, stall: Stall) -> Self {
        let has_body = !body.is_end_stream();
        let progress = Progress { has_body, end: body.end(), awaited_since: Mutex::default() };
        Self { body, ahead, stall, progress: progress.into() }
    }

    /// Reads while the payment is being decided. A hang-up shows only behind all that was sent.
    pub async fn read_ahead(&mut self) -> Infallible {
        self.fill_spool().await;
        pending().await
    }

    /// Waits for the rest of a body that is declared to have at `most` this size, unless its payer stalls.
    pub async fn await_body_of(&mut self, most: usize) {
        if self.size_hint().exact().is_some_and(|size| size <= most as u64) {
            let _ = timeout(MAX_STALL, self.fill_spool()).await;
        }
    }

    /// Whether all of it is here, and no part of it could be taken for a request.
    pub fn holds_no_request(&self) -> bool {
        self.progress.end.get() == Some(&End::Whole) && !may_hold_request(&self.ahead.to_vec())
    }

    async fn fill_spool(&mut self) {
        while self.progress.end.get().is_none() && self.ahead.make_room() {
            if let Ok(bytes) = bytes_of(self.body.frame().await) {
                self.ahead.push(&bytes);
            }
        }
    }
}

/// They are none at a body's end.
fn bytes_of(frame: Option<hyper::Result<Frame<Bytes>>>) -> hyper::Result<Bytes> {
    Ok(frame.transpose()?.and_then(|frame| frame.into_data().ok()).unwrap_or_default())
}

impl Body for Upload {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> NextFrame {
        if let Some(bytes) = self.ahead.pop() {
            return Poll::Ready(Some(Ok(Frame::data(bytes))));
        }
        if self.is_end_stream() {
            return Poll::Ready(None);
        }
        let Poll::Ready(frame) = Pin::new(&mut self.body).poll_frame(context) else {
            self.stall.note_waiting();
            *self.progress.awaited_since.lock() = self.stall.since();
            return Poll::Pending;
        };
        *self.progress.awaited_since.lock() = None;
        let bytes = bytes_of(frame)?;
        self.stall.note_progress(bytes.len());
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.ahead.pieces() == 0 && self.progress.end.get() == Some(&End::Whole)
    }

    fn size_hint(&self) -> SizeHint {
        let rest =
            if self.progress.end.get().is_some() { Some(0) } else { self.body.size_hint().exact() };
        rest.map_or_else(SizeHint::new, |rest| {
            SizeHint::with_exact(rest + self.ahead.bytes() as u64)
        })
    }
}
