//! Asks a provider for the signer's unused credit. It signs no money away, so it needs no budget.

use std::time::Duration;

use meterline_billing::{Origin, x402};
use meterline_orders::{CallId, Order, REFUND_SEQ};
use meterline_protocol::{AccountId, Amount, SecretKey, Voucher};
use serde_json::{Value, json};

use crate::{
    PaymentError, Target, Transport, messages::Terms, payment::MAX_TRIES, transport::Reply,
};

const BACKOFF: Duration = Duration::from_millis(250);

/// What the provider says. `pending` and `paid` include the ledger's fees.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RefundState {
    pub pending: Amount,
    /// Over all time.
    pub paid: Amount,
    /// It includes what is pending, until that is sent.
    pub credit: Amount,
}

pub struct RefundRequest<T> {
    transport: T,
    signer: SecretKey,
    account: AccountId,
    origin: Origin,
    call: CallId,
}

impl<T: Transport> RefundRequest<T> {
    /// The transport's request must have the [query for refunds](x402::REFUND_QUERY). `call` is new.
    pub fn new(
        transport: T,
        signer: SecretKey,
        account: AccountId,
        origin: Origin,
        call: CallId,
    ) -> Self {
        Self { transport, signer, account, origin, call }
    }

    /// Once the provider has the request, sending it again only reads how far it has come.
    pub async fn send(&mut self) -> Result<RefundState, PaymentError> {
        let (mut terms, mut tries) = (None, 0);
        loop {
            let payment = terms.as_ref().map(|terms| x402::to_header(&self.payment(terms)));
            let reply = Reply::new(self.transport.send(Target::Call, payment).await);
            let headers = reply.response.as_ref().ok().map(|it| it.headers());
            let header = |name| x402::from_header::<Value>(headers?.get(name)?).ok();
            if terms.is_none() {
                terms = header(x402::REQUIRED).as_ref().and_then(first_terms);
                if terms.is_some() {
                    continue;
                }
            }
            let said = header(x402::RESPONSE).and_then(|it| serde_json::from_value(it).ok());
            let x402::Settlement { extra, .. } = said.unwrap_or_default();
            tries += 1;
            match (reply.code(), extra.refund, extra.now) {
                (Some("meterline_inquiry"), Some(it), _) => {
                    let credit = extra.credit.map_or(Amount::ZERO, |it| it.0);
                    return Ok(RefundState { pending: it.pending.0, paid: it.paid.0, credit });
                }
                _ if tries == MAX_TRIES => return Err(self.failure(reply)),
                (Some("meterline_expired"), _, Some(now_ms)) => {
                    self.call = CallId::new(now_ms, u128::from_be_bytes(self.call.0));
                }
                _ if reply.is_undecided(Target::Call) => {
                    self.transport.pause(BACKOFF * tries).await
                }
                _ => return Err(self.failure(reply)),
            }
        }
    }

    fn payment(&self, Terms { ledger, provider, accepted, .. }: &Terms) -> Value {
        let order = Order {
            signer: self.signer.public(),
            voucher: Voucher::sign(&self.signer, *ledger, self.account, *provider, Amount::ZERO),
            call: self.call,
            seq: REFUND_SEQ,
            limit: Amount::ZERO,
            unanswered: Vec::new(),
            reserve: None,
        };
        let payload = x402::Payload::sign(&self.signer, *ledger, order, &self.origin.to_string());
        json!({ "x402Version": x402::VERSION, "accepted": **accepted, "payload": payload })
    }

    fn failure(&self, reply: Reply<T::Body>) -> PaymentError {
        let (origin, status) = (&self.origin, reply.status());
        match (reply.settlement.and_then(|it| it.error), reply.response) {
            (Some(error), _) => error,
            (None, Err(lost)) => lost.into(),
            (None, Ok(_)) => PaymentError::new(
                "bad_response",
                format!(
                    "{origin} gave status {status}, and no word on credit: name a route that it charges for"
                ),
            ),
        }
    }
}

/// Nothing is bought on these terms, so their price may be 0.
fn first_terms(required: &Value) -> Option<Terms> {
    required["accepts"].as_array()?.iter().find_map(Terms::parse_at_any_price)
}
