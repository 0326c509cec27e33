//! The JSON of x402 version 2, with Meterline's scheme filled in.

use base64::{Engine, prelude::BASE64_STANDARD};
use hyper::header::{HeaderName, HeaderValue};
use meterline_protocol::{AccountId, Amount, LedgerId, ProviderId, PublicKey, Signature, Voucher};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{Binding, Outcome, failure::Failure};

pub const VERSION: u64 = 2;
pub const SCHEME: &str = "batch-settlement";
pub const FLOW: &str = "upfront";
const ASSET: &str = "meterline";
const MAX_TIMEOUT_SECONDS: u64 = 30;

pub const REQUIRED: HeaderName = HeaderName::from_static("payment-required");
pub const SIGNATURE: HeaderName = HeaderName::from_static("payment-signature");
pub const RESPONSE: HeaderName = HeaderName::from_static("payment-response");

/// How each of the gateway's notes in a stream begins. To other clients a note is a comment.
pub const NOTE_PREFIX: &str = ": meterline ";

pub fn network(ledger: LedgerId) -> String {
    format!("meterline:{ledger}")
}

pub fn to_header(message: &impl Serialize) -> HeaderValue {
    let json = serde_json::to_vec(message).expect("our messages have string keys");
    BASE64_STANDARD.encode(json).try_into().expect("base64 is fit for a header")
}

pub fn from_header<T: DeserializeOwned>(header: &HeaderValue) -> Result<T, String> {
    let json = BASE64_STANDARD.decode(header).map_err(|error| format!("not base64: {error}"))?;
    serde_json::from_slice(&json).map_err(|error| error.to_string())
}

/// A number written as a string, since JavaScript rounds large ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Text<T>(pub T);

impl<T: std::fmt::Display> Serialize for Text<T> {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

impl<'de, T: std::str::FromStr> Deserialize<'de> for Text<T> {
    fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let text = String::deserialize(deserializer)?;
        let number = text.parse().ok().filter(|_| text.bytes().all(|byte| byte.is_ascii_digit()));
        let wrong = || serde::de::Error::custom("expected a whole number in a string");
        number.map(Self).ok_or_else(wrong)
    }
}

/// What a route costs, and whom to pay.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Requirements {
    pub scheme: String,
    pub network: String,
    pub asset: String,
    pub amount: Text<Amount>,
    pub pay_to: String,
    #[serde(default)]
    pub max_timeout_seconds: u64,
    #[serde(default)]
    pub extra: Terms,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Terms {
    pub payment_flow: Option<String>,
    /// Names the price table of a model's route.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub prices_id: Option<String>,
}

impl Requirements {
    pub fn new(
        ledger: LedgerId,
        to: ProviderId,
        amount: Amount,
        prices_id: Option<String>,
    ) -> Self {
        Self {
            scheme: SCHEME.into(),
            network: network(ledger),
            asset: ASSET.into(),
            amount: Text(amount),
            pay_to: to.to_string(),
            max_timeout_seconds: MAX_TIMEOUT_SECONDS,
            extra: Terms { payment_flow: Some(FLOW.into()), prices_id },
        }
    }

    /// Refuses terms that are not these, naming the first difference.
    pub(crate) fn check(&self, theirs: &Self) -> Result<(), Failure> {
        let differences = [
            ("scheme", self.scheme != theirs.scheme),
            ("network", self.network != theirs.network),
            ("asset", self.asset != theirs.asset),
            ("payTo", self.pay_to != theirs.pay_to),
            ("amount", self.amount != theirs.amount),
            ("extra", self.extra != theirs.extra),
        ];
        let Some((field, _)) = differences.into_iter().find(|(_, differs)| *differs) else {
            return Ok(());
        };
        let ours = serde_json::json!(self);
        Err(Failure::Terms(format!("`{field}` must be {}", ours[field])))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Payment {
    pub x402_version: u64,
    pub accepted: Requirements,
    pub payload: WirePayload,
}

/// A payment's payload as it arrived. Nothing in it has been verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct WirePayload {
    pub voucher: JsonVoucher,
    pub step: Text<Amount>,
    pub binding: Option<Binding>,
    /// Only a step of 0 has one. It is empty in an inquiry.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub challenge: Option<String>,
    #[serde(flatten)]
    pub calls: CallIds,
}

pub type Challenge = [u8; 16];

/// A random number by which a payer names one of its calls.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CallId(#[serde(with = "hex")] pub [u8; 8]);

/// What lets a payer have credit for an answer that a power cut kept from it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct CallIds {
    /// The call that the payment is for.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub call: Option<CallId>,
    /// Earlier calls whose answers never came whole.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub unanswered: Vec<CallId>,
}

/// What a payload asks of us.
#[derive(Clone, Copy, Debug)]
pub enum Intent {
    /// To take its step.
    Pay,
    /// To serve it from credit alone.
    UseCredit(Challenge),
    /// To say where its pair stands.
    Inquire,
}

