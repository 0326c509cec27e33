//! Decides whose vouchers go next, at a hub's intake thread and at a relay's link to a hub. This is a
//! pure state machine.
//!
//! Each sender, which is a connection, has a [backlog](backlog) of its own, so a flood
//! lengthens only its senders' queues. Senders wait for turns in two [lines](line):
//!
//! - The **reserved** line serves the vouchers that established providers' allowances cover, in
//!   proportion to those providers' rates. It gets four fifths while both lines are in use.
//! - The **spare** line serves all the rest, equally for each party.
//!
//! What has left the queue can no longer be overtaken. So a [window](window) limits the vouchers of
//! the spare line that are on their way, and a flood waits here and not further on.
//!
//! All of that costs time, and vouchers that it puts out of order no longer share proofs. So it begins
//! only once the queue is **congested**: it is long, and that is no [burst](speed).

mod backlog;
mod covered;
mod line;
mod speed;
#[cfg(test)]
mod tests;
mod window;

use std::time::Duration;

use foldhash::HashMap;
use meterline_protocol::{AccountIndex, Submission};
use tokio::time::Instant;

use self::{
    backlog::Backlog,
    line::{Line, Position},
    speed::Speed,
    window::{PROMPT_TIME, SpareWindow},
};
pub use self::{speed::BURST_TIME, window::MAX_SPARE_WINDOW};
use crate::rates::Allowances;

/// How many vouchers the reserved line gets for each one of the spare line, while both are in use.
const RESERVED_RATIO: isize = 4;
/// One turn for everyone in the spare line makes about this many vouchers.
const SPARE_ROUND: usize = 1024;
/// But no such turn is smaller than this, since each needs a proof of its own.
const MIN_TURN: usize = 8;
/// In a congested queue, a reserved turn is what the sender's providers send in this part of a second.
const RESERVED_TURNS_A_SECOND: f64 = 16.0;
/// A fast server gives longer ones, as far as one for everyone fits in this part of [`BURST_TIME`].
const ROUND_PART: usize = 2;
/// A server that has answered nothing for this long is stuck, and not busy.
const LATELY: Duration = Duration::from_secs(1);

pub type SenderId = u64;

/// What a sender is owed.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    /// Its weight in the reserved line, which is its providers' vouchers a second.
    pub rate: f64,
    /// Its weight in the spare line. A party's connections divide a weight of 1.
    pub parties: f64,
    /// Whether it carries the vouchers of providers that do not trust each other, as a relay does.
    pub is_shared: bool,
}

pub struct FairQueue<T> {
    senders: HashMap<SenderId, Sender<T>>,
    reserved: Line,
    spare: Line,
    /// While this is above zero, the spare line goes first (deficit round robin).
    owed_to_spare: isize,
    spare_window: SpareWindow,
    answered_at: Option<Instant>,
    covered_at: Option<Instant>,
    len: usize,
    long_at: usize,
    speed: Speed,
    /// How many have left a long queue, less those that have left a short one since.
    delayed: usize,
    has_short_rounds: bool,
}

struct Sender<T> {
    backlog: Backlog<T>,
    share: Share,
    reserved: Position,
    spare: Position,
}

/// What became of one frame of submissions.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Pushed {
    /// How many were queued, counted from the first.
    pub taken: usize,
    /// Whether the sender is now further beyond its allowances than one turn can clear.
    pub is_over_share: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub sender: SenderId,
    /// If so, its vouchers count against the window until [`FairQueue::answered`].
    pub is_spare: bool,
    /// A payer that the sender should hold back, so that its other payers are not kept waiting.
    /// This comes only with a turn, so nobody is held back for an outage.
    pub hold_back: Option<AccountIndex>,
}

impl<T> FairQueue<T> {
    /// The queue is long once `long_at` submissions wait. Until it is congested, senders simply take
    /// turns, and no allowance is spent.
    pub fn new(long_at: usize) -> Self {
        Self {
            senders: HashMap::default(),
            reserved: Line::default(),
            spare: Line::default(),
            owed_to_spare: 0,
            spare_window: SpareWindow::default(),
            answered_at: None,
            covered_at: None,
            len: 0,
            long_at,
            speed: Speed::default(),
            delayed: 0,
            has_short_rounds: false,
        }
    }

