//! Trees against the plainest reading of their definition, and the forgeries that have broken
//! other Merkle trees.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_sumtree::{BadProof, Hash, Leaf, Node, Proof, Tree};
use proptest::prelude::*;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

#[derive(Clone, Debug, PartialEq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
struct Total<const TAG: u8 = 2>(u64);

const MALFORMED: u64 = 666_666_666_666;

impl<const TAG: u8> Leaf for Total<TAG> {
    const TAG: u8 = TAG;
    fn sum(&self) -> Option<u64> {
        (self.0 != MALFORMED).then_some(self.0)
    }
}

fn sha(value: impl BorshSerialize) -> Hash {
    Hash(Sha256::digest(borsh::to_vec(&value).unwrap()).into())
}

fn leaf(key: u32, total: u64) -> Node {
    Node { hash: sha((2u8, key, total, total)), sum: total }
}

/// Wraps, as a forger would.
fn inner(bit: u8, left: Node, right: Node) -> Node {
    Node { hash: sha((1u8, bit, left, right)), sum: left.sum.wrapping_add(right.sum) }
}

fn reference(leaves: &[(u32, u64)], bit: u8) -> Node {
    match *leaves {
        [] => return Node { hash: sha(0u8), sum: 0 },
        [(key, total)] => return leaf(key, total),
        _ => {}
    }
    let (left, right): (Vec<_>, Vec<_>) = leaves.iter().partition(|l| (l.0 << bit) >> 31 == 0);
    if left.is_empty() || right.is_empty() {
        return reference(leaves, bit + 1);
    }
    inner(bit, reference(&left, bit + 1), reference(&right, bit + 1))
}

fn totals(leaves: &[(u32, u64)]) -> Vec<(u32, Total)> {
    leaves.iter().map(|&(key, total)| (key, Total(total))).collect()
}

fn tree(leaves: &[(u32, u64)]) -> Tree<Total> {
    let mut tree = Tree::new();
    tree.update(&totals(leaves));
    tree
}

fn encode(steps: &[(u8, Node)], end: (u32, u64)) -> Vec<u8> {
    let mut bytes = vec![steps.len() as u8 + 1];
    steps.iter().for_each(|step| bytes.extend(borsh::to_vec(step).unwrap()));
    bytes.extend(borsh::to_vec(&end).unwrap());
    bytes
}

/// What a hand-made proof shows under `root` for `key`.
fn shows(
    root: Node,
    key: u32,
    steps: &[(u8, Node)],
    end: (u32, u64),
) -> Result<Option<u64>, BadProof> {
    let proof: Proof<Total> = borsh::from_slice(&encode(steps, end)).unwrap();
    Ok(proof.verify(&root, key)?.map(|total| total.0))
}

/// Keys that are dense, clustered, scattered, or near the top of the range.
fn changes() -> impl Strategy<Value = BTreeMap<u32, u64>> {
    let ranges = vec![0..=99, 0..=3_000, 70_000..=70_200, 0..=u32::MAX, u32::MAX - 99..=u32::MAX];
    (prop::sample::select(ranges), prop::sample::select(vec![3, 90, 200]))
        .prop_flat_map(|(keys, most)| prop::collection::btree_map(keys, 0..1u64 << 32, 0..most))
}

proptest! {
    #[test]
    fn a_tree_is_its_leaves_whatever_its_history(epochs in prop::collection::vec(changes(), 1..12)) {
        let (mut tree, mut all) = (Tree::new(), BTreeMap::new());
        for changes in epochs {
            tree.update(&totals(&Vec::from_iter(changes.clone())));
            all.extend(changes);
            let leaves = Vec::from_iter(all.clone());
            prop_assert_eq!(tree.root(), reference(&leaves, 0));
            prop_assert_eq!(Node::root_of(&totals(&leaves)), Some(tree.root()));
            prop_assert_eq!(tree.len(), leaves.len());
            prop_assert_eq!(Vec::from_iter(tree.iter().map(|(key, total)| (key, total.0))), leaves);
        }
        let keys = || all.keys().flat_map(|key| [*key, key ^ 1, key ^ 1 << 20]).chain([0]);
        let together = Tree::get_each(keys().map(|key| (&tree, key)));
        prop_assert_eq!(together, Vec::from_iter(keys().map(|key| tree.get(key))));
        for key in keys() {
            let expected = all.get(&key).map(|&total| Total(total));
            let proof = tree.prove(key);
            prop_assert_eq!(tree.get(key), expected.as_ref());
            prop_assert_eq!(proof.verify(&tree.root(), key), Ok(expected.as_ref()));
            prop_assert_eq!(borsh::from_slice::<Proof<Total>>(&borsh::to_vec(&proof)?)?, proof);
        }
    }
}

