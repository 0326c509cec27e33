//! `meterline audit`: follows hubs' roots, and raises disputes by itself.

use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, stream::FuturesUnordered};
use meterline_client::{Auditor, Client, Error, Sighting, archive};
use meterline_protocol::{
    HubId, SecretKey,
    ledger::{AccountInfo, BLOCK_INTERVAL},
};
use serde_json::{Value, json};
use tokio::time::{interval, sleep};

use super::KeyFile;
use crate::{process, report::grouped};

#[derive(clap::Args)]
pub struct Args {
    /// Its balance pays for demands, which are made only for leaves that the archive lacks
    #[command(flatten)]
    key: KeyFile,
    /// Audit only this hub, and stop once it is frozen. By default: every hub, until interrupted
    #[arg(long)]
    hub: Option<HubId>,
    /// Check instead what the key's own account is charged, which nobody else can
    #[arg(long, conflicts_with = "hub")]
    spending: bool,
    /// The most providers that it has ever paid. A demand costs a page for every ten [default: all]
    #[arg(long, requires = "spending")]
    providers: Option<u32>,
    /// Keep a copy of the leaves here, in case a hub empties its archive: a folder, or s3://...
    #[arg(long, value_name = "ARCHIVE")]
    keep: Option<String>,
    /// Print each finding as one line of JSON
    #[arg(long)]
    json: bool,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<()> {
        let key = self.key.read()?;
        let client = &match &self.keep {
            Some(copy) => client.clone().keeping(archive::open(copy)?),
            None => client.clone(),
        };
        // Without it, every leaf of every root would be demanded and paid for.
        client.archive(HubId(0))?;
        let fee = client.ledger().status().await?.terms.page_fee;
        let balance = client.ledger().balance(key.public()).await?;
        ensure!(balance >= fee, "the key holds {balance}, and a demand costs {fee}: fund it");
        tokio::select! {
            () = process::interrupted()? => Ok(()),
            done = self.audit(client, &key) => done,
        }
    }

    async fn audit(&self, client: &Client, key: &SecretKey) -> Result<()> {
        if self.spending {
            let account = client.ledger().account_of(key.public()).await?;
            let account = account.ok_or(Error::NoAccount(key.public()))?;
            self.follow(client, key, account.id.hub, Some(&account)).await;
            return Ok(());
        }
        if let Some(hub) = self.hub {
            client.hub(hub).await?;
            self.follow(client, key, hub, None).await;
            return Ok(());
        }
        let (mut audits, mut look) = (FuturesUnordered::new(), interval(BLOCK_INTERVAL));
        let mut known = 0;
        loop {
            let hubs = async {
                look.tick().await;
                client.ledger().hubs().await.unwrap_or_default()
            };
            tokio::select! {
                Some(()) = audits.next() => {}
                hubs = hubs => for hub in hubs.iter().skip(known) {
                    audits.push(self.follow(client, key, hub.id, None));
                    known += 1;
                },
            }
        }
    }

    /// Outwaits any trouble with the ledger.
    async fn follow(
        &self,
        client: &Client,
        key: &SecretKey,
        hub: HubId,
        own: Option<&AccountInfo>,
    ) {
        let (auditor, tell) = (Auditor::new(client, key.clone(), hub), |it| self.tell(hub, it));
        loop {
            let frozen = match own {
                Some(account) => auditor.watch_spending(account, self.providers, tell).await,
                None => auditor.run(tell).await,
            };
            match frozen {
                Ok(freeze) => {
                    let (height, cause, closes) = (freeze.height, freeze.cause, freeze.closes);
                    let text = format!(
                        "frozen in block {height}: {cause}. Present receipts by block {closes}"
                    );
                    return self.say(hub, text, json!({ "finding": "frozen", "freeze": freeze }));
                }
                Err(error) => trouble(hub, error).await,
            }
        }
    }

    fn tell(&self, hub: HubId, sighting: Sighting) {
        match sighting {
            Sighting::Sound { epoch, accounts, providers, demanded } => {
                let counts = [accounts, providers].map(|count| grouped(count as u64));
                let text = format!(
                    "root {epoch} is sound: {} accounts and {} providers, {}",
                    counts[0],
                    counts[1],
                    source(demanded)
                );
                self.say(
                    hub,
                    text,
                    json!({ "finding": "sound", "epoch": epoch, "demanded": demanded }),
                );
            }
            Sighting::Signed { epoch, demanded } => {
                let text =
                    format!("root {epoch} charges only what was signed, {}", source(demanded));
                self.say(
                    hub,
                    text,
                    json!({ "finding": "signed", "epoch": epoch, "demanded": demanded }),
                );
            }
            Sighting::Unchecked { epoch, why } => {
                let json =
                    json!({ "finding": "unchecked", "epoch": epoch, "error": why.to_string() });
                self.say(hub, format!("root {epoch} is NOT checked: {why}"), json);
            }
        }
    }

    fn say(&self, hub: HubId, text: String, mut json: Value) {
        json["hub"] = json!(hub);
        if self.json { println!("{json}") } else { println!("hub {hub}: {text}") }
    }
}

fn source(demanded: bool) -> &'static str {
    if demanded { "demanded on the ledger" } else { "from the archive" }
}

async fn trouble(hub: HubId, error: Error) {
    tracing::warn!(%hub, "the audit starts over: {error}");
    sleep(Duration::from_secs(1)).await;
}
