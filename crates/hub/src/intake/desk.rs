//! Where submissions wait for their turn, and answers for their socket.
//!
//! Senders are served in turn, a few submissions each. One that has more than a turn's worth has
//! a *backlog*, and goes behind all who have none. So one that floods only lengthens its own
//! queue; and when that is full it is no longer read. All of this belongs to one thread. The
//! locks are never contended, and are there because a host may only be given `Send` jobs.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::{swap, take},
    sync::Arc,
};

use meterline_host::frame;
use meterline_protocol::{
    GroupProof, Submission,
    hub::{Answer, Answers, Goodbye, Party, Reply},
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::ration::Ration;
use crate::door::Pass;

/// The most that a party gets in one turn, split between its connections.
const TURN: usize = 64;
/// The most that one link from a relay gets in one turn. It speaks for many providers.
const RELAY_TURN: usize = 256;
/// A connection is not read while it has its window of submissions waiting, or this many once the
/// desk as a whole is crowded. That bounds the thread's memory. Those that the log has do not
/// count, or a slow log would cap each connection's rate.
const CROWDED_WINDOW: usize = 64;
const CROWDED: usize = 32_768;
/// Nor while it has left this many bytes of replies untaken.
const UNSENT_BYTES: usize = 64 << 10;

pub struct Desk {
    window: usize,
    state: Mutex<DeskState>,
    arrived: Notify,
}

#[derive(Default)]
struct DeskState {
    open: bool,
    /// The clients that may submit, by seat.
    seated: BTreeMap<u64, Arc<Client>>,
    seats_given: u64,
    /// Those with submissions waiting, by [`Line`], next turn first.
    lines: [VecDeque<Arc<Client>>; 2],
    waiting: usize,
    /// How many the thread is waiting for.
    wanted: usize,
}

#[derive(Clone, Copy)]
pub enum Line {
    Fresh,
    Backlog,
}

/// One connection, as the desk knows it.
pub struct Client {
    pub pass: Pass,
    /// Between its payers, while it has not enough for all.
    pub ration: Mutex<Option<Box<Ration>>>,
    state: Mutex<ClientState>,
    has_replies: Notify,
    has_room: Notify,
}

#[derive(Default)]
struct ClientState {
    waiting: VecDeque<Submission>,
    backlog_since: Option<Instant>,
    /// The number of the next submission to be answered.
    next_answer: u32,
    replies: Vec<u8>,
    /// It has had its last reply.
    dismissed: bool,
}

/// A client's right to submit. Dropping it forgets what the client still has waiting.
pub struct Seat<'a> {
    desk: &'a Desk,
    client: &'a Arc<Client>,
    number: u64,
}

impl Desk {
    pub fn new(window: usize) -> Self {
        Self { window, state: Mutex::default(), arrived: Notify::new() }
    }

    pub fn open(&self) {
        self.state.lock().open = true;
    }

    pub fn close(&self, goodbye: &Goodbye) {
        let mut state = self.state.lock();
        let closed = take(&mut *state);
        state.seats_given = closed.seats_given;
        for client in closed.seated.values() {
            client.state.lock().waiting.clear();
            client.dismiss(goodbye.clone());
        }
    }

    pub fn seat<'a>(&'a self, client: &'a Arc<Client>) -> Option<Seat<'a>> {
        let mut state = self.state.lock();
        state.open.then(|| {
            state.seats_given += 1;
            let number = state.seats_given;
            state.seated.insert(number, client.clone());
            Seat { desk: self, client, number }
        })
    }

    pub fn is_empty(&self, line: Line) -> bool {
        self.state.lock().lines[line as usize].is_empty()
    }

    pub fn waiting(&self) -> usize {
        self.state.lock().waiting
    }

    /// Waits for `least` submissions, with someone in the fresh line, or if asked in either. For
    /// one caller at a time.
    pub async fn has_waiting(&self, least: usize, or_backlog: bool) {
        self.state.lock().wanted = least;
        while self.waiting() < least
            || self.is_empty(Line::Fresh) && (!or_backlog || self.is_empty(Line::Backlog))
        {
            self.arrived.notified().await;
        }
    }

