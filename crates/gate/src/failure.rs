//! Why a payment bought nothing: the table of errors in `docs/x402.md`.

use hyper::StatusCode;
use meterline_client::Reason;
use meterline_protocol::{Amount, LedgerId, Refusal};

use crate::x402::{self, Payload, Settlement, Standing};

#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("the payment is malformed: {0}")]
    Malformed(String),
    #[error("only x402 version 2 is spoken here")]
    Version,
    #[error("these are not the terms on offer: {0}")]
    Terms(String),
    #[error("the payment has no `binding` to the origin that it was sent to")]
    NoBinding,
    #[error("the payment is bound to {0}, which is not among this server's `origins`")]
    WrongOrigin(String),
    #[error("the `binding` is not signed by the voucher's signer, for this voucher and origin")]
    BadBinding,
    #[error("{0}")]
    Refused(Box<Reason>, Box<Standing>),
    #[error("step and credit come to less than {0}: the step is now credit, so pay again in full")]
    Short(Amount, Box<Standing>),
    #[error("the outcome is not known yet ({0}): send the same payment again")]
    Pending(Box<meterline_client::Error>),
    #[error("no payment can be taken just now, and this one was not: send it again later")]
    Busy,
    #[error("too many payments are undecided, and this one was not taken: send it again later")]
    TooMany,
    #[error(
        "the provider can take no more through this hub before its next root: send it again later"
    )]
    AtCap,
    #[error("an earlier copy of this payment may have been taken, and is then credit; but now {0}")]
    Inconclusive(Box<Reason>),
    #[error("this settlement is cancelled, and what it had charged is credit")]
    Cancelled,
    #[error("this `settlementKey` has been used, and its settlement may have succeeded")]
    UsedKey,
    #[error("this is where the pair stands: now sign a step")]
    Inquiry(Box<Standing>),
    #[error("the `challenge` was not given to this signer here, or it has been used")]
    BadChallenge,
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(Reason::Hub(refusal).into(), Box::default())
    }
}

impl Failure {
    pub fn code(&self) -> &'static str {
        match self {
            Self::Malformed(_) => "invalid_payload",
            Self::Version => "invalid_x402_version",
            Self::Terms(_) => "invalid_payment_requirements",
            Self::NoBinding => "meterline_no_binding",
            Self::WrongOrigin(_) => "meterline_wrong_origin",
            Self::BadBinding => "meterline_bad_binding",
            Self::Short(..) => "meterline_short",
            Self::Pending(_) => "settlement_pending",
            Self::Inconclusive(_) => "meterline_inconclusive",
            Self::Inquiry(_) => "meterline_inquiry",
            Self::BadChallenge => "meterline_bad_challenge",
            Self::UsedKey => "meterline_replay",
            Self::Cancelled => "meterline_cancelled",
            Self::Busy | Self::TooMany | Self::AtCap => "meterline_busy",
            Self::Refused(reason, _) => match **reason {
                Reason::Replay(_) => "meterline_replay",
                Reason::Hub(Refusal::Superseded { .. }) => "meterline_superseded",
                Reason::Hub(Refusal::Underpaid { .. }) => "meterline_underpaid",
                Reason::Hub(Refusal::Early { .. }) => "meterline_early",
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

    /// Whether a sound payment was turned away for a reason of the provider's or the hub's own.
    pub fn is_beyond_the_payer(&self) -> bool {
        match self {
            Self::Busy | Self::AtCap | Self::Pending(_) | Self::Inconclusive(_) => true,
            Self::Refused(reason, _) => matches!(
                **reason,
                Reason::OverCap { .. } | Reason::Hub(Refusal::Frozen | Refusal::Retired { .. })
            ),
            _ => false,
        }
    }

    pub fn status(&self) -> StatusCode {
        match self {
            Self::Malformed(_) | Self::Version => StatusCode::BAD_REQUEST,
            Self::Terms(_) | Self::Refused(..) | Self::Short(..) | Self::Cancelled => {
                StatusCode::PAYMENT_REQUIRED
            }
            Self::NoBinding | Self::WrongOrigin(_) | Self::BadBinding | Self::Inconclusive(_) => {
                StatusCode::PAYMENT_REQUIRED
            }
            Self::Inquiry(_) | Self::BadChallenge | Self::UsedKey => StatusCode::PAYMENT_REQUIRED,
            Self::Pending(_) | Self::Busy | Self::TooMany | Self::AtCap => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }

    pub fn settlement(&self, ledger: LedgerId, payload: Option<Payload>) -> Settlement {
        // The x402 middlewares retry a pending settlement only if it names a transaction.
        let pending = payload.filter(|_| matches!(self, Self::Pending(_)));
        Settlement {
            success: false,
            error_reason: Some(self.code().into()),
            error_message: Some(self.to_string()),
            transaction: pending.map(|payload| payload.voucher.id()).unwrap_or_default(),
            network: x402::network(ledger),
            payer: payload.map(|payload| payload.voucher.account),
            amount: None,
            extra: match self {
                Self::Refused(_, standing) | Self::Short(_, standing) | Self::Inquiry(standing) => {
                    (**standing).clone()
                }
                _ => Standing::default(),
            },
        }
    }
}
