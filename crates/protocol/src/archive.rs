//! What a hub stores outside itself before it posts a root, so that it can die (R13).
//!
//! ```text
//! <ledger>/<hub>/roots/<epoch>          a Summary: every account and provider leaf.   Public.
//! <ledger>/<hub>/pairs/<epoch>          an Index of that epoch's parts.               Not public.
//! <ledger>/<hub>/pairs/<epoch>-<hash>   a part: the Runs of some providers.           Not public.
//! ```
//!
//! One summary is enough for every claim, withdrawal, refund and audit of its root. An epoch's parts
//! hold the pairs that it changed, and all the pairs of the providers whose turn it is. So a root's
//! pairs are all within [`CYCLE`] epochs, and no root is much larger than its changes.
//!
//! Nothing here is trusted: the root on the ledger vouches for the leaves. Parts are named by their
//! hashes, so two leaders never clash.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_sumtree::{Crown, Leaf, Tree};
use unsigned_varint::{decode as read, encode as write};

use crate::{
    AccountLeaf, Amount, Epoch, Hash, HubId, LedgerId, Node, PairLeaf, ProviderId, ProviderLeaf,
    Root, encode,
};

const SUMMARY_MAGIC: [u8; 8] = *b"MLsumma2";
const INDEX_MAGIC: [u8; 8] = *b"MLindex2";
const PART_MAGIC: [u8; 8] = *b"MLpairs3";
/// Each provider's turn comes once in so many epochs.
pub const CYCLE: u32 = 16;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadArchive {
    #[error("the archive's object is damaged, or of another version: try another copy")]
    Damaged,
    #[error("the archive's leaves are not those of this root: demand them on the ledger")]
    WrongLeaves,
}

/// Stored last, so that whoever finds it finds the index and the parts.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Summary {
    pub root: Root,
    pub accounts: Vec<(u32, AccountLeaf)>,
    pub providers: Vec<(u32, ProviderLeaf)>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Index {
    /// The id of the epoch's root.
    pub root: Hash,
    /// Whether the parts hold every pair, so that no earlier epoch is needed.
    pub complete: bool,
    pub parts: Vec<PartName>,
}

/// A part's hash, and the first and last provider that it has a run of.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PartName {
    pub hash: Hash,
    pub first: ProviderId,
    pub last: ProviderId,
}

/// Pairs of one provider, in the order of accounts. Each is two varints: how many accounts were
/// skipped since the last, and its total.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Run {
    pub provider: ProviderId,
    bytes: Vec<u8>,
    /// Of all its pairs in that epoch's root, whichever of them are here.
    pub crown: Crown,
}

/// Whether `epoch` stores all of the provider's pairs, changed or not.
pub fn is_turn(provider: ProviderId, epoch: Epoch) -> bool {
    provider.0 % CYCLE == epoch.0 % CYCLE
}

/// The folders that hold a hub's objects: the summaries', and the rest's.
pub fn folders(ledger: LedgerId, hub: HubId) -> [String; 2] {
    ["roots", "pairs"].map(|kind| format!("{ledger}/{hub}/{kind}"))
}

/// The epoch that the object at `path` belongs to.
pub fn epoch_of(path: &str) -> Option<Epoch> {
    path.rsplit('/').next()?.get(..10)?.parse().ok().map(Epoch)
}

impl Summary {
    pub fn new(root: Root, accounts: &Tree<AccountLeaf>, providers: &Tree<ProviderLeaf>) -> Self {
        let accounts = accounts.iter().map(|(index, leaf)| (index, *leaf)).collect();
        let providers = providers.iter().map(|(id, leaf)| (id, *leaf)).collect();
        Self { root, accounts, providers }
    }

