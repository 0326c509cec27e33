//! Holding a hub to its receipts: in each root while it lives, and on the ledger once it is frozen.
//!
//! `kept` is always receipts with their vouchers, in any order. It should hold each pair's highest
//! receipt, and its highest of the root's epoch or before.

use std::collections::BTreeMap;

use futures_util::future::try_join_all;
use meterline_archive::{Tree, Trees};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Height, HubId, Node, PairLeaf, Proof, ProviderLeaf,
    Receipt, Root, Voucher, encode,
    ledger::{Action, Answer, Effect, Failure, Freeze, PresentedRow, Recovered, Subject},
};

use super::{Provider, settle::transactions};
use crate::{Auditor, Error, ledger, proofs::page_of};

type Kept = (Voucher, Receipt);

/// All that a frozen hub has ever paid a provider, now or before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exit {
    /// By claims against its roots.
    pub claimed: Amount,
    /// For presented receipts, out of their payers' deposits.
    pub presented: Amount,
    /// Out of the bond, for receipts that those deposits did not cover.
    pub compensated: Amount,
    /// What the kept receipts come to beyond all that: the hub lied, or they came too late.
    pub unpaid: Amount,
}

/// The frozen root, as far as it can be had.
#[derive(Default)]
struct Sealed {
    root: Option<Root>,
    proof: Proof<ProviderLeaf>,
    trees: Option<Trees>,
    pairs: Option<Tree<PairLeaf>>,
}

impl Provider {
    /// Whether `root` holds these receipts and nothing else, which one small proof shows. It holds
    /// more if another instance took vouchers, so `false` only calls for [`Self::check`].
    pub async fn is_exactly_in(&self, root: &Root, kept: &[Kept]) -> Result<bool, Error> {
        let (leaf, _) = self.leaf(root).await?;
        Ok(Node::root_of(&leaves(kept, root)) == Some(pairs_of(leaf)))
    }

    /// Compares each receipt with its pair's leaf, from the archive or else by a demand at our
    /// expense. If one is short, has the hub frozen, and fails with [`Error::Frozen`].
    pub async fn check(&self, root: &Root, receipts: &[Receipt]) -> Result<(), Error> {
        let auditor = Auditor::new(&self.client, self.key.clone(), root.hub);
        auditor.check_receipts(root, self.id, receipts).await
    }

    /// Freezes the hub if need be, and takes all that it owes.
    pub async fn exit(&self, hub: HubId, kept: &[Kept]) -> Result<Exit, Error> {
        let freeze = self.freeze(hub).await?;
        // Only presenting has a deadline, so it goes first. Its failure must not cost the claim.
        let presented = self.present(hub, &freeze, kept).await;
        let missed = self.claim().await?.missed.into_iter().find(|(from, _)| *from == hub);
        presented?;
        missed.map_or(Ok(()), |(_, error)| Err(error))?;
        self.compensate(hub).await?;

        let ledger = self.client.ledger();
        let us = ledger.provider(self.id).await?.ok_or(Error::NotRegistered(self.key.public()))?;
        let Recovered { paid: presented, compensated, .. } = ledger.recovered(hub, self.id).await?;
        let totals = highest(kept, hub, Epoch(u32::MAX)).into_values().map(|it| it.0.total.0);
        let (receipted, claimed) = (Amount(totals.fold(0, u64::saturating_add)), us.paid_by(hub));
        let unpaid =
            [claimed, presented, compensated].into_iter().fold(receipted, Amount::saturating_sub);
        Ok(Exit { claimed, presented, compensated, unpaid })
    }

    /// As [`crate::Client::freeze`].
    pub async fn freeze(&self, hub: HubId) -> Result<Freeze, Error> {
        self.client.freeze(&self.key, hub).await
    }

    /// Presents each pair's highest receipt, if the frozen root lacks it and the window is open.
    /// Returns what that paid.
    pub async fn present(
        &self,
        hub: HubId,
        freeze: &Freeze,
        kept: &[Kept],
    ) -> Result<Amount, Error> {
        let (ledger, newest) = (self.client.ledger(), highest(kept, hub, Epoch(u32::MAX)));
        if newest.is_empty() || ledger.reach(Height(0)).await? >= freeze.closes {
            return Ok(Amount::ZERO);
        }
        let (hub_key, sealed) = (self.client.hub(hub).await?.key, self.sealed(freeze, kept).await?);
        let rows =
            try_join_all(newest.into_values().map(|it| self.present_row(&sealed, it))).await?;
        let beside = encode(&sealed.proof).len();
        let sent = transactions(rows.into_iter().flatten(), beside).into_iter().map(|rows| {
            let proof = sealed.proof.clone();
            ledger
                .submit(&self.key, Action::Present { hub, hub_key, provider: self.id, proof, rows })
        });
        let mut sum = Amount::ZERO;
        for executed in try_join_all(sent).await? {
            let effect = executed.outcome.map_err(ledger::Error::from)?;
            let Effect::Presented { paid, bad_rows, .. } = effect else {
                return Err(ledger::Error::Nonsense.into());
            };
            if let Some(&(_, row)) = bad_rows.first() {
                return Err(Error::Ledger(Failure::Row { row }.into()));
            }
            sum += paid;
        }
        Ok(sum)
    }

