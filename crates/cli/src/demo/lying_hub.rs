//! `meterline demo --scenario lying-hub`: a thief with a hub's hot key gets nothing.
//!
//! The ledger and the validators are real. The hub's replicas are never started, and a [`Thief`]
//! acts in their place.

use std::{path::Path, sync::Arc};

use anyhow::{Context, Result, bail, ensure};
use console::style;
use meterline_client::{Client, Error, Provider};
use meterline_cluster::{Fleet, Group, Launch, NodeId, Plan};
use meterline_host::{Tls, keyfile};
use meterline_liar::Thief;
use meterline_protocol::{
    AccountId, Amount, HubId, ProviderId, Receipt, SecretKey, Voucher,
    ledger::{Action, Effect, GenesisProvider, Terms},
};
use tokio::try_join;

use super::{
    FUNDS,
    books::{self, Row},
    story::{Story, blow, seen},
    venue::Venue,
};
use crate::report::units;

const HUB: HubId = HubId(0);
const DEPOSIT: Amount = Amount(1_000_000);
/// What Alice has paid Search in all, by the first root and by the second.
const TOTALS: [Amount; 2] = [Amount(100_000), Amount(250_000)];
const SEARCH: ProviderId = ProviderId(0);
const FRIEND: ProviderId = ProviderId(1);

struct Cast {
    client: Client,
    thief: Thief,
    account: AccountId,
    alice: SecretKey,
    search: Provider,
    /// Search's newest receipt, with its voucher.
    kept: Vec<(Voucher, Receipt)>,
}

pub async fn play(folder: &Path, venue: &Venue) -> Result<()> {
    let mut story = Story::default();
    println!("{} A hub's key is stolen, and nobody loses a unit.", style("Meterline.").bold());

    story.chapter("Start", "A real ledger and four real validators, with windows of seconds.");
    let [alice, search, friend] = [(); 3].map(|()| keyfile::generate());
    let mut plan = Plan::local(1, 1)?;
    plan.terms = Terms { lease_s: 6, backlog: 1, presentation: 8, ..plan.terms };
    plan.balances = [&alice, &search, &friend].map(|key| (key.public(), FUNDS)).into();
    let provider = |key: &SecretKey| GenesisProvider { key: key.public(), payee: key.public() };
    plan.providers = vec![provider(&search), provider(&friend)];
    venue.stretch(&mut plan);
    let mut layout = venue.found(plan, folder, &[search.clone(), friend.clone()]).await?;
    let replica = NodeId { group: Group::Hub(HUB), replica: 0 };
    let hot_key = keyfile::read(&layout.folder_of(replica).join("hub.key"))?;
    layout.nodes.retain(|node| *node != replica);
    let fleet = Fleet::start(layout, Launch::this_program()?).await?;
    let mut cast = Cast::gather(fleet.client(), hot_key, &alice, &search).await?;

    story.chapter("An honest root", "The validators check all of a root before they sign it.");
    cast.pay(TOTALS[0]).await?;
    let root = cast.thief.post().await?;
    cast.check().await?;
    seen(format!("root {} is certified, and holds Search's receipt", root.epoch));

    story.chapter("A false root", "Every total that rises needs its payer's voucher.");
    cast.steal().await?;

    story.chapter("A short root", "Validators do not see receipts, so this one is certified.");
    let honest = cast.thief.books.clone();
    cast.pay(TOTALS[1]).await?;
    cast.thief.books = honest;
    let root = cast.thief.post().await?;
    blow(format!("root {} leaves that receipt out", root.epoch));

    story.chapter("The fraud proof", "The hub's own receipt, beside its own root, proves the lie.");
    cast.prove_fraud().await?;

    story.chapter("Wind up", "Providers are paid from their receipts, and payers take the rest.");
    cast.wind_up().await?;

    story.chapter("Reconcile", "Each balance as receipts and fees predict it, and on the ledger.");
    let row = |name, key: &SecretKey, spent, earned| Row {
        name,
        key: key.public(),
        payee: None,
        before: FUNDS,
        spent,
        earned,
    };
    let rows = [
        row("Alice", &alice, TOTALS[1], Amount::ZERO),
        row("Search", &search, Amount::ZERO, TOTALS[1]),
        row("the friend", &friend, Amount::ZERO, Amount::ZERO),
    ];
    books::show(fleet.client(), &rows).await?;
    venue.cash_out(&mut story, &fleet, &[("Alice", &alice), ("Search", &search)]).await?;
    fleet.crashed()
}

