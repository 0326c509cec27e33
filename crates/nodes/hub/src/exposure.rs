//! Decides when an epoch ends early, because a provider may soon need a root to stay under its cap (S5).
//! This module does no I/O, and no verdict rests on it.
//!
//! A hub does not know a provider's cap, so it assumes the default: the takings of ten minutes, and no
//! less than a floor. Steady takings are far below that. Those that are new, or rise fast, are not.

use std::time::Duration;

use meterline_protocol::{Amount, Epoch, ProviderId};
use tokio::time::Instant;

const LEAST_CAP: f32 = 1e9;
const CAP_WINDOW_MS: f32 = 600_000.0;
/// The rest of the cap must last until the root is in a block.
const SEAL_AT: f32 = 0.5;
/// So many seals in a row may be early. By then a cap has grown a hundredfold.
const BURST: u32 = 16;

/// An estimate of each provider's exposure, from the log that this replica has applied since it started.
#[derive(Default)]
pub struct Exposures(Vec<Exposure>);

#[derive(Clone, Copy, Default)]
struct Exposure {
    epoch: Epoch,
    /// What was taken in about the cap's window before that epoch.
    earlier: f32,
    began_ms: u64,
    taken: Amount,
}

impl Exposures {
    /// Counts a receipt of the open `epoch`. Returns whether its provider is near its cap.
    pub fn add(&mut self, provider: ProviderId, rise: Amount, epoch: Epoch, began_ms: u64) -> bool {
        let place = provider.0 as usize;
        if place >= self.0.len() {
            self.0.resize(place + 1, Exposure::default());
        }
        let it = &mut self.0[place];
        if it.epoch != epoch {
            let age = began_ms.saturating_sub(it.began_ms) as f32 / CAP_WINDOW_MS;
            let earlier = (it.earlier + it.taken.0 as f32) * (1.0 - age).max(0.0);
            *it = Exposure { epoch, earlier, began_ms, taken: Amount::ZERO };
        }
        it.taken = it.taken.saturating_add(rise);
        it.taken.0 as f32 > it.earlier.max(LEAST_CAP) * SEAL_AT
    }
}

/// A token bucket of early seals, which gains one in each epoch's length. Each root costs the hub a fee,
/// and so providers that pay themselves can at most double that cost.
pub struct EarlySeals {
    epoch: Duration,
    full_at: Instant,
}

impl EarlySeals {
    pub fn new(epoch: Duration, now: Instant) -> Self {
        Self { epoch, full_at: now }
    }

    pub fn has_one(&self, now: Instant) -> bool {
        (self.full_at - now) / (BURST - 1) <= self.epoch
    }

    pub fn spend(&mut self, now: Instant) {
        self.full_at = self.full_at.max(now) + self.epoch;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const EPOCH_S: u64 = 30;

    /// The seconds of an hour in which a seal is early, if `sale` gives each one's provider and takings.
    fn early_seals(sale: impl Fn(u64) -> (u32, u64)) -> Vec<u64> {
        let (start, mut exposures) = (Instant::now(), Exposures::default());
        let mut bucket = EarlySeals::new(Duration::from_secs(EPOCH_S), start);
        let (mut epoch, mut began, mut early) = (Epoch(2), 0, Vec::new());
        for second in 0..3600 {
            let ((provider, whole), now) = (sale(second), start + Duration::from_secs(second));
            let rise = Amount(whole * 1_000_000);
            if exposures.add(ProviderId(provider), rise, epoch, began * 1000) && bucket.has_one(now)
            {
                bucket.spend(now);
                early.push(second);
            } else if second < began + EPOCH_S {
                continue;
            }
            (epoch, began) = (epoch.next(), second);
        }
        early
    }

    #[test]
    fn seals_are_early_only_while_large_takings_are_new() {
        assert_eq!(early_seals(|_| (0, 10)), [0; 0]);
        let large = early_seals(|_| (0, 100));
        assert!(large[0] == 5 && large.last() < Some(&120), "{large:?}");
        let after_a_rest = early_seals(|at| (0, if (600..3000).contains(&at) { 0 } else { 100 }));
        assert!(after_a_rest.iter().any(|at| (3000..3010).contains(at)), "{after_a_rest:?}");
    }

    #[test]
    fn providers_that_pay_themselves_add_at_most_one_root_to_each_epoch() {
        let count = early_seals(|second| (second as u32, 1000)).len() as u64;
        assert!((3600 / EPOCH_S..=3600 / EPOCH_S + u64::from(BURST)).contains(&count), "{count}");
    }
}
