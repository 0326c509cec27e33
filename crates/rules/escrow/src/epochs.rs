//! The stages of an epoch, from open to posted.
//!
//! ```text
//! open --Seal--> sealed --Computed by a majority--> agreed --Certified by a quorum--> certified
//!      --RootPosted--> posted, which is final
//! ```
//!
//! A seal waits until the root before it is posted. So there is never a queue of roots: a hub
//! that cannot reach the ledger or a quorum of its validators just has a long epoch.

use std::mem::{replace, take};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Attestation, Epoch, Hash, Height, ProviderId, PublicKey,
    Root, hub::Retirement,
};

use crate::{Changes, Escrow, Head, Terms, pairs::Snapshot};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Epochs {
    /// The epoch that new receipts go into.
    pub open: Epoch,
    /// The seal of the epoch before that. Its epoch is 0 until the first.
    pub seal: Seal,
    /// The seal before that one.
    pub(crate) seal_before: Seal,
    /// What each replica has computed for the newest seal.
    attested: Vec<(u8, Root)>,
    /// The validators' signatures on the newest seal's root, at most one from each.
    signatures: Vec<Attestation>,
    /// The newest root seen in a block, its id, and the date of its seal.
    pub posted: Epoch,
    posted_id: Hash,
    posted_sealed_at_ms: u64,
}

/// The end of an epoch: all of its root that is not a tree.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    pub epoch: Epoch,
    pub at_ms: u64,
    pub previous: Hash,
    pub seen: Height,
    /// What the root must add up to.
    pub deposited: Amount,
    pub accounts: u32,
}

/// A seal, with the leaves that differ from those at the seal before.
pub struct Sealed {
    pub seal: Seal,
    pub accounts: Changes<AccountIndex, AccountLeaf>,
    pub pairs: Changes<(ProviderId, AccountIndex), Amount>,
    /// More changed pairs, only in the first seal after a restore. Its root is on the ledger
    /// already, so validators need none of them.
    pub(crate) idle: Snapshot,
}

impl Sealed {
    /// How many pairs' leaves must be hashed.
    pub fn pair_count(&self) -> u32 {
        self.pairs.count() + self.idle.count()
    }

    pub(crate) fn empty(seal: Seal) -> Self {
        Self {
            seal,
            accounts: Changes::default(),
            pairs: Changes::default(),
            idle: Snapshot::default(),
        }
    }
}

impl Default for Epochs {
    fn default() -> Self {
        Self {
            open: Epoch(1),
            seal: Seal::default(),
            seal_before: Seal::default(),
            attested: Vec::new(),
            signatures: Vec::new(),
            posted: Epoch(0),
            posted_id: Hash::default(),
            posted_sealed_at_ms: 0,
        }
    }
}

impl Epochs {
    /// The newest seal's root, once a majority of `voters` has computed the same one (R8).
    pub fn agreed(&self, voters: &[u8]) -> Option<&Root> {
        let roots = || self.attested.iter().filter(|(by, _)| voters.contains(by)).map(|it| &it.1);
        roots().find(|root| roots().filter(|other| other == root).count() > voters.len() / 2)
    }

    /// What each replica has computed for the newest seal.
    pub fn computed(&self) -> impl Iterator<Item = &Root> {
        self.attested.iter().map(|(_, root)| root)
    }

    pub fn attested_by(&self, replica: u8) -> Option<&Root> {
        self.attested.iter().find(|(by, _)| *by == replica).map(|(_, root)| root)
    }

    /// A replica cannot take its word back, since the root may be on its way to the ledger.
    pub(crate) fn attest(&mut self, replica: u8, root: &Root) {
        if root.epoch == self.seal.epoch && self.attested_by(replica).is_none() {
            self.attested.push((replica, *root));
        }
    }

    pub fn is_signed_by(&self, validator: PublicKey) -> bool {
        self.signatures.iter().any(|attestation| attestation.key == validator)
    }

    /// Keeps a signature only if the ledger would count it. One that the ledger rejects would fail
    /// every transaction that carried it, and could never be replaced.
    pub(crate) fn certify(&mut self, terms: &Terms, root: &Root, attestation: &Attestation) {
        let is_ours = self.attested.iter().any(|(_, attested)| attested == root);
        let is_needed = terms.has_signer(attestation.key) && !self.is_signed_by(attestation.key);
        if is_ours && is_needed && attestation.verifies(&root.message()) {
            self.signatures.push(*attestation);
        }
    }

