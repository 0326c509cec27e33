//! Lets a caller that makes the same attempt on every run of one request repeat its refusal.
//!
//! A hub repeats a receipt, but keeps no refusal. So the store does, for at least a day.
//!
//! A request with no name makes a new attempt on each run. The store then notes which run has told
//! the caller of a payment, so that a later one can if the first was killed, and no two do.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::{Outcome, Reason};
use meterline_protocol::{Amount, AttemptId, Hash, Submission, encode};

use crate::{Error, Keeper};

/// What the store knows of one request.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// How many runs began before it was refused. Only those may send its voucher.
    runs: u8,
    /// The first refusal, in the caller's own encoding. In the record under a request's
    /// [name](Keeper::attempt_of_request), it is that name and the request's attempt. Under a
    /// [verdict's](Keeper::owe_verdict), it is that name and any attempt whose run has claimed it.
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

    /// Before an attempt is first sent, lets another run with its voucher and price claim its verdict.
    pub async fn owe_verdict(&self, submission: Submission) -> Result<(), Error> {
        self.store().check_newest()?;
        let name = self.name_verdict(submission);
        self.refuse_request(key_of(name), name.0.into()).await.map(drop)
    }

    /// The other attempts with this voucher and price whose verdicts its run could claim.
    pub async fn owed_verdicts(&self, own: Submission) -> Result<Vec<Submission>, Error> {
        let mut owed = Vec::new();
        for other in self.store().attempts_of(own.voucher.account).await? {
            if other != own
                && (other.voucher, other.price) == (own.voucher, own.price)
                && let Some(teller) = self.teller_of(other, Vec::new()).await?
                && (teller.is_empty() || teller == own.attempt.0)
            {
                owed.push(other);
            }
        }
        Ok(owed)
    }

    /// Whether the runs of the attempt `by` may tell of this one's payment. No others then may.
    pub async fn claim_verdict(&self, of: Submission, by: AttemptId) -> Result<bool, Error> {
        Ok(self.teller_of(of, by.0.into()).await?.map_or(of.attempt == by, |it| it == by.0))
    }

    /// Who has claimed a verdict, which is `claimant` if nobody had. It is `None` if none was owed.
    async fn teller_of(&self, of: Submission, claimant: Vec<u8>) -> Result<Option<Vec<u8>>, Error> {
        self.store().check_newest()?;
        let name = self.name_verdict(of);
        let claim = move |it: &mut Request| {
            let saved = it.refusal.as_mut()?;
            if *saved == name.0 {
                saved.extend(&claimant);
            }
            saved.strip_prefix(&name.0).map(Vec::from)
        };
        self.store().update_request(key_of(name), claim).await
    }

    /// A restored backup is another instance. It owes no verdict, since any may have been told since.
    fn name_verdict(&self, submission: Submission) -> Hash {
        Hash::of(&[&encode(&("verdict", self.store().instance(), submission))])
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
