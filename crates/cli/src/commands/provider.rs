//! What a provider does.

use std::{collections::BTreeMap, path::PathBuf, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use meterline_client::{Client, Earnings, Error, Inclusion, Provider, keyfile};
use meterline_keeper::{Keeper, Policy, despite_outages};
use meterline_protocol::{
    AccountId, Amount, Attestation, Height, HubId, ProviderId, PublicKey,
    ledger::{Action, HubInfo, provider_key_message},
};
use serde_json::json;

use super::{KeyFile, ProviderFiles, positive};
use crate::{
    process,
    report::{Report, Unfinished, units},
};

/// How long `forget-store` waits for a hub's root after its epoch ends. The provider sells at no hub
/// meanwhile.
const ROOT_PATIENCE: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Register {
    /// The cold key that earnings are paid to, and that can replace the hot one. It never
    /// changes, so keep its file off your servers
    #[arg(long, value_name = "PUBLIC_KEY")]
    payee: PublicKey,
    #[command(flatten)]
    key: KeyFile,
}

impl Register {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let (key, payee) = (self.key.read()?, self.payee);
        let is_hot = payee == key.public();
        let provider = Provider::register(client, key, payee).await?.id();
        let paid_to = if is_hot { "this hot key".into() } else { payee.to_string() };
        Ok(Report::new(
            format!("This key is provider {provider}. Its earnings go to {paid_to}."),
            json!({ "provider": provider, "payee": payee }),
        ))
    }
}

#[derive(clap::Args)]
pub struct ReplaceKey {
    /// The provider's number
    #[arg(long)]
    provider: ProviderId,
    /// The file of the new hot key
    #[arg(long, value_name = "FILE")]
    new_key: PathBuf,
    #[command(flatten)]
    payee: KeyFile,
}

impl ReplaceKey {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = self.provider;
        let consent = provider_key_message(client.ledger().id(), provider);
        let new_key = Attestation::sign(&keyfile::read(&self.new_key)?, &consent);
        Provider::check_never_replaced(client, new_key.key, Some(provider)).await?;
        let action = Action::ReplaceProviderKey { provider, new_key };
        client.ledger().execute(&self.payee.read()?, action).await?;
        Ok(Report::new(
            format!(
                "The hot key of provider {provider} is now {}. Give it money for fees, and start \
                 every gateway and watcher again with it: they stop, and until then nobody guards \
                 their receipts. A gateway that has it as its `next_key_file` goes on by itself.",
                new_key.key
            ),
            json!({ "provider": provider, "key": new_key.key }),
        ))
    }
}

#[derive(clap::Args)]
pub struct AdoptStore {
    #[command(flatten)]
    files: ProviderFiles,
}

impl AdoptStore {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::resume_to_settle(client, self.files.key.read()?).await?;
        Keeper::adopt(&provider, self.files.store()?).await?;
        Ok(Report::new(
            "This copy of the store takes payments on this machine. Do not start any other.",
            json!({ "provider": provider.id() }),
        ))
    }
}

#[derive(clap::Args)]
pub struct RepairStore {
    #[command(flatten)]
    files: ProviderFiles,
}

impl RepairStore {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::resume_to_settle(client, self.files.key.read()?).await?;
        let repairs = Keeper::repair(&provider, self.files.store()?).await?;
        let text =
            if repairs.is_empty() { "No row is damaged.".into() } else { repairs.join("\n") };
        Ok(Report::new(text, json!({ "repairs": repairs })))
    }
}

#[derive(clap::Args)]
pub struct ForgetStore {
    /// Go on although there may be receipts that no root holds, because their store is lost
    #[arg(long)]
    lost: bool,
    #[command(flatten)]
    files: ProviderFiles,
}

