//! Which relays a seed has, and which faults it deals to them.

use meterline_protocol::{SecretKey, relay::RelayInfo};
use strum::VariantArray;

use crate::{dice::Dice, scenario::Settings, world::Millis};

/// In the relays' own story, the second hub is down for this span, and nothing else is wrong.
pub const DEAD_HUB: std::ops::Range<Millis> = 10_000..22_000;
/// That story's faults on relays begin once that hub is back.
const FIRST_FAULT: Millis = DEAD_HUB.end + 6000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, VariantArray)]
pub enum Harm {
    Killed,
    PowerLoss,
    Paused,
    CutFromHubs,
    CutFromLedger,
    CutFromProviders,
    /// Nothing reaches it, though what it sends arrives.
    Deaf,
    Reset,
    /// The hubs' owners take it off the ledger's lists, and put it back afterwards.
    Unlisted,
    /// These five are as for a replica. See [`crate::nemesis::Harm`].
    Firewall,
    MtuHole,
    HalfFlows,
    HungCalls,
    StallThread,
}

pub type Fault = crate::timetable::Fault<Harm>;

#[derive(Clone, Debug, Default)]
pub struct Script {
    /// The relays' keys. Every hub lists them all.
    pub keys: Vec<SecretKey>,
    pub faults: Vec<Fault>,
    /// Whether all providers share the first one's connections.
    pub has_siblings: bool,
}

impl Script {
    /// A third of the seeds of every other story have relays too, and half of the overloads.
    pub fn draw(settings: &Settings, dice: &mut Dice) -> Self {
        let share = if settings.is_overload() { 0.5 } else { 1.0 / 3.0 };
        if !settings.only_relays_fail && !settings.splits && !dice.chance(share) {
            return Self::default();
        }
        let mut script = Self {
            keys: (0..dice.pick(&[1, 2, 2, 3, 4])).map(|_| dice.key()).collect(),
            faults: Vec::new(),
            has_siblings: dice.chance(0.5),
        };
        if settings.only_relays_fail {
            script.add_one_at_a_time(settings.calm_at, dice);
        } else if !settings.gentle {
            script.add_chaos(settings.calm_at, dice);
        }
        script
    }

    pub fn infos(&self) -> Vec<RelayInfo> {
        let info = |(index, key): (_, &SecretKey)| RelayInfo {
            key: key.public(),
            address: format!("relay-{index}:providers"),
        };
        self.keys.iter().enumerate().map(info).collect()
    }

    /// The relays that the ledger should list at this time.
    pub fn listed_at(&self, now: Millis) -> Vec<RelayInfo> {
        let is_unlisted = |relay| {
            let mut faults = self.faults.iter().filter(|it| it.harm == Harm::Unlisted);
            faults.any(|it| it.node == relay && (it.from..it.until).contains(&now))
        };
        let infos = self.infos().into_iter().enumerate();
        infos.filter(|(relay, _)| !is_unlisted(*relay)).map(|(_, info)| info).collect()
    }

    /// Many of these outlast the promised 10 s, so a run passes only if providers go elsewhere.
    fn add_one_at_a_time(&mut self, calm_at: Millis, dice: &mut Dice) {
        let mut from = FIRST_FAULT;
        while from < calm_at {
            let until = calm_at.min(from + dice.pick(&[200, 3000, 15_000, 15_000]));
            self.strike(from, until, dice);
            from = until + dice.roll(10_000..=20_000);
        }
    }

    fn add_chaos(&mut self, calm_at: Millis, dice: &mut Dice) {
        for _ in 0..dice.pick(&[0, 1, 3, 8]) {
            let from = dice.roll(0..=calm_at - 1);
            let longest = dice.pick(&[500, 4000, 12_000]);
            self.strike(from, calm_at.min(from + dice.roll(0..=longest)), dice);
        }
    }

    /// Deals one harm to one relay, or to all at once.
    fn strike(&mut self, from: Millis, until: Millis, dice: &mut Dice) {
        let harm = dice.pick(Harm::VARIANTS);
        let count = self.keys.len();
        let first = dice.index(count);
        for offset in 0..dice.pick(&[1, count]) {
            self.faults.push(Fault { from, until, node: (first + offset) % count, harm });
        }
    }
}
