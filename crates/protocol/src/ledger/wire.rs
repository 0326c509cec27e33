//! The conversation between a client and a ledger replica.
//!
//! The client opens with [`Request::Hello`] and waits for [`Reply::Welcome`]. Every later request
//! carries an id, and is answered once, in any order. If the connection ends, send the unanswered
//! ones to another replica: a repeat does nothing.

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    AccountInfo, Answer, Demand, DemandInfo, Entry, Executed, Freeze, Header, HubInfo, PostedRoot,
    ProviderInfo, Recovered, Rejection, Status, Told, TransactionId,
};
use crate::{
    AccountId, AccountIndex, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey,
    feed::{Cursor, Page},
};

/// The longest frame that a replica reads.
pub const MAX_REQUEST: usize = 64 << 10;
/// The longest frame that a replica writes.
pub const MAX_REPLY: usize = 1 << 20;
/// A replica stops reading a connection that has this many requests unanswered.
pub const MAX_UNANSWERED: usize = 512;
/// The most entries of a block in one answer.
pub const MAX_ENTRIES: usize = 1024;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    Hello {
        version: u16,
        ledger: LedgerId,
    },
    /// `transaction` is an encoded [`super::Transaction`].
    Submit {
        id: u32,
        transaction: Vec<u8>,
    },
    /// Held for a few seconds at most, until the replica has block `at_least`. So a client's
    /// reads never go backwards, and any query can be a long poll.
    Ask {
        id: u32,
        at_least: Height,
        query: Query,
    },
    /// Public, and answered at once, even by a replica that is not serving. In place of a hello,
    /// it is the connection's only request.
    Status {
        id: u32,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Reply {
    /// `height` is no older than any block that was finished when the hello arrived.
    Welcome {
        height: Height,
    },
    /// The replica's last words on this connection.
    Goodbye(Goodbye),
    /// The replica's newest block. Sent when that changes, and twice a second as a sign of life.
    Tip {
        height: Height,
    },
    Submitted {
        id: u32,
        result: Result<Admitted, Rejection>,
    },
    /// As of the end of block `height`.
    Found {
        id: u32,
        height: Height,
        finding: Finding,
    },
    /// The block that the query waits for has not come: ask again.
    NotYet {
        id: u32,
    },
    Status {
        id: u32,
        status: Status,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, thiserror::Error)]
pub enum Goodbye {
    #[error("this replica is not serving: try another")]
    Elsewhere,
    #[error("the ledger speaks version {speaks} of the protocol: use a client that does")]
    Version { speaks: u16 },
    #[error("this is ledger {ledger}: check the address and the network file")]
    WrongLedger { ledger: LedgerId },
    #[error("{0}")]
    Malformed(String),
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Admitted {
    /// Saved by a majority, and certain to be executed in a block after `after`.
    Queued { after: Height },
    /// It is a repeat.
    Executed(Executed),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Query {
    Outcome(TransactionId),
    /// Also waits for that block. Its entries from number `skip` on, [`MAX_ENTRIES`] at most.
    Block {
        height: Height,
        skip: u32,
    },
    /// Also waits for the block that `from` stands in.
    Feed {
        hub: HubId,
        from: Cursor,
    },
    Balance(PublicKey),
    Hub(HubId),
    Hubs,
    Root {
        hub: HubId,
        epoch: Epoch,
    },
    Account(AccountId),
    /// The newest account that this key owns.
    AccountOf(PublicKey),
    Provider(ProviderId),
    ProviderOf(PublicKey),
    Freeze(HubId),
    /// The hub's open demands, most urgent first, [`MAX_ENTRIES`] at most.
    Demands(HubId),
    Demand(Demand),
    Answer {
        demand: Demand,
        page: u32,
    },
    Recovered {
        hub: HubId,
        provider: ProviderId,
    },
    Told {
        hub: HubId,
        seen: Height,
        from: AccountIndex,
    },
}

/// `None` means that the ledger has no such thing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Finding {
    Outcome(Option<Executed>),
    /// `None` if the block is no longer kept.
    Block(Option<(Header, Vec<Entry>)>),
    Feed(Option<Page>),
    Balance(Amount),
    Hub(Option<Box<HubInfo>>),
    Hubs(Vec<HubInfo>),
    Root(Option<PostedRoot>),
    Account(Option<AccountInfo>),
    Provider(Option<ProviderInfo>),
    Freeze(Option<Box<Freeze>>),
    Demands(Vec<DemandInfo>),
    Demand(Option<DemandInfo>),
    Answer(Option<Box<Answer>>),
    Recovered(Recovered),
    Told(Vec<Told>),
}
