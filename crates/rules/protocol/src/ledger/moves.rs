//! The ledger's record of an account's moves between hubs.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::AccountInfo;
use crate::{AccountId, Amount, Domain, HubId, LedgerId, Signature, encode_array};

/// The most moves in a provider's answer. A wallet that is further behind goes on with its next call.
pub const MAX_MOVES: usize = 4;

/// For how many seconds wallets follow a move. They cannot see the ledger, so until then they also follow
/// one that a later move has undone.
pub const MOVE_LIFE_S: u32 = 30 * 86_400;

/// What an owner signs to say that the account `to` takes the place of `from`.
pub fn move_message(ledger: LedgerId, from: AccountId, to: AccountId, expires: u32) -> [u8; 29] {
    encode_array(&(Domain::Move.prefix(), ledger, from, to, expires))
}

/// A finished move, which a wallet can check without the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct SignedMove {
    pub to: AccountId,
    /// In Unix seconds. Only wallets read it.
    pub expires: u32,
    /// The owner's, of [`move_message`].
    pub signature: Signature,
}

/// Whether another account has taken this one's place.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Successor {
    None,
    /// By an `OldFinishMove`.
    Undated(AccountId, Signature),
    /// A `Redeposit` has moved its money, and does not say where.
    Unrecorded,
    Signed(SignedMove),
}

/// A move that has begun, and is not finished.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PendingMove {
    pub hub: HubId,
    /// All of the account's `withdrawn` above this is the move's.
    pub since: Amount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Moves {
    pub pending: Option<PendingMove>,
    /// A move into the account clears this, so successors never form a ring.
    pub successor: Successor,
    /// How many of the account's `requests` were those of moves.
    pub requests: u64,
    /// Its `deposited` at the last of them.
    pub emptied: Amount,
    /// The part of its `deposited` that moves have brought from other accounts.
    pub received: Amount,
    /// Whether one of those accounts had been cut off.
    pub inherits_cut_off: bool,
}

impl Moves {
    /// The record of an account that no `BeginMove` or `FinishMove` has named.
    pub fn initial(account: &AccountInfo) -> Self {
        let was_redeposited = account.moved > Amount::ZERO;
        Self {
            pending: None,
            successor: if was_redeposited { Successor::Unrecorded } else { Successor::None },
            requests: account.requests.min(was_redeposited.into()),
            emptied: Amount::ZERO,
            received: Amount::ZERO,
            inherits_cut_off: false,
        }
    }
}

/// An account and its moves, as of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountRecord {
    pub info: AccountInfo,
    pub moves: Moves,
}

impl AccountRecord {
    /// How many of the account's requests were not those of moves.
    pub fn withdrawals(&self) -> u64 {
        self.info.requests.saturating_sub(self.moves.requests)
    }

    /// Whether its owner has asked to withdraw from it, or from one that then moved into it.
    pub fn is_cut_off(&self) -> bool {
        self.withdrawals() > 0 || self.moves.inherits_cut_off
    }

    pub fn takes_top_ups(&self) -> bool {
        let Moves { pending, successor, .. } = self.moves;
        !self.is_cut_off() && pending.is_none() && successor == Successor::None
    }

    pub fn signed_move(&self) -> Option<SignedMove> {
        match self.moves.successor {
            Successor::Signed(signed) => Some(signed),
            Successor::Undated(to, signature) => Some(SignedMove { to, expires: 0, signature }),
            _ => None,
        }
    }

    /// Whether a finished move has emptied it, and nothing was deposited in it since.
    pub fn is_vacant(&self) -> bool {
        self.signed_move().is_some()
            && self.moves.pending.is_none()
            && self.moves.emptied == self.info.deposited
    }

    /// Its deposits, without the money that moves have brought.
    pub fn new_money(&self) -> Amount {
        self.info.deposited.saturating_sub(self.moves.received)
    }
}
