//! The gateway: a reverse proxy that releases work only once it is paid for.

mod answer_copy;
mod base_url;
mod beat;
mod call_alias;
mod call_end;
mod catalog;
mod charge;
mod config;
mod customers;
mod departure;
mod download;
mod draining;
mod fairness;
mod framing;
mod free;
mod headers;
mod key_mask;
mod lines;
mod memory;
mod method_guard;
mod model_bill;
mod model_call;
mod model_request;
mod offer;
mod orders;
mod paid_answer;
mod pauses;
mod pieces;
mod priced_request;
mod probe;
mod readiness;
mod refund;
mod reload;
mod replaced_prices;
mod request_cost;
mod resumed_results;
mod routes;
mod served;
mod spool;
mod stream;
mod tool_call;
mod tool_charge;
mod tool_list;
mod tool_notes;
mod tool_stops;
mod turns;
mod unsold;
mod upload;
mod upstream;
mod whole_answer;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use hyper::{StatusCode, body::Body as _, http::request::Parts};
use meterline_client::{Client, Network, keyfile};
use meterline_orders::Purpose;
use parking_lot::{Mutex, RwLock};
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{Instant, sleep},
};

use self::{
    answer_copy::CopyRoom,
    beat::Beat,
    catalog::{Catalog, Catalogs},
    fairness::{MIN_PAYMENT_TIMEOUT, Places},
    memory::MemoryBudget,
    method_guard::DearerMethods,
    pauses::Pauses,
    probe::Probes,
    resumed_results::TicketKey,
    routes::{Price, Route},
    spool::SpoolBudget,
    tool_list::ToolList,
    tool_notes::ToolNotes,
    turns::Turns,
    unsold::Unsold,
    upstream::Upstream,
};
pub use self::{
    config::Config,
    customers::{KEY_HEADERS, key_lines},
    headers::{remove_if, strip_hop},
    lines::{Answer, Lines, Reuse},
    upstream::connector,
};
use crate::{
    Origin, descriptors,
    http::{self, PerLoop, Request, RequestBody, Response},
    instance::{Instance, Settings},
    metrics::GateMetrics,
    vitals::Vitals,
};

/// How often a call checks its timeouts.
const TICK: Duration = Duration::from_millis(250);
/// How many large answers are read at once, besides one for each server. Each may take 64 MiB.
const LARGE_ANSWERS: usize = 3;
/// The memory for large requests that are not paid for yet, and the same again for such events.
const UNPAID_BYTES: usize = 256 << 20;
/// The memory for whole answers that are paid for and are being read.
const PAID_BYTES: usize = 512 << 20;
/// The memory for those that have come from the store, and wait for room there.
const FETCHED_BYTES: usize = 256 << 20;
/// The memory for large prompts that are paid for, and that the model server has not read yet.
const PROMPT_BYTES: usize = 256 << 20;
/// How many large requests are parsed at once. Parsed JSON can take 16 times its size.
const PARSERS: usize = 2;