#[test]
fn hashes_are_sha256_at_every_length() {
    let bytes = Vec::from_iter(0..=255u8);
    for len in 0..bytes.len() {
        let (head, tail) = bytes[..len].split_at(len / 3);
        assert_eq!(Hash::of(&[head, tail]).0, Sha256::digest(&bytes[..len])[..], "{len} bytes");
    }
}

#[test]
fn trees_of_any_size_can_be_updated_together() {
    let sizes = [0, 1, 3000, 2, 9, 255, 700, 49, 0, 257];
    let (mut trees, mut all) = (sizes.map(|_| Tree::new()), sizes.map(|_| BTreeMap::new()));
    for (step, total) in [(6, 1), (60, 2), (4, 3), (600, 4)] {
        let changes = |size: u32| Vec::from_iter((0..6 * size).step_by(step).map(|it| (it, total)));
        let (before, roots) = (trees.clone(), trees.each_ref().map(Tree::root));
        Tree::update_each(trees.iter_mut().zip(sizes.map(|size| totals(&changes(size)))));
        for ((tree, all), size) in trees.iter().zip(&mut all).zip(sizes) {
            all.extend(changes(size));
            assert_eq!(tree.root(), reference(&Vec::from_iter(all.clone()), 0), "{size} by {step}");
            assert!(all.keys().all(|key| tree.prove(*key).verify(&tree.root(), *key).is_ok()));
        }
        assert_eq!(before.each_ref().map(Tree::root), roots);
    }
}

#[test]
fn a_long_leaf_is_hashed_whole() {
    #[derive(Clone, BorshSerialize)]
    struct Long([u8; 200]);
    impl Leaf for Long {
        const TAG: u8 = 15;
        fn sum(&self) -> Option<u64> {
            Some(3)
        }
    }
    let root = Node::root_of(&[(9, Long([7; 200]))]).unwrap();
    assert_eq!(root.hash, sha((15u8, 9u32, [7u8; 200], 3u64)));
    assert_eq!(Tree::of(&[(9, Long([7; 200]))]).unwrap().root(), root);
}

#[test]
fn two_owners_cannot_be_told_different_splits_of_one_total() {
    // Leaves of 5 and 7 under a root of 7: one owner is told its sibling is 2, the other 0.
    let (five, seven) = (leaf(0, 5), leaf(1, 7));
    let (as_two, as_zero) = (Node { sum: 2, ..seven }, Node { sum: 0, ..five });
    for root in [inner(31, five, as_two), inner(31, as_zero, seven)] {
        let first = shows(root, 0, &[(31, as_two)], (0, 5));
        let second = shows(root, 1, &[(31, as_zero)], (1, 7));
        assert_ne!(first.is_ok(), second.is_ok());
    }
}

#[test]
fn forged_proofs_are_refused() {
    use BadProof::*;
    let (a, b, c, huge) = (leaf(0, 5), leaf(1, 7), leaf(2, 9), leaf(1, u64::MAX));
    let root = inner(30, inner(31, a, b), c);
    let walk = [(30, c), (31, b)];
    assert_eq!(shows(root, 0, &walk, (0, 5)), Ok(Some(5)));
    let padded = inner(30, inner(31, a, b), inner(31, c, c));
    let (twice, upward) = (inner(31, inner(31, a, b), c), inner(31, inner(30, a, c), b));
    let cases = [
        ("a raised leaf", shows(root, 0, &walk, (0, 6)), WrongRoot),
        ("a root with another sum", shows(Node { sum: 20, ..root }, 0, &walk, (0, 5)), WrongRoot),
        ("a neighbour's proof as absence", shows(root, 1, &walk, (0, 5)), WrongRoot),
        ("a leaf under another key", shows(root, 4, &walk, (4, 5)), WrongRoot),
        ("another crit bit", shows(root, 0, &[(29, c), (31, b)], (0, 5)), WrongRoot),
        ("a walk cut short", shows(root, 0, &walk[..1], (0, 12)), WrongRoot),
        ("a repeated last leaf", shows(padded, 0, &walk, (0, 5)), WrongRoot),
        ("sums that wrap", shows(inner(31, a, huge), 0, &[(31, huge)], (0, 5)), Overflow),
        ("a bit used twice", shows(twice, 0, &[(31, c), (31, b)], (0, 5)), NotAWalk),
        ("bits out of order", shows(upward, 0, &[(31, b), (30, c)], (0, 5)), NotAWalk),
        ("a bit past the key", shows(inner(32, a, b), 0, &[(32, b)], (0, 5)), NotAWalk),
        ("a malformed leaf", shows(leaf(0, MALFORMED), 0, &[], (0, MALFORMED)), MalformedLeaf),
        ("a leaf in the empty tree", shows(Node::EMPTY, 0, &[], (0, 0)), WrongRoot),
    ];
    for (name, outcome, expected) in cases {
        assert_eq!(outcome, Err(expected), "{name}");
    }
    assert_eq!(tree(&[]).prove(0).verify(&root, 0), Err(WrongRoot), "a tree passed off as empty");
}

