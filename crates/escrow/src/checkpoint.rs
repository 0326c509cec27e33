//! Saving the state as of one instant, in chunks, between commands; and restoring it.
//!
//! A chunk is a body and then one byte that names its section. The outline comes first.
//! Indexes, the open epoch's changes and the trees are not saved: they follow from the rest.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountIndex, Amount, Epoch, encode};

use crate::{
    Escrow, Head, Sealed,
    history::{Overtaken, Pages},
};

const OUTLINE: u8 = 1;
const HISTORY: u8 = 2;
const PROVIDERS: u8 = 3;
const ACCOUNTS: u8 = 4;
const PAIRS: u8 = 5;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Outline {
    head: Head,
    providers: u32,
    accounts: u32,
    pairs: u32,
    history: u32,
}

pub struct Saving {
    outline: Option<Outline>,
    history: Pages,
}

impl Escrow {
    /// Fixes the state to be saved. It copies one page of history, and no rows.
    pub fn begin_checkpoint(&mut self) {
        let outline = Outline {
            head: self.head.clone(),
            providers: self.providers.len(),
            accounts: self.accounts.len(),
            pairs: self.pairs.len(),
            history: self.history.len(),
        };
        self.saving = Some(Saving { outline: Some(outline), history: self.history.pages() });
        self.providers.begin_saving();
        self.accounts.begin_saving();
        self.pairs.begin_saving();
    }

    pub fn next_chunk(&mut self) -> Option<Vec<u8>> {
        let saving = self.saving.as_mut()?;
        // History goes early, because its oldest pages are held only for our sake.
        let (mut chunk, section) =
            (saving.outline.take().map(|outline| (encode(&outline), OUTLINE)))
                .or_else(|| Some((encode(&saving.history.next()?), HISTORY)))
                .or_else(|| Some((self.providers.next_piece()?, PROVIDERS)))
                .or_else(|| Some((self.accounts.next_piece()?, ACCOUNTS)))
                .or_else(|| Some((self.pairs.next_piece()?, PAIRS)))?;
        chunk.push(section);
        Some(chunk)
    }
}

/// An escrow on its way back from a checkpoint.
pub struct Restore {
    escrow: Escrow,
    outline: Option<Outline>,
    rows: u64,
}

impl Restore {
    /// `salt` is as for [`Escrow::new`].
    pub fn new(salt: u64) -> Self {
        Self { escrow: Escrow::new(salt), outline: None, rows: 0 }
    }

    pub fn chunk(&mut self, chunk: &[u8]) -> io::Result<()> {
        let escrow = &mut self.escrow;
        self.rows += match (chunk.split_last(), &self.outline) {
            (Some((&OUTLINE, body)), None) => {
                let outline = self.outline.insert(borsh::from_slice(body)?);
                escrow.head = outline.head.clone();
                escrow.history.set_horizon(escrow.head.terms.limits.retry_horizon);
                0
            }
            (Some((&HISTORY, body)), Some(_)) => {
                let page: Vec<Overtaken> = borsh::from_slice(body)?;
                page.iter().for_each(|statement| escrow.history.push(*statement));
                page.len() as u64
            }
            (Some((&PROVIDERS, body)), Some(all)) => {
                escrow.providers.restore_piece(body, all.providers)?
            }
            (Some((&ACCOUNTS, body)), Some(all)) => {
                escrow.accounts.restore_piece(body, all.accounts)?
            }
            (Some((&PAIRS, body)), Some(all)) => escrow.pairs.restore_piece(body, all.pairs)?,
            _ => return Err(io::Error::other("a checkpoint's chunk is unknown or out of place")),
        };
        Ok(())
    }

    /// Also returns the two newest seals, or as many as there have been, to be applied in order
    /// to empty trees. The first has all of its leaves, and the second exactly those that it changed.
    pub fn finish(self) -> io::Result<(Escrow, Vec<Sealed>)> {
        let Self { mut escrow, outline, rows } = self;
        let sizes = outline.map(|all| [all.providers, all.accounts, all.pairs, all.history]);
        if sizes.map(|sizes| sizes.map(u64::from).iter().sum()) != Some(rows) {
            return Err(io::Error::other("a checkpoint lacks some of its rows"));
        }
        let mut older = Sealed::empty(escrow.head.epochs.seal_before);
        let mut newest = Sealed::empty(escrow.head.epochs.seal);
        let open = escrow.head.epochs.open;
        if older.seal.epoch.min(newest.seal.epoch).0.saturating_add(2) < open.0 {
            return Err(io::Error::other("a checkpoint's seals are not its two newest"));
        }
        escrow.index_accounts(&mut older, &mut newest)?;
        escrow.index_pairs(&mut older, &mut newest)?;
        let seals = [older, newest].into_iter().filter(|sealed| sealed.seal.epoch > Epoch(0));
        Ok((escrow, seals.collect()))
    }
}

impl Escrow {
    /// Rebuilds the lists of changed accounts for the open epoch and for the two newest seals.
    fn index_accounts(&mut self, older: &mut Sealed, newest: &mut Sealed) -> io::Result<()> {
        let open = self.head.epochs.open;
        for index in (0..self.accounts.len()).map(AccountIndex) {
            let leaf = &mut self.accounts.change(index.0).leaf;
            if leaf.changed_in() > open {
                return Err(io::Error::other("a checkpoint has an account from a later epoch"));
            }
            leaf.relist(index, open, &mut self.changed_accounts);
            let value_at = |sealed: &Sealed| {
                (index.0 < sealed.seal.accounts).then(|| leaf.at_seal(sealed.seal.epoch))
            };
            let old = value_at(older);
            let new = value_at(newest);
            if let Some(old) = old {
                older.accounts.push(index, old);
            }
            if let Some(new) = new.filter(|new| old != Some(*new)) {
                newest.accounts.push(index, new);
            }
        }
        Ok(())
    }

    /// Does the same for pairs, and rebuilds each account's index of its pairs.
    fn index_pairs(&mut self, older: &mut Sealed, newest: &mut Sealed) -> io::Result<()> {
        let open = self.head.epochs.open;
        for row in 0..self.pairs.len() {
            let pair = self.pairs.change(row);
            if pair.account.0 >= self.accounts.len() {
                return Err(io::Error::other("a checkpoint has a pair without an account"));
            }
            if pair.total.changed_in() > open {
                return Err(io::Error::other("a checkpoint has a pair from a later epoch"));
            }
            self.accounts.change(pair.account.0).link(pair.provider, row);
            let key = (pair.provider, pair.account);
            pair.total.relist(key, open, &mut self.changed_pairs);
            let old = pair.total.at_seal(older.seal.epoch);
            let new = pair.total.at_seal(newest.seal.epoch);
            if old > Amount::ZERO {
                older.pairs.push(key, old);
            }
            if new > old {
                newest.pairs.push(key, new);
            }
        }
        Ok(())
    }
}
