//! The gateway: a reverse proxy that releases work only after its receipt.

mod base_url;
mod call_funds;
mod calls;
mod charge;
mod config;
mod download;
mod fairness;
mod framing;
mod free;
mod headers;
mod lines;
mod memory;
mod model_call;
mod model_request;
mod offer;
mod paid_answer;
mod pieces;
mod priced_request;
mod request_cost;
mod routes;
mod spool;
mod stream;
mod turns;
mod upload;
mod upstream;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use http_body_util::BodyExt;
use hyper::{
    Method, StatusCode, Uri,
    header::{self, HeaderValue},
    http::{Extensions, request::Parts},
};
use meterline_client::{Client, Network, keyfile};
use tokio::{
    net::TcpListener,
    sync::{Semaphore, oneshot},
    time::sleep,
};

pub use self::config::Config;
use self::{
    calls::{Calls, Message, PaymentTurn},
    fairness::{Place, Places},
    memory::MemoryBudget,
    offer::Offer,
    routes::{Price, Routes},
    spool::SpoolBudget,
    turns::Turns,
    upstream::Upstream,
};
use crate::{
    Origin, Till, Vitals,
    binding::BindingChecker,
    descriptors,
    failure::Failure,
    http::{self, Connection, Protection, Request, Response},
    till::{Funds, Sale},
    vitals::GateFigures,
    x402::{self, Bill, Intent, Need, Payload, Payment, Settlement, Text},
};

/// How many large answers are read at once. Each may take 64 MiB.
const LARGE_ANSWERS: usize = 4;
/// The memory for large requests that are not paid for yet, and the same again for such answers.
const UNPAID_BYTES: usize = 256 << 20;
/// The memory for whole answers that are paid for and are being read.
const PAID_BYTES: usize = 512 << 20;
/// The memory for those that are kept in case their payer must fetch them again.
const KEPT_BYTES: usize = 256 << 20;
/// The memory for large prompts that are paid for, and that the model server has not read yet.
const PROMPT_BYTES: usize = 256 << 20;
/// How many large requests are parsed at once. Parsed JSON can take 16 times its size.
const PARSERS: usize = 2;

pub struct Gate {
    config: Config,
    routes: Routes,
    bindings: BindingChecker,
    till: Till,
    upstream: Upstream,
    calls: Calls,
    /// The connections that are safe from eviction, because they carry paid work.
    protected_connections: Places,
    /// A call can outlive its connection, so the limit on connections does not bound calls.
    open_calls: Places,
    /// Each request to a model holds a clone, from before it has its place among those.
    arriving_calls: Arc<()>,
    /// So can a request. Its payer can stall it cheaply, so these places are apart from the calls'.
    open_requests: Places,
    parser_slots: Arc<Semaphore>,
    unpaid_requests: MemoryBudget,
    /// One permit for each byte.
    paid_prompts: Arc<Semaphore>,
    unpaid_answers: MemoryBudget,
    paid_answers: MemoryBudget,
    kept_answers: MemoryBudget,
    /// Anyone can fill the first for a moment, so the two are apart.
    upload_spools: SpoolBudget,
    download_spools: SpoolBudget,
    /// One permit for each large answer that may be read from the model server at once.
    large_answer_slots: Semaphore,
    turns: Turns,
    figures: Arc<GateFigures>,
}

/// What became of a payment.
type Taken = Result<(Funds, Sale), Failure>;

/// A payment that has its receipt, and the connection that it came on.
struct Paid {
    sale: Sale,
    protection: Protection,
    place: Option<Place>,
}

impl Paid {
    /// Whether it may begin new work. If not, the gateway or this payer has too many connections.
    fn has_place(&self) -> bool {
        self.place.is_some()
    }
}

/// The response to a payment that was taken, and what its settlement should say of the money.
struct Served {
    response: Response,
    bill: Option<Bill>,
    due: Option<Need>,
}

impl From<Response> for Served {
    fn from(response: Response) -> Self {
        Self { response, bill: None, due: None }
    }
}

