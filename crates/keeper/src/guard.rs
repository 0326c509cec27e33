//! What the watcher does about one hub that may cheat or die: it sends the fraud proof, freezes a
//! silent hub, and presents receipts after a freeze.

use std::{collections::BTreeMap, sync::Arc};

use meterline_client::{Error as ClientError, Exit};
use meterline_protocol::{Amount, Epoch, Height, HubId, Root, ledger::Terms};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::{
    Error, Keeper,
    exposure::{Checked, RootCheck, sum},
    hubs::{Hub, Hubs},
    standing::Standing,
    store::HubView,
};

impl Keeper {
    /// As [`meterline_client::Provider::exit`], with the receipts in the store.
    pub async fn exit(&self, hub: HubId) -> Result<Exit, Error> {
        self.provider().freeze(hub).await?;
        let exit = self.provider().exit(hub, &self.store().receipts(hub).await?).await?;
        let taken = self.store().takings().await?.get(&hub).map_or(Amount::ZERO, |it| it.total);
        let paid = sum([exit.claimed, exit.presented, exit.compensated]);
        Ok(Exit { unpaid: exit.unpaid.max(taken.saturating_sub(paid)), ..exit })
    }
}

pub struct Guard {
    hubs: Arc<Hubs>,
    terms: OnceCell<Terms>,
    /// The takings at each frozen hub when we last presented. Another process may add receipts.
    presented: Mutex<BTreeMap<HubId, Amount>>,
    /// The newest root of each hub whose pairs we have compared with our receipts.
    compared: Mutex<BTreeMap<HubId, Epoch>>,
}

impl Guard {
    pub fn new(hubs: Arc<Hubs>) -> Self {
        Self {
            hubs,
            terms: OnceCell::new(),
            presented: Mutex::default(),
            compared: Mutex::default(),
        }
    }

    pub fn has_work(standing: &Standing) -> bool {
        let is_frozen = standing.info.frozen.is_some();
        standing.is_counted && !standing.is_retired && (is_frozen || standing.takings.is_open())
    }

    pub async fn look_after(&self, hub: &Hub) -> Result<(), Error> {
        let standing = hub.standing.lock().clone();
        let ledger = self.hubs.provider.client().ledger();
        let now = ledger.reach(Height(0)).await?;
        if standing.info.frozen.is_some() {
            return self.recover(hub, &standing, now).await;
        }
        if let Some(posted) = standing.info.newest {
            let is_suspect = matches!(standing.allowance.root, RootCheck::Suspect(_));
            let is_final = posted.finalized.is_some();
            if is_suspect || !is_final && self.is_short(&posted.root, &standing).await? {
                self.compare(&posted.root, is_final).await?;
            }
        }
        let terms = self.terms.get_or_try_init(async || ledger.status().await.map(|it| it.terms));
        let silence = u64::from(terms.await?.silence);
        let seen = standing.info.newest.map_or(0, |newest| newest.root.seen.0);
        let exposure = standing.exposure();
        let has_later_receipts = standing.takings.total > standing.takings.due(standing.rooted());
        if (exposure > Amount::ZERO || has_later_receipts) && now.0 >= seen + silence {
            tracing::warn!(hub = %hub.id, %exposure, "the hub is silent: freezing it");
            self.hubs.provider.freeze(hub.id).await?;
        }
        Ok(())
    }

    /// Whether a root that is not final yet pays less than this store took up to its epoch.
    async fn is_short(&self, root: &Root, standing: &Standing) -> Result<bool, Error> {
        let (leaf, _) = self.hubs.provider.leaf(root).await?;
        Ok(leaf.map_or(Amount::ZERO, |leaf| leaf.earned()) < standing.takings.due(root.epoch))
    }

    /// Compares each open receipt with its pair's leaf. One that is short freezes the hub.
    async fn compare(&self, root: &Root, is_final: bool) -> Result<(), Error> {
        let Root { hub, epoch, .. } = *root;
        if self.compared.lock().get(&hub) >= Some(&epoch) && !is_final {
            return Ok(());
        }
        let store = &self.hubs.store;
        let view = store.update_hub(hub, |view| view.clone()).await?;
        let check = Checked { epoch, log_end: view.log_end, due: view.takings.due(epoch) };
        if check.due <= view.takings.checked {
            return Ok(());
        }
        let receipts = Vec::from_iter(store.receipts(hub).await?.into_iter().map(|it| it.1));
        match self.hubs.provider.check(root, &receipts).await {
            Err(ClientError::Frozen(_)) => return Ok(()),
            checked => checked?,
        }
        self.compared.lock().insert(hub, epoch);
        if is_final {
            let note = move |view: &mut HubView| view.record.note_checked(&mut view.takings, check);
            store.update_hub(hub, note).await?;
        }
        Ok(())
    }

    /// Presents the open receipts while the window lasts. Once the hub has paid all that it ever
    /// will, it is retired, and is never looked at again.
    async fn recover(&self, hub: &Hub, standing: &Standing, now: Height) -> Result<(), Error> {
        let Hubs { provider, store, .. } = &*self.hubs;
        let freeze = provider.freeze(hub.id).await?;
        if now < freeze.closes {
            if self.presented.lock().get(&hub.id) != Some(&standing.takings.total) {
                let paid =
                    provider.present(hub.id, &freeze, &store.receipts(hub.id).await?).await?;
                tracing::warn!(hub = %hub.id, %paid, "the hub is frozen, as {}: presented", freeze.cause);
                self.presented.lock().insert(hub.id, standing.takings.total);
            }
            return Ok(());
        }
        provider.compensate(hub.id).await?;
        if let Some((_, error)) = provider.claim_from(&[hub.id]).await?.missed.pop() {
            return Err(error.into());
        }
        store.update_hub(hub.id, |view| view.retire()).await?;
        hub.standing.lock().is_retired = true;
        Ok(())
    }
}
