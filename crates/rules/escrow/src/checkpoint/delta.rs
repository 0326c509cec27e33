//! Brings an escrow up to a peer's newer checkpoint, from only those of its layers that were written
//! after this escrow's state. Rows have the same numbers on all replicas, so those layers hold every
//! row that differs.
//!
//! ```text
//! Delta::begin(outline) -> Piece::decode(chunk) and Delta::apply, for each in order -> finish
//! ```
//!
//! Rows change as they do for a command. So this escrow's own checkpoints go on as before, even one
//! that is under way.

use std::{
    io,
    mem::{replace, take},
};

use meterline_protocol::{AccountIndex, AccountLeaf, Amount, Epoch, ProviderId};

use super::{
    ACCOUNTS, HISTORY, Outline, PAIRS, PROVIDERS,
    row::{Row, malformed, numbered_rows},
    split,
};
use crate::{
    Account, Changes, Checksummed, Escrow, Pair, Provider, Seal, Sealed, changes::Former,
    history::Run, paged::Paged, table::Table, voids::Voids,
};

/// A decoded chunk, other than the outline. Decoding is most of the work, and any thread can do it.
pub struct Piece(Section);

enum Section {
    Providers(Vec<(u32, Provider)>),
    Accounts(Vec<(u32, Account)>),
    Pairs(Vec<(u32, Pair)>),
    History(Run),
}

impl Piece {
    pub fn decode(chunk: &[u8]) -> io::Result<Self> {
        fn rows<T: Row>(body: &[u8]) -> io::Result<Vec<(u32, T)>> {
            numbered_rows(body).collect()
        }
        Ok(Self(match split(chunk)? {
            (PROVIDERS, _, body) => Section::Providers(rows(body)?),
            (ACCOUNTS, _, body) => Section::Accounts(rows(body)?),
            (PAIRS, _, body) => Section::Pairs(rows(body)?),
            (HISTORY, _, body) => Section::History(Run::decode(body)?),
            _ => return Err(malformed("a checkpoint's chunk is unknown or out of place")),
        }))
    }
}

/// An escrow that is between two states. Unless [`Delta::finish`] succeeds, it must not be used again.
pub struct Delta<'a> {
    escrow: &'a mut Escrow,
    outline: Outline,
    providers: Replaced<()>,
    accounts: Replaced<Former<AccountLeaf>>,
    pairs: Replaced<Former<Amount>>,
    has_history_begun: bool,
}

impl<'a> Delta<'a> {
    /// `outline` is the chunk with the lowest label.
    pub fn begin(escrow: &'a mut Escrow, outline: &[u8]) -> io::Result<Self> {
        let outline = Outline::decode(outline)?;
        if outline.head.epochs.open < escrow.head.verified().epochs.open {
            return Err(malformed("a delta is of an earlier epoch than the state"));
        }
        Ok(Self {
            providers: Replaced::grow(&mut escrow.providers, outline.providers.len)?,
            accounts: Replaced::grow(&mut escrow.accounts, outline.accounts.len)?,
            pairs: Replaced::grow(&mut escrow.pairs, outline.pairs.len)?,
            has_history_begun: false,
            escrow,
            outline,
        })
    }

    /// Takes every step on this thread. The outline is the first of `chunks`.
    pub fn in_one_go(escrow: &'a mut Escrow, chunks: &[&[u8]]) -> io::Result<Vec<Sealed>> {
        let mut chunks = chunks.iter().copied();
        let mut delta = Self::begin(escrow, chunks.next().unwrap_or_default())?;
        chunks.try_for_each(|chunk| delta.apply(Piece::decode(chunk)?))?;
        delta.finish()
    }

    /// Takes the pieces in the order of their labels, so that a row's newest copy comes last.
    pub fn apply(&mut self, Piece(section): Piece) -> io::Result<()> {
        match section {
            Section::Providers(rows) => rows.into_iter().try_for_each(|it| self.put_provider(it)),
            Section::Accounts(rows) => rows.into_iter().try_for_each(|it| self.put_account(it)),
            Section::Pairs(rows) => rows.into_iter().try_for_each(|it| self.put_pair(it)),
            Section::History(run) => {
                let Outline { head, history: shape, statements, .. } = &self.outline;
                if !replace(&mut self.has_history_begun, true) {
                    let oldest = statements.saturating_sub(shape.len.into());
                    self.escrow.history.begin_delta(&run, oldest, head.terms.limits.retry_horizon);
                }
                self.escrow.history.extend(run)
            }
        }
    }

    fn put_provider(&mut self, (number, provider): (u32, Provider)) -> io::Result<()> {
        existing(&self.escrow.providers, number)?;
        self.providers.note(number, || ());
        *self.escrow.providers.change(number) = provider;
        Ok(())
    }

    fn put_account(&mut self, (number, account): (u32, Account)) -> io::Result<()> {
        let Escrow { accounts, head, .. } = &mut *self.escrow;
        let old = existing(accounts, number)?;
        self.accounts.note(number, || old.verified().leaf.former(head.epochs.open));
        let row = accounts.change(number);
        *row = Account { pairs: take(&mut row.pairs), ..account };
        Ok(())
    }

    fn put_pair(&mut self, (number, pair): (u32, Pair)) -> io::Result<()> {
        let Escrow { pairs, head, .. } = &mut *self.escrow;
        let old = existing(pairs, number)?;
        // Every change raises the total. A compacted layer is mostly pairs that have not changed.
        if pair.total.now() > old.total.now() {
            self.pairs.note(number, || old.verified().total.former(head.epochs.open));
            *pairs.change(number) = pair;
        }
        Ok(())
    }

