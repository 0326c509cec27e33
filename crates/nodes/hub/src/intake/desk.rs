//! Where submissions wait for their turn, and answers for their socket.
//!
//! A [`FairQueue`] decides whose submissions go next. A connection whose own queue is full is no
//! longer read. A desk belongs to one thread, and so do its connections, except those that have
//! [moved](super::balance) here in an overload. So the locks are hardly ever contended.

use std::{
    collections::BTreeMap,
    mem::{replace, swap, take},
    sync::Arc,
    time::Duration,
};

use meterline_host::{frame, note_rare};
use meterline_listener::{
    Allowances, Buffer, FairQueue, MAX_SPARE_WINDOW, Place, Rates, Reason, SenderId, Share,
};
use meterline_protocol::{
    Submission,
    hub::{Answers, Goodbye, Party, Reply, Stamp},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, timeout},
};

use super::balance::{Demand, Load, Meter, SenderMeter};

/// The queue is long once it holds this part of one connection's window.
const LONG_PART: usize = 4;
/// Once the queue holds this many windows, a connection is read only while it has fewer than
/// `CROWDED_WINDOW` submissions waiting that no allowance covers. That bounds the thread's memory.
const CROWDED_WINDOWS: usize = 8;
const CROWDED_WINDOW: usize = 64;
/// How often a connection that is not being read is told so. A client leaves after 800 ms of silence.
const SLOW_DOWN_INTERVAL: Duration = Duration::from_millis(250);
/// A connection is not read while it has left this many bytes of replies untaken.
const UNSENT_BYTES: usize = 64 << 10;

/// A submission's number on its connection, and its stamp.
pub type Label = (u32, Stamp);

pub struct Desk {
    /// How many submissions one connection may have waiting. Those that the log has do not count,
    /// or a slow log would cap each connection's rate.
    window: usize,
    state: Mutex<DeskState>,
    arrived: Notify,
}

struct DeskState {
    open: bool,
    /// The clients that may submit.
    seated: BTreeMap<SenderId, Arc<Client>>,
    seats_given: SenderId,
    queue: FairQueue<Label>,
    meter: Meter,
    /// How many the thread is waiting for.
    wanted: usize,
}

/// One connection, as the desk knows it.
pub struct Client {
    pub party: Party,
    pub place: Place,
    state: Mutex<ClientState>,
    has_replies: Notify,
    has_room: Notify,
}

struct ClientState {
    /// The memory of its part of the queue.
    queued: Buffer,
    replies: Vec<u8>,
    unsent: Buffer,
    /// How many of its submissions have left the queue, and have no answer yet.
    in_flight: usize,
    /// How many of them have ever left by the reserved line.
    served_reserved: u64,
    /// Its reader is waiting for room in the queue.
    is_paused: bool,
    /// It has had its last reply.
    dismissed: bool,
    /// The number of voids that it was last told.
    voids: u64,
}

/// A client's right to submit. Dropping it forgets what the client still has waiting.
pub struct Seat<'a> {
    desk: &'a Desk,
    /// Those of all intake threads.
    desks: &'a [Desk],
    client: &'a Arc<Client>,
    id: SenderId,
    next_number: u32,
    meter: SenderMeter,
}

/// Submissions of one client that have consecutive numbers, so that one frame can answer them.
pub struct Run {
    pub client: Arc<Client>,
    pub first: u32,
    pub count: usize,
}

/// What one batch has taken from the desk.
#[derive(Default)]
pub struct Taken {
    pub items: Vec<(Submission, Label)>,
    /// Who sent them, in the same order.
    pub runs: Vec<Run>,
    /// How many of them came from the spare line.
    pub spare: usize,
}

impl Desk {
    pub fn new(window: usize) -> Self {
        let state = DeskState {
            open: false,
            seated: BTreeMap::new(),
            seats_given: 0,
            queue: FairQueue::new(window / LONG_PART),
            meter: Meter::new(Instant::now()),
            wanted: 0,
        };
        Self { window, state: Mutex::new(state), arrived: Notify::new() }
    }

