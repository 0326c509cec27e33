//! How much of each pair's total the ledger pays us, and the proof by which some of that goes back.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures_util::future::join_all;
use meterline_client::MAX_PROOFS;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, HubId, PairProof, ledger::HubInfo,
};
use tokio::time::timeout;

use super::{Obstacle, OpenRefund, Page, Result, totals};
use crate::{Error, Keeper, exposure::sum, hubs::Hubs};

/// The longest that one hub's validators hold up the refunds at other hubs.
const PROOF_TIMEOUT: Duration = Duration::from_secs(10);

pub type Proof = Option<(Epoch, Box<PairProof>)>;
type Leaves = BTreeMap<AccountIndex, (Amount, Proof)>;

#[derive(Clone, Default)]
pub struct Secured {
    total: Amount,
    is_final: bool,
    /// What the ledger lets go back by `proof`. It is `None` if the pair's leaf cannot be had.
    left: Option<Amount>,
    pub proof: Proof,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Next {
    Pay(AccountId, Amount),
    AwaitRoot,
    AwaitProof(HubId),
    Dismiss,
}

/// As [`OpenRefund::next`], but what a frozen hub never paid us stays credit.
pub fn next(refund: &OpenRefund, secured: &BTreeMap<AccountId, Secured>, fee: Amount) -> Next {
    let mut pairs = Vec::new();
    for (account, total) in totals(refund) {
        match secured.get(&account).filter(|it| it.total >= total || it.is_final) {
            Some(it) => pairs.push((account, total.saturating_sub(it.total), total, it.left)),
            None => return Next::AwaitRoot,
        }
    }
    let free = refund.free.saturating_sub(sum(pairs.iter().map(|it| it.1)));
    let shares = pairs.into_iter().map(|(account, unpaid, total, left)| {
        let share = (total - unpaid).saturating_sub(refund.row.paid_for(account));
        (left.is_some(), share.min(left.unwrap_or(share)), account)
    });
    match shares.filter(|it| it.1.min(free) > fee).max() {
        Some((true, share, account)) => Next::Pay(account, share.min(free)),
        Some((false, _, account)) => Next::AwaitProof(account.hub),
        None => Next::Dismiss,
    }
}

impl Keeper {
    /// It leaves out the pairs of hubs that cannot be asked, and says why. The ledger lets the
    /// `unnoted` accounts have back only what their leaves show.
    pub(super) async fn read_secured(
        &self,
        page: &Page,
        unnoted: &BTreeSet<AccountId>,
    ) -> (BTreeMap<AccountId, Secured>, Result) {
        let mut by_hub = BTreeMap::<_, BTreeSet<_>>::new();
        for (account, _) in page.iter().flat_map(|(_, refund)| totals(refund)) {
            by_hub.entry(account.hub).or_default().insert(account.index);
        }
        let reads = by_hub.into_iter().map(|(hub, accounts)| async move {
            let read = timeout(PROOF_TIMEOUT, self.read_secured_at(hub, accounts, unnoted)).await;
            read.unwrap_or(Err(Obstacle::NoProofs(hub)))
        });
        let (mut secured, mut outcome) = (BTreeMap::new(), Ok(()));
        for read in join_all(reads).await {
            outcome = outcome.and(read.map(|pairs| secured.extend(pairs)));
        }
        (secured, outcome)
    }

    async fn read_secured_at(
        &self,
        hub: HubId,
        accounts: BTreeSet<AccountIndex>,
        unnoted: &BTreeSet<AccountId>,
    ) -> Result<Vec<(AccountId, Secured)>> {
        let (ledger, provider) = (self.client().ledger(), self.provider().id());
        let info = &self.client().hub(hub).await?;
        let mut leaves = self.read_proofs(info, &accounts).await?;
        // A reserved receipt is still to be paid. This is read first, since settling makes it a presented one.
        let reserved = &match info.window_closed {
            true => BTreeMap::from_iter(ledger.reserved(hub, provider).await?),
            false => BTreeMap::new(),
        };
        let pairs = accounts.into_iter().map(|index| {
            let (account, leaf) = (AccountId { hub, index }, leaves.remove(&index));
            async move {
                let Some((rooted, proof)) = leaf else {
                    return Ok((account, Secured { total: Amount::MAX, ..Secured::default() }));
                };
                let mut total = rooted;
                if info.frozen.is_some() {
                    total =
                        total.max(ledger.presented(account, provider).await?.unwrap_or_default());
                }
                let paid = if unnoted.contains(&account) { rooted } else { total };
                let left = Some(paid.saturating_sub(ledger.refunded(provider, account).await?));
                let is_final = info.window_closed && !reserved.contains_key(&account);
                Ok((account, Secured { total, is_final, left, proof }))
            }
        });
        join_all(Vec::from_iter(pairs)).await.into_iter().collect()
    }

