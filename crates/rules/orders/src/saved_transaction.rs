//! How a store's format holds a refund's transaction.
//!
//! That format knows no `Repay`, and during an upgrade an instance of release 0.2.0 would condemn the
//! whole database for one. So it is saved as text inside another transaction, which is for ever too
//! early. Such an instance can neither pay that nor take it for unpaid.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Height, encode,
    ledger::{Action, Body, Transaction},
};

const NEVER: Height = Height(u64::MAX);

pub fn write(transaction: &Transaction, to: &mut impl io::Write) -> io::Result<()> {
    let &Transaction { ref body, signature } = transaction;
    if !matches!(body.action, Action::Repay { .. }) {
        return transaction.serialize(to);
    }
    let address = encode(transaction).into_iter().map(char::from).collect();
    let action = Action::RegisterValidator { address, proof_address: String::new() };
    Transaction { body: Body { expires: NEVER, action, ..*body }, signature }.serialize(to)
}

pub fn read(from: &mut impl io::Read) -> io::Result<Transaction> {
    let saved = Transaction::deserialize_reader(from)?;
    match &saved.body {
        Body { expires: NEVER, action: Action::RegisterValidator { address, .. }, .. } => {
            borsh::from_slice(&Vec::from_iter(address.chars().map(|it| it as u8)))
        }
        _ => Ok(saved),
    }
}
