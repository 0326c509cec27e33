//! `meterline migrate-store`.

use std::path::PathBuf;

use anyhow::{Error, Result, bail};
use meterline_client::{Client, Provider};
use meterline_gate::has_unsent_answers;
use meterline_keeper::{Keeper, Location, Migration};
use serde_json::json;

use super::ProviderFiles;
use crate::report::Report;

/// Stop every process that uses these stores first. If the command is interrupted, run it again.
#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    files: ProviderFiles,
    /// The store of an instance that had `count_address`, to merge into --receipts, which had
    /// `count_listen`. Give it once for each
    #[arg(long = "member", value_name = "FILE")]
    members: Vec<PathBuf>,
    /// Go on without the stores that are not given, and so without their credit and receipts
    #[arg(long)]
    lost: bool,
    /// Then move the store into this empty database, such as postgres://user@host/database
    // It is parsed later, since clap would quote a wrong value with its password.
    #[arg(long, value_name = "URL")]
    to: Option<String>,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { files, members, lost: others_are_lost, to } = self;
        let Location::File(file) = files.store()? else {
            bail!("--receipts must be the file that is to be migrated")
        };
        let database = to.map(|url| url.parse()).transpose().map_err(Error::msg)?;
        let store = database.clone().map_or((&file).into(), Location::Postgres).to_string();
        let provider = Provider::resume_to_settle(client, files.key.read()?).await?;
        if database.is_some()
            && let Some(folder) = std::path::absolute(&file)?.parent()
            && has_unsent_answers(folder, client.ledger().id(), provider.id())
        {
            bail!(
                "the store's gateway has charges to take back, for answers that it never sent: \
                 start it if it was killed, stop it with SIGTERM, and run this again"
            );
        }
        Keeper::migrate(&provider, Migration { file, members, others_are_lost, database }).await?;
        Ok(Report::new(
            format!("The store of provider {} is now {store}. Use no other.", provider.id()),
            json!({ "provider": provider.id(), "store": store }),
        ))
    }
}