impl ForgetStore {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::resume_to_settle(client, self.files.key.read()?).await?;
        // The next count starts at what the roots pay, so they should hold all that the old one took.
        let lacks_root = async |hub| {
            tokio::select! {
                (_, settled) = await_root(&provider, hub) => settled.is_err().then_some(hub),
                () = provider.overdue(hub, ROOT_PATIENCE) => Some(hub),
            }
        };
        let waits = live_hubs(client).await?.into_iter().map(lacks_root);
        let unsettled = Vec::from_iter(join_all(waits).await.into_iter().flatten());
        // No later command could tell that the old store has receipts whose time is running out.
        if !self.lost && provider.info().await?.store.is_some() {
            self.check_no_receipt_is_open(&provider, &unsettled).await?;
        }
        for hub in unsettled {
            eprintln!(
                "Hub {hub} has posted no root. Keep the old store, in case it has receipts there."
            );
        }
        provider.name_store(None).await?;
        eprintln!(
            "A store in PostgreSQL may now count as a backup, whose credit is not refunded. If it \
             is the newest copy, run `meterline adopt-store` on it before you start an instance."
        );
        Ok(Report::new(
            format!("The next store to take a payment will count for provider {}.", provider.id()),
            json!({ "provider": provider.id() }),
        ))
    }

    /// Fails if the named store or a member may have receipts that need presenting, now or after a freeze.
    async fn check_no_receipt_is_open(
        &self,
        provider: &Provider,
        unsettled: &[HubId],
    ) -> Result<()> {
        let frozen = frozen_hubs(provider.client(), provider.id(), false).await?;
        let Some(&first) = unsettled.first().or(frozen.first().map(|hub| &hub.id)) else {
            return Ok(());
        };
        let refusal = |hub| {
            format!(
                "the store was not forgotten, since it may have receipts that no root of hub {hub} \
                 holds: give it here as --receipts, after `exit --hub {hub}` or once the hub is \
                 back, or else add --lost"
            )
        };
        let opened = Keeper::inspect_any_copy(provider.clone(), self.files.store()?).await;
        let (keeper, is_old) = opened.with_context(|| refusal(first))?;
        if is_old {
            eprintln!(
                "This is an old copy, so it is not known whether its store took later receipts. \
                 If that still exists, keep it, and run `exit` with it at each frozen hub."
            );
        }
        for &hub in unsettled {
            ensure!(!keeper.has_open_receipts(hub).await?, refusal(hub));
        }
        for hub in frozen {
            if let Some(unpaid) = keeper.unpaid(&hub).await.with_context(|| refusal(hub.id))? {
                bail!("{}: {unpaid}", refusal(hub.id));
            }
        }
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Claim {
    /// First wait until all that is receipted by now is in a root on the ledger
    #[arg(long)]
    wait: bool,
    /// Keep running: check every root against the kept receipts, and claim when enough is due
    #[arg(long, conflicts_with = "wait")]
    watch: bool,
    /// With --watch: claim once this much is due, from all hubs together
    #[arg(long, requires = "watch", value_parser = positive)]
    #[arg(default_value_t = Policy::default().threshold)]
    threshold: Amount,
    /// With --watch: claim whatever has been due for this many seconds [default: 3600, or a day on
    /// Solana]
    #[arg(long, requires = "watch")]
    age_s: Option<u64>,
    #[command(flatten)]
    files: ProviderFiles,
}

impl Claim {
    pub async fn run(self, client: &Client) -> Result<Report> {
        if self.watch {
            return self.keep_claiming(client).await;
        }
        let provider = Provider::resume_to_settle(client, self.files.key.read()?).await?;
        let mut keeper = None;
        if self.files.receipts.is_some() {
            keeper = Some(open_store(client, &self.files).await?);
        }
        let unsettled = if self.wait { await_roots(&provider).await? } else { Vec::new() };
        // Only the store knows how much must stay in the float.
        let claim = match keeper {
            Some(keeper) => keeper.claim().await.map_err(|error| match error {
                meterline_keeper::Error::Client(error) => anyhow::Error::from(error),
                error => error.into(),
            })?,
            None => provider.claim().await?,
        };
        let mut lines = vec![format!("Provider {} was paid {}.", provider.id(), units(claim.paid))];
        let (mut rows, mut missed) = (Vec::new(), Vec::new());
        for &Earnings { hub, epoch, earned, due } in &claim.rows {
            lines.push(format!(
                "  hub {hub}: {} of {} earned by epoch {epoch}",
                units(due),
                units(earned)
            ));
            rows.push(json!({ "hub": hub, "epoch": epoch, "earned": earned, "due": due }));
        }
        let unknown = claim.missed.iter().map(|it| &it.1).find(|it| it.is_unknown()).cloned();
        let mut troubles: BTreeMap<HubId, Error> = claim.missed.into_iter().collect();
        troubles.extend(unsettled);
        for (hub, error) in &troubles {
            lines.push(format!("  Claim again later for hub {hub}. {error}"));
            missed.push(json!({ "hub": hub, "error": error.to_string() }));
        }
        let frozen = unpaid_at_frozen_hubs(client, provider.id(), &self.files, self.wait).await;
        for (hub, warning) in frozen.iter().flatten() {
            lines.push(format!("  Not all may be paid. {warning}"));
            missed.push(json!({ "hub": hub, "error": warning }));
        }
        if claim.rows.is_empty() && !self.wait {
            lines.push(
                "A receipt can be claimed once it is in a root; --wait waits for that.".into(),
            );
        }
        let json = json!({ "paid": claim.paid, "rows": rows, "missed": missed });
        let report = Report::new(lines.join("\n"), json);
        if let Some(error) = unknown {
            return Ok(report.stopped_by(&error.into()));
        }
        Ok(match frozen {
            Err(error) => {
                report.stopped_by(&error.context(Unfinished("a frozen hub may owe more")))
            }
            Ok(_) if missed.is_empty() => report,
            Ok(_) => report.failed(),
        })
    }

    async fn keep_claiming(self, client: &Client) -> Result<Report> {
        let age = self.age_s.map_or(Policy::BY_TERMS, Duration::from_secs);
        let policy = Policy { threshold: self.threshold, age, ..Policy::default() };
        let (key, store) = (self.files.key.read()?, self.files.store()?);
        let provider = despite_outages(|| Provider::resume_to_settle(client, key.clone())).await?;
        let keeper =
            despite_outages(|| Keeper::resume_alone(provider.clone(), &store, policy)).await?;
        despite_outages(|| keeper.check_store()).await?;
        let interrupted = process::interrupted()?;
        eprintln!("Watching every hub for provider {}. Ctrl-C stops.", keeper.provider().id());
        tokio::select! {
            error = keeper.watch() => Err(error.into()),
            () = interrupted => Ok(Report::new("Stopped.", json!({ "stopped": true }))),
        }
    }
}

/// The frozen hubs that may yet pay for receipts, and `with_losses` all the others too.
async fn frozen_hubs(
    client: &Client,
    provider: ProviderId,
    with_losses: bool,
) -> Result<Vec<HubInfo>> {
    let ledger = client.ledger();
    let mut hubs = Vec::new();
    for hub in ledger.hubs().await?.into_iter().filter(|hub| hub.frozen.is_some()) {
        let now = ledger.reach(Height(0)).await?;
        if with_losses
            || ledger.freeze(hub.id).await?.is_some_and(|it| now < it.closes)
            || !ledger.reserved(hub.id, provider).await?.is_empty()
        {
            hubs.push(hub);
        }
    }
    Ok(hubs)
}

/// Those of the [`frozen_hubs`] that owe more than a claim can get, or of which that is not known.
async fn unpaid_at_frozen_hubs(
    client: &Client,
    provider: ProviderId,
    files: &ProviderFiles,
    with_losses: bool,
) -> Result<Vec<(HubId, String)>> {
    let hubs = frozen_hubs(client, provider, with_losses).await?;
    if hubs.is_empty() {
        return Ok(Vec::new());
    }
    let keeper = open_store(client, files).await;
    let mut warnings = Vec::new();
    for hub in hubs {
        let unknown = |why: String| Some(format!("hub {} is frozen, and {why}", hub.id));
        let warning = match &keeper {
            Ok(keeper) => match keeper.unpaid(&hub).await {
                Ok(unpaid) => unpaid.map(|unpaid| unpaid.to_string()),
                Err(error) => unknown(error.to_string()),
            },
            Err(error) => unknown(error.to_string()),
        };
        warnings.extend(warning.map(|warning| (hub.id, warning)));
    }
    Ok(warnings)
}

/// Opens the provider's present store, to read it.
async fn open_store(client: &Client, files: &ProviderFiles) -> Result<Keeper> {
    let keeper = files.inspect(client).await?;
    keeper.check_store().await?;
    Ok(keeper)
}

/// Waits until all that is receipted by now is in a root. Returns the hubs at which it will not be.
async fn await_roots(provider: &Provider) -> Result<Vec<(HubId, Error)>> {
    let waits =
        live_hubs(provider.client()).await?.into_iter().map(|hub| await_root(provider, hub));
    let waited = join_all(waits).await.into_iter();
    Ok(waited.filter_map(|(hub, settled)| Some((hub, settled.err()?))).collect())
}

/// Lists the hubs whose roots are about to be awaited, and says so.
async fn live_hubs(client: &Client) -> Result<Vec<HubId>> {
    eprintln!("Waiting for every hub's next root...");
    let hubs = client.ledger().hubs().await?;
    Ok(hubs.iter().filter(|hub| hub.frozen.is_none()).map(|hub| hub.id).collect())
}

async fn await_root(provider: &Provider, hub: HubId) -> (HubId, Result<(), Error>) {
    tokio::select! {
        settled = provider.client().settled(hub) => (hub, settled.map(drop)),
        error = provider.outage(hub) => (hub, Err(error)),
    }
}

#[derive(clap::Args)]
pub struct Proof {
    /// The payer's account, such as 0/17
    account: AccountId,
    #[command(flatten)]
    key: KeyFile,
}

impl Proof {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let provider = Provider::resume_to_settle(client, self.key.read()?).await?;
        let Inclusion { root, total, proof } = provider.prove(self.account).await?;
        let (account, provider) = (self.account, provider.id());
        Ok(Report::new(
            format!(
                "Verified: by epoch {}, account {account} had paid {} to provider {provider}.\n\
                 Root {} is on the ledger. --json prints the proof.",
                root.epoch,
                units(total),
                root.id()
            ),
            json!({ "account": account, "provider": provider, "total": total, "root": root, "proof": proof }),
        ))
    }
}
