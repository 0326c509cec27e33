//! What a hub posts each epoch, and the leaves under it.
//!
//! ```text
//! root                                       sum: all that was deposited at this hub
//! |- accounts, by index                      each counts deposited - spent
//! '- providers that have earned, by id       each counts what it earned
//!     '- its pairs, by account index         each counts its total
//! ```

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_sumtree::{BadProof, Leaf};
use serde::{Deserialize, Serialize};

use crate::{
    AccountIndex, Amount, Epoch, Hash, Height, HubId, LedgerId, Node, Proof, ProviderId, encode,
};

const ROOT_TAG: u8 = 18;

/// A hub's commitment to every total it has receipted, up to the seal that ended `epoch`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Root {
    pub ledger: LedgerId,
    pub hub: HubId,
    pub epoch: Epoch,
    /// The id of the root before, or zeros for the first.
    pub previous: Hash,
    /// The hub had applied this block and all before it, and nothing of any later one.
    pub seen: Height,
    pub accounts: Node,
    pub providers: Node,
}

impl Root {
    pub fn id(&self) -> Hash {
        Hash::of(&[&encode(&(ROOT_TAG, self))])
    }

    /// All the money under the root, or `None` if that overflows.
    pub fn sum(&self) -> Option<Amount> {
        self.accounts.sum.checked_add(self.providers.sum).map(Amount)
    }
}

/// An account's standing. `spent + released <= deposited` at an honest hub, and all three only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountLeaf {
    pub deposited: Amount,
    /// The sum of its pairs' totals.
    pub spent: Amount,
    /// Set aside for the owner to withdraw.
    pub released: Amount,
}

impl AccountLeaf {
    /// What the account can still spend.
    pub fn available(&self) -> Amount {
        self.deposited.saturating_sub(self.spent).saturating_sub(self.released)
    }
}

impl Leaf for AccountLeaf {
    const TAG: u8 = 2;

    fn sum(&self) -> Option<u64> {
        self.deposited.0.checked_sub(self.spent.0)
    }
}

/// A provider's standing: the top of the tree of its pairs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProviderLeaf {
    pub pairs: Node,
}

impl ProviderLeaf {
    pub fn earned(&self) -> Amount {
        Amount(self.pairs.sum)
    }
}

impl Leaf for ProviderLeaf {
    const TAG: u8 = 3;

    fn sum(&self) -> Option<u64> {
        Some(self.pairs.sum)
    }
}

/// The highest receipted total from one account to one provider.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PairLeaf {
    pub total: Amount,
}

impl Leaf for PairLeaf {
    const TAG: u8 = 4;

    fn sum(&self) -> Option<u64> {
        Some(self.total.0)
    }
}

/// The way from a root down to one pair, or to where it would be.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PairProof {
    pub provider: Proof<ProviderLeaf>,
    pub pair: Proof<PairLeaf>,
}

impl PairProof {
    /// The pair's total under `root`: zero if the pair is proven absent.
    pub fn verify(
        &self,
        root: &Root,
        account: AccountIndex,
        provider: ProviderId,
    ) -> Result<Amount, BadProof> {
        let pairs = self.provider.verify(&root.providers, provider.0)?.map(|leaf| leaf.pairs);
        let pair = self.pair.verify(&pairs.unwrap_or(Node::EMPTY), account.0)?;
        Ok(pair.map_or(Amount::ZERO, |leaf| leaf.total))
    }
}
