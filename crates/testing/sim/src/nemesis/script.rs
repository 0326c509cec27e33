//! Which faults a seed holds. They come in episodes, each aimed at one group.

use std::ops::Range;

use meterline_protocol::HubId;
use strum::VariantArray;

use super::{amnesia, catch_up, gray, membership, wide};
use crate::{
    dice::Dice,
    overload,
    relays::DEAD_HUB,
    scenario::{Group, Settings},
    world::Millis,
};

/// What happens to one replica's machine, until it is undone. Every run has at least one of the
/// harms up to `Pause`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, VariantArray)]
pub enum Harm {
    Stop,
    Kill,
    PowerLoss,
    /// The power fails in the middle of the replica's next few changes to its disk.
    Fuse,
    Wipe,
    Rewind,
    Corrupt,
    Pause,
    /// Cut off from its fellow replicas: both ways, one way, or only from the leader.
    Isolate,
    Deafen,
    Mute,
    CutLeader,
    /// A hub's replica is cut off from the ledger, or the ledger's from the hubs.
    CutOutside,
    CutClients,
    Reset,
    SlowDisk,
    FailingDisk,
    FullDisk,
    SkewClock,
    /// Long delays and heavy loss, everywhere.
    Storm,
    /// The replica is killed, and one sector of one of its files can never be read again.
    Unreadable,
    /// No sync returns.
    HungDisk,
    /// Connections made to it go silent, while those that it makes still work.
    Firewall,
    /// Its large writes never arrive.
    MtuHole,
    /// Half of its connections, old and new, go silent.
    HalfFlows,
    /// No call that it has made, or makes meanwhile, will ever be answered.
    HungCalls,
    /// One kind of its threads stands still.
    StallThread,
    /// Files are spoilt while the replica runs. It is killed later, so the scrub may be in time or not.
    Rot,
    /// See [`super::wide::split`]. Only its own story draws it.
    Split,
    /// It sends only 2 or 10 Mbit/s.
    NarrowLink,
    /// It stores the log, and applies none of it. Only the story of catching up draws it.
    StallMachine,
}

use Harm::*;

/// `rank` 0 is whoever leads when the episode begins; the others follow in a random order.
#[derive(Clone, Copy, Debug)]
pub struct Blow {
    pub after: Millis,
    pub lasts: Millis,
    pub rank: usize,
    pub harm: Harm,
}

#[derive(Debug)]
pub struct Episode {
    pub at: Millis,
    pub group: Group,
    pub blows: Vec<Blow>,
}

/// The episodes of a run, in order.
pub fn draw(settings: &Settings, dice: &mut Dice) -> Vec<Episode> {
    if settings.amnesia {
        return amnesia::episodes(settings, dice);
    }
    if settings.falls_behind {
        return catch_up::episodes(settings, dice);
    }
    if settings.changes_members {
        return membership::episodes(settings, dice);
    }
    if settings.gray {
        return gray::episodes(settings, dice);
    }
    if settings.splits || settings.slow_disks {
        return wide::episodes(settings, dice);
    }
    if settings.only_validators_fail || settings.restores_machines {
        return Vec::new();
    }
    if settings.backlog_load.is_some() {
        let Range { start, end } = overload::backlog::BLACKOUT;
        let blow = |rank| Blow { after: 0, lasts: end - start, rank, harm: PowerLoss };
        let blows = (0..settings.hub_replicas).map(blow).collect();
        return vec![Episode { at: start, group: Group::Hub(HubId(0)), blows }];
    }
    if settings.is_overload() {
        let blows = vec![Blow { after: 0, lasts: settings.calm_at, rank: 0, harm: Kill }];
        let episode = Episode { at: overload::KILL_AT, group: Group::Hub(HubId(0)), blows };
        return Vec::from_iter(settings.kills_leader.then_some(episode));
    }
    if settings.only_relays_fail {
        let harm = dice.pick(&[Kill, PowerLoss, Pause, HungDisk]);
        let blow = |rank| Blow { after: 0, lasts: DEAD_HUB.end - DEAD_HUB.start, rank, harm };
        let blows = (0..settings.hub_replicas).map(blow).collect();
        return vec![Episode { at: DEAD_HUB.start, group: Group::Hub(HubId(1)), blows }];
    }
    // A leader that only its peers can hear must give way, or the hub is frozen as silent (S4).
    if settings.dies_at.is_some() && settings.gentle && dice.chance(0.4) {
        let blows = vec![Blow { after: 0, lasts: settings.calm_at, rank: 0, harm: CutOutside }];
        return vec![Episode { at: 6000, group: Group::Hub(HubId(0)), blows }];
    }
    mixed_episodes(settings, dice)
}

