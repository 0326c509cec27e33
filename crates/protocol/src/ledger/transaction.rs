//! What parties ask the ledger to do.
//!
//! There is no sequence number, so one key can have thousands of transactions on their way. A
//! repeat is known by its id instead, and a transaction expires before the ledger forgets that id.

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Answer, Demand, Evidence, PresentedRow};
use crate::{
    AccountId, AccountLeaf, Amount, Domain, Epoch, Hash, Height, HubId, LedgerId, Proof,
    ProviderId, ProviderLeaf, PublicKey, Root, SecretKey, Signature, encode, encode_array,
};

const TRANSACTION_TAG: u8 = 19;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Action {
    /// Moves money from the sender's balance to another.
    Transfer { to: PublicKey, amount: Amount },
    /// Makes the sender's key a hub's. The bond leaves the sender's balance.
    RegisterHub { addresses: Vec<String>, bond: Amount },
    /// Makes the sender's key a provider's. Its earnings go to that key's balance.
    RegisterProvider,
    /// Opens an account that the sender owns, funded from the sender's balance.
    OpenAccount { hub: HubId, signer: PublicKey, deposit: Amount },
    /// Tops up any account from the sender's balance.
    Deposit { account: AccountId, amount: Amount },
    /// By the owner. Asks the hub to release up to `amount` more.
    RequestWithdrawal { account: AccountId, amount: Amount },
    /// By the hub's key. Posting a root that is already there succeeds, and does nothing.
    PostRoot(Root),
    /// By anyone. Pays the provider what each row proves it has earned, less what it was paid.
    Claim { provider: ProviderId, rows: Vec<ClaimRow> },
    /// By anyone. Pays the owner what a final root shows as released, less what it has withdrawn.
    Withdraw { account: AccountId, epoch: Epoch, proof: Proof<AccountLeaf> },
    /// By anyone. Freezes a hub whose roots have seen none of the newest blocks.
    Freeze { hub: HubId },
    /// By anyone. Freezes a hub that the evidence shows to have lied.
    Challenge { hub: HubId, evidence: Box<Evidence> },
    /// Makes a hub show part of a root, in `pages` answers at most. The fee for them is burned.
    Demand { demand: Demand, pages: u32 },
    /// By the hub's key. Pages count from 0, and may come in any order. A repeat does nothing.
    Answer { demand: Demand, page: u32, answer: Box<Answer> },
    /// By anyone, in the window after a freeze. Pays receipts that the frozen root lacks (R12).
    /// `proof` is the provider's in that root.
    Present {
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        proof: Proof<ProviderLeaf>,
        rows: Vec<PresentedRow>,
    },
    /// By anyone, after that window. Pays the owner all that is left. `proof` is in the frozen root.
    Refund { account: AccountId, proof: Proof<AccountLeaf> },
    /// By anyone, after that window. Pays the provider's shortfall from the bond, pro rata (R16).
    Compensate { hub: HubId, provider: ProviderId },
}

/// A provider's leaf in one of a hub's final roots.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ClaimRow {
    pub hub: HubId,
    pub epoch: Epoch,
    pub proof: Proof<ProviderLeaf>,
}

/// All of a transaction but its signature.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Body {
    pub ledger: LedgerId,
    pub sender: PublicKey,
    /// The ledger queues it only while its newest block is below this height.
    pub expires: Height,
    /// Tells apart two transactions that are meant to do the same thing twice.
    pub nonce: u64,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Transaction {
    pub body: Body,
    pub signature: Signature,
}

/// The hash of a body. It leaves out the signature, so signing again makes no new transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(transparent)]
pub struct TransactionId(pub Hash);

impl TransactionId {
    /// The id of the body that is encoded as `body`.
    pub fn of(body: &[u8]) -> Self {
        Self(Hash::of(&[&[TRANSACTION_TAG], body]))
    }

    /// What the sender signs.
    pub fn message(self) -> [u8; 37] {
        encode_array(&(Domain::Transaction.prefix(), self))
    }
}

impl fmt::Display for TransactionId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

impl Transaction {
    pub fn sign(
        sender: &SecretKey,
        ledger: LedgerId,
        expires: Height,
        nonce: u64,
        action: Action,
    ) -> Self {
        let body = Body { ledger, sender: sender.public(), expires, nonce, action };
        let signature = sender.sign(&TransactionId::of(&encode(&body)).message());
        Self { body, signature }
    }

    pub fn id(&self) -> TransactionId {
        TransactionId::of(&encode(&self.body))
    }
}
