//! What anyone can look up, as of the end of some block.

use alloc::{string::String, vec::Vec};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Header, PendingReplacement, Terms, ValidatorInfo};
use crate::{
    AccountId, Amount, Epoch, Height, HubId, ProviderId, PublicKey, Root, relay::RelayInfo,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct HubInfo {
    pub id: HubId,
    /// The hot key.
    pub key: PublicKey,
    /// The cold key.
    pub owner: PublicKey,
    pub addresses: Vec<String>,
    pub relays: Vec<RelayInfo>,
    /// The validators in force. A quorum of them has signed the newest root.
    pub validators: Vec<ValidatorInfo>,
    pub quorum: u8,
    /// How many replacements of a validator have been announced, the pending one included.
    pub replacements: u32,
    pub pending_replacement: Option<PendingReplacement>,
    pub max_pairs: u32,
    /// The block that admitted it.
    pub admitted: Height,
    /// All that was ever deposited at it.
    pub deposited: Amount,
    /// What is left of that after payouts (R9).
    pub pool: Amount,
    pub accounts: u32,
    pub newest: Option<PostedRoot>,
    pub closed: Option<Closed>,
    /// The block that froze it.
    pub frozen: Option<Height>,
    /// Whether it is frozen, and no more receipts can be presented.
    pub window_closed: bool,
}

impl HubInfo {
    /// Whether the hub's window has closed and its pool is empty, so that it will pay nothing more.
    pub fn has_paid_out(&self) -> bool {
        self.window_closed && self.pool == Amount::ZERO
    }

    /// The epoch of its newest root, or 0 if it has posted none.
    pub fn newest_epoch(&self) -> Epoch {
        self.newest.map_or(Epoch(0), |newest| newest.root.epoch)
    }

    /// The first block in which anyone may freeze the hub, unless it posts a newer root (S6).
    pub fn silent_from(&self, terms: &Terms) -> Height {
        terms.silent_from(self.admitted, self.newest)
    }
}

/// The state of a hub that its owner has closed to new accounts and deposits (S6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Closed {
    /// The hub to which its owner suggests that payers move.
    pub successor: Option<HubId>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct PostedRoot {
    pub root: Root,
    /// The block that holds it. A root is final from that block on.
    pub posted: Height,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AccountInfo {
    pub id: AccountId,
    pub owner: PublicKey,
    pub signer: PublicKey,
    /// The block that opened it.
    pub opened: Height,
    /// All that was ever deposited in it.
    pub deposited: Amount,
    /// All that its owner was ever paid back.
    pub withdrawn: Amount,
    /// Its allowance: the most pairs that it may have (S8).
    pub pairs: u32,
    /// How many withdrawals its owner has requested.
    pub requests: u64,
    /// How far into `withdrawn` the payouts reach that moves have deposited at other hubs.
    pub moved: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct ProviderInfo {
    pub id: ProviderId,
    /// The hot key, with which it connects to hubs and validators.
    pub key: PublicKey,
    /// The cold key, to which its earnings are paid (S9).
    pub payee: PublicKey,
    /// What its claims were ever paid, for each hub that has paid it, in the order of hubs.
    pub paid: Vec<(HubId, Amount)>,
    /// The store that counts all its payments (S5), if it has named one.
    pub store: Option<u64>,
    /// The store that was named last, even if that name has been removed.
    pub last_store: Option<StorePosition>,
}

/// How far a provider's store has come. A copy of that store with a lower position is an old one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct StorePosition {
    pub store: u64,
    /// It rises when the store moves to another machine.
    pub generation: u64,
    /// How many records its log has had.
    pub records: u64,
}

impl StorePosition {
    /// Whether the ledger's `last` position is that of a copy which has come further.
    pub fn is_behind(self, last: Option<Self>) -> bool {
        last.is_some_and(|last| last.store == self.store && self < last)
    }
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
    /// The replicas that it waits for at the restart barrier (R7).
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
    /// Roots that their hubs' hot keys sent.
    pub roots: u32,
    /// Freezes, fraud proofs and presented receipts.
    pub exits: u32,
    pub ordinary: u32,
    pub claims: u32,
}
