//! The payers. Each has the product's own wallet, and notes all that its calls send and get.

use std::{
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::{
    HeaderMap, Method,
    body::Incoming,
    header::{CONTENT_TYPE, HeaderValue},
};
use memchr::memmem;
use meterline_billing::{
    Origin, Splitter,
    x402::{self, CALL_QUERY, NOTE_PREFIX, REFUND_QUERY, Text},
};
use meterline_host::{Os, System};
use meterline_orders::CallId;
use meterline_protocol::{AccountId, AccountIndex, Amount, HubId, SecretKey};
use meterline_wallet::{
    Books, Budget, Call, Content, Entry, Environment, Lost, Options, PaymentError, Request,
    Response, Spender, StreamReader, Taken, Target, Transport, Wallet, names_terms,
};
use parking_lot::Mutex;
use serde::Deserialize;

use super::{
    api::{CALL, CHAT, MODEL, RAN, TOKEN_START, UNPAID, WORK},
    balancer::Balancer,
    records::CallRecord,
    spec::{CALL_PRICE, Load, Shop, TOKEN_PRICE},
};
use crate::{
    run::PATIENCE,
    seed::Seed,
    time::{Clock, Micros, SECOND},
};

pub const ORIGIN: &str = "https://shop.example";
/// One call in so many keeps its receipt, and a stream notes its output after so many tokens.
const SAMPLE: u8 = 16;
/// A stream's bill is within so many bytes of its end.
const TAIL_BYTES: usize = 2048;

pub fn payer_key(seed: Seed, payer: u32) -> SecretKey {
    seed.key("payer", &[payer])
}

pub fn account_of(payer: u32, hubs: usize) -> AccountId {
    let hubs = hubs as u32;
    AccountId { hub: HubId((payer % hubs) as u16), index: AccountIndex(payer / hubs) }
}

pub struct Wallets {
    seed: Seed,
    hubs: usize,
    clock: Clock,
    origin: Origin,
    spender: Arc<Spender>,
    /// Each is made at its payer's first call.
    wallets: Vec<OnceLock<Arc<Wallet>>>,
    /// The 402 of each route. Payers share it, as if they had all been here before.
    offers: [OnceLock<hyper::Response<Bytes>>; 2],
}

struct Surroundings(Clock);

impl Environment for Surroundings {
    fn now(&self) -> Duration {
        Duration::from_micros(self.0.now() as u64)
    }

    fn unix_ms(&self) -> u64 {
        Os.unix_ms()
    }

    fn random(&self) -> u128 {
        rand::random()
    }

    fn record(&self, _: Entry) {}

    fn on_payment(&self, _: meterline_wallet::Payment) {}
}

/// What the caller wants of one call.
pub struct Wish {
    /// Without one it is not paid for.
    pub payer: Option<u32>,
    pub due: Micros,
    /// 0 for a call that does not stream.
    pub tokens: u32,
}

impl Wallets {
    pub fn new(shop: &Shop, seed: Seed, clock: Clock) -> Self {
        Self {
            seed,
            hubs: shop.hubs.into(),
            clock,
            origin: ORIGIN.parse().expect("it is an origin"),
            spender: Spender { name: String::new(), budget: Budget::UNLIMITED }.into(),
            wallets: (0..shop.payers).map(|_| OnceLock::new()).collect(),
            offers: Default::default(),
        }
    }

    fn wallet(&self, payer: u32) -> Arc<Wallet> {
        let make = || {
            let (key, account) = (payer_key(self.seed, payer), account_of(payer, self.hubs));
            let options = Options { exclusive: true, ..Options::new(Budget::UNLIMITED) };
            let world = Arc::new(Surroundings(self.clock));
            Arc::new(Wallet::new(key, account, options, Books::default(), world))
        };
        self.wallets[payer as usize].get_or_init(make).clone()
    }

    /// Makes one call to its end. `on_token` is told when each token was made, and when it came.
    pub async fn call(
        &self,
        balancer: &Balancer,
        load: &Load,
        Wish { payer, due, tokens }: Wish,
        on_token: impl FnMut(Micros, Micros),
    ) -> CallRecord {
        let size = if tokens == 0 { load.answer_bytes } else { tokens as usize };
        let (gap_us, pad) = (SECOND as u32 / load.tokens_per_s, " ".repeat(load.body_bytes));
        let work = format!(r#""metadata":{{{CALL}{UNPAID}","size":{size},"gap_us":{gap_us}}}"#);
        let (path, body) = if tokens == 0 {
            (WORK, format!(r#"{{{work},"q":"{pad}"}}"#))
        } else {
            let model = format!(r#""model":"{MODEL}","stream":true,"max_tokens":{tokens}"#);
            let prompt = format!(r#""messages":[{{"role":"user","content":"{pad}"}}]"#);
            (CHAT, format!("{{{work},{model},{prompt}}}"))
        };
        let (payer_number, tokens_asked) = (payer.unwrap_or(0), tokens);
        let record = CallRecord { payer: payer_number, due, tokens_asked, ..Default::default() };
        let record = Mutex::new(record);
        let (clock, offer) = (self.clock, &self.offers[usize::from(tokens > 0)]);
        let line = Line { balancer, clock, offer, path, size, body: body.into(), record: &record };
        let making = async {
            match payer {
                Some(payer) => self.pay(payer, line, on_token).await,
                None => line.call_unpaid(on_token).await,
            }
        };
        let hung = Err(PaymentError::new("hung", ""));
        let outcome = tokio::time::timeout(PATIENCE + load.longest_stream(), making).await;
        let failure = outcome.unwrap_or(hung).err().map(|it| it.code);
        CallRecord { failure, ended: clock.now(), ..record.into_inner() }
    }

    async fn pay(
        &self,
        payer: u32,
        line: Line<'_>,
        on_token: impl FnMut(Micros, Micros),
    ) -> Result<(), PaymentError> {
        let request = Request {
            method: Method::POST,
            origin: self.origin.clone(),
            path: line.path.into(),
            body: line.body.clone(),
            spender: self.spender.clone(),
            fingerprint: None,
        };
        let mut call = Call::new(self.wallet(payer), request, line);
        let (response, delivery) = call.start().await?;
        let Some(events) = call.transport().take(response)? else { return Ok(()) };
        if delivery != meterline_wallet::Delivery::Metered {
            return Err(PaymentError::new("not_metered", ""));
        }
        let (needs, mut asked) = tokio::sync::mpsc::unbounded_channel();
        let paying = async {
            while let Some(need) = asked.recv().await {
                // The reader reports a failure, after the output that was paid for.
                let _ = call.top_up(need).await;
            }
        };
        let mut tail = Vec::new();
        let read = tokio::join!(read_paid(&call, events, needs, &mut tail, on_token), paying).0;
        call.transport().record.lock().charged = bill_in(&tail);
        call.close();
        read
    }
}

async fn read_paid(
    call: &Call<Line<'_>>,
    mut events: Incoming,
    needs: tokio::sync::mpsc::UnboundedSender<meterline_wallet::Need>,
    tail: &mut Vec<u8>,
    mut on_token: impl FnMut(Micros, Micros),
) -> Result<(), PaymentError> {
    let (mut reader, mut out) = (StreamReader::default(), Vec::new());
    call.note_reading(true);
    while let Some(Ok(frame)) = events.frame().await {
        let chunk = frame.into_data().unwrap_or_default();
        if tail.len() > 2 * TAIL_BYTES {
            tail.drain(..tail.len() - TAIL_BYTES);
        }
        tail.extend_from_slice(&chunk);
        reader.push(&chunk)?;
        loop {
            let taken = reader.take(call, &mut out);
            call.transport().note_tokens(&out, &mut on_token);
            out.clear();
            match taken? {
                Taken::UpTo(need) => drop(needs.send(need)),
                Taken::All => break,
            }
        }
    }
    reader.finish(call, "the connection ended")
}

fn bill_in(tail: &[u8]) -> Option<u64> {
    let start = format!("{NOTE_PREFIX}{{\"bill\":");
    let rest = &tail[memmem::rfind(tail, start.as_bytes())? + start.len()..];
    let bill = Charged::deserialize(&mut serde_json::Deserializer::from_slice(rest));
    Some(bill.ok()?.charged.0.0)
}

/// What the records need of a payment, of a settlement and of a bill.
#[derive(Deserialize)]
struct Payment {
    payload: Payload,
}

#[derive(Deserialize)]
struct Payload {
    voucher: Total,
    order: Named,
}

#[derive(Deserialize)]
struct Total {
    total: Text<Amount>,
}

#[derive(Deserialize)]
struct Named {
    call: CallId,
}

#[derive(Deserialize)]
struct Settlement {
    amount: Option<Text<Amount>>,
    extra: Extra,
}

#[derive(Deserialize)]
struct Extra {
    receipt: Option<String>,
}

#[derive(Deserialize)]
struct Charged {
    charged: Text<Amount>,
}

/// One call's way to the shop.
struct Line<'a> {
    balancer: &'a Balancer,
    clock: Clock,
    offer: &'a OnceLock<hyper::Response<Bytes>>,
    path: &'static str,
    size: usize,
    /// It names no call yet.
    body: Bytes,
    record: &'a Mutex<CallRecord>,
}

impl Line<'_> {
    /// The request has `name` in place of [`UNPAID`], which is as long.
    async fn post(&self, mut headers: HeaderMap, name: &str) -> Result<Response<Incoming>, Lost> {
        let mut body = self.body.to_vec();
        let at = memmem::find(&body, CALL.as_bytes()).expect("every body has it") + CALL.len();
        body[at..at + UNPAID.len()].copy_from_slice(name.as_bytes());
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("application/json"));
        self.balancer.send(Method::POST, self.path, headers, body.into()).await
    }

    async fn call_unpaid(
        &self,
        mut on_token: impl FnMut(Micros, Micros),
    ) -> Result<(), PaymentError> {
        self.note_request();
        let response = self.post(HeaderMap::new(), UNPAID).await?;
        let Some(mut events) = self.take(response)? else { return Ok(()) };
        let mut splitter = Splitter::default();
        while let Some(frame) = events.frame().await {
            let chunk = frame.map_err(|it| Lost::Broken(it.to_string()))?.into_data();
            let _ = splitter.push_within(&chunk.unwrap_or_default(), usize::MAX);
            while let Some(event) = splitter.next() {
                self.note_tokens(event, &mut on_token);
            }
        }
        Ok(())
    }

    fn note_request(&self) {
        let mut record = self.record.lock();
        record.sent.get_or_insert(self.clock.now());
        record.requests += 1;
    }

    /// Notes the call's answer, and returns its events if they are yet to come.
    fn take(&self, response: Response<Incoming>) -> Result<Option<Incoming>, PaymentError> {
        let (head, content) = response.into_parts();
        if !head.status.is_success() {
            return Err(PaymentError::new(format!("status_{}", head.status.as_u16()), ""));
        }
        let (now, mut record) = (self.clock.now(), self.record.lock());
        record.ran = head.headers.get(RAN).and_then(|it| it.to_str().ok()?.parse().ok());
        let settlement = head.headers.get(x402::RESPONSE);
        let settlement = settlement.and_then(|it| x402::from_header::<Settlement>(it).ok());
        let (amount, receipt) = settlement.map_or((None, None), |it| (it.amount, it.extra.receipt));
        if record.id.is_some_and(|id| id.0[15].is_multiple_of(SAMPLE)) {
            record.receipt = receipt.and_then(|it| borsh::from_slice(&hex::decode(it).ok()?).ok());
        }
        match content {
            Content::Arriving(events) => Ok(Some(events)),
            Content::Whole(answer) => {
                let name = record.id.map_or(UNPAID.into(), |id| id.to_string());
                record.is_garbled = !answer.starts_with(name.as_bytes())
                    || answer.len() != name.len().max(self.size);
                record.first_output = Some(now);
                record.output.push((now, CALL_PRICE));
                record.charged = amount.map(|it| it.0.0);
                Ok(None)
            }
        }
    }

    /// `events` are whole ones.
    fn note_tokens(&self, events: &[u8], on_token: &mut impl FnMut(Micros, Micros)) {
        let (now, mut record) = (self.clock.now(), self.record.lock());
        for start in memmem::find_iter(events, TOKEN_START) {
            let text = events[start + TOKEN_START.len()..].split(|it| *it == b'>').next();
            let words = text.and_then(|it| str::from_utf8(it).ok()?.split_once(' '));
            match words.and_then(|(number, made)| number.parse::<u32>().ok().zip(made.parse().ok()))
            {
                Some((number, made)) if number == record.tokens_got => {
                    record.ran.get_or_insert(made);
                    on_token(made, now);
                }
                _ => record.is_garbled = true,
            }
            record.first_output.get_or_insert(now);
            record.tokens_got += 1;
            let got = record.tokens_got;
            if got % u32::from(SAMPLE) == 1 || got == record.tokens_asked {
                record.output.push((now, TOKEN_PRICE * u64::from(got)));
            }
        }
    }

    async fn ask_terms(&self) -> Result<Response<Incoming>, Lost> {
        if let Some(offer) = self.offer.get() {
            return Ok(offer.clone().map(Content::Whole));
        }
        let response = self.post(HeaderMap::new(), &"?".repeat(UNPAID.len())).await?;
        match (names_terms(&response), response.into_parts()) {
            (true, (head, Content::Whole(body))) => {
                let offer = self.offer.get_or_init(|| hyper::Response::from_parts(head, body));
                Ok(offer.clone().map(Content::Whole))
            }
            (_, (head, content)) => Ok(Response::from_parts(head, content)),
        }
    }
}

impl Transport for Line<'_> {
    type Body = Incoming;

    async fn send(
        &self,
        target: Target,
        payment: Option<HeaderValue>,
    ) -> Result<Response<Incoming>, Lost> {
        let Some(payment) = payment else { return self.ask_terms().await };
        let sent: Payment = x402::from_header(&payment).expect("the wallet has just written it");
        let Payload { voucher, order } = sent.payload;
        self.record.lock().vouchers.push((self.clock.now(), voucher.total.0.0));
        self.note_request();
        let headers = HeaderMap::from_iter([(x402::SIGNATURE, payment)]);
        let (method, query) = match target {
            Target::Call => {
                self.record.lock().id = Some(order.call);
                return self.post(headers, &order.call.to_string()).await;
            }
            Target::Pay(call) => (Method::POST, format!("{CALL_QUERY}{call}")),
            Target::Decline(call) => (Method::DELETE, format!("{CALL_QUERY}{call}")),
            Target::Inquire => (Method::POST, REFUND_QUERY.into()),
        };
        self.balancer.send(method, &format!("{}?{query}", self.path), headers, Bytes::new()).await
    }

    async fn pause(&self, duration: Duration) {
        tokio::time::sleep(duration).await;
    }
}
