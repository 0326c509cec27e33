//! Every provider's hot key, copied from the ledger's feed.

use std::{convert::Infallible, sync::Arc, time::Duration};

use meterline_client::{Client, Error};
use meterline_host::prefetch;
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
    keys: RwLock<Copied>,
}

/// The keys at one instant, which need no lock. There are none while the directory is not current.
#[derive(Default)]
pub struct Keys(Option<Arc<Vec<PublicKey>>>);

impl Keys {
    /// See [`Directory::is_current`].
    pub fn are_current(&self) -> bool {
        self.0.is_some()
    }

    pub fn get(&self, provider: ProviderId) -> Option<PublicKey> {
        self.entry(provider).copied()
    }

    pub fn prefetch(&self, provider: ProviderId) {
        self.entry(provider).into_iter().for_each(prefetch);
    }

    fn entry(&self, provider: ProviderId) -> Option<&PublicKey> {
        self.0.as_ref()?.get(provider.0 as usize)
    }
}

#[derive(Default)]
struct Copied {
    by_provider: Arc<Vec<PublicKey>>,
    /// Until when they may be believed. It is `None` until the feed has been read to its end.
    expires: Option<Instant>,
    /// When the feed was last read to its end.
    read_at: Option<Instant>,
}

impl Copied {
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

    pub fn keys(&self) -> Keys {
        let keys = self.keys.read();
        Keys(keys.are_current().then(|| keys.by_provider.clone()))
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
        // The first change copies them, while the threads go on reading the old ones.
        let mut by_provider = self.keys.read().by_provider.clone();
        for event in page.events {
            match event {
                Event::ProviderRegistered { key, .. } => Arc::make_mut(&mut by_provider).push(key),
                Event::ProviderKeyReplaced { provider, key } => {
                    let by_provider = Arc::make_mut(&mut by_provider);
                    if let Some(listed) = by_provider.get_mut(provider.0 as usize) {
                        *listed = key;
                    }
                }
                _ => {}
            }
        }
        let mut keys = self.keys.write();
        keys.by_provider = by_provider;
        if page.to.height > newest {
            keys.read_at = Some(Instant::now());
            keys.expires = Some(Instant::now() + lease);
        }
        Ok(page.to)
    }
}
