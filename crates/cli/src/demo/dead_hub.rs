//! A hub is destroyed at the worst moment, and everyone still gets exactly what is theirs (R12).

use std::{cell::Cell, fs, path::Path, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use console::style;
use futures_util::future::try_join_all;
use meterline_client::{Client, Outcome, Payer, Provider, Reason};
use meterline_cluster::{Fleet, Group, Launch, Plan};
use meterline_keeper::{Keeper, Policy};
use meterline_protocol::{
    Amount, Height, HubId, Refusal, Voucher,
    ledger::{Freeze, Terms},
};
use tokio::{time::sleep, try_join};

use super::{
    Actor, PAIRS, PRICE,
    books::{self, Keys},
    story::{Story, blow, seen},
    venue::Venue,
};
use crate::report::{grouped, units};

const HUB: HubId = HubId(0);
const DEPOSIT: Amount = Amount(4_000_000);
const TOP_UP: Amount = Amount(5_000_000);
const WITHDRAWAL: Amount = Amount(500_000);

struct Cast {
    client: Client,
    agents: [Actor<Payer>; 2],
    sellers: [Actor<Keeper>; 2],
    /// The sum of the prices that were served, by agent and seller.
    served: [[Cell<Amount>; 2]; 2],
    dead: Cell<bool>,
}

pub async fn play(folder: &Path, venue: &Venue) -> Result<()> {
    let mut story = Story::default();
    println!("{} A hub dies for good, and nobody loses a unit.", style("Meterline.").bold());

    story.chapter("Start", "The ledger's windows are cut from days to about 20 s.");
    let mut plan = Plan::local(1, 3)?;
    let keys = Keys::fund(&mut plan);
    plan.epoch_ms = 10_000;
    plan.terms = Terms { lease_s: 20, silence: 10, backlog: 2, presentation: 12, ..plan.terms };
    venue.stretch(&mut plan);
    let fleet =
        Fleet::start(venue.found(plan, folder, &[]).await?, Launch::this_program()?).await?;
    let cast = Cast::gather(fleet.client(), &keys, folder).await?;

    tokio::select! {
        played = cast.play(&mut story, &fleet) => played?,
        error = cast.sellers[0].acts.watch() => return Err(error.into()),
    }

    story.chapter("Reconcile", "Each balance as receipts and fees predict it, and on the ledger.");
    books::reconcile(&cast.client, &cast.agents, &cast.sellers, &cast.served).await?;
    venue.cash_out(&mut story, &fleet, &keys.holders()).await
}

impl Cast {
    async fn gather(client: &Client, keys: &Keys, folder: &Path) -> Result<Self> {
        let agent = async |name, index: usize| {
            let key = keys.agents[index].clone();
            let acts = Payer::open(client, key.clone(), HUB, DEPOSIT).await?;
            anyhow::Ok(Actor { name, key, acts })
        };
        let seller = async |name: &'static str, index: usize| {
            let key = keys.sellers[index].clone();
            let payee = keys.payees[index].public();
            let provider = Provider::register(client, key.clone(), payee).await?;
            let provider = provider.with_patience(Duration::from_secs(2));
            let policy = Policy { threshold: Amount(1), ..Policy::default() };
            anyhow::Ok(Actor {
                name,
                key,
                acts: Keeper::open(provider, &folder.join(name), policy)?,
            })
        };
        let (alice, bob, search, tokens) = try_join!(
            agent("Alice", 0),
            agent("Bob", 1),
            seller("Search", 0),
            seller("Tokens", 1)
        )?;
        seen(format!("Alice and Bob each deposit {} at a hub of three replicas", units(DEPOSIT)));
        seen("Search and Tokens keep their receipts; only Search runs the watcher");
        let (agents, sellers, (served, dead)) =
            ([alice, bob], [search, tokens], Default::default());
        Ok(Self { client: client.clone(), agents, sellers, served, dead })
    }

    async fn play(&self, story: &mut Story, fleet: &Fleet) -> Result<()> {
        story.chapter("Pay, and destroy the hub", "Payments go on until the moment it dies.");
        let load = try_join_all(PAIRS.map(|pair| self.keep_buying(pair)));
        let (topped_up, _) = try_join!(self.strike(fleet), load)?;

        let silence = self.client.terms().await?.silence;
        let aside = format!("After {silence} blocks of silence anyone may, and the watcher does.");
        story.chapter("Freeze", &aside);
        let freeze = self.await_freeze(topped_up).await?;

        story.chapter("Present", "Proofs come from the validators. No hub is running.");
        self.recover().await?;

        story.chapter("The hub comes back", "Its operator has found the disks after all.");
        self.revive(fleet).await?;

        story
            .chapter("Refund", "Once the window has closed, payers take the rest. The hub is off.");
        seen(format!("receipts may be presented up to block {}", freeze.closes));
        let refunds = self.agents.iter().map(|it| self.client.refund(&it.key, it.acts.account()));
        for (agent, paid) in self.agents.iter().zip(try_join_all(refunds).await?) {
            seen(format!("{} is refunded {}", agent.name, units(paid)));
        }
        fleet.crashed()
    }

    async fn keep_buying(&self, pair: (usize, usize)) -> Result<()> {
        while !self.dead.get() {
            self.buy(pair, PRICE).await?;
            sleep(Duration::from_millis(10)).await;
        }
        Ok(())
    }

    /// Tries until there is a receipt or no hub.
    async fn buy(&self, (agent, seller): (usize, usize), price: Amount) -> Result<()> {
        let keeper = &self.sellers[seller].acts;
        let voucher = self.agents[agent].acts.pay(keeper.provider().id(), price).await?;
        let submission = keeper.provider().attempt(voucher, Some(price));
        while !self.dead.get() {
            match keeper.submit(submission).await? {
                Outcome::Paid(_) => {
                    self.served[agent][seller].update(|sum| sum + price);
                    break;
                }
                // It overtook the other buyer's voucher for this pair.
                Outcome::Unknown { .. } | Outcome::Refused(Reason::Hub(Refusal::Early { .. })) => {}
                Outcome::Refused(reason) => bail!("a good voucher was refused: {reason}"),
            }
        }
        Ok(())
    }

    fn earned(&self, seller: usize) -> Amount {
        self.served.iter().map(|pairs| pairs[seller].get()).sum()
    }

    /// Strikes early in an epoch. Returns the first block that the top-up can be in.
    async fn strike(&self, fleet: &Fleet) -> Result<Height> {
        let (ledger, mut height) = (self.client.ledger(), Height(0));
        let root = loop {
            height = Height(ledger.reach(height).await?.0 + 1);
            if let Some(newest) = self.client.hub(HUB).await?.newest
                && newest.root.providers.sum > 0
            {
                break newest.root;
            }
        };
        seen(format!("the root of epoch {} seals {}", root.epoch, grouped(root.providers.sum)));
        let [alice, bob] = [0, 1].map(|agent| &self.agents[agent].acts);
        try_join!(alice.deposit(TOP_UP), bob.request_withdrawal(WITHDRAWAL))?;
        self.buy((0, 1), DEPOSIT).await?;
        let (top_up, price) = (units(TOP_UP), units(DEPOSIT));
        seen(format!("Alice tops up by {top_up}, and pays Tokens {price}, which only that covers"));
        seen(format!("Bob asks to withdraw {}, which no root shows yet", units(WITHDRAWAL)));
        for node in fleet.members(Group::Hub(HUB)) {
            node.kill();
            let folder = fleet.layout().folder_of(node.id);
            fs::rename(&folder, folder.with_extension("lost"))?;
        }
        self.dead.set(true);
        blow("kill -9 every replica of the hub, and take their disks away");
        Ok(height)
    }

    async fn await_freeze(&self, topped_up: Height) -> Result<Freeze> {
        let (ledger, mut height) = (self.client.ledger(), Height(0));
        let freeze = loop {
            height = Height(ledger.reach(height).await?.0 + 1);
            if let Some(freeze) = ledger.freeze(HUB).await? {
                break freeze;
            }
        };
        let root = freeze.root.context("the hub had no root")?;
        let unsealed = (self.earned(0) + self.earned(1)).saturating_sub(Amount(root.providers.sum));
        ensure!(root.seen < topped_up && unsealed > DEPOSIT, "the hub sealed before it was killed");
        seen(format!(
            "block {} freezes the hub at its root of epoch {}",
            freeze.height, root.epoch
        ));
        seen(format!(
            "that lacks the top-up, the withdrawal, and receipts for {}",
            units(unsealed)
        ));
        Ok(freeze)
    }

    async fn recover(&self) -> Result<()> {
        let ([search, tokens], ledger) = (&self.sellers, self.client.ledger());
        let exit = tokens.acts.exit(HUB).await?;
        let (claimed, presented) = (units(exit.claimed), units(exit.presented));
        seen(format!("Tokens exits: {claimed} by a claim, and {presented} for newer receipts"));
        let payee = search.acts.provider().info().await?.payee;
        while ledger.balance(payee).await? < self.earned(0) {
            sleep(Duration::from_millis(200)).await;
        }
        let presented = ledger.recovered(HUB, search.acts.provider().id()).await?;
        let (claimed, presented) = (units(self.earned(0) - presented), units(presented));
        seen(format!("Search's watcher has claimed {claimed}, and been paid {presented} more"));
        Ok(())
    }

    async fn revive(&self, fleet: &Fleet) -> Result<()> {
        for node in fleet.members(Group::Hub(HUB)) {
            let folder = fleet.layout().folder_of(node.id);
            fs::rename(folder.with_extension("lost"), &folder)?;
            node.start()?;
        }
        // Not the keeper or its provider, which would refuse without asking the hub.
        let (search, bob) = (&self.sellers[0], &self.agents[1]);
        let provider = Provider::new(&self.client, search.acts.provider().id(), search.key.clone());
        let (ledger, last) = (self.client.ledger().id(), self.served[1][0].get());
        for (name, total) in [("a new voucher", last + PRICE + PRICE), ("a replay", last)] {
            let voucher = Voucher::sign(&bob.key, ledger, bob.acts.account(), provider.id(), total);
            let reason = loop {
                match provider.accept(voucher, None).await {
                    Outcome::Unknown { .. } => {}
                    Outcome::Refused(reason @ Reason::Hub(Refusal::Frozen)) => break reason,
                    other => bail!("a frozen hub answered {name} with {other:?}"),
                }
            };
            seen(format!("{name:<14} {}", style(format!("“{reason}”")).yellow()));
        }
        fleet.members(Group::Hub(HUB)).for_each(|node| node.kill());
        Ok(())
    }
}
