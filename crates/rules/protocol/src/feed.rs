//! The ledger as one hub sees it: the events that concern that hub, block by block.

use alloc::vec::Vec;
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{AccountIndex, Amount, Epoch, Hash, Height, HubId, ProviderId, PublicKey};

/// The most events in a page, not counting [`Event::Block`]. Genesis alone may hold millions.
pub const MAX_PAGE: usize = 4096;
/// A feed keeps [`Event::RootPosted`] for so many of its hub's newest roots. A validator's refill must
/// end at one of those, so this allows it more than two hours even if a root lands in every block.
pub const KEPT_ROOT_IDS: u32 = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum Event {
    /// The events that follow, up to the next of these, are in this block. A page may span many
    /// blocks, and a validator must know which events lie at or before a root's `seen`. So a page
    /// has one of these before its first event of each block. A cursor's offset does not count them.
    Block {
        height: Height,
    },
    /// Every hub hears of every provider, in the order of their ids.
    ProviderRegistered {
        provider: ProviderId,
        key: PublicKey,
    },
    /// The provider's payee has replaced its hot key. The old key no longer speaks for it (S9).
    ProviderKeyReplaced {
        provider: ProviderId,
        key: PublicKey,
    },
    /// Accounts open in the order of their indexes.
    AccountOpened {
        account: AccountIndex,
        owner: PublicKey,
        signer: PublicKey,
        deposit: Amount,
        /// The account's allowance: the most pairs that it may have (S8).
        pairs: u32,
    },
    Deposited {
        account: AccountIndex,
        amount: Amount,
    },
    /// The account's allowance rises by `pairs`. The ledger keeps the sum within a `u32`.
    PairsBought {
        account: AccountIndex,
        pairs: u32,
    },
    /// The hub must release as much of `amount` as is neither spent nor released.
    WithdrawalRequested {
        account: AccountIndex,
        amount: Amount,
    },
    /// The hub's root is in this block, and so is final.
    RootPosted {
        epoch: Epoch,
        id: Hash,
    },
    /// The hub takes no more accounts or deposits. Its owner may name another successor later.
    Closed {
        successor: Option<HubId>,
    },
    /// The hub has ended, for good.
    Frozen,
    /// The provider has reserved a receipt of this pair, so anyone may have the pair's proof.
    Reserved {
        account: AccountIndex,
        provider: ProviderId,
    },
}

/// A place in a hub's feed: all blocks before `height`, and `offset` events of that one, are behind it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Cursor {
    pub height: Height,
    pub offset: u32,
}

impl Cursor {
    /// The last block behind the cursor, if the cursor stands between two blocks.
    pub fn seen(self) -> Option<Height> {
        self.height.0.checked_sub(1).filter(|_| self.offset == 0).map(Height)
    }
}

/// All the events between two cursors. Only finished blocks are ever paged.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Page {
    pub from: Cursor,
    pub to: Cursor,
    pub events: Vec<Event>,
}
