//! Merges the stores of an earlier release's instances, and moves a store into PostgreSQL.

use std::path::{Path, PathBuf};

use meterline_client::Provider;

use crate::{
    Error, Keeper,
    anchors::Witnesses,
    naming,
    postgres::{Import, Url},
    storage::Storage,
    store::{Merger, Store},
};

/// What `meterline migrate-store` is given.
pub struct Migration {
    pub file: PathBuf,
    /// If that is a holder's store of format 10, the stores of its members.
    pub members: Vec<PathBuf>,
    /// Whether to do without any such store that is not given.
    pub others_are_lost: bool,
    /// An empty database that is to take the file's place.
    pub database: Option<Url>,
}

impl Keeper {
    /// The caller vouches that these are the stores' newest files, as for [`Self::adopt`]. It can be
    /// repeated, and must be if it is interrupted.
    pub async fn migrate(provider: &Provider, migration: Migration) -> Result<(), Error> {
        let Migration { file, members, others_are_lost, database } = migration;
        let is_backup = Store::is_backup(&file);
        if is_backup && database.is_some() {
            return Err(naming::refuse_backup(&file));
        }
        let us = provider.info().await?;
        let merger = Merger {
            holder: file.clone(),
            members,
            others_are_lost,
            ours: (provider.client().ledger().id(), provider.id()),
            named: us.store,
            position: us.last_store,
        };
        tokio::task::spawn_blocking(move || merger.run()).await.expect("a panic aborts")?;
        match database {
            Some(url) => move_to_database(provider, &file, &url).await,
            None if is_backup => Ok(()),
            None => Self::adopt_copy(provider, (&file).into(), false).await,
        }
    }
}

/// The ledger decides which of the two is the store: the file until it has the copy's generation.
async fn move_to_database(provider: &Provider, file: &Path, url: &Url) -> Result<(), Error> {
    let store = Store::open_any_copy(file, provider.client().ledger().id(), provider.id(), true)?;
    store.prepare_to_move().await?;
    let us = provider.info().await?;
    let storage = Storage::File(store.clone());
    naming::check_name(&storage, &us)?;
    if us.store.is_none() {
        let why = "the ledger names no store. Start its gateway once, and then move it";
        return Err(Error::Store { file: file.into(), why: why.into() });
    }
    let import = Import::connect(url).await?;
    let earlier = import.find(store.position().await?).await?;
    let on_ledger = us.last_store.map(|last| (last.store, last.generation));
    if earlier.is_none_or(|copy| on_ledger != Some((copy.store, copy.generation))) {
        store.check_position(us.last_store).await?;
        Witnesses::new(provider, &storage).check(&storage).await?;
        let copy = match earlier {
            Some(copy) => copy,
            None => import.fill(&store).await?,
        };
        // The transaction may land after this process has ended.
        store.give_way_to(copy).await?;
        provider.advance_store(copy).await?;
    }
    import.finish().await
}
