//! Only the newest copy of a store may take payments.
//!
//! A machine's witness vouches for a store that has stayed on it. A store that has moved needs the
//! word of all hubs, or its provider's. The ledger's record of the named store's position then stops the copy that was
//! left behind, and a machine that was restored together with its witness.

use std::{convert::Infallible, path::Path};

use meterline_client::{KEPT_FEES, Provider};
use tokio::time::sleep;

use crate::{
    Error, Keeper, Location, Storage,
    anchors::Witnesses,
    hubs::Hubs,
    naming::{self, record_position},
    outage::outlast,
    postgres::Access,
    store::Store,
};

/// Passes the refusal on, unless it is of a named file that this machine does not know, and the hubs
/// vouch for that. It can then be opened again. The files that it came from stay good until either sells.
pub async fn ask_hubs_to_vouch(provider: &Provider, refusal: Error) -> Result<(), Error> {
    let Some(file) = Store::refused_as_unknown(&refusal) else { return Err(refusal) };
    let us = provider.info().await?;
    let store = Store::open_any_copy(file, provider.client().ledger().id(), provider.id(), true)?;
    store.check_position(us.last_store).await?;
    let storage = Storage::File(store.clone());
    let is_vouched_for = us.store == Some(store.instance())
        && Witnesses::new(provider, &storage).vouch(&storage).await?;
    if is_vouched_for && store.settle_here().await? { Ok(()) } else { Err(refusal) }
}

impl Keeper {
    /// As [`Self::inspect`], for any copy of the store that the ledger names. The second value says
    /// whether it is a backup or an old copy, which may lack receipts.
    pub async fn inspect_any_copy(
        provider: Provider,
        location: Location,
    ) -> Result<(Self, bool), Error> {
        let us = provider.info().await?;
        // A backup of a file is read under a new name.
        if let Location::File(file) = &location
            && Store::original_of(file).is_some_and(|name| us.store == Some(name))
        {
            let store = Store::open_to_read(file, provider.client().ledger().id(), provider.id())?;
            return Ok((Self::reading(provider, Storage::File(store)), true));
        }
        let keeper = Self::inspect(provider, location).await?;
        let store = keeper.store();
        naming::check_name(store, &us)?;
        let ours = store.position().await?;
        let lacks_an_anchor = match keeper.hubs.check_witnesses().await {
            Err(error) if error.is_fatal() => true,
            checked => checked.map(|()| false)?,
        };
        let is_old =
            lacks_an_anchor || store.check_newest().is_err() || ours.is_behind(us.last_store);
        Ok((keeper, is_old))
    }

    /// Lets a store that has come from another machine take payments on this one. The caller
    /// vouches that these are its newest files. It still refuses a copy that is known to be old.
    ///
    /// A store that the ledger has replaced is adopted too, and that ends in [`Error::Adopted`].
    /// It can be repeated, and must be if it fails for want of the ledger.
    pub async fn adopt(provider: &Provider, location: impl Into<Location>) -> Result<(), Error> {
        Self::adopt_copy(provider, location.into(), true).await
    }

    /// Unless it `may_have_twin`, a file that this machine knows is left as it is.
    pub(crate) async fn adopt_copy(
        provider: &Provider,
        location: Location,
        may_have_twin: bool,
    ) -> Result<(), Error> {
        let ledger = provider.client().ledger().id();
        if let Location::File(file) = &location {
            if matches!(file.try_exists(), Ok(false)) {
                return Err(Error::Store { file: file.into(), why: "it does not exist".into() });
            }
            if Store::is_backup(file) {
                return Err(naming::refuse_backup(file));
            }
        }
        let us = provider.info().await?;
        let any_copy = |file: &Path, _: &_| Store::open_any_copy(file, ledger, provider.id(), true);
        let open = || naming::open_unless_missing(provider, &us, &location, Access::Read, any_copy);
        let store = open().await?;
        store.check_position(us.last_store).await?;
        Witnesses::new(provider, &store).check(&store).await?;
        let generation = store.restored();
        match store {
            Storage::File(store) => store.adopt(may_have_twin).await?,
            Storage::Postgres(database) => database.adopt().await?,
            Storage::Memory(_) => {}
        }
        let store = open().await?;
        record_position(provider, &store, &us).await?;
        // A replaced store must be adopted before it can start a new count, so this comes late.
        naming::check_name(&store, &us).map_err(|why| Error::Adopted(why.into()))?;
        if !may_have_twin {
            return Ok(());
        }
        let hubs = Hubs::new(provider.clone(), store, None);
        hubs.check_witnesses().await?;
        let is_anchored = hubs.anchor(&hubs.witnesses.live(), 0).await?;
        // A new generation stops the source by the ledger. Without one, only the hubs can.
        if !is_anchored && hubs.store.restored() == generation {
            return Err(Error::Unanchored);
        }
        Ok(())
    }

    pub(crate) async fn keep_recording_position(&self) -> Result<Infallible, Error> {
        loop {
            sleep(self.policy.position_interval_on(&self.terms().await?)).await;
            outlast("record the store's position", self.record_position_if_funded().await).await?;
        }
    }

    pub(crate) async fn record_position_if_funded(&self) -> Result<(), Error> {
        let us = self.provider().info().await?;
        // Positions stop before claims do.
        if !self.has_fees(&us, KEPT_FEES + self.hubs.known_kept_fees()).await? {
            return Ok(());
        }
        record_position(self.provider(), self.store(), &us).await
    }
}
