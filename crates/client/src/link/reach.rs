//! Tells a link that is cut off from its hub from one that is following a failover.
//!
//! A relay tells its providers which it is. After a failover they must stay, because thousands of
//! them would otherwise move at once, and to no purpose.

use std::time::Duration;

use meterline_protocol::hub::Goodbye;
use tokio::time::Instant;

use crate::Trouble;

/// The loss of a replica causes failures for less than this long, since the link then finds another.
const FAILING_FOR: Duration = Duration::from_millis(750);

#[derive(Default)]
pub struct Reach {
    /// The first and the latest of the failures since a replica last answered, or said that it cannot yet.
    failures: Option<(Instant, Instant)>,
}

impl Reach {
    /// A replica that cannot serve yet is a sign of a failover only if an election is possible. On
    /// the small side of a split it is not, and the route `has_lost_majority`.
    pub fn failed(&mut self, trouble: &Trouble, has_lost_majority: bool, now: Instant) {
        let first = self.failures.map_or(now, |(first, _)| first);
        self.failures = match trouble {
            Trouble::Denied(_) | Trouble::Goodbye(Goodbye::Elsewhere) if !has_lost_majority => None,
            _ => Some((first, now)),
        };
    }

    pub fn is_cut_off(&self) -> bool {
        self.failures.is_some_and(|(first, latest)| latest - first >= FAILING_FOR)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_failover_is_not_taken_for_a_cut() {
        let refused = || Trouble::Unreachable(String::new());
        let not_serving = || Trouble::Goodbye(Goodbye::Elsewhere);
        let unlisted = || Trouble::Goodbye(Goodbye::WrongKey);
        for (name, failures, is_cut_off) in [
            ("a frozen leader", vec![(0, Trouble::Silent)], false),
            ("two dead replicas", vec![(0, refused()), (20, refused()), (60, refused())], false),
            (
                "a long election",
                vec![(0, refused()), (900, not_serving()), (990, refused())],
                false,
            ),
            ("a partition", vec![(0, Trouble::Silent), (1000, Trouble::Silent)], true),
            ("taken off the list", vec![(0, unlisted()), (800, unlisted())], true),
        ] {
            let start = Instant::now();
            let mut reach = Reach::default();
            for (ms, trouble) in failures {
                reach.failed(&trouble, false, start + Duration::from_millis(ms));
            }
            assert_eq!(reach.is_cut_off(), is_cut_off, "{name}");
        }
    }

    #[test]
    fn the_small_side_of_a_split_is_cut_off_though_its_replica_answers() {
        let (mut reach, start) = (Reach::default(), Instant::now());
        reach.failed(&Trouble::Silent, true, start);
        reach.failed(&Goodbye::Elsewhere.into(), true, start + FAILING_FOR);
        assert!(reach.is_cut_off());
    }
}
