//! Why a payer or a provider could not do what it was asked.

use meterline_protocol::{AccountId, Amount, Epoch, Height, HubId, PublicKey, Refusal};

use crate::{Trouble, ledger};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Ledger(#[from] ledger::Error),
    #[error("no validator of hub {hub} gave a proof ({why}): try again, or add a proof source")]
    NoProof { hub: HubId, why: String },
    #[error("hub {0} has posted no root yet: wait for its first")]
    NoRoot(HubId),
    #[error("the provider's earnings go to {0}: register a new hot key to have another payee")]
    WrongPayee(PublicKey),
    #[error(
        "at most {most} can be deposited, so that the owner keeps money for fees: deposit less, \
         or transfer money to the owner's key first"
    )]
    FeeReserve { most: Amount },
    #[error(
        "{pairs} reserved receipts of hub {hub} are still due, since the hot key keeps its last \
         fees for presenting: transfer money to it, or leave them to their payers' refunds"
    )]
    FeesKept { hub: HubId, pairs: usize },
    #[error("hub {hub}: {trouble}")]
    Hub { hub: HubId, trouble: Trouble },
    /// Its `refusal` of one copy of a voucher says nothing of an earlier copy.
    #[error(
        "hub {hub} can no longer tell whether it took this payment, so do not ask it again ({refusal})"
    )]
    Inconclusive { hub: HubId, refusal: Refusal },
    #[error("the ledger knows no hub {0}: list the hubs to find its id")]
    UnknownHub(HubId),
    #[error("the ledger knows no account {0}: check its id, or open it first")]
    UnknownAccount(AccountId),
    #[error("key {0} owns no account: open one with a first deposit")]
    NoAccount(PublicKey),
    #[error("key {0} is no provider's: register it first, or use the key that has replaced it")]
    NotRegistered(PublicKey),
    #[error(
        "this provider's hot key has been replaced by {0}, and only that can take payments and \
         present receipts: start again with it, and with the same store"
    )]
    KeyReplaced(PublicKey),
    #[error("the account's signer is {0}: use that key to sign")]
    WrongSigner(PublicKey),
    #[error("only {left} may still be signed for: top up the deposit, or raise the budget")]
    OverBudget { left: Amount },
    #[error("hub {0} is posting roots, so it cannot be frozen: claim or withdraw as usual")]
    Alive(HubId),
    #[error(
        "hub {hub} is down or out of reach: wait for it, or exit once it can be frozen, from block \
         {from}"
    )]
    Down { hub: HubId, from: Height },
    #[error("hub {0} has its fill of receipts that are not final: try again after its next root")]
    AtCap(HubId),
    #[error("hub {hub} dated a receipt in epoch {epoch}, far ahead of its roots: do not serve yet")]
    Implausible { hub: HubId, epoch: Epoch },
    #[error("hub {0} is frozen: present receipts and take refunds on the ledger")]
    Frozen(HubId),
    #[error("hub {0} has rules for as many parties as it can hold: reset some first")]
    TooManyRules(HubId),
    /// The request is on the ledger, so making it again would withdraw twice as much.
    #[error("the withdrawal is requested, and not known to be paid ({why}): collect it later")]
    Uncollected { why: Box<Error> },
    #[error(
        "the move has begun, and is not finished ({why}): run it again, to the same hub or another"
    )]
    MovePending { why: Box<Error> },
    #[error(
        "a withdrawal of everything from account {0}, or a move to another hub, has taken this \
         move's place: `statement` shows where the money is"
    )]
    Overtaken(AccountId),
}

impl Error {
    /// Whether the call has moved money, or may yet, so that it must not be taken for a failure (R3).
    pub fn is_unknown(&self) -> bool {
        matches!(
            self,
            Self::Ledger(ledger::Error::Undecided(_))
                | Self::Uncollected { .. }
                | Self::MovePending { .. }
                | Self::Overtaken(_)
        )
    }

    pub(crate) fn at(hub: HubId) -> impl Fn(Trouble) -> Self {
        move |trouble| Self::Hub { hub, trouble }
    }

    pub(crate) fn nonsense(hub: HubId, what: &str) -> Self {
        Self::Hub { hub, trouble: Trouble::nonsense(what) }
    }

    pub(crate) fn off_topic(hub: HubId) -> Self {
        Self::nonsense(hub, "an answer to another question")
    }
}
