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

mod exposure;
mod guard;
mod hubs;
pub mod sales;
mod share;
mod standing;
pub mod statement;
pub mod store;
mod tasks;
mod watch;

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meterline_client::{Client, Error as ClientError, Outcome, Provider, Reason};
use meterline_host::{Net, Tls};
use meterline_protocol::{
    Amount, HubId, Receipt, Refusal, SecretKey, Submission, Voucher, ledger::BLOCK_INTERVAL,
};
use tokio::{task::JoinSet, time::sleep};

pub use crate::exposure::{MAX_DEFAULT_CAP, MIN_DEFAULT_CAP};
use crate::{
    hubs::{Hubs, Role},
    share::Holder,
    store::{Deposit, Purpose, Store},
};

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// Claim once this much is due, from all hubs together.
    pub threshold: Amount,
    /// Claim whatever has been due for this long.
    pub age: Duration,
    /// The most to have taken on one hub's receipts beyond what its newest root pays (S5).
    /// `None` means the last ten minutes of takings that this root pays for, within
    /// [`MIN_DEFAULT_CAP`] and [`MAX_DEFAULT_CAP`].
    pub cap: Option<Amount>,
    /// Whether `Paid` waits for the disk. If not, a receipt survives the end of the process at
    /// once, and a power cut about 50 ms later.
    pub sync: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            threshold: Amount(100_000_000),
            age: Duration::from_secs(3600),
            cap: None,
            sync: true,
        }
    }
}

/// How instances with stores of their own share one count of their exposure.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub enum Sharing {
    /// This instance counts only what it takes itself.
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
    #[error("cannot share the count of exposure at {address}: {why}")]
    Count { address: String, why: String },
    #[error("that is not a hub's receipt for a payer's voucher to this provider: do not serve")]
    NoEvidence,
    #[error(transparent)]
    Client(#[from] ClientError),
}

