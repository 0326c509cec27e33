//! The real network: TLS 1.3 over TCP.

mod pin;

use std::{io, net::SocketAddr, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_protocol::{PublicKey, SecretKey};
use rustls::{
    ClientConfig, ServerConfig, client::Resumption, pki_types::ServerName, version::TLS13,
};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

use self::pin::{Pin, certificate, key_in, provider};
use crate::{Incoming, Listener, Net, Stream};

/// After a failover, thousands of clients arrive at once.
const BACKLOG: u32 = 16_384;

#[derive(Default)]
#[non_exhaustive]
pub struct Tls;

#[async_trait]
impl Net for Tls {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(Arc::new(Pin(None)))
            .with_cert_resolver(certificate(key)?);
        config.send_tls13_tickets = 0;
        let tcp = bind(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        Ok(Box::new(Door { tcp, tls: Arc::new(config).into() }))
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let tcp = connect(address).await?;
        tcp.set_nodelay(true)?;
        let builder = ClientConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .dangerous()
            .with_custom_certificate_verifier(Arc::new(Pin(Some(theirs))));
        let mut config = match ours {
            Some(key) => builder.with_client_cert_resolver(certificate(key)?),
            None => builder.with_no_client_auth(),
        };
        config.resumption = Resumption::disabled();
        let name = ServerName::from(tcp.peer_addr()?.ip());
        Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(name, tcp).await?))
    }
}

async fn bind(address: &str) -> io::Result<TcpListener> {
    let address = tokio::net::lookup_host(address).await?.next();
    let address = address.ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = socket(address)?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(BACKLOG)
}

async fn connect(address: &str) -> io::Result<TcpStream> {
    let mut failure = io::ErrorKind::AddrNotAvailable.into();
    for address in tokio::net::lookup_host(address).await? {
        match async { socket(address)?.connect(address).await }.await {
            Ok(tcp) => return Ok(tcp),
            Err(error) => failure = error,
        }
    }
    Err(failure)
}

fn socket(address: SocketAddr) -> io::Result<TcpSocket> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    // BBR, a common default, spaces packets out, and every ten seconds nearly stops for 200 ms.
    // Reno is the one that any user may ask for.
    #[cfg(target_os = "linux")]
    {
        let choose = |name| socket2::SockRef::from(&socket).set_tcp_congestion(name);
        let _ = choose(b"cubic").or_else(|_| choose(b"reno"));
    }
    Ok(socket)
}

struct Door {
    tcp: TcpListener,
    tls: TlsAcceptor,
}

#[async_trait]
impl Listener for Door {
    async fn accept(&mut self) -> Box<dyn Incoming> {
        loop {
            match self.tcp.accept().await.and_then(|(tcp, _)| tcp.into_std()) {
                Ok(tcp) => return Box::new(Caller { tcp, tls: self.tls.clone() }),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection; is ulimit -n too low?");
                    tokio::time::sleep(Duration::from_millis(100)).await;
                }
            }
        }
    }
}

struct Caller {
    tcp: std::net::TcpStream,
    tls: TlsAcceptor,
}

#[async_trait]
impl Incoming for Caller {
    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        self.tcp.set_nodelay(true)?;
        // So that a caller whose machine vanished does not hold its place for ever.
        let probe = socket2::TcpKeepalive::new().with_time(Duration::from_secs(60));
        socket2::SockRef::from(&self.tcp).set_tcp_keepalive(&probe)?;
        let stream = self.tls.accept(TcpStream::from_std(self.tcp)?).await?;
        let key = stream.get_ref().1.peer_certificates().and_then(|chain| key_in(chain.first()?));
        Ok((Box::new(stream), key))
    }
}
