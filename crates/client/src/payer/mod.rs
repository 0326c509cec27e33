//! The agent's side: a deposit, and vouchers against it.

mod purse;

use std::sync::Arc;

use meterline_protocol::{
    AccountId, AccountLeaf, Amount, Height, HubId, ProviderId, PublicKey, SecretKey, Voucher,
    hub::{Finding, Party, Query},
    ledger::{AccountInfo, Action, Effect},
};
use parking_lot::Mutex;
use tokio::time::{Duration, Instant, sleep};

use self::purse::Purse;
use crate::{Client, Error, Identity, Inquirer, PATIENCE, Route, Withdrawal, ledger};

/// An account's two keys. One key may be both.
#[derive(Clone, Debug)]
pub struct Keys {
    /// Pays for deposits, and alone can withdraw.
    pub owner: SecretKey,
    /// Signs vouchers. It can do nothing else, so it may be kept hot.
    pub signer: SecretKey,
}

impl From<SecretKey> for Keys {
    fn from(key: SecretKey) -> Self {
        Self { owner: key.clone(), signer: key }
    }
}

/// Signs vouchers for one account. It saves nothing: after a restart, the hub hands back each
/// pair's newest voucher. Share one between tasks; two for one account would sign the same totals.
pub struct Payer {
    client: Client,
    account: AccountId,
    keys: Keys,
    /// As the ledger has it. An owner may be here without it.
    signer: PublicKey,
    purse: Mutex<Purse>,
    hub: tokio::sync::Mutex<Inquirer>,
}

impl Payer {
    /// Opens an account at `hub`. The owner's balance pays for the deposit, the fees and the first
    /// allowance of pairs.
    ///
    /// It waits for the hub to learn of the account. Once the ledger has opened that, the call
    /// succeeds even if the hub does not answer.
    pub async fn open(
        client: &Client,
        keys: impl Into<Keys>,
        hub: HubId,
        deposit: Amount,
    ) -> Result<Self, Error> {
        let keys: Keys = keys.into();
        keep_fee_reserve(client, &keys.owner, deposit, client.terms().await?.opening_cost())
            .await?;
        let route = client.route(hub).await?;
        let signer = keys.signer.public();
        let action = Action::OpenAccount { hub, signer, deposit };
        let Effect::AccountOpened { account, .. } =
            client.ledger().execute(&keys.owner, action).await?
        else {
            return Err(ledger::Error::Nonsense.into());
        };
        let payer = Self::new(client, route, keys, account, signer);
        payer.await_deposits().await;
        Ok(payer)
    }

    /// Carries on with the owner's newest account for this signer.
    pub async fn resume(client: &Client, keys: impl Into<Keys>) -> Result<Self, Error> {
        let keys: Keys = keys.into();
        let owner = keys.owner.public();
        let owned = client.owned(owner).await?;
        // If no account has this signer, `attach` says which signer the newest one has.
        let info = owned.newest(|it| it.signer == keys.signer.public());
        let info = info.or_else(|| owned.newest(|_| true)).ok_or(Error::NoAccount(owner))?;
        Self::attach(client, keys, info.id).await
    }

    /// Carries on with an account without its signer's key, for anything but signing vouchers.
    pub async fn manage(
        client: &Client,
        owner: SecretKey,
        account: AccountId,
    ) -> Result<Self, Error> {
        Self::connect(client, owner.into(), client.account(account).await?).await
    }

    /// Carries on with an account by its id. To pay, the signer's key alone will do.
    pub async fn attach(
        client: &Client,
        keys: impl Into<Keys>,
        account: AccountId,
    ) -> Result<Self, Error> {
        let keys: Keys = keys.into();
        let info = client.account(account).await?;
        if info.signer != keys.signer.public() {
            return Err(Error::WrongSigner(info.signer));
        }
        Self::connect(client, keys, info).await
    }

    async fn connect(client: &Client, keys: Keys, info: AccountInfo) -> Result<Self, Error> {
        let payer = Self::new(client, client.route(info.id.hub).await?, keys, info.id, info.signer);
        payer.balance().await?;
        Ok(payer)
    }

    fn new(
        client: &Client,
        route: Arc<Route>,
        keys: Keys,
        account: AccountId,
        signer: PublicKey,
    ) -> Self {
        let identity = Identity::new(Party::Payer(account.index), keys.signer.clone());
        let hub = Inquirer::new(route, identity).into();
        Self { client: client.clone(), account, keys, signer, purse: Purse::new().into(), hub }
    }

    pub fn account(&self) -> AccountId {
        self.account
    }

    /// Signs the pair's next voucher, `price` above the last. Only the first call for a provider
    /// waits for the hub, and one that the deposit does not seem to cover. Calls may overlap, and
    /// their vouchers may arrive in any order (R5).
    pub async fn pay(&self, provider: ProviderId, price: Amount) -> Result<Voucher, Error> {
        if self.keys.signer.public() != self.signer {
            return Err(Error::WrongSigner(self.signer));
        }
        if !self.purse.lock().knows(provider) {
            let total = self.total_at_hub(provider).await?;
            let mut purse = self.purse.lock();
            // A parallel call may have got here first, and stepped on.
            if !purse.knows(provider) {
                purse.learn_total(provider, total);
            }
        }
        if self.purse.lock().needs_funds(provider, price) {
            // The owner may have topped up since we last asked.
            self.balance().await?;
        }
        let total = {
            let mut purse = self.purse.lock();
            purse.step(provider, price).ok_or(Error::OverBudget { left: purse.left() })?
        };
        let ledger = self.client.ledger().id();
        Ok(Voucher::sign(&self.keys.signer, ledger, self.account, provider, total))
    }

