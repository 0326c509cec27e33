//! Nobody can freeze an honest hub that is up (R15), and it posts no root unarchived (R13).

use std::{fs, path::PathBuf, sync::Arc};

use futures_util::future::join_all;
use meterline_client::{
    Auditor, Error, Identity, Inquirer, Outcome, Provider, Sighting,
    archive::{Earner, Memory},
};
use meterline_cluster::{Fleet, Launch, Plan};
use meterline_host::keyfile;
use meterline_protocol::{
    AccountIndex, Amount, Epoch, Height, HubId, PAGE, ProviderId, Receipt, SecretKey, Voucher,
    hub::{Finding, Query},
    ledger::{Action, Demand, Evidence, Failure, GenesisAccount, MAX_BLOCK, Subject, Terms},
};
use tempfile::TempDir;
use tokio::{sync::Notify, time::timeout};

use crate::rig::{EVER, HUB, PROGRAM, Rig, account, buy};

const ID: HubId = HubId(0);
/// A listing of them all takes three pages.
const PROVIDERS: u32 = 25;

async fn next_block(fleet: &Fleet) {
    let ledger = fleet.ledger();
    ledger.reach(Height(ledger.reach(Height(0)).await.unwrap().0 + 1)).await.unwrap();
}

/// One payer, which is also provider 0, and a hub of three.
struct Siege {
    fleet: Fleet,
    key: SecretKey,
    _folder: TempDir,
}

impl Siege {
    async fn start() -> Self {
        let (key, mut plan) = (keyfile::generate(), Plan::local(1, 3).unwrap());
        let (owner, deposit) = (key.public(), Amount(1_000_000));
        plan.terms = Terms { answer: 15, root_gap: 0, ..Terms::default() };
        plan.epoch_ms = 500;
        plan.balances = vec![(owner, Amount(1 << 40))];
        plan.providers = (0..PROVIDERS).map(|_| keyfile::generate().public()).collect();
        plan.providers[0] = owner;
        plan.hubs[0].accounts.push(GenesisAccount { owner, signer: owner, deposit });
        // Restarted replicas then come back from a checkpoint, with no old root in memory.
        plan.hub_tuning = "replica.tuning.checkpoint_floor_bytes = 1024".parse().unwrap();
        let folder = tempfile::tempdir().unwrap();
        let layout = plan.write(folder.path()).await.unwrap();
        Self {
            fleet: Fleet::start(layout, Launch::new(PROGRAM)).await.unwrap(),
            key,
            _folder: folder,
        }
    }

    /// Raises some pairs, and waits for a root that holds them.
    async fn pay(&self, providers: impl Iterator<Item = u32>, total: u64) -> Receipt {
        let (client, ledger) = (self.fleet.client(), self.fleet.ledger());
        let payer = meterline_client::Payer::resume(client, self.key.clone()).await.unwrap();
        let pay = async |provider| {
            let before = payer.resync(provider).await.unwrap();
            let voucher =
                Voucher::sign(&self.key, ledger.id(), account(0), provider, Amount(total));
            let outcome = payer.deliver(voucher, Amount(total) - before).await;
            let Outcome::Paid(receipt) = outcome else { panic!("{outcome:?}") };
            receipt
        };
        let receipts = join_all(providers.map(ProviderId).map(pay)).await;
        let last = receipts.into_iter().max_by_key(|receipt| receipt.statement.epoch).unwrap();
        while ledger.root(ID, last.statement.epoch).await.unwrap().is_none() {
            next_block(&self.fleet).await;
        }
        last
    }

