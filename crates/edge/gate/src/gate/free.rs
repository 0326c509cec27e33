//! Serves the routes that cost nothing.

use std::sync::Arc;

use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::{
    Gate, busy,
    memory::{Reservation, SMALL_BODY},
    routes::Free,
};
use crate::{
    billing::Endpoint,
    http::{self, Request, Response},
};

/// All that is passed on of a count. A server that took the request for a call would otherwise
/// give its answer away.
#[derive(Deserialize, Serialize)]
struct TokenCount {
    input_tokens: u64,
}

impl Gate {
    pub(super) async fn serve_free(&self, request: Request, path: &str, kind: &Free) -> Response {
        let answer = match kind {
            Free::Configured => self.upstream.pass_on(request.map(http::boxed), None, false).await,
            Free::ModelList => self.upstream.list_models(request.into_parts().0).await,
            Free::TokenCount(endpoint) => {
                let memory = self.unpaid_requests.reserve(None);
                return tokio::select! {
                    Ok(it) | Err(it) = self.count_tokens(request, path, endpoint, &memory) => it,
                    () = memory.evicted() => busy("too many large requests are arriving"),
                };
            }
        };
        answer.map_or_else(Into::into, |answer| answer.map(http::boxed))
    }

    async fn count_tokens(
        &self,
        request: Request,
        path: &str,
        endpoint: &Arc<Endpoint>,
        memory: &Reservation,
    ) -> Result<Response, Response> {
        let (head, body) = request.into_parts();
        let body = self.read_prompt(body, memory).await?;
        let (_, request) = self.model_request(&head, body, path, endpoint).await?;
        let (head, body) = self.upstream.call(request.map(http::full), None).await?.into_parts();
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
