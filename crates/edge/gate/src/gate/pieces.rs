//! The body of an answer that a task of its own hands over, so that the task learns how it ended.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Frame, SizeHint};
use tokio::sync::mpsc;

use crate::http::{Body, BodyError, NextFrame};

pub enum Piece {
    More(Bytes),
    /// It completes the answer, so it is sent only after the charge. It may be empty.
    Last(Bytes),
}

/// It is closed when the payer hangs up. If it is dropped before the last piece, the answer is cut off.
pub type Sender = mpsc::Sender<Piece>;

struct Pieces {
    pieces: mpsc::Receiver<Piece>,
    length: SizeHint,
    state: State,
}

#[derive(PartialEq, Eq)]
enum State {
    Open,
    Whole,
    Broken,
}

pub fn channel(length: SizeHint) -> (Sender, Body) {
    let (sender, pieces) = mpsc::channel(1);
    (sender, Pieces { pieces, length, state: State::Open }.boxed_unsync())
}

impl hyper::body::Body for Pieces {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> NextFrame<BodyError> {
        match self.state {
            State::Open => {}
            State::Whole => return Poll::Ready(None),
            State::Broken => return Poll::Ready(Some(Err("the answer broke off".into()))),
        }
        let bytes = match ready!(self.pieces.poll_recv(context)) {
            Some(Piece::More(bytes)) => bytes,
            Some(Piece::Last(bytes)) => {
                self.state = State::Whole;
                bytes
            }
            None => {
                // A connection that meets an error drops what it has not written, so it gets a turn.
                self.state = State::Broken;
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
        };
        if let Some(length) = self.length.exact() {
            self.length = SizeHint::with_exact(length.saturating_sub(bytes.len() as u64));
        }
        Poll::Ready(Some(Ok(Frame::data(bytes))))
    }

    fn is_end_stream(&self) -> bool {
        self.state == State::Whole
    }

    fn size_hint(&self) -> SizeHint {
        self.length
    }
}
