//! Notices a leader that is short of processor time, when a follower is not. Pure: the time is
//! handed in.
//!
//! Every commit waits for the leader, and for only the quicker followers. So a starved machine does
//! far less harm as a follower. It shows in how late its timers fire, whether the time goes to
//! another program or another virtual machine.

use std::time::Duration;

use tokio::time::Instant;

use crate::{ReplicaId, Tuning, net::Report, policy::is_fit};

/// Lateness is the mean over about this many heartbeats.
const MEMORY: u32 = 100;
/// One stall is not starvation, so a timer counts for at most this.
const LATEST: Duration = Duration::from_millis(20);
/// A leader is starved if it is twice as late as a follower, and by this much more.
const MARGIN: Duration = Duration::from_millis(1);
/// It first leads for this many heartbeats, so that both figures are of the present roles.
const TENURE: u32 = 2 * MEMORY;
/// Leading may be what starves it, and then the next will fare no better. So its tenure doubles
/// each time that it gives way, up to this many heartbeats.
const LONGEST_TENURE: u32 = 64 * TENURE;

pub struct Starving {
    lateness: Duration,
    leading_since: Option<Instant>,
    tenure: u32,
}

impl Default for Starving {
    fn default() -> Self {
        Self { lateness: Duration::ZERO, leading_since: None, tenure: TENURE }
    }
}

impl Starving {
    /// Once a heartbeat, with how late its timer was.
    pub fn woke(&mut self, late: Duration) {
        self.lateness = (self.lateness * (MEMORY - 1) + late.min(LATEST)) / MEMORY;
    }

    pub fn lateness_us(&self) -> u32 {
        self.lateness.as_micros() as u32
    }

    /// Whom to hand over to now, of the `level` followers. `None` for those means that we do not lead.
    pub fn look(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        level: Option<Vec<(ReplicaId, Report)>>,
    ) -> Option<ReplicaId> {
        self.leading_since = self.leading_since.or(Some(now)).filter(|_| level.is_some());
        let fit = level?.into_iter().filter(|(_, report)| is_fit(report));
        let (best, report) = fit.min_by_key(|(_, report)| report.lateness_us)?;
        let theirs = Duration::from_micros(report.lateness_us.into());
        let is_starved = self.lateness > 2 * theirs + MARGIN;
        self.leading_since
            .take_if(|at| is_starved && now - *at >= tuning.heartbeats(self.tenure))?;
        self.tenure = LONGEST_TENURE.min(2 * self.tenure);
        Some(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which seconds a leader that is always elected again hands over, and to whom. Its timer is
    /// late by `late_ms` at each heartbeat. Each follower says if it serves, and how late it is.
    fn handovers(late_ms: fn(u32) -> u64, followers: &[(bool, u32)]) -> Vec<(u32, u8)> {
        let (mut starving, tuning, start) =
            (Starving::default(), Tuning::default(), Instant::now());
        let follower = |(id, &(serving, ms)): (u8, &(bool, u32))| {
            let fit = Report { serving, disk_is_prompt: true, ..Report::default() };
            (ReplicaId(id), Report { lateness_us: ms * 1000, ..fit })
        };
        let beat = |beat| {
            starving.woke(Duration::from_millis(late_ms(beat)));
            let level = (1..).zip(followers).map(follower).collect();
            let next = starving.look(start + tuning.heartbeats(beat), &tuning, Some(level))?;
            Some((beat / 20, next.0))
        };
        (0..100 * 20).filter_map(beat).collect()
    }

    #[test]
    fn a_starved_leader_gives_way_to_a_prompt_follower_less_and_less_often() {
        type Late = fn(u32) -> u64;
        let cases: [(_, Late, &[_], &[_]); 7] = [
            ("all are prompt", |_| 1, &[(true, 1), (true, 1)], &[]),
            ("all are starved", |_| 9, &[(true, 5), (true, 6)], &[]),
            (
                "it stalls now and then",
                |beat| 1 + 999 * u64::from(beat % 50 == 0),
                &[(true, 1)],
                &[],
            ),
            ("the prompt one does not serve", |_| 9, &[(false, 1), (true, 6)], &[]),
            ("it is alone", |_| 9, &[], &[]),
            ("only it is starved", |_| 9, &[(true, 2), (true, 1)], &[(10, 2), (30, 2), (70, 2)]),
            ("it starves later", |beat| if beat < 1800 { 1 } else { 9 }, &[(true, 1)], &[(91, 1)]),
        ];
        for (case, late_ms, followers, expected) in cases {
            assert_eq!(handovers(late_ms, followers), expected, "{case}");
        }
    }

    #[test]
    fn time_as_a_follower_is_no_tenure() {
        let (mut starving, tuning, start) =
            (Starving::default(), Tuning::default(), Instant::now());
        (0..MEMORY).for_each(|_| starving.woke(LATEST));
        let prompt = Report { serving: true, disk_is_prompt: true, ..Report::default() };
        // The second, whether it leads, and whether it gives way.
        for (second, leads, gives_way) in [
            (0, true, false),
            (5, false, false),
            (12, true, false),
            (21, true, false),
            (22, true, true),
        ] {
            let level = leads.then(|| vec![(ReplicaId(1), prompt)]);
            let next = starving.look(start + Duration::from_secs(second), &tuning, level);
            assert_eq!(next.is_some(), gives_way, "at {second}");
        }
    }
}
