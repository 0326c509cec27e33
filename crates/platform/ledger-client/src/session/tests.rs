use std::io;

use async_trait::async_trait;
use meterline_host::Listener;
use meterline_protocol::{LedgerId, PublicKey};
use tokio::time::advance;

use super::*;

/// Three replicas, which only welcome. That takes three round trips.
struct Replicas {
    round_trip: Duration,
    dialled: AtomicU32,
}

#[async_trait]
impl Net for Replicas {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, _: &str, _: PublicKey, _: Option<&SecretKey>) -> io::Result<Stream> {
        self.dialled.fetch_add(1, Ordering::Relaxed);
        for _ in 0..3 {
            sleep(self.round_trip).await;
        }
        let (near, mut far) = tokio::io::duplex(1 << 16);
        frame::send(&mut far, &Reply::Welcome { height: Height(7) }).await?;
        tokio::spawn(async move { tokio::io::copy(&mut far, &mut tokio::io::sink()).await });
        Ok(Box::new(near))
    }
}

/// What the first call returns, and after how many handshakes.
async fn first_call(round_trip: Duration) -> (Result<Height, Error>, u32) {
    let replicas = Arc::new(Replicas { round_trip, dialled: AtomicU32::new(0) });
    let (ledger, addresses) = (LedgerId::default(), ["a", "b", "c"].map(String::from).into());
    let network = Network { ledger, key: PublicKey([0; 32]), addresses, proof_sources: vec![] };
    let line = Line::open(replicas.clone(), network, None, 0, Duration::from_secs(30));
    (line.reach(Height(0)).await, replicas.dialled.load(Ordering::Relaxed))
}

#[tokio::test(start_paused = true)]
async fn a_client_whose_own_thread_is_late_shakes_hands_once() {
    tokio::spawn(async {
        loop {
            advance(SILENCE).await;
        }
    });
    assert_eq!(first_call(Duration::from_millis(1)).await, (Ok(Height(7)), 1));
}

#[tokio::test(start_paused = true)]
async fn a_client_waits_longer_when_every_replica_is_slow() {
    assert_eq!(first_call(Duration::from_secs(1)).await, (Ok(Height(7)), 4));
    assert_eq!(first_call(Duration::from_secs(2)).await, (Ok(Height(7)), 7));
}

#[tokio::test(start_paused = true)]
async fn that_wait_does_not_lengthen_a_calls_patience() {
    let began = Instant::now();
    assert!(matches!(first_call(Duration::from_secs(60)).await.0, Err(Error::Unreachable(_))));
    assert!((30..=32).contains(&began.elapsed().as_secs()), "{:?}", began.elapsed());
}
