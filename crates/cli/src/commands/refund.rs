//! A payer's request for its unused credit, and a provider's list of those that are open.

use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use meterline_client::{Client, Provider};
use meterline_gate::Origin;
use meterline_keeper::{Keeper, Policy};
use meterline_protocol::{AccountId, Amount, PublicKey};
use meterline_proxy::{RefundRoute, input};
use meterline_wallet::RefundState;
use serde_json::json;
use tokio::time::{Instant, sleep};

use super::{KeyFile, ProviderFiles, payer::signers_account};
use crate::report::{Report, Unfinished, units};

const POLL: Duration = Duration::from_secs(1);

/// The provider pays the account's owner on the ledger, less one fee, about an epoch later. It is
/// safe to repeat.
#[derive(clap::Args)]
pub struct Request {
    /// The provider, such as https://api.example.com. For a service with an x402 middleware, give
    /// the URL of a paid route
    #[arg(long, visible_alias = "from", value_name = "URL", value_parser = input::url)]
    to: (Origin, String),
    /// That route takes a POST
    #[arg(long)]
    post: bool,
    #[command(flatten)]
    key: KeyFile,
    /// The account that the key signs for, such as 0/17. With this, no network file is needed
    /// [default: the newest that the key also owns]
    #[arg(long)]
    account: Option<AccountId>,
    /// How long to wait for the money. The request stands afterwards
    #[arg(long, default_value_t = 120)]
    wait_s: u32,
}

impl Request {
    pub async fn run(self, client: impl FnOnce() -> Result<Client>) -> Result<Report> {
        let (signer, origin) = (self.key.read()?, self.to.0.clone());
        let (account, _) = signers_account(self.account, client, signer.public()).await?;
        let mut request = RefundRoute::new(self.to, self.post)?.request(signer, account);
        let first = request.send().await.map_err(|error| match &*error.code {
            "connection_failed" | "settlement_pending" | "meterline_busy" => anyhow!(error)
                .context(Unfinished(
                    "the request may not have been taken, so what is owed is unknown: run it again",
                )),
            _ => error.into(),
        })?;
        let (mut state, deadline) =
            (first, Instant::now() + Duration::from_secs(self.wait_s.into()));
        while state.pending > Amount::ZERO && Instant::now() < deadline {
            sleep(POLL).await;
            state = request.send().await.unwrap_or(state);
        }
        let RefundState { pending, paid, credit } = state;
        let refunded = paid.saturating_sub(first.paid);
        let json = json!({
            "account": account, "refunded": refunded, "pending": pending, "credit": credit,
            "refunded_ever": paid,
        });
        let [refunded, waiting, credit] = [refunded, pending, credit].map(units);
        if pending > Amount::ZERO {
            let text = format!(
                "{origin} has yet to refund {waiting}. That waits for the hub's next root, and for \
                 the provider's float and its daily ceiling. The request stands."
            );
            return Ok(Report::new(text, json).unknown());
        }
        let text = match paid > first.paid {
            true => format!(
                "{origin} has refunded {refunded} to the account's owner, less the ledger's fee. \
                 {credit} of credit is left."
            ),
            false if state.credit == Amount::ZERO => {
                format!("Nothing to refund: no credit is left at {origin}.")
            }
            false => format!(
                "Nothing to refund: {credit} of credit is left at {origin}, which does not pay that back. It still buys work there."
            ),
        };
        Ok(Report::new(text, json))
    }
}

/// Gateways pay refunds by themselves. They need your word only on credit from a backup, on refunds that their store
/// did not sign, and on a transfer
/// that release 0.2.0 left under way for over ten minutes, which a busy ledger forgets.
#[derive(clap::Args)]
pub struct List {
    #[command(flatten)]
    files: ProviderFiles,
    /// This signer's transfer was executed. If the store is a file, stop its gateway first
    #[arg(long, value_name = "SIGNER", conflicts_with = "unpaid")]
    paid: Option<PublicKey>,
    /// This signer's transfer was not, and is to be made again
    #[arg(long, value_name = "SIGNER")]
    unpaid: Option<PublicKey>,
    /// This signer's pledged credit, such as a backup brings back, is owed and may be refunded
    #[arg(long, value_name = "SIGNER", conflicts_with_all = ["paid", "unpaid"])]
    release: Option<PublicKey>,
    /// The refunds that this store did not sign were your own, so selling may go on
    #[arg(long, conflicts_with_all = ["paid", "unpaid", "release"])]
    vouch: bool,
}

impl List {
    async fn open_to_sell(&self, client: &Client) -> Result<Keeper> {
        let provider = Provider::resume_to_settle(client, self.files.key.read()?).await?;
        Ok(Keeper::open_to_sell(provider, &self.files.store()?, Policy::default()).await?)
    }

    async fn release(&self, client: &Client, signer: PublicKey) -> Result<Report> {
        let keeper = self.open_to_sell(client).await?;
        let released =
            keeper.release_credit(signer).await?.context("the store knows no such signer")?;
        let text = format!("Released {}. Its payer can now ask for a refund.", units(released));
        Ok(Report::new(text, json!({ "released": released })))
    }

    pub async fn run(self, client: &Client) -> Result<Report> {
        let open = self.files.inspect(client).await?.open_refunds().await?;
        if self.vouch {
            self.open_to_sell(client).await?.vouch_for_refunds().await?;
            let text = "All refunds so far count as this store's. Its gateways sell again within a minute.";
            return Ok(Report::new(text, json!({ "vouched": true })));
        }
        if let Some(signer) = self.release {
            return self.release(client, signer).await;
        }
        if let Some(signer) = self.paid.or(self.unpaid) {
            let transfer =
                open.into_iter().find(|it| it.0 == signer).and_then(|it| it.1.row.transfer);
            let transfer = transfer.context("that signer has no transfer under way")?;
            let keeper = self.open_to_sell(client).await?;
            let is_paid = keeper.resolve_refund(signer, &transfer, self.paid.is_some()).await?;
            let outcome = if is_paid { "paid" } else { "credit again" };
            let text = format!("The refund of {} is {outcome}.", units(transfer.amount));
            return Ok(Report::new(text, json!({ "paid": is_paid, "amount": transfer.amount })));
        }
        let (mut text, mut listed, mut total) = (String::new(), Vec::new(), Amount::ZERO);
        for (signer, refund) in open {
            let amount = refund.row.status().pending;
            let transfer = refund.row.transfer.as_ref();
            let account = transfer.map(|it| it.account).or(refund.next.map(|it| it.0));
            let transaction = transfer.map(|it| it.transaction.id());
            let state = transaction.map_or("requested".into(), |id| format!("in transaction {id}"));
            let name = account.map_or("-".into(), |it| it.to_string());
            text += &format!("{signer}  {name:>10}  {:>14}  {state}\n", units(amount));
            listed.push(json!({
                "signer": signer, "account": account, "amount": amount, "transaction": transaction,
            }));
            total += amount;
        }
        text += &format!("Open refunds: {}, for {} in all.", listed.len(), units(total));
        Ok(Report::new(text, json!({ "refunds": listed, "total": total })))
    }
}
