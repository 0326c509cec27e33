//! Deals out a seed's faults, and undoes each in its time.
//!
//! Anything may happen to any number of replicas, but for the one limit that the promises assume:
//! only a minority of a group has lost saved data at a time. A replica counts as such until it says
//! that it serves again.

mod amnesia;
mod catch_up;
mod gray;
mod lookout;
mod membership;
mod script;
mod wide;

use std::collections::{BTreeMap, VecDeque};

use self::script::Episode;
pub use self::{lookout::Lookout, script::Harm};
use crate::{
    dice::Dice,
    fleet::Fleet,
    scenario::{Group, Settings},
    world::{Image, MachineId, Millis, Weather, World},
};

pub const MAX_DRIFT_PER_MILLE: u64 = 20;
pub const MAX_DATE_ERROR_MS: Millis = 500;
/// The loads here are light, so a hole that is narrower than a real one stops what a real load would.
const MTUS: [usize; 2] = [150, 1400];
const NARROW_BYTES_PER_MS: [usize; 2] = [250, 1250];
const STORM: Weather = Weather { max_delay: 150, loss: 0.1 };

/// A blow that has found its replica.
#[derive(Clone, Copy, Debug)]
struct Strike {
    from: Millis,
    until: Millis,
    harm: Harm,
    group: Group,
    replica: usize,
    leader: usize,
    /// Decides the details of some harms, such as which thread stalls.
    draw: u64,
}

impl Strike {
    fn pick<'a, T>(&self, choices: &'a [T]) -> Option<&'a T> {
        choices.get(self.draw.checked_rem(choices.len() as u64)? as usize)
    }
}

/// The machines that use the hubs.
pub struct Outsiders {
    pub clients: MachineId,
    pub relays: Vec<MachineId>,
}

pub struct Nemesis {
    settings: Settings,
    dice: Dice,
    lookout: Lookout,
    outsiders: Outsiders,
    episodes: VecDeque<Episode>,
    coming: Vec<Strike>,
    active: Vec<Strike>,
    /// Disks as they were at some earlier time.
    backups: BTreeMap<MachineId, Image>,
    /// When each replica last lost saved data.
    damaged: BTreeMap<(Group, usize), Millis>,
    /// The name of the thread that a strike stalls, by its draw.
    stalled: BTreeMap<u64, String>,
    pub dealt: BTreeMap<Harm, u64>,
}

impl Nemesis {
    pub fn new(settings: Settings, mut dice: Dice, lookout: Lookout, outsiders: Outsiders) -> Self {
        let episodes = script::draw(&settings, &mut dice).into();
        let (coming, active, backups, damaged, stalled, dealt) = Default::default();
        Self {
            settings,
            dice,
            lookout,
            outsiders,
            episodes,
            coming,
            active,
            backups,
            damaged,
            stalled,
            dealt,
        }
    }

    /// Does whatever has come due.
    pub fn act(&mut self, world: &mut World, fleet: &mut Fleet) {
        let now = world.now();
        while let Some(episode) = self.episodes.pop_front_if(|episode| episode.at <= now) {
            self.aim(&episode, world, fleet);
        }
        let due: Vec<_> = self.coming.extract_if(.., |strike| strike.from <= now).collect();
        for mut strike in due {
            if matches!(
                strike.harm,
                Harm::Wipe | Harm::Rewind | Harm::Corrupt | Harm::Unreadable | Harm::Rot
            ) && !self.may_damage(strike)
            {
                strike.harm = Harm::PowerLoss;
            }
            tracing::info!(now, "{strike:?}");
            *self.dealt.entry(strike.harm).or_default() += 1;
            self.active.push(strike);
            self.begin(strike, world, fleet);
            self.reflect(strike, world, fleet);
        }
        while let Some(over) = self.active.iter().position(|strike| strike.until <= now) {
            let strike = self.active.remove(over);
            self.end(strike, world, fleet);
            self.reflect(strike, world, fleet);
        }
    }

    fn aim(&mut self, episode: &Episode, world: &mut World, fleet: &Fleet) {
        let (group, calm_at) = (episode.group, self.settings.calm_at);
        let mut ranks: Vec<usize> = (0..self.settings.replicas(group)).collect();
        ranks.sort_by_cached_key(|_| self.dice.any());
        ranks.sort_by_key(|replica| !fleet.is_member(group, *replica));
        let leader =
            (0..ranks.len()).max_by_key(|&rank| self.lookout.sighting(group, ranks[rank]).led);
        ranks.swap(0, leader.expect("a group has a member"));
        for machine in fleet.machines(group) {
            if !self.backups.contains_key(&machine) || self.dice.chance(0.3) {
                self.backups.insert(machine, world.machine(machine).drive.image());
            }
        }
        let strikes = episode.blows.iter().map(|blow| Strike {
            from: episode.at + blow.after,
            until: calm_at.min(episode.at + blow.after + blow.lasts),
            harm: blow.harm,
            group,
            replica: ranks[blow.rank],
            leader: ranks[0],
            draw: self.dice.any(),
        });
        self.coming.extend(strikes.filter(|strike| strike.from < calm_at));
    }

    fn may_damage(&mut self, Strike { group, replica, from, until, harm, .. }: Strike) -> bool {
        let lookout = &self.lookout;
        self.damaged
            .retain(|&(group, replica), at| lookout.sighting(group, replica).served <= Some(*at));
        let others = self.damaged.keys().filter(|other| other.0 == group && other.1 != replica);
        let may =
            others.count() < self.settings.founders(group) / 2 && !self.settings.declares_losses;
        if may {
            // A replica with rot goes on serving, which proves nothing until it has started again.
            let restarts_at = if harm == Harm::Rot { until } else { from };
            let at = self.damaged.entry((group, replica)).or_default();
            *at = (*at).max(restarts_at + self.settings.tick);
        }
        may
    }

