//! The rows of all signers in memory, with the indexes that a sweep needs.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
};

use foldhash::{HashMap, HashSet};
use meterline_protocol::{AccountId, Amount, HubId, ProviderId, PublicKey};
use smallvec::SmallVec;

use crate::{
    ATTEMPT_TIMEOUT_MS, Attempt, AttemptKey, CallId, Change, Command, Context, Effects, InstanceId,
    Reply, Rows,
};

/// What a sweep has to do, and a few figures about the store.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// Calls whose [time](crate::Call::deadline_ms) or [instance](crate::Call::instance) has ended. At most
    /// [`Self::MAX_CALLS`] of each kind from each table.
    pub calls: Vec<(PublicKey, CallId)>,
    /// Pairs with money over the cap or with attempts that have timed out, and those attempts.
    pub pairs: BTreeMap<(PublicKey, AccountId), Vec<(AttemptKey, Attempt)>>,
    /// How many attempts are open at each hub, of any age.
    pub attempts: BTreeMap<HubId, usize>,
    /// About how many rows of calls there are.
    pub call_rows: usize,
    /// About what all signers have paid and not been charged.
    pub unspent: Amount,
}

/// The figures of a [`Survey`] that a [`Table`] always has at hand.
#[derive(Clone, Debug, Default)]
pub struct Totals {
    pub attempts: BTreeMap<HubId, usize>,
    pub unspent: Amount,
}

impl Survey {
    pub const MAX_CALLS: usize = 16_384;

    /// Adds a signer's [undecided](Rows::undecided) pairs to `pairs` and `attempts`.
    pub fn add_pairs(&mut self, signer: PublicKey, rows: &Rows, now_ms: u64) {
        for account in rows.undecided() {
            let mut attempts = Vec::from_iter(rows.attempts_of(account));
            *self.attempts.entry(account.hub).or_default() += attempts.len();
            attempts.retain(|(_, attempt)| attempt.has_timed_out(now_ms));
            if !attempts.is_empty() || rows.pairs[&account].over_cap > Amount::ZERO {
                self.pairs.insert((signer, account), attempts);
            }
        }
    }
}

