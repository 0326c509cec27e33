//! `meterline accounts top-up`.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use meterline_client::{Client, MAX_PROOFS};
use meterline_protocol::{
    Amount,
    ledger::{AccountInfo, Action, Failure},
};
use serde_json::json;
use tokio::time::sleep;

use super::sender::{BATCH, Files, Sender};
use crate::{
    commands::positive,
    report::{Report, units},
};

/// It judges by each hub's newest root. It leaves out accounts whose owner has ever asked for a
/// withdrawal, those that have moved away, and those at a hub that is closed or frozen.
#[derive(clap::Args)]
pub struct Args {
    /// Top up an account that can spend less than this
    #[arg(long, value_name = "AMOUNT", value_parser = positive)]
    below: Amount,
    /// What it can spend afterwards
    #[arg(long, value_name = "AMOUNT", value_parser = positive)]
    to: Amount,
    /// The most that one signer is ever given, with the earlier deposits in all its accounts. A stolen signer's key can take that much
    #[arg(long, value_name = "AMOUNT", value_parser = positive)]
    limit: Amount,
    /// Keep running, and look again this often
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    every_s: Option<u32>,
    #[command(flatten)]
    files: Files,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        ensure!(self.below <= self.to, "--below is above --to: swap them");
        let mut sender = self.files.open(client, "topping-up")?;
        let Some(every_s) = self.every_s else { return self.round(client, &mut sender).await };
        loop {
            if let Err(error) = self.round(client, &mut sender).await {
                tracing::warn!("accounts may be running out: {error:#}");
            }
            sleep(Duration::from_secs(every_s.into())).await;
        }
    }

    async fn round(&self, client: &Client, sender: &mut Sender<'_>) -> Result<Report> {
        sender.settle().await?;
        let (owner, fee) = (sender.owner.public(), client.terms().await?.fee);
        let owned = client.owned_for_top_ups(owner).await?;
        let open = owned.iter().filter(|it| it.takes_top_ups() && owned.is_current(it));
        let open = Vec::from_iter(open.map(|it| it.info));
        let at_hubs = open.chunk_by(|a, b| a.id.hub == b.id.hub);
        // A hub whose validators are away must not stop the others' top-ups.
        let (mut found, mut read_all) = (Vec::new(), Ok(()));
        for low in join_all(at_hubs.map(|at_hub| self.find_low(client, at_hub))).await {
            read_all = read_all.and(low.map(|low| found.extend(low)));
        }
        let (mut given, mut wanted) = (owned.given(), Vec::new());
        for (account, lack) in found {
            let given = given.entry(account.signer).or_default();
            let amount = self.limit.saturating_sub(*given).min(lack);
            *given += amount;
            wanted.push((account.id, amount));
        }
        let at_limit = wanted.extract_if(.., |it| it.1 == Amount::ZERO).count();
        let (low, mut money) = (wanted.len(), client.depositable(owner, Amount::ZERO).await?);
        wanted.retain(|it| {
            money.checked_sub(it.1.saturating_add(fee)).map(|left| money = left).is_some()
        });
        let (mut accounts, mut total) = (0, Amount::ZERO);
        for batch in wanted.chunks(BATCH) {
            let actions = batch.iter().map(|&(account, amount)| Action::TopUp { account, amount });
            for ((account, amount), outcome) in batch.iter().zip(sender.send(actions).await?) {
                // A withdrawal or a move has come first.
                if outcome == Err(Failure::CutOff.into()) {
                    continue;
                }
                outcome.with_context(|| format!("account {account} was not topped up"))?;
                (accounts, total) = (accounts + 1, total + *amount);
                if self.every_s.is_some() {
                    eprintln!("Deposited {} in account {account}.", units(*amount));
                }
            }
        }
        let unpaid = low - wanted.len();
        let text = format!("Deposited {} in {accounts} accounts", units(total));
        ensure!(unpaid == 0, "{text}, but the key lacks the money for {unpaid} more");
        read_all.with_context(|| format!("{text}, but some hub's accounts were not read"))?;
        let text = format!("{text}. {at_limit} more are low, and at their limit.");
        Ok(Report::new(
            text,
            json!({ "accounts": accounts, "amount": total, "at_limit": at_limit }),
        ))
    }

    /// Those of one hub's accounts that are below the level, and what each lacks.
    async fn find_low(
        &self,
        client: &Client,
        at_hub: &[AccountInfo],
    ) -> Result<Vec<(AccountInfo, Amount)>> {
        let (hub, mut low) = (client.hub(at_hub[0].id.hub).await?, Vec::new());
        if hub.closed.is_some() || hub.frozen.is_some() {
            return Ok(low);
        }
        for page in at_hub.chunks(MAX_PROOFS) {
            let mut spent = vec![Amount::ZERO; page.len()];
            if hub.newest.is_some() {
                let indexes = Vec::from_iter(page.iter().map(|it| it.id.index));
                let proven = client.account_leaves(&hub, &indexes).await?.items;
                spent = proven.iter().map(|it| it.leaf.unwrap_or_default().spent).collect();
            }
            // The ledger's deposits are used, since a root may lack the last round's.
            for (account, spent) in page.iter().zip(spent) {
                let left =
                    account.deposited.saturating_sub(spent).saturating_sub(account.withdrawn);
                if left < self.below {
                    low.push((*account, self.to - left));
                }
            }
        }
        Ok(low)
    }
}
