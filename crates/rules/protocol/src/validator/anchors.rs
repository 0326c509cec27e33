//! What a validator keeps for a group of replicas, so that an old copy of that group can be told.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, HubId, LedgerId, PublicKey, SecretKey, Signature, encode};

/// The longest frame of a conversation about anchors.
pub const MAX_FRAME: usize = 512;

/// Names a committed entry of a group's log. The group signs it with the key that all its replicas
/// have, so a validator can withhold one, and cannot invent one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GroupAnchor {
    /// An operator who gives up an anchored history raises this, which voids all earlier anchors.
    pub era: u64,
    /// Only the group's replicas read it.
    pub entry: Vec<u8>,
    pub signature: Signature,
}

/// The ledger's own group has no hub.
pub type Group = (LedgerId, Option<HubId>);

impl GroupAnchor {
    pub fn sign(key: &SecretKey, group: Group, era: u64, entry: Vec<u8>) -> Self {
        Self { signature: key.sign(&message(group, era, &entry)), era, entry }
    }

    pub fn is_signed_by(&self, key: PublicKey, group: Group) -> bool {
        key.verifies(&message(group, self.era, &self.entry), &self.signature)
    }
}

fn message(group: Group, era: u64, entry: &[u8]) -> Vec<u8> {
    encode(&(Domain::GroupAnchor.prefix(), group, era, entry))
}
