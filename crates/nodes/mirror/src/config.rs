//! One mirror's TOML file.

use std::{num::NonZeroUsize, path::PathBuf};

use meterline_protocol::{LedgerId, SecretKey};
use meterline_solana_layout::Address;
use serde::{Deserialize, Deserializer, de};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Where it keeps its checkpoint. Losing that costs only time.
    pub folder: PathBuf,
    /// Where it takes clients: `host:port`.
    pub listen: String,
    /// Where it accepts only admitted hubs and their validators: `host:port`.
    pub admitted_listen: String,
    /// The file of [`Identity::key`].
    pub key_file: PathBuf,
    /// The file of [`Identity::wallet`].
    pub wallet_file: PathBuf,
    /// The URLs of Solana's RPC nodes. It follows one at a time.
    pub rpc: Vec<String>,
    /// How many of them must agree on whatever it shows. The default is half of them, rounded up.
    pub rpc_quorum: Option<NonZeroUsize>,
    #[serde(deserialize_with = "address")]
    pub program: Address,
    /// It stops if the program holds any other.
    pub ledger: LedgerId,
    /// For how many accounts an hour each listener may pay rent that no fee covers.
    #[serde(default = "default_free_accounts")]
    pub free_accounts_per_hour: u32,
    /// The priority fee for a transaction that has not landed without one.
    #[serde(default = "default_priority")]
    pub priority_lamports: u64,
    /// The most to which that rises for a root or an exit.
    #[serde(default = "default_max_priority")]
    pub max_priority_lamports: u64,
    #[serde(default)]
    pub listener: meterline_listener::Settings,
}

#[derive(Clone, Debug)]
pub struct Identity {
    /// The TLS key that it shows to clients.
    pub key: SecretKey,
    /// It pays Solana's fees and rent, and earns the ledger's fees.
    pub wallet: SecretKey,
}

fn default_free_accounts() -> u32 {
    100
}

/// What the default fee leaves after a signature, with SOL at $100.
fn default_priority() -> u64 {
    5_000
}

/// A hundredth of a SOL.
fn default_max_priority() -> u64 {
    10_000_000
}

fn address<'a, D: Deserializer<'a>>(from: D) -> Result<Address, D::Error> {
    String::deserialize(from)?.parse().map_err(de::Error::custom)
}
