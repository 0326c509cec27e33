//! What an operator does in an overload: see who is throttled, and weight or refuse a party.

use std::{fmt::Write, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use meterline_client::{Client, Operator, Route};
use meterline_host::{Os, Tls};
use meterline_metrics::Throttled;
use meterline_protocol::{
    AccountIndex, HubId, ProviderId, PublicKey,
    rules::{ProviderRule, Rule, Rules},
};
use serde_json::{Map, json};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::timeout,
};

use super::KeyFile;
use crate::report::{Report, after_asking_the_hub, grouped};

const HTTP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct ShowThrottled {
    /// The --http address of each hub replica, relay, validator or ledger replica to ask
    #[arg(required = true, value_name = "ADDRESS")]
    nodes: Vec<String>,
}

impl ShowThrottled {
    pub async fn run(self) -> Result<Report> {
        let fetch = async |node| timeout(HTTP_TIMEOUT, fetch_throttled(node)).await?;
        let answers = join_all(self.nodes.iter().map(String::as_str).map(fetch)).await;
        let all_answered = answers.iter().all(Result::is_ok);
        let mut text = String::new();
        let mut by_node = Map::new();
        for (node, answer) in self.nodes.into_iter().zip(answers) {
            match answer {
                Ok(rows) => {
                    describe_throttled(&mut text, &node, &rows)?;
                    by_node.insert(node, json!(rows));
                }
                Err(error) => {
                    writeln!(text, "{node} did not answer: {error:#}")?;
                    by_node.insert(node, json!({ "error": format!("{error:#}") }));
                }
            }
        }
        let report = Report::new(text, by_node.into());
        Ok(if all_answered { report } else { report.failed() })
    }
}

async fn fetch_throttled(node: &str) -> Result<Vec<Throttled>> {
    let mut stream = meterline_host::connect(node).await?;
    stream.write_all(b"GET /throttled HTTP/1.0\r\n\r\n").await?;
    let mut response = String::new();
    stream.read_to_string(&mut response).await?;
    let (head, body) = response.split_once("\r\n\r\n").context("that is not its --http address")?;
    ensure!(head.split(' ').nth(1) == Some("200"), "{}", body.trim());
    Ok(serde_json::from_str(body)?)
}

fn describe_throttled(text: &mut String, node: &str, rows: &[Throttled]) -> std::fmt::Result {
    if rows.is_empty() {
        return writeln!(text, "{node} has throttled nobody lately.");
    }
    writeln!(text, "{node} has throttled these most often in the last 10 to 20 s:")?;
    writeln!(text, "  {:>10}  {:<8}  {:<7}  caller", "times", "why", "port")?;
    for Throttled { port, caller, reason, times } in rows {
        writeln!(text, "  {:>10}  {reason:<8}  {port:<7}  {caller}", grouped(*times))?;
    }
    Ok(())
}

/// A hub, and how its operator reaches it.
#[derive(clap::Args)]
pub struct Access {
    /// The hub's id
    #[arg(long)]
    hub: HubId,
    /// A replica's private address, which a flood of the public ports does not reach. It may be
    /// repeated [default: the replicas' public addresses, from the ledger]
    #[arg(long = "address", value_name = "ADDRESS")]
    addresses: Vec<String>,
    /// The hub's public key. With this and --address, the ledger is not asked for anything
    #[arg(long, value_name = "PUBLIC_KEY", requires = "addresses")]
    hub_key: Option<PublicKey>,
    #[command(flatten)]
    key: KeyFile,
}

impl Access {
    /// Sets the `wanted` rules, and reports all that the hub then has.
    pub async fn set(self, client: &Client, wanted: &[Rule]) -> Result<Report> {
        let route = if self.addresses.is_empty() {
            client.route(self.hub).await?
        } else {
            let hub_key = match self.hub_key {
                Some(key) => key,
                None => client.hub(self.hub).await?.key,
            };
            let net = Arc::new(Tls::default());
            Route::new(net, Arc::new(Os), client.ledger().id(), self.hub, hub_key, self.addresses)
        };
        let mut operator = Operator::new(route, self.key.read()?);
        let mut rules = operator.rules().await?;
        if !wanted.is_empty() {
            rules = operator.set(wanted).await.map_err(after_asking_the_hub)?;
        }
        Ok(Report::new(describe_rules(self.hub, &rules)?, json!(rules)))
    }
}

fn describe_rules(hub: HubId, rules: &Rules) -> Result<String> {
    if rules.providers.is_empty() && rules.refused_payers.is_empty() {
        return Ok(format!("Hub {hub} has no rules."));
    }
    let mut text = format!("Hub {hub} and its relays follow these rules:\n");
    for (provider, rule) in &rules.providers {
        match rule {
            ProviderRule::Weight(rate) => {
                let rate = grouped((*rate).into());
                writeln!(text, "  provider {provider} has a weight of {rate} vouchers a second")?;
            }
            ProviderRule::Refuse => writeln!(text, "  provider {provider} is refused")?,
        }
    }
    for account in &rules.refused_payers {
        writeln!(text, "  payer {account} is refused")?;
    }
    Ok(text)
}

#[derive(clap::Args)]
pub struct Weight {
    /// The providers' ids
    #[arg(long = "provider", required = true, value_name = "ID", value_delimiter = ',')]
    providers: Vec<ProviderId>,
    /// The vouchers a second at which each counts as established. At 0 it never does
    #[arg(long)]
    rate: u32,
    #[command(flatten)]
    access: Access,
}

impl Weight {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let parties = Parties { providers: self.providers, payers: Vec::new() };
        self.access.set(client, &parties.rules(Some(ProviderRule::Weight(self.rate)))).await
    }
}

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
struct Parties {
    /// The providers' ids
    #[arg(long = "provider", value_name = "ID", value_delimiter = ',')]
    providers: Vec<ProviderId>,
    /// The payers' account numbers at this hub, such as 7 for account 0/7
    #[arg(long = "payer", value_name = "INDEX", value_delimiter = ',')]
    payers: Vec<AccountIndex>,
}

impl Parties {
    fn rules(&self, rule: Option<ProviderRule>) -> Vec<Rule> {
        let is_refused = rule == Some(ProviderRule::Refuse);
        let providers = self.providers.iter().map(|&provider| Rule::Provider { provider, rule });
        let payers = self.payers.iter().map(|&account| Rule::Payer { account, is_refused });
        providers.chain(payers).collect()
    }
}

#[derive(clap::Args)]
pub struct Named {
    #[command(flatten)]
    parties: Parties,
    #[command(flatten)]
    access: Access,
}

impl Named {
    pub async fn refuse(self, client: &Client) -> Result<Report> {
        self.access.set(client, &self.parties.rules(Some(ProviderRule::Refuse))).await
    }

    pub async fn reset(self, client: &Client) -> Result<Report> {
        self.access.set(client, &self.parties.rules(None)).await
    }
}
