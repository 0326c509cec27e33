//! Episodes in which a follower falls behind, and something else goes wrong while it catches up.

use meterline_protocol::HubId;

use super::script::{Blow, Episode, Harm::*};
use crate::{
    dice::Dice,
    scenario::{Group, Settings},
};

pub fn episodes(settings: &Settings, dice: &mut Dice) -> Vec<Episode> {
    let mut episodes = Vec::new();
    let mut at = 4000;
    while at < settings.calm_at {
        let (harm, away) =
            (dice.pick(&[Pause, Isolate, Kill, StallMachine]), dice.roll(500..=5000));
        let mut blows = vec![Blow { after: 0, lasts: away, rank: 1, harm }];
        for _ in 0..dice.roll(0..=2) {
            let (rank, harm) =
                dice.pick(&[(1, Fuse), (1, Fuse), (1, FullDisk), (1, Kill), (1, Reset), (0, Kill)]);
            blows.push(Blow {
                after: away + dice.roll(0..=800),
                lasts: dice.roll(0..=1000),
                rank,
                harm,
            });
        }
        // A transfer is brief, so only many cuts in a row are likely to fall within it.
        if dice.chance(0.5) {
            for _ in 0..12 {
                let after = away + dice.roll(0..=800);
                blows.push(Blow { after, lasts: 0, rank: 1, harm: Reset });
            }
        }
        episodes.push(Episode { at, group: Group::Hub(HubId(0)), blows });
        at += away + dice.roll(500..=3000);
    }
    episodes
}
