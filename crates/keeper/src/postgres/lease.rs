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
    /// The same moment, by the database's clock.
    renewed_ms: i64,
    /// The longest recent delay of a renewal, and when it ended.
    delay: Option<(Duration, Instant)>,
}

impl Lease {
    pub fn is_due(&self, now: Instant) -> bool {
        self.renewed.is_none_or(|renewed| now - renewed >= RENEWAL_INTERVAL)
    }

    /// A step of the database's clock makes every renewal late, just as an outage does.
    pub fn note_renewal(&mut self, now: Instant, database_ms: i64) {
        let passed = Duration::from_millis((database_ms - self.renewed_ms).try_into().unwrap_or(0));
        let lateness = self.lateness(now).max(passed.saturating_sub(RENEWAL_INTERVAL));
        if lateness >= self.grace(now) {
            self.delay = Some((lateness, now));
        }
        (self.renewed, self.renewed_ms) = (Some(now), database_ms);
    }

    /// No lease counts as over if it ends after this time of the database's.
    pub fn horizon_ms(&self, now: Instant) -> i64 {
        let passed = self.renewed.map_or(Duration::ZERO, |renewed| now - renewed);
        self.renewed_ms + passed.as_millis() as i64 - self.grace(now).as_millis() as i64
    }

    /// What is added to the others' leases. Whatever kept us from renewing may have kept them too,
    /// and the first instance to come back after an outage must not close all the others' calls.
    fn grace(&self, now: Instant) -> Duration {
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
    fn a_step_of_the_databases_clock_ends_no_lease_before_it_could_be_renewed() {
        let (mut lease, start) = (Lease::default(), Instant::now());
        let mut is_over_at = |second: u64| {
            let (now, step_ms) = (start + Duration::from_secs(second), 3_600_000 * (second / 20));
            lease.note_renewal(now, (1000 * second + step_ms) as i64);
            lease.horizon_ms(now) >= 19_000 + LEASE.as_millis() as i64
        };
        assert_eq!((0..30).find(|second| is_over_at(*second)), Some(19 + LEASE.as_secs()));
    }

    #[test]
    fn an_outage_extends_the_leases_of_others_until_they_have_had_time_to_renew() {
        let (mut lease, start) = (Lease::default(), Instant::now());
        let mut renew_at = |seconds| {
            let now = start + Duration::from_secs(seconds);
            let grace = lease.grace(now).as_secs();
            lease.note_renewal(now, 1000 * seconds as i64);
            grace
        };
        assert!((0..6).all(|second| renew_at(second) > 3600), "it may have begun in one");
        let graces = [6, 7, 38, 39, 40, 41, 42, 43, 44].map(&mut renew_at);
        assert_eq!(graces, [0, 0, 30, 30, 30, 30, 30, 30, 0]);
    }
}