    /// Moves the next client's share into `batch`, and says whose it was and how many.
    pub fn next_turn(
        &self,
        line: Line,
        batch: &mut Vec<Submission>,
    ) -> Option<(Arc<Client>, usize)> {
        let mut state = self.state.lock();
        loop {
            let client = state.lines[line as usize].pop_front()?;
            let mut theirs = client.state.lock();
            let count = theirs.waiting.len().min(client.turn());
            batch.extend(theirs.waiting.drain(..count));
            state.waiting -= count;
            let (left, half) = (theirs.waiting.len(), state.window(self.window) / 2);
            if (left..left + count).contains(&half) {
                client.has_room.notify_waiters();
            }
            if theirs.waiting.is_empty() {
                theirs.backlog_since = None;
            } else {
                theirs.backlog_since.get_or_insert_with(Instant::now);
                state.lines[Line::Backlog as usize].push_back(client.clone());
            }
            drop(theirs);
            if count > 0 {
                return Some((client, count));
            }
        }
    }
}

impl Seat<'_> {
    /// Queues submissions. Returns whether the client has room for more.
    pub fn submit(&self, submissions: Vec<Submission>) -> bool {
        let (mut desk, mut theirs) = (self.desk.state.lock(), self.client.state.lock());
        if theirs.dismissed || submissions.is_empty() {
            return true;
        }
        if theirs.waiting.is_empty() {
            let line = &mut desk.lines[Line::Fresh as usize];
            if line.is_empty() {
                self.desk.arrived.notify_one();
            }
            line.push_back(self.client.clone());
        }
        if (desk.waiting + 1..=desk.waiting + submissions.len()).contains(&desk.wanted) {
            self.desk.arrived.notify_one();
        }
        desk.waiting += submissions.len();
        theirs.waiting.extend(submissions);
        theirs.waiting.len() < desk.window(self.desk.window)
    }

    /// Waits until the client has worked off half of its window.
    pub async fn room(&self) {
        loop {
            let window = self.desk.state.lock().window(self.desk.window);
            if self.client.state.lock().waiting.len() <= window / 2 {
                return;
            }
            self.client.has_room.notified().await;
        }
    }
}

impl DeskState {
    fn window(&self, usual: usize) -> usize {
        if self.waiting < CROWDED { usual } else { CROWDED_WINDOW }
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut desk = self.desk.state.lock();
        desk.seated.remove(&self.number);
        desk.waiting -= take(&mut self.client.state.lock().waiting).len();
    }
}

impl Client {
    pub fn new(pass: Pass) -> Arc<Self> {
        Arc::new(Self {
            pass,
            ration: Mutex::default(),
            state: Mutex::default(),
            has_replies: Notify::new(),
            has_room: Notify::new(),
        })
    }

    fn turn(&self) -> usize {
        match self.pass.party {
            Party::Relay => RELAY_TURN,
            _ => TURN.div_ceil(self.pass.connections()),
        }
    }

    /// Answers the oldest submissions that have no answer yet.
    pub fn answer(&self, answers: Vec<Answer>, proof: Option<GroupProof>) {
        let first = {
            let mut state = self.state.lock();
            let next = state.next_answer.wrapping_add(answers.len() as u32);
            std::mem::replace(&mut state.next_answer, next)
        };
        self.reply(&Reply::Answers(Answers { first, resent: false, answers, proof }));
    }

    pub fn reply(&self, reply: &Reply) {
        let mut state = self.state.lock();
        if state.dismissed {
            return;
        }
        state.dismissed = matches!(reply, Reply::Goodbye(_));
        frame::put(&mut state.replies, reply);
        self.has_replies.notify_one();
    }

    pub fn backlog_since(&self) -> Option<Instant> {
        self.state.lock().backlog_since
    }

    pub fn dismiss(&self, goodbye: Goodbye) {
        self.reply(&Reply::Goodbye(goodbye));
    }

    /// Waits for replies and swaps them into `empty`. Returns whether they are the last.
    pub async fn take_replies(&self, empty: &mut Vec<u8>) -> bool {
        loop {
            {
                let mut state = self.state.lock();
                if !state.replies.is_empty() {
                    swap(&mut state.replies, empty);
                    self.has_room.notify_waiters();
                    return state.dismissed;
                }
            }
            self.has_replies.notified().await;
        }
    }

    /// Waits while the client is not taking its replies.
    pub async fn keeping_up(&self) {
        while self.state.lock().replies.len() > UNSENT_BYTES {
            self.has_room.notified().await;
        }
    }
}
