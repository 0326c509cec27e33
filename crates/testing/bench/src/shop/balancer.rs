//! Sends each request to the next server that is up, as a load balancer before the gateways would.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures_util::future::join_all;
use http_body_util::{BodyExt, Full};
use hyper::{HeaderMap, Method, Request, body::Incoming};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use meterline_wallet::{Content, Lost, Response, names_terms};
use tokio::time::{sleep, timeout};

use super::server::Server;

const HEALTH_EVERY: Duration = Duration::from_millis(200);
const HEALTH_TIMEOUT: Duration = Duration::from_millis(800);

/// Its clones share their connections, which live on the runtime that first used them.
#[derive(Clone)]
pub struct Balancer {
    /// Each server's address, and whether it is up.
    servers: Arc<[(String, AtomicBool)]>,
    turn: Arc<AtomicUsize>,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl Balancer {
    pub fn before<'a>(servers: impl IntoIterator<Item = &'a Server>) -> Self {
        Self::with(servers.into_iter().map(|it| (it.address.clone(), true.into())).collect())
    }

    /// One with connections of its own, for another thread.
    pub fn independent(&self) -> Self {
        Self::with(self.servers.clone())
    }

    fn with(servers: Arc<[(String, AtomicBool)]>) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let mut builder = Client::builder(TokioExecutor::new());
        builder.pool_timer(TokioTimer::new()).pool_idle_timeout(Duration::from_secs(10));
        Self { servers, turn: Arc::default(), client: builder.build(connector) }
    }

    /// Keeps asking each gateway whether it is ready.
    pub async fn check_health(&self) -> Infallible {
        let follow = async |(address, is_up): &(String, AtomicBool)| loop {
            let uri = format!("http://{address}/.meterline-ready").parse().expect("it is a URL");
            let answer = timeout(HEALTH_TIMEOUT, self.client.get(uri)).await;
            is_up.store(matches!(answer, Ok(Ok(it)) if it.status().is_success()), Relaxed);
            sleep(HEALTH_EVERY).await;
        };
        let never: Vec<Infallible> = join_all(self.servers.iter().map(follow)).await;
        never[0]
    }

    /// Any answer but an event stream is read whole.
    pub async fn send(
        &self,
        method: Method,
        path: &str,
        headers: HeaderMap,
        body: Bytes,
    ) -> Result<Response<Incoming>, Lost> {
        let (count, turn) = (self.servers.len(), self.turn.fetch_add(1, Relaxed));
        let mut in_turn = Vec::from_iter((turn..turn + count).map(|it| &self.servers[it % count]));
        in_turn.sort_by_cached_key(|(_, is_up)| !is_up.load(Relaxed));
        let mut outcome = Err(Lost::Unsent("no server takes a connection".into()));
        for (address, _) in in_turn {
            let request = Request::builder().method(&method).uri(format!("http://{address}{path}"));
            let mut request = request.body(Full::new(body.clone())).expect("it is a URL");
            *request.headers_mut() = headers.clone();
            let sent = self.client.request(request).await;
            if !sent.as_ref().is_err_and(|it| it.is_connect()) {
                outcome = sent.map_err(|error| Lost::Broken(error.to_string()));
                break;
            }
        }
        let response = outcome?;
        let kind = response.headers().get(hyper::header::CONTENT_TYPE);
        if kind.is_some_and(|it| it == "text/event-stream") && !names_terms(&response) {
            return Ok(response.map(Content::Arriving));
        }
        let (head, body) = response.into_parts();
        let body = body.collect().await.map_err(|error| Lost::Broken(error.to_string()))?;
        Ok(Response::from_parts(head, Content::Whole(body.to_bytes())))
    }
}
