//! Numbers that must not be mistaken for each other. None is ever reused.

use alloc::{
    format,
    string::{String, ToString},
};
use core::{fmt, num::ParseIntError, str::FromStr};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

number! {
    /// A hub. The ledger numbers them densely from 0.
    HubId(u16)
}
number! {
    /// A provider. The ledger numbers them densely from 0.
    ProviderId(u32)
}
number! {
    /// An account's place within its hub, dense from 0.
    AccountIndex(u32)
}
number! {
    /// The stretch of a hub's history that one root closes. The first is 1; 0 means none yet.
    Epoch(u32)
}
number! {
    /// A block of the ledger. Genesis is 0.
    Height(u64)
}

impl Epoch {
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("it must be {digits} hex digits")]
pub struct NotHex {
    pub digits: usize,
}

/// Gives a newtype over a byte array its text form: hex, for people and for serde.
macro_rules! hex_text {
    ($name:ident) => {
        impl core::fmt::Display for $name {
            fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl core::fmt::Debug for $name {
            fn fmt(&self, f: &mut core::fmt::Formatter<'_>) -> core::fmt::Result {
                core::fmt::Display::fmt(self, f)
            }
        }

        impl core::str::FromStr for $name {
            type Err = $crate::NotHex;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                let wanted = $crate::NotHex { digits: 2 * size_of::<Self>() };
                hex::FromHex::from_hex(text.trim()).map(Self).map_err(|_| wanted)
            }
        }
    };
}
pub(crate) use hex_text;

/// One ledger, named after its genesis. Every signature covers it, so none is good on another.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct LedgerId(#[serde(with = "hex")] pub [u8; 8]);
hex_text!(LedgerId);

/// A provider's random mark on a submission, by which it tells its own retry from a replay (R4).
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct AttemptId(#[serde(with = "hex")] pub [u8; 8]);
hex_text!(AttemptId);

impl From<u64> for AttemptId {
    fn from(random: u64) -> Self {
        Self(random.to_le_bytes())
    }
}

/// A payer's account, written `hub/index`. It names its hub, so a voucher routes itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct AccountId {
    pub hub: HubId,
    pub index: AccountIndex,
}

impl fmt::Display for AccountId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}/{}", self.hub, self.index))
    }
}

impl FromStr for AccountId {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(hub, index): (&str, &str)| {
            Some(Self { hub: hub.parse().ok()?, index: index.parse().ok()? })
        };
        let wrong = || format!("`{text}` is not an account: write hub/index, such as 0/17");
        text.split_once('/').and_then(parse).ok_or_else(wrong)
    }
}

impl From<AccountId> for String {
    fn from(account: AccountId) -> Self {
        account.to_string()
    }
}

impl TryFrom<String> for AccountId {
    type Error = String;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}
