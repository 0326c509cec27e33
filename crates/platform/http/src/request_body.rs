//! A request's body, which notes how it has ended.

use std::{
    pin::Pin,
    sync::{Arc, Mutex, MutexGuard, OnceLock},
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use hyper::body::{Body, Frame, Incoming, SizeHint};

/// How a body ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum End {
    Whole,
    Broken,
}

pub struct RequestBody {
    body: Arc<Mutex<Incoming>>,
    end: Arc<OnceLock<End>>,
}

impl RequestBody {
    pub(crate) fn new(body: Incoming) -> Self {
        let end = if body.is_end_stream() { End::Whole.into() } else { OnceLock::new() };
        Self { body: Arc::new(body.into()), end: end.into() }
    }

    /// It is set once all of the body has been read, or its sender has broken it off.
    pub fn end(&self) -> Arc<OnceLock<End>> {
        self.end.clone()
    }

    /// While this lives, hyper does not learn that the handler has dropped the body.
    pub(crate) fn share(&self) -> Self {
        Self { body: self.body.clone(), end: self.end() }
    }

    fn body(&self) -> MutexGuard<'_, Incoming> {
        self.body.lock().expect("nothing panics while it holds this lock")
    }
}

impl Body for RequestBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let mut body = self.body();
        let frame = ready!(Pin::new(&mut *body).poll_frame(context));
        let _ = match &frame {
            Some(Err(_)) => self.end.set(End::Broken),
            Some(Ok(frame)) if frame.is_data() && !body.is_end_stream() => Ok(()),
            _ => self.end.set(End::Whole),
        };
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body().is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body().size_hint()
    }
}
