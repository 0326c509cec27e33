//! What a payer does.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, bail, ensure};
use futures_util::future::try_join_all;
use meterline_client::{Client, Error, Keys, Moved, Payer, Provider, Withdrawal};
use meterline_gate::{Origin, x402::Payload};
use meterline_host::keyfile;
use meterline_protocol::{
    AccountId, Amount, HubId, LedgerId, ProviderId, PublicKey, SecretKey,
    ledger::{AccountInfo, Action, HubInfo},
};
use serde_json::json;

use super::{KeyFile, positive, report_outcome};
use crate::report::{Report, Unfinished, grouped, units};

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
struct OwnedAccount {
    /// The account, such as 0/17 [default: the key's newest]
    #[arg(long)]
    account: Option<AccountId>,
    #[command(flatten)]
    owner: KeyFile,
}

impl OwnedAccount {
    async fn find(&self, client: &Client) -> Result<(SecretKey, AccountId)> {
        let owner = self.owner.read()?;
        if let Some(account) = self.account {
            return Ok((owner, account));
        }
        let newest = newest_account(client, owner.public(), |_| true).await?;
        let account = newest.ok_or(Error::NoAccount(owner.public()))?.id;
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

/// The most recently opened of the accounts that `owner` owns and that are `wanted`.
pub async fn newest_account(
    client: &Client,
    owner: PublicKey,
    wanted: impl Fn(&AccountInfo) -> bool,
) -> Result<Option<AccountInfo>> {
    let owned = client.ledger().accounts_of(owner).await?;
    Ok(owned.into_iter().filter(wanted).max_by_key(|account| (account.opened, account.id)))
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
        let account = newest_account(&client, key, |it| it.signer == key).await?;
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
        let fits = |account: &&AccountInfo| {
            self.account.is_none_or(|id| id == account.id)
                && self.hub.is_none_or(|hub| hub == account.id.hub)
                && named_signer.is_none_or(|signer| signer == account.signer)
        };
        let mut owned = client.ledger().accounts_of(keys.owner.public()).await?;
        owned.sort_by_key(|account| (account.opened, account.id));
        let found = owned.iter().rfind(fits);
        if let (Some(id), None) = (self.account, found) {
            bail!("this key owns no account {id}: `statement --json` lists those that it does");
        }
        let hub = match self.hub.or(found.or(owned.last()).map(|it| it.id.hub)) {
            Some(hub) => hub,
            None => client.hub_for_new_account().await?,
        };
        ensure!(
            client.hub(hub).await?.frozen.is_none(),
            "hub {hub} is frozen: name another --hub, and get the old deposit back with `exit`"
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
            let payload = Payload::for_new_call(&signer, ledger, voucher, self.amount, &origin);
            return Ok(Report::new(json!(payload).to_string(), json!(payload)));
        }
        let Some(provider_key) = &self.provider_key else {
            return Ok(Report::new(json!(voucher).to_string(), json!(voucher)));
        };
        let provider = Provider::resume(client, keyfile::read(provider_key)?).await?;
        // That store would take this sale for a lost answer, and could give credit for it.
        anyhow::ensure!(
            provider.info().await?.store.is_none(),
            "a store counts this provider's payments, and must take them all: leave out \
             --provider-key, and give the voucher to `accept` or to its gateway"
        );
        Ok(report_outcome(voucher, provider.accept(voucher, Some(self.amount)).await, ""))
    }
}

#[derive(clap::Args)]
pub struct Withdraw {
    /// The most to take back [default: all that is unspent]
    #[arg(value_parser = positive)]
    amount: Option<Amount>,
    /// Ask for nothing more: only finish an earlier withdrawal that was interrupted
    #[arg(long, conflicts_with = "amount")]
    collect: bool,
    #[command(flatten)]
    account: OwnedAccount,
}

impl Withdraw {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let (owner, account) = self.account.find(client).await?;
        let mut waited = Ok(());
        let Withdrawal { paid, account_paid, collected } = if self.collect {
            waited = tokio::select! {
                biased;
                waited = client.await_requests(account) => waited,
                why = client.outage(account.hub) => Err(why),
            };
            let collected = client.collect(&owner, account).await?;
            Withdrawal { paid: Some(collected), account_paid: collected, collected }
        } else {
            // The request must not depend on the hub's answer, or a hub could keep a deposit by silence.
            eprintln!("Waiting for a root that releases it...");
            let amount = self.amount.unwrap_or(Amount::MAX);
            let collect = format!("`withdraw --collect --account {account}`");
            match client.withdraw_until(&owner, account, amount, client.outage(account.hub)).await {
                Err(error @ Error::Uncollected { .. }) => {
                    return Err(error)
                        .context(format!("do not run it again, but finish with {collect}"));
                }
                Err(error) if error.is_unknown() => {
                    return Err(error)
                        .context(format!("once it is requested, {collect} finishes it"));
                }
                paid => paid?,
            }
        };
        // A frozen hub's replicas may still answer, and know nothing of refunds.
        let is_frozen = client.hub(account.hub).await.is_ok_and(|hub| hub.frozen.is_some());
        let leaf = match is_frozen {
            true => None,
            false => {
                Payer::manage(client, owner, account).await.ok().and_then(|it| it.last_balance())
            }
        };
        let available = leaf.map(|leaf| leaf.available());
        let standing = match available {
            Some(available) => format!("Account {account} can still spend {}.", units(available)),
            None if is_frozen => "Its hub is frozen, so `exit` gets back whatever is left.".into(),
            None => format!("Its hub has not said what account {account} can still spend."),
        };
        let all = units(account_paid);
        let moved = match paid {
            Some(paid) if paid == account_paid => format!("Withdrew {all}"),
            Some(paid) => {
                format!("Withdrew {}, of {all} paid out for several requests", units(paid))
            }
            None => format!(
                "Withdrew {all} for several requests, and the hub has not said how it divides"
            ),
        };
        let report = Report::new(
            format!("{moved}. {standing}"),
            json!({
                "account": account, "paid": paid, "account_paid": account_paid,
                "collected": collected, "available": available,
            }),
        );
        let unfinished =
            Unfinished("a request may still be waiting for a root, so collect again later");
        Ok(match waited {
            Ok(()) => report,
            Err(why @ Error::Frozen(_)) => report.stopped_by(&why.into()),
            Err(why) => report.stopped_by(&anyhow!(why).context(unfinished)),
        })
    }
}

