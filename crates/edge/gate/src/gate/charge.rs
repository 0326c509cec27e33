//! A call that runs here on its payer's funds, and whoever waits for it.

use std::sync::{Arc, Weak};

use meterline_payments::RunningCall;
use meterline_protocol::{AccountId, Amount};

/// Tells work that outlives its request whether anyone still waits for the response.
pub struct Caller(Weak<()>);

impl Caller {
    /// The request's handler keeps the second value, and so drops it when its connection ends.
    pub fn new() -> (Self, Arc<()>) {
        let waiting = Arc::default();
        (Self(Arc::downgrade(&waiting)), waiting)
    }

    pub fn has_hung_up(&self) -> bool {
        self.0.strong_count() == 0
    }
}

/// A call that an order has started here. If it is dropped, it is charged only its checkpoint.
pub struct FundedCall {
    pub running: RunningCall,
    pub payer: AccountId,
    /// That of the order which started it.
    pub seq: u32,
    /// The path as its payer wrote it.
    pub path: String,
    /// The gateway's count of pauses before the call was started.
    pub pauses: u64,
}

impl FundedCall {
    pub fn funded(&self) -> Amount {
        self.running.progress().funded
    }
}
