//! What a gate or a facilitator tells its operator. `docs/monitoring.md` describes each figure.

use std::{
    fmt,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use meterline_keeper::Exposure;
use meterline_monitor::Sheet;
use meterline_protocol::Amount;
use prometheus_client::metrics::{
    counter::Counter,
    family::Family,
    gauge::{ConstGauge, Gauge},
    histogram::Histogram,
};

use crate::{Basis, Outcome, till::Decider};

/// A sync that has taken this long means that the disk has stalled.
const STALLED_SYNC: Duration = Duration::from_secs(5);
/// A hub counts as being at its cap when less than one part in this many is left.
const CAP_PARTS: u64 = 100;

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
    pub(crate) till: Arc<Decider>,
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

impl Vitals {
    /// Why no payment through this hub can be taken just now, if none can.
    fn obstacle(&self, exposure: &Exposure) -> Option<&'static str> {
        let Decider { keeper, book, closed_hubs, silent_hubs, .. } = &*self.till;
        if exposure.is_frozen {
            Some("is frozen")
        } else if let Some(why) = closed_hubs.all().remove(&exposure.hub) {
            Some(why)
        } else if exposure.room.0 <= exposure.cap.0 / CAP_PARTS {
            Some("has no room under the cap")
        } else if keeper.provider().is_unreachable(exposure.hub) {
            Some("cannot be reached")
        } else if silent_hubs.lock().contains(&exposure.hub) {
            Some("does not answer payments")
        } else if book.is_full(exposure.hub) {
            Some("has too many undecided payments")
        } else {
            None
        }
    }
}

impl meterline_monitor::Vitals for Vitals {
    /// An instance is ready while the payers of at least one hub can pay it.
    fn hindrance(&self) -> Option<String> {
        let Decider { keeper, figures, closed_hubs, .. } = &*self.till;
        if figures.stopping.load(Relaxed) {
            return Some("is stopping".into());
        }
        if keeper.store().sync_delay() > STALLED_SYNC {
            return Some("is waiting for its disk".into());
        }
        let closed = closed_hubs.all();
        let mut obstacles = closed.clone();
        for exposure in keeper.exposure() {
            obstacles.insert(exposure.hub, self.obstacle(&exposure)?);
        }
        let are_all_closed = obstacles.len() == closed.len();
        if obstacles.is_empty() || (are_all_closed && closed_hubs.has_alternative()) {
            return None;
        }
        let mut reasons =
            Vec::from_iter(obstacles.iter().map(|(hub, why)| format!("hub {hub} {why}")));
        reasons.extend(keeper.sharing_trouble());
        Some(format!("can take no payment: {}", reasons.join("; ")))
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let Figures { payments, waits, received, .. } = &*self.till.figures;
        sheet.one("till_payments", "Payments, by `paid` or their error's code", &payments.0)?;
        sheet.one("till_wait_seconds", "From a payment's arrival to its outcome", waits)?;
        sheet.one("till_received", "The steps of all receipted payments", received)?;
        let totals = self.till.book.totals();
        let recovering = self.till.keeper.recovering();
        sheet.gauges(&[
            ("till_owed", "Receipted, and not yet worked for", totals.owed.0 as f64),
            ("till_undecided", "Payments whose outcome is not known yet", totals.undecided as f64),
            ("till_recovering", "Of those, the ones that no hub can answer", recovering as f64),
        ])?;
        if let Some(balance) = self.till.keeper.fee_balance() {
            sheet.gauges(&[(
                "till_fee_balance",
                "What the hot key has for fees",
                balance.0 as f64,
            )])?;
        }
        let hubs = self.till.keeper.exposure();
        let by_hub = |value: &dyn Fn(&Exposure) -> Amount| {
            let gauge = |it: &Exposure| (it.hub.to_string(), ConstGauge::new(value(it).0 as f64));
            Vec::from_iter(hubs.iter().map(gauge))
        };
        let is_blocked = by_hub(&|it| Amount(self.obstacle(it).is_some().into()));
        sheet.family("till_exposed", "Taken, and in no root", "hub", by_hub(&|it| it.amount))?;
        sheet.family("till_cap", "The most that may be exposed", "hub", by_hub(&|it| it.cap))?;
        sheet.family("till_blocked", "1 if no payment can be taken", "hub", is_blocked)?;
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
