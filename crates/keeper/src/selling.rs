//! What a keeper gives a [processor of orders](meterline_payments::Processor): its store, and its
//! view of the hubs' roots.

use std::sync::Arc;

use async_trait::async_trait;
use meterline_client::Error as ClientError;
use meterline_orders::Allowance;
use meterline_payments::{Exposure, Fee, HubLimits, Store, Unavailable};
use meterline_protocol::{AccountId, Amount, Epoch, HubId};

use crate::{Error, Keeper};

impl Keeper {
    /// The balances and calls. It is unavailable unless the keeper was [opened to sell](Self::open_to_sell).
    pub fn orders(&self) -> Arc<dyn Store> {
        self.store().orders()
    }
}

impl From<Error> for Unavailable {
    fn from(error: Error) -> Self {
        Self(error.to_string())
    }
}

#[async_trait]
impl Exposure for Keeper {
    async fn limits(&self, hub: HubId) -> Result<Option<HubLimits>, Unavailable> {
        self.hubs.become_named().await?;
        self.choose_orders().await?;
        let hub = match self.hubs.get(hub).await {
            Err(Error::Client(ClientError::UnknownHub(_))) => return Ok(None),
            found => found?,
        };
        let mut standing = hub.standing.lock();
        standing.note_offer();
        Ok(Some(HubLimits {
            allowance: Allowance { limit: standing.limit_for_orders(), rooted: standing.rooted() },
            cap: standing.allowance.cap,
            is_frozen: standing.info.frozen.is_some(),
        }))
    }

    async fn fee_for(&self, account: AccountId) -> Fee {
        self.hubs.fee_for(account).await
    }

    fn hold_fee(&self, account: AccountId) -> Option<Box<dyn Send + Sync>> {
        Some(Box::new(self.hubs.hold_fee(account)?))
    }

    fn note_open_pair(&self, account: AccountId) {
        self.hubs.note_open_pair(account);
    }

    fn floor_ms(&self) -> u64 {
        self.hubs.witnesses.floor_ms()
    }

    fn needs_anchors(&self) -> bool {
        self.store().progress().is_some()
    }

    fn has_anchored(&self, hub: HubId) -> bool {
        self.hubs.witnesses.has_anchor(hub)
    }

    async fn anchor(&self, hubs: &[HubId], call_ms: u64) -> Result<bool, Unavailable> {
        Ok(self.hubs.anchor(hubs, call_ms).await?)
    }

    async fn has_booked(&self, account: AccountId, total: Amount) -> Result<bool, Unavailable> {
        let crate::Storage::Postgres(database) = self.store() else { return Ok(false) };
        Ok(database.has_booked(account, total).await?)
    }

    async fn origin(&self) -> Result<u64, Unavailable> {
        Ok(Keeper::origin(self, &self.store().ancestors().await?))
    }

    async fn is_plausible(&self, hub: HubId, epoch: Epoch) -> bool {
        let Ok(hub) = self.hubs.get(hub).await else { return false };
        self.hubs.is_plausible(&hub, epoch).await
    }

    async fn expect_news(&self, hub: HubId) {
        if let Ok(hub) = self.hubs.get(hub).await {
            hub.standing.lock().want_news();
        }
    }

    async fn frozen_total(&self, account: AccountId) -> Result<Amount, Unavailable> {
        let info = self.hubs.get(account.hub).await?.standing.lock().info.clone();
        let (_, leaves) = self.hubs.read_leaves(&info, &[account.index]).await?;
        Ok(leaves[&account.index])
    }

    async fn last_total(&self, account: AccountId) -> Result<Amount, Unavailable> {
        let AccountId { hub, index } = account;
        if !self.hubs.look_up(hub).await?.standing.lock().info.has_paid_out() {
            return self.frozen_total(account).await;
        }
        let patience = meterline_protocol::ledger::BLOCK_INTERVAL / 2;
        if let Ok(Ok(leaf)) = tokio::time::timeout(patience, self.frozen_total(account)).await {
            return Ok(leaf);
        }
        let tally = self.store().tally(hub, [(index, Amount::MAX)].into()).await?;
        Ok(tally.pairs[&index].takings.highest)
    }
}
