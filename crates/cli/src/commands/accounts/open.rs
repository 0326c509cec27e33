//! `meterline accounts open`.

use std::{collections::BTreeMap, fs, path::PathBuf};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use meterline_client::Client;
use meterline_protocol::{
    AccountId, Amount, HubId, PublicKey,
    ledger::{Action, Effect},
};
use serde_json::json;

use super::{
    sender::{BATCH, Files, Sender},
    signers,
};
use crate::{
    commands::positive,
    report::{Report, units},
};

/// It prints each signer and its account, as CSV. After an interruption, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// The signers' public keys, one on each line. Other columns and a header are ignored
    file: PathBuf,
    /// What each new account starts with
    #[arg(long, value_name = "AMOUNT", value_parser = positive)]
    deposit: Amount,
    /// [default: for each 3,000 accounts, one with little load]
    #[arg(long)]
    hub: Option<HubId>,
    #[command(flatten)]
    files: Files,
}

type Accounts = BTreeMap<PublicKey, AccountId>;

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let read = || signers::parse(&fs::read(&self.file)?);
        let signers = read().with_context(|| format!("file of keys {}", self.file.display()))?;
        let mut sender = self.files.open(client, "opening")?;
        sender.settle().await?;
        let owned = client.owned(sender.owner.public()).await?.ranked();
        let mut accounts = Accounts::from_iter(owned.iter().map(|it| (it.signer, it.id)));
        let before = accounts.len();
        let hubs = client.ledger().hubs().await?;
        let is_frozen =
            |id: &&AccountId| hubs.iter().any(|it| it.id == id.hub && it.frozen.is_some());
        let listed = signers.iter().filter_map(|it| accounts.get(it));
        let frozen = Vec::from_iter(listed.filter(is_frozen).copied());
        let new = Vec::from_iter(signers.iter().copied().filter(|it| !accounts.contains_key(it)));
        let ended = self.open(client, &mut sender, &new, &mut accounts).await;
        let rows = Vec::from_iter(signers.iter().filter_map(|it| accounts.get_key_value(it)));
        let opened = accounts.len() - before;
        eprintln!(
            "Opened {opened} accounts. {} of the {} signers have one.",
            rows.len(),
            signers.len()
        );
        let csv =
            String::from_iter(rows.iter().map(|(signer, account)| format!("{signer},{account}\n")));
        let listed =
            Vec::from_iter(rows.iter().map(|it| json!({ "signer": it.0, "account": it.1 })));
        let text = format!("signer,account\n{csv}");
        let mut json = json!({ "opened": opened, "accounts": listed });
        ended?;
        if frozen.is_empty() {
            return Ok(Report::new(text, json));
        }
        eprintln!(
            "{} of those accounts cannot pay, since their hubs are frozen. Replace each with \
             `meterline move`, or with `meterline deposit --hub HUB --signer FILE` if it was \
             refunded. Then run this again for the new ids.",
            frozen.len()
        );
        json["frozen"] = json!(frozen);
        Ok(Report::new(text, json).failed())
    }

    async fn open(
        &self,
        client: &Client,
        sender: &mut Sender<'_>,
        mut new: &[PublicKey],
        accounts: &mut Accounts,
    ) -> Result<()> {
        let each = client.terms().await?.opening_cost().saturating_add(self.deposit);
        let cost = Amount(each.0.saturating_mul(new.len() as u64));
        let lack =
            cost.saturating_sub(client.depositable(sender.owner.public(), Amount::ZERO).await?);
        ensure!(
            lack == Amount::ZERO,
            "these accounts need {} with their fees: transfer {} more to the key",
            units(cost),
            units(lack)
        );
        let progress = ProgressBar::new(new.len() as u64);
        progress.tick();
        while !new.is_empty() {
            let hub = match self.hub {
                Some(hub) => hub,
                None => client.hub_for_new_account().await?,
            };
            let room = client.room_for_accounts(hub).await? as usize;
            // Each failure would cost a fee.
            ensure!(room > 0, "hub {hub} takes no new accounts: name another --hub");
            let batch;
            (batch, new) = new.split_at(new.len().min(BATCH).min(room));
            let actions = batch.iter().map(|&signer| Action::OpenAccount {
                hub,
                signer,
                deposit: self.deposit,
            });
            let outcomes = sender.send(actions).await?;
            for (signer, outcome) in batch.iter().zip(&outcomes) {
                if let Ok(Effect::AccountOpened { account, .. }) = outcome {
                    accounts.insert(*signer, *account);
                    progress.inc(1);
                }
            }
            for (signer, outcome) in batch.iter().zip(outcomes) {
                outcome
                    .with_context(|| format!("signer {signer} has no account at hub {hub} yet"))?;
            }
        }
        Ok(())
    }
}
