//! Paces what a keeper asks of the ledger and the validators, which all providers share. A keeper
//! at forty hubs costs them no more than a keeper at one. This module does no I/O.

use std::{collections::BTreeMap, time::Duration};

use meterline_protocol::{
    Height, HubId,
    ledger::{BLOCK_INTERVAL, Terms},
};
use tokio::time::Instant;

/// The time between two routine looks, unless a round would then take too long.
const LOOK_INTERVAL: Duration = Duration::from_secs(3);
const MAX_ROUND: Duration = Duration::from_secs(120);
/// At least so many rounds fit into each of the ledger's windows, however short those are.
const ROUNDS_A_WINDOW: u32 = 16;

/// Picks the hubs for routine looks, one after another.
pub struct RoundRobin {
    last: Option<HubId>,
    asked: Instant,
    /// The time that has passed, and that no look has used yet.
    credit: Duration,
}

impl RoundRobin {
    pub fn new(now: Instant) -> Self {
        Self { last: None, asked: now, credit: Duration::ZERO }
    }

    /// The time between two looks, if so many hubs may need one.
    pub fn interval(hubs: usize, terms: Option<&Terms>) -> Duration {
        let window = terms.map(|terms| BLOCK_INTERVAL * terms.silence.min(terms.presentation));
        let round = window.map_or(MAX_ROUND, |window| MAX_ROUND.min(window / ROUNDS_A_WINDOW));
        LOOK_INTERVAL.min(round / hubs.max(1) as u32)
    }

    /// Returns those of the `waiting` hubs whose turn has come. They are in the order of their ids.
    pub fn due(&mut self, now: Instant, interval: Duration, waiting: &[HubId]) -> Vec<HubId> {
        self.credit += now - std::mem::replace(&mut self.asked, now);
        let (done, next) = waiting.split_at(waiting.partition_point(|&id| Some(id) <= self.last));
        let mut due = Vec::new();
        for &id in next.iter().chain(done) {
            let Some(left) = self.credit.checked_sub(interval) else { break };
            (self.credit, self.last) = (left, Some(id));
            due.push(id);
        }
        self.credit = self.credit.min(interval);
        due
    }
}

/// The blocks at which a watcher may fetch the proofs for presenting, at one hub each.
///
/// Roots are late at all hubs together when their validators are in trouble, and every watcher
/// sees that in the same block. So each watcher's slots have a random phase.
pub struct Slots {
    gap: u64,
    phase: u64,
    booked: BTreeMap<HubId, Height>,
}

impl Slots {
    /// There is one slot in every `gap` blocks.
    pub fn new(gap: u64, random: u64) -> Self {
        let gap = gap.max(1);
        Self { gap, phase: random % gap, booked: BTreeMap::new() }
    }

    /// Gives `hub` the first slot from block `from` on that no other hub has. It loses its old one.
    pub fn book(&mut self, hub: HubId, from: Height) -> Height {
        self.booked.remove(&hub);
        let mut slot = Height((from.0 + self.phase).next_multiple_of(self.gap) - self.phase);
        while self.booked.values().any(|&taken| taken == slot) {
            slot.0 += self.gap;
        }
        self.booked.insert(hub, slot);
        slot
    }
}

/// How long to rest after work that grows with the store, so that it takes a fiftieth of the time.
pub fn rest_after(began: Instant) -> Duration {
    began.elapsed() * 49
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Asks once a second for an hour. Returns the count of looks, and the longest that a hub waited.
    fn looks(hubs: u16, terms: &Terms) -> (usize, u64) {
        let start = Instant::now();
        let (mut turns, waiting) = (RoundRobin::new(start), Vec::from_iter((0..hubs).map(HubId)));
        let interval = RoundRobin::interval(waiting.len(), Some(terms));
        let (mut looked, mut count, mut longest) = (vec![0; waiting.len()], 0, 0);
        for second in 1..=3600 {
            longest = longest.max(second - looked.iter().min().unwrap());
            for hub in turns.due(start + Duration::from_secs(second), interval, &waiting) {
                looked[usize::from(hub.0)] = second;
                count += 1;
            }
        }
        (count, longest)
    }

    #[test]
    fn forty_hubs_take_as_many_looks_as_one_and_none_waits_over_two_minutes() {
        let terms = Terms::default();
        assert_eq!(looks(1, &terms), (1200, 3));
        assert_eq!(looks(40, &terms), (1200, 120));
        assert_eq!(looks(300, &terms), (9000, 120));
        assert_eq!(looks(40, &Terms { presentation: 80, ..terms }).1, 10);
    }

    #[test]
    fn idle_time_buys_one_look() {
        let start = Instant::now();
        let (mut turns, later) = (RoundRobin::new(start), start + MAX_ROUND);
        assert_eq!(turns.due(later, LOOK_INTERVAL, &[]), []);
        assert_eq!(turns.due(later, LOOK_INTERVAL, &[3, 5].map(HubId)), [HubId(3)]);
    }

    #[test]
    fn roots_that_are_late_together_have_their_proofs_fetched_at_an_even_rate() {
        let mut fetches = BTreeMap::<u64, u32>::new();
        for watcher in 0..370 {
            let mut slots = Slots::new(37, watcher);
            for hub in (0..40).map(HubId) {
                *fetches.entry(slots.book(hub, Height(1000)).0).or_default() += 1;
            }
        }
        assert_eq!(fetches, (1000..1000 + 40 * 37).map(|block| (block, 10)).collect());
    }

    #[test]
    fn slots_that_were_never_used_do_not_pile_up() {
        let mut slots = Slots::new(10, 0);
        for round in 0..100 {
            assert!(slots.book(HubId(round % 3), Height(0)) < Height(30));
        }
    }
}
