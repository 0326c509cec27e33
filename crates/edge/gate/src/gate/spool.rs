//! A queue of the bytes that one side of a request has sent, and the other has not taken yet.
//!
//! Reading ahead shows what each side does while the other keeps us waiting: that a payer has hung
//! up behind its upload, or that an API has failed by itself and not because it was read slowly.

use std::{collections::VecDeque, sync::Arc};

use bytes::{Bytes, BytesMut};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::http;

pub const PIECE_BYTES: usize = http::BUFFER;
/// A spool always has room for this many pieces. The limit on connections bounds those.
const FREE_PIECES: usize = 2;
/// The most in one spool, which is 32 MiB.
const MAX_PIECES: usize = 512;
/// The most in all of the spools that share a budget, which is 256 MiB.
const BUDGET_PIECES: usize = 4096;

pub struct SpoolBudget(Arc<Semaphore>);

pub struct Spool {
    pieces: VecDeque<BytesMut>,
    budget: Arc<Semaphore>,
    /// One for each piece beyond the free ones.
    permits: Vec<OwnedSemaphorePermit>,
}

impl SpoolBudget {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_PIECES)))
    }

    pub fn spool(&self) -> Spool {
        Spool { pieces: VecDeque::new(), budget: self.0.clone(), permits: Vec::new() }
    }
}

impl Spool {
    /// Finds the memory for one more read, if there is any.
    pub fn make_room(&mut self) -> bool {
        while self.pieces.len() >= FREE_PIECES + self.permits.len() {
            match self.budget.clone().try_acquire_owned() {
                Ok(permit) if self.pieces.len() < MAX_PIECES => self.permits.push(permit),
                _ => return false,
            }
        }
        true
    }

    /// Copies the bytes, since a small piece would keep its whole read buffer alive.
    pub fn push(&mut self, mut bytes: &[u8]) {
        if let Some(newest) = self.pieces.back_mut() {
            let (fits, rest) = bytes.split_at(bytes.len().min(PIECE_BYTES - newest.len()));
            newest.extend_from_slice(fits);
            bytes = rest;
        }
        self.pieces.extend(bytes.chunks(PIECE_BYTES).map(BytesMut::from));
    }

    pub fn pop(&mut self) -> Option<Bytes> {
        self.permits.pop();
        self.pieces.pop_front().map(BytesMut::freeze)
    }

    pub fn to_vec(&self) -> Vec<u8> {
        Vec::from_iter(self.pieces.iter().map(|piece| &piece[..])).concat()
    }

    pub fn pieces(&self) -> usize {
        self.pieces.len()
    }

    pub fn bytes(&self) -> usize {
        self.pieces.iter().map(BytesMut::len).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spools_keep_their_bytes_within_their_bounds_and_give_the_budget_back() {
        let budget = SpoolBudget::new();
        let fill = || {
            let mut spool = budget.spool();
            while spool.make_room() {
                spool.push(&[7; 50_000]);
            }
            spool
        };
        let mut spools = Vec::from_iter(std::iter::repeat_with(fill).take(10));
        assert_eq!((spools[0].pieces(), spools[9].pieces()), (MAX_PIECES, FREE_PIECES));
        let sizes = std::iter::from_fn(|| spools[0].pop()).map(|piece| piece.len());
        assert_eq!(sizes.sum::<usize>() % 50_000, 0);
        assert_eq!(fill().pieces(), MAX_PIECES);
    }
}
