//! All signers' rows, divided so that commands run on their callers' threads, ahead of their commit.
//!
//! Signers share only a hub's cap and its bound on attempts. Each commit gives every shard a small
//! part of what is left of both. A command that could need more is left to the writer, which runs
//! it inside the transaction, on the exact figures.
//!
//! Bare vouchers and other processes take room as well, so a commit checks that the shards' parts
//! are still free. The results are thus always those of some serial order.

use std::{collections::BTreeMap, hash::BuildHasher, sync::Arc};

use foldhash::{HashMap, quality::RandomState};
use meterline_orders::{
    Command, Context, InstanceId, MAX_ATTEMPTS_PER_HUB, OpenRefund, Reply, Rows, Survey, Table,
    Totals,
};
use meterline_protocol::{Amount, HubId, ProviderId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::output::{Caller, Conflict, Output, Request, is_interim};
use crate::exposure::Takings;

const SHARDS: usize = 64;
/// The shards together have one part in this many of a hub's room. So a [`Conflict`] needs others to
/// take all the rest, which is worth about a thousand of the payments in question, between two commits.
const ROOM_PARTS: u64 = 16;
/// Figures that are older than this give a shard no room.
const FIGURES_LIFETIME_MS: u64 = 1000;

/// A command that has run on its caller's thread.
pub struct Ran {
    /// It holds only once it is `saved`.
    pub reply: Reply,
    pub saved: oneshot::Receiver<Result<(), Conflict>>,
    /// Whether it is its shard's first since the last commit, so that the writer must be told.
    pub is_first: bool,
}

pub struct Shards {
    provider: ProviderId,
    instance: InstanceId,
    hasher: RandomState,
    shards: Vec<Mutex<Shard>>,
}

#[derive(Default)]
struct Shard {
    table: Table,
    output: Output,
    /// What its commands have added to the figures.
    added: HashMap<HubId, Added>,
    /// There are none while the rows have changes that were discarded.
    figures: Option<Arc<Figures>>,
}

/// The hubs as of the last commit.
#[derive(Clone, Default)]
struct Figures {
    at_ms: u64,
    hubs: HashMap<HubId, Usage>,
}

#[derive(Clone, Copy, Default)]
struct Usage {
    taken: Amount,
    attempts: isize,
}

#[derive(Clone, Copy, Default)]
struct Added {
    usage: Usage,
    /// The least room that any of the commands has counted on.
    room: Option<Amount>,
}

impl Usage {
    fn add(&mut self, more: Self) {
        self.taken += more.taken;
        self.attempts += more.attempts;
    }
}

impl Figures {
    fn at(&self, hub: HubId) -> Usage {
        self.hubs.get(&hub).copied().unwrap_or_default()
    }
}

impl Shard {
    /// Returns the usage to show a command, if it would do the same whatever the other shards do.
    fn admit(&mut self, request: &Request, now_ms: u64) -> Option<Usage> {
        let figures = self.figures.as_ref()?;
        let Some((hub, allowance)) = request.command.hub() else { return Some(Usage::default()) };
        let (before, added) = (figures.at(hub), self.added.entry(hub).or_default());
        let attempts = before.attempts + (added.usage.attempts.max(0) + 1) * SHARDS as isize;
        let room = allowance.limit.saturating_sub(before.taken);
        let left = Amount(room.0 / ROOM_PARTS / SHARDS as u64).saturating_sub(added.usage.taken);
        let need =
            self.table.get(request.signer).unwrap_or(&Rows::default()).ample_room(&request.command);
        let is_fresh = now_ms.abs_diff(figures.at_ms) < FIGURES_LIFETIME_MS;
        if need > left || attempts > MAX_ATTEMPTS_PER_HUB as isize / 2 || !is_fresh {
            return None;
        }
        if need > Amount::ZERO {
            added.room = Some(added.room.map_or(room, |least| least.min(room)));
        }
        // The rules themselves thus keep it within the shard's part.
        Some(Usage { taken: allowance.limit - left, attempts: attempts - 1 })
    }
}

impl Shards {
    pub fn new(provider: ProviderId, instance: InstanceId) -> Self {
        let shards = std::iter::repeat_with(Mutex::default).take(SHARDS).collect();
        Self { provider, instance, hasher: RandomState::default(), shards }
    }

    /// Replaces all rows.
    pub fn load(&self, signers: impl IntoIterator<Item = (PublicKey, Rows)>) {
        let (mut divided, mut figures) = (vec![Vec::new(); SHARDS], Figures::default());
        for (signer, rows) in signers {
            for attempt in rows.attempts.keys() {
                figures.hubs.entry(attempt.account.hub).or_default().attempts += 1;
            }
            divided[self.number_of(signer)].push((signer, rows));
        }
        let figures = Some(Arc::new(figures));
        for (shard, signers) in self.shards.iter().zip(divided) {
            let (table, figures) = (Table::from_iter(signers), figures.clone());
            *shard.lock() = Shard { table, figures, ..Shard::default() };
        }
    }

    /// Runs a command now, unless it must be left to [`Self::collect`].
    pub fn try_run(&self, request: &Request, clock: impl FnOnce() -> u64) -> Option<Ran> {
        let (caller, saved) = oneshot::channel();
        let shard = &mut *self.shards[self.number_of(request.signer)].lock();
        let now_ms = clock();
        let usage = shard.admit(request, now_ms)?;
        let (reply, added) = self.run(shard, request, usage, now_ms);
        if let Some((hub, _)) = request.command.hub() {
            shard.added.entry(hub).or_default().usage.add(added);
        }
        shard.output.callers.push(Caller { saved: caller, is_interim: is_interim(&reply) });
        Some(Ran { reply, saved, is_first: shard.output.callers.len() == 1 })
    }

    /// Runs `requests`, and swaps emptied `outputs` for those of all commands since the last commit.
    /// `takings` are those of the transaction that will save them.
    pub fn collect(
        &self,
        requests: &mut Vec<(Request, oneshot::Sender<Reply>)>,
        takings: &BTreeMap<HubId, Takings>,
        now_ms: u64,
        outputs: &mut Vec<Output>,
    ) -> Result<(), Conflict> {
        let mut shards = Vec::from_iter(self.shards.iter().map(Mutex::lock));
        let is_whole = shards.iter().all(|shard| shard.figures.is_some());
        let before = shards[0].figures.clone().filter(|_| is_whole).ok_or(Conflict)?;
        let mut figures = Figures { at_ms: now_ms, hubs: before.hubs.clone() };
        for (hub, takings) in takings {
            figures.hubs.entry(*hub).or_default().taken = takings.total;
        }
        let stored = figures.clone();
        for (hub, added) in shards.iter_mut().flat_map(|shard| shard.added.drain()) {
            let by_others = stored.at(hub).taken.saturating_sub(before.at(hub).taken);
            if added.room.is_some_and(|room| by_others.0 > room.0 - room.0 / ROOM_PARTS) {
                return Err(Conflict);
            }
            figures.hubs.entry(hub).or_default().add(added.usage);
        }
        for (request, caller) in requests.drain(..) {
            let (shard, mut none) = (&mut shards[self.number_of(request.signer)], Usage::default());
            let hub = request.command.hub();
            let usage = hub.map_or(&mut none, |(hub, _)| figures.hubs.entry(hub).or_default());
            let (reply, added) = self.run(shard, &request, *usage, now_ms);
            usage.add(added);
            shard.output.replies.push((caller, reply));
        }
        let figures = Arc::new(figures);
        outputs.resize_with(SHARDS, Output::default);
        for (mut shard, output) in shards.into_iter().zip(outputs) {
            shard.figures = Some(figures.clone());
            if !shard.output.is_empty() {
                std::mem::swap(&mut shard.output, output);
            }
        }
        Ok(())
    }

    /// Returns the callers of the commands since the last commit. No more run until the next load.
    pub fn discard_outputs(&self) -> Vec<oneshot::Sender<Result<(), Conflict>>> {
        let mut callers = Vec::new();
        for mut shard in self.shards.iter().map(Mutex::lock) {
            shard.figures = None;
            callers
                .extend(std::mem::take(&mut shard.output).callers.into_iter().map(|it| it.saved));
        }
        callers
    }

    pub fn running_calls(&self) -> usize {
        self.shards.iter().map(|shard| shard.lock().table.running_calls()).sum()
    }

    pub fn totals(&self) -> Totals {
        let mut all = Totals::default();
        self.shards.iter().for_each(|shard| shard.lock().table.add_to_totals(&mut all));
        all
    }

    pub fn survey(&self, now_ms: u64, expiry_ms: u64) -> Survey {
        let mut all = Survey::default();
        for shard in &self.shards {
            shard
                .lock()
                .table
                .add_to_survey_until(&mut all, now_ms, expiry_ms, |it| it == self.instance);
        }
        all
    }

    /// The first `most` of the signers that `find` gives for any shard, in the order of their keys.
    pub fn find(&self, most: usize, find: impl Fn(&Table) -> Vec<PublicKey>) -> Vec<PublicKey> {
        let mut found = Vec::from_iter(self.shards.iter().flat_map(|it| find(&it.lock().table)));
        found.sort_unstable();
        found.truncate(most);
        found
    }

    pub fn open_refund(&self, signer: PublicKey) -> Option<OpenRefund> {
        self.shards[self.number_of(signer)].lock().table.get(signer)?.open_refund()
    }

    fn number_of(&self, signer: PublicKey) -> usize {
        self.hasher.hash_one(signer) as usize % SHARDS
    }

    /// Also returns what the command has added to the usage of its hub.
    fn run(
        &self,
        shard: &mut Shard,
        request: &Request,
        usage: Usage,
        now_ms: u64,
    ) -> (Reply, Usage) {
        let (Shard { table, output, .. }, command) = (shard, &request.command);
        let context = Context {
            now_ms,
            instance: self.instance,
            run: self.instance.0,
            is_alive: &|instance| instance == self.instance,
            taken: usage.taken,
            hub_attempts: usage.attempts.unsigned_abs(),
        };
        let attempts =
            |table: &Table| command.hub().map_or(0, |(hub, _)| table.attempts_at(hub) as isize);
        let before = attempts(table);
        let (reply, effects) = table.run(self.provider, request.signer, command, &context);
        output.is_urgent |= !matches!(command, Command::Confirm { .. });
        if !effects.is_empty() {
            output.add(table, request, effects);
            output.add_answer(request, &reply.verdict, now_ms);
        }
        let added = Usage { taken: reply.received, attempts: attempts(table) - before };
        (reply, added)
    }
}

#[cfg(test)]
mod tests;