impl Cast {
    async fn gather(
        client: &Client,
        hot_key: SecretKey,
        alice: &SecretKey,
        search: &SecretKey,
    ) -> Result<Self> {
        let open = Action::OpenAccount { hub: HUB, signer: alice.public(), deposit: DEPOSIT };
        let Effect::AccountOpened { account, .. } = client.ledger().execute(alice, open).await?
        else {
            bail!("the ledger opened no account");
        };
        seen(format!("Alice deposits {} at a hub whose hot key Mallory holds", units(DEPOSIT)));
        Ok(Self {
            client: client.clone(),
            thief: Thief::new(client.ledger().clone(), Arc::new(Tls::default()), HUB, hot_key),
            account,
            alice: alice.clone(),
            search: Provider::new(client, SEARCH, search.clone()),
            kept: Vec::new(),
        })
    }

    async fn pay(&mut self, total: Amount) -> Result<()> {
        self.thief.catch_up().await?;
        let ledger = self.client.ledger().id();
        let voucher = Voucher::sign(&self.alice, ledger, self.account, SEARCH, total);
        let receipt = self.thief.receipt(voucher);
        receipt.verify(&self.client.hub(HUB).await?.key)?;
        self.kept = vec![(voucher, receipt)];
        seen(format!("Alice has paid Search {} in all, and the hub signs for it", units(total)));
        Ok(())
    }

    async fn steal(&mut self) -> Result<()> {
        self.thief.catch_up().await?;
        let honest = self.thief.books.clone();
        self.thief.books.set(self.account.index, FRIEND, DEPOSIT - TOTALS[0]);
        blow("Mallory offers a root that gives the rest of Alice's deposit to a friend");
        let root = self.thief.root();
        let answers = self.thief.offer_to_all(root).await?;
        ensure!(answers.iter().all(Result::is_err), "a validator signed a false root");
        let refusal =
            answers.into_iter().find_map(Result::err).context("there are no validators")?;
        seen(format!("all four refuse: {}", style(format!("“{refusal}”")).yellow()));
        let Err(refusal) = self.thief.post_with(root, Vec::new()).await else {
            bail!("the ledger took a root that no validator signed");
        };
        seen(format!("so does the ledger: {}", style(format!("“{refusal}”")).yellow()));
        self.thief.books = honest;
        Ok(())
    }

    async fn check(&self) -> Result<(), Error> {
        let receipts = Vec::from_iter(self.kept.iter().map(|(_, receipt)| receipt.clone()));
        self.search.check(&self.client.hub(HUB).await?, &receipts).await
    }

    async fn prove_fraud(&self) -> Result<()> {
        let checked = self.check().await;
        ensure!(checked == Err(Error::Frozen(HUB)), "the fraud was not proven: {checked:?}");
        let freeze = self.client.ledger().freeze(HUB).await?.context("the hub is not frozen")?;
        seen(format!(
            "Search sends it, and block {} freezes the hub: {}",
            freeze.height, freeze.cause
        ));
        Ok(())
    }

    async fn wind_up(&self) -> Result<()> {
        let exit = async {
            let exit = self.search.exit(HUB, &self.kept, &[]).await?;
            seen(format!("Search claims {} under the frozen root", units(exit.claimed)));
            seen(format!("and presents its newer receipt for {} more", units(exit.presented)));
            Ok(())
        };
        let ((), refund) = try_join!(exit, self.client.refund(&self.alice, self.account))?;
        seen(format!(
            "when the window for receipts has closed, Alice takes back {}",
            units(refund)
        ));
        Ok(())
    }
}
