//! Where the demo settles: on the mock, or in a test token on a local Solana node.

use std::{collections::BTreeSet, fs, path::Path, time::Duration};

use anyhow::{Result, ensure};
use console::style;
use futures_util::future::try_join_all;
use meterline_cluster::{Fleet, Group, Layout, Node, Plan, Solana};
use meterline_host::keyfile;
use meterline_mirror::solana::{Rpc, Seed, address_of, token_account_of};
use meterline_protocol::{Amount, Height, PublicKey, SecretKey};
use tokio::time::sleep;

use super::story::{Story, blow, seen};
use crate::{
    commands::solana::{TEST_SUPPLY, TestLedger, cash_out, open_token_account},
    report::units,
};

/// How many times as long a transaction takes on Solana, where it must become final too.
const SLOWNESS: u32 = 3;

pub struct Venue(Option<Solana>);

impl Venue {
    pub async fn prepare(options: &TestLedger) -> Result<Self> {
        options.prepare(&keyfile::generate()).await.map(Self)
    }

    pub fn slowness(&self) -> u32 {
        if self.0.is_some() { SLOWNESS } else { 1 }
    }

    /// Makes room for as many transactions in each window as the mock has.
    pub fn stretch(&self, plan: &mut Plan) {
        if self.0.is_some() {
            plan.epoch_ms *= u64::from(SLOWNESS);
            let terms = &mut plan.terms;
            for window in [
                &mut terms.lease_s,
                &mut terms.silence,
                &mut terms.backlog,
                &mut terms.presentation,
            ] {
                *window *= SLOWNESS;
            }
            seen(format!(
                "on Solana they are {SLOWNESS} times as long, since finality takes seconds"
            ));
        }
    }

    /// `keys` are those of the plan's providers.
    pub async fn found(&self, mut plan: Plan, folder: &Path, keys: &[SecretKey]) -> Result<Layout> {
        let Some(solana) = &self.0 else { return plan.write(folder).await };
        Solana::fill_in(&mut plan.terms, |term| term == "backlog");
        let layout = solana.found(plan, folder, keys).await?;
        seen(format!("the ledger is Solana program {}, behind three mirrors", solana.address()));
        seen(format!("its money is SPL token {}", solana.mint));
        Ok(layout)
    }

    /// Strikes when transactions that begin now have been sent, and are not final.
    pub async fn kill_mirrors(&self, fleet: &Fleet) -> Result<()> {
        if self.0.is_none() {
            return Ok(());
        }
        sleep(Duration::from_secs(1)).await;
        let mirrors = Vec::from_iter(fleet.members(Group::Ledger));
        mirrors.iter().for_each(|mirror| mirror.kill());
        fs::remove_dir_all(&mirrors[0].data)?;
        blow("kill -9 every mirror while the claims are on their way, and wipe one's disk");
        mirrors.into_iter().try_for_each(Node::start)?;
        fleet.ready().await?;
        seen("they restart, read what they lack from Solana, and serve again");
        Ok(())
    }

    /// Pays out the holders' balances, and fails unless every token is then accounted for.
    pub async fn cash_out(
        &self,
        story: &mut Story,
        fleet: &Fleet,
        holders: &[(&str, &SecretKey)],
    ) -> Result<()> {
        let Some(solana @ Solana { wallet, mint, .. }) = &self.0 else { return Ok(()) };
        story.chapter("Cash out", "A balance leaves the program's vault for its owner's wallet.");
        let (client, fee) = (fleet.client(), fleet.client().terms().await?.fee);
        let pay = async |&(name, key): &(&str, &SecretKey)| {
            let balance = client.ledger().balance(key.public()).await?;
            let account = open_token_account(wallet, address_of(key), *mint).await?;
            cash_out(client, key, account, None).await?;
            let tokens = wallet.rpc.tokens(account).await?;
            ensure!(tokens + fee == balance, "{name} had {balance}, and got {tokens}");
            seen(format!(
                "{name}'s token account holds {}: that balance, less a fee",
                units(tokens)
            ));
            Ok(tokens)
        };
        let paid: Amount = try_join_all(holders.iter().map(pay)).await?.into_iter().sum();

        let layout = fleet.layout();
        let mut keys = BTreeSet::from([PublicKey(wallet.address().0)]);
        keys.extend(holders.iter().map(|(_, key)| key.public()));
        keys.extend(Layout::read_genesis(&layout.folder)?.balances.iter().map(|(key, _)| key));
        keys.extend(client.ledger().hubs().await?.iter().map(|hub| hub.key));
        for mirror in fleet.members(Group::Ledger) {
            keys.insert(keyfile::read(&layout.wallet_file(mirror.id))?.public());
        }
        let owed = sum_of_balances(fleet, &keys).await?;
        let vault = wallet.rpc.tokens(Seed::Vault.address(&solana.address())).await?;
        ensure!(vault == owed, "the vault holds {vault}, and the ledger owes {owed}");
        seen(format!("the vault holds {}, which is the sum of the balances left", units(vault)));
        let unused = wallet.rpc.tokens(token_account_of(wallet.address(), *mint)).await?;
        ensure!(paid + vault + unused == TEST_SUPPLY, "some tokens are elsewhere");
        println!("\n{}", style("The token accounts balance to the unit.").green().bold());
        fleet.crashed()
    }
}

/// As of one block, since hubs go on paying fees to mirrors.
async fn sum_of_balances(fleet: &Fleet, keys: &BTreeSet<PublicKey>) -> Result<Amount> {
    let ledger = fleet.ledger();
    loop {
        let height = ledger.reach(Height(0)).await?;
        let balances = try_join_all(keys.iter().map(|key| ledger.balance(*key))).await?;
        if ledger.reach(Height(0)).await? == height {
            return Ok(balances.into_iter().sum());
        }
    }
}
