//! Instances on one database take turns at what costs fees, or each would pay for the same thing.
//!
//! A turn only saves fees. So one that cannot be had in time, for whatever reason, holds nothing up.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::{Os, System};
use meterline_protocol::ledger::BLOCK_INTERVAL;
use tokio::time::{sleep, timeout};

use crate::Storage;

/// How long the others wait for an instance that has died in its turn.
const LENGTH: Duration = Duration::from_secs(15);

#[derive(Default, BorshSerialize, BorshDeserialize)]
struct Turn {
    holder: u64,
    until_ms: u64,
}

impl Turn {
    /// Takes or renews it, unless another has it. A clock that was far ahead holds nobody up.
    fn take(&mut self, holder: u64, now_ms: u64) -> bool {
        let length = LENGTH.as_millis() as u64;
        let is_held = (now_ms + 1..=now_ms + 2 * length).contains(&self.until_ms);
        if self.holder == holder || !is_held {
            *self = Self { holder, until_ms: now_ms + length };
        }
        self.holder == holder
    }

    fn end(&mut self, holder: u64) {
        if self.holder == holder {
            self.until_ms = 0;
        }
    }
}

impl Storage {
    /// Does `work` once no other instance is doing what has this `name`, or else after `patience`.
    pub(crate) async fn in_turn<T>(
        &self,
        name: &str,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> T {
        let Self::Postgres(database) = self else { return work.await };
        let (name, us) = (&format!("turn to {name}"), Os.random());
        let take = || database.update_memo(name, move |it: &mut Turn| it.take(us, Os.unix_ms()));
        let wait = async {
            while let Ok(false) = take().await {
                sleep(BLOCK_INTERVAL / 2).await;
            }
        };
        let _ = timeout(patience, wait).await;
        let renew = async {
            loop {
                sleep(LENGTH / 3).await;
                let _ = take().await;
            }
        };
        let outcome = tokio::select! {
            outcome = work => outcome,
            never = renew => never,
        };
        // If this fails, the turn ends by itself.
        let _ = timeout(patience, database.update_memo(name, |it: &mut Turn| it.end(us))).await;
        outcome
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_lasts_until_it_is_ended_or_no_longer_renewed() {
        let (mut turn, length) = (Turn::default(), LENGTH.as_millis() as u64);
        assert!(turn.take(1, 0) && !turn.take(2, length - 1));
        assert!(turn.take(1, length - 1) && !turn.take(2, length));
        turn.end(2);
        assert!(!turn.take(2, length) && turn.take(2, 2 * length));
        turn.end(2);
        assert!(turn.take(3, 2 * length));
        assert!(turn.take(4, 100 * length) && turn.take(5, 2 * length));
    }
}
