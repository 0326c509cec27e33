//! How a hub ends: by silence or by a proven lie, and always in the same freeze.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    AccountIndex, AccountLeaf, Amount, Epoch, Height, PairLeaf, PairProof, Proof, ProviderId,
    ProviderLeaf, PublicKey, Receipt, Root, Signature,
};

/// Proof of a lie, against any posted roots. An absent leaf counts as all zeros.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Evidence {
    /// The receipt is above its pair's leaf in the root of `epoch`, which is its own or later.
    Shorted {
        hub_key: PublicKey,
        receipt: Receipt,
        epoch: Epoch,
        proof: PairProof,
    },
    /// The leaf misstates the deposit, spends and releases more than it, or ignores a withdrawal.
    Account {
        account: AccountIndex,
        epoch: Epoch,
        proof: Proof<AccountLeaf>,
    },
    /// Part of the leaf is lower in the second root than in the first, which is earlier.
    AccountFell {
        account: AccountIndex,
        proofs: [(Epoch, Proof<AccountLeaf>); 2],
    },
    ProviderFell {
        provider: ProviderId,
        proofs: [(Epoch, Proof<ProviderLeaf>); 2],
    },
    PairFell {
        account: AccountIndex,
        provider: ProviderId,
        proofs: [(Epoch, PairProof); 2],
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    #[error("it stopped posting roots")]
    Silence,
    #[error("it did not answer a demand in time")]
    Unanswered,
    #[error("a root showed less than it had receipted")]
    Shorted,
    #[error("a root misstated a deposit")]
    Misstated,
    #[error("a root spent and released more than a deposit")]
    Overdrawn,
    #[error("a root ignored a withdrawal")]
    IgnoredWithdrawal,
    #[error("a leaf fell between two roots")]
    Fell,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Freeze {
    pub height: Height,
    pub cause: Cause,
    /// The frozen root: the hub's last final one, if it had any. Later ones are void.
    pub root: Option<Root>,
    /// The last block in which receipts may be presented. Refunds begin with the next. Until it
    /// has come, a full queue can put it off by [`super::GRACE`].
    pub closes: Height,
}

/// One receipt, with its voucher's signature and its leaves in the frozen root. If that root saw
/// no deposit of the account, the proofs are not read, and may be empty.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PresentedRow {
    pub receipt: Receipt,
    /// Keys travel with what they signed, so that it can be checked without the ledger's state.
    pub signer: PublicKey,
    pub voucher: Signature,
    pub pair: Proof<PairLeaf>,
    pub account: Proof<AccountLeaf>,
}

/// What one provider got from one frozen hub, besides its claims.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Recovered {
    /// For presented receipts, out of their payers' deposits.
    pub paid: Amount,
    /// Due on presented receipts, but not covered by those deposits.
    pub short: Amount,
    /// Towards that, out of the bond.
    pub compensated: Amount,
}
