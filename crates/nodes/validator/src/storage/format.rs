//! The names and contents of the objects in a store.
//!
//! A *record* holds the leaves in which one root differs from an earlier one. A record from epoch 0
//! holds all of a root's leaves, and is called a *checkpoint*. A record is split into *parts*, each
//! of which is one object:
//!
//! ```text
//! name      <ledger>-<hub>-<epoch>-<from epoch>-<root id>-<index>-<more or last>
//! contents  "MLleaf01", borsh(root, leaves), SHA-256(name, all the bytes before)
//! ```
//!
//! So a listing shows which records are complete, and no object is ever changed in place.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{Epoch, Hash, Root, encode, validator::Leaves};

pub const MAGIC: [u8; 8] = *b"MLleaf01";

/// Identifies a record. Records sort by the epoch that they lead to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct RecordName {
    pub epoch: Epoch,
    pub from: Epoch,
    pub id: Hash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct PartName {
    pub record: RecordName,
    pub index: u32,
    pub is_last: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct Part {
    pub root: Root,
    pub leaves: Vec<Leaves>,
}

impl RecordName {
    pub fn is_checkpoint(&self) -> bool {
        self.from == Epoch(0)
    }
}

impl PartName {
    pub fn to_name(self, prefix: &str) -> String {
        let RecordName { epoch, from, id } = self.record;
        let end = if self.is_last { "last" } else { "more" };
        format!("{prefix}{:010}-{:010}-{id}-{:05}-{end}", epoch.0, from.0, self.index)
    }

    /// `None` for anything else, such as a temporary file.
    pub fn parse(prefix: &str, name: &str) -> Option<Self> {
        let fields: Vec<&str> = name.strip_prefix(prefix)?.split('-').collect();
        let [epoch, from, id, index, end] = fields[..] else { return None };
        let id = Hash(hex::FromHex::from_hex(id).ok()?);
        let record = RecordName { epoch: epoch.parse().ok()?, from: from.parse().ok()?, id };
        let part = Self { record, index: index.parse().ok()?, is_last: end == "last" };
        (record.from < record.epoch && part.to_name(prefix) == name).then_some(part)
    }
}

impl Part {
    pub fn to_bytes(&self, name: &str) -> Vec<u8> {
        let mut bytes = encode(&(MAGIC, self));
        let checksum = Hash::of(&[name.as_bytes(), &bytes]);
        bytes.extend_from_slice(&checksum.0);
        bytes
    }

    pub fn from_bytes(name: &str, bytes: &[u8]) -> io::Result<Self> {
        let decode = || {
            let (body, checksum) = bytes.split_last_chunk()?;
            let is_intact = Hash::of(&[name.as_bytes(), body]) == Hash(*checksum);
            borsh::from_slice(body.strip_prefix(&MAGIC).filter(|_| is_intact)?).ok()
        };
        let damaged = || io::Error::new(io::ErrorKind::InvalidData, "the object is damaged");
        decode().ok_or_else(damaged)
    }
}
