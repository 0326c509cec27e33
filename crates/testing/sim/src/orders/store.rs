//! A shared store in memory, which is slow, goes down, and leaves the outcomes of commits unknown.
//! It checks the books after every commit, and that the rules keep their contract with a store.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_orders::{
    AttemptKey, CallId, Command, Context, Effects, Finding, InstanceId, Item, Payment, Reply, Rows,
    State, Survey, Table,
};
use meterline_payments::{Store, Unavailable};
use meterline_protocol::{Amount, PublicKey};
use parking_lot::Mutex;
use tokio::time::sleep;

use super::{HUB, PROVIDER, Seller};
use crate::{dice::Dice, world::Millis};

const LEASE_MS: u64 = 10_000;

#[derive(Default)]
pub struct Database {
    pub table: Table,
    /// Built from the changes alone, as after a restart.
    pub replayed: Table,
    pub books: BTreeMap<PublicKey, Books>,
    pub down_until: Millis,
    /// Two stores stay in run 0, in which every pair counts as asked about, so neither catches up.
    pub run: u64,
    answers: BTreeMap<(PublicKey, CallId), Bytes>,
    leases: BTreeMap<InstanceId, u64>,
    lapsed: BTreeSet<InstanceId>,
}

/// The sums of one signer's effects.
#[derive(Clone, Copy, Debug, Default)]
pub struct Books {
    pub received: Amount,
    /// The part of that which came with a finding that the hub could not decide.
    pub presumed: Amount,
    /// The highest total that the watcher could present.
    pub evidence: Amount,
    /// The steps of the receipts that it has kept for its own attempts.
    pub receipted: Amount,
    charged: i64,
}

impl Database {
    pub fn is_at_rest(&self) -> bool {
        self.table.iter().all(|(_, rows)| {
            rows.undecided().next().is_none()
                && rows.balance.held + rows.balance.due == Amount::ZERO
        })
    }

    /// Whether the instance has ever been without its lease.
    pub fn has_lapsed(&self, instance: InstanceId, now_ms: u64) -> bool {
        self.lapsed.contains(&instance)
            || self.leases.get(&instance).is_some_and(|end| *end <= now_ms)
    }

    fn commit(
        &mut self,
        (instance, now_ms): (InstanceId, u64),
        signer: PublicKey,
        command: &Command,
    ) -> Result<Reply, String> {
        let taken = self.books.values().map(|books| books.received).sum();
        let is_alive = &|id| self.leases.get(&id) > Some(&now_ms);
        let hub_attempts = self.table.attempts_at(HUB);
        let context = Context { now_ms, instance, run: self.run, is_alive, taken, hub_attempts };
        let in_part = named_rows(self.table.get(signer), command).run(PROVIDER, command, &context);
        let limit = command.hub().unwrap_or_default().1.limit;
        let mut rows = named_rows(self.table.get(signer), command);
        let tight =
            Context { taken: taken.max(limit.saturating_sub(rows.ample_room(command))), ..context };
        if rows.run(PROVIDER, command, &tight) != in_part {
            return Err(format!("wrong books: {command:?} needs more room than it says"));
        }
        let waiting = self.over_cap(signer);
        let pooled = self.table.get(signer).map_or(Amount::ZERO, |it| funds(it).1 - it.balance.due);
        let whole = self.table.run(PROVIDER, signer, command, &context);
        if in_part != whole {
            return Err(format!("wrong books: {command:?} uses a row that it does not name"));
        }
        let (reply, effects) = whole;
        if reply.received > limit.saturating_sub(taken) {
            return Err(format!("over the cap: {taken} and {} pass {limit}", reply.received));
        }
        if effects.sales.iter().any(|it| it.item == Item::caught_up()) {
            return Err(format!(
                "unpaid credit: a store that lacks nothing catches up by {command:?}"
            ));
        }
        let new = reply.received + self.over_cap(signer) - waiting;
        self.record(signer, command, new, effects);
        self.audit(signer, command, pooled).map(|()| reply)
    }

    fn over_cap(&self, signer: PublicKey) -> Amount {
        self.table.get(signer).iter().flat_map(|it| it.pairs.values()).map(|it| it.over_cap).sum()
    }

    /// `new` is what the command has found to be paid, whether or not it fits under the cap.
    fn record(&mut self, signer: PublicKey, command: &Command, new: Amount, effects: Effects) {
        let books = self.books.entry(signer).or_default();
        let findings = match command {
            Command::Take(take) => &take.findings[..],
            Command::Learn { findings, .. } => findings,
            _ => &[],
        };
        if findings.iter().any(|it| matches!(it, Finding::Forgotten(_) | Finding::Frozen(_))) {
            books.presumed += new;
        }
        books.received += effects.revenue.iter().map(|revenue| revenue.amount).sum();
        books.charged += effects.sales.iter().map(|sale| sale.charged).sum::<i64>();
        books.evidence =
            effects.receipts.iter().map(|it| it.0.total).fold(books.evidence, Ord::max);
        // Two attempts at one total fetch the same receipt.
        let mut seen = BTreeSet::new();
        for said in effects.receipts.iter().map(|(_, receipt)| receipt.statement) {
            let key = AttemptKey { account: said.account, total: said.total, id: said.attempt.0 };
            if self.replayed.get(signer).is_some_and(|before| before.attempts.contains_key(&key))
                && seen.insert(key)
            {
                books.receipted += said.total - said.previous;
            }
        }
        effects.changes.into_iter().for_each(|change| self.replayed.apply(signer, change));
    }

