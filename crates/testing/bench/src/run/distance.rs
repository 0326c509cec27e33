//! Sets a hub's replicas apart. They call each other through proxies that hold every byte back for
//! half of the round trip. The proxies are in the benchmark's own process, so the hub does not pay for them.

use std::{
    fs, io,
    net::{Ipv4Addr, SocketAddr},
    path::Path,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use meterline_cluster::{Group, Layout};
use meterline_host::Priority;
use meterline_protocol::HubId;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, watch},
    try_join,
};

use crate::{alarm::Alarm, workload::Workload};

const READ_BYTES: usize = 64 << 10;
/// How many reads may be on their way in one direction of one connection.
const READS_IN_FLIGHT: usize = 4096;
const PROBE_EVERY: Duration = Duration::from_millis(100);

/// Dropping it ends the proxies.
pub struct Distance {
    round_trips: Arc<Mutex<Vec<Duration>>>,
    _stop: watch::Sender<()>,
}

impl Distance {
    /// Call it before the nodes start, since it changes their configurations.
    pub fn impose(workload: &Workload, layout: &Layout) -> Result<Self> {
        let one_way = Duration::from_secs_f64(workload.round_trip_ms / 2e3);
        let (round_trips, stop) = (Arc::<Mutex<_>>::default(), watch::Sender::new(()));
        let is_needed = !one_way.is_zero() && workload.replicas > 1;
        for hub in (0..workload.hubs).filter(|_| is_needed) {
            let mut proxies = Vec::new();
            for node in Group::Hub(HubId(hub)).nodes(workload.replicas.into()) {
                proxies.extend(divert_calls(&layout.folder_of(node).join("node.toml"), one_way)?);
            }
            let (round_trips, mut stopped) = (round_trips.clone(), stop.subscribe());
            let serve = async move {
                proxies.into_iter().for_each(|proxy| drop(tokio::spawn(proxy.serve())));
                tokio::spawn(probe(one_way, round_trips));
                let _ = stopped.changed().await;
            };
            let thread = std::thread::Builder::new().name("distance".into());
            thread.spawn(|| meterline_host::thread::run(Priority::Foreground, serve))?;
        }
        Ok(Self { round_trips, _stop: stop })
    }

    /// The median of what the probes took, in milliseconds. Zero if there is no proxy.
    pub fn round_trip_ms(&self) -> f64 {
        let mut round_trips = self.round_trips.lock();
        round_trips.sort_unstable();
        round_trips.get(round_trips.len() / 2).map_or(0.0, |median| median.as_secs_f64() * 1e3)
    }
}

/// Makes the replica with this configuration call each member through a proxy.
fn divert_calls(file: &Path, one_way: Duration) -> Result<Vec<Proxy>> {
    let mut config: toml::Table = fs::read_to_string(file)?.parse()?;
    let mut proxies = Vec::new();
    for member in config["replica"]["members"].as_array_mut().context("a hub has members")? {
        let proxy = Proxy::new(member["address"].clone().try_into()?, one_way)?;
        member["address"] = proxy.listener.local_addr()?.to_string().into();
        proxies.push(proxy);
    }
    fs::write(file, config.to_string())?;
    Ok(proxies)
}

/// Times a byte's way through one more proxy and back, on the thread that has the others.
async fn probe(one_way: Duration, round_trips: Arc<Mutex<Vec<Duration>>>) -> io::Result<()> {
    let far = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
    let proxy = Proxy::new(far.local_addr()?, one_way)?;
    let mut near = TcpStream::connect(proxy.listener.local_addr()?).await?;
    tokio::spawn(proxy.serve());
    let (mut far, _) = far.accept().await?;
    loop {
        let began = Instant::now();
        near.write_u8(0).await?;
        far.read_u8().await?;
        far.write_u8(0).await?;
        near.read_u8().await?;
        round_trips.lock().push(began.elapsed());
        tokio::time::sleep(PROBE_EVERY).await;
    }
}

struct Proxy {
    listener: std::net::TcpListener,
    target: SocketAddr,
    one_way: Duration,
}

impl Proxy {
    fn new(target: SocketAddr, one_way: Duration) -> io::Result<Self> {
        let listener = std::net::TcpListener::bind((target.ip(), 0))?;
        listener.set_nonblocking(true)?;
        Ok(Self { listener, target, one_way })
    }

    async fn serve(self) -> io::Result<()> {
        let listener = TcpListener::from_std(self.listener)?;
        loop {
            let (near, _) = listener.accept().await?;
            tokio::spawn(join(near, self.target, self.one_way));
        }
    }
}

async fn join(mut near: TcpStream, target: SocketAddr, one_way: Duration) -> io::Result<()> {
    // TCP's own handshake would have taken a round trip.
    tokio::time::sleep(2 * one_way).await;
    let mut far = TcpStream::connect(target).await?;
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let (near, far) = (near.split(), far.split());
    try_join!(delay(near.0, far.1, one_way), delay(far.0, near.1, one_way)).map(drop)
}

async fn delay(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, by: Duration) -> io::Result<()> {
    let (sender, mut in_flight) = mpsc::channel::<(Instant, Vec<u8>)>(READS_IN_FLIGHT);
    let read = async move {
        let mut buffer = vec![0; READ_BYTES];
        while let Ok(count @ 1..) = from.read(&mut buffer).await {
            let read = (Instant::now() + by, buffer[..count].to_vec());
            sender.send(read).await.map_err(io::Error::other)?;
        }
        Ok(())
    };
    let write = async {
        let mut alarm = Alarm::new()?;
        while let Some((due, bytes)) = in_flight.recv().await {
            if let Some(wait) = due.checked_duration_since(Instant::now()) {
                alarm.sleep(wait).await?;
            }
            to.write_all(&bytes).await?;
        }
        to.shutdown().await
    };
    try_join!(read, write).map(drop)
}
