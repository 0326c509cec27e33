//! Restores an escrow from a checkpoint, in steps that the caller can spread over its threads.
//!
//! ```text
//! Restore::new(outline) -> Restore::load(chunk), for each -> Restore::loaded
//!     -> Loaded::scan(part), for each -> Loaded::index(share), for each -> Loaded::finish
//! ```

use std::{io, sync::Mutex};

use meterline_protocol::{AccountIndex, Amount, Epoch, ProviderId};

use super::{ACCOUNTS, HISTORY, IDLE_PAIRS, Outline, PAIRS, PROVIDERS, row::malformed, split};
use crate::{
    Account, Changes, Escrow, Head, PairIndex, Provider, Sealed,
    history::{History, LoadingHistory},
    paged::Paged,
    pairs::LoadingPairs,
    table::LoadingTable,
    voids::Voids,
};

/// Pairs are sorted by their accounts into this many bins, so that the indexes which one bin fills
/// stay in the cache.
const BINS: u32 = 256;

/// An escrow whose rows are being read.
pub struct Restore {
    salt: u64,
    head: Head,
    providers: LoadingTable<Provider>,
    accounts: LoadingTable<Account>,
    pairs: LoadingPairs,
    history: LoadingHistory,
    voids: Voids,
}

impl Restore {
    /// `outline` is the chunk with the lowest label. `salt` is as for [`Escrow::new`].
    pub fn new(salt: u64, outline: &[u8]) -> io::Result<Self> {
        let Outline { head, providers, accounts, pairs, history, statements, voids, idle_pairs } =
            Outline::decode(outline)?;
        let horizon = head.terms.limits.retry_horizon;
        Ok(Self {
            salt,
            providers: LoadingTable::new(providers)?,
            accounts: LoadingTable::new(accounts)?,
            pairs: LoadingPairs::new(pairs, idle_pairs)?,
            history: LoadingHistory::new(History::new(salt, horizon), history, statements)?,
            voids: Voids::restore(voids),
            head,
        })
    }

    /// Takes any other chunk but those of signatures, in any order, and from several threads at once.
    pub fn load(&self, chunk: &[u8]) -> io::Result<()> {
        match split(chunk)? {
            (PROVIDERS, generation, body) => self.providers.load(generation, body),
            (ACCOUNTS, generation, body) => self.accounts.load(generation, body),
            (PAIRS, generation, body) => self.pairs.load_active(generation, body),
            (IDLE_PAIRS, generation, body) => self.pairs.load_idle(generation, body),
            (HISTORY, generation, body) => self.history.load(generation, body),
            _ => Err(malformed("a checkpoint's chunk is unknown or out of place")),
        }
    }

    /// Takes every step on this thread, with `shares` shares. The outline is the first of `chunks`.
    pub fn in_one_go(
        salt: u64,
        chunks: &[impl AsRef<[u8]>],
        shares: u32,
    ) -> io::Result<(Escrow, Vec<Sealed>)> {
        let mut chunks = chunks.iter().map(AsRef::as_ref);
        let restore = Self::new(salt, chunks.next().unwrap_or_default())?;
        chunks.try_for_each(|chunk| restore.load(chunk))?;
        let loaded = restore.loaded()?;
        let scans = (0..=shares).map(|part| loaded.scan(part, shares));
        let scans = scans.collect::<io::Result<Vec<_>>>()?;
        let shares = (0..shares).map(|share| loaded.index(&scans, share, shares)).collect();
        loaded.finish(scans, shares)
    }

    /// Fails unless every row has come.
    pub fn loaded(self) -> io::Result<Loaded> {
        let escrow = Escrow {
            providers: self.providers.finish()?,
            accounts: self.accounts.finish()?,
            pairs: self.pairs.finish()?,
            signatures: Default::default(),
            history: History::new(self.salt, 0),
            head: self.head,
            voids: self.voids,
            changed_accounts: Changes::default(),
            changed_pairs: Changes::default(),
            saving: None,
            salt: self.salt,
        };
        Ok(Loaded { escrow, history: Mutex::new(Some(self.history)) })
    }
}

/// An escrow that has all of its rows, but not yet what follows from them.
pub struct Loaded {
    escrow: Escrow,
    history: Mutex<Option<LoadingHistory>>,
}

/// What follows from one part of the state.
#[derive(Default)]
pub struct Scan {
    history: Option<History>,
    /// The pairs and their rows, by the bins of their accounts.
    bins: Vec<Paged<(AccountIndex, ProviderId, u32)>>,
    /// The active pairs' totals at the older seal, and those that the newest seal changed.
    older: Changes<(ProviderId, AccountIndex), Amount>,
    newest: Changes<(ProviderId, AccountIndex), Amount>,
    /// The rows that have changed in the open epoch.
    open_rows: Vec<u32>,
}

/// Some of the accounts, each with its index.
pub struct Share(Vec<(u32, PairIndex)>);

