//! After the faults: everyone takes what they are owed, and the final state is read.

use std::time::Duration;

use anyhow::{Context, bail};
use futures_util::future::{try_join, try_join_all};
use meterline_client::{Error, Identity, Inquirer};
use meterline_protocol::{
    AccountId, Epoch, Height, HubId, ProviderId,
    hub::{Finding, Party, Query},
    ledger::{Action, Block, Effect},
};

use super::{Market, Result, committee};
use crate::{record::Closing, scenario};

const PATIENCE: Duration = Duration::from_secs(20);

/// `accounts` are those of the scenario's payers.
pub async fn settle(market: &Market, accounts: &[AccountId]) -> Result<Closing> {
    let mut closing = Closing::default();
    for &hub in market.routes.keys() {
        read_pairs(market, hub, accounts, &mut closing).await?;
    }
    for &hub in market.routes.keys() {
        await_last_root(market, hub, &closing).await?;
        committee::await_recovery(market, hub).await?;
    }
    let withdraw_all = async |(keys, &account)| {
        while !withdraw(market, keys, account).await? {}
        Ok(())
    };
    let payers = market.scenario.payers.iter().zip(accounts).map(withdraw_all);
    let providers = market.providers().map(|provider| claim_all(market, provider));
    try_join(try_join_all(payers), try_join_all(providers)).await?;
    read_ledger(market, &mut closing).await?;
    Ok(closing)
}

/// Takes what the newest root has released. Returns whether a validator gave the proof.
pub async fn withdraw(market: &Market, keys: &scenario::Payer, account: AccountId) -> Result<bool> {
    let hub = market.client.hub(account.hub).await?;
    let mut proven = match market.client.account_leaves(&hub, &[account.index]).await {
        Ok(proven) => proven,
        Err(Error::NoRoot(_) | Error::NoProof { .. }) => return Ok(false),
        Err(error) => return Err(error.into()),
    };
    let found = proven.items.remove(0);
    if found.leaf.is_some() {
        let action = Action::Withdraw { account, epoch: proven.root.epoch, proof: found.proof };
        let _ = market.transact(&keys.owner, action, 1).await?;
    }
    Ok(true)
}

async fn claim_all(market: &Market, provider: ProviderId) -> Result<()> {
    let rows = loop {
        if let (rows, 0) = market.claim_rows(provider).await? {
            break rows;
        }
    };
    let claim = Action::Claim { provider, rows };
    let send = |_| market.transact(market.provider_key(provider), claim.clone(), 1);
    try_join_all((0..2).map(send)).await.map(drop)
}

async fn read_pairs(
    market: &Market,
    hub: HubId,
    accounts: &[AccountId],
    closing: &mut Closing,
) -> Result<()> {
    let route = &market.routes[&hub];
    for provider in market.providers() {
        let identity =
            Identity::new(Party::Provider(provider), market.provider_key(provider).clone());
        let here = accounts.iter().filter(|account| account.hub == hub);
        let queries: Vec<_> = here.map(|id| Query::Pair { account: id.index, provider }).collect();
        for finding in Inquirer::new(route.clone(), identity).ask_all(&queries, PATIENCE).await? {
            let Finding::Pair(pair) = finding else { bail!("asked for a pair, got {finding:?}") };
            if let Some((_, receipt)) = pair.as_deref() {
                receipt.verify(&route.key())?;
                closing.newest.insert((receipt.statement.account, provider), receipt.statement);
            }
        }
    }
    Ok(())
}

/// Waits for a final root that covers every receipt and every transaction.
async fn await_last_root(market: &Market, hub: HubId, closing: &Closing) -> Result<()> {
    let statements = closing.newest.values().filter(|statement| statement.account.hub == hub);
    let mut epoch = statements.map(|statement| statement.epoch).max().unwrap_or(Epoch(1));
    let last = market.record.lock().transactions.iter().map(|(_, done)| done.height).max();
    loop {
        let root = market.client.root_holding(hub, epoch).await?;
        if Some(root.seen) >= last {
            return Ok(());
        }
        epoch = root.epoch.next();
    }
}

/// Every block after genesis, read afresh.
pub async fn read_blocks(market: &Market) -> Result<Vec<Block>> {
    let ledger = market.client.ledger();
    let heights = (1..=ledger.reach(Height(0)).await?.0).map(Height);
    let blocks = try_join_all(heights.map(|height| ledger.block(height))).await?;
    blocks.into_iter().collect::<Option<_>>().context("a block is gone")
}

async fn read_ledger(market: &Market, closing: &mut Closing) -> Result<()> {
    let ledger = market.client.ledger();
    let scenario = &market.scenario;
    closing.blocks = read_blocks(market).await?;
    let posted = closing.blocks.iter().flat_map(|block| &block.entries).filter_map(|entry| {
        let Ok(Effect::RootPosted { hub, epoch }) = entry.outcome else { return None };
        Some(ledger.root(hub, epoch))
    });
    for posted in try_join_all(posted).await? {
        let root = posted.context("a root is gone")?.root;
        closing.roots.insert((root.hub, root.epoch), root);
    }
    let owners = scenario.payers.iter().map(|payer| &payer.owner).chain(&scenario.hub_owners);
    let keys = owners.chain(&scenario.providers).map(|key| key.public());
    for key in keys.chain(scenario.payees.iter().copied()) {
        closing.balances.insert(key, ledger.balance(key).await?);
    }
    closing.pools.extend(ledger.hubs().await?.iter().map(|hub| (hub.id, hub.pool)));
    Ok(())
}
