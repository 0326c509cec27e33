//! What payers, providers, hubs and the ledger say to each other, and its bytes.
//!
//! Everything is encoded with [Borsh](https://borsh.io), so a value has one encoding.
//! `docs/protocol.md` is the specification; this crate knows no socket, disk or clock.

#![cfg_attr(target_arch = "bpf", no_std, allow(dead_code, unused_imports))]

extern crate alloc;

mod amount;
#[cfg(not(target_arch = "bpf"))]
pub mod anchor;
mod awaited;
mod certificate;
#[cfg(not(target_arch = "bpf"))]
mod delegation;
pub mod feed;
#[cfg(not(target_arch = "bpf"))]
pub mod hub;
mod ids;
mod keys;
pub mod ledger;
mod receipt;
mod refusal;
pub mod relay;
mod root;
#[cfg(not(target_arch = "bpf"))]
pub mod rules;
#[cfg(not(target_arch = "bpf"))]
pub mod validator;
mod voucher;

use alloc::vec::Vec;
pub use amount::Amount;
pub use awaited::Awaited;
pub use certificate::{Attestation, Certificate};
#[cfg(not(target_arch = "bpf"))]
pub use delegation::{Delegation, ProvenProviders};
pub use ids::{
    AccountId, AccountIndex, AttemptId, Epoch, Height, HubId, LedgerId, NotHex, ProviderId,
};
pub use keys::{Domain, PublicKey, SecretKey, Signature};
pub use meterline_sumtree::{Hash, Node, Proof};
pub use receipt::{BadReceipt, Group, GroupProof, MAX_GROUP, Receipt, Statement};
pub use refusal::Refusal;
pub use root::{AccountLeaf, PairLeaf, PairProof, ProviderLeaf, Root};
pub use voucher::{Submission, Voucher};

/// The version of the wire protocol that this build speaks.
pub const VERSION: u16 = 6;

/// The encoding of `value`.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into memory cannot fail")
}

/// The encoding of a value whose size is fixed, without allocating.
#[inline(always)]
fn encode_array<const N: usize>(value: &impl borsh::BorshSerialize) -> [u8; N] {
    let mut array = Array { bytes: [0; N], len: 0 };
    value.serialize(&mut array).expect("the value fits");
    assert_eq!(array.len, N, "the value fills the array");
    array.bytes
}

/// Unlike a slice, it never writes part of a field. So the compiler knows where each one goes.
struct Array<const N: usize> {
    bytes: [u8; N],
    len: usize,
}

impl<const N: usize> borsh::io::Write for Array<N> {
    #[inline(always)]
    fn write(&mut self, part: &[u8]) -> borsh::io::Result<usize> {
        self.write_all(part).map(|()| part.len())
    }

    #[inline(always)]
    fn write_all(&mut self, part: &[u8]) -> borsh::io::Result<()> {
        self.bytes[self.len..][..part.len()].copy_from_slice(part);
        self.len += part.len();
        Ok(())
    }

    fn flush(&mut self) -> borsh::io::Result<()> {
        Ok(())
    }
}

/// The `N` bytes of a fixed record that begin `at`.
#[inline]
fn field<const N: usize>(record: &[u8], at: usize) -> [u8; N] {
    *record[at..].first_chunk().expect("the record holds the field")
}
