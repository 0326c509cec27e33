//! The end of a hub: why it can be frozen, and the receipts that are presented afterwards (S6).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountLeaf, Epoch, Height, PairLeaf, PairProof, Proof, PublicKey, Receipt, Root, Signature,
};

/// Proof that a root left a receipt out: the receipt's total is above its pair's leaf (S5).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FraudProof {
    /// The hub's hot key, which signed the receipt.
    pub hub_key: PublicKey,
    pub receipt: Receipt,
    /// The epoch of the root. It must be the receipt's epoch or a later one.
    pub epoch: Epoch,
    /// The pair's leaf in that root. An absent leaf counts as zero.
    pub proof: PairProof,
}

/// Why a hub was frozen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    #[error("it stopped posting roots")]
    Silence,
    #[error("its owner froze it")]
    Owner,
    #[error("a root showed less than it had receipted")]
    Fraud,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Freeze {
    pub height: Height,
    pub cause: Cause,
    /// The frozen root, which is the hub's newest. It is `None` if the hub never posted one.
    pub root: Option<Root>,
    /// The last block in which receipts may be presented. Refunds begin with the next.
    pub closes: Height,
}

/// One receipt, with its voucher's signature and its leaves in the frozen root.
///
/// If the account was opened after the block that the frozen root saw, or there is no frozen
/// root, the proofs are not read and may be empty.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PresentedRow {
    pub receipt: Receipt,
    /// The account's signer. It is here so that the voucher can be verified without any state.
    pub signer: PublicKey,
    pub voucher: Signature,
    pub pair: Proof<PairLeaf>,
    pub account: Proof<AccountLeaf>,
}
