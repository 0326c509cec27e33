//! What a provider does.

use anyhow::Result;
use futures_util::future::join_all;
use meterline_client::{Client, Earnings, Inclusion, Provider};
use meterline_protocol::{AccountId, Amount, AttemptId, Submission, Voucher};
use serde_json::json;

use super::{KeyFile, positive, report_outcome};
use crate::report::{Report, units};

#[derive(clap::Args)]
pub struct Register {
    #[command(flatten)]
    key: KeyFile,
}

impl Register {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::register(client, self.key.read()?).await?.id();
        Ok(Report::new(
            format!("This key is provider {provider}."),
            json!({ "provider": provider }),
        ))
    }
}

#[derive(clap::Args)]
pub struct Accept {
    /// As `pay --sign-only` prints it
    #[arg(value_parser = |text: &str| serde_json::from_str::<Voucher>(text).map_err(|error| {
        format!("give the JSON that `pay --sign-only` prints, in single quotes ({error})")
    }))]
    voucher: Voucher,
    /// Take it only as a step of exactly this much
    #[arg(long, value_parser = positive)]
    price: Option<Amount>,
    /// Repeat the attempt whose outcome was unknown
    #[arg(long)]
    attempt: Option<AttemptId>,
    #[command(flatten)]
    key: KeyFile,
}

impl Accept {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { voucher, price, attempt, key } = self;
        let provider = Provider::resume(client, key.read()?).await?;
        let outcome = match attempt {
            Some(attempt) => provider.submit(Submission { voucher, attempt, price }).await,
            None => provider.accept(voucher, price).await,
        };
        Ok(report_outcome(voucher, outcome))
    }
}

#[derive(clap::Args)]
pub struct Claim {
    /// First wait until all that is receipted by now is in a final root
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    key: KeyFile,
}

impl Claim {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::resume(client, self.key.read()?).await?;
        if self.wait {
            eprintln!("Waiting for every hub's next root to become final...");
            let hubs = client.ledger().hubs().await?;
            // A hub that fails here is named by the claim, which goes on without it.
            join_all(hubs.iter().map(|hub| client.settled(hub.id))).await;
        }
        let claim = provider.claim().await?;
        let mut lines = vec![format!("Provider {} was paid {}.", provider.id(), units(claim.paid))];
        let (mut rows, mut missed) = (Vec::new(), Vec::new());
        for &Earnings { hub, epoch, earned, due } in &claim.rows {
            lines.push(format!(
                "  hub {hub}: {} of {} earned by epoch {epoch}",
                units(due),
                units(earned)
            ));
            rows.push(json!({ "hub": hub, "epoch": epoch, "earned": earned, "due": due }));
        }
        for (hub, error) in &claim.missed {
            lines.push(format!("  Claim again later for hub {hub}. {error}"));
            missed.push(json!({ "hub": hub, "error": error.to_string() }));
        }
        if claim.rows.is_empty() && !self.wait {
            lines.push(
                "A receipt can be claimed once its root is final; --wait waits for that.".into(),
            );
        }
        let json = json!({ "paid": claim.paid, "rows": rows, "missed": missed });
        let report = Report::new(lines.join("\n"), json);
        Ok(if claim.missed.is_empty() { report } else { report.failed() })
    }
}

#[derive(clap::Args)]
pub struct Proof {
    /// The payer's account, such as 0/17
    account: AccountId,
    #[command(flatten)]
    key: KeyFile,
}

impl Proof {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::resume(client, self.key.read()?).await?;
        let Inclusion { root, total, proof } = provider.prove(self.account).await?;
        let (account, provider) = (self.account, provider.id());
        Ok(Report::new(
            format!(
                "Verified: by epoch {}, account {account} had paid {} to provider {provider}.\n\
                 Root {} is on the ledger. --json prints the proof.",
                root.epoch,
                units(total),
                root.id()
            ),
            json!({ "account": account, "provider": provider, "total": total, "root": root, "proof": proof }),
        ))
    }
}
