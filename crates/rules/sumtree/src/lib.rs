//! Merkle-sum trees over `u32` keys, and their proofs.
//!
//! A tree is a crit-bit trie: each inner node splits its leaves at the first bit, counted from
//! the most significant, in which their keys differ. So the root depends only on the leaves and
//! not on their history, depth follows their number, and absence is as provable as presence.
//! Every node commits to a sum, and a root's sum is that of all its leaves (R11).
//!
//! ```text
//! empty = SHA-256(0)
//! inner = SHA-256(1, crit bit: u8, left hash, left sum, right hash, right sum)
//! leaf  = SHA-256(Leaf::TAG, key, borsh(leaf), sum)        integers are little-endian
//! ```

#![cfg_attr(target_arch = "bpf", no_std, allow(dead_code, unused_imports))]

extern crate alloc;

#[cfg(not(target_arch = "bpf"))]
mod bucket;
mod hash;
mod node;
#[cfg(not(target_arch = "bpf"))]
mod plan;
mod proof;
#[cfg(not(target_arch = "bpf"))]
mod tree;

pub use hash::Hash;
pub use node::{Leaf, Node};
pub use proof::{BadProof, Proof};
#[cfg(not(target_arch = "bpf"))]
pub use tree::Tree;
