//! Runs `sdk/wallet-cases.txt` and `books-cases.txt`, whose heads explain them.

use std::{
    collections::{HashMap, HashSet},
    future::poll_fn,
    pin::Pin,
    str::FromStr,
    sync::{Arc, OnceLock},
    task::{Context, Poll, Waker},
    time::Duration,
};

use http::{Method, header::HeaderValue};
use meterline_billing::x402::{self, JsonOrder, JsonVoucher, Payload, Requirements};
use meterline_orders::CallId;
use meterline_protocol::{
    AccountId, Amount, LedgerId, ProviderId, SecretKey, Statement, Voucher, encode,
    ledger::{SignedMove, move_message},
};
use meterline_wallet::*;
use parking_lot::Mutex;
use serde_json::{Value, json};

const LEDGER: LedgerId = LedgerId(*b"ledger01");

type Words<'a> = HashMap<&'a str, &'a str>;
type Reply = Result<Response<()>, Lost>;

fn parse<T: FromStr>(text: &str) -> T {
    text.parse().unwrap_or_else(|_| panic!("cannot read {text}"))
}

fn account() -> AccountId {
    parse("2/5")
}

fn signed_move(text: &str) -> SignedMove {
    let [key, from, to, ref rest @ ..] = Vec::from_iter(text.split(':'))[..] else {
        panic!("cannot read {text}")
    };
    let (key, to) = (SecretKey::from_seed([parse(key); 32]), parse(to));
    let expires = rest.first().map_or(u32::MAX, |it| parse(it));
    SignedMove { to, expires, signature: key.sign(&move_message(LEDGER, parse(from), to, expires)) }
}

fn bill(charged: &str) -> Value {
    let usage = json!({"input": 0, "cached": 0, "written": 0, "output": parse::<u64>(charged)});
    json!({"model": "m", "basis": "reported", "usage": usage, "charged": charged, "unpaid": "0", "credit": "0"})
}

fn budget(total: &str, options: &Words) -> Budget {
    Budget { total: parse(total), daily: options.get("daily").map_or(Amount::MAX, |it| parse(it)) }
}

fn response(status: u16, headers: &[(&str, HeaderValue)], body: String) -> Reply {
    let head = http::Response::builder().status(status);
    let head = headers.iter().fold(head, |head, (name, value)| head.header(*name, value));
    Ok(head.body(Content::Whole(body.into())).unwrap())
}

#[derive(Default)]
struct Surroundings {
    now: Duration,
    day: u64,
    draws: u128,
    saved: Books,
    told: Vec<String>,
}

#[derive(Default)]
struct World(Mutex<Surroundings>);

impl Environment for World {
    fn now(&self) -> Duration {
        self.0.lock().now
    }

    fn unix_ms(&self) -> u64 {
        let it = self.0.lock();
        it.day * 86_400_000 + it.now.as_millis() as u64
    }

    fn random(&self) -> u128 {
        let mut it = self.0.lock();
        it.draws += 1;
        it.draws
    }

    fn record(&self, entry: Entry) {
        self.0.lock().saved.apply(&entry);
    }

    fn on_payment(&self, Payment { status, amount, .. }: Payment) {
        self.0.lock().told.push(format!("{status:?}:{amount}").to_lowercase());
    }
}

#[derive(Default)]
struct Traffic {
    sent: Vec<(Target, Payload)>,
    reply: Option<Reply>,
    paused: Duration,
}

#[derive(Clone, Default)]
struct Wire(Arc<Mutex<Traffic>>);

impl Transport for Wire {
    type Body = ();

    async fn send(&self, target: Target, payment: Option<HeaderValue>) -> Reply {
        let payment = payment.map(|it| x402::from_header::<x402::Payment>(&it).unwrap());
        self.0.lock().sent.extend(payment.map(|it| (target, it.payload)));
        poll_fn(|_| self.0.lock().reply.take().map_or(Poll::Pending, Poll::Ready)).await
    }

    async fn pause(&self, duration: Duration) {
        self.0.lock().paused += duration;
        let mut next = Poll::Pending;
        poll_fn(|_| std::mem::replace(&mut next, Poll::Ready(()))).await
    }
}

/// One call, with the test in the place of its provider.
struct Caller {
    price: Amount,
    provider: ProviderId,
    is_model: bool,
    is_stream: bool,
    wire: Wire,
    started: Arc<OnceLock<Call<Wire>>>,
    flow: Pin<Box<dyn Future<Output = Result<(), PaymentError>>>>,
}

