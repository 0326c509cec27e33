//! A keeper's store, whichever back end holds it. [`Store`] says what each method does.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::RangeBounds,
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::future::Either;
use meterline_client::ExitProof;
use meterline_orders::OpenRefund;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, AttemptId, HubId, PublicKey, Receipt, Submission, Voucher,
    anchor::Anchor, ledger::StorePosition,
};

use crate::{
    Error, Location, Request,
    anchors::{self, Evidence, History, Progress},
    exposure::Takings,
    memory::{self, MemoryStore},
    payouts::{Payouts, Reading},
    postgres::Database,
    predecessor::Predecessor,
    recovery::{PairRecord, Recoveries, Tally},
    sales::{Day, Sales, Trading},
    store::{Accounts, Deposit, HubView, Step, Store, Verdict},
};

/// Clones share everything.
#[derive(Clone)]
pub enum Storage {
    File(Store),
    Postgres(Database),
    Memory(MemoryStore),
}

type Result<T> = std::result::Result<T, Error>;

/// A small record that is not about money. It starts out as the default, also after a migration or damage.
pub(crate) trait Memo: BorshSerialize + BorshDeserialize + Default + Send + Sync {
    /// Its name in a database, and its number among a file's singletons.
    const NAME: &str;
    const ID: u64;
}

impl Storage {
    delegate::delegate! {
        to match self {
            Self::File(store) => store,
            Self::Postgres(database) => database,
            Self::Memory(store) => store,
        } {
            pub fn instance(&self) -> u64;
            pub fn restored(&self) -> u64;
            pub fn check(&self) -> Result<()>;
            pub async fn failed(&self) -> Error;
            pub fn sync_delay(&self) -> Duration;
            pub async fn deposit(&self, deposit: Deposit) -> Result<Verdict>;
            pub async fn accounts(&self) -> Result<Accounts>;
            pub async fn receipts(&self, hub: HubId) -> Result<Vec<(Voucher, Receipt)>>;

            pub(crate) fn check_newest(&self) -> Result<()>;
            pub(crate) async fn position(&self) -> Result<StorePosition>;
            pub(crate) async fn check_position(&self, last: Option<StorePosition>) -> Result<()>;
            pub(crate) async fn predecessor(&self) -> Result<Option<Predecessor>>;
            pub(crate) async fn note_predecessor(&self, predecessor: Predecessor) -> Result<()>;

            pub(crate) fn taken(&self, hub: HubId) -> Amount;
            pub(crate) async fn takings(&self) -> Result<BTreeMap<HubId, Takings>>;
            pub(crate) async fn view(&self, hub: HubId) -> Result<Option<HubView>>;
            pub(crate) async fn update_hub<T: Send + 'static>(
                &self,
                hub: HubId,
                change: impl Fn(&mut HubView) -> T + Send + 'static,
            ) -> Result<T>;

            pub(crate) async fn note_due(&self, is_due: bool, now_ms: u64) -> Result<u64>;
            pub(crate) async fn covered_receipts(&self, hub: HubId) -> Result<Vec<(Voucher, Receipt)>>;
            pub(crate) async fn uncompared_receipts(
                &self,
                hub: HubId,
            ) -> Result<Vec<(Voucher, Receipt)>>;
            pub(crate) async fn exit_proofs(&self, hub: HubId) -> Result<Vec<ExitProof>>;
            pub(crate) async fn save_exit_proofs(&self, hub: HubId, proofs: Vec<ExitProof>) -> Result<()>;
        }