fn mixed_episodes(settings: &Settings, dice: &mut Dice) -> Vec<Episode> {
    // Leaving some harms out altogether lets the rest pile up in ways that a fair mix never would.
    let mut harms: Vec<Harm> =
        Harm::VARIANTS[..=Rot as usize].iter().copied().filter(|_| dice.chance(0.5)).collect();
    harms.push(dice.pick(&Harm::VARIANTS[..=Pause as usize]));
    if settings.has_slow_parts {
        harms.push(NarrowLink);
    }
    harms.retain(|harm| !(settings.gentle && *harm == Storm));
    let groups: Vec<Group> = settings.groups().chain(settings.groups().take(1)).collect();
    let gap = dice.pick(&[1000, 3000, 8000]);
    let mut at = if settings.gentle { 6000 } else { dice.roll(0..=6000) };
    let mut episodes = Vec::new();
    while at < settings.calm_at {
        let (group, harm) = (dice.pick(&groups), dice.pick(&harms));
        let size = settings.replicas(group);
        let blows = match dice.roll(0..=11) {
            _ if settings.gentle => minority(size, harm, 15_000, dice),
            0 => blackout(size, dice),
            1 | 5 if size > 1 => amnesia::draw(size, dice),
            2 => one_by_one(size, harm, dice),
            4 => aftershock(size, dice),
            6 if size > 1 => broken_rebuild(dice),
            3 if dice.chance(0.3) => siege(size, dice),
            _ => minority(size, harm, dice.pick(&[300, 3000, 3000, 12_000]), dice),
        };
        let ends = blows.iter().map(|blow| blow.after + blow.lasts).max().unwrap_or(0);
        episodes.push(Episode { at, group, blows });
        at += if settings.gentle { ends + 5000 } else { dice.roll(0..=gap) };
    }
    if settings.has_slow_parts && !settings.gentle {
        episodes.extend(slow_episodes(settings, &groups, dice));
        episodes.extend(dice.chance(0.5).then(|| rot(settings, &groups, dice)));
        episodes.sort_by_key(|episode| episode.at);
    }
    episodes
}

/// These come on top of the other episodes, so that they make none of those rarer.
fn slow_episodes(settings: &Settings, groups: &[Group], dice: &mut Dice) -> Vec<Episode> {
    let episode = |is_shared| {
        let (at, group) = (dice.roll(0..=settings.calm_at), dice.pick(groups));
        let blows = if is_shared {
            all_slow(settings.replicas(group), dice)
        } else {
            failed_transfer(dice)
        };
        Episode { at, group, blows }
    };
    [true, false, false, false].map(episode).into()
}

/// The scrub finds rot in the log only if that lasts, and hits the log. The other episodes seldom do.
fn rot(settings: &Settings, groups: &[Group], dice: &mut Dice) -> Episode {
    let (at, group) = (dice.roll(0..=settings.calm_at), dice.pick(groups));
    let blows =
        vec![Blow { after: 0, lasts: 3000, rank: dice.index(settings.replicas(group)), harm: Rot }];
    Episode { at, group, blows }
}

pub fn minority(size: usize, harm: Harm, longest: Millis, dice: &mut Dice) -> Vec<Blow> {
    let (first, count) = (dice.index(size.min(2)), 1 + dice.index((size / 2).max(1)));
    let lasts = dice.roll(0..=longest);
    (first..first + count).map(|rank| Blow { after: 0, lasts, rank, harm }).collect()
}

/// Every replica loses power at once, with much unsynced.
pub fn blackout(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let after = dice.roll(0..=600);
    let blows = |rank| {
        let slow = Blow { after: 0, lasts: after, rank, harm: SlowDisk };
        [slow, Blow { after, lasts: dice.roll(0..=1500), rank, harm: PowerLoss }]
    };
    (0..size).flat_map(blows).collect()
}

/// Every replica is killed with much unsynced, and reads it back as if it were safe. Then the
/// power fails.
fn aftershock(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let (killed, then) = (dice.roll(0..=1000), dice.roll(0..=2500));
    let blows = |rank| {
        let slow = Blow { after: 0, lasts: killed, rank, harm: SlowDisk };
        let kill = Blow { after: killed, lasts: 0, rank, harm: Kill };
        [slow, kill, Blow { after: killed + then, lasts: 0, rank, harm: PowerLoss }]
    };
    (0..size).flat_map(blows).collect()
}

/// A follower is wiped, and its connections keep breaking while its slow disk takes a checkpoint.
fn broken_rebuild(dice: &mut Dice) -> Vec<Blow> {
    let (rank, lasts) = (1, 5000);
    let wipe = Blow { after: 0, lasts: 0, rank, harm: Wipe };
    let slow = Blow { after: 0, lasts, rank, harm: SlowDisk };
    let resets =
        (0..6).map(|_| Blow { after: dice.roll(1500..=lasts), lasts: 0, rank, harm: Reset });
    [wipe, slow].into_iter().chain(resets).collect()
}

/// Every replica's disk is slow, or every one's link is narrow.
fn all_slow(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let (harm, lasts) = (dice.pick(&[SlowDisk, NarrowLink]), dice.roll(3000..=12_000));
    (0..size).map(|rank| Blow { after: 0, lasts, rank, harm }).collect()
}

/// A leader hands over for its slow disk, while its last entries and its request are slow to arrive.
fn failed_transfer(dice: &mut Dice) -> Vec<Blow> {
    let lasts = dice.roll(2000..=4000);
    [SlowDisk, Storm].map(|harm| Blow { after: 0, lasts, rank: 0, harm }).into()
}

/// Keeps hubs and ledger apart, for long enough that a short lease runs out.
fn siege(size: usize, dice: &mut Dice) -> Vec<Blow> {
    let lasts = dice.roll(8000..=20_000);
    (0..size).map(|rank| Blow { after: 0, lasts, rank, harm: CutOutside }).collect()
}

/// Strikes every replica in turn, and frees them in any order.
fn one_by_one(size: usize, harm: Harm, dice: &mut Dice) -> Vec<Blow> {
    let gap = dice.roll(0..=1200);
    let blow = |rank| Blow { after: rank as u64 * gap, lasts: dice.roll(0..=3000), rank, harm };
    (0..size).map(blow).collect()
}
