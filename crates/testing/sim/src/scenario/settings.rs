//! The numbers of a run: the sizes of its groups, its timings, and the ledger's terms.

use meterline_protocol::{HubId, ledger::Terms};

use super::{ENDLESS_HORIZON, Group, Story};
use crate::{
    dice::Dice,
    overload,
    world::{Millis, Weather},
};

#[derive(Clone, Copy, Debug)]
pub struct Settings {
    /// One fault at a time, on a minority, so that the promised 10 s must hold throughout.
    pub gentle: bool,
    pub busy: bool,
    pub sells_by_orders: bool,
    /// Every episode is aimed at the restart barrier.
    pub amnesia: bool,
    /// Every episode leaves a follower behind.
    pub falls_behind: bool,
    /// An operator changes the hub's members, so only some of its machines have one at a time.
    pub changes_members: bool,
    /// The operator declares missing members lost, and no disk loses data.
    pub declares_losses: bool,
    /// Every episode makes a replica sick for long.
    pub gray: bool,
    /// The largest share of a machine's time that its host steals.
    pub most_steal: f64,
    /// The log carries less than the load, so answers may take longer than 10 s.
    pub has_one_in_flight: bool,
    /// Every episode is a split.
    pub splits: bool,
    /// Every episode makes disks very slow.
    pub slow_disks: bool,
    /// Links may be narrow, and all of a group's disks may be slow at once.
    pub has_slow_parts: bool,
    /// The one-way delay between any two replicas, on top of the weather.
    pub distance: Millis,
    pub tick: Millis,
    pub weather: Weather,
    /// A sync takes between a quarter of this and all of it. The second is for a slow disk.
    pub sync_ms: Millis,
    pub slow_sync_ms: Millis,
    pub hubs: u16,
    pub hub_replicas: usize,
    pub ledger_replicas: usize,
    pub epoch_ms: Millis,
    pub lease_s: u32,
    pub retry_horizon: u32,
    /// When the last fault has ended.
    pub calm_at: Millis,
    /// When the hub dies for good, if it does.
    pub dies_at: Option<Millis>,
    /// Whether a thief takes over the dead hub.
    pub is_robbed: bool,
    /// When the hub is restored from a backup, if it is.
    pub restored_at: Option<Millis>,
    /// Whether its replicas then start with `--unsafe-skip-restart-barrier`.
    pub is_restore_forced: bool,
    /// Whether sets of machines go back to snapshots, in place of other faults.
    pub restores_machines: bool,
    /// When its owner closes the hub, if it does.
    pub closes_at: Option<Millis>,
    pub only_validators_fail: bool,
    pub only_relays_fail: bool,
    /// The CPU budget of a hub's replica, in signature checks a second. Only an overload has one.
    pub checks_per_s: Option<u32>,
    /// Whether the hub's leader is killed in the middle of the overload.
    pub kills_leader: bool,
    /// Whether the hub is offered a steady load that needs all three replicas, in place of floods.
    pub needs_every_replica: bool,
    /// In the story of a backlog, how many times its limit the hub is offered.
    pub backlog_load: Option<u32>,
    /// Whether that load begins before the blackout, and all must have connected 10 s after it.
    pub is_strict_backlog: bool,
    /// In each second of an overload, the hub must answer at least this percentage of its CPU budget.
    pub least_percent: u32,
    /// Each hub's limit on pairs, and the allowance that opening an account buys.
    pub max_pairs: u32,
    pub opening_pairs: u32,
}

impl Settings {
    pub fn of(story: Story, dice: &mut Dice) -> Self {
        let usual = Self::draw(dice);
        match story {
            Story::Faults => {
                Self { has_slow_parts: true, slow_sync_ms: dice.pick(&[400, 400, 2000]), ..usual }
            }
            Story::Busy => Self { busy: true, ..usual },
            Story::Orders => Self { sells_by_orders: true, hubs: 1, ..usual },
            Story::Validators => usual.with_only_validators_failing(dice),
            Story::Retire => usual.with_a_retirement(dice),
            Story::Restore => usual.with_a_restore(dice),
            Story::ForcedRestore => Self { is_restore_forced: true, ..usual.with_a_restore(dice) },
            Story::Snapshots => Self {
                restores_machines: true,
                gentle: false,
                lease_s: 600,
                calm_at: dice.pick(&[51_000, 86_000]),
                ..usual
            },
            Story::Theft => Self { is_robbed: true, ..usual.with_a_death(dice) },
            Story::DeadHub => usual.with_a_death(dice),
            Story::Amnesia => usual.with_amnesia(dice),
            Story::DistantAmnesia => Self { distance: 100, ..usual.with_amnesia(dice) },
            Story::CatchUp => {
                Self { amnesia: false, falls_behind: true, ..usual.with_amnesia(dice) }
            }
            Story::Membership => Self {
                changes_members: true,
                declares_losses: dice.chance(0.3),
                hubs: 1,
                hub_replicas: 7,
                ledger_replicas: 1,
                calm_at: dice.roll(30_000..=70_000),
                ..usual
            },
            Story::Gray => usual.with_gray_faults(dice),
            Story::MildSteal => Self { most_steal: 0.15, ..usual.with_gray_faults(dice) },
            Story::OneInFlight => {
                Self { has_one_in_flight: true, distance: 100, ..usual.with_gray_faults(dice) }
            }
            Story::Relays => usual.with_only_relays_failing(dice),
            Story::Overload => usual.with_an_overload(dice),
            Story::NoRoom => Self {
                kills_leader: true,
                needs_every_replica: true,
                ..usual.with_an_overload(dice)
            },
            Story::Backlog => Self { least_percent: 25, ..usual.with_a_backlog(dice) },
            Story::BacklogAtFullSpeed => {
                Self { is_strict_backlog: true, ..usual.with_a_backlog(dice) }
            }
            Story::Split => Self { splits: true, ..usual.with_wide_faults(dice) },
            Story::SlowDisks => usual.with_slow_disks(900, dice),
            Story::SlowerDisks => usual.with_slow_disks(2000, dice),
        }
    }

