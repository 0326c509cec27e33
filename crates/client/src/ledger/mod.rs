//! The one narrow interface to a ledger, which a real chain could implement, and [`Remote`],
//! which implements it for Meterline's own.

mod remote;
mod session;

use async_trait::async_trait;
use meterline_protocol::{
    AccountId, AccountIndex, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey,
    SecretKey,
    feed::{Cursor, Page},
    ledger::{
        AccountInfo, Action, Answer, Block, Demand, DemandInfo, Effect, Executed, Failure, Freeze,
        HubInfo, PostedRoot, ProviderInfo, Recovered, Rejection, Status, Told, Transaction,
        wire::Goodbye,
    },
};
use serde::{Deserialize, Serialize};

pub use self::{remote::Remote, session::status_of};

/// All that a party needs in order to find a ledger, and through it the hubs: `network.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub ledger: LedgerId,
    /// The TLS key that all its replicas show to clients.
    pub key: PublicKey,
    /// Where its replicas take clients: `host:port`.
    pub addresses: Vec<String>,
    /// Where its hubs keep their leaves (R13): a folder, or `s3://bucket/prefix`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub archive: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
    /// If this ends a submission, its outcome is unknown.
    #[error("cannot reach the ledger ({0}): check that it is running, and the network file")]
    Unreachable(String),
    #[error(transparent)]
    Goodbye(#[from] Goodbye),
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// Only from [`Ledger::execute`].
    #[error(transparent)]
    Failed(#[from] Failure),
    #[error("the ledger's answer does not fit the question: tell its operator")]
    Nonsense,
}

/// Calls may overlap by the thousand, and then take effect in any order. A lookup shows the end
/// of a block, never older than one that an earlier call saw. `None` means there is no such thing.
#[async_trait]
pub trait Ledger: Send + Sync {
    fn id(&self) -> LedgerId;

    /// The newest block's height, once that is at least `height`.
    async fn reach(&self, height: Height) -> Result<Height, Error>;

    /// Signs `action`, and sees it into a block exactly once, through failovers and full queues.
    async fn submit(&self, sender: &SecretKey, action: Action) -> Result<Executed, Error>;

    /// Signs `action` and sends nothing, for those who save a transaction before they send it.
    async fn sign(&self, sender: &SecretKey, action: Action) -> Result<Transaction, Error>;

    /// Sees a transaction into a block. A repeat does nothing, and gets the first outcome.
    async fn send(&self, transaction: &Transaction) -> Result<Executed, Error>;

    /// As [`Self::submit`], with failure as an error.
    async fn execute(&self, sender: &SecretKey, action: Action) -> Result<Effect, Error> {
        Ok(self.submit(sender, action).await?.outcome?)
    }

    /// Waits for a block. `None` if it is no longer kept.
    async fn block(&self, height: Height) -> Result<Option<Block>, Error>;

    /// Waits for the hub's feed to move past `from`. Every block moves it, with events or without.
    async fn feed(&self, hub: HubId, from: Cursor) -> Result<Option<Page>, Error>;

    async fn balance(&self, key: PublicKey) -> Result<Amount, Error>;
    async fn hub(&self, hub: HubId) -> Result<Option<HubInfo>, Error>;
    async fn hubs(&self) -> Result<Vec<HubInfo>, Error>;
    async fn root(&self, hub: HubId, epoch: Epoch) -> Result<Option<PostedRoot>, Error>;
    async fn account(&self, account: AccountId) -> Result<Option<AccountInfo>, Error>;
    /// The newest account that `owner` owns.
    async fn account_of(&self, owner: PublicKey) -> Result<Option<AccountInfo>, Error>;
    async fn provider(&self, provider: ProviderId) -> Result<Option<ProviderInfo>, Error>;
    async fn provider_of(&self, key: PublicKey) -> Result<Option<ProviderInfo>, Error>;
    /// `None` while the hub is not frozen.
    async fn freeze(&self, hub: HubId) -> Result<Option<Freeze>, Error>;
    /// The hub's most urgent open demands, in the order in which it must answer them.
    async fn demands(&self, hub: HubId) -> Result<Vec<DemandInfo>, Error>;
    async fn demand(&self, demand: Demand) -> Result<Option<DemandInfo>, Error>;
    async fn answer(&self, demand: Demand, page: u32) -> Result<Option<Answer>, Error>;
    /// What a provider got from a frozen hub, besides its claims.
    async fn recovered(&self, hub: HubId, provider: ProviderId) -> Result<Recovered, Error>;
    /// What the leaves of a root that has `seen` that block must show, for some accounts from
    /// `from` on. Empty past the last.
    async fn told(&self, hub: HubId, seen: Height, from: AccountIndex) -> Result<Vec<Told>, Error>;
    /// The terms, the queue and who leads.
    async fn status(&self) -> Result<Status, Error>;
}
