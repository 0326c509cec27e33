//! Saving the state as of one instant, in chunks, between commands; and restoring it.
//!
//! A chunk is a body and then one byte that names its section. The outline comes first.
//! Indexes, the open epoch's changes and the trees are not saved: they follow from the rest.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_protocol::{AccountIndex, Amount, Epoch, encode};

use crate::{
    Changes, Escrow, Head, Sealed,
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

    /// Also returns the newest seal, if any, with *all* of its leaves, for trees that are empty.
    pub fn finish(self) -> io::Result<(Escrow, Option<Sealed>)> {
        let Self { mut escrow, outline, rows } = self;
        let sizes = outline.map(|all| [all.providers, all.accounts, all.pairs, all.history]);
        if sizes.map(|sizes| sizes.map(u64::from).iter().sum()) != Some(rows) {
            return Err(io::Error::other("a checkpoint lacks some of its rows"));
        }
        let (open, seal) = (escrow.head.epochs.open, escrow.head.epochs.seal);
        let mut sealed = Sealed { seal, accounts: Changes::default(), pairs: Changes::default() };
        for index in (0..escrow.accounts.len()).map(AccountIndex) {
            let leaf = escrow.accounts.change(index.0).leaf.relist(
                index,
                open,
                &mut escrow.changed_accounts,
            );
            if index.0 < seal.accounts {
                sealed.accounts.push(index, leaf);
            }
        }
        for row in 0..escrow.pairs.len() {
            let pair = escrow.pairs.change(row);
            let key = (pair.provider, pair.account);
            if pair.account.0 >= escrow.accounts.len() {
                return Err(io::Error::other("a checkpoint has a pair without an account"));
            }
            escrow.accounts.change(pair.account.0).link(pair.provider, row);
            let total = pair.total.relist(key, open, &mut escrow.changed_pairs);
            if total > Amount::ZERO {
                sealed.pairs.push(key, total);
            }
        }
        Ok((escrow, (seal.epoch > Epoch(0)).then_some(sealed)))
    }
}
