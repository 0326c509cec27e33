//! How the network is doing, or what one key holds in it.

use std::{
    fmt::Display,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, future::join_all, stream};
use meterline_client::{Client, Identity, Inquirer, Network, Route, Trouble, ledger};
use meterline_host::{Tls, keyfile};
use meterline_protocol::{
    AccountId, Amount,
    hub::{Finding, Party, Query},
    ledger::{AccountInfo, HubInfo, PendingReplacement},
};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::time::timeout;

use super::statement::ACCOUNTS_AT_ONCE;
use crate::report::{Report, grouped, units};

const ANSWER: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct Args {
    /// Show this key's balance, account and earnings instead
    #[arg(long, value_name = "FILE")]
    key: Option<PathBuf>,
}

impl Args {
    pub async fn run(self, network: &Network) -> Result<Report> {
        let client = Client::connect(network);
        match &self.key {
            Some(file) => of_key(&client, file).await,
            None => of_network(&client, network).await,
        }
    }
}

async fn of_key(client: &Client, file: &Path) -> Result<Report> {
    let (key, ledger) = (keyfile::read(file)?, client.ledger());
    let public = key.public();
    let balance = ledger.balance(public).await?;
    let mut text = format!("key       {public}\nbalance   {}\n", units(balance));
    let mut json = json!({ "public": public, "balance": balance, "account": null, "accounts": [], "provider": null });
    let accounts = client.owned(public).await?.ranked();
    let mut shown = Vec::new();
    let ask = async |info: AccountInfo| {
        let AccountId { hub, index } = info.id;
        // A frozen hub hears of no refund, so what it says is available may be gone.
        if client.hub(hub).await?.frozen.is_some() {
            return anyhow::Ok((info, None));
        }
        let identity = Identity::new(Party::Payer(index), key.clone());
        let mut hub = Inquirer::new(client.route(hub).await?, identity);
        Ok((info, Some(hub.ask(Query::Balance { account: index }, ANSWER).await)))
    };
    let mut answers = stream::iter(accounts).map(&ask).buffered(ACCOUNTS_AT_ONCE);
    while let Some((info, answer)) = answers.try_next().await? {
        let id = info.id;
        text += &format!(
            "account   {id}: deposited {}, withdrawn {}, {} pairs allowed",
            units(info.deposited),
            units(info.withdrawn),
            grouped(info.pairs.into())
        );
        let mut account = json!(info);
        if answer.is_none() {
            text += "; its hub is frozen, and `exit` takes back what is left\n";
        } else if let Some(Ok(Finding::Balance(leaf))) = answer {
            text +=
                &format!(", spent {}, available {}\n", units(leaf.spent), units(leaf.available()));
            account["spent"] = json!(leaf.spent);
            account["available"] = json!(leaf.available());
        } else {
            text += "; its hub did not say what is spent\n";
        }
        shown.push(account);
    }
    json["account"] = json!(shown.last());
    json["accounts"] = json!(shown);
    if let Some(info) = ledger.provider_of(public).await? {
        let claimed: Amount = info.paid.iter().map(|&(_, paid)| paid).sum();
        text +=
            &format!("provider  {}: claimed {}, paid to {}\n", info.id, units(claimed), info.payee);
        json["provider"] = json!({ "id": info.id, "payee": info.payee, "claimed": claimed });
    }
    Ok(Report::new(text, json))
}

/// Asks the ledger's replicas one by one first, so that it has something to say when none serves.
async fn of_network(client: &Client, network: &Network) -> Result<Report> {
    let net = Tls::default();
    let ask =
        async |address: &String| match timeout(ANSWER, ledger::status_of(&net, network, address))
            .await
        {
            Ok(answer) => answer.map_err(|error| error.to_string()),
            Err(_) => Err("it does not answer".into()),
        };
    let answers = join_all(network.addresses.iter().map(ask)).await;
    let serving = answers.iter().flatten().any(|status| status.serving);
    let mut text = format!("ledger {}\n", network.ledger);
    let mut replicas = Vec::new();
    for (address, answer) in network.addresses.iter().zip(answers) {
        replicas.push(row(&mut text, address, answer, |it| {
            let role = role(it.replica, it.leader, it.serving, &it.waiting_for);
            format!(
                "{role:<9} block {}, {} providers",
                it.newest.height,
                grouped(it.providers.into())
            )
        }));
    }
    let mut hubs = Vec::new();
    let (listed, paused) = match serving {
        true => tokio::try_join!(client.ledger().hubs(), client.ledger().paused_hubs())?,
        false => Default::default(),
    };
    for hub in listed {
        let is_paused = paused.contains(&hub.id);
        text += &format!(
            "hub {}{}: {} accounts, pool {}, epoch {} posted, {} for fees\n",
            hub.id,
            stage(&hub, is_paused),
            grouped(hub.accounts.into()),
            units(hub.pool),
            hub.newest_epoch(),
            units(client.ledger().balance(hub.key).await?),
        );
        let mut json = json!(hub);
        json["accounts_paused"] = is_paused.into();
        json["replicas"] = hub_replicas(&mut text, &client.route_to(&hub)).await.into();
        json["validator_status"] = validators(&mut text, client, &hub).await.into();
        if hub.frozen.is_none() && !hub.relays.is_empty() {
            json["relay_status"] = relays(&mut text, client, &hub).await.into();
        }
        hubs.push(json);
    }
    let json = json!({ "ledger": { "id": network.ledger, "replicas": replicas }, "hubs": hubs });
    let report = Report::new(text, json);
    Ok(if serving { report } else { report.failed() })
}

