//! What each fault cost, and whether any cost more than is promised.

use std::time::Duration;

use meterline_protocol::HubId;
use serde::Serialize;

use super::Evidence;
use crate::{
    check::{
        Promise,
        failover::{self, Disturbance},
    },
    faults::Span,
    tally::PROMISED,
    time::{Clock, Micros, seconds},
};

/// A fault on one group, whoever dealt it.
pub struct Struck {
    /// The fault's place in the workload. One that strikes every hub appears once for each.
    pub number: usize,
    pub what: String,
    /// Those whose service it could disturb.
    pub hubs: Vec<HubId>,
    /// Its start and its end.
    pub events: [Micros; 2],
    /// The replicas of those hubs that it took out of the majority, and when each was sound again.
    pub impaired: Vec<(u8, Micros)>,
    /// The longest time from a node's start until it served. `None` if one never did.
    pub rejoin: Option<Duration>,
}

impl Struck {
    pub fn new(span: &Span, clock: Clock) -> Self {
        let time = |at: Option<_>| at.map_or(Micros::MAX, |at| clock.of_instant(at));
        Self {
            number: span.number,
            what: format!("{:?} {}", span.action, span.nodes.join(" ")),
            hubs: span.hubs.clone(),
            events: [span.began, span.ended].map(|at| clock.of_instant(at)),
            impaired: span.impaired.iter().map(|(replica, at)| (*replica, time(*at))).collect(),
            rejoin: span.rejoin,
        }
    }
}

#[derive(Serialize)]
pub struct FaultReport {
    pub what: String,
    pub began_s: f64,
    pub ended_s: f64,
    /// From its start, and from its end.
    pub outage_s: [Option<f64>; 2],
    /// The longest that a voucher had been waiting, from its start until the next fault's. `None` is endless.
    pub longest_wait_ms: Option<f64>,
    /// The longest time from a node's start until it served again. Zero if none was started.
    pub rejoin_s: Option<f64>,
}

impl Evidence<'_> {
    /// One row for each of the workload's faults, with the worst figures of the groups that it struck.
    pub(super) fn fault_reports(&self) -> Vec<FaultReport> {
        let report = |struck: &[Struck]| {
            let outage = |event: usize| {
                let of_group = |it: &Struck| {
                    worst(it.hubs.iter().map(|hub| self.outage(*hub, it.events[event])))
                };
                worst(struck.iter().map(of_group)).map(seconds)
            };
            let began = struck[0].events[0];
            let next = self.faults.iter().filter(|it| it.number != struck[0].number);
            let next = next.map(|it| it.events[0]).filter(|at| *at > began).min();
            let longest_wait = |hub: &HubId| {
                self.harvest.tally.longest_wait(hub.0.into(), began..next.unwrap_or(Micros::MAX))
            };
            let longest_wait = worst(struck.iter().flat_map(|it| &it.hubs).map(longest_wait));
            let what: Vec<_> = struck.iter().map(|it| it.what.as_str()).collect();
            FaultReport {
                what: what.join(", "),
                began_s: self.since_warmup(struck[0].events[0]),
                ended_s: self.since_warmup(struck[0].events[1]),
                outage_s: [outage(0), outage(1)],
                longest_wait_ms: longest_wait.map(|wait| wait as f64 / 1e3),
                rejoin_s: worst(struck.iter().map(|it| it.rejoin)).map(|it| it.as_secs_f64()),
            }
        };
        self.faults.chunk_by(|one, next| one.number == next.number).map(report).collect()
    }

    pub(super) fn check_failovers(&mut self) {
        for hub in (0..self.workload.hubs).map(HubId) {
            let disturbance = |it: &Struck| Disturbance {
                lasted: it.events[0]..it.events[1],
                impaired: it.impaired.clone(),
            };
            let faults: Vec<_> = self.faults_of(hub).map(disturbance).collect();
            for (planned, count) in self.harvest.tally.overdue(hub.0.into()) {
                if failover::is_promised(self.workload.replicas, &faults, &planned) {
                    let at = self.since_warmup(planned.start);
                    let evidence = format_args!(
                        "hub {hub} had a sound majority, but {count} vouchers that were planned at \
                         {at:.2} s had no receipt within 10 s"
                    );
                    let promise = Promise::FailoverTakesTenSeconds;
                    self.findings.violations.add_many(promise, count.into(), evidence);
                }
            }
            self.check_outages(hub, &faults);
        }
    }

    fn check_outages(&mut self, hub: HubId, faults: &[Disturbance]) {
        for ended in faults.iter().map(|fault| fault.lasted.end) {
            let next = self.next_event(hub, ended);
            if let Some(sound) = failover::majority_returns(self.workload.replicas, faults, ended)
                && self.harvest.tally.is_out_after(hub.0.into(), ended, next, sound + PROMISED)
            {
                let at = self.since_warmup(sound);
                let evidence = format_args!(
                    "hub {hub} had a sound majority from {at:.1} s on, but 10 s later over 1% of new \
                     vouchers still waited over a second"
                );
                self.findings.violations.add(Promise::BacklogsAreWorkedOff, evidence);
            }
        }
    }

    fn outage(&self, hub: HubId, event: Micros) -> Option<Micros> {
        self.harvest.tally.outage(hub.0.into(), event, self.next_event(hub, event))
    }

    fn next_event(&self, hub: HubId, event: Micros) -> Option<Micros> {
        self.faults_of(hub).flat_map(|fault| fault.events).filter(|other| *other > event).min()
    }

    fn faults_of(&self, hub: HubId) -> impl Iterator<Item = &Struck> {
        self.faults.iter().filter(move |fault| fault.hubs.contains(&hub))
    }
}

/// The longest of some times, where `None` is endless.
fn worst<T: Ord + Default>(mut times: impl Iterator<Item = Option<T>>) -> Option<T> {
    times.try_fold(T::default(), |longest, time| Some(longest.max(time?)))
}
