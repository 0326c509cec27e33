//! Which providers are established, and how much each may send as such.
//!
//! A provider is established by the rate at which it was served while the node was not overloaded.
//! Those rates fitted the machine together, so they still do. Each provider is allowed twice its
//! rate and a small burst. Whatever it sends beyond that competes with all other registered callers.

use std::{
    sync::atomic::{AtomicI32, AtomicU32, Ordering::Relaxed},
    time::Duration,
};

/// How often [`Rate::end_period`] must be called.
pub const RATE_PERIOD: Duration = Duration::from_secs(1);
/// Rates are exponentially weighted moving averages over about this many periods.
const AVERAGED_PERIODS: u32 = 16;
/// Rates are stored in units of one voucher in this many periods. A provider that was paid once
/// therefore stays established for about a minute.
const SCALE: u32 = 4096;
/// How many vouchers any established provider may send in a period, beyond twice its rate.
const BURST: u32 = 16;

/// One provider's rate. Any thread may use it.
#[derive(Default)]
pub struct Rate {
    served_this_period: AtomicU32,
    scaled_average: AtomicU32,
    /// How many more vouchers it may send in this period as an established provider.
    allowance: AtomicI32,
}

impl Rate {
    /// Counts vouchers that raised one of the provider's totals.
    pub fn count_served(&self, vouchers: u32) {
        self.served_this_period.fetch_add(vouchers, Relaxed);
    }

    /// Vouchers a second, rounded up. It is 0 unless the provider is established.
    pub fn per_second(&self) -> u32 {
        self.scaled_average.load(Relaxed).div_ceil(SCALE)
    }

    /// Takes `vouchers` from the allowance, and returns whether it covered them.
    pub fn spend(&self, vouchers: u32) -> bool {
        let vouchers = vouchers as i32;
        self.allowance.load(Relaxed) >= vouchers
            && self.allowance.fetch_sub(vouchers, Relaxed) >= vouchers
    }

    /// Renews the allowance. The rate stands still during an overload, so that a flood can neither
    /// earn a rate nor wear down anyone else's. It never falls below `granted` vouchers a second.
    pub fn end_period(&self, was_overloaded: bool, granted: u32) {
        let served = self.served_this_period.swap(0, Relaxed).saturating_mul(SCALE);
        let mut average = self.scaled_average.load(Relaxed);
        if !was_overloaded {
            average = average - average.div_ceil(AVERAGED_PERIODS) + served / AVERAGED_PERIODS;
        }
        self.scaled_average.store(average.max(granted.saturating_mul(SCALE)), Relaxed);
        let allowance = match self.per_second() {
            0 => 0,
            rate => 2 * rate + BURST,
        };
        self.allowance.store(allowance as i32, Relaxed);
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
            (&[(1, 1, false), (30, 0, false)], 0, 1),
            (&[(300, 100, false), (300, 0, false)], 0, 0),
            (&[(1, 0, true)], 700, 700),
        ];
        for (stretches, granted, expected) in cases {
            let rate = Rate::default();
            for &(periods, served, was_overloaded) in stretches {
                for _ in 0..periods {
                    rate.count_served(served);
                    rate.end_period(was_overloaded, granted);
                }
            }
            assert_eq!(rate.per_second(), expected, "{stretches:?}");
            let allowed = (0..).take_while(|_| rate.spend(1)).count() as u32;
            assert_eq!(allowed, if expected == 0 { 0 } else { 2 * expected + BURST });
        }
    }
}
