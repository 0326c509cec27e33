//! Lets a second copy of a paid answer take over where the first broke off.

use bytes::Bytes;
use sha2::{Digest, Sha256};

/// A gateway keeps an answer of up to this size for a retry.
const MAX_KEPT_BYTES: usize = 16 << 20;

/// What has been passed on of an answer.
#[derive(Default)]
pub struct AnswerProgress {
    passed: usize,
    hash: Sha256,
    to_skip: usize,
    skipped: Sha256,
}

impl AnswerProgress {
    /// Whether the present copy has reached the end of what was passed on before it.
    pub fn is_level(&self) -> bool {
        self.to_skip == 0
    }

    /// Prepares for another copy, and returns whether the gateway can have kept one.
    pub fn restart(&mut self) -> bool {
        (self.to_skip, self.skipped) = (self.passed, Sha256::new());
        self.passed <= MAX_KEPT_BYTES
    }

    /// The part of a chunk that is yet to be passed on, or `None` if this copy is another answer.
    pub fn new_part(&mut self, mut chunk: Bytes) -> Option<Bytes> {
        if !self.is_level() {
            let old = chunk.split_to(self.to_skip.min(chunk.len()));
            self.skipped.update(&old);
            self.to_skip -= old.len();
            if self.is_level() && self.skipped.clone().finalize() != self.hash.clone().finalize() {
                return None;
            }
        }
        self.passed += chunk.len();
        if self.passed <= MAX_KEPT_BYTES {
            self.hash.update(&chunk);
        }
        Some(chunk)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_copy_adds_its_rest_only_if_it_starts_like_the_first() {
        for (end, expected) in [("cdef", Some("ef")), ("cXef", None)] {
            let mut progress = AnswerProgress::default();
            assert_eq!(progress.new_part("abcd".into()).unwrap(), "abcd");
            assert!((0..10).all(|_| progress.restart()));
            assert_eq!(progress.new_part("ab".into()).unwrap(), "");
            assert!(!progress.is_level());
            assert_eq!(progress.new_part(end.into()), expected.map(Bytes::from));
        }
    }
}
