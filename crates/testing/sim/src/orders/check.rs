//! What must hold once every store is at rest.

use std::time::Duration;

use anyhow::{Result, bail};
use meterline_client::{Identity, Inquirer, Provider};
use meterline_orders::State;
use meterline_protocol::{
    Amount, PublicKey,
    hub::{Finding, Party, Query},
};

use super::{HUB, PROVIDER, Seller, instance::rooted_total, store::Books};

/// What each signer has paid: by the hub, or else by its frozen root.
pub async fn totals(seller: &Seller, provider: &Provider) -> Result<Vec<(PublicKey, Amount)>> {
    let identity = Identity::new(Party::Provider(PROVIDER), seller.scenario.providers[0].clone());
    let mut inquirer = Inquirer::new(provider.client().route(HUB).await?, identity);
    let mut totals = Vec::new();
    for payer in &seller.scenario.payers {
        let (Some(account), signer) = (payer.account, payer.signer.public()) else { continue };
        let total = if seller.frozen_at.is_some() {
            rooted_total(provider, account).await?
        } else {
            let query = Query::Pair { account: account.index, provider: PROVIDER };
            match inquirer.ask(query, Duration::from_secs(20)).await? {
                Finding::Pair(pair) => pair.map_or(Amount::ZERO, |pair| pair.0.total),
                other => bail!("asked for a pair, got {other:?}"),
            }
        };
        totals.push((signer, total));
    }
    Ok(totals)
}

pub fn everything(seller: &Seller, totals: &[(PublicKey, Amount)]) -> Result<(), String> {
    totals.iter().try_for_each(|&(signer, paid)| payments(seller, signer, paid))?;
    (0..seller.stores.len()).try_for_each(|store| calls(seller, store))
}

/// Every unit paid is credited, and only once. A second store can fool only a presumption.
fn payments(seller: &Seller, signer: PublicKey, total: Amount) -> Result<(), String> {
    // After a freeze the highest receipt is presented. A store cannot know of another store's.
    let presentable = Vec::from_iter(books(seller, signer).map(|it| it.evidence.max(total)));
    let known = *presentable.iter().min().unwrap_or(&total);
    let paid = seller.frozen_at.and(presentable.into_iter().max()).unwrap_or(total);
    let received: Amount = books(seller, signer).map(|it| it.received).sum();
    let presumed: Amount = books(seller, signer).map(|it| it.presumed).sum();
    if presumed > Amount::ZERO {
        seller.tally("PresumedPaid");
    }
    let slack = if seller.stores.len() > 1 { presumed } else { Amount::ZERO };
    if let Some(short) = books(seller, signer).find(|it| it.received < it.receipted) {
        return Err(format!("lost payment: a store has not credited its own receipts: {short:?}"));
    }
    if received < known {
        return Err(format!("lost payment: {known} was paid, and {received} credited"));
    }
    if received > paid + slack {
        return Err(format!("unpaid credit: {paid} was paid, and {received} credited"));
    }
    Ok(())
}

fn calls(seller: &Seller, store: usize) -> Result<(), String> {
    let (database, work) = (seller.stores[store].lock(), seller.work.lock());
    if store > 0 {
        seller.tally("SoldBesideASecondStore");
    }
    if database.table != database.replayed {
        return Err("wrong books: the changes do not rebuild the rows".into());
    }
    for (id, call) in database.table.iter().flat_map(|(_, rows)| &rows.calls) {
        let work = work.get(&(store, *id)).copied().unwrap_or_default();
        let mut charge = Amount::ZERO;
        if let State::Closed { closed, .. } = call.state {
            seller.tally(&format!("{:?}", closed.ending));
            charge = closed.charge;
        }
        let violation = match () {
            () if work.runs > 1 => "call run twice",
            () if charge > work.released => "charged for nothing",
            () if charge < work.earned => "unpaid work",
            () => continue,
        };
        return Err(format!("{violation}: {work:?} for {id}, which is {call:?}"));
    }
    Ok(())
}

fn books(seller: &Seller, signer: PublicKey) -> impl Iterator<Item = Books> {
    seller.stores.iter().filter_map(move |store| store.lock().books.get(&signer).copied())
}
