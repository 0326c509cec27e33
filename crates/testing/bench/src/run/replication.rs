//! What the hubs' replicas sent, by their own metrics.

use std::{ops::Range, time::Duration};

use futures_util::future::join_all;
use meterline_cluster::{Fleet, Group, Node};
use meterline_protocol::HubId;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
    time::{sleep_until, timeout},
};

use crate::{
    report::Sent,
    time::{Clock, Micros, SECOND},
};

const METRICS: [&str; 2] =
    ["meterline_hub_replication_sent_bytes_total ", "meterline_hub_client_sent_bytes_total "];
const PATIENCE: Duration = Duration::from_secs(1);

/// Each replica's bytes of the `measured` time. `None` if one was never heard in it.
pub async fn sent_bytes(fleet: &Fleet, clock: Clock, measured: Range<Micros>) -> Option<Vec<Sent>> {
    let replicas = fleet.nodes().iter().filter_map(|node| {
        let Group::Hub(hub) = node.id.group else { return None };
        Some(follow(node, hub, clock, measured.clone()))
    });
    join_all(replicas).await.into_iter().collect()
}

/// Looks every second. A replica that is killed takes with it what it sent since the last look.
async fn follow(node: &Node, hub: HubId, clock: Clock, measured: Range<Micros>) -> Option<Sent> {
    let (mut sent, mut last) = (Sent { hub, to_peers: 0, to_clients: 0 }, None);
    for at in measured.clone().step_by(SECOND as usize).chain([measured.end]) {
        sleep_until(clock.instant(at)).await;
        let pid = node.pid();
        let Ok(Some(counts)) = timeout(PATIENCE, scrape(node)).await else { continue };
        let before = match last.replace((pid, counts)) {
            Some((same, before)) if same == pid => before,
            Some(_) => [0; 2],
            None => counts,
        };
        sent.to_peers += counts[0].saturating_sub(before[0]);
        sent.to_clients += counts[1].saturating_sub(before[1]);
    }
    last.map(|_| sent)
}

async fn scrape(node: &Node) -> Option<[u64; 2]> {
    let mut stream = TcpStream::connect(node.http()?).await.ok()?;
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").await.ok()?;
    let mut page = String::new();
    stream.read_to_string(&mut page).await.ok()?;
    let count = |metric| page.lines().find_map(|line| line.strip_prefix(metric)?.parse().ok());
    Some([count(METRICS[0])?, count(METRICS[1])?])
}
