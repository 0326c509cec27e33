//! One replica's TOML file. The limits of R10 are not in it, since nothing may lift them.

use std::{fs, io, path::PathBuf};

use meterline_host::keyfile;
use meterline_protocol::{SecretKey, ledger::Genesis};
use serde::{Deserialize, Serialize};

use crate::Error;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it keeps its log and checkpoints.
    pub folder: PathBuf,
    /// Where it takes clients: `host:port`.
    pub listen: String,
    /// Where it accepts only admitted hubs and their validators: `host:port`. It serves them on a
    /// thread of their own, so that no flood of `listen` delays a root. Keep this address private.
    pub admitted_listen: String,
    /// The genesis file, which must be the same at every replica.
    pub genesis_file: PathBuf,
    /// The file of [`Identity::key`].
    pub key_file: PathBuf,
    /// The file of [`Identity::replica_key`].
    pub replica_key_file: PathBuf,
    #[serde(default)]
    pub listener: meterline_listener::Settings,
    pub replica: meterline_replica::Config,
}

#[derive(Clone, Debug)]
pub struct Identity {
    /// The TLS key that all the replicas show to clients.
    pub key: SecretKey,
    /// By which the other replicas know this one.
    pub replica_key: SecretKey,
}

impl Config {
    pub(crate) fn read_files(&self) -> Result<(Identity, Genesis), Error> {
        let (key, replica_key) =
            (keyfile::read(&self.key_file)?, keyfile::read(&self.replica_key_file)?);
        Ok((Identity { key, replica_key }, self.read_genesis()?))
    }

    pub fn read_genesis(&self) -> Result<Genesis, Error> {
        let bytes = fs::read(&self.genesis_file).map_err(|error| {
            let path = self.genesis_file.display();
            io::Error::new(error.kind(), format!("genesis file {path}: {error}"))
        })?;
        Ok(Genesis::from_bytes(&bytes)?)
    }
}
