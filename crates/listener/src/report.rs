//! What a listener tells its operator. `docs/monitoring.md` lists the metrics.

use std::{collections::BTreeMap, time::Duration};

use crate::Caller;

/// How many callers a report names.
const NAMED_CALLERS: usize = 16;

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
    pub throttled: Throttled,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct ClassReport {
    pub connections: usize,
    pub bytes: usize,
    /// How long its connections have run, and how long they have waited for their turns.
    pub ran: Duration,
    pub waited: Duration,
    pub evicted_for_places: u64,
    pub evicted_for_bytes: u64,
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
}

impl Reason {
    pub const fn name(self) -> &'static str {
        match self {
            Self::Places => "places",
            Self::Bytes => "bytes",
            Self::Time => "time",
        }
    }
}

/// The callers that were throttled most often, found in bounded memory by the Misra-Gries
/// algorithm. Each count is a lower bound, and falls as other callers are throttled.
#[derive(Clone, Debug, Default)]
pub struct Throttled(BTreeMap<(Caller, Reason), u64>);

impl Throttled {
    pub(crate) fn count(&mut self, caller: Caller, reason: Reason) {
        *self.0.entry((caller, reason)).or_default() += 1;
        if self.0.len() > NAMED_CALLERS {
            self.0.values_mut().for_each(|count| *count -= 1);
            self.0.retain(|_, count| *count > 0);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = (Caller, Reason, u64)> {
        self.0.iter().map(|(&(caller, reason), &count)| (caller, reason, count))
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::ProviderId;

    use super::*;

    #[test]
    fn a_frequent_caller_stays_listed_among_any_number_of_rare_ones() {
        let mut throttled = Throttled::default();
        for rare in 0..10_000 {
            throttled.count(Caller::Provider(ProviderId(rare)), Reason::Places);
            if rare % 10 == 0 {
                throttled.count(Caller::Anonymous, Reason::Time);
            }
            assert!(throttled.iter().count() <= NAMED_CALLERS);
        }
        let most = throttled.iter().max_by_key(|(.., count)| *count).unwrap();
        assert_eq!((most.0, most.1), (Caller::Anonymous, Reason::Time));
    }
}
