//! Holding a hub to its receipts: by the fraud proof while it lives (S5), and by presenting them on
//! the ledger once it is frozen (R12).
//!
//! `kept` is always a list of vouchers with their receipts, in any order. Only each pair's highest
//! matters.

use std::{cmp::Reverse, collections::BTreeMap, pin::pin, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::{join_all, try_join_all};
use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Amount, Height, HubId, PairProof, Proof, Receipt, Root,
    Voucher, encode,
    ledger::{
        AccountInfo, Action, BLOCK_INTERVAL, Effect, Failure, FraudProof, Freeze, HubInfo,
        PresentedRow, Rejection,
    },
};
use tokio::time::timeout;

use super::{Provider, settle::transactions};
use crate::{Error, MAX_PROOFS, Proven, ProvenPair, ledger};

/// Settling reserved pairs and routine claims have no deadline. So they leave at least this many fees on the hot
/// key, for presenting and for fraud proofs. For settling the ledger enforces that, since it costs a
/// fee for each pair, and any number of instances may be settling at once.
pub const KEPT_FEES: u64 = 50;

type Kept = (Voucher, Receipt);

/// All that a frozen hub has ever paid a provider, now or before.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exit {
    /// What claims against its roots paid.
    pub claimed: Amount,
    /// What presented receipts paid, out of their payers' deposits.
    pub presented: Amount,
    /// What the kept receipts come to beyond that, because the hub lied or they came too late.
    pub unpaid: Amount,
}

/// The proofs that presenting one pair's receipt needs, if the hub is frozen at `root`.
///
/// A payer gains by flooding the validators after a freeze. So a provider whose hub has stopped
/// posting roots should fetch these early, and keep them (S4).
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ExitProof {
    pub root: Root,
    pub account: AccountIndex,
    pub pair: PairProof,
    pub leaf: Proof<AccountLeaf>,
}

impl Provider {
    /// Compares receipts with their pairs' leaves in the hub's newest root. If that root should
    /// hold one and does not, this sends the fraud proof, and fails with [`Error::Frozen`].
    pub async fn check(&self, hub: &HubInfo, receipts: &[Receipt]) -> Result<(), Error> {
        let is_due = |receipt: &&Receipt| {
            receipt.statement.account.hub == hub.id && receipt.statement.epoch <= hub.newest_epoch()
        };
        let due = Vec::from_iter(receipts.iter().filter(is_due));
        if hub.newest.is_none() {
            return Ok(());
        }
        for batch in due.chunks(MAX_PROOFS) {
            let accounts = Vec::from_iter(batch.iter().map(|it| it.statement.account.index));
            let proven = self.client.pair_leaves(hub, self.id, &self.key(), &accounts).await?;
            for (&receipt, pair) in batch.iter().zip(proven.items) {
                if pair.total < receipt.statement.total {
                    let fraud = FraudProof {
                        hub_key: hub.key,
                        receipt: receipt.clone(),
                        epoch: proven.root.epoch,
                        proof: pair.proof,
                    };
                    return Err(self.prove_fraud(hub.id, fraud).await);
                }
            }
        }
        Ok(())
    }

    async fn prove_fraud(&self, hub: HubId, fraud: FraudProof) -> Error {
        match self.client.ledger().execute(&self.key(), Action::ProveFraud(Box::new(fraud))).await {
            Ok(_) | Err(ledger::Error::Failed(Failure::Frozen)) => Error::Frozen(hub),
            Err(error) => error.into(),
        }
    }

    /// What each of at most [`MAX_PROOFS`] accounts has paid us in all, by the hub's newest root.
    pub async fn pair_leaves(
        &self,
        hub: &HubInfo,
        accounts: &[AccountIndex],
    ) -> Result<Proven<ProvenPair>, Error> {
        self.client.pair_leaves(hub, self.id, &self.key(), accounts).await
    }

