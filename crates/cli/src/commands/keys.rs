//! Keys, and the money that they hold on the ledger.

use std::path::PathBuf;

use anyhow::Result;
use meterline_client::Client;
use meterline_host::keyfile;
use meterline_protocol::{Amount, PublicKey, ledger::Action};
use serde_json::json;

use super::{KeyFile, positive};
use crate::report::{Report, units};

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Write a new key to a file that only you can read, and print its public half
    ///
    /// Use a key on one network only. What it signs on a test copy of a network is valid on the
    /// real one too.
    New {
        /// It must not exist yet
        file: PathBuf,
    },
    /// Print the public half of the key in a file
    Show {
        /// The key's file
        file: PathBuf,
    },
}

impl Args {
    pub fn run(self) -> Result<Report> {
        let (Command::New { file } | Command::Show { file }) = &self.command;
        if let Command::New { .. } = self.command {
            keyfile::write(file, &keyfile::generate())?;
        }
        let public = keyfile::read(file)?.public();
        Ok(Report::new(public.to_string(), json!({ "public": public })))
    }
}

#[derive(clap::Args)]
pub struct Transfer {
    /// How much to move
    #[arg(value_parser = positive)]
    amount: Amount,
    /// The public key that gets it
    #[arg(long, value_name = "PUBLIC_KEY")]
    to: PublicKey,
    #[command(flatten)]
    key: KeyFile,
}

impl Transfer {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { amount, to, key } = self;
        client.ledger().execute(&key.read()?, Action::Transfer { to, amount }).await?;
        let text = format!("Moved {} to {to}.", units(amount));
        Ok(Report::new(text, json!({ "amount": amount, "to": to })))
    }
}
