//! A provider that does not have to think about claiming.
//!
//! A [`Keeper`] takes vouchers as a [`Provider`] does, but saves each receipt before it says
//! `Paid`, and limits what a lying hub could cost (R16). Beside it, [`Keeper::watch`] checks every
//! root against those receipts, and claims. If a hub lies or dies, it gets them paid on the ledger.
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

mod guard;
mod risk;
pub mod statement;
mod store;
mod watch;

use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use meterline_client::{Client, Outcome, Provider, Reason};
use meterline_protocol::{Amount, HubId, Receipt, Submission, Voucher};
use parking_lot::Mutex;
use tokio::task::JoinSet;

use crate::{
    risk::{Objection, Standing},
    store::Store,
};

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// Claim once this much is due, from all hubs together.
    pub threshold: Amount,
    /// Claim whatever has been due for this long.
    pub age: Duration,
    /// The most to serve on one hub's receipts that are in no final root yet (R16).
    pub cap: Amount,
    /// Whether `Paid` waits for the disk. If not, a receipt outlives the process at once, and is
    /// safe from a cut in power once the watcher syncs it, which it does every 2 s.
    pub sync: bool,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            threshold: Amount(100_000_000),
            age: Duration::from_secs(3600),
            // What the least bond would cover, if we were the only ones shorted.
            cap: Amount(1_000_000_000),
            sync: true,
        }
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot keep receipts in {}: {why}", file.display())]
    Store { file: PathBuf, why: String },
    #[error("that is not a hub's receipt for a payer's voucher to this provider: do not serve")]
    NoEvidence,
    #[error(transparent)]
    Client(#[from] meterline_client::Error),
}

impl From<meterline_client::ledger::Error> for Error {
    fn from(error: meterline_client::ledger::Error) -> Self {
        Self::Client(error.into())
    }
}

/// Clones share everything. Processes on one machine may share the file.
#[derive(Clone)]
pub struct Keeper {
    provider: Provider,
    policy: Policy,
    store: Store,
    news: watch::News,
    /// Ends with the last clone.
    _following: Arc<JoinSet<()>>,
    standings: Arc<Mutex<BTreeMap<HubId, Standing>>>,
    /// The ledger's term of that name.
    silence: tokio::sync::OnceCell<u32>,
}

impl Keeper {
    /// Makes the file if need be, and follows the ledger on the calling Tokio runtime.
    pub fn open(provider: Provider, file: &Path, policy: Policy) -> Result<Self, Error> {
        let owner = (provider.client().ledger().id(), provider.id());
        let store = Store::open(file, owner, policy.sync)?;
        let ((tell, news), mut task) = (tokio::sync::watch::channel(Vec::new()), JoinSet::new());
        let (_following, standings, silence) = Default::default();
        let keeper = Self { provider, policy, store, news, _following, standings, silence };
        task.spawn(keeper.clone().follow_ledger(tell));
        Ok(Self { _following: task.into(), ..keeper })
    }

    pub fn provider(&self) -> &Provider {
        &self.provider
    }

    pub fn policy(&self) -> Policy {
        self.policy
    }

    /// What is receipted at each hub and in no final root, which the cap limits.
    pub fn exposure(&self) -> Vec<(HubId, Amount)> {
        self.standings.lock().values().map(|standing| (standing.hub, standing.exposed)).collect()
    }

    /// As [`Provider::accept`]. Fails only if the file does, and then do not serve.
    pub async fn accept(&self, voucher: Voucher, price: Option<Amount>) -> Result<Outcome, Error> {
        self.decide(self.provider.attempt(voucher, price), true).await
    }

    /// As [`Provider::submit`]. The attempt may have been receipted before, so at the cap its
    /// outcome is unknown, where [`Self::accept`] would refuse.
    pub async fn submit(&self, submission: Submission) -> Result<Outcome, Error> {
        self.decide(submission, false).await
    }

