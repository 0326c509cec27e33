//! Reduces Merkle proofs and receipts to the few values that the rules need.
//!
//! A proof becomes the tree that it leads to and the leaf that it shows. So a claim of 29 KB is
//! 2 KB by the time it is logged and queued.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, HubId, LedgerId, Node, PairLeaf, PairProof, Proof,
    ProviderId, ProviderLeaf, PublicKey, Statement, Voucher,
    ledger::{BadRow, ClaimRow, FraudProof, PresentedRow},
};
use meterline_sumtree::Leaf;

/// A value, and the one tree under which a proof shows it. It is `None` for a malformed proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Proven<T>(Option<(Node, T)>);

impl<T: Copy> Proven<T> {
    /// Walks a proof up to its tree's top. `read` is given `None` if the leaf is proven absent.
    fn by<L: Leaf>(proof: &Proof<L>, key: u32, read: impl Fn(Option<&L>) -> T) -> Self {
        Self(proof.walk(key).ok().map(|(top, leaf)| (top, read(leaf))))
    }

    /// The value, if the proof leads to `tree`.
    pub fn under(&self, tree: &Node) -> Result<T, BadRow> {
        match self.0 {
            Some((top, value)) if top == *tree => Ok(value),
            _ => Err(BadRow::BadProof),
        }
    }
}

impl Proven<Node> {
    /// Extends the proof of a provider's leaf down to one of its pairs. An absent pair is zero.
    fn pair(self, proof: &Proof<PairLeaf>, account: AccountIndex) -> Proven<Amount> {
        let total = Proven::by(proof, account.0, |leaf| leaf.map_or(Amount::ZERO, |it| it.total));
        Proven(self.0.and_then(|(top, pairs)| Some((top, total.under(&pairs).ok()?))))
    }
}

/// One row of a claim: what a provider has earned in one root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Earned {
    pub hub: HubId,
    pub epoch: Epoch,
    /// It holds `None` if the provider is proven to have no leaf.
    pub earned: Proven<Option<Amount>>,
}

/// A receipt that `hub_key` signed, and its pair's total in the root of `root_epoch`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Fraud {
    pub hub: HubId,
    pub hub_key: PublicKey,
    pub receipt_epoch: Epoch,
    pub receipted: Amount,
    pub root_epoch: Epoch,
    pub rooted: Proven<Amount>,
}

/// A total that the hub receipted and `signer` signed, with its leaves in the frozen root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Presented {
    pub account: AccountIndex,
    pub signer: PublicKey,
    pub total: Amount,
    pub rooted: Proven<Amount>,
    pub leaf: Proven<AccountLeaf>,
}

pub(super) fn earned(provider: ProviderId, row: &ClaimRow) -> Earned {
    let earned = Proven::by(&row.proof, provider.0, |leaf| leaf.map(ProviderLeaf::earned));
    Earned { hub: row.hub, epoch: row.epoch, earned }
}

/// An account's leaf, which is all zeros if it is proven absent.
pub(super) fn account_leaf(
    proof: &Proof<AccountLeaf>,
    account: AccountIndex,
) -> Proven<AccountLeaf> {
    Proven::by(proof, account.0, |leaf| leaf.copied().unwrap_or_default())
}

/// The top of the tree of a provider's pairs, which is empty if its leaf is proven absent.
fn pairs(proof: &Proof<ProviderLeaf>, provider: ProviderId) -> Proven<Node> {
    Proven::by(proof, provider.0, |leaf| leaf.map_or(Node::EMPTY, |leaf| leaf.pairs))
}

pub(super) fn pair_total(
    proof: &PairProof,
    account: AccountIndex,
    provider: ProviderId,
) -> Proven<Amount> {
    pairs(&proof.provider, provider).pair(&proof.pair, account)
}

pub(super) fn fraud(ledger: LedgerId, fraud: &FraudProof) -> Result<Fraud, BadRow> {
    let FraudProof { hub_key, receipt, epoch, proof } = fraud;
    let Statement { account, provider, total, .. } = receipt.statement;
    if receipt.statement.ledger != ledger || receipt.verify(hub_key).is_err() {
        return Err(BadRow::BadReceipt);
    }
    Ok(Fraud {
        hub: account.hub,
        hub_key: *hub_key,
        receipt_epoch: receipt.statement.epoch,
        receipted: total,
        root_epoch: *epoch,
        rooted: pair_total(proof, account.index, provider),
    })
}

/// What all the rows of one `Present` action have in common.
pub(super) struct Presenter {
    ledger: LedgerId,
    hub: HubId,
    hub_key: PublicKey,
    provider: ProviderId,
    pairs: Proven<Node>,
}

impl Presenter {
    pub fn new(
        ledger: LedgerId,
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        proof: &Proof<ProviderLeaf>,
    ) -> Self {
        Self { ledger, hub, hub_key, provider, pairs: pairs(proof, provider) }
    }

    pub fn row(&self, row: &PresentedRow) -> Result<Presented, BadRow> {
        let Statement { ledger, account, provider, total, .. } = row.receipt.statement;
        let is_ours = ledger == self.ledger && account.hub == self.hub && provider == self.provider;
        if !is_ours || row.receipt.verify(&self.hub_key).is_err() {
            return Err(BadRow::BadReceipt);
        }
        let voucher = Voucher { account, provider, total, signature: row.voucher };
        if !voucher.is_signed_by(&row.signer, ledger) {
            return Err(BadRow::BadVoucher);
        }
        Ok(Presented {
            account: account.index,
            signer: row.signer,
            total,
            rooted: self.pairs.pair(&row.pair, account.index),
            leaf: account_leaf(&row.account, account.index),
        })
    }
}
