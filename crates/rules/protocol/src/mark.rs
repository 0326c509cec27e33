//! How far a provider's store has come, as it tells hubs and relays after each sale.
//!
//! A store that is restored together with its machine looks sound. A mark on another machine shows
//! what it lacks. Marks are signed, so whoever keeps them can withhold one, but can condemn no store.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Domain, LedgerId, ProviderId, PublicKey, SecretKey, Signature, encode};

/// How many writers' marks are kept for one provider.
pub const MAX_MARKS: usize = 16;

/// A commit that one of a store's writers has had confirmed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Mark {
    /// As in a [`StorePosition`](crate::ledger::StorePosition).
    pub store: u64,
    pub generation: u64,
    pub writer: u64,
    pub commit: u64,
    /// The latest date in the id of a call that the store has run.
    pub latest_call_ms: u64,
    /// The store's clock at the commit.
    pub at_ms: u64,
    /// A secret that every copy of the store has, and that lets its reader ask for this mark. Zero is none.
    pub token: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignedMark {
    pub mark: Mark,
    pub key: PublicKey,
    pub signature: Signature,
}

impl Mark {
    pub fn sign(self, key: &SecretKey, ledger: LedgerId) -> SignedMark {
        SignedMark { mark: self, key: key.public(), signature: key.sign(&self.message(ledger)) }
    }

    fn message(&self, ledger: LedgerId) -> Vec<u8> {
        encode(&(Domain::Mark.prefix(), ledger, self))
    }
}

impl SignedMark {
    pub fn is_signed_by(&self, key: PublicKey, ledger: LedgerId) -> bool {
        self.key == key && key.verifies(&self.mark.message(ledger), &self.signature)
    }

    /// It includes the key, so that a stolen one leaves nothing in its successor's way.
    fn writer(&self) -> (PublicKey, [u64; 3]) {
        (self.key, [self.mark.store, self.mark.generation, self.mark.writer])
    }
}

/// The highest mark of each provider's most recent writers.
#[derive(Default)]
pub struct Marks(BTreeMap<ProviderId, Vec<SignedMark>>);

impl Marks {
    /// The most recent writer's comes last.
    pub fn of(&self, provider: ProviderId) -> Vec<SignedMark> {
        self.0.get(&provider).cloned().unwrap_or_default()
    }

    /// Those of them that have this token.
    pub fn with(&self, provider: ProviderId, token: u64) -> Vec<SignedMark> {
        self.of(provider).into_iter().filter(|it| token != 0 && it.mark.token == token).collect()
    }

    /// Returns the same writer's mark that is kept instead, if that is higher.
    pub fn keep(&mut self, provider: ProviderId, new: SignedMark) -> Option<SignedMark> {
        let marks = self.0.entry(provider).or_default();
        let height = |it: &SignedMark| (it.mark.commit, it.mark.latest_call_ms);
        match marks.iter().position(|it| it.writer() == new.writer()) {
            Some(place) if height(&marks[place]) > height(&new) => return Some(marks[place]),
            Some(place) if marks[place] == new => return None,
            Some(place) => drop(marks.remove(place)),
            None if marks.len() == MAX_MARKS => drop(marks.remove(0)),
            None => {}
        }
        marks.push(new);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mark_only_rises_and_the_writer_that_is_heard_least_recently_makes_room() {
        let mark = |writer, commit| SignedMark {
            mark: Mark { writer, commit, ..Mark::default() },
            key: PublicKey([1; 32]),
            signature: Signature([0; 64]),
        };
        let (mut marks, us) = (Marks::default(), ProviderId(3));
        for writer in 0..MAX_MARKS as u64 {
            assert_eq!(marks.keep(us, mark(writer, 5)), None);
        }
        assert_eq!(marks.keep(us, mark(0, 4)), Some(mark(0, 5)));
        marks.keep(us, mark(0, 6));
        marks.keep(us, mark(99, 1));
        let kept = marks.of(us);
        assert!(kept.contains(&mark(0, 6)) && !kept.contains(&mark(1, 5)));
        assert_eq!((kept.len(), marks.of(ProviderId(4)).len()), (MAX_MARKS, 0));
        let mut readable = mark(0, 7);
        readable.mark.token = 8;
        marks.keep(us, readable);
        assert_eq!([0, 8, 9].map(|token| marks.with(us, token)), [vec![], vec![readable], vec![]]);
    }
}