    fn begin(&mut self, strike: Strike, world: &mut World, fleet: &mut Fleet) {
        let id = fleet.node(strike.group, strike.replica).machine;
        if matches!(
            strike.harm,
            Harm::Kill | Harm::Wipe | Harm::Rewind | Harm::Corrupt | Harm::Unreadable
        ) {
            world.kill(id);
        }
        let drive = world.machine(id).drive.clone();
        match strike.harm {
            Harm::Stop => fleet.node(strike.group, strike.replica).ask_to_stop(),
            Harm::PowerLoss => world.cut_power(id),
            Harm::Fuse => drive.light_fuse(Some(self.dice.roll(0..=30))),
            Harm::Wipe => drive.replace(Image::default()),
            Harm::Rewind => drive.replace(self.backups[&id].clone()),
            Harm::Corrupt => (0..self.dice.roll(1..=4)).for_each(|_| drive.flip_byte()),
            Harm::Unreadable => drive.break_sector(),
            Harm::Rot => (0..self.dice.roll(1..=8)).for_each(|_| drive.rot()),
            Harm::Reset => world.network.lock().reset(id, self.dice.pick(&[0.3, 1.0])),
            Harm::HungCalls => world.network.lock().lose_calls(id),
            Harm::StallThread => {
                let names = world.machine(id).threads.names();
                let name = strike.pick(&names).cloned();
                tracing::info!(?name, "a thread stalls");
                self.stalled.extend(name.map(|name| (strike.draw, name)));
            }
            Harm::StallMachine => _ = self.stalled.insert(strike.draw, "machine".into()),
            Harm::SkewClock => {
                let mut within = |most: u64| self.dice.roll(0..=2 * most) as i64 - most as i64;
                world.machine(id).clock.set(within(MAX_DRIFT_PER_MILLE), within(MAX_DATE_ERROR_MS));
            }
            _ => {}
        }
        for (from, to) in self.cuts(strike, fleet) {
            world.network.lock().cut(from, to);
        }
    }

    fn end(&mut self, strike: Strike, world: &mut World, fleet: &mut Fleet) {
        if strike.harm == Harm::Rot {
            world.kill(fleet.node(strike.group, strike.replica).machine);
        }
        if strike.harm == Harm::Fuse {
            world.machine(fleet.node(strike.group, strike.replica).machine).drive.light_fuse(None);
        }
        for (from, to) in self.cuts(strike, fleet) {
            world.network.lock().heal(from, to);
        }
    }

    /// Puts a replica in the state that all the faults on it add up to.
    fn reflect(&self, Strike { group, replica, .. }: Strike, world: &mut World, fleet: &mut Fleet) {
        use Harm::*;
        let on_it = |strike: &&Strike| (strike.group, strike.replica) == (group, replica);
        let has = |harms: &[Harm]| {
            self.active.iter().filter(on_it).any(|strike| harms.contains(&strike.harm))
        };
        let node = fleet.node(group, replica);
        node.held_down = has(&[Stop, Kill, PowerLoss, Wipe, Rewind, Corrupt, Unreadable]);
        let machine = world.machine(node.machine);
        machine.paused = has(&[Pause]);
        let slow_sync = self.settings.slow_sync_ms;
        machine.drive.trouble(|trouble| {
            trouble.sync_ms = if has(&[SlowDisk]) { slow_sync } else { self.settings.sync_ms };
            (trouble.failing, trouble.full) = (has(&[FailingDisk]), has(&[FullDisk]));
            trouble.hung = has(&[HungDisk]);
        });
        let strikes = || self.active.iter().filter(on_it);
        machine
            .threads
            .stall(strikes().filter_map(|it| self.stalled.get(&it.draw).cloned()).collect());
        let find = |harm| strikes().find(|strike| strike.harm == harm);
        let mut network = world.network.lock();
        let paths = network.paths(node.machine);
        paths.firewalled = has(&[Firewall]);
        paths.mtu = find(MtuHole).and_then(|strike| strike.pick(&MTUS).copied());
        paths.half_flows = find(HalfFlows).map(|strike| strike.draw);
        paths.bytes_per_ms = find(NarrowLink).and_then(|it| it.pick(&NARROW_BYTES_PER_MS).copied());
        paths.hung_calls = has(&[HungCalls]);
        let stormy = self.active.iter().any(|strike| strike.harm == Storm);
        network.weather = if stormy { STORM } else { self.settings.weather };
    }

    /// Senders and receivers.
    fn cuts(&self, strike: Strike, fleet: &Fleet) -> Vec<(MachineId, MachineId)> {
        if strike.harm == Harm::Split {
            return wide::split(strike, fleet, &self.outsiders);
        }
        let mut fellows = fleet.machines(strike.group);
        let (victim, leader) = (fellows[strike.replica], fellows[strike.leader]);
        fellows.remove(strike.replica);
        let strangers = self.settings.groups().filter(|group| *group != strike.group);
        let others = match strike.harm {
            Harm::Isolate | Harm::Deafen | Harm::Mute => fellows,
            Harm::CutLeader if victim == leader => fellows.into_iter().take(1).collect(),
            Harm::CutLeader => vec![leader],
            Harm::CutOutside => strangers.flat_map(|group| fleet.machines(group)).collect(),
            Harm::CutClients => vec![self.outsiders.clients],
            _ => Vec::new(),
        };
        let inward =
            others.iter().map(|&other| (other, victim)).filter(|_| strike.harm != Harm::Mute);
        let outward =
            others.iter().map(|&other| (victim, other)).filter(|_| strike.harm != Harm::Deafen);
        inward.chain(outward).collect()
    }
}
