//! Connections to the API, each driven by whoever reads its answer.
//!
//! Hyper's own pool gives a connection a task, which hands over one chunk for each switch of
//! tasks. Here one task reads all that has come, and passes it on in one write.

use std::{
    collections::VecDeque,
    error::Error,
    future::poll_fn,
    io::{self, Write},
    mem,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker, ready},
    time::Duration,
};

use anyhow::{Context as _, Result};
use bytes::Bytes;
use flate2::write::MultiGzDecoder;
use http_body_util::{BodyExt, Limited};
use hyper::{
    HeaderMap, Request, Response, Uri,
    body::{Body as _, Frame, Incoming, SizeHint},
    client::conn::http1::{Builder, Connection, SendRequest},
    header::{CONNECTION, CONTENT_LENGTH, HeaderValue, TRANSFER_ENCODING},
};
use hyper_rustls::{HttpsConnector, MaybeHttpsStream};
use hyper_util::rt::TokioIo;
use meterline_http::{Dialler, Mute, PerLoop, Wire};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::Instant,
};
use tower_service::Service;

use super::{
    call_alias::IdRestorer, departure::Departure, framing::is_whole_json, key_mask::KeyMask,
    spool::PIECE_BYTES,
};
use crate::http::{self, Body, NextFrame};

/// Below the 5 s after which Node and uvicorn close an idle connection, so we never race them.
const IDLE: Duration = Duration::from_secs(4);
/// Gunicorn closes after 2 s, and a request that crosses that close may have run, so it cannot be
/// sent again. One that is passed on with a body therefore takes only a line that has just answered.
const FRESH: Duration = Duration::from_secs(1);
const MOST_IDLE: usize = 1024;

/// Oldest first, and since when.
type Idle = Arc<Mutex<VecDeque<(Line, Instant)>>>;

pub struct Lines {
    connector: HttpsConnector<Dialler>,
    origin: Uri,
    idle: PerLoop<Idle>,
    /// A call can outlive its client's connection, so the limit on those does not bound these.
    pub(super) descriptors: Arc<Semaphore>,
}

struct Line {
    sender: SendRequest<Body>,
    /// `None` once it has closed.
    connection: Option<Box<Connection<MaybeHttpsStream<TokioIo<Wire>>, Body>>>,
    mute: Mute,
    /// Whether it has carried an earlier request.
    is_used: bool,
    /// When its last answer began. The server has counted it idle from no earlier.
    answered: Instant,
    _descriptor: OwnedSemaphorePermit,
}

/// The body of the API's answer.
pub struct Answer {
    /// Dropped first, which lets its line read on to the end.
    body: Incoming,
    loan: Loan,
    /// Whether only the close of the connection marks its end.
    is_close_delimited: bool,
    /// What is left of it, if all of it was read ahead.
    whole: Option<Bytes>,
    gzip: Option<Box<MultiGzDecoder<Vec<u8>>>>,
    ids: Option<Box<IdRestorer>>,
    mask: Option<Box<KeyMask>>,
}

/// Gives a line back, if it may and can take another request.
struct Loan(Option<Line>, Option<Idle>);

/// Whether another request may follow this one on its connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reuse {
    Allowed,
    /// A handler that refuses a request is the likeliest to leave its body unread.
    AfterSuccess,
    /// We send no other.
    Avoided,
    /// The API is also told to read no other.
    Forbidden,
}

impl Lines {
    pub fn new(connector: HttpsConnector<Dialler>, origin: Uri, most: usize) -> Self {
        let descriptors = Arc::new(Semaphore::new(most.min(Semaphore::MAX_PERMITS)));
        Self { connector, origin, idle: PerLoop::new(Idle::default), descriptors }
    }

    /// Connections to another origin, within the same limit.
    pub fn sibling(&self, connector: HttpsConnector<Dialler>, origin: Uri) -> Self {
        Self {
            connector,
            origin,
            idle: PerLoop::new(Idle::default),
            descriptors: self.descriptors.clone(),
        }
    }

    /// Whether no further connection can be opened.
    pub fn is_full(&self) -> bool {
        self.descriptors.available_permits() == 0
    }

    pub fn close_idle(&self) {
        self.idle.all().for_each(|it| it.lock().clear());
    }

    /// Connections to the same origin that no other request shares.
    pub fn apart(&self) -> Self {
        self.sibling(self.connector.clone(), self.origin.clone())
    }

