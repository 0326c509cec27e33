//! `meterline statement`: a key's money at each stage, as a table, CSV or JSON.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use meterline_client::Client;
use meterline_host::keyfile;
use meterline_keeper::statement;
use meterline_protocol::{
    AccountId, Amount, HubId, ProviderId, PublicKey, SecretKey,
    ledger::{AccountInfo, Float},
};
use serde_json::{Value, json};

use super::ProviderFiles;
use crate::report::{Report, units};

const COLUMNS: [&str; 5] = ["deposited", "receipted", "sealed", "claimable", "paid"];
/// Each account is asked about over a connection of its own.
pub const ACCOUNTS_AT_ONCE: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// Print the table as CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
    /// With --csv: list what each account has paid to each provider instead
    #[arg(long, requires = "csv")]
    by_provider: bool,
    #[command(flatten)]
    files: ProviderFiles,
    /// The key that signs a payer's vouchers, if that is another one
    #[arg(long, value_name = "FILE")]
    signer: Option<PathBuf>,
}

struct Line {
    role: &'static str,
    hub: HubId,
    account: Option<AccountId>,
    amounts: [Option<Amount>; COLUMNS.len()],
    trouble: Option<String>,
    providers: Vec<Paid>,
}

#[derive(serde::Serialize)]
struct Paid {
    account: AccountId,
    provider: ProviderId,
    payee: PublicKey,
    total: Amount,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let (lines, float) = self.lines(client).await?;
        let paid = Vec::from_iter(lines.iter().flat_map(|line| &line.providers));
        let text = match (self.csv, self.by_provider) {
            (true, true) => providers_csv(&paid),
            (true, false) => csv(&lines),
            (false, _) => table(&lines) + &float_line(float) + &providers_table(&paid),
        };
        let objects = Vec::from_iter(lines.iter().map(object));
        let mut json = json!({ "lines": objects, "providers": paid });
        if let Some(float) = float {
            json["float"] = json!(float);
        }
        let report = Report::new(text, json);
        let troubles: Vec<_> = lines.iter().filter_map(|line| line.trouble.as_ref()).collect();
        troubles.iter().for_each(|trouble| eprintln!("{trouble}"));
        Ok(if troubles.is_empty() { report } else { report.failed() })
    }

    /// One key may be both a provider and a payer.
    async fn lines(&self, client: &Client) -> Result<(Vec<Line>, Option<Float>)> {
        let (key, mut lines) = (self.files.key.read()?, Vec::new());
        let provider = client.ledger().provider_of(key.public()).await?;
        let accounts = super::payer::owned_accounts(client, key.public()).await?;
        let known = provider.is_some() || !accounts.is_empty();
        ensure!(known, "this key is no provider and owns no account: register, or deposit");
        let mut float = None;
        if provider.is_some() {
            let keeper = self.files.inspect(client).await?;
            float = Some(keeper.float().await?);
            for it in keeper.statement().await? {
                let amounts = [None, Some(it.receipted), it.sealed, it.claimable, Some(it.paid)];
                lines.push(Line {
                    role: "provider",
                    hub: it.hub,
                    account: None,
                    amounts,
                    trouble: it.trouble,
                    providers: Vec::new(),
                });
            }
        }
        let signer = self.signer.as_deref().map(keyfile::read).transpose()?;
        let payers = stream::iter(&accounts).map(|(account, _)| {
            let its_signer = signer.as_ref().filter(|signer| signer.public() == account.signer);
            payers_line(client, account, its_signer.unwrap_or(&key))
        });
        lines.extend(payers.buffered(ACCOUNTS_AT_ONCE).try_collect::<Vec<_>>().await?);
        Ok((lines, float))
    }
}

async fn payers_line(client: &Client, account: &AccountInfo, key: &SecretKey) -> Result<Line> {
    let it = statement::of_payer(client, account, key.clone()).await?;
    let amounts = [Some(it.deposited), it.receipted, it.sealed, it.claimable, Some(it.paid)];
    let (mut trouble, mut providers) = (it.trouble, Vec::new());
    if let Some(spent) = it.receipted {
        let paid = statement::providers_paid(client, account, key.clone(), spent).await;
        trouble = trouble.or(paid.as_ref().err().map(ToString::to_string));
        for (provider, total) in paid.unwrap_or_default() {
            let info = client.ledger().provider(provider).await?;
            providers.extend(info.map(|it| Paid {
                account: account.id,
                provider,
                payee: it.payee,
                total,
            }));
        }
    }
    Ok(Line { role: "payer", hub: it.hub, account: Some(account.id), amounts, trouble, providers })
}

fn float_line(float: Option<Float>) -> String {
    let Some(it) = float.filter(|it| it.kept.max(it.funded) > Amount::ZERO) else {
        return String::new();
    };
    let [held, refunded, funded] = [it.held, it.refunded, it.funded].map(units);
    format!(
        "\nThe float holds {held} for refunds, and has refunded {refunded}. It was funded with \
         {funded}. The payee has had the rest of what was paid.\n"
    )
}

fn providers_csv(paid: &[&Paid]) -> String {
    let rows = paid.iter().map(|Paid { account, provider, payee, total }| {
        format!("{account},{provider},{payee},{total}\n")
    });
    format!("account,provider,payee,total\n{}", String::from_iter(rows))
}

fn providers_table(paid: &[&Paid]) -> String {
    String::from_iter(paid.iter().map(|Paid { account, provider, payee, total }| {
        format!(
            "\nAccount {account} has paid {} to provider {provider}, whose payee is {payee}.",
            units(*total)
        )
    }))
}

fn object(line: &Line) -> Value {
    let mut object = json!({ "role": line.role, "hub": line.hub, "trouble": line.trouble });
    if let Some(account) = line.account {
        object["account"] = json!(account);
    }
    for (column, amount) in COLUMNS.iter().zip(line.amounts) {
        object[column] = json!(amount);
    }
    object
}

fn csv(lines: &[Line]) -> String {
    let row = |Line { role, hub, amounts, .. }: &Line| {
        let cells = amounts.map(|amount| amount.map(|it| it.to_string()).unwrap_or_default());
        format!("{role},{hub},{}\n", cells.join(","))
    };
    format!("role,hub,{}\n{}", COLUMNS.join(","), String::from_iter(lines.iter().map(row)))
}

fn table(lines: &[Line]) -> String {
    let row = |role: &str, hub: &str, cells: [String; COLUMNS.len()]| {
        format!("{role:<8} {hub:>3}{}\n", cells.map(|cell| format!(" {cell:>14}")).concat())
    };
    let cell = |amount: Option<Amount>| amount.map_or("-".into(), units);
    let mut table = row("", "hub", COLUMNS.map(Into::into));
    for lines in lines.chunk_by(|a, b| a.role == b.role) {
        for Line { role, hub, amounts, .. } in lines {
            table += &row(role, &hub.to_string(), amounts.map(cell));
        }
        if lines.len() > 1 {
            let add = |column: usize| {
                lines
                    .iter()
                    .try_fold(Amount::ZERO, |sum, line| sum.checked_add(line.amounts[column]?))
            };
            table += &row("", "all", std::array::from_fn(add).map(cell));
        }
    }
    table
}