    /// Fetches what presenting these accounts' receipts would need, under the hub's newest root.
    pub async fn exit_proofs(
        &self,
        hub: &HubInfo,
        accounts: &[AccountIndex],
    ) -> Result<Vec<ExitProof>, Error> {
        let batches = accounts.chunks(MAX_PROOFS).map(|batch| self.exit_proofs_of(hub, batch));
        Ok(try_join_all(batches).await?.into_iter().flatten().collect())
    }

    async fn exit_proofs_of(
        &self,
        hub: &HubInfo,
        accounts: &[AccountIndex],
    ) -> Result<Vec<ExitProof>, Error> {
        let pairs = self.client.pair_leaves(hub, self.id, &self.key(), accounts).await?;
        let leaves = self.client.account_leaves(hub, accounts).await?;
        if pairs.root != leaves.root {
            return Err(Error::Alive(hub.id));
        }
        let mut proofs = Vec::with_capacity(accounts.len());
        for ((&account, pair), leaf) in accounts.iter().zip(pairs.items).zip(leaves.items) {
            proofs.push(ExitProof {
                root: pairs.root,
                account,
                pair: pair.proof,
                leaf: leaf.proof,
            });
        }
        Ok(proofs)
    }

    /// Freezes the hub if need be, and takes all that it owes.
    pub async fn exit(
        &self,
        hub: HubId,
        kept: &[Kept],
        saved: &[ExitProof],
    ) -> Result<Exit, Error> {
        let freeze = self.freeze(hub).await?;
        // Only presenting has a deadline, so it goes first. Its failure must not cost the claim.
        let presented = match self.present(hub, &freeze, kept, saved).await {
            Ok(_) => self.settle_reserved(hub).await,
            Err(error) => Err(error),
        };
        let claim = async { self.claim_from(&[self.client.hub(hub).await?]).await }.await;
        // An unknown outcome must not be hidden by the other step's failure.
        let claim = match (presented, claim) {
            (Err(error), _) if error.is_unknown() => return Err(error),
            (_, Err(error)) | (Err(error), _) => return Err(error),
            (Ok(_), Ok(claim)) => claim,
        };
        if let Some((_, error)) = claim.missed.into_iter().next() {
            return Err(error);
        }
        let claimed = self.info().await?.paid_by(hub);
        let presented = self.client.ledger().recovered(hub, self.id).await?;
        let totals = highest(kept, hub).into_values().map(|(voucher, _)| voucher.total);
        let receipted = totals.fold(Amount::ZERO, Amount::saturating_add);
        let unpaid = receipted.saturating_sub(claimed).saturating_sub(presented);
        Ok(Exit { claimed, presented, unpaid })
    }

    /// As [`crate::Client::freeze`], with the provider's hot key paying the fee.
    pub async fn freeze(&self, hub: HubId) -> Result<Freeze, Error> {
        self.client.freeze(&self.key(), hub).await
    }

    /// Asks once for a silent hub to be frozen. If a root or another freeze comes first, that does
    /// nothing.
    pub async fn try_freeze(&self, hub: HubId) -> Result<(), Error> {
        Ok(self.client.ledger().submit(&self.key(), Action::Freeze { hub }).await.map(drop)?)
    }

