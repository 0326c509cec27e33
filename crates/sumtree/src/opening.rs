//! Opening a whole page of a tree: every leaf whose key starts with the same bits.
//!
//! All the keys of a page walk the same way until they reach a subtree that lies within one page.
//! An opening is that walk and that subtree's leaves, so it yields the proof of each of those
//! keys. If the leaves are another page's, this page is empty.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    BadProof, Leaf, Node, Proof, Tree,
    proof::{Step, climb},
};

/// Page `n` holds the keys from `n * PAGE` to just below `(n + 1) * PAGE`.
pub const PAGE: u32 = 512;
/// How many leading bits the keys of a page share.
const SHARED_BITS: u8 = (u32::BITS - PAGE.ilog2()) as u8;

type Leaves<L> = [(u32, L)];

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Opening<L> {
    pub(crate) steps: Vec<Step>,
    pub(crate) leaves: Vec<(u32, L)>,
}

impl<L: Leaf> Tree<L> {
    /// Opens the page that holds `key`.
    pub fn open(&self, key: u32) -> Opening<L> {
        let Proof { mut steps, end } = self.prove(key);
        steps.retain(|step| step.bit < SHARED_BITS);
        let keys = end.into_iter().flat_map(|(found, _)| found & !(PAGE - 1)..=found | (PAGE - 1));
        let leaves = keys.filter_map(|key| Some((key, self.get(key)?.clone()))).collect();
        Opening { steps, leaves }
    }
}

impl<L: Leaf> Opening<L> {
    /// The only root that this leads to as the page that holds `key`, and that page's leaves there.
    pub fn walk(&self, key: u32) -> Result<(Node, &Leaves<L>), BadProof> {
        let page = self.leaves.first().map(|(first, _)| first / PAGE);
        let ends_well = |last: &Step| last.bit < SHARED_BITS && page.is_some();
        let sound = self.steps.is_sorted_by(|a, b| a.bit < b.bit)
            && self.steps.last().is_none_or(ends_well)
            && self.leaves.iter().all(|(key, _)| Some(key / PAGE) == page);
        if !sound {
            return Err(BadProof::NotAWalk);
        }
        let subtree = Node::root_of(&self.leaves).ok_or(BadProof::MalformedLeaf)?;
        let leaves = if page == Some(key / PAGE) { &self.leaves[..] } else { &[] };
        Ok((climb(subtree, &self.steps, key)?, leaves))
    }

    /// The proof for `key`, which is good if this opens its page.
    pub fn prove(&self, key: u32) -> Result<Proof<L>, BadProof> {
        self.walk(key)?;
        let mut subtree = Tree::new();
        subtree.update(&self.leaves);
        let Proof { steps, end } = subtree.prove(key);
        Ok(Proof { steps: [self.steps.clone(), steps].concat(), end })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Clone, Debug, PartialEq, BorshSerialize)]
    struct One;

    impl Leaf for One {
        const TAG: u8 = 2;

        fn sum(&self) -> Option<u64> {
            Some(1)
        }
    }

    fn tree(keys: &[u32]) -> Tree<One> {
        let mut tree = Tree::new();
        tree.update(&Vec::from_iter(keys.iter().map(|&key| (key, One))));
        tree
    }

    #[test]
    fn an_opening_shows_its_whole_page_and_proves_each_key() {
        let dense = Vec::from_iter(0..1300);
        for keys in [&[][..], &[7], &[0, 511, 512, 5000, u32::MAX], &dense] {
            let tree = tree(keys);
            for key in [0, 3, 511, 512, 1299, 1300, 2048, 5001, u32::MAX] {
                let opening = tree.open(key / PAGE * PAGE);
                let page = keys.iter().filter(|other| *other / PAGE == key / PAGE);
                let page = Vec::from_iter(page.map(|&key| (key, One)));
                assert_eq!(opening.walk(key), Ok((tree.root(), &page[..])));
                assert_eq!(opening.prove(key), Ok(tree.prove(key)));
            }
        }
    }

    #[test]
    fn an_opening_cannot_leave_a_leaf_out() {
        let tree = tree(&[0, 1, 2, 512]);
        let one_key = Opening { steps: tree.prove(0).steps, leaves: vec![(0, One)] };
        let mut short = tree.open(0);
        short.leaves.pop();
        let none = Opening { leaves: vec![], ..tree.open(0) };
        let two_pages = Opening { steps: vec![], leaves: [0, 1, 2, 512].map(|k| (k, One)).into() };
        for forged in [one_key, short, none, two_pages, tree.open(512)] {
            assert_ne!(forged.walk(0).map(|(top, _)| top), Ok(tree.root()), "{forged:?}");
        }
    }
}
