//! The nodes that are to be hashed, kept until there are many that do not depend on each other.
//!
//! A node's sum is known at once. Its hash follows once the plan is run, level by level.

use crate::Hash;
use crate::node::{Leaf, Node, SOUND, inner_input, leaf_input, split};

/// So many nodes, and the buckets that they come from, are still in the cache when they are hashed.
const FULL: usize = 2048;

/// A node of a plan that has yet to be run.
#[derive(Clone, Copy)]
pub(crate) struct Planned {
    slot: u32,
    /// How many levels of inner nodes must be hashed for it.
    height: u8,
}

struct Inner {
    slot: u32,
    bit: u8,
    children: [u32; 2],
}

pub(crate) struct Plan<'a, L> {
    nodes: Vec<Node>,
    /// Each one's slot and key.
    leaves: Vec<(u32, u32, &'a L)>,
    levels: Vec<Vec<Inner>>,
    targets: Vec<(u32, &'a mut Hash)>,
    hashes: Vec<Hash>,
}

impl<'a, L: Leaf> Plan<'a, L> {
    pub fn new() -> Self {
        let (nodes, leaves, levels, targets, hashes) = Default::default();
        Self { nodes, leaves, levels, targets, hashes }
    }

    pub fn is_full(&self) -> bool {
        self.nodes.len() >= FULL
    }

    pub fn sum(&self, node: Planned) -> u64 {
        self.nodes[node.slot as usize].sum
    }

    pub fn known(&mut self, node: Node) -> Planned {
        self.nodes.push(node);
        Planned { slot: self.nodes.len() as u32 - 1, height: 0 }
    }

    /// The node over one or more leaves whose keys strictly ascend.
    pub fn over(&mut self, keys: &[u32], leaves: &'a [L]) -> Planned {
        let Some((bit, at)) = split(keys) else {
            let node = self.known(Node { sum: leaves[0].sum().expect(SOUND), ..Node::EMPTY });
            self.leaves.push((node.slot, keys[0], &leaves[0]));
            return node;
        };
        let left = self.over(&keys[..at], &leaves[..at]);
        let right = self.over(&keys[at..], &leaves[at..]);
        self.inner(bit, left, right)
    }

    pub fn inner(&mut self, bit: u8, left: Planned, right: Planned) -> Planned {
        let sum = self.sum(left).checked_add(self.sum(right)).expect(SOUND);
        let (slot, below) =
            (self.known(Node { sum, ..Node::EMPTY }).slot, left.height.max(right.height));
        if self.levels.len() == usize::from(below) {
            self.levels.push(Vec::new());
        }
        self.levels[usize::from(below)].push(Inner {
            slot,
            bit,
            children: [left.slot, right.slot],
        });
        Planned { slot, height: below + 1 }
    }

    /// Has the run write that node's hash there.
    pub fn deliver(&mut self, node: Planned, target: &'a mut Hash) {
        self.targets.push((node.slot, target));
    }

    /// Leaves the plan empty.
    pub fn run(&mut self) {
        let Self { nodes, leaves, levels, targets, hashes } = self;
        let sum = |slot: u32| nodes[slot as usize].sum;
        let inputs = leaves.iter().map(|&(slot, key, leaf)| leaf_input(key, leaf, sum(slot)));
        hashes.resize(leaves.len(), Hash::default());
        Hash::of_each_encoded(inputs, hashes);
        for ((slot, ..), hash) in leaves.drain(..).zip(&*hashes) {
            nodes[slot as usize].hash = *hash;
        }
        for level in levels {
            let child = |it: &Inner, side: usize| &nodes[it.children[side] as usize];
            let inputs = level.iter().map(|it| inner_input(it.bit, child(it, 0), child(it, 1)));
            hashes.resize(level.len(), Hash::default());
            Hash::of_each_encoded(inputs, hashes);
            for (Inner { slot, .. }, hash) in level.drain(..).zip(&*hashes) {
                nodes[slot as usize].hash = *hash;
            }
        }
        targets.drain(..).for_each(|(slot, target)| *target = nodes[slot as usize].hash);
        nodes.clear();
    }
}
