//! `meterline migrate-store`.

use std::path::PathBuf;

use anyhow::Result;
use meterline_client::{Client, Provider};
use meterline_keeper::Keeper;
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
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::resume(client, self.files.key.read()?).await?;
        let meterline_keeper::Location::File(file) = self.files.store()? else {
            anyhow::bail!("--receipts must be the file that is to be migrated")
        };
        Keeper::merge_stores(&provider, &file, self.members, self.lost).await?;
        let store = file.display().to_string();
        Ok(Report::new(
            format!("The store of provider {} is now {store}. Use no other.", provider.id()),
            json!({ "provider": provider.id(), "store": store }),
        ))
    }
}
