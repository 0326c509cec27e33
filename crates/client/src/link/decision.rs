//! What a hub's answer means to the caller who submitted the voucher (R3). Pure.

use meterline_protocol::{Amount, Refusal, Statement, Submission};

use super::{Sent, Verified};

/// What a hub said of one copy of a submission, or of all.
#[derive(Clone, Copy, Debug)]
pub enum Decision<'a> {
    /// The receipt may be another attempt's: see [`is_paid`].
    Receipted(Verified<'a>),
    Refused(Refusal),
    /// See [`Sent::is_inconclusive`].
    Inconclusive(Refusal),
}

impl<'a> Decision<'a> {
    pub(super) fn of<T>(sent: &Sent<T>, outcome: Result<Verified<'a>, Refusal>) -> Self {
        match outcome {
            Ok(verified) => Self::Receipted(verified),
            Err(refusal) if sent.is_inconclusive(refusal) => Self::Inconclusive(refusal),
            Err(refusal) => Self::Refused(refusal),
        }
    }
}

/// Whether `submission`, and no other attempt, made the total rise.
///
/// A repeat gets its original statement whatever price it names. So the attempt id is not enough:
/// a payer that knew it could have gone ahead of us with a smaller step.
#[inline]
pub fn is_paid(submission: &Submission, statement: &Statement) -> bool {
    let rise = statement.total.saturating_sub(statement.previous);
    statement.attempt == submission.attempt
        && rise > Amount::ZERO
        && submission.price.is_none_or(|price| price == rise)
}
