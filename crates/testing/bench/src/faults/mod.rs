//! A workload's faults, on real processes.
//!
//! Faults may overlap, even on one node. So each only takes and lets go of a hold on its nodes,
//! and a node is always in the state that all its holds add up to.
//!
//! There is one exception. A group that has lost most of its disks rightly waits for an operator,
//! so a fault that would leave it so is put off until the earlier victims serve again.

mod layer;
mod spec;
mod victim;

use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::{join_all, try_join_all};
use meterline_cluster::{Fleet, Group};
use meterline_protocol::HubId;
use parking_lot::Mutex;
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::{Instant, sleep, sleep_until},
};

use self::victim::Victim;
pub use self::{
    layer::{faulty_host, lose_unsynced},
    spec::{Action, Fault, Scope, Target},
};
use crate::{run::PATIENCE, sizing, workload::Workload};

/// Whether the nodes must be started with `meterline faulty-node`, on a [`faulty_host`].
pub fn need_layer(faults: &[Fault]) -> bool {
    faults.iter().any(|fault| fault.action.needs_layer())
}

/// A fault as it happened to one group.
#[derive(Clone, Debug)]
pub struct Span {
    /// The fault's place in the workload.
    pub number: usize,
    pub action: Action,
    /// Those whose service it could disturb.
    pub hubs: Vec<HubId>,
    pub nodes: Vec<String>,
    pub began: Instant,
    pub ended: Instant,
    /// The hub's replicas that it took out of the majority, and when each was sound again, if ever.
    pub impaired: Vec<(u8, Option<Instant>)>,
    /// The longest time from a node's start until it served. `None` if one never did.
    pub rejoin: Option<Duration>,
}

pub struct Injector<'a> {
    fleet: &'a Fleet,
    /// Each with its place in the workload, once for each group that it strikes.
    faults: Vec<(usize, Fault, Group)>,
    victims: Vec<Victim<'a>>,
    /// For each replicated group, how many more disks it can lose while a majority is intact.
    spare_disks: Vec<(Group, Semaphore)>,
    /// How many relays it takes to hold all the senders.
    relays_needed: usize,
    random: Mutex<StdRng>,
}

impl<'a> Injector<'a> {
    /// Call it just before the warm-up, since it copies the disks that may be rewound.
    pub async fn prepare(fleet: &'a Fleet, workload: &Workload, seed: u64) -> Result<Self> {
        let groups = |fault: &Fault| match fault.hub {
            Scope::Ledger => vec![Group::Ledger],
            Scope::Validators => vec![Group::Validators],
            Scope::Relays => vec![Group::Relays],
            Scope::Hub(hub) => vec![Group::Hub(HubId(hub))],
            Scope::AllHubs => hubs(fleet).map(Group::Hub).collect(),
        };
        let faults = workload.faults.iter().enumerate().flat_map(|(number, fault)| {
            groups(fault).into_iter().map(move |group| (number, *fault, group))
        });
        let faults: Vec<_> = faults.collect();
        let victims = fleet.nodes().iter().map(|node| Victim::new(fleet, node));
        let victims = victims.collect::<Result<Vec<_>>>()?;
        for victim in &victims {
            let mut on_it = faults.iter().filter(|(.., group)| *group == victim.node.id.group);
            if victim.has_disk() && on_it.any(|(_, fault, _)| fault.action == Action::Rewind) {
                victim.back_up().await?;
                fleet.ready().await?;
            }
        }
        let spare = |group| (group, Semaphore::new(fleet.members(group).count() / 2));
        let spare_disks = hubs(fleet).map(Group::Hub).chain([Group::Ledger]).map(spare).collect();
        let relays_needed = sizing::relays_needed(workload.connections);
        let random = Mutex::new(StdRng::seed_from_u64(seed));
        Ok(Self { fleet, faults, victims, spare_disks, relays_needed, random })
    }

    /// Deals out every fault at its time after `start`, and returns once all are undone and
    /// every node that was killed serves again.
    pub async fn run(&self, start: Instant) -> Result<Vec<Span>> {
        let strike = async |(number, fault, group): (usize, Fault, Group)| {
            sleep_until(start + Duration::from_secs_f64(fault.at_s)).await;
            let struck = self.strike(number, fault, group).await;
            struck.with_context(|| format!("the fault at {} s could not be produced", fault.at_s))
        };
        try_join_all(self.faults.iter().map(|&fault| strike(fault))).await
    }

    async fn strike(
        &self,
        number: usize,
        Fault { action, target, for_s, .. }: Fault,
        group: Group,
    ) -> Result<Span> {
        let _disks = self.take_spare_disks(group, target, action).await;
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

        let deadline = ended + PATIENCE;
        let recover = async |victim: &&Victim<'_>| match action.kills() {
            true => victim.rejoin(self.fleet, deadline).await,
            false => Some(ended..ended),
        };
        let recoveries = join_all(victims.iter().map(recover)).await;
        let mut impaired = Vec::new();
        let mut rejoin = Some(Duration::ZERO);
        for (victim, recovery) in victims.iter().zip(recoveries) {
            if matches!(group, Group::Hub(_)) && !action.leaves_replica_sound() {
                impaired.push((victim.node.id.replica, recovery.as_ref().map(|it| it.end)));
            }
            rejoin = rejoin.zip(recovery).map(|(longest, it)| longest.max(it.end - it.start));
        }
        let is_disturbed = |hub: &HubId| !matches!(group, Group::Hub(struck) if struck != *hub);
        let hubs = hubs(self.fleet).filter(is_disturbed).collect();
        let nodes = victims.iter().map(|victim| victim.node.id.to_string()).collect();
        Ok(Span { number, action, hubs, nodes, began, ended, impaired, rejoin })
    }

    /// Waits until the group can spare the disks that this fault destroys. One on `all` does not.
    async fn take_spare_disks(
        &self,
        group: Group,
        target: Target,
        action: Action,
    ) -> Option<SemaphorePermit<'_>> {
        let (_, spare) = self.spare_disks.iter().find(|(it, _)| *it == group)?;
        let minority = self.fleet.members(group).count() as u32 / 2;
        let disks = match target {
            _ if !action.loses_disk() => return None,
            Target::Leader | Target::Follower => minority.min(1),
            Target::Minority => minority,
            Target::All => return None,
        };
        spare.acquire_many(disks).await.ok()
    }

    async fn choose(&self, group: Group, target: Target) -> Result<Vec<&Victim<'a>>> {
        let mut members: Vec<_> =
            self.victims.iter().filter(|it| it.node.id.group == group).collect();
        if matches!(group, Group::Validators | Group::Relays) && target != Target::All {
            let count = match (target, group) {
                // A quorum is two thirds, so a third may fail with no loss of service.
                (Target::Minority, Group::Validators) => members.len() / 3,
                (Target::Minority, _) => members.len().saturating_sub(self.relays_needed),
                _ => 1,
            };
            members.shuffle(&mut *self.random.lock());
            members.sort_by_key(|member| member.is_held());
            members.truncate(count);
            return Ok(members);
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
