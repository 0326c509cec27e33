//! A provider's store, its cap on what a hub can cost it, and its watcher.
//!
//! A [`Keeper`] takes vouchers as a [`Provider`] does. It saves each receipt before it says `Paid`,
//! and it takes no more on a hub's word than its cap allows (S5). Beside it, [`Keeper::watch`]
//! claims the earnings. If a hub cheats or dies, the watcher gets the receipts paid on the ledger.
//!
//! ```no_run
//! use meterline_client::{Outcome, Provider, protocol::{Amount, Voucher}};
//! use meterline_keeper::{Keeper, Policy};
//!
//! # async fn example(provider: Provider, voucher: Voucher) -> Result<(), meterline_keeper::Error> {
//! let keeper = Keeper::open(provider, "provider.receipts".as_ref(), Policy::default())?;
//! let watcher = keeper.clone();
//! tokio::spawn(async move { panic!("{}", watcher.watch().await) });
//!
//! if let Outcome::Paid(_) = keeper.accept(voucher, Some(Amount(250))).await? {
//!     println!("do the work");
//! }
//! # Ok(())
//! # }
//! ```

mod anchors;
pub mod books;
mod compare;
mod copies;
mod door;
mod exposure;
mod fees;
mod float;
mod guard;
mod hubs;
mod intervals;
mod line;
mod location;
mod memory;
mod migration;
mod mixed;
mod naming;
mod outage;
mod pace;
pub mod payouts;
pub mod postgres;
mod predecessor;
mod presenting;
mod recovery;
pub mod refunds;
mod repair;
mod requests;
mod restart;
mod retention;
pub mod sales;
mod selling;
mod standing;
pub mod statement;
mod storage;
pub mod store;
mod take;
mod tasks;
mod turn;
mod watch;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meterline_client::{Client, Error as ClientError, Provider};
use meterline_protocol::{
    Amount, HubId, Submission,
    ledger::{BLOCK_INTERVAL, ProviderInfo},
};
use tokio::{
    task::JoinSet,
    time::{sleep, timeout},
};

pub use crate::{
    exposure::MIN_DEFAULT_CAP, location::Location, memory::MemoryStore, migration::Migration,
    outage::despite_outages, recovery::Undivided, requests::Request, storage::Storage,
};
use crate::{hubs::Hubs, postgres::Access, store::Store};

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// Claim once this much is due, from all hubs together.
    pub threshold: Amount,
    /// Claim whatever has been due for this long. On the default terms, the default is an hour.
    pub age: Duration,
    /// The most to have taken on one hub's receipts beyond what its newest root pays (S5).
    /// `None` means the last ten minutes of takings that this root pays for, and at least
    /// [`MIN_DEFAULT_CAP`].
    pub cap: Option<Amount>,
    /// Whether `Paid` waits for the disk. If not, a receipt survives the end of the process at
    /// once, and a power cut about 50 ms later.
    pub sync: bool,
    /// How often the watcher tells the ledger how far the store has come, for one fee, unless it has
    /// been idle. A machine that is restored to before that moment refuses its store. On the default
    /// terms, the default is ten minutes.
    pub position_interval: Duration,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            threshold: Amount(100_000_000),
            age: Self::BY_TERMS,
            cap: None,
            sync: true,
            position_interval: Self::BY_TERMS,
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot use the store {}: {why}", file.display())]
    Store { file: PathBuf, why: String },
    #[error(
        "the store {0} is damaged, and was left as it is: {why}. To start afresh, or from a backup, \
         first move it away together with {0}-wal, -shm and -synced",
        .file.display()
    )]
    Damaged { file: PathBuf, why: String },
    #[error("cannot use the store {url}: {why}")]
    Database { url: postgres::Url, why: String },
    /// It may pass, and the keeper then goes on by itself.
    #[error("the store {url} is unavailable: {why}")]
    Unavailable { url: postgres::Url, why: String },
    /// The store failed after the hub had answered. Give the submission to [`Keeper::submit`] once
    /// the store works again.
    #[error("the payer may have been charged, but {why}")]
    Unsaved { submission: Box<Submission>, why: Box<Error> },
    #[error(
        "another store counts this provider's payments: the ledger names store {named:016x}, and {} \
         {}. Use that store: a gateway keeps it in its `folder`, `accept` keeps it beside the key \
         file that it was given, and commands take it as `--receipts`. Several instances must all \
         have the same PostgreSQL URL as their `store`, and `meterline migrate-store --to` moves \
         a folder there. If it is lost, or will \
         take no more payments, run `meterline forget-store`",
        location,
        found.map_or("does not exist".into(), |it| format!("is store {it:016x}"))
    )]
    OtherStore { location: Location, named: u64, found: Option<u64> },
    #[error(
        "it is not known whether all is paid: store {0:016x} was forgotten, and may \
         have receipts that need presenting. Run `exit` with it as `--receipts`, unless it is lost"
    )]
    Forgotten(u64),
    #[error(
        "this provider sells with no store, through a bare Rust `Provider`. Stop that, and run \
         `meterline forget-store`"
    )]
    NoStore,
    #[error(
        "the store {0} takes a gateway's orders, and so no bare vouchers. Register another provider \
         for those"
    )]
    TakesOrders(Location),
    #[error(
        "the store {0} takes bare vouchers, and so no orders. Register another provider for those, \
         or run `meterline forget-store` and use a new store"
    )]
    TakesBareVouchers(Location),
    #[error("the store also has bare vouchers, and cannot be made one of orders: {0}")]
    Unconverted(String),
    #[error(
        "a gateway or a facilitator sells from {0}, and watches it by itself. No other process may \
         keep writing to it, since that would hold up every payment if it were paused"
    )]
    HasSeller(Location),
    #[error("the store was adopted, but takes no payments as it is, because {0}")]
    Adopted(Box<Error>),
    #[error(
        "a hub has not taken the store's anchor, so the copy that it came from may still sell there. \
         Stop that copy, and run this again once every hub answers or is frozen"
    )]
    Unanchored,
    #[error("that is not a hub's receipt for a payer's voucher to this provider: do not serve")]
    NoEvidence,
    #[error("this step may have become credit already: do not serve, and ask `Keeper::recover`")]
    Fenced,
    /// Do not serve. Credit the sum to its payer, once for each id.
    #[error("{0}")]
    Undivided(Box<Undivided>),
    #[error(
        "the pair had reached this voucher before the store was replaced or restored, so it is not \
         known whether it has bought work: do not serve on the store's word"
    )]
    EarlierStore,
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl Error {
    /// Whether the store has failed, so that no payment can be taken any more.
    pub fn is_fatal(&self) -> bool {
        match self {
            Self::Unsaved { why, .. } => why.is_fatal(),
            _ => matches!(self, Self::Store { .. } | Self::Damaged { .. } | Self::Database { .. }),
        }
    }
}

