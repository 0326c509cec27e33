//! What a provider says, in the form that the rules need. None of it is trusted.

use std::{sync::Arc, time::Duration};

use borsh::BorshDeserialize;
use http::header::HeaderValue;
use meterline_billing::{
    PriceTable,
    x402::{self, Bill, Requirements, Text},
};
use meterline_orders::CallId;
use meterline_protocol::{
    AccountId, Amount, LedgerId, ProviderId, Signature, Statement,
    ledger::{MAX_MOVES, SignedMove},
};
use serde_json::{Map, Value, json};

use crate::{Lost, PairId, Units, units, wallet::Payee};

/// The longest that a server's word keeps a call waiting.
const MAX_WAIT_S: u64 = 86_400;

/// Why a call failed. `code` is an `errorReason` of the binding, or one of `docs/agents.md`.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{code}: {message}")]
pub struct PaymentError {
    pub code: String,
    pub message: String,
    /// By how much the payment would have passed a ceiling, a budget or the deposit.
    pub(crate) excess: Units,
}

impl PaymentError {
    pub fn new(code: impl Into<String>, message: impl Into<String>) -> Self {
        Self { code: code.into(), message: message.into(), excess: 0 }
    }

    pub(crate) fn with_excess(self, excess: Units) -> Self {
        Self { excess, ..self }
    }
}

impl From<Lost> for PaymentError {
    fn from(lost: Lost) -> Self {
        Self::new("connection_failed", format!("the provider did not answer: {lost}"))
    }
}

/// One way to pay that a provider offers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Terms {
    pub ledger: LedgerId,
    pub provider: ProviderId,
    pub price: Amount,
    pub bills_by_usage: bool,
    /// The requirements as they came, which a payment must repeat.
    pub accepted: Arc<Value>,
}

impl Terms {
    /// It is `None` unless this is a well-formed offer of Meterline's.
    pub fn parse(offer: &Value) -> Option<Self> {
        Self::parse_at_any_price(offer).filter(|it| it.price > Amount::ZERO)
    }

    pub fn parse_at_any_price(offer: &Value) -> Option<Self> {
        let it: Requirements = serde::Deserialize::deserialize(offer).ok()?;
        let is_ours = offer.is_object() && it.scheme == x402::SCHEME && it.asset == x402::ASSET;
        let terms = Self {
            ledger: it.network.strip_prefix(x402::NETWORK_PREFIX)?.parse().ok()?,
            provider: it.pay_to.parse().ok()?,
            price: it.amount.0,
            bills_by_usage: it.extra.prices_id.is_some(),
            accepted: offer.clone().into(),
        };
        is_ours.then_some(terms)
    }

    pub fn payee(&self) -> Payee {
        (self.ledger.0, self.provider)
    }

    pub fn pair(&self, account: AccountId) -> PairId {
        PairId { ledger: self.ledger.0, account, provider: self.provider }
    }

    pub fn with_price(mut self, price: Amount) -> Self {
        Arc::make_mut(&mut self.accepted)["amount"] = price.to_string().into();
        Self { price, ..self }
    }
}

/// What a route has said that it charges.
pub(crate) struct Offer {
    pub terms: Terms,
    /// Only a model's route has these.
    pub prices: Option<PriceTable>,
}

/// The gateway's request to raise a call's limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Need {
    pub call: CallId,
    pub limit: Amount,
    /// The limit that covers a stream's output so far, if `limit` also asks for tokens ahead.
    pub least: Option<Amount>,
}

impl Need {
    /// Only the id is the site's to choose, so a payment cannot be led to another path or origin.
    pub(crate) fn parse(need: Option<&x402::Need>) -> Result<Self, PaymentError> {
        let parsed = need.filter(|it| it.limit.0 > Amount::ZERO).and_then(|need| {
            let query = need.url.strip_prefix('/')?.split_once('?')?.1;
            let call = query.strip_prefix(x402::CALL_QUERY)?;
            let least = need.least.map(|it| it.0).filter(|it| *it > Amount::ZERO);
            Some(Self { call: call.parse().ok()?, limit: need.limit.0, least })
        });
        let message = "the provider asks for more money, without a valid path and limit";
        parsed.ok_or_else(|| PaymentError::new("bad_response", message))
    }
}

/// What a server says of the pair, in reply to an order.
pub(crate) struct Report {
    pub standing: Units,
    /// The total and the signature of the pair's newest voucher.
    pub total: Units,
    pub signature: Option<Signature>,
    pub credit: Units,
    pub need: Option<Units>,
    pub ahead: Units,
    pub available: Option<Units>,
    pub ended: Vec<CallId>,
}

