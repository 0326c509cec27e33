//! A sender's anchors, as a provider's store leaves them: one at once after a sale, and then at most one
//! a second for as long as sales go on. Nothing waits for them.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_client::Inquirer;
use meterline_host::{Os, System};
use meterline_protocol::{
    ProviderId,
    anchor::{Anchor, Keep, Part},
    hub::Query,
};
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

const INTERVAL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(3);

/// Sends one provider's anchors to one hub, and counts those that were `answered`. A provider's
/// instances share a run, as they do in PostgreSQL.
pub async fn run(
    mut inquirer: Inquirer,
    provider: ProviderId,
    sold: Arc<Notify>,
    answered: Arc<AtomicU64>,
) {
    let (run, token) = (provider.0.into(), rand::random());
    loop {
        sold.notified().await;
        let (began, now_ms) = (Instant::now(), Os.unix_ms());
        let anchor =
            Anchor { run, count: now_ms, latest_call_ms: now_ms, token, tag: rand::random() };
        let keep = Keep { provider, part: Part(0), anchor, replaces: None };
        if inquirer.ask(Query::KeepAnchor(keep), PATIENCE).await.is_ok() {
            answered.fetch_add(1, Relaxed);
        }
        sleep_until(began + INTERVAL).await;
    }
}
