//! Sends attempts to their hubs, and turns the answers into findings for the rules.

use futures_util::future::join_all;
use meterline_client::{Error, Outcome, Reason, Trouble};
use meterline_orders::{Attempt, AttemptKey, Finding};
use meterline_protocol::{
    AccountId, Amount, AttemptId, HubId, PublicKey, Receipt, Refusal, Submission, Voucher,
};

use crate::{Refused, processor::Shared};

/// What became of a voucher that a request sent.
pub enum Sent {
    /// This attempt paid it.
    Paid(Box<Receipt>),
    /// The pair's total has reached it otherwise.
    Reached,
    /// A void has ended this attempt. A new one may be accepted.
    Voided,
    Refused(Box<Reason>),
    Delayed(Refused),
}

impl Shared {
    /// Sends an open attempt. `voids` is the hub's count from before the attempt was saved.
    ///
    /// Any instance may void the attempt and close it. A copy under a newer stamp could be accepted
    /// after that, and would be credited nowhere. So the stamp is never renewed.
    pub async fn send(
        &self,
        voucher: Voucher,
        key: AttemptKey,
        voids: u64,
        findings: &mut Vec<Finding>,
    ) -> Sent {
        let submission = Submission { voucher, attempt: AttemptId(key.id), price: None };
        let outcome = self.provider.submit_stamped(submission, voids).await;
        self.note_outcome(key.account.hub, &outcome).await;
        let sent = match outcome {
            Outcome::Paid(receipt) | Outcome::Refused(Reason::Replay(receipt)) => {
                let (hub, epoch) = (key.account.hub, receipt.statement.epoch);
                let Some(finding) = self.believe(voucher, receipt.clone()).await else {
                    return pending(&Error::Implausible { hub, epoch });
                };
                findings.push(finding);
                let is_ours = receipt.statement.attempt == submission.attempt;
                if is_ours { Sent::Paid(receipt.into()) } else { Sent::Reached }
            }
            Outcome::Refused(Reason::Hub(Refusal::Superseded { .. })) => Sent::Reached,
            // Only a copy that was put off has a price.
            Outcome::Refused(Reason::Hub(Refusal::Early { .. })) => Sent::Voided,
            Outcome::Refused(reason) if reason.is_final() => Sent::Refused(reason.into()),
            Outcome::Refused(reason) => self.void(voucher, reason).await,
            Outcome::Unknown { why: Error::Hub { trouble: Trouble::Backlog, .. }, .. } => {
                Sent::Delayed(Refused::Busy)
            }
            Outcome::Unknown { why, .. } if is_forgotten(&why) => {
                findings.push(Finding::Forgotten(key));
                return Sent::Reached;
            }
            Outcome::Unknown { why, .. } => return pending(&why),
        };
        // A receipt for this attempt has closed it already.
        findings.push(Finding::Refused(key));
        sent
    }

    /// Makes a refusal hold for what the payer has sent to other instances too.
    async fn void(&self, voucher: Voucher, reason: Reason) -> Sent {
        match self.provider.void(voucher).await {
            Outcome::Refused(Reason::Replay(_)) => Sent::Reached,
            Outcome::Unknown { why, .. } if is_forgotten(&why) => Sent::Reached,
            Outcome::Refused(_) => Sent::Refused(reason.into()),
            Outcome::Unknown { .. } | Outcome::Paid(_) => Sent::Delayed(Refused::Busy),
        }
    }

    /// Asks what became of some of a pair's attempts, whoever sent them. A repeat with a price of 0
    /// fetches an attempt's receipt, or voids it.
    pub async fn fetch(&self, attempts: &[(AttemptKey, Attempt)]) -> Vec<Finding> {
        let fetch = async |&(key, attempt): &(AttemptKey, Attempt)| {
            let AttemptKey { account, total, id } = key;
            let (provider, signature) = (self.provider.id(), attempt.signature);
            let voucher = Voucher { account, provider, total, signature };
            let repeat = Submission { voucher, attempt: AttemptId(id), price: Some(Amount::ZERO) };
            let outcome = self.provider.submit(repeat).await;
            self.note_outcome(account.hub, &outcome).await;
            match outcome {
                Outcome::Paid(receipt) | Outcome::Refused(Reason::Replay(receipt)) => {
                    self.believe(voucher, receipt).await
                }
                Outcome::Refused(_) => Some(Finding::Refused(key)),
                // The hub says the same of an attempt that it has just refused. Its sender knows.
                Outcome::Unknown { why, .. } => {
                    let is_lost = attempt.has_timed_out(self.system.unix_ms());
                    (is_lost && is_forgotten(&why)).then_some(Finding::Forgotten(key))
                }
            }
        };
        let fetches = Vec::from_iter(attempts.iter().map(fetch));
        join_all(fetches).await.into_iter().flatten().collect()
    }

    /// As [`crate::lookup::Lookup::newest`], if its date can be believed.
    pub async fn newest(
        &self,
        account: AccountId,
        signer: PublicKey,
    ) -> Option<Result<Finding, Reason>> {
        match self.lookup.newest(account, signer).await? {
            Ok(Finding::Receipt(pair)) => self.believe(pair.0, pair.1).await.map(Ok),
            other => Some(other),
        }
    }

    async fn believe(&self, voucher: Voucher, receipt: Receipt) -> Option<Finding> {
        let (hub, epoch) = (voucher.account.hub, receipt.statement.epoch);
        let is_plausible = self.exposure.is_plausible(hub, epoch).await;
        is_plausible.then(|| Finding::Receipt((voucher, receipt).into()))
    }

    /// A relay keeps its connection while its hub does not serve, so only a payment shows that.
    async fn note_outcome(&self, hub: HubId, outcome: &Outcome) {
        match outcome {
            Outcome::Unknown { why: Error::Hub { trouble: Trouble::Backlog, .. }, .. } => {}
            Outcome::Unknown { why: Error::Hub { .. }, .. } => {
                self.health.lock().silent_hubs.insert(hub);
            }
            _ => {
                self.health.lock().silent_hubs.remove(&hub);
            }
        }
        if let Outcome::Refused(Reason::Hub(Refusal::Frozen))
        | Outcome::Unknown {
            why: Error::Inconclusive { refusal: Refusal::Frozen, .. }, ..
        } = outcome
        {
            self.exposure.expect_news(hub).await;
        }
    }
}

fn is_forgotten(why: &Error) -> bool {
    matches!(why, Error::Inconclusive { refusal: Refusal::Superseded { .. }, .. })
}

fn pending(why: &Error) -> Sent {
    Sent::Delayed(Refused::Pending(why.to_string()))
}
