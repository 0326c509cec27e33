//! The real network: TLS 1.3 over TCP.

#[cfg(target_os = "linux")]
mod linux;
mod names;
mod pin;
mod tcp;

use std::{
    future::poll_fn,
    io,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    task::Poll,
    time::Duration,
};

use async_trait::async_trait;
use meterline_protocol::{PublicKey, SecretKey};
use rustls::{
    ClientConfig, ServerConfig, client::Resumption, pki_types::ServerName, version::TLS13,
};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

pub use self::tcp::reserve;
use self::{
    pin::{Pin, certificate, key_in, provider},
    tcp::{Tcp, bind, connect},
};
use crate::{Incoming, Listener, Net, Stream};

/// The most that a caller may send in its handshake, during which TLS keeps several copies of it.
/// Two hellos with post-quantum keys and the largest certificate still fit.
const MAX_HANDSHAKE_BYTES: usize = 8 << 10;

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
        Ok(Box::new(TlsConnector::from(Arc::new(config)).connect(name, Tcp::new(tcp, None)).await?))
    }

    fn prepare(&self, address: &str) {
        if address.parse::<SocketAddr>().is_err() {
            names::NAMES.prepare(address);
        }
    }
}

struct Door {
    tcp: TcpListener,
    tls: TlsAcceptor,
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
    tls: TlsAcceptor,
}

#[async_trait]
impl Incoming for Caller {
    fn source(&self) -> Option<IpAddr> {
        Some(self.source)
    }

    async fn secure(self: Box<Self>) -> io::Result<(Stream, Option<PublicKey>)> {
        // In a long queue of handshakes, most callers have given up or been welcomed elsewhere.
        #[cfg(target_os = "linux")]
        if linux::has_hung_up(&self.tcp) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        self.tcp.set_nodelay(true)?;
        // So that a caller whose machine vanished does not hold its place for ever.
        let probe = socket2::TcpKeepalive::new().with_time(Duration::from_secs(60));
        socket2::SockRef::from(&self.tcp).set_tcp_keepalive(&probe)?;
        #[cfg(target_os = "linux")]
        linux::limit_unsent(&self.tcp);
        let tcp = Tcp::new(TcpStream::from_std(self.tcp)?, Some(MAX_HANDSHAKE_BYTES));
        let mut handshake = std::pin::pin!(self.tls.accept(tcp));
        let mut stream = poll_fn(|cx| match handshake.as_mut().poll(cx) {
            Poll::Pending if (*handshake).get_ref().is_some_and(|tcp| tcp.allowance == Some(0)) => {
                Poll::Ready(Err(io::Error::other("the handshake is too long")))
            }
            polled => polled,
        })
        .await?;
        stream.get_mut().0.allowance = None;
        let key = stream.get_ref().1.peer_certificates().and_then(|chain| key_in(chain.first()?));
        Ok((Box::new(stream), key))
    }
}
