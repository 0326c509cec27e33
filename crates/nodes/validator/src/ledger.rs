//! The little that a validator asks of the ledger. It sends no transactions.

use std::{io, time::Duration};

use async_trait::async_trait;
use meterline_host::Host;
use meterline_ledger_client::{Ledger, Remote};
use meterline_protocol::{
    Height, HubId, LedgerId, SecretKey,
    feed::{Cursor, Page},
    ledger::HubInfo,
};

use crate::Config;

/// How long the ledger may be unreachable before a call fails, is logged and is repeated.
const CALL_TIMEOUT: Duration = Duration::from_secs(30);
/// How long to wait before repeating a call that failed.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Every answer is as of a final block, and never older than an earlier answer.
#[async_trait]
pub trait LedgerReader: Send + Sync {
    fn id(&self) -> LedgerId;
    /// The newest block's height, once that is at least `height`.
    async fn reach(&self, height: Height) -> io::Result<Height>;
    /// Every hub that has been admitted, frozen ones included.
    async fn hubs(&self) -> io::Result<Vec<HubInfo>>;
    /// Waits for the hub's feed to move past `from`. Every block moves it.
    async fn feed(&self, hub: HubId, from: Cursor) -> io::Result<Page>;
}

pub(crate) fn connect(host: &Host, config: &Config, key: &SecretKey) -> Remote {
    let net = host.net.clone();
    let system = host.system.clone();
    match config.read_only {
        true => Remote::with_patience(net, system, &config.network, CALL_TIMEOUT),
        false => Remote::connect_admitted(net, system, &config.network, key, CALL_TIMEOUT),
    }
}

#[async_trait]
impl LedgerReader for Remote {
    fn id(&self) -> LedgerId {
        Ledger::id(self)
    }

    async fn reach(&self, height: Height) -> io::Result<Height> {
        Ledger::reach(self, height).await.map_err(io::Error::other)
    }

    async fn hubs(&self) -> io::Result<Vec<HubInfo>> {
        Ledger::hubs(self).await.map_err(io::Error::other)
    }

    async fn feed(&self, hub: HubId, from: Cursor) -> io::Result<Page> {
        let page = Ledger::feed(self, hub, from).await.map_err(io::Error::other)?;
        page.ok_or_else(|| io::Error::other("the ledger has no such hub"))
    }
}

/// Repeats a call to the ledger or the store until it succeeds.
pub(crate) async fn retry<T, F>(what: &str, call: impl Fn() -> F) -> T
where
    F: Future<Output = io::Result<T>>,
{
    loop {
        match call().await {
            Ok(answer) => return answer,
            Err(error) => tracing::warn!("cannot {what}: {error}"),
        }
        tokio::time::sleep(RETRY_DELAY).await;
    }
}
