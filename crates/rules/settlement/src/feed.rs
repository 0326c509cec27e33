//! Every hub's feed, since genesis. Only the newest roots stay in it, so it does not grow with time.
//!
//! Within a block, a hub hears first of providers and their keys, which are stored once for all hubs,
//! and then of its own events in the order they happened.

use std::{io, iter};

use borsh::BorshDeserialize;
use imbl::OrdMap;
use meterline_protocol::{
    AccountId, Epoch, Height, HubId, ProviderId, PublicKey,
    feed::{Cursor, Event, KEPT_ROOT_IDS, MAX_PAGE, Page},
    ledger::ALL_FOR_A_MOVE,
};

use crate::table::{Chunks, Table};

/// An event's audience (`None` for all hubs), its block, and its order within both.
type Place = (Option<HubId>, Height, u32);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Feed {
    events: OrdMap<Place, Event>,
    /// An index of the events of roots.
    roots: OrdMap<(HubId, Epoch), Place>,
    /// These two indexes know what release 0.2.0 left out of its rows. No rule may read them.
    pub move_requests: OrdMap<AccountId, u64>,
    pub first_providers: OrdMap<PublicKey, ProviderId>,
}

impl Feed {
    pub fn tell(&mut self, audience: Option<HubId>, height: Height, event: Event) {
        self.insert((audience, height, self.count(audience, height)), event);
    }

    fn insert(&mut self, place: Place, event: Event) {
        self.events.insert(place, event);
        match (place.0, event) {
            (Some(hub), Event::RootPosted { epoch, .. }) => self.index_root(hub, epoch, place),
            (Some(hub), Event::WithdrawalRequested { account: index, amount: ALL_FOR_A_MOVE }) => {
                *self.move_requests.entry(AccountId { hub, index }).or_default() += 1;
            }
            (
                _,
                Event::ProviderRegistered { provider, key }
                | Event::ProviderKeyReplaced { provider, key },
            ) => {
                self.first_providers.entry(key).or_insert(provider);
            }
            _ => {}
        }
    }

    fn index_root(&mut self, hub: HubId, epoch: Epoch, place: Place) {
        self.roots.insert((hub, epoch), place);
        if let Some(old) = epoch.0.checked_sub(KEPT_ROOT_IDS)
            && let Some(place) = self.roots.remove(&(hub, Epoch(old)))
        {
            self.events.remove(&place);
        }
    }

    pub fn events(&self) -> impl Iterator<Item = (&Place, &Event)> {
        self.events.iter()
    }

    fn count(&self, audience: Option<HubId>, height: Height) -> u32 {
        let last = self.events.get_prev(&(audience, height, u32::MAX));
        last.filter(|(key, _)| (key.0, key.1) == (audience, height)).map_or(0, |(key, _)| key.2 + 1)
    }

    /// The hub's events from `from` on, in blocks before `end`.
    pub fn page(&self, hub: HubId, from: Cursor, end: Height) -> Page {
        if from.height >= end {
            return Page { from, to: from, events: Vec::new() };
        }
        let span =
            |audience, skip| self.events.range((audience, from.height, skip)..(audience, end, 0));
        let mut shared = span(None, from.offset)
            .map(|(&(_, height, offset), event)| (Cursor { height, offset }, event))
            .peekable();
        let mut own = span(Some(hub), from.offset.saturating_sub(self.count(None, from.height)))
            .map(|(&(_, height, order), event)| {
                (Cursor { height, offset: self.count(None, height) + order }, event)
            })
            .peekable();
        let mut both = iter::from_fn(|| {
            let next_own = own.peek().map(|(at, _)| *at);
            shared.next_if(|(at, _)| next_own.is_none_or(|own| *at < own)).or_else(|| own.next())
        });
        let mut events = Vec::new();
        let mut block = None;
        for (Cursor { height, .. }, event) in both.by_ref().take(MAX_PAGE) {
            if block != Some(height) {
                block = Some(height);
                events.push(Event::Block { height });
            }
            events.push(*event);
        }
        let to = both.next().map_or(Cursor { height: end, offset: 0 }, |(at, _)| at);
        Page { from, to, events }
    }
}

impl Table for Feed {
    fn save(&self, tag: u8) -> Chunks {
        self.events.save(tag)
    }

    fn load(&mut self, mut rows: &[u8]) -> io::Result<()> {
        while !rows.is_empty() {
            let (place, event) = BorshDeserialize::deserialize(&mut rows)?;
            self.insert(place, event);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meterline_protocol::{AccountIndex, Amount, Hash};

    use super::*;

    const HUB: HubId = HubId(0);

    #[test]
    fn old_roots_leave_the_feed_and_no_other_event_moves() {
        let root = |epoch| Event::RootPosted { epoch: Epoch(epoch), id: Hash::default() };
        let deposit = Event::Deposited { account: AccountIndex(0), amount: Amount(1) };
        // `whole` stands for a checkpoint that has every root.
        let (mut feed, mut whole) = (Feed::default(), Feed::default());
        let first = [(HUB, 1, root(1)), (HUB, 1, deposit), (HubId(1), 1, root(1))];
        let later = (2..=2 * KEPT_ROOT_IDS).map(|epoch| (HUB, epoch.into(), root(epoch)));
        for (hub, height, event) in first.into_iter().chain(later) {
            let (hub, height) = (Some(hub), Height(height));
            feed.tell(hub, height, event);
            whole.events.insert((hub, height, whole.count(hub, height)), event);
        }
        assert_eq!(feed.events.len(), KEPT_ROOT_IDS as usize + 2);
        for offset in [0, 1] {
            let page = feed.page(HUB, Cursor { height: Height(1), offset }, Height(u64::MAX));
            assert_eq!([page.events[1], page.events[3]], [deposit, root(KEPT_ROOT_IDS + 1)]);
        }
        for saved in [&feed, &whole] {
            let mut loaded = Feed::default();
            saved.save(0).for_each(|chunk| loaded.load(&chunk[1..]).unwrap());
            assert!(loaded == feed);
        }
    }
}
