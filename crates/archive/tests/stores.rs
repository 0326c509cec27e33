//! The same archive in memory, in a folder, and in the store that `METERLINE_TEST_ARCHIVE` names,
//! if any. `tests/s3/run` points that at an S3 server.

use std::{collections::BTreeMap, sync::Arc};

use meterline_archive::{Archive, Error, Memory, Store, Trees, Wanted, open};
use meterline_protocol::{
    AccountIndex, AccountLeaf, Amount, Epoch, Hash, Height, HubId, LedgerId, Node, PairLeaf,
    ProviderId, ProviderLeaf, Root,
    archive::{BadArchive, PairRow, Summary},
};

const LEDGER: LedgerId = LedgerId([1; 8]);
const HUB: HubId = HubId(3);

/// Provider, account and total.
type Row = (u32, u32, u64);
type Totals = BTreeMap<(u32, u32), u64>;

/// What each epoch builds on, and its rows. The third has every pair, and the last changes nothing.
const EPOCHS: [(u32, &[Row]); 5] = [
    (0, &[(1, 0, 5), (1, 4, 2), (2, 0, 9)]),
    (1, &[(1, 0, 7), (6, 4, 1)]),
    (0, &[(1, 0, 8), (1, 4, 2), (2, 0, 9), (6, 4, 1)]),
    (3, &[(2, 0, 10), (2, 4, 3), (6, 4, 2)]),
    (4, &[]),
];

fn summary(epoch: u32, since: u32, totals: &Totals) -> Summary {
    let (mut accounts, mut pairs) = (BTreeMap::new(), BTreeMap::<u32, Vec<_>>::new());
    for (&(provider, account), &total) in totals {
        let funded = AccountLeaf { deposited: Amount(100), ..AccountLeaf::default() };
        accounts.entry(account).or_insert(funded).spent += Amount(total);
        pairs.entry(provider).or_default().push((account, PairLeaf { total: Amount(total) }));
    }
    let leaf =
        |(id, pairs): (_, Vec<_>)| (id, ProviderLeaf { pairs: Node::root_of(&pairs).unwrap() });
    let (accounts, providers) =
        (Vec::from_iter(accounts), Vec::from_iter(pairs.into_iter().map(leaf)));
    let root = Root {
        ledger: LEDGER,
        hub: HUB,
        epoch: Epoch(epoch),
        previous: Hash::default(),
        seen: Height(0),
        accounts: Node::root_of(&accounts).unwrap(),
        providers: Node::root_of(&providers).unwrap(),
    };
    Summary { root, accounts, providers, since: Epoch(since), parts: Vec::new() }
}

/// In parts of two rows, so that some providers span two.
async fn write(archive: &Archive) -> Vec<(Summary, Totals)> {
    let (mut totals, mut written) = (Totals::new(), Vec::new());
    for (epoch, (since, rows)) in (1..).zip(EPOCHS) {
        totals.extend(rows.iter().map(|&(provider, account, total)| ((provider, account), total)));
        let mut summary = summary(epoch, since, &totals);
        for part in rows.chunks(2) {
            let rows = part.iter().map(|&(provider, account, total)| PairRow {
                provider: ProviderId(provider),
                account: AccountIndex(account),
                total: Amount(total),
            });
            summary.parts.extend(archive.put_part(&Vec::from_iter(rows)).await.unwrap());
        }
        archive.put_summary(&summary).await.unwrap();
        written.push((summary, totals.clone()));
    }
    written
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
        for (Summary { root, .. }, totals) in write(&archive).await {
            let trees = archive.trees(&root).await.unwrap();
            for account in (0..6).map(AccountIndex) {
                let mut listing = Vec::new();
                for provider in [0, 1, 2, 6].map(ProviderId) {
                    let total = totals.get(&(provider.0, account.0)).copied().map(Amount);
                    let pairs = archive.pairs(root.epoch, &trees, provider).await.unwrap();
                    let proven = pairs.prove(account).verify(&root, account, provider);
                    assert_eq!(proven, Ok(total.unwrap_or_default()));
                    listing.extend(total.map(|total| (provider, total)));
                }
                assert_eq!(archive.listing(root.epoch, &trees, account).await, Ok(listing));
            }
        }
    })
    .await;
}

#[tokio::test]
async fn one_walk_keeps_the_roots_that_it_serves_apart() {
    let archive = Archive::new(Arc::new(Memory::default()), LEDGER, HUB);
    let mut wanted = Vec::new();
    for (Summary { root, .. }, _) in write(&archive).await {
        let Trees { accounts, providers } = archive.trees(&root).await.unwrap();
        wanted.push(Wanted::provider(root.epoch, &providers, ProviderId(1)));
        wanted.push(Wanted::account(root.epoch, &accounts, AccountIndex(4)));
    }
    let found = archive.gather(&wanted).await.unwrap();
    let totals = |party: &meterline_archive::Totals| Vec::from_iter(party.iter().map(|it| it.1.0));
    let expected: [&[u64]; 10] = [
        &[5, 2],
        &[2],
        &[7, 2],
        &[2, 1],
        &[8, 2],
        &[2, 1],
        &[8, 2],
        &[2, 3, 2],
        &[8, 2],
        &[2, 3, 2],
    ];
    assert_eq!(Vec::from_iter(found.iter().map(totals)), expected);
}

#[tokio::test]
async fn what_is_missing_damaged_or_false_is_an_error_and_never_a_proof() {
    in_every_store("lies", async |store, archive| {
        let written = write(&archive).await;
        let (good, path) = (&written[1].0, Summary::path(LEDGER, HUB, Epoch(2)));
        let read = async |root: &Root| {
            archive.pairs(root.epoch, &archive.trees(root).await?, ProviderId(1)).await.map(drop)
        };
        // The right sum, split the wrong way.
        let swapped = [(0, 2), (4, 7)].map(|(account, total)| PairRow {
            provider: ProviderId(1),
            account: AccountIndex(account),
            total: Amount(total),
        });
        let swapped = Vec::from_iter(archive.put_part(&swapped).await.unwrap());
        for (summary, error) in [
            (Summary { parts: swapped, ..good.clone() }, BadArchive::WrongLeaves),
            (Summary { since: Epoch(0), ..good.clone() }, BadArchive::WrongLeaves),
            (Summary { accounts: vec![], ..good.clone() }, BadArchive::WrongLeaves),
            (Summary { since: Epoch(2), ..good.clone() }, BadArchive::Damaged),
            (written[3].0.clone(), BadArchive::Damaged),
        ] {
            store.put(&path, summary.to_bytes().into()).await.unwrap();
            assert_eq!(read(&good.root).await, Err(error.into()), "{summary:?}");
        }
        archive.put_summary(good).await.unwrap();
        assert_eq!(read(&good.root).await, Ok(()));
        store.put(&good.parts[0].path(LEDGER, HUB), "rot".into()).await.unwrap();
        assert_eq!(read(&good.root).await, Err(BadArchive::Damaged.into()));
        let unknown = Root { epoch: Epoch(9), ..good.root };
        assert_eq!(read(&unknown).await, Err(Error::Missing(Summary::path(LEDGER, HUB, Epoch(9)))));
    })
    .await;
}

#[test]
fn an_unknown_kind_of_store_is_refused() {
    assert!(open("ftp://somewhere").is_err_and(|error| error.to_string().contains("s3://")));
}
