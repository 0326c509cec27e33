//! The commands that act as a client, each a thin layer over `meterline_client`.

pub mod accept;
pub mod accounts;
pub mod books;
pub mod exit;
pub mod float;
pub mod keys;
pub mod member;
pub mod migrate;
pub mod moving;
pub mod operator;
pub mod overload;
pub mod payer;
pub mod payments;
pub mod proposals;
pub mod provider;
pub mod refund;
pub mod resend;
pub mod sales;
pub mod solana;
pub mod statement;
pub mod status;
pub mod verify;
pub mod withdraw;

use std::{fmt::Display, path::PathBuf};

use anyhow::Result;
use meterline_client::{Client, Outcome, Provider, Reason};
use meterline_host::keyfile;
use meterline_keeper::{Keeper, Location, Policy};
use meterline_protocol::{Amount, PublicKey, SecretKey, Statement, Submission, Voucher};
use serde_json::json;

use crate::report::{Report, units};

#[derive(clap::Args)]
pub struct KeyFile {
    /// The file that holds your key
    #[arg(long, value_name = "FILE", env = "METERLINE_KEY")]
    key: PathBuf,
}

impl KeyFile {
    pub fn read(&self) -> Result<SecretKey> {
        Ok(keyfile::read(&self.key)?)
    }
}

#[derive(clap::Args)]
pub struct ProviderFiles {
    #[command(flatten)]
    key: KeyFile,
    /// The provider's store: a file or a postgres:// URL. A gateway's file is in its folder, as
    /// */provider.receipts [default: the key's file, ending in .receipts]
    // It is parsed later, since clap would quote a wrong value with its password.
    #[arg(long, value_name = "STORE", env = "METERLINE_RECEIPTS", hide_env_values = true)]
    receipts: Option<PathBuf>,
}

impl ProviderFiles {
    async fn open_alone(
        &self,
        client: &Client,
        policy: Policy,
        payee: Option<PublicKey>,
    ) -> Result<Keeper> {
        let provider = Provider::resume_to_sell(client, self.key.read()?, payee).await?;
        Ok(Keeper::resume_alone(provider, &self.store()?, policy).await?)
    }

    async fn open_to_exit(&self, client: &Client) -> Result<Keeper> {
        let provider = Provider::resume_to_settle(client, self.key.read()?).await?;
        Ok(Keeper::resume_to_exit(provider, &self.store()?).await?)
    }

    /// Opens the store only to read it.
    async fn inspect(&self, client: &Client) -> Result<Keeper> {
        let provider = Provider::resume_to_settle(client, self.key.read()?).await?;
        Ok(Keeper::inspect(provider, self.store()?).await?)
    }

    fn store(&self) -> Result<Location> {
        location(self.receipts.clone().unwrap_or_else(|| self.key.key.with_extension("receipts")))
    }
}

fn location(given: PathBuf) -> Result<Location> {
    match given.to_str() {
        Some(text) => text.parse().map_err(anyhow::Error::msg),
        None => Ok(Location::File(given)),
    }
}

fn positive(text: &str) -> Result<Amount, String> {
    let amount = text.parse().ok().filter(|amount| *amount > Amount::ZERO);
    amount.ok_or_else(|| format!("write a whole number of units, from 1 to {}", Amount::MAX))
}

/// `options` are those that a retry must have too.
fn report_outcome(voucher: Voucher, outcome: Outcome, options: &str) -> Report {
    match outcome {
        Outcome::Paid(receipt) => {
            let Statement { account, provider, previous, total, epoch, .. } = receipt.statement;
            let (rise, total) = (units(total.saturating_sub(previous)), units(total));
            Report::new(
                format!(
                    "Account {account} paid {rise} to provider {provider}, making {total} in all. \
                     The receipt is verified, and in epoch {epoch}."
                ),
                json!({ "outcome": "paid", "voucher": voucher, "receipt": receipt }),
            )
        }
        Outcome::Refused(reason) => {
            let mut json = match &reason {
                Reason::Hub(refusal) => json!(refusal),
                Reason::Replay(receipt) => json!({ "reason": "replay", "receipt": receipt }),
                Reason::NotOurs { .. } | Reason::HasStore | Reason::Unnamed => {
                    json!({ "reason": "not_ours" })
                }
                Reason::UnknownHub(_) => json!({ "reason": "unknown_hub" }),
                Reason::OverCap { room } => json!({ "reason": "over_cap", "room": room }),
            };
            (json["outcome"], json["error"]) = (json!("refused"), json!(reason.to_string()));
            Report::new(format!("Refused: {reason}."), json).failed()
        }
        Outcome::Unknown { submission, why } => report_unknown(submission, why, options),
    }
}

/// Says how to ask again. The price is a part of the question.
fn report_unknown(submission: Submission, why: impl Display, options: &str) -> Report {
    let Submission { voucher, attempt, price } = submission;
    let price = price.map_or(String::new(), |price| format!(" --price {price}"));
    Report::new(
        format!(
            "The outcome is unknown: {why:#}.\n\
             The provider can find out with: accept --attempt {attempt}{price}{options} '{}'",
            json!(voucher)
        ),
        json!({ "outcome": "unknown", "error": format!("{why:#}"), "submission": submission }),
    )
    .unknown()
}
