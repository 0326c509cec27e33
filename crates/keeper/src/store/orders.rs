//! Runs the rules of selling over the log.
//!
//! The one process that sells has all signers' rows in memory. Its writer runs each command inside
//! the commit's transaction, so the cap holds among all the processes that share the file.

use std::{
    collections::BTreeMap,
    fs::{File, TryLockError},
    os::unix::fs::OpenOptionsExt,
    path::Path,
    thread,
    time::{Duration, Instant},
};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_host::{Os, System};
use meterline_orders::{
    CallId, Command, Context, Effects, InstanceId, RETENTION_MS, Reply, Revenue, Survey, Table,
    Totals, Verdict,
};
use meterline_payments::Unavailable;
use meterline_protocol::{Amount, HubId, ProviderId, PublicKey, Statement};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{
    Store,
    answers::{self, Answers},
    db::{Fault, Result},
    hubs::takings_of,
    mark::companion,
    run::Payment,
    state,
    writer::{Commit, Job},
};
use crate::{Error, recovery::PairTakings, sales::Day};

/// A seller that is closing may still be writing what it had queued.
const LOCK_WAIT: Duration = Duration::from_secs(2);

/// What the selling process has in memory.
pub struct Seller {
    provider: ProviderId,
    instance: InstanceId,
    table: Mutex<Table>,
    pub answers: Mutex<Answers>,
    /// Each hub's takings, as of the last command that took money there.
    taken: Mutex<BTreeMap<HubId, Amount>>,
    _lock: File,
}

pub struct Request {
    pub signer: PublicKey,
    pub command: Command,
    pub answer: Option<Bytes>,
}

impl Seller {
    /// Runs a command, and adds its effects to the commit.
    pub fn run(&self, commit: &mut Commit, request: Request) -> Result<Reply> {
        let Request { signer, command, answer } = request;
        let hub = command.hub().map(|(hub, _)| hub);
        let takings = hub.and_then(|hub| commit.head.takings.get(&hub));
        let mut table = self.table.lock();
        let context = Context {
            now_ms: commit.now_ms,
            instance: self.instance,
            is_alive: &|instance| instance == self.instance,
            taken: takings.map_or(Amount::ZERO, |it| it.total),
            hub_attempts: hub.map_or(0, |hub| table.attempts_at(hub)),
        };
        let (reply, effects) = table.run(self.provider, signer, &command, &context);
        if effects.is_empty() {
            return Ok(reply);
        }
        let pair = effects.revenue.first().and_then(|it| table.get(signer)?.pairs.get(&it.account));
        let newest = pair.map_or(Amount::ZERO, |pair| pair.newest);
        drop(table);
        if let Some(hub) = hub {
            let takings = takings_of(commit.db, commit.head, hub)?;
            takings.add_revenue(&effects);
            self.taken.lock().insert(hub, takings.total);
        }
        log(commit, signer, effects, newest);
        if let (Some(answer), Command::Finish { call, work, .. }) = (answer, command) {
            let is_due = matches!(reply.verdict, Verdict::Due { .. });
            let wait_ms = if is_due { work.time_to_pay_ms } else { 0 };
            let until_ms = (commit.now_ms + RETENTION_MS).saturating_add(wait_ms);
            self.answers.lock().save(commit.db, (signer, call), &answer, until_ms)?;
        }
        Ok(reply)
    }
}

/// `newest` is the total of the pair that paid, if one did.
fn log(commit: &mut Commit, signer: PublicKey, effects: Effects, newest: Amount) {
    let Effects { changes, receipts, mut revenue, sales } = effects;
    commit.has_changes = true;
    let batch = &mut commit.batch;
    batch.rows.push((signer, changes));
    for paid in &revenue {
        *batch.received.entry(paid.account.hub).or_default() += paid.amount;
    }
    for (voucher, receipt) in receipts {
        let said = &receipt.statement;
        let payment = Payment::new(voucher, said, is_step_taken(said, &mut revenue));
        commit.receipts.push((payment, receipt));
    }
    let other = revenue.iter().map(|it| (it.account, PairTakings::up_to(it.amount, newest)));
    batch.other_takings.extend(other);
    for sale in sales {
        let sold = (sale.account, (&sale).into());
        batch.sales.entry((Day::of(sale.unix_ms), sale.item)).or_default().push(sold);
    }
}

