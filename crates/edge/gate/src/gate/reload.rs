//! Takes new prices, models and keys while the gateway serves.

use std::{sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use meterline_client::keyfile;
use tokio::time::Instant;

use super::{Gate, catalog::Catalog, config::Config};

impl Gate {
    /// After an error nothing has changed. Calls that are under way keep their terms.
    pub fn reload(self: &Arc<Self>, config: &Config) -> Result<()> {
        self.config.check_reload(config)?;
        let catalog = Catalog::new(config, &self.upstream)?;
        let next_key = config.next_key_file.as_deref().map(keyfile::read).transpose()?;
        let in_use = self.instance.keeper.provider().key().public();
        let is_replaced = keyfile::read(&config.key_file).is_ok_and(|it| it.public() != in_use);
        ensure!(
            !is_replaced || next_key.as_ref().is_some_and(|it| it.public() == in_use),
            "neither `key_file` nor `next_key_file` holds the hot key that is in use, {in_use}, so \
             this gateway could not start again: make that key the `key_file`, and restart"
        );
        self.instance.expect_key(next_key);
        let grace = Duration::from_secs(config.price_grace_s.into());
        let mut catalogs = self.catalogs.write();
        self.keep_replaced_prices(catalogs.current.prices.clone(), grace);
        *catalogs = catalogs.replaced_by(catalog, Instant::now() + grace).into();
        Ok(())
    }
}