    fn draw(dice: &mut Dice) -> Self {
        let gentle = dice.chance(0.15);
        let (sizes, loss, lease_s): (&[usize], _, _) = match gentle {
            true => (&[3, 3, 5], 0.0, 600),
            false => {
                (&[1, 3, 3, 3, 5, 5], dice.pick(&[0.0, 0.0, 0.002]), dice.pick(&[600, 600, 8]))
            }
        };
        Self {
            gentle,
            busy: false,
            sells_by_orders: false,
            amnesia: false,
            falls_behind: false,
            changes_members: false,
            declares_losses: false,
            gray: false,
            most_steal: 1.0,
            has_one_in_flight: false,
            splits: false,
            slow_disks: false,
            has_slow_parts: false,
            distance: 0,
            tick: dice.pick(&[2, 5, 5, 10]),
            weather: Weather { max_delay: dice.pick(&[0, 5, 20]), loss },
            sync_ms: dice.pick(&[0, 4, 12, 30]),
            slow_sync_ms: 400,
            hubs: dice.pick(&[1, 1, 1, 2]),
            hub_replicas: dice.pick(sizes),
            ledger_replicas: dice.pick(sizes),
            epoch_ms: dice.pick(&[500, 2000, 4000]),
            lease_s,
            retry_horizon: dice.pick(&[2, 40, ENDLESS_HORIZON, ENDLESS_HORIZON]),
            calm_at: dice.roll(15_000..=if gentle { 60_000 } else { 40_000 }),
            dies_at: None,
            is_robbed: false,
            restored_at: None,
            is_restore_forced: false,
            restores_machines: false,
            closes_at: None,
            only_validators_fail: false,
            only_relays_fail: false,
            checks_per_s: None,
            kills_leader: false,
            needs_every_replica: false,
            backlog_load: None,
            is_strict_backlog: false,
            least_percent: 85,
            max_pairs: dice.pick(&[6, 1000, 1000, 1000, 1000]),
            opening_pairs: dice.pick(&[1, 2, 1000]),
        }
    }

    /// The hub has half a minute after the faults to get a root in before it is silent.
    fn with_a_death(self, dice: &mut Dice) -> Self {
        let dies_at = Some(self.calm_at + dice.roll(30_000..=34_000));
        Self { hubs: 1, lease_s: dice.pick(&[8, 20]), dies_at, ..self }
    }

    fn with_amnesia(self, dice: &mut Dice) -> Self {
        Self {
            amnesia: true,
            gentle: false,
            hubs: 1,
            hub_replicas: dice.pick(&[3, 3, 3, 5]),
            ledger_replicas: 1,
            ..self
        }
    }

    /// The hub has recovered from its faults by the time that the backup is taken.
    fn with_a_restore(self, dice: &mut Dice) -> Self {
        let restored_at = Some(self.calm_at + dice.roll(30_000..=34_000));
        Self { hubs: 1, lease_s: dice.pick(&[8, 20]), restored_at, ..self }
    }

    /// The second hub is the successor. It has no payers of its own.
    fn with_a_retirement(self, dice: &mut Dice) -> Self {
        let closes_at = Some(dice.roll(8000..=self.calm_at));
        Self { hubs: 2, lease_s: dice.pick(&[8, 20]), closes_at, ..self }
    }

    /// The lease outlasts the longest outage of the validators, and the run outlasts the notice
    /// for replacing one.
    fn with_only_validators_failing(self, dice: &mut Dice) -> Self {
        Self {
            only_validators_fail: true,
            gentle: true,
            weather: Weather { loss: 0.0, ..self.weather },
            hub_replicas: dice.pick(&[3, 3, 5]),
            ledger_replicas: 1,
            lease_s: 60,
            calm_at: dice.roll(50_000..=70_000),
            ..self
        }
    }

