//! The three calls by which an x402 middleware hands its payments to us.

use std::{future::pending, sync::Arc};

use anyhow::Result;
use hex::FromHex;
use hyper::{Method, StatusCode};
use meterline_protocol::Amount;
use serde::Deserialize;
use serde_json::json;
use tokio::{net::TcpListener, sync::oneshot};

use crate::{
    Origin, Till,
    binding::BindingChecker,
    descriptors,
    failure::Failure,
    http::{self, Request, Response},
    till::{Funds, Item, SaleKey, new_key},
    x402::{self, Payload, Payment, Requirements, Settlement},
};

const MOST_CONNECTIONS: usize = 4096;

/// Settles for the one provider whose till it has.
pub struct Facilitator {
    till: Till,
    /// What its sales are recorded as. The middleware does not say which route was bought.
    item: Item,
    bindings: BindingChecker,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Call {
    payment_payload: serde_json::Value,
    payment_requirements: Requirements,
}

/// What Meterline's plug-ins add to a settlement. It is in the requirements, which no payer writes.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
struct Keyed {
    settlement_key: Option<String>,
    /// The middleware never had a `success` under this key, and has done no work for it.
    cancel: bool,
}

impl Keyed {
    /// The key, if there is one, and whether its settlement is to be cancelled.
    fn read(call: &serde_json::Value) -> Result<(Option<SaleKey>, bool), String> {
        let keyed = Option::<Self>::deserialize(&call["paymentRequirements"]["extra"]);
        let keyed = keyed.map_err(|error| error.to_string())?.unwrap_or_default();
        let key = keyed.settlement_key.map(SaleKey::from_hex).transpose();
        Ok((key.map_err(|_| "`settlementKey` must be 16 bytes in hex")?, keyed.cancel))
    }
}

impl Facilitator {
    /// `origins` are where agents reach the provider's service.
    pub fn new(till: Till, origins: Vec<Origin>) -> Self {
        let bindings = BindingChecker::new(till.ledger(), origins);
        Self { till, item: Item::new("facilitator", None), bindings }
    }

    pub async fn serve(self, on: TcpListener, shutdown: impl Future<Output = ()>) -> Result<()> {
        let this = Arc::new(self);
        let till = &this.clone().till;
        let answer = move |request| this.clone().answer(request);
        till.serve(on, descriptors::fit_connections(MOST_CONNECTIONS, 1), answer, shutdown, async {
        })
        .await
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let settling = match (request.method(), request.uri().path()) {
            (&Method::GET, "/supported") => return self.supported(),
            (&Method::POST, "/verify") => false,
            (&Method::POST, "/settle") => true,
            _ => {
                let message = "there are only GET /supported, POST /verify and POST /settle";
                return http::error(StatusCode::NOT_FOUND, "no_route", message);
            }
        };
        let body = http::read(request.into_body(), http::BUFFER, drop).await;
        let call = body.and_then(|body| {
            let json = serde_json::from_slice(&body).map_err(|it| it.to_string())?;
            let keyed = Keyed::read(&json)?;
            Ok((serde_json::from_value(json).map_err(|it| it.to_string())?, keyed))
        });
        let (key, is_cancellation) = call.as_ref().map_or((None, false), |(_, keyed)| *keyed);
        if settling && is_cancellation {
            key.into_iter().for_each(|key| self.till.cancel(key));
            self.till.saved().await;
            let cancelled = Failure::Cancelled.settlement(self.till.ledger(), None);
            return http::json(StatusCode::OK, &cancelled);
        }
        let status = if call.is_ok() { StatusCode::OK } else { StatusCode::BAD_REQUEST };
        let order = call.map_err(Failure::Malformed).and_then(|(call, _)| self.order(call));
        if settling {
            http::json(status, &self.settle(order, key).await)
        } else {
            http::json(status, &self.verify(order).await)
        }
    }

    fn supported(&self) -> Response {
        let kind = json!({
            "x402Version": x402::VERSION,
            "scheme": x402::SCHEME,
            "network": x402::network(self.till.ledger()),
            "extra": {"paymentFlow": x402::FLOW, "payTo": self.till.provider().to_string()},
        });
        http::json(StatusCode::OK, &json!({"kinds": [kind], "extensions": [], "signers": {}}))
    }

    /// The payment and its price. The middleware sets the price; all other terms are ours.
    fn order(&self, call: Call) -> Result<(Payload, Amount), Failure> {
        let payment = Payment::from_json(call.payment_payload)?;
        let price = call.payment_requirements.amount.0;
        let terms = Requirements::new(self.till.ledger(), self.till.provider(), price, None);
        terms.check(&call.payment_requirements)?;
        terms.check(&payment.accepted)?;
        let payload = self.bindings.verify(&payment.payload)?;
        Ok((payload, price))
    }

    async fn settle(
        self: &Arc<Self>,
        order: Result<(Payload, Amount), Failure>,
        key: Option<SaleKey>,
    ) -> Settlement {
        let (payload, price) = match order {
            Ok(order) => order,
            Err(failure) => return self.till.refusal(&failure, None),
        };
        match self.till.buy(payload, price).await {
            Ok((funds, sale)) => {
                self.bindings.remember(payload.signer);
                let (middleware, charged) = oneshot::channel();
                tokio::spawn(self.clone().charge(funds, key.unwrap_or_else(new_key), middleware));
                match charged.await {
                    Ok(true) => self.till.settlement(&sale),
                    Ok(false) => self.till.refusal(&Failure::Cancelled, Some(payload)),
                    // Only the end of the process cancels that task.
                    Err(_) => pending().await,
                }
            }
            // A proxy has repeated the request. Any other refusal would say that nothing was charged.
            Err(_) if key.is_some_and(|key| self.till.has_key(&key)) => {
                self.till.refusal(&Failure::UsedKey, Some(payload))
            }
            Err(failure) => self.till.refusal(&failure, Some(payload)),
        }
    }

    /// The work follows our answer, so that waits until no power cut can give its price back. If the
    /// middleware has hung up by then, no work will follow, and the price is credit.
    async fn charge(
        self: Arc<Self>,
        funds: Funds,
        key: SaleKey,
        middleware: oneshot::Sender<bool>,
    ) {
        let is_sold = funds.spend(key, &self.item);
        self.till.saved().await;
        if middleware.send(is_sold).is_err() && is_sold {
            self.till.cancel(key);
        }
    }

    async fn verify(&self, order: Result<(Payload, Amount), Failure>) -> serde_json::Value {
        let verify = async {
            let (payload, _) = order?;
            self.till.inspect(&payload).await.map(|()| payload.voucher.account)
        };
        match verify.await {
            Ok(payer) => json!({"isValid": true, "payer": payer}),
            Err(failure) => json!({
                "isValid": false,
                "invalidReason": failure.code(),
                "invalidMessage": failure.to_string(),
                "extra": failure.settlement(self.till.ledger(), None).extra,
            }),
        }
    }
}
