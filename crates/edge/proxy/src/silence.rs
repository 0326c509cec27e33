//! Gets an order past a hung instance. This is "Silent requests" in `docs/x402.md`.

use std::{pin::pin, time::Duration};

use futures_util::{StreamExt, stream::FuturesUnordered};
use hyper::{Method, header::HeaderValue};
use meterline_gate::{shared::Answer, x402};
use meterline_wallet::{Lost, Response, Target, decides};
use serde_json::Value;
use tokio::time::{sleep, timeout};

use crate::upstream::Forwarder;

/// The silence before a probe, and how long one may take. In a fault the pauses are half of it.
const PROBE_AFTER: Duration = Duration::from_secs(2);
/// An upload at this rate is no silence.
const BYTES_PER_SECOND: usize = 64 << 10;
const MAX_COPIES: u32 = 4;

impl Forwarder {
    pub(crate) async fn send_watched(
        &self,
        target: Target,
        payment: HeaderValue,
    ) -> Result<Response<Answer>, Lost> {
        let send = async |is_copy: bool| {
            let mut request = self.request(target)?;
            request.headers_mut().insert(x402::SIGNATURE, payment.clone());
            request.headers_mut().extend(is_copy.then_some((x402::COPY, HeaderValue::from(1))));
            let response = self.upstream.exchange(request).await?;
            match is_copy && !response.headers().contains_key(x402::RESPONSE) {
                true => Err(Lost::Broken("a copy was turned away".into())),
                false => Ok(response),
            }
        };
        let upload_s = if target == Target::Call { self.body.len() / BYTES_PER_SECOND } else { 0 };
        let first = PROBE_AFTER + Duration::from_secs(upload_s as u64);
        let mut advice = pin!(self.advice(first, &payment, 0));
        let (mut pending, mut copies) = (FuturesUnordered::from_iter([send(false)]), 0);
        while !pending.is_empty() {
            tokio::select! {
                biased;
                Some(response) = pending.next() => {
                    let (response, is_decided) = decides(response, target);
                    if is_decided || copies == 0 {
                        return response;
                    }
                }
                told = &mut advice => {
                    let repeats = told == "repeat" || (told == "running" && target != Target::Call);
                    if told == "retry" {
                        break;
                    } else if repeats && copies < MAX_COPIES {
                        pending.push(send(true));
                        copies += 1;
                    }
                    let pause = if told == "wait" { PROBE_AFTER } else { PROBE_AFTER / 2 };
                    advice.set(self.advice(pause, &payment, copies));
                }
            }
        }
        Err(Lost::Broken("the request has reached an instance that hangs".into()))
    }

    async fn advice(&self, pause: Duration, payment: &HeaderValue, copies: u32) -> HeaderValue {
        sleep(pause).await;
        // A load balancer that takes turns could give every probe to one instance, and every copy to the other.
        if copies % 2 == 1 {
            return HeaderValue::from_static("repeat");
        }
        let Some(query) = probe_query(payment) else { return std::future::pending().await };
        let probe = async { self.upstream.exchange(self.follow_up(Method::GET, &query)?).await };
        let response = timeout(PROBE_AFTER, Box::pin(probe)).await.ok().and_then(Result::ok);
        response
            .and_then(|it| it.headers().get(x402::PROBE).cloned())
            .unwrap_or(HeaderValue::from_static(""))
    }
}

fn probe_query(payment: &HeaderValue) -> Option<String> {
    let payment: Value = x402::from_header(payment).ok()?;
    let order = &payment["payload"]["order"];
    let query =
        format!("{}{}.{}", x402::PROBE_QUERY, order["key"].as_str()?, order["call"].as_str()?);
    (payment["accepted"]["extra"]["takesProbes"] == true).then_some(query)
}
