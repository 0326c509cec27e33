//! The one commit that ends a call: its charge, and its answer for a retry.
//!
//! The last byte of an answer waits until that commit is durable. So whatever stops a call before
//! then, the payer keeps its money. Output that has left earlier is noted in the call's
//! [`Released`](meterline_payments::Released), which is charged even if the commit fails.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use meterline_orders::{Standing, Work};
use meterline_payments::{Finished, Refused, RunningCall};
use meterline_protocol::{AccountId, Amount};

use super::served::Served;
use crate::{
    billing::Charge,
    failure::Failure,
    instance::{Delivery, Instance},
    x402::Need,
};

/// A store that has not confirmed a write within this time is taken to be away.
pub const MAX_STORE_DELAY: Duration = Duration::from_secs(1);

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
            Err(_) => Err(unconfirmed()),
        }
    }

    /// Finishes a call that has nothing left to send but its bill, and gives its last charge.
    pub async fn close(
        self,
        instance: &Instance,
        work: Work,
        charge: Charge,
    ) -> Result<(Amount, Standing), Served> {
        let Charged { amount, standing, delivery } = self.finish(instance, work, None).await?;
        match charge {
            Charge::RefundedTo(part) if part < amount => {
                delivery.refund_to(part).await.map_err(|_| unconfirmed())
            }
            _ => {
                delivery.confirm();
                Ok((amount, standing))
            }
        }
    }
}

fn unconfirmed() -> Served {
    let why = "the provider's store did not confirm the charge";
    Failure::Refused(Refused::Pending(why.into())).into()
}
