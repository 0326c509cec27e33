//! `meterline float`: the money from which a provider refunds.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use meterline_client::{Client, ledger::Error};
use meterline_host::keyfile;
use meterline_protocol::{
    Amount, Height, ProviderId,
    ledger::{Action, Failure},
};
use serde_json::json;

use super::positive;
use crate::report::{Report, units};

/// Claims leave the payers' credit in the float, and gateways keep its target at that credit.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("change").requires("key"))]
pub struct Args {
    /// The provider's number [default: the one whose hot key is given]
    #[arg(long, value_name = "ID")]
    provider: Option<ProviderId>,
    /// The file that holds your key
    #[arg(long, value_name = "FILE", env = "METERLINE_KEY", required_unless_present = "provider")]
    key: Option<PathBuf>,
    /// Move this much from any key into the float, or `all` that it has. What exceeds the credit
    /// goes on to the payee
    #[arg(long, value_name = "AMOUNT", group = "change", value_parser = funding)]
    fund: Option<Funding>,
    /// As the payee: the most that refunds may take in a day, and so a thief of the hot key
    #[arg(long, value_name = "AMOUNT", group = "change")]
    ceiling: Option<Amount>,
    /// As the payee or the hot key: keep only this much, and pay the payee the rest at once
    #[arg(long, value_name = "AMOUNT", group = "change")]
    target: Option<Amount>,
    /// As the payee: let a gateway have refunds counted that the ledger has not seen, as those of
    /// release 0.2.0. Its next start locks the counts again
    #[arg(long, group = "change")]
    unlock_counts: bool,
}

#[derive(Clone, Copy)]
enum Funding {
    All,
    Only(Amount),
}

fn funding(text: &str) -> Result<Funding, String> {
    if text == "all" { Ok(Funding::All) } else { positive(text).map(Funding::Only) }
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let (ledger, key) = (client.ledger(), self.key.as_deref().map(keyfile::read).transpose()?);
        let own = match (&key, self.provider) {
            (Some(key), None) => ledger.provider_of(key.public()).await?,
            _ => None,
        };
        let provider = self.provider.or(own.map(|it| it.id));
        let provider =
            provider.context("that is no provider's hot key: name one with --provider")?;
        ensure!(ledger.provider(provider).await?.is_some(), "there is no provider {provider}");
        if let Some(key) = &key {
            let amount = match self.fund {
                Some(Funding::All) => {
                    ensure!(
                        ledger.provider_of(key.public()).await?.is_none(),
                        "a hot key must keep its fees: give an amount"
                    );
                    let (balance, fee) =
                        (ledger.balance(key.public()).await?, client.terms().await?.fee);
                    ensure!(
                        balance > fee,
                        "this key has {}, and the fee is {}",
                        units(balance),
                        units(fee)
                    );
                    Some(balance - fee)
                }
                Some(Funding::Only(amount)) => Some(amount),
                None => None,
            };
            let action = amount.map(|amount| Action::FundFloat { provider, amount });
            let action = action
                .or(self.ceiling.map(|ceiling| Action::SetRefundCeiling { provider, ceiling }))
                .or(self.target.map(|target| Action::SetFloat { provider, target }))
                .or(self
                    .unlock_counts
                    .then_some(Action::LockCounts { provider, is_locked: false }));
            if let Some(action) = action {
                match (ledger.execute(key, action).await, self.fund) {
                    // A refund that this key had signed came first, so all is now less.
                    (
                        Err(Error::Failed(Failure::InsufficientFunds { balance, .. })),
                        Some(Funding::All),
                    ) => {
                        let amount = balance.saturating_sub(client.terms().await?.fee);
                        ledger.execute(key, Action::FundFloat { provider, amount }).await?
                    }
                    (outcome, _) => outcome?,
                };
            }
        }
        let float = ledger.float(provider).await?.unwrap_or_default();
        let room = float.room(ledger.reach(Height(0)).await?);
        let mut json = json!(float);
        (json["provider"], json["room"]) = (json!(provider), json!(room));
        let [held, target, room, ceiling, refunded] =
            [float.held, float.target, room, float.ceiling, float.refunded].map(units);
        let text = format!(
            "The float of provider {provider} holds {held}, and claims fill it up to {target}.\n\
             Refunds may take {room} more today, of a daily ceiling of {ceiling}. They have taken \
             {refunded} in all."
        );
        Ok(Report::new(text, json))
    }
}
