//! What the rules give back: a reply for the caller, and effects for the store to save.

use meterline_protocol::{AccountId, Amount, Epoch, HubId, Receipt, Voucher};
use smallvec::SmallVec;

use crate::{Attempt, AttemptKey, CallId, Change, Closed, Item, Progress, RefundStatus};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Reply {
    /// For [`Command::Read`](crate::Command::Read): the highest `seq` of the call that was acted on.
    pub seq: u32,
    /// For the same: the attempts that may have paid the vouchers of its orders.
    pub attempts: Vec<AttemptKey>,
    pub verdict: Verdict,
    /// For the order's account, or else for that of the call.
    pub standing: Standing,
    /// The time that the signer should give a new call.
    pub now_ms: u64,
    /// Those of the order's unanswered calls that have ended.
    pub ended: Vec<CallId>,
    /// What this command added to the balance.
    pub received: Amount,
    /// The worth of the work that this command ended unpaid.
    pub written_off: Amount,
    pub hubs: SignersHubs,
}

/// The command's hub, and each other at which its signer has a pair.
pub type SignersHubs = SmallVec<[HubId; 4]>;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// The answer to an inquiry, and to a command about no one call.
    Done,
    /// Ask the hub for the pair's newest receipt.
    AskNewest,
    /// The store has missed this receipt. Find it [rooted](crate::Finding::Rooted).
    AskRooted(Box<(Voucher, Receipt)>),
    /// Find out whether the order's key [signs for its account](crate::Take::is_signer_known).
    AskSigner,
    /// Find the pair's [secured total](crate::Finding::Secured).
    AskSecured,
    /// Find the pair's [highest total](crate::Finding::HighestTotal).
    AskDeposit,
    /// A refund depends on [accounts that are unknown](crate::Finding::UnknownAccounts). The order stays unused.
    AskAccounts,
    /// The sale is [unanchored](crate::Finding::Unanchored). Anchor the store at the reply's `hubs`.
    AskAnchor,
    /// The attempt is open: send the voucher under its id, with no price.
    Send(AttemptKey),
    /// The order lacks money that these attempts may have brought. Ask the hub about them.
    Fetch(Vec<(AttemptKey, Attempt)>),
    /// The money does not fit under the cap until the next root. The order is unused.
    AtCap {
        room: Amount,
    },
    /// Too many attempts are open. The order is unused.
    TooManyAttempts,
    Expired,
    /// The call has had this `seq`, or this request was cancelled.
    Replay,
    /// The order would be funded if the pair's total were `need`. Of that, `ahead` is for the calls
    /// before it in the queue.
    Short {
        need: Amount,
        ahead: Amount,
    },
    /// The signer's running streams may need what is left of the deposit.
    Queued,
    NotStarted,
    /// This request has started the call, and does its work.
    Started(Progress),
    /// This request has charged the call, so a service may do its work.
    Settled {
        charge: Amount,
    },
    Running(Progress),
    /// Another request is sending the call's stored answer. This one must ask again.
    Sending,
    Due {
        funded: Amount,
        cost: Amount,
    },
    /// `must_confirm` says that this request is now the one to send the answer.
    Closed {
        closed: Closed,
        must_confirm: bool,
    },
}

/// What a payer needs in order to choose its next total.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    pub newest: Option<Voucher>,
    /// The total at which the signer would have nothing left, held or free, but pledged credit.
    pub spent_total: i128,
    /// What it has paid, and no call has spent or holds.
    pub credit: Amount,
    /// Only for an order that asks for one.
    pub refund: Option<RefundStatus>,
}

/// What one commit must hold. If it is empty, nothing need be written. A plain call allocates none of it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Effects {
    /// At most one for each row.
    pub changes: SmallVec<[Change; 4]>,
    /// Evidence, for the watcher.
    pub receipts: SmallVec<[(Voucher, Receipt); 1]>,
    /// Additions to the hub's count.
    pub revenue: SmallVec<[Revenue; 1]>,
    pub sales: SmallVec<[Sale; 1]>,
}

impl Effects {
    pub fn is_empty(&self) -> bool {
        let Self { changes, receipts, revenue, sales } = self;
        changes.is_empty() && receipts.is_empty() && revenue.is_empty() && sales.is_empty()
    }
}

/// Money that has joined a balance, and that the root of `epoch` must hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Revenue {
    pub account: AccountId,
    pub epoch: Epoch,
    pub amount: Amount,
    /// The total above which it was paid.
    pub start: Amount,
}

/// An addition to the sales of the day of `unix_ms`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sale {
    pub unix_ms: u64,
    pub item: Item,
    pub account: AccountId,
    /// It is negative if a charge is taken back.
    pub charged: i64,
    /// It is -1 if all of a charge is taken back.
    pub calls: i32,
    pub written_off: Amount,
}
