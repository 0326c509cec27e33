//! The top of a large tree, with which a proof needs the leaves of one branch and not of all.
//!
//! A branch is a largest subtree of at most [`BRANCH`] leaves. That is more than a page, so no page
//! is split between two.

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Leaf, Node, Opening, PAGE, Proof, Tree,
    node::{side, split},
    proof::{Step, climb},
};

/// The most leaves in a branch. More would make a crown smaller, and a proof dearer.
pub const BRANCH: usize = 2 * PAGE as usize;

/// Each branch's first key and top node, in order. It is empty if the whole tree is one branch.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Crown {
    pub(crate) branches: Vec<(u32, Node)>,
}

/// A key's walk from the root to a branch, and the keys that the branch has leaves among.
#[derive(Clone, Debug)]
pub struct Trunk {
    key: u32,
    steps: Vec<Step>,
    keys: RangeInclusive<u32>,
}

/// All that it takes to prove one key, and to open its page.
#[derive(Clone, Debug)]
pub struct Branch<L> {
    trunk: Trunk,
    tree: Tree<L>,
}

impl Crown {
    /// How many bytes it adds to an empty one.
    pub fn size(&self) -> usize {
        self.branches.len() * (4 + 32 + 8)
    }

    /// `None` if no tree has this crown.
    pub fn trunk(&self, key: u32) -> Option<Trunk> {
        let (keys, nodes): (Vec<u32>, Vec<Node>) = self.branches.iter().copied().unzip();
        keys.is_sorted_by(|a, b| a < b).then_some(())?;
        let (mut steps, mut ours) = (Vec::new(), 0..keys.len());
        while let Some((bit, at)) = split(&keys[ours.clone()]) {
            let halves = [ours.start..ours.start + at, ours.start + at..ours.end];
            let other = halves[1 - side(key, bit)].clone();
            steps.push(Step { bit, sibling: join(&keys[other.clone()], &nodes[other])? });
            ours = halves[side(key, bit)].clone();
        }
        let first = keys.get(ours.start).copied().unwrap_or(0);
        let last = keys.get(ours.end).map_or(u32::MAX, |next| next - 1);
        Some(Trunk { key, steps, keys: first..=last })
    }
}

/// The node over one or more branches. They part where their first keys do.
fn join(keys: &[u32], nodes: &[Node]) -> Option<Node> {
    let Some((bit, at)) = split(keys) else { return Some(nodes[0]) };
    Node::inner(bit, &join(&keys[..at], &nodes[..at])?, &join(&keys[at..], &nodes[at..])?)
}

impl Trunk {
    pub fn keys(&self) -> RangeInclusive<u32> {
        self.keys.clone()
    }

    /// The branch of `leaves`, if they and this walk lead to `root`.
    pub fn bear<L: Leaf>(self, leaves: &[(u32, L)], root: Node) -> Option<Branch<L>> {
        let tree = Tree::of(leaves)?;
        (climb(tree.root(), &self.steps, self.key) == Ok(root))
            .then_some(Branch { trunk: self, tree })
    }
}

impl<L: Leaf> Branch<L> {
    /// The part of the whole tree that was hashed for it.
    pub fn into_tree(self) -> Tree<L> {
        self.tree
    }

    pub fn prove(&self) -> Proof<L> {
        let Proof { steps, end } = self.tree.prove(self.trunk.key);
        Proof { steps: [self.trunk.steps.clone(), steps].concat(), end }
    }

    pub fn open(&self) -> Opening<L> {
        let Opening { steps, leaves } = self.tree.open(self.trunk.key);
        Opening { steps: [self.trunk.steps.clone(), steps].concat(), leaves }
    }
}
