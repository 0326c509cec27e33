//! Notices a leader whose virtual machine is being starved by its host, when a follower's is not.
//! Pure: the time is handed in.
//!
//! Every commit waits for the leader, and for only the quicker followers. So a starved machine does
//! far less harm as a follower. Load of its own does not count: that would go along with the lead.

use std::time::Duration;

use tokio::time::Instant;

use crate::{ReplicaId, Tuning, net::Report, policy::is_fit};

/// What is stolen is added up over this many heartbeats. A host may take cores for a moment.
const SPELL: u32 = 100;
/// A leader is starved if it loses twice a follower's share of its cores, and this much more.
const MARGIN_PERCENT: u32 = 10;
/// It first leads for this many heartbeats, so that both figures are of the present roles.
const TENURE: u32 = 2 * SPELL;
/// A host steals more from a busier machine, so the next may fare no better. Hence the tenure
/// doubles each time that it gives way, up to this many heartbeats.
const LONGEST_TENURE: u32 = 64 * TENURE;

pub struct Starving {
    /// In the last whole spell.
    pub stolen_percent: u8,
    /// When this spell began, and what had been stolen by then.
    spell: Option<(Instant, Duration)>,
    leading_since: Option<Instant>,
    tenure: u32,
}

impl Default for Starving {
    fn default() -> Self {
        Self { stolen_percent: 0, spell: None, leading_since: None, tenure: TENURE }
    }
}

impl Starving {
    /// Once a heartbeat. `stolen` is asked only as a spell ends, for all that a core has lost so far.
    pub fn measure(&mut self, now: Instant, tuning: &Tuning, stolen: impl FnOnce() -> Duration) {
        if self.spell.is_some_and(|(began, _)| now - began < tuning.heartbeats(SPELL)) {
            return;
        }
        let stolen = stolen();
        if let Some((began, before)) = self.spell.replace((now, stolen)) {
            let share = stolen.saturating_sub(before).div_duration_f64(now - began);
            self.stolen_percent = (100.0 * share).round().min(100.0) as u8;
        }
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
        let (best, report) = fit.min_by_key(|(_, report)| report.stolen_percent)?;
        let (ours, theirs) = (u32::from(self.stolen_percent), u32::from(report.stolen_percent));
        let has_led = |since: &mut Instant| now - *since >= tuning.heartbeats(self.tenure);
        self.leading_since.take_if(|since| ours > 2 * theirs + MARGIN_PERCENT && has_led(since))?;
        self.tenure = LONGEST_TENURE.min(2 * self.tenure);
        Some(best)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of each second.
    type Percent = fn(u32) -> u32;

    /// In which seconds a leader that is always elected again hands over, and to whom. Each follower
    /// says if it serves, and what share of it is stolen.
    fn handovers(
        percent: Percent,
        follows: fn(u32) -> bool,
        followers: &[(bool, u8)],
    ) -> Vec<(u32, u8)> {
        let (mut starving, tuning, start) =
            (Starving::default(), Tuning::default(), Instant::now());
        let follower = |(id, &(serving, stolen_percent))| {
            (
                ReplicaId(id),
                Report { serving, disk_is_prompt: true, stolen_percent, ..Report::default() },
            )
        };
        let mut stolen = Duration::from_secs(1000);
        let beat = |beat| {
            let (now, second) = (start + tuning.heartbeats(beat), beat / 20);
            starving.measure(now, &tuning, || stolen);
            stolen += tuning.heartbeats(percent(second)) / 100;
            let level = (!follows(second)).then(|| (1..).zip(followers).map(follower).collect());
            Some((second, starving.look(now, &tuning, level)?.0))
        };
        (0..100 * 20).filter_map(beat).collect()
    }

    #[test]
    fn a_starved_leader_gives_way_to_a_follower_that_is_not_less_and_less_often() {
        let cases: [(_, Percent, &[_], &[_]); 8] = [
            ("little is stolen", |_| 10, &[(true, 0), (true, 0)], &[]),
            ("all are starved", |_| 40, &[(true, 15), (true, 20)], &[]),
            ("for a moment", |second| 45 * u32::from(second % 5 == 0), &[(true, 0)], &[]),
            ("the better one does not serve", |_| 30, &[(false, 0), (true, 20)], &[]),
            ("it is alone", |_| 30, &[], &[]),
            ("only it is starved", |_| 30, &[(true, 5), (true, 1)], &[(10, 2), (30, 2), (70, 2)]),
            ("it was", |second| if second < 5 { 30 } else { 0 }, &[(true, 0)], &[]),
            ("later", |second| if second < 90 { 0 } else { 11 }, &[(true, 0)], &[(95, 1)]),
        ];
        for (case, percent, followers, expected) in cases {
            assert_eq!(handovers(percent, |_| false, followers), expected, "{case}");
        }
    }

    #[test]
    fn only_unbroken_leading_is_tenure() {
        let follows = |second| (8..75).contains(&second);
        assert_eq!(handovers(|_| 30, follows, &[(true, 0)]), [(85, 1)]);
    }
}
