//! An instance's lease, and how it judges those of the others. This module does no I/O.

use std::time::Duration;

use tokio::time::Instant;

/// An instance that has not renewed its lease for this long is dead, and its calls are closed.
pub const LEASE: Duration = Duration::from_secs(6);
pub const RENEWAL_INTERVAL: Duration = Duration::from_secs(1);
/// An instance that starts may be the first to reach the store after an outage, of any length.
const UNSEEN_OUTAGE: Duration = Duration::from_secs(365 * 24 * 3600);

#[derive(Default)]
pub struct Lease {
    renewed: Option<Instant>,
    /// The longest recent delay of a renewal, and when it ended.
    delay: Option<(Duration, Instant)>,
}

impl Lease {
    pub fn is_due(&self, now: Instant) -> bool {
        self.renewed.is_none_or(|renewed| now - renewed >= RENEWAL_INTERVAL)
    }

    pub fn note_renewal(&mut self, now: Instant) {
        if self.lateness(now) >= self.grace(now) {
            self.delay = Some((self.lateness(now), now));
        }
        self.renewed = Some(now);
    }

    /// What is added to the others' leases. Whatever kept us from renewing may have kept them too,
    /// and the first instance to come back after an outage must not close all the others' calls.
    pub fn grace(&self, now: Instant) -> Duration {
        let recent = self.delay.filter(|(_, ended)| now - *ended < LEASE);
        self.lateness(now).max(recent.map_or(Duration::ZERO, |(delay, _)| delay))
    }

    fn lateness(&self, now: Instant) -> Duration {
        self.renewed.map_or(UNSEEN_OUTAGE, |it| (now - it).saturating_sub(RENEWAL_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outage_extends_the_leases_of_others_until_they_have_had_time_to_renew() {
        let (mut lease, start) = (Lease::default(), Instant::now());
        let mut renew_at = |seconds| {
            let now = start + Duration::from_secs(seconds);
            let grace = lease.grace(now).as_secs();
            lease.note_renewal(now);
            grace
        };
        assert!((0..6).all(|second| renew_at(second) > 3600), "it may have begun in one");
        let graces = [6, 7, 38, 39, 40, 41, 42, 43, 44].map(&mut renew_at);
        assert_eq!(graces, [0, 0, 30, 30, 30, 30, 30, 30, 0]);
    }
}
