//! Block 0: who and what a ledger starts with. It holds deposits, but no totals (R10).

use alloc::{
    string::{String, ToString},
    vec::Vec,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::Deserialize;

use super::{Admission, BadTerms, Terms, ValidatorInfo};
use crate::{Amount, Hash, LedgerId, PublicKey, encode};

const MAGIC: [u8; 8] = *b"MLgenes3";
/// Every encoding of the `y` of a point of small order, as its high and its low half.
const SMALL_ORDER: [[u128; 2]; 7] = [
    [0x0, 0x0],
    [0x0, 0x1],
    [0x7fff_ffff_ffff_ffff_ffff_ffff_ffff_ffff, 0xffff_ffff_ffff_ffff_ffff_ffff_ffff_ffec],
    [0x7fff_ffff_ffff_ffff_ffff_ffff_ffff_ffff, 0xffff_ffff_ffff_ffff_ffff_ffff_ffff_ffed],
    [0x7fff_ffff_ffff_ffff_ffff_ffff_ffff_ffff, 0xffff_ffff_ffff_ffff_ffff_ffff_ffff_ffee],
    [0x5fc_536d_8802_38b1_3933_c6d3_05ac_dfd5, 0xf098_eff2_89f4_c345_b027_b2c2_8f95_e826],
    [0x7a03_ac92_77fd_c74e_c6cc_392c_fa53_202a, 0xf67_100d_760b_3cba_4fd8_4d3d_706a_17c7],
];

/// A ledger's first state. Hubs, providers and accounts are numbered by their places here, and
/// nothing here pays a fee.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Genesis {
    /// A random number, so that two ledgers that start alike have different ids. Or [`Self::UNDRAWN`].
    pub salt: u64,
    /// The key that admits hubs. It has no power over a hub that exists.
    pub admin: PublicKey,
    pub terms: Terms,
    /// The money on each key. The accounts' deposits are further money.
    pub balances: Vec<(PublicKey, Amount)>,
    pub providers: Vec<GenesisProvider>,
    pub validators: Vec<ValidatorInfo>,
    pub hubs: Vec<GenesisHub>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisProvider {
    pub key: PublicKey,
    pub payee: PublicKey,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisHub {
    pub admission: Admission,
    pub accounts: Vec<GenesisAccount>,
}

/// An account that exists from the start. Its keys get no full test for weakness, because for
/// millions of accounts that would take minutes at every start. See [`Genesis::forgeable_key`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GenesisAccount {
    pub owner: PublicKey,
    pub signer: PublicKey,
    pub deposit: Amount,
    /// Its allowance of pairs.
    pub pairs: u32,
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
    /// A ledger with this salt replaces it by a random one at its first start, and has no id until
    /// then. So each founding from copies of its files is another network.
    pub const UNDRAWN: u64 = u64::MAX;

    /// A ledger with default terms, no money and no parties.
    pub fn empty(admin: PublicKey) -> Self {
        Self {
            salt: 0,
            admin,
            terms: Terms::default(),
            balances: Vec::new(),
            providers: Vec::new(),
            validators: Vec::new(),
            hubs: Vec::new(),
        }
    }

    /// A key of some account that is of small order, so that anyone can sign for it.
    pub fn forgeable_key(&self) -> Option<PublicKey> {
        let accounts = self.hubs.iter().flat_map(|hub| &hub.accounts);
        accounts.flat_map(|it| [it.owner, it.signer]).find(|key| {
            let mut y = key.0;
            y[31] &= 0x7f;
            let halves = y.as_chunks().0.iter().rev().copied().map(u128::from_le_bytes);
            SMALL_ORDER.iter().any(|it| halves.clone().eq(*it))
        })
    }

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
