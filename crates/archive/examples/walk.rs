//! Times a reader of a full-size archive: `cargo run --release -p meterline-archive --example walk`.
//!
//! It is in memory, so this is the reader's own work: 50 million pairs, of which one in 40 changes
//! in each epoch of a whole cycle.

use std::{sync::Arc, time::Instant};

use meterline_archive::{Archive, Memory, Spender, Tree};
use meterline_protocol::{archive::*, *};

const ACCOUNTS: u32 = 75_000;
const PROVIDERS: u32 = 40_000;
const LAST: Epoch = Epoch(CYCLE);

/// The first providers are paid by every account, and the last by 600.
fn pairs(provider: u32) -> impl Iterator<Item = (u32, PairLeaf)> {
    let step = (f64::from(provider).sqrt() * 0.6) as usize + 1;
    let leaf = |account: u32| (account, PairLeaf { total: Amount(100_000 + u64::from(account)) });
    (provider % step as u32..ACCOUNTS).step_by(step).map(leaf)
}

async fn write(archive: &Archive, epoch: Epoch) -> usize {
    let run = |provider: ProviderId| {
        let skip = if is_turn(provider, epoch) { 1 } else { 40 };
        Run::pack(provider, pairs(provider.0).step_by(skip))
    };
    let (runs, mut parts) = (Vec::from_iter((0..PROVIDERS).map(ProviderId).map(run)), Vec::new());
    for runs in runs.chunks(2500) {
        parts.extend(archive.put_part(epoch, runs).await.expect("memory does not fail"));
    }
    let (ledger, hub, previous, seen) = Default::default();
    let root =
        Root { ledger, hub, epoch, previous, seen, accounts: Node::EMPTY, providers: Node::EMPTY };
    let summary = Summary { root, accounts: Vec::new(), providers: Vec::new() };
    archive.put_root(&summary, parts, false).await.expect("memory does not fail");
    runs.iter().map(Run::size).sum()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), meterline_archive::Error> {
    let archive = Archive::new(Arc::new(Memory::default()), LedgerId::default(), HubId(0));
    let mut bytes = 0;
    for epoch in (1..=LAST.0).map(Epoch) {
        bytes += write(&archive, epoch).await;
    }
    let count: usize = (0..PROVIDERS).map(|id| pairs(id).count()).sum();
    println!("{count} pairs: {} MB of parts in {CYCLE} epochs", bytes / 1_000_000);

    // A batch of 256 pages of listings shows this many providers.
    let leaf = |id| Some((id, ProviderLeaf { pairs: Node::root_of(&Vec::from_iter(pairs(id)))? }));
    let providers = Tree::of(&Vec::from_iter((0..2560).filter_map(leaf))).expect("it is sound");
    for ids in [1..2, 0..2560] {
        let (start, mut leaves) = (Instant::now(), 0);
        let runs = archive.runs(ids.clone().map(|id| (LAST, ProviderId(id)))).await?;
        for id in ids.clone() {
            leaves += runs.under(LAST, &providers, ProviderId(id))?.pairs.len();
        }
        println!("providers {ids:?}, with {leaves} pairs: {:?}", start.elapsed());
    }

    let mut spenders = Vec::from_iter((0..256).map(|index| Spender {
        epoch: LAST,
        account: AccountIndex(index),
        spent: Amount::ZERO,
    }));
    for (account, leaf) in (0..PROVIDERS).flat_map(|id| pairs(id).take_while(|pair| pair.0 < 256)) {
        spenders[account as usize].spent += leaf.total;
    }
    for count in [1, 256] {
        let start = Instant::now();
        archive.listings(&spenders[..count]).await?;
        println!("listings of {count} accounts: {:?}", start.elapsed());
    }
    Ok(())
}
