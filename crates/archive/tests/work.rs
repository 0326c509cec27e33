//! What a batch of answers costs, counted in reads and leaves. A stranger picks the shape (R15).

use std::{collections::BTreeMap, io, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use meterline_archive::{Archive, Earner, Memory, Spender, Store, Tree};
use meterline_protocol::{archive::*, *};
use meterline_sumtree::BRANCH;
use parking_lot::Mutex;

const ACCOUNTS: u32 = 20_000;
const PROVIDERS: u32 = 4;

#[derive(Default)]
struct Counting {
    objects: Memory,
    reads: Mutex<BTreeMap<String, u32>>,
}

#[async_trait]
impl Store for Counting {
    async fn get(&self, path: &str) -> io::Result<Option<Bytes>> {
        *self.reads.lock().entry(path.into()).or_default() += 1;
        self.objects.get(path).await
    }

    async fn put(&self, path: &str, bytes: Bytes) -> io::Result<()> {
        self.objects.put(path, bytes).await
    }

    async fn list(&self, folder: &str) -> io::Result<Vec<String>> {
        self.objects.list(folder).await
    }

    async fn remove(&self, path: &str) -> io::Result<()> {
        self.objects.remove(path).await
    }
}

impl Counting {
    fn most_reads_of_one_object(&self) -> Option<u32> {
        std::mem::take(&mut *self.reads.lock()).into_values().max()
    }
}

/// Every provider has the same pairs. Each epoch changes some and adds some, but for the fourth.
async fn write() -> (Arc<Counting>, Archive, Vec<(Epoch, Tree<PairLeaf>)>) {
    let (store, (ledger, hub, previous, seen)) = (Arc::<Counting>::default(), Default::default());
    let (archive, mut pairs) = (Archive::new(store.clone(), ledger, hub), Tree::new());
    let mut roots = Vec::new();
    for (epoch, step) in (1..).map(Epoch).zip([3, 7, 500, 0, 2]) {
        let changed = (0..ACCOUNTS).filter(|account| account.checked_rem(step) == Some(1));
        let leaf = PairLeaf { total: Amount(epoch.0.into()) };
        let changes = Vec::from_iter(changed.map(|account| (account, leaf)));
        pairs.update(&changes);
        let run = |provider| match is_turn(provider, epoch) {
            true => Some(Run::whole(provider, &pairs)),
            false => (step > 0).then(|| Run::pack(provider, &pairs, changes.iter().copied())),
        };
        let runs = Vec::from_iter((0..PROVIDERS).map(ProviderId).filter_map(run));
        let parts = Vec::from_iter(archive.put_part(epoch, &runs).await.unwrap());
        let (accounts, providers) = (Node::EMPTY, Node::EMPTY);
        let root = Root { ledger, hub, epoch, previous, seen, accounts, providers };
        let summary = Summary { root, accounts: Vec::new(), providers: Vec::new() };
        archive.put_root(&summary, parts, epoch.0 == 1).await.unwrap();
        roots.push((epoch, pairs.clone()));
    }
    (store, archive, roots)
}

#[tokio::test]
async fn a_pair_costs_one_branch_however_large_its_provider() {
    let ((store, archive, roots), mut wanted, mut expected) = (write().await, vec![], vec![]);
    for (epoch, pairs) in &roots {
        let leaves = (0..PROVIDERS).map(|id| (id, ProviderLeaf { pairs: pairs.root() }));
        let providers = Tree::of(&Vec::from_iter(leaves)).unwrap();
        for provider in (0..PROVIDERS).map(ProviderId) {
            for key in [0, 1, 4096, 8191, 12_345, ACCOUNTS - 1, 1 << 20] {
                wanted.push(Earner::new(*epoch, &providers, provider, Some(AccountIndex(key))));
                expected.push((pairs.prove(key), pairs.open(key)));
            }
        }
    }
    for (branch, expected) in archive.branches(&wanted).await.unwrap().zip(expected) {
        let branch = branch.unwrap();
        assert_eq!((branch.prove(), branch.open()), expected);
        assert!(branch.into_tree().len() <= BRANCH);
    }
    assert_eq!(store.most_reads_of_one_object(), Some(1));
}

#[tokio::test]
async fn a_listing_holds_only_the_rows_that_were_asked_for() {
    let ((store, archive, roots), mut wanted, mut expected) = (write().await, vec![], vec![]);
    for (epoch, pairs) in &roots {
        for (account, most) in [(1, 2), (4, 1), (4, 4), (19_999, 3), (19_999, 9)] {
            let total = pairs.get(account).unwrap().total;
            let spent = Amount(total.0 * u64::from(PROVIDERS));
            wanted.push(Spender { epoch: *epoch, account: AccountIndex(account), spent, most });
            let rows = (0..PROVIDERS).take(most).map(|id| (ProviderId(id), total));
            expected.push(BTreeMap::from_iter(rows));
        }
    }
    assert_eq!(archive.listings(&wanted).await, Ok(expected));
    assert_eq!(store.most_reads_of_one_object(), Some(1));
}
