//! What the hubs' replicas sent to each other, by their own metrics.

use std::{ops::Range, time::Duration};

use futures_util::future::join_all;
use meterline_cluster::{Fleet, Group, Node};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep_until, timeout},
};

use crate::time::{Clock, Micros, SECOND};

const METRIC: &str = "meterline_hub_replication_sent_bytes_total ";
const PATIENCE: Duration = Duration::from_secs(1);

/// The bytes of the `measured` time. `None` if some replica was never heard in it.
pub async fn sent_bytes(fleet: &Fleet, clock: Clock, measured: Range<Micros>) -> Option<u64> {
    let replicas = fleet.nodes().iter().filter(|node| matches!(node.id.group, Group::Hub(_)));
    join_all(replicas.map(|node| follow(node, clock, measured.clone()))).await.into_iter().sum()
}

/// Looks every second. A replica that is killed takes with it what it sent since the last look.
async fn follow(node: &Node, clock: Clock, measured: Range<Micros>) -> Option<u64> {
    let (mut sent, mut last) = (0, None);
    for at in measured.clone().step_by(SECOND as usize).chain([measured.end]) {
        sleep_until(clock.instant(at)).await;
        let pid = node.pid();
        let Ok(Some(count)) = timeout(PATIENCE, scrape(node)).await else { continue };
        sent += match last.replace((pid, count)) {
            Some((same, before)) if same == pid => count.saturating_sub(before),
            Some(_) => count,
            None => 0,
        };
    }
    last.map(|_| sent)
}

async fn scrape(node: &Node) -> Option<u64> {
    let mut stream = TcpStream::connect(node.http()?).await.ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
    let mut page = String::new();
    stream.read_to_string(&mut page).await.ok()?;
    page.lines().find_map(|line| line.strip_prefix(METRIC)?.parse().ok())
}
