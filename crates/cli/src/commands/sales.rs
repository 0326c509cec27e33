//! What a gateway or a facilitator has sold.

use anyhow::{Result, ensure};
use chrono::{Datelike, NaiveDate};
use meterline_client::Client;
use meterline_keeper::sales::{Day, Item};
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
        let days = self.from.unwrap_or_default()..=self.to.unwrap_or(Day(u32::MAX));
        ensure!(!days.is_empty(), "--from is later than --to: swap them");
        let keeper = self.files.inspect(client).await?;
        let mut csv = String::from("day,route,model,payer,calls,charged,written_off\n");
        let mut sold = Vec::new();
        let (mut received, mut refunded) = (Vec::new(), Vec::new());
        for (day, sales) in keeper.store().sales(days).await? {
            let day = date(day);
            // Amounts are strings, because a JavaScript reader would round a large number.
            for (hub, amount) in sales.received {
                received.push(json!({ "day": day, "hub": hub, "amount": amount.to_string() }));
            }
            for (item, payers) in sales.sold {
                let mut payers = Vec::from_iter(payers);
                payers.sort_unstable_by_key(|(payer, _)| *payer);
                if item == Item::refund() {
                    refunded.extend(payers.iter().map(|(payer, it)| {
                        json!({ "day": day, "payer": payer, "amount": it.charged.to_string() })
                    }));
                    continue;
                }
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
        let json = json!({ "sold": sold, "received": received, "refunded": refunded });
        Ok(match keeper.check_witnesses().await {
            Ok(()) => Report::new(csv, json),
            Err(error) => {
                eprintln!("These may not be all the sales: {error}");
                Report::new(csv, json).failed()
            }
        })
    }
}

/// A year of two digits would be read as one of the first century, so it is refused.
pub fn day(text: &str) -> Result<Day, &'static str> {
    let date = text.trim().parse::<NaiveDate>().ok().filter(|date| date.year() <= 9999);
    let days = date.and_then(|date| date.to_epoch_days().try_into().ok());
    days.map(Day).ok_or("write a date from 1970 on as year-month-day, such as 2027-01-31")
}

pub fn date(day: Day) -> String {
    NaiveDate::from_epoch_days(day.0 as i32).unwrap_or_default().to_string()
}

/// A field of CSV. An apostrophe keeps a spreadsheet from taking it for a formula.
pub fn field(text: &str) -> String {
    let guard = if text.trim_start().starts_with(['=', '+', '-', '@']) { "'" } else { "" };
    if text.contains([',', ';', '\t', '"', '\r', '\n']) {
        format!("\"{guard}{}\"", text.replace('"', "\"\""))
    } else {
        format!("{guard}{text}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_date_is_read_as_it_was_meant_or_is_refused() {
        for text in ["2031-03-09", "2031-3-9", " 2031-03-09\r"] {
            assert_eq!(day(text).map(date).as_deref(), Ok("2031-03-09"));
        }
        let unclear = "31-03-09 09-03-31 09-03-2031 3/9/2031 203-03-09 20311-03-09 1969-12-31";
        for text in unclear.split(' ').chain(["2031-02-30", "2031-03", ""]) {
            assert!(day(text).is_err(), "{text}");
        }
    }

    #[test]
    fn a_name_stays_text_in_one_cell() {
        for (name, cell) in [
            ("llama-3@8b", "llama-3@8b"),
            ("@hf/model", "'@hf/model"),
            ("-mini", "'-mini"),
            (" +1", "' +1"),
            ("=IF(A1,\"x\")", "\"'=IF(A1,\"\"x\"\")\""),
            ("a;=1", "\"a;=1\""),
            ("a\r=1", "\"a\r=1\""),
        ] {
            assert_eq!(field(name), cell);
        }
    }
}
