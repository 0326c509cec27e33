//! Calls over a congested path, on a paused clock.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use futures_util::future::join_all;
use meterline_host::{Listener, keyfile};
use meterline_protocol::PublicKey;
use tokio::{
    io::{AsyncReadExt, duplex},
    time::sleep,
};

use super::*;
use crate::Member;

/// A peer whose every handshake and answer is late.
#[derive(Default)]
struct CongestedPeer {
    dialled: AtomicUsize,
}

const QUEUEING: Duration = Duration::from_millis(170);

#[async_trait]
impl Net for CongestedPeer {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, _: &str, _: PublicKey, _: Option<&SecretKey>) -> io::Result<Stream> {
        self.dialled.fetch_add(1, Relaxed);
        sleep(QUEUEING * HANDSHAKE_ROUND_TRIPS).await;
        let (near, far) = duplex(4096);
        tokio::spawn(answer_late(Box::new(far)));
        Ok(Box::new(near))
    }
}

async fn answer_late(mut stream: Stream) -> io::Result<()> {
    stream.read_exact(&mut [0; Hello::BYTES]).await?;
    let mut link = Link::new(stream);
    loop {
        link.reader.receive::<Call>().await?;
        sleep(QUEUEING).await;
        link.writer.send(&Reply::Unable, &[]).await?;
    }
}

#[tokio::test(start_paused = true)]
async fn a_congested_path_gets_a_few_connections_and_then_no_more() {
    const CALLERS: usize = 3;
    let folder = tempfile::tempdir().unwrap();
    let net = Arc::new(CongestedPeer::default());
    let host = Host { net: net.clone(), ..Host::os(folder.path()).unwrap() };
    let member = |id| Member { address: String::new(), key: PublicKey([id; 32]) };
    let config = Config::new(ReplicaId(0), String::new(), (0..3).map(member).collect());
    let peers = Arc::new(Peers::new(&host, Arc::new(config), keyfile::generate()));
    let peer = ReplicaId(1);
    // The round trip was measured before the congestion began.
    peers.round_trips.lock().entry(peer).or_default().record(Duration::from_millis(1));

    let keep_calling = async |_| {
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(30) {
            peers.call(peer, &Call::ReadIndex).await.unwrap();
        }
    };
    join_all((0..CALLERS).map(keep_calling)).await;
    let dialled = net.dialled.load(Relaxed);
    println!("{dialled} connections");
    assert!(dialled <= 2 * CALLERS + 8, "{dialled} connections");
}
