//! The statements most recently overtaken, so that a retry gets its original receipt even
//! though its pair has moved on (R4).
//!
//! They lie in the order they were overtaken, and the oldest drop off. The index is hash chains
//! that run backwards in time, as in a compressor's window: a search stops when it falls off
//! the old end, so nothing is ever removed from it.

mod saved;

use std::{collections::VecDeque, hash::BuildHasher, mem::replace, sync::Arc};

use foldhash::fast::FixedState;
use meterline_protocol::{Amount, AttemptId, Epoch, hub::Step};
use prefetch_index::prefetch_index;

use self::saved::Saving;
pub use self::saved::{LoadingHistory, Run};
use crate::{Checksummed, checkpoint::layers::Layers, checksum::word, fold};

const PAGE: usize = 8192;
/// The mean length of a chain. Searches are rare, and a smaller index stays nearer the processor.
const CHAIN: u32 = 8;
/// The index is made all at once, on the word of a setting or a checkpoint. This is 64 MiB of it.
const MAX_CHAINS: u32 = 1 << 24;

#[derive(Clone, Copy, Default)]
pub struct Overtaken {
    row: u32,
    epoch: Epoch,
    total: Amount,
    previous: Amount,
    attempt: AttemptId,
}

impl Overtaken {
    pub fn new(row: u32, total: Amount, Step { previous, epoch, attempt }: Step) -> Self {
        Self { row, epoch, total, previous, attempt }
    }
}

#[derive(Clone, Default)]
struct Page {
    statements: Vec<Overtaken>,
    /// For each, how far back the one before it on its chain lies.
    links: Vec<u32>,
    /// Of the statements. It is verified only before they are copied, since replicas compare a retry's answer.
    checksum: u64,
}

impl Checksummed for Page {
    fn computed(&self) -> u64 {
        self.statements.iter().fold(0, add)
    }

    fn stored(&self) -> u64 {
        self.checksum
    }
}

fn add(checksum: u64, &Overtaken { row, epoch, total, previous, attempt }: &Overtaken) -> u64 {
    let words = [word(row, epoch.0), total.0, previous.0, u64::from_le_bytes(attempt.0)];
    words.into_iter().fold(checksum, fold)
}

pub struct History {
    /// Shared with the checkpoint that is being saved, if any.
    full: VecDeque<Arc<Page>>,
    filling: Page,
    /// How many statements were ever pushed, and how many of the newest can be found.
    pushed: u64,
    kept: u32,
    horizon: u32,
    /// The low bits of the number of each chain's newest statement. One that is stale or was
    /// never set may point into another chain, which costs a few steps and no wrong result.
    heads: Vec<u32>,
    hasher: FixedState,
    /// The newest checkpoint's layers, and what `pushed` was at that checkpoint.
    layers: Layers,
    saved: u64,
    saving: Option<Saving>,
}

/// Statements as they were at one instant, a page at a time, oldest first.
struct Pages {
    pages: VecDeque<Arc<Page>>,
    skip: usize,
}

impl History {
    pub fn new(salt: u64, horizon: u32) -> Self {
        Self::with_hasher(FixedState::with_seed(salt), horizon)
    }

    fn with_hasher(hasher: FixedState, horizon: u32) -> Self {
        let heads = vec![0; (horizon / CHAIN).min(MAX_CHAINS).next_power_of_two() as usize];
        Self {
            full: VecDeque::new(),
            filling: Page::default(),
            pushed: 0,
            kept: 0,
            horizon,
            heads,
            hasher,
            layers: Layers::default(),
            saved: 0,
            saving: None,
        }
    }

    /// The statements are numbered afresh, so the next checkpoint saves them all.
    pub fn set_horizon(&mut self, horizon: u32) {
        if horizon != self.horizon {
            let mut old = replace(self, Self::with_hasher(self.hasher.clone(), horizon));
            self.saving = old.saving.take();
            let statements = old.newest(old.kept);
            drop(old);
            statements.flatten().for_each(|statement| self.push(statement));
        }
    }

    pub fn push(&mut self, statement: Overtaken) {
        // A store that misses the cache holds up all later ones.
        prefetch_index(&self.filling.statements, self.filling.statements.len() + 16);
        prefetch_index(&self.filling.links, self.filling.links.len() + 32);
        let link = self.chain_next(self.chain(statement.row, statement.total));
        self.filling.links.push(link);
        self.filling.statements.push(statement);
        self.filling.checksum = add(self.filling.checksum, &statement);
        self.kept = self.kept.saturating_add(1).min(self.horizon);
        if self.filling.statements.len() == PAGE {
            let fresh = Page {
                statements: Vec::with_capacity(PAGE),
                links: Vec::with_capacity(PAGE),
                checksum: 0,
            };
            let full = replace(&mut self.filling, fresh);
            self.add_full(full);
        }
    }

