//! Reads a payment, and checks its origin and its signatures.
//!
//! A voucher names a provider but not a site. If the order did not name one, any site could name a
//! real provider in its 402, relay the agent's payment there, and be served as that agent.

use hyper::header::HeaderValue;
use meterline_client::Reason;
use meterline_orders::{MAX_UNANSWERED, Order};
use meterline_protocol::{LedgerId, ProviderId, PublicKey, Refusal, Voucher};

use crate::{
    Origin,
    failure::Failure,
    signatures::Signatures,
    x402::{self, JsonOrder, Payload, Payment, Requirements},
};

pub struct OrderVerifier {
    ledger: LedgerId,
    provider: ProviderId,
    origins: Vec<Origin>,
    signatures: Signatures,
}

impl OrderVerifier {
    pub fn new(ledger: LedgerId, provider: ProviderId, origins: Vec<Origin>) -> Self {
        Self { ledger, provider, origins, signatures: Signatures::new() }
    }

    /// As [`Self::read`], which it leaves to say what is wrong with a payment.
    pub async fn read_header(
        &self,
        header: &HeaderValue,
    ) -> Result<(Order, Requirements), Failure> {
        match x402::from_header(header) {
            Ok(Payment { x402_version: x402::VERSION, accepted, payload })
                if payload.order.is_some() =>
            {
                Ok((self.verify(payload).await?, accepted))
            }
            _ => Box::pin(self.read(x402::from_header(header).map_err(Failure::Malformed)?)).await,
        }
    }

    /// Gives a payment's order, and the terms that it says it accepts.
    pub async fn read(&self, payment: serde_json::Value) -> Result<(Order, Requirements), Failure> {
        // Another version has other fields.
        if payment["x402Version"].as_u64().is_some_and(|version| version != x402::VERSION) {
            return Err(Failure::Version);
        }
        if payment["payload"]["order"].is_null() && !payment["payload"]["step"].is_null() {
            let advice = "it has a `step` and no `order`: upgrade the wallet's Meterline package";
            return Err(Failure::Malformed(advice.into()));
        }
        let Payment { accepted, payload, .. } =
            serde_json::from_value(payment).map_err(|it| Failure::Malformed(it.to_string()))?;
        Ok((self.verify(payload).await?, accepted))
    }

    /// Checks that one key signed both the voucher and an order for one of our origins. Whether that
    /// key is the account's is for the ledger or the hub to say.
    async fn verify(&self, payload: Payload) -> Result<Order, Failure> {
        let JsonOrder { key, origin, call, seq, limit, unanswered, signature } =
            payload.order.ok_or(Failure::NoOrder)?;
        if !self.origins.iter().any(|ours| ours.as_str() == origin) {
            // The message goes into a header, so the sender must not choose its length.
            return Err(Failure::WrongOrigin(origin.chars().take(100).collect()));
        }
        if unanswered.len() > MAX_UNANSWERED {
            return Err(Failure::Malformed(format!(
                "`unanswered` has over {MAX_UNANSWERED} calls"
            )));
        }
        let voucher @ Voucher { account, provider, total, .. } = payload.voucher.into();
        let reserve = payload.reserve.map(|it| it.0);
        let order = Order { signer: key, voucher, call, seq, limit: limit.0, unanswered, reserve };
        let signed = [
            (Voucher::message(self.ledger, account, provider, total).into(), voucher.signature),
            (order.message(self.ledger, &origin), signature),
        ];
        match self.signatures.check(key, signed).await {
            [true, true] if provider == self.provider => Ok(order),
            [true, true] => Err(Reason::NotOurs { ours: self.provider }.into()),
            [true, false] => Err(Failure::BadOrder),
            _ => Err(Reason::Hub(Refusal::BadSignature).into()),
        }
    }

    /// Makes the later checks of a signer that has paid faster.
    pub fn remember(&self, signer: PublicKey) {
        self.signatures.remember(signer);
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::SecretKey;
    use serde_json::{Value, from_value, json};

    use super::*;

    #[tokio::test]
    async fn the_wallets_example_is_an_order_and_no_part_of_it_can_be_changed() {
        let vector: Value =
            serde_json::from_str(include_str!("../../../../docs/order-vector.json")).unwrap();
        let ledger = from_value(vector["ledger"].clone()).unwrap();
        let Payload { voucher, order, .. } = from_value(vector["payload"].clone()).unwrap();
        let JsonOrder { key, origin, call, .. } = order.unwrap();
        let stranger = SecretKey::from_seed([2; 32]).public();
        let [fresh, familiar] = [(); 2].map(|()| {
            let origins = [&origin, "https://other.example"].map(|it| it.parse().unwrap());
            OrderVerifier::new(ledger, voucher.provider.0, origins.into())
        });
        familiar.remember(key);
        familiar.remember(stranger);
        let accepted = Requirements::new(ledger, voucher.provider.0, voucher.total.0, None);
        let payment = json!({"x402Version": 2, "accepted": accepted, "payload": vector["payload"]});
        let changes = [
            ("/payload", json!({"voucher": voucher, "step": "1"}), "invalid_payload"),
            ("/payload/order", Value::Null, "meterline_no_binding"),
            ("/payload/order/origin", json!("https://evil.example"), "meterline_wrong_origin"),
            ("/payload/order/origin", json!("https://other.example"), "meterline_bad_binding"),
            ("/payload/order/call", json!("ee".repeat(16)), "meterline_bad_binding"),
            ("/payload/order/seq", json!(999), "meterline_bad_binding"),
            ("/payload/order/limit", json!("999999"), "meterline_bad_binding"),
            ("/payload/order/unanswered", json!([call]), "meterline_bad_binding"),
            ("/payload/order/unanswered", json!(vec![call; 256]), "invalid_payload"),
            ("/payload/order/key", json!(stranger), "meterline_bad_signature"),
            ("/payload/voucher/total", json!("999999"), "meterline_bad_signature"),
        ];
        for verifier in [fresh, familiar] {
            let (order, _) = verifier.read_header(&x402::to_header(&payment)).await.unwrap();
            assert_eq!(hex::encode(order.message(ledger, &origin)), vector["orderSigns"]);
            for (pointer, value, code) in changes.clone() {
                let mut changed = payment.clone();
                *changed.pointer_mut(pointer).unwrap() = value;
                let refusal = verifier.read_header(&x402::to_header(&changed)).await.unwrap_err();
                assert_eq!(refusal.code(), code, "{pointer}");
            }
        }
    }
}
