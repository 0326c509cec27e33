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

mod compare;
mod copies;
mod doubt;
mod exposure;
mod guard;
mod hubs;
mod line;
mod member;
mod naming;
mod outage;
mod recovery;
pub mod sales;
mod share;
mod standing;
pub mod statement;
pub mod store;
mod take;
mod tasks;
mod watch;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meterline_client::{Client, Error as ClientError, Provider};
use meterline_host::{Net, Tls};
use meterline_protocol::{Amount, HubId, SecretKey, Submission, ledger::BLOCK_INTERVAL};
use tokio::{task::JoinSet, time::sleep};

pub use crate::{exposure::MIN_DEFAULT_CAP, outage::despite_outages};
use crate::{
    hubs::{Hubs, Role},
    share::Holder,
    store::Store,
};

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// Claim once this much is due, from all hubs together.
    pub threshold: Amount,
    /// Claim whatever has been due for this long.
    pub age: Duration,
    /// The most to have taken on one hub's receipts beyond what its newest root pays (S5).
    /// `None` means the last ten minutes of takings that this root pays for, and at least
    /// [`MIN_DEFAULT_CAP`].
    pub cap: Option<Amount>,
    /// Whether `Paid` waits for the disk. If not, a receipt survives the end of the process at
    /// once, and a power cut about 50 ms later.
    pub sync: bool,
    /// How often the watcher tells the ledger how far the store has come, for one fee, unless it has
    /// been idle. A machine that is restored to before that moment refuses its store.
    pub position_interval: Duration,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            threshold: Amount(100_000_000),
            age: Duration::from_secs(3600),
            cap: None,
            sync: true,
            position_interval: Duration::from_secs(600),
        }
    }
}

/// How a provider's instances share its one count. The ledger names the store that holds it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Sharing {
    /// This is the provider's only instance.
    #[default]
    Alone,
    /// This instance holds the count, and listens for the others at this address.
    Hold(String),
    /// The instance at this address holds the count, and its cap applies.
    Join(String),
}

