//! `meterline exit`: gets a key's money out of a hub that is dead or frozen.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, bail, ensure};
use meterline_client::{Client, Error, Exit, ledger};
use meterline_keeper::Keeper;
use meterline_protocol::{AccountId, Amount, HubId, PublicKey, ledger::HubInfo};
use serde_json::json;

use super::{ProviderFiles, payer::owned_accounts};
use crate::report::{Report, Unfinished, units};

#[derive(clap::Args)]
pub struct Args {
    /// The hub to leave [default: that of the key's accounts, if only one such hub holds money]
    #[arg(long)]
    hub: Option<HubId>,
    /// The one account to refund, such as 0/17 [default: all of the key's at that hub]
    #[arg(long, conflicts_with = "hub")]
    account: Option<AccountId>,
    #[command(flatten)]
    files: ProviderFiles,
}

impl Args {
    /// The hub to leave, and the accounts to refund there.
    async fn choose(&self, client: &Client, owner: PublicKey) -> Result<(HubId, Vec<AccountId>)> {
        if let Some(account) = self.account {
            return Ok((account.hub, vec![account]));
        }
        let owned = owned_accounts(client, owner).await?;
        let hubs = owned.iter().map(|(_, hub)| hub);
        let newest = hubs.clone().next_back().map(|hub| hub.id);
        let funded = BTreeSet::from_iter(hubs.filter(|hub| !hub.has_paid_out()).map(|hub| hub.id));
        if self.hub.is_none() && funded.len() > 1 {
            let ids = Vec::from_iter(funded.iter().map(HubId::to_string));
            bail!(
                "the key has accounts at hubs {}: name the one to leave with --hub",
                ids.join(", ")
            );
        }
        let hub =
            self.hub.or(funded.first().copied()).or(newest).context("name the hub with --hub")?;
        let ids = owned.iter().map(|(account, _)| account.id);
        Ok((hub, ids.filter(|id| id.hub == hub).collect()))
    }

    pub async fn run(self, client: &Client) -> Result<Report> {
        let (key, ledger) = (self.files.key.read()?, client.ledger());
        let (hub, accounts) = self.choose(client, key.public()).await?;
        let is_provider = ledger.provider_of(key.public()).await?.is_some();
        ensure!(
            is_provider || !accounts.is_empty(),
            "this key is no provider, and owns no account at hub {hub}: name one with --account"
        );
        let keeper = match is_provider {
            true => Some(self.files.open_to_exit(client).await?),
            false => None,
        };
        if client.hub(hub).await?.frozen.is_none() {
            let blocks = client.terms().await?.silence;
            eprintln!(
                "Waiting until hub {hub} has been silent for {blocks} blocks, to freeze it..."
            );
        }
        // A provider's keeper does the freezing, because it must first be able to present.
        let exit = match &keeper {
            Some(keeper) => Some((keeper.exit(hub).await.map_err(after_sending)?, keeper)),
            None => None,
        };
        let freeze = client.freeze(&key, hub).await.map_err(after_sending)?;
        let mut text = format!("Hub {hub} is frozen, as {}.\n", freeze.cause);
        let (mut json, mut whole) = (json!({ "hub": hub, "freeze": freeze }), true);
        eprintln!("Receipts count up to block {}. Refunds come after.", freeze.closes);
        if let Some((Exit { claimed, presented, unpaid }, keeper)) = exit {
            json["provider"] =
                json!({ "claimed": claimed, "presented": presented, "unpaid": unpaid });
            whole = unpaid == Amount::ZERO;
            let [claimed, presented, unpaid] = [claimed, presented, unpaid].map(units);
            text += &format!(
                "It has paid {claimed} for claims, and {presented} for newer receipts. Of the kept \
                 receipts, {unpaid} is unpaid.\n"
            );
            if let Some(left) = what_may_be_left(keeper, &client.hub(hub).await?).await? {
                text += &format!("Not all may be paid. {left}.\n");
                json["error"] = json!(left);
                whole = false;
            }
        }
        let (mut refunded, mut refunds) = (Amount::ZERO, Vec::new());
        for account in accounts {
            let paid = match client.refund(&key, account).await {
                Ok(paid) => paid,
                Err(error) => return Ok(Report::new(text, json).stopped_by(&after_sending(error))),
            };
            refunded += paid;
            refunds.push(json!({ "account": account, "refunded": paid }));
            json["refunds"] = json!(refunds);
            json["payer"] = json!({ "account": account, "refunded": refunded });
            text += &format!("Account {account} is refunded {}.", units(paid));
            // Anyone may send a refund, as `hub wind-up` does for every account.
            if let (Amount::ZERO, Ok(info)) = (paid, client.account(account).await) {
                let earlier = units(info.withdrawn);
                text += &format!(" Nothing was left: it had paid its owner {earlier} already.");
            }
            text += "\n";
        }
        let report = Report::new(text, json);
        Ok(if whole { report } else { report.failed() })
    }
}

/// Why other stores may have receipts that a frozen hub has not paid, if they may.
async fn what_may_be_left(keeper: &Keeper, hub: &HubInfo) -> Result<Option<String>> {
    match keeper.check_predecessor(hub).await {
        Err(doubt @ meterline_keeper::Error::Forgotten(_)) => return Ok(Some(doubt.to_string())),
        checked => checked?,
    }
    let left = keeper.unpaid(hub).await?;
    let left = left.filter(|it| it.deadline.is_some());
    Ok(left.map(|it| it.to_string()))
}

/// Without the ledger, an exit cannot tell how far it has come.
fn after_sending(error: impl Into<meterline_keeper::Error>) -> anyhow::Error {
    match error.into() {
        error @ meterline_keeper::Error::Client(Error::Ledger(ledger::Error::Unreachable(_))) => {
            anyhow!(error).context(Unfinished("some of it may be done, so run it again"))
        }
        error => error.into(),
    }
}
