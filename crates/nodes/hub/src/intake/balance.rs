//! Decides when a sender with a backlog is better off at another intake thread's desk. This module
//! does no I/O.
//!
//! Connections are dealt out in turn, before anyone knows what they will carry. A fair queue is fair
//! only among its own senders, so one thread's could otherwise starve beside another's that have plenty.

use std::time::Duration;

use tokio::time::Instant;

/// A desk's load is measured over this long.
const PERIOD: Duration = Duration::from_millis(500);
/// A desk compares itself with the others at most once in this long.
const LOOK_INTERVAL: Duration = Duration::from_millis(50);
/// A sender moves only if it would be served this many times faster, since a move costs it a commit's time.
const GAIN: f64 = 1.5;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Load {
    /// Submissions answered in a second, and those of them that came from the spare line.
    answered: f64,
    spare: f64,
    /// The rest, with those of the senders that have come or gone since.
    reserved: f64,
    /// The weight of the senders that wait in the spare line.
    parties: f64,
}

/// What a sender brings to a desk.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// Its weight in the spare line, or zero if it has no use for that.
    pub parties: f64,
    /// What the reserved line has served it in a second.
    pub reserved: f64,
}

impl Load {
    pub fn has_backlog(self) -> bool {
        self.parties > 0.0
    }

    /// The desk whose reserved line has the most room, if a move would even out the two lines.
    pub fn better_for_covered<D>(
        self,
        sender: Demand,
        others: impl Iterator<Item = (D, Self)>,
    ) -> Option<D> {
        let (desk, other) = others.min_by(|a, b| a.1.reserved.total_cmp(&b.1.reserved))?;
        (other.reserved + GAIN * sender.reserved < self.reserved).then_some(desk)
    }

    /// The desk whose spare line would serve a sender of this one fastest.
    pub fn better<D>(self, sender: Demand, others: impl Iterator<Item = (D, Self)>) -> Option<D> {
        let Demand { parties, reserved } = sender;
        // Its covered vouchers go along, and must not fill the reserved line there.
        let most_reserved = self.reserved.max(self.answered / GAIN);
        let others =
            others.filter(|(_, it)| reserved == 0.0 || it.reserved + reserved <= most_reserved);
        // This desk is working at its limit, which the others are taken to share.
        let pace_at = |other: Self| {
            let unused = (self.answered - other.answered).max(0.0);
            (other.spare + unused) / (other.parties + parties)
        };
        let paces = others.map(|(desk, load)| (desk, pace_at(load)));
        let (desk, pace) = paces.max_by(|a, b| a.1.total_cmp(&b.1))?;
        (self.has_backlog() && pace > GAIN * self.spare / self.parties).then_some(desk)
    }
}

pub struct Meter {
    began: Instant,
    answered: usize,
    spare: usize,
    last: Load,
    looked_at: Instant,
}

impl Meter {
    pub fn new(now: Instant) -> Self {
        Self { began: now, answered: 0, spare: 0, last: Load::default(), looked_at: now }
    }

    pub fn answered(
        &mut self,
        count: usize,
        spare: usize,
        now: Instant,
        parties: impl Fn() -> f64,
    ) {
        self.answered += count;
        self.spare += spare;
        let length = now - self.began;
        if length >= PERIOD {
            let per_second = |count| count as f64 / length.as_secs_f64();
            let (answered, spare) = (per_second(self.answered), per_second(self.spare));
            // A period with a pause in it, as in a failover, does not show a desk's limit.
            let parties = if length < 2 * PERIOD { parties() } else { 0.0 };
            *self = Self {
                last: Load { answered, spare, reserved: answered - spare, parties },
                ..Self::new(now)
            };
        }
    }

    /// It is `None` if nothing has been answered lately.
    pub fn load(&self, now: Instant) -> Option<Load> {
        (now - self.began < 2 * PERIOD).then_some(self.last)
    }

    /// The same, unless it is too soon to look for a better desk again.
    pub fn look(&mut self, now: Instant) -> Option<Load> {
        (now - self.looked_at >= LOOK_INTERVAL).then(|| self.looked_at = now)?;
        self.load(now)
    }

    /// A sender has come if `sign` is 1, or gone if it is -1.
    pub fn moved(&mut self, sender: Demand, sign: f64, now: Instant) {
        if self.load(now).is_none() {
            *self = Self::new(now);
        }
        self.last.parties += sign * sender.parties;
        self.last.reserved += sign * sender.reserved;
    }
}

/// Measures how fast the reserved line serves one sender.
#[derive(Default)]
pub struct SenderMeter {
    /// When this period began, and the sender's count then.
    began: Option<(Instant, u64)>,
    pub rate: f64,
}

impl SenderMeter {
    /// The sender has been `served` so many in all, and has so many `covered` waiting. Returns
    /// whether a period has just ended, and left it over half a period behind.
    pub fn is_behind(&mut self, served: u64, covered: usize, now: Instant) -> bool {
        let (began, before) = *self.began.get_or_insert((now, served));
        if now - began < PERIOD {
            return false;
        }
        self.began = Some((now, served));
        self.rate = (served - before) as f64 / (now - began).as_secs_f64();
        self.rate > 0.0 && covered as f64 > self.rate * PERIOD.as_secs_f64() / 2.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_sender_moves_only_where_it_would_be_served_much_faster() {
        // Each desk's answers, spare answers and parties. The sender is one party.
        for (case, own, other, moves) in [
            ("an idle thread", [900, 900, 2], [0, 0, 0], true),
            ("one sender that fills any thread", [900, 800, 1], [100, 0, 0], false),
            ("three against two", [900, 900, 3], [900, 900, 2], false),
            ("four against one", [900, 900, 4], [900, 900, 1], true),
            ("established providers take most", [900, 200, 20], [900, 800, 20], true),
            ("no backlog", [900, 0, 0], [0, 0, 0], false),
        ] {
            let [own, other] =
                [own, other].map(|load| load.map(f64::from)).map(|[answered, spare, parties]| {
                    Load { answered, spare, reserved: answered - spare, parties }
                });
            let sender = Demand { parties: 1.0, reserved: 0.0 };
            assert_eq!(own.better(sender, [((), other)].into_iter()).is_some(), moves, "{case}");
        }
    }

    #[test]
    fn covered_vouchers_leave_a_full_reserved_line_and_are_not_taken_to_one() {
        let desk = |reserved: f64, parties| Load {
            answered: 1000.0,
            spare: 1000.0 - reserved,
            reserved,
            parties,
        };
        let only = |reserved| [((), desk(reserved, 1.0))].into_iter();
        let sender = |reserved| Demand { parties: 1.0, reserved };
        let full = desk(800.0, 1.0);
        assert!(full.better_for_covered(sender(200.0), only(400.0)).is_some());
        assert!(full.better_for_covered(sender(400.0), only(400.0)).is_none());
        assert!(full.better_for_covered(sender(800.0), only(0.0)).is_none());
        let flooded = desk(400.0, 20.0);
        assert!(flooded.better(sender(400.0), only(200.0)).is_some());
        assert!(flooded.better(sender(400.0), only(500.0)).is_none());
    }
}