impl Gate {
    /// `address` is where the gateway listens.
    pub async fn open(mut config: Config, address: SocketAddr) -> Result<Self> {
        if config.origins.is_empty() {
            config.origins = Origin::of_listener(address);
        }
        ensure!(
            !config.origins.is_empty(),
            "set `origins` to where agents reach this gateway, such as [\"https://api.example.com\"]"
        );
        // Each client's connection may need one to the API.
        let connections = descriptors::fit_connections(config.max_connections.get(), 2);
        config.max_connections = connections.try_into()?;
        let routes = config.routes()?;
        let figures = Arc::<GateFigures>::default();
        let upstream = Upstream::new(&config, figures.silences.clone())?;
        let key = keyfile::read(&config.key_file)?;
        let client = Client::connect(&Network::read(&config.network_file)?);
        let claim_every = Duration::from_secs(config.claim_every_s.get().into());
        let sharing = config.sharing()?;
        let till =
            Till::open(client, key, &config.folder, claim_every, config.cap, &sharing).await?;
        till.review_last_charges().await?;
        Ok(Self {
            routes,
            bindings: BindingChecker::new(till.ledger(), config.origins.clone()),
            till,
            upstream,
            calls: Calls::new(config.instance.as_deref()),
            protected_connections: Places::new(config.max_connections.get()),
            arriving_calls: Arc::default(),
            open_calls: Places::new(config.max_connections.get()),
            open_requests: Places::new(config.max_connections.get()),
            parser_slots: Arc::new(Semaphore::new(PARSERS)),
            unpaid_requests: MemoryBudget::new(UNPAID_BYTES.max(config.max_prompt_bytes.get())),
            paid_prompts: Arc::new(Semaphore::new(PROMPT_BYTES)),
            unpaid_answers: MemoryBudget::new(UNPAID_BYTES),
            paid_answers: MemoryBudget::new(PAID_BYTES),
            kept_answers: MemoryBudget::new(KEPT_BYTES),
            upload_spools: SpoolBudget::new(),
            download_spools: SpoolBudget::new(),
            large_answer_slots: Semaphore::new(LARGE_ANSWERS),
            turns: Turns::start(),
            figures,
            config,
        })
    }

    pub fn vitals(&self) -> Vitals {
        Vitals { gate: Some(self.figures.clone()), ..self.till.vitals() }
    }

    /// What is on sale and at which origins, for the provider to read at the start.
    pub fn price_table(&self) -> String {
        let origins: Vec<String> = self.config.origins.iter().map(Origin::to_string).collect();
        format!(
            "{}\nPayments must be sent to {}.",
            self.config.price_table(&self.routes),
            origins.join(" or ")
        )
    }

    pub async fn serve(self, on: TcpListener, shutdown: impl Future<Output = ()>) -> Result<()> {
        let this = Arc::new(self);
        let Self { till, config, open_calls, arriving_calls, .. } = &*this.clone();
        let answer = move |request| this.clone().answer(request);
        // A call that is under way pays through a second connection.
        let calls_ended = async {
            while Arc::strong_count(arriving_calls) > 1 || !open_calls.is_empty() {
                sleep(stream::TICK).await;
            }
        };
        till.serve(on, config.max_connections.get(), answer, shutdown, calls_ended).await
    }

    async fn answer(self: Arc<Self>, mut request: Request) -> Response {
        if request.uri().path().starts_with(calls::PREFIX) {
            let Some(target) = self.calls.local_part(target(request.uri())) else {
                let message = "this is another instance: route by the path's second part";
                // Status 421 would fit, but after it `fetch` repeats the request by itself, and
                // Node's then fails if this response's body had not arrived yet.
                let mut response = http::error(StatusCode::CONFLICT, "wrong_instance", message);
                // A load balancer may choose an instance only once for each connection.
                response
                    .headers_mut()
                    .insert(header::CONNECTION, HeaderValue::from_static("close"));
                return response;
            };
            if target.starts_with(calls::STREAMS) || target.starts_with(calls::ANSWERS) {
                let wants_answer = target.starts_with(calls::ANSWERS);
                return self.pay_during_call(&request, wants_answer).await;
            }
            // The request is being sent again, to the instance that holds its payer's credit.
            *request.uri_mut() = target.parse().expect("the end of a valid target is valid");
        }
        if self.till.is_stopping() {
            return busy("the gateway is stopping");
        }
        let method = request.method();
        let path = request.uri().path();
        let route = match self.routes.find(method, path) {
            Ok(Some(route)) => route,
            Ok(None) => {
                let message = format!("{method} {path} is not on offer here");
                return http::error(StatusCode::NOT_FOUND, "no_route", &message);
            }
            Err(why) => return http::error(StatusCode::BAD_REQUEST, "ambiguous_path", why),
        };
        match &route.price {
            Price::Free(kind) => self.serve_free(request, &route.path, kind).await,
            Price::PerRequest(price) => self.sell_request(request, &route.path, price).await,
            Price::PerToken(endpoint) => self.sell_call(request, &route.path, endpoint).await,
        }
    }

