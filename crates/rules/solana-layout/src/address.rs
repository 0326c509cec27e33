//! Solana's addresses.

use core::{fmt, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::Hash;

/// An Ed25519 public key, or a hash that is none. It is written in base 58.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize)]
pub struct Address(pub [u8; 32]);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a Solana address is 32 bytes in base 58")]
pub struct NotAddress;

impl Address {
    pub const SYSTEM_PROGRAM: Self = Self([0; 32]);
    /// SPL Token. Token-2022 is refused, since its fees and hooks could leave the vault short.
    pub const TOKEN_PROGRAM: Self = Self::known("TokenkegQfeZyiNwAJbNbGKPFXCWuBvf9Ss623VQ5DA");
    pub const INSTRUCTIONS_SYSVAR: Self =
        Self::known("Sysvar1nstructions1111111111111111111111111");

    /// For constants. It panics unless `text` is base 58.
    pub const fn known(text: &str) -> Self {
        Self(bs58::decode(text.as_bytes()).into_array_const_unwrap())
    }

    /// This program's derived address for some seeds, given joined, and its canonical bump.
    pub fn derive(&self, seeds: &[u8]) -> (Self, u8) {
        let with = |bump| Hash::of(&[seeds, &[bump], &self.0, b"ProgramDerivedAddress"]).0;
        let mut tries = (1..=u8::MAX).rev().map(|bump| (Self(with(bump)), bump));
        tries.find(|(address, _)| !address.is_on_curve()).expect("half of all hashes are no key")
    }

    /// Whether it can be a key.
    pub fn is_on_curve(&self) -> bool {
        #[cfg(target_arch = "bpf")]
        return meterline_solana_syscalls::is_on_curve(&self.0);
        #[cfg(not(target_arch = "bpf"))]
        curve25519_dalek::edwards::CompressedEdwardsY(self.0).decompress().is_some()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&bs58::encode(self.0).into_string())
    }
}

impl fmt::Debug for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl FromStr for Address {
    type Err = NotAddress;

    fn from_str(text: &str) -> Result<Self, NotAddress> {
        let bytes = bs58::decode(text.trim()).into_vec().map_err(|_| NotAddress)?;
        bytes.try_into().map(Self).map_err(|_| NotAddress)
    }
}
