//! The counters that requests keep. `docs/monitoring.md` describes each one.

use prometheus_client::metrics::{
    counter::Counter, family::Family, gauge::Gauge, histogram::Histogram,
};

use crate::{
    billing::{Basis, Outcome},
    failure::Failure,
};

/// In seconds. The last ones are for failovers.
const LATENCY_BUCKETS: [f64; 13] =
    [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1., 3., 10., 25.];

/// Counts by a label whose few values are our own.
pub struct Outcomes(pub Family<[(&'static str, &'static str); 1], Counter>);

pub struct PaymentMetrics {
    pub payments: Outcomes,
    pub latency: Histogram,
}

pub struct GateMetrics {
    pub streams: Gauge,
    pub ends: Outcomes,
    pub calls: Outcomes,
    pub tokens: Counter,
    pub pauses: Counter,
    pub silences: Counter,
}

impl Outcomes {
    /// Each series starts at zero, since Prometheus's `rate` misses the rise that creates one.
    fn new(outcomes: impl IntoIterator<Item = &'static str>) -> Self {
        let family = Family::default();
        outcomes.into_iter().for_each(|it| drop(family.get_or_create(&[("outcome", it)])));
        Self(family)
    }

    pub fn count(&self, outcome: &'static str) {
        self.0.get_or_create(&[("outcome", outcome)]).inc();
    }
}

impl Default for PaymentMetrics {
    fn default() -> Self {
        let payments = Outcomes::new(Failure::CODES.into_iter().chain(["paid"]));
        Self { payments, latency: Histogram::new(LATENCY_BUCKETS) }
    }
}

impl Default for GateMetrics {
    fn default() -> Self {
        let ends = Outcomes::new([
            "done",
            "hung_up",
            "payment_declined",
            "payment_timeout",
            "upstream_failed",
            "meterline_closed",
            "settlement_pending",
        ]);
        let calls = Outcomes::new(["reported", "estimated", "none"]);
        let (streams, tokens, pauses, silences) = Default::default();
        Self { streams, ends, calls, tokens, pauses, silences }
    }
}

impl GateMetrics {
    pub fn count_call(&self, outcome: &Outcome) {
        self.calls.count(match outcome.basis {
            Basis::Reported => "reported",
            Basis::Estimated => "estimated",
            Basis::None => "none",
        });
        self.tokens.inc_by(outcome.usage.output);
    }
}
