//! `meterline demo --scenario retire`: a hub is replaced by a new one, and its pool is paid out to
//! the last unit (S6).

use std::path::Path;

use anyhow::{Result, bail, ensure};
use console::style;
use futures_util::future::try_join_all;
use meterline_client::{Error, Outcome, Payer, Reason, WoundUp, ledger};
use meterline_cluster::{Fleet, Group, Launch, Layout, Plan};
use meterline_host::keyfile;
use meterline_protocol::{
    Amount, HubId, Refusal, SecretKey,
    ledger::{Action, Failure, Terms},
};

use super::{
    Cast, PAIRS, PRICE,
    books::{self, Keys},
    story::{Story, blow, seen},
    venue::Venue,
};
use crate::{fleet::NewHub, report::units};

const OLD: HubId = HubId(0);
const NEW: HubId = HubId(1);
const PAYMENTS: usize = 400;

pub async fn play(folder: &Path, venue: &Venue) -> Result<()> {
    let mut story = Story::default();
    println!("{} A hub is retired, and its payers move on.", style("Meterline.").bold());

    story.chapter("Start", "The window after a freeze is cut from three days to 22 s.");
    let owner = keyfile::generate();
    let mut plan = Plan::local(2, 3)?;
    plan.terms = Terms { lease_s: 20, backlog: 1, presentation: 11, ..plan.terms };
    plan.hubs.iter_mut().for_each(|hub| hub.owner = Some(owner.public()));
    let keys = Keys::fund(&mut plan);
    venue.stretch(&mut plan);
    let mut first = plan.clone();
    first.hubs.truncate(1);
    let fleet =
        Fleet::start(venue.found(first, folder, &[]).await?, Launch::this_program()?).await?;
    let mut cast = Cast::gather(fleet.client(), &keys, [OLD, OLD]).await?;
    cast.pay_many().await?;

    story.chapter("Admit a successor", "Only the ledger's admin key can admit a hub.");
    let successor = admit(&plan, fleet.layout()).await?;

    story.chapter("Close", "The ledger takes no new money for the old hub, which still serves.");
    cast.close(&owner).await?;

    story.chapter("Move", "One command withdraws all that is unspent, and deposits it anew.");
    let at_old_hub = cast.move_alice().await?;

    story.chapter(
        "Drain and freeze",
        "The last root holds every receipt, so none needs presenting.",
    );
    cast.drain(&owner).await?;
    fleet.members(Group::Hub(OLD)).for_each(|node| node.kill());
    blow("its replicas are switched off");

    story.chapter("Wind up", "After the window, anyone may send the last claims and refunds.");
    let WoundUp { claimed, refunded } = cast.client.wind_up(&owner, OLD).await?;
    seen(format!("the providers are paid {}, and Bob {}", units(claimed), units(refunded)));
    ensure!(cast.client.hub(OLD).await?.pool == Amount::ZERO, "the old pool is not empty");
    seen("the old pool is empty");

    story.chapter("Reconcile", "Alice leaves the new hub too, and the providers claim there.");
    cast.agents[0].acts.withdraw(Amount::MAX).await?;
    try_join_all(cast.sellers.iter().map(|seller| seller.acts.claim())).await?;
    for (total, earlier) in cast.receipted[0].iter().zip(at_old_hub) {
        total.update(|total| total + earlier);
    }
    fleet.crashed()?;
    successor.crashed()?;
    books::reconcile(&cast.client, &cast.agents, &cast.sellers, &cast.receipted).await?;
    venue.cash_out(&mut story, &fleet, &keys.holders()).await
}

/// Admits the plan's second hub, as `meterline fleet add-hub` does, and starts its replicas.
async fn admit(plan: &Plan, layout: &Layout) -> Result<Fleet> {
    let key = keyfile::generate();
    let mut grown = layout.clone();
    grown.hubs.push((key.public(), plan.hubs[1].addresses()));
    let admin = keyfile::read(&layout.admin_key_file())?;
    let mut plan = plan.clone();
    for (site, validator) in plan.validators.iter_mut().zip(&layout.validators) {
        site.key = Some(validator.key);
    }
    let new_hub = NewHub { plan: &plan, key, admin, fee_money: Amount(100_000_000) };
    grown.nodes = new_hub.add(&layout.network, &layout.folder).await?;
    let replicas = Fleet::start(grown, Launch::this_program()?).await?;
    seen(format!("hub {NEW} is admitted, and the same four validators certify its first root"));
    Ok(replicas)
}

impl Cast {
    async fn pay_many(&self) -> Result<()> {
        try_join_all(PAIRS.iter().cycle().take(PAYMENTS).map(|&pair| self.buy(pair))).await?;
        let [alice, bob] = self.agents.each_ref().map(|agent| agent.acts.account().hub);
        seen(format!("{PAYMENTS} payments of {PRICE}: Alice's at hub {alice}, Bob's at hub {bob}"));
        Ok(())
    }

    async fn close(&self, owner: &SecretKey) -> Result<()> {
        let close = Action::CloseHub { hub: OLD, successor: Some(NEW) };
        self.client.ledger().execute(owner, close).await?;
        seen(format!("its owner closes hub {OLD}, and names hub {NEW} as its successor"));
        match self.agents[1].acts.deposit(PRICE).await {
            Err(Error::Ledger(ledger::Error::Failed(why @ Failure::Closed { .. }))) => {
                seen(format!("a top-up: {}", style(format!("“{why}”")).yellow()));
                Ok(())
            }
            other => bail!("a closed hub answered a top-up with {other:?}"),
        }
    }

    /// Returns what Alice had paid each seller at the old hub. Her totals start anew.
    async fn move_alice(&mut self) -> Result<[Amount; 2]> {
        let alice = &mut self.agents[0];
        let moved = self.client.move_account(&alice.key, alice.acts.account(), NEW).await?;
        seen(format!("Alice moves {} to account {}", units(moved.deposited), moved.account));
        alice.acts = Payer::attach(&self.client, alice.key.clone(), moved.account).await?;
        let at_old_hub = self.receipted[0].each_ref().map(|total| total.take());
        self.pay_many().await?;
        Ok(at_old_hub)
    }

    async fn drain(&self, owner: &SecretKey) -> Result<()> {
        self.client.drain(owner, OLD).await?;
        let seller = &self.sellers[0].acts;
        let voucher = self.agents[1].acts.pay(seller.id(), PRICE).await?;
        match seller.accept(voucher, Some(PRICE)).await {
            Outcome::Refused(Reason::Hub(why @ Refusal::Retired { .. })) => {
                seen(format!("Bob has not moved: {}", style(format!("“{why}”")).yellow()));
            }
            other => bail!("a drained hub answered a voucher with {other:?}"),
        }
        self.client.ledger().execute(owner, Action::Freeze { hub: OLD }).await?;
        seen(format!("its owner freezes hub {OLD}"));
        Ok(())
    }
}
