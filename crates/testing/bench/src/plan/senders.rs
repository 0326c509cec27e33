//! The senders: which providers each one speaks for, and how they are divided among generators.
//!
//! A workload's `connections` are senders that share nothing. One that would be too busy is split
//! into several instances, as a large provider would be. Each pair still belongs to one instance.

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{HubId, ProviderId};
use rayon::prelude::*;

use super::{Caster, Source};
use crate::{seed::Seed, workload::Workload};

/// The vouchers a second, over all hubs, that one sender stays under.
const MAX_RATE: f64 = 100_000.0;

/// One client process, as the fleet sees it. It has sockets of its own.
pub struct Sender {
    pub providers: Providers,
    /// Whether it is one of a stream's `own_connections`.
    pub is_dedicated: bool,
    /// Whether it is the first to speak for these providers. Their watchers run beside that one.
    pub is_first: bool,
    /// The expected vouchers a second over all hubs, with every burst at its peak.
    pub rate: f64,
    pub sources: Vec<Source>,
}

/// The providers whose keys a sender proves: `count` of them from `first` on, `step` apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Providers {
    first: u32,
    step: u32,
    count: u32,
}

impl Providers {
    pub fn iter(self) -> impl Iterator<Item = ProviderId> {
        (0..self.count).map(move |place| ProviderId(self.first + place * self.step))
    }
}

/// The connections that carry a stream, and the set of providers that it pays.
#[derive(Clone, Copy)]
pub(super) struct Outlet {
    first_connection: u32,
    connections: u32,
    pub first_provider: u32,
}

impl Outlet {
    /// The connection of the provider at this rank within the set.
    pub fn connection(self, rank: u32) -> usize {
        (self.first_connection + rank % self.connections) as usize
    }
}

impl Workload {
    /// The providers that the ledger must know: the shared set, and one more set for each stream
    /// that has connections of its own.
    pub(crate) fn all_providers(&self) -> u32 {
        self.providers * self.outlets().len() as u32
    }

    /// The shared outlet, and then that of each stream with connections of its own.
    fn outlets(&self) -> Vec<Outlet> {
        let mut last =
            Outlet { first_connection: 0, connections: self.connections, first_provider: 0 };
        let mut outlets = vec![last];
        for connections in self.streams.iter().filter_map(|stream| stream.own_connections) {
            last = Outlet {
                first_connection: last.first_connection + last.connections,
                connections,
                first_provider: last.first_provider + self.providers,
            };
            outlets.push(last);
        }
        outlets
    }

    pub(super) fn outlet(&self, stream: usize) -> Outlet {
        let dedicated = self.streams[..=stream].iter().filter(|it| it.own_connections.is_some());
        let place = self.streams[stream].own_connections.map_or(0, |_| dedicated.count());
        self.outlets()[place]
    }
}

/// Every sender of a run, as yet without its sources.
pub struct Roster {
    pub senders: Vec<Sender>,
    /// For each of the workload's connections, the senders that it has been split into.
    pub(super) instances: Vec<Range<usize>>,
}

impl Roster {
    pub fn new(workload: &Workload, seed: Seed) -> Self {
        let mut roster = Self { senders: Vec::new(), instances: Vec::new() };
        let rates = connection_rates(workload, seed);
        for outlet in workload.outlets() {
            for place in 0..outlet.connections {
                // A connection beyond the last provider is idle, but must still name one.
                let rank = place % workload.providers;
                let providers = Providers {
                    first: outlet.first_provider + rank,
                    step: outlet.connections,
                    count: (workload.providers - rank).div_ceil(outlet.connections),
                };
                let rate = rates[outlet.connection(place)];
                let first = roster.senders.len();
                roster.add(providers, outlet.first_provider > 0, rate);
                roster.senders[first].is_first = place == rank;
            }
        }
        roster
    }

    fn add(&mut self, providers: Providers, is_dedicated: bool, rate: f64) {
        let count = (rate / MAX_RATE) as usize + 1;
        let rate = rate / count as f64;
        let first = self.senders.len();
        let instance =
            || Sender { providers, is_dedicated, is_first: false, rate, sources: Vec::new() };
        self.senders.resize_with(first + count, instance);
        self.instances.push(first..first + count);
    }
}

/// The peak rate of each connection. The sums are made in a fixed order, because every generator
/// must round them alike.
fn connection_rates(workload: &Workload, seed: Seed) -> Vec<f64> {
    let connections = workload.outlets().iter().map(|outlet| outlet.connections as usize).sum();
    let at_hub = |hub| {
        let mut rates = vec![0.0; connections];
        for stream in 0..workload.streams.len() {
            Caster::new(workload, seed, HubId(hub), stream).add_peak_rates(&mut rates);
        }
        rates
    };
    let by_hub: Vec<Vec<f64>> = (0..workload.hubs).into_par_iter().map(at_hub).collect();
    (0..connections).map(|connection| by_hub.iter().map(|rates| rates[connection]).sum()).collect()
}

/// Which of the senders one generator plays.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Share {
    pub index: usize,
    /// How much work each of the run's generators can do, relative to the others.
    pub weights: Vec<f64>,
}

/// Divides the senders among workers in proportion to their `weights`, and returns each sender's
/// worker. The costliest sender goes to the least loaded worker, and so on down.
pub fn assign(senders: &[Sender], weights: &[f64]) -> Vec<usize> {
    // A frame costs as much as eight vouchers. A busy link sends one every 8 ms, or once it has 32.
    let cost = |index: usize| {
        let rate = senders[index].rate;
        1.0 + rate + 8.0 * rate.min(125.0).max(rate / 32.0)
    };
    let mut order = Vec::from_iter(0..senders.len());
    order.sort_by(|a, b| cost(*b).total_cmp(&cost(*a)));
    let mut loads = vec![0.0; weights.len()];
    let mut workers = vec![0; senders.len()];
    for sender in order {
        let worker = least_loaded(&loads, 0..loads.len());
        loads[worker] += cost(sender) / weights[worker];
        workers[sender] = worker;
    }
    workers
}

pub(super) fn least_loaded(loads: &[f64], among: Range<usize>) -> usize {
    among.min_by(|a, b| loads[*a].total_cmp(&loads[*b])).expect("there is a candidate")
}
