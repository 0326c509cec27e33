//! Runs the rules of selling over the log.
//!
//! The one process that sells has all signers' rows in memory, and logs what each command changes.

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
use meterline_orders::{CallId, Command, InstanceId, OpenRefund, Reply, Survey, Totals};
use meterline_payments::Unavailable;
use meterline_protocol::{Amount, HubId, PublicKey};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{
    Shared, Store,
    answers::{self, Answers},
    batch::RowEncoder,
    db::{Fault, Result, companion},
    hubs::takings_of,
    output::{Conflict, Output, Request},
    shards::Shards,
    state,
    writer::{Commit, Done},
};
use crate::{
    Error,
    anchors::Business,
    retention::{self, ExpiryClock, MAX_ROOM, is_answer_owed},
};

/// A seller that is closing may still be writing what it had queued.
const LOCK_WAIT: Duration = Duration::from_secs(2);

/// What the selling process has in memory.
pub struct Seller {
    pub shards: Shards,
    answers: Mutex<Answers>,
    /// A copy of [`Answers::usage`], which waits for no disk.
    answers_usage: Mutex<(u64, u64)>,
    clock: Mutex<ExpiryClock>,
    /// Each hub's takings, as of the last commit that had a command.
    taken: Mutex<BTreeMap<HubId, Amount>>,
    _lock: File,
}

impl Seller {
    /// Moves what commands have done into the commit. The outputs keep their memory.
    pub fn save(&self, commit: &mut Commit, outputs: &mut [Output]) -> Result<()> {
        let (mut rows, mut callers, mut replies) = (RowEncoder::default(), Vec::new(), Vec::new());
        let (mut answers, mut owed) = (Vec::new(), Vec::new());
        for output in outputs.iter_mut().filter(|output| !output.is_empty()) {
            count(commit, output)?;
            rows.append(&mut output.rows);
            commit.batch.other_takings.append(&mut output.other_takings);
            output.sales.retain(|_, sold| !sold.is_empty());
            for (key, sold) in &mut output.sales {
                commit.batch.sales.entry(key.clone()).or_default().append(sold);
            }
            answers.append(&mut output.answers);
            owed.append(&mut output.owed);
            commit.receipts.append(&mut output.receipts);
            callers.append(&mut output.callers);
            replies.append(&mut output.replies);
            commit.has_changes |= std::mem::take(&mut output.has_changes);
            commit.is_urgent |= std::mem::take(&mut output.is_urgent);
        }
        commit.replies.extend([Done::Saved(callers), Done::Commands(replies)]);
        commit.batch.rows = rows.finish();
        if commit.has_changes {
            let mut index = self.answers.lock();
            index.expire(commit.db, self.expiry_ms(commit.now_ms))?;
            if !answers.is_empty() {
                index.save(commit.db, &answers)?;
            }
            owed.into_iter().for_each(|(key, is_owed)| index.note(key, is_owed));
            *self.answers_usage.lock() = index.usage();
            self.taken.lock().extend(commit.head.takings.iter().map(|(hub, it)| (*hub, it.total)));
        }
        Ok(())
    }

    fn expiry_ms(&self, now_ms: u64) -> u64 {
        now_ms.min(self.clock.lock().limit_ms(Instant::now()))
    }

    /// Lets go of the callers whose commands will never be saved, since the store has failed.
    pub fn abandon(&self) {
        self.shards.discard_outputs();
    }
}

/// Adds the commands' revenue to their hubs' takings.
fn count(commit: &mut Commit, output: &mut Output) -> Result<()> {
    for (hub, revenue, receipts) in output.at_hubs.drain(..) {
        let revenue = &output.revenue[revenue];
        let receipts = output.receipts[receipts].iter().map(|(_, receipt)| receipt);
        takings_of(commit.db, commit.head, hub)?.add_revenue(revenue, receipts);
        for paid in revenue {
            *commit.batch.received.entry(hub).or_default() += paid.amount;
        }
    }
    output.revenue.clear();
    Ok(())
}

impl Shared {
    /// Undoes all commands since the last commit. Their callers then run them again.
    pub fn reload_rows(&self) -> Result<()> {
        // A store that has failed has discarded its commands too, and must write no more.
        if let Some(failure) = &*self.failure.borrow() {
            return Err(Fault::Other(failure.to_string()));
        }
        tracing::warn!("others have suddenly filled a hub's cap, so the store is read anew");
        let shards = &self.seller.get().expect("only a seller has rows").shards;
        shards.discard_outputs().into_iter().for_each(|caller| _ = caller.send(Err(Conflict)));
        let loaded = self.reader.lock().read(|db| state::load(db, |_| false))?;
        shards.load(loaded.state.accounts.signers);
        Ok(())
    }
}

