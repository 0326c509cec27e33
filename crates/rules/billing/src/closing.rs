//! The ending of a paid call, whatever it sells: when its output may leave, and what its store is told.
//!
//! A disk and a socket are never written in one step, so the two race. [`Closing`] hears how each
//! has done, in any order, and keeps these rules:
//!
//! - An answer's last bytes follow its charge. Only an answer that has all but left, and whose shared
//!   store is away, ends ahead of it, and is then owed.
//! - A charge is confirmed as the last bytes leave. If the payer is gone first, it pays its share.
//! - After a pause nothing leaves until the call's funds are known to be held, or it is charged.

use meterline_protocol::Amount;

use super::{Cause, Charge, Ending, Sent};

#[derive(Clone, Copy, Debug)]
pub enum Event {
    /// The API has done all that it will do.
    WorkEnded(Ending),
    /// This many bytes have left, beyond those that the ending names.
    BytesLeft(u64),
    /// The events of a stream that have left are worth this much, whatever happens next.
    TokensLeft(Amount),
    /// The payer's connection takes the last bytes.
    EndLeaves,
    /// It has hung up, or was cut off to make room.
    PayerGone(Cause),
    /// The process has been paused for so long that another instance may have closed the call.
    Woke,
    /// The reply to [`Step::AskForFunds`].
    Funds(Funds),
    /// The store is slow to answer [`Step::Commit`].
    CommitLate,
    /// [`Step::Commit`] or [`Step::Refund`] is durable, and has left this charge.
    CommitDone(Amount),
    /// The store is away, or had closed the call. It is known to have charged this much.
    CommitFailed(Amount),
    /// The gateway is stopping, and waits no longer for the work.
    CutOff,
}

/// What has become of a call's funds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Funds {
    Held,
    /// The call was closed, and its payer's credit would still pay for it.
    Freed,
    /// They cannot be charged in time.
    Lost,
}

/// What the store is to be told, before any more output leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    AskForFunds,
    /// Finishes the call. It is charged `owed` even if that fails. One that `is_leaving` is charged
    /// even if another instance has closed it.
    Commit {
        charge: Charge,
        owed: Amount,
        is_leaving: bool,
    },
    /// The call is charged this much even if its commit fails.
    Owe(Amount),
    Confirm,
    /// Lowers the charge to this, unless a retry can fetch the answer.
    BreakOff(Amount),
    /// The same for a payer that waits to learn its charge, so the store's reply is awaited.
    Refund(Amount),
}

/// What may leave now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Output {
    AllButTheEnd,
    NothingYet,
    All,
    /// Nothing more ever will.
    Cut,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    Working,
    Committing(Ending, Commit),
    /// The charge is durable, and can still be lowered.
    Charged(Ending),
    Refunding,
    Over(Output),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Commit {
    Sent,
    Late,
    Failed,
}

#[derive(Clone, Copy, Debug)]
pub struct Closing {
    stage: Stage,
    /// Whether the store can be away while this process lives, and other instances can close the call.
    has_shared_store: bool,
    /// It is `None` from a pause until the store has answered.
    funds: Option<Funds>,
    gone: Option<Cause>,
    tokens_left: Amount,
    is_leaving: bool,
    has_end_left: bool,
}

impl Closing {
    pub fn new(has_shared_store: bool) -> Self {
        Self {
            stage: Stage::Working,
            has_shared_store,
            funds: Some(Funds::Held),
            gone: None,
            tokens_left: Amount::ZERO,
            is_leaving: false,
            has_end_left: false,
        }
    }

    /// For a stored answer of `length` bytes, which a retry is about to get.
    pub fn of_stored(charge: Amount, length: u64) -> Self {
        let ending = Ending::of_whole(Cause::Answered, charge, length);
        Self { stage: Stage::Charged(ending), ..Self::new(false) }
    }

    pub fn output(&self) -> Output {
        match self.stage {
            _ if self.gone.is_some() => Output::Cut,
            Stage::Working if self.holds_funds() => Output::AllButTheEnd,
            // To keep the end back for a whole outage would only spoil an answer that has all but left.
            Stage::Committing(_, Commit::Late | Commit::Failed) if self.runs_ahead() => Output::All,
            Stage::Committing(_, Commit::Failed) => Output::Cut,
            Stage::Working | Stage::Committing(..) | Stage::Refunding => Output::NothingYet,
            Stage::Charged(_) => Output::All,
            Stage::Over(output) => output,
        }
    }

