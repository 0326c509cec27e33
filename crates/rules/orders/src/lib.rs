//! The rules by which a provider sells calls. They do no I/O, and every store runs the same ones.
//!
//! Paying is separate from buying. A voucher only raises its signer's balance, in any order. A signed
//! [`Order`] spends that balance on one call, which runs once and is charged once.
//!
//! ```text
//! Rows::run(&Command, &Context) -> (Reply, Effects)     one signer's rows; the unit of a commit
//! Rows::apply(Change)                                   replays what an earlier run changed
//! ```
//!
//! A store saves a command's [`Effects`] in one commit, and gives out the [`Reply`] once all that
//! the command read or wrote is durable. It may run a command again if it cannot tell whether the
//! commit happened: the second run changes nothing more, and has the same verdict or a later one.

mod call;
mod command;
pub mod earlier;
mod figure;
mod order;
mod refund;
mod reply;
mod rows;
mod rules;
mod table;

pub use crate::{
    call::{Call, Closed, Delivery, Ending, InstanceId, Item, Job, Progress, State, Token},
    command::{Allowance, Command, Context, Finding, Payment, Purpose, Rooted, Take, Work},
    figure::FigureKey,
    order::{BALANCE_SEQ, CallId, MAX_UNANSWERED, Order, REFUND_SEQ},
    refund::{MIN_REFUND, OpenRefund, RefundRequest, RefundStatus, RefundStep, Refunds, Transfer},
    reply::{Effects, Reply, Revenue, Sale, SignersHubs, Standing, Verdict},
    rows::{Attempt, AttemptKey, Balance, Change, Gap, Pair, Rows, Unclaimed, Waiter},
    rules::BareTakings,
    table::{Survey, Table, Totals},
};

/// How long a call's row and its stored answer are kept, and how old the id of a new call may be.
pub const RETENTION_MS: u64 = 10 * 60 * 1000;
/// How long a [pledge](Balance::pledged) lasts after it was last made or used.
pub const PLEDGE_MS: u64 = 24 * 3600 * 1000;
/// How far ahead of the store's clock a call's id may be.
pub const MAX_AHEAD_MS: u64 = 60_000;
/// An attempt of this age is taken to have lost its answer, and any instance may resolve it.
pub const ATTEMPT_TIMEOUT_MS: u64 = 5000;
/// The most open attempts at one hub. Hubs share no bound, so one that is down or hostile takes
/// nothing from the payers of another.
pub const MAX_ATTEMPTS_PER_HUB: usize = 32_768;
