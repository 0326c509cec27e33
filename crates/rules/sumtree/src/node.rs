//! What a node commits to. Trees and proofs both hash through here.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::Hash;

const INNER_TAG: u8 = 1;

pub(crate) const SOUND: &str = "a tree's leaves are well formed and their sum fits in a u64";

/// What a tree holds under a key.
pub trait Leaf: Clone + BorshSerialize {
    /// Keeps one kind of leaf from passing as another. From 2 to 15.
    const TAG: u8;

    /// What the leaf adds to its tree's sum, or `None` if it is malformed.
    fn sum(&self) -> Option<u64>;
}

/// A commitment to some leaves and to their sum.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Node {
    pub hash: Hash,
    pub sum: u64,
}

impl Node {
    /// The root of a tree without leaves: the hash of the single byte 0.
    pub const EMPTY: Node = Node {
        hash: Hash([
            0x6e, 0x34, 0x0b, 0x9c, 0xff, 0xb3, 0x7a, 0x98, 0x9c, 0xa5, 0x44, 0xe6, 0xbb, 0x78,
            0x0a, 0x2c, 0x78, 0x90, 0x1d, 0x3f, 0xb3, 0x37, 0x38, 0x76, 0x85, 0x11, 0xa3, 0x06,
            0x17, 0xaf, 0xa0, 0x1d,
        ]),
        sum: 0,
    };

    /// The root over leaves from someone who is not trusted. `None` if their keys do not strictly
    /// ascend, one is malformed, or their sum overflows.
    pub fn root_of<L: Leaf>(leaves: &[(u32, L)]) -> Option<Node> {
        if leaves.is_empty() {
            return Some(Node::EMPTY);
        }
        let (keys, leaves): (Vec<u32>, Vec<L>) = leaves.iter().cloned().unzip();
        keys.is_sorted_by(|a, b| a < b).then(|| Node::over(&keys, &leaves))?
    }

    #[inline]
    pub(crate) fn leaf<L: Leaf>(key: u32, leaf: &L) -> Option<Node> {
        let sum = leaf.sum()?;
        Some(Node { hash: Hash::of_encoded(&leaf_input(key, leaf, sum))?, sum })
    }

    #[inline]
    pub(crate) fn inner(bit: u8, left: &Node, right: &Node) -> Option<Node> {
        let sum = left.sum.checked_add(right.sum)?;
        Some(Node { hash: Hash::of_encoded(&inner_input(bit, left, right))?, sum })
    }

    /// The node over one or more leaves whose keys strictly ascend.
    pub(crate) fn over<L: Leaf>(keys: &[u32], leaves: &[L]) -> Option<Node> {
        let Some((bit, at)) = split(keys) else {
            return Node::leaf(keys[0], &leaves[0]);
        };
        let left = Node::over(&keys[..at], &leaves[..at])?;
        let right = Node::over(&keys[at..], &leaves[at..])?;
        Node::inner(bit, &left, &right)
    }
}

#[inline]
pub(crate) fn leaf_input<L: Leaf>(key: u32, leaf: &L, sum: u64) -> impl BorshSerialize {
    const { assert!(INNER_TAG < L::TAG && L::TAG < 16, "a leaf's tag is from 2 to 15") };
    (L::TAG, key, leaf, sum)
}

/// Both sums are hashed, not just their total, or each child's owner could be told a
/// different split of it.
#[inline]
pub(crate) fn inner_input(bit: u8, left: &Node, right: &Node) -> impl BorshSerialize {
    (INNER_TAG, bit, left, right)
}

/// The way `key` goes at a node that splits on `bit`: 0 is left, 1 is right.
#[inline]
pub(crate) fn side(key: u32, bit: u8) -> usize {
    (key >> (31 - bit)) as usize & 1
}

/// The first bit in which two keys differ; 32 if they are equal.
#[inline]
pub(crate) fn crit_bit(a: u32, b: u32) -> u8 {
    (a ^ b).leading_zeros() as u8
}

/// The bit that splits ascending `keys`, and how many of them go left. `None` for a lone key.
#[inline]
pub(crate) fn split(keys: &[u32]) -> Option<(u8, usize)> {
    let [first, .., last] = *keys else { return None };
    let bit = crit_bit(first, last);
    Some((bit, keys.partition_point(|&key| side(key, bit) == 0)))
}