impl Caller {
    fn name_terms(&mut self, options: &Words) -> String {
        self.price = options.get("price").map_or(self.price, |it| parse(it));
        self.provider = options.get("provider").map_or(self.provider, |it| parse(it));
        let prices_id = self.is_model.then(|| "1".into());
        let ledger =
            options.get("ledger").map_or(LEDGER, |it| LedgerId(it.as_bytes().try_into().unwrap()));
        let terms = Requirements::new(ledger, self.provider, self.price, prices_id);
        let model = json!({
            "input": "0", "cached": "0", "written": "0", "output": "1000000", "fee": "0",
            "templateTokens": 0, "context": 10_000, "maxOutput": 1000, "prepayPercent": 10,
        });
        let body = json!({"prices": {"format": "chat", "models": {"m": model}}}).to_string();
        let required = x402::to_header(&json!({"accepts": [terms]}));
        self.go_on(Some(response(402, &[("payment-required", required)], body)))
    }

    fn settle(&mut self, code: &str, options: &Words, ended: Vec<CallId>) -> String {
        let mut extra = json!(options);
        let total = *options.get("forged").unwrap_or(&options["total"]);
        let key = SecretKey::from_seed([!options.contains_key("forged") as u8; 32]);
        let (account, provider) = (account(), ProviderId(7));
        let voucher = Voucher::sign(&key, LEDGER, account, provider, parse(total));
        let receipt =
            options.get("receipt").and_then(|it| it.split_once("..")).map(|(from, to)| {
                let (previous, total, epoch, attempt) =
                    (parse(from), parse(to), parse("1"), 1.into());
                encode(&Statement {
                    ledger: LEDGER,
                    account,
                    provider,
                    previous,
                    total,
                    epoch,
                    attempt,
                })
            });
        let url = format!("/?meterline-call={}", CallId([0; 16]));
        let due = options.get("due").map(|it| json!({"url": url, "amount": "1", "limit": it}));
        if let Some(to) = options.get("movedTo") {
            let usual = format!("1:{}:{to}", self.payload().voucher.account);
            let moves = options.get("signed").copied().unwrap_or(&usual).split_terminator(',');
            extra["moves"] = json!(Vec::from_iter(moves.map(signed_move)));
        }
        extra["total"] = json!(total);
        extra["voucher"] = json!(JsonVoucher::from(voucher));
        extra["standing"] =
            json!(options.get("standing").or(Some(&"0")).filter(|it| **it != "none"));
        extra["now"] = json!(options.get("now").map(|it| parse::<u64>(it)));
        extra["bill"] = json!(options.get("charged").map(|it| bill(it)));
        extra["receipt"] = json!(receipt.map(hex::encode));
        (extra["ended"], extra["due"]) = (json!(ended), json!(due));
        for (name, text) in options {
            name.strip_prefix("json.").inspect(|name| extra[name] = parse(text));
        }
        let settlement = json!({
            "success": code == "paid", "errorReason": code, "amount": options.get("amount"), "extra": extra,
        });
        let kind = if self.is_stream { "text/event-stream" } else { "" };
        let headers =
            [("payment-response", x402::to_header(&settlement)), ("content-type", parse(kind))];
        let status = if code == "paid" && due.is_none() { 200 } else { 402 };
        self.go_on(Some(response(status, &headers, String::new())))
    }

    fn go_on(&mut self, reply: Option<Reply>) -> String {
        let before = self.wire.0.lock().sent.len();
        self.wire.0.lock().reply = reply;
        for _ in 0..10 {
            match self.flow.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
                Poll::Ready(Ok(())) => return "done".into(),
                Poll::Ready(Err(error)) => return error.code.replace("connection_failed", "lost"),
                Poll::Pending => {}
            }
            match self.wire.0.lock().sent.get(before) {
                Some((Target::Decline(_), _)) => return "declines".into(),
                Some((_, Payload { voucher, order, .. })) => {
                    return format!("{}/{}", voucher.total.0, order.as_ref().unwrap().limit.0);
                }
                None => {}
            }
        }
        "waits".into()
    }

    fn payload(&self) -> Payload {
        self.wire.0.lock().sent.last().unwrap().1.clone()
    }

    fn order(&self) -> JsonOrder {
        self.payload().order.unwrap()
    }
}

#[derive(Default)]
struct Case<'a> {
    world: Arc<World>,
    settings: (&'a str, Words<'a>),
    wallet: Option<Arc<Wallet>>,
    spenders: HashMap<&'a str, Budget>,
    calls: HashMap<&'a str, Caller>,
    total: &'a str,
}