    /// Presents each pair's highest receipt, if the frozen root lacks it and the window is open.
    /// Returns what that paid. It leaves out what has been presented, so a repeat pays no fee twice.
    ///
    /// Receipts for which `saved` has proofs go first, without asking any validator. If some
    /// proofs cannot be had, their receipts are reserved and all others are presented before this
    /// fails. Reserved receipts have no deadline, and [`Self::settle_reserved`] has them paid.
    pub async fn present(
        &self,
        hub: HubId,
        freeze: &Freeze,
        kept: &[Kept],
        saved: &[ExitProof],
    ) -> Result<Amount, Error> {
        if kept.is_empty() {
            return Ok(Amount::ZERO);
        }
        let now = self.client.ledger().reach(Height(0)).await?;
        if now >= freeze.closes {
            return Ok(Amount::ZERO);
        }
        let rows = self.unpresented_rows(hub, kept).await?;
        let hub = self.client.hub(hub).await?;
        let saved = saved.iter().filter(|proof| Some(proof.root) == freeze.root);
        let saved = BTreeMap::from_iter(saved.map(|proof| (proof.account, proof)));

        let mut ready = Vec::new();
        let mut unproven = Vec::new();
        for (row, info) in rows {
            let needs_proofs = freeze.root.is_some_and(|root| info.opened <= root.seen);
            match saved.get(&info.id.index) {
                None if needs_proofs => unproven.push(row),
                proof => ready.push((row, proof.copied().cloned())),
            }
        }
        let mut reserved = BTreeMap::new();
        if !unproven.is_empty() {
            reserved.extend(self.client.ledger().reserved(hub.id, self.id).await?);
        }
        // Half of what is left of the window stays for reserving.
        let patience = BLOCK_INTERVAL * ((freeze.closes.0 - now.0) / 2) as u32;
        let fetched = unproven.chunks(MAX_PROOFS);
        let fetched = fetched.map(|rows| self.fetch_and_present(&hub, rows, &reserved, patience));
        let (ready, fetched) = tokio::join!(self.present_rows(&hub, ready), join_all(fetched));
        fetched.into_iter().chain([ready]).sum()
    }

    /// A row without proofs for each of the [`Self::unpresented`] receipts, with its account.
    async fn unpresented_rows(
        &self,
        hub: HubId,
        kept: &[Kept],
    ) -> Result<Vec<(PresentedRow, AccountInfo)>, Error> {
        let newest = self.unpresented(hub, kept).await?;
        let infos =
            newest.iter().map(|((voucher, _), _)| self.client.ledger().account(voucher.account));
        let infos = try_join_all(infos).await?;
        let mut rows = Vec::new();
        for (((voucher, receipt), _), info) in newest.into_iter().zip(infos) {
            // Only a hub that lies gives a receipt for an account that does not exist.
            let Some(info) = info else { continue };
            let row = PresentedRow {
                receipt: receipt.clone(),
                signer: info.signer,
                voucher: voucher.signature,
                pair: Proof::default(),
                account: Proof::default(),
            };
            rows.push((row, info));
        }
        Ok(rows)
    }

    /// Reserves each pair's highest receipt without asking any validator, unless as much has been
    /// presented or reserved. The window must be open.
    ///
    /// Most of these receipts are paid by the root already. So this leaves the kept fees alone, for
    /// receipts that are known to need them.
    pub async fn reserve_all(&self, hub: &HubInfo, kept: &[Kept]) -> Result<(), Error> {
        let rows = self.unpresented_rows(hub.id, kept).await?;
        let reserved = BTreeMap::from_iter(self.client.ledger().reserved(hub.id, self.id).await?);
        let rows = Vec::from_iter(rows.into_iter().map(|it| it.0));
        let actions = self.reservations(hub, &rows, &reserved);
        self.send_at_most(actions, self.spare_fees(KEPT_FEES).await?.0).await.map(drop)
    }

    /// How many fees the hot key has beyond the `kept` ones, and what those come to.
    async fn spare_fees(&self, kept: u64) -> Result<(usize, Amount), Error> {
        let fee = self.client.terms().await?.fee;
        let keep = Amount(fee.0.saturating_mul(kept));
        let spare = self.client.ledger().balance(self.key().public()).await?.saturating_sub(keep);
        Ok((spare.0.checked_div(fee.0).unwrap_or(u64::MAX) as usize, keep))
    }

    /// The transactions that reserve the rows that are above what is `reserved` already.
    fn reservations(
        &self,
        hub: &HubInfo,
        rows: &[PresentedRow],
        reserved: &BTreeMap<AccountId, Amount>,
    ) -> Vec<Action> {
        let is_new = |row: &&PresentedRow| {
            reserved.get(&row.receipt.statement.account) < Some(&row.receipt.statement.total)
        };
        let rows = rows.iter().filter(is_new).cloned();
        let (hub, hub_key, provider) = (hub.id, hub.key, self.id);
        let reserve = |rows| Action::Reserve { hub, hub_key, provider, rows };
        transactions(rows, 0).into_iter().map(reserve).collect()
    }

