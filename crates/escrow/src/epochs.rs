//! An epoch's way from open to claimable.
//!
//! ```text
//! open --Seal--> sealed --Computed by a majority--> agreed --RootPosted--> posted --RootFinal--> claimable
//! ```
//!
//! A seal waits until the root before it is posted. So there is never a queue of roots: a hub
//! that cannot reach the ledger just has a long epoch.

use std::mem::take;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, ProviderId, Root,
};

use crate::{Changes, Escrow, Head};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Epochs {
    /// The epoch that new receipts go into.
    pub open: Epoch,
    /// The seal of the epoch before that. Its epoch is 0 until the first.
    pub seal: Seal,
    /// What each replica has computed for that seal.
    attested: Vec<(u8, Root)>,
    /// The newest root seen in a block, its id, and the date of its seal.
    pub posted: Epoch,
    posted_id: Hash,
    posted_sealed_at_ms: u64,
    /// The newest final root.
    pub claimable: Epoch,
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
}

impl Default for Epochs {
    fn default() -> Self {
        Self {
            open: Epoch(1),
            seal: Seal::default(),
            attested: Vec::new(),
            posted: Epoch(0),
            posted_id: Hash::default(),
            posted_sealed_at_ms: 0,
            claimable: Epoch(0),
        }
    }
}

impl Epochs {
    /// The newest seal's root, once a majority of `replicas` has computed the same one (R8).
    pub fn agreed(&self, replicas: usize) -> Option<&Root> {
        let roots = || self.attested.iter().map(|(_, root)| root);
        roots().find(|root| roots().filter(|other| other == root).count() > replicas / 2)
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

    /// Returns whether the root is ours.
    pub(crate) fn note_posted(&mut self, epoch: Epoch, id: Hash) -> bool {
        let ours =
            epoch == self.seal.epoch && self.attested.iter().any(|(_, root)| root.id() == id);
        if ours {
            (self.posted, self.posted_id, self.posted_sealed_at_ms) = (epoch, id, self.seal.at_ms);
        }
        ours
    }
}

impl Head {
    /// Whether the open epoch can be sealed now. A root must not end in the middle of a block.
    pub fn can_seal(&self) -> bool {
        !self.frozen && self.epochs.posted == self.epochs.seal.epoch && self.cursor.seen().is_some()
    }

    /// The date from which the hub must return no receipt (R14).
    pub fn lease_ends_ms(&self) -> u64 {
        match self.epochs.posted {
            Epoch(0) => 0,
            _ if self.frozen => 0,
            _ => self.epochs.posted_sealed_at_ms.saturating_add(self.terms.lease_ms),
        }
    }
}

impl Escrow {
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
        (epochs.open, epochs.seal, epochs.attested) = (epoch.next(), seal, Vec::new());
        self.head.record([epoch.0.into(), self.changed_pairs.count().into()]);
        Some(Sealed {
            seal,
            accounts: take(&mut self.changed_accounts),
            pairs: take(&mut self.changed_pairs),
        })
    }
}
