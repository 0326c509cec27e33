//! A machine for unit tests.

use std::{collections::BTreeSet, io};

use crate::{ChunkReader, Machine};

/// A [`Recorder`]'s checkpoints are urgent if this is its first byte.
pub const URGENT: u8 = 0xfe;

/// Keeps the bytes of every command that it is given.
pub struct Recorder(pub Vec<u8>);

impl Machine for Recorder {
    type Output = ();
    fn is_well_formed(_: &[u8]) -> bool {
        true
    }
    fn apply(&mut self, command: &[u8]) {
        self.0.extend(command);
    }
    fn digest(&self) -> u64 {
        0
    }
    fn begin_checkpoint(&mut self, _: bool) -> BTreeSet<u64> {
        BTreeSet::new()
    }
    fn next_chunk(&mut self) -> Option<(u64, Vec<u8>)> {
        None
    }
    fn is_checkpoint_urgent(&self) -> bool {
        self.0.first() == Some(&URGENT)
    }
    async fn restore(&mut self, chunks: ChunkReader) -> io::Result<()> {
        while chunks.next_chunk()?.is_some() {}
        Ok(())
    }
    async fn apply_delta(&mut self, chunks: ChunkReader) -> io::Result<()> {
        self.restore(chunks).await
    }
}