    /// `pooled` is how much of the due calls' funds other calls had used before this command.
    fn audit(&self, signer: PublicKey, command: &Command, pooled: Amount) -> Result<(), String> {
        let Some(rows @ Rows { balance, .. }) = self.table.get(signer) else { return Ok(()) };
        let (books, (held, due)) = (self.books[&signer], funds(rows));
        let (mut due, left) = (due.saturating_sub(pooled), balance.unspent.saturating_sub(held));
        if matches!(command, Command::Take(it) if matches!(it.payment, Payment::Refused | Payment::Frozen))
        {
            due = due.min(left);
        }
        let unspent = books.received.0.checked_add_signed(-books.charged).map(Amount);
        if (unspent, held, due) != (Some(balance.unspent), balance.held, balance.due) {
            return Err(format!("wrong books: {balance:?}, but {books:?}, {held} held, {due} due"));
        }
        Ok(())
    }
}

/// The funds of the running calls, and of the due ones.
fn funds(rows: &Rows) -> (Amount, Amount) {
    let (mut held, mut due) = (Amount::ZERO, Amount::ZERO);
    for call in rows.calls.values() {
        match &call.state {
            State::Running { job, .. } => held += job.funded,
            State::Due { job, .. } => due += job.funded,
            _ => {}
        }
    }
    (held, due)
}

/// What a store that keeps no rows in memory would read for a command.
fn named_rows(rows: Option<&Rows>, command: &Command) -> Rows {
    let Some(Rows { balance, queue, pairs, attempts, calls, refunds }) = rows else {
        return Rows::default();
    };
    let named = command.calls().into_iter().filter_map(|id| Some((id, calls.get(&id)?.clone())));
    let (queue, pairs, attempts) = (queue.clone(), pairs.clone(), attempts.clone());
    Rows {
        balance: *balance,
        queue,
        pairs,
        attempts,
        calls: named.collect(),
        refunds: refunds.clone(),
    }
}

/// One instance's connection to its store.
pub struct Connection {
    pub seller: Arc<Seller>,
    pub store: usize,
    pub instance: InstanceId,
    pub dice: Mutex<Dice>,
}

impl Connection {
    /// One way across the network to the store.
    async fn travel(&self) -> Result<(), Unavailable> {
        let is_calm = self.seller.is_calm();
        let longest = if !is_calm && self.dice.lock().chance(0.01) { 800 } else { 8 };
        let delay = self.dice.lock().roll(0..=longest);
        sleep(Duration::from_millis(delay)).await;
        let is_down = self.seller.now() < self.seller.stores[self.store].lock().down_until;
        match is_down || (!is_calm && self.dice.lock().chance(0.005)) {
            true => Err(Unavailable("the store does not answer".into())),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl Store for Connection {
    fn is_shared(&self) -> bool {
        true
    }

    async fn run(
        &self,
        signer: PublicKey,
        command: Command,
        answer: Option<Bytes>,
    ) -> Result<Reply, Unavailable> {
        self.travel().await?;
        loop {
            let reply = {
                let mut database = self.seller.stores[self.store].lock();
                if let (Command::Finish { call, .. }, Some(answer)) = (&command, &answer) {
                    database.answers.insert((signer, *call), answer.clone());
                }
                database.commit((self.instance, self.seller.unix_ms()), signer, &command)
            };
            self.seller.record.lock().violations.extend(reply.clone().err());
            self.travel().await?;
            // The store may repeat a commit whose outcome it has not heard.
            if !self.dice.lock().chance(0.05) {
                return reply.map_err(Unavailable);
            }
        }
    }

    async fn answer(&self, signer: PublicKey, call: CallId) -> Result<Option<Bytes>, Unavailable> {
        self.travel().await?;
        Ok(self.seller.stores[self.store].lock().answers.get(&(signer, call)).cloned())
    }

    async fn survey(&self) -> Result<Survey, Unavailable> {
        self.travel().await?;
        let (now_ms, mut database) = (self.seller.unix_ms(), self.seller.stores[self.store].lock());
        if database.has_lapsed(self.instance, now_ms) {
            database.lapsed.insert(self.instance);
        }
        database.leases.insert(self.instance, now_ms + LEASE_MS);
        let mut survey = Survey::default();
        database
            .table
            .add_to_survey(&mut survey, now_ms, |id| database.leases.get(&id) > Some(&now_ms));
        Ok(survey)
    }
}
