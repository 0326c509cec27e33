//! The workload file: what clients do and what breaks. `workloads/README.md` describes it.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::HubId;
use serde::Deserialize;

use crate::faults::Fault;

/// A day. It keeps every time, in microseconds, far from overflowing.
const MAX_SECONDS: f64 = 86_400.0;

/// Counts and rates are per hub, except `providers` and `connections`. Times count from the end of
/// the warm-up.
#[derive(Clone, Debug, Deserialize)]
#[derive(BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    pub name: String,
    pub hubs: u16,
    /// Multiplies the rates of the first hubs.
    #[serde(default)]
    pub hub_weights: Vec<f64>,
    pub replicas: u8,
    pub providers: u32,
    pub connections: u32,
    #[serde(default)]
    pub resident_pairs: u64,
    /// Whether each sender anchors a store, as a gateway does.
    #[serde(default)]
    pub anchors: bool,
    pub cores: Option<usize>,
    /// Between any two replicas of a hub.
    #[serde(default)]
    pub round_trip_ms: f64,
    pub epoch_s: f64,
    pub warmup_s: f64,
    pub duration_s: f64,
    #[serde(rename = "stream")]
    pub streams: Vec<Stream>,
    pub claims: Option<Claims>,
    /// A generator is not told of them.
    #[serde(default, rename = "fault")]
    #[borsh(skip)]
    pub faults: Vec<Fault>,
}

