//! A store that saves nothing, so that a benchmark can run thousands of real watchers in one process.
//!
//! It has what the cap and the watcher need. It cannot sell by orders, or remember retries.

use std::{collections::BTreeMap, future::pending, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use foldhash::HashMap;
use meterline_client::{ExitProof, Provider};
use meterline_host::{Os, System};
use meterline_orders::{CallId, Command, Reply, Survey};
use meterline_payments::Unavailable;
use meterline_protocol::{
    AccountId, Amount, Epoch, HubId, PublicKey, Receipt, Voucher, ledger::StorePosition,
};
use parking_lot::Mutex;

use crate::{
    Error, Keeper, Policy, Storage,
    exposure::{HubRecord, Takings},
    predecessor::Predecessor,
    store::{Accounts, Deposit, HubView, Kept, Purpose, Verdict, keep_higher},
};

type Result<T, E = Error> = std::result::Result<T, E>;

pub(crate) const NAME: &str = ":memory:";

/// For benchmarks only: its receipts end with the process. Clones share everything.
#[derive(Clone)]
pub struct MemoryStore {
    instance: u64,
    state: Arc<Mutex<State>>,
    on_check: Arc<dyn Fn(HubId, Epoch) + Send + Sync>,
}

#[derive(Default)]
struct State {
    hubs: BTreeMap<HubId, AtHub>,
    /// How many receipts it has been given.
    log_end: u64,
    due_since_ms: Option<u64>,
    predecessor: Option<Predecessor>,
}

#[derive(Default)]
struct AtHub {
    takings: Takings,
    record: HubRecord,
    open: HashMap<(AccountId, Epoch), Kept>,
    covered: HashMap<AccountId, Kept>,
    proofs: Vec<ExitProof>,
}

impl Keeper {
    /// As [`Self::open`], but the store is named on the ledger at once.
    pub async fn in_memory(provider: Provider, store: MemoryStore, policy: Policy) -> Result<Self> {
        let (hubs, tasks) = crate::start(provider, Storage::Memory(store), policy);
        hubs.become_named().await?;
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }
}

pub(crate) fn unsupported() -> Error {
    Error::Store { file: NAME.into(), why: "it keeps only receipts and their count".into() }
}

impl MemoryStore {
    /// `on_check` is called when the receipts of an epoch have been checked against a root.
    pub fn new(on_check: impl Fn(HubId, Epoch) + Send + Sync + 'static) -> Self {
        Self { instance: Os.random(), state: Arc::default(), on_check: Arc::new(on_check) }
    }

    /// For each hub, the oldest epoch whose receipts have not been checked.
    pub fn unchecked(&self) -> Vec<(HubId, Epoch)> {
        let oldest = |(&hub, at): (_, &AtHub)| Some((hub, *at.takings.by_epoch.keys().next()?));
        self.state.lock().hubs.iter().filter_map(oldest).collect()
    }

    pub(crate) fn instance(&self) -> u64 {
        self.instance
    }

    pub(crate) async fn deposit(&self, deposit: Deposit) -> Result<Verdict> {
        if deposit.purpose == Purpose::RetriedWork {
            return Err(unsupported());
        }
        let State { hubs, log_end, .. } = &mut *self.state.lock();
        let at = hubs.entry(deposit.voucher.account.hub).or_default();
        let decision = deposit.decide(&mut at.takings, None);
        if decision.is_kept {
            let Deposit { voucher, receipt, .. } = deposit;
            Kept { voucher, receipt, log_id: *log_end }.add_to(&mut at.open);
        }
        *log_end += 1;
        Ok(decision.verdict)
    }

    pub(crate) async fn update_hub<T>(
        &self,
        hub: HubId,
        change: impl Fn(&mut HubView) -> T,
    ) -> Result<T> {
        let State { hubs, log_end, .. } = &mut *self.state.lock();
        let at = hubs.entry(hub).or_default();
        let record = std::mem::take(&mut at.record);
        let mut view = HubView { takings: at.takings.clone(), record, log_end: *log_end };
        let value = change(&mut view);
        let HubView { takings, record, .. } = view;
        for &epoch in at.takings.by_epoch.keys().filter(|it| !takings.by_epoch.contains_key(it)) {
            (self.on_check)(hub, epoch);
        }
        let has_checked_more = takings.checked != at.takings.checked;
        (at.takings, at.record) = (takings, record);
        if has_checked_more {
            at.close_checked();
        }
        Ok(value)
    }

    pub(crate) async fn view(&self, hub: HubId) -> Result<Option<HubView>> {
        let &State { ref hubs, log_end, .. } = &*self.state.lock();
        let view = |at: &AtHub| HubView {
            takings: at.takings.clone(),
            record: at.record.clone(),
            log_end,
        };
        Ok(hubs.get(&hub).map(view))
    }

    pub(crate) async fn takings(&self) -> Result<BTreeMap<HubId, Takings>> {
        Ok(self.state.lock().hubs.iter().map(|(&hub, at)| (hub, at.takings.clone())).collect())
    }

    pub(crate) fn taken(&self, hub: HubId) -> Amount {
        self.read(hub, |at| at.takings.total)
    }

    pub(crate) async fn receipts(&self, hub: HubId) -> Result<Vec<(Voucher, Receipt)>> {
        Ok(self.read(hub, |at| at.receipts(HubRecord::needs_receipt)))
    }

    pub(crate) async fn covered_receipts(&self, hub: HubId) -> Result<Vec<(Voucher, Receipt)>> {
        Ok(self.read(hub, |at| at.receipts(HubRecord::is_covered)))
    }

    pub(crate) async fn uncompared_receipts(&self, hub: HubId) -> Result<Vec<(Voucher, Receipt)>> {
        Ok([self.receipts(hub).await?, self.covered_receipts(hub).await?].concat())
    }

    pub(crate) async fn exit_proofs(&self, hub: HubId) -> Result<Vec<ExitProof>> {
        Ok(self.read(hub, |at| at.proofs.clone()))
    }

    pub(crate) async fn save_exit_proofs(&self, hub: HubId, proofs: Vec<ExitProof>) -> Result<()> {
        self.state.lock().hubs.entry(hub).or_default().proofs = proofs;
        Ok(())
    }

    pub(crate) async fn note_due(&self, is_due: bool, now_ms: u64) -> Result<u64> {
        let mut state = self.state.lock();
        let since_ms = state.due_since_ms.unwrap_or(now_ms);
        state.due_since_ms = is_due.then_some(since_ms);
        Ok(since_ms)
    }

    pub(crate) async fn predecessor(&self) -> Result<Option<Predecessor>> {
        Ok(self.state.lock().predecessor)
    }

    pub(crate) async fn note_predecessor(&self, predecessor: Predecessor) -> Result<()> {
        self.state.lock().predecessor = Some(predecessor);
        Ok(())
    }

    pub(crate) async fn position(&self) -> Result<StorePosition> {
        Ok(StorePosition {
            store: self.instance,
            generation: 0,
            records: self.state.lock().log_end,
        })
    }

    pub(crate) async fn accounts(&self) -> Result<Accounts> {
        Ok(Accounts::default())
    }

    fn read<T: Default>(&self, hub: HubId, read: impl FnOnce(&AtHub) -> T) -> T {
        self.state.lock().hubs.get(&hub).map(read).unwrap_or_default()
    }

    // It cannot fail, wait for a disk, or be copied.

    pub(crate) fn check(&self) -> Result<()> {
        Ok(())
    }

    pub(crate) async fn failed(&self) -> Error {
        pending().await
    }

    pub(crate) fn sync_delay(&self) -> Duration {
        Duration::ZERO
    }

    pub(crate) fn restored(&self) -> u64 {
        0
    }

    pub(crate) fn check_newest(&self) -> Result<()> {
        Ok(())
    }

    pub(crate) async fn check_position(&self, _: Option<StorePosition>) -> Result<()> {
        Ok(())
    }
}

impl AtHub {
    /// Of the receipts that are no longer open, it keeps each pair's highest.
    fn close_checked(&mut self) {
        let Self { record, open, covered, .. } = self;
        for (_, kept) in open.extract_if(|&(_, epoch), it| !record.needs_receipt(epoch, it.log_id))
        {
            keep_higher(covered.entry(kept.voucher.account), kept);
        }
    }

    fn receipts(&self, is_wanted: fn(&HubRecord, Epoch, u64) -> bool) -> Vec<(Voucher, Receipt)> {
        let all = self.open.values().chain(self.covered.values());
        let wanted =
            all.filter(|it| is_wanted(&self.record, it.receipt.statement.epoch, it.log_id));
        wanted.map(|kept| (kept.voucher, kept.receipt.clone())).collect()
    }
}

#[async_trait]
impl meterline_payments::Store for MemoryStore {
    fn is_shared(&self) -> bool {
        false
    }

    async fn run(&self, _: PublicKey, _: Command, _: Option<Bytes>) -> Result<Reply, Unavailable> {
        Err(unsupported().into())
    }

    async fn answer(&self, _: PublicKey, _: CallId) -> Result<Option<Bytes>, Unavailable> {
        Err(unsupported().into())
    }

    async fn survey(&self) -> Result<Survey, Unavailable> {
        Err(unsupported().into())
    }
}
