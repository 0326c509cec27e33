//! A relay's settings. `docs/configuration.md` describes them.

use std::path::PathBuf;

use meterline_client::Network;
use meterline_host::Host;
use serde::{Deserialize, Serialize};

use crate::PrivateAddresses;

/// A machine runs out of packets before more threads than this run out of time.
const MOST_DEFAULT_THREADS: usize = 4;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The relay keeps nothing in this folder. It only locks it, so that it is not started twice.
    pub folder: PathBuf,
    /// The key by which the ledger lists this relay.
    pub key_file: PathBuf,
    /// Where it accepts providers, as `host:port`.
    pub listen: String,
    /// How many threads serve connections. By default there is one for every two cores.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub threads: Option<usize>,
    /// For a hub replica's address on the ledger, the address of its private port. A replica that
    /// is not listed here is reached at its public port.
    #[serde(default)]
    pub private_addresses: PrivateAddresses,
    #[serde(default)]
    pub listener: meterline_listener::Settings,
    /// The ledger, from which it learns its hubs and the providers' keys.
    pub network: Network,
}

impl Config {
    pub(crate) fn check(&self) -> Result<(), String> {
        if self.threads.is_some_and(|threads| !(1..=256).contains(&threads)) {
            return Err("`threads` must be from 1 to 256".into());
        }
        if self.network.addresses.is_empty() {
            return Err("`network.addresses` must list the ledger's replicas".into());
        }
        Ok(())
    }

    pub(crate) fn threads(&self, host: &Host) -> usize {
        self.threads.unwrap_or((host.system.cores() / 2).clamp(1, MOST_DEFAULT_THREADS))
    }
}
