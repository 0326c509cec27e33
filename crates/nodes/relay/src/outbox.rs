//! The replies that wait to be written to one provider.
//!
//! One packet from a provider may hold vouchers for many hubs, and each hub answers in its own time.
//! Writing each answer at once would cost a packet for each hub. So the answers to one *read* are
//! held until they are complete, but only for a few milliseconds, so that a slow hub holds up no other.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::swap,
    time::Duration,
};

use meterline_host::frame;
use meterline_listener::Buffer;
use meterline_protocol::{hub::Reply, relay::Envelope};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};

/// The longest that an answer waits for the rest of its read.
const MAX_HOLD: Duration = Duration::from_millis(4);
/// Answers to older reads than this many are not held. It bounds what a dead hub can leave behind.
const TRACKED_READS: usize = 64;
/// A connection is not read while it has left this many bytes of replies untaken.
const MAX_UNWRITTEN: usize = 64 << 10;

/// Counts the reads of one connection's socket.
pub type ReadNumber = u64;

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    has_replies: Notify,
    has_room: Notify,
}

#[derive(Default)]
struct State {
    bytes: Vec<u8>,
    /// What those bytes are charged to.
    buffer: Option<Buffer>,
    /// When the bytes are to be written. It is `None` while there are none.
    due: Option<Due>,
    /// How many submissions of each read have no answer yet.
    unanswered: BTreeMap<ReadNumber, usize>,
    welcomed: BTreeSet<u32>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Due {
    Now,
    At(Instant),
}

impl State {
    fn charge(&mut self) {
        if let Some(buffer) = &mut self.buffer {
            buffer.set(self.bytes.len());
        }
    }
}

impl Outbox {
    pub fn charged_to(buffer: Buffer) -> Self {
        let state = State { buffer: Some(buffer), ..State::default() };
        Self { state: Mutex::new(state), ..Self::default() }
    }

    /// Has the answers to these submissions held until all of their read's are there.
    pub fn expect(&self, read: ReadNumber, submissions: usize) {
        let mut state = self.state.lock();
        *state.unanswered.entry(read).or_default() += submissions;
        if state.unanswered.len() > TRACKED_READS {
            state.unanswered.pop_first();
        }
    }

    /// Queues a reply that answers `count` submissions of `read`.
    pub fn answer(&self, channel: u32, reply: &Reply, read: ReadNumber, count: usize) {
        let mut state = self.state.lock();
        let due = match state.unanswered.get_mut(&read) {
            Some(unanswered) if *unanswered > count => {
                *unanswered -= count;
                Due::At(Instant::now() + MAX_HOLD)
            }
            _ => {
                state.unanswered.remove(&read);
                Due::Now
            }
        };
        self.queue(&mut state, channel, reply, due);
    }

    /// Queues a reply that is written at once.
    pub fn reply(&self, channel: u32, reply: &Reply) {
        self.queue(&mut self.state.lock(), channel, reply, Due::Now);
    }

    pub fn welcome(&self, channel: u32) {
        self.state.lock().welcomed.insert(channel);
        self.reply(channel, &Reply::Welcome);
    }

    pub fn forget(&self, channel: u32) {
        self.state.lock().welcomed.remove(&channel);
    }

    /// Tells every channel that the connection is waiting to be read.
    pub fn slow_down(&self) {
        let mut state = self.state.lock();
        for channel in state.welcomed.clone() {
            self.queue(&mut state, channel, &Reply::SlowDown, Due::Now);
        }
    }

    fn queue(&self, state: &mut State, channel: u32, reply: &Reply, due: Due) {
        frame::put(&mut state.bytes, &Envelope { channel, message: Some(reply) });
        state.charge();
        if state.due.is_none_or(|present| due < present) {
            state.due = Some(due);
            self.has_replies.notify_one();
        }
    }

    /// Waits until replies are due, and swaps them into `empty`.
    pub async fn take(&self, empty: &mut Vec<u8>) {
        loop {
            let due = self.state.lock().due;
            match due {
                None => self.has_replies.notified().await,
                Some(Due::Now) => break,
                Some(Due::At(deadline)) => {
                    if timeout_at(deadline, self.has_replies.notified()).await.is_err() {
                        break;
                    }
                }
            }
        }
        let mut state = self.state.lock();
        state.due = None;
        swap(&mut state.bytes, empty);
        state.charge();
        self.has_room.notify_one();
    }

    /// Waits while the provider is not taking its replies.
    pub async fn room(&self) {
        while self.state.lock().bytes.len() > MAX_UNWRITTEN {
            self.has_room.notified().await;
        }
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
            let outbox = Outbox::default();
            outbox.expect(0, 3);
            for (channel, &count) in (0..).zip(answers) {
                outbox.answer(channel, &Reply::Pong, 0, count);
            }
            let began = Instant::now();
            let mut bytes = Vec::new();
            outbox.take(&mut bytes).await;
            assert_eq!(began.elapsed(), written_after, "{answers:?}");
            assert_eq!(bytes.len(), 10 * answers.len());
        }
    }
}