    pub fn on(&mut self, event: Event) -> Option<Step> {
        match event {
            Event::PayerGone(cause) if !self.has_end_left => self.gone = self.gone.or(Some(cause)),
            Event::TokensLeft(worth) => self.tokens_left = worth,
            Event::EndLeaves => self.has_end_left = true,
            Event::Woke if self.has_shared_store => self.funds = None,
            Event::Funds(funds) => self.funds = Some(funds),
            Event::BytesLeft(more) => {
                if let Stage::Committing(ending, _) | Stage::Charged(ending) = &mut self.stage
                    && let Sent::Bytes { sent, .. } = &mut ending.sent
                {
                    *sent += more;
                }
            }
            _ => {}
        }
        let (stage, step) = self.next(event);
        self.stage = stage;
        step
    }

    fn next(&mut self, event: Event) -> (Stage, Option<Step>) {
        match (self.stage, event) {
            (Stage::Working, Event::Woke) if self.has_shared_store => {
                (Stage::Working, Some(Step::AskForFunds))
            }
            // Neither is the payer's doing.
            (Stage::Working, Event::Funds(Funds::Lost) | Event::CutOff) => {
                (Stage::Over(Output::Cut), Some(Step::Owe(self.tokens_left)))
            }
            (Stage::Working, Event::WorkEnded(ending)) => {
                let charge = self.as_it_stands(ending).charge();
                self.is_leaving = self.has_left_ahead(ending)
                    && ending.is_earned()
                    && self.gone.is_none()
                    && self.funds.is_some();
                let (owed, is_leaving) = (self.tokens_left.min(charge.amount()), self.is_leaving);
                let commit = Step::Commit { charge, owed, is_leaving };
                (Stage::Committing(ending, Commit::Sent), Some(commit))
            }
            (Stage::Committing(ending, _), Event::CommitDone(charged)) => {
                self.settle(ending, charged)
            }
            // Its payer's credit has gone on this answer, so it gets it.
            (Stage::Committing(..), Event::CommitFailed(charged))
                if self.is_leaving && !self.holds_funds() && charged > Amount::ZERO =>
            {
                (Stage::Over(Output::All), None)
            }
            (Stage::Committing(ending, before), event) => {
                let commit = match (before, event) {
                    (Commit::Sent, Event::CommitLate) => Commit::Late,
                    (_, Event::CommitFailed(_)) => Commit::Failed,
                    _ => before,
                };
                let owed = (commit != Commit::Sent).then(|| self.owed(ending));
                (Stage::Committing(ending, commit), owed.flatten().map(Step::Owe))
            }
            (Stage::Charged(ending), Event::EndLeaves | Event::PayerGone(_)) => {
                self.settle(ending, ending.price)
            }
            (Stage::Refunding, Event::CommitDone(_) | Event::CommitFailed(_)) => {
                (Stage::Over(Output::Cut), None)
            }
            (stage, _) => (stage, None),
        }
    }

    /// Makes a durable charge final, unless that depends on what is still to leave.
    fn settle(&self, ending: Ending, charged: Amount) -> (Stage, Option<Step>) {
        let is_answered = ending.cause == Cause::Answered;
        let ending = if is_answered { Ending { price: charged, ..ending } } else { ending };
        if is_answered && self.gone.is_none() && !self.has_end_left {
            return (Stage::Charged(ending), None);
        }
        match self.as_it_stands(ending).charge() {
            Charge::RefundedTo(part) if part < charged && !self.has_end_left => match self.gone {
                Some(_) => (Stage::Over(Output::Cut), Some(Step::BreakOff(part))),
                None => (Stage::Refunding, Some(Step::Refund(part))),
            },
            _ if ending.is_earned() || ending.cause == Cause::Refused => {
                (Stage::Over(Output::All), Some(Step::Confirm))
            }
            _ => (Stage::Over(Output::Cut), Some(Step::Confirm)),
        }
    }

    /// What a call whose commit is late or has failed is charged in any case, once that is known.
    fn owed(&self, ending: Ending) -> Option<Amount> {
        if self.has_end_left {
            return Some(ending.price);
        }
        let is_decided = self.gone.is_some() || ending.cause != Cause::Answered;
        (is_decided && self.has_left_ahead(ending) && self.holds_funds())
            .then(|| self.as_it_stands(ending).charge().amount())
    }

    fn as_it_stands(&self, ending: Ending) -> Ending {
        match self.gone {
            Some(cause) if ending.cause == Cause::Answered => Ending { cause, ..ending },
            _ => ending,
        }
    }

    /// A store of our own is never away while we live, so nothing is owed to it.
    fn has_left_ahead(&self, ending: Ending) -> bool {
        self.has_shared_store && matches!(ending.sent, Sent::Bytes { sent: 1.., .. })
    }

    fn runs_ahead(&self) -> bool {
        self.is_leaving && self.holds_funds()
    }

    fn holds_funds(&self) -> bool {
        self.funds == Some(Funds::Held)
    }
}

#[cfg(test)]
mod tests;
