//! Decides when a link turns new submissions away, because the hub cannot keep up with them. This
//! module does no I/O.
//!
//! A link queues through an outage and through a slow spell, since the hub will catch up. But a
//! backlog that keeps growing while answers flow only makes every later voucher wait too. So the link
//! measures how long its backlog would take to be answered. Once that is nearly the 10 s that a
//! failover may take, and still rising, it takes only as much as the hub answers in half a second.
//!
//! It then turns everything away until its backlog is empty. Otherwise it would leave gaps all through
//! each pair's priced vouchers, and the hub would spend its time on refusing the ones behind those.

use std::time::Duration;

use tokio::time::Instant;

/// The backlog is judged at most once in this long. A silence of this length may be an outage.
const PERIOD: Duration = Duration::from_secs(1);
/// A backlog that would take longer than this to be answered may not grow in two periods in a row.
pub const MAX_DELAY: Duration = Duration::from_secs(8);
/// A link whose backlog grows beyond this looks for a replica that has more room.
const LAGGING: Duration = Duration::from_secs(MAX_DELAY.as_secs() / 4);
/// Without this, a round trip of over half a second would shrink the limit in every period.
const MIN_LIMIT: usize = 64;
/// Nothing is turned away for this long after an outage, when any link may be behind.
const CATCHING_UP: Duration = Duration::from_secs(10);

pub struct Shedder {
    /// The submissions that were taken and have no answer.
    backlog: usize,
    /// When there was last an answer, or else when the backlog began.
    last_progress: Instant,
    /// A link that waits long for each turn meets many silences, so it is excused only for the first
    /// one since it last caught up.
    excused_until: Option<Instant>,
    /// An outage lasts until the first answer. A replica that is starting accepts a link long before that.
    awaits_first_answer: bool,
    period: Period,
    was_falling_behind: bool,
    /// For how many periods in a row the backlog has grown beyond [`LAGGING`].
    lagging: u32,
    /// Whether what waited through the last outage took more than two periods of answers.
    was_slow_to_catch_up: bool,
    /// The largest backlog that is allowed. It is present only during an overload.
    limit: Option<usize>,
    is_draining: bool,
}

struct Period {
    began: Instant,
    first_backlog: usize,
    answered: usize,
    has_shed: bool,
}

impl Period {
    fn new(began: Instant, first_backlog: usize) -> Self {
        Self { began, first_backlog, answered: 0, has_shed: false }
    }
}

impl Shedder {
    pub fn new(now: Instant) -> Self {
        Self {
            backlog: 0,
            last_progress: now,
            excused_until: None,
            awaits_first_answer: false,
            period: Period::new(now, 0),
            was_falling_behind: false,
            lagging: 0,
            was_slow_to_catch_up: false,
            limit: None,
            is_draining: false,
        }
    }

    /// Whether to take one more submission. The clock is read only if it matters.
    pub fn admits(&mut self, now: impl FnOnce() -> Instant) -> bool {
        if self.backlog == 0 {
            self.begin_backlog(now());
        } else if self.limit.is_some_and(|limit| self.is_draining || self.backlog >= limit) {
            let now = now();
            if now - self.last_progress < MAX_DELAY / 2 {
                self.is_draining = true;
                self.period.has_shed = true;
                return false;
            }
            self.note_outage(self.backlog, now);
        }
        self.backlog += 1;
        true
    }

    /// A link with no backlog is not falling behind. After a long rest it is judged afresh, or the
    /// rest would count as slow answers.
    fn begin_backlog(&mut self, now: Instant) {
        if now - self.last_progress >= PERIOD {
            *self = Self::new(now);
        }
        self.last_progress = now;
        self.was_falling_behind = false;
        self.is_draining = false;
    }

    /// The hub has answered `count` submissions, which leaves `backlog`. Returns whether this ends
    /// an outage.
    pub fn answered(&mut self, count: usize, backlog: usize, now: Instant) -> bool {
        let ends_outage = self.may_be_in_outage(now);
        if ends_outage {
            self.note_outage(backlog, now);
        }
        self.last_progress = now;
        self.awaits_first_answer = false;
        self.backlog = backlog;
        self.period.answered += count;
        if backlog == 0 {
            self.lagging = 0;
        }
        if now - self.period.began >= PERIOD {
            self.end_period(now);
        }
        ends_outage
    }

    /// Whether the hub has been silent for a period, for the first time since the link last caught up.
    pub fn may_be_in_outage(&self, now: Instant) -> bool {
        let is_first = self.excused_until.is_none() || self.awaits_first_answer;
        now - self.last_progress >= PERIOD && is_first && self.limit.is_none()
    }

    /// Whether the backlog is long and keeps growing. One period proves nothing, since a burst after
    /// a rest looks the same.
    pub fn is_lagging(&self) -> bool {
        self.lagging >= 2
    }

    /// Whether the hub is likely to be working off an outage's backlog, even if ours is gone.
    pub fn is_hub_catching_up(&self, now: Instant) -> bool {
        self.was_slow_to_catch_up && self.excused_until.is_some_and(|until| now < until)
    }

    pub fn note_outage(&mut self, backlog: usize, now: Instant) {
        let excused_until = Some(now + CATCHING_UP);
        *self = Self { backlog, excused_until, awaits_first_answer: true, ..Self::new(now) };
    }