    /// Everything that can be demanded of each root up to `last`, and some pages that are empty.
    fn demands(last: Epoch) -> Vec<(Demand, u32)> {
        let mut subjects =
            vec![(Subject::Listing { account: AccountIndex(0) }, PROVIDERS / 10 + 1)];
        for from in [0, PAGE, 77 * PAGE, u32::MAX / PAGE * PAGE] {
            subjects.push((Subject::Accounts { from: AccountIndex(from) }, 1));
            subjects.push((Subject::Providers { from: ProviderId(from) }, 1));
            subjects
                .push((Subject::Pairs { provider: ProviderId(0), from: AccountIndex(from) }, 1));
        }
        let of = |epoch| {
            let demand = move |&(subject, pages)| (Demand { hub: ID, epoch, subject }, pages);
            subjects.iter().map(demand)
        };
        (1..=last.0).map(Epoch).flat_map(of).collect()
    }

    /// True leaves, offered as evidence of every kind of lie.
    async fn slanders(&self, receipt: Receipt) -> Vec<Evidence> {
        let (client, late) = (self.fleet.client(), receipt.statement.epoch);
        let (archive, account) = (client.archive(ID).unwrap(), AccountIndex(0));
        let (provider, hub_key) = (receipt.statement.provider, client.hub(ID).await.unwrap().key);
        let shown = async |epoch| {
            let root = client.ledger().root(ID, epoch).await.unwrap().unwrap().root;
            let trees = archive.trees(&root).await.unwrap();
            let pair = archive.pairs(epoch, &trees, provider).await.unwrap().prove(account);
            (epoch, trees.accounts.prove(0), pair)
        };
        let backwards = [shown(late).await, shown(Epoch(late.0 - 1)).await];
        let [(_, leaf, now), (early, _, before)] = backwards.clone();
        vec![
            Evidence::Shorted { hub_key, receipt: receipt.clone(), epoch: late, proof: now },
            Evidence::Shorted { hub_key, receipt, epoch: early, proof: before },
            Evidence::Account { account, epoch: late, proof: leaf },
            Evidence::AccountFell { account, proofs: backwards.clone().map(|it| (it.0, it.1)) },
            Evidence::ProviderFell {
                provider,
                proofs: backwards.clone().map(|it| (it.0, it.2.provider)),
            },
            Evidence::PairFell { account, provider, proofs: backwards.map(|it| (it.0, it.2)) },
        ]
    }
}

#[tokio::test]
async fn demands_slander_a_flood_and_a_failover_do_not_freeze_it() {
    let siege = Siege::start().await;
    let (fleet, key, ledger) = (&siege.fleet, &siege.key, siege.fleet.ledger());
    siege.pay((0..PROVIDERS).step_by(2), 10).await;
    siege.pay(0..PROVIDERS, 20).await;
    siege.pay(0..3, 30).await;
    let receipt = siege.pay(2..5, 40).await;
    let demands = Siege::demands(receipt.statement.epoch);
    siege.pay(0..PROVIDERS, 50).await;

    fleet.members(HUB).for_each(|node| node.kill());
    fleet.members(HUB).for_each(|node| node.start().unwrap());
    fleet.ready().await.unwrap();
    let demand = |&(demand, pages)| ledger.execute(key, Action::Demand { demand, pages });
    assert!(join_all(demands.iter().map(demand)).await.iter().all(Result::is_ok));

    let transfer = |_| ledger.submit(key, Action::Transfer { to: key.public(), amount: Amount(1) });
    let slander = async {
        for evidence in siege.slanders(receipt).await.into_iter().map(Box::new) {
            let told = ledger.submit(key, Action::Challenge { hub: ID, evidence }).await.unwrap();
            assert_eq!(told.outcome, Err(Failure::NoFault));
        }
        let told = ledger.submit(key, Action::Freeze { hub: ID }).await.unwrap();
        assert!(matches!(told.outcome, Err(Failure::NotSilent { .. })), "{told:?}");
    };
    let failover = async {
        next_block(fleet).await;
        fleet.leader(HUB).await.unwrap().kill();
        assert_ne!(ledger.demands(ID).await.unwrap(), [], "nothing was left for the new leader");
        while !ledger.demands(ID).await.unwrap().is_empty() {
            next_block(fleet).await;
        }
    };
    let flood = join_all((0..3 * MAX_BLOCK).map(transfer));
    let (flood, ..) =
        timeout(EVER, async { tokio::join!(flood, slander, failover) }).await.unwrap();
    assert_eq!(flood.iter().find(|sent| sent.is_err()), None, "the flood did not all arrive");

    assert_eq!(ledger.freeze(ID).await, Ok(None));
    for (demand, _) in demands {
        assert!(ledger.demand(demand).await.unwrap().unwrap().closed.is_some(), "{demand:?}");
    }
    siege.pay(0..1, 60).await;

    let first = ledger.root(ID, Epoch(2)).await.unwrap().unwrap().root;
    let query = Query::AccountProof { epoch: first.epoch, account: AccountIndex(0) };
    let found = Inquirer::new(fleet.route(ID), Identity::ANYONE).ask(query, EVER).await;
    let Ok(Finding::AccountProof(proof)) = found else { panic!("{found:?}") };
    assert!(proof.verify(&first.accounts, 0).unwrap().is_some());
}