    pub fn open(&self) {
        self.state.lock().open = true;
    }

    /// Dismisses every client. Nothing that was taken before this may be reported as answered.
    pub fn close(&self, goodbye: &Goodbye) {
        let mut state = self.state.lock();
        state.open = false;
        state.queue = FairQueue::new(self.window / LONG_PART);
        for client in take(&mut state.seated).values() {
            client.dismiss(goodbye.clone());
        }
    }

    pub fn seat<'a>(&'a self, desks: &'a [Self], client: &'a Arc<Client>) -> Option<Seat<'a>> {
        let mut state = self.state.lock();
        if !state.open {
            return None;
        }
        state.seats_given += 1;
        let id = state.seats_given;
        state.seated.insert(id, client.clone());
        Some(Seat { desk: self, desks, client, id, next_number: 0, meter: SenderMeter::default() })
    }

    pub fn has_long_queue(&self) -> bool {
        self.state.lock().queue.is_long()
    }

    /// Waits until `least` submissions are waiting and some may go. For one caller at a time.
    pub async fn has_waiting(&self, least: usize) {
        loop {
            {
                let mut state = self.state.lock();
                state.wanted = least;
                if state.has_wanted() {
                    return;
                }
            }
            self.arrived.notified().await;
        }
    }

    /// Gives turns until `most` submissions are taken, or no more may go.
    pub fn take(&self, most: usize, allowances: Allowances<'_>) -> Taken {
        let DeskState { queue, seated, .. } = &mut *self.state.lock();
        let items = Vec::with_capacity(most.min(queue.len()));
        let mut taken = Taken { items, ..Taken::default() };
        queue.cover_waiting(allowances, Instant::now());
        while let before = taken.items.len()
            && before < most
            && let Some(turn) = queue.next_turn(most - before, allowances, &mut taken.items)
        {
            let (client, items) = (&seated[&turn.sender], &taken.items[before..]);
            for run in items.chunk_by(|(_, (a, _)), (_, (b, _))| a.wrapping_add(1) == *b) {
                taken.runs.push(Run {
                    client: client.clone(),
                    first: run[0].1.0,
                    count: run.len(),
                });
            }
            let count = items.len();
            if turn.is_spare {
                taken.spare += count;
            }
            // A relay's own queue advises its providers.
            if let Some(payer) = turn.hold_back.filter(|_| client.party != Party::Relay) {
                client.reply(&client.place.hold_back(payer));
            }
            let mut theirs = client.state.lock();
            theirs.in_flight += count;
            theirs.served_reserved += if turn.is_spare { 0 } else { count as u64 };
            theirs.queued.set(queue.bytes(turn.sender));
            if theirs.is_paused && self.fullness(queue, turn.sender, client) <= 0.5 {
                theirs.is_paused = false;
                client.has_room.notify_waiters();
            }
        }
        taken
    }

    /// A batch of `count` submissions has been answered, of which so many were `spare`.
    pub fn answered(&self, count: usize, spare: usize) {
        let (DeskState { queue, meter, .. }, now) = (&mut *self.state.lock(), Instant::now());
        queue.answered(spare, now);
        queue.measure_speed(count, now);
        meter.answered(count, spare, now, || queue.spare_parties());
    }

    /// It is `None` if the desk is closed, or has work and answers nothing.
    fn load(&self, now: Instant) -> Option<Load> {
        let state = self.state.lock();
        let idle = state.queue.is_empty().then(Load::default);
        state.meter.load(now).or(idle).filter(|_| state.open)
    }

    /// How much of its room in the queue a client has used.
    fn fullness(&self, queue: &FairQueue<Label>, id: SenderId, client: &Client) -> f64 {
        let (waiting, uncovered) = queue.waiting(id);
        // A relay's spare vouchers must never keep its other vouchers from being read.
        if client.party == Party::Relay {
            return waiting as f64 / (self.window + 2 * MAX_SPARE_WINDOW) as f64;
        }
        let is_crowded = queue.len() >= CROWDED_WINDOWS * self.window;
        let crowding = match () {
            // What is left unread waits at its sender. An eviction would have it all sent again.
            () if client.place.is_short_of_bytes() => waiting,
            () if is_crowded => uncovered,
            () => 0,
        };
        (crowding as f64 / CROWDED_WINDOW as f64).max(waiting as f64 / self.window as f64)
    }
}

