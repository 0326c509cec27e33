//! What a payer does.

use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use meterline_client::{Client, Keys, Payer};
use meterline_host::keyfile;
use meterline_protocol::{AccountId, Amount, HubId, ProviderId};
use serde_json::json;

use super::{KeyFile, positive, report_outcome};
use crate::report::{Report, units};

#[derive(clap::Args)]
struct KeyFiles {
    #[command(flatten)]
    owner: KeyFile,
    /// The key that signs the account's vouchers, if that is another one
    #[arg(long, value_name = "FILE")]
    signer: Option<PathBuf>,
}

impl KeyFiles {
    fn read(&self) -> Result<Keys> {
        let owner = self.owner.read()?;
        let signer = self.signer.as_deref().map(keyfile::read).transpose()?;
        Ok(Keys { signer: signer.unwrap_or_else(|| owner.clone()), owner })
    }
}

#[derive(clap::Args)]
pub struct Deposit {
    /// How much of the key's balance to lock
    #[arg(value_parser = positive)]
    amount: Amount,
    /// The hub to open the account at, if the key has none, or one at a frozen hub [default: 0]
    #[arg(long)]
    hub: Option<HubId>,
    #[command(flatten)]
    keys: KeyFiles,
}

impl Deposit {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let keys = self.keys.read()?;
        let mut hub = client.ledger().account_of(keys.owner.public()).await?.map(|it| it.id.hub);
        if let Some(old) = hub
            && client.ledger().freeze(old).await?.is_some()
        {
            let moves = self.hub.is_some_and(|wanted| wanted != old);
            ensure!(
                moves,
                "this key's account is at hub {old}, which is frozen: name another --hub"
            );
            hub = None;
        }
        let payer = match hub {
            None => Payer::open(client, keys, self.hub.unwrap_or_default(), self.amount).await?,
            Some(hub) => {
                let fits = self.hub.is_none_or(|wanted| wanted == hub);
                ensure!(
                    fits,
                    "this key's account is at hub {hub}: leave out --hub, or use another key"
                );
                // A signer that is named must be the account's, lest its owner think it was replaced.
                let payer = match self.keys.signer {
                    Some(_) => Payer::resume(client, keys).await?,
                    None => Payer::manage(client, keys.owner).await?,
                };
                payer.deposit(self.amount).await?;
                payer
            }
        };
        let (account, leaf) = (payer.account(), payer.balance().await?);
        let (amount, available) = (units(self.amount), units(leaf.available()));
        Ok(Report::new(
            format!("Deposited {amount} in account {account}, which can now spend {available}."),
            json!({ "account": account, "deposited": leaf.deposited, "available": leaf.available() }),
        ))
    }
}

#[derive(clap::Args)]
pub struct Pay {
    /// How much to add to what this provider was paid before
    #[arg(value_parser = positive)]
    amount: Amount,
    /// The provider's number, as `register` prints it
    #[arg(long, value_name = "PROVIDER")]
    to: ProviderId,
    /// The account, such as 0/17. With this, --key need only be its signer
    #[arg(long)]
    account: Option<AccountId>,
    /// Only print the voucher, for the provider to accept
    #[arg(long)]
    sign_only: bool,
    #[command(flatten)]
    keys: KeyFiles,
}

impl Pay {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let payer = match self.account {
            Some(account) => Payer::attach(client, self.keys.read()?, account).await?,
            None => Payer::resume(client, self.keys.read()?).await?,
        };
        let voucher = payer.pay(self.to, self.amount).await?;
        Ok(if self.sign_only {
            Report::new(json!(voucher).to_string(), json!(voucher))
        } else {
            report_outcome(voucher, payer.deliver(voucher, self.amount).await)
        })
    }
}

#[derive(clap::Args)]
pub struct Withdraw {
    /// The most to take back [default: all that is unspent]
    #[arg(value_parser = positive)]
    amount: Option<Amount>,
    /// Ask for nothing more: only collect what an earlier, interrupted withdrawal released
    #[arg(long, conflicts_with = "amount")]
    collect: bool,
    #[command(flatten)]
    owner: KeyFile,
}

impl Withdraw {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let payer = Payer::manage(client, self.owner.read()?).await?;
        let paid = if self.collect {
            payer.collect().await?
        } else {
            eprintln!("Waiting for a root that releases it to become final...");
            tokio::select! {
                paid = payer.withdraw(self.amount.unwrap_or(Amount::MAX)) => paid?,
                why = client.outage(payer.account().hub) => {
                    bail!("{why}\nIf the hub comes back, finish with `withdraw --collect`")
                }
            }
        };
        let (account, available) = (payer.account(), payer.balance().await?.available());
        Ok(Report::new(
            format!(
                "Withdrew {}. Account {account} can still spend {}.",
                units(paid),
                units(available)
            ),
            json!({ "account": account, "paid": paid, "available": available }),
        ))
    }
}
