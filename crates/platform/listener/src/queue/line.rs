//! Orders the senders that want a turn, by start-time fair queueing (Goyal, Vin and Cheng, 1996).
//!
//! A turn moves its sender's start tag on by the turn's size divided by the sender's weight, and the
//! lowest tag goes next. So senders with a backlog are served in proportion to their weights, and one
//! that has sent little lately goes ahead of them all.

use std::collections::BTreeMap;

use super::SenderId;

/// Tags are in fixed point. This is the cost of one voucher at a weight of 1.
const TAG_UNIT: f64 = (1u64 << 32) as f64;

#[derive(Default)]
pub struct Line {
    waiting: BTreeMap<Ticket, SenderId>,
    /// The start tag of the newest turn.
    virtual_time: u128,
    latest_finish: u128,
    tickets_issued: u64,
}

/// A start tag, and a number that keeps equal tags in the order of their arrival.
type Ticket = (u128, u64);

/// One sender's part of a line.
#[derive(Default)]
pub struct Position {
    finish: u128,
    ticket: Option<Ticket>,
}

impl Line {
    pub fn len(&self) -> usize {
        self.waiting.len()
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn senders(&self) -> impl Iterator<Item = SenderId> {
        self.waiting.values().copied()
    }

    /// Whether the sender's earlier turns would put it behind a newcomer.
    pub fn is_ahead_of_share(&self, position: &Position) -> bool {
        position.finish > self.virtual_time
    }

    /// Puts the sender in the line or takes it out. One that is there already keeps its place.
    pub fn set(&mut self, sender: SenderId, position: &mut Position, wants_turn: bool) {
        match position.ticket {
            None if wants_turn => {
                self.tickets_issued += 1;
                // Equal flooders all have the same tag. One that was idle goes just ahead of them.
                let start = position.finish.max(self.virtual_time.saturating_sub(1));
                let ticket = (start, self.tickets_issued);
                self.waiting.insert(ticket, sender);
                position.ticket = Some(ticket);
            }
            Some(ticket) if !wants_turn => {
                self.waiting.remove(&ticket);
                position.ticket = None;
            }
            _ => {}
        }
    }

    /// Takes the next sender out of the line. [`Self::charge`] must follow.
    pub fn pop(&mut self) -> Option<SenderId> {
        let ((start, _), sender) = self.waiting.pop_first()?;
        self.virtual_time = self.virtual_time.max(start);
        Some(sender)
    }

    pub fn charge(&mut self, position: &mut Position, vouchers: usize, weight: f64) {
        position.ticket = None;
        position.finish = self.virtual_time + (vouchers as f64 * TAG_UNIT / weight) as u128;
        self.latest_finish = self.latest_finish.max(position.finish);
        // A turn for which nobody else waited is not held against anyone later.
        if self.is_empty() {
            self.virtual_time = self.latest_finish;
        }
    }
}