impl<'a> Case<'a> {
    fn start_wallet(&mut self) {
        // Whatever the calls do as they are dropped comes after the kill.
        let books = self.world.0.lock().saved.clone();
        for caller in self.calls.values_mut() {
            (caller.flow, caller.started) = (Box::pin(std::future::pending()), Arc::default());
        }
        self.world.0.lock().saved = books.clone();
        let (total, words) = &self.settings;
        let mut options = Options::new(budget(total, words));
        options.per_call = words.get("per_call").map_or(options.per_call, |it| parse(it));
        options.per_provider = words.get("per_provider").map_or(Amount::MAX, |it| parse(it));
        options.origins = words.get("origins").map(|it| it.split(',').map(parse).collect());
        options.counts_all = words.contains_key("lasting");
        options.exclusive = words.contains_key("exclusive");
        options.owner = words.get("owner").map(|it| SecretKey::from_seed([parse(it); 32]).public());
        let signer = SecretKey::from_seed([1; 32]);
        self.wallet =
            Some(Wallet::new(signer, account(), options, books, self.world.clone()).into());
    }

    fn begin(&mut self, name: &'a str, is_model: bool, price: &str, options: &Words) -> String {
        let (is_stream, spender) =
            (options.contains_key("stream"), options.get("by").unwrap_or(&""));
        let budget = self.spenders.get(spender).copied().unwrap_or(Budget::UNLIMITED);
        let body = json!({"model": "m", "max_tokens": parse::<u64>(price), "stream": is_stream});
        let request = Request {
            method: Method::POST,
            origin: parse(options.get("origin").unwrap_or(&"https://api.example")),
            // Each call has a route of its own, so that it begins with a 402.
            path: format!("/{}", self.world.random()),
            body: body.to_string().into(),
            spender: Spender { name: spender.to_string(), budget }.into(),
            fingerprint: options
                .get("request")
                .map(|it| Fingerprint { call: [parse(it); 16], details: [0; 16] }),
        };
        let (wire, started) = (Wire::default(), Arc::new(OnceLock::new()));
        let mut call = Call::new(self.wallet.clone().unwrap(), request, wire.clone());
        let slot = started.clone();
        let flow = Box::pin(async move { call.start().await.map(|_| _ = slot.set(call)) });
        let (price, provider) = (parse(price), ProviderId(7));
        self.calls
            .insert(name, Caller { price, provider, is_model, is_stream, wire, started, flow });
        self.caller(name).name_terms(options)
    }

    fn caller(&mut self, name: &str) -> &mut Caller {
        self.calls.get_mut(name).unwrap()
    }

