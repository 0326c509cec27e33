//! Calls and transfers to peers that are played by the test.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use async_trait::async_trait;
use futures_util::future::join_all;
use meterline_host::{Listener, keyfile};
use meterline_protocol::PublicKey;
use tokio::{
    io::{AsyncReadExt, duplex},
    sync::{mpsc, watch},
    time::sleep,
};

use super::{
    transfer::{Answer, Sent},
    *,
};
use crate::{
    Member,
    checkpoint::{Checkpoints, Header, Manifest},
    fork::history::History,
    log::{DiskThreads, Found, Log},
    raft::Ballot,
    threads::Threads,
};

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
    let member = |id| Member::new(String::new(), PublicKey([id; 32]));
    let config = Config::new(ReplicaId(0), String::new(), (0..3).map(member).collect());
    let members = Arc::new(crate::membership::Directory::new(Arc::new(config.clone())));
    let peers = Arc::new(Peers::new(&host, Arc::new(config), members, keyfile::generate()));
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

/// Hands the far end of each connection to the test.
struct Loopback(mpsc::UnboundedSender<Stream>);

#[async_trait]
impl Net for Loopback {
    async fn listen(&self, _: &str, _: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Err(io::ErrorKind::Unsupported.into())
    }

    async fn dial(&self, _: &str, _: PublicKey, _: Option<&SecretKey>) -> io::Result<Stream> {
        let (near, far) = duplex(1 << 16);
        let _ = self.0.send(Box::new(far));
        Ok(Box::new(near))
    }
}

/// Takes a checkpoint, and says that it is working as often as it would in a minute.
async fn receive_for_long(mut dialled: mpsc::UnboundedReceiver<Stream>) -> io::Result<()> {
    let mut streams = Vec::new();
    while streams.len() < usize::from(crate::Tuning::default().streams) {
        let mut stream = dialled.recv().await.unwrap();
        if stream.read_exact(&mut [0; Hello::BYTES]).await.is_ok() {
            streams.push(stream);
        }
    }
    let Link { mut reader, mut writer } = Link::over(streams, || Duration::from_secs(60));
    let ((leader, ..), _): ((Ballot, History, Manifest), _) = reader.receive().await?;
    writer.send(&Answer::Holds(BTreeMap::new()), &[]).await?;
    for _ in 0..60 {
        writer.send(&Answer::Working, &[]).await?;
    }
    while let (Sent::Chunk { .. }, _) = reader.receive().await? {}
    writer.send(&Answer::Done(leader.vote(true).into()), &[]).await
}

#[tokio::test]
async fn a_long_transfer_of_a_checkpoint_does_not_stall() {
    let folder = tempfile::tempdir().unwrap();
    let (far_ends, dialled) = mpsc::unbounded_channel();
    let host = Host { net: Arc::new(Loopback(far_ends)), ..Host::os(folder.path()).unwrap() };
    let member = |id| Member::new(String::new(), PublicKey([id; 32]));
    let config = Config::new(ReplicaId(0), String::new(), (0..3).map(member).collect());
    let threads = Threads::new(host.clone());
    let disk = DiskThreads::start(&threads, Default::default());
    let log =
        Log::open(&host, &config.tuning, &threads, disk.clone(), Found::default(), None, false);
    let log = log.await.unwrap();

    // It is larger than the window of a link.
    let (chunks, to_save) = mpsc::channel(64);
    (0..40).for_each(|_| chunks.try_send(Some((0, vec![0; 1 << 20].into()))).unwrap());
    chunks.try_send(None).unwrap();
    let checkpoints =
        Checkpoints::new(host.clone(), disk.clone(), u64::MAX, watch::channel(0).1, None);
    let checkpoints = Arc::new(checkpoints);
    let saved =
        checkpoints.clone().save(Header::default(), BTreeMap::new(), to_save, Box::new(Ok)).await;

    let members = Arc::new(crate::membership::Directory::new(Arc::new(config.clone())));
    let peers = Arc::new(Peers::new(&host, Arc::new(config), members, keyfile::generate()));
    let (network, vote) = (
        Network { peers, log, checkpoints, disk, progress: Default::default() },
        Ballot::default().vote(true),
    );
    tokio::spawn(receive_for_long(dialled));
    let sent = transfer::send(&network, ReplicaId(1), vote, saved.unwrap().unwrap(), 0).await;
    assert_eq!(sent.unwrap(), vote);
    threads.join().await;
}
