//! Brings an escrow up to a peer's newer checkpoint, from only those of its layers that were written
//! after this escrow's state. Rows have the same numbers on all replicas, so those layers hold every
//! row that differs.
//!
//! ```text
//! Delta::begin(outline) -> Piece::decode(chunk) and Delta::apply, for each in order -> finish
//! ```
//!
//! Rows change as they do for a command. So this escrow's own checkpoints go on as before, even one
//! that is under way. A pair that has changed becomes active, even if the peer has it as idle.

use std::{
    io,
    mem::{replace, take},
};

use meterline_protocol::{AccountIndex, AccountLeaf, Amount, Epoch, ProviderId, Signature};

use super::{
    ACCOUNTS, HISTORY, IDLE_PAIRS, Outline, PAIRS, PROVIDERS, SIGNATURES,
    row::{Row, malformed, numbered_rows},
    signatures::{self, LOST},
    split,
};
use crate::{
    Account, Changes, Checksummed, Escrow, Pair, Provider, Seal, Sealed, changes::Former,
    history::Run, paged::Paged, pairs::Packed, table::Table, voids::Voids,
};

/// A decoded chunk, other than the outline. Decoding is most of the work, and any thread can do it.
pub struct Piece(Section);

enum Section {
    Providers(Vec<(u32, Provider)>),
    Accounts(Vec<(u32, Account)>),
    Pairs(Vec<(u32, Pair)>),
    History(Run),
    IdlePairs(Vec<(u32, Packed)>),
    Signatures(Vec<(u32, Signature)>),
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
            (IDLE_PAIRS, _, body) => Section::IdlePairs(rows(body)?),
            (SIGNATURES, _, body) => Section::Signatures(signatures::decode(body)?),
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
    /// The pairs that were taken from layers of idle pairs. Their signatures come last.
    unsigned: RowSet,
    /// How many more idle pairs have come than signatures.
    signatures_owed: i64,
}

