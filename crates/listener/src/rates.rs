//! Which providers are established, and how much each may send as such.
//!
//! A provider is established by the rate at which it was served while the node was not overloaded.
//! Those rates fitted the machine together, so they still do. Each provider is allowed twice its
//! rate and a small burst. Whatever it sends beyond that competes with all other registered callers.

use std::{
    convert::Infallible,
    sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

use meterline_protocol::ProviderId;
use serde::{Deserialize, Serialize};

const PERIOD: Duration = Duration::from_secs(1);
/// A rate is an exponentially weighted moving average. It rises over about this many periods, and
/// falls over four times as many.
const RISING_PERIODS: u32 = 4;
const FALLING_PERIODS: u32 = 16;
/// Rates are stored in units of one voucher in this many periods. A provider that was paid once
/// therefore stays established for over a minute.
const SCALE: u32 = 4096;
/// How many vouchers any established provider may send in a period, beyond twice its rate.
const BURST: u32 = 16;

/// An operator's word that a provider is established, whatever it has been served so far.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Weight {
    pub provider: ProviderId,
    /// Its rate never counts as less than this many vouchers a second.
    pub rate: u32,
}

/// Every provider's rate. Any thread may use it. An unknown provider's rate is 0.
#[derive(Default)]
pub struct Rates {
    by_provider: boxcar::Vec<Rate>,
    was_overloaded: AtomicBool,
}

#[derive(Default)]
struct Rate {
    served_this_period: AtomicU32,
    scaled_average: AtomicU32,
    /// How many more vouchers it may send in this period as an established provider.
    allowance: AtomicU32,
}

impl Rates {
    /// Makes room for providers with ids below `count`. Only one thread may call it.
    pub fn grow_to(&self, count: usize) {
        while self.by_provider.count() < count {
            self.by_provider.push(Rate::default());
        }
    }

    /// Counts a voucher that was receipted.
    pub fn count_served(&self, provider: ProviderId) {
        if let Some(rate) = self.get(provider) {
            rate.served_this_period.fetch_add(1, Relaxed);
        }
    }

    /// Vouchers a second, rounded up. It is 0 unless the provider is established.
    pub fn per_second(&self, provider: ProviderId) -> u32 {
        self.get(provider).map_or(0, Rate::per_second)
    }

    /// Takes one voucher from each of these providers' allowances. Returns how many were covered.
    pub fn spend(&self, providers: impl Iterator<Item = ProviderId>) -> usize {
        let mut covered = 0;
        for rate in providers.filter_map(|provider| self.get(provider)) {
            let spent = rate.allowance.try_update(Relaxed, Relaxed, |left| left.checked_sub(1));
            covered += usize::from(spent.is_ok());
        }
        covered
    }

    /// No rate changes in this period. So a flood can neither earn a rate nor wear down another's.
    pub fn note_overload(&self) {
        self.was_overloaded.store(true, Relaxed);
    }

    /// Updates the rates and renews the allowances, for ever. Rates stand still unless `is_serving`.
    pub async fn keep_current(
        &self,
        weights: &[Weight],
        is_serving: impl Fn() -> bool,
    ) -> Infallible {
        loop {
            if !is_serving() {
                self.note_overload();
            }
            self.end_period(weights);
            tokio::time::sleep(PERIOD).await;
        }
    }

    fn end_period(&self, weights: &[Weight]) {
        let was_overloaded = self.was_overloaded.swap(false, Relaxed);
        for (_, rate) in &self.by_provider {
            let served = rate.served_this_period.swap(0, Relaxed).saturating_mul(SCALE);
            let average = rate.scaled_average.load(Relaxed);
            rate.set(match served > average {
                _ if was_overloaded => average,
                true => average + (served - average) / RISING_PERIODS,
                false => average - (average - served).div_ceil(FALLING_PERIODS),
            });
        }
        for weight in weights {
            if let Some(rate) = self.get(weight.provider) {
                rate.set(rate.scaled_average.load(Relaxed).max(weight.rate.saturating_mul(SCALE)));
            }
        }
    }

    fn get(&self, provider: ProviderId) -> Option<&Rate> {
        self.by_provider.get(provider.0 as usize)
    }
}

impl Rate {
    fn per_second(&self) -> u32 {
        self.scaled_average.load(Relaxed).div_ceil(SCALE)
    }

    fn set(&self, scaled_average: u32) {
        self.scaled_average.store(scaled_average, Relaxed);
        let allowance = match self.per_second() {
            0 => 0,
            rate => 2 * rate + BURST,
        };
        self.allowance.store(allowance, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A number of periods, the vouchers served in each, and whether the node was overloaded.
    type Stretch = (u32, u32, bool);

    #[test]
    fn a_rate_is_earned_and_lost_only_while_there_is_no_overload() {
        let cases: [(&[Stretch], u32, u32); 6] = [
            (&[(300, 100, false)], 0, 100),
            (&[(300, 100, true)], 0, 0),
            (&[(300, 100, false), (900, 0, true), (900, 5000, true)], 0, 100),
            (&[(1, 1, false), (60, 0, false)], 0, 1),
            (&[(300, 100, false), (300, 0, false)], 0, 0),
            (&[(1, 0, true)], 700, 700),
        ];
        for (stretches, granted, expected) in cases {
            let provider = ProviderId(0);
            let rates = Rates::default();
            rates.grow_to(1);
            for &(periods, served, was_overloaded) in stretches {
                for _ in 0..periods {
                    (0..served).for_each(|_| rates.count_served(provider));
                    if was_overloaded {
                        rates.note_overload();
                    }
                    rates.end_period(&[Weight { provider, rate: granted }]);
                }
            }
            assert_eq!(rates.per_second(provider), expected, "{stretches:?}");
            let allowed = rates.spend(std::iter::repeat_n(provider, 10_000)) as u32;
            assert_eq!(allowed, if expected == 0 { 0 } else { 2 * expected + BURST });
        }
    }
}
