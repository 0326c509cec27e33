//! The part of a link that its callers touch: what waits for the window, and how the link is doing.
//! It does no I/O, and the time is handed in.

use std::{collections::VecDeque, mem::take};

use meterline_protocol::{
    Submission,
    hub::{Answers, Stamp},
};
use tokio::time::Instant;

use super::{Full, Sent, hold::Holds, reach::Reach, shed::Shedder, window::Window};
use crate::Trouble;

pub struct Queue<T> {
    pub waiting: VecDeque<Sent<T>>,
    pub holds: Holds<T>,
    pub shedder: Shedder,
    limit: usize,
    /// Whether the link had room for more when it last ran, and has not been told of more since.
    pub is_asleep: bool,
    pub endpoint: Option<usize>,
    pub trouble: Option<Trouble>,
    pub reach: Reach,
    /// The endpoint is a relay, which has said that it cannot reach the hub.
    pub is_relay_cut_off: bool,
    /// How many voids the hub had recorded when it last said.
    pub voids: u64,
}

impl<T> Queue<T> {
    pub fn new(limit: usize, now: Instant) -> Self {
        Self {
            waiting: VecDeque::new(),
            holds: Holds::default(),
            shedder: Shedder::new(now),
            limit,
            is_asleep: false,
            endpoint: None,
            trouble: None,
            reach: Reach::default(),
            is_relay_cut_off: false,
            voids: 0,
        }
    }

    pub fn stamp(&self, is_repeat: bool) -> Stamp {
        Stamp { voids: self.voids, is_repeat }
    }

    /// Takes a submission unless it is shed. The clock is read only if it matters.
    pub fn submit(
        &mut self,
        (submission, stamp, token): (Submission, Stamp, T),
        now: impl Fn() -> Instant,
    ) -> Result<(), Full<T>> {
        if !self.shedder.admits(&now) {
            return Err(Full(token));
        }
        self.push((submission, stamp, token), 0, now)
    }

    /// See [`super::Link::submit_all`].
    pub fn submit_all(
        &mut self,
        submissions: impl ExactSizeIterator<Item = (Submission, Stamp, T)>,
        now: impl Fn() -> Instant,
    ) -> usize {
        if self.backlog() >= self.limit {
            return 0;
        }
        let count = submissions.len();
        submissions.map_while(|it| self.push(it, count, &now).ok()).count()
    }

    /// Takes a submission if there is room for it, or would be with `extra_room`.
    pub fn push(
        &mut self,
        (submission, stamp, token): (Submission, Stamp, T),
        extra_room: usize,
        now: impl Fn() -> Instant,
    ) -> Result<(), Full<T>> {
        let limit = self.limit + extra_room;
        if self.backlog() >= limit {
            return Err(Full(token));
        }
        let sent = Sent { submission, stamp, token, resent: false };
        if self.holds.holds(sent.payer()) {
            let now = now();
            let is_silent = self.shedder.may_be_in_outage(now);
            return self.holds.push(sent, limit / 2, is_silent, now).map_err(Full);
        }
        self.waiting.push_back(sent);
        Ok(())
    }

    pub fn backlog(&self) -> usize {
        self.waiting.len() + self.holds.waiting()
    }

    /// Whether the caller must have the link run. It says so once for each time that the link ran.
    pub fn take_wake_up(&mut self) -> bool {
        !self.waiting.is_empty() && take(&mut self.is_asleep)
    }

    /// The hub has answered one frame of the submissions in `window`. The sink has `kept` more.
    pub fn answered(&mut self, window: &Window<T>, frame: &Answers, kept: usize, now: Instant) {
        self.holds.answered(window.payers_of(frame));
        let count = frame.answers.len();
        let backlog = (kept + self.waiting.len() + window.used()).saturating_sub(count);
        let ends_outage = self.shedder.answered(count, backlog, now);
        if ends_outage {
            self.holds.note_outage(now);
        }
        self.reach = Reach::default();
        self.is_relay_cut_off = false;
    }

    pub fn connection(&self) -> Result<usize, Trouble> {
        let endpoint = self.endpoint.filter(|_| !self.is_relay_cut_off);
        endpoint.ok_or_else(|| self.trouble().unwrap_or(Trouble::Silent))
    }

    pub fn trouble(&self) -> Option<Trouble> {
        if self.is_relay_cut_off {
            return Some(Trouble::Unreachable("the relay has no connection to it".into()));
        }
        self.trouble.clone()
    }
}
