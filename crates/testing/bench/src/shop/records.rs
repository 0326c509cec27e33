//! What each party saw of a run. The checker joins these.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_orders::CallId;
use meterline_protocol::{HubId, PublicKey, Receipt};

use super::spec::{CALL_PRICE, TOKEN_PRICE};
use crate::time::Micros;

/// One call, as its wallet saw it.
#[derive(Clone, Debug, Default)]
pub struct CallRecord {
    pub payer: u32,
    /// It has none if no order of it was sent.
    pub id: Option<CallId>,
    /// 0 for a call that does not stream.
    pub tokens_asked: u32,
    pub tokens_got: u32,
    pub due: Micros,
    pub sent: Option<Micros>,
    /// When the API had it, by its answer.
    pub ran: Option<Micros>,
    pub first_output: Option<Micros>,
    pub ended: Micros,
    pub requests: u32,
    /// The total of each voucher, and when it was about to leave.
    pub vouchers: Vec<(Micros, u64)>,
    /// The price of all its output so far, at some of the times when more came.
    pub output: Vec<(Micros, u64)>,
    /// What its bill says.
    pub charged: Option<u64>,
    /// It is kept for a sample of the calls.
    pub receipt: Option<Box<Receipt>>,
    /// Whether the output was not that of this call, in order and once.
    pub is_garbled: bool,
    /// The error's code, unless all of the answer came.
    pub failure: Option<String>,
}

impl CallRecord {
    pub fn full_price(&self) -> u64 {
        if self.tokens_asked == 0 { CALL_PRICE } else { TOKEN_PRICE * u64::from(self.tokens_asked) }
    }
}

/// One call, as the API saw it.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub call: Option<CallId>,
    pub at: Micros,
}

/// One payer at the end of the run.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// By its hub's root.
    pub receipted: u64,
    pub deposited: u64,
    /// By the store.
    pub total: u64,
    pub credit: u64,
    pub calls: u64,
    pub charged: u64,
    pub refunded: u64,
}

#[derive(Clone, Debug, Default)]
pub struct Records {
    pub calls: Vec<CallRecord>,
    pub runs: Vec<Run>,
    /// By the payer's number.
    pub standings: Vec<Standing>,
    pub hub_keys: Vec<PublicKey>,
    /// The times at which no replica of a hub ran, so that it gave no receipt.
    pub outages: Vec<(HubId, Range<Micros>)>,
}
