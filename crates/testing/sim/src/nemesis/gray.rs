//! Episodes in which a leader is sick and not dead. Each outlasts the promised 10 s, and many outlast
//! the hub's lease, so a run passes only if the lead moves.

use super::script::{Blow, Episode, Harm, Harm::*};
use crate::{dice::Dice, scenario::Settings};

/// Kills and cuts are here for the runs whose replicas are far apart.
const HARMS: [Harm; 12] = [
    HungDisk,
    Firewall,
    MtuHole,
    HalfFlows,
    HungCalls,
    StallThread,
    StallThread,
    StallThread,
    CutOutside,
    SlowDisk,
    Kill,
    Isolate,
];

pub fn episodes(settings: &Settings, dice: &mut Dice) -> Vec<Episode> {
    // The first hub is struck more often than the rest.
    let groups: Vec<_> = settings.groups().chain(settings.groups().take(1)).collect();
    let mut episodes = Vec::new();
    let mut at = 15_000;
    while at < settings.calm_at {
        let group = dice.pick(&groups);
        let lasts = dice.pick(&[15_000, 15_000, 60_000]);
        // The leader, or now and then a follower. In a group of five, the next may be struck too.
        let first = usize::from(dice.chance(0.2));
        let count = 1 + dice.index(settings.replicas(group) / 2);
        let blow = |rank| Blow { after: 0, lasts, rank, harm: dice.pick(&HARMS) };
        episodes.push(Episode { at, group, blows: (first..first + count).map(blow).collect() });
        at += lasts + dice.roll(6000..=8000);
    }
    episodes
}
