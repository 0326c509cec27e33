//! A provider has one count, and the ledger names the store that holds it.
//!
//! Two stores that knew nothing of each other would each take the other's earnings for its own. A
//! dishonest hub could then pass the cap, and a payer could get credit for work that the other
//! store sold. So a store takes no payment unless it is named.
//!
//! Receipts can be presented only from the store that took them, and any other would report that
//! nothing is unpaid. So the watcher, a statement and an exit check the name too.

use std::path::Path;

use futures_util::FutureExt;
use meterline_client::{NO_STORE, Provider, ledger};
use meterline_protocol::{
    Amount,
    ledger::{BLOCK_INTERVAL, Failure, HubInfo, ProviderInfo},
};
use tokio::time::{Instant, timeout};

use crate::{
    Error, Keeper, Location, Policy, Storage, copies,
    exposure::Takings,
    hubs::Hubs,
    open_store,
    postgres::{Access, Database},
    predecessor::{TERM, seen},
    store::Store,
};

/// Opens the store that the ledger names, or any store if it names none.
pub async fn open_named_store(
    provider: &Provider,
    location: &Location,
    policy: Policy,
) -> Result<Storage, Error> {
    let us = provider.info().await?;
    check_no_bare_provider(&us)?;
    let open = |file: &Path, us: &ProviderInfo| match us.store.is_some() && Store::is_backup(file) {
        true => Err(refuse_backup(file)),
        false => open_store(provider, file, policy),
    };
    let open = || open_unless_missing(provider, &us, location, Access::Write, open);
    let store = match open().await {
        Err(refusal) => {
            copies::ask_hubs_to_vouch(provider, refusal).await?;
            open().await?
        }
        Ok(store) => store,
    };
    store.check_newest()?;
    check_name(&store, &us)?;
    Ok(store)
}

/// A backup is refused unopened, since opening it would give it a new name.
pub fn refuse_backup(file: &Path) -> Error {
    let why = "it is a backup, which needs no adoption, and was left as it is. To sell from it, \
               first run `meterline forget-store`";
    Error::Store { file: file.into(), why: why.into() }
}

/// As [`open_named_store`], but it also opens a store that has been replaced.
pub async fn open_known_store(
    provider: &Provider,
    location: &Location,
    access: Access,
    open_file: impl FnOnce(&Path, &ProviderInfo) -> Result<Store, Error>,
) -> Result<Storage, Error> {
    let us = provider.info().await?;
    let store = open_unless_missing(provider, &us, location, access, open_file).await?;
    if store.takings().await?.values().all(|takings| takings.total == Amount::ZERO) {
        check_name(&store, &us)?;
    }
    Ok(store)
}

pub async fn open_unless_missing(
    provider: &Provider,
    us: &ProviderInfo,
    location: &Location,
    access: Access,
    open_file: impl FnOnce(&Path, &ProviderInfo) -> Result<Store, Error>,
) -> Result<Storage, Error> {
    match (location, us.store.filter(|&it| it != NO_STORE)) {
        (Location::File(file), Some(named)) if matches!(file.try_exists(), Ok(false)) => {
            Err(Error::OtherStore { location: location.clone(), named, found: None })
        }
        (Location::File(file), _) => open_file(file, us).map(Storage::File),
        (Location::Postgres(url), named) => {
            let owner = (provider.client().ledger().id(), provider.id());
            Database::open(url, owner, (named, us.last_store), access).await.map(Storage::Postgres)
        }
    }
}

/// Fails if the ledger names another store.
pub fn check_name(store: &Storage, us: &ProviderInfo) -> Result<(), Error> {
    match us.store {
        Some(named) if named != store.instance() && named != NO_STORE => {
            let (location, found) = (store.location(), Some(store.instance()));
            Err(Error::OtherStore { location, named, found })
        }
        _ => Ok(()),
    }
}

/// Such a provider's commands and watcher may have a store, but that must take no payment.
fn check_no_bare_provider(us: &ProviderInfo) -> Result<(), Error> {
    if us.store == Some(NO_STORE) { Err(Error::NoStore) } else { Ok(()) }
}

/// Tells the ledger how far the named store has come, if that is news.
pub async fn record_position(
    provider: &Provider,
    store: &Storage,
    us: &ProviderInfo,
) -> Result<(), Error> {
    store.check_newest()?;
    let position = store.durable_position().await?;
    if us.store == Some(position.store) && us.last_store < Some(position) {
        // Ours must not hide the position of another copy.
        store.check_position(us.last_store).await?;
        provider.advance_store(position).await?;
    }
    Ok(())
}

impl Keeper {
    /// Fails with [`Error::OtherStore`] if the provider's new receipts go to another store than
    /// this one: the ledger names another.
    /// It also fails for an old copy.
    pub async fn check_store(&self) -> Result<(), Error> {
        self.hubs.check_store(&self.provider().info().await?).await
    }

