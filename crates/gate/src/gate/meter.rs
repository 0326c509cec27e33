//! Releases a stream's events as fast as they are paid for.
//!
//! The upstream is read only when all that it sent before has been released, and only as fast as
//! the agent reads. So a stream that waits for money holds one read's worth of bytes.

use std::{pin::Pin, sync::Arc, time::Duration};

use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::{BodyExt, StreamBody};
use hyper::body::Frame;
use meterline_protocol::Amount;
use serde::Serialize;
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::{
    Gate,
    events::{Event, Splitter},
    lines::Answer,
    streams::{Inbox, Word},
};
use crate::{
    http::{self, Body},
    till::Funds,
    x402::{Bill, Need, Text},
};

/// How many tokens are paid for at a time.
pub const UNIT: u64 = 100;
/// How often a paused stream looks for credit, which is where a payment that lost its way ends up.
const LOOK: Duration = Duration::from_millis(250);

pub struct Meter {
    gate: Arc<Gate>,
    /// `None` once it has ended.
    upstream: Option<Answer>,
    /// Moved on at each read, which is cheaper than a new timer.
    silence: Pin<Box<Sleep>>,
    splitter: Splitter,
    /// An event that waits for money, and since when.
    unpaid: Option<(Event, Instant)>,
    /// Released, and not yet handed to the connection.
    out: Vec<u8>,
    inbox: Inbox,
    declined: bool,
    price: Amount,
    funds: Funds,
    spent: Amount,
    /// The most that we have asked the stream's funding to come to.
    asked: Amount,
    tokens: u64,
    /// How many of them have been charged for.
    counted: u64,
    outcome: &'static str,
}

/// Why a stream ends.
enum End {
    /// With the upstream's last event, if it marks one.
    Done(Bytes),
    Failed(&'static str, String),
}

impl Meter {
    /// `funds` pay for the first unit.
    pub fn body(gate: Arc<Gate>, upstream: Answer, price: Amount, funds: Funds) -> Body {
        gate.figures.streams.inc();
        let turn = gate.turns.join();
        let meter = Self {
            inbox: gate.streams.open(funds.account()),
            silence: Box::pin(sleep(gate.upstream.patience)),
            gate,
            upstream: Some(upstream),
            splitter: Splitter::default(),
            unpaid: None,
            out: Vec::new(),
            declined: false,
            price,
            funds,
            spent: Amount::ZERO,
            asked: price,
            tokens: 0,
            counted: 0,
            outcome: "hung_up",
        };
        let mut pieces = Box::pin(stream::unfold(Some(Box::new(meter)), async |meter| {
            let mut meter = meter?;
            Some(match meter.advance().await {
                Ok(()) => ((std::mem::take(&mut meter.out), meter.tokens), Some(meter)),
                Err(end) => ((meter.finish(end).await, 0), None),
            })
        }));
        // The connection writes only once we have to wait, so all that has come shares one write.
        let pieces = stream::poll_fn(move |context| {
            turn.poll(context, |context| pieces.poll_next_unpin(context)).map(|piece| {
                let (bytes, tokens) = piece?;
                if tokens > 0 {
                    turn.be_patient();
                }
                Some(Ok(Frame::data(bytes.into())))
            })
        });
        BodyExt::boxed_unsync(StreamBody::new(pieces))
    }

    /// Goes on until there is something to send.
    async fn advance(&mut self) -> Result<(), End> {
        loop {
            self.release()?;
            match &self.unpaid {
                _ if !self.out.is_empty() => return Ok(()),
                Some((_, since)) => self.await_money(*since).await?,
                None => self.read().await?,
            }
        }
    }

    /// Moves every event that is paid for to `out`.
    fn release(&mut self) -> Result<(), End> {
        loop {
            let (event, since) = match self.unpaid.take() {
                Some((event, since)) => (event, Some(since)),
                None => match self.splitter.next() {
                    Some(event) if event.last => return Err(End::Done(event.bytes)),
                    Some(event) => (event, None),
                    None => return Ok(()),
                },
            };
            let tokens = self.tokens + event.tokens;
            if event.tokens > 0 {
                self.provide_for(tokens + self.gate.config.ask_ahead_tokens);
            }
            if tokens > self.paid_tokens() {
                if since.is_none() {
                    self.gate.figures.pauses.inc();
                }
                self.unpaid = Some((event, since.unwrap_or_else(Instant::now)));
                return Ok(());
            }
            self.out.extend_from_slice(&event.bytes);
            // Written down once a unit. If we crash in between, the payer gains the difference.
            let before = std::mem::replace(&mut self.tokens, tokens);
            if before / UNIT < tokens / UNIT {
                self.charge();
            }
        }
    }

