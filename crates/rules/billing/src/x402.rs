//! The JSON of x402 version 2, with Meterline's scheme filled in.

use std::sync::LazyLock;

use base64::{Engine, engine};
use http::header::{HeaderName, HeaderValue};
use meterline_orders::{CallId, Order};
use meterline_protocol::{
    AccountId, Amount, LedgerId, ProviderId, PublicKey, SecretKey, Signature, Voucher,
    ledger::SignedMove,
};
use serde::{Deserialize, Serialize, Serializer, de::DeserializeOwned};

use crate::Outcome;
pub use crate::{NOTE_PREFIX, text::Text};

pub const VERSION: u64 = 2;
pub const SCHEME: &str = "batch-settlement";
pub const FLOW: &str = "upfront";
pub const ASSET: &str = "meterline";
const MAX_TIMEOUT_SECONDS: u64 = 30;

pub const REQUIRED: HeaderName = HeaderName::from_static("payment-required");
pub const SIGNATURE: HeaderName = HeaderName::from_static("payment-signature");
pub const RESPONSE: HeaderName = HeaderName::from_static("payment-response");

/// The query of a request that pays for a call under way is this, and then the call's id.
pub const CALL_QUERY: &str = "meterline-call=";

/// The query that asks what has become of a silent request is this, its order's key, a dot and its call's id.
pub const PROBE_QUERY: &str = "meterline-probe=";
/// The answer to that.
pub const PROBE: HeaderName = HeaderName::from_static("meterline-probe");
/// It marks a request that repeats one which is still under way.
pub const COPY: HeaderName = HeaderName::from_static("meterline-copy");

/// The whole query of a request for a refund.
pub const REFUND_QUERY: &str = "meterline-refund";

/// A network's id is this, and then its ledger's.
pub const NETWORK_PREFIX: &str = "mline:";

pub fn network(ledger: LedgerId) -> String {
    format!("{NETWORK_PREFIX}{ledger}")
}

#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static BASE64: LazyLock<engine::Simd> =
    LazyLock::new(|| engine::Simd::standard(engine::general_purpose::PAD));
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
static BASE64: LazyLock<engine::GeneralPurpose> =
    LazyLock::new(|| engine::general_purpose::STANDARD);

pub fn to_header(message: &impl Serialize) -> HeaderValue {
    // A settlement with its receipt fits.
    let mut json = Vec::with_capacity(2048);
    serde_json::to_writer(&mut json, message).expect("our messages have string keys");
    BASE64.encode(json).try_into().expect("base64 is fit for a header")
}

pub fn from_header<T: DeserializeOwned>(header: &HeaderValue) -> Result<T, String> {
    let json = BASE64.decode(header).map_err(|error| format!("not base64: {error}"))?;
    serde_json::from_slice(&json).map_err(|error| error.to_string())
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
    pub fn check(&self, theirs: &Self) -> Result<(), String> {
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
        Err(format!("`{field}` must be {}", ours[field]))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Payment {
    pub x402_version: u64,
    pub accepted: Requirements,
    pub payload: Payload,
}

/// A payment's payload as it arrived. Nothing in it has been verified.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Payload {
    pub voucher: JsonVoucher,
    pub order: Option<JsonOrder>,
    /// See [`Order::reserve`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub reserve: Option<Text<Amount>>,
}

/// The signer's statement that this call, at this origin, may be charged up to `limit`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct JsonOrder {
    pub key: PublicKey,
    pub origin: String,
    pub call: CallId,
    pub seq: u32,
    pub limit: Text<Amount>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unanswered: Vec<CallId>,
    pub signature: Signature,
}

impl Payload {
    /// The payment of a payer that keeps no state, and so will not send its call again.
    pub fn for_new_call(
        signer: &SecretKey,
        ledger: LedgerId,
        call: CallId,
        voucher: Voucher,
        limit: Amount,
        origin: &str,
    ) -> Self {
        let unanswered = Vec::new();
        let order = Order {
            signer: signer.public(),
            voucher,
            call,
            seq: 0,
            limit,
            unanswered,
            reserve: None,
        };
        Self::sign(signer, ledger, order, origin)
    }

