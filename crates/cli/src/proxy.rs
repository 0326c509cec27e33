//! The paying proxy.

use std::{
    io::{self, Write},
    path::PathBuf,
};

use anyhow::{Context, Result};
use meterline_client::Client;
use meterline_gate::{Origin, shared::dollars};
use meterline_protocol::{AccountId, Amount, PublicKey};
use meterline_proxy::{ApiKeys, Proxy, RefundRoute, Settings, input};
use meterline_wallet::{Budget, DEFAULT_CEILING, Options};
use serde_json::json;

use crate::{
    commands::{KeyFile, payer::signers_account},
    report::Report,
    serve::{listen, ready},
};

#[derive(clap::Args)]
pub struct Args {
    /// Where clients call it
    #[arg(long, default_value = "127.0.0.1:8404", value_name = "ADDRESS")]
    listen: String,
    /// The provider, such as https://api.example.com
    #[arg(long, value_name = "ORIGIN", value_parser = input::origin)]
    to: Origin,
    #[command(flatten)]
    key: KeyFile,
    /// The account that the key signs for, such as 0/17. With this, no network file is needed
    /// [default: the newest that the key also owns]
    #[arg(long)]
    account: Option<AccountId>,
    /// The account's owner, whose moves the proxy follows [default: the key itself]
    #[arg(long, value_name = "PUBLIC_KEY", requires = "account")]
    owner: Option<PublicKey>,
    /// The most that the key is ever to have paid the provider, such as 5usd, '$5' or 5000000
    #[arg(long, value_name = "AMOUNT", value_parser = input::amount)]
    budget: Amount,
    /// Count only this folder's payments in --budget. A new folder then has a new budget
    #[arg(long)]
    own_budget: bool,
    /// The most to pay in one day, from midnight in UTC
    #[arg(long, value_name = "AMOUNT", value_parser = input::amount)]
    daily: Option<Amount>,
    /// The most to pay for one call
    #[arg(long, value_name = "AMOUNT", value_parser = input::amount, default_value_t = DEFAULT_CEILING)]
    per_call: Amount,
    /// Where it keeps what it has spent
    #[arg(long, value_name = "FOLDER")]
    state: PathBuf,
    /// The clients' keys, one on each line, each perhaps with name=, budget= and daily=. If the file
    /// is missing, it is made with one new key
    #[arg(long, value_name = "FILE")]
    api_key_file: PathBuf,
    /// Ask for the unused credit when stopped. A refund renews no budget, so leave this out if the
    /// proxy is to start again on the same folder
    #[arg(long)]
    refund_on_stop: bool,
    /// Pay the provider again, although it sent a false bill for the call with this number
    #[arg(long, value_name = "CALL")]
    forgive: Option<u64>,
}

impl Args {
    pub async fn run(self, client: impl FnOnce() -> Result<Client>) -> Result<()> {
        let Self { to, budget, daily, per_call, .. } = self;
        let signer = self.key.read()?;
        let api_keys = ApiKeys::open(&self.api_key_file, &signer)?;
        let (account, ledger) = signers_account(self.account, client, signer.public()).await?;
        let limits = Options::new(Budget { total: budget, daily: daily.unwrap_or(Amount::MAX) });
        let limits =
            Options { per_call, ledger, owner: self.owner, counts_all: !self.own_budget, ..limits };
        let listener = listen(&input::listen_address(&self.listen)).await?;
        let settings = Settings {
            to: to.clone(),
            signer: signer.clone(),
            account,
            limits,
            api_keys,
            state: &self.state,
            forgive: self.forgive,
        };
        let proxy = Proxy::open(settings, listener.local_addr()?)?;
        let (spent, budget) = (dollars(proxy.wallet().spent().0), dollars(budget.0));
        let shutdown = ready(&listener)?;
        // Whoever started the proxy may have read the first line and closed the pipe.
        let _ =
            writeln!(io::stdout(), "Account {account} pays {to}. {spent} of {budget} is spent.");
        if let Some((call, fault)) = proxy.books().false_bills.get(&to.to_string()) {
            tracing::warn!(
                fault,
                "{to} sent a false bill, and is paid only after `--forgive {call}`"
            );
        }
        let wallet = proxy.wallet();
        proxy.serve(listener, shutdown).await?;
        if self.refund_on_stop {
            let (method, path) = wallet.paid_route().unwrap_or((Default::default(), "/".into()));
            let route = RefundRoute::new((to.clone(), path), method == "POST")?;
            let state = route.request(signer, account).send().await;
            let pending = state.context("the credit stays: try `meterline refund`")?.pending;
            let _ = writeln!(io::stdout(), "{to} will refund {}.", dollars(pending.0));
        }
        Ok(())
    }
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