    pub async fn send(&self, mut request: Request<Body>, reuse: Reuse) -> Result<Response<Answer>> {
        if reuse == Reuse::Forbidden {
            request.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        loop {
            let mut line =
                match self.reuse(if reuse == Reuse::Allowed { Duration::MAX } else { FRESH }) {
                    Some(line) => line,
                    None => Box::pin(self.connect()).await?,
                };
            request.extensions().get().inspect(|it: &&Departure| it.note());
            let mut head = pin!(line.sender.try_send_request(request));
            match poll_fn(|context| line.drive(context, |it| head.as_mut().poll(it))).await {
                Ok(response) => {
                    line.answered = Instant::now();
                    let may_return = reuse == Reuse::Allowed
                        || (reuse == Reuse::AfterSuccess && response.status().is_success());
                    let loan = Loan(Some(line), may_return.then(|| self.idle.own().clone()));
                    let is_close_delimited = !is_framed(response.headers());
                    let answer = |body| Answer {
                        body,
                        loan,
                        is_close_delimited,
                        whole: None,
                        gzip: None,
                        ids: None,
                        mask: None,
                    };
                    return Ok(response.map(answer));
                }
                // It comes back only if none of it was sent.
                Err(mut error) => match error.take_message().filter(|_| line.is_used) {
                    Some(unsent) => request = unsent,
                    None => return Err(error.into_error().into()),
                },
            }
        }
    }

    fn reuse(&self, oldest_answer: Duration) -> Option<Line> {
        // Another loop hears of its lines' events, so they serve only if no new one can be had.
        let pop = |idle: &Idle| {
            // One that is too old is left for other requests, unless we need its descriptor.
            idle.lock().pop_back_if(|it| it.0.answered.elapsed() < oldest_answer || self.is_full())
        };
        let from_others = || self.idle.all().take_while(|_| self.is_full()).find_map(pop);
        loop {
            let (mut line, since) = pop(self.idle.own()).or_else(from_others)?;
            if since.elapsed() < IDLE && line.answered.elapsed() < oldest_answer && line.is_ready()
            {
                return Some(line);
            }
        }
    }

    async fn connect(&self) -> Result<Line> {
        let descriptor = self.descriptors.clone().try_acquire_owned();
        let _descriptor = descriptor.context("`ulimit -n` allows no more connections to it")?;
        let mut connector = self.connector.clone();
        poll_fn(|context| connector.poll_ready(context))
            .await
            .map_err(anyhow::Error::from_boxed)?;
        let stream =
            connector.call(self.origin.clone()).await.map_err(anyhow::Error::from_boxed)?;
        let mute = match &stream {
            MaybeHttpsStream::Http(wire) => wire.inner().mute(),
            MaybeHttpsStream::Https(tls) => tls.inner().get_ref().0.inner().inner().mute(),
        };
        let (sender, connection) =
            Builder::new().max_buf_size(http::BUFFER).handshake(stream).await?;
        Ok(Line {
            sender,
            connection: Some(connection.into()),
            mute,
            is_used: false,
            answered: Instant::now(),
            _descriptor,
        })
    }
}

impl Line {
    /// Polls for something that only this connection's progress can bring, so only the
    /// connection needs to wake us. Its errors come that way too.
    fn drive<T>(
        &mut self,
        context: &mut Context,
        mut outcome: impl FnMut(&mut Context) -> Poll<T>,
    ) -> Poll<T> {
        let unheard = &mut Context::from_waker(Waker::noop());
        if let Poll::Ready(outcome) = outcome(unheard) {
            return Poll::Ready(outcome);
        }
        self.connection.take_if(|connection| Pin::new(connection).poll(context).is_ready());
        outcome(if self.connection.is_some() { unheard } else { context })
    }

    /// Takes in what has come meanwhile: the end of the last answer, or word that the API hung up.
    fn is_ready(&mut self) -> bool {
        let _ = self.drive(&mut Context::from_waker(Waker::noop()), |_| Poll::<()>::Pending);
        self.connection.is_some() && self.sender.is_ready()
    }
}

/// Whether a response with these headers has a length or chunks.
fn is_framed(headers: &HeaderMap) -> bool {
    match headers.get_all(TRANSFER_ENCODING).iter().next_back() {
        Some(codings) => codings.as_bytes().to_ascii_lowercase().ends_with(b"chunked"),
        None => headers.contains_key(CONTENT_LENGTH),
    }
}

impl Answer {
    fn line(&self) -> &Line {
        self.loan.0.as_ref().expect("it is given back only when dropped")
    }

    pub(super) fn is_on_used_line(&self) -> bool {
        self.line().is_used
    }

    pub(super) fn mute(&self) -> &Mute {
        &self.line().mute
    }

