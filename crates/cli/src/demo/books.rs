//! The reconciliation: what the receipts say, beside what the ledger paid.

use std::cell::Cell;

use anyhow::{Result, ensure};
use console::style;
use meterline_client::Client;
use meterline_protocol::Amount;

use super::{Actor, FUNDS};
use crate::report::units;

/// `receipted` is by agent and seller.
pub async fn reconcile<A, S>(
    client: &Client,
    agents: &[Actor<A>; 2],
    sellers: &[Actor<S>; 2],
    receipted: &[[Cell<Amount>; 2]; 2],
) -> Result<()> {
    let ledger = client.ledger();
    println!();
    line(["", "before", "receipts", "expected", "on ledger"].map(|title| style(title).dim()));
    let mut rows = Vec::new();
    for (agent, receipted) in agents.iter().zip(receipted) {
        let spent: Amount = receipted.iter().map(|pair| pair.get()).sum();
        rows.push((agent.name, agent.key.public(), FUNDS, ('-', spent), FUNDS - spent));
    }
    for (place, seller) in sellers.iter().enumerate() {
        let earned: Amount = receipted.iter().map(|pairs| pairs[place].get()).sum();
        rows.push((seller.name, seller.key.public(), Amount::ZERO, ('+', earned), earned));
    }
    let (mut sums, mut agree) = ([Amount::ZERO; 3], true);
    for (name, key, before, (sign, moved), expected) in rows {
        let held = ledger.balance(key).await?;
        let moved = format!("{sign}{}", units(moved));
        line([name.into(), units(before), moved, units(expected), units(held)]);
        sums = [sums[0] + before, sums[1] + expected, sums[2] + held];
        agree &= held == expected;
    }
    let pools: Amount = ledger.hubs().await?.iter().map(|hub| hub.pool).sum();
    line(["the hubs", "0", "", "0", &units(pools)]);
    let [before, expected, held] = sums.map(units);
    line(["all", &before, "", &expected, &held].map(|cell| style(cell).bold()));
    ensure!(agree && pools == Amount::ZERO, "the books do not balance");
    println!("\n{}", style("The books balance to the unit.").green().bold());
    Ok(())
}

fn line<T: std::fmt::Display>([name, a, b, c, d]: [T; 5]) {
    println!("   {name:<10}{a:>13}{b:>13}{c:>13}{d:>13}");
}
