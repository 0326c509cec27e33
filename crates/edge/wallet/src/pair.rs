//! What a wallet knows of its dealings with one provider.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use meterline_orders::{CallId, MAX_UNANSWERED};
use meterline_protocol::AccountId;

use crate::{Units, messages::Report};

/// The most unanswered calls that are remembered for one origin.
pub const MAX_REMEMBERED: usize = 16_384;

/// A pair as one origin reports it. Nothing that an origin says changes another's.
#[derive(Clone, Copy, Default)]
pub struct Standing {
    /// Its standing, less the pair's `billed`, if known. For a lone wallet that is constant.
    pub base: Option<Units>,
    /// How often `base` has been replaced. The reply to an order from before that is out of date.
    pub version: u64,
}

impl Standing {
    pub fn replace_base(&mut self, base: Option<Units>) {
        self.base = base;
        self.version += 1;
    }

    /// `billed` and `version` are from when the order was signed. The standing may include later
    /// charges, so the lowest base is the best, until an order comes up short.
    pub fn hear(&mut self, report: &Report, billed: Units, version: u64) {
        let base = report.standing - billed;
        match self.base {
            _ if version != self.version => {}
            Some(known) if report.need.is_none() => self.base = Some(known.min(base)),
            _ => self.replace_base(Some(base)),
        }
    }
}

/// A provider at one origin, whichever account pays it.
#[derive(Default)]
pub struct Site {
    /// Where it says that the wallet's account has moved.
    pub account: Option<AccountId>,
    /// How much the wallet can have signed before the deposit is gone, if it said so at `asked_at`.
    pub most_spent: Option<Units>,
    pub asked_at: Option<Duration>,
    /// How far its clock is ahead of ours, modulo 2⁶⁴.
    pub skew_ms: u64,
    /// The calls that we have given up, until it says that they have ended.
    unanswered: VecDeque<CallId>,
    /// Those that a retry may yet take over, oldest first, and when they are to be listed.
    deferred: VecDeque<(CallId, Duration)>,
}

impl Site {
    pub fn note_ended(&mut self, ended: &[CallId]) {
        if !ended.is_empty() {
            self.unanswered.retain(|call| !ended.contains(call));
            self.deferred.retain(|it| !ended.contains(&it.0));
        }
    }

    /// A full list keeps its oldest, since the first calls to fail in an outage are those at stake.
    pub fn give_up(&mut self, call: CallId) {
        if self.unanswered.len() < MAX_REMEMBERED {
            self.unanswered.push_back(call);
        }
    }

    pub fn give_up_later(&mut self, call: CallId, now: Duration) {
        if self.deferred.len() < MAX_REMEMBERED {
            self.deferred
                .push_back((call, now + Duration::from_millis(meterline_orders::RETENTION_MS)));
        }
    }

    /// Those for one order. They go to the back, so that calls which have not ended keep none out.
    pub fn list_unanswered(&mut self, now: Duration) -> Vec<CallId> {
        while let Some((call, _)) = self.deferred.pop_front_if(|it| it.1 <= now) {
            self.give_up(call);
        }
        let listed = Vec::from_iter(self.unanswered.iter().take(MAX_UNANSWERED).copied());
        self.unanswered.rotate_left(listed.len());
        listed
    }
}

/// A waiting call's place. Those that have begun go first, and streams that wait to start go last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn {
    pub is_new: bool,
    pub has_no_limit: bool,
    pub call: u64,
}

#[derive(Default)]
pub struct Pair {
    /// The highest total that is signed, or may be. To sign a lower one costs nothing.
    pub allowed: Units,
    /// The sum of the open calls' limits.
    pub limits: Units,
    /// How much of `limits` has not yet gone to raise `allowed`.
    pub room: Units,
    /// The sum of the ended calls' charges.
    pub billed: Units,
    /// The highest total that a server says has been paid.
    pub settled: Units,
    /// How much of `spent` the environment has not been told of, as paid or unknown.
    pub untold: Units,
    /// For how many more calls it takes the account to be shared with another wallet.
    pub shared_for: u32,
    /// How often a call has stopped holding funds, which may let a short one go on.
    pub releases: u64,
    /// Whether any origin has reported on it, or a call has ended in doubt.
    pub has_history: bool,
    /// The calls that have a limit, and are not waiting.
    pub active: HashSet<u64>,
    pub waiting: BTreeSet<Turn>,
    /// By a site's place.
    pub standings: HashMap<usize, Standing>,
}

impl Pair {
    /// Takes out a call with this limit, and returns the room that goes with it.
    pub fn remove_call(&mut self, call: u64, limit: Units) -> Units {
        let room = self.room;
        self.active.remove(&call);
        self.limits -= limit;
        self.room = if self.limits == 0 { 0 } else { room.min(self.limits) };
        (room - self.room).max(0)
    }
}

/// How far a wallet has raised its totals at one provider, over all its accounts. Budgets count this.
#[derive(Clone, Copy, Default)]
pub struct Spending {
    pub total: Units,
    minute: u64,
    /// The parts from `minute`, and from the minute before.
    parts: [Units; 2],
}

impl Spending {
    pub fn add(&mut self, rise: Units, now: Duration) {
        *self = self.at(now);
        self.total += rise;
        self.parts[0] += rise;
    }

    /// The part from this minute and the last, which may be in no root yet.
    pub fn recent(self, now: Duration) -> Units {
        self.at(now).parts.iter().sum()
    }

    fn at(self, now: Duration) -> Self {
        let minute = now.as_secs() / 60;
        let parts = match minute - self.minute {
            0 => self.parts,
            1 => [0, self.parts[0]],
            _ => [0, 0],
        };
        Self { minute, parts, ..self }
    }
}
