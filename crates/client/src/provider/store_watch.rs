//! A provider that keeps no count holds the ledger's name for a store, so that no store sells beside it.

use std::{sync::Arc, time::Duration};

use meterline_protocol::ledger::Failure;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Provider;
use crate::{Error, Reason, ledger};

/// What a provider that keeps no count names as its store.
pub const NO_STORE: u64 = u64::MAX;
/// The pause after each look-up.
const PAUSE: Duration = Duration::from_secs(1);
/// For how long it sells after it last saw that name on the ledger, as a store does.
const TERM: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(super) struct StoreWatch {
    /// The store that the ledger last named, and when it was asked.
    named: Mutex<Option<(u64, Instant)>>,
    looking: Arc<tokio::sync::Mutex<()>>,
    /// Vouchers wait here for the name, in the order in which they came. It has the last failure.
    naming: tokio::sync::Mutex<Option<Instant>>,
}

impl StoreWatch {
    /// Why no voucher may be sent. It waits for the ledger only if the name is not known to be held.
    pub async fn objection(self: &Arc<Self>, provider: &Provider) -> Option<Reason> {
        let came = Instant::now();
        let mut failed = self.naming.lock().await;
        let known = *self.named.lock();
        let named = match known.filter(|(_, asked)| asked.elapsed() < TERM) {
            Some((named, _)) => {
                self.look_again(provider);
                named
            }
            None if failed.is_some_and(|at| at >= came) => return Some(Reason::Unnamed),
            None => match Box::pin(self.take_name(provider)).await {
                Ok(named) => named,
                Err(error) => {
                    tracing::warn!(%error, "cannot tell the ledger that this provider keeps no store");
                    *failed = Some(Instant::now());
                    return Some(Reason::Unnamed);
                }
            },
        };
        (named != NO_STORE).then_some(Reason::HasStore)
    }

    /// Returns the name that the ledger has afterwards.
    async fn take_name(&self, provider: &Provider) -> Result<u64, Error> {
        loop {
            let asked = Instant::now();
            let named = match provider.info().await?.store {
                Some(named) => named,
                None => match provider.name_store(Some(NO_STORE)).await {
                    Err(ledger::Error::Failed(Failure::OtherStore)) => continue,
                    named => named.map(|()| NO_STORE)?,
                },
            };
            *self.named.lock() = Some((named, asked));
            return Ok(named);
        }
    }

    /// It asks in the background, so that no voucher waits for the ledger, and an idle provider asks nothing.
    fn look_again(self: &Arc<Self>, provider: &Provider) {
        let Ok(turn) = self.looking.clone().try_lock_owned() else { return };
        let (watch, ledger, id) = (self.clone(), provider.client.ledger().clone(), provider.id);
        tokio::spawn(async move {
            let asked = Instant::now();
            if let Ok(Some(info)) = ledger.provider(id).await {
                *watch.named.lock() = info.store.map(|named| (named, asked));
            }
            sleep(PAUSE).await;
            drop(turn);
        });
    }
}
