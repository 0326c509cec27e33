//! What a wallet knows of its dealings with one provider.

use std::collections::{BTreeSet, VecDeque};

use foldhash::HashSet;
use meterline_orders::{CallId, MAX_UNANSWERED};

use crate::{Units, messages::Report};

/// The most unanswered calls that are remembered for one origin.
const MAX_REMEMBERED: usize = 16_384;

/// The pair as one origin reports it. Nothing that an origin says changes another's.
#[derive(Default)]
pub struct Site {
    /// Its standing, less the pair's `billed`, if known. For a lone wallet that is constant.
    pub base: Option<Units>,
    /// How often `base` has been replaced. The reply to an order from before that is out of date.
    pub version: u64,
    /// How far its clock is ahead of ours, modulo 2⁶⁴.
    pub skew_ms: u64,
    /// The calls that we have given up, until it says that they have ended.
    unanswered: VecDeque<CallId>,
}

impl Site {
    pub fn replace_base(&mut self, base: Option<Units>) {
        self.base = base;
        self.version += 1;
    }

    /// `billed` and `version` are from when the order was signed. The standing may include later
    /// charges, so the lowest base is the best, until an order comes up short.
    pub fn hear(&mut self, report: &Report, billed: Units, version: u64) {
        if !report.ended.is_empty() {
            self.unanswered.retain(|call| !report.ended.contains(call));
        }
        let base = report.standing - billed;
        match self.base {
            _ if version != self.version => {}
            Some(known) if report.need.is_none() => self.base = Some(known.min(base)),
            _ => self.replace_base(Some(base)),
        }
    }

    /// A full list keeps its oldest, since the first calls to fail in an outage are those at stake.
    pub fn give_up(&mut self, call: CallId) {
        if self.unanswered.len() < MAX_REMEMBERED {
            self.unanswered.push_back(call);
        }
    }

    /// Those for one order. They go to the back, so that calls which have not ended keep none out.
    pub fn list_unanswered(&mut self) -> Vec<CallId> {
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
    /// How far this wallet has raised `allowed`. Budgets count this.
    pub spent: Units,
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
}
