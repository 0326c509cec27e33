//! A workload's faults, on real processes.
//!
//! Faults may overlap, even on one node. So each only takes and lets go of a hold on its nodes,
//! and a node is always in the state that all its holds add up to.

mod layer;
mod spec;
mod victim;

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::try_join_all;
use meterline_cluster::{Fleet, Group};
use meterline_protocol::HubId;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::time::{Instant, sleep, sleep_until};

use self::victim::Victim;
pub use self::{
    layer::{faulty_host, lose_unsynced},
    spec::{Action, Fault, Scope, Target},
};

/// Whether the nodes must be started with `meterline faulty-node`, on a [`faulty_host`].
pub fn need_layer(faults: &[Fault]) -> bool {
    faults.iter().any(|fault| fault.action.needs_layer())
}

/// A fault as it happened to one group.
#[derive(Clone, Debug)]
pub struct Span {
    pub action: Action,
    /// Those whose service it could disturb.
    pub hubs: Vec<HubId>,
    pub nodes: Vec<String>,
    pub began: Instant,
    pub ended: Instant,
}

pub struct Injector<'a> {
    fleet: &'a Fleet,
    faults: Vec<(Fault, Group)>,
    victims: Vec<Victim<'a>>,
    random: Mutex<StdRng>,
}

impl<'a> Injector<'a> {
    /// Call it just before the warm-up, since it copies the disks that may be rewound.
    pub async fn prepare(fleet: &'a Fleet, faults: &[Fault], seed: u64) -> Result<Self> {
        let groups = |fault: Fault| match fault.hub {
            Scope::Ledger => vec![(fault, Group::Ledger)],
            Scope::Validators => vec![(fault, Group::Validators)],
            Scope::Hub(hub) => vec![(fault, Group::Hub(HubId(hub)))],
            Scope::AllHubs => hubs(fleet).map(|hub| (fault, Group::Hub(hub))).collect(),
        };
        let faults: Vec<_> = faults.iter().copied().flat_map(groups).collect();
        let victims = fleet.nodes().iter().map(|node| Victim::new(fleet, node));
        let victims = victims.collect::<Result<Vec<_>>>()?;
        for victim in &victims {
            let mut on_it = faults.iter().filter(|(_, group)| *group == victim.node.id.group);
            if on_it.any(|(fault, _)| fault.action == Action::Rewind) {
                victim.back_up().await?;
                fleet.ready().await?;
            }
        }
        Ok(Self { fleet, faults, victims, random: Mutex::new(StdRng::seed_from_u64(seed)) })
    }

    /// Deals out every fault at its time after `start`, and returns once all are undone.
    pub async fn run(&self, start: Instant) -> Result<Vec<Span>> {
        let strike = async |(fault, group): (Fault, Group)| {
            sleep_until(start + Duration::from_secs_f64(fault.at_s)).await;
            let struck = self.strike(fault, group).await;
            struck.with_context(|| format!("the fault at {} s could not be produced", fault.at_s))
        };
        try_join_all(self.faults.iter().map(|&fault| strike(fault))).await
    }

    async fn strike(
        &self,
        Fault { action, target, for_s, .. }: Fault,
        group: Group,
    ) -> Result<Span> {
        let victims = self.choose(group, target).await?;
        let began = Instant::now();
        // All are down before any disk is touched, so that none outlives the others by much.
        victims.iter().try_for_each(|victim| victim.hold(action))?;
        let seed = || StdRng::from_rng(&mut *self.random.lock());
        try_join_all(victims.iter().map(|victim| victim.suffer(action, seed()))).await?;
        sleep(Duration::from_secs_f64(for_s).saturating_sub(began.elapsed())).await;
        let ended = Instant::now();
        victims.iter().try_for_each(|victim| victim.release(action))?;
        try_join_all(victims.iter().map(|victim| victim.confirm())).await?;
        let hubs =
            hubs(self.fleet).filter(|&hub| !matches!(group, Group::Hub(struck) if struck != hub));
        let nodes = victims.iter().map(|victim| victim.node.id.to_string()).collect();
        Ok(Span { action, hubs: hubs.collect(), nodes, began, ended })
    }

    async fn choose(&self, group: Group, target: Target) -> Result<Vec<&Victim<'a>>> {
        let mut members: Vec<_> =
            self.victims.iter().filter(|it| it.node.id.group == group).collect();
        if group == Group::Validators && target != Target::All {
            // A quorum is two thirds, so a third may fail with no loss of service.
            let count = if target == Target::Minority { members.len() / 3 } else { 1 };
            members.shuffle(&mut *self.random.lock());
            members.sort_by_key(|member| member.is_held());
            return Ok(members[..count].to_vec());
        }
        let ranks = match target {
            Target::All => return Ok(members),
            Target::Leader => 0..1,
            Target::Follower => 1..2,
            Target::Minority => 0..members.len() / 2,
        };
        let leader = self.fleet.leader(group).await?.id;
        members.shuffle(&mut *self.random.lock());
        members.sort_by_key(|member| (member.node.id != leader, member.is_held()));
        Ok(members[ranks].to_vec())
    }
}

fn hubs(fleet: &Fleet) -> impl Iterator<Item = HubId> + use<> {
    (0..fleet.layout().hubs.len() as u16).map(HubId)
}
