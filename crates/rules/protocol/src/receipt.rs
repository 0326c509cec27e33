//! Receipts: a hub's signed word that a voucher is saved.
//!
//! A signature costs as much as a hundred hashes, so a hub signs the top of one small Merkle
//! tree over a *group* of statements. A level's odd last node moves up unchanged.
//!
//! ```text
//!            top            A proof covers a run of neighbouring statements, and holds
//!          /     \          the run's flanks: level by level, the hash on its left and
//!        o        o         then the one on its right, where they are needed.
//!       / \      / \
//!      a  [b    c]  d       For [b c] that is a, d. A receipt is a run of one.
//! ```

use alloc::{vec, vec::Vec};
use core::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountId, Amount, AttemptId, Domain, Epoch, Hash, LedgerId, ProviderId, PublicKey, SecretKey,
    Signature, encode_array,
};

/// The most statements under one signature.
pub const MAX_GROUP: usize = 1024;

const STATEMENT_TAG: u8 = 16;
const BRANCH_TAG: u8 = 17;

/// "This pair's total rose from `previous` to `total`, and the root of `epoch` will show it."
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Statement {
    pub ledger: LedgerId,
    pub account: AccountId,
    pub provider: ProviderId,
    pub previous: Amount,
    pub total: Amount,
    pub epoch: Epoch,
    /// The attempt that made the total rise. Only that attempt has bought work.
    pub attempt: AttemptId,
}

impl Statement {
    pub fn hash(&self) -> Hash {
        let mut hash = [Hash::default()];
        Hash::of_each([self.hashed()].into_iter(), &mut hash);
        hash[0]
    }

    /// The [hash](Self::hash) of each, which takes less time than one by one.
    pub fn hashes(statements: impl ExactSizeIterator<Item = Self>) -> Vec<Hash> {
        let mut hashes = vec![Hash::default(); statements.len()];
        Hash::of_each(statements.map(|statement| statement.hashed()), &mut hashes);
        hashes
    }

    #[inline]
    fn hashed(&self) -> [u8; 47] {
        encode_array(&(STATEMENT_TAG, self))
    }
}

/// Appends the level above the nodes `below`.
fn add_branches(hashes: &mut Vec<Hash>, below: Range<usize>) {
    let end = hashes.len();
    hashes.resize(end + below.len() / 2, Hash::default());
    let (known, branches) = hashes.split_at_mut(end);
    let (pairs, alone) = known[below].as_chunks::<2>();
    let alone = alone.first().copied();
    Hash::of_each(pairs.iter().map(|pair| encode_array::<65>(&(BRANCH_TAG, pair))), branches);
    hashes.extend(alone);
}

/// A statement with all that is needed to check it alone, given the hub's key (R2).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Receipt {
    pub statement: Statement,
    pub proof: GroupProof,
}

impl Receipt {
    pub fn verify(&self, hub: &PublicKey) -> Result<(), BadReceipt> {
        let group = Group::rebuild(&[self.statement.hash()], &self.proof)?;
        let signed = hub.verifies(&group.message(), &self.proof.signature);
        if signed { Ok(()) } else { Err(BadReceipt::Signature) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    #[error("the receipt's proof does not fit its place in its group: ask the hub again")]
    Shape,
    #[error("the receipt is not signed by this hub: do not serve on it")]
    Signature,
}

/// Shows that a run of statements is in a group that the hub signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct GroupProof {
    /// How many statements the group has.
    pub size: u16,
    /// Where the run starts.
    pub first: u16,
    pub flanks: Vec<Hash>,
    pub signature: Signature,
}

/// A group's tree: all of it at the hub, and the part above one run at a client.
#[derive(Clone, Debug)]
pub struct Group {
    size: usize,
    run: Range<usize>,
    /// Each level's known hashes, flanks included, from the statements up.
    hashes: Vec<Hash>,
    signature: Signature,
}

impl Group {
    /// Signs the hashes of 1 to [`MAX_GROUP`] statements.
    pub fn sign(statements: &[Hash], hub: &SecretKey) -> Self {
        let size = u16::try_from(statements.len()).expect("a group is small");
        let whole =
            GroupProof { size, first: 0, flanks: Vec::new(), signature: Signature::default() };
        let mut group = Self::rebuild(statements, &whole).expect("a group has a lawful size");
        group.signature = hub.sign(&group.message());
        group
    }

    /// Recomputes the tree above a run. The caller must still check that the hub's key verifies
    /// [`Self::message`], which it may have seen before on another connection.
    pub fn rebuild(statements: &[Hash], proof: &GroupProof) -> Result<Self, BadReceipt> {
        let (size, first) = (usize::from(proof.size), usize::from(proof.first));
        let run = first..first + statements.len();
        if run.is_empty() || run.end > size || size > MAX_GROUP {
            return Err(BadReceipt::Shape);
        }
        let mut flanks = proof.flanks.iter();
        let mut flank = || flanks.next().copied().ok_or(BadReceipt::Shape);
        let mut hashes =
            Vec::with_capacity(2 * (statements.len() + proof.flanks.len().min(20)) + 10);
        let mut below = 0..0;
        for level in Level::all(size, run.clone()) {
            let start = hashes.len();
            if level.has_left_flank() {
                hashes.push(flank()?);
            }
            if start == 0 {
                hashes.extend_from_slice(statements);
            }
            add_branches(&mut hashes, below);
            if level.has_right_flank() {
                hashes.push(flank()?);
            }
            below = start..hashes.len();
        }
        match flanks.next() {
            Some(_) => Err(BadReceipt::Shape),
            None => Ok(Self { size, run, hashes, signature: proof.signature }),
        }
    }

