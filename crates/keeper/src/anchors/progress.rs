//! The business that a process has done, and has yet to anchor.

use std::collections::BTreeMap;

use meterline_orders::{Command, Reply, SignersHubs, Verdict};
use meterline_protocol::{Amount, HubId};
use parking_lot::Mutex;
use tokio::sync::Notify;

/// Numbers this process's steps in the history, in the order in which they begin.
pub type StepNumber = u64;

#[derive(Default)]
pub struct Progress {
    state: Mutex<State>,
    pub(super) news: Notify,
}

#[derive(Default)]
struct State {
    begun: StepNumber,
    /// For each hub, the first step that includes all of its business.
    owed: BTreeMap<HubId, StepNumber>,
    latest_call_ms: u64,
}

/// A command that a copy must not lack. Upkeep is none, so an idle copy never condemns the store.
pub struct Business {
    /// Its own hub, and its signer's. Another copy may sell the same credit at any of those.
    hubs: SignersHubs,
    call_ms: u64,
}

impl Business {
    pub fn at(hub: HubId) -> Self {
        Self { hubs: [hub].into_iter().collect(), call_ms: 0 }
    }

    /// Returns what judges the command's reply.
    pub fn of(command: &Command) -> impl FnOnce(&Reply) -> Option<Self> + use<> {
        let order_ms = if let Command::Take(it) = command { it.order.call.unix_ms() } else { 0 };
        let only_reads = matches!(command, Command::Read { .. });
        move |reply| {
            let has_run = matches!(
                reply.verdict,
                Verdict::Started(_)
                    | Verdict::Settled { .. }
                    | Verdict::Running(_)
                    | Verdict::Due { .. }
                    | Verdict::Closed { .. }
            );
            let call_ms = if has_run { order_ms } else { 0 };
            ((has_run && !only_reads) || reply.received > Amount::ZERO)
                .then(|| Self { hubs: reply.hubs.clone(), call_ms })
        }
    }
}

impl Progress {
    /// The business is durable, or will be before any later commit.
    pub fn note(&self, business: Business) {
        let mut state = self.state.lock();
        state.latest_call_ms = state.latest_call_ms.max(business.call_ms);
        let next = state.begun + 1;
        for hub in business.hubs {
            if state.owed.insert(hub, next) != Some(next) {
                self.news.notify_one();
            }
        }
    }

    /// The first step that begins after now. It will have a call of this date.
    pub(super) fn next_step(&self, call_ms: u64) -> StepNumber {
        let mut state = self.state.lock();
        state.latest_call_ms = state.latest_call_ms.max(call_ms);
        state.begun + 1
    }

    /// Also returns the latest date of a call.
    pub(super) fn begin_step(&self) -> (StepNumber, u64) {
        let mut state = self.state.lock();
        state.begun += 1;
        (state.begun, state.latest_call_ms)
    }

    pub(super) fn owed(&self) -> BTreeMap<HubId, StepNumber> {
        self.state.lock().owed.clone()
    }

    pub(super) fn note_anchored(&self, hub: HubId, step: StepNumber) {
        let owed = &mut self.state.lock().owed;
        if owed.get(&hub).is_some_and(|it| *it <= step) {
            owed.remove(&hub);
        }
    }
}
