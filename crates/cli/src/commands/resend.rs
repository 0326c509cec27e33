//! `meterline resend`: settles a transaction whose outcome was unknown (R3).

use anyhow::{Context, Result};
use meterline_client::{Client, ledger};
use meterline_protocol::ledger::{Executed, Rejection, Transaction};
use serde_json::json;

use crate::report::{Report, Unfinished};

/// It exits with 0 if the transaction had its effect, with 1 if it never will, and with 3 if that
/// is still unknown. It needs no key.
#[derive(clap::Args)]
pub struct Args {
    /// In hex, as the command that sent it printed it
    #[arg(value_parser = from_hex)]
    transaction: Box<Transaction>,
}

impl Args {
    pub async fn run(self, client: Result<Client>) -> Result<Report> {
        let still_unknown = Unfinished("this says nothing of the transaction");
        let client = match client {
            Ok(client) => client,
            Err(error) => return Err(error.context(still_unknown)),
        };
        let id = self.transaction.id();
        let Executed { height, outcome } = match client.ledger().send(&self.transaction).await {
            Ok(executed) => executed,
            Err(
                error @ (ledger::Error::Undecided(_) | ledger::Error::Rejected(Rejection::Expired)),
            ) => {
                return Err(error.into());
            }
            // Its sender made it well, so it was miscopied, or this is another ledger.
            Err(error) => return Err(error).context(still_unknown),
        };
        let effect = json!(outcome.with_context(|| format!("it failed in block {height}"))?);
        Ok(Report::new(
            format!("The transaction was executed once, in block {height}: {effect}"),
            json!({ "outcome": "executed", "id": id, "height": height, "effect": effect }),
        ))
    }
}

fn from_hex(text: &str) -> Result<Box<Transaction>, String> {
    let transaction = hex::decode(text).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
    transaction.ok_or_else(|| "give the transaction exactly as it was printed".into())
}