    /// What the hub signs: the group's size and top. Statements name their own ledger and hub.
    pub fn message(&self) -> [u8; 39] {
        let top = self.hashes.last().expect("a group is not empty");
        encode_array(&(Domain::Receipts.prefix(), self.size as u16, top))
    }

    /// The proof for part of the known run, given by places in the whole group.
    pub fn prove(&self, part: Range<usize>) -> GroupProof {
        self.prove_in(Vec::new(), part)
    }

    /// As [`Self::prove`], in the memory of an earlier proof's `flanks`.
    pub fn prove_in(&self, mut flanks: Vec<Hash>, part: Range<usize>) -> GroupProof {
        assert!(self.run.start <= part.start && part.start < part.end && part.end <= self.run.end);
        // Whether a level has a flank is a coin toss. So each place is noted, and only counted if it has.
        let (mut places, mut count) = ([0; 2 * (MAX_GROUP.ilog2() as usize + 1)], 0);
        let (first, mut start) = (part.start as u16, 0);
        let mut known = Level { width: self.size, run: self.run.clone() };
        let mut level = Level { width: self.size, run: part };
        while level.width > 1 {
            let held = known.with_flanks();
            places[count] = (start + level.run.start - held.start).wrapping_sub(1);
            count += usize::from(level.has_left_flank());
            places[count] = start + level.run.end - held.start;
            count += usize::from(level.has_right_flank());
            (start, known, level) = (start + held.len(), known.above(), level.above());
        }
        flanks.clear();
        flanks.extend(places[..count].iter().map(|place| self.hashes[*place]));
        GroupProof { size: self.size as u16, first, flanks, signature: self.signature }
    }
}

/// The nodes above a run, at one level of the tree.
struct Level {
    width: usize,
    run: Range<usize>,
}

impl Level {
    fn all(width: usize, run: Range<usize>) -> impl Iterator<Item = Self> {
        core::iter::successors(Some(Self { width, run }), |it| (it.width > 1).then(|| it.above()))
    }

    fn above(&self) -> Self {
        Self { width: self.width.div_ceil(2), run: self.run.start / 2..self.run.end.div_ceil(2) }
    }

    fn has_left_flank(&self) -> bool {
        self.run.start % 2 == 1
    }

    fn has_right_flank(&self) -> bool {
        (self.run.end % 2 == 1) & (self.run.end < self.width)
    }

    fn with_flanks(&self) -> Range<usize> {
        self.run.start - usize::from(self.has_left_flank())
            ..self.run.end + usize::from(self.has_right_flank())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{AccountIndex, HubId};

    fn statement(n: usize) -> Statement {
        Statement {
            ledger: LedgerId([1; 8]),
            account: AccountId { hub: HubId(0), index: AccountIndex(3) },
            provider: ProviderId(4),
            previous: Amount::ZERO,
            total: Amount(n as u64),
            epoch: Epoch(1),
            attempt: 9.into(),
        }
    }

    fn hashes(size: usize) -> Vec<Hash> {
        Statement::hashes((0..size).map(statement))
    }

    #[test]
    fn every_run_leads_to_the_same_top_and_yields_the_same_receipts() {
        let hub = SecretKey::from_seed([1; 32]);
        for size in 1..=19 {
            let (hashes, runs) =
                (hashes(size), (0..size).flat_map(|a| (a + 1..=size).map(move |b| a..b)));
            let whole = Group::sign(&hashes, &hub);
            for run in runs {
                let part = Group::rebuild(&hashes[run.clone()], &whole.prove(run.clone())).unwrap();
                assert_eq!(part.message(), whole.message());
                for place in run {
                    assert_eq!(part.prove(place..place + 1), whole.prove(place..place + 1));
                }
            }
        }
    }

    /// A receipt is checked one hash at a time, and a large group is hashed in lanes.
    #[test]
    fn each_receipt_of_a_large_group_leads_to_its_top() {
        for size in [37, 333, MAX_GROUP] {
            let whole = Group::sign(&hashes(size), &SecretKey::from_seed([1; 32]));
            for n in 0..size {
                let alone = Group::rebuild(&[statement(n).hash()], &whole.prove(n..n + 1));
                assert_eq!(alone.unwrap().message(), whole.message());
            }
        }
    }

    #[test]
    fn a_receipt_that_was_tampered_with_is_bad() {
        let hub = SecretKey::from_seed([1; 32]);
        let proof = Group::sign(&hashes(7), &hub).prove(2..3);
        let good = Receipt { statement: statement(2), proof };
        assert_eq!(good.verify(&hub.public()), Ok(()));
        assert_eq!(
            good.verify(&SecretKey::from_seed([2; 32]).public()),
            Err(BadReceipt::Signature)
        );
        let cases: [(fn(&mut Receipt), _); 8] = [
            (|r| r.statement.total.0 += 1, BadReceipt::Signature),
            (|r| r.statement.attempt = 1.into(), BadReceipt::Signature),
            (|r| r.proof.first = 3, BadReceipt::Signature),
            (|r| r.proof.size = 8, BadReceipt::Signature),
            (|r| r.proof.first = 7, BadReceipt::Shape),
            (|r| r.proof.size = u16::MAX, BadReceipt::Shape),
            (|r| r.proof.flanks.truncate(2), BadReceipt::Shape),
            (|r| r.proof.flanks.push(Hash::default()), BadReceipt::Shape),
        ];
        for (tamper, expected) in cases {
            let mut receipt = good.clone();
            tamper(&mut receipt);
            assert_eq!(receipt.verify(&hub.public()), Err(expected));
        }
    }
}
