//! Presents a store's receipts at a frozen hub. That has a deadline, so it only reads the store.

use std::{collections::BTreeMap, convert::Infallible};

use meterline_protocol::{
    Height, HubId,
    ledger::{BLOCK_INTERVAL, Freeze, HubInfo},
};
use tokio::time::sleep;

use crate::{Error, Keeper, hubs::Hubs, outage::outlast};

/// Every try at presenting pays fees, so failures back off exponentially.
#[derive(Default)]
pub struct Backoff {
    from: Height,
    tries: u32,
}

impl Backoff {
    /// Whether to try in block `now`. Half of what is left of the window stays for the next try.
    pub fn is_due(&mut self, now: Height, freeze: &Freeze) -> bool {
        if now < self.from || now >= freeze.closes {
            return false;
        }
        self.from = Height(now.0 + (1 << self.tries.min(32)).min((freeze.closes.0 - now.0) / 2));
        self.tries += 1;
        true
    }
}

impl Hubs {
    pub async fn present(&self, info: &HubInfo, freeze: &Freeze) -> Result<(), Error> {
        let Self { provider, store, .. } = self;
        let hub = info.id;
        let receipts = store.receipts(hub).await?;
        let proofs = store.exit_proofs(hub).await?;
        self.raise_float_to_present(receipts.len()).await;
        let (paid, left_out) = tokio::join!(
            provider.present(hub, freeze, &receipts, &proofs),
            self.left_out_or_reserve(info, &receipts),
        );
        let left_out = left_out?;
        let paid = provider.present(hub, freeze, &left_out, &proofs).await? + paid?;
        if !receipts.is_empty() || !left_out.is_empty() {
            tracing::warn!(%hub, %paid, "the hub is frozen, as {}: presented", freeze.cause);
        }
        Ok(())
    }
}

impl Keeper {
    /// The guards follow hubs by the store's count, which stands still while a database takes no commits.
    pub(crate) async fn keep_presenting_in_outages(&self) -> Result<Infallible, Error> {
        // A hub has no backoff once its receipts are presented.
        let mut hubs = BTreeMap::new();
        loop {
            sleep(BLOCK_INTERVAL).await;
            match self.store().check() {
                Err(Error::Unavailable { .. }) => {
                    outlast("present", self.present_everywhere(&mut hubs).await).await?;
                }
                _ => hubs.clear(),
            }
        }
    }

    async fn present_everywhere(
        &self,
        hubs: &mut BTreeMap<HubId, Option<Backoff>>,
    ) -> Result<(), Error> {
        let mut open = self.client().ledger().hubs().await?;
        open.retain(|it| it.frozen.is_some() && !it.window_closed);
        let tries = open.iter().map(|info| {
            let mut backoff = hubs.remove(&info.id).unwrap_or(Some(Backoff::default()));
            async move {
                let tried = self.present_if_due(info, &mut backoff).await;
                (tried, (info.id, backoff))
            }
        });
        let tried: Vec<_>;
        (tried, *hubs) =
            futures_util::future::join_all(Vec::from_iter(tries)).await.into_iter().unzip();
        tried.into_iter().collect()
    }

    async fn present_if_due(
        &self,
        info: &HubInfo,
        backoff: &mut Option<Backoff>,
    ) -> Result<(), Error> {
        let Some(tries) = backoff else { return Ok(()) };
        // A database that cannot even be read uses up no try.
        self.store().exit_proofs(info.id).await?;
        let freeze = self.provider().freeze(info.id).await?;
        if tries.is_due(self.client().ledger().reach(Height(0)).await?, &freeze) {
            self.hubs.present(info, &freeze).await?;
            *backoff = None;
        }
        Ok(())
    }
}