    /// Keeps a receipt that came another way, as from a payer who took its voucher to the hub.
    pub async fn add(&self, voucher: Voucher, receipt: &Receipt) -> Result<(), Error> {
        let (ledger, said) = (self.client().ledger(), receipt.statement);
        let hub = self.client().hub(said.account.hub).await?;
        let signer = ledger.account(said.account).await?.map(|account| account.signer);
        let ours = (ledger.id(), voucher.account, self.provider.id(), voucher.total);
        if (said.ledger, said.account, said.provider, said.total) != ours
            || voucher.provider != said.provider
            || receipt.verify(&hub.key).is_err()
            || !signer.is_some_and(|signer| voucher.is_signed_by(&signer, said.ledger))
        {
            return Err(Error::NoEvidence);
        }
        self.keep(voucher, receipt, self.standing(hub.id).await?).await.map(drop)
    }

    async fn decide(&self, submission: Submission, first: bool) -> Result<Outcome, Error> {
        use meterline_client::Error::{AtCap, UnknownHub};
        let hub = submission.voucher.account.hub;
        let unknown = |why| Ok(Outcome::Unknown { submission, why });
        let standing = match self.standing(hub).await {
            Ok(standing) => standing,
            Err(Error::Client(UnknownHub(_))) => {
                return Ok(Outcome::Refused(Reason::UnknownHub(hub)));
            }
            Err(Error::Client(why)) => return unknown(why),
            Err(error) => return Err(error),
        };
        match standing.before(self.policy.cap, submission.price, first) {
            Some(Objection::Refuse(reason)) => return Ok(Outcome::Refused(reason)),
            Some(Objection::Wait) => return unknown(AtCap(hub)),
            None => {}
        }
        let outcome = self.provider.submit(submission).await;
        match &outcome {
            Outcome::Paid(receipt) => {
                if let Some(why) = self.keep(submission.voucher, receipt, standing).await? {
                    return unknown(why);
                }
            }
            // Whoever got it first may not have kept it.
            Outcome::Refused(Reason::Replay(receipt)) => {
                self.keep(submission.voucher, receipt, standing).await?;
            }
            _ => {}
        }
        Ok(outcome)
    }

    /// Saves a receipt, which is evidence in any case. Returns why not to serve on it yet.
    async fn keep(
        &self,
        voucher: Voucher,
        receipt: &Receipt,
        before: Standing,
    ) -> Result<Option<meterline_client::Error>, Error> {
        let (hub, epoch) = (voucher.account.hub, receipt.statement.epoch);
        let exposed = self.store.keep(voucher, receipt.clone(), before.last_final).await?;
        if !self.standing(hub).await?.is_plausible(epoch) {
            // More likely, our news is old.
            match self.look_up(hub).await {
                Ok(_) | Err(Error::Client(_)) => {}
                Err(error) => return Err(error),
            }
        }
        let mut standings = self.standings.lock();
        let standing = standings.get_mut(&hub).expect("a standing is never forgotten");
        standing.exposed = standing.exposed.max(exposed);
        Ok(standing.after(self.policy.cap, epoch, exposed))
    }

    /// As of the last block that we heard of, so that no payment waits for the ledger.
    async fn standing(&self, hub: HubId) -> Result<Standing, Error> {
        let known = self.standings.lock().get(&hub).copied();
        match known {
            Some(standing) => Ok(standing),
            None => self.look_up(hub).await,
        }
    }

    async fn look_up(&self, hub: HubId) -> Result<Standing, Error> {
        self.learn(Standing::of(&self.client().hub(hub).await?)).await
    }

    async fn learn(&self, mut news: Standing) -> Result<Standing, Error> {
        news.exposed = self.store.exposed(news.hub, news.last_final).await?;
        let mut standings = self.standings.lock();
        let standing = standings.entry(news.hub).or_insert(news);
        if !news.is_older_than(standing) {
            *standing = news;
        }
        Ok(*standing)
    }

    fn client(&self) -> &Client {
        self.provider.client()
    }
}
