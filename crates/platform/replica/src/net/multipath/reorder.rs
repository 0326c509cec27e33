//! Puts segments back in order, and drops those that arrive twice. This module does no I/O.

use std::{collections::BTreeMap, io};

use bytes::Bytes;

use super::{Segment, WINDOW_BYTES};
use crate::{error::invalid, net::link::MAX_FRAME_BYTES};

/// A sender that keeps to its window passes it by less than two frames, so this is never reached.
const MAX_HELD_BYTES: usize = WINDOW_BYTES as usize + 2 * MAX_FRAME_BYTES;

#[derive(Default)]
pub struct ReorderBuffer {
    next_offset: u64,
    held: BTreeMap<u64, Bytes>,
    held_bytes: usize,
}

impl ReorderBuffer {
    pub fn insert(&mut self, Segment { offset, bytes }: Segment) -> io::Result<()> {
        if bytes.is_empty() || offset < self.next_offset || self.held.contains_key(&offset) {
            return Ok(());
        }
        self.held_bytes += bytes.len();
        if self.held_bytes > MAX_HELD_BYTES {
            return Err(invalid("the peer has sent more than its window"));
        }
        self.held.insert(offset, bytes);
        Ok(())
    }

    pub fn has_next(&self) -> bool {
        self.held.contains_key(&self.next_offset)
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        let bytes = self.held.remove(&self.next_offset)?;
        self.next_offset += bytes.len() as u64;
        self.held_bytes -= bytes.len();
        Some(bytes)
    }
}
