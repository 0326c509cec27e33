//! The proxy's health and metrics, which `docs/monitoring.md` lists.

use std::{fmt, sync::Arc, time::Duration};

use hyper::StatusCode;
use meterline_host::{Os, System};
use meterline_metrics::{Sheet, Vitals};
use meterline_protocol::Amount;
use meterline_wallet::{Books, Day};
use prometheus_client::metrics::{counter::Counter, gauge::ConstGauge, histogram::Histogram};

use crate::server::Handler;

/// In seconds.
const WAIT_BUCKETS: [f64; 10] = [0.002, 0.005, 0.01, 0.03, 0.1, 0.3, 1.0, 3.0, 10.0, 60.0];
const OUTCOMES: [&str; 5] = ["ok", "denied", "payment_refused", "client_error", "server_error"];

pub struct Traffic {
    /// In the order of [`OUTCOMES`].
    answers: [Counter; 5],
    waits: Histogram,
}

impl Default for Traffic {
    fn default() -> Self {
        Self { answers: Default::default(), waits: Histogram::new(WAIT_BUCKETS) }
    }
}

impl Traffic {
    pub fn note(&self, status: StatusCode, wait: Duration) {
        let place = match status.as_u16() {
            ..400 => 0,
            401 | 403 => 1,
            402 => 2,
            400..500 => 3,
            500.. => 4,
        };
        self.answers[place].inc();
        self.waits.observe(wait.as_secs_f64());
    }
}

#[derive(Clone)]
pub struct ProxyVitals(pub(crate) Arc<Handler>);

/// What is read of the books, under the lock that all calls share.
struct Sums {
    today: Amount,
    false_bills: usize,
    by_key: Vec<(String, ConstGauge<f64>)>,
    by_provider: Vec<(u32, Amount)>,
}

impl Sums {
    fn of(books: &Books) -> Self {
        let by_key = books.spenders.iter().map(|(name, it)| (name.clone(), gauge(it.total)));
        Self {
            today: books.signed.on(Day::at(Os.unix_ms())),
            false_bills: books.false_bills.len(),
            by_key: by_key.collect(),
            by_provider: books.pairs.iter().map(|(id, it)| (id.provider.0, it.amount)).collect(),
        }
    }
}

fn gauge(amount: Amount) -> ConstGauge<f64> {
    ConstGauge::new(amount.0 as f64)
}

impl Vitals for ProxyVitals {
    fn hindrance(&self) -> Option<String> {
        self.0.log.check().err().or_else(|| self.0.is_stopping().then(|| "is stopping".into()))
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let Handler { wallet, traffic, access, providers, budget, .. } = &*self.0;
        let Sums { today, false_bills, by_key, by_provider } = wallet.read_books(Sums::of);
        let files = [Some(&access.keys.file), providers.file.as_ref()];
        let refused = files.into_iter().flatten().filter(|it| it.is_refused()).count();
        sheet.gauges(&[
            ("proxy_budget", "The total budget", budget.total.0 as f64),
            ("proxy_spent", "How much of the total budget is gone", wallet.spent().0 as f64),
            ("proxy_spent_today", "What has been signed since midnight in UTC", today.0 as f64),
            ("proxy_false_bills", "Origins that are paid no more", false_bills as f64),
            ("proxy_files_refused", "Files whose present text is not in force", refused as f64),
        ])?;
        let help = "The most that the calls of each API key can have been charged";
        sheet.family("proxy_key_charged", help, "name", by_key)?;
        // An account that has moved has a pair with the provider at each hub.
        let mut sums = std::collections::BTreeMap::<u32, Amount>::new();
        for (provider, amount) in by_provider {
            let sum = sums.entry(provider).or_default();
            *sum = sum.saturating_add(amount);
        }
        let sums = sums.into_iter().map(|(provider, sum)| (provider.to_string(), gauge(sum)));
        sheet.family("proxy_signed", "What this folder has signed", "provider", sums)?;
        let answers = OUTCOMES.into_iter().zip(traffic.answers.clone());
        sheet.family("proxy_answers", "Answers to clients, by their status", "outcome", answers)?;
        sheet.one("proxy_wait_seconds", "From a request to the head of its answer", &traffic.waits)
    }
}
