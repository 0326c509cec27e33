//! Lets a caller that makes the same attempt on every run of one request repeat its refusal.
//!
//! A hub repeats a receipt, but keeps no refusal. So the store does, for at least a day.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::{Outcome, Reason};
use meterline_protocol::{Amount, AttemptId, Submission};

use crate::{Error, Keeper};

/// What the store knows of one request.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// How many runs began before it was refused. Only those may send its voucher.
    runs: u8,
    /// The first refusal, in the caller's own encoding.
    pub refusal: Option<Vec<u8>>,
}

impl Request {
    /// Whether a run besides the refused one may have charged the payer. [`Keeper::fetch`] finds out.
    pub fn has_other_runs(&self) -> bool {
        self.runs > 1
    }
}

impl Keeper {
    /// Begins a run of the request that has this attempt. If it has a refusal, do not send its voucher.
    pub async fn begin_request(&self, attempt: AttemptId) -> Result<Request, Error> {
        self.store().check_newest()?;
        let begin = |request: &mut Request| {
            request.runs = request.runs.saturating_add(request.refusal.is_none().into());
            request.clone()
        };
        self.store().update_request(attempt, begin).await
    }

    /// Saves a request's refusal unless it has one, and returns the first.
    pub async fn refuse_request(
        &self,
        attempt: AttemptId,
        refusal: Vec<u8>,
    ) -> Result<Vec<u8>, Error> {
        let refuse = move |it: &mut Request| it.refusal.get_or_insert(refusal.clone()).clone();
        self.store().update_request(attempt, refuse).await
    }

    /// As [`Self::submit`], but it charges nothing. It is `Paid` only if the hub has accepted this
    /// attempt before.
    pub async fn fetch(&self, submission: Submission) -> Result<Outcome, Error> {
        match self.provider().submit(Submission { price: Some(Amount::ZERO), ..submission }).await {
            // The pair's total has reached the voucher, so no copy can raise it.
            Outcome::Refused(Reason::Replay(it)) if it.statement.attempt == submission.attempt => {
                self.submit(submission).await
            }
            Outcome::Unknown { why, .. } => Ok(Outcome::Unknown { submission, why }),
            refused => Ok(refused),
        }
    }
}
