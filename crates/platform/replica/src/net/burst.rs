//! Tests whether a follower's link is wider than that of a leader under which commands are late.
//!
//! A handover throws away the entries that are on their way. If all links are narrow, it only
//! lengthens the backlog. So a follower first sends a **burst** to another follower: as many bytes as
//! the leader has sent to all of them in the last second. It must take much less than that time.
//!
//! One late segment can empty that second. So the leader's mean since commands turned late counts if
//! it is higher, and a pass is withdrawn once that mean is as fast as the test demanded.

use std::{
    collections::VecDeque,
    io,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use bytes::Bytes;
use meterline_host::note_rare;
use tokio::time::Instant;

use super::{Link, Purpose, multipath::SEGMENT_BYTES, within};
use crate::{Duty, ReplicaId, node::Node, timeouts::RoundTrip};

const WINDOW: Duration = Duration::from_secs(1);
const LIMIT: Duration = Duration::from_millis(700);
/// A new connection takes a few round trips to reach its speed.
const ROUND_TRIPS: u32 = 4;
/// A pass stands for this long, and a failure for that, so that tests leave most of a narrow link free.
const AFTER_A_PASS: Duration = Duration::from_secs(5);
const AFTER_A_FAILURE: Duration = Duration::from_secs(2);
static PADDING: [u8; 64 << 10] = [0; _];

pub async fn run(node: Arc<Node>) {
    let (mut counts, mut late_since) = (VecDeque::new(), None);
    // When the next test may begin, and the leader's speed below which the last one holds.
    let (mut next_test, mut beaten) = (Instant::now(), 0.0);
    loop {
        node.pulse.heartbeats(1).await;
        let (now, count) = (Instant::now(), node.entry_bytes.load(Relaxed));
        counts.push_back((now, count));
        while counts.pop_front_if(|(at, _)| now - *at > WINDOW).is_some() {}
        let speed_since =
            |(since, before): (Instant, u64)| (count - before) as f64 / (now - since).as_secs_f64();
        let is_late = node.is_group_late();
        late_since = is_late.then(|| late_since.unwrap_or((now, count)));
        let mean = late_since.filter(|(since, _)| now - *since >= WINDOW).map_or(0.0, speed_since);
        if now >= next_test || mean >= beaten {
            node.findings.lock().has_wider_link = false;
        }

        let (leader, able) = (node.log.leader(), node.health.lock().able());
        let mut followers = node.reports();
        followers.retain(|(id, _)| Some(*id) != leader);
        // A follower whose own disk or state machine is behind would do no better, whatever its link.
        let could_take_over = leader.is_some_and(|leader| leader != node.config.id)
            && able.contains(Duty::APPLY)
            && able.contains(Duty::SYNC);
        // The test begins before the leader fails at `send`, so that it does not delay the handover.
        let hears_leader = node.silence() < node.peers.timeouts().lease();
        let is_wanted = could_take_over && hears_leader && is_late && now >= next_test;
        if !is_wanted || followers.is_empty() || now - counts[0].0 < WINDOW / 2 {
            continue;
        }
        let bytes_per_s = speed_since(counts[0]).max(mean);
        // Each stream may have delivered a segment that is not counted, since it is not yet in order.
        let uncounted = SEGMENT_BYTES * usize::from(node.config.tuning.streams);
        let bytes = (bytes_per_s * WINDOW.as_secs_f64()) as usize + uncounted;
        beaten = bytes as f64 / LIMIT.as_secs_f64();
        let bytes = bytes * node.members.others().count();
        let (peer, _) = followers[node.host.system.random() as usize % followers.len()];
        let is_wider = send(&node, peer, bytes).await.is_ok();
        tracing::info!(bytes, is_wider, "tested whether this replica sends faster than its leader");
        note_rare(if is_wider { "wider-link" } else { "no-wider-link" });
        node.findings.lock().has_wider_link = is_wider;
        next_test = Instant::now() + if is_wider { AFTER_A_PASS } else { AFTER_A_FAILURE };
    }
}

async fn send(node: &Node, peer: ReplicaId, bytes: usize) -> io::Result<()> {
    let Link { mut reader, mut writer } = node.peers.dial(peer, Purpose::Burst).await?;
    let round_trip = node.peers.round_trips.lock().get(&peer).and_then(RoundTrip::estimate);
    within(LIMIT + round_trip.unwrap_or_default() * ROUND_TRIPS, async {
        for frames_left in (0..=bytes / PADDING.len()).rev() {
            writer.send(&(frames_left == 0), &[Bytes::from_static(&PADDING)]).await?;
        }
        reader.receive::<()>().await.map(drop)
    })
    .await
}

pub async fn receive(mut link: Link) -> io::Result<()> {
    while let (false, _) = link.reader.receive().await? {}
    link.writer.send(&(), &[]).await
}
