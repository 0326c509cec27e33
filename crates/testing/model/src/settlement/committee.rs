//! A hub's validators as the ledger lists them, and the replacement of one of them (S1).
//!
//! A replacement has three stages. A quorum approves it, the owner announces it on the ledger, and
//! after the notice it takes effect together with a root that a quorum of the new set has signed.
//! The newest root is therefore always one that a quorum of the listed validators vouched for.

use super::{RootId, Scenario, World};
use crate::Clause;

pub const SEATS: usize = 4;
pub const QUORUM: usize = 3;
/// The founding validators' keys come first, and the rest are for replacements.
pub const KEYS: usize = SEATS + 3;

/// A set of validators' keys.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct KeySet(u8);

impl KeySet {
    pub fn contains(self, key: usize) -> bool {
        self.0 >> key & 1 == 1
    }

    pub fn iter(self) -> impl Iterator<Item = usize> {
        (0..KEYS).filter(move |key| self.contains(*key))
    }

    pub(super) fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub(super) fn with(self, key: usize) -> Self {
        Self(self.0 | 1 << key)
    }

    pub(super) fn without(self, key: usize) -> Self {
        Self(self.0 & !(1 << key))
    }
}

impl FromIterator<usize> for KeySet {
    fn from_iter<I: IntoIterator<Item = usize>>(keys: I) -> Self {
        keys.into_iter().fold(Self::default(), Self::with)
    }
}

impl std::fmt::Debug for KeySet {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

/// A replacement that has been announced, and has not yet taken effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Replacement {
    pub old: u8,
    pub new: u8,
    /// The tick at which its notice ends.
    pub due: u8,
}

/// A quorum's signatures on a replacement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Approval {
    old: u8,
    new: u8,
    expires: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Committee {
    pub seats: [u8; SEATS],
    pub pending: Option<Replacement>,
    pub former: KeySet,
    /// Whether the ledger's addresses lead to the validators.
    pub can_be_found: bool,
}

impl Committee {
    pub(super) fn founding() -> Self {
        let seats = std::array::from_fn(|seat| seat as u8);
        Self { seats, pending: None, former: KeySet::default(), can_be_found: true }
    }

    /// The keys of the validators that follow the hub. A new one follows it during the notice too.
    pub fn serving(&self) -> KeySet {
        let incoming = self.pending.map(|pending| pending.new);
        self.seats.into_iter().chain(incoming).map(usize::from).collect()
    }

    /// The committee after its pending replacement, if the notice has ended.
    pub(super) fn replaced(&self, now: u8) -> Option<Self> {
        let Replacement { old, new, .. } = self.pending.filter(|pending| now >= pending.due)?;
        let seats = self.seats.map(|key| if key == old { new } else { key });
        Some(Self { seats, pending: None, former: self.former.with(old.into()), ..*self })
    }

    pub(super) fn has_quorum(&self, scenario: &Scenario, signers: KeySet) -> bool {
        let mut votes =
            self.seats.iter().filter(|key| signers.contains(usize::from(**key))).count();
        if !scenario.rules.has(Clause::FormerKeysDoNotCount) {
            votes += self.former.iter().filter(|key| signers.contains(*key)).count();
        }
        scenario.rules.passes(Clause::LedgerNeedsQuorum, votes >= QUORUM)
    }
}

impl World {
    /// The keys whose signatures on this root exist. Liars have signed everything.
    pub fn signers(&self, id: RootId) -> KeySet {
        let has_signed = |key: &usize| self.validators[*key].signatures >> id & 1 == 1;
        (0..KEYS).filter(has_signed).fold(self.liars, KeySet::with)
    }

    /// The honest validators that follow the hub.
    pub(super) fn honest_keys(&self) -> impl Iterator<Item = usize> + use<> {
        let liars = self.liars;
        self.ledger.committee.serving().iter().filter(move |key| !liars.contains(*key))
    }

    /// Operators approve a replacement. They never choose a key that a liar is known to hold.
    pub(super) fn approve(&mut self, scenario: &Scenario, old: u8, new: u8) -> bool {
        let chosen_by_operators = !self.liars.contains(new.into());
        let is_approved = self.approval.is_none()
            && scenario.rules.passes(Clause::OperatorsApprove, chosen_by_operators);
        if is_approved {
            self.approval = Some(Approval { old, new, expires: self.ledger.now + 1 });
        }
        is_approved
    }

    /// Whoever holds the owner key sends the approval to the ledger.
    pub(super) fn announce(&mut self, scenario: &Scenario) -> bool {
        let Some(Approval { old, new, expires }) = self.approval else { return false };
        let rules = scenario.rules;
        let ledger = &mut self.ledger;
        let is_accepted = ledger.frozen_at.is_none()
            && ledger.committee.pending.is_none()
            && ledger.committee.seats.contains(&old)
            && rules.passes(Clause::NewKeyIsDistinct, !ledger.committee.seats.contains(&new))
            && rules.passes(Clause::ApprovalExpires, ledger.now < expires);
        if is_accepted {
            let due = ledger.now + scenario.notice();
            ledger.committee.pending = Some(Replacement { old, new, due });
            self.approval = None;
        }
        is_accepted
    }

    /// Nobody guards a key that is not in use and that no unexpired approval names.
    pub(super) fn is_unguarded(&self, key: usize) -> bool {
        let is_about_to_serve = self.approval.is_some_and(|approval| {
            usize::from(approval.new) == key && self.ledger.now < approval.expires
        });
        !self.ledger.committee.serving().contains(key) && !is_about_to_serve
    }

    /// Changes the committee. A validator that is no longer in it deletes the hub's leaves.
    pub(super) fn install(&mut self, committee: Committee) {
        self.ledger.committee = committee;
        for key in (0..KEYS).filter(|key| !committee.serving().contains(*key)) {
            self.validators[key].erase();
        }
    }
}
