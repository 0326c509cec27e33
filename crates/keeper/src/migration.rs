//! What `meterline migrate-store` does.

use std::path::{Path, PathBuf};

use meterline_client::Provider;

use crate::{
    Error, Keeper,
    store::{Merger, Store},
};

impl Keeper {
    /// Converts the store of a holder of format 10, with all that its members' stores hold, and
    /// [adopts](Self::adopt) it. The caller vouches that these are their newest files.
    ///
    /// It refuses if a member is missing, unless `others_are_lost`. It can be repeated.
    pub async fn merge_stores(
        provider: &Provider,
        holder: &Path,
        members: Vec<PathBuf>,
        others_are_lost: bool,
    ) -> Result<(), Error> {
        let us = provider.info().await?;
        let (named, position) = (us.store, us.last_store);
        let ours = (provider.client().ledger().id(), provider.id());
        let merger =
            Merger { holder: holder.into(), members, others_are_lost, ours, named, position };
        tokio::task::spawn_blocking(move || merger.run()).await.expect("a panic aborts")?;
        if Store::is_backup(holder) { Ok(()) } else { Self::adopt(provider, holder).await }
    }
}
