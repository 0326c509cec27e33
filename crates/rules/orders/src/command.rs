//! What can be asked of the rules.

use meterline_protocol::{AccountId, Amount, Epoch, HubId, Receipt, Voucher, ledger::Repaid};
use smallvec::{SmallVec, smallvec};

use crate::{AttemptKey, CallId, FigureKey, InstanceId, Item, Order, RefundStep, Token};

/// What the store knows besides the signer's rows.
#[derive(Clone, Copy)]
pub struct Context<'a> {
    pub now_ms: u64,
    /// The instance that runs the command.
    pub instance: InstanceId,
    /// It changes whenever the store could have become an older copy of itself, as at a start.
    pub run: u64,
    /// It must say no only of an instance whose process or lease has ended.
    pub is_alive: &'a dyn Fn(InstanceId) -> bool,
    /// All that the store has taken at the [command's hub](Command::hub). If that can have risen
    /// before the commit, the store must check there that the revenue still fits under the limit.
    pub taken: Amount,
    /// About how many attempts are open at that hub.
    pub hub_attempts: usize,
}

/// What the provider's cap allows at one hub (S5).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Allowance {
    /// [`Context::taken`] may rise to this.
    pub limit: Amount,
    /// The epoch of the hub's newest root. A receipt that is dated earlier counts in this epoch.
    pub rooted: Epoch,
}

#[derive(Clone, Debug)]
pub enum Command {
    Take(Box<Take>),
    /// Notes what a hub has said, and takes what now fits under the cap.
    Learn {
        account: AccountId,
        findings: Vec<Finding>,
        allowance: Allowance,
        figure_key: FigureKey,
    },
    /// Changes nothing, and gives the call's state.
    Read {
        call: CallId,
    },
    /// Output worth `charge` has left. That is what a running call is charged if its instance dies,
    /// and what one that was interrupted is charged after all.
    Checkpoint {
        call: CallId,
        charge: Amount,
    },
    /// A settlement's service is still at work, and has `work_ms` more for it.
    Extend {
        call: CallId,
        work_ms: u64,
    },
    /// The store saves the answer in this commit, if there is one.
    Finish {
        call: CallId,
        work: Work,
        has_answer: bool,
    },
    /// The call's answer has left, so its charge stands whatever its payer says.
    Confirm {
        call: CallId,
    },
    /// The payer's connection ended when only `released` of the answer's worth had left. Unless a
    /// retry can fetch the answer, the rest is refunded. So is that of a [read](Work::is_read) that none does.
    BreakOff {
        call: CallId,
        released: Amount,
    },
    /// The call's answer never left. Unless it was confirmed, its charge falls to its checkpoint.
    TakeBack {
        call: CallId,
    },
    /// A retry has found that the store no longer has the call's answer.
    LoseAnswer {
        call: CallId,
    },
    /// Undoes what one request did or has yet to do. A call that it runs is closed at its
    /// checkpoint, a settlement becomes credit, and an answer that it was to send is in doubt.
    Cancel {
        call: CallId,
        token: Token,
    },
    /// As [`Self::Cancel`], for a request that has done none of its call's work. A call that it has
    /// started is unfunded again, so that a retry can run it.
    Unstart {
        call: CallId,
        token: Token,
    },
    /// Closes or drops those of these calls whose time or instance has ended.
    Sweep {
        calls: Vec<CallId>,
    },
    Refund(RefundStep),
}

/// One step of taking an order. It is run again, with what has been found since, for as long as its
/// [verdict](crate::Verdict) asks for something.
#[derive(Clone, Debug)]
pub struct Take {
    pub order: Order,
    pub purpose: Purpose,
    pub token: Token,
    pub payment: Payment,
    pub findings: Vec<Finding>,
    pub allowance: Allowance,
    pub figure_key: FigureKey,
    /// Whether the ledger has said that the order's key signs for its account. A call starts only on
    /// that or on a receipt of the pair, since credit belongs to a key, which can name any account.
    pub is_signer_known: bool,
}

/// How far the order's voucher has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Payment {
    /// It is to be sent under an attempt id that is made of these random bytes, if it is above the pair's total.
    Unsent([u8; 8]),
    /// The hub has said that the pair's total has reached it.
    Reached,
    /// It will not be paid, and the payer will be told so.
    Refused,
    /// As [`Self::Refused`], but the hub's last root may yet show that an open attempt has paid it.
    Frozen,
    /// It may yet be paid. If the order is short it stays unused, and can be sent again.
    Delayed,
}

impl Payment {
    /// Whether the payer can add no money.
    pub(crate) fn is_refused(self) -> bool {
        matches!(self, Self::Refused | Self::Frozen)
    }
}

