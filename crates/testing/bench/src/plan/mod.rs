//! Who pays whom, through which sender, and how much each payer must deposit for it.
//!
//! Each payer draws a sequence of distinct providers. It pays the first few all the time, a
//! prefix is resident, and those after both are its new pairs, each paid once.

mod senders;

use std::sync::{
    Arc,
    atomic::{AtomicU64, Ordering::Relaxed},
};

use meterline_protocol::{AccountIndex, Amount, HubId, ProviderId};
use rand::RngExt;
use rand_distr::{Distribution, Poisson, weighted::WeightedAliasIndex};
use rayon::prelude::*;

use self::senders::{Outlet, least_loaded};
pub use self::senders::{Providers, Roster, Sender, Share, assign};
use crate::{
    check::Pair,
    keys::Keys,
    seed::{Draws, Seed},
    time::{Micros, Tempo},
    traffic::{Kind, Traffic},
    workload::{Stream, Workload},
};

/// How often a provider is drawn again before the next free one is taken instead.
const REDRAWS: usize = 32;

/// The parties of a run. Every process works out the same from the workload and the seed.
pub struct Scene {
    /// Already scaled.
    pub workload: Workload,
    pub seed: Seed,
    pub keys: Keys,
    /// By hub.
    pub payers: Vec<Arc<[Payer]>>,
}

impl Scene {
    pub fn new(workload: Workload, seed: Seed) -> Arc<Self> {
        let roster = Roster::new(&workload, seed);
        let is_played = vec![false; roster.senders.len()];
        Self::plan(workload, seed, roster, &is_played).0
    }

    /// Also returns the senders of one generator's `share`, with all that they will send.
    pub fn with_senders(workload: Workload, seed: Seed, share: &Share) -> (Arc<Self>, Vec<Sender>) {
        let roster = Roster::new(&workload, seed);
        let generators = assign(&roster.senders, &share.weights);
        let is_played = Vec::from_iter(generators.iter().map(|it| *it == share.index));
        Self::plan(workload, seed, roster, &is_played)
    }

    fn plan(
        workload: Workload,
        seed: Seed,
        roster: Roster,
        is_played: &[bool],
    ) -> (Arc<Self>, Vec<Sender>) {
        let at_hub = |hub| {
            let HubPlan { payers, mut sources } =
                HubPlan::new(&workload, seed, &roster, HubId(hub));
            // The other generators' pairs are dropped at once, since a whole fleet's may not fit.
            sources.retain(|(sender, _)| is_played[*sender]);
            (Arc::from(payers), sources)
        };
        let (payers, sources): (_, Vec<_>) = (0..workload.hubs).into_par_iter().map(at_hub).unzip();
        let mut senders = roster.senders;
        for (sender, source) in sources.into_iter().flatten() {
            senders[sender].sources.push(source);
        }
        let keys = Keys::new(&workload, seed);
        let scene = Self { workload, seed, keys, payers };
        let played = senders.into_iter().zip(is_played).filter(|(_, is_played)| **is_played);
        (Arc::new(scene), played.map(|(sender, _)| sender).collect())
    }
}

