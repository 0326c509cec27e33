//! A shop's workload file, which `workloads/shop.md` describes.

use std::{path::Path, str::FromStr, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use meterline_cluster::NodeId;
use meterline_protocol::HubId;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};

/// Of a call that does not stream.
pub const CALL_PRICE: u64 = 10;
pub const TOKEN_PRICE: u64 = 2;
pub const MAX_TOKENS: u32 = 100_000;
pub const DEPOSIT: u64 = 1 << 36;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Spec {
    pub shop: Shop,
    #[serde(rename = "load")]
    pub loads: Vec<Load>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(default, deny_unknown_fields)]
pub struct Shop {
    pub hubs: u16,
    pub replicas: u8,
    pub epoch_s: f64,
    pub payers: u32,
    pub payer_skew: f64,
    /// Whether every payer makes one call before the first load.
    pub known_payers: bool,
    pub gateways: usize,
    /// With none, the store is a file.
    pub databases: usize,
    /// For each. With none, they share all cores with the others.
    pub gateway_cores: usize,
    pub database_cores: usize,
    pub sync_ms: f64,
    pub baseline: bool,
    /// Added to each gateway's file.
    pub gateway: Table,
}

impl Default for Shop {
    fn default() -> Self {
        Self {
            hubs: 1,
            replicas: 3,
            epoch_s: 5.0,
            payers: 2000,
            payer_skew: 0.8,
            known_payers: true,
            gateways: 1,
            databases: 0,
            gateway_cores: 0,
            database_cores: 0,
            sync_ms: 0.0,
            baseline: true,
            gateway: Table::new(),
        }
    }
}

#[derive(Clone, Debug, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    pub name: String,
    pub warmup_s: f64,
    pub duration_s: f64,
    /// Calls a second, on a schedule.
    pub rate: f64,
    /// In place of a schedule: so many each call again as soon as they have their answer.
    pub callers: usize,
    pub body_bytes: usize,
    pub answer_bytes: usize,
    pub stream_share: f64,
    pub tokens: [u32; 2],
    pub tokens_per_s: u32,
    #[serde(rename = "fault")]
    pub faults: Vec<Fault>,
}

