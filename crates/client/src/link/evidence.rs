//! The receipts that a link shows to its hub, so that a hub which has lost them stops (R7).

use std::{collections::VecDeque, time::Duration};

use meterline_host::{frame, prefetch};
use meterline_protocol::{Receipt, hub::Request};
use tokio::time::Instant;

use super::Verified;

/// How many of its providers' receipts a relay passes on at once over a new connection. The hub
/// reads nothing else there while it checks one, so the rest go at [`PACE`].
const AT_ONCE: usize = 64;
const PACE: Duration = Duration::from_millis(20);
const MAX_WAITING: usize = 1024;

#[derive(Default)]
pub struct Evidence {
    /// A restored hub has lost the end of its log. So if it lacks any of our receipts, it lacks this.
    newest: Option<Receipt>,
    /// The last answer since then to a retry or a replay, which may be newer still.
    repeated: Option<Box<Receipt>>,
    unsent: Vec<Receipt>,
    passed_on: usize,
    waiting: VecDeque<Receipt>,
    next_turn: Option<Instant>,
}

impl Evidence {
    /// A link cannot tell when a repeated statement was made, so that never displaces a new one.
    pub fn keep(&mut self, new: Option<Verified<'_>>, repeated: Option<Verified<'_>>) {
        if let Some(new) = new {
            let memory = self.newest.take().map(|old| old.proof.flanks).unwrap_or_default();
            (self.newest, self.repeated) = (Some(new.receipt_in(memory)), None);
        }
        let mut kept = self.newest.iter().chain(self.repeated.as_deref());
        if let Some(repeated) = repeated
            && kept.all(|it| it.statement.epoch <= repeated.statement.epoch)
        {
            self.repeated = Some(repeated.receipt().into());
        }
    }

    /// Asks for the memory that [`Self::keep`] will write to.
    pub fn prefetch(&self) {
        self.newest.iter().for_each(|receipt| prefetch(&receipt.proof.flanks[..]));
    }

    pub fn start_connection(&mut self) {
        self.unsent = self.newest.iter().chain(self.repeated.as_deref()).cloned().collect();
        self.passed_on = 0;
    }

    pub fn pass_on(&mut self, receipt: Receipt) {
        if self.passed_on < AT_ONCE {
            self.passed_on += 1;
            self.unsent.push(receipt);
        } else if self.waiting.len() < MAX_WAITING {
            self.waiting.push_back(receipt);
        }
    }

    /// Returns when it has more to send.
    pub fn send(&mut self, out: &mut Vec<u8>, now: Instant) -> Option<Instant> {
        if !self.waiting.is_empty() && self.next_turn <= Some(now) {
            self.unsent.extend(self.waiting.pop_front());
            self.next_turn = Some(now + PACE);
        }
        while let Some(receipt) = self.unsent.pop() {
            frame::put(out, &Request::Show(Box::new(receipt)));
        }
        self.next_turn.filter(|_| !self.waiting.is_empty())
    }
}
