//! A whole tree in memory, which rehashes only what changes.
//!
//! A subtree of few leaves is one [`Bucket`]. Buckets are invisible in roots and proofs.

use std::{iter, mem, ptr, sync::Arc};

use crate::bucket::{BUCKET, Bucket};
use crate::node::{Leaf, Node, crit_bit, side, split};
use crate::plan::{Plan, Planned};
use crate::proof::{Proof, Step};

/// A subtree with this many changes is hashed by itself, which bounds every plan.
const CHANGES_HASHED_ALONE: usize = 256;

/// How many walks [`Tree::get_each`] takes in step. A processor can wait for about this many cache
/// misses at once.
const WALKS: usize = 32;

/// A Merkle-sum tree. Leaves are added or replaced, never removed.
///
/// It is a persistent data structure: a clone takes constant time and shares the nodes below the top
/// with the original, and an update copies only the shared paths that it changes.
#[derive(Clone, Debug)]
pub struct Tree<L> {
    top: Subtree<L>,
    is_compact: bool,
}

#[derive(Clone, Debug)]
struct Subtree<L> {
    node: Node,
    /// Only during an update: its node has yet to be hashed.
    is_stale: bool,
    shape: Shape<L>,
}

#[derive(Clone, Debug)]
enum Shape<L> {
    Bucket(Bucket<L>),
    /// All keys below agree with `prefix` in the bits before `bit`.
    Fork {
        prefix: u32,
        bit: u8,
        len: usize,
        children: [Arc<Subtree<L>>; 2],
    },
}

impl<L: Leaf> Tree<L> {
    pub fn new() -> Self {
        Tree { top: Subtree::empty(), is_compact: false }
    }

    /// The tree of leaves from someone who is not trusted. `None` where [`Self::update`] would panic.
    pub fn of(leaves: &[(u32, L)]) -> Option<Self> {
        leaves.iter().try_fold(0_u64, |sum, (_, leaf)| sum.checked_add(leaf.sum()?))?;
        leaves.is_sorted_by(|a, b| a.0 < b.0).then(|| {
            let mut tree = Self::new();
            tree.update(leaves);
            tree
        })
    }

    pub fn root(&self) -> Node {
        self.top.node
    }

    pub fn len(&self) -> usize {
        self.top.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Inserts or replaces leaves.
    ///
    /// # Panics
    /// Unless the keys strictly ascend, the leaves are well formed and the tree's sum fits in a
    /// `u64`. [`Self::of`] takes leaves that may not.
    pub fn update(&mut self, changes: &[(u32, L)]) {
        Self::update_each([(self, changes)]);
    }

    /// As [`Self::update`], for many trees. Their nodes are hashed together, which is faster.
    pub fn update_each<'a>(
        updates: impl IntoIterator<Item = (&'a mut Self, impl AsRef<[(u32, L)]>)>,
    ) where
        L: 'a,
    {
        let mut plan = Plan::new();
        for (Self { top, is_compact }, changes) in updates {
            let changes = changes.as_ref();
            assert!(changes.is_sorted_by(|a, b| a.0 < b.0), "changes strictly ascend by key");
            top.update(changes, *is_compact);
            top.plan(&mut plan, *is_compact);
            if plan.is_full() {
                plan.run();
            }
        }
        plan.run();
    }

    /// From now on the tree keeps no hashes inside its buckets. That saves about 8 bytes a leaf, and
    /// a scattered change takes about three times as much hashing.
    pub fn keep_compact(&mut self) {
        if !mem::replace(&mut self.is_compact, true) {
            self.top.forget_groups();
        }
    }

    pub fn get(&self, key: u32) -> Option<&L> {
        self.top.get(key)
    }

    /// As [`Self::get`], for many keys in any trees.
    ///
    /// In large trees, each step of a walk is a cache miss. So several walks take each step together,
    /// and their misses overlap.
    pub fn get_each<'a>(lookups: impl Iterator<Item = (&'a Self, u32)>) -> Vec<Option<&'a L>> {
        let mut walks = Vec::from_iter(lookups.map(|(tree, key)| (&tree.top, key)));
        let mut found = Vec::with_capacity(walks.len());
        for walks in walks.chunks_mut(WALKS) {
            // Counting, unlike `any`, reads every subtree without waiting for the one before.
            while walks.iter().filter(|(subtree, _)| subtree.is_fork()).count() > 0 {
                for (subtree, key) in &mut *walks {
                    if let Shape::Fork { bit, children, .. } = &subtree.shape {
                        *subtree = &children[side(*key, *bit)];
                    }
                }
            }
            found.extend(walks.iter().map(|(bucket, key)| bucket.get(*key)));
        }
        found
    }

    /// The leaves, in the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (u32, &L)> {
        let mut ahead = vec![&self.top];
        let buckets = iter::from_fn(move || {
            loop {
                match &ahead.pop()?.shape {
                    Shape::Bucket(Bucket { keys, leaves, .. }) => {
                        return Some(keys.iter().copied().zip(leaves));
                    }
                    Shape::Fork { children, .. } => ahead.extend([&*children[1], &*children[0]]),
                }
            }
        });
        buckets.flatten()
    }

    /// The leaves that `old` lacks or holds with another value, in the order of their keys.
    ///
    /// It skips each subtree whose hash is the same in both, so its cost follows the changes.
    pub fn changes_since<'a>(&'a self, old: &'a Self) -> impl Iterator<Item = (u32, &'a L)>
    where
        L: PartialEq,
    {
        let mut ahead = vec![(&self.top, &old.top)];
        let buckets = iter::from_fn(move || {
            loop {
                let (new, old) = ahead.pop()?;
                // A shared subtree need not even be read, which saves a cache miss.
                if ptr::eq(new, old) || new.node == old.node {
                    continue;
                }
                match &new.shape {
                    Shape::Bucket(Bucket { keys, leaves, .. }) => {
                        let bucket = keys.iter().copied().zip(leaves).enumerate();
                        let differs = move |(place, (key, leaf))| {
                            (old.get_near(key, place) != Some(leaf)).then_some((key, leaf))
                        };
                        return Some(bucket.filter_map(differs));
                    }
                    Shape::Fork { prefix, bit, children, .. } => {
                        let [left, right] = old.halves(*prefix, *bit);
                        ahead.extend([(&*children[1], right), (&*children[0], left)]);
                    }
                }
            }
        });
        buckets.flatten()
    }

    /// Proves what the tree holds under `key`, or that it holds nothing there.
    pub fn prove(&self, key: u32) -> Proof<L> {
        let mut steps = Vec::new();
        let bucket = self.top.descend(key, |step| steps.push(step));
        let end = bucket.prove(key, &mut steps);
        Proof { steps, end }
    }
}

