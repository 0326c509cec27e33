//! Where submissions wait for their turn, and answers for their socket.
//!
//! Senders are served in turn, a few submissions each. One that has more than a turn's worth has
//! a *backlog*, and goes behind all who have none. So one that floods only lengthens its own
//! queue; and when that is full it is no longer read. All of this belongs to one thread. The
//! locks are never contended, and are there because a host may only be given `Send` jobs.
//!
//! Turns alone would let a thousand free identities starve a large provider. So the submissions of
//! relays, and of established providers within their allowances, are *reserved*. They have lines of
//! their own, which get four fifths of the thread's vouchers while anyone else is waiting.

use std::{
    collections::{BTreeMap, VecDeque},
    mem::{swap, take},
    sync::Arc,
};

use meterline_host::frame;
use meterline_listener::{Buffer, Place};
use meterline_protocol::{
    GroupProof, Submission,
    hub::{Answer, Answers, Goodbye, Party, Reply},
};
use parking_lot::Mutex;
use tokio::{sync::Notify, time::Instant};

use super::ration::Ration;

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
/// The turn of a client with nothing reserved, while the desk is crowded. A newcomer waits for one
/// turn of everyone in its line, and there may be thousands.
const CROWDED_TURN: usize = 8;

/// How many reserved submissions are taken for each other one, while both kinds wait.
const RESERVED_RATIO: isize = 4;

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
    lines: [VecDeque<Ticket>; 2],
    /// The same, for clients that have reserved submissions.
    reserved_lines: [VecDeque<Ticket>; 2],
    /// While this is above zero, `lines` go before `reserved_lines` (deficit round robin).
    owed_to_others: isize,
    waiting: usize,
    /// How many the thread is waiting for.
    wanted: usize,
}

#[derive(Clone, Copy)]
pub enum Line {
    Fresh,
    Backlog,
}

/// A client's place in a line.
struct Ticket {
    client: Arc<Client>,
    number: u64,
}

/// One connection, as the desk knows it.
pub struct Client {
    pub party: Party,
    pub place: Place,
    /// Between its payers, while it has not enough for all.
    pub ration: Mutex<Option<Box<Ration>>>,
    state: Mutex<ClientState>,
    has_replies: Notify,
    has_room: Notify,
}

struct ClientState {
    waiting: VecDeque<Submission>,
    /// How many of those are reserved.
    reserved: usize,
    /// The number of its newest ticket. The older ones are void.
    ticket: u64,
    /// The memory of `waiting` and `replies`.
    buffer: Buffer,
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
        let state = self.state.lock();
        state.lines[line as usize].is_empty() && state.reserved_lines[line as usize].is_empty()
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
            let (Ticket { client, number }, contest) = state.next_ticket(line)?;
            let mut theirs = client.state.lock();
            if number != theirs.ticket {
                continue;
            }
            let mut count = theirs.waiting.len().min(client.turn());
            if theirs.reserved == 0 && state.waiting >= CROWDED {
                count = count.min(CROWDED_TURN);
            }
            match contest {
                Contest::None => {}
                Contest::WonByReserved => {
                    count = count.min(theirs.reserved);
                    state.owed_to_others += count as isize;
                }
                Contest::WonByOthers => state.owed_to_others -= RESERVED_RATIO * count as isize,
            }
            theirs.reserved = theirs.reserved.saturating_sub(count);
            batch.extend(theirs.waiting.drain(..count));
            state.waiting -= count;
            let (left, half) = (theirs.waiting.len(), state.window(self.window) / 2);
            if (left..left + count).contains(&half) {
                client.has_room.notify_waiters();
            }
            if theirs.waiting.is_empty() {
                theirs.backlog_since = None;
                theirs.waiting.shrink_to(TURN);
                theirs.charge();
            } else {
                theirs.backlog_since.get_or_insert_with(Instant::now);
                state.enqueue(&client, &mut theirs, Line::Backlog);
            }
            drop(theirs);
            if count > 0 {
                return Some((client, count));
            }
        }
    }
}

impl Seat<'_> {
    /// Queues submissions, of which so many are `reserved`. Returns whether there is room for more.
    pub fn submit(&self, submissions: Vec<Submission>, reserved: usize) -> bool {
        let (mut desk, mut theirs) = (self.desk.state.lock(), self.client.state.lock());
        if theirs.dismissed || submissions.is_empty() {
            return true;
        }
        let becomes_reserved = theirs.reserved == 0 && reserved > 0;
        theirs.reserved += reserved;
        if theirs.waiting.is_empty() {
            if desk.enqueue(self.client, &mut theirs, Line::Fresh) {
                self.desk.arrived.notify_one();
            }
        } else if becomes_reserved {
            // It must not wait behind a flood for the turn that it had been given before.
            let line = if theirs.backlog_since.is_some() { Line::Backlog } else { Line::Fresh };
            desk.enqueue(self.client, &mut theirs, line);
        }
        if (desk.waiting + 1..=desk.waiting + submissions.len()).contains(&desk.wanted) {
            self.desk.arrived.notify_one();
        }
        desk.waiting += submissions.len();
        theirs.waiting.extend(submissions);
        theirs.charge();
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

/// Which kind of client got a turn that both kinds wanted.
enum Contest {
    None,
    WonByReserved,
    WonByOthers,
}

impl ClientState {
    fn charge(&mut self) {
        self.buffer
            .set(self.waiting.capacity() * size_of::<Submission>() + self.replies.capacity());
    }
}

impl DeskState {
    /// Puts a client at the end of a line, and takes it out of any other. Returns whether it is first.
    fn enqueue(&mut self, client: &Arc<Client>, theirs: &mut ClientState, line: Line) -> bool {
        let lines = if theirs.reserved > 0 { &mut self.reserved_lines } else { &mut self.lines };
        theirs.ticket += 1;
        lines[line as usize].push_back(Ticket { client: client.clone(), number: theirs.ticket });
        lines[line as usize].len() == 1
    }

    fn next_ticket(&mut self, line: Line) -> Option<(Ticket, Contest)> {
        let others = &mut self.lines[line as usize];
        if others.is_empty() {
            return Some((self.reserved_lines[line as usize].pop_front()?, Contest::None));
        }
        if self.reserved_lines.iter().all(VecDeque::is_empty) {
            return Some((others.pop_front()?, Contest::None));
        }
        if self.owed_to_others > 0 {
            return Some((others.pop_front()?, Contest::WonByOthers));
        }
        // A reserved backlog competes even with others who have none. Otherwise many small frames
        // would keep it waiting.
        let [fresh, backlog] = &mut self.reserved_lines;
        let ticket = match line {
            Line::Fresh => fresh.pop_front().or_else(|| backlog.pop_front()),
            Line::Backlog => backlog.pop_front().or_else(|| fresh.pop_front()),
        };
        Some((ticket?, Contest::WonByReserved))
    }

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
    pub fn new(party: Party, place: Place) -> Arc<Self> {
        let state = ClientState {
            waiting: VecDeque::new(),
            reserved: 0,
            ticket: 0,
            buffer: place.buffer(),
            backlog_since: None,
            next_answer: 0,
            replies: Vec::new(),
            dismissed: false,
        };
        Arc::new(Self {
            party,
            place,
            ration: Mutex::default(),
            state: Mutex::new(state),
            has_replies: Notify::new(),
            has_room: Notify::new(),
        })
    }

    fn turn(&self) -> usize {
        match self.party {
            Party::Relay => RELAY_TURN,
            _ => TURN.div_ceil(self.place.connections()),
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
        state.charge();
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
                    state.charge();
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
