//! A hub replica's TOML file.

use std::{io, path::PathBuf};

use meterline_escrow::Limits;
use meterline_host::{Host, keyfile};
use meterline_ledger_client::Network;
use meterline_protocol::{HubId, SecretKey};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub hub: HubId,
    /// Holds this replica's log and checkpoints, and nothing else.
    pub folder: PathBuf,
    /// Where it takes clients: `host:port`.
    pub listen: String,
    /// Where it accepts only its relays and its operator, so that no flood of `listen` keeps them
    /// out. Keep this address private.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub private_listen: Option<String>,
    /// The key that the ledger knows the hub by. All its replicas hold it.
    pub key_file: PathBuf,
    /// The key that its fellow replicas know this one by.
    pub replica_key_file: PathBuf,
    /// How long an epoch lasts, if the root before it is in a block by then.
    pub epoch_ms: u64,
    pub replica: meterline_replica::Config,
    /// The ledger. Its `addresses` are those of its listener for admitted hubs, not the public one.
    pub network: Network,
    /// Every replica decides by the leader's limits, whatever its own file says.
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub listener: meterline_listener::Settings,
    #[serde(default)]
    pub tuning: Tuning,
}

/// Settings that change speed and memory, and never a verdict.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Tuning {
    /// Threads that take connections and check signatures. By default, as the cores allow.
    pub intake_threads: Option<usize>,
    /// Threads that check signatures for those, in batches of at least `lent_batch`.
    pub checker_threads: Option<usize>,
    pub lent_batch: Option<usize>,
    pub sealer_threads: Option<usize>,
    /// How many of one connection's submissions may wait for their turn, before it is told to
    /// slow down.
    pub window: usize,
    /// How fast leaves are sent to each validator. A burst could delay the log on a shared link,
    /// and reading the vouchers takes time from the thread that decides new ones.
    pub validator_bytes_per_s: u64,
}

impl Default for Tuning {
    fn default() -> Self {
        Self {
            intake_threads: None,
            checker_threads: None,
            lent_batch: None,
            sealer_threads: None,
            window: 4096,
            validator_bytes_per_s: 100_000_000,
        }
    }
}

impl Tuning {
    /// Fewer threads make larger batches, so there are only as many as the sockets need.
    pub(crate) fn intake_threads(&self, host: &Host) -> usize {
        self.intake_threads.unwrap_or((host.system.cores() / 2).clamp(1, 12))
    }

    /// One core is left for the escrow, the log and Raft.
    pub(crate) fn checker_threads(&self, host: &Host) -> usize {
        let spare = host.system.cores().saturating_sub(self.intake_threads(host) + 1);
        self.checker_threads.unwrap_or(spare.min(12))
    }

    pub(crate) fn sealer_threads(&self, host: &Host) -> usize {
        self.sealer_threads.unwrap_or((host.system.cores() / 4).clamp(1, 4))
    }
}

impl Config {
    pub(crate) fn check(&self) -> Result<(), String> {
        let (tuning, threads) =
            (&self.tuning, |count: Option<usize>| count.is_none_or(|n| (1..=256).contains(&n)));
        let rules = [
            (self.epoch_ms > 0, "`epoch_ms` must be above 0"),
            ((64..=1 << 16).contains(&tuning.window), "`tuning.window` must be from 64 to 65536"),
            (
                !self.network.addresses.is_empty(),
                "`network.addresses` must list the ledger's replicas",
            ),
            (tuning.validator_bytes_per_s > 0, "`tuning.validator_bytes_per_s` must be above 0"),
            (threads(tuning.intake_threads), "`tuning.intake_threads` must be from 1 to 256"),
            (tuning.checker_threads <= Some(256), "`tuning.checker_threads` must be 256 at most"),
            (threads(tuning.sealer_threads), "`tuning.sealer_threads` must be from 1 to 256"),
        ];
        rules.iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(rule.to_string()))
    }
}

#[derive(Clone, Debug)]
pub struct Keys {
    pub hub: SecretKey,
    pub replica: SecretKey,
}

impl Keys {
    pub(crate) fn read(config: &Config) -> io::Result<Self> {
        Ok(Self {
            hub: keyfile::read(&config.key_file)?,
            replica: keyfile::read(&config.replica_key_file)?,
        })
    }
}
