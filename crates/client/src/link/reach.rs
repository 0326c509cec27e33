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
    pub fn failed(&mut self, trouble: &Trouble, now: Instant) {
        let first = self.failures.map_or(now, |(first, _)| first);
        self.failures = match trouble {
            Trouble::Denied(_) | Trouble::Goodbye(Goodbye::Elsewhere) => None,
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
                reach.failed(&trouble, start + Duration::from_millis(ms));
            }
            assert_eq!(reach.is_cut_off(), is_cut_off, "{name}");
        }
    }
}