    /// Has the receipts paid that this provider has reserved at a frozen hub, from whichever store.
    /// If the hot key is short of fees, it settles the largest dues, and then fails with
    /// [`Error::FeesKept`].
    pub async fn settle_reserved(&self, hub: HubId) -> Result<(), Error> {
        self.settle_reserved_keeping(hub, KEPT_FEES).await
    }

    /// The same, for a caller that needs more than [`KEPT_FEES`] for receipts at other hubs.
    pub async fn settle_reserved_keeping(&self, hub: HubId, fees: u64) -> Result<(), Error> {
        let reserved = self.client.ledger().reserved(hub, self.id).await?;
        if reserved.is_empty() {
            return Ok(());
        }
        let (affordable, keep) = self.spare_fees(fees).await?;
        if affordable == 0 {
            return Err(Error::FeesKept { hub, pairs: reserved.len() });
        }
        let accounts = Vec::from_iter(reserved.iter().map(|(account, _)| account.index));
        let proofs = self.exit_proofs(&self.client.hub(hub).await?, &accounts).await?;
        let mut dues =
            Vec::from_iter(proofs.into_iter().zip(&reserved).map(|(proof, (_, total))| {
                let rooted =
                    proof.pair.verify(&proof.root, proof.account, self.id).unwrap_or_default();
                (total.saturating_sub(rooted), proof)
            }));
        dues.sort_by_key(|(due, _)| Reverse(*due));
        dues.truncate(affordable);
        let settle = |ExitProof { account: index, pair, leaf, .. }| Action::Settle {
            account: AccountId { hub, index },
            provider: self.id,
            pair,
            leaf,
            keep,
        };
        match self.send_receipts(dues.into_iter().map(|it| settle(it.1)).collect()).await {
            Ok(_) if affordable >= reserved.len() => Ok(()),
            // Another instance, or another hub's receipts, may have had the spare fees first.
            Ok(_) | Err(Error::Ledger(ledger::Error::Rejected(Rejection::CannotPayFee { .. }))) => {
                match self.client.ledger().reserved(hub, self.id).await?.len() {
                    0 => Ok(()),
                    pairs => Err(Error::FeesKept { hub, pairs }),
                }
            }
            Err(error) => Err(error),
        }
    }

    /// What the kept receipts come to beyond the frozen root and all that has been presented. It
    /// compares them pair by pair, so no other earnings can hide it.
    pub async fn unpaid(
        &self,
        hub: &HubInfo,
        kept: &[Kept],
        saved: &[ExitProof],
    ) -> Result<Amount, Error> {
        let root = hub.newest.map(|newest| newest.root);
        let saved = saved.iter().filter(|proof| Some(proof.root) == root);
        let leaf = |it: &ExitProof| it.pair.verify(&it.root, it.account, self.id).ok();
        let leaves = BTreeMap::from_iter(saved.filter_map(|it| Some((it.account, leaf(it)?))));
        let mut unpaid = Amount::ZERO;
        let mut add =
            |total: Amount, paid| unpaid = unpaid.saturating_add(total.saturating_sub(paid));
        let mut unproven = Vec::new();
        for ((voucher, _), presented) in self.unpresented(hub.id, kept).await? {
            match presented.or(leaves.get(&voucher.account.index).copied()) {
                Some(paid) => add(voucher.total, paid),
                None if root.is_none() => add(voucher.total, Amount::ZERO),
                None => unproven.push(voucher),
            }
        }
        for vouchers in unproven.chunks(MAX_PROOFS) {
            let accounts = Vec::from_iter(vouchers.iter().map(|it| it.account.index));
            let leaves = self.pair_leaves(hub, &accounts).await?.items;
            vouchers.iter().zip(leaves).for_each(|(voucher, leaf)| add(voucher.total, leaf.total));
        }
        Ok(unpaid)
    }

