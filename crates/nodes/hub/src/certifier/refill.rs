//! Refills a validator with the leaves of the ledger's newest root (S2).
//!
//! Validators refill each other, and ask the hub only if no peer can. That happens when all the
//! signers of a root have lost their stores or are lying. The hub then has the only copy, and
//! without it nobody could prove a claim or a refund.

use std::sync::Arc;

use meterline_escrow::PairTrees;
use meterline_protocol::{
    AccountIndex, ProviderId,
    ledger::ValidatorInfo,
    validator::{Leaves, MAX_ACCOUNTS, PairTotals, Reply, Request, Status},
};
use meterline_sumtree::Tree;
use tokio::time::Instant;

use super::link::{self, Error, Requests};
use crate::{Hub, sealer::Computed};

/// A refill can take longer than an epoch, so it goes on with the changes of the roots that landed
/// meanwhile. Each pass is shorter than the last, unless the validator reads too slowly to catch up.
const MAX_PASSES: usize = 8;

/// Asks for a validator's status, and refills it first if it wants that and `may_refill` allows it.
/// `refill_began` is set once the validator has asked for leaves.
pub async fn poll(
    hub: &Hub,
    validator: &ValidatorInfo,
    may_refill: bool,
    refill_began: &mut Option<Instant>,
) -> Result<Status, Error> {
    let source = ledger_root(hub).filter(|_| may_refill);
    let first = if source.is_some() { Request::OfferRefill } else { Request::Status };
    let (mut requests, mut replies) = link::open(hub, validator, &first).await?;
    let mut reply = replies.next().await?;
    if let (Reply::SendRefill { have }, Some(source)) = (&reply, source) {
        tracing::info!(address = validator.address, %have, "refilling a validator");
        *refill_began = Some(Instant::now());
        if replies.after(send_refill(hub, &mut requests, source)).await? != Reply::Refilled {
            return Err(Error::Unexpected);
        }
        requests.send(&Request::Status).await?;
        reply = replies.next().await?;
    }
    match reply {
        Reply::Status(status) => Ok(status),
        _ => Err(Error::Unexpected),
    }
}

/// The newest root that this replica has seen on the ledger, if it has computed that root.
fn ledger_root(hub: &Hub) -> Option<Arc<Computed>> {
    let posted = hub.view.head.borrow().epochs.posted;
    hub.roots.get(posted)
}

async fn send_refill(
    hub: &Hub,
    requests: &mut Requests,
    first: Arc<Computed>,
) -> Result<(), Error> {
    let mut sent = first;
    send_leaves(requests, &sent, None).await?;
    for _ in 1..MAX_PASSES {
        let newer = ledger_root(hub).filter(|newest| newest.root.epoch > sent.root.epoch);
        let Some(newer) = newer else { break };
        send_leaves(requests, &newer, Some(&sent)).await?;
        sent = newer;
    }
    requests.send(&Request::RefillEnd(sent.root)).await
}

/// Sends the leaves in which `new` differs from `old`, or all of them if there is no `old`.
async fn send_leaves(
    requests: &mut Requests,
    new: &Computed,
    old: Option<&Computed>,
) -> Result<(), Error> {
    let no_accounts = Tree::new();
    let old_accounts = old.map_or(&no_accounts, |old| &old.public.accounts);
    let accounts = new.public.accounts.changes_since(old_accounts);
    let accounts: Vec<_> = accounts.map(|(index, leaf)| (AccountIndex(index), *leaf)).collect();
    for frame in accounts.chunks(MAX_ACCOUNTS) {
        requests.send(&Request::Leaves(Leaves::Accounts(frame.to_vec()))).await?;
    }

    let no_pairs = Tree::new();
    let mut frame = PairTotals::default();
    for (provider, _) in new.public.providers.iter() {
        let provider = ProviderId(provider);
        let pairs = PairTrees::of(&new.pairs, provider).expect("a provider's leaf has a tree");
        let old_pairs = old.and_then(|old| PairTrees::of(&old.pairs, provider));
        for (account, leaf) in pairs.changes_since(old_pairs.unwrap_or(&no_pairs)) {
            frame.push(provider, AccountIndex(account), leaf.total);
            if frame.is_full() {
                requests.send(&Request::Leaves(Leaves::Pairs(std::mem::take(&mut frame)))).await?;
            }
        }
    }
    if !frame.is_empty() {
        requests.send(&Request::Leaves(Leaves::Pairs(frame))).await?;
    }
    Ok(())
}