impl<L: Leaf> Default for Tree<L> {
    fn default() -> Self {
        Tree::new()
    }
}

impl<L: Leaf> Subtree<L> {
    fn empty() -> Self {
        Subtree { node: Node::EMPTY, is_stale: false, shape: Shape::Bucket(Bucket::empty()) }
    }

    fn len(&self) -> usize {
        match &self.shape {
            Shape::Bucket(bucket) => bucket.keys.len(),
            Shape::Fork { len, .. } => *len,
        }
    }

    fn is_fork(&self) -> bool {
        matches!(self.shape, Shape::Fork { .. })
    }

    fn get(&self, key: u32) -> Option<&L> {
        self.descend(key, |_| ()).get(key)
    }

    /// As [`Self::get`], but with no search if this is a bucket that has `key` at `place`.
    fn get_near(&self, key: u32, place: usize) -> Option<&L> {
        match &self.shape {
            Shape::Bucket(bucket) if bucket.keys.get(place) == Some(&key) => {
                Some(&bucket.leaves[place])
            }
            _ => self.get(key),
        }
    }

    /// Follows `key` down to a bucket, reporting each fork on the way.
    fn descend(&self, key: u32, mut passed: impl FnMut(Step)) -> &Bucket<L> {
        let mut subtree = self;
        loop {
            match &subtree.shape {
                Shape::Bucket(bucket) => return bucket,
                &Shape::Fork { bit, ref children, .. } => {
                    passed(Step { bit, sibling: children[1 - side(key, bit)].node });
                    subtree = &children[side(key, bit)];
                }
            }
        }
    }

    /// For each child of another tree's fork, a subtree of this one that has all of our keys that
    /// belong in that child.
    fn halves(&self, prefix: u32, bit: u8) -> [&Self; 2] {
        match &self.shape {
            Shape::Fork { bit: ours, children, .. } if *ours < bit => {
                children[side(prefix, *ours)].halves(prefix, bit)
            }
            Shape::Fork { bit: ours, children, .. } if *ours == bit => [&children[0], &children[1]],
            _ => [self, self],
        }
    }

    fn forget_groups(&mut self) {
        match &mut self.shape {
            Shape::Bucket(bucket) => bucket.forget_groups(),
            Shape::Fork { children, .. } => {
                children.iter_mut().for_each(|child| Arc::make_mut(child).forget_groups());
            }
        }
    }

