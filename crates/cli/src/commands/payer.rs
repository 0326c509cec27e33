//! What a payer does.

use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::try_join_all;
use meterline_client::{Client, Error, Keys, Payer, Provider};
use meterline_gate::{Origin, x402::Payload};
use meterline_host::{Os, System, keyfile};
use meterline_orders::CallId;
use meterline_protocol::{
    AccountId, Amount, HubId, LedgerId, ProviderId, PublicKey, SecretKey,
    ledger::{AccountInfo, Action, HubInfo},
};
use serde_json::json;

use super::{KeyFile, positive, report_outcome};
use crate::report::{Report, grouped, units};

#[derive(clap::Args)]
struct KeyFiles {
    #[command(flatten)]
    owner: KeyFile,
    /// The key that signs the account's vouchers, if that is another one
    #[arg(long, value_name = "FILE")]
    signer: Option<PathBuf>,
}

impl KeyFiles {
    fn read(&self) -> Result<Keys> {
        let owner = self.owner.read()?;
        let signer = self.signer.as_deref().map(keyfile::read).transpose()?;
        Ok(Keys { signer: signer.unwrap_or_else(|| owner.clone()), owner })
    }
}

/// An owner's key, and which of its accounts is meant.
#[derive(clap::Args)]
pub struct OwnedAccount {
    /// The account, such as 0/17 [default: the key's newest]
    #[arg(long)]
    account: Option<AccountId>,
    #[command(flatten)]
    owner: KeyFile,
}

impl OwnedAccount {
    /// The id of an account that has moved stands for the one that has its money.
    pub async fn find(&self, client: &Client) -> Result<(SecretKey, AccountId)> {
        let owner = self.owner.read()?;
        let owned = client.owned(owner.public()).await?;
        let account = match self.account {
            Some(account) => owned.follow(account),
            None => owned.newest(|_| true).ok_or(Error::NoAccount(owner.public()))?.id,
        };
        Ok((owner, account))
    }
}

/// The accounts that `owner` owns, oldest first, each with its hub.
pub async fn owned_accounts(
    client: &Client,
    owner: PublicKey,
) -> Result<Vec<(AccountInfo, HubInfo)>> {
    let mut owned = client.ledger().accounts_of(owner).await?;
    owned.sort_by_key(|account| (account.opened, account.id));
    let hubs = try_join_all(owned.iter().map(|account| client.hub(account.id.hub))).await?;
    Ok(owned.into_iter().zip(hubs).collect())
}

/// The `given` account, or else the newest that the key both owns and signs for, with its ledger.
pub async fn signers_account(
    given: Option<AccountId>,
    client: impl FnOnce() -> Result<Client>,
    key: PublicKey,
) -> Result<(AccountId, Option<LedgerId>)> {
    if let Some(account) = given {
        return Ok((account, None));
    }
    let look_up = async {
        let client = client()?;
        let account = client.owned(key).await?.newest(|it| it.signer == key);
        anyhow::Ok((
            account.context("it owns none that it signs for")?.id,
            Some(client.ledger().id()),
        ))
    };
    look_up.await.context("give --account, since the key's account cannot be looked up")
}

/// It tops up the key's newest account that fits --hub and --signer, or opens one if none does.
#[derive(clap::Args)]
pub struct Deposit {
    /// How much of the key's balance to lock
    #[arg(value_parser = positive)]
    amount: Amount,
    /// The account's hub [default: any, and for a new account that of the key's newest, or one with little load]
    #[arg(long)]
    hub: Option<HubId>,
    /// Top up this account, such as 0/17, and open none
    #[arg(long, conflicts_with_all = ["hub", "signer"])]
    account: Option<AccountId>,
    #[command(flatten)]
    keys: KeyFiles,
}

