//! A validator's health and metrics.

use std::fmt;

use meterline_metrics::{Sheet, Vitals};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};

use crate::{HubVitals, Vitals as ValidatorVitals};

/// A metric's name, its meaning, and how to read it for one hub.
type HubMetric<T> = (&'static str, &'static str, fn(&HubVitals) -> T);

const GAUGES: [HubMetric<f64>; 7] = [
    ("validator_newest_epoch", "The newest root on the ledger", |hub| hub.status.newest.0.into()),
    ("validator_held_epoch", "The newest root that it holds", |hub| hub.status.held.0.into()),
    ("validator_faulty", "1 if it may have lost a signed root", |hub| hub.status.faulty.into()),
    ("validator_store_failing", "1 while it cannot write or read its store", |hub| {
        hub.store_error.is_some().into()
    }),
    ("validator_store_bytes", "The size of its store", |hub| hub.store_bytes as f64),
    ("validator_pairs", "Pairs in the root that it holds", |hub| hub.pairs as f64),
    ("validator_check_seconds", "How long the last root took", |hub| {
        hub.counters.last_check.as_secs_f64()
    }),
];

const COUNTERS: [HubMetric<u64>; 4] = [
    ("validator_roots_signed", "Roots checked and signed", |hub| hub.counters.roots_signed),
    ("validator_false_roots", "Roots refused as false", |hub| hub.counters.false_roots),
    ("validator_refills", "Refills completed", |hub| hub.counters.refills),
    ("validator_received_bytes", "Bytes of offers and refills", |hub| hub.counters.bytes_received),
];

impl Vitals for ValidatorVitals {
    fn hindrance(&self) -> Option<String> {
        let problems = self.problems();
        (!problems.is_empty()).then(|| problems.join("; "))
    }

    fn listeners(&self) -> &[meterline_listener::Report] {
        &self.listeners
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let help = "1 unless it counts as a fault for one of its hubs";
        sheet.gauges(&[("validator_healthy", help, self.is_healthy().into())])?;
        if let Some(age) = self.ledger_age {
            let help = "How long ago it last read a new block";
            sheet.gauges(&[("validator_ledger_age_seconds", help, age.as_secs_f64())])?;
        }
        let hubs = || self.hubs.iter().map(|hub| (hub.status.hub.to_string(), hub));
        for (name, help, read) in GAUGES {
            sheet.family(
                name,
                help,
                "hub",
                hubs().map(|(id, hub)| (id, ConstGauge::new(read(hub)))),
            )?;
        }
        for (name, help, read) in COUNTERS {
            let counters = hubs().map(|(id, hub)| (id, ConstCounter::new(read(hub))));
            sheet.family(name, help, "hub", counters)?;
        }
        meterline_metrics::measure_listeners(&self.listeners, sheet)?;
        let replies = [("answered", self.proofs.answered), ("denied", self.proofs.denied)];
        let replies = replies.map(|(outcome, count)| (outcome, ConstCounter::new(count)));
        sheet.family("validator_proof_replies", "The proof listener's replies", "outcome", replies)
    }
}
