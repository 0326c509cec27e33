//! One connection's open channels, and what they have left in the links' queues.
//!
//! All its channels to one hub are one sender on one link. The sender lasts as long as the
//! connection. So neither opening many channels nor replacing them gains a provider any turns.

use std::sync::Arc;

use meterline_host::prefetch;
use meterline_listener::SenderId;

use crate::{
    channel::{Channel, ChannelId},
    hub_links::{LinksByHub, Sender},
    upstream::{Upstream, UpstreamId},
};

/// Of more channels than this, most are not used by any one read.
const PREFETCHED: usize = 4;

pub struct Channels {
    /// In the order of their numbers.
    open: Vec<Channel>,
    /// The sum of their unanswered submissions.
    pub unanswered: usize,
    /// At most this many submissions of closed channels are still in a queue.
    abandoned: usize,
    sender: SenderId,
    senders: Vec<(UpstreamId, Sender)>,
}

impl Channels {
    pub fn new(sender: SenderId) -> Self {
        Self { open: Vec::new(), unanswered: 0, abandoned: 0, sender, senders: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.open.len()
    }

    pub fn prefetch(&self) {
        prefetch(&self.open[..self.len().min(PREFETCHED)]);
    }

    fn find(&self, number: u32) -> Result<usize, usize> {
        // A client numbers its channels from 0, so this guess is right until one is replaced.
        if self.open.get(number as usize).is_some_and(|channel| channel.id.number == number) {
            return Ok(number as usize);
        }
        self.open.binary_search_by_key(&number, |channel| channel.id.number)
    }

    pub fn contains(&self, number: u32) -> bool {
        self.find(number).is_ok()
    }

    pub fn is_open(&self, id: ChannelId) -> bool {
        self.get(id.number).is_some_and(|channel| channel.id == id)
    }

    pub fn get(&self, number: u32) -> Option<&Channel> {
        self.find(number).ok().map(|place| &self.open[place])
    }

    pub fn get_mut(&mut self, number: u32) -> Option<&mut Channel> {
        self.find(number).ok().map(|place| &mut self.open[place])
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Channel> {
        self.open.iter_mut()
    }

    /// Returns false if the number is in use, or this thread has not heard of the hub yet.
    pub fn open(&mut self, id: ChannelId, upstream: Arc<Upstream>, links: &mut LinksByHub) -> bool {
        self.senders.retain(|(hub, _)| links.contains_key(hub));
        let (Err(place), Some(links)) = (self.find(id.number), links.get_mut(&upstream.id)) else {
            return false;
        };
        let known = self.senders.iter().find(|(hub, _)| *hub == upstream.id).copied();
        let (_, sender) = known.unwrap_or_else(|| {
            self.senders.push((upstream.id, links.join(self.sender)));
            self.senders[self.senders.len() - 1]
        });
        self.open.insert(place, Channel::new(id, upstream, sender));
        true
    }

    /// The answers that are still to come are discarded.
    pub fn close(&mut self, number: u32, links: &mut LinksByHub) {
        let Ok(place) = self.find(number) else { return };
        let Channel { upstream, sender, unanswered, .. } = self.open.remove(place);
        self.open.shrink_to(4 * self.len());
        self.unanswered -= unanswered;
        if self.open.iter().any(|other| other.upstream.id == upstream.id) {
            self.abandoned += unanswered;
        } else if let Some(links) = links.get_mut(&upstream.id) {
            links.discard(sender);
        }
    }

    /// How many submissions the connection is to be charged for.
    pub fn submissions(&mut self, links: &LinksByHub) -> usize {
        if self.abandoned > 0 {
            let waiting = |(hub, sender): &(_, _)| Some(links.get(hub)?.waiting(*sender));
            self.abandoned = self.abandoned.min(self.senders.iter().filter_map(waiting).sum());
        }
        self.unanswered + self.abandoned
    }

    /// The connection has ended.
    pub fn leave(&mut self, links: &mut LinksByHub) {
        for (hub, sender) in self.senders.drain(..) {
            if let Some(links) = links.get_mut(&hub) {
                links.leave(sender);
            }
        }
    }
}