fn stage(hub: &HubInfo, is_paused: bool) -> String {
    match (hub.frozen, hub.closed.map(|closed| closed.successor)) {
        (Some(_), _) => " (frozen)".into(),
        (None, Some(Some(successor))) => format!(" (closed: move to hub {successor})"),
        (None, Some(None)) => " (closed)".into(),
        (None, None) if is_paused => " (new accounts paused)".into(),
        (None, None) => String::new(),
    }
}

/// One row for each of the hub's validators, and for one that is about to replace another.
async fn validators(text: &mut String, client: &Client, hub: &HubInfo) -> Vec<Value> {
    let incoming = hub.pending_replacement.as_ref().map(|pending| &pending.new);
    let validators = Vec::from_iter(hub.validators.iter().chain(incoming));
    let ask = async |validator| {
        let answer = timeout(ANSWER, client.validator_status(validator, hub.id)).await;
        answer.unwrap_or_else(|_| Err("it does not answer".into()))
    };
    let answers = join_all(validators.iter().copied().map(ask)).await;
    let mut rows = Vec::new();
    for (validator, answer) in validators.into_iter().zip(answers) {
        let role = if Some(validator) == incoming { "incoming" } else { "validator" };
        rows.push(row(text, &validator.proof_address, answer, |it| {
            let refilling = if it.held < it.newest { ", refilling" } else { "" };
            let faulty = if it.faulty { ", faulty until the next root" } else { "" };
            format!("{role:<9} {:.8}… holds epoch {}{refilling}{faulty}", validator.key, it.held)
        }));
    }
    if let Some(PendingReplacement { old, new, due }) = &hub.pending_replacement {
        let new = new.key;
        *text += &format!("  incoming {new:.8}… replaces {old:.8}… with a root from block {due}\n");
    }
    rows
}

/// A fleet may have hundreds of relays, so the text has a count, and a row only for each that fails.
async fn relays(text: &mut String, client: &Client, hub: &HubInfo) -> Vec<Value> {
    let check = async |relay| {
        let answer = timeout(ANSWER, client.check_relay(relay, hub.id)).await;
        answer.unwrap_or(Err(Trouble::Silent))
    };
    let answers = join_all(hub.relays.iter().map(check)).await;
    let serving = answers.iter().filter(|answer| answer.is_ok()).count();
    *text += &format!("  {serving} of {} relays reach it\n", answers.len());
    let mut rows = Vec::new();
    for (relay, answer) in hub.relays.iter().zip(answers) {
        let problem = answer.err().map(|trouble| trouble.to_string());
        if let Some(problem) = &problem {
            *text += &format!("  relay {}: {problem}\n", relay.address);
        }
        rows.push(json!({ "address": relay.address, "error": problem }));
    }
    rows
}

async fn hub_replicas(text: &mut String, route: &Route) -> Vec<Value> {
    let answers = join_all((0..route.addresses().len()).map(|at| route.status(at, ANSWER))).await;
    let rows = route.addresses().zip(answers).map(|(address, answer)| {
        row(text, &address, answer, |it| {
            if let Some(foreign_root) = it.foreign_root.filter(|_| !it.frozen) {
                return format!("stopped   {foreign_root}");
            }
            let role = role(it.replica, it.leader, it.serving, &it.waiting_for);
            let (receipts, pairs) = (grouped(it.receipts), grouped(it.pairs));
            format!("{role:<9} epoch {}, {receipts} receipts, {pairs} pairs", it.epoch)
        })
    });
    rows.collect()
}

fn row<S: Serialize>(
    text: &mut String,
    address: &str,
    answer: Result<S, impl Display>,
    describe: impl Fn(&S) -> String,
) -> Value {
    let (words, json) = match answer {
        Ok(status) => (describe(&status), json!({ "address": address, "status": status })),
        Err(error) => (
            format!("down      {error}"),
            json!({ "address": address, "error": error.to_string() }),
        ),
    };
    *text += &format!("  {address:<22} {words}\n");
    json
}

fn role(replica: u8, leader: Option<u8>, serving: bool, waiting_for: &[u8]) -> String {
    match (serving, waiting_for) {
        (true, _) if leader == Some(replica) => "leader".into(),
        (true, _) => "follower".into(),
        (false, []) => "not serving;".into(),
        (false, others) => match meterline_protocol::Awaited::of(replica, others) {
            Some(awaited) => format!("{awaited};"),
            None => format!("waits for replicas {others:?};"),
        },
    }
}