/// What the server makes of an order. An inquiry ignores it.
#[derive(Clone, Debug)]
pub enum Purpose {
    /// Starts the call with `funds`, which must be within the order's limit. If the call has started
    /// already, this is [`Self::Resume`]. `is_whole` says that it cannot cost more than `funds`.
    Start { item: Item, funds: Amount, is_whole: bool },
    /// Raises a running call's funds to the order's limit, pays a due one, or repeats an outcome.
    Resume,
    /// As [`Self::Resume`] for another call, with a limit that is higher by this order's.
    TopUp(CallId),
    /// The payer will not pay what the call last asked for.
    Decline,
    /// Starts and charges the call in one commit. It can be cancelled for `keep_ms`.
    Settle { item: Item, price: Amount, keep_ms: u64 },
    /// The same, for a service that confirms its work with a [`Command::Checkpoint`]. Without that, its
    /// payer's word takes the charge back once `work_ms` have passed.
    Escrow { item: Item, price: Amount, work_ms: u64 },
}

/// What a hub, or the ledger, has said about a pair.
#[derive(Clone, Debug)]
pub enum Finding {
    /// Any verified receipt of the pair, from any source, any number of times.
    Receipt(Box<(Voucher, Receipt)>),
    /// The pair had no receipt when the hub was asked.
    NoReceipt,
    /// One of the findings before it is the hub's answer to [`AskNewest`](crate::Verdict::AskNewest).
    Asked,
    /// A receipt that the store may have [missed](crate::Verdict::AskRooted).
    Rooted(Box<Rooted>),
    /// No copy of this attempt was accepted, or ever will be.
    Refused(AttemptKey),
    /// The pair's total has passed this attempt, and the hub cannot say whether it was accepted.
    Forgotten(AttemptKey),
    /// The hub is frozen, and this is the pair's total in its last root.
    Frozen(Amount),
    /// An earlier release has taken bare vouchers beside orders. It is found once, before any order.
    BareTakings(Box<crate::BareTakings>),
    /// The hub is frozen, the order's key is proven, and the ledger has this much of the pair, in the
    /// last root or presented. It credits nothing.
    Secured(Amount),
    /// The deposit can take the pair's total no higher than this. It is not saved.
    HighestTotal(Amount),
    /// The signer may have paid from other accounts, whose totals could not be learnt. It is not saved.
    UnknownAccounts,
    /// No voucher has paid for this order, and no hub has shown that no other copy of the store has
    /// spent its credit. It is not saved.
    Unanchored,
}

/// A verified receipt whose total a root holds, or that the store has booked.
#[derive(Clone, Debug)]
pub struct Rooted {
    pub proof: (Voucher, Receipt),
    /// All that the ledger counts as refunded to its account, by any of the provider's stores.
    pub refunded: Amount,
    /// The ledger's counts for all of the signer's accounts, and the origin of those that are this store's.
    pub counts: Vec<Repaid>,
    pub origin: u64,
    /// Whether the store's own books have it. It has then lost the signer's row, which a repair brings back.
    pub is_booked: bool,
    /// When this instance started. An earlier store took its last order before then.
    pub since_ms: u64,
}

/// The end of a call's work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Work {
    /// What to charge. If it is above the call's funds, the call becomes due, and needs an answer.
    pub cost: Amount,
    /// What the work was worth beyond that.
    pub written_off: Amount,
    /// This much is [pledged](crate::Balance::pledged) for that part, but no more than the unspent funds.
    pub pledge: Amount,
    /// How long a due call waits for its money.
    pub time_to_pay_ms: u64,
    /// Whether its answer is all that it gave, as for a `GET` or a model's call, and unlike a `POST` or a tool.
    pub is_read: bool,
}

impl Command {
    /// The hub at which it can take money or open an attempt, and the limit there.
    pub fn hub(&self) -> Option<(HubId, Allowance)> {
        match self {
            Self::Take(take) => Some((take.order.voucher.account.hub, take.allowance)),
            Self::Learn { account, allowance, .. } => Some((account.hub, *allowance)),
            _ => None,
        }
    }

    pub(crate) fn figure_key(&self) -> FigureKey {
        match self {
            Self::Take(take) => take.figure_key,
            Self::Learn { figure_key, .. } => *figure_key,
            _ => FigureKey::default(),
        }
    }

    /// The only calls whose rows it reads or writes.
    pub fn calls(&self) -> SmallVec<[CallId; 2]> {
        match self {
            Self::Take(take) => {
                let mut calls: SmallVec<_> = smallvec![take.order.call, take.target()];
                calls.dedup();
                calls.extend_from_slice(&take.order.unanswered);
                calls
            }
            Self::Learn { .. } | Self::Refund(_) => SmallVec::new(),
            Self::Read { call }
            | Self::Checkpoint { call, .. }
            | Self::Extend { call, .. }
            | Self::Finish { call, .. }
            | Self::Confirm { call }
            | Self::BreakOff { call, .. }
            | Self::TakeBack { call }
            | Self::LoseAnswer { call }
            | Self::Unstart { call, .. }
            | Self::Cancel { call, .. } => smallvec![*call],
            Self::Sweep { calls } => calls[..].into(),
        }
    }
}

impl Take {
    /// The call that the order pays for.
    pub fn target(&self) -> CallId {
        match self.purpose {
            Purpose::TopUp(call) => call,
            _ => self.order.call,
        }
    }
}
