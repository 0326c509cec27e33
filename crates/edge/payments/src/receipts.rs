//! Gives a retry the receipt that was in a lost reply.
//!
//! No row says which call an attempt was for, so its id does, and the hub's receipt repeats that id.
//! A receipt that is no longer its pair's newest is given only for its whole id, which its sender remembers.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meterline_client::{Outcome, Reason};
use meterline_orders::{CallId, Finding};
use meterline_protocol::{Amount, AttemptId, PublicKey, Receipt, Submission, Voucher};

use crate::{Processor, processor::Shared};

const SLOTS: usize = 1 << 16;
/// An attempt's id ends in this many bytes of its call's. The others are random.
const CALL_BYTES: usize = 2;

fn ending(call: &CallId) -> &[u8; CALL_BYTES] {
    call.0.last_chunk().expect("an id is longer")
}

/// The attempts that this instance has had paid lately, by their vouchers. A later one may take any slot.
pub struct SentAttempts(Box<[AtomicU64]>);

impl Default for SentAttempts {
    fn default() -> Self {
        Self((0..SLOTS).map(|_| AtomicU64::default()).collect())
    }
}

impl SentAttempts {
    fn slot(&self, voucher: &Voucher) -> &AtomicU64 {
        let [first, second, ..] = voucher.signature.0;
        &self.0[usize::from(u16::from_le_bytes([first, second]))]
    }

    pub fn note(&self, voucher: &Voucher, id: [u8; 8]) {
        self.slot(voucher).store(u64::from_le_bytes(id), Relaxed);
    }
}

impl Shared {
    pub fn new_attempt_id(&self, call: CallId) -> [u8; 8] {
        let mut id = self.system.random().to_le_bytes();
        *id.last_chunk_mut().expect("an id is longer") = *ending(&call);
        id
    }
}

impl Processor {
    /// As [`Self::earlier_receipt`], for a voucher that a later one has overtaken, if this instance sent it.
    async fn overtaken_receipt(&self, voucher: Voucher, call: CallId) -> Option<Receipt> {
        let id = self.0.sent_attempts.slot(&voucher).load(Relaxed).to_le_bytes();
        let attempt = id.ends_with(ending(&call)).then_some(AttemptId(id))?;
        // A repeat with a price of 0 can pay nothing.
        match self
            .0
            .provider
            .submit(Submission { voucher, attempt, price: Some(Amount::ZERO) })
            .await
        {
            Outcome::Paid(receipt) | Outcome::Refused(Reason::Replay(receipt)) => {
                (receipt.statement.attempt == attempt).then_some(receipt)
            }
            _ => None,
        }
    }

    /// The voucher's receipt, if an earlier order of this call paid it. It asks the hub.
    pub async fn earlier_receipt(
        &self,
        signer: PublicKey,
        voucher: Voucher,
        call: CallId,
        newest: Voucher,
    ) -> Option<Receipt> {
        if newest != voucher {
            return (newest.total > voucher.total)
                .then(|| self.overtaken_receipt(voucher, call))?
                .await;
        }
        let Ok(Finding::Receipt(newest)) = self.0.newest(voucher.account, signer).await? else {
            return None;
        };
        let said = newest.1.statement;
        (said.total == voucher.total && said.attempt.0.ends_with(ending(&call))).then_some(newest.1)
    }
}
