//! The same archive in memory, in a folder, and in the store that `METERLINE_TEST_ARCHIVE` names,
//! if any. `tests/s3/run` points that at an S3 server.

use std::{collections::BTreeMap, sync::Arc};

use meterline_archive::{Archive, Earner, Error, Listing, Memory, Spender, Store, Tree, open};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, HubId, LedgerId, Node, PairLeaf,
    ProviderId, ProviderLeaf, Root,
    archive::{BadArchive, CYCLE, Index, Run, Summary, epoch_of, folders, is_turn},
};

const LEDGER: LedgerId = LedgerId([1; 8]);
const HUB: HubId = HubId(3);
const PROVIDERS: [u32; 4] = [0, 1, 2, 6];

/// By provider and account.
type Totals = BTreeMap<(u32, u32), u64>;

/// What the first epochs change: provider, account and total. Later ones change nothing.
const CHANGES: [&[(u32, u32, u64)]; 4] = [
    &[(1, 0, 5), (1, 4, 2), (2, 0, 9)],
    &[(1, 0, 7), (6, 4, 1)],
    &[(1, 0, 8)],
    &[(2, 0, 10), (2, 4, 3), (6, 4, 2)],
];
/// The epochs that hold every pair.
const COMPLETE: [u32; 2] = [1, 3];

fn pairs_of(totals: &Totals, provider: u32) -> Vec<(u32, PairLeaf)> {
    let pairs = totals.range((provider, 0)..=(provider, u32::MAX));
    pairs.map(|(&(_, account), &total)| (account, PairLeaf { total: Amount(total) })).collect()
}

fn listing_of(totals: &Totals, account: u32) -> Listing {
    let pairs = totals.iter().filter(|((_, of), _)| *of == account);
    pairs.map(|(&(provider, _), &total)| (ProviderId(provider), Amount(total))).collect()
}

fn summary(epoch: Epoch, totals: &Totals) -> Summary {
    let (mut accounts, mut providers) = (BTreeMap::new(), BTreeMap::new());
    for (&(provider, account), &total) in totals {
        let funded = AccountLeaf { deposited: Amount(100), ..AccountLeaf::default() };
        accounts.entry(account).or_insert(funded).spent += Amount(total);
        let pairs = Node::root_of(&pairs_of(totals, provider)).unwrap();
        providers.insert(provider, ProviderLeaf { pairs });
    }
    let (accounts, providers) = (Vec::from_iter(accounts), Vec::from_iter(providers));
    let root = Root {
        ledger: LEDGER,
        hub: HUB,
        epoch,
        previous: Hash::default(),
        seen: Height(0),
        accounts: Node::root_of(&accounts).unwrap(),
        providers: Node::root_of(&providers).unwrap(),
    };
    Summary { root, accounts, providers }
}

/// In parts of two runs.
async fn write(archive: &Archive, epochs: u32) -> Vec<(Summary, Totals)> {
    let (mut totals, mut written) = (Totals::new(), Vec::new());
    for epoch in (1..=epochs).map(Epoch) {
        let rows = CHANGES.get(epoch.0 as usize - 1).copied().unwrap_or_default();
        let changes = Totals::from_iter(rows.iter().map(|&(to, from, total)| ((to, from), total)));
        totals.extend(&changes);
        let (complete, mut parts) = (COMPLETE.contains(&epoch.0), Vec::new());
        let run = |provider: ProviderId| {
            let all = complete || is_turn(provider, epoch);
            let pairs = pairs_of(if all { &totals } else { &changes }, provider.0);
            let tree = Tree::of(&pairs_of(&totals, provider.0)).unwrap();
            (!pairs.is_empty()).then(|| Run::pack(provider, &tree, pairs.into_iter()))
        };
        for runs in Vec::from_iter(PROVIDERS.map(ProviderId).into_iter().filter_map(run)).chunks(2)
        {
            parts.extend(archive.put_part(epoch, runs).await.unwrap());
        }
        let summary = summary(epoch, &totals);
        archive.put_root(&summary, parts, complete).await.unwrap();
        written.push((summary, totals.clone()));
    }
    written
}

async fn assert_proven(archive: &Archive, (Summary { root, .. }, totals): &(Summary, Totals)) {
    let trees = archive.trees(root).await.unwrap();
    for provider in PROVIDERS.map(ProviderId) {
        let pairs = archive.pairs(root.epoch, &trees, provider).await.unwrap();
        for account in (0..6).map(AccountIndex) {
            let total = totals.get(&(provider.0, account.0)).map_or(Amount::ZERO, |it| Amount(*it));
            assert_eq!(pairs.prove(account).verify(root, account, provider), Ok(total));
        }
    }
    for account in [0, 1, 4] {
        assert_eq!(
            archive.listing(root, AccountIndex(account)).await,
            Ok(listing_of(totals, account))
        );
    }
}

