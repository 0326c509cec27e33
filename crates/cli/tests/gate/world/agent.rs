//! An agent that does what `docs/x402.md` says, and can be made to do otherwise.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, body::Incoming, header::HeaderValue};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use meterline_gate::x402::{self, Bill, Need, Payload, Payment, Requirements, Settlement};
use meterline_host::{Os, System};
use meterline_orders::{CallId, Order};
use meterline_protocol::{AccountId, Amount, LedgerId, ProviderId, SecretKey, Voucher};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use tokio::{sync::Semaphore, task::JoinHandle, time::Instant};

use super::{
    ORIGIN,
    api::{CHAT, DAWN, Prompt},
};

#[derive(Clone)]
pub struct Agent {
    ledger: LedgerId,
    pub account: AccountId,
    pub provider: ProviderId,
    pub key: SecretKey,
    pair: Arc<Mutex<Pair>>,
    http: Client<HttpConnector, Full<Bytes>>,
}

#[derive(Default)]
struct Pair {
    /// The highest total that it has signed or been shown, and that was not refused.
    total: u64,
    /// The last `seq` of any of its calls.
    seq: u32,
    /// How many streams it has opened.
    streams: u32,
}

pub struct Answer(pub Response<Incoming>);

impl Agent {
    pub fn new(ledger: LedgerId, account: AccountId, key: SecretKey) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        let http = Client::builder(TokioExecutor::new()).build(tcp);
        Self { ledger, account, provider: ProviderId(0), key, pair: Arc::default(), http }
    }

    pub fn total(&self) -> u64 {
        self.pair.lock().total
    }

    fn voucher(&self, total: u64) -> Voucher {
        Voucher::sign(&self.key, self.ledger, self.account, self.provider, Amount(total))
    }

    /// The first order of a new call, with exactly this voucher.
    pub fn payment(&self, terms: &Requirements, total: u64, limit: u64) -> Payment {
        let random = u128::from(Os.random()) << 64 | u128::from(Os.random());
        let payload = Payload::for_new_call(
            &self.key,
            self.ledger,
            CallId::new(Os.unix_ms(), random),
            self.voucher(total),
            Amount(limit),
            ORIGIN,
        );
        Payment { x402_version: 2, accepted: terms.clone(), payload }
    }

    /// A later order of `call`.
    pub fn order(
        &self,
        terms: &Requirements,
        call: CallId,
        total: u64,
        limit: u64,
        unanswered: &[CallId],
    ) -> Payment {
        let Pair { seq, .. } = &mut *self.pair.lock();
        *seq += 1;
        let (signer, voucher, unanswered) =
            (self.key.public(), self.voucher(total), unanswered.into());
        let order = Order {
            signer,
            voucher,
            call,
            seq: *seq,
            limit: Amount(limit),
            unanswered,
            reserve: None,
        };
        let payload = Payload::sign(&self.key, self.ledger, order, ORIGIN);
        Payment { x402_version: 2, accepted: terms.clone(), payload }
    }

    /// The same order with the next `seq`.
    pub fn retry(&self, Payment { accepted, payload, .. }: &Payment) -> Payment {
        let order = payload.order.as_ref().unwrap();
        self.order(accepted, order.call, payload.voucher.total.0.0, order.limit.0.0, &[])
    }

    fn raise_total(&self, step: u64) -> u64 {
        let mut pair = self.pair.lock();
        pair.total += step;
        pair.total
    }

    pub async fn call(&self, line: &str, header: Option<HeaderValue>, body: &Value) -> Answer {
        let (method, url) = line.split_once(' ').unwrap();
        let mut request = Request::builder().method(method).uri(url);
        request.headers_mut().unwrap().extend(header.map(|header| (x402::SIGNATURE, header)));
        let request = request.header("meterline-payer", "forged");
        let body = if body.is_null() { String::new() } else { body.to_string() };
        Answer(self.http.request(request.body(body.into()).unwrap()).await.unwrap())
    }

    pub async fn send(&self, url: &str, payment: &Payment, body: &Value) -> Answer {
        self.call(&format!("POST {url}"), Some(x402::to_header(payment)), body).await
    }

    /// Orders a call at the terms' amount, and pays `step` with it.
    pub async fn buy(&self, url: &str, terms: &Requirements, step: u64, body: &Value) -> Answer {
        for _ in 0..5 {
            let total = self.raise_total(step);
            let answer = self.send(url, &self.payment(terms, total, terms.amount.0.0), body).await;
            let (Settlement { success, extra, .. }, mut pair) =
                (answer.settlement(), self.pair.lock());
            let is_unpaid = !success && extra.receipt.is_none();
            if is_unpaid && pair.total == total {
                pair.total -= step;
            }
            pair.total = pair.total.max(extra.total.map_or(0, |total| total.0.0));
            if !is_unpaid || answer.reason() != "meterline_short" {
                return answer;
            }
        }
        panic!("its total was out of date five times");
    }

    /// Raises the limit of the call that asked, and pays `step` with it.
    pub async fn pay(&self, origin: &str, terms: &Requirements, need: &Need, step: u64) -> Answer {
        let order = self.order(terms, call_of(need), self.raise_total(step), need.limit.0.0, &[]);
        self.send(&format!("{origin}{}", need.url), &order, &Value::Null).await
    }

    pub async fn decline(&self, origin: &str, terms: &Requirements, need: &Need) -> Answer {
        let limit = need.limit.0 - need.amount.0;
        let header = x402::to_header(&self.order(terms, call_of(need), 0, limit.0, &[]));
        self.call(&format!("DELETE {origin}{}", need.url), Some(header), &Value::Null).await
    }

    /// Opens a stream, paying in full.
    pub async fn chat(&self, origin: &str, terms: &Requirements, prompt: Prompt) -> Reader {
        let url = format!("{origin}{CHAT}");
        let answer = self.buy(&url, terms, terms.amount.0.0, &prompt.body()).await;
        Reader { permits: prompt.permits(), ..self.reader(origin, terms, answer) }
    }

    pub fn reader(&self, origin: &str, terms: &Requirements, answer: Answer) -> Reader {
        assert_eq!(answer.status(), 200, "{}", answer.reason());
        self.pair.lock().streams += 1;
        Reader {
            agent: self.clone(),
            origin: origin.into(),
            terms: terms.clone(),
            body: answer.0.into_body(),
            text: String::new(),
            permits: None,
            delays: Vec::new(),
            slowest: Duration::ZERO,
            paying: Vec::new(),
        }
    }
}