    /// Each pair's highest receipt, unless one as high has been presented. With it comes the lower
    /// total that was presented, if any was.
    async fn unpresented<'a>(
        &self,
        hub: HubId,
        kept: &'a [Kept],
    ) -> Result<Vec<(&'a Kept, Option<Amount>)>, Error> {
        let newest = highest(kept, hub);
        let ledger = self.client.ledger();
        let totals = newest.values().map(|(voucher, _)| ledger.presented(voucher.account, self.id));
        let totals = try_join_all(totals).await?;
        let mut pairs = Vec::from_iter(newest.into_values().zip(totals));
        pairs.retain(|((voucher, _), presented)| *presented < Some(voucher.total));
        Ok(pairs)
    }

    /// If the proofs cannot be had, or take longer than `patience`, it reserves the rows.
    async fn fetch_and_present(
        &self,
        hub: &HubInfo,
        rows: &[PresentedRow],
        reserved: &BTreeMap<AccountId, Amount>,
        patience: Duration,
    ) -> Result<Amount, Error> {
        let accounts = Vec::from_iter(rows.iter().map(|row| row.receipt.statement.account.index));
        let mut fetch = pin!(self.exit_proofs_of(hub, &accounts));
        let reserve = || self.send_receipts(self.reservations(hub, rows, reserved));
        let proofs = match timeout(patience, &mut fetch).await {
            Ok(Ok(proofs)) => proofs,
            Ok(Err(error)) => return reserve().await.and(Err(error)),
            Err(_) => {
                let (sent, proofs) = tokio::join!(reserve(), fetch);
                sent.and(proofs)?
            }
        };
        let rows = rows.iter().cloned().zip(proofs.into_iter().map(Some));
        self.present_rows(hub, rows.collect()).await
    }

    /// Fills in each row's proofs, and presents those that the frozen root lacks.
    async fn present_rows(
        &self,
        hub: &HubInfo,
        rows: Vec<(PresentedRow, Option<ExitProof>)>,
    ) -> Result<Amount, Error> {
        let mut provider_proof = Proof::default();
        let mut due = Vec::new();
        for (mut row, proof) in rows {
            if let Some(ExitProof { root, account, pair, leaf }) = proof {
                let rooted = pair.verify(&root, account, self.id);
                if rooted.is_ok_and(|rooted| rooted >= row.receipt.statement.total) {
                    continue;
                }
                provider_proof = pair.provider;
                row.pair = pair.pair;
                row.account = leaf;
            }
            due.push(row);
        }
        let sent = transactions(due, encode(&provider_proof).len()).into_iter().map(|rows| {
            let proof = provider_proof.clone();
            Action::Present { hub: hub.id, hub_key: hub.key, provider: self.id, proof, rows }
        });
        self.send_receipts(sent.collect()).await
    }

    /// Sends actions that have receipts paid, all at once. Returns what they paid.
    async fn send_receipts(&self, actions: Vec<Action>) -> Result<Amount, Error> {
        self.send_at_most(actions, usize::MAX).await
    }

    /// The same, for no more than `fees` fees.
    async fn send_at_most(&self, actions: Vec<Action>, fees: usize) -> Result<Amount, Error> {
        let mut sum = Amount::ZERO;
        for (_, effect) in self.execute_all(actions, fees).await {
            let Effect::Presented { paid, bad_rows, .. } = effect? else {
                return Err(ledger::Error::Nonsense.into());
            };
            if let Some(&(_, row)) = bad_rows.first() {
                return Err(Error::Ledger(Failure::Row { row }.into()));
            }
            sum += paid;
        }
        Ok(sum)
    }
}

/// Each pair's highest receipt at `hub`, by account.
fn highest(kept: &[Kept], hub: HubId) -> BTreeMap<AccountIndex, &Kept> {
    let mut highest = BTreeMap::new();
    for it in kept.iter().filter(|(voucher, _)| voucher.account.hub == hub) {
        let best = highest.entry(it.0.account.index).or_insert(it);
        if best.0.total < it.0.total {
            *best = it;
        }
    }
    highest
}
