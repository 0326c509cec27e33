//! Kills and pauses a shop's processes, and brings them back.

use std::ops::Range;

use anyhow::{Result, ensure};
use meterline_cluster::{Group, Node};
use tokio::time::sleep_until;

use super::{
    site::Site,
    spec::{Action, Fault, Victim},
};
use crate::time::{Clock, Micros, micros};

pub struct Struck {
    pub fault: Fault,
    pub victim: Victim,
    /// While all of the victim was surely dead or paused.
    pub away: Range<Micros>,
    /// When it served again.
    pub back: Micros,
}

/// The faults' times count from `start`.
pub async fn play(
    site: &Site,
    faults: &[Fault],
    clock: Clock,
    start: Micros,
) -> Result<Vec<Struck>> {
    let mut all = Vec::new();
    for fault in faults {
        let victim = fault.victim.parse()?;
        let server = match victim {
            Victim::Gateway(number) => Some(&site.gateways[number]),
            Victim::Database(number) => Some(&site.databases[number]),
            Victim::Hub(_) | Victim::Node(_) => None,
        };
        let is_hit = |node: &&Node| match victim {
            Victim::Hub(hub) => node.id.group == Group::Hub(hub),
            _ => victim == Victim::Node(node.id),
        };
        let nodes = Vec::from_iter(site.fleet.nodes().iter().filter(is_hit));
        ensure!(server.is_some() || !nodes.is_empty(), "there is no {}", fault.victim);

        sleep_until(clock.instant(start + micros(fault.at_s))).await;
        site.crashed()?;
        if fault.action == Action::Kill {
            server.inspect(|it| it.kill());
            nodes.iter().for_each(|it| it.kill());
        } else {
            server.inspect(|it| it.pause());
            nodes.iter().try_for_each(|it| it.pause())?;
        }
        let from = clock.now();
        sleep_until(clock.instant(from + micros(fault.for_s))).await;
        let away = from..clock.now();
        match (fault.action, server) {
            (Action::Kill, Some(server)) => server.start().await?,
            (Action::Pause, Some(server)) => server.resume(),
            (Action::Kill, None) => nodes.iter().try_for_each(|it| it.start())?,
            (Action::Pause, None) => nodes.iter().try_for_each(|it| it.resume())?,
        }
        if server.is_none() {
            site.fleet.ready().await?;
        }
        all.push(Struck { fault: fault.clone(), victim, away, back: clock.now() });
    }
    Ok(all)
}