/// Whether a command's revenue is just the step of this receipt. If so, it is removed.
pub fn is_step_taken(said: &Statement, revenue: &mut Vec<Revenue>) -> bool {
    let step = said.total.saturating_sub(said.previous);
    revenue.len() == 1 && revenue.pop_if(|it| it.amount == step).is_some()
}

impl Store {
    /// Makes this process the one that sells from the store, until the store is closed.
    pub async fn start_selling(&self) -> std::result::Result<(), Error> {
        self.blocking(|shared| {
            let lock = lock(&shared.file)?;
            let (state, answers) = shared.reader.lock().read(|db| {
                Ok((state::load(db, |_| false)?.state, Answers::load(db, answers::MAX_BYTES)?))
            })?;
            shared.seller.get_or_init(|| Seller {
                provider: shared.owner.provider,
                instance: InstanceId(Os.random()),
                table: Table::from_iter(state.accounts.signers).into(),
                answers: answers.into(),
                taken: Mutex::default(),
                _lock: lock,
            });
            Ok(())
        })
        .await?;
        // A process that was killed may have left rows that are not on the disk yet.
        self.synced().await
    }

    /// What the store is known to have taken at a hub, without a read.
    pub(crate) fn taken(&self, hub: HubId) -> Amount {
        let seller = self.shared.seller.get();
        seller.and_then(|it| it.taken.lock().get(&hub).copied()).unwrap_or_default()
    }

    fn seller(&self) -> std::result::Result<&Seller, Unavailable> {
        self.shared
            .seller
            .get()
            .ok_or_else(|| Unavailable("the store was not opened to sell".into()))
    }
}

fn lock(database: &Path) -> Result<File> {
    let path = companion(database, "-lock");
    let file = File::options().create(true).append(true).mode(0o600).open(path)?;
    let deadline = Instant::now() + LOCK_WAIT;
    loop {
        match file.try_lock() {
            Ok(()) => return Ok(file),
            Err(TryLockError::Error(error)) => return Err(error.into()),
            Err(_) if Instant::now() < deadline => thread::sleep(LOCK_WAIT / 100),
            Err(_) => return Err(Fault::Other("another process is selling from it".into())),
        }
    }
}

#[async_trait]
impl meterline_payments::Store for Store {
    fn is_shared(&self) -> bool {
        false
    }

    async fn run(
        &self,
        signer: PublicKey,
        command: Command,
        answer: Option<Bytes>,
    ) -> std::result::Result<Reply, Unavailable> {
        self.seller()?;
        let (sender, reply) = oneshot::channel();
        let job = Job::Command(Request { signer, command, answer }, sender);
        let reply = self.wait(job, reply).await?;
        if reply.received > Amount::ZERO {
            self.shared.witness.note_payment();
        }
        Ok(reply)
    }

    async fn answer(
        &self,
        signer: PublicKey,
        call: CallId,
    ) -> std::result::Result<Option<Bytes>, Unavailable> {
        let Some(id) = self.seller()?.answers.lock().id((signer, call)) else { return Ok(None) };
        let read = self.blocking(move |it| answers::read(&it.writer.lock(), (signer, call), id));
        Ok(read.await?.map(Bytes::from))
    }

    async fn survey(&self) -> std::result::Result<Survey, Unavailable> {
        self.check()?;
        let seller = self.seller()?;
        Ok(seller.table.lock().survey(Os.unix_ms(), |instance| instance == seller.instance))
    }

    fn totals(&self) -> Option<Totals> {
        Some(self.shared.seller.get()?.table.lock().totals())
    }
}