    /// Takes the payment that comes with a request, unless that was done `early`. The error is the
    /// response to give instead.
    async fn take_first_payment(
        &self,
        head: &Parts,
        offer: &Offer<'_>,
        early: Option<Taken>,
    ) -> Result<(Funds, Paid), Response> {
        let Some(header) = head.headers.get(x402::SIGNATURE) else {
            return Err(offer.payment_required(&self.till, head));
        };
        let refuse = |failure: Failure, payload| {
            let mut settlement = self.till.refusal(&failure, payload);
            if matches!(failure, Failure::Short(..)) || settlement.extra.challenge.is_some() {
                settlement.extra.again = Some(format!("{}{}", self.calls.home, target(&head.uri)));
            }
            let mut response = match failure.status() {
                StatusCode::PAYMENT_REQUIRED => offer.payment_refused(&self.till, head, &failure),
                status => http::error(status, failure.code(), &failure.to_string()),
            };
            response.headers_mut().insert(x402::RESPONSE, x402::to_header(&settlement));
            response
        };
        let payment = Payment::from_header(header).map_err(|failure| refuse(failure, None))?;
        let payload =
            self.bindings.verify(&payment.payload).map_err(|failure| refuse(failure, None))?;
        self.till.reclaim(payload.signer, &payment.payload.calls.unanswered);
        let make_up = |taken, price| {
            let timeout = (price < offer.most()).then(|| self.config.payment_timeout());
            self.till.make_up(&payload, taken, price, timeout)
        };
        let bought = match (early, offer.check(&self.till, &payment.accepted)) {
            // It is too late to refuse an amount that is too low, so the payment may come up short.
            (Some(taken), price) => make_up(taken, price.unwrap_or(offer.least())),
            (None, Ok(price)) => make_up(self.till.take(payload, None).await, price),
            (None, Err(failure)) => Err(failure),
        };
        let (funds, sale) = bought.map_err(|failure| refuse(failure, Some(payload)))?;
        Ok((funds, self.paid(sale, &head.extensions)))
    }

    /// Handles a payer's reply to a call that asked for money.
    async fn pay_during_call(self: &Arc<Self>, request: &Request, wants_answer: bool) -> Response {
        let url = request.uri().path();
        if request.method() == Method::DELETE {
            self.calls.send(url, Message::Declined);
            let mut response = Response::default();
            *response.status_mut() = StatusCode::NO_CONTENT;
            return response;
        }
        let missing = || Failure::Malformed("there is no PAYMENT-SIGNATURE header".into());
        let header = request.headers().get(x402::SIGNATURE).ok_or_else(missing);
        let payload = match header
            .and_then(Payment::from_header)
            .and_then(|it| self.bindings.verify(&it.payload))
        {
            Ok(payload) => payload,
            Err(failure) => return refusal(&failure, &self.till.refusal(&failure, None)),
        };
        let turn = match payload.intent {
            Intent::Pay => self.calls.turn_to_pay(url).await,
            Intent::UseCredit(_) | Intent::Inquire => None,
        };
        let (reply, served) = oneshot::channel();
        let taken = match turn.as_deref() {
            // The reply was lost. A stream's settlement gives no work, so a copy may have it too.
            // An answer takes a challenge, and "replay" tells the payer that it is worth answering.
            Some(Some(last)) if last.payload.is_same_step(&payload) => {
                let last = last.clone();
                drop(turn);
                if wants_answer { Err(self.till.replay(last).await) } else { Ok(last) }
            }
            // If its request is cut off, the payment is still the call's. As credit, another could spend it.
            Some(_) => detached(self.clone().take_for_call(url.into(), payload, turn, reply)).await,
            None => self.clone().take_for_call(url.into(), payload, None, reply).await,
        };
        let sale = match taken {
            Ok(sale) => sale,
            Err(failure) => {
                let mut settlement = self.till.refusal(&failure, Some(payload));
                // An earlier copy may have paid for the answer. To fetch that needs no money and no hub.
                if wants_answer {
                    settlement.extra.challenge = self.till.challenge(&payload);
                    // Credit that has come since the answer was due may make up for the deposit.
                    if settlement.extra.available.is_some() {
                        settlement.extra.credit = Some(Text(self.till.credit(payload.signer)));
                    }
                }
                return refusal(&failure, &settlement);
            }
        };
        let paid = self.paid(sale, request.extensions());
        let served = if wants_answer {
            let message = "the answer is no longer kept; this payment is now credit";
            served
                .await
                .unwrap_or_else(|_| http::error(StatusCode::GONE, "answer_expired", message).into())
        } else {
            http::json(StatusCode::OK, &self.till.settlement(&paid.sale)).into()
        };
        self.with_settlement(served, paid)
    }

