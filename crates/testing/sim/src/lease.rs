//! When a hub was without its lease, going by what its replicas said of their seals and roots.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeInclusive,
};

use meterline_protocol::{Epoch, hub::Status};

use crate::world::{DAWN_UNIX_MS, Millis};

#[derive(Clone, Debug, Default)]
pub struct Lease {
    /// When each epoch began, which is when the one before it was sealed, in Unix milliseconds.
    began: BTreeMap<Epoch, u64>,
    /// The newest root that any replica has seen in a block. One that lags is no sign of a lapse.
    posted: Epoch,
    /// Every time at which the lease was seen to have run out.
    lapses: BTreeSet<Millis>,
}

impl Lease {
    /// A lease lasts for `length` from the seal of the newest posted root (R14).
    pub fn observe(&mut self, status: &Status, length: Millis, now: Millis) {
        self.began.insert(status.epoch, status.sealed_at_ms);
        self.posted = self.posted.max(status.posted);
        // If that seal was never seen, the one before it stands in. That can only make a lapse seem
        // earlier, so a hub may be given more time than it is due, and never less.
        let sealed = self.began.range(..=self.posted.next()).next_back();
        if sealed.is_some_and(|(_, at)| at + length <= DAWN_UNIX_MS + now) {
            self.lapses.insert(now);
        }
    }

    pub fn has_lapsed_in(&self, period: RangeInclusive<Millis>) -> bool {
        self.lapses.range(period).next().is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lease_has_lapsed_only_if_no_replica_knows_a_root_that_is_new_enough() {
        let mut lease = Lease::default();
        // The time, the open epoch, when it began, and the newest posted epoch.
        for (now, open, began, posted, lapsed_at) in [
            (2000, 2, 1000, 1, None),
            (8900, 3, 5000, 1, None),
            (9000, 3, 5000, 1, Some(9000)),
            (9500, 3, 5000, 2, Some(9000)),
            (12_000, 2, 1000, 1, Some(9000)),
            (13_000, 3, 5000, 2, Some(13_000)),
        ] {
            let (epoch, posted, sealed_at_ms) = (Epoch(open), Epoch(posted), DAWN_UNIX_MS + began);
            lease.observe(&Status { epoch, posted, sealed_at_ms, ..Status::default() }, 8000, now);
            assert_eq!(lease.lapses.last().copied(), lapsed_at, "{now}");
        }
        let periods = [0..=8999, 0..=9000, 9001..=12_999, 13_000..=20_000, 13_001..=20_000];
        assert_eq!(periods.map(|it| lease.has_lapsed_in(it)), [false, true, false, true, false]);
    }
}
