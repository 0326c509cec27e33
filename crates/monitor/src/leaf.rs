//! An account's or a provider's public leaf, proven against a root from the ledger.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use meterline_client::{Client, Identity, Inquirer};
use meterline_protocol::{
    AccountIndex, HubId, ProviderId,
    hub::{Finding, Query},
};
use serde_json::{Value, json};

const PATIENCE: Duration = Duration::from_secs(3);

/// `path` is `HUB/newest|final/account|provider/NUMBER`. A null leaf is proven to be absent.
pub async fn look_up(client: &Client, path: &str) -> Result<Value> {
    let [hub, root @ ("newest" | "final"), kind @ ("account" | "provider"), number] =
        *path.split('/').collect::<Vec<_>>()
    else {
        bail!("ask for HUB/newest|final/account|provider/NUMBER");
    };
    let hub: HubId = hub.parse().ok().context("a hub is a number, such as 0")?;
    let key: u32 =
        number.parse().ok().with_context(|| format!("give the {kind}'s number, such as 0"))?;
    let info = client.hub(hub).await?;
    let posted = if root == "final" { info.newest_final } else { info.newest };
    let posted = posted.context("the hub has no such root yet: wait for a few blocks")?;
    let (root, epoch) = (posted.root, posted.root.epoch);
    let query = match kind {
        "account" => Query::AccountProof { epoch, account: AccountIndex(key) },
        _ => Query::ProviderProof { epoch, provider: ProviderId(key) },
    };
    let mut inquirer = Inquirer::new(client.route_to(&info), Identity::ANYONE);
    let (leaf, proof, top) = match (query, inquirer.ask(query, PATIENCE).await?) {
        (Query::AccountProof { .. }, Finding::AccountProof(proof)) => {
            (json!(proof.verify(&root.accounts, key)?), json!(proof), root.accounts)
        }
        (Query::ProviderProof { .. }, Finding::ProviderProof(proof)) => {
            (json!(proof.verify(&root.providers, key)?), json!(proof), root.providers)
        }
        _ => bail!("the hub answered another question"),
    };
    Ok(json!({ "posted": posted, "top": top, "leaf": leaf, "proof": proof }))
}
