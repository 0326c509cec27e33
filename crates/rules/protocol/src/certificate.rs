//! Certificates: the signatures with which a hub and a quorum of its validators vouch for a root.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Domain, PublicKey, Root, SecretKey, Signature, encode_array};

/// A signature together with the key that made it.
///
/// The key travels with the signature so that anyone can verify it without the ledger's state.
/// Whoever relies on it must still check that the key is one that they expect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Attestation {
    pub key: PublicKey,
    pub signature: Signature,
}

impl Attestation {
    pub fn sign(key: &SecretKey, message: &[u8]) -> Self {
        Self { key: key.public(), signature: key.sign(message) }
    }

    /// Verifies the signature exactly as the ledger does, by ZIP-215.
    pub fn verifies(&self, message: &[u8]) -> bool {
        self.key.verifies(message, &self.signature)
    }
}

/// The signatures that the ledger requires on a root (S3). Each covers [`Root::message`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Certificate {
    /// The signature of the hub's hot key.
    pub hub: Attestation,
    /// The signatures of at least a quorum of the hub's validators, in any order, one for each.
    pub validators: Vec<Attestation>,
}

impl Root {
    /// What a hub's hot key and its validators sign to vouch for this root.
    pub fn message(&self) -> [u8; 37] {
        encode_array(&(Domain::Root.prefix(), self.id()))
    }
}