async fn in_every_store(name: &str, test: impl AsyncFn(Arc<dyn Store>, Archive)) {
    let folder = tempfile::tempdir().unwrap();
    let mut locations = vec![format!("{}/../not yet there", folder.path().join("a").display())];
    std::fs::create_dir(folder.path().join("a")).unwrap();
    locations.extend(std::env::var("METERLINE_TEST_ARCHIVE").map(|at| format!("{at}/{name}")));
    let stores = locations.iter().map(|location| open(location).unwrap());
    for store in stores.chain([Arc::new(Memory::default()) as _]) {
        test(store.clone(), Archive::new(store, LEDGER, HUB)).await;
    }
}

#[tokio::test]
async fn every_pair_in_every_root_is_proven_from_the_archive_alone() {
    in_every_store("proofs", async |_, archive| {
        for root in write(&archive, 7).await {
            assert_proven(&archive, &root).await;
        }
    })
    .await;
}

#[tokio::test]
async fn pruning_leaves_just_the_cycle_that_the_oldest_root_needs() {
    in_every_store("pruned", async |store, archive| {
        // Its walk for provider 6 ends in epoch 6, the first that is left.
        let (written, oldest) = (write(&archive, CYCLE + 6).await, Epoch(CYCLE + 5));
        archive.prune(oldest).await.unwrap();
        for folder in folders(LEDGER, HUB) {
            let left = store.list(&folder).await.unwrap();
            assert_eq!(left.iter().map(|path| epoch_of(path)).min(), Some(Some(Epoch(6))));
        }
        for root in &written[oldest.0 as usize - 1..] {
            assert_proven(&archive, root).await;
        }
    })
    .await;
}

#[tokio::test]
async fn one_walk_keeps_the_roots_that_it_serves_apart() {
    let archive = Archive::new(Arc::new(Memory::default()), LEDGER, HUB);
    let (written, provider) = (write(&archive, 5).await, ProviderId(1));
    let (mut earners, mut spenders, mut listings) = (Vec::new(), Vec::new(), Vec::new());
    for (Summary { root, .. }, totals) in &written {
        let (epoch, trees) = (root.epoch, archive.trees(root).await.unwrap());
        earners.push(Earner::new(epoch, &trees.providers, provider, None));
        let spent = trees.accounts.get(4).unwrap().spent;
        spenders.push(Spender { epoch, account: AccountIndex(4), spent, most: usize::MAX });
        listings.push(listing_of(totals, 4));
    }
    assert!(archive.branches(&earners).await.unwrap().all(|branch| branch.is_ok()));
    assert_eq!(archive.listings(&spenders).await, Ok(listings));
}

#[tokio::test]
async fn what_is_missing_damaged_or_false_is_an_error_and_never_a_proof() {
    in_every_store("lies", async |store, archive| {
        use BadArchive::*;
        let (written, epoch) = (write(&archive, 4).await, Epoch(2));
        let (good, index) = (&written[1].0, archive.index(epoch).await.unwrap());
        let read = async |root: &Root| archive.listing(root, AccountIndex(0)).await.map(drop);
        // The right sum for provider 1, from the wrong account.
        let swapped =
            [(0, 7), (5, 2)].map(|(account, total)| (account, PairLeaf { total: Amount(total) }));
        let swapped = archive
            .put_part(epoch, &[Run::whole(ProviderId(1), &Tree::of(&swapped).unwrap())])
            .await;
        let (swapped, mut backwards) = (Vec::from_iter(swapped.unwrap()), index.clone());
        backwards.parts[0].first = ProviderId(7);
        let [summary, listed] = [Summary::path, Index::path].map(|path| path(LEDGER, HUB, epoch));
        for (path, bytes, error) in [
            (
                &listed,
                Index { parts: swapped, complete: true, ..index.clone() }.to_bytes(),
                WrongLeaves,
            ),
            (&listed, Index { complete: true, ..index.clone() }.to_bytes(), WrongLeaves),
            (&listed, Index { parts: vec![], ..index.clone() }.to_bytes(), WrongLeaves),
            (&listed, backwards.to_bytes(), Damaged),
            (&summary, Summary { accounts: vec![], ..good.clone() }.to_bytes(), WrongLeaves),
            (&summary, written[3].0.to_bytes(), Damaged),
            (&index.parts[0].path(LEDGER, HUB, epoch), "rot".into(), Damaged),
        ] {
            let sound = store.get(path).await.unwrap().unwrap();
            store.put(path, bytes.into()).await.unwrap();
            assert_eq!(read(&good.root).await, Err(error.into()), "{path}");
            store.put(path, sound).await.unwrap();
            assert_eq!(read(&good.root).await, Ok(()));
        }
        let unknown = Root { epoch: Epoch(9), ..good.root };
        assert_eq!(read(&unknown).await, Err(Error::Missing(Summary::path(LEDGER, HUB, Epoch(9)))));
    })
    .await;
}

#[test]
fn an_unknown_kind_of_store_is_refused() {
    assert!(open("ftp://somewhere").is_err_and(|error| error.to_string().contains("s3://")));
}
