//! The metrics of a node's listeners: what each class of callers uses, and who is throttled.

use std::fmt;

use meterline_listener::{Class, ClassReport, Listening, Reason, Report};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};
use serde::{Deserialize, Serialize};

use crate::{Sheet, Vitals};

impl<V: Vitals> Vitals for Listening<V> {
    fn hindrance(&self) -> Option<String> {
        self.node.hindrance()
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        self.node.measure(sheet)?;
        measure(&self.listeners, sheet)
    }

    fn listeners(&self) -> &[Report] {
        &self.listeners
    }
}

/// A metric's name, its meaning, and how to read it for one class of one listener.
type ClassMetric = (&'static str, &'static str, fn(&Report, Class, &ClassReport) -> f64);

const GAUGES: [ClassMetric; 4] = [
    ("listener_connections", "Open connections", |_, _, used| used.connections as f64),
    ("listener_reserved_connections", "The places that a class is sure of", |port, class, _| {
        (port.max_connections * class.eighths() / 8) as f64
    }),
    ("listener_buffer_bytes", "Bytes in buffers and queues", |_, _, used| used.bytes as f64),
    ("listener_reserved_bytes", "The bytes that a class is sure of", |port, class, _| {
        (port.max_bytes / 8 * class.eighths()) as f64
    }),
];

const COUNTERS: [ClassMetric; 2] = [
    ("listener_run_seconds", "Time that connections ran", |_, _, used| used.ran.as_secs_f64()),
    ("listener_wait_seconds", "Time that connections waited for their turns", |_, _, used| {
        used.waited.as_secs_f64()
    }),
];

pub fn measure(ports: &[Report], sheet: &mut Sheet) -> fmt::Result {
    let classes = || {
        ports.iter().flat_map(|port| {
            Class::ALL.into_iter().zip(&port.classes).map(move |(class, used)| (port, class, used))
        })
    };
    let values = |read: fn(&Report, Class, &ClassReport) -> f64| {
        classes()
            .map(move |(port, class, used)| ([port.name, class.name()], read(port, class, used)))
    };
    for (name, help, read) in GAUGES {
        let gauges = values(read).map(|(labels, value)| (labels, ConstGauge::new(value)));
        sheet.table(name, help, ["port", "class"], gauges)?;
    }
    for (name, help, read) in COUNTERS {
        let counters = values(read).map(|(labels, value)| (labels, ConstCounter::new(value)));
        sheet.table(name, help, ["port", "class"], counters)?;
    }

    let accepted = ports.iter().map(|port| (port.name, ConstCounter::new(port.accepted)));
    sheet.family("listener_accepted", "Connections accepted", "port", accepted)?;

    let throttles = classes().flat_map(|(port, class, used)| {
        Reason::ALL.into_iter().zip(used.throttles).map(move |(reason, count)| {
            ([port.name, class.name(), reason.name()], ConstCounter::new(count))
        })
    });
    let help = "How often a class's callers got less than they asked for";
    sheet.table("listener_throttles", help, ["port", "class", "reason"], throttles)?;

    let throttled =
        throttled(ports).into_iter().map(|Throttled { port, caller, reason, times }| {
            ([port, caller, reason], ConstGauge::new(times as f64))
        });
    let help = "How often, at least, the most throttled callers were throttled lately";
    sheet.table("listener_throttled", help, ["port", "caller", "reason"], throttled)
}

/// One row of a node's `/throttled` page.
#[derive(Debug, Serialize, Deserialize)]
pub struct Throttled {
    pub port: String,
    pub caller: String,
    pub reason: String,
    /// It happened at least this often in the last 10 to 20 s.
    pub times: u64,
}

pub(crate) fn throttled(ports: &[Report]) -> Vec<Throttled> {
    let mut rows = Vec::new();
    for port in ports {
        rows.extend(port.throttled.iter().map(|throttled| Throttled {
            port: port.name.into(),
            caller: throttled.caller.to_string(),
            reason: throttled.reason.name().into(),
            times: throttled.times,
        }));
    }
    rows
}
