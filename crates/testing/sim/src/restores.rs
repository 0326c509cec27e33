//! Takes any set of machines back to a snapshot, with their records outside their folders.
//!
//! A group that has lost only a minority that way must mend itself. Any other lacks an anchor, since
//! its remaining replicas lose power some seconds earlier. It must not serve, and its operator then
//! puts the newest disks back. So every promise must hold at the end.
//!
//! Nothing could tell a group that goes back to the same moment as the keepers that answer it. So in
//! such a round, the snapshots of the validators that would be too many are some seconds newer.

use std::collections::BTreeMap;

use crate::{
    dice::Dice,
    fleet::Fleet,
    nemesis::Lookout,
    scenario::{Group, Scenario, Settings},
    validators::QUORUM,
    world::{Image, MachineId, Millis, World},
};

/// By then each hub has had a root signed.
const FIRST_AT: Millis = 15_000;
/// Enough for an election, an entry and its anchor.
const ANCHORED_WITHIN: Millis = 8000;
/// A round ends this long after it began at the latest, with time for all to catch up.
const ROUND: Millis = 35_000;

#[derive(Clone, Copy)]
enum Stage {
    Snapshot,
    StopTheRest,
    LaterSnapshot,
    Restore,
    Undo,
}

pub struct Restores {
    settings: Settings,
    dice: Dice,
    lookout: Lookout,
    validators: Vec<MachineId>,
    /// With so many old validators, any quorum still has one that is neither old nor faulty.
    harmless: usize,
    /// The validators that go back to a newer snapshot.
    later: Vec<MachineId>,
    began_at: Millis,
    next: (Millis, Stage),
    /// Of the machines that go back in this round.
    snapshots: BTreeMap<MachineId, Image>,
    /// The groups that go back with most of their machines.
    lost: Vec<Group>,
    newest: BTreeMap<MachineId, Image>,
    restored_at: Millis,
    pub dealt: BTreeMap<String, u64>,
}

impl Restores {
    pub fn new(
        scenario: &Scenario,
        dice: Dice,
        lookout: Lookout,
        validators: Vec<MachineId>,
    ) -> Self {
        let (began_at, next, restored_at) = (0, (FIRST_AT, Stage::Snapshot), 0);
        let (snapshots, later, lost, newest, dealt) = Default::default();
        let faulty = usize::from(!scenario.validator_script.faults.is_empty());
        Self {
            settings: scenario.settings,
            harmless: usize::from(QUORUM) - 1 - faulty,
            later,
            dice,
            lookout,
            validators,
            began_at,
            next,
            snapshots,
            lost,
            newest,
            restored_at,
            dealt,
        }
    }

    pub fn act(&mut self, world: &mut World, fleet: &mut Fleet) -> Result<(), String> {
        let now = world.now();
        if now < self.next.0 {
            return Ok(());
        }
        self.next = match self.next.1 {
            Stage::Snapshot if now + ROUND > self.settings.calm_at => {
                (Millis::MAX, Stage::Snapshot)
            }
            Stage::Snapshot => {
                self.began_at = now;
                self.take_snapshots(world, fleet);
                (now + self.dice.roll(0..=6000), Stage::StopTheRest)
            }
            Stage::StopTheRest => {
                self.hold_the_rest_down(true, world, fleet);
                (now + ANCHORED_WITHIN, Stage::LaterSnapshot)
            }
            Stage::LaterSnapshot => {
                let image = |id| (id, world.machine(id).drive.image());
                self.snapshots.extend(self.later.drain(..).map(image));
                (now + self.dice.roll(0..=3000), Stage::Restore)
            }
            Stage::Restore => {
                self.restore(world, fleet);
                (now + self.dice.roll(3000..=8000), Stage::Undo)
            }
            Stage::Undo => {
                self.undo(world, fleet)?;
                (self.began_at + ROUND, Stage::Snapshot)
            }
        };
        Ok(())
    }

    fn take_snapshots(&mut self, world: &mut World, fleet: &Fleet) {
        let mut chosen = Vec::new();
        for group in self.settings.groups() {
            let kind = if group == Group::Ledger { "Ledger" } else { "Hub" };
            let (machines, is_most) = self.choose(kind, fleet.machines(group));
            self.lost.extend(is_most.then_some(group));
            chosen.extend(machines);
        }
        let (mut validators, is_most) = self.choose("Validator", self.validators.clone());
        if self.lost.iter().any(|group| *group != Group::Ledger) {
            self.later = validators.split_off(validators.len().min(self.harmless));
        } else if is_most && !self.lost.is_empty() {
            *self.dealt.entry("OnlyHubsKnow".into()).or_default() += 1;
        }
        chosen.extend(validators);
        self.snapshots =
            chosen.into_iter().map(|id| (id, world.machine(id).drive.image())).collect();
    }

    /// Any subset of these, and whether it is a majority.
    fn choose(&mut self, kind: &str, mut machines: Vec<MachineId>) -> (Vec<MachineId>, bool) {
        let (size, share) = (machines.len(), self.dice.pick(&[0.2, 0.6, 1.0]));
        machines.retain(|_| self.dice.chance(share));
        let is_most = machines.len() > size / 2;
        let part = match machines.len() {
            0 => "None",
            count if count == size => "All",
            _ if is_most => "Majority",
            _ => "Minority",
        };
        *self.dealt.entry(format!("{kind}{part}Restored")).or_default() += 1;
        (machines, is_most)
    }

    fn hold_the_rest_down(&self, is_down: bool, world: &mut World, fleet: &mut Fleet) {
        for (group, replica) in self.settings.members().filter(|it| self.lost.contains(&it.0)) {
            let node = fleet.node(group, replica);
            node.held_down = is_down && !self.snapshots.contains_key(&node.machine);
            if node.held_down {
                world.cut_power(node.machine);
            }
        }
    }

    fn restore(&mut self, world: &mut World, fleet: &mut Fleet) {
        self.hold_the_rest_down(false, world, fleet);
        self.restored_at = world.now();
        for (id, snapshot) in std::mem::take(&mut self.snapshots) {
            world.cut_power(id);
            self.newest.insert(id, world.machine(id).drive.image());
            world.machine(id).drive.replace(snapshot);
        }
    }

    fn undo(&mut self, world: &mut World, fleet: &Fleet) -> Result<(), String> {
        let mut newest = std::mem::take(&mut self.newest);
        for group in std::mem::take(&mut self.lost) {
            for (replica, id) in fleet.machines(group).into_iter().enumerate() {
                if self.lookout.sighting(group, replica).served > Some(self.restored_at) {
                    return Err(format!("restored group runs: {}", group.machine(replica)));
                }
                if let Some(image) = newest.remove(&id) {
                    world.cut_power(id);
                    world.machine(id).drive.replace(image);
                }
            }
        }
        Ok(())
    }
}
