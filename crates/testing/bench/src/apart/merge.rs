//! One report from the files of all parts. It refuses a set that is not whole.

use std::{
    collections::BTreeMap,
    mem::take,
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meterline_protocol::HubId;
use rayon::prelude::*;
use serde::Deserialize;

use super::{
    Setting, Share,
    notes::{Notes, Seen, Settlement},
};
use crate::{
    check::{self, Findings, Promise},
    load::Harvest,
    machine::{self, Meter},
    noise::Noise,
    plan::Scene,
    report::{Evidence, Machine, PartMachine, Report, Struck},
    time::{Clock, Micros, SECOND, micros, seconds},
};

/// What the parts saw, sorted by kind.
struct Gathered {
    start: Micros,
    loads: BTreeMap<Share, Harvest>,
    settlement: Settlement,
    meter: Meter,
    machines: BTreeMap<String, PartMachine>,
    /// The first hub replica's.
    machine: Machine,
    noise: Option<Noise>,
}

pub fn merge(setting: &Setting, parts: &[PathBuf], faults: Option<&Path>) -> Result<Report> {
    let Setting { workload, seed, scale, .. } = setting;
    let Gathered { start, loads, settlement, meter, machines, machine, noise } =
        gather(setting, parts)?;
    let faults = read_faults(setting, faults, start)?;
    let is_whole = loads.keys().all(|share| usize::from(share.of) == loads.len());
    let harvest = loads.into_values().reduce(Harvest::merge).filter(|_| is_whole);
    let mut harvest = harvest.context("a generator's file is missing")?;
    let findings = audit(setting, &mut harvest, &settlement);
    let report = Report::new(Evidence {
        workload,
        seed: seed.0,
        scale: *scale,
        clock: Clock::starting_at(start),
        harvest,
        findings,
        final_claims: settlement.final_claims(),
        seals: settlement.seals,
        blocks: &settlement.blocks,
        faults,
        validators: setting.plan.validators.len(),
        relays: setting.plan.relays.len(),
        round_trip_ms: None,
        replication_bytes: None,
        noise,
        meter,
        machine: Machine { verifier: settlement.verifier, ..machine },
    });
    Ok(Report { machines, ..report })
}

fn audit(setting: &Setting, harvest: &mut Harvest, settlement: &Settlement) -> Findings {
    let records = take(&mut harvest.records);
    let trouble = match (&settlement.settled, harvest.unanswered) {
        (Ok((chain, _)), 0) => {
            let scene = Scene::new(setting.workload.clone(), setting.seed);
            return check::audit(&scene.payers, records, chain);
        }
        (Err(trouble), 0) => trouble.clone(),
        // No root could be held against receipts that are missing.
        (_, count) => format!("{count} vouchers never had an answer"),
    };
    let mut findings = Findings::unsettled(records);
    findings.violations.add(Promise::TheFleetKeepsGoing, trouble);
    findings
}

fn gather(setting: &Setting, parts: &[PathBuf]) -> Result<Gathered> {
    let mut parts = parts.par_iter().map(|path| Notes::read(path)).collect::<Result<Vec<_>>>()?;
    parts.sort_by(|a, b| a.name.cmp(&b.name));
    let (mut loads, mut machines, mut settlement) = (BTreeMap::new(), BTreeMap::new(), None);
    let (first_start, mut meter) = (parts[0].start, Meter::default());
    let pinning = "none, on separate machines".into();
    let mut machine = Machine { pinning, optimised: !cfg!(debug_assertions), ..Machine::default() };
    let mut hub_noise = None;
    let measured = setting.workload.measured();
    for Notes { digest, start, name, usage, processor, cores, noise, seen } in parts {
        ensure!(
            (digest, start) == (setting.digest, first_start),
            "{name} had another workload, fleet file, seed, scale or start"
        );
        ensure!(meter.0.insert(name.clone(), usage).is_none(), "{name} is given twice");
        let described = PartMachine {
            processor: processor.clone(),
            cores,
            stolen_cores: noise.stolen_cores(measured.start..=measured.end),
            sync_ms: noise.syncs.as_ref().map(|syncs| syncs.percentiles(0)),
            network: noise.network.clone(),
        };
        match seen {
            Seen::Load { share, harvest } => {
                loads.insert(share, harvest);
            }
            Seen::Ledger(seen) => settlement = Some(seen),
            Seen::Node { file_system } if machine.cores == 0 && name.starts_with("hub") => {
                let real_disk = file_system.as_deref().map(|kind| !machine::is_memory(kind));
                machine = Machine { processor, cores, file_system, real_disk, ..machine };
                hub_noise = Some(noise);
            }
            Seen::Node { .. } => {}
        }
        machines.insert(name, described);
    }
    let settlement = settlement.context("the file of `bench-part settle` is missing")?;
    let start = Micros::from(first_start) * SECOND;
    Ok(Gathered { start, loads, settlement, meter, machines, machine, noise: hub_noise })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Diary {
    fault: Vec<Dealt>,
}

/// A fault that whoever has the machines dealt. Its dates are in Unix seconds.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Dealt {
    what: String,
    hubs: Vec<HubId>,
    began: f64,
    ended: f64,
    /// The replicas of those hubs that it struck. Without them, the hubs count as having a majority.
    #[serde(default)]
    replicas: Vec<u8>,
    /// When the last of them served again, if it had to be started.
    served: Option<f64>,
}

fn read_faults(setting: &Setting, diary: Option<&Path>, start: Micros) -> Result<Vec<Struck>> {
    let read = |path: &Path| -> Result<Diary> {
        toml::from_str(&super::read_text(path)?)
            .with_context(|| format!("correct {}", path.display()))
    };
    let (dealt, workload) =
        (diary.map(read).transpose()?.map_or(Vec::new(), |diary| diary.fault), &setting.workload);
    ensure!(
        dealt.len() >= workload.faults.len(),
        "the workload has faults, which no part deals: say with --faults when you dealt them"
    );
    let struck = |(number, Dealt { what, hubs, began, ended, replicas, served })| {
        let events = [began, ended].map(|date| micros(date).saturating_sub(start));
        ensure!(0 <= events[0] && events[0] <= events[1], "`{what}` is not within the run");
        ensure!(hubs.iter().all(|hub| hub.0 < workload.hubs), "`{what}` names an unknown hub");
        let sound_at = served.map_or(events[1], |date| micros(date).saturating_sub(start));
        ensure!(events[1] <= sound_at, "`{what}` must have ended before it `served`");
        let impaired = replicas.into_iter().map(|replica| (replica, sound_at)).collect();
        let rejoin = Some(Duration::from_secs_f64(seconds(sound_at - events[1])));
        Ok(Struck { number, what, hubs, events, impaired, rejoin })
    };
    dealt.into_iter().enumerate().map(struck).collect()
}