pub fn call_of(need: &Need) -> CallId {
    need.url.split_once(x402::CALL_QUERY).unwrap().1.parse().unwrap()
}

impl Answer {
    pub fn status(&self) -> u16 {
        self.0.status().as_u16()
    }

    pub fn settlement(&self) -> Settlement {
        x402::from_header(&self.0.headers()[x402::RESPONSE]).unwrap()
    }

    pub fn reason(&self) -> String {
        self.settlement().error_reason.unwrap_or_default()
    }

    pub fn credit(&self) -> u64 {
        self.settlement().extra.credit.unwrap().0.0
    }

    pub async fn text(self) -> String {
        String::from_utf8(self.0.collect().await.unwrap().to_bytes().into()).unwrap()
    }

    pub async fn json(self) -> Value {
        serde_json::from_str(&self.text().await).unwrap()
    }
}

/// Reads a stream, and insists that its tokens come once each and in order.
pub struct Reader {
    agent: Agent,
    origin: String,
    terms: Requirements,
    body: Incoming,
    text: String,
    /// Lets the API make its next token, if the stream is in lockstep.
    pub permits: Option<Arc<Semaphore>>,
    /// For each token so far, how long after it was made it was read.
    pub delays: Vec<Duration>,
    /// The longest that one of its payments took, once it has ended.
    pub slowest: Duration,
    paying: Vec<JoinHandle<Duration>>,
}

