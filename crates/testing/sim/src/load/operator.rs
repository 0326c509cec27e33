//! An operator who changes the first hub's members while it trades, by the steps in the documents.

use std::time::Duration;

use anyhow::{Context, bail};
use futures_util::future::try_join;
use meterline_protocol::{HubId, ledger::Action};
use meterline_replica::{
    Change, Endpoint, Member, Refusal, ReplicaId,
    admin::{self, Command, Failure, Listed, Listing, State},
};
use tokio::time::sleep;

use super::{Market, Result};
use crate::{dice::Dice, fleet::Tenure, scenario::Group};

const HUB: HubId = HubId(0);
const RETRY_AFTER: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
enum Job {
    Add,
    Move,
    Remove,
}

pub async fn run(market: &Market, seed: u64) -> Result<()> {
    if market.scenario.settings.changes_members {
        let operator = |seed| Operator { market, dice: Dice::new(seed) };
        try_join(operator(seed).change_members(), operator(!seed).declare_losses()).await?;
    }
    Ok(())
}

struct Operator<'a> {
    market: &'a Market,
    dice: Dice,
}

impl Operator<'_> {
    async fn change_members(mut self) -> Result<()> {
        use Job::*;
        let rest = self.dice.pick(&[
            [Move, Remove, Add, Remove, Remove, Add, Remove],
            [Add, Remove, Add, Remove, Move, Remove, Remove],
            [Add, Add, Remove, Remove, Remove, Remove, Move],
        ]);
        for job in [Add, Add].into_iter().chain(rest) {
            sleep(Duration::from_millis(self.dice.roll(0..=3000))).await;
            if self.market.record.lock().now.ms >= self.market.scenario.settings.calm_at {
                break;
            }
            match job {
                Add => self.add().await?,
                Move => self.relocate().await?,
                Remove => self.remove().await?,
            }
        }
        Ok(())
    }

    async fn add(&mut self) -> Result<()> {
        let id = self.with(Tenure::Spare)[0];
        let mut setup = self.market.record.lock().setups[id].clone();
        let endpoint = Endpoint { address: setup.config.listen.clone(), key: setup.key.public() };
        setup.config.members = members(&self.change(Change::Add(endpoint), "MemberAdded").await?);
        setup.tenure = Tenure::Member;
        self.market.record.lock().setups[id] = setup;
        self.change(Change::Promote(ReplicaId(id as u8)), "MemberPromoted").await?;
        self.publish_addresses(self.with(Tenure::Member)).await
    }

    async fn relocate(&mut self) -> Result<()> {
        let id = self.any_member();
        let address = format!("{}:moved", Group::Hub(HUB).machine(id));
        let change = Change::Move { id: ReplicaId(id as u8), address: address.clone() };
        let listing = self.change(change, "MemberMoved").await?;
        self.rewrite_files(&listing);
        self.market.record.lock().setups[id].config.listen = address;
        Ok(())
    }

    async fn remove(&mut self) -> Result<()> {
        let (id, mut staying) = (self.any_member(), self.with(Tenure::Member));
        staying.retain(|other| *other != id);
        self.publish_addresses(staying).await?;
        self.market.record.lock().setups[id].tenure = Tenure::Removed;
        let listing = self.change(Change::Remove(ReplicaId(id as u8)), "MemberRemoved").await?;
        self.rewrite_files(&listing);
        Ok(())
    }

    /// No disk is harmed in these runs, so even a member that is only cut off may be declared lost.
    async fn declare_losses(mut self) -> Result<()> {
        while self.market.scenario.settings.declares_losses && self.market.is_open() {
            sleep(RETRY_AFTER * 5).await;
            let Ok(Listing { members, .. }) = self.send(&Command::List).await else { continue };
            let ids = |state| members.iter().filter(move |it| it.state == state).map(|it| it.id);
            let lost = Vec::from_iter(ids(State::Unreachable));
            if !lost.is_empty()
                && ids(State::AtBarrier).next().is_some()
                && self.send(&Command::DeclareLost(lost)).await.is_ok()
            {
                self.market.record.lock().tally("MemberDeclaredLost".into());
            }
        }
        Ok(())
    }

    async fn change(&mut self, change: Change, tally: &str) -> Result<Listing> {
        let command = Command::Change(change);
        loop {
            match self.send(&command).await {
                Ok(listing) => {
                    self.market.record.lock().tally(tally.into());
                    return Ok(listing);
                }
                Err(Failure::Refused(Refusal::NotReady(_) | Refusal::NoMajority))
                | Err(Failure::Unknown | Failure::Unreachable(_)) => sleep(RETRY_AFTER).await,
                Err(Failure::Refused(why)) => bail!("{command:?} was refused: {why}"),
            }
        }
    }

    async fn send(&mut self, command: &Command) -> std::result::Result<Listing, Failure> {
        let through = self.any_member();
        let setup = self.market.record.lock().setups[through].clone();
        admin::send(&*self.market.net, &setup.config, &setup.key, command).await
    }

    async fn publish_addresses(&self, ids: Vec<usize>) -> Result<()> {
        let addresses = ids.into_iter().map(|id| Group::Hub(HUB).client_address(id)).collect();
        let action = Action::SetHubAddresses { hub: HUB, addresses };
        let outcome = self.market.transact(&self.market.scenario.hub_owners[0], action, 1).await?;
        outcome.map(drop).context("cannot set the hub's addresses")
    }

    fn rewrite_files(&self, listing: &Listing) {
        for id in self.with(Tenure::Member) {
            self.market.record.lock().setups[id].config.members = members(listing);
        }
    }

    fn any_member(&mut self) -> usize {
        let members = self.with(Tenure::Member);
        self.dice.pick(&members)
    }

    fn with(&self, tenure: Tenure) -> Vec<usize> {
        let setups = &self.market.record.lock().setups;
        (0..setups.len()).filter(|id| setups[*id].tenure == tenure).collect()
    }
}

fn members(listing: &Listing) -> Vec<Member> {
    let member = |Listed { id, address, key, .. }| Member { id: Some(id), address, key };
    listing.members.iter().cloned().map(member).collect()
}
