//! When watchers checked roots, and so how far behind they were. This module does no I/O.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Epoch, HubId};

use crate::time::Micros;

#[derive(Default, BorshSerialize, BorshDeserialize)]
pub struct Checks {
    /// How many watchers ran to the end.
    pub watchers: usize,
    /// For each root, the Unix time at which the last watcher that it pays had checked it, or was
    /// stopped without having done so.
    latest: BTreeMap<(HubId, Epoch), Micros>,
}

impl Checks {
    pub fn note(&mut self, root: (HubId, Epoch), unix: Micros) {
        let latest = self.latest.entry(root).or_default();
        *latest = unix.max(*latest);
    }

    pub fn merge(&mut self, other: Self) {
        self.watchers += other.watchers;
        other.latest.into_iter().for_each(|(root, unix)| self.note(root, unix));
    }

    /// `posted` gives the Unix time of a root's block.
    pub fn longest_lag(&self, posted: impl Fn((HubId, Epoch)) -> Option<Micros>) -> Option<Micros> {
        let lags = self.latest.iter().filter_map(|(&root, unix)| Some(unix - posted(root)?));
        lags.max().map(|lag| lag.max(0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lag_is_that_of_the_slowest_watcher_of_any_generator() {
        let (mut ours, mut theirs) = (Checks::default(), Checks::default());
        let posted = |(_, Epoch(epoch))| (epoch < 3).then_some(Micros::from(epoch) * 100);
        assert_eq!(ours.longest_lag(posted), None);
        for (epoch, unix) in [(1, 170), (1, 110), (2, 250)] {
            ours.note((HubId(0), Epoch(epoch)), unix);
        }
        assert_eq!(ours.longest_lag(posted), Some(70));
        for (epoch, unix) in [(2, 290), (3, 900)] {
            theirs.note((HubId(0), Epoch(epoch)), unix);
        }
        ours.merge(theirs);
        assert_eq!(ours.longest_lag(posted), Some(90));
    }
}