impl Error {
    /// Whether the store has failed, so that no payment can be taken any more.
    pub fn is_fatal(&self) -> bool {
        matches!(self, Self::Store { .. } | Self::Damaged { .. })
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
    pub fn open(provider: Provider, file: &Path, policy: Policy) -> Result<Self, Error> {
        let (hubs, tasks) = start(provider, file, policy, Role::AsBefore)?;
        Ok(Self { hubs, policy, fee_balance: Arc::default(), _tasks: tasks.into() })
    }

    /// As [`Self::open`], for one of several instances. `key` is the provider's, and every
    /// instance proves to the others that it holds it.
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
        let (hubs, mut tasks) = start(provider, file, policy, role)?;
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

    /// Gives unused allowances back to the holder of a shared count. Call it before stopping.
    pub async fn leave(&self) -> Result<(), Error> {
        self.hubs.leave().await
    }

    /// As [`Provider::accept`]. It fails only if the store does, and then you must not serve.
    pub async fn accept(&self, voucher: Voucher, price: Option<Amount>) -> Result<Outcome, Error> {
        self.decide(self.provider().attempt(voucher, price), Purpose::Work).await
    }

    /// As [`Provider::submit`]. The attempt may have been receipted before, so at the cap its
    /// outcome is unknown, where [`Self::accept`] would refuse. A retry is counted once.
    pub async fn submit(&self, submission: Submission) -> Result<Outcome, Error> {
        self.decide(submission, Purpose::RetriedWork).await
    }

    /// Takes a receipt that came another way, as from a payer who took its voucher to the hub.
    /// It is counted against the cap like any other, so do not serve on it if this fails.
    ///
    /// Success does not mean that the receipt is new. A payer can bring the same one again, which
    /// succeeds and is counted once. So the caller must itself serve each step only once.
    pub async fn add(&self, voucher: Voucher, receipt: &Receipt) -> Result<(), Error> {
        let ledger = self.client().ledger();
        let said = receipt.statement;
        let hub = self.client().hub(said.account.hub).await?;
        let signer = ledger.account(said.account).await?.map(|account| account.signer);
        let ours = (ledger.id(), voucher.account, self.provider().id(), voucher.total);
        if (said.ledger, said.account, said.provider, said.total) != ours
            || voucher.provider != said.provider
            || receipt.verify(&hub.key).is_err()
            || !signer.is_some_and(|signer| voucher.is_signed_by(&signer, said.ledger))
        {
            return Err(Error::NoEvidence);
        }
        self.keep(voucher, receipt, Purpose::RetriedWork).await
    }

    /// The first step of taking a payment: returns why its voucher should not be sent to the hub.
    ///
    /// It reserves nothing, because then a voucher that buys nothing could hold the room that
    /// others need. So parallel payments can all find room here, and [`Self::keep`] decides.
    pub async fn objection(&self, submission: &Submission) -> Result<Option<Reason>, Error> {
        let hub = match self.hubs.get(submission.voucher.account.hub).await {
            Err(Error::Client(ClientError::UnknownHub(hub))) => {
                return Ok(Some(Reason::UnknownHub(hub)));
            }
            found => found?,
        };
        let mut standing = hub.standing.lock();
        if standing.info.frozen.is_some() {
            return Ok(Some(Reason::Hub(Refusal::Frozen)));
        }
        let room = standing.room();
        if submission.price.unwrap_or(Amount(1)) > room {
            standing.want_news();
            return Ok(Some(Reason::OverCap { room }));
        }
        Ok(None)
    }

    /// Has the hub looked up on the ledger soon, because it says that it is frozen.
    pub async fn expect_news(&self, hub: HubId) {
        if let Ok(hub) = self.hubs.get(hub).await {
            hub.standing.lock().want_news();
        }
    }

    /// The last step of taking a payment: counts a verified receipt against the cap, and saves it.
    ///
    /// An [`Error::Client`] means that nothing was taken, and says why you must not serve yet.
    ///
    /// At a frozen hub it takes only the receipt of an open attempt, as [`Purpose::Credit`]. That
    /// attempt was sent before we knew of the freeze, so its receipt is as good as one that came a
    /// moment earlier: the frozen root holds it or the watcher presents it, and the cap applies.
    pub async fn keep(
        &self,
        voucher: Voucher,
        receipt: &Receipt,
        purpose: Purpose,
    ) -> Result<(), Error> {
        self.take(voucher, receipt, purpose, purpose == Purpose::Credit).await
    }

    /// `was_awaited` says that the receipt answers a voucher that we sent to a hub not known frozen.
    async fn take(
        &self,
        voucher: Voucher,
        receipt: &Receipt,
        purpose: Purpose,
        was_awaited: bool,
    ) -> Result<(), Error> {
        let said = receipt.statement;
        let hub = self.hubs.get(said.account.hub).await?;
        if !self.hubs.is_plausible(&hub, said.epoch).await {
            return Err(ClientError::Implausible { hub: hub.id, epoch: said.epoch }.into());
        }
        loop {
            let (is_too_late, deposit) = {
                let standing = hub.standing.lock();
                let is_frozen = standing.info.frozen.is_some();
                let is_too_late = standing.is_retired || (is_frozen && !was_awaited);
                let limit = if is_too_late { Amount::ZERO } else { standing.allowance.limit };
                let rooted = standing.rooted();
                (is_too_late, Deposit { voucher, receipt: receipt.clone(), purpose, rooted, limit })
            };
            let verdict = self.store().deposit(deposit).await?;
            hub.standing.lock().note_used(verdict.used);
            if verdict.is_taken || purpose == Purpose::Evidence {
                return Ok(());
            }
            if is_too_late {
                return Err(ClientError::Frozen(hub.id).into());
            }
            if !self.hubs.make_room(&hub, said.total.saturating_sub(said.previous)).await? {
                return Err(ClientError::AtCap(hub.id).into());
            }
        }
    }

    async fn decide(&self, submission: Submission, purpose: Purpose) -> Result<Outcome, Error> {
        match self.send(submission, purpose).await {
            Err(Error::Client(why)) => Ok(Outcome::Unknown { submission, why }),
            outcome => outcome,
        }
    }

    async fn send(&self, submission: Submission, purpose: Purpose) -> Result<Outcome, Error> {
        match self.objection(&submission).await? {
            // Only an attempt that cannot have been sent before may be refused for the cap (R3).
            Some(Reason::OverCap { .. }) if purpose == Purpose::RetriedWork => {
                return Err(ClientError::AtCap(submission.voucher.account.hub).into());
            }
            Some(reason) => return Ok(Outcome::Refused(reason)),
            None => {}
        }
        let outcome = self.provider().submit(submission).await;
        match &outcome {
            Outcome::Paid(receipt) => self.take(submission.voucher, receipt, purpose, true).await?,
            // Whoever got this receipt first may not have kept it.
            Outcome::Refused(Reason::Replay(receipt)) => {
                self.keep(submission.voucher, receipt, Purpose::Evidence).await?;
            }
            Outcome::Refused(_) | Outcome::Unknown { .. } => {}
        }
        Ok(outcome)
    }

    fn client(&self) -> &Client {
        self.provider().client()
    }
}

/// Opens the store and starts the tasks that every keeper needs. They end if the store fails,
/// which the next payment and the watcher report.
fn start(
    provider: Provider,
    file: &Path,
    policy: Policy,
    role: Role,
) -> Result<(Arc<Hubs>, JoinSet<()>), Error> {
    let store = Store::open(file, provider.client().ledger().id(), provider.id(), policy.sync)?;
    let hubs = Arc::new(Hubs::new(provider, store.clone(), role, policy.cap));
    let mut tasks = JoinSet::new();
    let following = hubs.clone().follow();
    tasks.spawn(async { drop(following.await) });
    tasks.spawn(async move {
        loop {
            sleep(BLOCK_INTERVAL / 2).await;
            if store.compact_if_due().await.is_err() {
                break;
            }
        }
    });
    Ok((hubs, tasks))
}
