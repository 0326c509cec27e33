//! Nodes stop and start while payments flow.

use std::{
    cell::Cell,
    fs::{self, DirEntry},
    path::{Path, PathBuf},
    time::Duration,
};

use futures_util::future::join_all;
use meterline_cluster::{Group, Launch, Node, Plan};
use meterline_protocol::Amount;
use tokio::time::{sleep, timeout};

use crate::rig::{EVER, HUB, PRICE, PROGRAM, Rig, buy, eventually};

/// Pays provider 0 through three instances all the while, and returns what was receipted.
async fn while_paying(rig: &Rig, faults: impl Future<Output = ()>) -> Amount {
    while_paying_through(rig, [faults]).await
}

/// The same, but each payer is served after each fault, so that no payment has to outlast two.
async fn while_paying_through(
    rig: &Rig,
    faults: impl IntoIterator<Item: Future<Output = ()>>,
) -> Amount {
    let (done, receipted) = (Cell::new(false), Cell::new(Amount::ZERO));
    let served = [Cell::new(false), Cell::new(false)];
    let pay = async |payer, is_served: &Cell<bool>| {
        let (payer, instances) = (rig.payer(payer).await, [(); 3].map(|()| rig.provider(0)));
        for provider in instances.iter().cycle().take_while(|_| !done.get()) {
            buy(&payer, provider).await;
            receipted.update(|sum| sum + PRICE);
            is_served.set(true);
            sleep(Duration::from_millis(5)).await;
        }
    };
    let faults = async {
        sleep(Duration::from_millis(500)).await;
        for fault in faults {
            fault.await;
            let before = receipted.get();
            served.iter().for_each(|is_served| is_served.set(false));
            while receipted.get() < before + Amount(100) || !served.iter().all(Cell::get) {
                sleep(Duration::from_millis(20)).await;
            }
        }
        done.set(true);
    };
    tokio::join!(pay(0, &served[0]), pay(1, &served[1]), faults);
    receipted.get()
}

#[tokio::test]
async fn a_rolling_restart_refuses_nothing() {
    let rig = Rig::start(3).await;
    let roll = async {
        for node in rig.fleet.nodes() {
            node.stop().await.unwrap();
            node.start().unwrap();
            rig.fleet.ready().await.unwrap();
        }
    };
    rig.assert_paid(while_paying(&rig, roll).await).await;
}

#[tokio::test]
async fn a_group_restarted_under_a_wrong_name_stops_and_comes_to_no_harm() {
    let rig = Rig::start(3).await;
    let nodes: Vec<&Node> = rig.fleet.nodes().iter().filter(|node| node.id.group == HUB).collect();
    let ledger = rig.fleet.network().ledger.to_string();
    let misname = async |right: &str, wrong: &str| {
        let rewrite = |from, to| {
            for node in &nodes {
                node.kill();
                let text = fs::read_to_string(&node.config).unwrap();
                fs::write(&node.config, text.replace(from, to)).unwrap();
            }
            nodes.iter().for_each(|node| node.start().unwrap());
        };
        rewrite(right, wrong);
        let stopped = async {
            loop {
                match nodes.iter().find_map(|node| node.crashed().err()) {
                    Some(error) => break error.to_string(),
                    None => sleep(Duration::from_millis(50)).await,
                }
            }
        };
        let error = timeout(EVER, stopped).await.expect("a replica stops");
        assert!(error.contains(&format!("-of-hub-0-on-ledger-{ledger}-")), "{error}");
        assert!(error.contains("this folder belongs to replica-"), "{error}");
        rewrite(wrong, right);
        rig.fleet.ready().await.unwrap();
    };
    let faults = [misname("hub = 0", "hub = 1"), misname(&ledger, "0123456789abcdef")];
    rig.assert_paid(while_paying_through(&rig, faults).await).await;
}

#[tokio::test]
async fn five_replicas_outlive_a_killed_leader_and_a_frozen_one() {
    let rig = Rig::start(5).await;
    let faults = async {
        rig.fleet.leader(HUB).await.unwrap().kill();
        rig.fleet.leader(HUB).await.unwrap().pause().unwrap();
        rig.fleet.leader(Group::Ledger).await.unwrap().kill();
        rig.fleet.leader(HUB).await.unwrap();
    };
    rig.assert_paid(while_paying(&rig, faults).await).await;
}

