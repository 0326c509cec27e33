//! A machine for unit tests.

use std::io;

use crate::Machine;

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
    fn begin_checkpoint(&mut self) {}
    fn next_chunk(&mut self) -> Option<Vec<u8>> {
        None
    }
    fn begin_restore(&mut self) {}
    fn restore_chunk(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }
    fn finish_restore(&mut self) {}
}