struct HubPlan {
    /// By account index: the first stream's payers, then the second's.
    payers: Vec<Payer>,
    /// Each with its sender's place in the roster.
    sources: Vec<(usize, Source)>,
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

/// What one sender sends of one stream to one hub. No pair is in two sources.
pub struct Source {
    pub hub: HubId,
    pub stream: usize,
    /// The regular pairs, then the merely resident, then the new. A resident pair starts out
    /// with a signed total.
    pub pairs: Vec<Pair>,
    pub traffic: Traffic,
}

impl HubPlan {
    fn new(workload: &Workload, seed: Seed, roster: &Roster, hub: HubId) -> Self {
        let resident = resident_pairs(workload);
        let mut sources = Vec::new();
        for stream in 0..workload.streams.len() {
            sources.extend(Caster::new(workload, seed, hub, stream).cast(&resident, roster));
        }
        Self { payers: payers(workload, seed, hub, &sources), sources }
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
fn payers(workload: &Workload, seed: Seed, hub: HubId, sources: &[(usize, Source)]) -> Vec<Payer> {
    let sums: Vec<[AtomicU64; 3]> = (0..workload.payers()).map(|_| Default::default()).collect();
    sources.par_iter().for_each(|(_, source)| {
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
    hub: HubId,
    index: usize,
    stream: &'a Stream,
    /// The stream's, at this hub.
    rate: f64,
    first_payer: u32,
    outlet: Outlet,
    tempo: Tempo,
    providers: u32,
    popularity: WeightedAliasIndex<f64>,
}

/// One payer's providers, by their rank within the stream's set.
struct Part {
    /// Each with its resident total, or zero.
    known: Vec<(u32, Amount)>,
    new: Vec<(Micros, u32)>,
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
    fn new(workload: &'a Workload, seed: Seed, hub: HubId, index: usize) -> Self {
        let stream = &workload.streams[index];
        let popularity = WeightedAliasIndex::new(zipf(workload.providers, stream.provider_skew));
        Self {
            seed,
            hub,
            index,
            stream,
            rate: stream.rate * workload.weight(hub),
            first_payer: workload.streams[..index].iter().map(|earlier| earlier.payers).sum(),
            outlet: workload.outlet(index),
            tempo: Tempo::new(workload, stream),
            providers: workload.providers,
            popularity: popularity.expect("some provider has a share"),
        }
    }

    /// Each payer's providers. `resident` gives an account's number of resident pairs.
    fn parts(&self, resident: impl Fn(u32) -> u32 + Sync) -> Vec<Part> {
        let shares = zipf(self.stream.payers, self.stream.payer_skew);
        let accounts = self.first_payer..self.first_payer + self.stream.payers;
        let payers = (accounts, shares).into_par_iter();
        payers.map(|(account, share)| self.part(account, share, resident(account))).collect()
    }

    /// Adds to the rate of each connection what this stream sends on it during a burst.
    fn add_peak_rates(&self, rates: &mut [f64]) {
        let factor = self.stream.burst.map_or(1.0, |burst| burst.factor.max(1.0));
        // A payer's regular providers are the same however many resident pairs it has.
        for part in self.parts(|_| 0) {
            for (rank, _) in part.known {
                rates[self.outlet.connection(rank)] += factor * part.rate;
            }
            for (_, rank) in part.new {
                rates[self.outlet.connection(rank)] += factor / self.tempo.length();
            }
        }
    }

    /// `resident` is by account. Returns each source with its sender.
    fn cast(&self, resident: &[u32], roster: &Roster) -> Vec<(usize, Source)> {
        let parts = self.parts(|account| resident[account as usize]);
        let mut drafts = vec![Draft::default(); roster.senders.len()];
        let mut loads = vec![0.0; roster.senders.len()];
        // Among the instances of a sender, a pair goes to the one that has the least so far.
        let mut sender_of = |rank: u32, rate: f64| {
            let instances = roster.instances[self.outlet.connection(rank)].clone();
            let sender = least_loaded(&loads, instances);
            loads[sender] += rate;
            sender
        };
        for (account, part) in (self.first_payer..).map(AccountIndex).zip(parts) {
            let first_provider = self.outlet.first_provider;
            let pair = |rank, total| Pair::new(account, ProviderId(first_provider + rank), total);
            for (place, (rank, total)) in part.known.into_iter().enumerate() {
                if place < self.stream.providers_per_payer as usize {
                    let draft = &mut drafts[sender_of(rank, part.rate)];
                    draft.regular.push(pair(rank, total));
                    draft.rates.push(part.rate);
                } else {
                    drafts[sender_of(rank, 0.0)].resident.push(pair(rank, total));
                }
            }
            for (at, rank) in part.new {
                let draft = &mut drafts[sender_of(rank, 1.0 / self.tempo.length())];
                draft.new.push((at, pair(rank, Amount::ZERO)));
            }
        }
        let sources = drafts.into_par_iter().enumerate();
        let sources = sources.map(|(sender, draft)| (sender, self.source(sender, draft)));
        sources.filter(|(_, source)| !source.pairs.is_empty()).collect()
    }

    fn part(&self, account: u32, share: f64, resident: u32) -> Part {
        let (stream, length) = (self.stream, self.tempo.length());
        let draws = &mut self.seed.draws("providers", &[self.hub.0.into(), account]);
        let mut taken = vec![false; self.providers as usize];
        let known = resident.max(stream.providers_per_payer);
        let known_pair = |place| {
            let total = draws.random_range(stream.amount[0]..=stream.amount[1]);
            (self.distinct(&mut taken, draws), Amount(if place < resident { total } else { 0 }))
        };
        let known_pairs = (0..known).map(known_pair).collect();
        let rate = self.rate * share;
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

    fn distinct(&self, taken: &mut [bool], draws: &mut Draws) -> u32 {
        let drawn = draws.sample_iter(&self.popularity).take(REDRAWS).find(|&drawn| !taken[drawn]);
        let free = drawn.or_else(|| taken.iter().position(|taken| !taken));
        let provider = free.expect("a payer has no more pairs than there are providers");
        taken[provider] = true;
        provider as u32
    }

    fn source(&self, sender: usize, draft: Draft) -> Source {
        let Draft { regular: mut pairs, rates, resident, mut new } = draft;
        pairs.reserve_exact(resident.len() + new.len());
        pairs.extend(resident);
        new.sort_by_key(|(at, _)| *at);
        let times = new.iter().map(|(at, _)| *at).zip(pairs.len() as u32..).collect();
        pairs.extend(new.into_iter().map(|(_, pair)| pair));
        let draws =
            self.seed.draws("traffic", &[self.hub.0.into(), self.index as u32, sender as u32]);
        let traffic = Traffic::new(self.stream, self.tempo.clone(), rates, times, draws);
        Source { hub: self.hub, stream: self.index, pairs, traffic }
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
