//! An agent that does what `docs/x402.md` says, and can be made to do otherwise.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, body::Incoming, header::HeaderValue};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::TokioExecutor,
};
use meterline_gate::{
    Binding,
    x402::{self, Bill, Need, Payment, Requirements, Settlement, Text, WirePayload},
};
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
    settled: u64,
    /// From and to, in the order signed.
    open: Vec<(u64, u64)>,
}

pub struct Answer(pub Response<Incoming>);

impl Agent {
    pub fn new(ledger: LedgerId, account: AccountId, key: SecretKey) -> Self {
        let mut tcp = HttpConnector::new();
        tcp.set_nodelay(true);
        let http = Client::builder(TokioExecutor::new()).build(tcp);
        Self { ledger, account, provider: ProviderId(0), key, pair: Arc::default(), http }
    }

    /// The highest total that it knows the hub to have.
    pub fn settled(&self) -> u64 {
        self.pair.lock().settled
    }

    /// Exactly this voucher, whatever came before.
    pub fn payment(&self, terms: &Requirements, total: u64, step: u64) -> Payment {
        let voucher =
            Voucher::sign(&self.key, self.ledger, self.account, self.provider, Amount(total));
        let binding = Some(Binding::sign(&self.key, self.ledger, &voucher, ORIGIN));
        let payload = WirePayload {
            voucher: voucher.into(),
            step: Text(Amount(step)),
            binding,
            challenge: None,
            calls: Default::default(),
        };
        Payment { x402_version: 2, accepted: terms.clone(), payload }
    }

    /// The pair's next voucher.
    pub fn sign(&self, terms: &Requirements, step: u64) -> Payment {
        let mut pair = self.pair.lock();
        let mut from = pair.settled;
        while let Some(&(_, to)) = pair.open.iter().rfind(|step| step.0 == from) {
            from = to;
        }
        pair.open.push((from, from + step));
        self.payment(terms, from + step, step)
    }

    fn answered(&self, payment: &Payment, settlement: &Settlement) {
        let (to, mut pair) = (payment.payload.voucher.total.0.0, self.pair.lock());
        let step = (to - payment.payload.step.0.0, to);
        // Another's answer may have had it taken for lost. Then it says nothing of the gap.
        let place = pair.open.iter().position(|&open| open == step);
        let earlier = place.inspect(|&place| _ = pair.open.remove(place)).unwrap_or(0);
        let newest = settlement.extra.voucher.map(Voucher::from);
        let ours = newest.filter(|newest| newest.is_signed_by(&self.key.public(), self.ledger));
        let known = if settlement.success { to } else { ours.map_or(0, |ours| ours.total.0) };
        pair.settled = pair.settled.max(known);
        let lost = pair.open[..earlier].iter().position(|step| step.0 == pair.settled);
        if let (Some(lost), Some("meterline_early")) = (lost, settlement.error_reason.as_deref()) {
            pair.open.remove(lost);
        }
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

    /// Pays `step`, and signs again after each correction.
    pub async fn buy(&self, url: &str, terms: &Requirements, step: u64, body: &Value) -> Answer {
        for _ in 0..5 {
            let payment = self.sign(terms, step);
            let answer = self.send(url, &payment, body).await;
            self.answered(&payment, &answer.settlement());
            let reason = answer.reason();
            if !["replay", "superseded", "underpaid", "early"].iter().any(|it| reason.ends_with(it))
            {
                return answer;
            }
        }
        panic!("corrected five times");
    }

    /// Opens a stream, paying in full.
    pub async fn chat(&self, origin: &str, terms: &Requirements, prompt: Prompt) -> Reader {
        let url = format!("{origin}{CHAT}");
        let answer = self.buy(&url, terms, terms.amount.0.0, &prompt.body()).await;
        Reader { permits: prompt.permits(), ..self.reader(origin, terms, answer) }
    }

    pub fn reader(&self, origin: &str, terms: &Requirements, answer: Answer) -> Reader {
        assert_eq!(answer.status(), 200, "{}", answer.reason());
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
    Need(Need),
    Stopped(serde::de::IgnoredAny),
    Bill(Bill),
    /// `[DONE]`, or an error's code.
    End(String),
}

impl Reader {
    pub async fn next(&mut self) -> Event {
        while !self.text.contains("\n\n") {
            let data = self.body.frame().await.unwrap().unwrap().into_data().unwrap();
            self.text.push_str(str::from_utf8(&data).unwrap());
        }
        let event: String = self.text.drain(..self.text.find("\n\n").unwrap() + 2).collect();
        if let Some(note) = event.strip_prefix(x402::NOTE_PREFIX) {
            return serde_json::from_str(note).unwrap();
        }
        let (_, data) = event.trim().split_once("data: ").unwrap();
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
        let (agent, terms) = (self.agent.clone(), self.terms.clone());
        let url = format!("{}{}", self.origin, need.url);
        self.paying.push(tokio::spawn(async move {
            let began = Instant::now();
            let answer = agent.buy(&url, &terms, need.amount.0.0, &Value::Null).await;
            assert_eq!(answer.json().await["success"], true);
            began.elapsed()
        }));
    }

    /// Pays for and reads the stream until it has had `tokens`.
    pub async fn read_to(&mut self, tokens: usize) {
        while self.delays.len() < tokens {
            match self.next().await {
                Event::Token => {}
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
