//! The conversation between a client and a ledger replica.
//!
//! The client opens with [`Request::Hello`] and waits for [`Reply::Welcome`]. Every later request
//! carries an id, and is answered once, in any order. If the connection ends, send the unanswered
//! ones to another replica: a repeat does nothing.

use alloc::{boxed::Box, string::String, vec::Vec};
use core::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    AccountInfo, AccountRecord, Entry, Executed, Float, Freeze, Header, HubInfo, PostedRoot,
    ProviderInfo, Rejection, Repaid, Status, TransactionId, ValidatorInfo,
};
use crate::{
    AccountId, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey,
    feed::{Cursor, Page},
};

/// The longest frame that a replica reads.
pub const MAX_REQUEST: usize = 64 << 10;
/// The longest frame that a replica writes.
pub const MAX_REPLY: usize = 1 << 20;
/// A replica stops reading a connection that has this many requests unanswered.
pub const MAX_UNANSWERED: usize = 512;
/// The most entries of a block, or accounts of an owner, in one answer.
pub const MAX_ENTRIES: usize = 1024;
/// The most hubs in one answer. A hub with its relays can take 40 KiB.
pub const MAX_LISTED_HUBS: usize = 16;
/// The longest that a replica is silent after a [`Request::QuietHello`]. A block usually comes first.
pub const QUIET_HEARTBEAT: Duration = Duration::from_millis(2500);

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
    /// As `Hello`, but [`Reply::Tip`] comes twice a second only while a request is unanswered. A
    /// replica that does not know this says [`Goodbye::Malformed`].
    QuietHello {
        version: u16,
        ledger: LedgerId,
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
    /// The transaction still waits to be verified, and the queue is moving. Its answer will follow.
    Waiting {
        id: u32,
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
    #[error("this address serves only admitted hubs and their validators: wait to be admitted")]
    NotAdmitted,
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
    /// The hubs from this id on, frozen ones included, [`MAX_LISTED_HUBS`] at most.
    Hubs {
        from: HubId,
    },
    /// One of the hub's [`super::KEPT_ROOTS`] newest roots.
    Root {
        hub: HubId,
        epoch: Epoch,
    },
    Account(AccountId),
    /// The accounts that this key owns, by hub and then by signer, [`MAX_ENTRIES`] at most. With
    /// `after`, the list starts behind that account.
    AccountsOf {
        owner: PublicKey,
        after: Option<AccountId>,
    },
    Provider(ProviderId),
    /// The provider whose hot key this is.
    ProviderOf(PublicKey),
    Validator(PublicKey),
    Freeze(HubId),
    /// What the provider was paid for the receipts that it presented at a frozen hub.
    Recovered {
        hub: HubId,
        provider: ProviderId,
    },
    /// The highest total that was presented for a pair, if that was above its leaf.
    Presented {
        account: AccountId,
        provider: ProviderId,
    },
    /// The provider's reserved totals at the hub of `from`, for that account and later ones,
    /// [`MAX_ENTRIES`] at most.
    Reserved {
        provider: ProviderId,
        from: AccountId,
    },
    /// The live hubs whose owners have paused new accounts. A ledger that has no such action ends the
    /// connection with [`Goodbye::Malformed`].
    Paused,
    /// As `Account`, with the record of its moves.
    Record(AccountId),
    /// As `AccountsOf`, with the records of their moves.
    RecordsOf {
        owner: PublicKey,
        after: Option<AccountId>,
    },
    /// What each of the provider's stores has refunded to a signer.
    Repaid {
        provider: ProviderId,
        signer: PublicKey,
    },
    /// How many of the account's requests in its hub's feed are for [`super::ALL_FOR_A_MOVE`].
    MoveRequests(AccountId),
    /// The first provider whose hot key this was.
    FirstProviderOf(PublicKey),
    /// The address of the Solana program that holds this ledger.
    Program,
    /// What the sender of a refund to this account would now pay for new accounts on Solana.
    RepayRent {
        provider: ProviderId,
        account: AccountId,
    },
    Float(ProviderId),
    /// All that has gone back to an account from a provider, over all its stores, with the fees.
    Refunded {
        provider: ProviderId,
        account: AccountId,
    },
    /// A block after which this key has sent nothing. It is the newest that holds a transaction of
    /// the key, or else the last that is no longer kept.
    LastSent(PublicKey),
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
    Accounts(Vec<AccountInfo>),
    Provider(Option<ProviderInfo>),
    Validator(Option<ValidatorInfo>),
    Freeze(Option<Box<Freeze>>),
    Recovered(Amount),
    Presented(Option<Amount>),
    Reserved(Vec<(AccountId, Amount)>),
    Paused(Vec<HubId>),
    Record(Option<Box<AccountRecord>>),
    Records(Vec<AccountRecord>),
    Repaid(Vec<Repaid>),
    MoveRequests(u64),
    FirstProvider(Option<ProviderId>),
    Program(Option<[u8; 32]>),
    Rent(Amount),
    Float(Option<Float>),
    Refunded(Amount),
    LastSent(Height),
    /// A mirror's answer to `FirstProviderOf`, if it has not had the ledger's whole history.
    NoHistory,
}