impl Sharing {
    /// From the settings `count_listen` and `count_address`. Returns `None` if both are given.
    pub fn from_settings(listen: Option<String>, address: Option<String>) -> Option<Self> {
        match (listen, address) {
            (None, None) => Some(Self::Alone),
            (Some(listen), None) => Some(Self::Hold(listen)),
            (None, Some(address)) => Some(Self::Join(address)),
            (Some(_), Some(_)) => None,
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
    /// The store failed after the hub had answered. Give the submission to [`Keeper::submit`] once
    /// the store works again.
    #[error("the payer may have been charged, but {why}")]
    Unsaved { submission: Box<Submission>, why: Box<Error> },
    #[error("cannot share the count of exposure at {address}: {why}")]
    Count { address: String, why: String },
    #[error(
        "another store counts this provider's payments: the ledger names store {named:016x}, and {} \
         {}. Use that store: a gateway keeps it in its `folder`, `accept` keeps it beside the key \
         file that it was given, and commands take it as `--receipts`. To sell beside it, set \
         `count_listen` on that instance and `count_address` on this one. If it is lost, or will \
         take no more payments, run `meterline forget-store`",
        file.display(),
        found.map_or("does not exist".into(), |it| format!("is store {it:016x}"))
    )]
    OtherStore { file: PathBuf, named: u64, found: Option<u64> },
    #[error(
        "it is not known whether all is paid: store {0:016x} was forgotten, and it or its members may \
         have receipts that need presenting. Run `exit` with each as `--receipts`, unless it is lost"
    )]
    Forgotten(u64),
    #[error("the store was adopted, but takes no payments as it is, because {0}")]
    Adopted(Box<Error>),
    #[error("this member's store is an old copy: a later copy of it is selling")]
    Replaced,
    #[error("that is not a hub's receipt for a payer's voucher to this provider: do not serve")]
    NoEvidence,
    #[error("this step may have become credit already: do not serve, and ask `Keeper::recover`")]
    Fenced,
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl Error {
    /// Whether the store has failed, so that no payment can be taken any more.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Store { .. } | Self::Damaged { .. } | Self::Unsaved { .. })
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
        let store = open_store(&provider, file, policy)?;
        let (hubs, tasks) = start(provider, store, policy, Role::AsBefore);
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    /// As [`Self::open`], but it asks the ledger first. If that names another store, it creates no
    /// file, and opens only a store that is a member of the count or has taken payments before.
    ///
    /// It opens an old copy too, which takes no payment, so that [`Self::exit`] can present from it.
    pub async fn resume(provider: Provider, file: &Path, policy: Policy) -> Result<Self, Error> {
        let ledger = provider.client().ledger().id();
        // Such a backup can only present. It must keep its name, in case it joins the count later.
        let is_spare = Store::is_holders_backup(file) && provider.info().await?.store.is_some();
        let open = || match is_spare {
            true => Store::open_to_read(file, ledger, provider.id()),
            false => Store::open_any_copy(file, ledger, provider.id(), policy.sync),
        };
        let store = naming::open_known_store(&provider, file, open).await?;
        let (hubs, tasks) = start(provider, store, policy, Role::AsBefore);
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    /// As [`Self::resume`], only for reading: a statement, or the sales. It follows no hub, and so
    /// never holds up another process that writes to the store.
    pub async fn inspect(provider: Provider, file: &Path) -> Result<Self, Error> {
        let policy = Policy::default();
        let open = || Store::open_to_read(file, provider.client().ledger().id(), provider.id());
        let store = naming::open_known_store(&provider, file, open).await?;
        let hubs = Hubs::new(provider, store, Role::AsBefore, policy.cap).into();
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: Arc::default() })
    }

    /// As [`Self::open`], for one of several instances. `key` is the provider's, and every
    /// instance proves to the others that it holds it. Unless this instance joins another, its store
    /// is named on the ledger at once. It waits for as long as the ledger is away.
    pub async fn open_shared(
        provider: Provider,
        file: &Path,
        policy: Policy,
        sharing: &Sharing,
        key: &SecretKey,
    ) -> Result<Self, Error> {
        let role = match sharing {
            Sharing::Alone | Sharing::Hold(_) => Role::Holder,
            Sharing::Join(address) => {
                Role::Member(Holder::new(address.clone(), key.clone()).into())
            }
        };
        let store = match sharing {
            Sharing::Join(address) => {
                despite_outages(|| naming::open_member(&provider, file, policy, address)).await?
            }
            _ => despite_outages(|| naming::open_named_store(&provider, file, policy)).await?,
        };
        // The first sync is slow, and no payment should wait for it.
        store.synced().await?;
        let (hubs, mut tasks) = start(provider, store, policy, role);
        despite_outages(|| hubs.become_named()).await?;
        despite_outages(|| hubs.find_those_in_use()).await?;
        if let Sharing::Hold(address) = sharing {
            let failed = |why: std::io::Error| Error::Count {
                address: address.clone(),
                why: why.to_string(),
            };
            let listener = Tls::default().listen(address, key).await.map_err(failed)?;
            tasks.spawn(share::serve(hubs.clone(), listener, key.public()));
        }
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    pub fn provider(&self) -> &Provider {
        &self.hubs.provider
    }

    pub fn store(&self) -> &Store {
        &self.hubs.store
    }

    pub fn exposure(&self) -> Vec<Exposure> {
        let mut all = Vec::new();
        for hub in self.hubs.all() {
            let standing = hub.standing.lock();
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

    /// Why this member of a shared count got no answer to its last report, if it got none.
    pub fn sharing_trouble(&self) -> Option<String> {
        match &self.hubs.role {
            Role::Member(holder) => holder.trouble(),
            Role::AsBefore | Role::Holder => None,
        }
    }

    /// Lets the other instances of a shared count do without this one, and lets commands find the
    /// receipts of a store that was forgotten while it ran. Call it before stopping.
    pub async fn leave(&self) -> Result<(), Error> {
        self.hubs.leave().await
    }

    fn client(&self) -> &Client {
        self.provider().client()
    }
}

fn open_store(provider: &Provider, file: &Path, policy: Policy) -> Result<Store, Error> {
    Store::open_newest(file, provider.client().ledger().id(), provider.id(), policy.sync)
}

/// Starts the tasks that every keeper needs. They end if the store fails, which the next payment
/// and the watcher report.
fn start(provider: Provider, store: Store, policy: Policy, role: Role) -> (Arc<Hubs>, JoinSet<()>) {
    let hubs = Arc::new(Hubs::new(provider, store.clone(), role, policy.cap));
    let mut tasks = JoinSet::new();
    let following = hubs.clone().follow();
    tasks.spawn(async { drop(following.await) });
    let polling = hubs.clone();
    tasks.spawn(async move { drop(polling.keep_polling().await) });
    let saving = hubs.clone();
    tasks.spawn(async move { drop(saving.keep_saving_tally().await) });
    let deciding = hubs.clone();
    tasks.spawn(async move { drop(deciding.keep_deciding().await) });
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
