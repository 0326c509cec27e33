//! What becomes of a transaction. It is either rejected, and reaches no block, or it is executed
//! in exactly one block, where it has an effect or fails and changes nothing.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{
    Cause, Demand, MAX_ADDRESS, MAX_ADDRESSES, MAX_HUBS, MAX_LIFETIME, MAX_ROWS, MAX_TRANSACTION,
};
use crate::{AccountId, Amount, Epoch, Height, HubId, LedgerId, PAGE, ProviderId, PublicKey};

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
    HubRegistered {
        hub: HubId,
    },
    ProviderRegistered {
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
    WithdrawalRequested {
        account: AccountId,
        amount: Amount,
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
    Demanded {
        demand: Demand,
        fee: Amount,
        deadline: Height,
    },
    Answered {
        demand: Demand,
        page: u32,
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
    Compensated {
        provider: ProviderId,
        paid: Amount,
    },
}

/// Why one row paid less than it asked for. The other rows stand (R9).
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BadRow {
    #[error("the hub has no such root: check the hub and the epoch")]
    UnknownRoot,
    #[error("the root is not final yet: wait, or use the hub's newest final root")]
    NotFinal,
    #[error("the proof does not show this party's leaf in that root: fetch it again")]
    BadProof,
    #[error("the hub's pool ran out, so its roots were false: the rest stays due")]
    PoolEmpty,
    #[error("the receipt is not this hub's, for this provider on this ledger")]
    BadReceipt,
    #[error("the voucher is not the account signer's, for the receipt's total")]
    BadVoucher,
}

/// Why a transaction in a block changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "failure", rename_all = "snake_case")]
pub enum Failure {
    #[error("the sender's balance is only {balance}: transfer more to it first")]
    InsufficientFunds { balance: Amount },
    #[error("the amount is zero: name a positive one")]
    ZeroAmount,
    #[error("the key is weak, so anyone could sign for it: generate another")]
    WeakKey,
    #[error("the ledger knows no such hub: list the hubs to find its id")]
    UnknownHub,
    #[error("the ledger knows no such provider: register it first")]
    UnknownProvider,
    #[error("the ledger knows no such account: open it first")]
    UnknownAccount,
    #[error("this key is already hub {hub}: use that, or another key")]
    AlreadyHub { hub: HubId },
    #[error("this key is already provider {provider}: use that, or another key")]
    AlreadyProvider { provider: ProviderId },
    #[error("this key already owns account {account}: top that up instead")]
    AlreadyOpen { account: AccountId },
    #[error("the ledger has its {MAX_HUBS} hubs already")]
    TooManyHubs,
    #[error("a hub lists 1 to {MAX_ADDRESSES} addresses, each of 1 to {MAX_ADDRESS} bytes")]
    BadAddresses,
    #[error("a hub's bond must be at least {least}")]
    SmallBond { least: Amount },
    #[error("all that was ever deposited at this hub would pass 2^64 - 1 units: use another hub")]
    Overflow,
    #[error("only the account's owner key may do this")]
    NotOwner,
    #[error("only the hub's key may do this")]
    NotHub,
    #[error("the hub is frozen: present receipts and take refunds, and use another hub")]
    Frozen,
    #[error("the root is for another ledger")]
    ForeignRoot,
    #[error("the hub's next root must be for epoch {expected}")]
    WrongEpoch { expected: Epoch },
    #[error("the root does not name the hub's newest root as the one before it")]
    WrongPrevious,
    #[error("the root must have seen a finished block, no older than block {least}")]
    WrongSeen { least: Height },
    #[error("the root's sum must be {deposited}, all that was deposited up to the block it saw")]
    WrongSum { deposited: Amount },
    #[error("the root's providers have earned less than the {earned} of the root before")]
    EarningsFell { earned: Amount },
    #[error("{row}")]
    Row { row: BadRow },
    #[error("the hub is not silent: it may be frozen from block {from}, if it posts no newer root")]
    NotSilent { from: Height },
    #[error("the evidence is genuine, but shows no fault")]
    NoFault,
    #[error("the hub is not frozen: claim and withdraw against its roots")]
    NotFrozen,
    #[error("receipts could be presented only up to block {closes}")]
    WindowClosed { closes: Height },
    #[error("receipts may be presented up to block {closes}: send this after it")]
    WindowOpen { closes: Height },
    #[error("only the provider's own key may demand its pairs")]
    NotProvider,
    #[error("that root takes no more demands: name a newer one")]
    TooLate,
    #[error("that was demanded already: look up its answer")]
    AlreadyDemanded,
    #[error("a page of leaves starts at a multiple of {PAGE}")]
    NotAPage,
    #[error("this demand has 1 to {most} pages")]
    BadPages { most: u32 },
    #[error("there is no such demand, or no such page of it is open")]
    NoDemand,
    #[error("the answer does not show what was demanded, under that root")]
    BadAnswer,
    #[error("the hub's last root is too recent: post this one from block {from}")]
    TooSoon { from: Height },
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
    #[error("the expiry is over {MAX_LIFETIME} blocks after block {height}: sign a nearer one")]
    TooEarly { height: Height },
    #[error("the transaction expired, and was never executed: sign a new one")]
    Expired,
    #[error("the transaction expired long ago, and may have been executed: look before repeating")]
    Forgotten,
    #[error("the queue for this kind of transaction is full: send it again after the next block")]
    QueueFull,
}
