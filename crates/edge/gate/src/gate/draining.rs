//! Finds out whether the API's server discards a body that its handler has not read.
//!
//! HTTP demands that, or a close. A server that does neither takes the body for the start of the
//! next request, so no request may follow a body there. This is never what stops smuggling: a body
//! that [may hold a request](super::framing::may_hold_request) ends its connection at any server.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use tokio::time::sleep;

use super::TICK;

/// No handler serves it, so none reads a body that is sent there.
pub const PATH: &str = "/.well-known/meterline-bodies";
/// An API is asked only once this many requests could have gained from it.
const WORTH_ASKING: usize = 16;
/// Another server may take the API's place, so it is asked again.
const INTERVAL: Duration = Duration::from_secs(60);

pub struct Draining {
    /// Whether the provider has said so.
    is_promised: bool,
    is_shown: AtomicBool,
    /// How many requests have had a body since the API was last asked.
    bodies: AtomicUsize,
}

impl Draining {
    pub fn new(is_promised: bool) -> Self {
        Self { is_promised, is_shown: false.into(), bodies: 0.into() }
    }

    pub fn is_known(&self) -> bool {
        self.is_promised || self.is_shown.load(Relaxed)
    }

    pub fn note_body(&self) {
        if !self.is_promised && self.bodies.load(Relaxed) < WORTH_ASKING {
            self.bodies.fetch_add(1, Relaxed);
        }
    }

    /// `ask` gives `None` if the API did not answer at all.
    pub async fn keep_asking<F: Future<Output = Option<bool>>>(
        &self,
        ask: impl Fn() -> F,
    ) -> Infallible {
        let mut known = None;
        loop {
            while self.bodies.load(Relaxed) < WORTH_ASKING {
                sleep(TICK).await;
            }
            self.bodies.store(0, Relaxed);
            if let Some(drains) = ask().await.filter(|it| known.replace(*it) != Some(*it)) {
                self.is_shown.store(drains, Relaxed);
                let what =
                    if drains { "share their connections" } else { "need a connection each" };
                tracing::info!(drains, "requests to the API that have a body {what}");
            }
            sleep(INTERVAL).await;
        }
    }
}
