//! What a paying proxy has paid.

use std::path::PathBuf;

use anyhow::Result;
use chrono::{DateTime, SecondsFormat};
use meterline_gate::shared::dollars;
use meterline_host::{Os, System};
use meterline_proxy::{CallRecord, History};
use meterline_wallet::{Day, PairId, Tally};
use serde_json::{Map, json};

use crate::report::Report;

#[derive(clap::Args)]
pub struct Args {
    /// The proxy's state folder. The proxy may be running
    #[arg(long, value_name = "FOLDER")]
    state: PathBuf,
    /// How many of the newest calls to list
    #[arg(long, value_name = "NUMBER", default_value_t = 100)]
    last: usize,
}

impl Args {
    /// Amounts in JSON are strings, because a JavaScript reader would round a large number.
    pub fn run(self) -> Result<Report> {
        let History { books, calls, damaged } = History::read(&self.state, self.last)?;
        let mut text = row(["time", "key", "charged", "signed", "provider", "request"]);
        let mut listed = Vec::new();
        for CallRecord { unix_ms, spender, provider, request, charged, is_known, signed } in calls {
            let time = DateTime::from_timestamp_millis(unix_ms as i64).unwrap_or_default();
            let time = time.to_rfc3339_opts(SecondsFormat::Millis, true);
            let charge = format!("{}{}", if is_known { "" } else { "up to " }, dollars(charged.0));
            text += &row([
                &time,
                &spender,
                &charge,
                &dollars(signed.0),
                &provider.to_string(),
                &request,
            ]);
            listed.push(json!({
                "time": time, "key": spender, "provider": provider, "request": request,
                "charged": charged.to_string(), "known": is_known, "signed": signed.to_string(),
            }));
        }
        let day = Day::at(Os.unix_ms());
        let mut sum = |what: &str, tally: &Tally| {
            let (total, today) = (tally.total, tally.on(day));
            text +=
                &format!("\n{what}: {} in all, and {} today.", dollars(total.0), dollars(today.0));
            json!({ "total": total.to_string(), "today": today.to_string() })
        };
        let spenders = books.spenders.iter();
        let keys = Map::from_iter(
            spenders.map(|(key, it)| (key.clone(), sum(&format!("Charged to {key}"), it))),
        );
        let signed = sum("Signed", &books.signed);
        let mut providers = Vec::new();
        for (PairId { account, provider, .. }, signed) in &books.pairs {
            let amount = signed.amount;
            text +=
                &format!("\n  {} from account {account} to provider {provider}", dollars(amount.0));
            providers.push(
                json!({ "account": account, "provider": provider, "signed": amount.to_string() }),
            );
        }
        let damaged = Vec::from_iter(damaged.iter().map(|file| file.display().to_string()));
        for file in &damaged {
            text +=
                &format!("\n{file} is damaged, so the list may lack calls. The sums are whole.");
        }
        let json = json!({
            "calls": listed, "keys": keys, "signed": signed, "providers": providers, "damaged": damaged,
        });
        Ok(Report::new(text, json))
    }
}

fn row([time, key, charged, signed, provider, request]: [&str; 6]) -> String {
    format!("{time:24}  {key:16}  {charged:16}  {signed:10}  {provider:8}  {request}\n")
}
