//! What a validator says to hubs, to other validators and to clients.
//!
//! `docs/protocol-validator.md` is the specification. A validator has two listeners.
//!
//! The *peer listener* takes only a hub's hot key and the keys of that hub's validators. A
//! connection opens with [`Request::Hello`], and then carries one exchange at a time:
//!
//! ```text
//! certify a root (a hub)            fetch a refill (a validator)      give a refill (a hub)
//! -> Offer(root)                    -> Refill { have }                -> OfferRefill
//! <- SendChanges                    <- Leaves(..), any number         <- SendRefill { have }
//! -> Accounts(..), any number       <- RefillEnd(root)                -> Leaves(..), any number
//! -> Pairs(..), any number                                            -> RefillEnd(root)
//! -> OfferEnd                                                         <- Refilled
//! <- Signed(signature)
//! ```
//!
//! A hub may also send the changes before it has computed their root, so that the validator checks
//! them meanwhile. That exchange opens with [`Request::EarlyOffer`], and its last frame is
//! [`Request::EarlyOfferEnd`].
//!
//! The validator may send [`Reply::Working`] or [`Reply::Refused`] at any point of an exchange, so
//! a hub must read while it writes. A refusal ends the connection.
//!
//! The *proof listener* takes anyone, and speaks [`proofs`].

pub mod anchors;
mod packed;
pub mod proofs;

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use self::anchors::GroupAnchor;
pub use self::packed::{Malformed, PairChange, PairChanges, PairTotals};
use crate::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, HubId, LedgerId, ProviderId, Root,
    Signature,
};

/// The longest frame on the peer listener, in either direction.
pub const MAX_FRAME: usize = 1 << 20;
/// The most account leaves in one frame.
pub const MAX_ACCOUNTS: usize = 16_384;
/// While the other side waits for it, a validator sends a frame at least this often.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A validator closes a connection on which it has waited this long for a frame, so that another
/// replica can take over an offer whose sender has died.
pub const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    /// The first frame. It has no answer unless it is refused, so the next may follow at once.
    Hello {
        version: u16,
        ledger: LedgerId,
        hub: HubId,
    },
    /// Asks for [`Reply::Status`].
    Status,

    /// Asks for a signature on this root. A validator that has signed it before answers
    /// [`Reply::Signed`] at once. It takes one offer of a hub at a time, and the others wait.
    Offer(Root),
    /// Account leaves of the offered root, strictly ascending across all frames. Every leaf that
    /// differs from the previous root's must be sent, and unchanged ones may be.
    Accounts(Vec<(AccountIndex, AccountLeaf)>),
    /// Pairs of the offered root, under the same rule, strictly ascending by account and then by
    /// provider across all frames.
    Pairs(PairChanges),
    /// All the changes have been sent.
    OfferEnd,

    /// Asks for the newest root that the validator holds. The asker holds the ledger's root of
    /// epoch `have`, or nothing if that is 0.
    Refill {
        have: Epoch,
    },

    /// The hub is willing to refill this validator. It sends this after [`Refusal::Refilling`],
    /// and every few seconds once it is frozen. The answer is [`Reply::SendRefill`], or
    /// [`Reply::Status`] if the validator needs nothing from the hub now.
    OfferRefill,
    Leaves(Leaves),
    /// The leaves sent are those of this root, which is on the ledger.
    RefillEnd(Root),

    /// As [`Request::Offer`], for a root that the hub is still computing. A validator that has signed
    /// a root for that epoch answers [`Reply::Status`], since it needs no leaves.
    EarlyOffer(RootHeader),
    /// All the changes of an early offer have been sent, and this is the root to sign.
    EarlyOfferEnd(Root),

    /// The first frame of a connection that carries only the two requests below. The ledger may open
    /// one too, and names hub 0.
    AnchorHello {
        version: u16,
        ledger: LedgerId,
        hub: HubId,
    },
    /// Asks for the caller's own anchor.
    Anchor,
    /// Replaces that anchor, if it is still `old`.
    SwapAnchor {
        old: Option<GroupAnchor>,
        new: GroupAnchor,
    },
}

/// The parts of a [`Root`] that are known at its seal, before its trees have been hashed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RootHeader {
    pub ledger: LedgerId,
    pub hub: HubId,
    pub epoch: Epoch,
    pub previous: Hash,
    pub seen: Height,
}