    /// A hub that has paid out may have no validator left. It then leaves out the pairs with no saved
    /// proof, if each of those is known to have been paid in full.
    async fn read_proofs(
        &self,
        info: &HubInfo,
        accounts: &BTreeSet<AccountIndex>,
    ) -> Result<Leaves> {
        let Some(root) = info.newest.map(|it| it.root) else {
            return Ok(accounts.iter().map(|it| (*it, Default::default())).collect());
        };
        let (mut leaves, mut saved) = (Leaves::new(), Vec::new());
        if info.frozen.is_some() {
            saved = self.store().exit_proofs(info.id).await?;
        }
        let has_saved = !saved.is_empty();
        for it in saved.into_iter().filter(|it| accounts.contains(&it.account)) {
            if let Ok(total) = it.pair.verify(&root, it.account, self.provider().id()) {
                leaves.insert(it.account, (total, Some((root.epoch, it.pair.into()))));
            }
        }
        let missing =
            Vec::from_iter(accounts.iter().copied().filter(|it| !leaves.contains_key(it)));
        let fetch = async {
            for batch in missing.chunks(MAX_PROOFS) {
                let proven = self.provider().pair_leaves(info, batch).await?;
                for (&account, pair) in batch.iter().zip(proven.items) {
                    leaves.insert(
                        account,
                        (pair.total, Some((proven.root.epoch, pair.proof.into()))),
                    );
                }
            }
            Ok::<_, Obstacle>(())
        };
        if !info.has_paid_out() {
            fetch.await?;
        } else if !matches!(timeout(PROOF_TIMEOUT / 2, fetch).await, Ok(Ok(()))) {
            // A hub that leaves anything unpaid is retired only with the proofs of those pairs.
            let is_retired =
                self.store().view(info.id).await?.is_some_and(|it| it.record.is_retired);
            let earned = self.hubs.earnings(info).await?.earned;
            let is_all_paid = self.hubs.unpaid_by_sums(info, earned).await? == Amount::ZERO;
            if !(is_all_paid || (is_retired && has_saved)) {
                return Err(Obstacle::NoProofs(info.id));
            }
        }
        Ok(leaves)
    }
}

impl Hubs {
    /// The accounts at a hub for which credit may go back.
    pub async fn accounts_with_credit(&self, hub: HubId) -> Result<BTreeSet<AccountIndex>, Error> {
        let (mut accounts, mut are_all_known) = (BTreeSet::new(), true);
        if self.store.progress().is_none() {
            return Ok(accounts);
        }
        let fee = self.provider.client().terms().await?.fee;
        for rows in self.store.accounts().await?.signers.values() {
            if rows.balance.unspent > fee || rows.has_open_refund() {
                accounts.extend(rows.pairs.keys().filter(|it| it.hub == hub).map(|it| it.index));
                are_all_known &=
                    sum(rows.pairs.values().map(|it| it.newest)) >= rows.balance.unspent;
            }
        }
        // Credit that was converted or restored may have no pair's row.
        if !are_all_known {
            let kept = self.store.uncompared_receipts(hub).await?;
            accounts.extend(kept.iter().map(|it| it.0.account.index));
        }
        Ok(accounts)
    }
}

#[cfg(test)]
mod tests {
    use meterline_orders::{RefundRequest, Refunds};

    use super::*;

    #[test]
    fn a_refund_goes_to_the_account_that_can_prove_most_and_leaves_what_was_never_paid() {
        let [old, new] = [0, 1].map(|it| AccountId { hub: HubId(it), index: AccountIndex(0) });
        let totals = vec![(old, Amount(90)), (new, Amount(30))];
        let request = Some(RefundRequest { amount: Amount(50), totals });
        let row = Refunds { request, ..Refunds::default() };
        let refund =
            OpenRefund { row, next: Some((old, Amount(50))), free: Amount(50), changed_s: 0 };
        let pair = |total, is_final, left: Option<u64>| Secured {
            total: Amount(total),
            is_final,
            left: left.map(Amount),
            proof: None,
        };
        for (at_old, left_at_new, expected) in [
            (pair(90, false, Some(90)), 30, Next::Pay(old, Amount(50))),
            (pair(89, false, Some(89)), 30, Next::AwaitRoot),
            (pair(80, true, Some(80)), 30, Next::Pay(old, Amount(40))),
            (pair(90, false, Some(20)), 30, Next::Pay(new, Amount(30))),
            (pair(90, true, None), 30, Next::Pay(new, Amount(30))),
            (pair(90, true, None), 1, Next::AwaitProof(old.hub)),
            (pair(41, true, Some(41)), 30, Next::Dismiss),
        ] {
            let secured = [(old, at_old), (new, pair(30, false, Some(left_at_new)))].into();
            assert_eq!(next(&refund, &secured, Amount(1)), expected);
        }
    }
}