    /// Returns those of the two newest seals that the escrow had not made yet, to be applied in order
    /// to its trees. The first has every leaf that has changed since the escrow's own last seal, and
    /// the newest has exactly those that it changed.
    pub fn finish(self) -> io::Result<Vec<Sealed>> {
        let Self { escrow, outline, providers, accounts, pairs, .. } = self;
        let horizon = outline.head.terms.limits.retry_horizon;
        let is_whole = [providers.missing, accounts.missing, pairs.missing] == [0; 3]
            && escrow.history.matches(outline.statements, outline.history.len, horizon);
        if !is_whole {
            return Err(malformed("a delta lacks some of the rows or statements that are new"));
        }
        let was_open = replace(&mut escrow.head, outline.head).epochs.open;
        escrow.voids = Voids::restore(outline.voids);
        let newest = [escrow.head.epochs.seal_before, escrow.head.epochs.seal];
        let missed = Vec::from_iter(newest.into_iter().filter(|seal| seal.epoch >= was_open));
        let accounts = escrow.relist_accounts(&accounts, &missed)?;
        let pairs = escrow.relist_pairs(&pairs, &missed)?;
        let seals = missed.into_iter().zip(accounts).zip(pairs);
        Ok(seals.map(|((seal, accounts), pairs)| Sealed { seal, accounts, pairs }).collect())
    }
}

impl Escrow {
    /// Returns the changes of each `missed` seal, and leaves those of the open epoch in their place.
    fn relist_accounts(
        &mut self,
        replaced: &Replaced<Former<AccountLeaf>>,
        missed: &[Seal],
    ) -> io::Result<Vec<Changes<AccountIndex, AccountLeaf>>> {
        let open = self.head.epochs.open;
        let mut sealed = self.changed_accounts.hand_over(missed.len());
        for &(number, former) in replaced.rows.iter() {
            let leaf = &mut self.accounts.change_derived(number).leaf;
            check_epoch(leaf.changed_in(), open)?;
            let (key, mut former) = (AccountIndex(number), former);
            for (seal, changes) in missed.iter().zip(&mut sealed) {
                if number < seal.accounts {
                    former = Some(changes.list_sealed(key, leaf.at_seal(seal.epoch), former));
                }
            }
            leaf.succeed(former, key, open, &mut self.changed_accounts);
        }
        Ok(sealed)
    }

    /// The same for pairs. It also indexes the new ones.
    fn relist_pairs(
        &mut self,
        replaced: &Replaced<Former<Amount>>,
        missed: &[Seal],
    ) -> io::Result<Vec<PairChanges>> {
        let open = self.head.epochs.open;
        let mut sealed = self.changed_pairs.hand_over(missed.len());
        for &(number, former) in replaced.rows.iter() {
            let pair = self.pairs.change_derived(number);
            check_epoch(pair.total.changed_in(), open)?;
            if former.is_none() {
                existing(&self.accounts, pair.account.0)?;
                self.accounts.change_derived(pair.account.0).pairs.insert(
                    pair.provider,
                    number,
                    self.salt,
                );
            }
            let (key, mut former) = ((pair.provider, pair.account), former);
            for (seal, changes) in missed.iter().zip(&mut sealed) {
                let total = pair.total.at_seal(seal.epoch);
                if total > Amount::ZERO {
                    former = Some(changes.list_sealed(key, total, former));
                }
            }
            pair.total.succeed(former, key, open, &mut self.changed_pairs);
        }
        Ok(sealed)
    }
}

type PairChanges = Changes<(ProviderId, AccountIndex), Amount>;

fn existing<T: Row>(table: &Table<T>, number: u32) -> io::Result<&T> {
    table.get(number).ok_or_else(|| malformed("a delta names a row outside its table"))
}

fn check_epoch(changed_in: Epoch, open: Epoch) -> io::Result<()> {
    if changed_in <= open { Ok(()) } else { Err(malformed("a delta has a row from a later epoch")) }
}

/// The rows of one table that the delta has written.
struct Replaced<F> {
    /// Once each, with what must be remembered of the old row, unless the row is new.
    rows: Paged<(u32, Option<F>)>,
    /// One bit for each row of the table.
    is_listed: Vec<u64>,
    old_len: u32,
    /// How many of the new rows have yet to come.
    missing: u32,
}

impl<F> Replaced<F> {
    /// Gives the table blank rows up to `len`, since new rows come in any order.
    fn grow<T: Row + Default>(table: &mut Table<T>, len: u32) -> io::Result<Self> {
        let old_len = table.len();
        let missing = len.checked_sub(old_len);
        let missing = missing.ok_or_else(|| malformed("a delta has fewer rows than the state"))?;
        (0..missing).for_each(|_| _ = table.push(T::default()));
        let is_listed = vec![0; len.div_ceil(u64::BITS) as usize];
        Ok(Self { rows: Paged::default(), is_listed, old_len, missing })
    }

    fn note(&mut self, number: u32, former: impl FnOnce() -> F) {
        let (word, bit) = ((number / u64::BITS) as usize, 1 << (number % u64::BITS));
        if self.is_listed[word] & bit == 0 {
            self.is_listed[word] |= bit;
            self.missing -= u32::from(number >= self.old_len);
            self.rows.push((number, (number < self.old_len).then(former)));
        }
    }
}
