//! The whole ledger: a mempool, the blocks made from it, and the book that they change.

use std::{collections::BTreeSet, io};

use meterline_protocol::{
    Amount, Hash, Height, PublicKey,
    ledger::{
        Action, BadGenesis, Entry, Genesis, Header, Outcome, Queued, Rejection, TransactionId,
        wire::{Admitted, Finding, MAX_ENTRIES, MAX_LISTED_HUBS, Query},
    },
};

use crate::{
    Book, Checked, Chunks, Envelope, Operation,
    check::{Summary, TxClass},
    history::{History, NextDigest, next_digest},
    mempool::Mempool,
    table::Table,
};

/// The default is no ledger at all, only something to [`Chain::load`] into.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    book: Book,
    mempool: Mempool,
    history: History,
}

impl Chain {
    pub fn new(genesis: &Genesis) -> Result<Self, BadGenesis> {
        let mut chain = Self { book: Book::new(genesis)?, ..Self::default() };
        chain.history.record(Header::default(), Vec::new(), next_digest);
        Ok(chain)
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    pub fn newest(&self) -> Header {
        self.history.newest()
    }

    pub fn queued(&self) -> Queued {
        self.mempool.lengths()
    }

    /// A hash over every outcome so far (R8).
    pub fn digest(&self) -> Hash {
        self.history.digest()
    }

    /// The answer to a transaction, if it can be given without verifying anything: the transaction
    /// is a repeat, or the mempool would reject it. `None` means that it is worth verifying.
    pub fn screen(&self, envelope: &Envelope) -> Option<Result<Admitted, Rejection>> {
        match self.repeat(&envelope.summary) {
            Some(admitted) => Some(Ok(admitted)),
            None => self.place(&envelope.summary).and(self.check_hot_key(envelope)).err().map(Err),
        }
    }

    /// Turns away a hot key that a `SwapProviderKey` has replaced at another provider. No rule can, since
    /// logs and chains hold such registrations, and must replay as they ran.
    fn check_hot_key(&self, envelope: &Envelope) -> Result<(), Rejection> {
        let (key, taker) = match *envelope.action() {
            Action::RegisterProvider { .. } => (envelope.sender(), None),
            Action::ReplaceProviderKey { provider, new_key }
            | Action::SwapProviderKey { provider, new_key } => (new_key.key, Some(provider)),
            _ => return Ok(()),
        };
        let first = self.book.first_provider_of(&key).filter(|first| Some(*first) != taker);
        match (first, self.book.check_unused(&key, taker)) {
            (Some(provider), Ok(())) => Err(Rejection::ReplacedKey { provider }),
            _ => Ok(()),
        }
    }

    /// Checks that the sender can pay this transaction's fee after those of `ahead`, which are its
    /// transactions that are on their way to [`Self::admit`], or have just passed it.
    pub fn can_pay_behind(
        &self,
        envelope: &Envelope,
        ahead: &BTreeSet<TransactionId>,
    ) -> Result<(), Rejection> {
        let Summary { sender, keep, .. } = envelope.summary;
        let can_pay_after = |count: usize| {
            let fees = Amount(self.book.terms().fee.0.saturating_mul(count as u64));
            self.book.can_pay_fee(&sender, keep.saturating_add(fees))
        };
        can_pay_after(ahead.len())
            .or_else(|_| can_pay_after(ahead.iter().filter(|id| !self.history.knows(id)).count()))
    }

    /// Charges a transaction's fee and queues it. It is then certain to be executed. A repeat does
    /// nothing, and costs nothing (R9).
    pub fn admit(&mut self, transaction: Checked) -> Result<Admitted, Rejection> {
        let summary = transaction.summary;
        if let Some(admitted) = self.repeat(&summary) {
            return Ok(admitted);
        }
        let class = self.place(&summary)?;
        self.book.charge_fee(summary.sender)?;
        self.mempool.push(class, transaction);
        self.history.expect(summary.id);
        Ok(Admitted::Queued { after: self.newest().height })
    }

    /// What became of the transaction, if it was admitted before.
    fn repeat(&self, summary: &Summary) -> Option<Admitted> {
        if !self.history.knows(&summary.id) {
            return None;
        }
        let queued = Admitted::Queued { after: self.newest().height };
        Some(self.history.executed(&summary.id).map_or(queued, Admitted::Executed))
    }

    /// The class in which a new transaction would wait, or why it would be rejected.
    fn place(&self, summary: &Summary) -> Result<TxClass, Rejection> {
        summary.check_time(self.newest().height, || self.history.oldest())?;
        self.book.can_pay_fee(&summary.sender, summary.keep)?;
        let class = match summary.class {
            TxClass::Root(hub) if !self.book.is_hot_key(hub, &summary.sender) => TxClass::Ordinary,
            class => class,
        };
        if self.mempool.is_full(class) { Err(Rejection::QueueFull) } else { Ok(class) }
    }

    /// Makes the next block. Whoever calls this keeps the pace (R10).
    pub fn make_block(&mut self, unix_ms: u64) {
        self.make_block_by(unix_ms, Book::execute, next_digest);
    }

    pub(crate) fn make_block_by(
        &mut self,
        unix_ms: u64,
        execute: fn(&mut Book, PublicKey, &Operation) -> Outcome,
        digest: NextDigest,
    ) {
        let transactions = self.mempool.take_block();
        let bytes = transactions.iter().map(|checked| u64::from(checked.summary.bytes)).sum();
        let mut entries = Vec::with_capacity(transactions.len());
        for transaction in &transactions {
            let Summary { id, sender, .. } = transaction.summary;
            let outcome = execute(&mut self.book, sender, &transaction.operation);
            entries.push(Entry { id, sender, outcome });
        }
        self.record(unix_ms, bytes, entries, digest);
    }

    /// The book, for a mirror, which repeats on it what a real chain has executed.
    pub fn book_mut(&mut self) -> &mut Book {
        &mut self.book
    }

    /// Records the next block, whose transactions the book has executed. `bytes` is their size.
    pub fn finish_block(&mut self, unix_ms: u64, bytes: u64, entries: Vec<Entry>) {
        self.record(unix_ms, bytes, entries, next_digest);
    }

    /// Passes over the blocks up to `height`, for a mirror that has only their result. It must have
    /// them [forgotten](Self::forget_before) before it answers anything.
    pub fn skip_to(&mut self, height: Height) {
        self.history.record(Header { height, ..Header::default() }, Vec::new(), next_digest);
        self.book.skip_to(Height(height.0 + 1));
    }

    pub fn forget_before(&mut self, height: Height) {
        while self.history.oldest() < height.min(self.newest().height) {
            self.history.forget(self.history.oldest());
        }
    }

    fn record(&mut self, unix_ms: u64, bytes: u64, entries: Vec<Entry>, digest: NextDigest) {
        let (height, transactions) = (Height(self.newest().height.0 + 1), entries.len() as u32);
        self.history.record(Header { height, unix_ms, transactions, bytes }, entries, digest);
        self.book.end_block();
    }

    pub fn find(&self, query: Query) -> Finding {
        let book = &self.book;
        match query {
            Query::Outcome(id) => Finding::Outcome(self.history.executed(&id)),
            Query::Block { height, skip } => Finding::Block(self.history.block(height, skip)),
            Query::Feed { hub, from } => Finding::Feed(book.feed(hub, from)),
            Query::Balance(key) => Finding::Balance(book.balance(&key)),
            Query::Hub(hub) => Finding::Hub(book.hub(hub).map(Box::new)),
            Query::Hubs { from } => Finding::Hubs(book.hubs(from).take(MAX_LISTED_HUBS).collect()),
            Query::Paused => Finding::Paused(book.paused().collect()),
            Query::Root { hub, epoch } => Finding::Root(book.root(hub, epoch)),
            Query::Account(account) => Finding::Account(book.account(account)),
            Query::AccountsOf { owner, after } => {
                Finding::Accounts(book.accounts_of(owner, after).take(MAX_ENTRIES).collect())
            }
            Query::Record(account) => Finding::Record(book.record(account).map(Box::new)),
            Query::RecordsOf { owner, after } => {
                let page = book.accounts_of(owner, after).take(MAX_ENTRIES);
                Finding::Records(page.filter_map(|it| book.record(it.id)).collect())
            }
            Query::Repaid { provider, signer } => Finding::Repaid(book.repaid(provider, signer)),
            Query::LastSent(key) => Finding::LastSent(self.history.last_sent(&key)),
            Query::Float(provider) => Finding::Float(book.float(provider)),
            Query::Refunded { provider, account } => {
                Finding::Refunded(book.refunded(provider, account))
            }
            Query::MoveRequests(account) => Finding::MoveRequests(book.move_requests(account)),
            Query::FirstProviderOf(key) => Finding::FirstProvider(book.first_provider_of(&key)),
            // A mirror answers these two itself.
            Query::Program => Finding::Program(None),
            Query::RepayRent { .. } => Finding::Rent(Amount::ZERO),
            Query::Provider(provider) => Finding::Provider(book.provider(provider)),
            Query::ProviderOf(key) => Finding::Provider(book.provider_of(&key)),
            Query::Validator(key) => Finding::Validator(book.validator(&key)),
            Query::Freeze(hub) => Finding::Freeze(book.freeze(hub).map(Box::new)),
            Query::Recovered { hub, provider } => Finding::Recovered(book.recovered(hub, provider)),
            Query::Presented { account, provider } => {
                Finding::Presented(book.presented(account, provider))
            }
            Query::Reserved { provider, from } => {
                Finding::Reserved(book.reserved(provider, from).take(MAX_ENTRIES).collect())
            }
        }
    }

    /// Takes constant time. The work is done as the chunks are drawn.
    pub fn save(&self) -> Chunks {
        let mut copy = self.clone();
        let tables = Vec::from_iter((0..).zip(copy.tables()).map(|(tag, table)| table.save(tag)));
        Box::new(tables.into_iter().flatten())
    }

    /// Adds one saved chunk.
    pub fn load(&mut self, chunk: &[u8]) -> io::Result<()> {
        let table = chunk.first().and_then(|&tag| self.tables().nth(tag.into()));
        let unknown = || io::Error::new(io::ErrorKind::InvalidData, "a chunk names no table");
        table.ok_or_else(unknown)?.load(&chunk[1..])
    }

    fn tables(&mut self) -> impl Iterator<Item = &mut dyn Table> {
        let Self { book, mempool, history } = self;
        history.tables().into_iter().chain([mempool.table()]).chain(book.tables())
    }
}