#[tokio::test]
async fn a_payer_that_kept_no_record_checks_its_pairs_in_the_archive_or_else_by_a_demand() {
    let siege = Siege::start().await;
    let (client, key) = (siege.fleet.client(), &siege.key);
    let paid = siege.pay(0..PROVIDERS, 10).await.statement.epoch;
    let account = client.ledger().account(account(0)).await.unwrap().unwrap();
    let blind = client.clone().with_archive(Arc::new(Memory::default()));
    // Each root has only one listing, so each row must wait for a root of its own.
    type Expected = fn(Epoch) -> Sighting;
    let rows: [(_, _, Expected); 3] = [
        (client, None, |epoch| Sighting::Signed { epoch, demanded: false }),
        (&blind, Some(19), |epoch| Sighting::Unchecked { epoch, why: Error::MoreProviders(19) }),
        (&blind, Some(PROVIDERS), |epoch| Sighting::Signed { epoch, demanded: true }),
    ];
    for (client, providers, expected) in rows {
        let (auditor, seen) = (Auditor::new(client, key.clone(), ID), Notify::new());
        let tell = |sighting| {
            if (paid.0..paid.0 + 100).any(|epoch| sighting == expected(Epoch(epoch))) {
                seen.notify_one();
            }
        };
        tokio::select! {
            ended = auditor.watch_spending(&account, providers, tell) => panic!("{ended:?}"),
            seen = timeout(EVER, seen.notified()) => assert!(seen.is_ok(), "{:?}", expected(paid)),
        }
    }
}

#[tokio::test]
async fn a_provider_with_more_payers_than_a_branch_holds_is_shown_from_one_branch() {
    let crowd = Vec::from_iter((0..3 * PAGE).map(|_| keyfile::generate()));
    let mut plan = Plan::local(1, 1).unwrap();
    plan.terms = Terms { finality: 300, page_fee: Amount::ZERO, ..plan.terms };
    let opened = |owner| GenesisAccount { owner, signer: owner, deposit: Amount(9) };
    plan.hubs[0].accounts = crowd.iter().map(SecretKey::public).map(opened).collect();
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let (ledger, shop, provider) = (rig.fleet.ledger(), rig.provider(0), ProviderId(0));
    let pay = async |(index, key): (u32, &SecretKey)| {
        let voucher = Voucher::sign(key, ledger.id(), account(index), provider, Amount(1));
        let Outcome::Paid(receipt) = shop.accept(voucher, None).await else { panic!() };
        receipt.statement.epoch
    };
    let epoch = join_all((0..).zip(&crowd).map(pay)).await.into_iter().max().unwrap();
    let root = timeout(EVER, async {
        loop {
            match ledger.root(ID, epoch).await.unwrap() {
                Some(posted) => break posted.root,
                None => next_block(&rig.fleet).await,
            }
        }
    });
    let (root, from) = (root.await.unwrap(), AccountIndex(2 * PAGE));

    let archive = rig.client().archive(ID).unwrap();
    let providers = archive.trees(&root).await.unwrap().providers;
    let wanted = [Earner::new(epoch, &providers, provider, Some(from))];
    let branch = archive.branches(&wanted).await.unwrap().next().unwrap().unwrap();
    assert_eq!(branch.into_tree().len(), PAGE as usize);

    let subjects = [
        (&rig.providers[0], Subject::Pairs { provider, from }),
        (&crowd[7], Subject::Listing { account: AccountIndex(7) }),
    ];
    let answered = subjects.map(async |(key, subject)| {
        let demand = Demand { hub: ID, epoch, subject };
        ledger.execute(key, Action::Demand { demand, pages: 1 }).await.unwrap();
        while ledger.demand(demand).await.unwrap().unwrap().closed.is_none() {
            next_block(&rig.fleet).await;
        }
    });
    timeout(EVER, join_all(answered)).await.unwrap();
}

