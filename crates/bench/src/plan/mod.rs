//! Who pays whom, on which connection, and how much each payer must deposit for it.
//!
//! Each payer draws a sequence of distinct providers. It pays the first few all the time, a
//! prefix is resident, and those after both are its new pairs, each paid once.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use meterline_protocol::{AccountIndex, Amount, HubId, ProviderId};
use rand::RngExt;
use rand_distr::{Distribution, Poisson, weighted::WeightedAliasIndex};
use rayon::prelude::*;

use crate::{
    check::Pair,
    seed::{Draws, Seed},
    time::{Micros, Tempo},
    traffic::{Kind, Traffic},
    workload::{Stream, Workload},
};

/// How often a provider is drawn again before the next free one is taken instead.
const REDRAWS: usize = 32;

pub struct HubPlan {
    /// By account index: the first stream's payers, then the second's.
    pub payers: Vec<Payer>,
    pub lines: Vec<Line>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Payer {
    pub stream: usize,
    /// The sum of the highest totals that it will sign.
    pub needs: Amount,
    pub deposit: Amount,
    /// How many providers it will pay.
    pub pairs: u32,
    /// Zero if it does not top up.
    pub top_up: Amount,
    pub withdraws_at: Option<Micros>,
}

/// One connection, and all that is sent on it. No pair is on two, so lines share nothing.
pub struct Line {
    pub hub: HubId,
    /// Whom it authenticates as. A stream's own connections are providers that earn nothing,
    /// so that what the hub holds against them is not held against the crowd.
    pub sender: ProviderId,
    pub sources: Vec<Source>,
}

/// One stream's share of one connection.
pub struct Source {
    pub stream: usize,
    /// The regular pairs, then the merely resident, then the new. A resident pair starts out
    /// with a signed total.
    pub pairs: Vec<Pair>,
    pub traffic: Traffic,
}

impl Line {
    /// Vouchers a second, bursts aside.
    pub fn rate(&self) -> f64 {
        self.sources.iter().map(|source| source.traffic.rate()).sum()
    }
}

impl Workload {
    /// The providers that the ledger must know: the workload's, then one for each own connection.
    pub(crate) fn senders(&self) -> u32 {
        self.providers + self.streams.iter().filter_map(|s| s.own_connections).sum::<u32>()
    }
}

impl HubPlan {
    pub fn new(workload: &Workload, seed: Seed, hub: HubId) -> Self {
        let line = |sender| Line { hub, sender: ProviderId(sender), sources: Vec::new() };
        let shared = (0..workload.connections).map(|index| index % workload.providers);
        let mut lines: Vec<_> =
            shared.chain(workload.providers..workload.senders()).map(line).collect();
        let resident = resident_pairs(workload);
        let (mut first_payer, mut first_own) = (0, workload.connections as usize);
        for (index, stream) in workload.streams.iter().enumerate() {
            let caster = Caster::new(workload, seed, hub, index, first_payer);
            let lines = match stream.own_connections {
                None => &mut lines[..workload.connections as usize],
                Some(own) => &mut lines[first_own..][..own as usize],
            };
            caster.cast(&resident[first_payer as usize..][..stream.payers as usize], lines);
            first_payer += stream.payers;
            first_own += stream.own_connections.unwrap_or(0) as usize;
        }
        Self { payers: payers(workload, seed, hub, &lines), lines }
    }
}

/// How many resident pairs each payer has: its regular ones first, and as evenly as can be.
fn resident_pairs(workload: &Workload) -> Vec<u32> {
    let streams = workload.streams.iter();
    let regular: Vec<u32> =
        streams.flat_map(|s| (0..s.payers).map(|_| s.providers_per_payer)).collect();
    let mut resident = vec![0; regular.len()];
    let mut left = workload.resident_pairs;
    for caps in [regular, vec![workload.providers; resident.len()]] {
        loop {
            let open = resident.iter().zip(&caps).filter(|(has, cap)| has < cap).count() as u64;
            if left == 0 || open == 0 {
                break;
            }
            let each = (left / open).max(1);
            for (has, cap) in resident.iter_mut().zip(&caps) {
                let more = u64::from(cap - *has).min(each).min(left);
                (*has, left) = (*has + more as u32, left - more);
            }
        }
    }
    resident
}

/// Runs the traffic dry, to learn what each payer will try to spend.
fn payers(workload: &Workload, seed: Seed, hub: HubId, lines: &[Line]) -> Vec<Payer> {
    let sums: Vec<[AtomicU64; 3]> = (0..workload.payers()).map(|_| Default::default()).collect();
    lines.par_iter().flat_map(|line| &line.sources).for_each(|source| {
        let mut spent = vec![0; source.pairs.len()];
        for arrival in source.traffic.clone().filter(|arrival| arrival.kind == Kind::Good) {
            spent[arrival.pair as usize] += arrival.amount.0;
        }
        for (pair, spent) in source.pairs.iter().zip(spent) {
            let [resident, running, pairs] = &sums[pair.account.0 as usize];
            resident.fetch_add(pair.signed.0, Relaxed);
            running.fetch_add(spent, Relaxed);
            pairs.fetch_add(1, Relaxed);
        }
    });
    let mut draws = seed.draws("withdrawals", &[hub.0.into()]);
    let streams = workload.streams.iter().enumerate();
    let streams = streams.flat_map(|stream| (0..stream.1.payers).map(move |_| stream));
    let payer = |((index, stream), sums): ((_, &Stream), [AtomicU64; 3])| {
        let [resident, running, pairs] = sums.map(AtomicU64::into_inner);
        let funded = stream.funded.map_or(running, |share| (running as f64 * share) as u64);
        let needs = Amount(resident + running);
        // The ledger opens no empty account.
        let deposit = Amount((resident + funded.min(running)).max(1));
        let top_up = stream.top_up_s.map_or(Amount::ZERO, |_| needs.saturating_sub(deposit));
        let withdraws = draws.random_bool(stream.withdraw);
        let withdraws_at = withdraws.then(|| draws.random_range(workload.measured()));
        Payer { stream: index, needs, deposit, pairs: pairs as u32, top_up, withdraws_at }
    };
    streams.zip(sums).map(payer).collect()
}

/// Gives one stream's payers their providers.
struct Caster<'a> {
    seed: Seed,
    hub: u32,
    index: usize,
    stream: &'a Stream,
    first_payer: u32,
    tempo: Tempo,
    providers: u32,
    popularity: WeightedAliasIndex<f64>,
}

