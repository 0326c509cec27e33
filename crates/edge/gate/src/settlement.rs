//! What a payer is told of its order.

use hyper::header::HeaderValue;
use meterline_client::Reason;
use meterline_orders::{CallId, Standing};
use meterline_payments::Refused;
use meterline_protocol::{
    Amount, LedgerId, PublicKey, Receipt, Refusal, encode, ledger::SignedMove,
};
use tokio::time::Instant;

use crate::{
    failure::Failure,
    x402::{self, Bill, JsonVoucher, Settlement, Text},
};

/// A response's whole head must fit the 4 KiB that nginx allows by default. A payer lists its other
/// calls again.
const MAX_ENDED: usize = 8;

/// What is known of a well-signed order, whatever its verdict.
pub struct OrderReport {
    pub signer: PublicKey,
    pub voucher: JsonVoucher,
    pub standing: Option<Standing>,
    /// The store's time, and when it was heard. Calls' ids are judged by that clock, and not by ours.
    pub clock: Option<(u64, Instant)>,
    pub ended: Vec<CallId>,
    /// What is left of the deposit, if the order asked.
    pub available: Option<Amount>,
    pub moved_to: Option<Vec<SignedMove>>,
    pub receipt: Option<Receipt>,
    /// The value of `Server-Timing`, if the order was slow.
    pub timing: Option<HeaderValue>,
    /// As [`meterline_payments::Outcome::is_handed_back`].
    pub is_handed_back: bool,
}

impl OrderReport {
    pub fn credit(&self) -> Text<Amount> {
        Text(self.standing.unwrap_or_default().credit)
    }

    fn extra(&self) -> x402::Standing {
        let total = |it: Standing| Text(it.newest.map_or(Amount::ZERO, |newest| newest.total));
        let moves = self.moved_to.clone().unwrap_or_default();
        x402::Standing {
            total: self.standing.map(total),
            voucher: self.standing.and_then(|it| it.newest).map(Into::into),
            standing: self.standing.map(|it| Text(it.spent_total)),
            credit: self.standing.map(|it| Text(it.credit)),
            refund: (self.standing.and_then(|it| it.refund))
                .map(|it| x402::Refund { pending: Text(it.pending), paid: Text(it.paid) }),
            available: self.available.map(Text),
            moved_to: moves.last().map(|last| last.to),
            moves,
            now: self.clock.map(|(now_ms, heard)| now_ms + heard.elapsed().as_millis() as u64),
            ended: self.ended.iter().take(MAX_ENDED).copied().collect(),
            receipt: self.receipt.as_ref().map(|receipt| x402::to_hex(&encode(receipt))),
            ..x402::Standing::default()
        }
    }
}

/// `amount` is what the call holds, or was charged.
pub fn success(ledger: LedgerId, report: &OrderReport, amount: Amount) -> Settlement {
    Settlement {
        success: true,
        transaction: report.voucher.id(),
        network: x402::network(ledger),
        payer: Some(report.voucher.account),
        amount: Some(Text(amount)),
        extra: report.extra(),
        ..Settlement::default()
    }
}

pub fn refusal(ledger: LedgerId, report: Option<&OrderReport>, failure: &Failure) -> Settlement {
    let mut settlement = Settlement {
        error_reason: Some(failure.code().into()),
        error_message: Some(failure.to_string()),
        network: x402::network(ledger),
        ..Settlement::default()
    };
    let mut extra = report.map(OrderReport::extra).unwrap_or_default();
    extra.outage = match failure {
        Failure::Refused(Refused::Store(_)) => Some("store".into()),
        _ => report.filter(|it| it.is_handed_back).map(|_| "hub".into()),
    };
    let Some(report) = report else { return Settlement { extra, ..settlement } };
    if let Some(to) = extra.moved_to {
        settlement.error_message = Some(format!(
            "{failure}. The account has moved to {to}, and a wallet follows once it is given the \
             public key of the account's owner"
        ));
    }
    match failure {
        // The x402 middlewares retry a pending settlement only if it names a transaction.
        Failure::Refused(Refused::Pending(_)) => settlement.transaction = report.voucher.id(),
        Failure::Refused(Refused::Short { need, ahead }) => {
            (extra.need, extra.ahead) = (Some(Text(*need)), Some(Text(*ahead)));
        }
        Failure::Refused(Refused::Voucher { reason, need, ahead }) => {
            if let Reason::Hub(Refusal::OverLimit { available }) = **reason {
                (extra.need, extra.ahead) = (need.map(Text), Some(Text(*ahead)));
                extra.available = Some(Text(available));
            }
        }
        Failure::Closed(charge) => {
            extra.bill = Some(Bill { call: None, charged: Text(*charge), credit: report.credit() });
        }
        _ => {}
    }
    Settlement { payer: Some(report.voucher.account), extra, ..settlement }
}