impl Deposit {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let keys = self.keys.read()?;
        let named_signer = self.keys.signer.as_ref().map(|_| keys.signer.public());
        let owned = client.owned(keys.owner.public()).await?;
        let named = self.account.map(|id| owned.follow(id));
        let found = owned.newest(|account| {
            named.is_none_or(|id| id == account.id)
                && self.hub.is_none_or(|hub| hub == account.id.hub)
                && named_signer.is_none_or(|signer| signer == account.signer)
        });
        if let (Some(id), None) = (self.account, found) {
            bail!("this key owns no account {id}: `statement --json` lists those that it does");
        }
        let usual = owned.newest(|_| true).map(|it| it.id.hub);
        let hub = match (self.hub.or(found.map(|it| it.id.hub)), usual) {
            (Some(hub), _) => hub,
            (None, Some(hub)) if client.room_for_accounts(hub).await? > 0 => hub,
            (None, _) => client.hub_for_new_account().await?,
        };
        ensure!(
            client.hub(hub).await?.frozen.is_none(),
            "hub {hub} is frozen: name another --hub, and get any deposit there back with `exit`"
        );
        let (account, leaf, which) = match found {
            None => {
                let payer = Payer::open(client, keys, hub, self.amount).await?;
                (payer.account(), payer.last_balance(), "new account")
            }
            Some(account) => {
                let payer = Payer::manage(client, keys.owner, account.id).await?;
                (account.id, payer.deposit(self.amount).await?, "account")
            }
        };
        let available = leaf.map(|leaf| leaf.available());
        let standing = match available {
            Some(available) => format!(", which can now spend {}.", units(available)),
            None => format!(". Hub {hub} has not confirmed it yet: do not deposit it again."),
        };
        Ok(Report::new(
            format!("Deposited {} in {which} {account}{standing}", units(self.amount)),
            json!({
                "account": account, "amount": self.amount,
                "deposited": leaf.map(|leaf| leaf.deposited), "available": available,
            }),
        ))
    }
}

#[derive(clap::Args)]
pub struct BuyPairs {
    /// How many more providers the account may pay
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    pairs: u32,
    #[command(flatten)]
    account: OwnedAccount,
}

impl BuyPairs {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let (owner, account) = self.account.find(client).await?;
        let price = client.terms().await?.price_of_pairs(self.pairs);
        client.ledger().execute(&owner, Action::BuyPairs { account, pairs: self.pairs }).await?;
        let allowance = client.account(account).await.ok().map(|info| info.pairs);
        let pairs = match allowance {
            Some(allowance) => grouped(allowance.into()),
            None => format!("{} more", grouped(self.pairs.into())),
        };
        Ok(Report::new(
            format!("That cost {}. Account {account} may now have {pairs} pairs.", units(price)),
            json!({ "account": account, "price": price, "allowance": allowance }),
        ))
    }
}

#[derive(clap::Args)]
pub struct Pay {
    /// How much to add to what this provider was paid before
    #[arg(value_parser = positive)]
    amount: Amount,
    /// The provider's number, as `register` prints it
    #[arg(long, value_name = "PROVIDER")]
    to: ProviderId,
    /// The account, such as 0/17. With this, --key need only be its signer
    #[arg(long)]
    account: Option<AccountId>,
    /// The provider's hot key, to get the receipt at once. A hub takes a voucher only from its
    /// provider. It is refused if the provider has a store
    #[arg(long, value_name = "FILE")]
    provider_key: Option<PathBuf>,
    /// Print the payload of an x402 payment instead, for the gateway at this origin
    #[arg(long, value_name = "URL", conflicts_with = "provider_key")]
    origin: Option<Origin>,
    #[command(flatten)]
    keys: KeyFiles,
}

impl Pay {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let payer = match self.account {
            Some(account) => Payer::attach(client, self.keys.read()?, account).await?,
            None => Payer::resume(client, self.keys.read()?).await?,
        };
        let voucher = payer.pay(self.to, self.amount).await?;
        if let Some(origin) = &self.origin {
            let signer = self.keys.read()?.signer;
            let (ledger, origin) = (client.ledger().id(), origin.to_string());
            let random = u128::from(Os.random()) << 64 | u128::from(Os.random());
            let call = CallId::new(Os.unix_ms(), random);
            let payload =
                Payload::for_new_call(&signer, ledger, call, voucher, self.amount, &origin);
            return Ok(Report::new(json!(payload).to_string(), json!(payload)));
        }
        let Some(provider_key) = &self.provider_key else {
            return Ok(Report::new(json!(voucher).to_string(), json!(voucher)));
        };
        let provider = Provider::resume_to_settle(client, keyfile::read(provider_key)?).await?;
        // That store would take this sale for a lost answer, and could give credit for it.
        anyhow::ensure!(
            provider.info().await?.store.is_none_or(|it| it == meterline_client::NO_STORE),
            "a store counts this provider's payments, and must take them all: leave out \
             --provider-key, and give the voucher to `accept` or to its gateway"
        );
        let sent = provider.submit_new(provider.attempt(voucher, Some(self.amount))).await;
        Ok(report_outcome(voucher, sent, ""))
    }
}
