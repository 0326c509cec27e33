//! A store's runs and its count, and the verdict on a copy. This module does no I/O.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Hash, SecretKey, anchor::Anchor, encode};

/// An anchor from before this many runs is taken to be contained.
const MAX_RUNS: usize = 256;

/// What a store's anchors are authenticated under.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Secret {
    /// The store's name on the ledger. A restored backup has a new one, and so a history of its own.
    store: u64,
    key: Hash,
}

impl Secret {
    /// It is derived and not drawn, so that a copy from before it was saved has it too.
    pub fn new(store: u64, hot_key: &SecretKey) -> Self {
        Self { store, key: Hash::of(&[b"anchors", hot_key.expose_seed(), &store.to_le_bytes()]) }
    }

    fn keyed(&self, value: &impl BorshSerialize) -> u64 {
        let hash = Hash::of(&[&self.key.0, &Hash::of(&[&self.key.0, &encode(value)]).0]);
        u64::from_le_bytes(*hash.0.first_chunk().expect("a hash is longer than a tag"))
    }

    pub fn token(&self) -> u64 {
        self.keyed(&"token")
    }

    fn anchor(&self, run: u64, count: u64, latest_call_ms: u64) -> Anchor {
        let tag = self.keyed(&(super::PART, run, count, latest_call_ms));
        Anchor { run, count, latest_call_ms, token: self.token(), tag }
    }

    pub fn has_made(&self, anchor: &Anchor) -> bool {
        self.anchor(anchor.run, anchor.count, anchor.latest_call_ms) == *anchor
    }
}

/// One writer's unbroken stretch of the history, and its last count.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct Run {
    id: u64,
    count: u64,
}

/// The record whose commits are anchored. A copy that has one of them has all that came before.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct History {
    secret: Option<Secret>,
    /// Who writes the newest run. No two copies have the same writer.
    writer: String,
    runs: Vec<Run>,
    /// The last count of the runs that have made room.
    forgotten: u64,
    latest_call_ms: u64,
}

/// What one anchor says about a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Contained,
    /// The copy is an old one, or has gone another way.
    Lacking,
    /// It is another store's, or invented.
    Foreign,
}

/// What a process adds to the history.
#[derive(Clone, Copy)]
pub struct Step {
    /// The secret, unless the store has one.
    pub secret: Secret,
    /// A random number, in case a run begins.
    pub new_run: u64,
    pub latest_call_ms: u64,
}

impl History {
    /// The secret that was saved for the same store, which outlasts a new hot key, or else `derived`.
    pub fn secret(&self, derived: Secret) -> Secret {
        self.secret.filter(|it| it.store == derived.store).unwrap_or(derived)
    }

    /// Whether this store has been named since it has had anchors.
    pub fn has_begun(&self, store: u64) -> bool {
        self.secret.is_some_and(|it| it.store == store)
    }

    pub fn begin(&mut self, derived: Secret) {
        if !self.has_begun(derived.store) {
            *self = Self { secret: Some(derived), ..Self::default() };
        }
    }

    pub fn judge(&self, derived: Secret, anchor: &Anchor) -> Verdict {
        let has = |run: &Run| run.id == anchor.run && run.count >= anchor.count;
        match () {
            () if !self.secret(derived).has_made(anchor) => Verdict::Foreign,
            () if !self.has_begun(derived.store) => Verdict::Lacking,
            () if anchor.count <= self.forgotten || self.runs.iter().any(has) => Verdict::Contained,
            () => Verdict::Lacking,
        }
    }

    /// Raises the count. The anchor may leave once this is durable.
    pub fn advance(&mut self, writer: &str, step: Step) -> Anchor {
        self.begin(step.secret);
        self.latest_call_ms = self.latest_call_ms.max(step.latest_call_ms);
        let count = self.runs.last().map_or(0, |it| it.count) + 1;
        let id = match self.runs.pop_if(|_| self.writer == writer) {
            Some(run) => run.id,
            None => step.new_run,
        };
        if self.runs.len() == MAX_RUNS {
            self.forgotten = self.runs.remove(0).count;
        }
        self.runs.push(Run { id, count });
        writer.clone_into(&mut self.writer);
        self.secret(step.secret).anchor(id, count, self.latest_call_ms)
    }
}

/// Anchors that hubs have given. Read the history after them, since other processes go on meanwhile.
pub struct Evidence {
    pub derived: Secret,
    pub anchors: Vec<Anchor>,
}

impl Evidence {
    pub fn shows(&self, verdict: Verdict, history: &History) -> bool {
        self.anchors.iter().any(|it| history.judge(self.derived, it) == verdict)
    }
}

#[cfg(test)]
mod tests {
    use super::{Verdict::*, *};

    fn secret(store: u64, key: u8) -> Secret {
        Secret::new(store, &SecretKey::from_seed([key; 32]))
    }

    fn advance(history: &mut History, writer: u64) -> Anchor {
        let step = Step { secret: secret(1, 1), new_run: writer, latest_call_ms: 5 };
        history.advance(&writer.to_string(), step)
    }

    #[test]
    fn a_copy_contains_only_the_anchors_of_its_own_past_however_far_it_goes() {
        let mut store = History::default();
        let (unbegun, first, mut copy) = (store.clone(), advance(&mut store, 1), store.clone());
        let second = advance(&mut store, 1);
        let verdicts = |it: &History| [first, second].map(|anchor| it.judge(secret(1, 1), &anchor));
        assert_eq!(verdicts(&unbegun), [Lacking, Lacking]);
        assert_eq!(verdicts(&copy), [Contained, Lacking]);
        let own = [(); 3].map(|()| advance(&mut copy, 2));
        assert_eq!(verdicts(&copy), [Contained, Lacking]);
        advance(&mut store, 3);
        assert_eq!(verdicts(&store), [Contained, Contained]);
        assert_eq!(own.map(|it| store.judge(secret(1, 1), &it)), [Lacking; 3]);
    }

    #[test]
    fn no_anchor_can_be_invented_and_a_new_hot_key_changes_nothing() {
        let mut store = History::default();
        let (anchor, copy) = (advance(&mut store, 1), store.clone());
        for forged in [
            Anchor { run: 2, ..anchor },
            Anchor { count: 2, ..anchor },
            Anchor { latest_call_ms: 6, ..anchor },
        ] {
            assert_eq!(store.judge(secret(1, 1), &forged), Foreign);
        }
        let later = advance(&mut store, 1);
        assert_eq!(copy.judge(secret(1, 2), &later), Lacking);
        assert_eq!(copy.judge(secret(2, 1), &later), Foreign, "a restored backup is a new store");
    }

    #[test]
    fn a_store_of_many_runs_stays_small_and_contains_its_first_anchor() {
        let mut store = History::default();
        let anchors = Vec::from_iter((0..1000).map(|writer| advance(&mut store, writer)));
        assert!(anchors.iter().all(|it| store.judge(secret(1, 1), it) == Contained));
        assert_eq!(store.runs.len(), MAX_RUNS);
    }
}
