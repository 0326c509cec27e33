//! One owner's many accounts. What is left to do follows from the ledger, so each command can be repeated.

mod open;
mod sender;
mod signers;
mod top_up;

use anyhow::Result;
use meterline_client::Client;

use crate::report::Report;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Open an account for each public key in a file, unless this owner has one for it
    Open(open::Args),
    /// Top up each of this owner's accounts that has less than a level
    TopUp(top_up::Args),
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        match self.command {
            Command::Open(args) => args.run(client).await,
            Command::TopUp(args) => args.run(client).await,
        }
    }
}
