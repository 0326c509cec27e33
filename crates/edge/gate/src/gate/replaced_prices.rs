//! Keeps the prices that a reload has replaced, so that a restart does not end their grace.
//!
//! Without them a call only fails uncharged, so no failure here stops a gateway.

use std::{
    fs,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use meterline_keeper::Storage;
use parking_lot::Mutex;
use tokio::{task::spawn_blocking, time::Instant};

use super::{Gate, catalog::Catalog};

const NAME: &str = "replaced-prices";
const MAX_KEPT: usize = 64;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Replaced {
    /// Gateways that share a store may sell different things at different origins.
    origins: Vec<String>,
    /// As `Config::prices` gives them.
    prices: String,
    until_ms: u64,
}

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Gate {
    pub(super) fn keep_replaced_prices(self: &Arc<Self>, prices: String, grace: Duration) {
        let new = Replaced {
            origins: self.origins(),
            prices,
            until_ms: now_ms() + grace.as_millis() as u64,
        };
        let add = move |all: &mut Vec<Replaced>| {
            all.retain(|it| (&it.origins, &it.prices) != (&new.origins, &new.prices));
            all.push(new.clone());
            all.retain(|it| it.until_ms > now_ms());
            all.drain(..all.len().saturating_sub(MAX_KEPT));
        };
        let gate = self.clone();
        drop(self.instance.detach(async move {
            if let Err(error) = gate.update_replaced(add).await {
                tracing::warn!(%error, "cannot save the replaced prices, so a restart ends their grace");
            }
        }));
    }

    pub(super) async fn restore_replaced_prices(&self) {
        let restore = async {
            let all = self.update_replaced(|all| all.clone()).await?;
            let grace = Duration::from_secs(self.config.price_grace_s.into());
            let mut outcome = anyhow::Ok(());
            for it in all.iter().filter(|it| it.origins == self.origins() && it.until_ms > now_ms())
            {
                let config = self.config.with_prices(&it.prices);
                let catalog = match config.and_then(|it| Catalog::new(&it, &self.upstream)) {
                    Ok(catalog) => catalog,
                    Err(error) => {
                        outcome = Err(error);
                        continue;
                    }
                };
                let left = Duration::from_millis(it.until_ms.saturating_sub(now_ms())).min(grace);
                let mut catalogs = self.catalogs.write();
                *catalogs = catalogs.with_earlier(catalog.into(), Instant::now() + left).into();
            }
            outcome
        };
        if let Err(error) = restore.await {
            tracing::warn!(%error, "cannot restore the prices that a reload replaced");
        }
    }

    async fn update_replaced<T: Send + 'static>(
        &self,
        change: impl Fn(&mut Vec<Replaced>) -> T + Send + 'static,
    ) -> Result<T> {
        static FILE_LOCK: Mutex<()> = Mutex::new(());
        if let Storage::Postgres(database) = self.instance.keeper.store() {
            return Ok(database.update_memo(NAME, change).await?);
        }
        let file = self.config.folder.as_ref().expect("it has a folder or a database").join(NAME);
        spawn_blocking(move || {
            let _turn = FILE_LOCK.lock();
            let mut all =
                borsh::from_slice(&fs::read(&file).unwrap_or_default()).unwrap_or_default();
            let (before, value) = (borsh::to_vec(&all)?, change(&mut all));
            let after = borsh::to_vec(&all)?;
            if after != before {
                fs::write(file, after)?;
            }
            Ok(value)
        })
        .await?
    }
}
