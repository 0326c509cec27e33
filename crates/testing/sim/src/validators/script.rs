//! Which faults a seed deals to the validators.
//!
//! Most runs have one *bad* validator, which suffers fault after fault from the start, and may
//! stay dead or lying for good. Nobody may feel that. What the others suffer depends on the story.

use super::COUNT;
use crate::{dice::Dice, scenario::Settings, world::Millis};

/// Later than any run ends.
pub const NEVER: Millis = Millis::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Dead,
    PowerLoss,
    /// The power fails in the middle of its next few changes to its disk.
    Fuse,
    Paused,
    SlowDisk,
    FailingDisk,
    CutFromLedger,
    CutFromHubs,
    /// The same replica of each hub cannot reach it, so another must send it the leaves.
    CutFromOneReplica,
    Wiped,
    Rewound,
    /// One of the files of its store is damaged.
    Corrupted,
    /// A liar runs in its place, with its key.
    Lying,
    /// These six are as for a replica. See [`crate::nemesis::Harm`].
    HungDisk,
    Firewall,
    MtuHole,
    HalfFlows,
    HungCalls,
    StallThread,
}

use Harm::*;

/// Harms that lose nothing that a validator has synced.
const PASSING: [Harm; 14] = [
    Dead,
    PowerLoss,
    Fuse,
    Paused,
    SlowDisk,
    FailingDisk,
    CutFromLedger,
    CutFromHubs,
    HungDisk,
    Firewall,
    MtuHole,
    HalfFlows,
    HungCalls,
    StallThread,
];
const LOSSES: [Harm; 3] = [Wiped, Rewound, Corrupted];

pub type Fault = crate::timetable::Fault<Harm>;

#[derive(Clone, Debug, Default)]
pub struct Script {
    pub faults: Vec<Fault>,
    /// The times at which more than one validator is faulty, so that roots may have to wait.
    pub outages: Vec<(Millis, Millis)>,
    /// The validator that the owner of hub 0 replaces with the spare, if any.
    pub replaced: Option<usize>,
    /// The replica of each hub whose signatures are damaged, if any.
    pub flips_bits: Option<usize>,
}

impl Script {
    pub fn draw(settings: &Settings, dice: &mut Dice) -> Self {
        let mut script = Self::default();
        let bad = dice.index(COUNT);
        if settings.only_validators_fail || dice.chance(0.7) {
            script.hound(bad, settings.calm_at, dice);
        }
        if settings.only_validators_fail {
            script.add_one_outage(bad, settings.calm_at, dice);
            script.replaced = dice.chance(0.5).then(|| dice.index(COUNT));
            if dice.chance(0.5) {
                let cut = |validator| Fault {
                    from: 0,
                    until: NEVER,
                    node: validator,
                    harm: CutFromOneReplica,
                };
                script.faults.extend((0..COUNT).map(cut));
            } else if dice.chance(0.5) {
                script.flips_bits = Some(dice.index(settings.hub_replicas));
            }
        } else if !settings.gentle && !settings.restores_machines {
            // Only a hub that runs can make up for several lost stores (S2).
            let may_lose = settings.dies_at.is_none() && settings.restored_at.is_none();
            script.add_chaos(may_lose, settings.calm_at, dice);
        }
        if let Some(dies_at) = settings.dies_at.filter(|_| !settings.is_robbed && dice.chance(0.5))
        {
            script.wipe_in_turn(dies_at + 6000, dice);
        }
        if let Some(haunts_at) = settings.haunts_at() {
            // The hub that comes back must not rescue an exit that the validators alone would fail.
            (0..COUNT).for_each(|validator| script.add(validator, CutFromHubs, haunts_at, NEVER));
        }
        script
    }

    /// Whether this validator is still faulty when the run ends.
    pub fn is_lost(&self, validator: usize) -> bool {
        let lasting = |fault: &&Fault| fault.until == NEVER && fault.harm != CutFromOneReplica;
        self.faults.iter().filter(lasting).any(|fault| fault.node == validator)
    }

    fn add(&mut self, validator: usize, harm: Harm, from: Millis, until: Millis) {
        self.faults.push(Fault { from, until, node: validator, harm });
    }

    /// Deals the bad validator one fault after another.
    fn hound(&mut self, validator: usize, calm_at: Millis, dice: &mut Dice) {
        let mut from = dice.pick(&[0, 5000]);
        while from < calm_at {
            let harm = match dice.roll(0..=3) {
                0 => Lying,
                1 => dice.pick(&LOSSES),
                _ => dice.pick(&PASSING),
            };
            let longest = dice.pick(&[500, 4000, 20_000]);
            let until = calm_at.min(from + dice.roll(0..=longest));
            self.add(validator, harm, from, until);
            from = until + dice.roll(1..=5000);
        }
        if dice.chance(0.5) {
            self.add(validator, dice.pick(&[Dead, Paused, Lying]), calm_at, NEVER);
        }
    }

    /// Takes away the quorum once: a second validator goes down, or every store is lost at once.
    fn add_one_outage(&mut self, bad: usize, calm_at: Millis, dice: &mut Dice) {
        let from = dice.roll(10_000..=calm_at - 30_000);
        let until = from + dice.roll(0..=30_000);
        match dice.roll(0..=3) {
            0 => return,
            1 => (0..COUNT).for_each(|validator| self.add(validator, Wiped, from, until)),
            _ => {
                let second = (bad + 1 + dice.index(COUNT - 1)) % COUNT;
                self.add(bad, dice.pick(&[Dead, Paused, Lying]), from, until);
                self.add(second, dice.pick(&[Dead, Paused, CutFromHubs]), from, until);
            }
        }
        self.outages.push((from, until));
    }

    /// Strikes any number of validators, at any time before the calm.
    fn add_chaos(&mut self, may_lose: bool, calm_at: Millis, dice: &mut Dice) {
        self.outages.push((0, calm_at));
        for _ in 0..dice.pick(&[0, 1, 3, 8]) {
            let loses = may_lose && dice.chance(0.4);
            let harm = if loses { dice.pick(&LOSSES) } else { dice.pick(&PASSING) };
            let from = dice.roll(0..=calm_at - 1);
            let longest = dice.pick(&[500, 4000, 12_000]);
            let until = calm_at.min(from + dice.roll(0..=longest));
            let first = dice.index(COUNT);
            for offset in 0..dice.pick(&[1, 2, COUNT]) {
                self.add((first + offset) % COUNT, harm, from, until);
            }
        }
    }

    /// Replaces every validator's disk in turn, with no hub to refill them. The last root survives
    /// only if each refills itself at once, unasked.
    fn wipe_in_turn(&mut self, start: Millis, dice: &mut Dice) {
        let first = dice.index(COUNT);
        for turn in 0..COUNT {
            let from = start + 10_000 * turn as Millis;
            self.add((first + turn) % COUNT, Wiped, from, from);
        }
    }
}
