//! Times the dearest batch of answers: `cargo run --release -p meterline-archive --example walk`.
//!
//! A stranger's accounts each pay all of its providers, in 50 million pairs, and 15 million of those
//! change in every epoch. It then demands 1,024 pages of listings, spread over 20 roots. The archive
//! is in memory, so this is the reader's own work.

use std::{sync::Arc, time::Instant};

use meterline_archive::{Archive, Earner, Error, Memory, Spender, Tree};
use meterline_protocol::{archive::*, ledger::LISTED_ROWS, *};

const PAIRS: u32 = 50_000_000;
const ROOTS: u32 = 20;
const PAGES: u32 = 1024;

/// Stores an epoch in which every provider has the same `pairs`. Returns the size of its parts.
async fn write(
    archive: &Archive,
    epoch: Epoch,
    pairs: &mut Tree<PairLeaf>,
    accounts: u32,
) -> Result<usize, Error> {
    let changed = (0..accounts).filter(|account| epoch.0 == 1 || (account + epoch.0) % 10 < 3);
    let leaf = PairLeaf { total: Amount(100_000 + u64::from(epoch.0)) };
    let changes = Vec::from_iter(changed.map(|account| (account, leaf)));
    pairs.update(&changes);
    let run = |provider| match is_turn(provider, epoch) {
        true => Run::whole(provider, pairs),
        false => Run::pack(provider, pairs, changes.iter().copied()),
    };
    let (runs, mut parts) =
        (Vec::from_iter((0..PAIRS / accounts).map(ProviderId).map(run)), vec![]);
    for runs in runs.chunks(runs.len() / 50) {
        parts.extend(archive.put_part(epoch, runs).await?);
    }
    let (ledger, hub, previous, seen) = Default::default();
    let root =
        Root { ledger, hub, epoch, previous, seen, accounts: Node::EMPTY, providers: Node::EMPTY };
    let summary = Summary { root, accounts: Vec::new(), providers: Vec::new() };
    archive.put_root(&summary, parts, epoch.0 == 1).await?;
    Ok(runs.iter().map(Run::size).sum())
}

async fn time(accounts: u32) -> Result<(), Error> {
    let archive = Archive::new(Arc::new(Memory::default()), LedgerId::default(), HubId(0));
    let (providers, mut pairs, mut bytes) = (PAIRS / accounts, Tree::new(), 0);
    let mut roots = Vec::new();
    for epoch in (1..=CYCLE + ROOTS).map(Epoch) {
        bytes += write(&archive, epoch, &mut pairs, accounts).await?;
        roots.push((epoch, pairs.clone()));
    }
    let (mut spenders, mut earners) = (Vec::new(), Vec::new());
    for page in 0..PAGES {
        let (epoch, pairs) = &roots[(CYCLE + page % ROOTS) as usize];
        let account =
            AccountIndex((u64::from(page) * u64::from(accounts) / u64::from(PAGES)) as u32);
        let spent = Amount(pairs.get(account.0).expect("it pays").total.0 * u64::from(providers));
        spenders.push(Spender { epoch: *epoch, account, spent, most: LISTED_ROWS });
        let rows = (0..LISTED_ROWS as u32).map(|row| (page / ROOTS * 10 + row) % providers);
        for id in rows {
            let leaf =
                Tree::of(&[(id, ProviderLeaf { pairs: pairs.root() })]).expect("it is sound");
            earners.push(Earner::new(*epoch, &leaf, ProviderId(id), Some(account)));
        }
    }
    let start = Instant::now();
    archive.listings(&spenders).await?;
    let (listed, start, mut leaves) = (start.elapsed(), Instant::now(), 0);
    for branch in archive.branches(&earners).await? {
        leaves += branch?.into_tree().len();
    }
    let (proven, megabytes) = (start.elapsed(), bytes / 1_000_000);
    println!(
        "{accounts} accounts, {providers} providers, {megabytes} MB of parts: \
         listed in {listed:.1?}, and {leaves} leaves hashed in {proven:.1?}"
    );
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Error> {
    for accounts in [1_000_000, 5_000, 50] {
        time(accounts).await?;
    }
    Ok(())
}
