//! A subtree of few leaves, kept as flat arrays.
//!
//! Keeping every node would cost over 100 bytes a leaf. A bucket keeps only one level of its inner
//! nodes: the hashes of its *groups*, which are its largest subtrees of at most [`GROUP`] leaves. A
//! changed leaf then costs the hashes of its own group, and those of the few nodes above the groups.

use std::mem;

use crate::Hash;
use crate::node::{Leaf, Node, SOUND, side, split};
use crate::plan::{Plan, Planned};
use crate::proof::Step;

/// The most leaves in a bucket. More saves memory; fewer saves hashing when one leaf changes.
pub(crate) const BUCKET: usize = 48;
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

    /// Applies `changes`, and returns how many keys were new. It must then be [hashed](Self::plan).
    pub fn update(&mut self, changes: &[(u32, L)]) -> usize {
        let mut ahead = changes.iter().map(|(key, _)| *key).peekable();
        for group in &mut self.groups {
            while ahead.next_if(|key| *key < group.first).is_some() {}
            if ahead.peek().is_some_and(|key| *key <= group.last) {
                *group = Group::NONE;
            }
        }
        self.merge(changes)
    }

    /// The buckets of the first `at` leaves and of the rest, which must then be hashed.
    pub fn halves(&self, at: usize) -> [Self; 2] {
        [0..at, at..self.keys.len()].map(|half| {
            let (keys, leaves) = (self.keys[half.clone()].into(), self.leaves[half].into());
            Self { keys, leaves, groups: self.groups.clone() }
        })
    }

    /// Plans the top node, and the hashes of its groups unless it `is_compact`. It must have leaves.
    pub fn plan<'a>(&'a mut self, plan: &mut Plan<'a, L>, is_compact: bool) -> Planned {
        let Self { keys, leaves, groups } = self;
        let (mut found, mut count) = ([None; BUCKET], 0);
        let top = plan_groups(keys, leaves, groups, plan, &mut |group| {
            found[count] = Some(group);
            count += 1;
        });
        // A lone group is the top node, which the tree keeps.
        let kept = if is_compact || count == 1 { 0 } else { count };
        if groups.len() != kept {
            *groups = vec![Group::NONE; kept].into();
        }
        for (group, (first, last, node)) in groups.iter_mut().zip(found.iter().flatten()) {
            (group.first, group.last) = (*first, *last);
            plan.deliver(*node, &mut group.hash);
        }
        top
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
            let sibling = hash_groups(other_keys, other_leaves, &self.groups);
            steps.push(Step { bit, sibling });
            (keys, leaves) = halves[side(key, bit)];
        }
        keys.first().copied().zip(leaves.first().cloned())
    }

    /// Leaves no spare capacity. Returns how many keys were new.
    fn merge(&mut self, changes: &[(u32, L)]) -> usize {
        let mut added = 0;
        for (key, leaf) in changes {
            match self.keys.binary_search(key) {
                Ok(at) => self.leaves[at] = leaf.clone(),
                Err(_) => added += 1,
            }
        }
        if added == 0 {
            return 0;
        }
        let mut keys = mem::take(&mut self.keys).into_vec();
        let mut leaves = mem::take(&mut self.leaves).into_vec();
        keys.reserve_exact(added);
        leaves.reserve_exact(added);
        for (key, leaf) in changes {
            if let Err(at) = keys.binary_search(key) {
                keys.insert(at, *key);
                leaves.insert(at, leaf.clone());
            }
        }
        self.keys = keys.into();
        self.leaves = leaves.into();
        added
    }
}

impl Group {
    /// It matches no keys.
    const NONE: Self = Self { first: 1, last: 0, hash: Hash([0; 32]) };

    /// The node over these leaves, if they are one of the `groups`.
    fn find<L: Leaf>(groups: &[Self], keys: &[u32], leaves: &[L]) -> Option<Node> {
        let span = (keys[0], keys[keys.len() - 1]);
        let group = groups.iter().find(|group| (group.first, group.last) == span)?;
        let sum = leaves.iter().map(|leaf| leaf.sum().expect(SOUND)).sum();
        Some(Node { hash: group.hash, sum })
    }
}

/// How these keys split, if they are more than one group.
fn split_groups(keys: &[u32]) -> Option<(u8, usize)> {
    (keys.len() > GROUP).then(|| split(keys))?
}

/// The node over these leaves.
fn hash_groups<L: Leaf>(keys: &[u32], leaves: &[L], known: &[Group]) -> Node {
    let Some((bit, at)) = split_groups(keys) else {
        return Group::find(known, keys, leaves).or_else(|| Node::over(keys, leaves)).expect(SOUND);
    };
    let left = hash_groups(&keys[..at], &leaves[..at], known);
    let right = hash_groups(&keys[at..], &leaves[at..], known);
    Node::inner(bit, &left, &right).expect(SOUND)
}

/// The same, as a plan. It reports the first and last key and the node of each group, in order.
fn plan_groups<'a, L: Leaf>(
    keys: &[u32],
    leaves: &'a [L],
    known: &[Group],
    plan: &mut Plan<'a, L>,
    report: &mut impl FnMut((u32, u32, Planned)),
) -> Planned {
    if let Some((bit, at)) = split_groups(keys) {
        let left = plan_groups(&keys[..at], &leaves[..at], known, plan, report);
        let right = plan_groups(&keys[at..], &leaves[at..], known, plan, report);
        return plan.inner(bit, left, right);
    }
    let node = match Group::find(known, keys, leaves) {
        Some(node) => plan.known(node),
        None => plan.over(keys, leaves),
    };
    report((keys[0], keys[keys.len() - 1], node));
    node
}