    /// Applies `changes`, and returns how many of their keys were new. It may be left stale.
    fn update(&mut self, changes: &[(u32, L)], is_compact: bool) -> usize {
        let (Some(&(first, _)), Some(&(last, _))) = (changes.first(), changes.last()) else {
            return 0;
        };
        self.widen(first, last);
        self.is_stale = true;
        let added = match &mut self.shape {
            Shape::Bucket(bucket) if bucket.keys.len() + changes.len() <= 2 * BUCKET => {
                let added = bucket.update(changes);
                self.split_if_large();
                added
            }
            // Halving a flood of changes until they are few keeps every copy bucket-sized.
            Shape::Bucket(Bucket { keys, .. }) => {
                let low = keys.first().map_or(first, |&key| key.min(first));
                let high = keys.last().map_or(last, |&key| key.max(last));
                self.fork(low, crit_bit(low, high));
                self.update(changes, is_compact)
            }
            Shape::Fork { bit, len, children, .. } => {
                let at = changes.partition_point(|&(key, _)| side(key, *bit) == 0);
                let mut added = 0;
                for (child, changes) in children.iter_mut().zip([&changes[..at], &changes[at..]]) {
                    if !changes.is_empty() {
                        added += Arc::make_mut(child).update(changes, is_compact);
                    }
                }
                *len += added;
                added
            }
        };
        if changes.len() >= CHANGES_HASHED_ALONE {
            let mut plan = Plan::new();
            self.plan(&mut plan, is_compact);
            plan.run();
        }
        added
    }

    /// Has `plan` hash all that is stale.
    fn plan<'a>(&'a mut self, plan: &mut Plan<'a, L>, is_compact: bool) -> Planned {
        let Self { node, is_stale, shape } = self;
        if !mem::take(is_stale) {
            return plan.known(*node);
        }
        let planned = match shape {
            Shape::Bucket(bucket) => bucket.plan(plan, is_compact),
            Shape::Fork { bit, children, .. } => {
                let [left, right] = children.each_mut().map(|child| match child.is_stale {
                    true => Arc::make_mut(child).plan(plan, is_compact),
                    false => plan.known(child.node),
                });
                plan.inner(*bit, left, right)
            }
        };
        node.sum = plan.sum(planned);
        plan.deliver(planned, &mut node.hash);
        planned
    }

    /// Puts a new fork above this one if keys from `first` to `last` do not all belong below it.
    /// The new fork's other child is empty until the caller fills it.
    fn widen(&mut self, first: u32, last: u32) {
        let Shape::Fork { prefix, bit: old, len, .. } = self.shape else { return };
        let bit = crit_bit(prefix, first).min(crit_bit(prefix, last));
        if bit < old {
            let mut children = [Subtree::empty(), Subtree::empty()];
            mem::swap(self, &mut children[side(prefix, bit)]);
            self.shape = Shape::Fork { prefix, bit, len, children: children.map(Arc::new) };
        }
    }

    /// Splits a bucket in two at `bit`. A half may be empty until the caller fills it.
    fn fork(&mut self, prefix: u32, bit: u8) {
        let Shape::Bucket(bucket) = &self.shape else { return };
        let at = bucket.keys.partition_point(|&key| side(key, bit) == 0);
        let children = bucket.halves(at).map(|half| {
            let shape = Shape::Bucket(half);
            let mut child = Subtree { node: Node::EMPTY, is_stale: true, shape };
            child.split_if_large();
            Arc::new(child)
        });
        self.shape = Shape::Fork { prefix, bit, len: bucket.keys.len(), children };
    }

    fn split_if_large(&mut self) {
        if let Shape::Bucket(Bucket { keys, .. }) = &self.shape
            && keys.len() > BUCKET
            && let Some((bit, _)) = split(keys)
        {
            self.fork(keys[0], bit);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, PartialEq, borsh::BorshSerialize)]
    struct Total(u64);

    impl Leaf for Total {
        const TAG: u8 = 2;

        fn sum(&self) -> Option<u64> {
            Some(self.0)
        }
    }

    fn group_count(subtree: &Subtree<Total>) -> usize {
        match &subtree.shape {
            Shape::Bucket(bucket) => bucket.group_count(),
            Shape::Fork { children, .. } => children.iter().map(|it| group_count(it)).sum(),
        }
    }

    #[test]
    fn a_compact_tree_keeps_no_groups_and_has_the_same_roots_and_proofs() {
        let (mut usual, mut compact) = (Tree::new(), Tree::new());
        for step in [97, 13, 500, 7, 3000, 1] {
            let keys = (0..6000 - 3000 / step).step_by(step as usize);
            let changes = Vec::from_iter(keys.map(|key| (key, Total(step.into()))));
            usual.update(&changes);
            compact.update(&changes);
            compact.keep_compact();
            assert_eq!((compact.root(), group_count(&compact.top)), (usual.root(), 0));
            assert!(group_count(&usual.top) > 0);
            assert!((0..6000).step_by(91).all(|key| compact.prove(key) == usual.prove(key)));
        }
    }
}