#[tokio::test]
async fn a_hub_with_short_epochs_keeps_the_gap_between_roots_and_serves_meanwhile() {
    let mut plan = Plan::local(1, 1).unwrap();
    plan.terms.root_gap = 3;
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let receipt = buy(&rig.payer(0).await, &rig.provider(0)).await.statement;
    rig.assert_paid(receipt.total).await;
    let posted = async |epoch| rig.fleet.ledger().root(ID, epoch).await.unwrap().unwrap().posted.0;
    assert!(posted(Epoch(2)).await >= posted(Epoch(1)).await + 3);
}

/// With `METERLINE_TEST_ARCHIVE`, which `tests/s3/run` sets, the archive is there.
#[tokio::test]
async fn a_receipt_is_proven_from_the_archive_once_the_hub_is_gone() {
    let mut plan = Plan::local(1, 3).unwrap();
    plan.archive = std::env::var("METERLINE_TEST_ARCHIVE").unwrap_or(plan.archive);
    let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
    let receipt = buy(&rig.payer(0).await, &rig.provider(1)).await.statement;
    let root = timeout(EVER, rig.client().settled(ID)).await.unwrap().unwrap();
    rig.fleet.members(HUB).for_each(|node| node.kill());

    let archive = rig.client().archive(ID).unwrap();
    let trees = archive.trees(&root).await.unwrap();
    let pairs = archive.pairs(root.epoch, &trees, receipt.provider).await.unwrap();
    let index = receipt.account.index;
    assert_eq!(pairs.prove(index).verify(&root, index, receipt.provider), Ok(receipt.total));
}

#[tokio::test]
async fn no_root_is_posted_while_the_archive_is_broken_and_receipts_go_on() {
    let rig = Rig::start(1).await;
    let (client, ledger) = (rig.client(), rig.fleet.ledger());
    let (payer, provider): (_, Provider) = (rig.payer(0).await, rig.provider(0));
    let roots = PathBuf::from(rig.fleet.network().archive.clone().unwrap())
        .join(format!("{}/{ID}/roots", ledger.id()));
    let aside = roots.with_extension("aside");
    // The hub makes the folder anew if it gets there between these two steps.
    rig.fleet.members(HUB).for_each(|node| node.pause().unwrap());
    fs::rename(&roots, &aside).unwrap();
    fs::write(&roots, "not a folder").unwrap();
    rig.fleet.members(HUB).for_each(|node| node.resume().unwrap());

    let receipt = buy(&payer, &provider).await.statement;
    let now = ledger.reach(Height(0)).await.unwrap();
    ledger.reach(Height(now.0 + 4)).await.unwrap();
    assert_eq!(ledger.root(ID, receipt.epoch).await, Ok(None));
    let total = buy(&payer, &provider).await.statement.total;

    rig.fleet.members(HUB).for_each(|node| node.pause().unwrap());
    fs::remove_file(&roots).unwrap();
    fs::rename(&aside, &roots).unwrap();
    rig.fleet.members(HUB).for_each(|node| node.resume().unwrap());
    rig.assert_paid(total).await;
    let root = client.hub(ID).await.unwrap().newest.unwrap().root;
    client.archive(ID).unwrap().trees(&root).await.unwrap();
}
