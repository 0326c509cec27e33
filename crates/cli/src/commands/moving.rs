//! `meterline move`.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail};
use meterline_client::{Client, Error, Moved, Owned};
use meterline_protocol::{
    AccountId, Amount, HubId, PublicKey,
    ledger::{AccountRecord, HubInfo},
};
use serde_json::json;

use super::KeyFile;
use crate::report::{Report, units};

/// After an interruption, run it again.
#[derive(clap::Args)]
pub struct Args {
    /// The hub to move to [default: that of an unfinished move, or the successor that the old hub's
    /// owner has named]
    #[arg(long, value_name = "HUB")]
    to: Option<HubId>,
    /// The account, such as 0/17 [default: the key's only one, or its only one that is moving, or at
    /// a hub that is closed or frozen]
    #[arg(long)]
    account: Option<AccountId>,
    #[command(flatten)]
    owner: KeyFile,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let owner = self.owner.read()?;
        let owned = client.owned(owner.public()).await?;
        let named = match self.account {
            Some(account) => account,
            None => self.choose(&owned, &client.ledger().hubs().await?, owner.public())?,
        };
        let old = owned.follow(named);
        let hub = client.hub(old.hub).await?;
        let record = client.record(old).await?;
        let begun = record.moves.pending.map(|it| it.hub);
        let to = self.to.or(begun).or(hub.closed.and_then(|closed| closed.successor));
        if old != named && begun.is_none() && to.is_none_or(|to| to == old.hub) {
            return Ok(report(named, Moved::earlier(old)));
        }
        let to =
            to.with_context(|| format!("hub {} has no successor: name one with --to", hub.id))?;
        if record.is_cut_off() {
            eprintln!("Account {old} has had a withdrawal, so its successor will get no top-ups.");
        }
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
        Ok(report(old, client.move_account_until(&owner, old, to, outage).await?))
    }

    /// The account that the move is meant for, if that is beyond doubt. The newest is often the one
    /// that the payer has opened elsewhere in order to keep paying.
    fn choose(&self, owned: &Owned, hubs: &[HubInfo], owner: PublicKey) -> Result<AccountId> {
        let is_ending =
            |hub: &&HubInfo| (hub.closed.is_some() || hub.frozen.is_some()) && !hub.has_paid_out();
        let ending = BTreeSet::from_iter(hubs.iter().filter(is_ending).map(|hub| hub.id));
        let must_leave = |it: &AccountRecord| ending.contains(&it.info.id.hub);
        let has_arrived = |it: &AccountRecord| match self.to {
            Some(to) => owned.follow(it.info.id).hub == to,
            None => must_leave(it),
        };
        let is_alone = owned.iter().filter(|it| owned.is_current(it)).count() == 1;
        let rules: [&dyn Fn(&AccountRecord) -> bool; _] = [
            &|it| it.moves.pending.is_some(),
            &|it| must_leave(it) && !it.is_vacant(),
            // The same command has ended before.
            &|it| it.is_vacant() && has_arrived(it) && (is_alone || must_leave(it)),
            &|it| owned.is_current(it),
        ];
        for rule in rules {
            let ids = Vec::from_iter(owned.iter().filter(|it| rule(it)).map(|it| it.info.id));
            match ids[..] {
                [] => {}
                [first, ..] if ids.iter().all(|&it| owned.follow(it) == owned.follow(first)) => {
                    return Ok(first);
                }
                _ => {
                    let ids = Vec::from_iter(ids.iter().map(AccountId::to_string));
                    bail!("say with --account which one to move: {}", ids.join(", "))
                }
            }
        }
        Err(Error::NoAccount(owner).into())
    }
}

fn report(old: AccountId, Moved { recovered, account, deposited, left }: Moved) -> Report {
    let json = json!({
        "from": old, "recovered": recovered, "account": account, "deposited": deposited,
        "left": left,
    });
    let mut text = match recovered {
        Amount::ZERO => format!(
            "Account {old} has moved to account {account}. This run found nothing to take along."
        ),
        _ => format!(
            "Took {} out of account {old}, and deposited {} in account {account}. It has the \
             same signer, and running wallets that know its owner follow it there. They do so \
             for 30 days, so put the new id in their settings.",
            units(recovered),
            units(deposited)
        ),
    };
    if left > Amount::ZERO {
        text += &format!(" Account {old} has also paid {} to the owner's key.", units(left));
    }
    if left == Amount::ZERO || recovered > Amount::ZERO {
        return Report::new(text, json);
    }
    text += " That was before the move began, by a withdrawal or a refund. If that money was to be \
             moved, use `deposit`, unless you have already.";
    Report::new(text, json).unknown()
}
