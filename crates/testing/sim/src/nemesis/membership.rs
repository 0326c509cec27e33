//! The faults that a hub meets while its members change. It has three to seven, so most strike one.

use meterline_protocol::HubId;
use strum::VariantArray;

use super::{
    amnesia,
    script::{self, Blow, Episode, Harm, Harm::*},
};
use crate::{
    dice::Dice,
    scenario::{Group, Settings},
};

/// A gentle run has none, so there the 10 s hold throughout the changes.
pub fn episodes(settings: &Settings, dice: &mut Dice) -> Vec<Episode> {
    let (mut episodes, mut at) = (Vec::new(), dice.roll(0..=6000));
    while at < settings.calm_at && !settings.gentle {
        let blows = match dice.roll(0..=7) {
            0 => script::blackout(settings.hub_replicas, dice),
            1 if settings.declares_losses => {
                let away = Blow { after: 0, lasts: 10_000, rank: dice.index(3), harm: Kill };
                [script::blackout(settings.hub_replicas, dice), vec![away]].concat()
            }
            1 | 2 => amnesia::draw(dice.pick(&[3, 5]), dice),
            3 | 4 => script::minority(3, dice.pick(&[Wipe, Rewind, Kill]), 6000, dice),
            _ => script::minority(5, dice.pick(&Harm::VARIANTS[..=Rot as usize]), 4000, dice),
        };
        episodes.push(Episode { at, group: Group::Hub(HubId(0)), blows });
        at += dice.roll(500..=9000);
    }
    episodes
}
