//! Tells a wallet whose request is silent whether a hung instance may have it.
//!
//! A wallet cannot tell that from slow work, and a load balancer cannot take a request back. While
//! every instance renews its lease the answer is to wait, so a slow hub or API causes no copies.

use std::time::Duration;

use hyper::{StatusCode, Uri, header::CACHE_CONTROL};
use meterline_keeper::Storage;
use meterline_orders::{CallId, Closed, Command, Ending, Verdict};
use meterline_protocol::PublicKey;
use tokio::{
    sync::{Mutex, Semaphore},
    time::Instant,
};

use super::{Gate, busy};
use crate::{http::Response, x402};

/// For how long one look at the leases serves all probes.
const LOOK_INTERVAL: Duration = Duration::from_millis(250);
/// Anyone can send them.
const MAX_AT_ONCE: usize = 256;

pub struct Probes {
    places: Semaphore,
    has_silent_instance: Mutex<Option<(bool, Instant)>>,
}

impl Probes {
    pub fn new() -> Self {
        Self { places: Semaphore::new(MAX_AT_ONCE), has_silent_instance: Mutex::default() }
    }
}

pub fn in_query(uri: &Uri) -> Option<(PublicKey, CallId)> {
    let (signer, call) = uri.query()?.strip_prefix(x402::PROBE_QUERY)?.split_once('.')?;
    Some((signer.parse().ok()?, call.parse().ok()?))
}

/// Only a call's row keeps a copy from running too.
pub fn refuse_copy() -> Response {
    busy("a request that is not paid for is not repeated")
}

impl Gate {
    pub(super) async fn answer_probe(&self, (signer, call): (PublicKey, CallId)) -> Response {
        let Some(advice) = self.advise(signer, call).await else {
            return busy("the store was not asked, or did not answer");
        };
        let head = hyper::Response::builder().status(StatusCode::NO_CONTENT);
        let head = head.header(CACHE_CONTROL, "no-store").header(x402::PROBE, advice);
        head.body(Default::default()).expect("it is well formed")
    }

    async fn advise(&self, signer: PublicKey, call: CallId) -> Option<&'static str> {
        let _place = self.probes.places.try_acquire().ok()?;
        if !self.has_silent_instance().await? {
            return Some("wait");
        }
        let reply =
            self.instance.keeper.orders().run(signer, Command::Read { call }, None).await.ok()?;
        Some(match reply.verdict {
            Verdict::NotStarted => "repeat",
            Verdict::Running(_)
            | Verdict::Closed {
                closed: Closed { ending: Ending::Finished, has_answer: false, .. },
                ..
            } => "running",
            _ => "retry",
        })
    }

    async fn has_silent_instance(&self) -> Option<bool> {
        let Storage::Postgres(database) = self.instance.keeper.store() else { return Some(false) };
        let mut known = self.probes.has_silent_instance.lock().await;
        if known.is_none_or(|(_, at)| at.elapsed() >= LOOK_INTERVAL) {
            *known = Some((database.has_silent_instance().await.ok()?, Instant::now()));
        }
        known.map(|it| it.0)
    }
}
