//! The stateless half of disputes: signatures are checked against the keys that came with them,
//! and the book later checks that those are the registered ones.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Amount, Epoch, HubId, LedgerId, Node, Opening, PairLeaf,
    PairProof, Proof, ProviderId, ProviderLeaf, PublicKey, Receipt, Root, Statement, Voucher,
    ledger::{
        Answer, BadRow, Demand, Evidence, Failure, LISTED_ROWS, ListedPair, PresentedRow, Subject,
    },
};
use meterline_sumtree::Leaf;

use super::{Op, Shown};

/// One of the two trees under a root.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Side {
    Accounts,
    Providers,
}

impl Side {
    pub fn of(self, root: &Root) -> &Node {
        match self {
            Self::Accounts => &root.accounts,
            Self::Providers => &root.providers,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Charge {
    Shorted {
        hub_key: PublicKey,
        receipted: (Epoch, Amount),
        epoch: Epoch,
        leaf: Shown<Amount>,
    },
    Account {
        account: AccountIndex,
        epoch: Epoch,
        leaf: Shown<AccountLeaf>,
    },
    /// Each leaf as its running totals, padded with zeros.
    Fell {
        side: Side,
        leaves: [(Epoch, Shown<[Amount; 3]>); 2],
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Shows {
    Page {
        side: Side,
        opened: Shown<()>,
    },
    /// Providers strictly ascend, and `signer` signed for at least each total.
    Listing {
        signer: PublicKey,
        leaf: Shown<AccountLeaf>,
        rows: Vec<(ProviderId, Shown<Amount>)>,
    },
}

/// A total that the hub receipted and `signer` signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Presented {
    pub account: AccountIndex,
    pub signer: PublicKey,
    pub total: Amount,
    pub sealed: Shown<Amount>,
    pub leaf: Shown<AccountLeaf>,
}

/// The one hub that a transaction is about.
#[derive(Clone, Copy)]
pub(super) struct About {
    pub ledger: LedgerId,
    pub hub: HubId,
}

impl About {
    pub fn challenge(self, evidence: Evidence) -> Op {
        let padded = |total| [total, Amount::ZERO, Amount::ZERO];
        let charge = match evidence {
            Evidence::Shorted { hub_key, receipt, epoch, proof } => {
                let Some(said) = self.statement(&receipt, &hub_key) else {
                    return Op::Doomed(Failure::Row { row: BadRow::BadReceipt });
                };
                let leaf = pair(&proof, said.account.index, said.provider);
                Charge::Shorted { hub_key, receipted: (said.epoch, said.total), epoch, leaf }
            }
            Evidence::Account { account, epoch, proof } => {
                Charge::Account { account, epoch, leaf: account_leaf(&proof, account) }
            }
            Evidence::AccountFell { account, proofs } => {
                let totals = |leaf: AccountLeaf| [leaf.deposited, leaf.spent, leaf.released];
                let leaves =
                    proofs.map(|(at, proof)| (at, account_leaf(&proof, account).map(totals)));
                Charge::Fell { side: Side::Accounts, leaves }
            }
            Evidence::ProviderFell { provider, proofs } => {
                let earned = |pairs: Node| padded(Amount(pairs.sum));
                let leaves = proofs.map(|(at, proof)| (at, pairs(&proof, provider).map(earned)));
                Charge::Fell { side: Side::Providers, leaves }
            }
            Evidence::PairFell { account, provider, proofs } => {
                let leaves =
                    proofs.map(|(at, proof)| (at, pair(&proof, account, provider).map(padded)));
                Charge::Fell { side: Side::Providers, leaves }
            }
        };
        Op::Challenge { hub: self.hub, charge: Box::new(charge) }
    }

    pub fn answer(self, demand: Demand, page: u32, answer: Answer) -> Op {
        match self.shows(demand.subject, &answer) {
            Some(shows) => {
                Op::Answer { demand, page, shows: Box::new(shows), answer: Arc::new(answer) }
            }
            None => Op::Doomed(Failure::BadAnswer),
        }
    }

    fn shows(self, subject: Subject, answer: &Answer) -> Option<Shows> {
        Some(match (subject, answer) {
            (Subject::Accounts { from }, Answer::Accounts(opening)) => {
                Shows::Page { side: Side::Accounts, opened: opened(opening, from.0) }
            }
            (Subject::Providers { from }, Answer::Providers(opening)) => {
                Shows::Page { side: Side::Providers, opened: opened(opening, from.0) }
            }
            (
                Subject::Pairs { provider, from },
                Answer::Pairs { provider: proof, pairs: opening },
            ) => {
                let opened = pairs(proof, provider).then(opened(opening, from.0));
                Shows::Page { side: Side::Providers, opened }
            }
            (Subject::Listing { account }, Answer::Listing { signer, account: proof, rows })
                if rows.len() <= LISTED_ROWS
                    && rows.is_sorted_by(|a, b| a.provider < b.provider) =>
            {
                let rows = rows.iter().map(|row| self.listed(account, signer, row));
                let rows = rows.collect::<Option<_>>()?;
                Shows::Listing { signer: *signer, leaf: account_leaf(proof, account), rows }
            }
            _ => return None,
        })
    }

    fn listed(
        self,
        index: AccountIndex,
        signer: &PublicKey,
        row: &ListedPair,
    ) -> Option<(ProviderId, Shown<Amount>)> {
        let &ListedPair { provider, signed: total, voucher: signature, ref proof } = row;
        let account = AccountId { hub: self.hub, index };
        let (voucher, leaf) =
            (Voucher { account, provider, total, signature }, pair(proof, index, provider));
        let covered = leaf.0.is_some_and(|(_, sealed)| sealed <= total);
        (covered && voucher.is_signed_by(signer, self.ledger)).then_some((provider, leaf))
    }

    pub fn presented(
        self,
        hub_key: &PublicKey,
        (provider, proof): (ProviderId, &Proof<ProviderLeaf>),
        row: &PresentedRow,
    ) -> Result<Presented, BadRow> {
        let said = self.statement(&row.receipt, hub_key).filter(|said| said.provider == provider);
        let Statement { account, total, .. } = said.ok_or(BadRow::BadReceipt)?;
        let voucher = Voucher { account, provider, total, signature: row.voucher };
        if !voucher.is_signed_by(&row.signer, self.ledger) {
            return Err(BadRow::BadVoucher);
        }
        let sealed = pairs(proof, provider).then(total_in(&row.pair, account.index));
        let leaf = account_leaf(&row.account, account.index);
        Ok(Presented { account: account.index, signer: row.signer, total, sealed, leaf })
    }

    /// What the receipt says, if it is about this hub and that key signed it.
    fn statement(self, receipt: &Receipt, hub_key: &PublicKey) -> Option<Statement> {
        let said = receipt.statement;
        let ours = (said.ledger, said.account.hub) == (self.ledger, self.hub);
        (ours && receipt.verify(hub_key).is_ok()).then_some(said)
    }
}

// From here on, a leaf that is proven absent counts as all zeros.

pub(super) fn account_leaf(
    proof: &Proof<AccountLeaf>,
    account: AccountIndex,
) -> Shown<AccountLeaf> {
    Shown::by(proof, account.0, |leaf| Some(leaf.copied().unwrap_or_default()))
}

fn pairs(proof: &Proof<ProviderLeaf>, provider: ProviderId) -> Shown<Node> {
    Shown::by(proof, provider.0, |leaf| Some(leaf.map_or(Node::EMPTY, |leaf| leaf.pairs)))
}

fn total_in(proof: &Proof<PairLeaf>, account: AccountIndex) -> Shown<Amount> {
    Shown::by(proof, account.0, |leaf| Some(leaf.map_or(Amount::ZERO, |leaf| leaf.total)))
}

fn pair(proof: &PairProof, account: AccountIndex, provider: ProviderId) -> Shown<Amount> {
    pairs(&proof.provider, provider).then(total_in(&proof.pair, account))
}

fn opened<L: Leaf>(opening: &Opening<L>, key: u32) -> Shown<()> {
    Shown(opening.walk(key).ok().map(|(top, _)| (top, ())))
}

impl<T> Shown<T> {
    fn map<U>(self, change: impl FnOnce(T) -> U) -> Shown<U> {
        Shown(self.0.map(|(top, shown)| (top, change(shown))))
    }
}

impl Shown<Node> {
    /// Goes on down into the tree that this shows.
    fn then<U: Copy>(self, below: Shown<U>) -> Shown<U> {
        Shown(self.0.and_then(|(top, tree)| Some((top, below.under(&tree)?))))
    }
}
