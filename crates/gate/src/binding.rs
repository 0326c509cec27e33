//! Binds a payment to the origin that the agent sent it to.
//!
//! A voucher names a provider but not a site. Without a binding, any site could name a real
//! provider in its 402, relay the agent's payment there, and be served as that agent.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use hex::FromHex;
use meterline_protocol::{
    Domain, LedgerId, PublicKey, Refusal, SecretKey, Signature, Voucher, encode,
};
use meterline_verify::{Check, Key, Verifier};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{
    Origin,
    failure::Failure,
    x402::{Challenge, Intent, Payload, WirePayload},
};

/// Each signer's table takes 6 KiB.
const MAX_KNOWN_SIGNERS: usize = 8192;
const KNOWN_SIGNERS_LIFETIME: Duration = Duration::from_secs(60);

/// The signer's statement that it sent this voucher to this origin.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Binding {
    pub origin: String,
    pub key: PublicKey,
    pub signature: Signature,
}

impl Binding {
    pub fn sign(signer: &SecretKey, ledger: LedgerId, voucher: &Voucher, origin: &str) -> Self {
        let signature = signer.sign(&message(ledger, voucher, origin));
        Self { origin: origin.into(), key: signer.public(), signature }
    }
}

fn message(ledger: LedgerId, voucher: &Voucher, origin: &str) -> Vec<u8> {
    let Voucher { account, provider, total, .. } = *voucher;
    let mut message = encode(&(Domain::Binding.prefix(), ledger, account, provider, total));
    message.extend_from_slice(origin.as_bytes());
    message
}

/// Checks payments' bindings for one server.
pub(crate) struct BindingChecker {
    ledger: LedgerId,
    origins: Vec<Origin>,
    known: Mutex<KnownSigners>,
}

/// Signers that have paid, each with the table that makes checking its signatures fast.
struct KnownSigners {
    keys: HashMap<PublicKey, Arc<Key>>,
    since: Instant,
}

impl BindingChecker {
    pub fn new(ledger: LedgerId, origins: Vec<Origin>) -> Self {
        let known = KnownSigners { keys: HashMap::new(), since: Instant::now() };
        Self { ledger, origins, known: Mutex::new(known) }
    }

    /// Checks that one key signed both the voucher and a binding to one of our origins.
    ///
    /// The hub accepts only vouchers by the account's signer. So once a payment has a receipt, that
    /// key is known to be the signer's, even if the ledger could not be asked.
    pub fn verify(&self, payload: &WirePayload) -> Result<Payload, Failure> {
        let binding = payload.binding.as_ref().ok_or(Failure::NoBinding)?;
        if !self.origins.iter().any(|origin| origin.0 == binding.origin) {
            // The message goes into a header, so the sender must not choose its length.
            return Err(Failure::WrongOrigin(binding.origin.chars().take(100).collect()));
        }
        let intent = match payload.challenge.as_deref() {
            None => Intent::Pay,
            Some("") => Intent::Inquire,
            Some(hex) => {
                Intent::UseCredit(Challenge::from_hex(hex).map_err(|_| Failure::BadChallenge)?)
            }
        };
        // No origin has a space.
        let challenge = payload.challenge.iter().map(|challenge| format!(" {challenge}"));
        let bound_to = binding.origin.clone() + &String::from_iter(challenge);
        let voucher = Voucher::from(payload.voucher);
        let Voucher { account, provider, total, .. } = voucher;
        let signed = [
            (&Voucher::message(self.ledger, account, provider, total)[..], &voucher.signature),
            (&message(self.ledger, &voucher, &bound_to), &binding.signature),
        ];
        let known = self.known.lock().keys.get(&binding.key).cloned();
        let mut is_valid = Vec::new();
        if let Some(key) = &known {
            let checks =
                signed.map(|(message, signature)| Check { key, message, signature: &signature.0 });
            Verifier::new().verify(&checks, &mut is_valid);
        } else {
            is_valid.extend(
                signed.map(|(message, signature)| binding.key.verifies(message, signature)),
            );
        }
        if !is_valid[0] {
            return Err(Refusal::BadSignature.into());
        }
        if !is_valid[1] {
            return Err(Failure::BadBinding);
        }
        let WirePayload { voucher, step, .. } = *payload;
        Ok(Payload { voucher, step, signer: binding.key, intent, call: payload.calls.call })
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
    use meterline_protocol::{Amount, ProviderId};

    use super::*;
    use crate::x402::Text;

    #[test]
    fn only_the_signer_can_bind_its_voucher_to_our_origin() {
        let ledger = LedgerId(*b"ledger01");
        let [signer, stranger] = [1, 2].map(|seed| SecretKey::from_seed([seed; 32]));
        let account = "0/17".parse().unwrap();
        let sign = |total| Voucher::sign(&signer, ledger, account, ProviderId(7), Amount(total));
        let voucher = sign(250);
        let bind = |key, voucher, origin| Binding::sign(key, ledger, voucher, origin);
        let ours = "https://api.example.com";
        let relayed = bind(&signer, &voucher, "https://evil.example");
        let earlier = sign(100);
        let cases = [
            (Some(bind(&signer, &voucher, ours)), Ok(signer.public())),
            (None, Err("meterline_no_binding")),
            (Some(relayed.clone()), Err("meterline_wrong_origin")),
            (Some(Binding { origin: ours.into(), ..relayed }), Err("meterline_bad_binding")),
            (Some(bind(&signer, &earlier, ours)), Err("meterline_bad_binding")),
            (Some(bind(&stranger, &voucher, ours)), Err("meterline_bad_signature")),
        ];
        let [fresh, familiar] =
            [(); 2].map(|()| BindingChecker::new(ledger, vec![ours.parse().unwrap()]));
        familiar.remember(signer.public());
        familiar.remember(stranger.public());
        for (binding, expected) in cases {
            let payload = WirePayload {
                voucher: voucher.into(),
                step: Text(Amount(1)),
                binding,
                challenge: None,
                calls: Default::default(),
            };
            for verified in [fresh.verify(&payload), familiar.verify(&payload)] {
                assert_eq!(verified.map(|it| it.signer).map_err(|it| it.code()), expected);
            }
        }
    }
}
