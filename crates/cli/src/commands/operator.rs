//! What the owner of a hub and the operator of a validator do on the ledger (S1, S6).

use anyhow::{Context, Result, bail};
use clap::Subcommand;
use meterline_client::{Client, WoundUp};
use meterline_protocol::{
    HubId,
    hub::Denied,
    ledger::{Action, Effect, Failure, Freeze, ValidatorInfo},
};
use serde_json::json;

use super::{KeyFile, overload, proposals};
use crate::{
    Reported,
    report::{Report, Unfinished, after_asking_the_hub, units},
};

#[derive(Subcommand)]
pub enum HubCommand {
    /// As its owner: change where the hub's replicas accept clients
    SetAddresses(Reported<SetAddresses>),
    /// As its owner: print a proposal to replace a validator, for a quorum of them to approve
    ProposeReplacement(Reported<proposals::ProposeReplacement>),
    /// As its owner: announce the replacement of a validator, with the validators' approvals
    ReplaceValidator(Reported<proposals::Approved>),
    /// As its owner: print a proposal to raise the limit on pairs, for a quorum of validators to approve
    ProposeMaxPairs(Reported<proposals::ProposeMaxPairs>),
    /// As its owner: raise the limit on pairs, with the validators' approvals
    RaiseMaxPairs(Reported<proposals::Approved>),
    /// As its owner: turn new accounts away for now. Top-ups and payments go on
    PauseAccounts(Reported<Target>),
    /// As its owner: take new accounts again
    ResumeAccounts(Reported<Target>),
    /// As its operator: list the parties that are weighted or refused
    Rules(Reported<overload::Access>),
    /// As its operator: fix the share that providers are sure of in an overload, with no restart
    Weight(Reported<overload::Weight>),
    /// As its operator: take no more vouchers from these providers or payers, with no restart
    Refuse(Reported<overload::Named>),
    /// As its operator: remove these parties' weights, and stop refusing them
    Reset(Reported<overload::Named>),
    /// Retire, step 1. As its owner: close the hub to new accounts and deposits
    Close(Reported<Close>),
    /// Retire, step 2. Stop a closed hub's intake for good, and wait for its last root
    Drain(Reported<Target>),
    /// Retire, step 3. Freeze the hub for good: at once as its owner, or as anyone once it is silent
    Freeze(Reported<Target>),
    /// Retire, step 4. Once the window has closed, send every claim and refund that is still due
    WindUp(Reported<Target>),
}

/// A hub, and the key that acts on it.
#[derive(clap::Args)]
pub struct Target {
    /// The hub's id
    #[arg(long)]
    hub: HubId,
    #[command(flatten)]
    key: KeyFile,
}

impl Target {
    async fn execute(&self, client: &Client, action: Action) -> Result<Effect> {
        Ok(client.ledger().execute(&self.key.read()?, action).await?)
    }

    pub async fn pause_accounts(self, client: &Client, paused: bool) -> Result<Report> {
        let hub = self.hub;
        if let Some(closed) = client.hub(hub).await?.closed {
            bail!(Failure::Closed { successor: closed.successor });
        }
        self.execute(client, Action::PauseAccounts { hub, paused }).await?;
        let text = match paused {
            true => {
                format!("Hub {hub} takes no new accounts until `meterline hub resume-accounts`.")
            }
            false => format!("Hub {hub} takes new accounts."),
        };
        Ok(Report::new(text, json!({ "hub": hub, "accounts_paused": paused })))
    }

    pub async fn drain(self, client: &Client) -> Result<Report> {
        let (hub, key) = (self.hub, self.key.read()?);
        // The hub's own denial would not be final: a stalled replica could act on a later close.
        if client.hub(hub).await?.closed.is_none() {
            bail!(Denied::NotClosed);
        }
        eprintln!("Waiting until every receipt of hub {hub} is in a root on the ledger...");
        client.drain(&key, hub).await.map_err(after_asking_the_hub)?;
        let epoch = client.hub(hub).await.ok().map(|info| info.newest_epoch());
        let root = epoch.map_or_else(|| "its last root".into(), |epoch| format!("root {epoch}"));
        Ok(Report::new(
            format!("Hub {hub} takes no more vouchers, and {root} holds all its receipts."),
            json!({ "hub": hub, "epoch": epoch }),
        ))
    }