    pub fn path(ledger: LedgerId, hub: HubId, epoch: Epoch) -> String {
        format!("{}/{:010}", folders(ledger, hub)[0], epoch.0)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(SUMMARY_MAGIC, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadArchive> {
        decode(SUMMARY_MAGIC, bytes)
    }

    /// The trees under `root`, which the caller has from the ledger.
    pub fn trees(
        &self,
        root: &Root,
    ) -> Result<(Tree<AccountLeaf>, Tree<ProviderLeaf>), BadArchive> {
        Ok((rebuild(&self.accounts, root.accounts)?, rebuild(&self.providers, root.providers)?))
    }
}

impl Index {
    pub fn path(ledger: LedgerId, hub: HubId, epoch: Epoch) -> String {
        format!("{}/{:010}", folders(ledger, hub)[1], epoch.0)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(INDEX_MAGIC, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadArchive> {
        let sound = |index: &Self| index.parts.iter().all(|part| part.first <= part.last);
        decode(INDEX_MAGIC, bytes).ok().filter(sound).ok_or(BadArchive::Damaged)
    }
}

impl PartName {
    /// Encodes runs that are in the order of providers. `None` if there are none.
    pub fn pack(runs: &[Run]) -> Option<(Self, Vec<u8>)> {
        let (first, last) = (runs.first()?.provider, runs.last()?.provider);
        let bytes = encode(&(PART_MAGIC, runs));
        Some((Self { hash: Hash::of(&[&bytes]), first, last }, bytes))
    }

    pub fn path(&self, ledger: LedgerId, hub: HubId, epoch: Epoch) -> String {
        format!("{}-{}", Index::path(ledger, hub, epoch), self.hash)
    }

    pub fn unpack(&self, bytes: &[u8]) -> Result<Vec<Run>, BadArchive> {
        if Hash::of(&[bytes]) != self.hash {
            return Err(BadArchive::Damaged);
        }
        decode(PART_MAGIC, bytes)
    }
}

impl Run {
    /// All of a provider's pairs.
    pub fn whole(provider: ProviderId, tree: &Tree<PairLeaf>) -> Self {
        Self::pack(provider, tree, tree.iter().map(|(account, leaf)| (account, *leaf)))
    }

    /// `pairs` are some of `tree`, and strictly ascend by account.
    pub fn pack(
        provider: ProviderId,
        tree: &Tree<PairLeaf>,
        pairs: impl Iterator<Item = (u32, PairLeaf)>,
    ) -> Self {
        let (mut bytes, mut next, mut buffer) = (Vec::new(), 0, write::u64_buffer());
        for (account, PairLeaf { total }) in pairs {
            for number in [u64::from(account) - next, total.0] {
                bytes.extend(write::u64(number, &mut buffer).iter().copied());
            }
            next = u64::from(account) + 1;
        }
        bytes.shrink_to_fit();
        Self { provider, bytes, crown: tree.crown() }
    }

    /// About how many bytes it takes in a part.
    pub fn size(&self) -> usize {
        self.bytes.len() + self.crown.size() + 12
    }

    /// Adds its pairs to `pairs`.
    pub fn unpack(&self, pairs: &mut Vec<(u32, PairLeaf)>) -> Result<(), BadArchive> {
        let (mut rest, mut next) = (&self.bytes[..], 0_u64);
        while !rest.is_empty() {
            let mut pair = || {
                let account = next.checked_add(varint(&mut rest)?)?.try_into().ok()?;
                Some((account, PairLeaf { total: Amount(varint(&mut rest)?) }))
            };
            let (account, leaf) = pair().ok_or(BadArchive::Damaged)?;
            pairs.push((account, leaf));
            next = u64::from(account) + 1;
        }
        Ok(())
    }
}

fn varint(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = read::u64(bytes).ok()?;
    // The library drops the bits of a tenth byte that do not fit.
    let fits = bytes.len() - rest.len() < 10 || bytes[9] == 1;
    *bytes = rest;
    fits.then_some(number)
}

fn decode<T: BorshDeserialize>(magic: [u8; 8], bytes: &[u8]) -> Result<T, BadArchive> {
    let body = bytes.strip_prefix(&magic).ok_or(BadArchive::Damaged)?;
    borsh::from_slice(body).map_err(|_| BadArchive::Damaged)
}

/// The tree of `leaves`, if its root is `top`.
pub fn rebuild<L: Leaf>(leaves: &[(u32, L)], top: Node) -> Result<Tree<L>, BadArchive> {
    Tree::of(leaves).filter(|tree| tree.root() == top).ok_or(BadArchive::WrongLeaves)
}