    /// Makes a round of the spare line no longer than its window. That is for a queue that gets only a
    /// small part of a hub, such as one link of a relay. Its senders would otherwise wait seconds for
    /// each turn, take that for an outage, and shed nothing.
    pub fn with_short_rounds(self) -> Self {
        Self { has_short_rounds: true, ..self }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub fn is_long(&self) -> bool {
        self.len >= self.long_at
    }

    fn is_congested_with(&self, len: usize) -> bool {
        len >= self.long_at && self.delayed + len >= self.speed.burst()
    }

    /// How many submissions a sender has waiting, and how many of those no allowance covers.
    pub fn waiting(&self, sender: SenderId) -> (usize, usize) {
        self.senders.get(&sender).map_or((0, 0), |it| (it.backlog.len(), it.backlog.uncovered()))
    }

    /// The weight of all the senders that wait in the spare line.
    pub fn spare_parties(&self) -> f64 {
        self.spare.senders().map(|id| self.senders[&id].share.parties).sum()
    }

    /// About how much memory a sender's backlog takes.
    pub fn bytes(&self, sender: SenderId) -> usize {
        self.senders.get(&sender).map_or(0, |it| it.backlog.bytes())
    }

    /// Queues a sender's submissions. It stops at the first one that no allowance covers while the
    /// sender has `max_uncovered` such submissions waiting.
    pub fn push(
        &mut self,
        id: SenderId,
        share: Share,
        items: impl Iterator<Item = (Submission, T)>,
        allowances: Allowances<'_>,
        max_uncovered: usize,
    ) -> Pushed {
        // The frame itself counts, or a flood's large frames would pass whenever the queue had drained.
        let len = self.len + items.size_hint().0;
        let is_congested = self.is_congested_with(len);
        // Sorting spares a provider no more than the time that the whole queue takes.
        let sorts = share.is_shared && len >= self.speed.burst();
        let sender = self.senders.entry(id).or_insert_with(|| Sender::new(share));
        sender.share = share;
        let backlog = &mut sender.backlog;
        let before = backlog.len();
        if !is_congested && backlog.uncovered() == 0 {
            backlog.extend_covered(items);
        } else {
            backlog.cover(allowances);
            for item in items {
                if !backlog.push(item, share.is_shared, sorts, allowances, max_uncovered) {
                    break;
                }
            }
        }
        let taken = backlog.len() - before;
        let is_over_share = backlog.uncovered() > MIN_TURN;
        self.len += taken;
        sender.join(id, &mut self.reserved, &mut self.spare);
        Pushed { taken, is_over_share }
    }

    /// Whether [`Self::next_turn`] would give one.
    pub fn has_turn(&self) -> bool {
        !self.reserved.is_empty() || self.spare_may_go()
    }

    /// Moves up to `room` submissions of the sender whose turn it is into `out`.
    pub fn next_turn(
        &mut self,
        room: usize,
        allowances: Allowances<'_>,
        out: &mut Vec<(Submission, T)>,
    ) -> Option<Turn> {
        let is_congested = self.is_congested_with(self.len);
        let is_contested = !self.reserved.is_empty() && self.spare_may_go();
        let is_spare = if is_contested { self.owed_to_spare > 0 } else { self.spare_may_go() };
        let longest = if self.has_short_rounds { self.spare_window.size() } else { SPARE_ROUND };
        let round_part = SPARE_ROUND.min(longest) / self.spare.len().max(1);
        let line = if is_spare { &mut self.spare } else { &mut self.reserved };
        let id = line.pop()?;
        let sender = self.senders.get_mut(&id).expect("a sender leaves the lines when it goes");
        let Share { rate, parties, .. } = sender.share;
        let before = out.len();
        if is_spare {
            let turn = round_part.min(self.spare_window.room()).max(MIN_TURN);
            sender.backlog.take(room.min(turn), out);
            line.charge(&mut sender.spare, out.len() - before, parties);
            self.spare_window.sent(out.len() - before);
        } else if is_congested {
            // Each turn costs a proof and a packet, so turns of one voucher would make a server slowest
            // when it has most to do. A second's worth is the limit, which gives a tiny rate nothing.
            let batched = (self.speed.burst() / ROUND_PART / (line.len() + 1)).min(rate as usize);
            sender.backlog.take_covered(room.min(reserved_turn(rate).max(batched)), out);
            line.charge(&mut sender.reserved, out.len() - before, rate.max(1.0));
        } else {
            sender.backlog.take_covered(room, out);
            line.charge(&mut sender.reserved, 0, 1.0);
        }
        let count = out.len() - before;
        self.delayed = match self.len >= self.long_at {
            true => (self.delayed + count).min(2 * self.speed.burst()),
            false => self.delayed.saturating_sub(count),
        };
        self.len -= count;
        if is_contested {
            self.owed_to_spare += count as isize * if is_spare { -RESERVED_RATIO } else { 1 };
        }
        sender.backlog.cover(allowances);
        sender.join(id, &mut self.reserved, &mut self.spare);
        Some(Turn { sender: id, is_spare, hold_back: sender.backlog.payer_to_hold_back() })
    }

    /// Whether so many vouchers may go on their way without queueing. Those that do must be reported to
    /// [`Self::bypassed`], and count as spare.
    pub fn may_bypass(&self, count: usize) -> bool {
        self.is_empty() && count <= self.spare_window.room()
    }

    pub fn bypassed(&mut self, count: usize) {
        self.spare_window.sent(count);
    }

    /// Some vouchers have been answered, of which so many were `spare`.
    pub fn answered(&mut self, spare: usize, now: Instant) {
        self.answered_at = Some(now);
        self.spare_window.answered(spare, now);
    }

    /// So many vouchers of any kind have been answered. A queue that is never told allows no burst.
    pub fn measure_speed(&mut self, count: usize, now: Instant) {
        self.speed.answered(count, now);
        self.spare_window.prompt =
            self.speed.burst() / BURST_TIME.div_duration_f64(PROMPT_TIME) as usize;
    }

    /// Gives the senders in the spare line what their allowances have grown back. A push or a turn
    /// does that too, but a sender whose window is full has neither while the spare line stands still.
    pub fn cover_waiting(&mut self, allowances: Allowances<'_>, now: Instant) {
        let is_recent = |at: Instant| (now - at).as_secs_f64() * RESERVED_TURNS_A_SECOND < 1.0;
        if self.spare.is_empty() || self.covered_at.is_some_and(is_recent) {
            return;
        }
        self.covered_at = Some(now);
        for id in Vec::from_iter(self.spare.senders()) {
            let sender = self.senders.get_mut(&id).expect("a sender leaves the lines when it goes");
            sender.backlog.cover(allowances);
            sender.join(id, &mut self.reserved, &mut self.spare);
        }
    }

    /// So many spare vouchers will never be answered.
    pub fn dropped(&mut self, spare: usize) {
        self.spare_window.dropped(spare);
    }

    /// Closes or opens the spare line. Returns whether all of its vouchers have been answered.
    pub fn close_spare_line(&mut self, is_closed: bool) -> bool {
        self.spare_window.is_closed = is_closed;
        self.spare_window.in_flight == 0
    }

    /// Whether vouchers wait here because others are being answered, and not because nothing is. A
    /// sender that knows this need not look for another server, and so starts no storm of reconnections.
    pub fn is_busy(&self, now: Instant) -> bool {
        !self.is_empty() && self.answered_at.is_some_and(|at| now - at < LATELY)
    }

    /// Returns all that a sender has waiting. Its earlier turns still count against it.
    pub fn take_all(&mut self, id: SenderId) -> Vec<(Submission, T)> {
        let mut waiting = Vec::new();
        if let Some(sender) = self.senders.get_mut(&id) {
            let mut backlog = std::mem::take(&mut sender.backlog);
            self.len -= backlog.len();
            backlog.take(backlog.len(), &mut waiting);
            sender.join(id, &mut self.reserved, &mut self.spare);
        }
        waiting
    }

    /// Forgets a sender, and returns what it had waiting.
    pub fn remove(&mut self, id: SenderId) -> Vec<(Submission, T)> {
        let waiting = self.take_all(id);
        self.senders.remove(&id);
        waiting
    }

    fn spare_may_go(&self) -> bool {
        !self.spare.is_empty() && self.spare_window.room() > 0
    }
}

fn reserved_turn(rate: f64) -> usize {
    1 + (rate / RESERVED_TURNS_A_SECOND) as usize
}

impl<T> Sender<T> {
    fn new(share: Share) -> Self {
        Self {
            backlog: Backlog::default(),
            share,
            reserved: Position::default(),
            spare: Position::default(),
        }
    }

    /// Puts the sender in exactly the lines that it has a use for. One that has had its share of the
    /// reserved line also waits in the spare line, so that a small rate is never worse than none.
    fn join(&mut self, id: SenderId, reserved: &mut Line, spare: &mut Line) {
        let has_covered = self.backlog.covered() > 0;
        let must_wait = has_covered && reserved.is_ahead_of_share(&self.reserved);
        reserved.set(id, &mut self.reserved, has_covered);
        spare.set(id, &mut self.spare, must_wait || self.backlog.uncovered() > 0);
    }
}
