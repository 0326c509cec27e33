//! The paying proxy.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use futures_util::{StreamExt, stream};
use meterline_client::Client;
use meterline_gate::{Origin, shared::dollars};
use meterline_protocol::{AccountId, Amount, PublicKey, SecretKey};
use meterline_proxy::{ApiKeys, Providers, Proxy, RefundRoute, Settings, input};
use meterline_wallet::{Budget, DEFAULT_CEILING, Options};
use serde_json::json;

use crate::{
    commands::{KeyFile, payer::signers_account},
    report::Report,
    serve::{Exposure, listen, ready},
};

/// How many providers are asked for refunds at once.
const REFUNDS_AT_ONCE: usize = 64;

#[derive(clap::Args)]
#[command(group(clap::ArgGroup::new("whom").args(["to", "providers"]).required(true)))]
pub struct Args {
    /// Where clients call it
    #[arg(long, default_value = "127.0.0.1:8404", value_name = "ADDRESS")]
    listen: String,
    /// The provider, such as https://api.example.com
    #[arg(long, value_name = "ORIGIN", value_parser = input::origin)]
    to: Option<Origin>,
    /// In place of --to: many providers, one on each line, each perhaps after a name. Clients begin
    /// their paths with that name, or else with the host. Changes apply within a second
    #[arg(long, value_name = "FILE")]
    providers: Option<PathBuf>,
    #[command(flatten)]
    key: KeyFile,
    /// The account that the key signs for, such as 0/17. With this, no network file is needed
    /// [default: the newest that the key also owns]
    #[arg(long)]
    account: Option<AccountId>,
    /// The account's owner, whose moves the proxy follows [default: the key itself]
    #[arg(long, value_name = "PUBLIC_KEY", requires = "account")]
    owner: Option<PublicKey>,
    /// The most that the key is ever to have paid, such as 5usd, '$5' or 5000000
    #[arg(long, value_name = "AMOUNT", value_parser = input::amount)]
    budget: Amount,
    /// Count only this folder's payments in --budget. A new folder then has a new budget
    #[arg(long)]
    own_budget: bool,
    /// The most to pay in one day, from midnight in UTC
    #[arg(long, value_name = "AMOUNT", value_parser = input::amount)]
    daily: Option<Amount>,
    /// The most that this folder is ever to pay any one provider
    #[arg(long, value_name = "AMOUNT", value_parser = input::amount)]
    per_provider: Option<Amount>,
    /// The most to pay for one call
    #[arg(long, value_name = "AMOUNT", value_parser = input::amount, default_value_t = DEFAULT_CEILING)]
    per_call: Amount,
    /// Where it keeps what it has spent
    #[arg(long, value_name = "FOLDER")]
    state: PathBuf,
    /// The clients' keys, one on each line, each perhaps with name=, budget= and daily=. If the file
    /// is missing, it is made with one new key. Changes apply within a second
    #[arg(long, value_name = "FILE")]
    api_key_file: PathBuf,
    /// Ask for the unused credit when stopped. A refund renews no budget, so leave this out if the
    /// proxy is to start again on the same folder
    #[arg(long)]
    refund_on_stop: bool,
    /// Pay the provider again, although it sent a false bill for the call with this number
    #[arg(long, value_name = "CALL")]
    forgive: Option<u64>,
    #[command(flatten)]
    http: Exposure,
}

impl Args {
    pub async fn run(self, client: impl FnOnce() -> Result<Client>) -> Result<()> {
        let Self { budget, daily, per_call, owner, .. } = self;
        let signer = self.key.read()?;
        let api_keys = ApiKeys::open(&self.api_key_file, &signer)?;
        let (providers, whom) = match (&self.to, &self.providers) {
            (Some(to), _) => (Providers::one(to.clone())?, to.to_string()),
            (_, Some(file)) => (Providers::open(file)?, format!("those in {}", file.display())),
            (None, None) => unreachable!("clap requires one of them"),
        };
        let (account, ledger) = signers_account(self.account, client, signer.public()).await?;
        let limits = Options::new(Budget { total: budget, daily: daily.unwrap_or(Amount::MAX) });
        let (per_provider, counts_all) =
            (self.per_provider.unwrap_or(Amount::MAX), !self.own_budget);
        let limits = Options { per_call, per_provider, ledger, owner, counts_all, ..limits };
        let listener = listen(&input::listen_address(&self.listen)).await?;
        let settings = Settings {
            providers,
            signer: signer.clone(),
            account,
            limits,
            api_keys,
            state: &self.state,
            forgive: self.forgive,
        };
        let probe = self.http.open(&self.state).await?;
        let proxy = Proxy::open(settings, listener.local_addr()?)?;
        let vitals = proxy.vitals();
        probe.attach(move || vitals.clone());
        let (spent, budget) = (dollars(proxy.wallet().spent().0), dollars(budget.0));
        let shutdown = ready(&listener)?;
        // Whoever started the proxy may have read the first line and closed the pipe.
        let _ =
            writeln!(io::stdout(), "Account {account} pays {whom}. {spent} of {budget} is spent.");
        for (to, (call, fault)) in proxy.wallet().read_books(|it| it.false_bills.clone()) {
            if self.to.as_ref().is_none_or(|it| it.as_str() == to) {
                let advice = format!("is paid only after `--forgive {call}`");
                tracing::warn!(fault, "{to} sent a false bill, and {advice}");
            }
        }
        let mut routes = Vec::from_iter(
            (proxy.serve(listener, shutdown).await?.into_iter())
                .map(|(origin, method, path)| (origin, path, method == "POST")),
        );
        if routes.is_empty() {
            routes.extend(self.to.map(|to| (to, "/".into(), false)));
        }
        if self.refund_on_stop { ask_refunds(routes, &signer, account).await } else { Ok(()) }
    }
}

/// Each route is an origin, a path, and whether it takes a `POST`. One that fails stops no other.
async fn ask_refunds(
    routes: Vec<(Origin, String, bool)>,
    signer: &SecretKey,
    account: AccountId,
) -> Result<()> {
    let ask = async |(to, path, is_post): (Origin, String, bool)| {
        let route = RefundRoute::new((to.clone(), path), is_post)?;
        let state = route.request(signer.clone(), account).send().await;
        let advice = || format!("the credit stays: try `meterline refund` at {to}");
        let pending = state.with_context(advice)?.pending;
        let _ = writeln!(io::stdout(), "{to} will refund {}.", dollars(pending.0));
        anyhow::Ok(())
    };
    let asked = stream::iter(routes).map(ask).buffer_unordered(REFUNDS_AT_ONCE);
    let mut failures = asked.collect::<Vec<_>>().await.into_iter().filter_map(Result::err);
    let first = failures.next();
    failures.for_each(|error| tracing::error!("{error:#}"));
    first.map_or(Ok(()), Err)
}

#[derive(clap::Args)]
pub struct AdoptState {
    /// The proxy's state folder. You vouch that these are its newest files
    #[arg(long, value_name = "FOLDER")]
    state: PathBuf,
}

impl AdoptState {
    pub fn run(self) -> Result<Report> {
        meterline_proxy::adopt(&self.state)?;
        let text = format!("A proxy can now pay from {} on this machine.", self.state.display());
        Ok(Report::new(text, json!({ "adopted": true })))
    }
}