impl<'a> Delta<'a> {
    /// `outline` is the chunk with the lowest label.
    pub fn begin(escrow: &'a mut Escrow, outline: &[u8]) -> io::Result<Self> {
        let outline = Outline::decode(outline)?;
        if outline.head.epochs.open < escrow.head.verified().epochs.open {
            return Err(malformed("a delta is of an earlier epoch than the state"));
        }
        let Escrow { providers, accounts, pairs, .. } = escrow;
        let pair_count = outline.pairs.len + outline.idle_pairs.len;
        Ok(Self {
            providers: Replaced::grow(providers.len(), outline.providers.len, || {
                providers.push(Provider::default());
            })?,
            accounts: Replaced::grow(accounts.len(), outline.accounts.len, || {
                accounts.push(Account::default());
            })?,
            pairs: Replaced::grow(pairs.len(), pair_count, || _ = pairs.push(Pair::default()))?,
            unsigned: RowSet::new(pair_count),
            signatures_owed: 0,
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
            Section::IdlePairs(rows) => rows.into_iter().try_for_each(|it| self.put_idle_pair(it)),
            Section::Signatures(rows) => rows.into_iter().try_for_each(|it| self.put_signature(it)),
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
        // Every change raises the total. A compacted layer is mostly pairs that have not changed.
        let total = self.total_of(number)?;
        if pair.total.now() > total {
            let Escrow { pairs, head, .. } = &mut *self.escrow;
            self.pairs.note(number, || match pairs.unpacked(number) {
                Some(old) => old.verified().total.former(head.epochs.open),
                None => Former::unlisted(total),
            });
            *pairs.change(number) = pair;
        }
        Ok(())
    }

    fn put_idle_pair(&mut self, (number, packed): (u32, Packed)) -> io::Result<()> {
        self.signatures_owed += 1;
        if packed.total > self.total_of(number)? {
            check_epoch(packed.step.epoch, self.outline.head.epochs.seal_before.epoch)?;
            self.unsigned.insert(number);
            self.put_pair((number, packed.unpack(LOST)))?;
        }
        Ok(())
    }

    /// A pair may get several, of which the last belongs to its highest total.
    fn put_signature(&mut self, (number, signature): (u32, Signature)) -> io::Result<()> {
        self.signatures_owed -= 1;
        self.check_has_pair(number)?;
        if self.unsigned.contains(number) {
            let pair = self.escrow.pairs.change(number);
            pair.verified();
            pair.signature = signature;
            pair.checksum = pair.computed();
        }
        Ok(())
    }

    fn total_of(&self, number: u32) -> io::Result<Amount> {
        self.check_has_pair(number).map(|()| self.escrow.pairs.total(number))
    }

    fn check_has_pair(&self, number: u32) -> io::Result<()> {
        if number < self.escrow.pairs.len() { Ok(()) } else { Err(outside_its_table()) }
    }

    /// Returns those of the two newest seals that the escrow had not made yet, to be applied in order
    /// to its trees. The first has every leaf that has changed since the escrow's own last seal, and
    /// the newest has exactly those that it changed.
    pub fn finish(self) -> io::Result<Vec<Sealed>> {
        let Self { escrow, outline, providers, accounts, pairs, signatures_owed, .. } = self;
        let horizon = outline.head.terms.limits.retry_horizon;
        let is_whole = [providers.missing, accounts.missing, pairs.missing] == [0; 3]
            && signatures_owed == 0
            && escrow.history.matches(outline.statements, outline.history.len, horizon);
        if !is_whole {
            return Err(malformed("a delta lacks some of the rows or statements that are new"));
        }
        let was_open = replace(&mut escrow.head, outline.head).epochs.open;
        escrow.pairs.note_sealed();
        escrow.voids = Voids::restore(outline.voids);
        let newest = [escrow.head.epochs.seal_before, escrow.head.epochs.seal];
        let missed = Vec::from_iter(newest.into_iter().filter(|seal| seal.epoch >= was_open));
        let accounts = escrow.relist_accounts(&accounts, &missed)?;
        let pairs = escrow.relist_pairs(&pairs, &missed)?;
        let seals = missed.into_iter().zip(accounts).zip(pairs);
        Ok(seals
            .map(|((seal, accounts), pairs)| Sealed { accounts, pairs, ..Sealed::empty(seal) })
            .collect())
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
    table.get(number).ok_or_else(outside_its_table)
}

fn outside_its_table() -> io::Error {
    malformed("a delta names a row outside its table")
}

fn check_epoch(changed_in: Epoch, open: Epoch) -> io::Result<()> {
    if changed_in <= open { Ok(()) } else { Err(malformed("a delta has a row from a later epoch")) }
}

/// The rows of one table that the delta has written.
struct Replaced<F> {
    /// Once each, with what must be remembered of the old row, unless the row is new.
    rows: Paged<(u32, Option<F>)>,
    listed: RowSet,
    old_len: u32,
    /// How many of the new rows have yet to come.
    missing: u32,
}

impl<F> Replaced<F> {
    /// Gives the table blank rows up to `len`, since new rows come in any order.
    fn grow(old_len: u32, len: u32, mut push_blank: impl FnMut()) -> io::Result<Self> {
        let missing = len.checked_sub(old_len);
        let missing = missing.ok_or_else(|| malformed("a delta has fewer rows than the state"))?;
        (0..missing).for_each(|_| push_blank());
        Ok(Self { rows: Paged::default(), listed: RowSet::new(len), old_len, missing })
    }

    fn note(&mut self, number: u32, former: impl FnOnce() -> F) {
        if !self.listed.contains(number) {
            self.listed.insert(number);
            self.missing -= u32::from(number >= self.old_len);
            self.rows.push((number, (number < self.old_len).then(former)));
        }
    }
}

/// One bit for each row of a table.
struct RowSet(Vec<u64>);

impl RowSet {
    fn new(len: u32) -> Self {
        Self(vec![0; len.div_ceil(u64::BITS) as usize])
    }

    fn contains(&self, number: u32) -> bool {
        self.0[(number / u64::BITS) as usize] >> (number % u64::BITS) & 1 == 1
    }

    fn insert(&mut self, number: u32) {
        self.0[(number / u64::BITS) as usize] |= 1 << (number % u64::BITS);
    }
}
