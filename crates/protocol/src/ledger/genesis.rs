//! Block 0: who and what a ledger starts with. It holds deposits, but no totals (R10).

use borsh::{BorshDeserialize, BorshSerialize};

use super::{BadTerms, Terms};
use crate::{Amount, Hash, LedgerId, PublicKey, encode};

const MAGIC: [u8; 8] = *b"MLgenes2";

/// Hubs, providers and accounts are numbered by their places here.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Genesis {
    /// Random, so that two ledgers that start alike have different ids.
    pub salt: u64,
    pub terms: Terms,
    /// Bonds and deposits are money besides these.
    pub balances: Vec<(PublicKey, Amount)>,
    pub providers: Vec<PublicKey>,
    pub hubs: Vec<GenesisHub>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisHub {
    /// Signs the hub's receipts and roots, and is its replicas' TLS key towards clients.
    pub key: PublicKey,
    /// Where its replicas take clients: `host:port`.
    pub addresses: Vec<String>,
    pub bond: Amount,
    pub accounts: Vec<GenesisAccount>,
}

/// Its keys are not tested for weakness, which for millions would take minutes at every start.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisAccount {
    pub owner: PublicKey,
    pub signer: PublicKey,
    pub deposit: Amount,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadGenesis {
    #[error("this is not a genesis file of this version: check the path")]
    NotGenesis,
    #[error("the genesis file is damaged ({0}): copy it again")]
    Damaged(String),
    #[error("the genesis file's windows do not fit: {0}")]
    Terms(#[from] BadTerms),
    #[error("the money in the genesis file adds up to more than 2^64 - 1 units")]
    TooMuchMoney,
    #[error("the genesis file's entry for key {key} is refused: {failure}")]
    Entry { key: PublicKey, failure: super::Failure },
}

impl Genesis {
    /// The contents of a genesis file.
    pub fn to_bytes(&self) -> Vec<u8> {
        encode(&(MAGIC, self))
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, BadGenesis> {
        let body = bytes.strip_prefix(&MAGIC).ok_or(BadGenesis::NotGenesis)?;
        borsh::from_slice(body).map_err(|error| BadGenesis::Damaged(error.to_string()))
    }

    /// The start of the file's SHA-256. This hashes the whole file, so keep the result.
    pub fn id(&self) -> LedgerId {
        let hash = Hash::of(&[&self.to_bytes()]);
        LedgerId(*hash.0.first_chunk().expect("a hash is longer than an id"))
    }
}
