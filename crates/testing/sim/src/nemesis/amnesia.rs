//! Episodes that are aimed at the restart barrier (R7). In each, a replica forgets entries that it
//! helped to commit, and then meets peers with whom it could overwrite them.

use std::cmp::Ordering;

use meterline_protocol::HubId;

use super::script::{Blow, Episode, Harm::*};
use crate::{
    dice::Dice,
    scenario::{Group, Settings},
};

/// A whole run of these episodes, far enough apart for the hub to recover from each.
pub fn episodes(settings: &Settings, dice: &mut Dice) -> Vec<Episode> {
    let group = Group::Hub(HubId(0));
    let starts = (8000..settings.calm_at).step_by(10_000);
    starts.map(|at| Episode { at, group, blows: draw(settings.hub_replicas, dice) }).collect()
}

/// One of the episodes, for a group of three or five.
pub fn draw(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let episodes =
        [left_with_laggards, floor_then_laggards, floor_then_deposed_leader, restart_and_forget];
    dice.pick(&episodes)(size, dice)
}

/// A bare majority commits while the rest are down. Then one of that majority forgets, and is left
/// alone with the laggards. It must wait, because it cannot learn a floor.
fn left_with_laggards(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let forgetful = size / 2;
    let after = dice.roll(300..=2500);
    let loss = dice.pick(&[Wipe, Rewind, Corrupt]);
    let apart = dice.roll(1500..=5000);
    let blow = |rank: usize| match rank.cmp(&forgetful) {
        Ordering::Less => Blow { after, lasts: apart, rank, harm: Isolate },
        Ordering::Equal => Blow { after, lasts: 0, rank, harm: loss },
        Ordering::Greater => Blow { after: 0, lasts: after, rank, harm: Kill },
    };
    (0..size).map(blow).collect()
}

/// As [`left_with_laggards`], but the forgetful replica is killed again while it waits. Neither
/// start may take the record in its machine's memory for proof that its disk is current.
fn restart_and_forget(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let mut blows = left_with_laggards(size, dice);
    let forgetful = &mut blows[size / 2];
    forgetful.harm = Rewind;
    let again = Blow { after: forgetful.after + dice.roll(0..=500), harm: Kill, ..*forgetful };
    blows.push(again);
    blows
}

/// The laggards are only cut off from the leader, so the forgetful replica learns its floor. Then
/// those who remember go away. It must refuse to vote for a laggard.
fn floor_then_laggards(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let forgetful = size / 2;
    let after = dice.roll(1500..=3000);
    let loss = dice.pick(&[Wipe, Rewind]);
    let gone = after + dice.roll(0..=400);
    let blow = |rank: usize| match rank.cmp(&forgetful) {
        Ordering::Less => Blow { after: gone, lasts: 4000, rank, harm: Isolate },
        Ordering::Equal => Blow { after, lasts: 0, rank, harm: loss },
        Ordering::Greater => Blow { after: 0, lasts: after + 5000, rank, harm: CutLeader },
    };
    (0..size).map(blow).collect()
}

/// The leader is deposed without knowing it. One of those who deposed it forgets, learns its floor,
/// and meets the old leader again. It must refuse to follow that leader.
fn floor_then_deposed_leader(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let after = dice.roll(1500..=3000);
    let loss = dice.pick(&[Wipe, Rewind]);
    let blow = |rank: usize| match rank {
        0 => Blow { after: 0, lasts: after, rank, harm: Isolate },
        1 => Blow { after, lasts: 0, rank, harm: loss },
        _ => Blow { after: 0, lasts: after + 5000, rank, harm: CutLeader },
    };
    (0..size).map(blow).collect()
}
