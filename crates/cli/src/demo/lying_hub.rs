//! `meterline demo --scenario lying-hub`: a short root is caught before it is final, and the
//! provider is paid all the same. The ledger is real, and the hub is [`Liar`].

use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use console::style;
use meterline_client::{Auditor, Client, Error, Provider};
use meterline_cluster::{Fleet, Launch, Plan};
use meterline_host::keyfile;
use meterline_liar::Liar;
use meterline_protocol::{
    AccountId, Amount, ProviderId, Receipt, Root, SecretKey, Voucher,
    ledger::{Action, Effect, Terms},
};
use tokio::try_join;

use super::story::{Story, blow, seen};
use crate::report::units;

const DEPOSIT: Amount = Amount(1_000_000);
/// What Alice has paid Search in all, by the first root and by the second.
const TOTALS: [Amount; 2] = [Amount(100_000), Amount(250_000)];
const SKIMMED: Amount = Amount(90_000);
const SEARCH: ProviderId = ProviderId(0);
const FRIEND: ProviderId = ProviderId(1);

struct Cast {
    client: Client,
    liar: Liar,
    account: AccountId,
    alice: SecretKey,
    search: SecretKey,
    /// Search's newest receipt, with its voucher.
    kept: Vec<(Voucher, Receipt)>,
}

pub async fn play(folder: &Path) -> Result<()> {
    let mut story = Story::default();
    println!("{} A hub that lies is frozen, and its victim is paid.", style("Meterline.").bold());

    story.chapter(
        "Start",
        "A real ledger, with windows of seconds. The hub is a stand-in that can lie.",
    );
    let [mallory, alice, search, friend] = [(); 4].map(|()| keyfile::generate());
    let mut plan = Plan::local(0, 1)?;
    plan.terms = Terms { finality: 4, lease_s: 6, backlog: 1, presentation: 8, ..plan.terms };
    let bond = plan.terms.bond;
    plan.balances = vec![(mallory.public(), bond), (alice.public(), DEPOSIT)];
    plan.providers = vec![search.public(), friend.public()];
    let fleet = Fleet::start(plan.write(folder).await?, Launch::this_program()?).await?;
    let (client, liar) =
        (fleet.client(), Liar::register(fleet.client(), mallory.clone(), bond).await?);
    seen(format!("Mallory registers a hub, with a bond of {}", units(bond)));
    let open = Action::OpenAccount { hub: liar.id, signer: alice.public(), deposit: DEPOSIT };
    let Effect::AccountOpened { account, .. } = client.ledger().execute(&alice, open).await? else {
        bail!("the ledger opened no account");
    };
    seen(format!("Alice deposits {} there", units(DEPOSIT)));
    let mut cast = Cast { client: client.clone(), liar, account, alice, search, kept: Vec::new() };

    story.chapter("An honest root", "A provider holds each root against its receipts.");
    cast.pay(TOTALS[0]).await?;
    let root = cast.liar.post().await?;
    cast.check(&root).await?;
    client.finality(root.hub, root.epoch).await?;
    seen(format!("root {} holds Search's receipt, and becomes final", root.epoch));

    story.chapter("A short root", "It adds up, so the ledger takes it. But it is not final yet.");
    cast.pay(TOTALS[1]).await?;
    cast.liar.books.set(account.index, SEARCH, TOTALS[1] - SKIMMED);
    cast.liar.books.set(account.index, FRIEND, SKIMMED);
    let root = cast.liar.post().await?;
    blow(format!("root {} gives {} of that to Mallory's friend", root.epoch, units(SKIMMED)));

    story.chapter("Challenge", "The hub's own receipt, beside its own root, proves the lie.");
    cast.challenge(&root).await?;

    story.chapter("Wind up", "Providers are paid from their receipts, and payers take the rest.");
    cast.wind_up().await?;

    story
        .chapter("Reconcile", "Each balance as the receipts predict it, and as the ledger has it.");
    for (name, key, due) in [
        ("Search", &cast.search, TOTALS[1]),
        ("Alice", &cast.alice, DEPOSIT - TOTALS[1]),
        ("the friend", &friend, Amount::ZERO),
        ("Mallory", &mallory, Amount::ZERO),
    ] {
        let held = client.ledger().balance(key.public()).await?;
        ensure!(held == due, "{name} holds {held}, and should hold {due}");
        seen(format!("{name:<10}{:>9}", units(held)));
    }
    println!("\n{}", style("The books balance to the unit, and the bond is lost.").green().bold());
    fleet.crashed()
}

impl Cast {
    async fn pay(&mut self, total: Amount) -> Result<()> {
        self.liar.catch_up().await?;
        let ledger = self.client.ledger().id();
        let voucher = Voucher::sign(&self.alice, ledger, self.account, SEARCH, total);
        let receipt = self.liar.receipt(voucher);
        receipt.verify(&self.client.hub(self.liar.id).await?.key)?;
        self.kept = vec![(voucher, receipt)];
        seen(format!("Alice has paid Search {} in all, and the hub signs for it", units(total)));
        Ok(())
    }

    async fn check(&self, root: &Root) -> Result<(), Error> {
        let receipts = Vec::from_iter(self.kept.iter().map(|(_, receipt)| receipt.clone()));
        let auditor = Auditor::new(&self.client, self.search.clone(), root.hub);
        auditor.check_receipts(root, SEARCH, &receipts).await
    }

    async fn challenge(&self, root: &Root) -> Result<()> {
        let checked = self.check(root).await;
        ensure!(checked == Err(Error::Frozen(root.hub)), "the lie went unpunished: {checked:?}");
        let ledger = self.client.ledger();
        let freeze = ledger.freeze(root.hub).await?.context("the hub is not frozen")?;
        let posted = ledger.root(root.hub, root.epoch).await?.context("the root is gone")?;
        ensure!(posted.finalized.is_none(), "the lie became final");
        seen(format!(
            "the root was in block {}, and block {} freezes the hub: {}",
            posted.posted, freeze.height, freeze.cause
        ));
        seen(format!("root {} will never be final", root.epoch));
        Ok(())
    }

    async fn wind_up(&self) -> Result<()> {
        let search = Provider::new(&self.client, SEARCH, self.search.clone());
        let exit = async {
            let exit = search.exit(self.liar.id, &self.kept).await?;
            seen(format!("Search claims {} under the last final root", units(exit.claimed)));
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
