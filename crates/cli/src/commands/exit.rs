//! `meterline exit`: gets a key's money out of a hub that is dead or frozen.

use anyhow::{Context, Result, ensure};
use meterline_client::{Client, Exit};
use meterline_keeper::Policy;
use meterline_protocol::{AccountId, Amount, HubId, ledger::AccountInfo};
use serde_json::json;

use super::{ProviderFiles, payer::newest_account};
use crate::report::{Report, units};

#[derive(clap::Args)]
pub struct Args {
    /// The hub to leave [default: that of the key's account]
    #[arg(long)]
    hub: Option<HubId>,
    /// The account to refund, such as 0/17, if it is not the key's newest
    #[arg(long, conflicts_with = "hub")]
    account: Option<AccountId>,
    #[command(flatten)]
    files: ProviderFiles,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let (key, ledger) = (self.files.key.read()?, client.ledger());
        let is_there = |it: &AccountInfo| self.hub.is_none_or(|hub| hub == it.id.hub);
        let newest = newest_account(client, key.public(), is_there).await?;
        let account = self.account.or(newest.map(|it| it.id));
        let hub = self.hub.or(account.map(|it| it.hub)).context("name the hub with --hub")?;
        let is_provider = ledger.provider_of(key.public()).await?.is_some();
        ensure!(
            is_provider || account.is_some(),
            "this key is no provider, and owns no account at hub {hub}: name one with --account"
        );
        let keeper = match is_provider {
            true => Some(self.files.open(client, Policy::default()).await?),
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
            Some(keeper) => Some((keeper.exit(hub).await?, keeper.store().is_member().await?)),
            None => None,
        };
        let freeze = client.freeze(&key, hub).await?;
        let mut text = format!("Hub {hub} is frozen, as {}.\n", freeze.cause);
        let (mut json, mut whole) = (json!({ "hub": hub, "freeze": freeze }), true);
        eprintln!("Receipts count up to block {}. Refunds come after.", freeze.closes);
        if let Some((Exit { claimed, presented, unpaid }, is_member)) = exit {
            json["provider"] =
                json!({ "claimed": claimed, "presented": presented, "unpaid": unpaid });
            whole = unpaid == Amount::ZERO;
            let [claimed, presented, unpaid] = [claimed, presented, unpaid].map(units);
            text += &format!(
                "It has paid {claimed} for claims, and {presented} for newer receipts. Of the kept \
                 receipts, {unpaid} is unpaid.\n"
            );
            if is_member {
                text +=
                    "The other instances keep their own receipts: exit with each one's store.\n";
            }
        }
        if let Some(account) = account {
            let paid = match client.refund(&key, account).await {
                Ok(paid) => paid,
                Err(error) => return Ok(Report::new(text, json).stopped_by(&error.into())),
            };
            json["payer"] = json!({ "account": account, "refunded": paid });
            text += &format!("Account {account} is refunded {}.\n", units(paid));
        }
        let report = Report::new(text, json);
        Ok(if whole { report } else { report.failed() })
    }
}
