//! Lets hyper open its connections [as every node does](meterline_host::connect).

use std::{
    io,
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use hyper::Uri;
use hyper_util::rt::TokioIo;
use tokio::time::timeout;

use crate::Wire;

#[derive(Clone, Copy, Default)]
pub struct Dialler {
    /// For the lookup and all addresses together.
    pub patience: Option<Duration>,
}

impl tower_service::Service<Uri> for Dialler {
    type Response = TokioIo<Wire>;
    type Error = io::Error;
    type Future = Pin<Box<dyn Future<Output = io::Result<Self::Response>> + Send>>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, url: Uri) -> Self::Future {
        let patience = self.patience.unwrap_or(Duration::MAX);
        Box::pin(async move {
            let port = if url.scheme_str() == Some("https") { 443 } else { 80 };
            let host = url.host().ok_or(io::ErrorKind::InvalidInput)?;
            let address = format!("{host}:{}", url.port_u16().unwrap_or(port));
            let tcp = timeout(patience, meterline_host::connect(&address)).await;
            let tcp = tcp.unwrap_or_else(|late| Err(late.into())).map_err(|why| {
                io::Error::new(why.kind(), format!("cannot connect to {address}: {why}"))
            })?;
            tcp.set_nodelay(true)?;
            Ok(TokioIo::new(Wire::new(tcp)))
        })
    }
}