/// A payload whose voucher and binding were both signed by `signer`.
#[derive(Clone, Copy, Debug)]
pub struct Payload {
    pub voucher: JsonVoucher,
    /// By how much the voucher raises the pair's total.
    pub step: Text<Amount>,
    pub signer: PublicKey,
    pub intent: Intent,
    pub call: Option<CallId>,
}

impl Payload {
    pub fn is_same_step(&self, other: &Self) -> bool {
        let parts = |it: &Self| (Voucher::from(it.voucher), it.step, it.signer);
        parts(self) == parts(other)
    }
}

impl Payment {
    pub(crate) fn from_header(header: &HeaderValue) -> Result<Self, Failure> {
        Self::from_json(from_header(header).map_err(Failure::Malformed)?)
    }

    /// The version is looked at first, since another version has other fields.
    pub(crate) fn from_json(json: serde_json::Value) -> Result<Self, Failure> {
        if json["x402Version"].as_u64().is_some_and(|version| version != VERSION) {
            return Err(Failure::Version);
        }
        let payment: Self =
            serde_json::from_value(json).map_err(|error| Failure::Malformed(error.to_string()))?;
        let WirePayload { voucher, step, .. } = payment.payload;
        if (step.0 == Amount::ZERO) != payment.payload.challenge.is_some()
            || step.0 > voucher.total.0
        {
            let rule = "`step` must be from 1 to the voucher's total, or 0 with a `challenge`";
            return Err(Failure::Malformed(rule.into()));
        }
        Ok(payment)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JsonVoucher {
    pub account: AccountId,
    pub provider: Text<ProviderId>,
    pub total: Text<Amount>,
    pub signature: Signature,
}

impl JsonVoucher {
    /// The commitment's identifier.
    pub(crate) fn id(&self) -> String {
        format!("{}:{}:{}", self.account, self.provider.0, self.total.0)
    }
}

impl From<Voucher> for JsonVoucher {
    fn from(Voucher { account, provider, total, signature }: Voucher) -> Self {
        Self { account, provider: Text(provider), total: Text(total), signature }
    }
}

impl From<JsonVoucher> for Voucher {
    fn from(JsonVoucher { account, provider, total, signature }: JsonVoucher) -> Self {
        Self { account, provider: provider.0, total: total.0, signature }
    }
}

/// What became of a payment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Settlement {
    pub success: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_reason: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub error_message: Option<String>,
    pub transaction: String,
    pub network: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payer: Option<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Text<Amount>>,
    pub extra: Standing,
}

/// Where the pair stands, as far as this answer tells.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    #[serde(skip_serializing_if = "Option::is_none")]
    pub total: Option<Text<Amount>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub credit: Option<Text<Amount>>,
    /// What is left of the deposit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub available: Option<Text<Amount>>,
    /// The pair's newest, by which an agent can check `total`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub voucher: Option<JsonVoucher>,
    /// Borsh, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
    /// With `meterline_superseded`: an earlier copy may have been taken, and is then credit.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inconclusive: Option<bool>,
    /// With `insufficient_funds`: credit covers the request, if its signer signs this.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub challenge: Option<String>,
    /// Where to send the request again after `meterline_short` or a challenge, so that it reaches this instance.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub again: Option<String>,
    /// What must still be paid for an answer that is ready.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub due: Option<Need>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bill: Option<Bill>,
}

/// A request for a payment during a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    pub url: String,
    pub amount: Text<Amount>,
}

/// What a request was charged, where that is not simply its price.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bill {
    #[serde(flatten)]
    pub call: Option<CallBill>,
    pub charged: Text<Amount>,
    /// All that this instance now owes the payer.
    pub credit: Text<Amount>,
}

/// The part of a bill that only a call to a model has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallBill {
    pub model: String,
    #[serde(flatten)]
    pub outcome: Outcome,
    /// The part of the cost that the payer's money did not reach. It is written off.
    pub unpaid: Text<Amount>,
}

/// What the gateway tells a wallet between the events of a stream.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
pub(crate) enum Note {
    Need(Need),
    /// Nothing more will be released, and the bill must wait for the end of the server's answer.
    Stopped(StreamError),
    Bill(Bill),
}

impl Note {
    pub fn write(&self, out: &mut Vec<u8>) {
        let json = serde_json::to_string(self).expect("keys are strings");
        out.extend_from_slice(format!("{NOTE_PREFIX}{json}\n\n").as_bytes());
    }
}

/// Why a stream ends early.
#[derive(Clone, Serialize)]
pub(crate) struct StreamError {
    pub code: &'static str,
    pub message: String,
}

impl StreamError {
    /// Writes one event that is an error in the chat, Responses and Messages formats at once.
    pub fn write(&self, out: &mut Vec<u8>) {
        let Self { code, message } = self;
        let data = serde_json::json!({
            "type": "error",
            "sequence_number": 0,
            "code": code,
            "message": message,
            "param": null,
            "error": {"type": "payment_error", "code": code, "message": message, "param": null},
        });
        out.extend_from_slice(format!("event: error\ndata: {data}\n\n").as_bytes());
    }
}
