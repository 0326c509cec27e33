//! What becomes of a transaction. Either it is rejected, reaches no block and costs nothing, or it
//! pays its fee and is executed in exactly one block. There it has an effect, or it fails and
//! changes nothing else.

use alloc::{format, string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{
    Cause, KEPT_ROOTS, MAX_ADDRESS, MAX_ADDRESSES, MAX_HUBS, MAX_LIFETIME, MAX_ROWS,
    MAX_TRANSACTION, MAX_VALIDATORS,
};
use crate::{
    AccountId, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey, relay::MAX_RELAYS,
};

pub type Outcome = Result<Effect, Failure>;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Executed {
    pub height: Height,
    pub outcome: Outcome,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "effect", rename_all = "snake_case")]
pub enum Effect {
    Transferred {
        to: PublicKey,
        amount: Amount,
    },
    ValidatorRegistered,
    HubAdmitted {
        hub: HubId,
    },
    HubAddressesSet {
        hub: HubId,
    },
    ReplacementAnnounced {
        hub: HubId,
        due: Height,
    },
    HubClosed {
        hub: HubId,
        successor: Option<HubId>,
    },
    ProviderRegistered {
        provider: ProviderId,
    },
    ProviderKeyReplaced {
        provider: ProviderId,
    },
    AccountOpened {
        account: AccountId,
        deposit: Amount,
    },
    Deposited {
        account: AccountId,
        amount: Amount,
    },
    PairsBought {
        account: AccountId,
        pairs: u32,
    },
    /// `request` is its number among the account's requests, from 1.
    WithdrawalRequested {
        account: AccountId,
        amount: Amount,
        request: u64,
    },
    RootPosted {
        hub: HubId,
        epoch: Epoch,
    },
    /// `bad_rows` gives each bad row's place in the claim. A row with nothing due is not bad.
    Claimed {
        provider: ProviderId,
        paid: Amount,
        bad_rows: Vec<(u8, BadRow)>,
    },
    Withdrawn {
        account: AccountId,
        paid: Amount,
    },
    Frozen {
        hub: HubId,
        cause: Cause,
    },
    /// `short` is what was due and could not be paid, which happens only if the hub lied.
    Presented {
        provider: ProviderId,
        paid: Amount,
        short: Amount,
        bad_rows: Vec<(u8, BadRow)>,
    },
    Refunded {
        account: AccountId,
        paid: Amount,
    },
    HubRelaysSet {
        hub: HubId,
    },
    StoreNamed {
        provider: ProviderId,
    },
    CashedOut {
        amount: Amount,
    },
    AccountsPaused {
        hub: HubId,
        paused: bool,
    },
    /// `max_pairs` is the limit that is now in force.
    MaxPairsRaised {
        hub: HubId,
        max_pairs: u32,
    },
    /// `released` went to the payee.
    FloatSet {
        provider: ProviderId,
        target: Amount,
        released: Amount,
    },
    FloatFunded {
        provider: ProviderId,
        amount: Amount,
    },
    CeilingSet {
        provider: ProviderId,
        ceiling: Amount,
    },
    /// The float paid `amount` to the account's owner `to`, and one fee to the sender.
    Repaid {
        provider: ProviderId,
        account: AccountId,
        to: PublicKey,
        amount: Amount,
    },
    LockSet {
        provider: ProviderId,
        is_locked: bool,
    },
}

/// Why one row paid less than it asked for. The other rows stand (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BadRow {
    #[error("that is not one of the hub's {KEPT_ROOTS} newest roots: use its newest")]
    UnknownRoot,
    #[error("the proof does not show this party's leaf in that root: fetch it again")]
    BadProof,
    #[error("the hub's pool ran out, so its roots were false: the rest stays due")]
    PoolEmpty,
    #[error("the receipt is not this hub's, for this provider on this ledger")]
    BadReceipt,
    #[error("the voucher is not the account signer's, for the receipt's total")]
    BadVoucher,
}

