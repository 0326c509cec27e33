//! A provider has one count, and the ledger names the store that holds it.
//!
//! Two stores that knew nothing of each other would each take the other's earnings for its own. A
//! dishonest hub could then pass the cap, and a payer could get credit for work that the other
//! store sold. So a store takes no payment unless it is named, or is a member of the one that is.

use meterline_client::ledger;
use meterline_protocol::{
    Amount,
    ledger::{Failure, ProviderInfo},
};

use crate::{
    Error,
    exposure::Count,
    hubs::{Hubs, Role},
    store::HubView,
};

impl Hubs {
    /// Has the ledger name this store, unless it does already or this store is a member.
    pub async fn become_named(&self) -> Result<(), Error> {
        if self.named.initialized() || matches!(self.role, Role::Member(_)) {
            return Ok(());
        }
        // It is boxed, or the state of this rare step would be part of every payment.
        Box::pin(self.named.get_or_try_init(|| self.ask_to_be_named())).await.map(drop)
    }

    /// Whether this store was named, and the provider has since removed its name.
    pub fn is_replaced(&self, us: &ProviderInfo) -> bool {
        self.named.initialized() && us.store.is_some_and(|store| store != self.store.instance())
    }

    async fn ask_to_be_named(&self) -> Result<(), Error> {
        let instance = self.store.instance();
        match self.provider.info().await?.store {
            Some(store) if store == instance => return Ok(()),
            Some(_) => return Err(Error::OtherStore),
            None => {}
        }
        self.start_new_count().await?;
        match self.provider.name_store(Some(instance)).await {
            Err(ledger::Error::Failed(Failure::OtherStore)) => Err(Error::OtherStore),
            named => Ok(named?),
        }
    }

    /// Another store may have taken payments since this one last counted.
    async fn start_new_count(&self) -> Result<(), Error> {
        for id in self.store.takings().await?.into_keys() {
            let hub = self.look_up(id).await?;
            let _turn = hub.counting.lock().await;
            let restart = |view: &mut HubView| {
                view.record.is_member = false;
                view.record.count = Count::default();
                view.takings.set_aside = Amount::ZERO;
            };
            self.store.update_hub(id, restart).await?;
            hub.standing.lock().is_counted = false;
        }
        self.store.synced().await
    }
}