    /// Takes a payment, and tells the call at `url` how that goes.
    async fn take_for_call(
        self: Arc<Self>,
        url: String,
        payload: Payload,
        mut turn: Option<PaymentTurn>,
        reply: oneshot::Sender<Served>,
    ) -> Result<Sale, Failure> {
        let undecided = Arc::new(());
        self.calls.send(&url, Message::Paying(payload, Arc::downgrade(&undecided)));
        let taken = self.till.take(payload, self.calls.spare_place(&url)).await;
        drop(undecided);
        let (funds, sale) = taken.inspect_err(|failure| {
            // A payer can make its own inquiries fail, by sending too many.
            if failure.is_beyond_the_payer() && matches!(payload.intent, Intent::Pay) {
                self.calls.send(&url, Message::TurnedAway(payload));
            }
        })?;
        self.calls.send(&url, Message::Paid(funds, reply));
        if let Some(last_paid) = turn.as_deref_mut() {
            *last_paid = Some(sale.clone());
        }
        Ok(sale)
    }

    fn paid(&self, sale: Sale, request: &Extensions) -> Paid {
        let signer = sale.payload.signer;
        self.bindings.remember(signer);
        let connection: &Connection = request.get().expect("the server gives every request one");
        let protection = connection.protect();
        let place = self.protected_connections.take(signer);
        Paid { sale, protection, place }
    }

    fn with_settlement(&self, served: Served, paid: Paid) -> Response {
        let Served { mut response, bill, due } = served;
        let mut settlement = self.till.settlement(&paid.sale);
        settlement.extra.bill = bill;
        settlement.extra.due = due;
        let headers = response.headers_mut();
        headers.insert(x402::RESPONSE, x402::to_header(&settlement));
        headers::make_private(headers);
        // The body owns the connection's protection, so that it lasts until the response has ended.
        let protection = (paid.protection, paid.place);
        let keep_protection = move |error| {
            let _ = &protection;
            error
        };
        response.map(|body| body.map_err(keep_protection).boxed_unsync())
    }
}

fn refusal(failure: &Failure, settlement: &Settlement) -> Response {
    let mut response = http::error(failure.status(), failure.code(), &failure.to_string());
    response.headers_mut().insert(x402::RESPONSE, x402::to_header(settlement));
    response
}

/// Runs paid work in a task of its own, so that it reaches its bill even if the payer hangs up.
async fn detached<T: Send + 'static>(work: impl Future<Output = T> + Send + 'static) -> T {
    match tokio::spawn(work).await {
        Ok(result) => result,
        // Only the end of the process cancels a task.
        Err(_) => std::future::pending().await,
    }
}

fn busy(why: &str) -> Response {
    http::error(StatusCode::SERVICE_UNAVAILABLE, "gateway_busy", &format!("{why}: try again"))
}

/// A request's path and query.
fn target(uri: &Uri) -> &str {
    uri.path_and_query().map_or("/", |target| target.as_str())
}