impl From<&Root> for RootHeader {
    fn from(root: &Root) -> Self {
        let Root { ledger, hub, epoch, previous, seen, accounts: _, providers: _ } = *root;
        Self { ledger, hub, epoch, previous, seen }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    Status(Status),
    /// The validator's last frame on this connection. No refusal is final: ask again.
    Refused(Refusal),
    /// A heartbeat.
    Working(Stage),

    SendChanges,
    /// The validator's signature for the root's certificate.
    Signed(Signature),

    Leaves(Leaves),
    /// The leaves sent are those of this root, which is on the ledger.
    RefillEnd(Root),

    SendRefill {
        have: Epoch,
    },
    Refilled,

    /// What the validator has saved for the caller.
    Anchor(Option<GroupAnchor>),
}

/// How far a validator has come with an offer or a refill.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// It is waiting to read a block of the ledger, or for another offer or a refill to end.
    Waiting,
    Receiving,
    /// It has all the leaves, and is checking or storing them.
    Checking,
}

/// One frame of a refill.
///
/// A refill must include every leaf of its final root that differs from the root that the receiver
/// holds. It may include unchanged leaves, and older values of any leaf, in any order: leaves only
/// rise, so the receiver keeps the highest. A source can therefore send a whole root and then the
/// changes of the roots that landed meanwhile. Provider leaves follow from the pairs.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Leaves {
    /// At most [`MAX_ACCOUNTS`].
    Accounts(Vec<(AccountIndex, AccountLeaf)>),
    Pairs(PairTotals),
}

/// A validator's state for one hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    pub hub: HubId,
    /// The last block that it has read of this hub's feed.
    pub read: Height,
    /// The hub's newest root in those blocks. 0 means none.
    pub newest: Epoch,
    /// The newest root on the ledger whose leaves it holds. It is refilling if that is older.
    pub held: Epoch,
    /// The id of the root after `newest`, if it has signed one.
    pub signed: Option<Hash>,
    /// It may have signed a root whose leaves it has since lost, and that root could still land.
    pub faulty: bool,
    pub frozen: bool,
}

/// Why a validator ends a connection to its peer listener.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the validator speaks version {speaks} of the protocol: use a build that does")]
    Version { speaks: u16 },
    #[error("this validator follows ledger {ledger}: check its address")]
    WrongLedger { ledger: LedgerId },
    #[error("this validator does not serve that hub, or not yet: check the hub's validators")]
    UnknownHub,
    #[error("this key may not ask that: use the hub's hot key, or a validator's key for a refill")]
    WrongKey,
    #[error("{0}: see docs/protocol-validator.md")]
    Malformed(String),
    #[error("the validator cannot write to its store ({0}): its operator must repair that")]
    Store(String),
    #[error("the validator has read the ledger only up to block {read}: ask again")]
    LedgerBehind { read: Height },
    #[error("the validator holds only the root of epoch {held}: offer it a refill, and ask again")]
    Refilling { held: Epoch },
    #[error("the hub is frozen, and takes no more roots")]
    Frozen,
    #[error("the ledger already has the hub's root of epoch {newest}: offer the next")]
    Stale { newest: Epoch },
    #[error("the validator has signed root {signed} for this epoch: offer that, or freeze the hub")]
    SignedAnother { signed: Hash },
    #[error("the leaves are not those of a root on the ledger: refill from another replica")]
    WrongLeaves,
    #[error("the root is false: {0}. Offer it from another replica, or freeze the hub")]
    FalseRoot(#[from] FalseRoot),
}

/// The check that an offered root fails.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum FalseRoot {
    #[error("it names another hub or ledger")]
    WrongHub,
    #[error("it does not continue the hub's newest root on the ledger")]
    WrongPrevious,
    #[error("its `seen` is below the previous root's, which is {previous}")]
    SeenFell { previous: Height },
    #[error("its leaves are out of order, repeated or badly encoded")]
    Malformed,
    #[error("account {account} does not exist at `seen`")]
    UnknownAccount { account: AccountIndex },
    #[error("provider {provider} does not exist at `seen`")]
    UnknownProvider { provider: ProviderId },
    #[error("the total from account {account} to provider {provider} fell")]
    PairFell { account: AccountIndex, provider: ProviderId },
    #[error("account {account} did not sign the voucher to provider {provider}")]
    BadVoucher { account: AccountIndex, provider: ProviderId },
    #[error("it has more than the hub's limit of {limit} pairs")]
    TooManyPairs { limit: u64 },
    #[error("account {account} had deposited {expected} at `seen`")]
    WrongDeposited { account: AccountIndex, expected: Amount },
    #[error("the pairs of account {account} add up to {expected}")]
    WrongSpent { account: AccountIndex, expected: Amount },
    #[error("account {account} has spent and released more than it deposited")]
    Overdrawn { account: AccountIndex },
    #[error("account {account} must have released from {least} to {most}")]
    WrongReleased { account: AccountIndex, least: Amount, most: Amount },
    #[error("its sum is not the {expected} that was deposited up to `seen`")]
    WrongSum { expected: Amount },
    #[error("its leaves hash to other trees")]
    WrongTrees,
    #[error("it does not have the header with which its early offer began")]
    WrongHeader,
}
