//! The status page's server. However many watch, the fleet is surveyed once a second.

use std::{convert::Infallible, sync::Arc, time::Duration};

use hyper::{
    StatusCode,
    header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, HeaderValue},
};
use meterline_client::{Client, Network};
use meterline_http::{Request, Response, json, typed};
use parking_lot::Mutex;
use serde_json::json;
use tokio::{
    net::TcpListener,
    sync::Semaphore,
    time::{MissedTickBehavior, interval},
};

use crate::{leaf, survey::Survey};

const CONNECTIONS: usize = 256;
/// Each takes a connection to a validator.
const LOOKUPS: usize = 8;
/// Hubs choose some of the text on the page, so nothing but our own files may run or load.
const POLICY: &str = "default-src 'self'; img-src data:";
const FILES: [(&str, &str, &str); 6] = [
    ("/", "text/html; charset=utf-8", include_str!("index.html")),
    ("/page.css", "text/css", include_str!("page.css")),
    ("/page.js", "text/javascript", include_str!("page.js")),
    ("/plot.js", "text/javascript", include_str!("plot.js")),
    ("/leaf.js", "text/javascript", include_str!("leaf.js")),
    ("/show.js", "text/javascript", include_str!("show.js")),
];

struct Page {
    client: Client,
    /// The newest survey, as JSON.
    picture: Mutex<String>,
    lookups: Semaphore,
}

pub async fn serve_page(
    listener: TcpListener,
    network: Network,
    shutdown: impl Future<Output = ()>,
) {
    let client = Client::connect(&network);
    let survey = Survey::new(client.clone(), network);
    let picture = Mutex::new("null".into());
    let page = Arc::new(Page { client, picture, lookups: Semaphore::new(LOOKUPS) });
    let served = page.clone();
    let answer = move |request| served.clone().answer(request);
    tokio::select! {
        _ = meterline_http::serve(listener, CONNECTIONS, answer, shutdown) => {}
        never = page.keep_fresh(survey) => match never {},
    }
}

impl Page {
    async fn keep_fresh(&self, mut survey: Survey) -> Infallible {
        let mut seconds = interval(Duration::from_secs(1));
        seconds.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            seconds.tick().await;
            let picture = survey.take().await.to_string();
            *self.picture.lock() = picture;
        }
    }

    async fn answer(self: Arc<Self>, request: Request) -> Response {
        let path = request.uri().path();
        let mut response = if let Some(&(_, kind, text)) = FILES.iter().find(|file| file.0 == path)
        {
            typed(StatusCode::OK, kind, text)
        } else if path == "/api/fleet" {
            typed(StatusCode::OK, "application/json", self.picture.lock().clone())
        } else if let Some(which) = path.strip_prefix("/api/leaf/") {
            let _turn = self.lookups.acquire().await;
            match leaf::look_up(&self.client, which).await {
                Ok(found) => json(StatusCode::OK, &found),
                Err(error) => json(StatusCode::NOT_FOUND, &json!({ "error": error.to_string() })),
            }
        } else {
            json(StatusCode::NOT_FOUND, &json!({ "error": "there is no such page" }))
        };
        response.headers_mut().insert(CONTENT_SECURITY_POLICY, HeaderValue::from_static(POLICY));
        response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        response
    }
}