/// Why a transaction in a block changed nothing, apart from paying its fee.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "failure", rename_all = "snake_case")]
pub enum Failure {
    #[error(
        "this needs {needed}, and the sender's balance is {balance}: transfer more to it first"
    )]
    InsufficientFunds { balance: Amount, needed: Amount },
    #[error("the amount is zero: name a positive one")]
    ZeroAmount,
    #[error("a key is weak, so anyone could sign for it: generate another")]
    WeakKey,
    #[error("the ledger knows no such hub: list the hubs to find its id")]
    UnknownHub,
    #[error("the ledger knows no such provider: register it first")]
    UnknownProvider,
    #[error("the ledger knows no such account: open it first")]
    UnknownAccount,
    #[error("validator {key} has no addresses on the ledger: have its operator register it first")]
    UnknownValidator { key: PublicKey },
    #[error("this key is already the hot key of hub {hub}: generate another")]
    AlreadyHub { hub: HubId },
    #[error("this key is already provider {provider}: use that, or another key")]
    AlreadyProvider { provider: ProviderId },
    #[error("this owner already has account {account} for that signer: top it up, or use another")]
    AlreadyOpen { account: AccountId },
    #[error("the ledger has {MAX_HUBS} live hubs already: retire one first")]
    TooManyHubs,
    #[error("list 1 to {MAX_ADDRESSES} addresses, each of 1 to {MAX_ADDRESS} bytes")]
    BadAddresses,
    #[error("list 1 to {MAX_VALIDATORS} validators, with a quorum that is a majority of them")]
    BadQuorum,
    #[error(
        "a hub's hot key, owner key, validators' keys and relays' keys must all differ: generate another"
    )]
    RepeatedKey,
    #[error("the hub is full, or its owner has paused new accounts: use another hub")]
    HubFull,
    #[error("the hub's deposits or the account's allowance would overflow: use another")]
    Overflow,
    #[error("only the ledger's admin key may admit a hub: send this from that key")]
    NotAdmin,
    #[error("only the owner key of the account or hub may do this: send it from that key")]
    NotOwner,
    #[error("only the provider's payee key may do this: send it from that key")]
    NotPayee,
    #[error("the new key has not signed its agreement: sign for this ledger and provider")]
    NoConsent,
    #[error("the hub is closed to accounts and deposits: move to {}", successor_name(*successor))]
    Closed { successor: Option<HubId> },
    #[error("the successor must be another hub that is open: list the hubs to find one")]
    BadSuccessor,
    #[error("the hub is frozen: present receipts and take refunds, and use another hub")]
    Frozen,
    #[error("the root is for another ledger: send it there")]
    ForeignRoot,
    #[error("the root is not signed by the hub's hot key: sign it with the key that was admitted")]
    NotHub,
    #[error("the signature of {key} does not cover this: ask for its signature again")]
    BadAttestation { key: PublicKey },
    #[error("{key} signed twice: list each validator once")]
    RepeatedSigner { key: PublicKey },
    #[error("{signed} of the hub's validators signed, and {quorum} must: collect more signatures")]
    NoQuorum { signed: u8, quorum: u8 },
    #[error("the hub's next root must be for epoch {expected}")]
    WrongEpoch { expected: Epoch },
    #[error("the root must name the hub's newest root as the one before it")]
    WrongPrevious,
    #[error("the root must have seen a finished block, no older than block {least}")]
    WrongSeen { least: Height },
    #[error("the key to be replaced is not one of the hub's validators: look them up")]
    NotValidator,
    #[error("the hub has announced {earlier} replacements: have the validators sign that count")]
    StaleReplacement { earlier: u32 },
    #[error("another replacement is pending: wait for a root to complete it, from block {due}")]
    ReplacementPending { due: Height },
    #[error("the validators' approval has expired: have them sign a new one")]
    ApprovalExpired,
    #[error("{row}")]
    Row { row: BadRow },
    #[error("the hub is not silent: it may be frozen from block {from}, if it posts no newer root")]
    NotSilent { from: Height },
    #[error("the receipt and the proof are genuine, but show no fraud: claim against the root")]
    NoFraud,
    #[error("the hub is not frozen: claim and withdraw against its roots")]
    NotFrozen,
    #[error("receipts could be presented only up to block {closes}")]
    WindowClosed { closes: Height },
    #[error("receipts may be presented up to block {closes}: send this after it")]
    WindowOpen { closes: Height },
    #[error("list at most {MAX_RELAYS} relays, each with an address of 1 to {MAX_ADDRESS} bytes")]
    BadRelays,
    #[error("another store counts this provider's payments: share its count, or remove its name")]
    OtherStore,
    #[error(
        "another move from this account came first, so this one deposits nothing: see `statement`"
    )]
    AlreadyMoved,
    #[error("provider {provider} has reserved a receipt of this account: settle that first")]
    Reserved { provider: ProviderId },
    #[error("this key was provider {provider}'s, and has been replaced: generate another")]
    ReplacedKey { provider: ProviderId },
    #[error("the account is moving to hub {hub}: finish that move, or withdraw everything")]
    Moving { hub: HubId },
    #[error("this step of a move does not fit the account as it now is: run the move again")]
    StaleMove,
    #[error("the account has had a withdrawal or a move, so it takes no top-up")]
    CutOff,
    #[error("another copy of the store has refunded this signer since: count that first")]
    AlreadyRepaid,
    #[error("only the provider's hot key may do this: send it from that key")]
    NotHotKey,
    #[error("the account can get back only {left} more, fee included: prove a newer total")]
    NeverPaid { left: Amount },
    #[error(
        "the ceiling on refunds leaves {room} before block {until}: wait, or have the payee raise it"
    )]
    AtCeiling { room: Amount, until: Height },
    #[error("this needs {needed}, and the float holds {held}: claim, or fund the float")]
    FloatShort { held: Amount, needed: Amount },
    #[error("only what is paid is counted: the payee can unlock the counts of refunds")]
    CountsLocked,
}