pub struct Gate {
    /// As it was at the start. What a reload changes is in `catalogs`.
    config: Config,
    catalogs: RwLock<Arc<Catalogs>>,
    instance: Arc<Instance>,
    upstream: Arc<Upstream>,
    /// The connections that are safe from eviction, because they carry paid work.
    protected_connections: Places,
    /// A call can outlive its connection, so the limit on connections does not bound calls.
    open_calls: Places,
    /// Each request to a model holds a clone, from before it has its place among those.
    arriving_calls: Arc<()>,
    /// When an answer was last left in the store to wait for its money.
    last_due: Mutex<Option<Instant>>,
    /// A request can outlive its connection too. Its payer can stall it cheaply, so these places are
    /// apart from the calls'.
    open_requests: Places,
    parser_slots: Arc<Semaphore>,
    unpaid_requests: MemoryBudget,
    /// One permit for each byte.
    paid_prompts: Arc<Semaphore>,
    unpaid_answers: MemoryBudget,
    paid_answers: MemoryBudget,
    fetched_answers: MemoryBudget,
    /// Anyone can fill the first for a moment, so the two are apart.
    upload_spools: SpoolBudget,
    download_spools: SpoolBudget,
    /// For the answers that are stored once they have been passed on.
    copy_room: CopyRoom,
    /// One permit for each large answer that may be read at once, beyond each server's own.
    large_answer_slots: Semaphore,
    turns: PerLoop<Turns>,
    beat: PerLoop<Beat>,
    pauses: Pauses,
    unsold: Unsold,
    tools: ToolList,
    probes: Probes,
    tickets: TicketKey,
    tool_notes: ToolNotes,
    metrics: Arc<GateMetrics>,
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
        let metrics = Arc::<GateMetrics>::default();
        let upstream = Arc::new(Upstream::new(&config, metrics.silences.clone())?);
        let catalogs = Catalogs::new(Catalog::new(&config, &upstream)?);
        let settings = Settings {
            key: keyfile::read(&config.key_file)?,
            next_key: config.next_key_file.as_deref().map(keyfile::read).transpose()?,
            payee: config.payee,
            origins: config.origins.clone(),
            store: config.store.as_deref(),
            folder: config.folder.as_deref(),
            claim_every: config.claim_every_s.map(|it| Duration::from_secs(it.get().into())),
            cap: config.cap,
            drain: Duration::from_secs(config.drain_s.into()),
            slow_payment: Duration::from_millis(config.slow_payment_ms.into()),
            refund_after: Duration::from_secs(config.refund_after_s.get().into()),
        };
        let client = Client::connect(&Network::read(&config.network_file)?);
        let gate = Self {
            catalogs: RwLock::new(catalogs.into()),
            tickets: TicketKey::new(&settings.key),
            instance: Instance::open(client, settings).await?,
            upstream,
            protected_connections: Places::new(config.max_connections.get()),
            arriving_calls: Arc::default(),
            open_calls: Places::new(config.max_connections.get()),
            open_requests: Places::new(config.max_connections.get()),
            parser_slots: Arc::new(Semaphore::new(PARSERS)),
            unpaid_requests: MemoryBudget::new(UNPAID_BYTES.max(config.max_prompt_bytes.get())),
            paid_prompts: Arc::new(Semaphore::new(PROMPT_BYTES)),
            unpaid_answers: MemoryBudget::new(UNPAID_BYTES),
            paid_answers: MemoryBudget::new(PAID_BYTES),
            fetched_answers: MemoryBudget::new(FETCHED_BYTES),
            upload_spools: SpoolBudget::new(),
            download_spools: SpoolBudget::new(),
            large_answer_slots: Semaphore::new(LARGE_ANSWERS),
            turns: PerLoop::new(Turns::start),
            beat: PerLoop::new(Beat::start),
            pauses: Pauses::new(),
            unsold: Unsold::default(),
            tools: ToolList::default(),
            tool_notes: ToolNotes::default(),
            probes: Probes::new(),
            copy_room: CopyRoom::new(),
            last_due: Mutex::default(),
            metrics,
            config,
        };
        gate.restore_replaced_prices().await;
        Ok(gate)
    }

    pub fn vitals(&self) -> Vitals {
        Vitals { instance: self.instance.clone(), gate: Some(self.metrics.clone()) }
    }

    /// What is on sale and at which origins, for the provider to read at the start.
    pub fn price_table(&self) -> String {
        format!(
            "{}\nPayments must be sent to {}.",
            self.catalogs.read().current.price_table,
            self.origins().join(" or ")
        )
    }

    fn origins(&self) -> Vec<String> {
        self.config.origins.iter().map(Origin::to_string).collect()
    }

    pub async fn serve(
        self: Arc<Self>,
        on: TcpListener,
        shutdown: impl Future<Output = ()>,
    ) -> Result<()> {
        let gate = self.clone();
        let answer = move |request| Box::pin(gate.clone().answer(request));
        let calls_ended = async {
            while self.expects_payments() || !self.tools.all().is_empty() {
                sleep(TICK).await;
            }
        };
        let most = self.config.max_connections.get();
        tokio::select! {
            outcome = self.instance.serve(on, most, answer, shutdown, calls_ended) => outcome,
            never = self.follow_tool_notes() => match never {},
            never = self.pauses.watch() => match never {},
            never = self.upstream.keep_asking_about_bodies() => match never {},
        }
    }

    /// A call that is under way, or has just become due, pays through a second connection.
    fn expects_payments(&self) -> bool {
        Arc::strong_count(&self.arriving_calls) > 1
            || !self.open_calls.is_empty()
            || self.last_due.lock().is_some_and(|at| at.elapsed() < MIN_PAYMENT_TIMEOUT)
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let (mut head, body) = request.into_parts();
        if let Some(call) = orders::call_in_query(&head.uri) {
            return self.follow_up(&head, call).await;
        }
        if let Some(call) = probe::in_query(&head.uri) {
            return Box::pin(self.answer_probe(call)).await;
        }
        if self.instance.is_stopping() && !self.continues_a_tool_call(&head) {
            return busy("the gateway is stopping");
        }
        if head.uri.path() == readiness::PATH {
            return self.answer_readiness(&head.headers);
        }
        if refund::is_in_query(&head.uri) {
            return Box::pin(self.answer_refund(&head)).await;
        }
        let catalogs = self.catalogs.read().clone();
        let current = match catalogs.current.routes.find(&head.method, head.uri.path()) {
            Ok(route) => route.map(|route| (&*catalogs.current, route)),
            Err(why) => return http::error(StatusCode::BAD_REQUEST, "ambiguous_path", why),
        };
        if catalogs.current.routes.is_overridden(&head.method, &head.uri) {
            let why = "`_method` names a route with another price: use that method itself";
            return http::error(StatusCode::BAD_REQUEST, "ambiguous_path", why);
        }
        let is_free = current.is_some_and(|(_, route)| matches!(route.price, Price::Free(_)));
        let customer = catalogs.current.customers.find(&head.headers).filter(|_| !is_free);
        let must_pay = !is_free && customer.is_none();
        if !must_pay && head.headers.contains_key(crate::x402::COPY) {
            return probe::refuse_copy();
        }
        let arriving = must_pay.then(|| self.arriving_calls.clone());
        let mut payment = self.read_payment(&head).await;
        drop(arriving);
        let is_paying = must_pay && matches!(payment, Some(Ok(_)));
        let found = current.or_else(|| catalogs.removed_route(&head).filter(|_| is_paying));
        if (found.is_none() || !must_pay)
            && let Some(response) = self.resume(&head, orders::order_of(payment.take())).await
        {
            return response;
        }
        let Some((catalog, route)) = found else {
            let message = format!("{} {} is not on offer here", head.method, head.uri.path());
            return http::error(StatusCode::NOT_FOUND, "no_route", &message);
        };
        if let Some(customer) = customer {
            head.extensions.insert(customer.clone());
            let request = Request::from_parts(head, body);
            return Box::pin(self.serve_customer(request, &route.price, catalog)).await;
        }
        if !body.is_end_stream() {
            head.extensions
                .insert(DearerMethods(catalog.routes.dearer_methods(route, head.uri.path())));
        }
        self.serve_route((head, body), payment, (catalog, route), &catalogs).await
    }

    async fn serve_route(
        self: &Arc<Self>,
        (head, body): (Parts, RequestBody),
        payment: orders::Payment,
        (catalog, route): (&Catalog, &Route),
        catalogs: &Catalogs,
    ) -> Response {
        let path = &route.path;
        match (&route.price, payment) {
            (Price::Free(kind), _) => {
                Box::pin(self.serve_free(Request::from_parts(head, body), path, kind, catalog))
                    .await
            }
            (_, Some(Ok((order, _)))) if order.is_inquiry() => {
                self.answer_order(&head, order, Purpose::Resume).await
            }
            (Price::PerRequest(price), payment) => {
                self.sell_request((head, body), payment, path, price, catalogs).await
            }
            (Price::PerToken(endpoint), payment) => {
                let accepted = payment.as_ref().and_then(|it| it.as_ref().ok());
                let id = accepted.and_then(|(_, terms)| terms.extra.prices_id.as_deref());
                let stale = id.filter(|id| *id != endpoint.prices_id());
                let earlier = stale.and_then(|id| catalogs.earlier_endpoint(&head, id));
                let prices = earlier.unwrap_or((catalog, endpoint));
                Box::pin(self.sell_call((head, body), payment, path, prices, catalogs)).await
            }
            (Price::PerTool(prices), payment) => {
                Box::pin(self.serve_mcp((head, body), payment, path, prices, catalogs)).await
            }
        }
    }
}

fn busy(why: &str) -> Response {
    http::error(StatusCode::SERVICE_UNAVAILABLE, "gateway_busy", &format!("{why}: try again"))
}