/// Some payers, and how they pay.
#[derive(Clone, Debug, Deserialize)]
#[derive(BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Stream {
    pub name: String,
    pub rate: f64,
    pub payers: u32,
    pub payer_skew: f64,
    pub providers_per_payer: u32,
    pub provider_skew: f64,
    pub amount: [u64; 2],
    pub funded: Option<f64>,
    pub top_up_s: Option<f64>,
    #[serde(default)]
    pub withdraw: f64,
    #[serde(default)]
    pub new_pairs: f64,
    #[serde(default)]
    pub replayed: f64,
    #[serde(default)]
    pub lowered: f64,
    #[serde(default)]
    pub forged: f64,
    #[serde(default)]
    pub priced: bool,
    #[serde(default)]
    pub stop_and_wait: bool,
    pub own_connections: Option<u32>,
    pub start_s: Option<f64>,
    pub stop_s: Option<f64>,
    pub burst: Option<Burst>,
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[derive(BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Burst {
    pub every_s: f64,
    pub for_s: f64,
    pub factor: f64,
}

/// Claims made during the run. Whatever is left is claimed after it.
#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[derive(BorshSerialize, BorshDeserialize)]
#[serde(deny_unknown_fields)]
pub struct Claims {
    pub share: f64,
    #[serde(default)]
    pub repeated: f64,
    /// Whether that share of the providers run real watchers, which claim when they see fit.
    #[serde(default)]
    pub watch: bool,
}

impl Workload {
    /// The share of the providers that run a watcher.
    pub(crate) fn watching_share(&self) -> f64 {
        self.claims.filter(|claims| claims.watch).map_or(0.0, |claims| claims.share)
    }

    pub fn read(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read the workload {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("{} is not a valid workload", path.display()))
    }

    pub fn parse(text: &str) -> Result<Self> {
        let workload: Self = toml::from_str(text)?;
        workload.check()?;
        Ok(workload)
    }

    /// The same workload with every rate multiplied by `scale`.
    pub fn scaled(&self, scale: f64) -> Result<Self> {
        ensure!(scale.is_finite() && scale > 0.0, "the scale must be above 0");
        let mut scaled = self.clone();
        scaled.streams.iter_mut().for_each(|stream| stream.rate *= scale);
        scaled.check()?;
        Ok(scaled)
    }

    /// What the streams' rates are multiplied by at this hub.
    pub fn weight(&self, hub: HubId) -> f64 {
        self.hub_weights.get(usize::from(hub.0)).copied().unwrap_or(1.0)
    }

    pub fn weights(&self) -> impl Iterator<Item = f64> {
        (0..self.hubs).map(|hub| self.weight(HubId(hub)))
    }

    /// How many payers each hub has.
    pub fn payers(&self) -> u64 {
        self.streams.iter().map(|stream| u64::from(stream.payers)).sum()
    }

    fn check(&self) -> Result<()> {
        ensure!(self.hubs > 0, "hubs must be at least 1");
        ensure!(self.hub_weights.len() <= self.hubs.into(), "there are more hub_weights than hubs");
        self.weights().try_for_each(|weight| within("one of hub_weights", weight, 0.0, 1e3))?;
        within("round_trip_ms", self.round_trip_ms, 0.0, 1e4)?;
        ensure!(self.replicas > 0, "replicas must be at least 1");
        ensure!(self.providers > 0, "providers must be at least 1");
        let sets = self.streams.len() as u64 + 1;
        ensure!(
            u64::from(self.providers) * sets <= u32::MAX.into(),
            "there are too many providers"
        );
        ensure!(self.connections > 0, "connections must be at least 1");
        ensure!(self.cores != Some(0), "cores must be at least 1, or left out");
        within("epoch_s", self.epoch_s, 0.001, MAX_SECONDS)?;
        within("warmup_s", self.warmup_s, 0.0, MAX_SECONDS)?;
        within("duration_s", self.duration_s, 0.001, MAX_SECONDS)?;
        ensure!(!self.streams.is_empty(), "there must be at least one [[stream]]");
        ensure!(self.payers() <= u32::MAX.into(), "a hub has at most {} payers", u32::MAX);
        let pairs = self.payers() * u64::from(self.providers);
        ensure!(
            self.resident_pairs <= pairs,
            "resident_pairs is {}, but these payers and providers make only {pairs} pairs",
            self.resident_pairs
        );
        let mut names = BTreeSet::new();
        for stream in &self.streams {
            ensure!(names.insert(&stream.name), "two streams are named `{}`", stream.name);
            stream.check(self).with_context(|| format!("in the stream `{}`", stream.name))?;
        }
        let at_hub = |weight| self.streams.iter().map(move |it| it.most_spent(self, weight));
        ensure!(
            self.weights().flat_map(at_hub).sum::<f64>() < 2f64.powi(62),
            "the streams could spend more than 64 bits can count: lower their amounts"
        );
        for fault in &self.faults {
            let checked = fault.check(self.hubs, self.replicas, self.duration_s);
            checked.map_err(anyhow::Error::msg)?;
        }
        if let Some(claims) = self.claims {
            within("claims.share", claims.share, 0.0, 1.0)?;
            within("claims.repeated", claims.repeated, 0.0, 1.0)?;
            ensure!(!claims.watch || claims.repeated == 0.0, "claims.watch repeats no claims");
        }
        Ok(())
    }
}

impl Stream {
    /// The share of vouchers that are replayed, lowered or forged.
    pub fn bad(&self) -> f64 {
        self.replayed + self.lowered + self.forged
    }

    /// A generous bound on what the stream spends at a hub of this weight.
    fn most_spent(&self, workload: &Workload, weight: f64) -> f64 {
        let peak = weight * self.rate * self.burst.map_or(1.0, |burst| burst.factor.max(1.0));
        let vouchers = peak * (workload.warmup_s + workload.duration_s) + 100.0;
        (vouchers + workload.resident_pairs as f64) * self.amount[1] as f64
    }

    fn check(&self, workload: &Workload) -> Result<()> {
        within("rate", self.rate, 0.0, 1e9)?;
        ensure!(self.payers > 0, "payers must be at least 1");
        within("payer_skew", self.payer_skew, 0.0, 20.0)?;
        within("provider_skew", self.provider_skew, 0.0, 20.0)?;
        let providers = f64::from(workload.providers);
        within("providers_per_payer", self.providers_per_payer.into(), 1.0, providers)?;
        let [least, most] = self.amount;
        ensure!(0 < least && least <= most, "amount must be [least, most], with least at least 1");
        for (key, share) in [
            ("funded", self.funded.unwrap_or(1.0)),
            ("withdraw", self.withdraw),
            ("new_pairs", self.new_pairs),
            ("replayed", self.replayed),
            ("lowered", self.lowered),
            ("forged", self.forged),
        ] {
            within(key, share, 0.0, 1.0)?;
        }
        ensure!(
            self.bad() + self.new_pairs <= 1.0 + 1e-9,
            "new_pairs, replayed, lowered and forged add up to more than 1"
        );
        ensure!(self.own_connections != Some(0), "own_connections must be at least 1, or left out");
        self.check_times(workload)
    }

    fn check_times(&self, workload: &Workload) -> Result<()> {
        let (first, last) = (0.0 - workload.warmup_s, workload.duration_s);
        if let Some(top_up_s) = self.top_up_s {
            ensure!(self.funded.is_some(), "top_up_s needs funded, or there is no rest to deposit");
            within("top_up_s", top_up_s, first, last)?;
        }
        let start_s = self.start_s.unwrap_or(first);
        within("start_s", start_s, first, last)?;
        // A stream may be set to outlast the run, which then cuts it short.
        within("stop_s", self.stop_s.unwrap_or(last), start_s, MAX_SECONDS)?;
        if let Some(burst) = self.burst {
            within("burst.every_s", burst.every_s, 0.001, MAX_SECONDS)?;
            within("burst.for_s", burst.for_s, 0.0, burst.every_s)?;
            within("burst.factor", burst.factor, 0.0, 1e6)?;
        }
        Ok(())
    }
}

fn within(key: &str, value: f64, least: f64, most: f64) -> Result<()> {
    ensure!((least..=most).contains(&value), "{key} is {value}: make it from {least} to {most}");
    Ok(())
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;

    const PLAIN: &str = "name = 'plain'\nhubs = 1\nreplicas = 3\nproviders = 50\nconnections = 7\n\
        epoch_s = 2\nwarmup_s = 1\nduration_s = 9\n\
        [[stream]]\nname = 'crowd'\nrate = 2000\npayers = 20\npayer_skew = 1.0\n\
        providers_per_payer = 4\nprovider_skew = 1.0\namount = [1, 9]\n";

    /// A small workload, with `top` laid over its own keys and `stream` over its stream's.
    pub fn plain_with(top: &str, stream: &str) -> Result<Workload> {
        let table = |text: &str| text.parse::<toml::Table>().unwrap();
        let mut workload = table(PLAIN);
        workload["stream"][0].as_table_mut().unwrap().extend(table(stream));
        workload.extend(table(top));
        Workload::parse(&toml::to_string(&workload).unwrap())
    }

    #[test]
    fn every_shipped_workload_is_valid() {
        let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../workloads"));
        let paths = folder.unwrap().map(|entry| entry.unwrap().path());
        let files = paths.filter(|path| path.extension() == Some("toml".as_ref()));
        let files = files.filter(|path| !crate::shop::is_shop(path));
        let read: Vec<_> = files.map(|path| Workload::read(&path).unwrap()).collect();
        assert!(read.len() >= 8);
    }

    #[test]
    fn an_unknown_key_or_impossible_value_is_named() {
        for (top, stream, named) in [
            ("colour = 1", "", "colour"),
            ("", "colour = 1", "colour"),
            ("claims = { share = 1, colour = 1 }", "", "colour"),
            ("hubs = 0", "", "hubs"),
            ("hub_weights = [1, 2]", "", "hub_weights"),
            ("hub_weights = [-1]", "", "hub_weights"),
            ("round_trip_ms = -1", "", "round_trip_ms"),
            ("connections = 0", "", "connections"),
            ("duration_s = nan", "", "duration_s"),
            ("resident_pairs = 1001", "", "resident_pairs"),
            ("stream = []", "", "stream"),
            ("claims = { share = 1.5 }", "", "claims.share"),
            ("", "rate = -1", "rate"),
            ("", "providers_per_payer = 51", "providers_per_payer"),
            ("", "amount = [0, 5]", "amount"),
            ("", "amount = [6, 5]", "amount"),
            ("", "amount = [1, 9000000000000000000]", "amounts"),
            ("", "top_up_s = 3", "needs funded"),
            ("", "forged = 0.6\nreplayed = 0.6", "add up"),
            ("", "start_s = 5\nstop_s = 4", "stop_s"),
            ("", "burst = { every_s = 1, for_s = 2, factor = 3 }", "burst.for_s"),
        ] {
            let error = format!("{:#}", plain_with(top, stream).expect_err(named));
            assert!(error.contains(named), "{error}");
        }
    }
}
