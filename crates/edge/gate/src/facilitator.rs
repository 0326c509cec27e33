//! The three calls by which an x402 middleware hands its payments to us.

use std::{future::pending, sync::Arc, time::Duration};

use anyhow::Result;
use hex::FromHex;
use hyper::{Method, StatusCode, header};
use meterline_client::Client;
use meterline_orders::{Item, Order, Purpose, Token};
use meterline_payments::{Accepted, Refused};
use meterline_protocol::Amount;
use serde::Deserialize;
use serde_json::{Value, json};
use sha2::{Digest, Sha256};
use tokio::{net::TcpListener, sync::oneshot, time::sleep};

use crate::{
    descriptors,
    failure::Failure,
    http::{self, Request, Response},
    instance::{Instance, Settings},
    settlement::{self, OrderReport},
    vitals::Vitals,
    x402::{self, Requirements, Settlement},
};

const MAX_CONNECTIONS: usize = 4096;
const CANCEL_RETRY: Duration = Duration::from_secs(1);
/// The flow in which a middleware settles again after the work.
const ESCROW: &str = "escrow";
/// A service's time for its work if it names none, and the most that it may name.
const DEFAULT_WORK_S: u64 = 300;
const MAX_WORK_S: u64 = 24 * 3600;

/// Settles for one provider.
pub struct Facilitator {
    instance: Arc<Instance>,
    /// What its sales are recorded as. The middleware does not say which route was bought.
    item: Item,
    /// The hash of the token that each request must bear, so that no comparison's time tells of it.
    token: Option<[u8; 32]>,
}

/// The body of `/verify` and `/settle`.
struct Call {
    payment: Value,
    requirements: Requirements,
    key: Option<Token>,
    /// The middleware has given its payer no work for what was settled under this key.
    is_cancellation: bool,
    /// It has done that work.
    is_confirmation: bool,
    /// With a confirmation: the work goes on, so it asks only for more time.
    is_running: bool,
}

impl Call {
    /// The service's time for its work, if it will say how that went.
    fn work_ms(&self) -> Option<u64> {
        let Requirements { max_timeout_seconds: named, extra, .. } = &self.requirements;
        let seconds = if *named == 0 { DEFAULT_WORK_S } else { MAX_WORK_S.min(*named) };
        (extra.payment_flow.as_deref() == Some(ESCROW)).then_some(1000 * seconds)
    }

    fn parse(body: &[u8]) -> Result<Self, String> {
        #[derive(Deserialize)]
        #[serde(rename_all = "camelCase")]
        struct Body {
            payment_payload: Value,
            payment_requirements: Value,
        }
        /// What Meterline's plug-ins add. It is in the requirements, which no payer writes.
        #[derive(Default, Deserialize)]
        #[serde(default, rename_all = "camelCase")]
        struct Extra {
            settlement_key: Option<String>,
            cancel: bool,
            confirm: bool,
            running: bool,
        }
        let parse = || {
            let Body { payment_payload, payment_requirements } = serde_json::from_slice(body)?;
            let extra = Option::<Extra>::deserialize(&payment_requirements["extra"])?;
            let requirements = Requirements::deserialize(payment_requirements)?;
            serde_json::Result::Ok((payment_payload, requirements, extra.unwrap_or_default()))
        };
        let (payment, requirements, extra) = parse().map_err(|error| error.to_string())?;
        let key = extra.settlement_key.map(Token::from_hex).transpose();
        let key = key.map_err(|_| "`settlementKey` must be 16 bytes in hex")?;
        Ok(Self {
            payment,
            requirements,
            key,
            is_cancellation: extra.cancel,
            is_confirmation: extra.confirm,
            is_running: extra.running,
        })
    }
}

impl Facilitator {
    pub async fn open(client: Client, settings: Settings<'_>) -> Result<Self> {
        let instance = Instance::open(client, settings).await?;
        Ok(Self { instance, item: Item::new("facilitator", None), token: None })
    }

    /// Serves only the requests that have `Authorization: Bearer` with this token.
    pub fn demand_token(&mut self, token: &str) {
        self.token = Some(Sha256::digest(token).into());
    }

    fn admits(&self, request: &Request) -> bool {
        let header = request.headers().get(header::AUTHORIZATION).and_then(|it| it.to_str().ok());
        let given = header
            .and_then(|it| it.split_once(' '))
            .filter(|it| it.0.eq_ignore_ascii_case("bearer"));
        self.token.is_none() || self.token == given.map(|it| Sha256::digest(it.1.trim()).into())
    }

