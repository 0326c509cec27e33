//! The one commit that ends a call: its charge, and its answer for a retry.
//!
//! The last byte of an answer leaves only when that commit is durable. So whatever stops a call
//! before then, the payer keeps its money, and a payer that has a whole answer has been charged.

use bytes::Bytes;
use meterline_orders::{Standing, Work};
use meterline_payments::{Finished, Refused, RunningCall};
use meterline_protocol::{AccountId, Amount};

use super::served::Served;
use crate::{
    failure::Failure,
    instance::{Delivery, Instance},
    x402::Need,
};

/// A call that an order has started here. If it is dropped, it is charged only its checkpoint.
pub struct FundedCall {
    pub running: RunningCall,
    pub payer: AccountId,
    /// The path as its payer wrote it.
    pub path: String,
}

/// A charge that is durable. Its answer may leave once `delivery` is confirmed.
pub struct Charged {
    pub amount: Amount,
    pub standing: Standing,
    pub delivery: Delivery,
}

impl FundedCall {
    pub fn funded(&self) -> Amount {
        self.running.progress().funded
    }

    /// The error is what the payer gets in place of the answer, which must not leave.
    pub async fn finish(
        self,
        instance: &Instance,
        work: Work,
        answer: Option<Bytes>,
    ) -> Result<Charged, Served> {
        let id = self.running.id();
        let entry = instance.unsent.add(self.running.signer(), id);
        match self.running.finish(work, answer).await {
            Ok(Finished::Charged { charge, delivery, standing }) => {
                Ok(Charged { amount: charge, standing, delivery: entry.charged(delivery) })
            }
            Ok(Finished::Due { funded, cost, standing }) => {
                Err(Served::due(Need::new(&self.path, id, funded, cost)).with_standing(standing))
            }
            Ok(Finished::Interrupted { charge, standing }) => {
                Err(Served::from(Failure::Closed(charge)).with_standing(standing))
            }
            Err(_) => {
                let why = "the provider's store did not confirm the charge";
                Err(Failure::Refused(Refused::Pending(why.into())).into())
            }
        }
    }
}
