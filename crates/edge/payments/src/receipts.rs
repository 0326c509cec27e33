//! Gives a retry the receipt that was in a lost reply. The store knows which attempts were its call's.

use meterline_client::{Outcome, Reason};
use meterline_orders::{CallId, Command, Finding};
use meterline_protocol::{Amount, AttemptId, PublicKey, Receipt, Submission, Voucher};

use crate::Processor;

impl Processor {
    /// The voucher's receipt, if an earlier order of this call paid it. It asks the hub.
    pub async fn earlier_receipt(
        &self,
        signer: PublicKey,
        voucher: Voucher,
        call: CallId,
        newest: Voucher,
    ) -> Option<Receipt> {
        if newest.total < voucher.total {
            return None;
        }
        let mut attempts = self.0.run(signer, Command::Read { call }).await.ok()?.attempts;
        attempts.retain(|it| (it.account, it.total) == (voucher.account, voucher.total));
        for attempt in attempts.iter().map(|it| AttemptId(it.id)) {
            let receipt = match newest.total == voucher.total {
                true => self.newest_receipt(signer, voucher).await,
                false => self.overtaken_receipt(voucher, attempt).await,
            };
            if receipt.as_ref().is_some_and(|it| it.statement.attempt == attempt) {
                return receipt;
            }
        }
        None
    }

    /// A hub keeps a pair's newest receipt for good.
    async fn newest_receipt(&self, signer: PublicKey, voucher: Voucher) -> Option<Receipt> {
        let Ok(Finding::Receipt(newest)) = self.0.newest(voucher.account, signer).await? else {
            return None;
        };
        (newest.0.total == voucher.total).then_some(newest.1)
    }

    /// It gives an older one only for its attempt. A repeat with a price of 0 can pay nothing.
    async fn overtaken_receipt(&self, voucher: Voucher, attempt: AttemptId) -> Option<Receipt> {
        let repeat = Submission { voucher, attempt, price: Some(Amount::ZERO) };
        match self.0.provider.submit(repeat).await {
            Outcome::Paid(receipt) | Outcome::Refused(Reason::Replay(receipt)) => Some(receipt),
            _ => None,
        }
    }
}
