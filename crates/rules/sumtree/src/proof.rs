//! Proofs of what a tree holds under a key, or that it holds nothing there.
//!
//! A proof does not say which way to turn: the key does. So under any root, even one that no
//! honest tree has, a key has one walk and hence one provable answer.

use alloc::{string::ToString, vec::Vec};
use borsh::io;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::node::{Leaf, Node, side};

/// A walk passes each bit of its key at most once.
const MAX_STEPS: usize = u32::BITS as usize;

/// The walk for one key from a root down to a leaf. If that leaf is another key's, or the tree
/// is empty, the key is absent.
///
/// Encoded as one byte that counts the nodes on the walk, 41 bytes for each inner node from the
/// root down, and then the leaf's key and the leaf.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proof<L> {
    pub(crate) steps: Vec<Step>,
    pub(crate) end: Option<(u32, L)>,
}

/// An inner node on a walk: the bit it splits on, and the child not taken.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub(crate) struct Step {
    pub bit: u8,
    pub sibling: Node,
}

/// Why a proof shows nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadProof {
    #[error("the proof's steps are not a walk through a tree; fetch it again")]
    NotAWalk,
    #[error("the proof ends at a malformed leaf")]
    MalformedLeaf,
    #[error("the proof's sums overflow")]
    Overflow,
    #[error("the proof does not lead to this root; fetch the one for this root and key")]
    WrongRoot,
}

impl<L: Leaf> Proof<L> {
    /// What the tree with this `root` holds under `key`.
    pub fn verify(&self, root: &Node, key: u32) -> Result<Option<&L>, BadProof> {
        let (top, leaf) = self.walk(key)?;
        if top == *root { Ok(leaf) } else { Err(BadProof::WrongRoot) }
    }

    /// The only root that this proof leads to, and what it shows there under `key`. It proves
    /// nothing until that root is compared with a trusted one.
    pub fn walk(&self, key: u32) -> Result<(Node, Option<&L>), BadProof> {
        if !self.is_walk() {
            return Err(BadProof::NotAWalk);
        }
        let node = match &self.end {
            Some((key, leaf)) => Node::leaf(*key, leaf).ok_or(BadProof::MalformedLeaf)?,
            None => Node::EMPTY,
        };
        let node = climb(node, &self.steps, key)?;
        Ok((node, self.end.as_ref().filter(|(found, _)| *found == key).map(|(_, leaf)| leaf)))
    }
}

/// The node at the top of `key`'s walk down to `bottom`.
pub(crate) fn climb(bottom: Node, steps: &[Step], key: u32) -> Result<Node, BadProof> {
    let parent = |node, Step { bit, sibling }: &Step| match side(key, *bit) {
        0 => Node::inner(*bit, &node, sibling),
        _ => Node::inner(*bit, sibling, &node),
    };
    steps.iter().rev().try_fold(bottom, parent).ok_or(BadProof::Overflow)
}

/// The proof for any key in the empty tree.
impl<L> Default for Proof<L> {
    fn default() -> Self {
        Proof { steps: Vec::new(), end: None }
    }
}

impl<L> Proof<L> {
    fn is_walk(&self) -> bool {
        let ends_well = |last: &Step| usize::from(last.bit) < MAX_STEPS && self.end.is_some();
        self.steps.is_sorted_by(|a, b| a.bit < b.bit) && self.steps.last().is_none_or(ends_well)
    }
}

impl<L: BorshSerialize> BorshSerialize for Proof<L> {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        // A walk read from JSON may be of any shape. The count saturates, so that one too long
        // is refused where it is decoded.
        let Some(end) = &self.end else { return writer.write_all(&[0]) };
        writer.write_all(&[u8::try_from(self.steps.len() + 1).unwrap_or(u8::MAX)])?;
        self.steps.iter().try_for_each(|step| BorshSerialize::serialize(step, writer))?;
        end.serialize(writer)
    }
}

impl<L: BorshDeserialize> BorshDeserialize for Proof<L> {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let Some(len) = usize::from(u8::deserialize_reader(reader)?).checked_sub(1) else {
            return Ok(Proof { steps: Vec::new(), end: None });
        };
        if len > MAX_STEPS {
            return Err(io::Error::new(io::ErrorKind::InvalidData, BadProof::NotAWalk.to_string()));
        }
        let steps = (0..len).map(|_| Step::deserialize_reader(reader)).collect::<Result<_, _>>()?;
        Ok(Proof { steps, end: Some(BorshDeserialize::deserialize_reader(reader)?) })
    }
}