impl DeskState {
    fn has_wanted(&self) -> bool {
        self.queue.len() >= self.wanted && self.queue.has_turn()
    }
}

impl<'a> Seat<'a> {
    /// Queues submissions. Returns whether there is room for more.
    pub fn submit(
        &mut self,
        submissions: Vec<(Submission, Stamp)>,
        share: Share,
        allowances: Allowances<'_>,
    ) -> bool {
        let first = self.next_number;
        self.next_number = first.wrapping_add(submissions.len() as u32);
        let number =
            |((submission, stamp), offset)| (submission, (first.wrapping_add(offset), stamp));
        self.push(submissions.into_iter().zip(0..).map(number), share, allowances)
    }

    /// Another desk that would serve this client's backlog much faster. It then counts as moved.
    pub fn better_desk(&mut self, share: Share) -> Option<&'a Desk> {
        let mut state = self.desk.state.lock();
        let (waiting, uncovered) = state.queue.waiting(self.id);
        if uncovered == 0 && !state.queue.is_long() {
            self.meter = SenderMeter::default();
            return None;
        }
        let (now, served) = (Instant::now(), self.client.state.lock().served_reserved);
        let is_behind = self.meter.is_behind(served, waiting - uncovered, now);
        let own = match () {
            () if is_behind => state.meter.load(now)?,
            () if uncovered > 0 => state.meter.look(now)?,
            () => return None,
        };
        // No two desks are ever locked together.
        drop(state);
        let others = self.desks.iter().filter(|desk| !std::ptr::eq(*desk, self.desk));
        let loads = others.filter_map(|desk| Some((desk, desk.load(now)?)));
        let sender = Demand {
            parties: if uncovered > 0 { share.parties } else { 0.0 },
            reserved: self.meter.rate,
        };
        let better = if is_behind {
            own.better_for_covered(sender, loads)
        } else {
            own.better(sender, loads)
        }?;
        self.desk.state.lock().meter.moved(sender, -1.0, now);
        better.state.lock().meter.moved(sender, 1.0, now);
        Some(better)
    }

    /// Takes the client's backlog to another desk. Each thread has its own lane into the log, so all
    /// that is on its way from this desk must be answered first, or it could be overtaken.
    pub async fn move_to(&mut self, desk: &'a Desk, share: Share, rates: &Rates) {
        note_rare("moved-desk");
        let backlog = self.desk.state.lock().queue.take_all(self.id);
        self.wait_until(|state| state.in_flight == 0).await;
        let Some(mut seat) = desk.seat(self.desks, self.client) else {
            return self.client.dismiss(Goodbye::Elsewhere);
        };
        (seat.next_number, seat.meter.rate) = (self.next_number, self.meter.rate);
        *self = seat;
        self.push(backlog.into_iter(), share, rates.allowances(Instant::now()));
    }

    fn push(
        &self,
        numbered: impl Iterator<Item = (Submission, Label)>,
        share: Share,
        allowances: Allowances<'_>,
    ) -> bool {
        let mut desk = self.desk.state.lock();
        if self.client.state.lock().dismissed {
            return true;
        }
        let had_wanted = desk.has_wanted();
        let pushed = desk.queue.push(self.id, share, numbered, allowances, usize::MAX);
        if !had_wanted && desk.has_wanted() {
            self.desk.arrived.notify_one();
        }
        if pushed.is_over_share {
            self.client.place.note_throttled(Reason::Vouchers);
        }
        let mut theirs = self.client.state.lock();
        theirs.queued.set(desk.queue.bytes(self.id));
        theirs.is_paused = self.desk.fullness(&desk.queue, self.id, self.client) >= 1.0;
        !theirs.is_paused
    }

    pub fn answer_ping(&self) {
        let (desk, now) = (self.desk.state.lock(), Instant::now());
        let ((waiting, _), is_busy) = (desk.queue.waiting(self.id), desk.queue.is_busy(now));
        // A relay speaks for thousands, so it is not told of a queue that ends with this beat.
        let is_brief = self.client.party == Party::Relay && !desk.queue.is_long();
        drop(desk);
        // A client that has submitted nothing yet is asking whether it would have to wait. If another
        // desk has a backlog, that is about to take whatever room this one has.
        let has_backlog = |desk: &Desk| desk.load(now).is_some_and(Load::has_backlog);
        let is_queueing = match self.next_number {
            0 => (is_busy && !is_brief) || self.desks.iter().any(has_backlog),
            _ => is_busy && waiting > 0,
        };
        self.client.reply(if is_queueing { &Reply::SlowDown } else { &Reply::Pong });
    }

    /// Waits until the client has worked off half of its window.
    pub async fn room(&self) {
        self.wait_until(|state| !state.is_paused).await;
    }

    /// The client's pings are not read meanwhile. So they are answered unasked, or it would take this
    /// replica for a dead one and reconnect.
    async fn wait_until(&self, is_over: impl Fn(&ClientState) -> bool) {
        let is_over = || is_over(&self.client.state.lock());
        let has_room = async || {
            loop {
                // The desk may be another thread's, so this must be made before the look.
                let news = self.client.has_room.notified();
                if is_over() {
                    return;
                }
                news.await;
            }
        };
        while !is_over() {
            self.answer_ping();
            let _ = timeout(SLOW_DOWN_INTERVAL, has_room()).await;
        }
    }
}

