//! One process's HTTP port, for Prometheus and for whatever restarts it or routes to it.

use std::future::{pending, ready};

use hyper::StatusCode;
use meterline_host::Probe;
use meterline_http::{Request, Response, json, typed};
use tokio::net::TcpListener;

use crate::{Vitals, listener::throttled, metrics, process::Process};

/// A full server closes its oldest connections, so silent sockets only delay a health check.
const CONNECTIONS: usize = 256;
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// Serves for as long as the process lives.
pub async fn expose<V: Vitals>(listener: TcpListener, probe: Probe<V>, process: Process) {
    let answer =
        move |request: Request| ready(answer(request.uri().path(), &process, probe.read()));
    meterline_http::serve(listener, CONNECTIONS, answer, pending()).await;
}

fn answer(path: &str, process: &Process, vitals: Option<impl Vitals>) -> Response {
    let say = |status, words: &str| typed(status, "text/plain", format!("{words}\n"));
    match (path, vitals) {
        // A replica that must stop exits. One that waits for its peers is not helped by a restart.
        ("/healthz", _) => say(StatusCode::OK, "alive"),
        ("/readyz" | "/metrics" | "/throttled", None) => {
            say(StatusCode::SERVICE_UNAVAILABLE, "starting")
        }
        ("/readyz", Some(vitals)) => match vitals.hindrance() {
            None => say(StatusCode::OK, "serving"),
            Some(why) => say(StatusCode::SERVICE_UNAVAILABLE, &why),
        },
        ("/metrics", Some(vitals)) => {
            typed(StatusCode::OK, OPEN_METRICS, metrics::render(process, vitals))
        }
        ("/throttled", Some(vitals)) => json(StatusCode::OK, &throttled(vitals.listeners())),
        _ => say(StatusCode::NOT_FOUND, "ask for /metrics, /healthz, /readyz or /throttled"),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        net::TcpStream,
        time::timeout,
    };

    use super::*;

    #[tokio::test]
    async fn silent_sockets_do_not_block_a_health_check() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::spawn(expose(
            listener,
            Probe::<meterline_protocol::hub::Vitals>::default(),
            Process::starting_now(Vec::new(), ".".into()),
        ));
        let mut silent = Vec::new();
        for _ in 0..CONNECTIONS + 64 {
            silent.push(TcpStream::connect(address).await.unwrap());
        }
        let mut check = TcpStream::connect(address).await.unwrap();
        check.write_all(b"GET /healthz HTTP/1.0\r\n\r\n").await.unwrap();
        let mut page = String::new();
        timeout(Duration::from_secs(10), check.read_to_string(&mut page)).await.unwrap().unwrap();
        assert!(page.ends_with("alive\n"), "{page}");
    }
}
