//! The keeper's handle on the database.

use std::{
    collections::BTreeMap,
    ops::{Bound, RangeBounds},
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use meterline_client::ExitProof;
use meterline_host::{Os, System};
use meterline_protocol::{
    Amount, HubId, LedgerId, ProviderId, Receipt, Voucher, ledger::StorePosition,
};
use tokio::{
    sync::{mpsc, oneshot},
    task::JoinSet,
};

use super::{
    Fault, Result, Shared, Url, answers,
    batch::{Outcome, Request, Work},
    connection::Connection,
    expiry,
    head::{Head, Owner},
    hubs, writer,
};
use crate::{
    Error, Location,
    exposure::Takings,
    predecessor::Predecessor,
    sales::{Day, Sales},
    store::{Deposit, HubView, Verdict},
};

const MAX_QUEUED: usize = 16_384;

/// What a store is opened for. An old copy is opened for either, and takes no payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// While the ledger names no store, this makes one in an empty database, or of what may be an old copy.
    Write,
    Read,
}

/// A handle on a store in PostgreSQL. Clones share everything.
#[derive(Clone)]
pub struct Database {
    pub(super) shared: Arc<Shared>,
    queue: mpsc::Sender<Request>,
    _tasks: Arc<JoinSet<()>>,
}

impl Database {
    /// `named` and `last` are the provider's `store` and `last_store` on the ledger.
    pub async fn open(
        url: &Url,
        (ledger, provider): (LedgerId, ProviderId),
        (named, last): (Option<u64>, Option<StorePosition>),
        access: Access,
    ) -> Result<Self, Error> {
        let new = Owner { ledger, provider, name: Os.random(), generation: 0 };
        let open = async {
            let db = Connection::to_primary(url).await?;
            let may_make = access == Access::Write && named.is_none();
            let head = db.unless_lost(url, Head::open(&db, new, last, may_make)).await?;
            Ok::<_, Fault>(head)
        };
        let Some(head) = Box::pin(open).await.map_err(|it| it.explain(url))? else {
            let location = Location::Postgres(url.clone());
            return Err(match named {
                Some(named) => Error::OtherStore { location, named, found: None },
                None => Fault::Refused("the database holds no store".into()).explain(url),
            });
        };
        let shared = Arc::new(Shared::new(url.clone(), head));
        let (queue, requests) = mpsc::channel(MAX_QUEUED);
        let mut tasks = JoinSet::new();
        tasks.spawn(writer::run(shared.clone(), requests, access));
        if access == Access::Write {
            let trimming = answers::run(shared.clone());
            tasks.spawn(async { match trimming.await {} });
            let expiring = expiry::run(shared.clone());
            tasks.spawn(async { match expiring.await {} });
        }
        Ok(Self { shared, queue, _tasks: tasks.into() })
    }

    pub fn url(&self) -> &Url {
        &self.shared.target.url
    }

    /// The random number that names this store.
    pub fn instance(&self) -> u64 {
        self.shared.target.head.owner.name
    }

    /// How often it has been adopted.
    pub fn restored(&self) -> u64 {
        self.shared.target.head.owner.generation
    }

    /// Fails if the store has failed, or has had no commit since it was last unavailable.
    pub fn check(&self) -> Result<(), Error> {
        self.shared.check()?;
        self.shared.outage.lock().clone().map_or(Ok(()), Err)
    }

    /// Resolves if the store fails for good. An outage is no such failure.
    pub async fn failed(&self) -> Error {
        self.shared.failure.wait().await.clone()
    }

    /// How long the commit that is under way has taken so far.
    pub fn sync_delay(&self) -> Duration {
        self.shared.orders.delay()
    }

    /// Ends this instance's lease, so that the others need not wait for that.
    pub async fn leave(&self) -> Result<(), Error> {
        if self.shared.is_selling.swap(false, SeqCst) {
            let (orders, sql) = (&self.shared.orders, "DELETE FROM lease WHERE instance = $1");
            self.shared.checked(orders.query(sql, &[&orders.id()])).await?;
        }
        Ok(())
    }

    /// Instances do this by themselves, once a minute.
    pub async fn delete_old_rows(&self) -> Result<(), Error> {
        self.shared.checked(expiry::delete(&self.shared)).await
    }

    pub(super) async fn request(&self, work: Work) -> Result<Outcome, Error> {
        self.check()?;
        let (caller, outcome) = oneshot::channel();
        let _ = self.queue.send(Request { work, losses: 0, caller }).await;
        let stopping = |_| Fault::Unavailable("this process is ending".into()).explain(self.url());
        outcome.await.map_err(stopping)?
    }

    /// Saves a receipt and takes its step, if that fits under its limit.
    pub async fn deposit(&self, deposit: Deposit) -> Result<Verdict, Error> {
        match self.request(Work::Deposit(deposit.into())).await? {
            Outcome::Verdict(verdict) => Ok(verdict),
            Outcome::Reply(_) | Outcome::SetAside => unreachable!("only a command has a reply"),
        }
    }

