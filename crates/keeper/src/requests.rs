//! Lets a caller that makes the same attempt on every run of one request repeat its refusal.
//!
//! A hub repeats a receipt, but keeps no refusal. So the store does, for at least a day.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::{Outcome, Reason};
use meterline_protocol::{Amount, AttemptId, Hash, Submission};

use crate::{Error, Keeper};

/// What the store knows of one request.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// How many runs began before it was refused. Only those may send its voucher.
    runs: u8,
    /// The first refusal, in the caller's own encoding. In the record under a request's
    /// [name](Keeper::attempt_of_request), it is that name and the request's attempt.
    pub refusal: Option<Vec<u8>>,
}

impl Request {
    /// Whether a run besides the refused one may have charged the payer. [`Keeper::fetch`] finds out.
    pub fn has_other_runs(&self) -> bool {
        self.runs > 1
    }
}

impl Keeper {
    /// The attempt of the request with this name, which is the one that its first run proposed.
    pub async fn attempt_of_request(&self, name: Hash, new: AttemptId) -> Result<AttemptId, Error> {
        self.store().check_newest()?;
        let first = self.refuse_request(key_of(name), [&name.0[..], &new.0].concat()).await?;
        // A payer that chooses names can make two share a record, but never an attempt.
        let saved = first.strip_prefix(&name.0).and_then(|it| it.try_into().ok());
        Ok(saved.map_or(new, AttemptId))
    }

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

fn key_of(name: Hash) -> AttemptId {
    AttemptId(*name.0.first_chunk().expect("a hash is longer than an id"))
}
