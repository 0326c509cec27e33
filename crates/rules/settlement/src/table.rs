//! Saving the state as a stream of chunks, and loading it again.
//!
//! A chunk is one byte that names a table, and then whole rows of that table.

use std::{io, iter, ops::Bound};

use borsh::{BorshDeserialize, BorshSerialize};
use imbl::OrdMap;
use meterline_protocol::encode;

/// A chunk ends with the row that takes it past this size.
const CHUNK: usize = 256 << 10;

/// The state as it was when this was made, whatever has happened to it since.
pub type Chunks = Box<dyn Iterator<Item = Vec<u8>> + Send>;

pub(crate) trait Table {
    fn save(&self, tag: u8) -> Chunks;
    fn load(&mut self, rows: &[u8]) -> io::Result<()>;
}

impl<K, V> Table for OrdMap<K, V>
where
    K: Ord + Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static,
    V: Clone + BorshSerialize + BorshDeserialize + Send + Sync + 'static,
{
    fn save(&self, tag: u8) -> Chunks {
        let (rows, mut after) = (self.clone(), Bound::Unbounded);
        Box::new(iter::from_fn(move || {
            let mut chunk = vec![tag];
            for row in rows.range((after.clone(), Bound::Unbounded)) {
                row.serialize(&mut chunk).expect("encoding into memory cannot fail");
                after = Bound::Excluded(row.0.clone());
                if chunk.len() >= CHUNK {
                    break;
                }
            }
            (chunk.len() > 1).then_some(chunk)
        }))
    }

    fn load(&mut self, mut rows: &[u8]) -> io::Result<()> {
        while !rows.is_empty() {
            let (key, value) = BorshDeserialize::deserialize(&mut rows)?;
            self.insert(key, value);
        }
        Ok(())
    }
}

/// Makes a table of one row out of a small value.
pub(crate) trait Single: BorshSerialize + BorshDeserialize {}

impl<T: Single> Table for T {
    fn save(&self, tag: u8) -> Chunks {
        Box::new(iter::once(encode(&(tag, self))))
    }

    fn load(&mut self, row: &[u8]) -> io::Result<()> {
        *self = borsh::from_slice(row)?;
        Ok(())
    }
}
