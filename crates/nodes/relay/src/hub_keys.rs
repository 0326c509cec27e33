//! One hub's copy of the providers' keys, which the relay fetches only while it cannot read the ledger.
//!
//! A key that was stolen may have been replaced meanwhile (S9). A hub's word only ever shuts a key
//! out, and only from that hub, since the other hubs do not trust it.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use meterline_client::{Inquirer, Trouble};
use meterline_protocol::{
    ProviderId, PublicKey,
    hub::{Finding, Query},
};
use parking_lot::RwLock;

use crate::{directory::Directory, rates::QUERY_TIMEOUT};

#[derive(Default)]
pub struct HubKeys {
    pages: RwLock<Pages>,
    /// While this is false, the threads need not share the lock.
    has_pages: AtomicBool,
}

#[derive(Default)]
struct Pages {
    by_provider: Vec<PublicKey>,
    /// Where the next page begins.
    next: usize,
}

impl HubKeys {
    pub fn get(&self, provider: ProviderId) -> Option<PublicKey> {
        let pages = self.has_pages.load(Relaxed).then(|| self.pages.read())?;
        pages.by_provider.get(provider.0 as usize).copied()
    }

    /// Copies the next page if the `directory` lags, and forgets all pages if it does not.
    pub async fn update(
        &self,
        directory: &Directory,
        inquirer: &mut Inquirer,
    ) -> Result<(), Trouble> {
        if !directory.is_lagging() {
            *self.pages.write() = Pages::default();
            self.has_pages.store(false, Relaxed);
            return Ok(());
        }
        let from = self.pages.read().next;
        let query = Query::Keys { from: ProviderId(from as u32) };
        let Finding::Keys(mut page) = inquirer.ask(query, QUERY_TIMEOUT).await? else {
            return Err(Trouble::Nonsense("an answer to another question".into()));
        };
        let count = directory.provider_count();
        page.truncate(count.saturating_sub(from));
        let end = from + page.len();
        let Pages { by_provider, next } = &mut *self.pages.write();
        *next = if page.is_empty() || end == count { 0 } else { end };
        by_provider.splice(from..end.min(by_provider.len()), page);
        self.has_pages.store(true, Relaxed);
        Ok(())
    }
}
