//! Lists and changes the replicas of a hub or of the mock ledger, through any one of them.

use std::{
    fmt::Write,
    path::{Path, PathBuf},
};

use anyhow::{Error, Result};
use meterline_cluster::Group;
use meterline_host::{Tls, keyfile};
use meterline_protocol::PublicKey;
use meterline_replica::{
    Change, Config, Endpoint, Refusal, ReplicaId,
    admin::{self, Failure, Listed, Listing, State},
};
use serde_json::json;

use super::operator::address;
use crate::{
    node,
    report::{Report, Unfinished},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
    /// The configuration of any running member. The command goes to it, under its key
    #[arg(long, global = true, value_name = "FILE", default_value = "node.toml")]
    node: PathBuf,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Show each member, and how it is doing
    List,
    /// Add a learner, which has no vote, and print the [replica] table for its file
    Add {
        /// Where the other replicas will reach it, as host:port
        #[arg(value_parser = address)]
        address: String,
        /// The public half of its own new key, as `keys new` prints it
        #[arg(value_name = "PUBLIC_KEY")]
        key: PublicKey,
    },
    /// Make a voter of a learner that has caught up
    Promote {
        /// The learner's id
        id: u8,
    },
    /// Change where the other replicas reach a member
    Move {
        /// The member's id
        id: u8,
        /// Its new address, as host:port
        #[arg(value_parser = address)]
        address: String,
    },
    /// Remove a member for good. If it is running, it stops
    Remove {
        /// The member's id
        id: u8,
    },
    /// Let the replicas that wait at the restart barrier go on without members that have stopped
    ///
    /// Make sure that those are off. They then count as replicas with empty disks, so this is
    /// refused unless most voters still have their data. They stay members, and may return.
    /// Never name one that was removed: a replica that waits for it has an old disk.
    DeclareLost {
        /// The id of each member that is missing
        #[arg(required = true, value_name = "ID")]
        ids: Vec<u8>,
    },
    /// Vouch that this replica's folder is the last that it wrote, though its machine does not know it
    ///
    /// A group needs this only when most of its replicas have moved at once. Never adopt a backup,
    /// since that loses confirmed data. Read "Moving most replicas at once" in docs/operations.md.
    Adopt {
        /// The number of the replica's present start. Without it, the command only prints that number
        #[arg(long, value_name = "NUMBER")]
        start: Option<u64>,
    },
}

impl Args {
    pub async fn of_hub(self) -> Result<Report> {
        let config: meterline_hub::Config = node::read(&self.node)?;
        let group = config.replica.of_hub(config.network.ledger, config.hub);
        self.run(&group, &config.replica_key_file).await
    }

    pub async fn of_ledger(self) -> Result<Report> {
        let mut config: meterline_ledger::Config = node::read(&self.node)?;
        config.genesis_file = self.beside(&config.genesis_file);
        let ledger = config.read_genesis()?.id();
        self.run(&config.replica.of_ledger(ledger), &config.replica_key_file).await
    }

    fn beside(&self, path: &Path) -> PathBuf {
        self.node.with_file_name(path)
    }

    async fn run(self, config: &Config, key_file: &Path) -> Result<Report> {
        let key = keyfile::read(&self.beside(key_file))?;
        match admin::send(&Tls::default(), config, &key, &self.command.request()).await {
            Ok(listing) => self.command.report(&listing),
            Err(Failure::Unknown) => Err(Error::new(Failure::Unknown)
                .context(Unfinished("the outcome is unknown, so run the same command again"))),
            Err(failure) => Err(failure.into()),
        }
    }
}

/// Adopts the folder of the running replica with this file, if all that it lacks is its machine's record.
pub async fn adopt_moved(group: Group, node: &Path) -> Result<()> {
    let adopt = async |start| {
        let args = Args { command: Command::Adopt { start }, node: node.into() };
        if group == Group::Ledger { args.of_ledger().await } else { args.of_hub().await }.map(drop)
    };
    let Err(error) = adopt(None).await else { return Ok(()) };
    match error.downcast_ref() {
        Some(Failure::Refused(Refusal::NameTheStart { start, .. })) => adopt(Some(*start)).await,
        _ => Err(error),
    }
}

impl Command {
    fn request(&self) -> admin::Command {
        admin::Command::Change(match self {
            Self::List => return admin::Command::List,
            Self::Adopt { start } => return admin::Command::Adopt { start: *start },
            Self::DeclareLost { ids } => {
                return admin::Command::DeclareLost(ids.iter().copied().map(ReplicaId).collect());
            }
            Self::Add { address, key } => {
                Change::Add(Endpoint { address: address.clone(), key: *key })
            }
            Self::Promote { id } => Change::Promote(ReplicaId(*id)),
            Self::Move { id, address } => {
                Change::Move { id: ReplicaId(*id), address: address.clone() }
            }
            Self::Remove { id } => Change::Remove(ReplicaId(*id)),
        })
    }

    fn report(&self, listing: &Listing) -> Result<Report> {
        let (mut text, mut json) = (String::new(), json!(listing));
        for member in &listing.members {
            writeln!(text, "{}", line(member, listing.leader))?;
        }
        if listing.leader.is_none() {
            writeln!(text, "No leader answered, so this list may be out of date.")?;
        }
        if let Self::Add { key, .. } = self
            && let Some(new) = listing.members.iter().find(|member| member.key == *key)
        {
            let (id, listen) = (new.id, toml::Value::from(new.address.as_str()));
            let table = format!("[replica]\nid = {id}\nlisten = {listen}\n{}", setting(listing)?);
            writeln!(text, "\nPut this in replica {id}'s file, and run it on an empty folder:")?;
            writeln!(text, "\n{table}")?;
            (json["id"], json["replica_table"]) = (json!(id), json!(table));
        } else if matches!(self, Self::Move { .. } | Self::Remove { .. }) {
            writeln!(text, "\nPut this in each member's file. That needs no restart:")?;
            writeln!(text, "\n{}", setting(listing)?)?;
        }
        Ok(Report::new(text, json))
    }
}

fn line(member: &Listed, leader: Option<ReplicaId>) -> String {
    let Listed { id, address, key, is_voter, state } = member;
    let role = match is_voter {
        true if leader == Some(*id) => "leader",
        true => "voter",
        false => "learner",
    };
    let state = match state {
        State::Unreachable => "unreachable",
        State::AtBarrier => "at the barrier",
        State::NotServing => "not serving",
        State::Serving => "serving",
    };
    format!("{id:<3} {role:<8} {state:<15} {key} {address}")
}

/// The members, as a replica's file has them.
fn setting(listing: &Listing) -> Result<String> {
    let mut text = String::from("members = [\n");
    for Listed { id, address, key, .. } in &listing.members {
        let address = toml::Value::from(address.as_str());
        writeln!(text, "    {{ id = {id}, address = {address}, key = \"{key}\" }},")?;
    }
    Ok(text + "]")
}
