//! What a listener tells its operator. `docs/monitoring.md` lists the metrics.

use std::{collections::BTreeMap, mem::take, time::Duration};

use tokio::time::Instant;

use crate::Caller;

/// How many callers are remembered in each window.
const NAMED_CALLERS: usize = 32;
/// A report covers the present window and the one before it.
const WINDOW: Duration = Duration::from_secs(10);

/// A node's own vitals, together with those of its listeners.
pub struct Listening<V> {
    pub node: V,
    pub listeners: Vec<Report>,
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub name: &'static str,
    pub max_connections: usize,
    pub max_bytes: usize,
    pub accepted: u64,
    /// In the order of [`Class::ALL`](crate::Class::ALL).
    pub classes: [ClassReport; 4],
    /// The callers that were throttled most often in the last 10 to 20 s, the most frequent first.
    pub throttled: Vec<Throttled>,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ClassReport {
    pub connections: usize,
    pub bytes: usize,
    /// How long its connections have run, and how long they have waited for their turns.
    pub ran: Duration,
    pub waited: Duration,
    /// How often its callers have been throttled, in the order of [`Reason::ALL`].
    pub throttles: [u64; Reason::ALL.len()],
}

/// Why a caller got less than it asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Reason {
    /// One of its connections was closed to make room for a newcomer.
    Places,
    /// One of its connections was closed because the budget of bytes was spent.
    Bytes,
    /// Its connections waited another 100 ms for the thread.
    Time,
    /// It sent more vouchers than its share, so they waited behind others' or were put off.
    Vouchers,
    /// The operator refuses it, and it tried to submit.
    Refused,
}

impl Reason {
    pub const ALL: [Self; 5] =
        [Self::Places, Self::Bytes, Self::Time, Self::Vouchers, Self::Refused];

    pub const fn name(self) -> &'static str {
        match self {
            Self::Places => "places",
            Self::Bytes => "bytes",
            Self::Time => "time",
            Self::Vouchers => "vouchers",
            Self::Refused => "refused",
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Throttled {
    pub caller: Caller,
    pub reason: Reason,
    /// It happened at least this often.
    pub times: u64,
}

/// Finds the callers that were throttled most often lately, in bounded memory, by the Misra-Gries
/// algorithm. Each count is a lower bound, and falls as other callers are throttled.
pub(crate) struct RecentThrottles {
    began: Instant,
    current: BTreeMap<(Caller, Reason), u64>,
    previous: BTreeMap<(Caller, Reason), u64>,
}

impl RecentThrottles {
    pub fn new(now: Instant) -> Self {
        Self { began: now, current: BTreeMap::new(), previous: BTreeMap::new() }
    }

    pub fn count(&mut self, caller: Caller, reason: Reason, now: Instant) {
        self.advance(now);
        *self.current.entry((caller, reason)).or_default() += 1;
        if self.current.len() > NAMED_CALLERS {
            self.current.values_mut().for_each(|count| *count -= 1);
            self.current.retain(|_, count| *count > 0);
        }
    }

    pub fn list(&mut self, now: Instant) -> Vec<Throttled> {
        self.advance(now);
        let mut both = self.previous.clone();
        for (&key, &times) in &self.current {
            *both.entry(key).or_default() += times;
        }
        let entry = |((caller, reason), times)| Throttled { caller, reason, times };
        let mut list = Vec::from_iter(both.into_iter().map(entry));
        list.sort_by_key(|throttled| std::cmp::Reverse(throttled.times));
        list
    }

    fn advance(&mut self, now: Instant) {
        let age = now - self.began;
        if age >= 2 * WINDOW {
            *self = Self::new(now);
        } else if age >= WINDOW {
            self.previous = take(&mut self.current);
            self.began += WINDOW;
        }
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::ProviderId;

    use super::*;

    #[test]
    fn a_frequent_caller_stays_listed_among_any_number_of_rare_ones_until_it_stops() {
        let now = Instant::now();
        let mut throttles = RecentThrottles::new(now);
        for rare in 0..10_000 {
            throttles.count(Caller::Provider(ProviderId(rare)), Reason::Places, now);
            if rare % 10 == 0 {
                throttles.count(Caller::Anonymous, Reason::Time, now);
            }
            assert!(throttles.list(now).len() <= NAMED_CALLERS);
        }
        let most = throttles.list(now + WINDOW)[0];
        assert_eq!((most.caller, most.reason), (Caller::Anonymous, Reason::Time));
        assert_eq!(throttles.list(now + 2 * WINDOW), []);
    }
}
