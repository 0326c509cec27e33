//! A validator's settings. `docs/configuration.md` describes them.

use std::path::PathBuf;

use meterline_host::Host;
use meterline_ledger_client::Network;
use serde::{Deserialize, Serialize};

/// More workers than this gain little, since one thread receives all of a hub's frames.
const MOST_DEFAULT_THREADS: usize = 16;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The validator's own folder. It holds the store, unless `store` names another.
    pub folder: PathBuf,
    /// The key that signs roots, and that the ledger knows this validator by.
    pub key_file: PathBuf,
    /// `s3://bucket/prefix`, which no other validator may share.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub store: Option<String>,
    /// Where it accepts hubs and other validators, as `host:port`.
    pub listen: String,
    /// Where it serves proofs to the public, as `host:port`.
    pub proofs_listen: String,
    /// How many threads verify vouchers and hash trees. By default there is one for each core.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub threads: Option<usize>,
    /// Serves proofs for every hub in the store, and does nothing else: it signs nothing, writes
    /// nothing and does not open `listen`. Any key will do, so a copy of a store is enough for an
    /// exit.
    ///
    /// It is off because such a validator certifies no root, and it gains no speed. Turn it on to serve
    /// proofs once a frozen hub's validators are gone. See `journal/bugs/validators/copy-on-a-read-only-mount.md`.
    #[serde(default)]
    pub read_only: bool,
    #[serde(default)]
    pub listener: meterline_listener::Settings,
    /// The ledger. Its `addresses` are those of its listener for admitted keys, or those of its
    /// public listener if `read_only` is set.
    pub network: Network,
}

impl Config {
    pub fn check(&self) -> Result<(), String> {
        if self.threads == Some(0) {
            return Err("`threads` must be at least 1: raise it, or leave it out".into());
        }
        if !self.read_only && self.listen == self.proofs_listen {
            return Err("`listen` and `proofs_listen` must differ: give each its own port".into());
        }
        Ok(())
    }

    pub(crate) fn worker_threads(&self, host: &Host) -> usize {
        self.threads.unwrap_or_else(|| host.system.cores().clamp(1, MOST_DEFAULT_THREADS))
    }
}
