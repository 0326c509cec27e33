//! The rows as files of format 11, and databases of formats 1 and 2, hold them. Only conversions read them.
//!
//! To change a stored type, first copy it here as it was. Its `From` then gives each new field a value.

use std::collections::BTreeMap;

use borsh::BorshDeserialize;
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, Signature,
    ledger::{Action, Body, Transaction},
};

use crate::{AttemptKey, CallId, Closed, Delivery, Gap, InstanceId, Item, Token, Waiter};

#[derive(BorshDeserialize)]
pub struct Rows {
    balance: Balance,
    queue: Vec<Waiter>,
    pairs: BTreeMap<AccountId, Pair>,
    attempts: BTreeMap<AttemptKey, Attempt>,
    calls: BTreeMap<CallId, Call>,
    refunds: Option<Refunds>,
}

#[derive(BorshDeserialize)]
pub struct Change(AnyChange);

#[derive(BorshDeserialize)]
#[allow(clippy::large_enum_variant, reason = "each is converted as soon as it is read")]
enum AnyChange {
    Balance(Balance),
    Queue(Vec<Waiter>),
    Pair(AccountId, Option<Pair>),
    Attempt(AttemptKey, Option<Attempt>),
    Call(CallId, Option<Call>),
    Refunds(Option<Refunds>),
}

#[derive(BorshDeserialize)]
struct Balance {
    unspent: Amount,
    held: Amount,
    due: Amount,
    pledged: Amount,
    reserved: Amount,
    unused_rows: u32,
    floor_ms: u64,
    changed_s: u32,
}

#[derive(BorshDeserialize)]
struct Pair {
    newest: Amount,
    signature: Option<Signature>,
    epoch: Epoch,
    gaps: Vec<Gap>,
    over_cap: Amount,
    is_final: bool,
}

#[derive(BorshDeserialize)]
struct Attempt {
    signature: Signature,
    opened_ms: u64,
    low: Amount,
}

#[derive(BorshDeserialize)]
pub struct Call {
    last: Option<(u32, Token)>,
    cancelled: Vec<Token>,
    state: State,
}

#[derive(BorshDeserialize)]
enum State {
    Unfunded { until_ms: u64 },
    Withdrawn { until_ms: u64 },
    Running { job: Job, instance: InstanceId, declined: u32, is_abandoned: bool },
    Due { job: Job, cost: Amount, until_ms: u64 },
    Closed { job: Job, closed: Closed, delivery: Delivery, at_ms: u64, until_ms: u64 },
}

#[derive(BorshDeserialize)]
struct Job {
    account: AccountId,
    item: Item,
    owner: Token,
    funded: Amount,
    reserve: Amount,
    checkpoint: Amount,
    spent_pledge: Amount,
}

#[derive(BorshDeserialize)]
struct Refunds {
    version: u64,
    request: Option<RefundRequest>,
    transfer: Option<Transfer>,
    paid: BTreeMap<AccountId, Amount>,
}

#[derive(BorshDeserialize)]
struct RefundRequest {
    amount: Amount,
    totals: Vec<(AccountId, Amount)>,
}

#[derive(BorshDeserialize)]
struct Transfer {
    account: AccountId,
    amount: Amount,
    at_ms: u64,
    transaction: SavedTransaction,
}

/// A `Repay` was saved as text, inside a transaction that never expires.
struct SavedTransaction(Transaction);

impl BorshDeserialize for SavedTransaction {
    fn deserialize_reader<R: std::io::Read>(from: &mut R) -> std::io::Result<Self> {
        let saved = Transaction::deserialize_reader(from)?;
        match &saved.body {
            Body {
                expires: Height(u64::MAX),
                action: Action::RegisterValidator { address, .. },
                ..
            } => borsh::from_slice(&Vec::from_iter(address.chars().map(|it| it as u8))).map(Self),
            _ => Ok(Self(saved)),
        }
    }
}

impl crate::Balance {
    /// The last step of a conversion, for each of the signer's calls.
    pub fn count_converted(&mut self, call: &crate::Call) {
        self.unconfirmed += call.state.unconfirmed();
        if let crate::State::Running { job, .. } = &call.state {
            self.doubted += job.spent_pledge;
        }
    }
}

