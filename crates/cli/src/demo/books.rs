//! The reconciliation: what the receipts and the fees predict, beside what the ledger holds.

use std::{cell::Cell, collections::BTreeMap};

use anyhow::{Context, Result, ensure};
use console::style;
use meterline_client::Client;
use meterline_cluster::Plan;
use meterline_host::keyfile;
use meterline_protocol::{Amount, Height, HubId, PublicKey, SecretKey, ledger::Effect};

use super::{Actor, FUNDS};
use crate::report::units;

/// What each provider's hot key holds at the start.
const FEE_MONEY: Amount = Amount(1_000_000);

/// One party's money. Only one of `spent` and `earned` is above zero.
pub struct Row {
    pub name: &'static str,
    /// The key that sends its transactions, and held `before` at the start.
    pub key: PublicKey,
    /// The key that its earnings go to.
    pub payee: Option<PublicKey>,
    pub before: Amount,
    pub spent: Amount,
    pub earned: Amount,
}

/// The keys of two agents and two providers, which genesis gives their money.
pub struct Keys {
    pub agents: [SecretKey; 2],
    pub sellers: [SecretKey; 2],
    /// The providers' cold keys, which begin with nothing.
    pub payees: [SecretKey; 2],
}

impl Keys {
    pub fn fund(plan: &mut Plan) -> Self {
        let mut funded = |amount| {
            let key = keyfile::generate();
            plan.balances.push((key.public(), amount));
            key
        };
        let (agents, sellers) = ([FUNDS; 2].map(&mut funded), [FEE_MONEY; 2].map(funded));
        Self { agents, sellers, payees: [(); 2].map(|()| keyfile::generate()) }
    }

    /// Who holds the agents' money in the end.
    pub fn holders(&self) -> [(&'static str, &SecretKey); 4] {
        let ([alice, bob], [search, tokens]) = (&self.agents, &self.payees);
        [("Alice", alice), ("Bob", bob), ("Search", search), ("Tokens", tokens)]
    }
}

/// `receipted` is by agent and then by seller.
pub async fn reconcile<A, S>(
    client: &Client,
    agents: &[Actor<A>; 2],
    sellers: &[Actor<S>; 2],
    receipted: &[[Cell<Amount>; 2]; 2],
) -> Result<()> {
    let mut rows = Vec::new();
    for (Actor { name, key, .. }, receipted) in agents.iter().zip(receipted) {
        let spent = receipted.iter().map(Cell::get).sum();
        let key = key.public();
        rows.push(Row { name, key, payee: None, before: FUNDS, spent, earned: Amount::ZERO });
    }
    for (place, Actor { name, key, .. }) in sellers.iter().enumerate() {
        let earned = receipted.iter().map(|pairs| pairs[place].get()).sum();
        let key = key.public();
        let payee = client.ledger().provider_of(key).await?.map(|provider| provider.payee);
        rows.push(Row { name, key, payee, before: FEE_MONEY, spent: Amount::ZERO, earned });
    }
    show(client, &rows).await
}

/// Prints the rows, and fails unless each balance is as predicted and every pool is empty.
pub async fn show(client: &Client, rows: &[Row]) -> Result<()> {
    let ledger = client.ledger();
    let fees = fees_by_sender(client).await?;
    println!();
    line(["", "before", "receipts", "fees", "expected", "on ledger"].map(|it| style(it).dim()));
    let mut agree = true;
    for &Row { name, key, payee, before, spent, earned } in rows {
        let fees = fees.get(&key).copied().unwrap_or_default();
        let expected = before + earned - spent - fees;
        let mut held = ledger.balance(key).await?;
        if let Some(payee) = payee {
            let paid = ledger.balance(payee).await?;
            agree &= paid == earned;
            held += paid;
        }
        agree &= held == expected;
        let sign = if spent > Amount::ZERO { '-' } else { '+' };
        let moved = format!("{sign}{}", units(spent + earned));
        let fees = format!("-{}", units(fees));
        line([name.into(), units(before), moved, fees, units(expected), units(held)]);
    }
    let pools: Amount = ledger.hubs().await?.iter().map(|hub| hub.pool).sum();
    line(["the pools", "0", "", "", "0", &units(pools)]);
    ensure!(agree && pools == Amount::ZERO, "the books do not balance");
    println!("\n{}", style("The books balance to the unit.").green().bold());
    Ok(())
}

/// What each key has paid for its transactions, worked out from the ledger's blocks.
async fn fees_by_sender(client: &Client) -> Result<BTreeMap<PublicKey, Amount>> {
    let terms = client.terms().await?;
    let mut fees = BTreeMap::<PublicKey, Amount>::new();
    // On Solana, what genesis would hold is paid for by the founder, in the blocks up to this one.
    let founded = client.hub(HubId(0)).await?.admitted;
    for height in (founded.0 + 1..=client.ledger().reach(Height(0)).await?.0).map(Height) {
        let block = client.ledger().block(height).await?.context("the ledger has lost a block")?;
        for entry in block.entries {
            *fees.entry(entry.sender).or_default() += match entry.outcome {
                Ok(Effect::AccountOpened { .. }) => terms.opening_cost(),
                Ok(Effect::ProviderRegistered { .. }) => terms.fee + terms.registration_fee,
                _ => terms.fee,
            };
        }
    }
    Ok(fees)
}

fn line<T: std::fmt::Display>([name, a, b, c, d, e]: [T; 6]) {
    println!("   {name:<10}{a:>12}{b:>12}{c:>12}{d:>12}{e:>12}");
}
