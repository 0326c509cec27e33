//! The real network: TLS 1.3 over TCP.

#[cfg(target_os = "linux")]
mod linux;
mod names;
mod pin;
mod stream;
mod tcp;
#[cfg(test)]
mod tests;
#[cfg_attr(not(target_os = "linux"), path = "no_udp.rs")]
mod udp;

use std::{
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use meterline_protocol::{PublicKey, SecretKey};
use rustls::{
    ClientConfig, ServerConfig,
    client::{Resumption, UnbufferedClientConnection},
    pki_types::ServerName,
    server::UnbufferedServerConnection,
    version::TLS13,
};
use tokio::net::{TcpListener, TcpStream};

pub(crate) use self::stream::consume;
pub use self::{
    names::look_up,
    tcp::{connect, keep_alive, reserve},
};
use self::{
    pin::{Pin, certificate, key_in, provider},
    stream::TlsStream,
    tcp::{bind, connect_from},
};
use crate::{
    Incoming, Listener, Net, Stream,
    datagram::{DatagramSocket, Dialled},
};

/// The most that a caller may send in its handshake, during which TLS keeps several copies of it.
/// Two hellos with post-quantum keys and the largest certificate still fit.
const MAX_HANDSHAKE_BYTES: usize = 8 << 10;
/// The ALPN name by which both sides agree on datagrams.
const DATAGRAMS: &[u8] = b"meterline-datagrams/1";

#[derive(Default)]
pub struct Tls {
    source: Option<IpAddr>,
}

impl Tls {
    /// On Linux it dials IP addresses from `source`, so that one machine can stand for many.
    pub fn dialling_from(source: IpAddr) -> Self {
        Self { source: Some(source) }
    }

    async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        match self.source.zip(address.parse().ok()) {
            Some((source, address)) => connect_from(source, address).await,
            None => connect(address).await,
        }
    }
}

#[async_trait]
impl Net for Tls {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>> {
        Ok(self.listen_with_datagrams(address, key, 0).await?.0)
    }

    async fn listen_with_datagrams(
        &self,
        address: &str,
        key: &SecretKey,
        count: usize,
    ) -> io::Result<(Box<dyn Listener>, Vec<Box<dyn DatagramSocket>>)> {
        let mut config = ServerConfig::builder_with_provider(provider())
            .with_protocol_versions(&[&TLS13])
            .map_err(io::Error::other)?
            .with_client_cert_verifier(Arc::new(Pin(None)))
            .with_cert_resolver(certificate(key)?);
        config.send_tls13_tickets = 0;
        let tcp = bind(address).await.map_err(|error| {
            io::Error::new(error.kind(), format!("cannot listen on {address}: {error}"))
        })?;
        let sockets = udp::bind(tcp.local_addr()?, count).unwrap_or_else(|error| {
            tracing::warn!(%error, address, "cannot take datagrams, so all callers will use TCP");
            Vec::new()
        });
        config.alpn_protocols.extend(sockets.first().map(|_| DATAGRAMS.into()));
        Ok((Box::new(Door { tcp, tls: Arc::new(config) }), sockets))
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        Ok(shake_hands(self.connect(address).await?, theirs, ours, false).await?)
    }

    async fn dial_with_datagrams(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let tcp = self.connect(address).await?;
        let socket = udp::beside(&tcp).ok();
        let stream = shake_hands(tcp, theirs, ours, socket.is_some()).await?;
        Ok(match socket.filter(|_| stream.state().alpn_protocol().is_some()) {
            Some(socket) => Box::new(Dialled::new(stream, socket)),
            None => stream,
        })
    }

    fn prepare(&self, address: &str) {
        if address.parse::<SocketAddr>().is_err() {
            names::NAMES.prepare(address);
        }
    }

    #[cfg(target_os = "linux")]
    async fn round_trip(&self, address: &str) -> Option<Duration> {
        linux::round_trip(&connect(address).await.ok()?)
    }
}

async fn shake_hands(
    tcp: TcpStream,
    theirs: PublicKey,
    ours: Option<&SecretKey>,
    offers_datagrams: bool,
) -> io::Result<Box<TlsStream<UnbufferedClientConnection>>> {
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
    config.alpn_protocols.extend(offers_datagrams.then(|| DATAGRAMS.into()));
    let name = ServerName::from(tcp.peer_addr()?.ip());
    let tls = UnbufferedClientConnection::new(Arc::new(config), name);
    TlsStream::open(tcp, tls.map_err(io::Error::other)?, usize::MAX).await
}

struct Door {
    tcp: TcpListener,
    tls: Arc<ServerConfig>,
}

#[async_trait]
impl Listener for Door {
    async fn accept(&mut self) -> Box<dyn Incoming> {
        loop {
            match self.tcp.accept().await.and_then(|(tcp, from)| Ok((tcp.into_std()?, from.ip()))) {
                Ok((tcp, source)) => {
                    return Box::new(Caller { tcp, source, tls: self.tls.clone() });
                }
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
    source: IpAddr,
    tls: Arc<ServerConfig>,
}

#[async_trait]
impl Incoming for Caller {
    fn source(&self) -> Option<IpAddr> {
        Some(self.source)
    }

    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        self.secure_with_datagrams().await.map(|(stream, key, _)| (stream, key))
    }

    async fn secure_with_datagrams(
        self: Box<Self>,
    ) -> io::Result<(Stream, Option<PublicKey>, bool)> {
        // In a long queue of handshakes, most callers have given up or been welcomed elsewhere.
        #[cfg(target_os = "linux")]
        if linux::has_hung_up(&self.tcp) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        self.tcp.set_nodelay(true)?;
        keep_alive((&self.tcp).into())?;
        #[cfg(target_os = "linux")]
        linux::limit_unsent(&self.tcp);
        let tls = UnbufferedServerConnection::new(self.tls).map_err(io::Error::other)?;
        let tcp = TcpStream::from_std(self.tcp)?;
        let stream = TlsStream::open(tcp, tls, MAX_HANDSHAKE_BYTES).await?;
        let key = stream.state().peer_certificates().and_then(|chain| key_in(chain.first()?));
        let has_datagrams = stream.state().alpn_protocol().is_some();
        Ok((stream, key, has_datagrams))
    }
}