fn successor_name(successor: Option<HubId>) -> String {
    successor.map_or("another hub".into(), |hub| format!("hub {hub}"))
}

/// Why a transaction was not queued.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "rejection", rename_all = "snake_case")]
pub enum Rejection {
    #[error("the transaction is over {MAX_TRANSACTION} bytes or {MAX_ROWS} rows: split it")]
    TooLarge,
    #[error("the transaction does not decode: see docs/protocol-ledger.md")]
    Malformed,
    #[error("this is ledger {this}: sign the transaction for it")]
    WrongLedger { this: LedgerId },
    #[error("the signature is not the sender's")]
    BadSignature,
    #[error("the sender's key is weak, so anyone could sign for it: generate another")]
    WeakKey,
    #[error("the fee is {fee}, and the sender's balance is {balance}: transfer money to it first")]
    CannotPayFee { balance: Amount, fee: Amount },
    #[error("the expiry is over {MAX_LIFETIME} blocks after block {height}: sign a nearer one")]
    TooEarly { height: Height },
    #[error("the transaction expired, and was never executed: sign a new one")]
    Expired,
    #[error("the transaction expired long ago, and may have been executed: look before repeating")]
    Forgotten,
    #[error("the queue for this kind of transaction is full: send it again after the next block")]
    QueueFull,
    #[error("that key has been replaced as the hot key of provider {provider}: generate another")]
    ReplacedKey { provider: ProviderId },
}

impl Rejection {
    /// Whether it shows that no copy of the transaction was executed, or ever will be. Any other
    /// rejection speaks only of the copy that it answers.
    pub fn is_final(&self) -> bool {
        match self {
            Self::TooLarge
            | Self::Malformed
            | Self::WrongLedger { .. }
            | Self::BadSignature
            | Self::WeakKey
            | Self::Expired => true,
            Self::CannotPayFee { .. }
            | Self::TooEarly { .. }
            | Self::Forgotten
            | Self::QueueFull
            | Self::ReplacedKey { .. } => false,
        }
    }
}
