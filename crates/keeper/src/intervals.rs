//! How long the watcher waits between the transactions that have no deadline.

use std::time::Duration;

use meterline_protocol::ledger::Terms;

use crate::Policy;

impl Policy {
    /// An interval that suits the ledger. It grows with the term `backlog`, which is long where each
    /// transaction holds little, and a claim so takes many fees.
    pub const BY_TERMS: Duration = Duration::new(u64::MAX, 1);

    pub(crate) fn age_on(&self, terms: &Terms) -> Duration {
        chosen_or(self.age, Duration::from_secs(3600), terms)
    }

    pub(crate) fn position_interval_on(&self, terms: &Terms) -> Duration {
        chosen_or(self.position_interval, Duration::from_secs(600), terms)
    }
}

fn chosen_or(chosen: Duration, usual: Duration, terms: &Terms) -> Duration {
    match chosen {
        Policy::BY_TERMS => usual * (terms.backlog / Terms::default().backlog).max(1),
        _ => chosen,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_default_intervals_grow_with_the_backlog() {
        let seconds = |policy: Policy, backlog| {
            let terms = Terms { backlog, ..Terms::default() };
            (policy.age_on(&terms).as_secs(), policy.position_interval_on(&terms).as_secs())
        };
        let default = Policy::default();
        assert_eq!([1, 900].map(|backlog| seconds(default, backlog)), [(3600, 600); 2]);
        assert_eq!(seconds(default, 21_600), (86_400, 14_400));
        let hourly = Policy { age: Duration::from_secs(3600), ..default };
        assert_eq!(seconds(hourly, 21_600), (3600, 14_400));
    }
}