    /// Runs a line that has no `->`.
    fn state(&mut self, words: &[&'a str], options: Words<'a>) {
        let books = self.world.0.lock().saved.clone();
        assert!(self.wallet.iter().all(|wallet| wallet.books() == books));
        match *words {
            ["wallet", total] => {
                self.settings = (total, options);
                self.start_wallet();
            }
            ["restart"] => self.start_wallet(),
            ["spender", name, total] => _ = self.spenders.insert(name, budget(total, &options)),
            ["known", total] => {
                self.begin("known", false, "1", &options);
                let report = [("total", total), ("standing", total)];
                self.step(&["known", "meterline_refused"], report.into());
            }
            ["after", seconds] => self.world.0.lock().now += Duration::from_secs(parse(seconds)),
            ["day", day] => self.world.0.lock().day = parse(day),
            ["spent", amount] => assert_eq!(self.wallet.as_ref().unwrap().spent(), parse(amount)),
            ["used", name, amount] => assert_eq!(books.spenders[name].total, parse(amount)),
            ["told", ref payments @ ..] => assert_eq!(self.world.0.lock().told.clone(), payments),
            [name, "lists", ref others @ ..] => {
                let ids = Vec::from_iter(others.iter().map(|it| self.calls[it].order().call));
                assert_eq!(self.calls[name].order().unanswered, ids);
            }
            [name, "has", ids, seq] => {
                let sent = self.calls[name].wire.0.lock().sent.clone();
                let used: HashSet<_> =
                    sent.into_iter().map(|it| it.1.order.unwrap().call).collect();
                assert_eq!((used.len(), self.calls[name].order().seq), (parse(ids), parse(seq)));
            }
            [name, "continues", earlier] => {
                let [order, earlier] = [name, earlier].map(|it| self.calls[it].order());
                assert!(order.call == earlier.call && order.seq > earlier.seq);
            }
            [name, "reserves", amount] => {
                assert_eq!(self.calls[name].payload().reserve.map(|it| it.0), amount.parse().ok());
            }
            [name, "from", account] => {
                assert_eq!(self.calls[name].payload().voucher.account, parse(account));
            }
            [name, "dated", seconds] => {
                assert_eq!(self.calls[name].order().call.unix_ms(), 1000 * parse::<u64>(seconds));
            }
            [name, "billed", charge] => {
                let bill = serde_json::from_value(bill(charge)).unwrap();
                self.calls[name].started.get().unwrap().check_bill(Some(&bill)).unwrap();
            }
            _ => panic!("an unknown line"),
        }
    }

    /// Runs a line until its call sends no more orders, while the clock follows its pauses.
    fn repeat(&mut self, words: &[&'a str], options: Words<'a>) -> String {
        let (wire, seconds) = (self.calls[words[0]].wire.clone(), parse::<u64>(options["for"]));
        loop {
            let before = wire.0.lock().paused;
            let next = self.step(words, options.clone());
            let paused = wire.0.lock().paused;
            self.world.0.lock().now += paused - before;
            assert!(paused.as_secs() < seconds + 2);
            if !next.contains('/') {
                assert!(paused.as_secs() >= seconds);
                return next;
            }
        }
    }

    /// Runs a line that has a `->`, and returns what the call does next.
    fn step(&mut self, words: &[&'a str], mut options: Words<'a>) -> String {
        match *words {
            [name, verb @ ("costs" | "asks"), price] => {
                self.begin(name, verb == "asks", price, &options)
            }
            [name, "terms"] => self.caller(name).name_terms(&options),
            [name, "needs", limit] => {
                let least = options.get("least").map(|it| parse(it));
                let need = Need { call: CallId([0; 16]), limit: parse(limit), least };
                let call = self.calls[name].started.clone();
                self.caller(name).flow =
                    Box::pin(async move { call.get().unwrap().top_up(need).await });
                self.caller(name).go_on(None)
            }
            [name, "breaks"] => {
                let call = self.calls[name].started.clone();
                self.caller(name).flow = Box::pin(async move {
                    let answer = call.get().unwrap().fetch_again().await;
                    answer.map(drop).ok_or(Lost::TimedOut.into())
                });
                self.caller(name).go_on(None)
            }
            [name, "resumes"] => self.caller(name).go_on(None),
            [name, status @ ("404" | "503" | "524")] => {
                self.caller(name).go_on(Some(response(parse(status), &[], String::new())))
            }
            [name, "lost"] => self.caller(name).go_on(Some(Err(Lost::Broken("lost".into())))),
            [name, code] => {
                self.total = options.entry("total").or_insert(self.total);
                let ended =
                    Vec::from_iter(options.get("ended").map(|it| self.calls[it].order().call));
                self.caller(name).settle(code, &options, ended)
            }
            _ => panic!("an unknown line"),
        }
    }
}

fn run(file: &str) {
    let cases = Vec::from_iter(file.trim().split("\n\n").skip(1));
    assert!(!cases.is_empty());
    for lines in cases {
        let mut case = Case { total: "0", ..Case::default() };
        for line in lines.lines().inspect(|line| println!("{line}")).skip(1) {
            let (command, expected) = line.split_once(" -> ").unwrap_or((line, ""));
            let options: Words =
                command.split(' ').filter_map(|word| word.split_once('=')).collect();
            let words = Vec::from_iter(command.split(' ').filter(|word| !word.contains('=')));
            case.world.0.lock().now += Duration::from_millis(1);
            match expected {
                "" => case.state(&words, options),
                _ if options.contains_key("for") => {
                    assert_eq!(case.repeat(&words, options), expected, "{line}")
                }
                _ => assert_eq!(case.step(&words, options), expected, "{line}"),
            }
        }
    }
}

#[test]
fn it_follows_the_rules_of_all_wallets() {
    run(include_str!("../../../../sdk/wallet-cases.txt"));
}

#[test]
fn its_books_hold_each_budget() {
    run(include_str!("books-cases.txt"));
}

#[test]
fn a_call_that_can_be_retried_no_more_is_not_made_again() {
    let tries = "a costs 10 request=1 -> 0/10\na paid -> done\nrestart\n".repeat(256);
    run(format!("#\n\n#\nwallet 1000\n{tries}a costs 10 request=1 -> idempotency_key_reused")
        .leak());
}