    pub async fn freeze(self, client: &Client) -> Result<Report> {
        let hub = self.hub;
        if client.hub(hub).await?.frozen.is_none() {
            self.execute(client, Action::Freeze { hub }).await?;
        }
        let freeze = client.ledger().freeze(hub).await.ok().flatten();
        let details = freeze.as_ref().map_or_else(String::new, |Freeze { cause, closes, .. }| {
            format!(", as {cause}. Receipts may be presented up to block {closes}, and refunds follow")
        });
        Ok(Report::new(
            format!(
                "Hub {hub} is frozen{details}. Stop its replicas, and keep its validators running, \
                 since providers may need their proofs at any time."
            ),
            json!({ "hub": hub, "freeze": freeze }),
        ))
    }

    pub async fn wind_up(self, client: &Client) -> Result<Report> {
        let hub = self.hub;
        let key = self.key.read()?;
        let freeze = client.ledger().freeze(hub).await?.ok_or(Failure::NotFrozen)?;
        eprintln!("Refunds begin after block {}...", freeze.closes);
        let unfinished =
            || Unfinished("some payouts may have been made, so run it again for the rest");
        let WoundUp { claimed, refunded } =
            client.wind_up(&key, hub).await.with_context(unfinished)?;
        let pool = client.hub(hub).await.ok().map(|info| info.pool);
        Ok(Report::new(
            format!(
                "Paid {} to providers and {} to payers. The pool of hub {hub} now holds {}.",
                units(claimed),
                units(refunded),
                pool.map_or_else(|| "an unknown amount".into(), units)
            ),
            json!({ "hub": hub, "claimed": claimed, "refunded": refunded, "pool": pool }),
        ))
    }
}

#[derive(clap::Args)]
pub struct SetAddresses {
    /// Each replica's address for clients, as host:port
    #[arg(required = true, value_name = "ADDRESS", value_parser = address)]
    addresses: Vec<String>,
    #[command(flatten)]
    target: Target,
}

impl SetAddresses {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { addresses, target } = self;
        let hub = target.hub;
        let action = Action::SetHubAddresses { hub, addresses: addresses.clone() };
        target.execute(client, action).await?;
        let text = format!("Hub {hub} is now at {}.", addresses.join(", "));
        Ok(Report::new(text, json!({ "hub": hub, "addresses": addresses })))
    }
}

#[derive(clap::Args)]
pub struct Close {
    /// The hub that its payers should move to
    #[arg(long, value_name = "HUB")]
    successor: Option<HubId>,
    #[command(flatten)]
    target: Target,
}

impl Close {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { successor, target } = self;
        let hub = target.hub;
        target.execute(client, Action::CloseHub { hub, successor }).await?;
        Ok(Report::new(
            format!(
                "Hub {hub} takes no new accounts or deposits. Give its payers time to run \
                 `meterline move`, and then drain it."
            ),
            json!({ "hub": hub, "successor": successor }),
        ))
    }
}

#[derive(clap::Args)]
pub struct RegisterValidator {
    /// Where it accepts hubs and other validators, as host:port
    #[arg(long, value_name = "ADDRESS", value_parser = address)]
    hubs: String,
    /// Where it serves proofs to the public, as host:port
    #[arg(long, value_name = "ADDRESS", value_parser = address)]
    proofs: String,
    #[command(flatten)]
    key: KeyFile,
}

impl RegisterValidator {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let key = self.key.read()?;
        let info = ValidatorInfo {
            key: key.public(),
            address: self.hubs.clone(),
            proof_address: self.proofs.clone(),
        };
        let action = Action::RegisterValidator { address: self.hubs, proof_address: self.proofs };
        client.ledger().execute(&key, action).await?;
        Ok(Report::new(format!("Validator {} is registered.", key.public()), json!(info)))
    }
}

pub fn address(text: &str) -> Result<String> {
    meterline_host::address::check_dialable(text)?;
    Ok(text.into())
}
