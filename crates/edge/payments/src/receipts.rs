//! Gives a retry the receipt that was in a lost reply.
//!
//! No row says which call an attempt was for, so its id does, and the hub's receipt repeats that id.

use meterline_orders::{CallId, Finding};
use meterline_protocol::{PublicKey, Receipt, Voucher};

use crate::{Processor, processor::Shared};

/// An attempt's id ends in this many bytes of its call's. The others are random.
const CALL_BYTES: usize = 2;

fn ending(call: &CallId) -> &[u8; CALL_BYTES] {
    call.0.last_chunk().expect("an id is longer")
}

impl Shared {
    pub fn new_attempt_id(&self, call: CallId) -> [u8; 8] {
        let mut id = self.system.random().to_le_bytes();
        *id.last_chunk_mut().expect("an id is longer") = *ending(&call);
        id
    }
}

impl Processor {
    /// The voucher's receipt, if an earlier order of this call paid it and it is still its pair's
    /// newest. It asks the hub.
    pub async fn earlier_receipt(
        &self,
        signer: PublicKey,
        voucher: Voucher,
        call: CallId,
    ) -> Option<Receipt> {
        let Ok(Finding::Receipt(newest)) = self.0.newest(voucher.account, signer).await? else {
            return None;
        };
        let said = newest.1.statement;
        (said.total == voucher.total && said.attempt.0.ends_with(ending(&call))).then_some(newest.1)
    }
}
