//! Turning receipts into money, and proving that a root holds them.

use borsh::BorshSerialize;
use futures_util::future::{join_all, try_join_all};
use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, PairProof, ProviderLeaf, Root, encode,
    hub::{Finding, Query},
    ledger::{Action, BadRow, ClaimRow, Effect, Failure, HubInfo, MAX_ROWS, MAX_TRANSACTION},
};

use super::Provider;
use crate::{Error, Inquirer, ledger, proofs::Proven};

/// Room for a transaction's fields other than its rows.
const ENVELOPE: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Claim {
    /// What the ledger paid out just now.
    pub paid: Amount,
    /// The hubs at which something was due.
    pub rows: Vec<Earnings>,
    /// The hubs that could not be claimed from. Whatever they owe stays due.
    pub missed: Vec<(HubId, Error)>,
}

/// What a hub's newest final root proves.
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
    /// Claims all that final roots show as earned and unpaid, from every hub, in one transaction
    /// if it fits. Claiming twice pays once.
    pub async fn claim(&self) -> Result<Claim, Error> {
        self.claim_at(self.client.ledger().hubs().await?).await
    }

    /// As [`Self::claim`], from these hubs only.
    pub async fn claim_from(&self, hubs: &[HubId]) -> Result<Claim, Error> {
        self.claim_at(try_join_all(hubs.iter().map(|&hub| self.client.hub(hub))).await?).await
    }

    async fn claim_at(&self, hubs: Vec<HubInfo>) -> Result<Claim, Error> {
        let ledger = self.client.ledger();
        let info =
            ledger.provider(self.id).await?.ok_or(Error::NotRegistered(self.key.public()))?;
        let (mut claim, mut rows) = (Claim::default(), Vec::new());
        for (hub, proven) in hubs.iter().zip(join_all(hubs.iter().map(|hub| self.row(hub))).await) {
            match proven {
                Ok(Some((row @ ClaimRow { hub, epoch, .. }, earned)))
                    if earned > info.paid_by(hub) =>
                {
                    claim.rows.push(Earnings {
                        hub,
                        epoch,
                        earned,
                        due: earned - info.paid_by(hub),
                    });
                    rows.push(row);
                }
                Ok(_) => {}
                Err(error) => claim.missed.push((hub.id, error)),
            }
        }
        for rows in transactions(rows, 0) {
            let hubs: Vec<HubId> = rows.iter().map(|row| row.hub).collect();
            let action = Action::Claim { provider: self.id, rows };
            let Effect::Claimed { paid, bad_rows, .. } = ledger.execute(&self.key, action).await?
            else {
                return Err(ledger::Error::Nonsense.into());
            };
            claim.paid += paid;
            let missed = |(place, row): (u8, BadRow)| {
                Some((*hubs.get(usize::from(place))?, Error::Ledger(Failure::Row { row }.into())))
            };
            claim.missed.extend(bad_rows.into_iter().filter_map(missed));
        }
        Ok(claim)
    }

    /// Our leaf in the hub's newest final root, checked against the ledger's copy of that root.
    async fn row(&self, info: &HubInfo) -> Result<Option<(ClaimRow, Amount)>, Error> {
        let Some(posted) = info.newest_final.filter(|last| last.root.providers.sum > 0) else {
            return Ok(None);
        };
        let (hub, epoch) = (info.id, posted.root.epoch);
        let (leaf, proof) = self.leaf(&posted.root).await?;
        Ok(leaf.map(|leaf| leaf.earned()).map(|earned| (ClaimRow { hub, epoch, proof }, earned)))
    }

    /// Our leaf in a root that is on the ledger, with its proof. `None` if it is proven absent.
    pub async fn leaf(&self, root: &Root) -> Result<Proven<ProviderLeaf>, Error> {
        self.client.provider_leaf(root, self.id, &self.courier.identity).await
    }

    /// Proves what `account` has paid us, under its hub's newest root. Waits for that root to
    /// reach the ledger, since until then it is only the hub's word.
    pub async fn prove(&self, account: AccountId) -> Result<Inclusion, Error> {
        let hub = account.hub;
        let mut inquirer =
            Inquirer::new(self.client.route(hub).await?, self.courier.identity.clone());
        let query = Query::PairProof { account: account.index, provider: self.id };
        let found = inquirer.ask(query, self.courier.patience).await.map_err(Error::at(hub))?;
        let Finding::PairProof(found) = found else { return Err(Error::off_topic(hub)) };
        let (root, proof) = *found;
        let total = proof.verify(&root, account.index, self.id);
        let total = total.map_err(|_| Error::nonsense(hub, "a false proof"))?;
        let posted = |hub: &HubInfo| hub.newest.filter(|last| last.root.epoch >= root.epoch);
        self.client.await_root(hub, posted).await?;
        match self.client.ledger().root(hub, root.epoch).await? {
            Some(posted) if posted.root == root => Ok(Inclusion { root, total, proof }),
            _ => Err(Error::nonsense(hub, "a root that is not the ledger's")),
        }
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
