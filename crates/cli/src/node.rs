//! One validator, one relay, one mirror, or one replica of a hub or of the ledger, from its TOML file.

use std::{
    env, fs, io,
    path::{Path, PathBuf},
    thread,
    time::Duration,
};

use anyhow::{Context, Result};
use clap::Subcommand;
use meterline_host::Host;
use meterline_relay::PrivateAddresses;
use serde::de::DeserializeOwned;

use crate::{process, serve};

const REREAD_EVERY: Duration = Duration::from_secs(1);

#[derive(Subcommand)]
pub enum Command {
    /// Make the replica's empty folder that of a founding member of a new group
    ///
    /// Do this once for each member, before the group first runs. Never do it to replace a lost
    /// disk: just run the replica, and it fetches the state from the others.
    Found {
        /// The replica's configuration. Paths in it are relative to it
        file: PathBuf,
    },
    /// Run the replica. On SIGTERM or Ctrl-C it hands over its leadership and stops
    Run {
        /// The replica's configuration. Paths in it are relative to it
        file: PathBuf,
        /// Exit at once when standard input closes, so as not to outlive the parent
        // Off, because a service's standard input is closed from the start. Turn it on in a parent
        // that must leave no node behind. It gains no speed. See `journal/decisions/local-clusters.md`.
        #[arg(long)]
        tethered: bool,
        /// For this start, do not wait for peers that are gone for good. This can lose confirmed data
        ///
        /// The replica carries on with its own disk and with what the peers that answer can give
        /// it. Read "A lost majority" in docs/operations.md first.
        // Off, because it can lose confirmed data. It gains no speed. See `journal/decisions/restart-gate.md`.
        #[arg(long)]
        unsafe_skip_restart_barrier: bool,
        #[command(flatten)]
        http: serve::Exposure,
    },
}

#[derive(Subcommand)]
pub enum Ledger {
    #[command(flatten)]
    Mock(Command),
    /// Follow the ledger's program on Solana, and serve it to hubs, validators and clients
    Mirror(RunArgs),
}

#[derive(Subcommand)]
pub enum Validator {
    /// Run the validator. On an empty store it fetches every hub's leaves by itself
    Run(RunArgs),
}

#[derive(Subcommand)]
pub enum Relay {
    /// Run the relay. It serves every hub that lists its key on the ledger
    Run(RunArgs),
}

#[derive(clap::Args)]
pub struct RunArgs {
    /// The node's configuration. Paths in it are relative to it
    file: PathBuf,
    /// Exit at once when standard input closes, so as not to outlive the parent
    // Off, because a service's standard input is closed from the start. Turn it on in a parent that
    // must leave no node behind. It gains no speed. See `journal/decisions/local-clusters.md`.
    #[arg(long)]
    tethered: bool,
    #[command(flatten)]
    http: serve::Exposure,
}

/// A node under the benchmark's fault layer.
#[cfg(feature = "devtools")]
#[derive(Subcommand)]
pub enum Faulty {
    #[command(subcommand)]
    Hub(Command),
    #[command(subcommand)]
    Ledger(Command),
    #[command(subcommand)]
    Validator(Validator),
    #[command(subcommand)]
    Relay(Relay),
    /// Take out of a killed replica's data folder all that it had not synced
    LosePower { folder: PathBuf },
}

#[cfg(feature = "devtools")]
impl Faulty {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Hub(command) => command.hub(meterline_bench::faulty_host).await,
            Self::Ledger(command) => command.ledger(meterline_bench::faulty_host).await,
            Self::Validator(command) => command.run(meterline_bench::faulty_host).await,
            Self::Relay(command) => command.run(meterline_bench::faulty_host).await,
            Self::LosePower { folder } => Ok(meterline_bench::lose_unsynced(&folder)?),
        }
    }
}

/// Gives what a replica with this folder runs on.
type Open = fn(&Path) -> io::Result<Host>;