impl Attempt {
    /// A clock that has gone back must not keep it open.
    pub fn has_timed_out(&self, now_ms: u64) -> bool {
        now_ms.abs_diff(self.opened_ms) >= ATTEMPT_TIMEOUT_MS
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Table {
    signers: HashMap<PublicKey, Box<Rows>>,
    index: Index,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Index {
    deadlines: BTreeSet<(u64, CallId, PublicKey)>,
    running: BTreeSet<(InstanceId, CallId, PublicKey)>,
    undecided: HashSet<PublicKey>,
    refunding: BTreeSet<PublicKey>,
    attempts: HashMap<HubId, usize>,
    unspent: Amount,
}

/// Where a call stands in the index.
type Place = (Option<u64>, Option<InstanceId>);

fn place(rows: &Rows, id: CallId) -> Place {
    rows.calls.get(&id).map(|call| (call.deadline_ms(), call.instance())).unwrap_or_default()
}

impl Table {
    pub fn get(&self, signer: PublicKey) -> Option<&Rows> {
        self.signers.get(&signer).map(Box::as_ref)
    }

    /// In the order of their keys.
    pub fn iter(&self) -> impl Iterator<Item = (PublicKey, &Rows)> {
        BTreeMap::from_iter(self.signers.iter().map(|(signer, rows)| (*signer, &**rows)))
            .into_iter()
    }

    /// The signers with an open refund, in the order of their keys.
    pub fn refunding(&self, after: Option<PublicKey>) -> impl Iterator<Item = PublicKey> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        self.index.refunding.range((start, Bound::Unbounded)).copied()
    }

    /// It reads every signer, since an index would cost each call a write.
    pub fn idle_since(&self, since_s: u32) -> impl Iterator<Item = PublicKey> {
        let is_idle = move |rows: &Rows| {
            (rows.balance.changed_s <= since_s || rows.balance.awaits_pledge)
                && rows.idle_since_s().is_some()
        };
        self.signers.iter().filter(move |it| is_idle(it.1)).map(|it| *it.0)
    }

    /// How many calls an instance is at work on.
    pub fn running_calls(&self) -> usize {
        self.index.running.len()
    }

    /// For [`Context::hub_attempts`].
    pub fn attempts_at(&self, hub: HubId) -> usize {
        self.index.attempts.get(&hub).copied().unwrap_or(0)
    }

    pub fn add_to_totals(&self, totals: &mut Totals) {
        totals.unspent += self.index.unspent;
        for (hub, open) in &self.index.attempts {
            *totals.attempts.entry(*hub).or_default() += open;
        }
    }

    /// As [`Rows::run`].
    pub fn run(
        &mut self,
        provider: ProviderId,
        signer: PublicKey,
        command: &Command,
        context: &Context,
    ) -> (Reply, Effects) {
        self.update(signer, command.calls(), |rows, index| {
            let open = rows.attempts.len();
            let done = rows.run(provider, command, context);
            if let Some((hub, _)) = command.hub() {
                index.count_attempts(hub, open, rows.attempts.len());
                index.note_undecided(signer, rows);
            }
            done
        })
    }

    /// As [`Rows::apply`].
    pub fn apply(&mut self, signer: PublicKey, change: Change) {
        let calls = if let Change::Call(id, _) = change { Some(id) } else { None };
        self.update(signer, calls, |rows, index| {
            if let Change::Attempt(key, new) = &change {
                let was_open = rows.attempts.contains_key(key);
                index.count_attempts(key.account.hub, was_open.into(), new.is_some().into());
            }
            rows.apply(change);
            index.note_undecided(signer, rows);
        });
    }

    pub fn add_to_survey(
        &self,
        survey: &mut Survey,
        now_ms: u64,
        is_alive: impl Fn(InstanceId) -> bool,
    ) {
        self.add_to_survey_until(survey, now_ms, now_ms, is_alive);
    }

    /// It leaves the calls whose time ends after `expiry_ms`.
    pub fn add_to_survey_until(
        &self,
        survey: &mut Survey,
        now_ms: u64,
        expiry_ms: u64,
        is_alive: impl Fn(InstanceId) -> bool,
    ) {
        let Index { deadlines, running, undecided, unspent, .. } = &self.index;
        let late = deadlines.iter().take_while(|it| it.0 <= expiry_ms).map(|it| (it.2, it.1));
        let orphaned = running.iter().filter(|it| !is_alive(it.0)).map(|it| (it.2, it.1));
        survey.calls.extend(orphaned.take(Survey::MAX_CALLS).chain(late.take(Survey::MAX_CALLS)));
        survey.call_rows += deadlines.len() + running.len();
        survey.unspent += *unspent;
        for signer in undecided {
            survey.add_pairs(*signer, &self.signers[signer], now_ms);
        }
    }

    /// Makes a change that touches no call but `calls`, and indexes those and the balance anew.
    fn update<T>(
        &mut self,
        signer: PublicKey,
        calls: impl IntoIterator<Item = CallId>,
        change: impl FnOnce(&mut Rows, &mut Index) -> T,
    ) -> T {
        let (rows, index) = (self.signers.entry(signer).or_default(), &mut self.index);
        let places =
            SmallVec::<[_; 2]>::from_iter(calls.into_iter().map(|id| (id, place(rows, id))));
        index.unspent -= rows.balance.unspent;
        let was_refunding = rows.has_open_refund();
        let result = change(rows, index);
        match (was_refunding, rows.has_open_refund()) {
            (false, true) => drop(index.refunding.insert(signer)),
            (true, false) => drop(index.refunding.remove(&signer)),
            _ => {}
        }
        index.unspent += rows.balance.unspent;
        for (id, old) in places {
            index.move_call(signer, id, old, place(rows, id));
        }
        if rows.is_empty() {
            self.signers.remove(&signer);
        }
        result
    }
}

impl Index {
    fn count_attempts(&mut self, hub: HubId, before: usize, after: usize) {
        let open = self.attempts.entry(hub).or_default();
        *open = *open + after - before;
        if *open == 0 {
            self.attempts.remove(&hub);
        }
    }

    fn note_undecided(&mut self, signer: PublicKey, rows: &Rows) {
        if rows.undecided().next().is_some() {
            self.undecided.insert(signer);
        } else {
            self.undecided.remove(&signer);
        }
    }

    fn move_call(&mut self, signer: PublicKey, id: CallId, old: Place, new: Place) {
        if old == new {
            return;
        }
        if let Some(deadline) = old.0 {
            self.deadlines.remove(&(deadline, id, signer));
        }
        if let Some(instance) = old.1 {
            self.running.remove(&(instance, id, signer));
        }
        self.deadlines.extend(new.0.map(|deadline| (deadline, id, signer)));
        self.running.extend(new.1.map(|instance| (instance, id, signer)));
    }
}

/// Each signer must come once.
impl FromIterator<(PublicKey, Rows)> for Table {
    fn from_iter<I: IntoIterator<Item = (PublicKey, Rows)>>(signers: I) -> Self {
        let mut table = Self::default();
        for (signer, new) in signers {
            table.update(signer, Vec::from_iter(new.calls.keys().copied()), |rows, index| {
                new.attempts.keys().for_each(|key| index.count_attempts(key.account.hub, 0, 1));
                index.note_undecided(signer, &new);
                *rows = new;
            });
        }
        table
    }
}
