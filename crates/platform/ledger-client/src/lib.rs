//! The one narrow interface to a ledger, which a real chain could implement, and [`Remote`],
//! which implements it for Meterline's own.

mod remote;
mod session;

use std::{io, path::Path};

use async_trait::async_trait;
use meterline_host::address::check_dialable;
use meterline_protocol::{
    AccountId, Amount, Epoch, Height, HubId, LedgerId, ProviderId, PublicKey, SecretKey,
    feed::{Cursor, Page},
    ledger::{
        AccountInfo, AccountRecord, Action, Block, Effect, Executed, Failure, Float, Freeze,
        HubInfo, PostedRoot, ProviderInfo, Rejection, Repaid, Status, Transaction, ValidatorInfo,
        wire::Goodbye,
    },
};
use serde::{Deserialize, Deserializer, Serialize, de};

pub use self::{
    remote::Remote,
    session::{id_of, status_of},
};

/// All that a party needs in order to find a ledger, and through it the hubs: `network.toml`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Network {
    pub ledger: LedgerId,
    /// The TLS key that all its replicas show to clients.
    pub key: PublicKey,
    /// Where its replicas take clients: `host:port`.
    #[serde(deserialize_with = "addresses")]
    pub addresses: Vec<String>,
    /// Further places to ask for proofs, such as a copy of a validator's store (S4).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub proof_sources: Vec<ProofSource>,
}

impl Network {
    /// Reads a `network.toml`.
    pub fn read(path: impl AsRef<Path>) -> io::Result<Self> {
        let read = || meterline_host::settings::parse(&std::fs::read(&path)?, &[]);
        read().map_err(|error: io::Error| {
            let path = path.as_ref().display();
            io::Error::new(error.kind(), format!("network file {path}: {error}"))
        })
    }
}

/// A server of proofs. It need not be trusted, because every proof is verified.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ProofSource {
    /// Its TLS key.
    pub key: PublicKey,
    /// Where it serves proofs: `host:port`.
    #[serde(deserialize_with = "address")]
    pub address: String,
}

impl From<&ValidatorInfo> for ProofSource {
    fn from(validator: &ValidatorInfo) -> Self {
        Self { key: validator.key, address: validator.proof_address.clone() }
    }
}

fn address<'a, D: Deserializer<'a>>(from: D) -> Result<String, D::Error> {
    let address = String::deserialize(from)?;
    check_dialable(&address).map_err(de::Error::custom)?;
    Ok(address)
}

fn addresses<'a, D: Deserializer<'a>>(from: D) -> Result<Vec<String>, D::Error> {
    let addresses = Vec::<String>::deserialize(from)?;
    if addresses.is_empty() {
        return Err(de::Error::custom("`addresses` is empty: list the ledger's replicas"));
    }
    addresses.iter().try_for_each(|it| check_dialable(it)).map_err(de::Error::custom)?;
    Ok(addresses)
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Error {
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
    #[error(
        "this mirror lacks the ledger's history, so it cannot tell whether a thief has registered \
         the key: give your `payee` in the settings or as --payee, or use another mirror"
    )]
    NoHistory,
    /// The only error after which a transaction may have been executed, or may yet be.
    #[error("the outcome is unknown ({})", .0.why)]
    Undecided(#[source] Box<Undecided>),
}

/// A transaction that was sent, and got no final answer (R3). Give it to [`Ledger::send`] to learn
/// its outcome. Signing the same action again would make a second transaction.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("transaction {} may have been executed, or may yet be", transaction.id())]
pub struct Undecided {
    pub transaction: Transaction,
    pub why: Error,
}

/// Calls may overlap by the thousand, and then take effect in any order. A lookup shows the end
/// of a block, never older than one that an earlier call saw. `None` means there is no such thing.
#[async_trait]
pub trait Ledger: Send + Sync {
    fn id(&self) -> LedgerId;

    /// The newest block's height, once that is at least `height`.
    async fn reach(&self, height: Height) -> Result<Height, Error>;

    /// Signs `action`, and sees it into a block exactly once, through failovers and full queues.
    /// After any error but [`Error::Undecided`], it was not executed and never will be.
    async fn submit(&self, sender: &SecretKey, action: Action) -> Result<Executed, Error>;

