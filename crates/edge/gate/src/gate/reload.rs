//! Takes new prices, models and keys while the gateway serves.

use std::time::Duration;

use anyhow::Result;
use meterline_client::keyfile;
use tokio::time::Instant;

use super::{Gate, catalog::Catalog, config::Config};

impl Gate {
    /// After an error nothing has changed. Calls that are under way keep their terms.
    pub fn reload(&self, config: &Config) -> Result<()> {
        self.config.check_reload(config)?;
        let catalog = Catalog::new(config, &self.upstream)?;
        let next_key = config.next_key_file.as_deref().map(keyfile::read).transpose()?;
        self.instance.keeper.provider().expect_key(next_key);
        let good_until = Instant::now() + Duration::from_secs(config.price_grace_s.into());
        let mut catalogs = self.catalogs.write();
        *catalogs = catalogs.replaced_by(catalog, good_until).into();
        Ok(())
    }
}
