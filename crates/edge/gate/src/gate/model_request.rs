//! Reads and checks a request to a model, and writes the one that the model server gets.

use std::sync::Arc;

use bytes::Bytes;
use hyper::{
    Method, StatusCode,
    header::{self, HeaderValue},
    http::request::Parts,
};

use super::{
    Gate, busy,
    memory::{Reservation, SMALL_BODY},
};
use crate::{
    billing::{BadRequest, Call, Endpoint},
    http::{self, RequestBody, Response},
};

impl Gate {
    pub(super) async fn read_prompt(
        &self,
        body: RequestBody,
        memory: &Reservation,
    ) -> Result<Bytes, Response> {
        let most = self.config.max_prompt_bytes.get();
        let body = http::read(body, most, |size| memory.resize(size)).await;
        body.map_err(|why| http::error(StatusCode::PAYLOAD_TOO_LARGE, "bad_body", &why))
    }

    /// Returns the call, and the request for the model server. `path` is the route's own spelling.
    pub(super) async fn model_request(
        &self,
        head: &Parts,
        body: Bytes,
        path: &str,
        endpoint: &Arc<Endpoint>,
    ) -> Result<(Call, hyper::Request<Vec<u8>>), Response> {
        let endpoint = endpoint.clone();
        let (call, body) =
            self.parse(body, move |body| endpoint.check(body)).await?.map_err(bad_request)?;
        let mut request = hyper::Request::new(body);
        *request.method_mut() = Method::POST;
        *request.uri_mut() = path.parse().expect("a route's path was checked at the start");
        let headers = request.headers_mut();
        for (name, value) in &head.headers {
            if call.forwards_header(name.as_str(), value.as_bytes()).map_err(bad_request)? {
                headers.append(name, value.clone());
            }
        }
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/json"));
        headers.insert(header::ACCEPT_ENCODING, HeaderValue::from_static("identity"));
        Ok((call, request))
    }

    /// Parsing megabytes would stall the streams on this thread, so large bodies go to another.
    pub(super) async fn parse<T: Send + 'static>(
        &self,
        body: Bytes,
        parse: impl FnOnce(&[u8]) -> T + Send + 'static,
    ) -> Result<T, Response> {
        if body.len() <= SMALL_BODY {
            return Ok(parse(&body));
        }
        let parser = self.parser_slots.clone().acquire_owned().await;
        let parsed = tokio::task::spawn_blocking(move || {
            let _parser = parser;
            parse(&body)
        });
        parsed.await.map_err(|_| busy("the gateway is stopping"))
    }
}

pub(super) fn bad_request(error: BadRequest) -> Response {
    http::error(StatusCode::BAD_REQUEST, error.code(), &error.to_string())
}
