//! Chooses the hub for a payer that has no account yet.

use std::collections::BTreeSet;

use futures_util::future::try_join_all;
use meterline_protocol::{
    Epoch, HubId,
    ledger::{HubInfo, PostedRoot},
};

use crate::{Client, Error};

/// A hub's load is measured over so many roots.
const MEASURED_ROOTS: u32 = 20;

impl Client {
    /// The hub with the fewest accounts, among those that serve, take accounts, and have lately paid
    /// providers no more than the mean. If no hub will do, it is hub 0.
    ///
    /// A deposit is as safe as its hub's validators, so only hubs with those of hub 0 are considered.
    pub async fn hub_for_new_account(&self) -> Result<HubId, Error> {
        let hubs = self.ledger().hubs().await?;
        let (mut open, paused) = (alternatives(&hubs), self.ledger().paused_hubs().await?);
        open.retain(|hub| room(hub, &paused) > 0);
        if let [only] = open[..] {
            return Ok(only.id);
        }
        let loads = try_join_all(open.iter().map(|hub| self.load(hub))).await?;
        for hub in rank(open, &loads) {
            if self.serving_status(hub, None).await.is_some() {
                return Ok(hub.id);
            }
        }
        Ok(HubId(0))
    }

    /// How many more accounts `hub` takes just now.
    pub async fn room_for_accounts(&self, hub: HubId) -> Result<u32, Error> {
        Ok(room(&self.hub(hub).await?, &self.ledger().paused_hubs().await?))
    }

    /// What providers have lately earned at `hub` in a block.
    async fn load(&self, hub: &HubInfo) -> Result<u64, Error> {
        let Some(newest) = hub.newest else { return Ok(0) };
        let since = Epoch(newest.root.epoch.0.saturating_sub(MEASURED_ROOTS));
        let (earned, height) = match self.ledger().root(hub.id, since).await? {
            Some(PostedRoot { root, posted }) => (root.providers.sum, posted),
            None => (0, hub.admitted),
        };
        let blocks = newest.posted.0.saturating_sub(height.0).max(1);
        Ok(newest.root.providers.sum.saturating_sub(earned) / blocks)
    }
}

fn room(hub: &HubInfo, paused: &[HubId]) -> u32 {
    let is_open = hub.closed.is_none() && hub.frozen.is_none() && !paused.contains(&hub.id);
    if is_open { hub.max_pairs.saturating_sub(hub.accounts) } else { 0 }
}

/// The open hubs that have the first one's validators and quorum.
fn alternatives(hubs: &[HubInfo]) -> Vec<&HubInfo> {
    let trust =
        |hub: &HubInfo| (BTreeSet::from_iter(hub.validators.iter().map(|it| it.key)), hub.quorum);
    let is_open = |hub: &&HubInfo| hub.closed.is_none() && hub.frozen.is_none();
    hubs.iter().filter(is_open).filter(|hub| trust(hub) == trust(&hubs[0])).collect()
}

/// The best comes first. Load alone would send everyone to one hub, since it shows new accounts late.
fn rank<'a>(hubs: Vec<&'a HubInfo>, loads: &[u64]) -> Vec<&'a HubInfo> {
    let total: u128 = loads.iter().map(|&load| u128::from(load)).sum();
    let is_busy = |&load: &u64| u128::from(load) * loads.len() as u128 > total;
    let mut ranked = Vec::from_iter(loads.iter().map(is_busy).zip(hubs));
    ranked.sort_by_key(|&(is_busy, hub)| (is_busy, hub.accounts, hub.id));
    ranked.into_iter().map(|(_, hub)| hub).collect()
}

#[cfg(test)]
mod tests {
    use borsh::BorshDeserialize;
    use meterline_protocol::{Height, ledger::Closed};

    use super::*;

    fn zeroed<T: BorshDeserialize>() -> T {
        T::deserialize(&mut &[0; 1024][..]).unwrap()
    }

    fn hubs(accounts: [u32; 5]) -> Vec<HubInfo> {
        let hub = |(id, accounts)| HubInfo { id: HubId(id), accounts, ..zeroed() };
        (0..).zip(accounts).map(hub).collect()
    }

    fn ids(hubs: Vec<&HubInfo>) -> Vec<u16> {
        hubs.into_iter().map(|hub| hub.id.0).collect()
    }

    #[test]
    fn a_busy_hub_comes_last_however_few_accounts_it_has() {
        let hubs = hubs([1, 9, 5, 5, 7]);
        assert_eq!(ids(rank(alternatives(&hubs), &[0; 5])), [0, 2, 3, 4, 1]);
        assert_eq!(ids(rank(alternatives(&hubs), &[u64::MAX, 3, 2, 1, 0])), [2, 3, 4, 1, 0]);
    }

    #[test]
    fn no_account_goes_to_a_hub_that_has_ended_or_has_other_validators() {
        let mut hubs = hubs([0; 5]);
        hubs[0].frozen = Some(Height(1));
        hubs[1].closed = Some(Closed { successor: None });
        hubs[2].validators.push(zeroed());
        hubs[3].quorum = 1;
        assert_eq!(ids(alternatives(&hubs)), [4]);
    }

    #[test]
    #[ignore = "known bug: journal/bugs/hubs/no-hub-after-the-first-retires.md"]
    fn a_successor_takes_accounts_although_one_of_its_validators_was_replaced() {
        let mut hubs = hubs([0; 5]);
        hubs.truncate(2);
        hubs.iter_mut().for_each(|hub| hub.validators.push(zeroed()));
        hubs[0].closed = Some(Closed { successor: Some(HubId(1)) });
        assert_eq!(ids(alternatives(&hubs)), [1]);
        hubs[1].validators[0].key.0[0] = 1;
        assert_eq!(ids(alternatives(&hubs)), [1]);
    }
}