impl From<Rows> for crate::Rows {
    fn from(old: Rows) -> Self {
        Self {
            balance: old.balance.into(),
            queue: old.queue,
            pairs: old.pairs.into_iter().map(|(key, it)| (key, Box::new(it.into()))).collect(),
            attempts: old.attempts.into_iter().map(|(key, it)| (key, it.into())).collect(),
            calls: old.calls.into_iter().map(|(key, it)| (key, Box::new(it.into()))).collect(),
            refunds: old.refunds.map(|it| Box::new(it.into())),
        }
    }
}

impl From<Change> for crate::Change {
    fn from(Change(old): Change) -> Self {
        match old {
            AnyChange::Balance(balance) => Self::Balance(balance.into()),
            AnyChange::Queue(queue) => Self::Queue(queue),
            AnyChange::Pair(account, pair) => Self::Pair(account, pair.map(Into::into)),
            AnyChange::Attempt(key, attempt) => Self::Attempt(key, attempt.map(Into::into)),
            AnyChange::Call(id, call) => Self::Call(id, call.map(Into::into)),
            AnyChange::Refunds(row) => Self::Refunds(row.map(|it| Box::new(it.into()))),
        }
    }
}

impl From<Balance> for crate::Balance {
    fn from(old: Balance) -> Self {
        let Balance { unspent, held, due, pledged, reserved, unused_rows, floor_ms, changed_s } =
            old;
        Self {
            unspent,
            held,
            due,
            pledged,
            // Not every restore or repair left a note, so any of it may be theirs.
            doubted: pledged,
            unbacked: Amount::ZERO,
            unconfirmed: Amount::ZERO,
            reserved,
            unused_rows,
            floor_ms,
            changed_s,
            pledged_s: changed_s,
            awaits_pledge: false,
        }
    }
}

impl From<Pair> for crate::Pair {
    fn from(Pair { newest, signature, epoch, gaps, over_cap, is_final }: Pair) -> Self {
        Self { newest, signature, epoch, gaps, over_cap, is_final, ..Self::default() }
    }
}

impl From<Attempt> for crate::Attempt {
    fn from(Attempt { signature, opened_ms, low }: Attempt) -> Self {
        Self { signature, opened_ms, low, call: None }
    }
}

impl From<Call> for crate::Call {
    fn from(Call { last, cancelled, state }: Call) -> Self {
        Self { last, cancelled, paid_by: None, state: state.into() }
    }
}

impl From<State> for crate::State {
    fn from(old: State) -> Self {
        match old {
            State::Unfunded { until_ms } => Self::Unfunded { until_ms },
            State::Withdrawn { until_ms } => Self::Withdrawn { until_ms },
            State::Running { job, instance, declined, is_abandoned } => {
                Self::Running { job: job.into(), instance, declined, is_abandoned }
            }
            State::Due { job, cost, until_ms } => Self::Due { job: job.into(), cost, until_ms },
            State::Closed { job, closed, delivery, at_ms, until_ms } => {
                let job = crate::Job { spent_doubt: job.spent_pledge, ..job.into() };
                Self::Closed { job, closed, delivery, at_ms, until_ms }
            }
        }
    }
}

impl From<Job> for crate::Job {
    fn from(Job { account, item, owner, funded, reserve, checkpoint, spent_pledge }: Job) -> Self {
        let (spent_doubt, is_read) = (Amount::ZERO, false);
        Self {
            account,
            item,
            owner,
            funded,
            reserve,
            checkpoint,
            spent_pledge,
            spent_doubt,
            is_read,
        }
    }
}

impl From<Refunds> for crate::Refunds {
    fn from(Refunds { version, request, transfer, paid }: Refunds) -> Self {
        let (request, transfer) = (request.map(Into::into), transfer.map(Into::into));
        Self { version, request, transfer, paid, uncounted: Amount::ZERO }
    }
}

impl From<RefundRequest> for crate::RefundRequest {
    fn from(RefundRequest { amount, totals }: RefundRequest) -> Self {
        Self { amount, totals }
    }
}

impl From<Transfer> for crate::Transfer {
    fn from(Transfer { account, amount, at_ms, transaction }: Transfer) -> Self {
        Self { account, amount, at_ms, transaction: transaction.0 }
    }
}