/// One payer's providers.
struct Part {
    /// Each with its resident total, or zero.
    known: Vec<(ProviderId, Amount)>,
    new: Vec<(Micros, ProviderId)>,
    /// Of the vouchers to each of its regular providers.
    rate: f64,
}

/// A source in the making.
#[derive(Clone, Default)]
struct Draft {
    regular: Vec<Pair>,
    rates: Vec<f64>,
    resident: Vec<Pair>,
    new: Vec<(Micros, Pair)>,
}

impl<'a> Caster<'a> {
    fn new(workload: &'a Workload, seed: Seed, hub: HubId, index: usize, first_payer: u32) -> Self {
        let (stream, providers) = (&workload.streams[index], workload.providers);
        let popularity = WeightedAliasIndex::new(zipf(providers, stream.provider_skew));
        let popularity = popularity.expect("some provider has a share");
        let (hub, tempo) = (hub.0.into(), Tempo::new(workload, stream));
        Self { seed, hub, index, stream, first_payer, tempo, providers, popularity }
    }

    fn cast(&self, resident: &[u32], lines: &mut [Line]) {
        let shares = zipf(self.stream.payers, self.stream.payer_skew);
        let accounts = self.first_payer..self.first_payer + self.stream.payers;
        let parts = (accounts.clone(), shares, resident).into_par_iter();
        let parts: Vec<_> = parts.map(|(at, share, &has)| self.part(at, share, has)).collect();
        let mut drafts = vec![Draft::default(); lines.len()];
        for (account, part) in accounts.map(AccountIndex).zip(parts) {
            for (place, (provider, total)) in part.known.into_iter().enumerate() {
                let draft = &mut drafts[provider.0 as usize % lines.len()];
                if place < self.stream.providers_per_payer as usize {
                    draft.regular.push(Pair::new(account, provider, total));
                    draft.rates.push(part.rate);
                } else {
                    draft.resident.push(Pair::new(account, provider, total));
                }
            }
            for (at, provider) in part.new {
                let pair = Pair::new(account, provider, Amount::ZERO);
                drafts[provider.0 as usize % lines.len()].new.push((at, pair));
            }
        }
        lines.par_iter_mut().zip(drafts).enumerate().for_each(|(place, (line, draft))| {
            let source = self.source(place as u32, draft);
            line.sources.extend(Some(source).filter(|source| !source.pairs.is_empty()));
        });
    }