    /// Signs `action` and sends nothing, for those who save a transaction before they send it.
    async fn sign(&self, sender: &SecretKey, action: Action) -> Result<Transaction, Error>;

    /// Sees a transaction into a block. A repeat does nothing, and gets the first outcome.
    /// Since others may have sent it too, only a rejection that is final is reported as one.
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
    /// A block after which the key has sent nothing. It is as early as the ledger can tell.
    async fn last_sent(&self, key: PublicKey) -> Result<Height, Error>;
    async fn hub(&self, hub: HubId) -> Result<Option<HubInfo>, Error>;
    /// Every hub that was ever admitted, in the order of their ids.
    async fn hubs(&self) -> Result<Vec<HubInfo>, Error>;
    /// As many of those, from this id on, as one lookup gives.
    async fn hubs_from(&self, from: HubId) -> Result<Vec<HubInfo>, Error>;
    /// The live hubs whose owners turn new accounts away. Each call opens a connection.
    async fn paused_hubs(&self) -> Result<Vec<HubId>, Error>;
    /// One of the hub's newest roots. Older ones are not kept.
    async fn root(&self, hub: HubId, epoch: Epoch) -> Result<Option<PostedRoot>, Error>;
    async fn account(&self, account: AccountId) -> Result<Option<AccountInfo>, Error>;
    async fn accounts_of(&self, owner: PublicKey) -> Result<Vec<AccountInfo>, Error>;
    /// An account with the record of its moves.
    async fn record(&self, account: AccountId) -> Result<Option<AccountRecord>, Error>;
    async fn records_of(&self, owner: PublicKey) -> Result<Vec<AccountRecord>, Error>;
    /// How many of the account's requests, while its hub was live, asked for what a move asks for.
    async fn move_requests(&self, account: AccountId) -> Result<u64, Error>;
    async fn provider(&self, provider: ProviderId) -> Result<Option<ProviderInfo>, Error>;
    async fn provider_of(&self, key: PublicKey) -> Result<Option<ProviderInfo>, Error>;
    /// The first provider whose hot key this was, or [`Error::NoHistory`].
    async fn first_provider_of(&self, key: PublicKey) -> Result<Option<ProviderId>, Error>;
    /// The address of the Solana program that holds this ledger, if one does.
    async fn program(&self) -> Result<Option<[u8; 32]>, Error>;
    /// What the sender of a refund to this account would now pay for new accounts on Solana.
    async fn repay_rent(&self, provider: ProviderId, account: AccountId) -> Result<Amount, Error>;
    /// `None` while the hub is not frozen.
    async fn freeze(&self, hub: HubId) -> Result<Option<Freeze>, Error>;
    async fn validator(&self, key: PublicKey) -> Result<Option<ValidatorInfo>, Error>;
    /// What a provider was paid for the receipts that it presented at a frozen hub.
    async fn recovered(&self, hub: HubId, provider: ProviderId) -> Result<Amount, Error>;
    /// The highest total that was presented for a pair, if that was above its leaf.
    async fn presented(
        &self,
        account: AccountId,
        provider: ProviderId,
    ) -> Result<Option<Amount>, Error>;
    /// The totals that a provider has reserved at a frozen hub, and that are not settled yet.
    async fn reserved(
        &self,
        hub: HubId,
        provider: ProviderId,
    ) -> Result<Vec<(AccountId, Amount)>, Error>;
    /// What each of a provider's stores has refunded to a signer.
    async fn repaid(&self, provider: ProviderId, signer: PublicKey) -> Result<Vec<Repaid>, Error>;
    /// All that has gone back to an account from a provider, over all its stores, with the fees.
    async fn refunded(&self, provider: ProviderId, account: AccountId) -> Result<Amount, Error>;
    /// `None` until an action has named the provider's float. It then acts as the default one.
    async fn float(&self, provider: ProviderId) -> Result<Option<Float>, Error>;
    /// The terms, the queue and who leads.
    async fn status(&self) -> Result<Status, Error>;
}