#[derive(clap::Args)]
pub struct Move {
    /// The hub to move to [default: the successor that the old hub's owner has named]
    #[arg(long, value_name = "HUB")]
    to: Option<HubId>,
    /// The account, such as 0/17 [default: the key's only one, or its only one at a hub that is
    /// closed or frozen]
    #[arg(long)]
    account: Option<AccountId>,
    #[command(flatten)]
    owner: KeyFile,
}

/// The account that a move is meant for, if that is beyond doubt. The newest is often the one that
/// the payer has opened elsewhere in order to keep paying.
async fn account_to_move(client: &Client, owner: PublicKey) -> Result<AccountId> {
    let mut owned = owned_accounts(client, owner).await?;
    let is_ending =
        |hub: &HubInfo| (hub.closed.is_some() || hub.frozen.is_some()) && !hub.has_paid_out();
    if owned.iter().any(|(_, hub)| is_ending(hub)) {
        owned.retain(|(_, hub)| is_ending(hub));
    }
    match &owned[..] {
        [] => Err(Error::NoAccount(owner).into()),
        [(account, _)] => Ok(account.id),
        several => {
            let ids = Vec::from_iter(several.iter().map(|(account, _)| account.id.to_string()));
            bail!("say with --account which one to move: {}", ids.join(", "))
        }
    }
}

impl Move {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let owner = self.owner.read()?;
        let old = match self.account {
            Some(account) => account,
            None => account_to_move(client, owner.public()).await?,
        };
        let hub = client.hub(old.hub).await?;
        let to = self.to.or(hub.closed.and_then(|closed| closed.successor));
        let to =
            to.with_context(|| format!("hub {} has no successor: name one with --to", hub.id))?;
        match client.ledger().freeze(hub.id).await? {
            Some(freeze) => eprintln!("Waiting for the refund, after block {}...", freeze.closes),
            None => eprintln!("Waiting for a root of hub {} that releases the deposit...", hub.id),
        }
        let outage = async {
            match client.outage(hub.id).await {
                // The move then goes on by a refund.
                Error::Frozen(_) => std::future::pending().await,
                why => why,
            }
        };
        let moved = match client.move_account_until(&owner, old, to, outage).await {
            Err(error @ Error::Uncollected { .. }) => {
                return Err(error)
                    .context("run `move` again after the hub's next root, or its freeze");
            }
            moved => moved?,
        };
        Ok(report_move(old, moved))
    }
}

fn report_move(old: AccountId, moved: Moved) -> Report {
    let Moved { recovered, account, deposited, left, is_in_doubt, is_overtaken, may_have_skipped } =
        moved;
    let json = json!({
        "from": old, "recovered": recovered, "account": account, "deposited": deposited,
        "left": left,
    });
    let mut text = match recovered {
        Amount::ZERO => format!("Nothing went from account {old} into account {account}."),
        _ => format!(
            "Took {} out of account {old}, and deposited {} in account {account}. It has the \
             same signer, and running wallets follow it there.",
            units(recovered),
            units(deposited)
        ),
    };
    if left > Amount::ZERO {
        text += &format!(" Account {old} has also paid {} to the owner's key.", units(left));
    }
    if is_in_doubt {
        text += " If that money was to be moved, as after a refund or a move that was cut \
                 short, use `deposit`, unless you have already.";
    }
    let report = Report::new(text, json);
    let skipped = Unfinished(
        "the account was moved before, and the ledger does not show whether that left the \
         money of an interrupted move on the owner's key: compare the accounts in \
         `statement`, and `deposit` only what is missing",
    );
    if is_overtaken {
        report.stopped_by(&Error::Overtaken(old).into())
    } else if may_have_skipped {
        report.stopped_by(&anyhow!(skipped))
    } else if is_in_doubt {
        report.unknown()
    } else {
        report
    }
}
