//! Serves the routes that cost nothing, and the customers that pass unpaid.

use std::sync::Arc;

use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    Gate, busy,
    catalog::Catalog,
    headers::{make_private, strip_ambiguous},
    memory::{Reservation, SMALL_BODY},
    model_request::bad_request,
    routes::{Free, Price},
    upstream::passed_on,
};
use crate::{
    billing::Endpoint,
    http::{self, Connection, Request, Response},
};

/// All that is passed on of a count. A server that took the request for a call would otherwise
/// give its answer away.
#[derive(Deserialize, Serialize)]
struct TokenCount {
    input_tokens: u64,
}

impl Gate {
    pub(super) async fn serve_free(
        &self,
        request: Request,
        path: &str,
        kind: &Free,
        catalog: &Catalog,
    ) -> Response {
        let answer = match kind {
            Free::Configured => self.upstream.pass_on(request.map(http::boxed), None, false).await,
            Free::ModelList => return http::json(StatusCode::OK, &catalog.model_list),
            Free::ServersModelList => self.upstream.list_models(request.into_parts().0).await,
            Free::TokenCount(endpoint) => {
                let memory = self.unpaid_requests.reserve(None);
                return tokio::select! {
                    Ok(it) | Err(it) = self.count_tokens(request, path, endpoint, catalog, &memory) => it,
                    () = memory.evicted() => busy("too many large requests are arriving"),
                };
            }
        };
        passed_on(answer)
    }

    /// Passes on a customer's request as it came. Its connection is as safe from eviction as a payer's.
    pub(super) async fn serve_customer(
        &self,
        request: Request,
        price: &Price,
        catalog: &Catalog,
    ) -> Response {
        let protection = request.extensions().get().map(Connection::protect);
        let mut response = match price {
            Price::PerToken(endpoint) => {
                let (Ok(it) | Err(it)) = self.call_unpaid(request, endpoint.clone(), catalog).await;
                it
            }
            _ => passed_on(self.upstream.pass_on(request.map(http::boxed), None, false).await),
        };
        make_private(response.headers_mut());
        let keep_protection = move |error| {
            let _ = &protection;
            error
        };
        response.map(|body| body.map_err(keep_protection).boxed_unsync())
    }

    async fn call_unpaid(
        &self,
        request: Request,
        endpoint: Arc<Endpoint>,
        catalog: &Catalog,
    ) -> Result<Response, Response> {
        let (mut head, body) = request.into_parts();
        let memory = self.unpaid_requests.reserve(None);
        let read = async {
            let body = self.read_prompt(body, &memory).await?;
            let model = self
                .parse(body.clone(), move |body| endpoint.model_in(body))
                .await?
                .map_err(bad_request)?;
            Ok((model, body))
        };
        let (model, body) = tokio::select! {
            read = read => read,
            () = memory.evicted() => Err(busy("too many large requests are arriving")),
        }?;
        let body =
            self.hold_prompt(body.into()).ok_or_else(|| busy("too many calls are under way"))?;
        drop(memory);
        strip_ambiguous(&mut head.headers);
        let request = hyper::Request::from_parts(head, http::full(body));
        Ok(passed_on(catalog.upstream(&model).call(request, None).await))
    }

    async fn count_tokens(
        &self,
        request: Request,
        path: &str,
        endpoint: &Arc<Endpoint>,
        catalog: &Catalog,
        memory: &Reservation,
    ) -> Result<Response, Response> {
        let (head, body) = request.into_parts();
        let body = self.read_prompt(body, memory).await?;
        let (call, request) = self.model_request(&head, body, path, endpoint).await?;
        let upstream = catalog.upstream(&call.model);
        let (head, body) = upstream.call(request.map(http::full), None).await?.into_parts();
        let failed = || {
            tracing::warn!(status = %head.status, "the model server gave no count of tokens");
            let message = "the model server failed: it gave no count of tokens";
            http::error(StatusCode::BAD_GATEWAY, "upstream_failed", message)
        };
        let body = timeout(self.upstream.patience, Limited::new(body, SMALL_BODY).collect()).await;
        let body = body.ok().and_then(Result::ok).ok_or_else(failed)?.to_bytes();
        if head.status.is_client_error() {
            return Ok(Response::from_parts(head, http::full(body)));
        }
        let count = serde_json::from_slice::<TokenCount>(&body).map_err(|_| failed())?;
        let body = serde_json::to_vec(&count).expect("it is one number");
        Ok(Response::from_parts(head, http::full(body)))
    }
}
