//! The row of one call.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountId, Amount};

use crate::AttemptKey;

/// A request's random mark, by which a repeated commit is told from a replayed order. A
/// facilitator uses the settlement's key. No payer may see or choose it.
pub type Token = [u8; 16];

/// One process, for as long as it keeps its lease on the store. It is random.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize)]
pub struct InstanceId(pub u64);

/// What was sold. The names come from the provider's configuration, so there are few of them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Item {
    pub route: Arc<str>,
    pub model: Option<Arc<str>>,
}

impl Item {
    pub fn new(route: &str, model: Option<&str>) -> Self {
        Self { route: route.into(), model: model.map(Into::into) }
    }

    /// Refunds are recorded beside the sales, under this name. No route has it, since those are paths.
    pub fn refund() -> Self {
        Self::new("refund", None)
    }

    /// Credit that a store has caught up with was never among its receipts, so it is a negative sale of this.
    pub fn caught_up() -> Self {
        Self::new("earlier credit", None)
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Call {
    /// The highest `seq` that was acted on, and the request that brought it.
    pub last: Option<(u32, Token)>,
    /// Requests that must not start the call, because their cancellations came first.
    pub cancelled: Vec<Token>,
    /// The attempt that paid the highest voucher of its orders. A hub repeats a receipt only for that.
    pub paid_by: Option<AttemptKey>,
    pub state: State,
}

/// At `until_ms` a due call is closed, and any other row is dropped.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum State {
    /// It has not run, and a later order may start it.
    Unfunded {
        until_ms: u64,
    },
    /// It has not run, and never will.
    Withdrawn {
        until_ms: u64,
    },
    Running {
        job: Job,
        instance: InstanceId,
        declined: u32,
        is_abandoned: bool,
    },
    /// Its answer is stored, and costs more than its limit.
    Due {
        job: Job,
        cost: Amount,
        until_ms: u64,
    },
    Closed {
        job: Job,
        closed: Closed,
        delivery: Delivery,
        at_ms: u64,
        until_ms: u64,
    },
}

/// What is known of a call once it has started.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Job {
    pub account: AccountId,
    pub item: Item,
    /// The request that does the work.
    pub owner: Token,
    pub funded: Amount,
    /// The [reserve](crate::Order::reserve) of the order that started it.
    pub reserve: Amount,
    /// What it is charged if its instance dies.
    pub checkpoint: Amount,
    /// How much of its charge, or of its funds while it runs, was pledged credit. Whatever of that
    /// comes back is pledged again.
    pub spent_pledge: Amount,
    /// How much of its charge was [doubted](crate::Balance::doubted) credit.
    pub spent_doubt: Amount,
    /// As [`Work::is_read`](crate::Work::is_read), once it has finished.
    pub is_read: bool,
}

/// What a running call's payer has done so far, at any instance.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    pub funded: Amount,
    /// The `seq` of its newest refusal to pay more, or 0.
    pub declined: u32,
    /// Whether it has listed the call as unanswered.
    pub is_abandoned: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Closed {
    pub charge: Amount,
    pub ending: Ending,
    /// Whether an answer was stored that the payer may have.
    pub has_answer: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Ending {
    Finished,
    /// A facilitator charged it.
    Settled,
    /// Its instance died or gave it up, so it is charged its checkpoint.
    Interrupted,
    /// It was due, and was not paid. It is charged nothing.
    Unpaid,
    /// It finished, but its answer did not leave whole, so it is charged only for what is known to have left.
    TakenBack,
    /// Its payer gave it up before it ran.
    Withdrawn,
}

/// Whether the answer to a charge has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Delivery {
    Pending(InstanceId, Token),
    /// The request that was to send it ended without saying that it had, or its service has yet to say so.
    Failed,
    Sent,
    /// The connection ended when only this much of its worth had left, and no retry has fetched it.
    BrokenOff(Amount),
}

impl Call {
    /// When a sweep must look at it. A running call has no such time, but an [instance](Self::instance).
    pub fn deadline_ms(&self) -> Option<u64> {
        match self.state {
            State::Running { .. } => None,
            State::Unfunded { until_ms }
            | State::Withdrawn { until_ms }
            | State::Due { until_ms, .. }
            | State::Closed { until_ms, .. } => Some(until_ms),
        }
    }

    /// The instance that runs it. A sweep must look at it once that is dead.
    pub fn instance(&self) -> Option<InstanceId> {
        match self.state {
            State::Running { instance, .. } => Some(instance),
            _ => None,
        }
    }
}

impl State {
    /// Its part of [`Balance::held`](crate::Balance::held).
    pub(crate) fn held(&self) -> Amount {
        if let Self::Running { job, .. } = self { job.funded } else { Amount::ZERO }
    }

    /// Its part of [`Balance::reserved`](crate::Balance::reserved).
    pub(crate) fn reserved(&self) -> Amount {
        match self {
            Self::Running { job, is_abandoned: false, .. } => {
                job.reserve.saturating_sub(job.funded)
            }
            _ => Amount::ZERO,
        }
    }

    /// Its part of [`Balance::unconfirmed`](crate::Balance::unconfirmed).
    pub fn unconfirmed(&self) -> Amount {
        match self {
            Self::Closed { job, closed, delivery, .. } if *delivery != Delivery::Sent => {
                closed.charge.saturating_sub(job.checkpoint)
            }
            _ => Amount::ZERO,
        }
    }

    pub(crate) fn has_run(&self) -> bool {
        !matches!(self, Self::Unfunded { .. } | Self::Withdrawn { .. })
    }
}
