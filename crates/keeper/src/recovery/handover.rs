//! A former holder gives its decisions and its saved tallies to the store that follows it.
//!
//! Both stay true under any holder, so the parts may arrive twice or in any order. They go before
//! the [handover of the count](crate::exposure::Handover), which lets the waiting payments be decided.

use std::collections::BTreeMap;

use meterline_protocol::HubId;

use super::{HubTally, Recoveries};
use crate::{Error, hubs::Hubs, share::Holder};

/// The most decisions or pairs in one message, which is then about 30 MB.
const PART: usize = 1 << 20;

impl Hubs {
    /// Sends this store's recoveries at a hub to the holder.
    pub async fn hand_over_recoveries(&self, holder: &Holder, hub: HubId) -> Result<(), Error> {
        for part in self.store.recoveries(hub).await?.into_parts(PART) {
            holder.hand_over(self.store.instance(), hub, part).await?;
        }
        Ok(())
    }

    /// Keeps one part of them, as the holder, if the ledger named their store before this one.
    pub async fn take_over(&self, from: u64, hub: HubId, part: Recoveries) -> Result<(), Error> {
        if self.store.predecessor().await?.is_none_or(|it| it.store != from) {
            return Ok(());
        }
        let names = self.store.names().await?;
        self.store.update_recoveries(hub, move |_, ours| ours.take_over(part, &names)).await?;
        self.store.witnessed().await
    }
}

impl Recoveries {
    fn into_parts(self, most: usize) -> Vec<Self> {
        let mut parts = Vec::new();
        parts.extend(split(self.given, most).map(|given| Self { given, ..Self::default() }));
        for (instance, mut tally) in self.saved {
            for pairs in split(std::mem::take(&mut tally.pairs), most) {
                let saved = [(instance, HubTally { pairs, ..tally.clone() })].into();
                parts.push(Self { saved, ..Self::default() });
            }
        }
        parts
    }

    /// It leaves out the tallies under this store's own `names`, or their steps would count twice.
    fn take_over(&mut self, part: Self, names: &[u64]) {
        for (attempt, given) in part.given {
            self.given.entry(attempt).or_insert(given);
        }
        for (instance, mut tally) in part.saved.into_iter().filter(|it| !names.contains(&it.0)) {
            // Of two tallies with the same total, ours is the later.
            tally.merge(self.saved.remove(&instance).unwrap_or_default());
            self.saved.insert(instance, tally);
        }
    }
}

fn split<K: Ord, V>(map: BTreeMap<K, V>, most: usize) -> impl Iterator<Item = BTreeMap<K, V>> {
    let mut entries = map.into_iter();
    let next = move || BTreeMap::from_iter(entries.by_ref().take(most));
    std::iter::repeat_with(next).take_while(|part| !part.is_empty())
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{AccountIndex, Amount};

    use super::*;

    /// Each of five attempts was given `amount`, and each store took that from each of five pairs.
    fn recoveries(stores: &[u64], amount: u64) -> Recoveries {
        let (mut all, mut tally) = (Recoveries::default(), HubTally::default());
        for index in 0..5u8 {
            all.given.insert([index; 8], (AccountIndex(index.into()), Amount(amount)));
            tally.pair(AccountIndex(index.into())).takings.taken = Amount(amount);
            tally.takings.total += Amount(amount);
        }
        all.saved.extend(stores.iter().map(|&store| (store, tally.clone())));
        all
    }

    #[test]
    fn parts_that_arrive_twice_give_the_whole_once_without_the_holders_own_tally() {
        let parts = recoveries(&[1, 2, 3], 10).into_parts(2);
        assert_eq!(parts.len(), 3 + 3 * 3);
        let mut ours = Recoveries::default();
        for part in parts.iter().rev().chain(&parts) {
            ours.take_over(part.clone(), &[3]);
        }
        assert_eq!(ours, recoveries(&[1, 2], 10));
    }

    #[test]
    fn a_handover_replaces_no_decision_and_no_later_tally() {
        let mut ours = recoveries(&[1], 20);
        ours.take_over(recoveries(&[1], 10), &[]);
        assert_eq!(ours, recoveries(&[1], 20));
    }
}
