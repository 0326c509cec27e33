//! A request's body, which notes whether all of it was read.
//!
//! Hyper closes a connection whose body was left unread, but decides that after it has written the
//! answer's head. A client that is not told would send its next request into the closing connection.

use std::{
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};

pub struct RequestBody {
    body: Incoming,
    pub(crate) is_read: Arc<AtomicBool>,
}

impl RequestBody {
    pub(crate) fn new(body: Incoming) -> Self {
        Self { is_read: Arc::new(body.is_end_stream().into()), body }
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if frame.is_none() || self.body.is_end_stream() {
            self.is_read.store(true, Relaxed);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}
