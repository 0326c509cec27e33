//! Tells a frozen replica from a busy one, while answers are awaited. No socket, no clock.
//!
//! Leaving a frozen replica late costs an outage. Leaving a busy one is worse: thousands of
//! handshakes land on a hub that is short of time already. So a replica is left quickly only if
//! it ignores a probe and no other link hears from it either, and one that has a pulse is left
//! only for another that has welcomed us. Time is counted in ticks that the link lived through,
//! so a client that was itself paused blames nobody.

use std::{
    mem::{replace, take},
    time::Duration,
};

pub const TICK: Duration = Duration::from_millis(200);

/// A replica counts as alive for this many ticks after another link reports hearing from it.
const FRESH: u32 = 2;
/// Quiet ticks before leaving a replica that nobody hears from...
const FROZEN: u32 = 4;
/// ...if another link has left it for that already...
const SHUNNED: u32 = 2;
/// ...or if it had asked us to slow down, and so may not be reading our probe.
const SLOWED: u32 = 10;
/// Quiet ticks before leaving one that others hear from.
const BUSY: u32 = 10;
/// Ticks before leaving one that answers probes but no submission.
const STUCK: u32 = 25;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Alive,
    Probe,
    Wait,
    Leave,
}

#[derive(Default)]
pub struct Watch {
    heard: bool,
    slowed: bool,
    quiet: u32,
    unanswered: u32,
    pulse: u64,
    /// Ticks since the pulse moved.
    still: u32,
}

impl Watch {
    pub fn heard(&mut self) {
        self.heard = true;
    }

    /// The server is answering others, and our submissions wait their turn. Any other would be as
    /// busy, so this does not count as being stuck.
    pub fn slowed(&mut self) {
        self.slowed = true;
        self.unanswered = 0;
    }

    /// A relay has said that it cannot reach the hub, so there is no point in waiting longer.
    pub fn cut_off(&mut self) {
        self.unanswered = STUCK;
    }

    pub fn answered(&mut self) {
        (self.unanswered, self.slowed) = (0, false);
    }

    /// `pulse` and `shunned` are what all links together know of the replica.
    pub fn tick(&mut self, pulse: u64, shunned: bool) -> Verdict {
        self.unanswered += 1;
        self.quiet = if take(&mut self.heard) { 0 } else { self.quiet + 1 };
        self.still = if replace(&mut self.pulse, pulse) == pulse { self.still + 1 } else { 0 };
        let limit = match () {
            () if shunned => SHUNNED,
            () if self.still < FRESH => BUSY,
            () if self.slowed => SLOWED,
            () => FROZEN,
        };
        let is_overdue = self.quiet >= limit || self.unanswered >= STUCK;
        if is_overdue { Verdict::Leave } else { self.vigil() }
    }

    /// What to do while leaving: keep watch, as long as any link hears from the replica.
    pub fn meanwhile(&self) -> Verdict {
        if self.quiet.min(self.still) < FRESH { self.vigil() } else { Verdict::Leave }
    }

    fn vigil(&self) -> Verdict {
        match self.quiet {
            0 => Verdict::Alive,
            1 => Verdict::Probe,
            _ => Verdict::Wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn how_long_a_replica_is_waited_for() {
        /// Acts before each tick, and gives the pulse and whether the replica is shunned.
        type Replica = fn(&mut Watch, u64) -> (u64, bool);
        let cases: [(&str, Replica, Option<u64>); 10] = [
            ("frozen", |_, _| (0, false), Some(4)),
            ("frozen, with others' last news late", |_, tick| (tick.min(2), false), Some(4)),
            ("frozen, as another link found", |_, _| (0, true), Some(2)),
            ("answering only other links", |_, tick| (tick, false), Some(10)),
            ("answering other links, and then frozen", |_, tick| (tick.min(6), false), Some(8)),
            ("slowing us down", |watch, _| (watch.slowed(), (0, false)).1, Some(10)),
            ("answering only probes", |watch, _| (watch.heard(), (0, false)).1, Some(25)),
            (
                "keeping us in its queue",
                |watch, _| (watch.heard(), watch.slowed(), (0, false)).2,
                None,
            ),
            ("a relay that is cut off", |watch, _| (watch.cut_off(), (0, false)).1, Some(1)),
            ("answering", |watch, _| (watch.heard(), watch.answered(), (0, true)).2, None),
        ];
        for (name, replica, expected) in cases {
            let mut watch = Watch::default();
            let left = (1..100).find(|&tick| {
                let (pulse, shunned) = replica(&mut watch, tick);
                watch.tick(pulse, shunned) == Verdict::Leave
            });
            assert_eq!(left, expected, "{name}");
        }
    }
}
