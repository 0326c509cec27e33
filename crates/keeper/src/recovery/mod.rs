//! Recovers bare vouchers whose answer was lost, and whose hub can no longer repeat it: the hub is
//! frozen, or the attempt is past its retry horizon. The provider may be paid for them all the same.
//!
//! A round reads the pairs' leaves, tallies those pairs in the store, and decides by the `rules`.
//! Only what it gives is saved.
//!
//! A tally must not miss a receipt that comes later. The attempts of orders are in the store, and the
//! decision waits for them. [`Keeper::accept`] logs no attempts, so a round first raises the
//! [fence](crate::exposure::Takings::fence), after which such a late receipt must be recovered too.

mod baseline;
mod overlap;
mod pair_record;
mod rounds;
mod rules;
mod tally;
mod work;

use std::collections::BTreeMap;

use meterline_protocol::{Amount, HubId, Submission};
use parking_lot::Mutex;
use tokio::sync::watch;

use self::rules::Unanswered;
pub use self::{
    baseline::most,
    pair_record::PairRecord,
    rules::Recoveries,
    tally::{PairTakings, Tally},
    work::{UNANSWERED_DAYS, Undivided},
};
use crate::{Error, Keeper, line::Lines};

/// Tells those who wait for a payment what it is owed.
type Callers = watch::Sender<Option<Result<Amount, Error>>>;

#[derive(Default)]
pub struct Recovery {
    /// This process's unanswered payments, each with the callers that wait for its decision.
    waiting: Mutex<BTreeMap<[u8; 8], (Unanswered, Callers)>>,
    baselines: baseline::Baselines,
    /// Attempts that wait to be written down, by hub and by the low byte of the account.
    noting: Lines<(HubId, u8)>,
}

impl Keeper {
    /// How many submissions wait in [`Self::recover`].
    pub fn recovering(&self) -> usize {
        self.hubs.recovery.waiting.lock().len()
    }

    /// Decides a submission whose outcome is [inconclusive](meterline_client::Error::Inconclusive).
    /// Returns how much the caller owes its payer, as work or as credit: what the
    /// provider is paid for that step, and has not taken. Asking again gets the same answer.
    ///
    /// The voucher's signature must have been checked, and the submission must not be sent again.
    /// This waits for a validator. It fails if the store is found to be replaced, or an old copy.
    pub async fn recover(&self, submission: &Submission) -> Result<Amount, Error> {
        self.hubs.become_named().await?;
        self.choose_bare_vouchers().await?;
        let Submission { voucher, attempt, price } = *submission;
        let payment = Unanswered {
            attempt: attempt.0,
            account: voucher.account,
            total: voucher.total,
            price: price.unwrap_or(voucher.total),
        };
        let mut decision = {
            let mut waiting = self.hubs.recovery.waiting.lock();
            let new = || (payment, watch::Sender::new(None));
            waiting.entry(attempt.0).or_insert_with(new).1.subscribe()
        };
        tokio::select! {
            Ok(owed) = decision.wait_for(Option::is_some) => owed.clone().expect("it was waited for"),
            error = self.store().failed() => Err(error),
        }
    }
}

impl Recovery {
    /// What somebody still waits for, by hub.
    fn unanswered(&self) -> BTreeMap<HubId, Vec<Unanswered>> {
        let mut waiting = self.waiting.lock();
        waiting.retain(|_, (_, callers)| !callers.is_closed());
        let mut by_hub = BTreeMap::<_, Vec<_>>::new();
        for (payment, _) in waiting.values() {
            by_hub.entry(payment.account.hub).or_default().push(*payment);
        }
        by_hub
    }

    fn announce(&self, decided: Vec<([u8; 8], Amount)>) {
        let mut waiting = self.waiting.lock();
        for (attempt, owed) in decided {
            if let Some((_, callers)) = waiting.remove(&attempt) {
                callers.send_replace(Some(Ok(owed)));
            }
        }
    }

    /// Ends every wait, since this store can decide nothing.
    fn give_up(&self, why: &Error) {
        for (_, callers) in std::mem::take(&mut *self.waiting.lock()).into_values() {
            callers.send_replace(Some(Err(why.clone())));
        }
    }
}
