//! Which payers must wait when there is not enough for all, and for how long. No socket, and the
//! time is handed in.
//!
//! Under strain each payer gets an allowance, set so that a little less is served in all. Those
//! who have surged give way first, and then the heaviest. A payer runs up a debt by exceeding its
//! allowance, and its senders are asked to pause for as long as that takes to clear. So however
//! many connections it uses, they queue for one allowance.
//!
//! Only vouchers that raised a total count. Nobody else can make those in a payer's name.

use std::time::Duration;

use foldhash::HashMap;
use meterline_protocol::AccountIndex;
use tokio::time::Instant;

/// How often the strain is judged, and allowances are set.
pub const TICK: Duration = Duration::from_millis(20);
/// The payer of one voucher in this many is watched from then on, for as long as it keeps busy.
const SAMPLE: u64 = 31;
/// A cut aims to serve this much of what the last tick did...
const CUT: f64 = 0.85;
/// ...and is given this long to work, since senders pause only once there is a debt.
const SETTLING: Duration = Duration::from_millis(100);
/// Allowances grow by this part of themselves each second, for each second since the last cut.
const GROWTH: f64 = 1.0;
/// A payer has not surged until it pays this many times as often as usual...
const HEADROOM: f64 = 1.5;
/// ...and may run ahead by this much of its usual traffic, and this many vouchers more.
const AHEAD: Duration = Duration::from_millis(200);
const LEEWAY: f64 = 16.0;
const LONGEST_PAUSE: Duration = Duration::from_secs(1);

/// How badly the work is keeping up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Strain {
    None,
    /// It is late, which need not be for lack of room. Only those who have surged give way.
    Late,
    /// A queue stands.
    Full,
}

#[derive(Clone, Copy)]
pub struct Terms {
    /// How long it takes for a rate to become usual, if it ever does.
    memory: Option<Duration>,
    /// Nobody's allowance is less than this many vouchers a second.
    least: f64,
}

impl Terms {
    pub const THREAD: Self = Self { memory: Some(Duration::from_secs(30)), least: 500.0 };
    /// This one begins with the backlog, so it cannot know who has surged. A provider that is
    /// merely catching up must not lose its best customers, so it spares all but the very heavy.
    pub const CONNECTION: Self = Self { memory: None, least: 5000.0 };
}

pub struct Ration {
    payers: HashMap<AccountIndex, Payer>,
    /// In this tick, of all payers.
    served: u64,
    unsampled: u64,
    terms: Terms,
    began: Instant,
    ticked: Instant,
    limits: Option<Limits>,
}

#[derive(Default)]
struct Payer {
    /// In this tick.
    served: u64,
    /// Vouchers a second.
    usual: f64,
    /// In vouchers.
    debt: f64,
}

/// In vouchers a second.
#[derive(Clone, Copy, Debug)]
struct Limits {
    /// Anyone may have this much...
    share: f64,
    /// ...and up to this much if it is usual for them.
    ceiling: f64,
    cut: Instant,
    /// When there was last a cut or a debt.
    needed: Instant,
}

impl Limits {
    fn new(share: f64, ceiling: f64, now: Instant) -> Self {
        Self { share, ceiling, cut: now, needed: now }
    }

    fn allowance(&self, payer: &Payer) -> f64 {
        (HEADROOM * payer.usual).min(self.ceiling).max(self.share)
    }

    /// What it may owe without a pause.
    fn leeway(&self, payer: &Payer) -> f64 {
        let is_cut = HEADROOM * payer.usual > self.ceiling;
        LEEWAY + if is_cut { 0.0 } else { AHEAD.as_secs_f64() * payer.usual }
    }
}

impl Ration {
    pub fn new(terms: Terms, now: Instant) -> Self {
        let payers = HashMap::default();
        Self { payers, served: 0, unsampled: 0, terms, began: now, ticked: now, limits: None }
    }

    pub fn is_in_force(&self) -> bool {
        self.limits.is_some()
    }

