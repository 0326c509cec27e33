//! Recent blocks, and the ids that make a repeated transaction harmless (R9).
//!
//! A block is kept at least until all its transactions have expired, so memory stays bounded and
//! yet nothing is executed twice.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use meterline_protocol::{
    Hash, Height, PublicKey, encode,
    ledger::{Entry, Executed, Header, KEPT_BLOCKS, TransactionId, wire::MAX_ENTRIES},
};

use crate::table::{Chunks, Single, Table};

/// A quiet ledger keeps more than [`KEPT_BLOCKS`], up to this many headers and entries together.
const KEPT_ROWS: usize = 250_000;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct History {
    digest: Digest,
    headers: OrdMap<Height, Header>,
    entries: Entries,
    /// Each known transaction's entry, or `None` while it is queued.
    places: OrdMap<TransactionId, Option<(Height, u32)>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
struct Entries {
    all: OrdMap<(Height, u32), Entry>,
    /// Each sender's newest block among them. It is not saved, since the entries show it.
    last_sent: OrdMap<PublicKey, Height>,
}

impl Entries {
    fn insert(&mut self, place: (Height, u32), entry: Entry) {
        let last_sent = self.last_sent.entry(entry.sender).or_insert(place.0);
        *last_sent = place.0.max(*last_sent);
        self.all.insert(place, entry);
    }

    fn remove(&mut self, place: (Height, u32)) -> Option<Entry> {
        let entry = self.all.remove(&place)?;
        if self.last_sent.get(&entry.sender) == Some(&place.0) {
            self.last_sent.remove(&entry.sender);
        }
        Some(entry)
    }
}

impl Table for Entries {
    fn save(&self, tag: u8) -> Chunks {
        self.all.save(tag)
    }

    fn load(&mut self, mut rows: &[u8]) -> io::Result<()> {
        while !rows.is_empty() {
            let (place, entry): (_, Entry) = BorshDeserialize::deserialize(&mut rows)?;
            if self.all.get(&place).is_some_and(|it| it.sender != entry.sender) {
                return Err(io::Error::new(
                    io::ErrorKind::InvalidData,
                    "two entries have one place",
                ));
            }
            self.insert(place, entry);
        }
        Ok(())
    }
}

/// A hash over every block so far.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Digest(Hash);

impl Single for Digest {}

pub(crate) type NextDigest = fn(Hash, Header, &[Entry]) -> Hash;

pub(crate) fn next_digest(before: Hash, header: Header, entries: &[Entry]) -> Hash {
    Hash::of(&[&encode(&(before, header, entries))])
}

impl History {
    pub fn knows(&self, id: &TransactionId) -> bool {
        self.places.contains_key(id)
    }

    pub fn expect(&mut self, id: TransactionId) {
        self.places.insert(id, None);
    }

    pub fn executed(&self, id: &TransactionId) -> Option<Executed> {
        let place = self.places.get(id)?.as_ref()?;
        Some(Executed { height: place.0, outcome: self.entries.all[place].outcome.clone() })
    }

    pub fn record(&mut self, header: Header, entries: Vec<Entry>, digest: NextDigest) {
        self.digest.0 = digest(self.digest.0, header, &entries);
        self.headers.insert(header.height, header);
        for (order, entry) in (0..).zip(entries) {
            self.places.insert(entry.id, Some((header.height, order)));
            self.entries.insert((header.height, order), entry);
        }
        // Two at a time outruns the one that was added, and keeps each block's work bounded.
        for _ in 0..2 {
            let over = self.headers.len() + self.entries.all.len() > KEPT_ROWS;
            if over && self.headers.len() as u64 > KEPT_BLOCKS {
                self.forget(self.oldest());
            }
        }
    }

    pub fn forget(&mut self, height: Height) {
        let header = self.headers.remove(&height).expect("the oldest block is kept");
        for order in 0..header.transactions {
            let entry = self.entries.remove((height, order)).expect("a block is kept whole");
            self.places.remove(&entry.id);
        }
    }

    pub fn oldest(&self) -> Height {
        self.headers.get_min().map_or(Height(0), |(height, _)| *height)
    }

    pub fn newest(&self) -> Header {
        self.headers.get_max().map_or_else(Header::default, |(_, header)| *header)
    }

    pub fn block(&self, height: Height, skip: u32) -> Option<(Header, Vec<Entry>)> {
        let entries = self.entries.all.range((height, skip)..=(height, u32::MAX)).take(MAX_ENTRIES);
        Some((*self.headers.get(&height)?, entries.map(|(_, entry)| entry.clone()).collect()))
    }

    /// A block after which `key` has sent nothing.
    pub fn last_sent(&self, key: &PublicKey) -> Height {
        let forgotten = Height(self.oldest().0.saturating_sub(1));
        self.entries.last_sent.get(key).copied().unwrap_or(forgotten)
    }

    pub fn digest(&self) -> Hash {
        self.digest.0
    }

    pub fn tables(&mut self) -> [&mut dyn Table; 4] {
        [&mut self.digest, &mut self.headers, &mut self.entries, &mut self.places]
    }
}