impl Default for Load {
    fn default() -> Self {
        Self {
            name: String::new(),
            warmup_s: 1.0,
            duration_s: 10.0,
            rate: 0.0,
            callers: 0,
            body_bytes: 500,
            answer_bytes: 300,
            stream_share: 0.0,
            tokens: [50, 500],
            tokens_per_s: 100,
            faults: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub at_s: f64,
    pub for_s: f64,
    #[serde(rename = "do")]
    pub action: Action,
    pub victim: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Action {
    Kill,
    Pause,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Victim {
    Gateway(usize),
    Database(usize),
    /// All of its replicas.
    Hub(HubId),
    Node(NodeId),
}

impl FromStr for Victim {
    type Err = anyhow::Error;

    fn from_str(name: &str) -> Result<Self> {
        let number = |prefix| name.strip_prefix(prefix)?.parse::<u16>().ok();
        (number("gateway-").map(|it| Self::Gateway(it.into())))
            .or(number("database-").map(|it| Self::Database(it.into())))
            .or(number("hub").map(|it| Self::Hub(HubId(it))))
            .or(name.parse().ok().map(Self::Node))
            .context("a victim is named like gateway-0, database-0, hub0 or hub0-1")
    }
}

/// Whether the file is a shop's workload, and not one of bare vouchers.
pub fn is_shop(path: &Path) -> bool {
    let table = std::fs::read_to_string(path).ok().and_then(|text| text.parse::<Table>().ok());
    table.is_some_and(|table| table.contains_key("shop"))
}

impl Spec {
    /// Each of the `changes` is `KEY=VALUE`. With any names in `only`, the other loads are left out.
    pub fn parse(text: &str, changes: &[String], only: &[String]) -> Result<Self> {
        let mut file: Table = text.parse()?;
        for it in changes {
            change(&mut file, it).with_context(|| format!("cannot set {it}"))?;
        }
        let mut spec: Self = file.try_into()?;
        for name in only {
            ensure!(spec.loads.iter().any(|it| it.name == *name), "no load is named {name}");
        }
        spec.loads.retain(|it| only.is_empty() || only.contains(&it.name));
        spec.shop.check()?;
        for load in &spec.loads {
            load.check(&spec.shop).with_context(|| format!("in the load {:?}", load.name))?;
        }
        Ok(spec)
    }
}

/// The key is one of `[shop]`, or `NAME.KEY` for the load of that name, or `gateway.KEY`.
fn change(file: &mut Table, text: &str) -> Result<()> {
    let (key, value) = text.split_once('=').context("write it as KEY=VALUE")?;
    let value = value.parse().unwrap_or_else(|_| Value::from(value));
    let (table, key) = match key.split_once('.') {
        None => (file.get_mut("shop"), key),
        Some(("gateway", key)) => {
            let shop = file.get_mut("shop").and_then(Value::as_table_mut);
            (shop.map(|it| it.entry("gateway").or_insert(Table::new().into())), key)
        }
        Some((name, key)) => {
            let mut loads =
                file.get_mut("load").and_then(Value::as_array_mut).into_iter().flatten();
            (loads.find(|it| it.get("name").and_then(Value::as_str) == Some(name)), key)
        }
    };
    let table = table.and_then(Value::as_table_mut).context("no load has that name")?;
    table.insert(key.into(), value);
    Ok(())
}

impl Shop {
    fn check(&self) -> Result<()> {
        ensure!(self.hubs > 0 && self.payers > 0, "hubs and payers must be above 0");
        ensure!(self.gateways > 0, "gateways must be above 0");
        ensure!(self.gateways == 1 || self.databases > 0, "several gateways need databases");
        ensure!((0.0..=10.0).contains(&self.payer_skew), "payer_skew must be from 0 to 10");
        ensure!((0.0..=1000.0).contains(&self.sync_ms), "sync_ms must be from 0 to 1000");
        Ok(())
    }
}

impl Load {
    pub fn longest_stream(&self) -> Duration {
        Duration::from_secs(1) * self.tokens[1] / self.tokens_per_s
    }

    fn check(&self, shop: &Shop) -> Result<()> {
        ensure!((0.0..1e9).contains(&self.rate), "rate must be a number from 0 on");
        ensure!((self.rate > 0.0) != (self.callers > 0), "give either rate or callers");
        ensure!((0.0..1e6).contains(&self.warmup_s), "warmup_s must be a number from 0 on");
        ensure!((0.1..1e6).contains(&self.duration_s), "duration_s must be at least 0.1");
        ensure!((0.0..=1.0).contains(&self.stream_share), "stream_share must be from 0 to 1");
        let [least, most] = self.tokens;
        ensure!(0 < least && least <= most && most <= MAX_TOKENS, "tokens must be like [50, 500]");
        ensure!(self.tokens_per_s > 0, "tokens_per_s must be above 0");
        let mut free_from = 0.0;
        for Fault { at_s, for_s, victim, .. } in &self.faults {
            let fits = *at_s >= free_from && *for_s >= 0.0 && at_s + for_s <= self.duration_s;
            ensure!(fits, "each fault must follow the one before it, and end within duration_s");
            free_from = at_s + for_s;
            match victim.parse()? {
                Victim::Gateway(it) if it >= shop.gateways => bail!("there is no {victim}"),
                Victim::Database(it) if it >= shop.databases => bail!("there is no {victim}"),
                _ => {}
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str = "[shop]\n[[load]]\nname = 'a'\nrate = 1\n[[load]]\nname = 'b'\ncallers = 1";

    #[test]
    fn every_shipped_workload_is_valid() {
        let folder = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../workloads"));
        let paths = folder.unwrap().map(|entry| entry.unwrap().path()).filter(|it| is_shop(it));
        let read = |path| Spec::parse(&std::fs::read_to_string(path).unwrap(), &[], &[]).unwrap();
        assert!(Vec::from_iter(paths.map(read)).len() >= 2);
    }

    #[test]
    fn the_command_line_changes_the_file() {
        let changes = ["sync_ms=1", "b.callers=7", "gateway.cap=5"].map(String::from);
        let Spec { shop, loads } = Spec::parse(TEXT, &changes, &["b".into()]).unwrap();
        assert_eq!((shop.sync_ms, &shop.gateway["cap"]), (1.0, &Value::from(5)));
        assert_eq!(Vec::from_iter(loads.iter().map(|it| it.callers)), [7]);
    }

    #[test]
    fn an_unknown_key_or_impossible_value_is_named() {
        for (change, named) in [
            ("colour=1", "colour"),
            ("c.rate=1", "no load"),
            ("a.callers=1", "either"),
            ("a.rate=nan", "rate"),
            ("gateways=2", "databases"),
            ("a.fault=[{at_s=1, for_s=1, do='kill', victim='database-0'}]", "no database-0"),
            ("a.fault=[{at_s=9, for_s=2, do='kill', victim='hub0'}]", "duration_s"),
        ] {
            let error = Spec::parse(TEXT, &[change.into()], &[]).unwrap_err();
            assert!(format!("{error:#}").contains(named), "{change}: {error:#}");
        }
    }
}
