//! The rows of all signers in memory, with the indexes that a sweep needs.

use std::collections::{BTreeMap, BTreeSet};

use meterline_protocol::{AccountId, Amount, HubId, ProviderId, PublicKey};

use crate::{
    ATTEMPT_TIMEOUT_MS, Attempt, AttemptKey, Call, CallId, Change, Command, Context, Effects,
    InstanceId, Reply, Rows,
};

/// What a sweep has to do, and a few figures about the store.
#[derive(Clone, Debug, Default)]
pub struct Survey {
    /// Calls whose [time](Call::deadline_ms) or [instance](Call::instance) has ended. At most
    /// [`Self::MAX_CALLS`] of each kind.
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
    signers: BTreeMap<PublicKey, Rows>,
    index: Index,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Index {
    deadlines: BTreeSet<(u64, CallId, PublicKey)>,
    running: BTreeSet<(InstanceId, CallId, PublicKey)>,
    undecided: BTreeSet<PublicKey>,
    attempts: BTreeMap<HubId, BTreeSet<AttemptKey>>,
    unspent: Amount,
}

/// Where a call stands in the index.
type Place = (Option<u64>, Option<InstanceId>);

fn place(call: Option<&Call>) -> Place {
    (call.and_then(Call::deadline_ms), call.and_then(Call::instance))
}

impl Table {
    pub fn get(&self, signer: PublicKey) -> Option<&Rows> {
        self.signers.get(&signer)
    }

    pub fn iter(&self) -> impl Iterator<Item = (PublicKey, &Rows)> {
        self.signers.iter().map(|(signer, rows)| (*signer, rows))
    }

    /// For [`Context::hub_attempts`].
    pub fn attempts_at(&self, hub: HubId) -> usize {
        self.index.attempts.get(&hub).map_or(0, BTreeSet::len)
    }

    pub fn totals(&self) -> Totals {
        let attempts = self.index.attempts.iter().map(|(hub, open)| (*hub, open.len())).collect();
        Totals { attempts, unspent: self.index.unspent }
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
            let (reply, effects) = rows.run(provider, command, context);
            effects.changes.iter().for_each(|change| index.note_attempt(change));
            (reply, effects)
        })
    }

    /// As [`Rows::apply`].
    pub fn apply(&mut self, signer: PublicKey, change: Change) {
        let calls = if let Change::Call(id, _) = change { vec![id] } else { Vec::new() };
        self.update(signer, calls, |rows, index| {
            index.note_attempt(&change);
            rows.apply(change);
        });
    }

    pub fn survey(&self, now_ms: u64, is_alive: impl Fn(InstanceId) -> bool) -> Survey {
        let Index { deadlines, running, undecided, unspent, .. } = &self.index;
        let late = deadlines.iter().take_while(|it| it.0 <= now_ms).map(|it| (it.2, it.1));
        let orphaned = running.iter().filter(|it| !is_alive(it.0)).map(|it| (it.2, it.1));
        let mut survey = Survey {
            calls: orphaned.take(Survey::MAX_CALLS).chain(late.take(Survey::MAX_CALLS)).collect(),
            call_rows: deadlines.len() + running.len(),
            unspent: *unspent,
            ..Survey::default()
        };
        for signer in undecided {
            survey.add_pairs(*signer, &self.signers[signer], now_ms);
        }
        survey
    }

    /// Keeps the index right across a change that touches no call but `calls`.
    fn update<T>(
        &mut self,
        signer: PublicKey,
        calls: Vec<CallId>,
        change: impl FnOnce(&mut Rows, &mut Index) -> T,
    ) -> T {
        let (rows, index) = (self.signers.entry(signer).or_default(), &mut self.index);
        let places = Vec::from_iter(calls.into_iter().map(|id| (id, place(rows.calls.get(&id)))));
        index.unspent -= rows.balance.unspent;
        let result = change(rows, index);
        index.unspent += rows.balance.unspent;
        for (id, old) in places {
            index.move_call(signer, id, old, place(rows.calls.get(&id)));
        }
        if rows.undecided().next().is_some() {
            index.undecided.insert(signer);
        } else {
            index.undecided.remove(&signer);
        }
        if rows.is_empty() {
            self.signers.remove(&signer);
        }
        result
    }
}

impl Index {
    fn note_attempt(&mut self, change: &Change) {
        let Change::Attempt(key, attempt) = change else { return };
        let at_hub = self.attempts.entry(key.account.hub).or_default();
        if attempt.is_some() {
            at_hub.insert(*key);
        } else {
            at_hub.remove(key);
        }
        if at_hub.is_empty() {
            self.attempts.remove(&key.account.hub);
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
            table.update(signer, new.calls.keys().copied().collect(), |rows, index| {
                for (key, attempt) in &new.attempts {
                    index.note_attempt(&Change::Attempt(*key, Some(*attempt)));
                }
                *rows = new;
            });
        }
        table
    }
}
