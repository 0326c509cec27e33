//! What a gate or a facilitator tells its operator. `docs/monitoring.md` describes each figure.

use std::{fmt, sync::Arc, time::Duration};

use meterline_keeper::Exposure;
use meterline_metrics::Sheet;
use meterline_orders::MAX_ATTEMPTS_PER_HUB;
use meterline_payments::Health;
use meterline_protocol::{Amount, HubId};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};

use crate::{
    instance::Instance,
    metrics::{GateMetrics, PaymentMetrics},
};

/// A sync that has taken this long means that the disk has stalled.
const STALLED_SYNC: Duration = Duration::from_secs(5);
/// A hub counts as being at its cap when less than one part in this many is left.
const CAP_PARTS: u64 = 100;

/// A view of a running gate or facilitator, for [`meterline_metrics::expose`].
#[derive(Clone)]
pub struct Vitals {
    pub(crate) instance: Arc<Instance>,
    pub(crate) gate: Option<Arc<GateMetrics>>,
}

impl Vitals {
    /// Whether another instance might take a payment at one of `hubs` that this one cannot.
    pub(crate) fn shuns(&self, hubs: impl Fn(HubId) -> bool) -> bool {
        let Instance { keeper, processor, .. } = &*self.instance;
        let is_cut_off = |it: &Exposure| {
            hubs(it.hub) && !it.is_frozen && keeper.provider().is_unreachable(it.hub)
        };
        processor.shunned_hubs().into_iter().any(&hubs) || keeper.exposure().iter().any(is_cut_off)
    }

    /// Why no payment through this hub can be taken just now, if none can.
    fn obstacle(&self, exposure: &Exposure, health: &Health) -> Option<&'static str> {
        let Instance { keeper, closed_hubs, .. } = &*self.instance;
        if exposure.is_frozen {
            Some("is frozen")
        } else if let Some(why) = closed_hubs.all().remove(&exposure.hub) {
            Some(why)
        } else if exposure.room.0 <= exposure.cap.0 / CAP_PARTS {
            Some("has no room under the cap")
        } else if keeper.provider().is_unreachable(exposure.hub) {
            Some("cannot be reached")
        } else if health.silent_hubs.contains(&exposure.hub) {
            Some("does not answer payments")
        } else if health.attempts.get(&exposure.hub) >= Some(&MAX_ATTEMPTS_PER_HUB) {
            Some("has too many undecided payments")
        } else {
            None
        }
    }
}

impl meterline_metrics::Vitals for Vitals {
    /// An instance is ready while its store works, and the payers of at least one hub can pay it.
    fn hindrance(&self) -> Option<String> {
        let Instance { keeper, processor, closed_hubs, .. } = &*self.instance;
        let health = processor.health();
        if self.instance.is_stopping() {
            return Some("is stopping".into());
        }
        if let Some(why) = &health.store_trouble {
            return Some(format!("cannot use its store: {why}"));
        }
        if let Err(why) = keeper.check_refunds_are_ours() {
            return Some(format!("has stopped selling: {why}"));
        }
        if self.instance.sync_delay() > STALLED_SYNC {
            return Some("is waiting for its disk".into());
        }
        let closed = closed_hubs.all();
        let mut obstacles = closed.clone();
        for exposure in keeper.exposure() {
            obstacles.insert(exposure.hub, self.obstacle(&exposure, &health)?);
        }
        let are_all_closed = obstacles.len() == closed.len();
        if obstacles.is_empty() || (are_all_closed && closed_hubs.has_alternative()) {
            return None;
        }
        let reasons = Vec::from_iter(obstacles.iter().map(|(hub, why)| format!("hub {hub} {why}")));
        Some(format!("can take no payment: {}", reasons.join("; ")))
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let Instance { keeper, processor, metrics, .. } = &*self.instance;
        let (PaymentMetrics { payments, latency }, health) = (metrics, processor.health());
        sheet.one("till_payments", "Payments, by `paid` or their error's code", &payments.0)?;
        sheet.one("till_wait_seconds", "From an order's arrival to its outcome", latency)?;
        let [received, unpaid] =
            [health.received, health.written_off].map(|amount| ConstCounter::new(amount.0));
        sheet.one("till_received", "All that was added to payers' balances", &received)?;
        let undecided: usize = health.attempts.values().sum();
        let has_no_store =
            health.store_trouble.is_some() || self.instance.sync_delay() > STALLED_SYNC;
        sheet.gauges(&[
            ("till_store_down", "1 if the store fails or has stalled", has_no_store.into()),
            ("till_owed", "Receipted, and not yet worked for", health.unspent.0 as f64),
            ("till_undecided", "Payments whose outcome is not known yet", undecided as f64),
            ("till_recovering", "Of those, the overdue ones", health.overdue_attempts as f64),
        ])?;
        if let Some(Amount(balance)) = keeper.fee_balance() {
            let balance = balance as f64;
            sheet.gauges(&[("till_fee_balance", "What the hot key has for fees", balance)])?;
        }
        let refunds = keeper.refund_vitals();
        let [float, at_ceiling, unfunded, unsigned] = [
            refunds.float,
            refunds.waiting.for_ceiling,
            refunds.waiting.for_float.saturating_add(refunds.waiting.for_fees),
            refunds.unsigned,
        ]
        .map(|it| it.0 as f64);
        let lacks_fees = keeper.lacks_fees_for_new_pairs().into();
        sheet.gauges(&[
            ("till_lacks_fees", "1 if the hot key has no fee for another open pair", lacks_fees),
            ("till_float", "What the ledger holds for refunds", float),
            ("till_refunds_at_ceiling", "Refunds that wait for the daily ceiling", at_ceiling),
            ("till_refunds_unfunded", "Refunds that wait for the float, or for fees", unfunded),
            (
                "till_refunds_unsigned",
                "Refunds from the float that this store did not sign",
                unsigned,
            ),
        ])?;
        let hubs = keeper.exposure();
        let by_hub = |value: &dyn Fn(&Exposure) -> Amount| {
            let gauge = |it: &Exposure| (it.hub.to_string(), ConstGauge::new(value(it).0 as f64));
            Vec::from_iter(hubs.iter().map(gauge))
        };
        let is_blocked = by_hub(&|it| Amount(self.obstacle(it, &health).is_some().into()));
        sheet.family("till_exposed", "Taken, and in no root", "hub", by_hub(&|it| it.amount))?;
        sheet.family("till_cap", "The most that may be exposed", "hub", by_hub(&|it| it.cap))?;
        sheet.family("till_blocked", "1 if no payment can be taken", "hub", is_blocked)?;
        let closed = self.instance.closed_hubs.all();
        let has_ended = by_hub(&|it| Amount((it.is_frozen || closed.contains_key(&it.hub)).into()));
        sheet.family("till_hub_ended", "1 if it is frozen or drained", "hub", has_ended)?;
        let Some(gate) = &self.gate else { return Ok(()) };
        sheet.one("gate_streams", "Streams under way", &gate.streams)?;
        sheet.one("gate_stream_ends", "Streams that have ended, by how", &gate.ends.0)?;
        sheet.one("gate_calls", "Model calls, by the basis of their bill", &gate.calls.0)?;
        sheet.one("gate_tokens", "Tokens of output on all bills", &gate.tokens)?;
        sheet.one("gate_unpaid", "The cost of work that was done and not paid for", &unpaid)?;
        sheet.one("gate_pauses", "Times that a stream ran out of money", &gate.pauses)?;
        sheet.one("gate_upstream_failures", "Requests that the API did not answer", &gate.silences)
    }
}
