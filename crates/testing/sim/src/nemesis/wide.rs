//! Faults that hit several machines at once, as the faults of a zone or of shared storage do. Each
//! outlasts the promised 10 s, and leaves a majority that can sync and that the clients can reach.

use meterline_protocol::HubId;

use super::{
    Outsiders, Strike,
    script::{Blow, Episode, Harm::*},
};
use crate::{
    dice::Dice,
    fleet::Fleet,
    scenario::{Group, Settings},
    world::{MachineId, Millis},
};

const LASTS: Millis = 15_000;

pub fn episodes(settings: &Settings, dice: &mut Dice) -> Vec<Episode> {
    let blow = |rank, harm| Blow { after: 0, lasts: LASTS, rank, harm };
    let episode = |at| {
        let blows = if settings.splits {
            vec![blow(dice.index(2), Split)]
        } else {
            // Every disk is slow, or those of a majority with the leader, or those of the other followers.
            let size = settings.hub_replicas;
            let (first, end) =
                dice.pick(&[(0, size), (0, size), (0, size / 2 + 1), (size / 2 + 1, size)]);
            let slow = (first..end).map(|rank| blow(rank, SlowDisk));
            let after = dice.pick(&[0, 0, 300, 4000]);
            let kill = Blow { after, lasts: LASTS - after, ..blow(0, Kill) };
            slow.chain(dice.chance(0.7).then_some(kill)).collect()
        };
        Episode { at, group: Group::Hub(HubId(0)), blows }
    };
    (15_000..settings.calm_at).step_by(23_000).map(episode).collect()
}

/// The senders and receivers that a split keeps apart. Its small side has a minority of the replicas,
/// and any number of relays. The clients are on its large side, or reach both sides.
pub fn split(strike: Strike, fleet: &Fleet, outsiders: &Outsiders) -> Vec<(MachineId, MachineId)> {
    let mut dice = Dice::new(strike.draw);
    let mut large = fleet.machines(strike.group);
    large.rotate_left(strike.replica);
    let mut small = Vec::from_iter(large.drain(..large.len() / 2));
    let odds = dice.pick(&[0.6, 1.0]);
    for &relay in &outsiders.relays {
        if dice.chance(odds) { small.push(relay) } else { large.push(relay) }
    }
    large.extend(fleet.machines(Group::Ledger));
    large.extend(dice.chance(0.5).then_some(outsiders.clients));
    let across = |&near: &MachineId| small.iter().flat_map(move |&far| [(near, far), (far, near)]);
    large.iter().flat_map(across).collect()
}