    /// The lease is shorter than some faults, and long enough for a handover.
    fn with_gray_faults(self, dice: &mut Dice) -> Self {
        Self {
            gray: true,
            gentle: true,
            distance: dice.pick(&[0, 0, 100]),
            weather: Weather { loss: 0.0, ..self.weather },
            hubs: 1,
            hub_replicas: dice.pick(&[3, 3, 5]),
            ledger_replicas: 3,
            lease_s: 45,
            calm_at: 80_000,
            ..self
        }
    }

    fn with_wide_faults(self, dice: &mut Dice) -> Self {
        Self {
            gentle: true,
            tick: 10,
            weather: Weather { loss: 0.0, ..self.weather },
            hubs: 1,
            hub_replicas: dice.pick(&[3, 3, 5]),
            ledger_replicas: 1,
            lease_s: 600,
            calm_at: 80_000,
            ..self
        }
    }

    fn with_slow_disks(self, slow_sync_ms: Millis, dice: &mut Dice) -> Self {
        Self { slow_disks: true, slow_sync_ms, ..self.with_wide_faults(dice) }
    }

    fn with_only_relays_failing(self, dice: &mut Dice) -> Self {
        Self {
            only_relays_fail: true,
            gentle: true,
            busy: dice.chance(0.2),
            weather: Weather { loss: 0.0, ..self.weather },
            hubs: 2,
            hub_replicas: dice.pick(&[1, 3]),
            ledger_replicas: 1,
            lease_s: 600,
            calm_at: 75_000,
            ..self
        }
    }

    fn with_an_overload(self, dice: &mut Dice) -> Self {
        Self {
            checks_per_s: Some(dice.pick(&[2000, 3000])),
            kills_leader: dice.chance(0.5),
            gentle: true,
            weather: Weather { loss: 0.0, ..self.weather },
            hubs: 1,
            hub_replicas: 3,
            ledger_replicas: 1,
            lease_s: 600,
            retry_horizon: ENDLESS_HORIZON,
            max_pairs: 1000,
            calm_at: overload::END,
            ..self
        }
    }

    fn with_a_backlog(self, dice: &mut Dice) -> Self {
        Self {
            backlog_load: Some(dice.pick(&[1, 2, 5])),
            calm_at: overload::backlog::LOAD.end,
            max_pairs: 2 * overload::backlog::PROVIDERS,
            ..self.with_an_overload(dice)
        }
    }

    pub fn is_overload(&self) -> bool {
        self.checks_per_s.is_some()
    }

    /// Whether windows, logs and checkpoints have their real sizes, and not tiny ones.
    pub fn has_real_sizes(&self) -> bool {
        self.is_overload() || self.splits || self.slow_disks
    }

    pub fn hub_ends(&self) -> bool {
        self.dies_at.or(self.restored_at).or(self.closes_at).is_some()
    }

    pub fn terms(&self) -> Terms {
        let terms =
            Terms { lease_s: self.lease_s, opening_pairs: self.opening_pairs, ..Terms::default() };
        if self.hub_ends() {
            // A hub with most replicas down is not up, so silence outlasts faults that are not gentle.
            let silence = if self.gentle { 20 } else { 35 };
            Terms { silence, backlog: 2, presentation: 12, ..terms }
        } else if self.only_validators_fail {
            Terms { silence: 30, ..terms }
        } else {
            terms
        }
    }

    /// When the story's last event is over, and everyone has only to settle.
    pub fn quiet_at(&self) -> Millis {
        let ending = self.restored_at.or(self.closes_at).map(|at| at.max(self.calm_at) + 30_000);
        self.haunts_at().or(ending).unwrap_or(self.calm_at)
    }

    /// When the dead hub's replicas start again, well after its freeze.
    pub fn haunts_at(&self) -> Option<Millis> {
        Some(self.dies_at? + self.silence() + 10_000)
    }

    pub fn lease(&self) -> Millis {
        Millis::from(self.lease_s) * 1000
    }

    /// How long a hub may post no root before anyone can freeze it.
    pub fn silence(&self) -> Millis {
        Millis::from(self.terms().silence) * 2000
    }

    pub fn groups(&self) -> impl Iterator<Item = Group> + use<> {
        self.hub_ids().map(Group::Hub).chain([Group::Ledger])
    }

    pub fn hub_ids(&self) -> impl Iterator<Item = HubId> + use<> {
        (0..self.hubs).map(HubId)
    }

    pub fn replicas(&self, group: Group) -> usize {
        if group == Group::Ledger { self.ledger_replicas } else { self.hub_replicas }
    }

    pub fn founders(&self, group: Group) -> usize {
        if self.changes_members && group != Group::Ledger { 3 } else { self.replicas(group) }
    }

    /// Every replica of every group.
    pub fn members(&self) -> impl Iterator<Item = (Group, usize)> {
        self.groups()
            .flat_map(|group| (0..self.replicas(group)).map(move |replica| (group, replica)))
    }

    pub fn client_addresses(&self, group: Group) -> Vec<String> {
        (0..self.replicas(group)).map(|replica| group.client_address(replica)).collect()
    }
}
