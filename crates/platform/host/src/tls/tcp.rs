//! Plain TCP, set up for small messages that must not wait.

use std::{
    io,
    net::{IpAddr, SocketAddr},
    time::Duration,
};

use socket2::{SockRef, TcpKeepalive};
use tokio::{
    net::{TcpListener, TcpSocket, TcpStream},
    task::JoinSet,
    time::{sleep, timeout},
};

use super::names::{NAMES, Names};

/// After a failover, thousands of clients arrive at once.
const BACKLOG: u32 = 16_384;
/// If one of a name's addresses is silent for this long, the next is tried beside it (RFC 8305).
const NEXT_ADDRESS_AFTER: Duration = Duration::from_millis(250);
/// A quiet connection is probed after this long, which is less than common NATs and balancers allow.
const PROBE_AFTER: Duration = Duration::from_secs(30);
const PROBE_INTERVAL: Duration = Duration::from_secs(10);

pub async fn bind(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next();
    reserve(address.ok_or(io::ErrorKind::AddrNotAvailable)?)?.listen(BACKLOG)
}

/// Fails if someone listens at `address`. While it is held, the system gives that port to no
/// outgoing connection, but a listener may still take it.
///
/// Use it to look for a free port. A listener will not do: a program that another thread is just
/// starting holds a copy of every socket, so the port may stay taken after it was dropped.
pub fn reserve(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    Ok(socket)
}

/// Dials `host:port`. Neither a silent name server nor a silent address holds that up, and the
/// connection is [kept alive](keep_alive).
pub async fn connect(address: &str) -> io::Result<TcpStream> {
    match address.parse() {
        Ok(address) => connect_to(address).await,
        Err(_) => connect_by_name(&NAMES, address).await,
    }
}

/// The first answer may be an old one, so any addresses that a slow lookup adds are tried too.
async fn connect_by_name(names: &Names, name: &str) -> io::Result<TcpStream> {
    let first = names.addresses(name).await?;
    let by_added = || async {
        let mut added = names.newest(name).await;
        added.retain(|it| !first.contains(it));
        connect_to_any(added).await
    };
    tokio::select! {
        connected = connect_to_any(first.clone()) => match connected {
            Ok(tcp) => Ok(tcp),
            // The caller may have other names to try, so a refusal waits only briefly for the lookup.
            Err(why) => timeout(NEXT_ADDRESS_AFTER, by_added()).await.ok().and_then(Result::ok).ok_or(why),
        },
        Ok(tcp) = by_added() => Ok(tcp),
    }
}

/// So that no NAT forgets a connection that waits, and a peer whose machine has vanished is noticed.
pub fn keep_alive(socket: SockRef) -> io::Result<()> {
    let probes = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_INTERVAL);
    socket.set_tcp_keepalive(&probes)
}

#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub async fn connect_from(source: IpAddr, address: SocketAddr) -> io::Result<TcpStream> {
    let socket = socket(address)?;
    #[cfg(target_os = "linux")]
    super::linux::bind_source(&socket, source)?;
    socket.connect(address).await
}

async fn connect_to(address: SocketAddr) -> io::Result<TcpStream> {
    socket(address)?.connect(address).await
}

async fn connect_to_any(addresses: Vec<SocketAddr>) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    let (mut untried, mut tries) = (addresses.into_iter(), JoinSet::new());
    loop {
        tries.extend(untried.next().map(connect_to));
        tokio::select! {
            ended = tries.join_next() => match ended.transpose()? {
                Some(Ok(tcp)) => return Ok(tcp),
                Some(Err(error)) => failure = error,
                None => return Err(failure),
            },
            () = sleep(NEXT_ADDRESS_AFTER), if untried.len() > 0 => {}
        }
    }
}

fn socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    #[cfg(target_os = "linux")]
    super::linux::tune(&socket);
    keep_alive((&socket).into())?;
    Ok(socket)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

    use super::*;

    #[tokio::test]
    async fn a_silent_address_does_not_hide_the_next() {
        let listen =
            |backlog| reserve(([127, 0, 0, 1], 0).into()).unwrap().listen(backlog).unwrap();
        let listeners = [listen(0), listen(8)];
        let [silent, sound] = listeners.each_ref().map(|it| it.local_addr().unwrap());
        // Linux drops further connections to a listener whose queue is full.
        let _queued = connect_to(silent).await.unwrap();
        let connected = timeout(Duration::from_secs(30), connect_to_any(vec![silent, sound])).await;
        assert_eq!(connected.unwrap().unwrap().peer_addr().unwrap(), sound);
    }

    #[tokio::test]
    async fn a_silent_old_address_does_not_hide_what_a_slow_lookup_finds() {
        static PORT: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| {
            std::thread::sleep(Duration::from_millis(300));
            Ok(vec![([127, 0, 0, 1], PORT.load(Relaxed)).into()])
        });
        let listeners = [(); 2].map(|()| reserve(([127, 0, 0, 1], 0).into()).unwrap().listen(0));
        let mut queued = Vec::new();
        for address in listeners.iter().map(|it| it.as_ref().unwrap().local_addr().unwrap()) {
            PORT.store(address.port(), Relaxed);
            let connected = timeout(Duration::from_secs(30), connect_by_name(&names, "api:1"));
            let tcp = connected.await.unwrap().unwrap();
            assert_eq!(tcp.peer_addr().unwrap(), address);
            assert!(SockRef::from(&tcp).keepalive().unwrap());
            queued.push(tcp);
        }
    }
}
