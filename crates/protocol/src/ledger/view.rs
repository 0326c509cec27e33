//! What anyone can look up, as of the end of some block.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Header, Terms};
use crate::{AccountId, Amount, Height, HubId, ProviderId, PublicKey, Root};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HubInfo {
    pub id: HubId,
    pub key: PublicKey,
    pub addresses: Vec<String>,
    pub bond: Amount,
    /// All that was ever deposited at it.
    pub deposited: Amount,
    /// What is left of that after payouts (R9).
    pub pool: Amount,
    pub accounts: u32,
    pub newest: Option<PostedRoot>,
    pub newest_final: Option<PostedRoot>,
    /// The block that froze it.
    pub frozen: Option<Height>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PostedRoot {
    pub root: Root,
    pub posted: Height,
    /// The block at whose end it became final.
    pub finalized: Option<Height>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountInfo {
    pub id: AccountId,
    pub owner: PublicKey,
    pub signer: PublicKey,
    /// All that was ever deposited in it.
    pub deposited: Amount,
    /// All that its owner was ever paid back.
    pub withdrawn: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProviderInfo {
    pub id: ProviderId,
    pub key: PublicKey,
    /// What its claims were ever paid, for each hub that has paid it, in the order of hubs.
    pub paid: Vec<(HubId, Amount)>,
}

impl ProviderInfo {
    pub fn paid_by(&self, hub: HubId) -> Amount {
        self.paid.iter().find(|(payer, _)| *payer == hub).map_or(Amount::ZERO, |(_, paid)| *paid)
    }
}

/// One replica's view of the ledger. It may lag.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Status {
    pub replica: u8,
    pub leader: Option<u8>,
    pub serving: bool,
    /// The replicas that it waits for at the restart gate (R7).
    pub waiting_for: Vec<u8>,
    pub newest: Header,
    pub queued: Queued,
    pub providers: u32,
    pub terms: Terms,
}

/// How many transactions wait for a block, in each class (R10).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Queued {
    /// Roots and answers from hubs, and proofs that one has lied.
    pub hubs: u32,
    pub disputes: u32,
    pub ordinary: u32,
    pub claims: u32,
}
