//! Restores an escrow from a checkpoint, in steps that the caller can spread over its threads.
//!
//! ```text
//! Restore::new(outline) -> Restore::load(chunk), for each -> Loaded::index(share), for each -> finish
//! ```

use std::io;

use meterline_protocol::{AccountIndex, Amount, Epoch, ProviderId};

use super::{ACCOUNTS, HISTORY, Outline, PAIRS, PROVIDERS, row::malformed, split};
use crate::{
    Account, Changes, Escrow, Head, Pair, PairIndex, Provider, Sealed, history::LoadingHistory,
    table::LoadingTable, voids::Voids,
};

/// An escrow whose rows are being read.
pub struct Restore {
    salt: u64,
    head: Head,
    providers: LoadingTable<Provider>,
    accounts: LoadingTable<Account>,
    pairs: LoadingTable<Pair>,
    history: LoadingHistory,
    voids: Voids,
}

impl Restore {
    /// `outline` is the chunk with the lowest label. `salt` is as for [`Escrow::new`].
    pub fn new(salt: u64, outline: &[u8]) -> io::Result<Self> {
        let Outline { head, providers, accounts, pairs, history, statements, voids } =
            Outline::decode(outline)?;
        Ok(Self {
            salt,
            providers: LoadingTable::new(providers)?,
            accounts: LoadingTable::new(accounts)?,
            pairs: LoadingTable::new(pairs)?,
            history: LoadingHistory::new(history, statements)?,
            voids: Voids::restore(voids),
            head,
        })
    }

    /// Takes any other chunk. They may come in any order, and from several threads at once.
    pub fn load(&self, chunk: &[u8]) -> io::Result<()> {
        match split(chunk)? {
            (PROVIDERS, generation, body) => self.providers.load(generation, body),
            (ACCOUNTS, generation, body) => self.accounts.load(generation, body),
            (PAIRS, generation, body) => self.pairs.load(generation, body),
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
        let shares = (0..shares).map(|share| loaded.index(share, shares));
        let shares = shares.collect::<io::Result<_>>()?;
        loaded.finish(shares)
    }

    /// Fails unless every row has come.
    pub fn loaded(self) -> io::Result<Loaded> {
        let horizon = self.head.terms.limits.retry_horizon;
        Ok(Loaded(Escrow {
            providers: self.providers.finish()?,
            accounts: self.accounts.finish()?,
            pairs: self.pairs.finish()?,
            history: self.history.finish(self.salt, horizon)?,
            head: self.head,
            voids: self.voids,
            changed_accounts: Changes::default(),
            changed_pairs: Changes::default(),
            saving: None,
            salt: self.salt,
        }))
    }
}

/// An escrow that has all of its rows, but not yet what follows from them.
pub struct Loaded(Escrow);

/// What follows from the pairs of some of the accounts.
#[derive(Default)]
pub struct Share {
    /// The index of each of those accounts, in order.
    indexes: Vec<PairIndex>,
    /// The pairs' totals at the older seal, and those that the newest seal changed.
    older: Changes<(ProviderId, AccountIndex), Amount>,
    newest: Changes<(ProviderId, AccountIndex), Amount>,
    /// The rows that have changed in the open epoch.
    open_rows: Vec<u32>,
}

impl Loaded {
    /// Indexes the pairs of every `of`-th account, starting with account `share`.
    pub fn index(&self, share: u32, of: u32) -> io::Result<Share> {
        let Escrow { head: Head { epochs, .. }, accounts, pairs, .. } = &self.0;
        let indexes = (share..accounts.len()).step_by(of as usize).map(|_| PairIndex::default());
        let mut found = Share { indexes: indexes.collect(), ..Share::default() };
        for (row, pair) in (0..).zip(pairs.iter()) {
            if pair.account.0 % of != share {
                continue;
            }
            let index = found.indexes.get_mut((pair.account.0 / of) as usize);
            let index =
                index.ok_or_else(|| malformed("a checkpoint has a pair without an account"))?;
            index.insert(pair.provider, row, self.0.salt);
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

    /// Takes all the shares, in order.
    ///
    /// Also returns the two newest seals, or as many as there have been, to be applied in order
    /// to empty trees. The first has all of its leaves, and the second exactly those that it changed.
    pub fn finish(self, shares: Vec<Share>) -> io::Result<(Escrow, Vec<Sealed>)> {
        let Self(mut escrow) = self;
        let mut older = Sealed::empty(escrow.head.epochs.seal_before);
        let mut newest = Sealed::empty(escrow.head.epochs.seal);
        let open = escrow.head.epochs.open;
        let of = shares.len();
        for (first, share) in (0..).zip(shares) {
            for (account, index) in (first..).step_by(of).zip(share.indexes) {
                escrow.accounts.change_derived(account).pairs = index;
            }
            for row in share.open_rows {
                let pair = escrow.pairs.change_derived(row);
                pair.total.relist((pair.provider, pair.account), open, &mut escrow.changed_pairs);
            }
            older.pairs.absorb(share.older);
            newest.pairs.absorb(share.newest);
        }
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