impl Store {
    /// Makes this process the one that sells from the store, until the store is closed.
    pub async fn start_selling(&self) -> std::result::Result<(), Error> {
        self.blocking(|shared| {
            let lock = lock(&shared.file)?;
            let (state, answers) = shared.reader.lock().read(|db| {
                let state = state::load(db, |_| false)?.state;
                let call = |(signer, id)| state.accounts.signers.get(&signer)?.calls.get(&id);
                let is_owed = |key| call(key).is_some_and(|it| is_answer_owed(it));
                let answers = Answers::load(db, MAX_ROOM, is_owed)?;
                Ok((state, answers))
            })?;
            let (provider, instance) = (shared.owner.provider, InstanceId(Os.random()));
            let shards = Shards::new(provider, instance);
            shards.load(state.accounts.signers);
            shared.seller.get_or_init(|| Seller {
                shards,
                answers_usage: answers.usage().into(),
                answers: answers.into(),
                clock: Mutex::default(),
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

    /// The first `most` open refunds after that signer's, in the order of their keys.
    pub(crate) async fn open_refunds(
        &self,
        after: Option<PublicKey>,
        most: usize,
    ) -> std::result::Result<Vec<(PublicKey, OpenRefund)>, Error> {
        self.check()?;
        let Some(Seller { shards, .. }) = self.shared.seller.get() else {
            let signers =
                self.accounts().await?.signers.into_iter().filter(|it| Some(it.0) > after);
            let open = signers.filter_map(|(signer, rows)| Some((signer, rows.open_refund()?)));
            return Ok(BTreeMap::from_iter(open).into_iter().take(most).collect());
        };
        let signers = shards.find(most, |table| table.refunding(after).take(most).collect());
        Ok(signers.into_iter().filter_map(|it| Some((it, shards.open_refund(it)?))).collect())
    }

    /// The next `most` signers that have had credit to refund, and no change to it, since then.
    pub(crate) async fn idle_signers(
        &self,
        since_s: u32,
        after: Option<PublicKey>,
        most: usize,
    ) -> std::result::Result<Vec<PublicKey>, Error> {
        self.blocking(move |shared| {
            let Some(Seller { shards, .. }) = shared.seller.get() else { return Ok(Vec::new()) };
            Ok(shards.find(most, |table| {
                table.idle_since(since_s).filter(|it| Some(*it) > after).collect()
            }))
        })
        .await
    }

    pub(crate) fn has_other_seller(&self) -> bool {
        let is_held = |file: File| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock));
        self.shared.seller.get().is_none()
            && File::open(companion(self.file(), "-lock")).is_ok_and(is_held)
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
        let business = Business::of(&command);
        let (shards, request) = (&self.seller()?.shards, Request { signer, command, answer });
        let reply = loop {
            let Some(ran) = shards.try_run(&request, || Os.unix_ms()) else {
                let (caller, reply) = oneshot::channel();
                self.shared.enqueue(|jobs| jobs.requests.push((request, caller)));
                break self.wait(reply).await?;
            };
            if ran.is_first {
                self.shared.enqueue(|jobs| jobs.has_output = true);
            }
            if self.wait(ran.saved).await?.is_ok() {
                break ran.reply;
            }
        };
        business(&reply).into_iter().for_each(|it| self.progress().note(it));
        if reply.received > Amount::ZERO {
            self.note_payment().await?;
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
        let (seller, asked, now_ms) = (self.seller()?, Instant::now(), Os.unix_ms());
        seller.clock.lock().note(asked, now_ms);
        // A store that has no room saves no answer, and so would not notice that it has some again.
        if let Some(mut answers) = seller.answers.try_lock() {
            answers.measure_room(self.file());
            *seller.answers_usage.lock() = answers.usage();
        }
        Ok(seller.shards.survey(now_ms, seller.expiry_ms(now_ms)))
    }

    fn has_room_for(&self, bytes: u64) -> bool {
        let usage = self.shared.seller.get().map(|it| *it.answers_usage.lock());
        usage.is_some_and(|(owed, room)| retention::has_room_for(bytes, owed, room))
    }

    fn totals(&self) -> Option<Totals> {
        Some(self.shared.seller.get()?.shards.totals())
    }
}
