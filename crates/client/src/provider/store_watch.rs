//! Whether the ledger names a store for a provider that keeps no count.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_protocol::ProviderId;

use crate::Client;

/// The pause after each look-up.
const PAUSE: Duration = Duration::from_secs(1);

pub(super) struct StoreWatch {
    is_named: AtomicBool,
    turn: Arc<tokio::sync::Mutex<()>>,
}

impl StoreWatch {
    pub fn new(is_named: bool) -> Arc<Self> {
        Arc::new(Self { is_named: is_named.into(), turn: Arc::default() })
    }

    /// The ledger's last answer. It asks again in the background, so that no voucher waits for the
    /// ledger or is overtaken, and an idle provider asks nothing.
    pub fn is_named(self: &Arc<Self>, client: &Client, provider: ProviderId) -> bool {
        let is_named = self.is_named.load(Relaxed);
        if let Ok(turn) = self.turn.clone().try_lock_owned() {
            let (watch, ledger) = (self.clone(), client.ledger().clone());
            tokio::spawn(async move {
                if let Ok(Some(info)) = ledger.provider(provider).await {
                    watch.is_named.store(info.store.is_some(), Relaxed);
                }
                tokio::time::sleep(PAUSE).await;
                drop(turn);
            });
        }
        is_named
    }
}
