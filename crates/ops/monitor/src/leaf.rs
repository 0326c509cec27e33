//! An account's or a provider's public leaf, proven against a root from the ledger.

use anyhow::{Context, Result, bail};
use meterline_client::Client;
use meterline_protocol::{AccountIndex, HubId, ProviderId};
use serde_json::{Value, json};

/// Looks up `HUB/account|provider/NUMBER` in the hub's newest root. A null leaf is proven absent.
pub async fn look_up(client: &Client, path: &str) -> Result<Value> {
    let [hub, kind @ ("account" | "provider"), number] = *path.split('/').collect::<Vec<_>>()
    else {
        bail!("ask for HUB/account|provider/NUMBER");
    };
    let hub: HubId = hub.parse().ok().context("a hub is a number, such as 0")?;
    let key: u32 =
        number.parse().ok().with_context(|| format!("give the {kind}'s number, such as 0"))?;
    let hub = client.hub(hub).await?;
    let (root, mut found) = if kind == "account" {
        let proven = client.account_leaves(&hub, &[AccountIndex(key)]).await?;
        let item = &proven.items[0];
        (
            proven.root,
            json!({ "top": proven.root.accounts, "leaf": item.leaf, "proof": item.proof }),
        )
    } else {
        let proven = client.provider_leaves(&hub, &[ProviderId(key)]).await?;
        let item = &proven.items[0];
        (
            proven.root,
            json!({ "top": proven.root.providers, "leaf": item.leaf, "proof": item.proof }),
        )
    };
    found["posted"] = json!(client.ledger().root(hub.id, root.epoch).await?);
    Ok(found)
}
