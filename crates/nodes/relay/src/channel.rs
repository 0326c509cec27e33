//! One channel of a provider's connection, which is its conversation with one hub.

use std::{mem::replace, sync::Arc};

use meterline_host::note_rare;
use meterline_listener::SumOfRates;
use meterline_protocol::hub::{Answer, Answers, Reply};

use crate::{
    hub_links::{HubLinks, Sender},
    outbox::{Outbox, ReadNumber},
    upstream::Upstream,
};

/// Names a channel among all that its thread has ever had.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ChannelId {
    /// Where its connection is. This and `number` may be used again, and `serial` never is.
    pub slot: u32,
    pub number: u32,
    pub serial: u64,
}

/// Travels with a submission, so that its answer finds its way back.
#[derive(Clone, Copy)]
pub struct Origin {
    pub channel: ChannelId,
    /// Its number on that channel.
    pub number: u32,
    pub read: ReadNumber,
    /// Whether it counts against the window of the link's spare line.
    pub is_spare: bool,
}

impl Origin {
    /// The origin of the submission that came `count` later in the same read.
    pub fn after(self, count: usize) -> Self {
        Self { number: self.number.wrapping_add(count as u32), ..self }
    }

    pub fn is_same_submission(self, other: Self) -> bool {
        (self.channel, self.number, self.read) == (other.channel, other.number, other.read)
    }
}

/// A channel that was welcomed.
pub struct Channel {
    pub id: ChannelId,
    pub upstream: Arc<Upstream>,
    pub sender: Sender,
    /// The rates that the connection's providers have at this hub.
    pub rates: SumOfRates,
    pub unanswered: usize,
    /// It is set once a submission has found no room. All later ones are then put off too, until the
    /// provider starts over, so that none of them overtakes it (as in go-back-N).
    pub awaits_resume: bool,
    next_number: u32,
    /// The number of voids that it was last told.
    voids: u64,
    /// Whether the last news that it was sent unasked is that its hub is unreachable.
    was_told_cut_off: bool,
}

impl Channel {
    pub fn new(id: ChannelId, upstream: Arc<Upstream>, sender: Sender) -> Self {
        Self {
            id,
            upstream,
            sender,
            rates: SumOfRates::default(),
            unanswered: 0,
            awaits_resume: false,
            next_number: 0,
            voids: 0,
            was_told_cut_off: false,
        }
    }

    /// Numbers `count` new submissions, and returns the origin of the first.
    pub fn take_on(&mut self, read: ReadNumber, count: usize) -> Origin {
        let first = Origin { channel: self.id, number: self.next_number, read, is_spare: false };
        self.next_number = first.after(count).number;
        self.unanswered += count;
        first
    }

    /// The answers to `count` submissions that found no room, beginning with number `first`.
    pub fn put_off(&mut self, first: u32, count: usize) -> Answers {
        note_rare("relay-full");
        self.awaits_resume = true;
        Answers { first, resent: false, answers: vec![Answer::Again; count], proof: None }
    }

    /// Call it ahead of answers from the hub, which has recorded so many `voids`.
    pub fn tell_voids(&mut self, read: ReadNumber, voids: u64, outbox: &mut Outbox) {
        if replace(&mut self.voids, voids) < voids {
            outbox.answer(self.id.number, &Reply::Voids(voids), read, 0);
        }
    }

    /// Sends `CutOff` if its hub has become unreachable, and `Pong` once it is back.
    pub fn report_reach(&mut self, outbox: &mut Outbox) {
        let is_cut_off = self.upstream.is_unreachable();
        if replace(&mut self.was_told_cut_off, is_cut_off) != is_cut_off {
            outbox.reply(self.id.number, if is_cut_off { &Reply::CutOff } else { &Reply::Pong });
        }
    }

    pub fn answer_ping(&self, links: &HubLinks) -> Reply {
        // A `Pong` would take back the `CutOff` that was sent unasked. That flag lags behind the
        // hub's return, and must not drive away a provider that is being answered again.
        if links.is_cut_off(self.sender)
            || (self.was_told_cut_off && self.upstream.is_unreachable())
        {
            Reply::CutOff
        } else if self.is_queueing(links) {
            Reply::SlowDown
        } else {
            Reply::Pong
        }
    }

    /// A provider that has submitted nothing yet is asking whether it would have to wait at the hub too.
    fn is_queueing(&self, links: &HubLinks) -> bool {
        match self.next_number {
            0 => self.upstream.has_queue_at_hub(),
            _ => self.unanswered > 0 && links.is_busy(self.sender),
        }
    }
}
