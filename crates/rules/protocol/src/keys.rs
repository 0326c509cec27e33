//! Ed25519 keys and signatures, and the prefixes that keep one kind of signed message from
//! passing as another.

#[cfg(not(target_arch = "bpf"))]
use std::{fmt, sync::Arc};

#[cfg(not(target_arch = "bpf"))]
use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::ids::hex_text;

/// What a signature is for. Every signed message starts with its domain's prefix.
#[derive(Clone, Copy, Debug)]
pub enum Domain {
    Voucher,
    /// A payer's order, which spends its balance at a provider.
    Order,
    /// A hub's or the ledger's statement of how far its log has come.
    GroupAnchor,
    Receipts,
    Transaction,
    /// A hub's or a validator's signature on a root.
    Root,
    /// A validator's agreement to the replacement of a validator.
    Replacement,
    /// A key's agreement to become a provider's hot key.
    ProviderKey,
    /// A provider's statement that the holder of another key may submit its vouchers.
    Delegation,
    /// A validator's agreement to a higher limit on a hub's pairs.
    PairLimit,
    /// An owner's statement that one of its accounts has moved to another.
    Move,
    /// A provider's refund of credit.
    Repayment,
}

impl Domain {
    /// A length byte and a tag. TLS signs with the same keys, but nothing that starts with 4.
    pub const fn prefix(self) -> [u8; 5] {
        match self {
            Self::Voucher => *b"\x04MLv1",
            Self::Order => *b"\x04MLo2",
            Self::GroupAnchor => *b"\x04MLg1",
            Self::Receipts => *b"\x04MLr1",
            Self::Transaction => *b"\x04MLt1",
            Self::Root => *b"\x04MLc1",
            Self::Replacement => *b"\x04MLs1",
            Self::ProviderKey => *b"\x04MLp1",
            Self::Delegation => *b"\x04MLd1",
            Self::PairLimit => *b"\x04MLm1",
            Self::Repayment => *b"\x04MLb1",
            Self::Move => *b"\x04MLa1",
        }
    }
}

/// An Ed25519 public key.
///
/// It has no default, because 32 zero bytes are a point of small order. Under ZIP-215 anyone can
/// sign anything for such a key.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);
hex_text!(PublicKey);

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);
hex_text!(Signature);

impl Default for Signature {
    fn default() -> Self {
        Self([0; 64])
    }
}

impl PublicKey {
    /// Checks a signature by ZIP-215. Hubs, validators and the ledger must agree exactly (R6).
    #[cfg(not(target_arch = "bpf"))]
    pub fn verifies(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        ed25519_zebra::VerificationKey::try_from(self.0)
            .is_ok_and(|key| key.verify(&signature, message).is_ok())
    }
}

/// A signing key. It has no `Display` or serde form, so it cannot stray into a log.
#[derive(Clone)]
#[cfg(not(target_arch = "bpf"))]
pub struct SecretKey {
    seed: [u8; 32],
    pair: Arc<Ed25519KeyPair>,
}

#[cfg(not(target_arch = "bpf"))]
impl SecretKey {
    pub fn from_seed(seed: [u8; 32]) -> Self {
        let pair = Ed25519KeyPair::from_seed_unchecked(&seed).expect("any 32 bytes are a seed");
        Self { seed, pair: Arc::new(pair) }
    }

    pub fn expose_seed(&self) -> &[u8; 32] {
        &self.seed
    }

    pub fn public(&self) -> PublicKey {
        PublicKey(self.pair.public_key().as_ref().try_into().expect("a key is 32 bytes"))
    }

    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.pair.sign(message).as_ref().try_into().expect("a signature is 64 bytes"))
    }
}

#[cfg(not(target_arch = "bpf"))]
impl fmt::Debug for SecretKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "SecretKey(for {})", self.public())
    }
}

#[cfg(target_arch = "bpf")]
impl PublicKey {
    pub fn verifies(&self, message: &[u8], signature: &Signature) -> bool {
        meterline_solana_syscalls::verifies(&self.0, message, &signature.0)
    }
}

/// A program on a chain has no secrets, so there this type has no values.
#[cfg(target_arch = "bpf")]
pub enum SecretKey {}

#[cfg(target_arch = "bpf")]
impl SecretKey {
    pub fn public(&self) -> PublicKey {
        match *self {}
    }

    pub fn sign(&self, _: &[u8]) -> Signature {
        match *self {}
    }
}
