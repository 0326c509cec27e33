//! Turning receipts into money, and proving that a root holds them.

use borsh::BorshSerialize;
use futures_util::future::join_all;
use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, PairProof, ProviderLeaf, Root, encode,
    ledger::{Action, ClaimRow, Effect, Failure, HubInfo, MAX_ROWS, MAX_TRANSACTION},
};

use super::Provider;
use crate::{Error, ProvenLeaf, ledger};

/// Room for a transaction's fields other than its rows.
const ENVELOPE: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// What the ledger paid out just now.
    pub paid: Amount,
    /// The hubs at which something was due.
    pub rows: Vec<Earnings>,
    /// The hubs that could not be claimed from. Whatever they owe stays due, unless the error
    /// [is an unknown outcome](Error::is_unknown).
    pub missed: Vec<(HubId, Error)>,
}

pub struct PreparedClaim {
    claim: Claim,
    rows: Vec<ClaimRow>,
}

impl PreparedClaim {
    /// Whether nothing is known to be due.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

/// What a hub's newest root proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Earnings {
    pub hub: HubId,
    pub epoch: Epoch,
    /// All that the provider has ever earned there.
    pub earned: Amount,
    /// The part of it that no claim had been paid.
    pub due: Amount,
}

/// A pair's total under a root that is on the ledger.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Inclusion {
    pub root: Root,
    /// Zero if the pair is proven absent.
    pub total: Amount,
    pub proof: PairProof,
}

impl Provider {
    /// Claims all that roots show as earned and unpaid, from every hub, in one transaction if it
    /// fits. Claiming twice pays once.
    pub async fn claim(&self) -> Result<Claim, Error> {
        self.claim_from(&self.client.ledger().hubs().await?).await
    }

    /// As [`Self::claim`], from these hubs only.
    pub async fn claim_from(&self, hubs: &[HubInfo]) -> Result<Claim, Error> {
        self.claim_for_at_most(hubs, usize::MAX).await
    }

    /// The same, for no more than so many `fees`. The rows that need more stay due.
    pub async fn claim_for_at_most(&self, hubs: &[HubInfo], fees: usize) -> Result<Claim, Error> {
        self.send_prepared_claim(self.prepare_claim(hubs).await?, fees).await
    }

    /// Fetches the proofs of a claim. It then pays for no later root, whenever it is sent.
    pub async fn prepare_claim(&self, hubs: &[HubInfo]) -> Result<PreparedClaim, Error> {
        let info = self.info().await?;
        let hubs = Vec::from_iter(hubs.iter().filter(|hub| self.may_owe(hub)));
        let leaves = join_all(hubs.iter().map(|hub| self.leaf(hub))).await;
        let mut claim = Claim::default();
        let mut rows = Vec::new();
        for (hub, found) in hubs.into_iter().zip(leaves) {
            let (root, ProvenLeaf { leaf, proof }) = match found {
                Ok(found) => found,
                Err(error) => {
                    claim.missed.push((hub.id, error));
                    continue;
                }
            };
            let earned = leaf.map_or(Amount::ZERO, |leaf| leaf.earned());
            let due = earned.saturating_sub(info.paid_by(hub.id));
            if due > Amount::ZERO {
                claim.rows.push(Earnings { hub: hub.id, epoch: root.epoch, earned, due });
                rows.push(ClaimRow { hub: hub.id, epoch: root.epoch, proof });
            } else if hub.frozen.is_some() {
                self.paid_off.lock().insert(hub.id);
            }
        }
        Ok(PreparedClaim { claim, rows })
    }

    pub async fn send_prepared_claim(
        &self,
        PreparedClaim { mut claim, rows }: PreparedClaim,
        mut fees: usize,
    ) -> Result<Claim, Error> {
        let mut failures = Vec::new();
        for rows in transactions(rows, 0) {
            fees -= self.send_claim(rows, fees, &mut claim, &mut failures).await?;
        }
        // An error would hide what the other transactions have paid.
        match failures.iter().max_by_key(|(_, error)| error.is_unknown()) {
            Some((_, error)) if claim.paid == Amount::ZERO => return Err(error.clone()),
            _ => claim.missed.extend(failures),
        }
        Ok(claim)
    }

    /// Whether it is worth asking the hub's validators for a proof.
    fn may_owe(&self, hub: &HubInfo) -> bool {
        let anyone_earned = hub.newest.is_some_and(|newest| newest.root.providers.sum > 0);
        anyone_earned && hub.pool > Amount::ZERO && !self.paid_off.lock().contains(&hub.id)
    }

    /// Sends one claim, and adds its outcome to `claim`, or for a transaction that failed to `failures`.
    /// Returns how many of the `fees` it took.
    async fn send_claim(
        &self,
        rows: Vec<ClaimRow>,
        fees: usize,
        claim: &mut Claim,
        failures: &mut Vec<(HubId, Error)>,
    ) -> Result<usize, Error> {
        let hubs = Vec::from_iter(rows.iter().map(|row| row.hub));
        let parts = self.execute_all(vec![Action::Claim { provider: self.id, rows }], fees).await;
        let count = parts.len();
        for (rows, effect) in parts {
            let hubs = &hubs[rows.start..rows.end.min(hubs.len())];
            let (paid, bad_rows) = match effect {
                Ok(Effect::Claimed { paid, bad_rows, .. }) => (paid, bad_rows),
                Ok(_) => return Err(ledger::Error::Nonsense.into()),
                Err(error) => {
                    failures.extend(hubs.iter().map(|hub| (*hub, error.clone().into())));
                    continue;
                }
            };
            claim.paid += paid;
            for (place, row) in bad_rows {
                let hub = *hubs.get(usize::from(place)).ok_or(ledger::Error::Nonsense)?;
                claim.missed.push((hub, Error::Ledger(Failure::Row { row }.into())));
            }
        }
        Ok(count)
    }

    /// Our leaf in the hub's newest root, or in a later one that has landed since, with that root.
    pub async fn leaf(&self, hub: &HubInfo) -> Result<(Root, ProvenLeaf<ProviderLeaf>), Error> {
        let mut proven = self.client.provider_leaves(hub, &[self.id]).await?;
        Ok((proven.root, proven.items.remove(0)))
    }

    /// Proves what `account` has paid us, under its hub's newest root.
    pub async fn prove(&self, account: AccountId) -> Result<Inclusion, Error> {
        let hub = self.client.hub(account.hub).await?;
        let mut proven =
            self.client.pair_leaves(&hub, self.id, &self.key(), &[account.index]).await?;
        let pair = proven.items.remove(0);
        Ok(Inclusion { root: proven.root, total: pair.total, proof: pair.proof })
    }
}

/// Packs rows into as few transactions as the ledger's limits allow (R10), each of which has
/// `beside` bytes of something else.
pub(super) fn transactions<R: BorshSerialize>(
    rows: impl IntoIterator<Item = R>,
    beside: usize,
) -> Vec<Vec<R>> {
    let (mut all, mut room): (Vec<Vec<R>>, usize) = (Vec::new(), 0);
    for row in rows {
        let size = encode(&row).len();
        match all.last_mut().filter(|rows| size <= room && rows.len() < MAX_ROWS) {
            Some(rows) => rows.push(row),
            None => {
                all.push(vec![row]);
                room = MAX_TRANSACTION - ENVELOPE - beside;
            }
        }
        room -= size;
    }
    all
}
