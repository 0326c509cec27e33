//! A subtree of few leaves, kept as flat arrays.
//!
//! Keeping every node would cost over 100 bytes a leaf. A bucket keeps only one level of its inner
//! nodes: the hashes of its *groups*, which are its largest subtrees of at most [`GROUP`] leaves. A
//! changed leaf then costs the hashes of its own group, and those of the few nodes above the groups.

use std::mem;

use crate::Hash;
use crate::node::{Leaf, Node, SOUND, side, split};
use crate::proof::Step;

const GROUP: usize = 8;

/// Keys and leaves are two arrays rather than one of pairs, which alignment would pad by a third.
#[derive(Clone, Debug)]
pub(crate) struct Bucket<L> {
    pub keys: Box<[u32]>,
    pub leaves: Box<[L]>,
    /// In the order of their keys. A group that is not listed is hashed again when it is needed.
    groups: Box<[Group]>,
}

/// The hash of the subtree that has the bucket's keys from `first` to `last`.
#[derive(Clone, Copy, Debug)]
struct Group {
    first: u32,
    last: u32,
    hash: Hash,
}

impl<L: Leaf> Bucket<L> {
    pub fn empty() -> Self {
        Self { keys: Box::default(), leaves: Box::default(), groups: Box::default() }
    }

    pub fn get(&self, key: u32) -> Option<&L> {
        Some(&self.leaves[self.keys.binary_search(&key).ok()?])
    }

    /// Applies `changes`, and returns the bucket's new top node and how many keys were new.
    pub fn update(&mut self, changes: &[(u32, L)]) -> (Node, usize) {
        let added = self.merge(changes);
        let is_changed = |group: &Group| {
            let from_first = &changes[changes.partition_point(|(key, _)| *key < group.first)..];
            from_first.first().is_some_and(|(key, _)| *key <= group.last)
        };
        let mut unchanged = mem::take(&mut self.groups).into_vec();
        unchanged.retain(|group| !is_changed(group));
        (self.hash(&unchanged), added)
    }

    /// The buckets, each with its top node, of the first `at` leaves and of the rest.
    pub fn halves(&self, at: usize) -> [(Self, Node); 2] {
        [0..at, at..self.keys.len()].map(|half| {
            let (keys, leaves) = (self.keys[half.clone()].into(), self.leaves[half].into());
            let mut bucket = Self { keys, leaves, groups: Box::default() };
            let node = bucket.hash(&self.groups);
            if self.groups.is_empty() {
                bucket.forget_groups();
            }
            (bucket, node)
        })
    }

    pub fn forget_groups(&mut self) {
        self.groups = Box::default();
    }

    #[cfg(test)]
    pub fn group_count(&self) -> usize {
        self.groups.len()
    }

    /// Appends the steps of `key`'s walk through the bucket, and returns the leaf at which it ends.
    pub fn prove(&self, key: u32, steps: &mut Vec<Step>) -> Option<(u32, L)> {
        let (mut keys, mut leaves) = (&*self.keys, &*self.leaves);
        while let Some((bit, at)) = split(keys) {
            let halves = [(&keys[..at], &leaves[..at]), (&keys[at..], &leaves[at..])];
            let (other_keys, other_leaves) = halves[1 - side(key, bit)];
            let sibling = hash_groups(other_keys, other_leaves, &self.groups, &mut |_| ());
            steps.push(Step { bit, sibling });
            (keys, leaves) = halves[side(key, bit)];
        }
        keys.first().copied().zip(leaves.first().cloned())
    }

    /// Leaves no spare capacity. Returns how many keys were new.
    fn merge(&mut self, changes: &[(u32, L)]) -> usize {
        let added = changes.iter().filter(|(key, _)| self.keys.binary_search(key).is_err()).count();
        let mut keys = mem::take(&mut self.keys).into_vec();
        let mut leaves = mem::take(&mut self.leaves).into_vec();
        keys.reserve_exact(added);
        leaves.reserve_exact(added);
        for (key, leaf) in changes {
            match keys.binary_search(key) {
                Ok(at) => leaves[at] = leaf.clone(),
                Err(at) => {
                    keys.insert(at, *key);
                    leaves.insert(at, leaf.clone());
                }
            }
        }
        self.keys = keys.into();
        self.leaves = leaves.into();
        added
    }

    /// Returns the top node, and lists the groups. The hashes of the `known` groups must be current.
    fn hash(&mut self, known: &[Group]) -> Node {
        let mut groups = Vec::new();
        let node = match self.keys.len() {
            0 => Node::EMPTY,
            // The only group is the top node, which the tree keeps.
            1..=GROUP => Node::over(&self.keys, &self.leaves).expect(SOUND),
            length => {
                groups.reserve(length / 2);
                hash_groups(&self.keys, &self.leaves, known, &mut |group| groups.push(group))
            }
        };
        self.groups = groups.as_slice().into();
        node
    }
}

/// The node over these leaves. It reports each of their groups, in order.
fn hash_groups<L: Leaf>(
    keys: &[u32],
    leaves: &[L],
    known: &[Group],
    report: &mut impl FnMut(Group),
) -> Node {
    if keys.len() > GROUP
        && let Some((bit, at)) = split(keys)
    {
        let left = hash_groups(&keys[..at], &leaves[..at], known, report);
        let right = hash_groups(&keys[at..], &leaves[at..], known, report);
        return Node::inner(bit, &left, &right).expect(SOUND);
    }
    let (first, last) = (keys[0], keys[keys.len() - 1]);
    let node = match known.iter().find(|group| (group.first, group.last) == (first, last)) {
        Some(group) => {
            let sum = leaves.iter().map(|leaf| leaf.sum().expect(SOUND)).sum();
            Node { hash: group.hash, sum }
        }
        None => Node::over(keys, leaves).expect(SOUND),
    };
    report(Group { first, last, hash: node.hash });
    node
}
