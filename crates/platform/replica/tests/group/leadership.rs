//! A leader that is sick and not dead is replaced, and a group that makes no progress says so.

use std::{
    sync::{
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
    time::Duration,
};

use meterline_replica::{Duty, Status};
use tokio::time::sleep;

use crate::{
    failover::busy_group,
    faults::Faults,
    harness::{Group, until},
};

/// Waits until a replica other than `sick` leads and serves, and `sick` sends its clients away.
async fn until_replaced(group: &Group, sick: usize, case: &str) {
    let leads = |id| id != sick && group.status(id).leading && group.status(id).serving;
    until(case, async || group.all().any(leads).then_some(())).await;
    group.until_status(sick, case, |status| !status.serving).await;
}

#[tokio::test]
async fn a_leader_that_still_sends_heartbeats_is_replaced_if_it_can_do_little_else() {
    type Switch = fn(&Faults) -> &AtomicBool;
    let cases: [(_, Switch); 4] = [
        ("a hung disk", |faults| &faults.hung_disk),
        ("a firewall", |faults| &faults.deaf),
        ("an MTU black hole", |faults| &faults.mtu_hole),
        ("a hung raft thread", |faults| &faults.hung_raft_thread),
    ];
    for (case, switch) in cases {
        let (group, leader, writer) = busy_group(3).await;
        switch(&group.nodes[leader].faults).store(true, Relaxed);
        until_replaced(&group, leader, case).await;
        writer.makes_progress().await;
        switch(&group.nodes[leader].faults).store(false, Relaxed);
        let written = writer.finish().await;
        group.until_status(leader, "serving again", |status| status.serving).await;
        group.expect(&[written]).await;
    }
}

#[tokio::test]
async fn a_leader_whose_machine_hangs_is_replaced() {
    let (group, leader, writer) = busy_group(3).await;
    let (release, released) = mpsc::channel::<()>();
    let hang = group.replica(leader).peek(move |_| released.recv().is_ok());
    let replace = async {
        until_replaced(&group, leader, "a handover").await;
        drop(release);
    };
    let _ = tokio::join!(hang, replace);
    group.expect(&[writer.finish().await]).await;
}

async fn a_link_works_while_most_of_its_paths_are_dead() {
    let (mut group, leader, writer) = busy_group(3).await;
    // Every commit now needs the link between the other two.
    group.kill([(leader + 2) % 3]).await;
    group.nodes[leader].faults.dead_paths.store(true, Relaxed);
    for _ in 0..3 {
        writer.makes_progress().await;
    }
    group.expect(&[writer.finish().await]).await;
}

async fn the_lead_moves_to_the_one_replica_that_is_able_at_its_owners_duty() {
    const DUTY: Duty = Duty::new(0, "post", Duration::from_secs(1));
    let (group, leader, writer) = busy_group(3).await;
    let able = (leader + 2) % 3;
    let report = async {
        loop {
            group.all().for_each(|id| group.replica(id).report(DUTY, id == able));
            sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = group.until_status(able, "a handover", |status| status.leading) => {}
        () = report => {}
    }
    group.expect(&[writer.finish().await]).await;
}

async fn no_replica_serves_while_the_group_commits_nothing() {
    let (group, _, writer) = busy_group(3).await;
    let set_hung = |is_hung| {
        group.nodes.iter().for_each(|node| node.faults.hung_disk.store(is_hung, Relaxed));
    };
    let all = async |what, holds: fn(Status) -> bool| {
        until(what, async || group.all().all(|id| holds(group.status(id))).then_some(())).await;
    };
    set_hung(true);
    all("nobody serving", |status| !status.serving).await;
    set_hung(false);
    all("everybody serving", |status| status.serving).await;
    writer.makes_progress().await;
    group.expect(&[writer.finish().await]).await;
}

async fn the_lead_moves_to_the_replica_that_reaches_both_ends_of_a_cut_link() {
    let (group, leader, writer) = busy_group(3).await;
    let cut_off = (leader + 1) % 3;
    *group.nodes[leader].faults.cut_from.lock() = Some(group.nodes[cut_off].key.public());
    // It writes through the follower that is cut off.
    writer.makes_progress().await;
    for id in group.all() {
        group.until_status(id, "serving", |status| status.serving).await;
    }
    group.expect(&[writer.finish().await]).await;
}

async fn a_follower_serves_though_no_replica_of_five_reaches_all_the_others() {
    let (group, leader, writer) = busy_group(5).await;
    for (from, to) in [(0, 1), (2, 3), (3, 4)] {
        let key = group.nodes[(leader + to) % 5].key.public();
        *group.nodes[(leader + from) % 5].faults.cut_from.lock() = Some(key);
    }
    // It writes through the follower that is cut off from the leader.
    writer.makes_progress().await;
    for id in group.all() {
        group.until_status(id, "serving", |status| status.serving).await;
    }
    group.expect(&[writer.finish().await]).await;
}

crate::harness::tests! {
    real: [
        a_link_works_while_most_of_its_paths_are_dead,
        the_lead_moves_to_the_one_replica_that_is_able_at_its_owners_duty,
        no_replica_serves_while_the_group_commits_nothing,
        the_lead_moves_to_the_replica_that_reaches_both_ends_of_a_cut_link,
        a_follower_serves_though_no_replica_of_five_reaches_all_the_others,
    ],
    simulated: [
        a_link_works_while_most_of_its_paths_are_dead,
        the_lead_moves_to_the_one_replica_that_is_able_at_its_owners_duty,
        no_replica_serves_while_the_group_commits_nothing,
        the_lead_moves_to_the_replica_that_reaches_both_ends_of_a_cut_link,
        a_follower_serves_though_no_replica_of_five_reaches_all_the_others,
    ]
}