    /// Sees to the money for `tokens`: from payments, from credit, or else by asking for a unit.
    fn provide_for(&mut self, tokens: u64) {
        while self.paid_tokens() < tokens {
            if let Ok(word) = self.inbox.words.try_recv() {
                self.hear(word);
                continue;
            }
            if self.funding() < self.asked {
                return;
            }
            let had = self.funds.amount();
            self.funds.fill(had.checked_add(self.price).unwrap_or(Amount::MAX));
            if self.funds.amount() == had {
                self.asked = self.funding().checked_add(self.price).unwrap_or(Amount::MAX);
                let (url, amount) = (self.inbox.url.clone(), Text(self.price));
                let need =
                    Need { url, amount, tokens: self.tokens, paid_tokens: self.paid_tokens() };
                put(&mut self.out, "event: payment-need-voucher\n", &need);
                return;
            }
        }
    }

    fn hear(&mut self, word: Word) {
        match word {
            Word::Paid(funds) => self.funds.absorb(funds),
            Word::Declined => self.declined = true,
        }
    }

    async fn await_money(&mut self, since: Instant) -> Result<(), End> {
        let seconds = self.gate.config.payment_timeout_s.get();
        let unpaid = |code, why| Err(End::Failed(code, format!("the stream stops here: {why}")));
        if self.declined {
            return unpaid("payment_declined", "its next tokens were not paid for".to_string());
        }
        if since.elapsed().as_secs() >= seconds.into() {
            return unpaid("payment_timeout", format!("no payment came within {seconds} s"));
        }
        match timeout(LOOK, self.inbox.words.recv()).await {
            Ok(Some(word)) => self.hear(word),
            _ => self.funds.fill(self.asked - self.spent),
        }
        Ok(())
    }

    async fn read(&mut self) -> Result<(), End> {
        let failed = |why: &str| End::Failed("upstream_failed", format!("the API failed: {why}"));
        let upstream = self.upstream.as_mut().ok_or(End::Done(Bytes::new()))?;
        let silent = async {
            self.silence.as_mut().reset(Instant::now() + self.gate.upstream.patience);
            self.silence.as_mut().await;
        };
        let frame = tokio::select! {
            biased;
            frame = upstream.frame() => frame,
            () = silent => return Err(failed("it fell silent")),
        };
        match frame {
            Some(Ok(frame)) => {
                self.splitter.push(&frame.into_data().unwrap_or_default()).map_err(failed)
            }
            Some(Err(_)) => Err(failed("it broke off")),
            None => {
                self.upstream = None;
                self.splitter.end();
                Ok(())
            }
        }
    }

    /// The last bytes: what was released, the bill, and the end.
    async fn finish(mut self: Box<Self>, end: End) -> Vec<u8> {
        let (gate, payer, mut out) =
            (self.gate.clone(), self.funds.account(), std::mem::take(&mut self.out));
        let (tokens, charged) = (self.tokens, Text(self.cost()));
        // The API's answer may end a moment after its last event, and then its line is kept.
        let _upstream = self.upstream.take();
        self.outcome = if let End::Failed(code, _) = end { code } else { "done" };
        drop(self);
        let bill = Bill { tokens, charged, credit: Text(gate.till.credit(payer)) };
        gate.till.saved().await;
        put(&mut out, "event: payment-receipt\n", &bill);
        match end {
            End::Done(last) => out.extend_from_slice(&last),
            End::Failed(code, message) => put(&mut out, "", &http::error_body(code, &message)),
        }
        out
    }

    /// All that this stream has been given.
    fn funding(&self) -> Amount {
        self.spent + self.funds.amount()
    }

    fn paid_tokens(&self) -> u64 {
        let tokens = u128::from(self.funding().0) * u128::from(UNIT) / u128::from(self.price.0);
        tokens.try_into().unwrap_or(u64::MAX)
    }

    fn cost(&self) -> Amount {
        let cost = (u128::from(self.tokens) * u128::from(self.price.0)).div_ceil(UNIT.into());
        Amount(cost.try_into().expect("released tokens were funded"))
    }

    fn charge(&mut self) {
        let cost = self.cost();
        self.funds.spend(cost - self.spent);
        self.gate.figures.tokens.inc_by(self.tokens - self.counted);
        (self.spent, self.counted) = (cost, self.tokens);
    }
}

/// However the stream ends, what was released is charged, and the rest is credit.
impl Drop for Meter {
    fn drop(&mut self) {
        self.charge();
        self.gate.figures.streams.dec();
        self.gate.figures.ends.count(self.outcome);
    }
}

fn put(out: &mut Vec<u8>, head: &str, data: &impl Serialize) {
    let data = serde_json::to_string(data).expect("keys are strings");
    out.extend_from_slice(format!("{head}data: {data}\n\n").as_bytes());
}
