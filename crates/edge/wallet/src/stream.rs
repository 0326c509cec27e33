//! Reads a model's event stream: takes the gateway's notes out, and makes sure that an early end is
//! an error. This is "Streams" in `docs/x402.md`.

use memchr::memmem;
use meterline_billing::{
    Splitter, event_data,
    x402::{self, Bill, NOTE_PREFIX},
};
use serde::Deserialize;
use serde_json::Value;

use crate::{Call, Need, PaymentError, Transport};

const MAX_EVENT_BYTES: usize = 16 << 20;
/// The `type` of the event that completes a stream. Chat streams end with `[DONE]` instead.
const LAST_EVENTS: [&str; 3] = ["message_stop", "response.completed", "response.incomplete"];

#[derive(Default)]
pub struct StreamReader {
    events: Splitter,
    is_billed: bool,
    is_complete: bool,
}

/// Why [`StreamReader::take`] stopped.
pub enum Taken {
    /// No whole event is left.
    All,
    /// [Pay this](Call::top_up) while reading goes on.
    UpTo(Need),
}

impl StreamReader {
    /// Adds a chunk. All earlier events must have been taken.
    pub fn push(&mut self, chunk: &[u8]) -> Result<(), PaymentError> {
        let too_long = |_| PaymentError::new("bad_response", "an event of the stream is too long");
        self.events.push_within(chunk, MAX_EVENT_BYTES).map_err(too_long)
    }

    /// Adds the caller's events to `out`. Those before an error are paid for, and are added too.
    pub fn take<T: Transport>(
        &mut self,
        call: &Call<T>,
        out: &mut Vec<u8>,
    ) -> Result<Taken, PaymentError> {
        while let Some(event) = self.events.next() {
            let Some(note) = event.strip_prefix(NOTE_PREFIX.as_bytes()) else {
                if is_last(call, event)? {
                    // Clients stop reading at the last event, so a missing bill is reported in its place.
                    if !self.is_billed {
                        call.check_bill(None)?;
                    }
                    self.is_complete = true;
                }
                out.extend_from_slice(event);
                continue;
            };
            let note: Value = serde_json::from_slice(note).unwrap_or_default();
            if let Some(need) = note.get("need").filter(|_| !self.is_billed) {
                call.note_need();
                return Need::parse(x402::Need::deserialize(need).ok().as_ref()).map(Taken::UpTo);
            } else if let Some(bill) = note.get("bill") {
                call.check_bill(Bill::deserialize(bill).ok().as_ref())?;
                self.is_billed = true;
            } else if let Some(error) = note.get("stopped") {
                return Err(failure(call, error));
            }
        }
        Ok(Taken::All)
    }

    /// Checks a stream of which no more will come, for that `cause`.
    pub fn finish<T: Transport>(&self, call: &Call<T>, cause: &str) -> Result<(), PaymentError> {
        if self.is_complete {
            return Ok(());
        }
        call.note_unanswered();
        let broken = PaymentError::new("stream_broken", format!("the stream ended early: {cause}"));
        Err(call.declined().unwrap_or(broken))
    }
}

fn is_last<T: Transport>(call: &Call<T>, event: &[u8]) -> Result<bool, PaymentError> {
    let data = event_data(event);
    // Most events are output, and pass without being parsed.
    let occurs = |word: &&str| memmem::find(&data, word.as_bytes()).is_some();
    if !LAST_EVENTS.iter().chain(&["\"error\""]).any(occurs) {
        return Ok(*data == *b"[DONE]");
    }
    let body: Value = serde_json::from_slice(&data).unwrap_or_default();
    if body["type"] == "error" {
        return Err(failure(call, body.get("error").filter(|it| it.is_object()).unwrap_or(&body)));
    }
    Ok(LAST_EVENTS.iter().any(|last| body["type"] == *last))
}

fn failure<T: Transport>(call: &Call<T>, error: &Value) -> PaymentError {
    let code = error["code"].as_str().unwrap_or("upstream_failed");
    let ours = call.declined().filter(|_| matches!(code, "payment_declined" | "payment_timeout"));
    let message = error["message"].as_str().unwrap_or("no reason given");
    ours.unwrap_or_else(|| PaymentError::new(code, message))
}
