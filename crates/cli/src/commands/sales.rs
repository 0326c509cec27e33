//! What a gateway or a facilitator has sold.

use anyhow::Result;
use chrono::NaiveDate;
use meterline_client::Client;
use meterline_keeper::sales::Day;
use serde_json::json;

use super::ProviderFiles;
use crate::report::Report;

#[derive(clap::Args)]
pub struct Args {
    /// The first day, in UTC, such as 2027-01-01
    #[arg(long, value_name = "DATE", value_parser = day)]
    from: Option<Day>,
    /// The last day
    #[arg(long, value_name = "DATE", value_parser = day)]
    to: Option<Day>,
    #[command(flatten)]
    files: ProviderFiles,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let keeper = self.files.inspect(client).await?;
        let days = self.from.unwrap_or_default()..=self.to.unwrap_or(Day(u32::MAX));
        let mut csv = String::from("day,route,model,payer,calls,charged,written_off\n");
        let mut sold = Vec::new();
        let mut received = Vec::new();
        for (day, sales) in keeper.store().sales(days).await? {
            let day = date(day);
            // Amounts are strings, because a JavaScript reader would round a large number.
            for (hub, amount) in sales.received {
                received.push(json!({ "day": day, "hub": hub, "amount": amount.to_string() }));
            }
            for (item, payers) in sales.sold {
                let mut payers = Vec::from_iter(payers);
                payers.sort_unstable_by_key(|(payer, _)| *payer);
                let route = field(&item.route);
                let model = field(item.model.as_deref().unwrap_or_default());
                for (payer, totals) in payers {
                    let calls = totals.calls;
                    let charged = totals.charged.to_string();
                    let written_off = totals.written_off.to_string();
                    csv +=
                        &format!("{day},{route},{model},{payer},{calls},{charged},{written_off}\n");
                    sold.push(json!({
                        "day": day, "route": *item.route, "model": item.model.as_deref(),
                        "payer": payer, "calls": calls, "charged": charged, "written_off": written_off,
                    }));
                }
            }
        }
        Ok(Report::new(csv, json!({ "sold": sold, "received": received })))
    }
}

fn day(text: &str) -> Result<Day, &'static str> {
    let date = text.parse::<NaiveDate>().map_err(|_| "write a date such as 2027-01-31")?;
    Ok(Day(date.to_epoch_days().try_into().unwrap_or(0)))
}

fn date(day: Day) -> String {
    NaiveDate::from_epoch_days(day.0 as i32).unwrap_or_default().to_string()
}

/// Quotes a field of CSV if it needs that.
fn field(text: &str) -> String {
    if text.contains([',', '"', '\n']) {
        format!("\"{}\"", text.replace('"', "\"\""))
    } else {
        text.into()
    }
}
