//! The body of the response to a paid stream.

use std::{
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use futures_util::FutureExt;
use hyper::body::Frame;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::flow::Flow;
use crate::{gate::turns::Turn, http::BodyError};

/// A stream's last bytes, which follow its charge.
pub struct Ending {
    pub bytes: Vec<u8>,
    pub is_whole: bool,
}

/// The body sends here when it has handed over all that was released. If it is dropped instead, the
/// payer has hung up. Either way the body has let go of the flow by then.
pub type EndSignal = oneshot::Sender<oneshot::Sender<Ending>>;

pub struct StreamBody {
    turn: Turn,
    state: State,
}

enum State {
    Running(Arc<Mutex<Flow>>, EndSignal),
    /// The charge is being saved.
    Closing(oneshot::Receiver<Ending>),
    /// The error event was handed over. The connection drops unwritten bytes when a body fails, so
    /// it gets one turn to write them first.
    Flushing,
    /// The connection is cut without its final chunk, since most clients ignore an error event alone.
    Cut,
    Done,
}

impl StreamBody {
    pub fn new(turn: Turn, flow: Arc<Mutex<Flow>>, end: EndSignal) -> Self {
        Self { turn, state: State::Running(flow, end) }
    }
}

impl State {
    fn poll(
        &mut self,
        context: &mut Context,
        turn: &Turn,
    ) -> Poll<Option<Result<Vec<u8>, BodyError>>> {
        match self {
            Self::Running(flow, _) => {
                let mut flow = flow.lock();
                flow.advance(context);
                if !flow.out.is_empty() {
                    if flow.meter.has_released_text() {
                        turn.be_patient();
                    }
                    if flow.wants_input() {
                        turn.await_news();
                        flow.rest();
                    }
                    return Poll::Ready(Some(Ok(flow.take_output())));
                }
                if !flow.has_ended() {
                    return Poll::Pending;
                }
                drop(flow);
                let (reply, ending) = oneshot::channel();
                if let Self::Running(flow, end) = std::mem::replace(self, Self::Closing(ending)) {
                    drop(flow);
                    let _ = end.send(reply);
                }
                self.poll(context, turn)
            }
            Self::Closing(ending) => {
                let Ok(Ending { bytes, is_whole }) = ready!(ending.poll_unpin(context)) else {
                    *self = Self::Cut;
                    return self.poll(context, turn);
                };
                *self = if is_whole { Self::Done } else { Self::Flushing };
                Poll::Ready(Some(Ok(bytes)))
            }
            Self::Flushing => {
                *self = Self::Cut;
                context.waker().wake_by_ref();
                Poll::Pending
            }
            Self::Cut => Poll::Ready(Some(Err("the stream ended early".into()))),
            Self::Done => Poll::Ready(None),
        }
    }
}

impl hyper::body::Body for StreamBody {
    type Data = Bytes;
    type Error = BodyError;

    fn poll_frame(
        self: Pin<&mut Self>,
        context: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, BodyError>>> {
        let Self { turn, state } = self.get_mut();
        turn.poll(context, |context| state.poll(context, turn))
            .map_ok(|bytes| Frame::data(bytes.into()))
    }
}
