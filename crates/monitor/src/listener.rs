//! The metrics of a node's listeners: what each class of callers uses, and who is throttled.

use std::fmt;

use meterline_listener::{Class, ClassReport, Listening, Reason, Report};
use prometheus_client::metrics::{counter::ConstCounter, gauge::ConstGauge};

use crate::{Sheet, Vitals};

impl<V: Vitals> Vitals for Listening<V> {
    fn hindrance(&self) -> Option<String> {
        self.node.hindrance()
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        self.node.measure(sheet)?;
        measure(&self.listeners, sheet)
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

pub(crate) fn measure(ports: &[Report], sheet: &mut Sheet) -> fmt::Result {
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

    let evictions = classes().flat_map(|(port, class, used)| {
        [(Reason::Places, used.evicted_for_places), (Reason::Bytes, used.evicted_for_bytes)].map(
            |(reason, count)| ([port.name, class.name(), reason.name()], ConstCounter::new(count)),
        )
    });
    let help = "Connections closed to make room";
    sheet.table("listener_evictions", help, ["port", "class", "reason"], evictions)?;

    let throttled = ports.iter().flat_map(|port| {
        port.throttled.iter().map(|(caller, reason, count)| {
            let labels = [port.name.into(), caller.to_string(), reason.name().into()];
            (labels, ConstGauge::new(count as f64))
        })
    });
    let help = "How often, at least, the most throttled callers were throttled";
    sheet.table("listener_throttled", help, ["port", "caller", "reason"], throttled)
}
