//! Passes an answer on as it arrives. If it cannot be completed, the client's connection is cut.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::{Body as _, Frame};
use meterline_gate::{shared::Answer, x402::StreamError};
use meterline_http::{Body, BodyError, boxed, full};
use meterline_wallet::{
    AnswerProgress, Content, Delivery, Need, PaymentError, StreamReader, Taken,
};
use tokio::{task::JoinHandle, time::timeout};

use crate::{
    tool_calls::Followed,
    upstream::{ANSWER_TIMEOUT, PAYMENT_TIMEOUT},
};

pub fn deliver(call: Followed, content: Content<Answer>, delivery: Delivery) -> Body {
    match (delivery, content) {
        (Delivery::Metered, content) => {
            let (call, reader) = (Arc::new(call), StreamReader::default());
            body_of(Metered { call, body: open(content), reader, payment: None, failure: None })
        }
        (_, Content::Whole(bytes)) => full(bytes),
        (Delivery::Paid, Content::Arriving(answer)) => {
            let (progress, left) = (Some(AnswerProgress::default()), answer.size_hint().exact());
            body_of(Download { call, body: open_paid(Content::Arriving(answer)), progress, left })
        }
        (Delivery::Unpaid, content) => {
            body_of(Download { call, body: open(content), progress: None, left: None })
        }
    }
}

pub trait Source: Send + 'static {
    fn next(&mut self) -> impl Future<Output = Result<Option<Bytes>, BodyError>> + Send;
}

pub fn body_of(source: impl Source) -> Body {
    let frames = stream::try_unfold(source, |mut source| async move {
        Ok(source.next().await?.map(|chunk| (Frame::data(chunk), source)))
    });
    StreamBody::new(frames).boxed_unsync()
}

fn open(content: Content<Answer>) -> Body {
    match content {
        Content::Whole(bytes) => full(bytes),
        Content::Arriving(answer) => boxed(answer),
    }
}

/// An answer with neither a length nor chunks never shows that it is whole, so its end is a break.
fn open_paid(content: Content<Answer>) -> Body {
    match content {
        Content::Arriving(answer) if answer.is_unframed() => {
            let end = stream::iter([Err("the answer ended with its connection".into())]);
            StreamBody::new(BodyStream::new(boxed(answer)).chain(end)).boxed_unsync()
        }
        content => open(content),
    }
}

pub async fn read(body: &mut Body) -> Result<Option<Bytes>, BodyError> {
    let frame = timeout(ANSWER_TIMEOUT, body.frame()).await?.transpose()?;
    Ok(frame.map(|frame| frame.into_data().unwrap_or_default()))
}

/// Any answer but a model's stream. One that was paid for is fetched again if it breaks off.
struct Download {
    call: Followed,
    body: Body,
    progress: Option<AnswerProgress>,
    /// How many bytes of a paid answer are yet to be passed on, if it has a length.
    left: Option<u64>,
}

impl Source for Download {
    /// The log has a call's end before its client has, so that no restart lists it as unanswered.
    async fn next(&mut self) -> Result<Option<Bytes>, BodyError> {
        let part = self.next_part().await.inspect_err(|_| self.call.note_end())?;
        match &part {
            Some(part) => self.call.note_body(part),
            None => self.call.note_end(),
        }
        let length = part.as_ref().map_or(0, |it| it.len() as u64);
        self.left = self.left.map(|left| left.saturating_sub(length));
        if self.progress.is_some() && (part.is_none() || self.left == Some(0)) {
            self.call.note_answered();
            self.call.transport().log.flush().await;
        }
        Ok(part)
    }
}

impl Download {
    async fn next_part(&mut self) -> Result<Option<Bytes>, BodyError> {
        let Some(progress) = &mut self.progress else { return read(&mut self.body).await };
        loop {
            match read(&mut self.body).await {
                Ok(Some(chunk)) => match progress.new_part(chunk) {
                    Some(part) => return Ok(Some(part)),
                    None => break,
                },
                Ok(None) if progress.is_level() => return Ok(None),
                Err(_) if progress.restart() => match self.call.fetch_again().await {
                    Some(response) => self.body = open_paid(response.into_body()),
                    None => break,
                },
                _ => break,
            }
        }
        self.call.note_unanswered();
        Err("the answer broke off, and the provider did not repeat it".into())
    }
}

/// A model's stream. It pays in a task of its own, so that reading goes on meanwhile.
struct Metered {
    call: Arc<Followed>,
    body: Body,
    reader: StreamReader,
    payment: Option<JoinHandle<()>>,
    failure: Option<PaymentError>,
}

impl Metered {
    /// Adds the next events to `out`, unless the stream is over.
    async fn read_events(&mut self, out: &mut Vec<u8>) -> Result<(), PaymentError> {
        loop {
            if let Taken::UpTo(need) = self.reader.take(&self.call, out)? {
                self.pay(need).await?;
                continue;
            }
            if !out.is_empty() {
                return Ok(());
            }
            match self.call.wait_for_bytes(read(&mut self.body)).await {
                Ok(Some(chunk)) => self.reader.push(&chunk)?,
                Ok(None) => return self.reader.finish(&self.call, "the connection was closed"),
                Err(error) => return self.reader.finish(&self.call, &error.to_string()),
            }
        }
    }

    /// It makes one payment at a time, so that a provider cannot fill our memory with needs.
    async fn pay(&mut self, need: Need) -> Result<(), PaymentError> {
        if let Some(last) = self.payment.take()
            && timeout(2 * PAYMENT_TIMEOUT, last).await.is_err()
        {
            let message = "the provider asks for more before it has answered the last payment";
            return Err(PaymentError::new("bad_response", message));
        }
        let call = self.call.clone();
        self.payment = Some(tokio::spawn(async move { _ = call.top_up(need).await }));
        Ok(())
    }
}

impl Source for Metered {
    /// Some clients ignore an error event, and others a cut connection. So a failure gives both.
    async fn next(&mut self) -> Result<Option<Bytes>, BodyError> {
        if let Some(error) = self.failure.take() {
            // Hyper drops what it has buffered when a body fails, and writes it when a body waits.
            tokio::task::yield_now().await;
            return Err(error.into());
        }
        let mut out = Vec::new();
        self.call.note_reading(true);
        if let Err(error) = self.read_events(&mut out).await {
            self.call.close();
            self.call.transport().log.flush().await;
            StreamError { code: &error.code, message: error.message.clone() }.write(&mut out);
            self.failure = Some(error);
        }
        self.call.note_reading(false);
        Ok((!out.is_empty()).then(|| out.into()))
    }
}

impl Drop for Metered {
    /// A payment under way then ends with its next reply.
    fn drop(&mut self) {
        self.call.close();
    }
}