        to match self.durable()? {
            Either::Left(store) => store,
            Either::Right(database) => database,
        } {
            pub async fn sales(
                &self,
                days: impl RangeBounds<Day> + Send + 'static,
            ) -> Result<BTreeMap<Day, Sales>>;
            pub(crate) async fn open_refunds(
                &self,
                after: Option<PublicKey>,
                most: usize,
            ) -> Result<Vec<(PublicKey, OpenRefund)>>;
            pub(crate) async fn idle_signers(&self, since_s: u32, after: Option<PublicKey>, most: usize) -> Result<Vec<PublicKey>>;
            pub(crate) async fn update_history<T: Send + 'static>(
                &self,
                change: impl Fn(&mut History) -> T + Send + 'static,
            ) -> Result<T>;
            pub(crate) async fn advance(&self, step: anchors::Step) -> Result<Anchor>;
            pub(crate) async fn check_anchors(&self, evidence: &Evidence) -> Result<()>;
            pub(crate) async fn ancestors(&self) -> Result<Vec<u64>>;
            pub(crate) async fn trading(&self) -> Result<Trading>;
            pub(crate) async fn payouts(&self) -> Result<Payouts>;
            pub(crate) async fn note_payouts(&self, day: Day, reading: Reading) -> Result<()>;
            pub(crate) async fn steps_of(&self, pair: AccountId) -> Result<Vec<(Step, bool)>>;
            pub(crate) async fn attempts_of(&self, pair: AccountId) -> Result<Vec<Submission>>;
            async fn steps_at(&self, hub: HubId) -> Result<Vec<(Step, bool)>>;
            async fn attempts_at(&self, hub: HubId) -> Result<Vec<Submission>>;
            pub(crate) async fn remember_step(&self, step: Step) -> Result<()>;
            pub(crate) async fn remember_attempt(&self, submission: Submission, more_days: u32) -> Result<()>;
            pub(crate) async fn forget_attempt(&self, submission: Submission) -> Result<()>;
            pub(crate) async fn update_request<T: Send + 'static>(
                &self,
                attempt: AttemptId,
                change: impl Fn(&mut Request) -> T + Send + 'static,
            ) -> Result<T>;
            pub(crate) async fn update_pair<T: Send + 'static>(
                &self,
                account: AccountId,
                change: impl Fn(&mut PairRecord) -> T + Send + 'static,
            ) -> Result<T>;
            pub(crate) async fn tally(
                &self,
                hub: HubId,
                ceilings: BTreeMap<AccountIndex, Amount>,
            ) -> Result<Tally>;
            pub(crate) async fn update_recoveries<T: Send + 'static>(
                &self,
                hub: HubId,
                change: impl Fn(&mut HubView, &mut Recoveries) -> (T, Amount) + Send + 'static,
            ) -> Result<T>;
        }
    }

    fn durable(&self) -> Result<Either<&Store, &Database>> {
        match self {
            Self::File(store) => Ok(Either::Left(store)),
            Self::Postgres(database) => Ok(Either::Right(database)),
            Self::Memory(_) => Err(memory::unsupported()),
        }
    }

    /// Changes a memo atomically. It writes only if something changed, and a file syncs it with the next sale.
    pub(crate) async fn update<M: Memo, T: Send + 'static>(
        &self,
        change: impl Fn(&mut M) -> T + Send + 'static,
    ) -> Result<T> {
        match self.durable()? {
            Either::Left(store) => store.update_memo(change).await,
            Either::Right(database) => database.update_memo(M::NAME, change).await,
        }
    }

    /// A store in memory has no anchors, since it has no copies.
    pub(crate) fn progress(&self) -> Option<&Progress> {
        match self {
            Self::File(store) => Some(store.progress()),
            Self::Postgres(database) => Some(database.progress()),
            Self::Memory(_) => None,
        }
    }

    /// Makes the store fail for good.
    pub(crate) fn stop(&self, error: Error) {
        match self {
            Self::File(store) => store.stop(error),
            Self::Postgres(database) => database.stop(error),
            Self::Memory(_) => {}
        }
    }

    /// Fails if it is a file that another process sells from.
    pub(crate) fn check_alone(&self) -> Result<()> {
        match self {
            Self::File(store) if store.has_other_seller() => Err(Error::HasSeller(self.location())),
            _ => Ok(()),
        }
    }

    pub fn location(&self) -> Location {
        match self {
            Self::File(store) => store.file().into(),
            Self::Postgres(database) => Location::Postgres(database.url().clone()),
            Self::Memory(_) => Location::File(memory::NAME.into()),
        }
    }

    /// The error of a command that could not be run.
    pub(crate) fn unavailable(&self, why: meterline_payments::Unavailable) -> Error {
        match self.location() {
            Location::File(file) => Error::Store { file, why: why.0 },
            Location::Postgres(url) => Error::Unavailable { url, why: why.0 },
        }
    }

    pub(crate) fn orders(&self) -> Arc<dyn meterline_payments::Store> {
        match self.clone() {
            Self::File(store) => Arc::new(store),
            Self::Postgres(database) => Arc::new(database),
            Self::Memory(store) => Arc::new(store),
        }
    }

    /// The attempts at `hub` that took no step.
    pub(crate) async fn unanswered_at(&self, hub: HubId) -> Result<Vec<Submission>> {
        let mut attempts = self.attempts_at(hub).await?;
        let taken = BTreeSet::from_iter(self.steps_at(hub).await?.iter().map(|(step, _)| step.0.0));
        attempts.retain(|it| !taken.contains(&it.attempt.0));
        Ok(attempts)
    }

    pub(crate) async fn pair_record(&self, account: AccountId) -> Result<PairRecord> {
        self.update_pair(account, |record| record.clone()).await
    }

    pub(crate) async fn recoveries(&self, hub: HubId) -> Result<Recoveries> {
        self.update_recoveries(hub, |_, recoveries| (recoveries.clone(), Amount::MAX)).await
    }

    /// A position that no crash or failover can leave the store behind.
    pub(crate) async fn durable_position(&self) -> Result<StorePosition> {
        if let Self::Postgres(database) = self {
            return database.replicated_position().await;
        }
        let position = self.position().await?;
        self.synced().await.map(|()| position)
    }

    // A database syncs every commit, and has no log of ours to compact.

    pub async fn synced(&self) -> Result<()> {
        if let Self::File(store) = self { store.synced().await } else { Ok(()) }
    }

    pub(crate) async fn witnessed(&self) -> Result<()> {
        if let Self::File(store) = self { store.witnessed().await } else { Ok(()) }
    }

    pub async fn compact_if_due(&self) -> Result<()> {
        if let Self::File(store) = self { store.compact_if_due().await } else { Ok(()) }
    }

    pub(crate) async fn postpone_compaction(&self) -> Result<()> {
        if let Self::File(store) = self { store.postpone_compaction().await } else { Ok(()) }
    }
}