/// The answer to an order.
pub(crate) struct Settlement {
    /// It is `None` if the order was funded.
    pub error: Option<PaymentError>,
    /// What the call holds, or was charged.
    pub amount: Option<Units>,
    pub report: Option<Report>,
    pub now_ms: Option<u64>,
    pub is_outage: bool,
    pub moves: Vec<SignedMove>,
    /// What the hub's receipt for the order's voucher is for, if there is one.
    pub paid: Option<Units>,
    pub due: Option<x402::Need>,
    pub bill: Option<Bill>,
    /// How long the server says that it waits for a stream's money, and that a running call may take, or 0.
    pub time_to_pay: Duration,
    pub time_to_run: Duration,
}

impl Settlement {
    pub fn parse(header: &HeaderValue) -> Option<Self> {
        let x402::Settlement { success, error_reason, error_message, amount, extra, .. } =
            x402::from_header(header).ok().or_else(|| without_malformed_fields(header))?;
        let code = error_reason.unwrap_or_default();
        let lacks_funds = !success && matches!(&*code, "meterline_short" | "insufficient_funds");
        let number = |text: Option<Text<Amount>>| text.map(|it| units(it.0));
        let wait = |it: Option<u64>| Duration::from_secs(MAX_WAIT_S.min(it.unwrap_or(0)));
        let standing = extra.standing.filter(|it| it.0.unsigned_abs() < 1 << 80);
        Some(Self {
            error: (!success).then(|| refusal(code, error_message)),
            amount: number(amount),
            report: standing.map(|Text(standing)| Report {
                standing,
                total: number(extra.total).unwrap_or(0),
                signature: extra.voucher.map(|it| it.signature),
                credit: number(extra.credit).unwrap_or(0),
                need: number(extra.need).filter(|_| lacks_funds),
                ahead: number(extra.ahead).unwrap_or(0),
                available: number(extra.available),
                ended: extra.ended,
            }),
            now_ms: extra.now,
            is_outage: extra.outage.is_some(),
            moves: extra.moves.into_iter().take(MAX_MOVES).collect(),
            paid: extra.receipt.as_deref().and_then(amount_of_receipt),
            due: extra.due,
            bill: extra.bill,
            time_to_pay: wait(extra.time_to_pay),
            time_to_run: wait(extra.time_to_run),
        })
    }

    pub fn code(&self) -> Option<&str> {
        self.error.as_ref().map(|error| &*error.code)
    }
}

/// One field that cannot be read must not hide that the call was charged.
fn without_malformed_fields(header: &HeaderValue) -> Option<x402::Settlement> {
    let read = |fields: Value| serde_json::from_value::<x402::Settlement>(fields).ok();
    let mut fields: Map<String, Value> = x402::from_header(header).ok()?;
    if let Some(Value::Object(extra)) = fields.get_mut("extra") {
        let is_due = extra.get("due").and_then(Value::as_object).is_some_and(|it| !it.is_empty());
        extra.retain(|name, it| read(json!({"success": true, "extra": {name: it}})).is_some());
        // Nor may a request for more money pass for the answer.
        if is_due {
            extra.entry("due").or_insert(json!({"url": "", "amount": "0", "limit": "0"}));
        }
    }
    fields.retain(|name, it| read(json!({"success": true, name: it})).is_some());
    read(fields.into())
}

/// A middleware that loses its facilitator gives its own error in place of the binding's, or none.
fn refusal(code: String, message: Option<String>) -> PaymentError {
    const OURS: [&str; 5] = [
        "settlement_pending",
        "insufficient_funds",
        "invalid_payload",
        "invalid_payment_requirements",
        "invalid_x402_version",
    ];
    let message = message.unwrap_or_else(|| "no reason given".into());
    if code.starts_with("meterline_") || OURS.contains(&&*code) {
        return PaymentError::new(code, message);
    }
    let why = if code.is_empty() { message } else { code };
    PaymentError::new(
        "settlement_pending",
        format!("the server could not settle the payment: {why}"),
    )
}

/// A receipt begins with its statement.
fn amount_of_receipt(receipt: &str) -> Option<Units> {
    let start = hex::decode(receipt.get(..2 * size_of::<Statement>()).unwrap_or(receipt)).ok()?;
    let statement = Statement::deserialize_reader(&mut &*start).ok()?;
    Some(units(statement.total.saturating_sub(statement.previous)))
}
