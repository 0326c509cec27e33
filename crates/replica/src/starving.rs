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
    /// In the last whole spell, if there was one and both of its ends were read.
    pub stolen_percent: Option<u8>,
    /// When this spell began, and what had been stolen by then.
    spell: Option<(Instant, Option<Duration>)>,
    leading_since: Option<Instant>,
    tenure: u32,
}

impl Default for Starving {
    fn default() -> Self {
        Self { stolen_percent: None, spell: None, leading_since: None, tenure: TENURE }
    }
}

impl Starving {
    /// Once a heartbeat. `stolen` is asked only as a spell ends, for all that a core has lost so far.
    pub fn measure(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        stolen: impl FnOnce() -> Option<Duration>,
    ) {
        if self.spell.is_some_and(|(began, _)| now - began < tuning.heartbeats(SPELL)) {
            return;
        }
        let stolen = stolen();
        let ended = self.spell.replace((now, stolen));
        self.stolen_percent = ended.and_then(|(began, before)| {
            let share = stolen?.checked_sub(before?)?.div_duration_f64(now - began);
            Some((100.0 * share).round().min(100.0) as u8)
        });
    }

    /// Whom to hand over to now, of the `level` followers. `None` for those means that we do not lead.
    pub fn look(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        level: Option<Vec<(ReplicaId, Report)>>,
    ) -> Option<ReplicaId> {
        self.leading_since = self.leading_since.or(Some(now)).filter(|_| level.is_some());
        // Being slow costs only time. One that could not settle might cost the hub (R15).
        let able = level?.into_iter().filter(|(_, report)| is_fit(report) && report.volunteers);
        let known = able.filter_map(|(id, report)| Some((report.stolen_percent?, id)));
        let (theirs, best) = known.min()?;
        let (ours, theirs) = (u32::from(self.stolen_percent?), u32::from(theirs));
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

    /// A follower that could take over, and has this share stolen.
    fn able(percent: u8) -> Report {
        let (serving, disk_is_prompt, volunteers) = (true, true, true);
        let stolen_percent = Some(percent);
        Report { serving, disk_is_prompt, volunteers, stolen_percent, ..Report::default() }
    }

    /// In which seconds a leader that is always elected again hands over, and to whom.
    fn handovers(
        percent: Percent,
        follows: fn(u32) -> bool,
        followers: &[Report],
    ) -> Vec<(u32, u8)> {
        let (mut starving, tuning, start) =
            (Starving::default(), Tuning::default(), Instant::now());
        let followers = Vec::from_iter((1..).map(ReplicaId).zip(followers.iter().copied()));
        let mut stolen = Duration::from_secs(1000);
        let beat = |beat| {
            let (now, second) = (start + tuning.heartbeats(beat), beat / 20);
            starving.measure(now, &tuning, || Some(stolen));
            stolen += tuning.heartbeats(percent(second)) / 100;
            let level = (!follows(second)).then(|| followers.clone());
            Some((second, starving.look(now, &tuning, level)?.0))
        };
        (0..100 * 20).filter_map(beat).collect()
    }

    #[test]
    fn a_starved_leader_gives_way_to_a_follower_that_is_not_less_and_less_often() {
        let away = Report { serving: false, ..able(0) };
        let cut_off = Report { volunteers: false, ..able(0) };
        let new = Report { stolen_percent: None, ..able(0) };
        let cases: [(_, Percent, &[_], &[_]); 11] = [
            ("little is stolen", |_| 10, &[able(0), able(0)], &[]),
            ("all are starved", |_| 40, &[able(15), able(20)], &[]),
            ("for a moment", |second| 45 * u32::from(second % 5 == 0), &[able(0)], &[]),
            ("the better one does not serve", |_| 30, &[away, able(20)], &[]),
            ("the better one could not settle", |_| 30, &[cut_off, able(20)], &[]),
            ("the better one has only just started", |_| 30, &[new, able(20)], &[]),
            ("the next best will do", |_| 30, &[cut_off, able(5)], &[(10, 2), (30, 2), (70, 2)]),
            ("it is alone", |_| 30, &[], &[]),
            ("only it is starved", |_| 30, &[able(5), able(1)], &[(10, 2), (30, 2), (70, 2)]),
            ("it was", |second| if second < 5 { 30 } else { 0 }, &[able(0)], &[]),
            ("later", |second| if second < 90 { 0 } else { 11 }, &[able(0)], &[(95, 1)]),
        ];
        for (case, percent, followers, expected) in cases {
            assert_eq!(handovers(percent, |_| false, followers), expected, "{case}");
        }
    }

    #[test]
    fn only_unbroken_leading_is_tenure() {
        let follows = |second| (8..75).contains(&second);
        assert_eq!(handovers(|_| 30, follows, &[able(0)]), [(85, 1)]);
    }

    #[test]
    fn a_share_is_known_only_from_two_readings_in_a_row() {
        let (mut starving, tuning, start) =
            (Starving::default(), Tuning::default(), Instant::now());
        // Seconds stolen so far, as each spell of five ends, and the share then.
        let spells = [
            (Some(900), None),
            (Some(901), Some(20)),
            (None, None),
            (Some(903), None),
            (Some(903), Some(0)),
            (Some(7), None),
        ];
        for (spell, (stolen, percent)) in (0..).zip(spells) {
            let now = start + tuning.heartbeats(spell * SPELL);
            starving.measure(now, &tuning, || stolen.map(Duration::from_secs));
            assert_eq!(starving.stolen_percent, percent, "spell {spell}");
        }
    }
}