impl Drop for Seat<'_> {
    fn drop(&mut self) {
        let mut desk = self.desk.state.lock();
        desk.seated.remove(&self.id);
        desk.queue.remove(self.id);
        self.client.state.lock().queued.set(0);
    }
}

impl ClientState {
    fn charge_replies(&mut self) {
        self.unsent.set(self.replies.capacity());
    }
}

impl Client {
    pub fn new(party: Party, place: Place) -> Arc<Self> {
        let state = ClientState {
            queued: place.buffer(),
            replies: Vec::new(),
            unsent: place.buffer(),
            in_flight: 0,
            served_reserved: 0,
            is_paused: false,
            dismissed: false,
            voids: 0,
        };
        Arc::new(Self {
            party,
            place,
            state: Mutex::new(state),
            has_replies: Notify::new(),
            has_room: Notify::new(),
        })
    }

    /// Sends `answers`, and returns them for their memory. The hub has recorded so many `voids`.
    pub fn answer(&self, answers: Answers, voids: u64) -> Answers {
        let mut state = self.state.lock();
        if replace(&mut state.voids, voids) < voids {
            self.put(&mut state, &Reply::Voids(voids));
        }
        state.in_flight -= answers.answers.len();
        let reply = Reply::Answers(answers);
        self.put(&mut state, &reply);
        let Reply::Answers(answers) = reply else { unreachable!("it was just made so") };
        answers
    }

    pub fn reply(&self, reply: &Reply) {
        self.put(&mut self.state.lock(), reply);
    }

    fn put(&self, state: &mut ClientState, reply: &Reply) {
        if state.dismissed {
            return;
        }
        state.dismissed = matches!(reply, Reply::Goodbye(_));
        frame::put(&mut state.replies, reply);
        state.charge_replies();
        self.has_replies.notify_one();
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
                    state.charge_replies();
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
