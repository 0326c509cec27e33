//! Every hub's feed, since genesis.
//!
//! Within a block, a hub hears first of providers and their keys, which are stored once for all hubs,
//! and then of its own events in the order they happened.

use std::iter;

use imbl::OrdMap;
use meterline_protocol::{
    Height, HubId,
    feed::{Cursor, Event, MAX_PAGE, Page},
};

use crate::table::Table;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Feed {
    /// By audience (`None` for all hubs), block and order within both.
    events: OrdMap<(Option<HubId>, Height, u32), Event>,
}

impl Feed {
    pub fn tell(&mut self, audience: Option<HubId>, height: Height, event: Event) {
        self.events.insert((audience, height, self.count(audience, height)), event);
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

    pub fn table(&mut self) -> &mut dyn Table {
        &mut self.events
    }
}
