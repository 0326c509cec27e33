//! The replies that wait to be written to one provider.
//!
//! One packet from a provider may hold vouchers for many hubs, and each hub answers in its own time.
//! Writing each answer at once would cost a packet for each hub. So the answers to one *read* are
//! held until they are complete, but only for a few milliseconds, so that a slow hub holds up no other.

use std::{collections::VecDeque, mem::take, time::Duration};

use meterline_host::frame;
use meterline_protocol::{hub::Reply, relay::Envelope};
use tokio::time::Instant;

/// The longest that an answer waits for the rest of its read.
const MAX_HOLD: Duration = Duration::from_millis(4);
/// Answers to older reads than this many are not held. It bounds what a dead hub can leave behind.
const TRACKED_READS: usize = 64;
/// A connection is not read while it has left this many bytes of replies untaken.
const MAX_UNWRITTEN: usize = 64 << 10;
/// A few receipts and their proof fit in this.
const FIRST_CAPACITY: usize = 512;

/// Counts the reads of one connection's socket. It wraps around.
pub type ReadNumber = u32;

#[derive(Default)]
pub struct Outbox {
    bytes: Vec<u8>,
    /// When the bytes are to be written. It is `None` while there are none.
    due: Option<Due>,
    /// How many submissions of each read have no answer yet, oldest first.
    unanswered: VecDeque<(ReadNumber, usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Now,
    At(Instant),
}

impl Outbox {
    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn has_room(&self) -> bool {
        self.len() <= MAX_UNWRITTEN
    }

    /// Has the answers to these submissions held until all of their read's are there.
    pub fn expect(&mut self, read: ReadNumber, submissions: usize) {
        match self.unanswered.back_mut() {
            Some((newest, count)) if *newest == read => *count += submissions,
            _ => self.unanswered.push_back((read, submissions)),
        }
        if self.unanswered.len() > TRACKED_READS {
            self.unanswered.pop_front();
        }
    }

    /// Queues a reply that answers `count` submissions of `read`.
    pub fn answer(&mut self, channel: u32, reply: &Reply, read: ReadNumber, count: usize) {
        let place = self.unanswered.iter().position(|(tracked, _)| *tracked == read);
        let due = match place {
            Some(place) if self.unanswered[place].1 > count => {
                self.unanswered[place].1 -= count;
                self.due.unwrap_or_else(|| Due::At(Instant::now() + MAX_HOLD))
            }
            _ => {
                place.and_then(|place| self.unanswered.remove(place));
                Due::Now
            }
        };
        self.queue(channel, reply, due);
    }

    /// Queues a reply that is written at once.
    pub fn reply(&mut self, channel: u32, reply: &Reply) {
        self.queue(channel, reply, Due::Now);
    }

    fn queue(&mut self, channel: u32, reply: &Reply, due: Due) {
        self.bytes.reserve(FIRST_CAPACITY);
        frame::put(&mut self.bytes, &Envelope { channel, message: Some(reply) });
        self.due = Some(due);
    }

    /// When the replies are due, if they wait for the rest of their read.
    pub fn held_until(&self) -> Option<Instant> {
        if let Some(Due::At(instant)) = self.due { Some(instant) } else { None }
    }

    /// Moves the replies into `empty` if they are due, and returns whether they were.
    pub fn take_due(&mut self, empty: &mut Vec<u8>) -> bool {
        let is_due = |due: &mut Due| *due == Due::Now || *due <= Due::At(Instant::now());
        let is_taken = self.due.take_if(is_due).is_some();
        if is_taken {
            *empty = take(&mut self.bytes);
        }
        is_taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn an_answer_waits_for_the_rest_of_its_read_but_not_for_a_dead_hub() {
        // The sizes of the answers to a read of three submissions, and when they are written.
        for (answers, written_after) in [
            (&[3][..], Duration::ZERO),
            (&[1, 2], Duration::ZERO),
            (&[1], MAX_HOLD),
            (&[1, 1], MAX_HOLD),
        ] {
            let mut outbox = Outbox::default();
            outbox.expect(0, 3);
            for (channel, &count) in (0..).zip(answers) {
                outbox.answer(channel, &Reply::Pong, 0, count);
            }
            let began = Instant::now();
            assert_eq!(outbox.held_until().unwrap_or(began), began + written_after);
            let mut bytes = Vec::new();
            while !outbox.take_due(&mut bytes) {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            assert_eq!(began.elapsed(), written_after, "{answers:?}");
            assert_eq!(bytes.len(), 10 * answers.len());
        }
    }
}