    /// Its statements must have been counted as kept.
    fn add_full(&mut self, page: Page) {
        self.full.push_back(Arc::new(page));
        if (self.full.len() - 1) * PAGE >= self.kept as usize {
            self.full.pop_front();
        }
    }

    /// Gives a statement the next number, and makes it the head of its chain. Returns its link.
    fn chain_next(&mut self, chain: usize) -> u32 {
        let number = self.pushed as u32;
        self.pushed += 1;
        number.wrapping_sub(replace(&mut self.heads[chain], number))
    }

    pub fn find(&self, row: u32, total: Amount) -> Option<Step> {
        // The newest statement has age 1.
        let mut age = (self.pushed as u32).wrapping_sub(self.heads[self.chain(row, total)]);
        while (1..=self.kept).contains(&age) {
            let place = self.held() - age as usize;
            let page = self.full.get(place / PAGE).map_or(&self.filling, |page| page);
            let (found, link) = (page.statements[place % PAGE], page.links[place % PAGE]);
            if (found.row, found.total) == (row, total) {
                return Some(Step {
                    previous: found.previous,
                    epoch: found.epoch,
                    attempt: found.attempt,
                });
            }
            age = age.checked_add(link).filter(|_| link > 0)?;
        }
        None
    }

    /// Brings into the cache what pushing this statement will touch.
    pub fn warm(&self, row: u32, total: Amount) {
        crate::prefetch(&self.heads[self.chain(row, total)]);
    }

    pub fn pushed(&self) -> u64 {
        self.pushed
    }

    /// The newest `count` statements. There is always a last page, even if it is empty.
    fn newest(&self, count: u32) -> Pages {
        let older = self.held() - count as usize;
        let full = self.full.iter().skip(older / PAGE).cloned();
        let pages = full.chain([Arc::new(self.filling.clone())]).collect();
        Pages { pages, skip: older % PAGE }
    }

    fn held(&self) -> usize {
        self.full.len() * PAGE + self.filling.statements.len()
    }

    fn chain(&self, row: u32, total: Amount) -> usize {
        self.hasher.hash_one((row, total.0)) as usize & (self.heads.len() - 1)
    }
}

impl Iterator for Pages {
    type Item = Vec<Overtaken>;

    fn next(&mut self) -> Option<Self::Item> {
        let page = self.pages.pop_front()?;
        let skipped = self.skip.min(page.statements.len());
        self.skip -= skipped;
        Some(page.verified().statements[skipped..].to_vec())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn step(n: u64) -> Step {
        Step { previous: Amount(n), epoch: Epoch(1), attempt: n.into() }
    }

    #[test]
    #[should_panic = "check this replica's memory"]
    fn a_damaged_statement_is_never_saved() {
        let mut history = History::new(7, 100);
        history.push(Overtaken::new(0, Amount(5), step(2)));
        history.filling.statements[0].previous.0 ^= 1;
        history.begin_saving(false);
        history.next_piece();
    }

    /// There are more pairs than chains, so some pairs share a chain.
    #[test]
    fn a_pair_is_never_given_the_statement_of_another_with_the_same_total() {
        let mut history = History::new(7, 100);
        let pairs = 16 * history.heads.len() as u32;
        history.push(Overtaken::new(0, Amount(5), step(0)));
        assert_eq!(history.find(0, Amount(5)), Some(step(0)));
        assert!((1..pairs).all(|row| history.find(row, Amount(5)).is_none()));
    }

    #[test]
    fn exactly_the_newest_are_found_even_when_their_numbers_wrap() {
        let page = PAGE as u64;
        for (horizon, pushes) in
            [(0, 9), (1, 9), (100, 99), (100, page), (page, 3 * page), (page + 1, 3 * page + 5)]
        {
            for start in [0, u64::from(u32::MAX) - pushes / 2, u64::from(u32::MAX) - pushes + 1] {
                let mut history = History { pushed: start, ..History::new(7, horizon as u32) };
                (0..pushes)
                    .for_each(|n| history.push(Overtaken::new(n as u32 % 3, Amount(n), step(n))));
                for n in 0..pushes + 5 {
                    let expected = (n < pushes && n + horizon >= pushes).then(|| step(n));
                    assert_eq!(history.find(n as u32 % 3, Amount(n)), expected);
                }
                assert_eq!(
                    history.newest(history.kept).flatten().count() as u64,
                    horizon.min(pushes)
                );
                assert!(history.held() as u64 <= horizon + 2 * page);
            }
        }
    }
}