    /// Reads the sales of the given days. Days with no business are left out.
    pub async fn sales(&self, days: impl RangeBounds<Day>) -> Result<BTreeMap<Day, Sales>, Error> {
        let day = |bound: Bound<&Day>, otherwise| match bound {
            Bound::Included(day) | Bound::Excluded(day) => *day,
            Bound::Unbounded => Day(otherwise),
        };
        let around = day(days.start_bound(), 0)..=day(days.end_bound(), u32::MAX);
        let mut sales = self.shared.checked(self.shared.sales(around)).await?;
        sales.retain(|day, _| days.contains(day));
        Ok(sales)
    }

    /// The hub's open receipts, and each pair's highest covered one.
    async fn kept(&self, hub: HubId) -> Result<[Vec<(Voucher, Receipt)>; 2], Error> {
        let (record, mut all) = self.shared.checked(self.shared.kept(hub)).await?;
        all.sort_by_key(|kept| kept.voucher.total);
        let (mut open, mut covered) = (Vec::new(), BTreeMap::new());
        for kept in all {
            let epoch = kept.receipt.statement.epoch;
            if record.needs_receipt(epoch, kept.log_id) {
                open.push((kept.voucher, kept.receipt));
            } else if record.is_covered(epoch, kept.log_id) {
                covered.insert(kept.voucher.account, (kept.voucher, kept.receipt));
            }
        }
        Ok([open, covered.into_values().collect()])
    }

    pub async fn receipts(&self, hub: HubId) -> Result<Vec<(Voucher, Receipt)>, Error> {
        self.kept(hub).await.map(|[open, _]| open)
    }

    pub(crate) async fn covered_receipts(
        &self,
        hub: HubId,
    ) -> Result<Vec<(Voucher, Receipt)>, Error> {
        self.kept(hub).await.map(|[_, covered]| covered)
    }

    pub(crate) async fn uncompared_receipts(
        &self,
        hub: HubId,
    ) -> Result<Vec<(Voucher, Receipt)>, Error> {
        Ok(self.kept(hub).await?.concat())
    }

    /// What the store is known to have taken at a hub, without a read.
    pub(crate) fn taken(&self, hub: HubId) -> Amount {
        self.shared.figures.lock().taken.get(&hub).copied().unwrap_or_default()
    }

    async fn views(&self, hub: Option<HubId>) -> Result<BTreeMap<HubId, HubView>, Error> {
        let read = async { hubs::read(&mut self.shared.records.turn().await?, hub).await };
        Ok(self.shared.checked(read).await?.into_iter().map(|(hub, it)| (hub, it.0)).collect())
    }

    pub(crate) async fn takings(&self) -> Result<BTreeMap<HubId, Takings>, Error> {
        Ok(self.views(None).await?.into_iter().map(|(hub, view)| (hub, view.takings)).collect())
    }

    pub(crate) async fn view(&self, hub: HubId) -> Result<Option<HubView>, Error> {
        Ok(self.views(Some(hub)).await?.remove(&hub))
    }

    pub(crate) async fn update_hub<T>(
        &self,
        hub: HubId,
        change: impl Fn(&mut HubView) -> T,
    ) -> Result<T, Error> {
        let update = self.shared.update_hub(hub, false, move |view, _| (change(view), Amount::MAX));
        self.shared.checked(update).await
    }

    pub(crate) async fn predecessor(&self) -> Result<Option<Predecessor>, Error> {
        self.shared.checked(self.shared.update_record("predecessor", |it| *it)).await
    }

    pub(crate) async fn note_predecessor(&self, predecessor: Predecessor) -> Result<(), Error> {
        let note = self.shared.update_record("predecessor", |it| *it = Some(predecessor));
        self.shared.checked(note).await
    }

    pub(crate) async fn note_due(&self, is_due: bool, now_ms: u64) -> Result<u64, Error> {
        let note = self.shared.update_record("due since", |saved: &mut Option<u64>| {
            let since_ms = saved.unwrap_or(now_ms);
            *saved = is_due.then_some(since_ms);
            since_ms
        });
        self.shared.checked(note).await
    }

    pub(crate) async fn exit_proofs(&self, hub: HubId) -> Result<Vec<ExitProof>, Error> {
        self.shared.checked(self.shared.exit_proofs(hub)).await
    }

    pub(crate) async fn save_exit_proofs(
        &self,
        hub: HubId,
        proofs: Vec<ExitProof>,
    ) -> Result<(), Error> {
        self.shared.checked(self.shared.save_exit_proofs(hub, &proofs)).await
    }

    /// Fails if this was an old copy when it was opened.
    pub(crate) fn check_newest(&self) -> Result<(), Error> {
        let refusal = |why: &str| Fault::Refused(why.into()).explain(self.url());
        self.shared.target.head.objection().map(refusal).map_or(Ok(()), Err)
    }

    pub(crate) async fn adopt(self) -> Result<(), Error> {
        let adopt = async {
            self.shared.target.head.adopt(&Connection::to_primary(self.url()).await?).await
        };
        self.shared.checked(adopt).await
    }
}