    fn part(&self, account: u32, share: f64, resident: u32) -> Part {
        let (stream, length) = (self.stream, self.tempo.length());
        let draws = &mut self.seed.draws("providers", &[self.hub, account]);
        let mut taken = vec![false; self.providers as usize];
        let known = resident.max(stream.providers_per_payer);
        let known_pair = |place| {
            let total = draws.random_range(stream.amount[0]..=stream.amount[1]);
            (self.distinct(&mut taken, draws), Amount(if place < resident { total } else { 0 }))
        };
        let known_pairs = (0..known).map(known_pair).collect();
        let rate = stream.rate * share;
        let wanted = Poisson::new(rate * stream.new_pairs * length);
        let wanted = wanted.map_or(0.0, |wanted| wanted.sample(draws));
        let count = wanted.min((self.providers - known).into());
        let new_pair = |_| {
            let at = self.tempo.time(draws.random::<f64>() * length)?;
            Some((at, self.distinct(&mut taken, draws)))
        };
        let new = (0..count as u32).filter_map(new_pair).collect();
        // A payer that runs out of new providers pays its regular ones instead.
        let instead = if wanted > count { (wanted - count) / length } else { 0.0 };
        let rate = rate * (1.0 - stream.new_pairs) + instead;
        Part { known: known_pairs, new, rate: rate / f64::from(stream.providers_per_payer) }
    }

    fn distinct(&self, taken: &mut [bool], draws: &mut Draws) -> ProviderId {
        let drawn = draws.sample_iter(&self.popularity).take(REDRAWS).find(|&drawn| !taken[drawn]);
        let free = drawn.or_else(|| taken.iter().position(|taken| !taken));
        let provider = free.expect("a payer has no more pairs than there are providers");
        taken[provider] = true;
        ProviderId(provider as u32)
    }

    fn source(&self, line: u32, draft: Draft) -> Source {
        let Draft { regular: mut pairs, rates, resident, mut new } = draft;
        pairs.reserve_exact(resident.len() + new.len());
        pairs.extend(resident);
        new.sort_by_key(|(at, _)| *at);
        let times = new.iter().map(|(at, _)| *at).zip(pairs.len() as u32..).collect();
        pairs.extend(new.into_iter().map(|(_, pair)| pair));
        let draws = self.seed.draws("traffic", &[self.hub, self.index as u32, line]);
        let traffic = Traffic::new(self.stream, self.tempo.clone(), rates, times, draws);
        Source { stream: self.index, pairs, traffic }
    }
}

/// The share of each rank.
fn zipf(count: u32, skew: f64) -> Vec<f64> {
    let weights: Vec<_> = (1..=count).map(|rank| f64::from(rank).powf(-skew)).collect();
    let sum: f64 = weights.iter().sum();
    weights.into_iter().map(|weight| weight / sum).collect()
}

#[cfg(test)]
mod tests;
