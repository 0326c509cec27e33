//! A hub's parameters, its validators, and how one validator is replaced (S1).

use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, Height, HubId, LedgerId, PublicKey, encode_array, relay::RelayInfo};

/// What the ledger's admin key states when it admits a hub. All of these keys must differ.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Admission {
    /// The hot key. It signs receipts and roots, and is the replicas' TLS key towards clients.
    pub key: PublicKey,
    /// The cold key. It changes addresses, closes and freezes the hub, and is paid for pairs.
    pub owner: PublicKey,
    /// Where the replicas accept clients, each as `host:port`.
    pub addresses: Vec<String>,
    /// The relays that the hub trusts, and that its providers should use. There may be none.
    pub relays: Vec<RelayInfo>,
    /// The validators' keys. Each validator must have registered its addresses already.
    pub validators: Vec<PublicKey>,
    /// How many validators must sign a root. It must be a majority of them.
    pub quorum: u8,
    /// The most pairs that the hub may hold, until that is raised. It also limits the number of accounts.
    pub max_pairs: u32,
}

/// A validator's key, and the addresses that it registered with that key.
///
/// Only the validator can change its addresses, so a hub's owner cannot hide the proofs from the
/// hub's payers and providers.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ValidatorInfo {
    /// This key signs roots, and is the validator's TLS key at both addresses.
    pub key: PublicKey,
    /// Where it accepts hubs and other validators, as `host:port`.
    pub address: String,
    /// Where it serves proofs to the public, as `host:port`.
    pub proof_address: String,
}

/// The replacement of one of a hub's validators, to which a quorum of them must agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Replacement {
    pub hub: HubId,
    pub old: PublicKey,
    pub new: PublicKey,
    /// How many replacements the hub has announced before, so that no signature counts twice.
    pub earlier: u32,
    /// The last block in which it may be announced. An approval that was abandoned must lapse,
    /// because its new key may have leaked since.
    pub expires: Height,
}

impl Replacement {
    /// What a validator signs to agree to this replacement.
    pub fn message(&self, ledger: LedgerId) -> [u8; 91] {
        encode_array(&(Domain::Replacement.prefix(), ledger, self))
    }
}

/// A higher `max_pairs` for a hub. A quorum of its validators must agree, since they store every pair.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PairLimit {
    pub hub: HubId,
    pub max_pairs: u32,
    /// The last block in which the approvals count.
    pub expires: Height,
}

impl PairLimit {
    /// What a validator signs to agree to this limit.
    pub fn message(&self, ledger: LedgerId) -> [u8; 27] {
        encode_array(&(Domain::PairLimit.prefix(), ledger, self))
    }
}

/// A replacement that has been announced, and has not taken effect.
///
/// It takes effect with the first root, from block `due` on, that a quorum of the new set has
/// signed. Until then a quorum of the old set can certify roots. So the newest root is always
/// vouched for by a quorum of the listed validators.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PendingReplacement {
    pub old: PublicKey,
    pub new: ValidatorInfo,
    /// The first block after the notice period.
    pub due: Height,
}
