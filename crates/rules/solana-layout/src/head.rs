//! What the program stores besides the book.

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{
    Hash, Height, LedgerId, PublicKey,
    ledger::{Genesis, Terms},
};

use crate::{
    Address, Setup,
    data::{self, Table},
};

/// The ledger's constants, and how far it has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Head {
    pub version: u8,
    pub ledger: LedgerId,
    pub salt: u64,
    pub admin: PublicKey,
    pub terms: Terms,
    pub mint: Address,
    /// The slot of `Initialize`, which is the first of block 1.
    pub first_slot: u64,
    pub slots_per_height: u32,
    /// How many `Fund` and `Execute` have succeeded. By this a mirror knows that it has them all.
    pub sequence: u64,
    /// The slot of the newest of them.
    pub last_slot: u64,
}

impl Head {
    /// The version of the accounts' layout.
    pub const VERSION: u8 = 1;

    pub fn new(program: &Address, setup: &Setup, slot: u64) -> Self {
        let &Setup { cluster, mint, admin, terms, slots_per_height } = setup;
        let salt = Hash::of(&[&cluster, &program.0]).0;
        let head = Self {
            version: Self::VERSION,
            ledger: LedgerId::default(),
            salt: u64::from_le_bytes(*salt.first_chunk().expect("a hash is longer than a salt")),
            admin,
            terms,
            mint,
            first_slot: slot,
            slots_per_height,
            sequence: 0,
            last_slot: slot,
        };
        Self { ledger: head.genesis().id(), ..head }
    }

    /// Decodes the data of the account at [`crate::Seed::Head`].
    pub fn read(data: &[u8]) -> Option<Self> {
        let is_sound = |head: &Self| head.version == Self::VERSION && head.slots_per_height > 0;
        data::read(data, Table::Head).filter(is_sound)
    }

    /// What a mirror's book starts from.
    pub fn genesis(&self) -> Genesis {
        Genesis { salt: self.salt, terms: self.terms, ..Genesis::empty(self.admin) }
    }

    /// The block that `slot` is part of.
    pub fn height_at(&self, slot: u64) -> Height {
        let since = slot.checked_sub(self.first_slot);
        Height(since.map_or(0, |slots| slots / u64::from(self.slots_per_height) + 1))
    }
}

/// Who paid for a mark or a pair, and gets that back from a `Sweep` after block `until`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Rent {
    pub payer: Address,
    pub until: Height,
}

impl Rent {
    /// The payer of the account with this data, if no rule can read it in block `now` or later.
    pub fn due_to(data: &[u8], now: Height) -> Option<Address> {
        let Self { payer, until } = data::read(data, Table::Rent)?;
        let has = |table| data::first(data, table).is_some();
        (now > until && !has(Table::Reserved) && !has(Table::FreeToSettle)).then_some(payer)
    }
}
