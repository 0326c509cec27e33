//! Making a hub show, on the ledger, what is under one of its roots (R15).

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountIndex, AccountLeaf, Amount, Epoch, Height, HubId, Opening, PairLeaf, PairProof, Proof,
    ProviderId, ProviderLeaf, PublicKey, Signature,
};

/// The pairs in a full page of a listing. They fit a transaction however deep the trees are.
pub const LISTED_ROWS: usize = 10;
/// The pages that a hub must be able to answer in each block. Its lane holds twice as many.
pub const ANSWER_RATE: u32 = 8;

/// Each can be made once, and its answer is then there for all.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Demand {
    pub hub: HubId,
    pub epoch: Epoch,
    pub subject: Subject,
}

/// `from` is a multiple of [`crate::PAGE`]: the first key of the page of leaves that is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "subject", rename_all = "snake_case")]
pub enum Subject {
    /// By anyone.
    Accounts { from: AccountIndex },
    /// By anyone.
    Providers { from: ProviderId },
    /// By that provider's key.
    Pairs { provider: ProviderId, from: AccountIndex },
    /// By the account's owner: all its pairs, which must add up to exactly what it has spent.
    /// Having signed for `n` providers, prepay `n / LISTED_ROWS + 1` pages.
    Listing { account: AccountIndex },
}

/// One page of an answer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Answer {
    Accounts(Opening<AccountLeaf>),
    Providers(Opening<ProviderLeaf>),
    Pairs {
        provider: Proof<ProviderLeaf>,
        pairs: Opening<PairLeaf>,
    },
    /// The next [`LISTED_ROWS`] of the account's pairs in that root, in the order of providers.
    Listing {
        signer: PublicKey,
        account: Proof<AccountLeaf>,
        rows: Vec<ListedPair>,
    },
}

/// A pair's leaf, and a voucher of that pair which is at least as high.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListedPair {
    pub provider: ProviderId,
    pub signed: Amount,
    pub voucher: Signature,
    pub proof: PairProof,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct DemandInfo {
    pub demand: Demand,
    /// How many were paid for, and how many are answered.
    pub pages: u32,
    pub answered: u32,
    /// If it is still open at the end of this block, the hub is frozen.
    pub deadline: Height,
    /// The block that completed its answer.
    pub closed: Option<Height>,
}
