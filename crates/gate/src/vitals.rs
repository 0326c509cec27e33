//! What a gate or a facilitator tells its operator. `docs/monitoring.md` describes each figure.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use meterline_keeper::Keeper;
use meterline_monitor::Sheet;
use meterline_protocol::Amount;
use prometheus_client::metrics::{
    counter::Counter,
    family::Family,
    gauge::{ConstGauge, Gauge},
    histogram::Histogram,
};

use crate::{Basis, Outcome, till::Book};

/// In seconds. The last ones are for failovers.
const WAITS: [f64; 13] = [0.001, 0.002, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1., 3., 10., 25.];

/// Counts by a label whose few values are our own.
#[derive(Default)]
pub(crate) struct Tally(Family<[(&'static str, &'static str); 1], Counter>);

pub(crate) struct Figures {
    pub stopping: AtomicBool,
    pub payments: Tally,
    pub waits: Histogram,
    pub received: Counter,
}

#[derive(Default)]
pub(crate) struct GateFigures {
    pub streams: Gauge,
    pub ends: Tally,
    pub calls: Tally,
    pub tokens: Counter,
    pub unpaid: Counter,
    pub pauses: Counter,
    pub silences: Counter,
}

/// A view of a running gate or facilitator, for [`meterline_monitor::expose`].
#[derive(Clone)]
pub struct Vitals {
    pub(crate) keeper: Keeper,
    pub(crate) book: Book,
    pub(crate) till: Arc<Figures>,
    pub(crate) gate: Option<Arc<GateFigures>>,
}

impl GateFigures {
    pub fn count_call(&self, outcome: &Outcome, unpaid: Amount) {
        self.calls.count(match outcome.basis {
            Basis::Reported => "reported",
            Basis::Estimated => "estimated",
            Basis::None => "none",
        });
        self.tokens.inc_by(outcome.usage.output);
        self.unpaid.inc_by(unpaid.0);
    }
}

impl Tally {
    pub fn count(&self, outcome: &'static str) {
        self.0.get_or_create(&[("outcome", outcome)]).inc();
    }
}

impl Default for Figures {
    fn default() -> Self {
        let (stopping, payments, received) = Default::default();
        Self { stopping, payments, waits: Histogram::new(WAITS), received }
    }
}

impl meterline_monitor::Vitals for Vitals {
    /// A hub that is away is away for every instance, and the other hubs' payers can still pay.
    fn hindrance(&self) -> Option<String> {
        self.till.stopping.load(Relaxed).then(|| "is stopping".into())
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let Figures { payments, waits, received, .. } = &*self.till;
        sheet.one("till_payments", "Payments, by `paid` or their error's code", &payments.0)?;
        sheet.one("till_wait_seconds", "From a payment's arrival to its outcome", waits)?;
        sheet.one("till_received", "The steps of all receipted payments", received)?;
        let (owed, attempts, doubts) = self.book.totals();
        sheet.gauges(&[
            ("till_owed", "Receipted, and not yet worked for", owed.0 as f64),
            ("till_undecided", "Payments whose outcome is not known yet", attempts as f64),
            ("till_doubts", "Refused payments of which a copy may yet land", doubts as f64),
            ("till_cap", "The most that it risks at one hub", self.keeper.policy().cap.0 as f64),
        ])?;
        let exposure = self.keeper.exposure().into_iter();
        let exposure = exposure.map(|(hub, sum)| (hub.to_string(), ConstGauge::new(sum.0 as f64)));
        sheet.family("till_exposed", "Receipted, and in no final root", "hub", exposure)?;
        let Some(gate) = &self.gate else { return Ok(()) };
        sheet.one("gate_streams", "Streams under way", &gate.streams)?;
        sheet.one("gate_stream_ends", "Streams that have ended, by how", &gate.ends.0)?;
        sheet.one("gate_calls", "Model calls, by the basis of their bill", &gate.calls.0)?;
        sheet.one("gate_tokens", "Tokens of output on all bills", &gate.tokens)?;
        sheet.one(
            "gate_unpaid",
            "The cost of work that was done and not paid for",
            &gate.unpaid,
        )?;
        sheet.one("gate_pauses", "Times that a stream ran out of money", &gate.pauses)?;
        sheet.one("gate_upstream_failures", "Requests that the API did not answer", &gate.silences)
    }
}
