//! Every provider's hot key, copied from the ledger's feed.

use std::{convert::Infallible, time::Duration};

use meterline_client::{Client, Error};
use meterline_protocol::{
    Height, HubId, ProviderId, PublicKey,
    feed::{Cursor, Event},
    ledger::BLOCK_INTERVAL,
};
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

/// Every hub's feed holds all events about providers, and the ledger keeps each feed for ever.
const FEED: HubId = HubId(0);
const BACKOFF: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Directory {
    keys: RwLock<Keys>,
}

#[derive(Default)]
struct Keys {
    by_provider: Vec<PublicKey>,
    /// Until when they may be believed. It is `None` until the feed has been read to its end.
    expires: Option<Instant>,
    /// When the feed was last read to its end.
    read_at: Option<Instant>,
}

impl Keys {
    fn are_current(&self) -> bool {
        self.expires.is_some_and(|expires| Instant::now() < expires)
    }
}

impl Directory {
    /// Whether the relay has read the ledger within a hub's lease. If it has not, a key that it
    /// holds may have been stolen and replaced long ago.
    pub fn is_current(&self) -> bool {
        self.keys.read().are_current()
    }

    /// Whether the relay has missed blocks, which its hubs may have read.
    pub fn is_lagging(&self) -> bool {
        self.keys.read().read_at.is_some_and(|at| at.elapsed() > 3 * BLOCK_INTERVAL)
    }

    pub fn provider_count(&self) -> usize {
        self.keys.read().by_provider.len()
    }

    pub fn key(&self, provider: ProviderId) -> Option<PublicKey> {
        let keys = self.keys.read();
        keys.by_provider.get(provider.0 as usize).copied().filter(|_| keys.are_current())
    }

    pub async fn follow(&self, client: &Client) -> Infallible {
        let mut cursor = Cursor::default();
        loop {
            match self.read_page(client, cursor).await {
                Ok(next) => cursor = next,
                Err(error) => {
                    tracing::warn!(%error, "cannot read the providers' keys");
                    sleep(BACKOFF).await;
                }
            }
        }
    }

    async fn read_page(&self, client: &Client, from: Cursor) -> Result<Cursor, Error> {
        let lease = client.terms().await?.lease();
        let newest = client.ledger().reach(Height(0)).await?;
        let page = client.ledger().feed(FEED, from).await?.ok_or(Error::UnknownHub(FEED))?;
        let mut keys = self.keys.write();
        for event in page.events {
            match event {
                Event::ProviderRegistered { key, .. } => keys.by_provider.push(key),
                Event::ProviderKeyReplaced { provider, key } => {
                    if let Some(listed) = keys.by_provider.get_mut(provider.0 as usize) {
                        *listed = key;
                    }
                }
                _ => {}
            }
        }
        if page.to.height > newest {
            keys.read_at = Some(Instant::now());
            keys.expires = Some(Instant::now() + lease);
        }
        Ok(page.to)
    }
}
