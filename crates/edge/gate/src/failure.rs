//! Why a payment bought nothing: the table of errors in `docs/x402.md`.

use hyper::StatusCode;
use meterline_client::Reason;
use meterline_payments::Refused;
use meterline_protocol::{Amount, Refusal};

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the payment is malformed: {0}")]
    Malformed(String),
    #[error("only x402 version 2 is spoken here")]
    Version,
    #[error("these are not the terms on offer: {0}")]
    Terms(String),
    #[error("the payment has no `order`")]
    NoOrder,
    #[error("the payment is bound to {0}, which is not among this server's `origins`")]
    WrongOrigin(String),
    #[error("the `order` is not signed by the voucher's signer, for this voucher and origin")]
    BadOrder,
    #[error("{}", explain(.0))]
    Refused(Refused),
    #[error("this is where the pair stands")]
    Inquiry,
    #[error("another request is running this call: ask again shortly, with the next `seq`")]
    Running,
    #[error("the call has ended with a charge of {0}, and there is no answer to give")]
    Closed(Amount),
    #[error("this settlement is cancelled, and what it had charged is credit")]
    Cancelled,
}

impl From<Reason> for Failure {
    fn from(reason: Reason) -> Self {
        Self::Refused(reason.into())
    }
}

impl Failure {
    /// Every value of [`Self::code`], so that each one's counter can start at zero.
    pub const CODES: [&str; 22] = [
        "invalid_payload",
        "invalid_x402_version",
        "invalid_payment_requirements",
        "insufficient_funds",
        "settlement_pending",
        "meterline_no_binding",
        "meterline_wrong_origin",
        "meterline_bad_binding",
        "meterline_inquiry",
        "meterline_running",
        "meterline_closed",
        "meterline_cancelled",
        "meterline_expired",
        "meterline_replay",
        "meterline_not_started",
        "meterline_short",
        "meterline_queued",
        "meterline_busy",
        "meterline_bad_signature",
        "meterline_frozen",
        "meterline_unknown_account",
        "meterline_refused",
    ];

    pub fn code(&self) -> &'static str {
        match self {
            Self::Malformed(_) => "invalid_payload",
            Self::Version => "invalid_x402_version",
            Self::Terms(_) => "invalid_payment_requirements",
            Self::NoOrder => "meterline_no_binding",
            Self::WrongOrigin(_) => "meterline_wrong_origin",
            Self::BadOrder => "meterline_bad_binding",
            Self::Inquiry => "meterline_inquiry",
            Self::Running => "meterline_running",
            Self::Closed(_) => "meterline_closed",
            Self::Cancelled => "meterline_cancelled",
            Self::Refused(Refused::Expired) => "meterline_expired",
            Self::Refused(Refused::Replay) => "meterline_replay",
            Self::Refused(Refused::NotStarted) => "meterline_not_started",
            Self::Refused(Refused::Short { .. }) => "meterline_short",
            Self::Refused(Refused::Queued) => "meterline_queued",
            Self::Refused(Refused::Pending(_)) => "settlement_pending",
            Self::Refused(Refused::AtCap | Refused::Busy | Refused::Store(_)) => "meterline_busy",
            Self::Refused(Refused::Voucher { reason, .. }) => match **reason {
                Reason::Hub(Refusal::OverLimit { .. }) => "insufficient_funds",
                Reason::Hub(Refusal::BadSignature) => "meterline_bad_signature",
                Reason::Hub(Refusal::Frozen) => "meterline_frozen",
                Reason::Hub(Refusal::UnknownAccount) | Reason::UnknownHub(_) => {
                    "meterline_unknown_account"
                }
                _ => "meterline_refused",
            },
        }
    }

    pub fn status(&self) -> StatusCode {
        use Refused::{AtCap, Busy, Pending, Store};
        match self {
            Self::Malformed(_) | Self::Version => StatusCode::BAD_REQUEST,
            Self::Running => StatusCode::CONFLICT,
            Self::Closed(_) => StatusCode::GONE,
            Self::Refused(AtCap | Busy | Pending(_) | Store(_)) => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::PAYMENT_REQUIRED,
        }
    }
}

fn explain(refused: &Refused) -> String {
    let unused = |why| format!("{why}, so this order was not used: send it again later");
    match refused {
        Refused::Expired => {
            "the call's id is too old, or too far ahead: check the payer's clock".into()
        }
        Refused::Replay => "this order has been used: a retry needs the next `seq`".into(),
        Refused::NotStarted => "this signer has no such call".into(),
        Refused::Short { need, .. } => {
            format!("credit does not cover the order: sign a total of {need}")
        }
        Refused::Queued => {
            "the streams under way may need the rest of the deposit: wait for them, or top it up"
                .into()
        }
        Refused::Voucher { reason, .. } => reason.to_string(),
        Refused::AtCap => {
            unused("the provider can take no more through this hub before its next root")
        }
        Refused::Busy => unused("no payment can be taken just now"),
        // What went wrong is for the provider's log alone.
        Refused::Store(_) => unused("the provider's store is unavailable"),
        Refused::Pending(why) => {
            format!("the outcome is not known yet ({why}): send the same payment again")
        }
    }
}
