//! One attempt's way from the book to its hub, and back to the store as credit.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meterline_client::{Error as ClientError, Outcome, Reason, Trouble};
use meterline_keeper::{Error, Keeper, store::Purpose};
use meterline_protocol::{HubId, PublicKey, Receipt, Refusal, Submission};
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::{Instant, timeout_at},
};

use super::{
    book::{Attempt, Book},
    funds::Funds,
};
use crate::{failure::Failure, vitals::Figures};

/// The most requests that wait for one hub while it is not answering. Each holds a connection, so
/// without this bound one hub's outage would use up the connections that all payers need.
const MAX_WAITING_PER_HUB: usize = 1024;
/// A request gets its answer before the 30 s after which x402's Python middleware gives up.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(28);

/// A payment's funds and receipt, or the reason why it was refused.
pub type Decision = Result<(Funds, Receipt), Reason>;

/// The part of the till that decides payments.
pub struct Decider {
    pub keeper: Keeper,
    pub book: Book,
    pub figures: Arc<Figures>,
    /// Whether the provider has said that the keeper's count covers every payment to its key. It is
    /// never assumed, because another store's earnings would then be given away as credit.
    counts_all_payments: bool,
    waiting: Mutex<BTreeMap<HubId, Arc<Semaphore>>>,
}

impl Decider {
    pub fn new(keeper: Keeper, book: Book, counts_all_payments: bool) -> Self {
        Self {
            keeper,
            book,
            figures: Arc::default(),
            counts_all_payments,
            waiting: Mutex::default(),
        }
    }

    /// Decides a payment that a request carries. It is written down only once it can be sent, so
    /// a payment that meets the cap, or a hub that is down, leaves nothing behind.
    pub async fn pay(
        self: &Arc<Self>,
        fresh: Submission,
        signer: PublicKey,
    ) -> Result<Decision, Failure> {
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        let hub = fresh.voucher.account.hub;
        let provider = self.keeper.provider();
        let is_answering = provider.is_answering(hub);
        let _place = if is_answering { None } else { Some(self.place_in_line(hub)?) };

        let attempt = match self.book.resume(&fresh) {
            Some(attempt) => attempt,
            None => {
                match timeout_at(deadline, self.keeper.objection(&fresh)).await {
                    Ok(Ok(None)) => {}
                    Ok(Ok(Some(reason))) => return Ok(Err(reason)),
                    Ok(Err(_)) | Err(_) => return Err(Failure::Busy),
                }
                if !is_answering && timeout_at(deadline, provider.connect(hub)).await != Ok(Ok(()))
                {
                    return Err(Failure::Busy);
                }
                self.book.begin(fresh, signer).ok_or(Failure::Busy)?
            }
        };
        let silent = || Failure::Pending(ClientError::Hub { hub, trouble: Trouble::Silent }.into());
        timeout_at(deadline, self.decide(attempt)).await.unwrap_or_else(|_| Err(silent()))
    }

    /// Sends an attempt. If the outcome stays unknown, or this is dropped, it becomes an orphan.
    pub async fn decide(self: &Arc<Self>, mut attempt: Attempt) -> Result<Decision, Failure> {
        let submission = attempt.submission();
        let Ok(is_first) = attempt.prepare_to_send().await else { return Err(Failure::Busy) };
        // An orphan met the cap when it was begun, and only the hub can say what became of it.
        if !is_first
            && let Ok(Some(reason)) = self.keeper.objection(&submission).await
            && reason.is_final()
        {
            return self.close_unreceipted(attempt, reason).await;
        }
        match self.keeper.provider().submit(submission).await {
            // The hub may have accepted an earlier copy. The attempt stays open until we have read
            // of the freeze on the ledger, and the frozen root then decides it.
            Outcome::Refused(Reason::Hub(Refusal::Frozen))
                if !is_first || self.may_have_strayed(&attempt) =>
            {
                self.keeper.expect_news(submission.voucher.account.hub).await;
                Err(Failure::Pending(ClientError::Frozen(submission.voucher.account.hub).into()))
            }
            Outcome::Paid(receipt) => {
                // Once the store has the receipt, the book must hear of it, even if the request ends.
                let credited = tokio::spawn(self.clone().credit(attempt, receipt));
                credited.await.unwrap_or(Err(Failure::Busy))
            }
            Outcome::Refused(reason) => {
                if !reason.is_final() && self.may_have_strayed(&attempt) {
                    attempt.doubted();
                } else {
                    attempt.refused();
                }
                if let Reason::Replay(receipt) = &reason {
                    // Whoever got this receipt first may not have kept it.
                    let _ = self.keeper.keep(submission.voucher, receipt, Purpose::Evidence).await;
                }
                Ok(Err(reason))
            }
            Outcome::Unknown {
                why: ClientError::Hub { trouble: Trouble::Backlog, .. }, ..
            } if is_first => {
                attempt.refused();
                Err(Failure::Busy)
            }
            Outcome::Unknown { why, .. } => Err(Failure::Pending(why.into())),
        }
    }

    /// Ends an attempt that was sent, and that its hub will never answer. If the hub accepted it
    /// before it froze, the frozen root pays us for it, and so the payer gets credit.
    async fn close_unreceipted(
        &self,
        attempt: Attempt,
        reason: Reason,
    ) -> Result<Decision, Failure> {
        let submission = attempt.submission();
        let is_paid = self.counts_all_payments
            && reason == Reason::Hub(Refusal::Frozen)
            && self.keeper.recover(&submission).await.map_err(|_| Failure::Busy)?;
        if is_paid && attempt.confirm_signer() {
            self.figures.received.inc_by(submission.price.unwrap_or_default().0);
            attempt.recovered();
        } else {
            attempt.refused();
        }
        Ok(Err(reason))
    }

    async fn credit(
        self: Arc<Self>,
        attempt: Attempt,
        receipt: Receipt,
    ) -> Result<Decision, Failure> {
        if !attempt.confirm_signer() {
            attempt.refused();
            return Ok(Err(Reason::Hub(Refusal::BadSignature)));
        }
        match self.keeper.keep(attempt.submission().voucher, &receipt, Purpose::Credit).await {
            Ok(()) => {}
            Err(Error::Client(why)) => return Err(Failure::Pending(why.into())),
            // The store has failed, so the server is stopping. The next process finds the attempt.
            Err(_) => return std::future::pending().await,
        }
        let step = receipt.statement.total - receipt.statement.previous;
        self.figures.received.inc_by(step.0);
        self.figures.payments.count("paid");
        Ok(Ok((attempt.paid(step), receipt)))
    }

    fn place_in_line(&self, hub: HubId) -> Result<OwnedSemaphorePermit, Failure> {
        let new = || Arc::new(Semaphore::new(MAX_WAITING_PER_HUB));
        let line = self.waiting.lock().entry(hub).or_insert_with(new).clone();
        line.try_acquire_owned().map_err(|_| Failure::Busy)
    }

    fn may_have_strayed(&self, attempt: &Attempt) -> bool {
        let hub = attempt.submission().voucher.account.hub;
        attempt.begun().is_none_or(|begun| self.keeper.provider().has_strayed(hub, begun))
    }
}
