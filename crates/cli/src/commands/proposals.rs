//! Changes to a hub that its owner proposes, and that a quorum of its validators must approve (S1).

use anyhow::{Result, bail, ensure};
use meterline_client::Client;
use meterline_protocol::{
    Attestation, Height, HubId, LedgerId, PublicKey,
    ledger::{Action, Effect, PairLimit, Replacement},
};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::json;

use super::KeyFile;
use crate::report::{Report, grouped};

/// All that a validator needs in order to approve a change without a network.
#[derive(Clone, Serialize, Deserialize)]
struct Proposal {
    ledger: LedgerId,
    #[serde(flatten)]
    change: Change,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Change {
    Replacement(Replacement),
    PairLimit(PairLimit),
}

/// `change` is given the last block in which approvals count.
async fn propose(client: &Client, change: impl FnOnce(Height) -> Change) -> Result<Report> {
    let now = client.ledger().reach(Height(0)).await?;
    // The operators get as long to approve as the payers will get to object to a replacement.
    let expires = Height(now.0 + u64::from(client.terms().await?.silence));
    let proposal = json!(Proposal { ledger: client.ledger().id(), change: change(expires) });
    Ok(Report::new(proposal.to_string(), proposal))
}

#[derive(clap::Args)]
pub struct ProposeReplacement {
    /// The hub's id
    #[arg(long)]
    hub: HubId,
    /// The key of the validator that is to leave
    #[arg(long, value_name = "PUBLIC_KEY")]
    old: PublicKey,
    /// The key of the validator that is to join. It must have registered its addresses
    #[arg(long, value_name = "PUBLIC_KEY")]
    new: PublicKey,
}

impl ProposeReplacement {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { hub, old, new } = self;
        let earlier = client.hub(hub).await?.replacements;
        propose(client, |expires| {
            Change::Replacement(Replacement { hub, old, new, earlier, expires })
        })
        .await
    }
}

#[derive(clap::Args)]
pub struct ProposeMaxPairs {
    /// The hub's id
    #[arg(long)]
    hub: HubId,
    /// The most pairs that the hub is to hold. Its replicas and validators need the memory for them
    max_pairs: u32,
}

impl ProposeMaxPairs {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let Self { hub, max_pairs } = self;
        let now = client.hub(hub).await?.max_pairs;
        ensure!(
            max_pairs > now,
            "hub {hub} may hold {} pairs already: name more",
            grouped(now.into())
        );
        propose(client, |expires| Change::PairLimit(PairLimit { hub, max_pairs, expires })).await
    }
}

#[derive(clap::Args)]
pub struct Approve {
    /// As `hub propose-replacement` or `hub propose-max-pairs` prints it
    #[arg(value_parser = from_json::<Proposal>)]
    proposal: Proposal,
    #[command(flatten)]
    key: KeyFile,
}

impl Approve {
    pub fn run(self) -> Result<Report> {
        let Proposal { ledger, change } = self.proposal;
        let (message, hub, what) = match change {
            Change::Replacement(it @ Replacement { hub, old, new, .. }) => {
                (it.message(ledger).to_vec(), hub, format!("replacing {old} by {new}"))
            }
            Change::PairLimit(it @ PairLimit { hub, max_pairs, .. }) => (
                it.message(ledger).to_vec(),
                hub,
                format!("up to {} pairs", grouped(max_pairs.into())),
            ),
        };
        let approval = json!(Attestation::sign(&self.key.read()?, &message));
        eprintln!("This approves {what}, at hub {hub} of ledger {ledger}.");
        Ok(Report::new(approval.to_string(), approval))
    }
}

#[derive(clap::Args)]
pub struct Approved {
    /// As it was printed for the validators
    #[arg(value_parser = from_json::<Proposal>)]
    proposal: Proposal,
    /// From a quorum of the hub's validators, each as `validator approve` prints it
    #[arg(required = true, value_name = "APPROVAL", value_parser = from_json::<Attestation>)]
    approvals: Vec<Attestation>,
    #[command(flatten)]
    key: KeyFile,
}

impl Approved {
    pub async fn raise_max_pairs(self, client: &Client) -> Result<Report> {
        let Change::PairLimit(limit) = self.proposal.change else {
            bail!("this proposal replaces a validator: give it to `hub replace-validator`");
        };
        let action = Action::RaiseMaxPairs { limit, validators: self.approvals };
        let effect = client.ledger().execute(&self.key.read()?, action).await?;
        let Effect::MaxPairsRaised { hub, max_pairs } = effect else {
            bail!("the ledger raised no limit");
        };
        let text = format!("Hub {hub} may now hold {} pairs.", grouped(max_pairs.into()));
        Ok(Report::new(text, json!({ "hub": hub, "max_pairs": max_pairs })))
    }

    pub async fn replace_validator(self, client: &Client) -> Result<Report> {
        let Change::Replacement(replacement) = self.proposal.change else {
            bail!("this proposal raises a limit: give it to `hub raise-max-pairs`");
        };
        let action = Action::ReplaceValidator { replacement, validators: self.approvals };
        let effect = client.ledger().execute(&self.key.read()?, action).await?;
        let Effect::ReplacementAnnounced { hub, due } = effect else {
            bail!("the ledger announced no replacement");
        };
        Ok(Report::new(
            format!(
                "The replacement at hub {hub} takes effect with a root from block {due} on. Run the \
                 new validator now, and the old one until `meterline status` no longer lists it."
            ),
            json!({ "hub": hub, "due": due }),
        ))
    }
}

fn from_json<T: DeserializeOwned>(text: &str) -> Result<T, String> {
    serde_json::from_str(text)
        .map_err(|error| format!("give the JSON as it was printed, in single quotes ({error})"))
}
