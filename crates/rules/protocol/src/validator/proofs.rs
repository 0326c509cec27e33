//! The conversation between a client and a validator's proof listener.
//!
//! There is no greeting. The client sends [`Request`]s, and gets one [`Reply`] for each, in order.
//! Nothing in a reply is trusted: the client checks the proofs against a root from the ledger.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::Status;
use crate::{
    AccountIndex, AccountLeaf, Epoch, HubId, LedgerId, PairLeaf, Proof, ProviderId, ProviderLeaf,
    Root,
};

/// The longest frame that the proof listener reads.
pub const MAX_REQUEST: usize = 4 << 10;
/// The longest frame that it writes.
pub const MAX_REPLY: usize = 128 << 10;
/// The most leaves that one query may ask for, which is as many as one transaction can use.
pub const MAX_KEYS: usize = 64;
/// How long a validator holds a request while it waits for the root of epoch `at_least`.
pub const MAX_WAIT: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    pub version: u16,
    pub ledger: LedgerId,
    pub hub: HubId,
    /// The proofs must be under the root of this epoch or a later one.
    pub at_least: Epoch,
    pub query: Query,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    Status,
    Accounts(Vec<AccountIndex>),
    Providers(Vec<ProviderId>),
    /// The connection must have proved the provider's hot key, since a pair's proof shows the
    /// totals of its other customers.
    Pairs {
        provider: ProviderId,
        accounts: Vec<AccountIndex>,
    },
}

pub type Reply = Result<Finding, Denied>;

/// `root` is the newest root on the ledger that the validator holds. There is one proof for each
/// key asked for, in order, which shows the leaf or its absence.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    Status(Status),
    Accounts { root: Root, proofs: Vec<Proof<AccountLeaf>> },
    Providers { root: Root, proofs: Vec<Proof<ProviderLeaf>> },
    Pairs { root: Root, provider: Proof<ProviderLeaf>, proofs: Vec<Proof<PairLeaf>> },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Denied {
    #[error("the validator speaks version {speaks} of the protocol: use a client that does")]
    Version { speaks: u16 },
    #[error("this validator follows ledger {ledger}: check its address")]
    WrongLedger { ledger: LedgerId },
    #[error("this validator does not serve that hub: ask another of the hub's validators")]
    UnknownHub,
    #[error("this validator holds only the root of epoch {held}: ask another, or ask again")]
    Behind { held: Epoch },
    #[error("pairs are shown only to their provider: connect with the provider's hot key")]
    WrongKey,
    #[error("a query may ask for at most {MAX_KEYS} leaves: split it")]
    TooManyKeys,
}