    /// Makes the pair's next voucher follow the hub's total, and returns that. Call it after a
    /// voucher was refused or lost, since those signed after it would all come early.
    pub async fn resync(&self, provider: ProviderId) -> Result<Amount, Error> {
        let total = self.total_at_hub(provider).await?;
        self.purse.lock().learn_total(provider, total);
        Ok(total)
    }

    /// Refuses to take the account's spending past `amount`. What the hub shows as spent counts, so an
    /// agent that crashes in a loop cannot drain the deposit.
    pub fn set_budget(&self, amount: Amount) {
        self.purse.lock().budget(amount);
    }

    /// Refuses to sign for more than `amount` from now on. That starts again with the program.
    pub fn set_per_run(&self, amount: Amount) {
        self.purse.lock().per_run(amount);
    }

    /// How much may still be signed for. Signed vouchers count, receipted or not (R3).
    pub fn left(&self) -> Amount {
        self.purse.lock().left()
    }

    /// The account's standing at its hub.
    pub async fn balance(&self) -> Result<AccountLeaf, Error> {
        let Finding::Balance(leaf) =
            self.ask(Query::Balance { account: self.account.index }).await?
        else {
            return Err(Error::off_topic(self.account.hub));
        };
        self.purse.lock().learn_balance(leaf);
        Ok(leaf)
    }

    /// What the hub last said of the account. `None` if it has not answered since [`Self::open`].
    pub fn last_balance(&self) -> Option<AccountLeaf> {
        self.purse.lock().standing()
    }

    /// Tops up from the owner's balance, and waits until the hub has seen it. `None` means that
    /// the deposit is made, and that the hub has not confirmed it yet.
    pub async fn deposit(&self, amount: Amount) -> Result<Option<AccountLeaf>, Error> {
        let fee = self.client.terms().await?.fee;
        keep_fee_reserve(&self.client, &self.keys.owner, amount, fee).await?;
        let action = Action::Deposit { account: self.account, amount };
        self.client.ledger().execute(&self.keys.owner, action).await?;
        Ok(self.await_deposits().await)
    }

    /// The account's standing, once its hub has seen all that the ledger shows as deposited.
    async fn await_deposits(&self) -> Option<AccountLeaf> {
        let deposited = self.client.account(self.account).await.ok()?.deposited;
        let deadline = Instant::now() + PATIENCE;
        while Instant::now() < deadline {
            let leaf = self.balance().await.ok()?;
            if leaf.deposited >= deposited {
                return Some(leaf);
            }
            sleep(Duration::from_millis(50)).await;
        }
        None
    }

    /// Raises the account's allowance of pairs, at the owner's expense (S8). The hub honours it
    /// once it has read the block.
    pub async fn buy_pairs(&self, pairs: u32) -> Result<(), Error> {
        let action = Action::BuyPairs { account: self.account, pairs };
        self.client.ledger().execute(&self.keys.owner, action).await?;
        Ok(())
    }

    /// Takes back up to `amount` of what is unspent. This waits for a root. If it is interrupted,
    /// finish with [`Self::collect`].
    pub async fn withdraw(&self, amount: Amount) -> Result<Withdrawal, Error> {
        let paid = self.client.withdraw(&self.keys.owner, self.account, amount).await?;
        // The money is paid, whether or not the hub now tells us what is left.
        let _ = self.balance().await;
        Ok(paid)
    }

    /// As [`Client::request_withdrawal`].
    pub async fn request_withdrawal(&self, amount: Amount) -> Result<Height, Error> {
        self.client.request_withdrawal(&self.keys.owner, self.account, amount).await
    }

    /// As [`Client::collect`].
    pub async fn collect(&self) -> Result<Amount, Error> {
        self.client.collect(&self.keys.owner, self.account).await
    }

    /// Only our own signature is believed, so a hub cannot talk a total up.
    async fn total_at_hub(&self, provider: ProviderId) -> Result<Amount, Error> {
        let (account, ledger) = (self.account, self.client.ledger().id());
        match self.ask(Query::Pair { account: account.index, provider }).await? {
            Finding::Pair(None) => Ok(Amount::ZERO),
            Finding::Pair(Some(pair)) => {
                let ours = Voucher { account, provider, ..pair.0 };
                let signed = ours.is_signed_by(&self.signer, ledger);
                let forged = || Error::nonsense(account.hub, "a voucher that we never signed");
                signed.then_some(ours.total).ok_or_else(forged)
            }
            _ => Err(Error::off_topic(account.hub)),
        }
    }

    async fn ask(&self, query: Query) -> Result<Finding, Error> {
        self.hub.lock().await.ask(query, PATIENCE).await.map_err(Error::at(self.account.hub))
    }
}

/// Refuses a deposit that would leave the owner unable to pay the fees for getting it back.
async fn keep_fee_reserve(
    client: &Client,
    owner: &SecretKey,
    deposit: Amount,
    cost: Amount,
) -> Result<(), Error> {
    let most = client.depositable(owner.public(), cost).await?;
    if deposit > most { Err(Error::FeeReserve { most }) } else { Ok(()) }
}