#[derive(Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Event {
    Token,
    KeepAlive,
    Need(Need),
    Stopped(serde::de::IgnoredAny),
    Bill(Bill),
    Padding(serde::de::IgnoredAny),
    /// `[DONE]`, or an error's code.
    End(String),
}

impl Reader {
    pub async fn next(&mut self) -> Event {
        loop {
            match self.next_or_padding().await {
                Event::Padding(_) => {}
                event => return event,
            }
        }
    }

    async fn next_or_padding(&mut self) -> Event {
        while !self.text.contains("\n\n") {
            let data = self.body.frame().await.unwrap().unwrap().into_data().unwrap();
            self.text.push_str(str::from_utf8(&data).unwrap());
        }
        let event: String = self.text.drain(..self.text.find("\n\n").unwrap() + 2).collect();
        if let Some(note) = event.strip_prefix(x402::NOTE_PREFIX) {
            return serde_json::from_str(note).unwrap();
        }
        let Some((_, data)) = event.trim().split_once("data: ") else { return Event::KeepAlive };
        match data.split(['<', '>']).nth(1) {
            Some(token) => {
                assert!(!data.contains("usage"), "running counts are the gateway's alone");
                self.permits.iter().for_each(|permits| permits.add_permits(1));
                let (number, made) = token.split_once(' ').unwrap();
                assert_eq!(number.parse(), Ok(self.delays.len()));
                self.delays.push(DAWN.elapsed() - Duration::from_micros(made.parse().unwrap()));
                Event::Token
            }
            None => {
                let error = serde_json::from_str::<Value>(data).unwrap_or_default();
                Event::End(error["error"]["code"].as_str().unwrap_or(data).into())
            }
        }
    }

    /// Pays beside the reading.
    pub fn pay(&mut self, need: Need) {
        let (agent, terms, origin) = (self.agent.clone(), self.terms.clone(), self.origin.clone());
        self.paying.push(tokio::spawn(async move {
            let began = Instant::now();
            let mut answer = agent.pay(&origin, &terms, &need, need.amount.0.0).await;
            // A parallel stream can take this money before its own has come. What is signed covers both.
            while answer.reason() == "meterline_short" {
                assert!(agent.pair.lock().streams > 1, "an only stream's payment was short");
                assert!(answer.settlement().extra.need.unwrap().0.0 <= agent.total());
                answer = agent.pay(&origin, &terms, &need, 0).await;
            }
            assert!(["", "meterline_closed"].contains(&&*answer.reason()), "{}", answer.reason());
            answer.text().await;
            began.elapsed()
        }));
    }

    /// Pays for and reads the stream until it has had `tokens`.
    pub async fn read_to(&mut self, tokens: usize) {
        while self.delays.len() < tokens {
            match self.next().await {
                Event::Token | Event::KeepAlive | Event::Padding(_) => {}
                Event::Need(need) => self.pay(need),
                other => panic!("{other:?} after {} tokens", self.delays.len()),
            }
        }
    }

    /// Reads the end, which must come next, and waits for the payments under way.
    pub async fn end(&mut self) -> (Bill, String) {
        let mut first = self.next().await;
        while let Event::Need(need) = first {
            self.pay(need);
            first = self.next().await;
        }
        let ending = (first, self.next().await);
        let (Event::Bill(bill), Event::End(end)) = ending else { panic!("{ending:?}") };
        match self.body.frame().await {
            None => assert_eq!(end, "[DONE]", "a stream that ends early must be cut"),
            Some(rest) => assert!(rest.is_err() && end != "[DONE]", "{end}"),
        }
        for paying in self.paying.drain(..) {
            self.slowest = self.slowest.max(paying.await.unwrap());
        }
        (bill, end)
    }
}
