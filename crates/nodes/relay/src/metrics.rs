//! A relay's health and metrics.

use std::fmt;

use meterline_metrics::{Sheet, Vitals};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};

use crate::{HubVitals, Vitals as RelayVitals};

/// A metric's name, its meaning, and how to read it for one hub.
type HubMetric<T> = (&'static str, &'static str, fn(&HubVitals) -> T);

const GAUGES: [HubMetric<f64>; 2] = [
    ("relay_links", "Links that have a connection", |hub| hub.connected_links as f64),
    ("relay_backlog", "Vouchers that wait to be sent to the hub", |hub| hub.backlog as f64),
];

const COUNTERS: [HubMetric<u64>; 4] = [
    ("relay_receipted", "Vouchers that were answered with a receipt", |hub| hub.receipted),
    ("relay_refused", "Vouchers that the hub refused", |hub| hub.refused),
    ("relay_again", "Vouchers that their providers must send again", |hub| hub.again),
    ("relay_resent", "Vouchers that it sent to the hub more than once", |hub| hub.resent),
];

impl Vitals for RelayVitals {
    fn hindrance(&self) -> Option<String> {
        self.problem().map(String::from)
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        sheet.gauges(&[(
            "relay_healthy",
            "1 if it can serve providers",
            self.problem().is_none().into(),
        )])?;
        let hubs = || self.hubs.iter().map(|hub| (hub.hub.to_string(), hub));
        for (name, help, read) in GAUGES {
            let gauges = hubs().map(|(id, hub)| (id, ConstGauge::new(read(hub))));
            sheet.family(name, help, "hub", gauges)?;
        }
        for (name, help, read) in COUNTERS {
            let counters = hubs().map(|(id, hub)| (id, ConstCounter::new(read(hub))));
            sheet.family(name, help, "hub", counters)?;
        }
        Ok(())
    }
}
