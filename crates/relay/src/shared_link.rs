//! One link to a hub, and the submissions of many channels that wait for it.
//!
//! A link is first in, first out. So only a few submissions may wait in the link itself, and the
//! rest wait in a [`FairQueue`], from which the link takes them as its window has room.

use std::sync::Arc;

use meterline_client::link::{Full, Link};
use meterline_listener::Rates;
use meterline_protocol::Submission;
use parking_lot::Mutex;

use crate::{
    fair_queue::{FairQueue, FlowId},
    session::Channel,
    upstream::Origin,
};

/// Submissions go straight to a link while fewer than this many wait there.
const DIRECT_QUEUE: usize = 512;
/// The submissions that may wait for one link. It holds ten seconds of a busy link's traffic.
pub const MAX_QUEUE: usize = 1 << 18;
/// The last eighth of that room is only for reserved submissions, and this many from each other channel.
const NEARLY_FULL_WINDOW: usize = 4;

/// Its lock is held while submissions move to the link, so that none overtakes another.
pub type Waiting = Arc<Mutex<FairQueue<(Submission, Origin)>>>;

pub struct SharedLink {
    pub link: Link<Origin>,
    pub waiting: Waiting,
    /// It is [`MAX_QUEUE`], except in a simulation.
    pub max_waiting: usize,
}

impl SharedLink {
    /// How many submissions wait for a place in the link's window.
    pub fn backlog(&self) -> usize {
        let waiting = self.waiting.lock().len();
        waiting + self.link.backlog()
    }

    /// Whether submissions wait for their turns.
    pub fn is_backlogged(&self) -> bool {
        self.waiting.lock().len() > 0
    }

    /// Whether a channel has more than a turn's worth waiting that no allowance covers.
    pub fn is_throttling(&self, flow: FlowId) -> bool {
        self.waiting.lock().is_over_share(flow)
    }

    /// Takes a channel's submissions until one finds no room, and returns how many it took.
    pub fn submit(
        &self,
        channel: &Channel,
        submissions: impl Iterator<Item = (Submission, Origin)>,
        rates: &Rates,
    ) -> usize {
        let mut waiting = self.waiting.lock();
        if channel.awaits_resume() {
            return 0;
        }
        if waiting.len() == 0 && self.link.queued() < DIRECT_QUEUE.min(self.max_waiting) {
            return self.link.submit_all(submissions);
        }
        let mut items = Vec::from_iter(submissions.map(|item| (item.0.voucher.provider, item)));
        items.truncate(self.max_waiting - waiting.len());
        let reserved = rates.spend(items.iter().map(|(provider, _)| *provider));
        if waiting.len() >= self.max_waiting - self.max_waiting / 8 {
            let window = NEARLY_FULL_WINDOW.saturating_sub(waiting.len_of(channel.flow));
            items.truncate(reserved.max(window));
        }
        let taken = items.len();
        waiting.push(channel.flow, items, reserved);
        taken
    }

    /// Discards what a closed channel has waiting.
    pub fn forget(&self, flow: FlowId) {
        self.waiting.lock().remove(flow);
    }
}

/// Hands the next turn's submissions to a link. Returns how many had to be answered "again", or
/// `None` if nobody was waiting.
pub fn take_turn(
    waiting: &Waiting,
    rates: &Rates,
    mut submit: impl FnMut(Submission, Origin) -> Result<(), Full<Origin>>,
) -> Option<usize> {
    let mut waiting = waiting.lock();
    let (flow, turn) = waiting.next_turn(rates)?;
    let mut turn = turn.into_iter();
    let Err(Full(first)) = turn.try_for_each(|(submission, origin)| submit(submission, origin))
    else {
        return Some(0);
    };
    // Its payer is held back, and too far behind. The channel's later ones must not overtake it.
    let later = turn.chain(waiting.remove(flow)).map(|(_, origin)| origin);
    let put_off = Vec::from_iter([first].into_iter().chain(later));
    let is_next = |a: &Origin, b: &Origin| a.read == b.read && a.number.wrapping_add(1) == b.number;
    for run in put_off.chunk_by(is_next) {
        run[0].channel.put_off(run[0].read, run[0].number, run.len());
    }
    Some(put_off.len())
}