    pub fn vitals(&self) -> Vitals {
        Vitals { instance: self.instance.clone(), gate: None }
    }

    pub async fn serve(self, on: TcpListener, shutdown: impl Future<Output = ()>) -> Result<()> {
        let (instance, this) = (self.instance.clone(), Arc::new(self));
        let answer = move |request| this.clone().answer(request);
        let most = descriptors::fit_connections(MAX_CONNECTIONS, 1);
        instance.serve(on, most, answer, shutdown, async {}).await
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        if !self.admits(&request) {
            let message = "send the facilitator's token as `Authorization: Bearer TOKEN`";
            return http::error(StatusCode::UNAUTHORIZED, "invalid_api_key", message);
        }
        let is_settling = match (request.method(), request.uri().path()) {
            (&Method::GET, "/supported") => return self.supported(),
            (&Method::POST, "/verify") => false,
            (&Method::POST, "/settle") => true,
            _ => {
                let message = "there are only GET /supported, POST /verify and POST /settle";
                return http::error(StatusCode::NOT_FOUND, "no_route", message);
            }
        };
        let body = http::read(request.into_body(), http::BUFFER, drop).await;
        let call = body.and_then(|body| Call::parse(&body)).map_err(Failure::Malformed);
        let status = if call.is_ok() { StatusCode::OK } else { StatusCode::BAD_REQUEST };
        match call {
            call if !is_settling => http::json(status, &self.verify(call).await),
            Ok(call) if call.is_cancellation => http::json(status, &self.cancel(call).await),
            Ok(call) if call.is_confirmation => http::json(status, &self.confirm(call).await),
            call => {
                let (middleware, settled) = oneshot::channel();
                drop(self.instance.detach(self.clone().settle(call, middleware)));
                let Ok(settlement) = settled.await else { return pending().await };
                http::json(status, &settlement)
            }
        }
    }

    fn supported(&self) -> Response {
        let Requirements { scheme, network, pay_to, .. } =
            self.instance.requirements(Amount::ZERO, None);
        let kind = json!({
            "x402Version": x402::VERSION,
            "scheme": scheme,
            "network": network,
            "extra": {"paymentFlow": x402::FLOW, "payTo": pay_to},
        });
        http::json(StatusCode::OK, &json!({"kinds": [kind], "extensions": [], "signers": {}}))
    }

    /// The order and its price. The middleware sets the price; all other terms are ours.
    async fn order(&self, call: Result<Call, Failure>) -> Result<(Order, Amount), Failure> {
        let call = call?;
        let is_escrow = call.work_ms().is_some();
        let (order, accepted) = self.instance.verifier.read(call.payment).await?;
        let price = call.requirements.amount.0;
        let mut terms = self.instance.requirements(price, None);
        if is_escrow {
            terms.extra.payment_flow = Some(ESCROW.into());
        }
        terms.check(&call.requirements).and(terms.check(&accepted)).map_err(Failure::Terms)?;
        if order.limit < price && !order.is_inquiry() {
            return Err(Failure::Terms(format!("`limit` must be at least {price}")));
        }
        Ok((order, price))
    }

    /// The work follows our answer. If the middleware has hung up by then, none will follow, and the
    /// price is credit.
    async fn settle(
        self: Arc<Self>,
        call: Result<Call, Failure>,
        middleware: oneshot::Sender<Settlement>,
    ) {
        let instance @ Instance { processor, .. } = &*self.instance;
        let key = call.as_ref().ok().and_then(|call| call.key);
        let work_ms = call.as_ref().ok().and_then(Call::work_ms);
        let (order, price) = match self.order(call).await {
            Ok(order) => order,
            Err(failure) => return drop(middleware.send(instance.refusal(None, &failure))),
        };
        let (item, keep_ms) = (self.item.clone(), processor.settlement_keep_ms());
        let token = key.unwrap_or_else(|| processor.new_token());
        let purpose = match work_ms {
            Some(work_ms) => Purpose::Escrow { item, price, work_ms },
            None => Purpose::Settle { item, price, keep_ms },
        };
        // A proxy may have repeated a settlement that has a key, and passed on the copy's `success`.
        // So only the service can cancel that one. No charge is sent to a store that is down.
        let may_cancel = key.is_none() && processor.health().store_trouble.is_none();
        let (taken, report) = instance.take(order.clone(), purpose, token).await;
        let is_in_doubt = taken.as_ref().is_err_and(|failure| failure.status().is_server_error());
        let settlement = match taken.and_then(charge_of) {
            Ok(charge) => settlement::success(instance.ledger(), &report, charge),
            Err(failure) => instance.refusal(Some(&report), &failure),
        };
        let is_lost = middleware.send(settlement).is_err_and(|unsent| unsent.success);
        if may_cancel && (is_lost || is_in_doubt) {
            while processor.cancel(&order, token).await.is_err() {
                sleep(CANCEL_RETRY).await;
            }
        }
    }

