//! Binds a payment to the origin that the agent sent it to.
//!
//! A voucher names a provider but not a site. Without a binding, any site could name a real
//! provider in its 402, relay the agent's payment there, and be served as that agent.

use std::{fmt, net::SocketAddr, str::FromStr};

use hyper::Uri;
use meterline_protocol::{
    Domain, LedgerId, PublicKey, Refusal, SecretKey, Signature, Voucher, encode,
};
use serde::{Deserialize, Serialize};

use crate::{
    failure::Failure,
    x402::{Payload, WirePayload},
};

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

/// An origin as browsers write it: in lower case, with no default port and no trailing slash.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(try_from = "String")]
pub struct Origin(String);

impl Origin {
    /// The origins at which an agent reaches a server directly. There are none for `0.0.0.0`.
    pub fn of_listener(address: SocketAddr) -> Vec<Self> {
        let mut hosts = Vec::new();
        if !address.ip().is_unspecified() {
            hosts.push(address.to_string());
        }
        if address.ip().is_loopback() {
            hosts.push(format!("localhost:{}", address.port()));
        }
        hosts.iter().filter_map(|host| format!("http://{host}").parse().ok()).collect()
    }

    pub(crate) fn contains(&self, url: &Uri) -> bool {
        url.to_string().strip_prefix(&self.0).is_some_and(|rest| rest.starts_with('/'))
    }
}

impl FromStr for Origin {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let wrong = || format!("`{text}` is not an origin such as https://api.example.com");
        let uri: Uri = text.to_ascii_lowercase().parse().map_err(|_| wrong())?;
        let (scheme, default_port) = match uri.scheme_str() {
            Some("http") => ("http", 80),
            Some("https") => ("https", 443),
            _ => return Err(wrong()),
        };
        if uri.path() != "/" || text.contains(['?', '#', '@', '*']) {
            return Err(wrong());
        }
        let host = uri.host().ok_or_else(wrong)?;
        Ok(Self(match uri.port_u16() {
            Some(port) if port != default_port => format!("{scheme}://{host}:{port}"),
            _ => format!("{scheme}://{host}"),
        }))
    }
}

impl TryFrom<String> for Origin {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        text.parse()
    }
}

impl fmt::Display for Origin {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Checks that one key signed both the voucher and a binding to one of `origins`.
///
/// The hub accepts only vouchers by the account's signer. So once a payment has a receipt, that key
/// is known to be the signer's, even if the ledger could not be asked.
pub(crate) fn verify(
    payload: &WirePayload,
    ledger: LedgerId,
    origins: &[Origin],
) -> Result<Payload, Failure> {
    let binding = payload.binding.as_ref().ok_or(Failure::NoBinding)?;
    if !origins.iter().any(|origin| origin.0 == binding.origin) {
        // The message goes into a header, so the sender must not choose its length.
        return Err(Failure::WrongOrigin(binding.origin.chars().take(100).collect()));
    }
    let voucher = Voucher::from(payload.voucher);
    if !voucher.is_signed_by(&binding.key, ledger) {
        return Err(Refusal::BadSignature.into());
    }
    if !binding.key.verifies(&message(ledger, &voucher, &binding.origin), &binding.signature) {
        return Err(Failure::BadBinding);
    }
    Ok(Payload { voucher: payload.voucher, step: payload.step, signer: binding.key })
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{Amount, ProviderId};

    use super::*;
    use crate::x402::Text;

    #[test]
    fn origins_are_written_as_browsers_write_them() {
        let cases = [
            ("https://API.example.com/", Some("https://api.example.com")),
            ("https://example.com:443", Some("https://example.com")),
            ("http://example.com:443", Some("http://example.com:443")),
            ("http://[::1]:80", Some("http://[::1]")),
            ("example.com", None),
            ("https://example.com/v1", None),
            ("https://*.example.com", None),
            ("https://user@example.com", None),
        ];
        for (text, expected) in cases {
            let origin = text.parse::<Origin>().ok().map(|origin| origin.0);
            assert_eq!(origin.as_deref(), expected, "{text}");
        }
    }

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
        for (binding, expected) in cases {
            let payload = WirePayload { voucher: voucher.into(), step: Text(Amount(1)), binding };
            let verified = verify(&payload, ledger, &[ours.parse().unwrap()]);
            assert_eq!(verified.map(|it| it.signer).map_err(|it| it.code()), expected);
        }
    }
}
