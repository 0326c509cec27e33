//! What the program is sent, and what it answers. Both are encoded with Borsh.

use alloc::vec::Vec;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Amount, Height, PublicKey, encode,
    ledger::{Outcome, Rejection, Terms},
};

use crate::Address;

/// An instruction's first account is its payer. The others are found by address, in any order.
///
/// Except in a `Sweep`, the payer must sign, and the instruction must be its transaction's last
/// and not be called by another program. So the transaction's return data is its [`Report`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Instruction {
    /// Founds the ledger, once. The key of the program's own address must sign too.
    Initialize(Setup),
    /// Moves tokens from the payer's token account `from` into the vault, and credits `to`.
    Fund { from: Address, to: PublicKey, amount: Amount },
    /// Executes an encoded Meterline transaction. The payer is its carrier, and earns its fees.
    Execute(Vec<u8>),
    /// Closes those of its accounts whose [`crate::Rent`] is due to the payer, and skips the rest.
    Sweep,
    /// As `Execute`, and the sender also pays for the accounts that [`Report::rented`] counts.
    ExecuteForRent(Vec<u8>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Setup {
    /// The network's genesis hash. With the program's address, it makes the ledger's id unique.
    pub cluster: [u8; 32],
    pub mint: Address,
    pub admin: PublicKey,
    pub terms: Terms,
    /// How many slots make one of Meterline's blocks. They must take at least 2 s.
    pub slots_per_height: u32,
}

/// The return data of every instruction but `Sweep`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Report {
    /// 0 for `Initialize`, and then one more each time.
    pub sequence: u64,
    pub height: Height,
    /// The payer's address, as the key of the balance that gets an `Execute`'s fees.
    pub carrier: PublicKey,
    /// Only an `Execute` has one. A rule's failure is a success to Solana, and keeps the fee.
    pub outcome: Option<Outcome>,
    /// For how many new accounts the sender has paid the carrier a registration fee.
    pub rented: u8,
}

/// Why the program refused an instruction, which then changed nothing. It logs this text and
/// aborts. Only a [`Rejection`] has an error code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fault(pub &'static str);

impl Fault {
    pub const MALFORMED: Self = Self("the instruction does not decode");
    pub const NOT_SIGNED: Self = Self("a signature is missing");
    pub const NOT_LAST: Self = Self("this must be the transaction's own last instruction");
    pub const MISSING_ACCOUNT: Self = Self("an account is missing: list them again");
    pub const REPEATED_ACCOUNT: Self = Self("an account is listed twice");
    pub const READ_ONLY: Self = Self("an account must be writable");
    pub const WRONG_OWNER: Self = Self("an account belongs to the wrong program");
    pub const INITIALIZED: Self = Self("the ledger exists already");
    pub const NOT_INITIALIZED: Self = Self("the ledger does not exist yet");
    pub const BAD_SETUP: Self = Self("the terms do not fit, or the admin's key is weak");
    pub const BAD_FUNDING: Self = Self("the amount is zero, or the key is weak");
    pub const EXECUTED: Self = Self("the transaction was executed before");
    pub const FULL: Self = Self("with more accounts or providers, proofs would not fit");

    /// The custom error of an `Execute` whose transaction is rejected.
    pub fn code(rejection: &Rejection) -> u32 {
        100 + u32::from(encode(rejection)[0])
    }
}