    /// Drops the signature of a validator that has been replaced.
    pub(crate) fn follow_validators(&mut self, terms: &Terms) {
        self.signatures.retain(|attestation| terms.has_signer(attestation.key));
    }

    /// Returns whether the root is ours.
    pub(crate) fn note_posted(&mut self, epoch: Epoch, id: Hash) -> bool {
        let ours =
            epoch == self.seal.epoch && self.attested.iter().any(|(_, root)| root.id() == id);
        if ours {
            self.posted = epoch;
            self.posted_id = id;
            self.posted_sealed_at_ms = self.seal.at_ms;
        }
        ours
    }
}

impl Head {
    /// Whether the open epoch can be sealed now. A root must not end in the middle of a block.
    pub fn can_seal(&self) -> bool {
        let last_root_landed = self.epochs.posted == self.epochs.seal.epoch;
        !self.has_ended() && last_root_landed && self.cursor.seen().is_some()
    }

    /// Whether the hub will never again return a receipt or post a root.
    pub fn has_ended(&self) -> bool {
        self.frozen || self.foreign_root.is_some()
    }

    /// The root that waits for signatures or for a block. Validators sign one root for each epoch,
    /// so they are offered only the one that a majority of `voters` computed (S3).
    pub fn unposted_root(&self, voters: &[u8]) -> Option<Root> {
        let root = self.epochs.agreed(voters)?;
        (root.epoch > self.epochs.posted && !self.has_ended()).then_some(*root)
    }

    /// The validators' signatures on the newest seal's root, once the ledger would accept them.
    pub fn quorum_signatures(&self) -> Option<&[Attestation]> {
        let current = self.terms.validators.iter().map(|validator| validator.key);
        let is_enough =
            self.is_signed_by_quorum_of(current) || self.completes_replacement() == Some(true);
        is_enough.then_some(&self.epochs.signatures)
    }

    /// Whether those signatures would put a replacement into effect, or `None` if none is due.
    pub fn completes_replacement(&self) -> Option<bool> {
        let pending = self.terms.replacement.as_ref().filter(|it| it.due <= self.cursor.height)?;
        let next = self.terms.signers().map(|validator| validator.key);
        Some(self.is_signed_by_quorum_of(next.filter(|key| *key != pending.old)))
    }

    fn is_signed_by_quorum_of(&self, validators: impl Iterator<Item = PublicKey>) -> bool {
        validators.filter(|key| self.epochs.is_signed_by(*key)).count() >= self.terms.quorum.into()
    }

    pub fn retirement(&self) -> Retirement {
        match (self.closed, self.last_intake_epoch) {
            (None, _) => Retirement::Open,
            (Some(_), None) => Retirement::Closed,
            (Some(_), Some(last)) if self.epochs.posted < last => Retirement::Draining,
            (Some(_), Some(_)) => Retirement::Drained,
        }
    }

    /// The date from which the hub must return no receipt (R14).
    pub fn lease_ends_ms(&self) -> u64 {
        match self.epochs.posted {
            Epoch(0) => 0,
            _ if self.has_ended() => 0,
            _ => self.epochs.posted_sealed_at_ms.saturating_add(self.terms.lease_ms),
        }
    }
}

impl Escrow {
    /// Stops intake, but only at a closed hub. Otherwise the ledger would go on taking deposits
    /// that could never be spent.
    pub(crate) fn drain(&mut self) {
        if self.head.retirement() == Retirement::Closed {
            self.head.last_intake_epoch = Some(self.head.epochs.open);
        }
    }

    /// Takes constant time, however much has changed.
    pub(crate) fn seal(&mut self, epoch: Epoch, at_ms: u64) -> Option<Sealed> {
        if epoch != self.head.epochs.open || !self.head.can_seal() {
            return None;
        }
        let seal = Seal {
            epoch,
            at_ms,
            previous: self.head.epochs.posted_id,
            seen: self.head.cursor.seen()?,
            deposited: self.head.deposited,
            accounts: self.accounts.len(),
        };
        let epochs = &mut self.head.epochs;
        epochs.open = epoch.next();
        epochs.seal_before = replace(&mut epochs.seal, seal);
        epochs.attested.clear();
        epochs.signatures.clear();
        self.head.record([epoch.0.into(), self.changed_pairs.count().into()]);
        self.pairs.note_sealed();
        Some(Sealed {
            seal,
            accounts: take(&mut self.changed_accounts),
            pairs: take(&mut self.changed_pairs),
            idle: Snapshot::default(),
        })
    }
}
