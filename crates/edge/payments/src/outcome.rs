//! What became of an order.

use std::time::Duration;

use bytes::Bytes;
use meterline_client::Reason;
use meterline_orders::{CallId, Closed, Progress, Standing};
use meterline_protocol::{Amount, Receipt, Refusal};

use crate::{RunningCall, Unavailable, Unconfirmed};

pub struct Outcome {
    pub result: Result<Accepted, Refused>,
    /// It is absent if the order did not reach the store, or its key may not be the account's.
    pub standing: Option<Standing>,
    /// The store's time for the signer's new calls, if the order reached it.
    pub now_ms: Option<u64>,
    /// Those of the order's unanswered calls that have ended.
    pub ended: Vec<CallId>,
    /// If it was this request that paid the order's voucher.
    pub receipt: Option<Receipt>,
    /// How long its commits took. The rest of its time went to the hub and the ledger.
    pub store_time: Duration,
    /// Whether it was refused because this instance got no answer from the hub or the ledger. Another may.
    pub is_handed_back: bool,
}

impl Outcome {
    /// For an order that is refused before it reaches the store.
    pub fn refused(why: Refused) -> Self {
        Self {
            result: Err(why),
            standing: None,
            now_ms: None,
            ended: Vec::new(),
            receipt: None,
            store_time: Duration::ZERO,
            is_handed_back: false,
        }
    }
}

pub enum Accepted {
    /// This request does the work.
    Started(RunningCall),
    /// This request has charged the call, so the service may do its work.
    Settled {
        charge: Amount,
    },
    /// Another request does the work. The call is funded up to the order's limit.
    Running(Progress),
    /// Another request is sending the stored answer, so its payer must ask again.
    Sending,
    Due {
        funded: Amount,
        cost: Amount,
    },
    /// The call is charged, and this is its stored answer.
    Answered {
        charge: Amount,
        answer: Bytes,
        delivery: Unconfirmed,
    },
    /// The call has ended, and there is no answer to give.
    Closed(Closed),
    Inquiry,
}

/// Why an order bought nothing. What its voucher paid, if anything, is credit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Refused {
    Expired,
    Replay,
    NotStarted,
    Short {
        need: Amount,
        ahead: Amount,
    },
    /// The signer's running streams may need what is left of the deposit.
    Queued,
    /// The voucher was refused, and credit does not cover the order.
    Voucher {
        reason: Box<Reason>,
        need: Option<Amount>,
        ahead: Amount,
    },
    /// This and the rest leave the order unused, so it can be sent again.
    AtCap,
    /// Too many payments are undecided or waiting, or the hub cannot be reached.
    Busy,
    /// The voucher was sent, and its outcome is not known. The text says why, for the payer.
    Pending(String),
    Store(Unavailable),
}

impl Refused {
    /// Whether an account that has been moved could get this.
    pub fn may_follow_a_move(&self) -> bool {
        use Refusal::{Frozen, OverLimit, Retired};
        let Self::Voucher { reason, .. } = self else {
            return matches!(self, Self::Busy | Self::Queued);
        };
        matches!(**reason, Reason::Hub(OverLimit { .. } | Retired { .. } | Frozen))
    }
}

impl From<Unavailable> for Refused {
    fn from(why: Unavailable) -> Self {
        Self::Store(why)
    }
}

impl From<Reason> for Refused {
    fn from(reason: Reason) -> Self {
        Self::Voucher { reason: reason.into(), need: None, ahead: Amount::ZERO }
    }
}