    fn end_period(&mut self, now: Instant) {
        let period = std::mem::replace(&mut self.period, Period::new(now, self.backlog));
        let per_second = period.answered as f64 / (now - period.began).as_secs_f64();
        let has_grown = self.backlog > period.first_backlog;
        let is_excused = self.excused_until.is_some_and(|until| now < until);
        if !is_excused && period.first_backlog <= period.answered {
            self.excused_until = None;
        }
        self.was_slow_to_catch_up |= is_excused && period.first_backlog > period.answered;
        let is_far_behind = self.backlog as f64 > per_second * MAX_DELAY.as_secs_f64();
        let is_falling_behind = is_far_behind && has_grown;
        let is_overloaded = match self.limit {
            Some(_) => period.has_shed || has_grown,
            None => is_falling_behind && self.was_falling_behind && !is_excused,
        };
        self.was_falling_behind = is_falling_behind;
        let is_lagging = has_grown && self.backlog as f64 > per_second * LAGGING.as_secs_f64();
        self.lagging = if is_lagging { self.lagging.saturating_add(1) } else { 0 };
        self.limit = is_overloaded.then_some(MIN_LIMIT.max((per_second / 2.0) as usize));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For so many ticks of 10 ms, so many vouchers are offered in each, and so many can be answered.
    type Stretch = (u32, usize, usize);

    /// Returns how many were turned away, how many were answered, and the last backlog.
    fn run(stretches: &[Stretch]) -> (usize, usize, usize) {
        let mut now = Instant::now();
        let mut shedder = Shedder::new(now);
        let mut shed = 0;
        let mut answered = 0;
        for &(ticks, offered, capacity) in stretches {
            for _ in 0..ticks {
                now += Duration::from_millis(10);
                shed += (0..offered).filter(|_| !shedder.admits(|| now)).count();
                let count = capacity.min(shedder.backlog);
                if count > 0 {
                    shedder.answered(count, shedder.backlog - count, now);
                }
                answered += count;
            }
        }
        (shed, answered, shedder.backlog)
    }

    #[test]
    fn nothing_is_shed_for_a_burst_an_outage_or_a_slow_spell() {
        let calm = (300, 10, 20);
        let cases: [(&str, &[Stretch]); 5] = [
            ("a burst", &[calm, (1, 50_000, 20), (6000, 10, 20)]),
            ("a short failover", &[calm, (95, 10, 0), (90, 10, 1), calm]),
            ("a long one, and a slow start", &[calm, (800, 10, 0), (900, 10, 3), (3000, 10, 20)]),
            ("two in a row", &[calm, (300, 10, 0), (50, 10, 12), (300, 10, 0), (3000, 10, 20)]),
            ("a slow machine", &[calm, (1000, 10, 6), (600, 10, 20)]),
        ];
        for (name, stretches) in cases {
            let (shed, _, backlog) = run(stretches);
            assert_eq!((shed, backlog), (0, 0), "{name}");
        }
    }

    #[test]
    fn a_lasting_overload_keeps_the_hub_busy_and_leaves_little_behind() {
        for offered in [13, 30, 60] {
            let overload = (6000, offered, 10);
            let (shed, answered, backlog) = run(&[overload]);
            assert_eq!(answered, 60_000, "{offered}");
            assert!(shed > 0 && backlog <= 500, "{offered}: {backlog}");
            let recovered = run(&[overload, (100, 5, 10)]).0;
            assert_eq!(run(&[overload, (1000, 5, 10)]).0, recovered, "{offered}");
        }
    }

    #[test]
    fn idle_time_is_not_taken_for_slow_answers() {
        let idle = (3000, 0, 20);
        let burst = [(1, 20, 1), (10, 0, 20)];
        let busy = [(3, 40, 1), (300, 10, 20)];
        let bursts = [&[idle][..], &burst, &[idle], &busy].concat();
        assert_eq!(run(&bursts).0, 0, "two bursts");
        let overload = [(3000, 60, 10), idle];
        let busy_again = [&overload[..], &[(1, 600, 20), (100, 0, 20)]].concat();
        assert_eq!(run(&busy_again).0, run(&overload).0, "long after an overload");
    }

    #[test]
    fn a_link_that_fell_further_behind_all_through_its_excuse_sheds_as_soon_as_that_ends() {
        let after_an_outage = |ticks| run(&[(100, 5, 10), (200, 60, 0), (ticks, 60, 10)]).0;
        assert_eq!(after_an_outage(990), 0);
        assert!(after_an_outage(1010) > 0);
    }

    #[test]
    fn the_wait_for_a_replica_to_start_is_part_of_the_outage() {
        let began = Instant::now();
        let mut shedder = Shedder::new(began);
        shedder.note_outage(1000, began);
        for second in 9..18 {
            let now = began + PERIOD * second;
            assert_eq!(shedder.answered(90, 1000 + 10 * second as usize, now), second == 9);
            assert!(shedder.admits(|| now), "after {second} s");
        }
    }

    #[test]
    fn an_outage_ends_the_shedding() {
        let until_noticed = [(3000, 60, 10), (400, 60, 0)];
        assert_eq!(run(&[until_noticed[0], (900, 60, 0)]).0, run(&until_noticed).0);
    }
}
