//! Keeps each pair's newest receipt until it has been claimed, and claims.

use std::{collections::BTreeMap, io, path::Path, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::{Client, Error, Provider};
use meterline_protocol::{AccountId, Amount, Epoch, HubId, Receipt, Voucher};

use super::log::{Log, State};

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Receipts(BTreeMap<AccountId, (Voucher, Receipt)>);

#[derive(BorshSerialize, BorshDeserialize)]
pub enum Change {
    Receipted(Box<(Voucher, Receipt)>),
    Claimed(BTreeMap<HubId, Epoch>),
}

impl State for Receipts {
    type Change = Change;

    fn apply(&mut self, change: Change) {
        match change {
            Change::Receipted(new) => {
                if self.0.get(&new.0.account).is_none_or(|old| old.0.total < new.0.total) {
                    self.0.insert(new.0.account, *new);
                }
            }
            Change::Claimed(epochs) => self.0.retain(|account, (_, receipt)| {
                epochs.get(&account.hub).is_none_or(|&epoch| receipt.statement.epoch > epoch)
            }),
        }
    }
}

pub struct Earnings {
    pub log: Log<Receipts>,
    every: Duration,
}

impl Earnings {
    pub fn open(folder: &Path, every: Duration) -> io::Result<Self> {
        Ok(Self { log: Log::open(folder)?, every })
    }

    pub fn keep(&self, voucher: Voucher, receipt: Receipt) {
        self.log.lock().record(Change::Receipted((voucher, receipt).into()));
    }

    pub async fn keep_claiming(&self, client: &Client, provider: &Provider) {
        loop {
            tokio::time::sleep(self.every).await;
            let idle = self.log.lock().0.is_empty();
            if !idle && let Err(error) = self.claim(client, provider).await {
                tracing::warn!(%error, "cannot claim just now; the earnings stay due");
            }
        }
    }

    async fn claim(&self, client: &Client, provider: &Provider) -> Result<(), Error> {
        // Looked up first, so the claim is against these roots or newer ones.
        let hubs = client.ledger().hubs().await?;
        let mut epochs: BTreeMap<HubId, Epoch> =
            hubs.iter().filter_map(|hub| Some((hub.id, hub.newest_final?.root.epoch))).collect();
        let claim = provider.claim().await?;
        if claim.paid > Amount::ZERO {
            tracing::info!(paid = %claim.paid, "claimed");
        }
        for (hub, error) in claim.missed {
            tracing::warn!(%hub, %error, "cannot claim from a hub just now; its earnings stay due");
            epochs.remove(&hub);
        }
        self.log.lock().record(Change::Claimed(epochs));
        Ok(())
    }
}
