//! The whole ledger: a queue, the blocks made from it, and the book that they change.

use std::io;

use meterline_protocol::{
    Hash, Height,
    ledger::{
        BadGenesis, Entry, Genesis, Header, MAX_LIFETIME, Queued, Rejection,
        wire::{Admitted, Finding, Query},
    },
};

use crate::{
    Book, Checked, Chunks,
    history::History,
    queue::{Lane, Queue},
    table::Table,
};

/// The default is no ledger at all, only something to [`Chain::load`] into.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chain {
    book: Book,
    queue: Queue,
    history: History,
}

impl Chain {
    pub fn new(genesis: &Genesis) -> Result<Self, BadGenesis> {
        let mut chain = Self { book: Book::new(genesis)?, ..Self::default() };
        chain.history.record(Header::default(), Vec::new());
        Ok(chain)
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    pub fn newest(&self) -> Header {
        self.history.newest()
    }

    pub fn queued(&self) -> Queued {
        self.queue.lengths()
    }

    /// A hash over every outcome so far (R8).
    pub fn digest(&self) -> Hash {
        self.history.digest()
    }

    /// Queues a transaction, which is then certain to be executed. A repeat does nothing (R9).
    pub fn admit(&mut self, mut transaction: Checked) -> Result<Admitted, Rejection> {
        let (Checked { id, sender, expires, .. }, height) = (&transaction, self.newest().height);
        if self.history.knows(id) {
            let executed = self.history.executed(id);
            return Ok(executed.map_or(Admitted::Queued { after: height }, Admitted::Executed));
        }
        // It cannot have been queued before block `earliest` was finished.
        let earliest = Height(expires.0.saturating_sub(MAX_LIFETIME));
        if height < earliest {
            return Err(Rejection::TooEarly { height });
        }
        if height >= *expires {
            let would_know = self.history.oldest().0 <= earliest.0 + 1;
            return Err(if would_know { Rejection::Expired } else { Rejection::Forgotten });
        }
        let (id, lane) = (*id, self.book.lane(sender, &transaction.operation, &self.queue));
        if lane == Lane::Ordinary {
            transaction.operation.shed_answer();
        }
        if self.queue.is_full(lane) {
            if matches!(lane, Lane::Demands | Lane::Disputes) {
                self.book.turned_away(&transaction.operation);
            }
            return Err(Rejection::QueueFull);
        }
        self.queue.push(lane, transaction);
        self.history.expect(id);
        Ok(Admitted::Queued { after: height })
    }

    /// Makes the next block. Whoever calls this keeps the pace (R10).
    pub fn make_block(&mut self, unix_ms: u64) {
        let transactions = self.queue.take_block();
        let header = Header {
            height: Height(self.newest().height.0 + 1),
            unix_ms,
            transactions: transactions.len() as u32,
            bytes: transactions.iter().map(|transaction| u64::from(transaction.bytes)).sum(),
        };
        let entries = transactions.iter().map(|transaction| {
            let Checked { id, sender, ref operation, .. } = **transaction;
            Entry { id, sender, outcome: self.book.execute(sender, operation) }
        });
        self.history.record(header, entries.collect());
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
            Query::Hubs => Finding::Hubs(book.hubs()),
            Query::Root { hub, epoch } => Finding::Root(book.root(hub, epoch)),
            Query::Account(account) => Finding::Account(book.account(account)),
            Query::AccountOf(owner) => Finding::Account(book.account_of(&owner)),
            Query::Provider(provider) => Finding::Provider(book.provider(provider)),
            Query::ProviderOf(key) => Finding::Provider(book.provider_of(&key)),
            Query::Freeze(hub) => Finding::Freeze(book.freeze(hub).map(Box::new)),
            Query::Demands(hub) => Finding::Demands(book.open_demands(hub)),
            Query::Demand(demand) => Finding::Demand(book.demand(demand)),
            Query::Answer { demand, page } => {
                Finding::Answer(book.answer(demand, page).cloned().map(Box::new))
            }
            Query::Told { hub, seen, from } => Finding::Told(book.told(hub, seen, from)),
            Query::Recovered { hub, provider } => Finding::Recovered(book.recovered(hub, provider)),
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
        let Self { book, queue, history } = self;
        history.tables().into_iter().chain([queue.table()]).chain(book.tables())
    }
}