    /// If presented receipts fell short, waits for the window to close, and takes our share of
    /// the bond.
    pub async fn compensate(&self, hub: HubId) -> Result<(), Error> {
        let ledger = self.client.ledger();
        let Recovered { short, compensated, .. } = ledger.recovered(hub, self.id).await?;
        if short > Amount::ZERO && compensated == Amount::ZERO {
            self.client.await_closing(hub).await?;
            ledger.execute(&self.key, Action::Compensate { hub, provider: self.id }).await?;
        }
        Ok(())
    }

    async fn sealed(&self, freeze: &Freeze, kept: &[Kept]) -> Result<Sealed, Error> {
        let Some(root) = freeze.root else { return Ok(Sealed::default()) };
        let archive = self.client.archive(root.hub).ok();
        let trees = async { archive.as_ref()?.trees(&root).await.ok() }.await;
        let proof = match &trees {
            Some(trees) => trees.providers.prove(self.id.0),
            None => self.leaf(&root).await?.1,
        };
        let leaf = proof.verify(&root.providers, self.id.0).expect("it is from under this root");
        let (ours, mut pairs) = (leaves(kept, &root), Tree::new());
        let pairs = if leaf.is_none() {
            Some(pairs)
        } else if Node::root_of(&ours) == Some(pairs_of(leaf.copied())) {
            pairs.update(&ours);
            Some(pairs)
        } else {
            let archived =
                async { archive?.pairs(root.epoch, trees.as_ref()?, self.id).await.ok() };
            archived.await.map(|found| found.pairs)
        };
        Ok(Sealed { root: Some(root), proof, trees, pairs })
    }

    /// `None` if the frozen root has it all. A proof that cannot be had is left empty, since the
    /// ledger reads none for an account that is newer than that root.
    async fn present_row(
        &self,
        sealed: &Sealed,
        kept: &Kept,
    ) -> Result<Option<PresentedRow>, Error> {
        let (Voucher { account: id, total, signature: voucher, .. }, receipt) = kept.clone();
        if let Some(pairs) = &sealed.pairs
            && pairs.get(id.index.0).is_some_and(|leaf| leaf.total >= total)
        {
            return Ok(None);
        }
        let (pair, account) = match &sealed.root {
            Some(root) => self.proofs(root, sealed, id.index).await,
            None => (None, None),
        };
        let (pair, account) = (pair.unwrap_or_default(), account.unwrap_or_default());
        let info = self.client.ledger().account(id).await?;
        Ok(info.map(|info| PresentedRow { receipt, signer: info.signer, voucher, pair, account }))
    }

    async fn proofs(
        &self,
        root: &Root,
        sealed: &Sealed,
        index: AccountIndex,
    ) -> (Option<Proof<PairLeaf>>, Option<Proof<AccountLeaf>>) {
        let page = Subject::Pairs { provider: self.id, from: AccountIndex(page_of(index.0)) };
        let pair = match &sealed.pairs {
            Some(pairs) => Some(pairs.prove(index.0)),
            None => match self.client.answered(root, page).await {
                Some(Answer::Pairs { pairs, .. }) => pairs.prove(index.0).ok(),
                _ => None,
            },
        };
        let account = match &sealed.trees {
            Some(trees) => Some(trees.accounts.prove(index.0)),
            None => self.client.demanded_account(root, index).await,
        };
        (pair, account)
    }
}

fn pairs_of(leaf: Option<ProviderLeaf>) -> Node {
    leaf.map_or(Node::EMPTY, |leaf| leaf.pairs)
}

/// Each pair's highest receipt of `epoch` or before, by account.
fn highest(kept: &[Kept], hub: HubId, epoch: Epoch) -> BTreeMap<u32, &Kept> {
    let mut highest = BTreeMap::new();
    for it in kept.iter().filter(|it| it.0.account.hub == hub && it.1.statement.epoch <= epoch) {
        let best = highest.entry(it.0.account.index.0).or_insert(it);
        if best.0.total < it.0.total {
            *best = it;
        }
    }
    highest
}

/// The leaves that `root` has for us, if these are all our receipts.
fn leaves(kept: &[Kept], root: &Root) -> Vec<(u32, PairLeaf)> {
    let leaf = |(index, it): (u32, &Kept)| (index, PairLeaf { total: it.0.total });
    highest(kept, root.hub, root.epoch).into_iter().map(leaf).collect()
}