impl From<meterline_client::ledger::Error> for Error {
    fn from(error: meterline_client::ledger::Error) -> Self {
        Self::Client(error.into())
    }
}

/// Where a provider stands at one hub that is not retired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Exposure {
    pub hub: HubId,
    /// What has been taken on the hub's receipts, less what its newest root pays.
    pub amount: Amount,
    pub cap: Amount,
    /// The largest payment that would be taken just now, unless the hub is frozen.
    pub room: Amount,
    pub is_frozen: bool,
}

/// A provider with its store. Clones share everything. Processes on one machine may share the
/// file, and then they share one count of exposure too.
#[derive(Clone)]
pub struct Keeper {
    hubs: Arc<Hubs>,
    policy: Policy,
    fee_balance: Arc<parking_lot::Mutex<Option<Amount>>>,
    /// The background tasks, which end with the last clone.
    _tasks: Arc<JoinSet<()>>,
}

impl Keeper {
    /// Opens or creates the store, and follows the ledger on the calling Tokio runtime.
    ///
    /// Its first payment names it on the ledger as the provider's one store, which takes a block and
    /// a fee. If another store is named, every payment fails with [`Error::OtherStore`], and so do
    /// the watcher and a statement.
    pub fn open(provider: Provider, file: &Path, policy: Policy) -> Result<Self, Error> {
        let store = Storage::File(open_store(&provider, file, policy)?);
        let (hubs, tasks) = start(provider, store, policy);
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    /// As [`Self::open`], but it asks the ledger first. If that names another store, it creates no
    /// file, and opens only a store that has taken payments before.
    ///
    /// It opens an old copy too, which takes no payment, so that [`Self::exit`] can present from it.
    pub async fn resume(
        provider: Provider,
        location: impl Into<Location>,
        policy: Policy,
    ) -> Result<Self, Error> {
        let store = open_any_copy(&provider, &location.into(), policy).await?;
        let (hubs, tasks) = start(provider, store, policy);
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    /// As [`Self::resume`], but it fails with [`Error::HasSeller`] before it writes to a file that
    /// another process sells from.
    pub async fn resume_alone(
        provider: Provider,
        location: &Location,
        policy: Policy,
    ) -> Result<Self, Error> {
        let store = open_any_copy(&provider, location, policy).await?;
        store.check_alone()?;
        let (hubs, tasks) = start(provider, store, policy);
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    /// As [`Self::resume`], only for [`Self::exit`]. It writes nothing to a file that another process
    /// sells from, and so cannot hold that up.
    pub async fn resume_to_exit(provider: Provider, location: &Location) -> Result<Self, Error> {
        let store = open_any_copy(&provider, location, Policy::default()).await?;
        Ok(Self::reading(provider, store))
    }

    /// As [`Self::resume`], only for reading: a statement, or the sales. It follows no hub, and so
    /// never holds up another process that writes to the store.
    pub async fn inspect(provider: Provider, location: impl Into<Location>) -> Result<Self, Error> {
        let open = |file: &Path, _: &ProviderInfo| {
            Store::open_to_read(file, provider.client().ledger().id(), provider.id())
        };
        let store =
            naming::open_known_store(&provider, &location.into(), Access::Read, open).await?;
        Ok(Self::reading(provider, store))
    }

    fn reading(provider: Provider, store: Storage) -> Self {
        let policy = Policy::default();
        let hubs = Hubs::new(provider, store, policy.cap).into();
        Self { hubs, policy, fee_balance: Arc::default(), _tasks: Arc::default() }
    }

    /// As [`Self::open`], for a process that sells by [orders](Self::orders). Only one at a time can
    /// do that from a file. The store is named on the ledger at once, and this waits for as long as
    /// the ledger or the database is away.
    pub async fn open_to_sell(
        provider: Provider,
        location: &Location,
        policy: Policy,
    ) -> Result<Self, Error> {
        let store =
            despite_outages(|| naming::open_named_store(&provider, location, policy)).await?;
        if let Storage::File(store) = &store {
            store.start_selling().await?;
        }
        let (hubs, mut tasks) = start(provider, store, policy);
        // These two share a block.
        let locking = Box::pin(hubs.lock_counts_unless_refunded());
        tokio::join!(despite_outages(|| hubs.become_named()), locking).0?;
        despite_outages(|| hubs.find_those_in_use()).await?;
        if let Storage::Postgres(database) = &hubs.store {
            despite_outages(|| database.check_room_for_answers()).await?;
            let pause = despite_outages(|| database.check_for_lost_rows()).await?;
            tasks.spawn(database.clone().keep_checking_for_lost_rows(pause));
        }
        despite_outages(|| Box::pin(hubs.vet_restored_credit())).await?;
        despite_outages(|| Box::pin(hubs.check_refunds(Amount::ZERO))).await?;
        despite_outages(|| Box::pin(hubs.note_first_reading())).await?;
        let noting = hubs.clone();
        tasks.spawn(async move { noting.keep_noting_payouts().await });
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    pub fn provider(&self) -> &Provider {
        &self.hubs.provider
    }

    pub fn store(&self) -> &Storage {
        &self.hubs.store
    }

    pub fn exposure(&self) -> Vec<Exposure> {
        let mut all = Vec::new();
        for hub in self.hubs.all() {
            let mut standing = hub.standing.lock();
            standing.note_used(self.store().taken(hub.id));
            if standing.is_counted && !standing.is_retired {
                all.push(Exposure {
                    hub: hub.id,
                    amount: standing.exposure(),
                    cap: standing.allowance.cap,
                    room: standing.room(),
                    is_frozen: standing.info.frozen.is_some(),
                });
            }
        }
        all
    }

    /// Syncs the store, and lets commands find its receipts if it was forgotten while it ran. Call it
    /// before stopping.
    pub async fn leave(&self) -> Result<(), Error> {
        self.await_witness().await;
        self.store().synced().await?;
        self.hubs.leave_named().await?;
        if let Storage::Postgres(database) = self.store() {
            database.leave().await?;
            // No machine witnesses a database, so only the ledger can once all instances have stopped.
            let _ = timeout(2 * BLOCK_INTERVAL, self.record_position_if_funded()).await;
        }
        Ok(())
    }

    fn client(&self) -> &Client {
        self.provider().client()
    }
}

async fn open_any_copy(
    provider: &Provider,
    location: &Location,
    policy: Policy,
) -> Result<Storage, Error> {
    let ledger = provider.client().ledger().id();
    // Such a backup can only present, and must stay a backup.
    let open = |file: &Path, us: &ProviderInfo| match Store::is_backup(file) && us.store.is_some() {
        true => Store::open_to_read(file, ledger, provider.id()),
        false => Store::open_any_copy(file, ledger, provider.id(), policy.sync),
    };
    naming::open_known_store(provider, location, Access::Write, open).await
}

fn open_store(provider: &Provider, file: &Path, policy: Policy) -> Result<Store, Error> {
    Store::open_newest(file, provider.client().ledger().id(), provider.id(), policy.sync)
}

/// Starts the tasks that every keeper needs. They end if the store fails, which the next payment
/// and the watcher report.
fn start(provider: Provider, store: Storage, policy: Policy) -> (Arc<Hubs>, JoinSet<()>) {
    let hubs = Arc::new(Hubs::new(provider, store.clone(), policy.cap));
    let mut tasks = JoinSet::new();
    let following = hubs.clone().follow();
    tasks.spawn(async { drop(following.await) });
    let counting = hubs.clone();
    tasks.spawn(async move { match counting.keep_counting_pairs().await {} });
    let anchoring = hubs.clone();
    tasks.spawn(async move { match anchoring.keep_anchoring().await {} });
    let deciding = hubs.clone();
    tasks.spawn(async move { match deciding.keep_deciding().await {} });
    tasks.spawn(async move {
        loop {
            sleep(BLOCK_INTERVAL / 2).await;
            if store.compact_if_due().await.is_err() {
                break;
            }
        }
    });
    (hubs, tasks)
}