#[test]
fn a_key_planted_twice_has_one_answer() {
    let (first, second) = (leaf(0, 5), leaf(0, 7));
    let root = inner(31, first, second);
    assert_eq!(shows(root, 0, &[(31, second)], (0, 5)), Ok(Some(5)));
    assert_eq!(shows(root, 0, &[(31, first)], (0, 7)), Err(BadProof::WrongRoot));
}

#[test]
fn one_kind_of_leaf_cannot_pass_as_another() {
    let tree = tree(&[(0, 5), (1, 7)]);
    let other: Proof<Total<3>> =
        borsh::from_slice(&borsh::to_vec(&tree.prove(0)).unwrap()).unwrap();
    assert_eq!(other.verify(&tree.root(), 0), Err(BadProof::WrongRoot));
}

#[test]
fn every_bit_of_a_proof_matters() {
    let tree = tree(&Vec::from_iter((0..64).map(|key| (key, 10))));
    let bytes = borsh::to_vec(&tree.prove(37)).unwrap();
    assert_eq!(bytes.len(), 1 + 6 * 41 + 4 + 8);
    for bit in 0..bytes.len() * 8 {
        let mut bytes = bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        let proof = borsh::from_slice::<Proof<Total>>(&bytes);
        assert!(!proof.is_ok_and(|proof| proof.verify(&tree.root(), 37).is_ok()), "bit {bit}");
    }
}

#[test]
fn the_deepest_walk_decodes_and_a_longer_one_does_not() {
    let keys = [0].into_iter().chain((0..32).map(|bit| 1 << bit));
    let deepest = tree(&Vec::from_iter(keys.map(|key| (key, 1)))).prove(0);
    assert_eq!(borsh::from_slice(&borsh::to_vec(&deepest).unwrap()).ok(), Some(deepest));
    assert!(borsh::from_slice::<Proof<Total>>(&encode(&[(0, Node::EMPTY); 33], (0, 0))).is_err());
}

#[test]
fn a_walk_from_json_cannot_end_at_padding() {
    let tree = tree(&[(0, 5), (1, 7)]);
    let mut json = serde_json::to_value(tree.prove(0)).unwrap();
    assert_eq!(json["steps"][0]["sibling"]["hash"], leaf(1, 7).hash.to_string());
    json["end"] = serde_json::Value::Null;
    let proof: Proof<Total> = serde_json::from_value(json).unwrap();
    assert_eq!(proof.verify(&inner(31, Node::EMPTY, leaf(1, 7)), 0), Err(BadProof::NotAWalk));
}

#[test]
fn untrusted_leaves_may_have_no_root() {
    let cases: [&[(u32, u64)]; 4] =
        [&[(1, 1), (0, 1)], &[(1, 1), (1, 1)], &[(0, MALFORMED)], &[(0, 1), (1, u64::MAX)]];
    for leaves in cases {
        assert_eq!(Node::root_of(&totals(leaves)), None, "{leaves:?}");
    }
}

proptest! {
    #[test]
    fn a_clone_keeps_its_leaves_and_changes_since_finds_exactly_what_differs(
        shift in 0_u32..22,
        before in prop::collection::btree_map(0_u32..1000, 0_u64..3, 0..400),
        changes in prop::collection::btree_map(0_u32..1024, 0_u64..3, 0..400),
    ) {
        let spread = |leaves: &BTreeMap<u32, u64>| -> Vec<(u32, u64)> {
            leaves.iter().map(|(key, total)| (key << shift, *total)).collect()
        };
        let old = tree(&spread(&before));
        let mut new = old.clone();
        new.update(&totals(&spread(&changes)));

        let kept: Vec<_> = old.iter().map(|(key, leaf)| (key, leaf.0)).collect();
        prop_assert_eq!(&kept, &spread(&before));
        prop_assert_eq!(old.root(), reference(&kept, 0));
        prop_assert_eq!(new.len(), new.iter().count());
        for (from, to) in [(&old, &new), (&new, &old)] {
            let differing = to.iter().filter(|(key, leaf)| from.get(*key) != Some(leaf));
            prop_assert!(to.changes_since(from).eq(differing));
        }
    }
}
