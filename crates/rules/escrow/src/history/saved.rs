//! The history in a checkpoint.
//!
//! A statement never changes, so each layer is just a run of consecutive statements, and it is
//! dropped once they have all expired. A piece is the number of its first statement, and then
//! statements of one page.

use std::{
    io,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use meterline_protocol::{Amount, AttemptId, Epoch};

use super::{History, Overtaken, PAGE, Page, Pages, add};
use crate::{
    Checksummed,
    checkpoint::{
        Shape,
        layers::Generation,
        row::{Row, malformed, put_below, take_below},
    },
    prefetch,
};

/// How many statements ahead the index is brought into the cache.
const WARMED_AHEAD: usize = 32;

/// The statements of the new layer that have not been handed out yet.
pub struct Saving {
    generation: Generation,
    next_number: u64,
    pages: Pages,
}

impl History {
    /// Fixes the statements of a new layer, and returns the history's shape with that layer.
    pub fn begin_saving(&mut self, may_keep: bool) -> Shape {
        let unsaved = (self.pushed - self.saved).min(self.kept.into()) as u32;
        self.layers.expire_all_but(self.kept - unsaved);
        let layer = self.layers.add(self.kept, may_keep);
        self.saved = self.pushed;
        self.saving = Some(Saving {
            generation: layer.generation,
            next_number: self.pushed - u64::from(layer.rows),
            pages: self.newest(layer.rows),
        });
        Shape { len: self.kept, layers: self.layers.clone() }
    }

    /// There is at least one piece, and a piece may have no statements.
    pub fn next_piece(&mut self) -> Option<(Generation, Vec<u8>)> {
        let saving = self.saving.as_mut()?;
        let statements = saving.pages.next()?;
        let mut piece = Vec::with_capacity(size_of_val(&statements[..]));
        saving.next_number.put(&mut piece);
        statements.iter().for_each(|statement| statement.put(&mut piece));
        saving.next_number += statements.len() as u64;
        Some((saving.generation, piece))
    }
}

impl Row for Overtaken {
    fn put(&self, out: &mut Vec<u8>) {
        self.row.put(out);
        self.epoch.0.put(out);
        self.total.0.put(out);
        put_below(out, self.total, self.previous);
        self.attempt.0.put(out);
    }

    fn take(bytes: &mut &[u8]) -> io::Result<Self> {
        let row = Row::take(bytes)?;
        let epoch = Epoch(Row::take(bytes)?);
        let total = Amount(Row::take(bytes)?);
        let previous = take_below(bytes, total)?;
        Ok(Self { row, epoch, total, previous, attempt: AttemptId(Row::take(bytes)?) })
    }
}

/// A decoded piece. Most are a whole page, which the history can take as it is. So the thread that
/// decodes it pays for its fresh memory, which takes longer than all that is left to do.
pub struct Run {
    first: u64,
    /// Its links are yet to be set.
    page: Page,
}

impl Run {
    pub fn decode(mut piece: &[u8]) -> io::Result<Self> {
        let first = u64::take(&mut piece)?;
        let mut statements = Vec::with_capacity(PAGE.min(piece.len()));
        while !piece.is_empty() {
            statements.push(Overtaken::take(&mut piece)?);
        }
        // Zeros would leave the memory untouched.
        let links = vec![u32::MAX; statements.len()];
        let checksum = statements.iter().fold(0, add);
        Ok(Self { first, page: Page { statements, links, checksum } })
    }
}

impl History {
    /// Starts afresh if a delta's `first` run goes back to the `oldest` statement that is to be kept.
    /// It always does after a change of the horizon, which gives the statements other numbers.
    pub fn begin_delta(&mut self, first: &Run, oldest: u64, horizon: u32) {
        if first.first > oldest {
            return;
        }
        let saving = self.saving.take();
        *self = Self { saving, ..Self::with_hasher(self.hasher.clone(), horizon) };
        // A statement's place in its page follows from its number.
        self.pushed = oldest - oldest % PAGE as u64;
        (self.pushed..oldest).for_each(|_| self.push(Overtaken::default()));
        (self.kept, self.saved) = (0, oldest);
    }

    /// Pushes those statements of the run that it lacks.
    pub fn extend(&mut self, Run { first, mut page }: Run) -> io::Result<()> {
        let known = self.pushed.checked_sub(first);
        let known = known.ok_or_else(|| malformed("a delta skips some statements"))?;
        if known > 0 || !self.filling.statements.is_empty() || page.statements.len() != PAGE {
            page.statements.into_iter().skip(known as usize).for_each(|it| self.push(it));
            return Ok(());
        }
        self.find_chains(&mut page);
        self.link(&mut page);
        self.kept = self.kept.saturating_add(PAGE as u32).min(self.horizon);
        self.add_full(page);
        Ok(())
    }

    /// Puts each statement's chain in the place of its link, for [`Self::link`].
    fn find_chains(&self, Page { statements, links, .. }: &mut Page) {
        links.clear();
        links.extend(statements.iter().map(|it| self.chain(it.row, it.total) as u32));
    }

    /// Adds the next page's statements to the index.
    fn link(&mut self, Page { links, .. }: &mut Page) {
        for place in 0..links.len() {
            links.get(place + WARMED_AHEAD).inspect(|it| prefetch(&self.heads[**it as usize]));
            links[place] = self.chain_next(links[place] as usize);
        }
    }

    pub fn matches(&self, pushed: u64, kept: u32, horizon: u32) -> bool {
        (self.pushed, self.kept, self.horizon) == (pushed, kept, horizon)
    }
}

/// A history that is being restored. It takes pieces in any order, and from several threads at once.
pub struct LoadingHistory {
    empty: History,
    shape: Shape,
    pushed: u64,
    /// The number of the oldest statement that has not expired.
    oldest: u64,
    /// From that statement's page to the one that is being filled.
    pages: Vec<Mutex<Page>>,
    statements_read: AtomicU64,
}

impl LoadingHistory {
    pub fn new(empty: History, shape: Shape, pushed: u64) -> io::Result<Self> {
        shape.check()?;
        let oldest = pushed.checked_sub(shape.len.into()).filter(|_| pushed < u64::MAX / 2);
        let oldest = oldest.ok_or_else(|| malformed("a checkpoint miscounts its statements"))?;
        let page_numbers = oldest / PAGE as u64..=pushed / PAGE as u64;
        let pages = page_numbers.map(|_| Mutex::default()).collect();
        Ok(Self { empty, shape, pushed, oldest, pages, statements_read: AtomicU64::new(0) })
    }

    pub fn load(&self, generation: Generation, mut piece: &[u8]) -> io::Result<()> {
        self.shape.check_has(generation)?;
        let first = u64::take(&mut piece)?;
        let Some(page) = (first / PAGE as u64).checked_sub(self.oldest / PAGE as u64) else {
            return Ok(());
        };
        let misplaced = || malformed("a saved statement lies outside the history");
        let page = self.pages.get(page as usize).ok_or_else(misplaced)?;
        let mut page = page.lock().expect("a panic ends the process");
        page.statements.resize(PAGE, Overtaken::default());
        page.links.clear();
        let mut number = first;
        for place in &mut page.statements[first as usize % PAGE..] {
            if piece.is_empty() {
                break;
            }
            *place = Overtaken::take(&mut piece)?;
            number += 1;
        }
        if !piece.is_empty() || number > self.pushed {
            return Err(misplaced());
        }
        if number - first == PAGE as u64 {
            page.checksum = page.computed();
            self.empty.find_chains(&mut page);
        }
        self.statements_read.fetch_add(number.saturating_sub(first.max(self.oldest)), Relaxed);
        Ok(())
    }

    /// Rebuilds the index.
    pub fn finish(self) -> io::Result<History> {
        let Shape { len, layers } = self.shape;
        if self.statements_read.into_inner() != u64::from(len) || len > self.empty.horizon {
            return Err(malformed("a checkpoint has too few statements, or too many"));
        }
        let mut history = History { kept: len, layers, ..self.empty };
        history.saved = self.pushed;
        history.pushed = self.oldest - self.oldest % PAGE as u64;
        for page in self.pages {
            let mut page = page.into_inner().expect("a panic ends the process");
            // A page that came in one piece has been prepared by the thread that loaded it.
            if page.links.is_empty() {
                let count = (self.pushed - history.pushed).min(PAGE as u64);
                page.statements.resize(count as usize, Overtaken::default());
                page.checksum = page.computed();
                history.find_chains(&mut page);
            }
            history.link(&mut page);
            if page.statements.len() == PAGE {
                history.full.push_back(Arc::new(page));
            } else {
                history.filling = page;
            }
        }
        Ok(history)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_history_that_takes_whole_pages_finds_what_its_peer_does() {
        const HORIZON: u32 = 3 * PAGE as u32;
        let statement = |number: u32| {
            let (total, previous) = (Amount(u64::from(number) + 1), Amount(number.into()));
            Overtaken { row: number % 7, total, previous, ..Overtaken::default() }
        };
        let [mut peer, mut ours] = [1, 2].map(|salt| History::new(salt, HORIZON));
        let (shared, all) = (HORIZON + 100, 2 * HORIZON + 50);
        (0..shared).for_each(|number| {
            [&mut peer, &mut ours].into_iter().for_each(|it| it.push(statement(number)))
        });
        peer.begin_saving(false);
        (shared..all).for_each(|number| peer.push(statement(number)));
        peer.begin_saving(true);
        while let Some((_, piece)) = peer.next_piece() {
            ours.extend(Run::decode(&piece).unwrap()).unwrap();
        }
        assert!(ours.matches(all.into(), HORIZON, HORIZON));
        assert_eq!(ours.held(), peer.held());
        // This verifies each page's checksum.
        assert_eq!(ours.newest(HORIZON).flatten().count(), HORIZON as usize);
        for number in 0..all {
            let Overtaken { row, total, previous, .. } = statement(number);
            let expected = (number >= all - HORIZON).then_some(previous);
            assert_eq!(ours.find(row, total).map(|step| step.previous), expected, "{number}");
        }
    }
}