    /// Counts a voucher that raised a total. Returns the pause that its payer has earned, if any.
    pub fn serve(&mut self, account: AccountIndex) -> Option<Duration> {
        self.served += 1;
        self.unsampled = (self.unsampled + 1) % SAMPLE;
        let payer = match self.unsampled {
            0 => self.payers.entry(account).or_default(),
            _ => self.payers.get_mut(&account)?,
        };
        payer.served += 1;
        let limits = self.limits?;
        let owed = payer.debt + payer.served as f64 - limits.leeway(payer);
        let pause = owed / limits.allowance(payer) - TICK.as_secs_f64();
        (pause > 0.0).then(|| Duration::from_secs_f64(pause).min(LONGEST_PAUSE))
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now - self.ticked >= TICK
    }

    /// How many of this tick's vouchers came from heavy payers, beyond what is usual for them.
    pub fn surge(&self, now: Instant) -> u64 {
        let seconds = (now - self.ticked).as_secs_f64();
        self.excess(Limits::new(self.terms.least, f64::INFINITY, now), seconds)
    }

    pub fn tick(&mut self, strain: Strain, now: Instant) {
        let seconds = (now - self.ticked).as_secs_f64();
        let has_settled = self.limits.is_none_or(|limits| now - limits.cut >= SETTLING);
        let must_cut = strain != Strain::None && has_settled;
        let tighter = must_cut.then(|| self.tighten(strain, seconds, now)).flatten();
        self.limits = tighter.or_else(|| relax(self.limits?, seconds, now));
        let memory = self.terms.memory.map(|memory| memory.min(now - self.began).as_secs_f64());
        let weight = memory.map_or(0.0, |memory| (seconds / memory).min(1.0));
        self.payers.retain(|_, payer| {
            let served = std::mem::take(&mut payer.served) as f64;
            payer.usual += weight * (served / seconds - payer.usual);
            payer.debt = self.limits.as_mut().map_or(0.0, |limits| {
                let (allowance, leeway) = (limits.allowance(payer), limits.leeway(payer));
                if payer.debt > leeway {
                    limits.needed = now;
                }
                let most = leeway + allowance * LONGEST_PAUSE.as_secs_f64();
                (payer.debt + served - allowance * seconds).clamp(0.0, most)
            });
            served > 1.0 || payer.debt > 0.0 || payer.usual > self.terms.least / 8.0
        });
        (self.served, self.ticked) = (0, now);
    }

    /// How many of this tick's vouchers were over `limits`.
    fn excess(&self, limits: Limits, seconds: f64) -> u64 {
        let allowed = |payer| (limits.allowance(payer) * seconds).ceil() as u64;
        self.payers.values().map(|payer| payer.served.saturating_sub(allowed(payer))).sum()
    }

    /// The highest limits that would have made the cut in this tick. There are none if the heavy
    /// had little of it: holding them would then hurt and not help.
    fn tighten(&self, strain: Strain, seconds: f64, now: Instant) -> Option<Limits> {
        let (all, cut) = (self.served as f64 / seconds, (1.0 - CUT) * self.served as f64);
        let excess = |limits| self.excess(limits, seconds) as f64;
        let (share, ceiling) =
            self.limits.map_or((all, f64::INFINITY), |it| (it.share, it.ceiling));
        let least = self.terms.least;
        let lowest = Limits::new(least, if strain == Strain::Full { least } else { ceiling }, now);
        if excess(lowest) <= cut {
            return None;
        }
        let cut = cut.min(excess(lowest) / 2.0);
        let mut limits = Limits::new(share.min(all), ceiling, now);
        while excess(limits) < cut {
            if limits.share > least {
                limits.share = (CUT * limits.share).max(least);
            } else {
                limits.ceiling = (CUT * limits.ceiling.min(all)).max(least);
            }
        }
        Some(limits)
    }
}

/// Slowly at first, since the strain is probably just above.
fn relax(limits: Limits, seconds: f64, now: Instant) -> Option<Limits> {
    let growth = 1.0 + GROWTH * (now - limits.cut).as_secs_f64() * seconds;
    let (share, ceiling) = (limits.share * growth, limits.ceiling * growth);
    (now - limits.needed < LONGEST_PAUSE).then_some(Limits { share, ceiling, ..limits })
}

#[cfg(test)]
mod tests {
    use std::ops::RangeInclusive;

    use super::*;

