//! Only the newest copy of a store may take payments.
//!
//! A machine's witness vouches for a store that has stayed on it. A store that has moved needs its
//! provider's word. The ledger's record of the named store's position then stops the copy that was
//! left behind, and a machine that was restored together with its witness.

use std::{convert::Infallible, path::Path};

use meterline_client::{KEPT_FEES, Provider};
use meterline_host::{Os, System};
use meterline_protocol::{
    Height, SecretKey,
    ledger::{Action, TransactionId},
};
use tokio::time::sleep;

use crate::{
    Error, Keeper, Location, Storage,
    marks::Witnesses,
    naming::{self, record_position},
    outage::outlast,
    postgres::Access,
    store::Store,
};

/// For so many blocks, only the instance that made a leap records it. That saves the others' fees.
const RECORDING_BLOCKS: u64 = 3;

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
        let is_marked_old = match keeper.hubs.check_witnesses().await {
            Err(error) if error.is_fatal() => true,
            checked => checked.map(|()| false)?,
        };
        let is_old = is_marked_old
            || store.check_newest().is_err()
            || store.last_leap().await?.shows_another_copy(ours, us.last_store);
        Ok((keeper, is_old))
    }

    /// Lets a store that has come from another machine take payments on this one. The caller
    /// vouches that these are its newest files. It still refuses a copy that is known to be old.
    ///
    /// A store that the ledger has replaced is adopted too, and that ends in [`Error::Adopted`].
    /// It can be repeated, and must be if it fails for want of the ledger.
    pub async fn adopt(provider: &Provider, location: impl Into<Location>) -> Result<(), Error> {
        let (location, ledger) = (location.into(), provider.client().ledger().id());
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
        match store {
            Storage::File(store) => store.adopt().await?,
            Storage::Postgres(database) => database.adopt().await?,
            Storage::Memory(_) => {}
        }
        let store = open().await?;
        record_position(provider, &store, &us).await?;
        // A replaced store must be adopted before it can start a new count, so this comes last.
        naming::check_name(&store, &us).map_err(|why| Error::Adopted(why.into()))
    }

    /// Returns once the ledger refuses every copy of the store that lacks one of these transfers.
    /// If the hot key has no fee to spare for that, `sponsor` gives it one.
    pub(crate) async fn outdate_copies_without(
        &self,
        transfers: &[TransactionId],
        sponsor: Option<&SecretKey>,
    ) -> Result<(), Error> {
        let (store, ledger) = (self.store(), self.client().ledger());
        let mut has_leapt = false;
        loop {
            let us = self.provider().info().await?;
            // These come before the check, so it also covers a leap that another instance has just made.
            let (leap, ours) = (store.last_leap().await?, store.position().await?);
            self.hubs.check_store(&us).await?;
            let now = ledger.reach(Height(0)).await?;
            if us.store.is_none() {
                self.hubs.ask_to_be_named().await?;
            } else if leap.is_recorded(ours, us.last_store) {
                if transfers.iter().all(|it| leap.covers(it)) {
                    return Ok(());
                }
                let next = leap.next(ours, Os.random(), now, transfers);
                has_leapt = store.leap(leap, next).await?;
            } else if has_leapt || now.0 >= leap.height.0 + RECORDING_BLOCKS {
                if let Some(sponsor) = sponsor
                    && !self.has_fees(&us, 2 * KEPT_FEES).await?
                {
                    let amount = self.client().terms().await?.fee;
                    ledger.execute(sponsor, Action::Transfer { to: us.key, amount }).await?;
                }
                record_position(self.provider(), store, &self.provider().info().await?).await?;
                has_leapt = false;
            } else {
                ledger.reach(Height(now.0 + 1)).await?;
            }
        }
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
        if !self.has_fees(&us, 2 * KEPT_FEES).await? {
            return Ok(());
        }
        record_position(self.provider(), self.store(), &us).await
    }
}
