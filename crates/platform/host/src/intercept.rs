//! Changes what a network does with outgoing connections, and leaves listening as it is.

use std::{borrow::Cow, io, sync::Arc, time::Duration};

use async_trait::async_trait;
use meterline_protocol::{PublicKey, SecretKey};

use crate::{Listener, Net, Stream, datagram::DatagramSocket};

/// Hooks before and after each dial. By default they change nothing.
pub trait Interceptor: Send + Sync + 'static {
    /// The address to dial in place of the one that the caller gave.
    fn redirect<'a>(&'a self, address: &'a str) -> Cow<'a, str> {
        address.into()
    }

    /// The stream to give the caller, in place of its connection to `address`.
    fn wrap(&self, _address: &str, stream: Stream) -> Stream {
        stream
    }
}

/// Returns `net`, with every dial passing through `interceptor`.
pub fn intercept(net: Arc<dyn Net>, interceptor: impl Interceptor) -> Arc<dyn Net> {
    Arc::new(Intercepted { net, interceptor })
}

struct Intercepted<I> {
    net: Arc<dyn Net>,
    interceptor: I,
}

#[async_trait]
impl<I: Interceptor> Net for Intercepted<I> {
    async fn listen(&self, address: &str, key: &SecretKey) -> io::Result<Box<dyn Listener>> {
        self.net.listen(address, key).await
    }

    async fn dial(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let stream = self.net.dial(&self.interceptor.redirect(address), theirs, ours).await?;
        Ok(self.interceptor.wrap(address, stream))
    }

    async fn listen_with_datagrams(
        &self,
        address: &str,
        key: &SecretKey,
        count: usize,
    ) -> io::Result<(Box<dyn Listener>, Vec<Box<dyn DatagramSocket>>)> {
        self.net.listen_with_datagrams(address, key, count).await
    }

    async fn dial_with_datagrams(
        &self,
        address: &str,
        theirs: PublicKey,
        ours: Option<&SecretKey>,
    ) -> io::Result<Stream> {
        let stream =
            self.net.dial_with_datagrams(&self.interceptor.redirect(address), theirs, ours).await?;
        Ok(self.interceptor.wrap(address, stream))
    }

    fn prepare(&self, address: &str) {
        self.net.prepare(&self.interceptor.redirect(address));
    }

    async fn round_trip(&self, address: &str) -> Option<Duration> {
        self.net.round_trip(&self.interceptor.redirect(address)).await
    }
}
