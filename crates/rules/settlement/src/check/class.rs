//! The classes by which transactions share a block (R10).

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{HubId, ledger::Action};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) enum TxClass {
    /// A root that its hub's hot key sent.
    Root(HubId),
    /// Freezes, fraud proofs and presented receipts, which may have a deadline.
    Exit,
    Ordinary,
    /// Claims, withdrawals and refunds. They have no deadline, and they come in floods.
    Payout,
}

impl TxClass {
    /// The class that an action asks for. A root keeps its class only if the hot key sent it.
    pub fn of(action: &Action) -> Self {
        match action {
            Action::PostRoot { root, .. } => Self::Root(root.hub),
            Action::Freeze { .. }
            | Action::ProveFraud(_)
            | Action::Present { .. }
            | Action::Reserve { .. } => Self::Exit,
            Action::Claim { .. }
            | Action::Withdraw { .. }
            | Action::Refund { .. }
            | Action::RepayFromFloat { .. }
            | Action::Settle { .. } => Self::Payout,
            _ => Self::Ordinary,
        }
    }
}
