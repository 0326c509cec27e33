//! Links over streams that stall, on a paused clock.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use tokio::{
    io::{AsyncReadExt, duplex},
    sync::watch,
};

use super::*;
use crate::net::Link;

const STREAMS: usize = 6;
const STALL_TIMEOUT: Duration = Duration::from_millis(50);

/// Two ends of a link, and the network between them.
struct Rig {
    near: Link,
    far: Link,
    /// The streams that carry nothing, one bit each.
    stalled: watch::Sender<u8>,
    bytes_carried: Arc<AtomicUsize>,
}

fn rig() -> Rig {
    slow_rig(Duration::ZERO)
}

/// The first stream takes `delay` over each 4 KiB, and each of the others a little longer.
fn slow_rig(delay: Duration) -> Rig {
    let stalled = watch::Sender::new(0);
    let bytes_carried = Arc::new(AtomicUsize::new(0));
    let mut near_streams = Vec::<Stream>::new();
    let mut far_streams = Vec::<Stream>::new();
    for index in 0..STREAMS {
        let (near, near_network) = duplex(64 << 10);
        let (far, far_network) = duplex(64 << 10);
        near_streams.push(Box::new(near));
        far_streams.push(Box::new(far));
        let (from_near, to_near) = tokio::io::split(near_network);
        let (from_far, to_far) = tokio::io::split(far_network);
        for (mut from, mut to) in [(from_near, to_far), (from_far, to_near)] {
            let mut stalled = stalled.subscribe();
            let bytes_carried = bytes_carried.clone();
            tokio::spawn(async move {
                let mut buffer = vec![0; 4096];
                while let Ok(length @ 1..) = from.read(&mut buffer).await {
                    drop(stalled.wait_for(|stalled| stalled & (1 << index) == 0).await);
                    if !delay.is_zero() && length > Header::BYTES {
                        sleep(delay + delay * index as u32 / 7).await;
                    }
                    bytes_carried.fetch_add(length, Relaxed);
                    let _ = to.write_all(&buffer[..length]).await;
                }
                let _ = to.shutdown().await;
            });
        }
    }
    let near = Link::over(near_streams, || STALL_TIMEOUT);
    let far = Link::over(far_streams, || STALL_TIMEOUT);
    Rig { near, far, stalled, bytes_carried }
}

fn payload(number: u32, length: usize) -> Bytes {
    (0..length).map(|at| (at / 251) as u8 ^ number as u8).collect()
}

/// Sends a frame and gets an answer to it. Returns how long that took.
async fn exchange(rig: &mut Rig, number: u32, length: usize) -> Duration {
    let began = Instant::now();
    let sent = payload(number, length);
    rig.near.writer.send(&number, std::slice::from_ref(&sent)).await.unwrap();
    assert!(rig.far.reader.receive().await.unwrap() == (number, sent));
    rig.far.writer.send(&number, &[]).await.unwrap();
    assert_eq!(rig.near.reader.receive::<u32>().await.unwrap().0, number);
    began.elapsed()
}

#[tokio::test(start_paused = true)]
async fn a_link_carries_every_byte_in_order_whichever_streams_die_or_return() {
    // Each direction takes up to three looks to move its segments.
    let limit = 6 * (STALL_TIMEOUT + ACK_DELAY);
    for length in [10, 20_000, 500_000] {
        for dead in 1..(1 << STREAMS) - 1 {
            let mut rig = rig();
            assert_eq!(exchange(&mut rig, 0, length).await, Duration::ZERO);
            // The dead streams return with their old segments, as all the others die.
            for stalled in [dead, !dead, 0] {
                rig.stalled.send_replace(stalled);
                let mut took = Duration::ZERO;
                for number in 1..4 {
                    took = took.max(exchange(&mut rig, number, length).await);
                }
                assert!(took <= limit, "{length} bytes, {stalled:06b} dead: {took:?}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_stream_that_was_found_dead_delays_nothing_more() {
    let mut rig = rig();
    rig.stalled.send_replace(0b010101);
    exchange(&mut rig, 0, 500_000).await;
    for number in 1..20 {
        assert_eq!(exchange(&mut rig, number, 100_000).await, Duration::ZERO);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_sent_twice_when_all_streams_stall_alike() {
    const LENGTH: usize = 100_000;
    let mut rig = rig();
    rig.stalled.send_replace(u8::MAX);
    rig.near.writer.send(&(), &[payload(0, LENGTH)]).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    rig.stalled.send_replace(0);
    rig.far.reader.receive::<()>().await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!((LENGTH..LENGTH + 500).contains(&rig.bytes_carried.load(Relaxed)));
}

#[tokio::test(start_paused = true)]
async fn a_transfer_learns_that_its_streams_are_slow_and_sends_little_twice() {
    const LENGTH: usize = 256 << 10;
    const FRAMES: usize = 40;
    let mut rig = slow_rig(Duration::from_millis(100));
    let send = async {
        for _ in 0..FRAMES {
            rig.near.writer.send(&(), &[payload(0, LENGTH)]).await.unwrap();
        }
    };
    let receive = async {
        for _ in 0..FRAMES {
            rig.far.reader.receive::<()>().await.unwrap();
        }
    };
    tokio::join!(send, receive);
    let carried = rig.bytes_carried.load(Relaxed);
    assert!(carried < FRAMES * LENGTH * 5 / 4, "{carried}");
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_stops_holds_up_the_writer() {
    let mut rig = rig();
    let frame = [payload(0, 100_000)];
    let mut sent = 0;
    while timeout(Duration::from_secs(1), rig.near.writer.send(&(), &frame)).await.is_ok() {
        sent += 1;
        assert!(sent < 30, "the writer is never held up");
    }
}

#[tokio::test(start_paused = true)]
async fn a_link_that_is_dropped_delivers_its_last_frame_and_then_closes() {
    let Rig { mut near, mut far, stalled, .. } = rig();
    stalled.send_replace(0b000001);
    near.writer.send(&7_u32, &[]).await.unwrap();
    drop(near);
    let began = Instant::now();
    assert_eq!(far.reader.receive::<u32>().await.unwrap().0, 7);
    assert!(far.reader.receive::<u32>().await.is_err());
    assert!(began.elapsed() < LINGER / 10);
}

#[test]
fn a_peer_that_breaks_the_rules_ends_the_link() {
    let mut sender = Sender::new(2);
    sender.push(payload(0, 10));
    assert!(sender.acknowledged(0, 1).is_err(), "it was not written yet");

    let mut reorder = ReorderBuffer::default();
    let bytes = payload(0, SEGMENT_BYTES);
    let after_a_gap = |offset| reorder.insert(Segment { offset, bytes: bytes.clone() });
    assert!((1..10_000).try_for_each(after_a_gap).is_err());
}
