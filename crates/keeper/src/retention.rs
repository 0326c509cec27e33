//! For how long either store keeps calls and their answers. This module does no I/O.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use meterline_orders::{Call, Delivery, RETENTION_MS, State, Verdict, Work};

/// Beyond its room, a store drops answers early: the oldest first, and those that are owed last.
pub const MAX_ROOM: u64 = 1 << 30;
/// What an answer counts for besides its body. This bounds their number.
pub const ROW_BYTES: u64 = 512;

/// Whether a call with so long an answer may begin. The last quarter is left to those that have begun.
pub fn has_room_for(bytes: u64, owed: u64, room: u64) -> bool {
    owed.saturating_add(bytes) <= room - room / 4
}

/// Whether the call has an answer that is not known to have left.
pub fn is_answer_owed(call: &Call) -> bool {
    match call.state {
        State::Due { .. } => true,
        State::Closed { closed, delivery, .. } => closed.has_answer && delivery != Delivery::Sent,
        _ => false,
    }
}

/// Until when a finished call's answer is kept.
pub fn answer_expiry_ms(work: &Work, verdict: &Verdict, now_ms: u64) -> u64 {
    let wait_ms = if matches!(verdict, Verdict::Due { .. }) { work.time_to_pay_ms } else { 0 };
    (now_ms + RETENTION_MS).saturating_add(wait_ms)
}

/// The store's clock, less what it has stepped forward within the time of retention. Rows expire by
/// this, so that a step cuts no call's time short.
#[derive(Default)]
pub struct ExpiryClock {
    /// The recent readings that are behind all later ones, oldest first.
    readings: VecDeque<(Instant, u64)>,
}

impl ExpiryClock {
    /// The clock was read after `asked`, so a slow reading holds nothing back.
    pub fn note(&mut self, asked: Instant, clock_ms: u64) {
        let window = Duration::from_millis(RETENTION_MS);
        self.readings.retain(|&it| asked - it.0 < window && project(it, asked) < clock_ms);
        self.readings.push_back((asked, clock_ms));
    }

    /// No row expires whose time is after this.
    pub fn limit_ms(&self, now: Instant) -> u64 {
        self.readings.front().map_or(u64::MAX, |&it| project(it, now))
    }
}

fn project((asked, clock_ms): (Instant, u64), now: Instant) -> u64 {
    clock_ms + (now - asked).as_millis() as u64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_step_forward_counts_only_once_the_rows_from_before_it_have_had_their_time() {
        let (mut clock, start, step_ms) = (ExpiryClock::default(), Instant::now(), 3_600_000);
        for ms in (0..2 * RETENTION_MS).step_by(1000) {
            let now = start + Duration::from_millis(ms);
            clock.note(now, if ms > 5000 { ms + step_ms } else { ms });
            let expected = if ms < 5000 + RETENTION_MS { ms } else { ms + step_ms };
            assert_eq!(clock.limit_ms(now), expected);
        }
    }
}