/// The name and the niceness of each of a process's threads.
fn threads(node: &Node) -> Vec<(String, i32)> {
    let tasks = fs::read_dir(format!("/proc/{}/task", node.pid().unwrap())).unwrap().flatten();
    let stats = tasks.filter_map(|task| fs::read_to_string(task.path().join("stat")).ok());
    let parse = |stat: String| {
        let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
        Some((name.to_owned(), fields.split(' ').nth(16)?.parse().ok()?))
    };
    stats.filter_map(parse).collect()
}

/// At a lower priority checkpoints starve on a busy machine, and the log is not purged.
#[tokio::test]
async fn checkpoints_are_written_at_the_normal_priority_and_roots_are_made_below_it() {
    let rig = Rig::start(1).await;
    let hub = rig.fleet.members(HUB).next().unwrap();
    let niceness = |node, wanted| {
        threads(node).into_iter().find_map(|(name, niceness)| (name == wanted).then_some(niceness))
    };
    let normal = niceness(hub, "raft").unwrap();
    // Each thread lowers its own priority, once it runs.
    let is_lowered = |name| niceness(hub, name) >= Some((normal + 10).min(19));
    eventually("gave way", async || is_lowered("sealer") && is_lowered("certifier")).await;
    for node in rig.fleet.members(Group::Ledger).chain([hub]) {
        let has_run = async || niceness(node, "chores").is_some();
        eventually("had a thread for checkpoints", has_run).await;
        assert_eq!(niceness(node, "chores"), Some(normal), "{}", node.id);
    }
}

fn is_named(file: &DirEntry, prefix: &str) -> bool {
    file.file_name().to_string_lossy().starts_with(prefix)
}

/// A spare is a log file that has been purged, and is kept to be written again.
fn size_without_spares(folder: &Path) -> u64 {
    let files = fs::read_dir(folder).unwrap().flatten().filter(|file| !is_named(file, "spare-"));
    files.filter_map(|file| file.metadata().ok()).map(|file| file.len()).sum()
}

fn log_files(node: &Node) -> Vec<PathBuf> {
    let files = fs::read_dir(&node.data).unwrap().flatten().filter(|file| is_named(file, "log-"));
    let paths = Vec::from_iter(files.map(|file| file.path()));
    assert!(!paths.is_empty(), "a replica has a log");
    paths
}

#[tokio::test]
async fn every_receipt_survives_killing_all_nodes_after_the_log_was_purged() {
    const VOUCHERS: u64 = 40_000;
    for replicas in [1, 3] {
        let mut plan = Plan::local(1, replicas).unwrap();
        plan.hub_tuning = toml::toml! {
            [limits]
            retry_horizon = 1000

            [replica.tuning]
            segment_bytes = 65_536
            checkpoint_floor_bytes = 65_536
        };
        let rig = Rig::start_with(plan, Launch::new(PROGRAM)).await;
        let (payer, provider) = (rig.payer(0).await, rig.provider(0));
        let mut early = Vec::new();
        for batch in 0..VOUCHERS / 200 {
            if batch == VOUCHERS / 200 * 2 / 3 {
                early.extend(rig.fleet.members(HUB).flat_map(log_files));
            }
            join_all((0..200).map(|_| buy(&payer, &provider))).await;
        }
        let kept = Vec::from_iter(early.iter().filter(|file| file.exists()));
        assert!(kept.is_empty(), "the log was not purged under load: {kept:?}");
        // Each voucher put at least its signature in the log, and the state is small.
        for node in rig.fleet.members(HUB) {
            let size = size_without_spares(&node.data);
            assert!(size < VOUCHERS * 64 / 2, "{} did not purge its log: {size} bytes", node.id);
        }

        rig.fleet.nodes().iter().for_each(Node::kill);
        rig.fleet.nodes().iter().try_for_each(Node::start).unwrap();
        rig.fleet.ready().await.unwrap();
        let receipted = Amount((VOUCHERS + 1) * PRICE.0);
        assert_eq!(buy(&rig.payer(0).await, &provider).await.statement.total, receipted);
        rig.assert_paid(receipted).await;
    }
}
