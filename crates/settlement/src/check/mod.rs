//! All the checks of a transaction that need no state, and so nearly all of its cost.
//!
//! A proof is reduced to the root that it leads to and the leaf that it shows, which the book
//! later compares with the root that was posted. So a claim of 29 KB is 2 KB by the time it is
//! logged and queued.

mod disputes;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Epoch, Height, HubId, LedgerId, Node, Proof, ProviderId,
    PublicKey, Root,
    ledger::{
        Action, Answer, BadRow, Body, ClaimRow, Demand, Failure, MAX_ROWS, MAX_TRANSACTION,
        Rejection, Transaction, TransactionId, addresses_fit,
    },
};
use meterline_sumtree::Leaf;
use meterline_verify::Key;

use self::disputes::{About, account_leaf};
pub(crate) use self::disputes::{Charge, Presented, Shows, Side};

/// A transaction that its sender signed for this ledger.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Checked {
    pub(crate) id: TransactionId,
    pub(crate) sender: PublicKey,
    pub(crate) expires: Height,
    /// Its size as it was sent.
    pub(crate) bytes: u32,
    pub(crate) operation: Operation,
}

/// An action with its keys tested and its proofs reduced.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Operation(pub(crate) Op);

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) enum Op {
    /// It fails whatever the state, but it was signed, so it still takes its place in a block.
    Doomed(Failure),
    Transfer {
        to: PublicKey,
        amount: Amount,
    },
    RegisterHub {
        addresses: Vec<String>,
        bond: Amount,
    },
    RegisterProvider,
    OpenAccount {
        hub: HubId,
        signer: PublicKey,
        deposit: Amount,
    },
    Deposit {
        account: AccountId,
        amount: Amount,
    },
    RequestWithdrawal {
        account: AccountId,
        amount: Amount,
    },
    PostRoot(Box<Root>),
    Claim {
        provider: ProviderId,
        rows: Vec<Earned>,
    },
    Withdraw {
        account: AccountId,
        epoch: Epoch,
        leaf: Shown<AccountLeaf>,
    },
    Freeze {
        hub: HubId,
    },
    Challenge {
        hub: HubId,
        charge: Box<Charge>,
    },
    Demand {
        demand: Demand,
        pages: u32,
    },
    /// The answer stays whole, since its purpose is to be read.
    Answer {
        demand: Demand,
        page: u32,
        shows: Box<Shows>,
        answer: Arc<Answer>,
    },
    Present {
        hub: HubId,
        hub_key: PublicKey,
        provider: ProviderId,
        rows: Vec<Result<Presented, BadRow>>,
    },
    Refund {
        account: AccountId,
        leaf: Shown<AccountLeaf>,
    },
    Compensate {
        hub: HubId,
        provider: ProviderId,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Earned {
    pub hub: HubId,
    pub epoch: Epoch,
    pub earned: Shown<Amount>,
}

/// What a proof shows, and the one tree under which it does. `None` if it shows nothing.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct Shown<T>(Option<(Node, T)>);

impl<T: Copy> Shown<T> {
    fn by<L: Leaf>(proof: &Proof<L>, key: u32, read: impl Fn(Option<&L>) -> Option<T>) -> Self {
        Self(proof.walk(key).ok().and_then(|(top, leaf)| Some((top, read(leaf)?))))
    }

    pub fn under(&self, tree: &Node) -> Option<T> {
        self.0.filter(|(top, _)| top == tree).map(|(_, shown)| shown)
    }
}

/// Checks an encoded transaction's size, ledger and signature (R6, R10).
pub fn check(this: LedgerId, bytes: &[u8]) -> Result<Checked, Rejection> {
    if bytes.len() > MAX_TRANSACTION {
        return Err(Rejection::TooLarge);
    }
    let Transaction { body, signature } =
        borsh::from_slice(bytes).map_err(|_| Rejection::Malformed)?;
    let Body { ledger, sender, expires, action, .. } = body;
    let rows = match &action {
        Action::Claim { rows, .. } => rows.len(),
        Action::Present { rows, .. } => rows.len(),
        _ => 0,
    };
    if rows > MAX_ROWS {
        return Err(Rejection::TooLarge);
    }
    if ledger != this {
        return Err(Rejection::WrongLedger { this });
    }
    // A value has one encoding, so there is no need to encode the body again.
    let id = TransactionId::of(&bytes[..bytes.len() - signature.0.len()]);
    if !sender.verifies(&id.message(), &signature) {
        return Err(Rejection::BadSignature);
    }
    let operation = Operation::of(ledger, sender, action);
    Ok(Checked { id, sender, expires, bytes: bytes.len() as u32, operation })
}

pub(crate) fn is_weak(key: &PublicKey) -> bool {
    Key::prepare(&key.0).is_none()
}

impl Operation {
    /// For an operation that is not from a hub. An answer is the one kind that is still large
    /// once checked, and there is no need to keep one that must fail.
    pub(crate) fn shed_answer(&mut self) {
        if let Op::Answer { .. } = self.0 {
            self.0 = Op::Doomed(Failure::NotHub);
        }
    }

    /// For a `sender` who is known to have signed `action`.
    pub fn of(ledger: LedgerId, sender: PublicKey, action: Action) -> Self {
        let about = |hub| About { ledger, hub };
        Self(match action {
            Action::RegisterHub { .. } | Action::RegisterProvider if is_weak(&sender) => {
                Op::Doomed(Failure::WeakKey)
            }
            Action::OpenAccount { signer, .. } if is_weak(&sender) || is_weak(&signer) => {
                Op::Doomed(Failure::WeakKey)
            }
            Action::RegisterHub { addresses, .. } if !addresses_fit(&addresses) => {
                Op::Doomed(Failure::BadAddresses)
            }
            Action::Transfer { to, amount } => Op::Transfer { to, amount },
            Action::RegisterHub { addresses, bond } => Op::RegisterHub { addresses, bond },
            Action::RegisterProvider => Op::RegisterProvider,
            Action::OpenAccount { hub, signer, deposit } => {
                Op::OpenAccount { hub, signer, deposit }
            }
            Action::Deposit { account, amount } => Op::Deposit { account, amount },
            Action::RequestWithdrawal { account, amount } => {
                Op::RequestWithdrawal { account, amount }
            }
            Action::PostRoot(root) => Op::PostRoot(Box::new(root)),
            Action::Claim { provider, rows } => {
                let reduce = |ClaimRow { hub, epoch, proof }| {
                    let earned = Shown::by(&proof, provider.0, |leaf| Some(leaf?.earned()));
                    Earned { hub, epoch, earned }
                };
                Op::Claim { provider, rows: rows.into_iter().map(reduce).collect() }
            }
            Action::Withdraw { account, epoch, proof } => {
                let leaf = Shown::by(&proof, account.index.0, |leaf| leaf.copied());
                Op::Withdraw { account, epoch, leaf }
            }
            Action::Freeze { hub } => Op::Freeze { hub },
            Action::Challenge { hub, evidence } => about(hub).challenge(*evidence),
            Action::Demand { demand, pages } => Op::Demand { demand, pages },
            Action::Answer { demand, page, answer } => {
                about(demand.hub).answer(demand, page, *answer)
            }
            Action::Present { hub, hub_key, provider, proof, rows } => {
                let reduce = |row| about(hub).presented(&hub_key, (provider, &proof), row);
                Op::Present { hub, hub_key, provider, rows: rows.iter().map(reduce).collect() }
            }
            Action::Refund { account, proof } => {
                Op::Refund { account, leaf: account_leaf(&proof, account.index) }
            }
            Action::Compensate { hub, provider } => Op::Compensate { hub, provider },
        })
    }
}