    /// So many payers, each wanting so many vouchers a second, before the 10th second and after.
    type Payers = (u32, u64, u64);

    /// What each kind of payer gets in the 13th second, as a percentage of what it wants. The
    /// strain comes whenever a tick serves more than `room` a second, and every pause is obeyed.
    fn shares(kinds: &[Payers], room: u64, strain: Strain) -> Vec<u64> {
        let start = Instant::now();
        let mut ration = Ration::new(Terms::THREAD, start);
        let payers = kinds.iter().enumerate().flat_map(|(kind, it)| (0..it.0).map(move |_| kind));
        let mut payers: Vec<_> = payers.map(|kind| (kind, start)).collect();
        let mut served = vec![0; kinds.len()];
        for ms in 0..13_000 {
            let now = start + Duration::from_millis(ms);
            for (account, (kind, paused_until)) in (0..).zip(&mut payers) {
                let rate = if ms < 10_000 { kinds[*kind].1 } else { kinds[*kind].2 };
                let due = |ms| (ms * rate + u64::from(account) * 37) / 1000;
                for _ in due(ms)..if now < *paused_until { 0 } else { due(ms + 1) } {
                    served[*kind] += u64::from(ms >= 12_000);
                    *paused_until = now + ration.serve(AccountIndex(account)).unwrap_or_default();
                }
            }
            if ration.is_due(now) {
                let is_over = ms > 10_000 && ration.served * 50 > room;
                ration.tick(if is_over { strain } else { Strain::None }, now);
            }
            assert!(ration.payers.len() < 400, "the light are not watched for long");
        }
        let wanted = kinds.iter().map(|(payers, _, rate)| u64::from(*payers) * rate);
        served.iter().zip(wanted).map(|(served, wanted)| 100 * served / wanted.max(1)).collect()
    }

    #[test]
    fn who_gives_way() {
        use Strain::{Full, Late};
        const ALL: RangeInclusive<u64> = 100..=100;
        let (crowd, whale, flood) = ((1000, 20, 20), (1, 30_000, 30_000), (10, 0, 10_000));
        type Row<'a> = (&'a str, &'a [Payers], u64, Strain, &'a [RangeInclusive<u64>]);
        let rows: [Row; 7] = [
            ("nobody, while there is room", &[crowd, whale, flood], 200_000, Full, &[ALL; 3]),
            ("a flood, and only so far", &[crowd, flood], 70_000, Full, &[ALL, 35..=50]),
            ("a flood, before a whale", &[crowd, whale, flood], 90_000, Full, &[ALL, ALL, 25..=40]),
            (
                "the heavier of two floods",
                &[(1, 0, 20_000), (1, 0, 80_000)],
                70_000,
                Late,
                &[ALL, 40..=63],
            ),
            ("not a whale, for mere lateness", &[crowd, whale], 40_000, Late, &[ALL; 2]),
            ("a whale, if a queue stands", &[crowd, whale], 40_000, Full, &[ALL, 40..=67]),
            (
                "nobody, if it would not help",
                &[(1000, 60, 60), (1, 3000, 3000)],
                40_000,
                Full,
                &[ALL; 2],
            ),
        ];
        for (name, kinds, room, strain, expected) in rows {
            let shares = shares(kinds, room, strain);
            let holds = shares.iter().zip(expected).all(|(share, range)| range.contains(share));
            assert!(holds, "{name}: {shares:?}");
        }
    }

    #[test]
    fn only_the_flood_pauses_and_the_ration_ends_soon_after_it() {
        let start = Instant::now();
        let mut ration = Ration::new(Terms::CONNECTION, start);
        for tick in 1..=100 {
            let pause = (0..5000).filter_map(|_| ration.serve(AccountIndex(0))).last();
            assert!(pause <= Some(LONGEST_PAUSE) && (tick < 10 || pause.is_some()), "{tick}");
            (0..20_000).for_each(|light| assert_eq!(ration.serve(AccountIndex(1 + light)), None));
            ration.tick(Strain::Late, start + TICK * tick);
        }
        (101..=200).for_each(|tick| ration.tick(Strain::None, start + TICK * tick));
        assert!(!ration.is_in_force() && ration.payers.is_empty());
    }
}
