//! What `meterline repair-store` does.

use meterline_client::Provider;

use crate::{
    Error, Keeper, Location,
    postgres::{Access, Database},
};

impl Keeper {
    /// Rebuilds or drops the damaged rows of a store in PostgreSQL. Returns a sentence for each repair.
    pub async fn repair(provider: &Provider, location: Location) -> Result<Vec<String>, Error> {
        let url = match location {
            Location::Postgres(url) => url,
            Location::File(file) => {
                let why =
                    "only a store in PostgreSQL can be repaired. Restore a backup (docs/store.md)";
                return Err(Error::Store { file, why: why.into() });
            }
        };
        let (us, owner) =
            (provider.info().await?, (provider.client().ledger().id(), provider.id()));
        Database::open(&url, owner, (us.store, us.last_store), Access::Read)
            .await?
            .repair(provider)
            .await
    }
}