impl Command {
    pub async fn hub(self, open: Open) -> Result<()> {
        let mut config: meterline_hub::Config = self.enter()?;
        match self {
            Self::Found { .. } => {
                let group = config.replica.of_hub(config.network.ledger, config.hub);
                meterline_cluster::found(&config.folder, &group).await
            }
            Self::Run { http, unsafe_skip_restart_barrier, .. } => {
                config.replica.unsafe_skip_restart_barrier = unsafe_skip_restart_barrier;
                let (probe, host) = (http.open(&config.folder).await?, open(&config.folder)?);
                Ok(meterline_hub::run(host, config, probe, process::interrupted()?).await?)
            }
        }
    }

    pub async fn ledger(self, open: Open) -> Result<()> {
        let mut config: meterline_ledger::Config = self.enter()?;
        match self {
            Self::Found { .. } => {
                let ledger = config.read_genesis()?.id();
                meterline_cluster::found(&config.folder, &config.replica.of_ledger(ledger)).await
            }
            Self::Run { http, unsafe_skip_restart_barrier, .. } => {
                config.replica.unsafe_skip_restart_barrier = unsafe_skip_restart_barrier;
                let (probe, host) = (http.open(&config.folder).await?, open(&config.folder)?);
                Ok(meterline_ledger::run(host, config, probe, process::interrupted()?).await?)
            }
        }
    }

    fn enter<C: DeserializeOwned>(&self) -> Result<C> {
        let (Self::Found { file } | Self::Run { file, .. }) = self;
        enter(file, matches!(self, Self::Run { tethered: true, .. }))
    }
}

impl Ledger {
    pub async fn run(self) -> Result<()> {
        let RunArgs { file, tethered, http } = match self {
            Self::Mock(command) => return command.ledger(Host::os).await,
            Self::Mirror(args) => args,
        };
        let config: meterline_mirror::Config = enter(&file, tethered)?;
        let (probe, host) = (http.open(&config.folder).await?, Host::os(&config.folder)?);
        Ok(meterline_mirror::run(host, config, probe, process::interrupted()?).await?)
    }
}

impl Validator {
    pub async fn run(self, open: Open) -> Result<()> {
        let Self::Run(RunArgs { file, tethered, http }) = self;
        let config: meterline_validator::Config = enter(&file, tethered)?;
        let probe = http.open(&config.folder).await?;
        let host = open(&config.folder)?;
        Ok(meterline_validator::run(host, config, probe, process::interrupted()?).await?)
    }
}

impl Relay {
    pub async fn run(self, open: Open) -> Result<()> {
        let Self::Run(RunArgs { file, tethered, http }) = self;
        let file = std::path::absolute(file)?;
        let config: meterline_relay::Config = enter(&file, tethered)?;
        let addresses = config.private_addresses.clone();
        thread::Builder::new()
            .name("config".into())
            .spawn(move || follow_private_addresses(&file, &addresses))?;
        let probe = http.open(&config.folder).await?;
        let host = open(&config.folder)?;
        Ok(meterline_relay::run(host, config, probe, process::interrupted()?).await?)
    }
}

/// Keeps a relay's table as its file has it, so that adding a hub needs no restart.
fn follow_private_addresses(file: &Path, addresses: &PrivateAddresses) {
    let mut has_warned = false;
    loop {
        thread::sleep(REREAD_EVERY);
        let config = read::<meterline_relay::Config>(file);
        if let (Err(error), false) = (&config, has_warned) {
            tracing::warn!("keeping the private addresses as they were: {error:#}");
        }
        has_warned = config.is_err();
        if config.is_ok_and(|config| addresses.replace(config.private_addresses)) {
            tracing::info!("the private addresses have changed");
        }
    }
}

pub fn read<C: DeserializeOwned>(file: &Path) -> Result<C> {
    let shown = file.display();
    let bytes = fs::read(file).with_context(|| format!("cannot read {shown}"))?;
    meterline_host::settings::parse(&bytes, &["rpc"]).with_context(|| format!("correct {shown}"))
}

/// Reads a node's configuration, and moves to the folder that holds it.
fn enter<C: DeserializeOwned>(file: &Path, tethered: bool) -> Result<C> {
    if tethered {
        process::tether();
    }
    let config = read(file)?;
    if let Some(folder) = std::path::absolute(file)?.parent() {
        env::set_current_dir(folder)?;
    }
    Ok(config)
}
