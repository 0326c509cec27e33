//! Reads a payment, and checks its origin and its signatures.
//!
//! A voucher names a provider but not a site. If the order did not name one, any site could name a
//! real provider in its 402, relay the agent's payment there, and be served as that agent.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use meterline_client::Reason;
use meterline_orders::{MAX_UNANSWERED, Order};
use meterline_protocol::{LedgerId, ProviderId, PublicKey, Refusal, Signature, Voucher};
use meterline_verify::{Check, Key, Verifier};
use parking_lot::Mutex;

use crate::{
    failure::Failure,
    origin::Origin,
    x402::{self, JsonOrder, Payload, Payment, Requirements},
};

/// Each signer's table takes 6 KiB.
const MAX_KNOWN_SIGNERS: usize = 8192;
const KNOWN_SIGNERS_LIFETIME: Duration = Duration::from_secs(60);

pub struct OrderVerifier {
    ledger: LedgerId,
    provider: ProviderId,
    origins: Vec<Origin>,
    known: Mutex<KnownSigners>,
}

/// Signers that have paid, each with the table that makes checking its signatures fast.
struct KnownSigners {
    keys: HashMap<PublicKey, Arc<Key>>,
    since: Instant,
}

impl OrderVerifier {
    pub fn new(ledger: LedgerId, provider: ProviderId, origins: Vec<Origin>) -> Self {
        let known = KnownSigners { keys: HashMap::new(), since: Instant::now() };
        Self { ledger, provider, origins, known: Mutex::new(known) }
    }

    /// Gives a payment's order, and the terms that it says it accepts.
    pub fn read(&self, payment: serde_json::Value) -> Result<(Order, Requirements), Failure> {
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
        Ok((self.verify(payload)?, accepted))
    }

    /// Checks that one key signed both the voucher and an order for one of our origins. Whether that
    /// key is the account's is for the ledger or the hub to say.
    fn verify(&self, payload: Payload) -> Result<Order, Failure> {
        let JsonOrder { key, origin, call, seq, limit, unanswered, signature } =
            payload.order.ok_or(Failure::NoOrder)?;
        if !self.origins.iter().any(|ours| ours.0 == origin) {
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
            (&Voucher::message(self.ledger, account, provider, total)[..], &voucher.signature),
            (&order.message(self.ledger, &origin), &signature),
        ];
        match self.check(key, signed)[..] {
            [true, true] if provider == self.provider => Ok(order),
            [true, true] => Err(Reason::NotOurs { ours: self.provider }.into()),
            [true, false] => Err(Failure::BadOrder),
            _ => Err(Reason::Hub(Refusal::BadSignature).into()),
        }
    }

    fn check(&self, signer: PublicKey, signed: [(&[u8], &Signature); 2]) -> Vec<bool> {
        let known = self.known.lock().keys.get(&signer).cloned();
        let Some(key) = &known else {
            return signed.map(|(message, signature)| signer.verifies(message, signature)).into();
        };
        let checks =
            signed.map(|(message, signature)| Check { key, message, signature: &signature.0 });
        let mut is_valid = Vec::new();
        Verifier::new().verify(&checks, &mut is_valid);
        is_valid
    }

    /// Notes a signer that has paid. A table is dear to build, so strangers get none, and a full cache
    /// is emptied now and then instead of replacing an entry for each payment.
    pub fn remember(&self, signer: PublicKey) {
        let mut known = self.known.lock();
        if known.keys.len() >= MAX_KNOWN_SIGNERS {
            if known.since.elapsed() < KNOWN_SIGNERS_LIFETIME {
                return;
            }
            *known = KnownSigners { keys: HashMap::new(), since: Instant::now() };
        }
        known.keys.entry(signer).or_insert_with(|| Key::registered(&signer.0).into());
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::SecretKey;
    use serde_json::{Value, from_value, json};

    use super::*;

    #[test]
    fn the_wallets_example_is_an_order_and_no_part_of_it_can_be_changed() {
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
            let (order, _) = verifier.read(payment.clone()).unwrap();
            assert_eq!(hex::encode(order.message(ledger, &origin)), vector["orderSigns"]);
            for (pointer, value, code) in changes.clone() {
                let mut changed = payment.clone();
                *changed.pointer_mut(pointer).unwrap() = value;
                assert_eq!(verifier.read(changed).unwrap_err().code(), code, "{pointer}");
            }
        }
    }
}