impl Loaded {
    /// Parts `0..of` are each a range of the pairs, and part `of` is the history.
    pub fn scan(&self, part: u32, of: u32) -> io::Result<Scan> {
        if part == of {
            let history = self.history.lock().expect("a panic ends the process").take();
            let history = history.map(LoadingHistory::finish).transpose()?;
            return Ok(Scan { history, ..Scan::default() });
        }
        let Escrow { head: Head { epochs, .. }, accounts, pairs, .. } = &self.escrow;
        let bound = |part| (u64::from(pairs.len()) * u64::from(part) / u64::from(of)) as u32;
        let (mut found, settled) = (Scan::default(), epochs.seal_before.epoch);
        found.bins.resize_with(BINS as usize, Paged::default);
        for row in bound(part)..bound(part + 1) {
            let unpacked = pairs.unpacked(row);
            let (account, provider) = match unpacked {
                Some(pair) => (pair.account, pair.provider),
                None => match pairs.read(row).0 {
                    idle if idle.step.epoch <= settled => (idle.account, idle.provider),
                    _ => return Err(malformed("a checkpoint has an idle pair that was just paid")),
                },
            };
            if account.0 >= accounts.len() {
                return Err(malformed("a checkpoint has a pair without an account"));
            }
            found.bins[(account.0 % BINS) as usize].push((account, provider, row));
            let Some(pair) = unpacked else { continue };
            if pair.total.changed_in() > epochs.open {
                return Err(malformed("a checkpoint has a pair from a later epoch"));
            }
            if pair.total.changed_in() == epochs.open {
                found.open_rows.push(row);
            }
            let key = (pair.provider, pair.account);
            let old = pair.total.at_seal(epochs.seal_before.epoch);
            let new = pair.total.at_seal(epochs.seal.epoch);
            if old > Amount::ZERO {
                found.older.push(key, old);
            }
            if new > old {
                found.newest.push(key, new);
            }
        }
        Ok(found)
    }

    /// Indexes the pairs of every `of`-th bin, starting with bin `share`. It takes all the scans.
    pub fn index(&self, scans: &[Scan], share: u32, of: u32) -> Share {
        let (mut indexes, salt) = (Vec::new(), self.escrow.salt);
        for bin in (share..BINS).step_by(of as usize) {
            let first = indexes.len();
            let accounts = (bin..self.escrow.accounts.len()).step_by(BINS as usize);
            let pairs =
                || scans.iter().filter_map(|it| it.bins.get(bin as usize)).flat_map(Paged::iter);
            let mut counts = vec![0; accounts.len()];
            pairs().for_each(|(account, ..)| counts[(account.0 / BINS) as usize] += 1);
            let empty = counts.into_iter().map(|count| PairIndex::with_room_for(count, salt));
            indexes.extend(accounts.zip(empty));
            pairs().for_each(|&(account, provider, row)| {
                let (_, index) = &mut indexes[first + (account.0 / BINS) as usize];
                index.insert(provider, row, salt);
            });
        }
        Share(indexes)
    }

    /// Takes all the scans and all the shares.
    ///
    /// Also returns the two newest seals, or as many as there have been, to be applied in order
    /// to empty trees. The first has all of its leaves, and the second exactly those that it changed.
    pub fn finish(self, scans: Vec<Scan>, shares: Vec<Share>) -> io::Result<(Escrow, Vec<Sealed>)> {
        let mut escrow = self.escrow;
        let mut older = Sealed::empty(escrow.head.epochs.seal_before);
        older.idle = escrow.pairs.idle_snapshot();
        let mut newest = Sealed::empty(escrow.head.epochs.seal);
        let open = escrow.head.epochs.open;
        for (account, index) in shares.into_iter().flat_map(|Share(indexes)| indexes) {
            escrow.accounts.change_derived(account).pairs = index;
        }
        let mut history = None;
        for scan in scans {
            history = history.or(scan.history);
            for row in scan.open_rows {
                let pair = escrow.pairs.change_derived(row);
                pair.total.relist((pair.provider, pair.account), open, &mut escrow.changed_pairs);
            }
            older.pairs.absorb(scan.older);
            newest.pairs.absorb(scan.newest);
        }
        escrow.history = history.expect("one scan is of the history");
        escrow.list_accounts(&mut older, &mut newest)?;
        let seals = [older, newest].into_iter().filter(|sealed| sealed.seal.epoch > Epoch(0));
        Ok((escrow, seals.collect()))
    }
}

impl Escrow {
    /// Rebuilds the lists of changed accounts for the open epoch and for the two newest seals.
    fn list_accounts(&mut self, older: &mut Sealed, newest: &mut Sealed) -> io::Result<()> {
        let open = self.head.epochs.open;
        for index in (0..self.accounts.len()).map(AccountIndex) {
            let leaf = &mut self.accounts.change_derived(index.0).leaf;
            if leaf.changed_in() > open {
                return Err(malformed("a checkpoint has an account from a later epoch"));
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
}