    /// `signer` must have signed the order's voucher too.
    pub fn sign(signer: &SecretKey, ledger: LedgerId, order: Order, origin: &str) -> Self {
        let signature = signer.sign(&order.message(ledger, origin));
        let Order { signer: key, voucher, call, seq, limit, unanswered, reserve } = order;
        let (origin, limit) = (origin.into(), Text(limit));
        let order = JsonOrder { key, origin, call, seq, limit, unanswered, signature };
        Self { voucher: voucher.into(), order: Some(order), reserve: reserve.map(Text) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JsonVoucher {
    pub account: AccountId,
    pub provider: Text<ProviderId>,
    pub total: Text<Amount>,
    #[serde(serialize_with = "write_signature")]
    pub signature: Signature,
}

fn write_signature<S: Serializer>(signature: &Signature, serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_str(&to_hex(&signature.0))
}

/// As `hex::encode`, which makes one character at a time.
pub fn to_hex(bytes: &[u8]) -> String {
    let mut digits = vec![0; 2 * bytes.len()];
    hex::encode_to_slice(bytes, &mut digits).expect("each byte has two digits");
    String::from_utf8(digits).expect("digits are text")
}

impl JsonVoucher {
    /// The commitment's identifier.
    pub fn id(&self) -> String {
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
    #[serde(default)]
    pub transaction: String,
    #[serde(default)]
    pub network: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub payer: Option<AccountId>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub amount: Option<Text<Amount>>,
    #[serde(default)]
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
    /// The account to pay from in place of this one, whose owner has moved its deposit.
    #[serde(rename = "movedTo", skip_serializing_if = "Option::is_none")]
    pub moved_to: Option<AccountId>,
    /// The moves that lead there, by which a wallet can check that.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub moves: Vec<SignedMove>,
    /// The pair's newest, by which an agent can check `total`.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub voucher: Option<JsonVoucher>,
    /// Borsh, in hex.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
    /// The total at which the signer would have nothing left, held or free.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub standing: Option<Text<i128>>,
    /// The total that would fund an order that was short.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub need: Option<Text<Amount>>,
    /// How much of `need` is for the calls that were short before this one.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ahead: Option<Text<Amount>>,
    /// The server's clock in Unix milliseconds, for the ids of calls.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub now: Option<u64>,
    /// What this instance cannot reach. A failover or another instance may soon serve the call.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub outage: Option<String>,
    /// For how many seconds a stream waits for each payment.
    #[serde(rename = "timeToPay", skip_serializing_if = "Option::is_none")]
    pub time_to_pay: Option<u64>,
    /// For how many seconds a running call's API may be silent.
    #[serde(rename = "timeToRun", skip_serializing_if = "Option::is_none")]
    pub time_to_run: Option<u64>,
    /// Those of the order's unanswered calls that have ended.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ended: Vec<CallId>,
    /// What must still be paid for an answer that is ready.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub due: Option<Need>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub bill: Option<Bill>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub refund: Option<Refund>,
}

/// The answer to a request for a refund. Both amounts include the ledger's fees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Refund {
    pub pending: Text<Amount>,
    /// Over all time.
    pub paid: Text<Amount>,
}

/// A request for a payment during a call.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Need {
    /// The call's own path, so that it passes any proxy that passed the call.
    pub url: String,
    /// By how much `limit` is above the call's funds.
    pub amount: Text<Amount>,
    /// The limit that the next order must have.
    pub limit: Text<Amount>,
    /// The limit that covers a stream's output so far, if `limit` also asks for tokens ahead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub least: Option<Text<Amount>>,
}

impl Need {
    pub fn new(path: &str, call: CallId, funded: Amount, limit: Amount) -> Self {
        let url = format!("{path}?{CALL_QUERY}{call}");
        Self { url, amount: Text(limit - funded), limit: Text(limit), least: None }
    }
}

/// What a request was charged, where that is not simply its price.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bill {
    #[serde(flatten)]
    pub call: Option<CallBill>,
    pub charged: Text<Amount>,
    /// What the payer has paid, and no call has spent or holds.
    pub credit: Text<Amount>,
}

/// The part of a bill that only a call to a model has.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CallBill {
    pub model: String,
    #[serde(flatten)]
    pub outcome: Outcome,
    /// How many of the written tokens had the price `written5m`, if the model has one.
    #[serde(rename = "written5m", skip_serializing_if = "Option::is_none")]
    pub written_5m: Option<u64>,
    /// The part of the cost that the payer's money did not reach. It is written off.
    pub unpaid: Text<Amount>,
}

/// What the gateway tells a wallet between the events of a stream.
#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Note {
    Need(Need),
    /// Nothing more will be released, and the bill must wait for the end of the server's answer.
    Stopped(StreamError),
    Bill(Bill),
    /// It pushes an unanswered need out of the buffer of any hop on its way.
    Padding(String),
}

impl Note {
    pub fn write(&self, out: &mut Vec<u8>) {
        let json = serde_json::to_string(self).expect("keys are strings");
        out.extend_from_slice(format!("{NOTE_PREFIX}{json}\n\n").as_bytes());
    }
}

/// Why a stream ends early.
#[derive(Clone, Serialize)]
pub struct StreamError<Code = &'static str> {
    pub code: Code,
    pub message: String,
}

impl<Code: Serialize> StreamError<Code> {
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