    /// Fails if a hub shows that this copy lacks one of its store's sales.
    pub async fn check_witnesses(&self) -> Result<(), Error> {
        self.hubs.check_witnesses().await
    }

    /// Fails if the store that was named before this one may have receipts beyond a hub's newest root.
    pub async fn check_predecessor(&self, hub: &HubInfo) -> Result<(), Error> {
        match self.store().predecessor().await? {
            Some(it) if it.may_be_beyond(seen(hub)) => Err(Error::Forgotten(it.store)),
            _ => Ok(()),
        }
    }
}

impl Hubs {
    /// Whether the ledger has named this store within the [`TERM`].
    pub fn is_named(&self) -> bool {
        self.named.lock().is_some_and(|named| named.elapsed() < TERM)
    }

    /// Whether this process has ever found its store named.
    pub fn was_named(&self) -> bool {
        self.named.lock().is_some()
    }

    /// Notes that the ledger named this store at some time since `asked`.
    pub fn note_named(&self, asked: Instant) {
        let mut named = self.named.lock();
        *named = named.max(Some(asked));
    }

    /// Has the ledger name this store, unless it does already.
    pub async fn become_named(&self) -> Result<(), Error> {
        self.store.check_newest()?;
        if self.is_named() {
            return Ok(());
        }
        // It is boxed, or the state of this rare step would be part of every payment.
        Box::pin(async {
            let _turn = self.naming.lock().await;
            if self.is_named() { Ok(()) } else { self.ask_to_be_named().boxed().await }
        })
        .await
    }

    /// As [`Keeper::check_store`], with the ledger's record of the provider.
    pub async fn check_store(&self, us: &ProviderInfo) -> Result<(), Error> {
        self.check_against_ledger(us).await?;
        self.check_witnesses().await
    }

    pub async fn check_against_ledger(&self, us: &ProviderInfo) -> Result<(), Error> {
        self.store.check_newest()?;
        self.store.check_position(us.last_store).await?;
        if self.was_named() {
            check_no_bare_provider(us)?;
        }
        check_name(&self.store, us)
    }

    /// Fails if another store was forgotten and has no successor. It may have sold on until it was
    /// killed, so this one cannot say that a frozen hub has paid everything.
    pub async fn check_none_forgotten(&self) -> Result<(), Error> {
        let us = self.provider.info().await?;
        match us.last_store.map(|last| last.store).filter(|_| us.store.is_none()) {
            Some(last) if last != self.store.instance() => Err(Error::Forgotten(last)),
            _ => Ok(()),
        }
    }

    /// Names this store again if it was forgotten while it ran, and has receipts in no root. Only
    /// the name leads a command to those. It does not hold up a stop for a ledger that is away.
    pub async fn leave_named(&self) -> Result<(), Error> {
        if !self.was_named() || !self.store.takings().await?.values().any(Takings::is_open) {
            return Ok(());
        }
        match timeout(BLOCK_INTERVAL, self.provider.info()).await {
            Ok(Ok(us)) if us.store.is_none() => self.ask_to_be_named().await,
            _ => Ok(()),
        }
    }

    pub async fn ask_to_be_named(&self) -> Result<(), Error> {
        let asked = Instant::now();
        let mut us = self.provider.info().await?;
        self.store.check_position(us.last_store).await?;
        self.check_witnesses().await?;
        let is_news = us.store.is_none() || !self.is_named();
        while us.store.is_none() {
            // The tokens come before the ledger's word, so whoever finds the name later revokes them.
            let tokens = self.draw_restart_tokens().await?;
            us = self.provider.info().await?;
            if us.store.is_some() || !self.start_new_count(&us, tokens).await? {
                continue;
            }
            match self.provider.name_store(Some(self.store.instance())).await {
                Err(ledger::Error::Failed(Failure::OtherStore)) => {
                    us = self.provider.info().await?
                }
                named => us.store = named.map(|()| Some(self.store.instance()))?,
            }
        }
        check_no_bare_provider(&us)?;
        check_name(&self.store, &us)?;
        if is_news {
            self.revoke_restart_tokens().await?;
        }
        // A store that was adopted or restored while it had no name must still stop its old copies.
        let recorded = us.last_store.filter(|last| last.store == self.store.instance());
        if recorded.map_or(0, |last| last.generation) < self.store.restored() {
            let us = ProviderInfo { last_store: recorded, ..us };
            record_position(&self.provider, &self.store, &us).await?;
        }
        self.witnesses.begin_history(&self.store).await?;
        Box::pin(self.learn_fees()).await?;
        self.note_named(asked);
        Ok(())
    }
}
