//! What a hub stores outside itself before it posts a root, so that it can die (R13).
//!
//! ```text
//! <ledger>/<hub>/roots/<epoch>   a Summary: every account and provider leaf.   Public.
//! <ledger>/<hub>/pairs/<hash>    a Part: a run of the pairs that changed.      Not public.
//! ```
//!
//! One summary is enough for every claim, withdrawal, refund and audit of its root. A provider's
//! pairs take a walk back through summaries. Nothing here is trusted: the root on the ledger
//! vouches for the leaves, and parts are named by their hashes, so two leaders never clash.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_sumtree::{Leaf, Tree};

use crate::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, HubId, LedgerId, Node, ProviderId,
    ProviderLeaf, Root, encode,
};

const SUMMARY_MAGIC: [u8; 8] = *b"MLsumma1";
const PART_MAGIC: [u8; 8] = *b"MLpairs1";
/// The most pairs in a part, which is then 4 MiB.
pub const PART_ROWS: usize = 1 << 18;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadArchive {
    #[error("the archive's object is damaged, or of another version: try another copy")]
    Damaged,
    #[error("the archive's leaves are not those of this root: demand them on the ledger")]
    WrongLeaves,
}

/// Stored after all its parts, so that whoever finds it finds them.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub root: Root,
    pub accounts: Vec<(u32, AccountLeaf)>,
    pub providers: Vec<(u32, ProviderLeaf)>,
    /// The parts hold every pair that changed after this earlier epoch. With 0, that is every pair.
    pub since: Epoch,
    pub parts: Vec<PartName>,
}

/// A part's hash, and the first and last provider that it has pairs of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartName {
    pub hash: Hash,
    pub first: ProviderId,
    pub last: ProviderId,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PairRow {
    pub provider: ProviderId,
    pub account: AccountIndex,
    pub total: Amount,
}

impl Summary {
    pub fn path(ledger: LedgerId, hub: HubId, epoch: Epoch) -> String {
        format!("{ledger}/{hub}/roots/{:010}", epoch.0)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(SUMMARY_MAGIC, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadArchive> {
        // Each step back must get somewhere, or a walk would never end.
        let sound = |summary: &Self| summary.since < summary.root.epoch;
        decode(SUMMARY_MAGIC, bytes).ok().filter(sound).ok_or(BadArchive::Damaged)
    }

    /// The trees under `root`, which the caller has from the ledger.
    pub fn trees(
        &self,
        root: &Root,
    ) -> Result<(Tree<AccountLeaf>, Tree<ProviderLeaf>), BadArchive> {
        Ok((rebuild(&self.accounts, root.accounts)?, rebuild(&self.providers, root.providers)?))
    }
}

impl PartName {
    /// Encodes up to [`PART_ROWS`] rows, sorted by provider and account. `None` if there are none.
    pub fn pack(rows: &[PairRow]) -> Option<(Self, Vec<u8>)> {
        let (first, last) = (rows.first()?.provider, rows.last()?.provider);
        let bytes = encode(&(PART_MAGIC, rows));
        Some((Self { hash: Hash::of(&[&bytes]), first, last }, bytes))
    }

    pub fn path(&self, ledger: LedgerId, hub: HubId) -> String {
        format!("{ledger}/{hub}/pairs/{}", self.hash)
    }

    pub fn unpack(&self, bytes: &[u8]) -> Result<Vec<PairRow>, BadArchive> {
        if Hash::of(&[bytes]) != self.hash {
            return Err(BadArchive::Damaged);
        }
        decode(PART_MAGIC, bytes)
    }
}

fn decode<T: BorshDeserialize>(magic: [u8; 8], bytes: &[u8]) -> Result<T, BadArchive> {
    let body = bytes.strip_prefix(&magic).ok_or(BadArchive::Damaged)?;
    borsh::from_slice(body).map_err(|_| BadArchive::Damaged)
}

/// The tree of `leaves`, if its root is `top`.
pub fn rebuild<L: Leaf>(leaves: &[(u32, L)], top: Node) -> Result<Tree<L>, BadArchive> {
    if Node::root_of(leaves) != Some(top) {
        return Err(BadArchive::WrongLeaves);
    }
    let mut tree = Tree::new();
    tree.update(leaves);
    Ok(tree)
}