    async fn cancel(&self, call: Call) -> Settlement {
        // A payment that is not well signed has charged nothing.
        let cancelled = match (self.instance.verifier.read(call.payment).await, call.key) {
            (Ok((order, _)), Some(key)) => self.instance.processor.cancel(&order, key).await,
            _ => Ok(()),
        };
        let failure =
            cancelled.map_or_else(|why| Failure::Refused(why.into()), |()| Failure::Cancelled);
        settlement::refusal(self.instance.ledger(), None, &failure)
    }

    async fn confirm(&self, call: Call) -> Settlement {
        let confirmed = async {
            let work_ms = call.work_ms().filter(|_| call.is_running);
            let (order, _) = self.instance.verifier.read(call.payment).await?;
            if let Some(work_ms) = work_ms {
                let extended = self.instance.processor.extend(&order, work_ms).await;
                return extended.map_err(|why| Failure::Refused(why.into()));
            }
            match self.instance.processor.confirm(&order).await {
                Ok(charge) if charge < call.requirements.amount.0 => Err(Failure::Closed(charge)),
                Ok(_) => Ok(()),
                Err(why) => Err(Failure::Refused(why.into())),
            }
        };
        let ledger = self.instance.ledger();
        match confirmed.await {
            Ok(()) => Settlement {
                success: true,
                network: x402::network(ledger),
                ..Settlement::default()
            },
            Err(failure) => settlement::refusal(ledger, None, &failure),
        }
    }

    /// Whether an order is genuine, is unused, and would be funded if its voucher were paid.
    async fn verify(&self, call: Result<Call, Failure>) -> Value {
        let invalid = |report: Option<&OrderReport>, failure: Failure| {
            json!({
                "isValid": false,
                "invalidReason": failure.code(),
                "invalidMessage": failure.to_string(),
                "extra": settlement::refusal(self.instance.ledger(), report, &failure).extra,
            })
        };
        let (order, price) = match self.order(call).await {
            Ok(order) => order,
            Err(failure) => return invalid(None, failure),
        };
        let processor = &self.instance.processor;
        let inquiry = Order { limit: Amount::ZERO, unanswered: Vec::new(), ..order };
        let (taken, report) =
            self.instance.take(inquiry, Purpose::Resume, processor.new_token()).await;
        let need = report.standing.unwrap_or_default().spent_total + i128::from(price.0);
        let need = u64::try_from(need.max(0)).map_or(Amount::MAX, Amount);
        let failure = match (taken, processor.has_started(&order).await) {
            (Err(failure), _) => failure,
            _ if order.is_inquiry() => Failure::Inquiry,
            (_, Err(why)) => Failure::Refused(why.into()),
            (_, Ok(true)) => Failure::Refused(Refused::Replay),
            _ if order.voucher.total < need => {
                Failure::Refused(Refused::Short { need, ahead: Amount::ZERO })
            }
            _ => return json!({"isValid": true, "payer": order.voucher.account}),
        };
        invalid(Some(&report), failure)
    }
}

/// Only the request that made the charge may lead to work. A call in any other state was settled
/// before, or belongs to a gateway that shares the store.
fn charge_of(accepted: Accepted) -> Result<Amount, Failure> {
    match accepted {
        Accepted::Settled { charge } => Ok(charge),
        Accepted::Inquiry => Err(Failure::Inquiry),
        Accepted::Started(_) | Accepted::Running(_) | Accepted::Sending | Accepted::Due { .. } => {
            Err(Failure::Running)
        }
        Accepted::Closed(closed) => Err(Failure::Closed(closed.charge)),
        Accepted::Answered { charge, delivery, .. } => {
            // The gateway still gives the answer, so its payer must not be able to disown it here.
            delivery.confirm();
            Err(Failure::Closed(charge))
        }
    }
}