    /// Whether a crash of the API would look just like its end.
    pub fn is_unframed(&self) -> bool {
        self.is_close_delimited && !self.body.is_end_stream()
    }

    /// Reads a short answer to its end, and says whether its JSON shows it to be whole. If not, it is spent.
    pub async fn read_whole_json(&mut self) -> bool {
        let read = Limited::new(&mut *self, PIECE_BYTES).collect().await;
        self.whole = read.ok().map(|body| body.to_bytes()).filter(|body| is_whole_json(body));
        self.whole.is_some()
    }

    /// Decompresses it as it is read. It then ends at the first bytes that are not gzip, so this is
    /// only for an answer whose text shows whether it is whole.
    pub fn gunzip(&mut self) {
        self.gzip = Some(MultiGzDecoder::new(Vec::new()).into());
    }

    /// Makes it empty, and leaves the API's bytes unread.
    pub(super) fn discard(&mut self) {
        self.whole = Some(Bytes::new());
    }

    pub(super) fn restore_ids(mut self) -> Self {
        self.ids = Some(Box::default());
        self
    }

    pub(super) fn mask_keys(&mut self, mask: KeyMask) {
        self.mask = Some(mask.into());
    }

    fn poll_unmasked(&mut self, context: &mut Context) -> NextFrame {
        let Self { body, loan, is_close_delimited, whole, gzip, ids, .. } = self;
        if let Some(rest) = whole.as_mut().map(mem::take) {
            return Poll::Ready((!rest.is_empty()).then(|| Ok(Frame::data(rest))));
        }
        let line = loan.0.as_mut().expect("it is given back only when dropped");
        match line.drive(context, |it| Pin::new(&mut *body).poll_frame(it)) {
            // Many servers close without TLS's `close_notify`. We take that as we do over plain HTTP.
            Poll::Ready(Some(Err(error))) if *is_close_delimited && is_orderly_close(&error) => {
                Poll::Ready(None)
            }
            Poll::Ready(Some(Ok(frame))) => Poll::Ready(match (gzip, ids, frame.data_ref()) {
                (_, Some(ids), Some(bytes)) => {
                    Some(Ok(Frame::data(ids.restore(bytes, body.is_end_stream()))))
                }
                (Some(gzip), _, Some(bytes)) => {
                    let decoded = gzip.write_all(bytes).and_then(|()| gzip.flush());
                    decoded.ok().map(|()| Ok(Frame::data(mem::take(gzip.get_mut()).into())))
                }
                _ => Some(Ok(frame)),
            }),
            other => other,
        }
    }
}

impl hyper::body::Body for Answer {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(mut self: Pin<&mut Self>, context: &mut Context) -> NextFrame {
        let frame = ready!(self.poll_unmasked(context)?);
        let is_last = self.is_end_stream();
        let Some(mask) = &mut self.mask else { return Poll::Ready(frame.map(Ok)) };
        Poll::Ready(match frame {
            Some(frame) => Some(Ok(frame.map_data(|bytes| mask.apply(&bytes, is_last)))),
            None => (mask.held_bytes() > 0).then(|| Ok(Frame::data(mask.apply(&[], true)))),
        })
    }

    fn is_end_stream(&self) -> bool {
        self.whole.as_ref().map_or(self.body.is_end_stream(), Bytes::is_empty)
    }

    fn size_hint(&self) -> SizeHint {
        if self.whole.as_ref().is_some_and(Bytes::is_empty) {
            return SizeHint::with_exact(0);
        }
        let held = self.ids.as_ref().map_or(0, |ids| ids.held_bytes())
            + self.mask.as_ref().map_or(0, |mask| mask.held_bytes());
        let rest = self.body.size_hint().exact().filter(|_| self.gzip.is_none());
        rest.map_or_else(SizeHint::new, |rest| SizeHint::with_exact(rest + held))
    }
}

/// Whether an answer ended because the API closed its connection, and did not reset it.
pub fn is_orderly_close(error: &hyper::Error) -> bool {
    let cause = error.source().and_then(|cause| cause.downcast_ref::<io::Error>());
    cause.is_some_and(|cause| cause.kind() == io::ErrorKind::UnexpectedEof)
}

impl Drop for Loan {
    fn drop(&mut self) {
        let Some(idle) = &self.1 else { return };
        let Some(mut line) = self.0.take_if(Line::is_ready) else { return };
        line.mute.set(false);
        line.is_used = true;
        let mut idle = idle.lock();
        while idle.len() >= MOST_IDLE || idle.front().is_some_and(|it| it.1.elapsed() >= IDLE) {
            idle.pop_front();
        }
        idle.push_back((line, Instant::now()));
    }
}
