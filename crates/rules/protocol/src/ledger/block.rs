//! Blocks as the ledger keeps them: what each transaction did, without its proofs.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Outcome, TransactionId};
use crate::{Height, PublicKey};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Block {
    pub header: Header,
    pub entries: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Header {
    pub height: Height,
    /// The leader's clock when it called for the block. No rule reads it.
    pub unix_ms: u64,
    pub transactions: u32,
    /// The size of its transactions as they were sent.
    pub bytes: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Entry {
    pub id: TransactionId,
    pub sender: PublicKey,
    pub outcome: Outcome,
}
