//! A lane on a follower carries on, without loss or repeat, whatever happens to the leader.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use meterline_replica::{Broken, Error, Status};
use tokio::time::Instant;

use crate::{
    harness::{Group, Writer, soon},
    machine::command,
};

pub async fn busy_group(size: u8) -> (Group, usize, Writer) {
    let group = Group::keeping_its_log(size).await;
    let leader = group.leader().await;
    let writer = Writer::start(group.replica((leader + 1) % group.nodes.len()).lane(), 1);
    writer.makes_progress().await;
    (group, leader, writer)
}

async fn the_leader_is_killed_and_returns() {
    for size in [3, 5] {
        let (mut group, leader, writer) = busy_group(size).await;
        group.kill([leader]).await;
        writer.makes_progress().await;
        group.start([leader]).await;
        let written = writer.finish().await;
        group.until_status(leader, "serving", |status| status.serving).await;
        group.expect(&[written]).await;
    }
}

async fn the_leader_is_cut_off_with_commands_of_its_own_in_flight() {
    let (group, leader, writer) = busy_group(3).await;
    let stranded = Writer::start(group.replica(leader).lane(), 2);
    stranded.makes_progress().await;
    group.nodes[leader].faults.toggle_network();
    group.until_status(leader, "doubt", |status| !status.serving && !status.leading).await;
    writer.makes_progress().await;
    group.nodes[leader].faults.toggle_network();
    stranded.makes_progress().await;
    group.expect(&[writer.finish().await, stranded.finish().await]).await;
}

async fn a_follower_that_hears_the_leader_but_cannot_call_it_stops_serving() {
    let (group, leader, writer) = busy_group(3).await;
    let follower = (leader + 1) % 3;
    group.nodes[follower].faults.cannot_call.store(true, Relaxed);
    let is_led_but_away = |status: &Status| status.leader.is_some() && !status.serving;
    group.until_status(follower, "giving up", is_led_but_away).await;
    group.nodes[follower].faults.cannot_call.store(false, Relaxed);
    group.until_status(follower, "serving", |status| status.serving).await;
    writer.makes_progress().await;
    group.expect(&[writer.finish().await]).await;
}

async fn every_connection_falls_silent() {
    let (group, _, writer) = busy_group(3).await;
    for node in &group.nodes {
        node.faults.toggle_network();
        node.faults.toggle_network();
    }
    writer.makes_progress().await;
    group.expect(&[writer.finish().await]).await;
}

async fn a_leader_with_a_slow_disk_hands_over_and_stops_serving() {
    let (group, leader, writer) = busy_group(3).await;
    group.nodes[leader].faults.slow_disk.store(true, Relaxed);
    let has_bowed_out = |status: &meterline_replica::Status| {
        !status.serving && !status.leading && status.leader.is_some()
    };
    group.until_status(leader, "a handover", has_bowed_out).await;
    writer.makes_progress().await;
    group.nodes[leader].faults.slow_disk.store(false, Relaxed);
    let written = writer.finish().await;
    group.until_status(leader, "serving", |status| status.serving).await;
    group.expect(&[written]).await;
}

async fn a_starved_leader_hands_over_to_one_that_is_not_and_goes_on_serving() {
    let (group, leader, writer) = busy_group(3).await;
    let fed = (leader + 2) % 3;
    for id in group.all().filter(|id| *id != fed) {
        group.nodes[id].faults.starved.store(true, Relaxed);
    }
    group.until_status(fed, "a handover", |status| status.leading).await;
    group.until_status(leader, "serving", |status| status.serving && !status.leading).await;
    writer.makes_progress().await;
    group.expect(&[writer.finish().await]).await;
}

async fn a_leader_that_is_stopped_hands_over_and_finishes_its_commands_first() {
    let mut group = Group::created(3).await;
    // So slow that a follower still trusts its leader long after the stop.
    group.nodes.iter_mut().for_each(|node| node.config.tuning.heartbeat_ms = 300);
    let group = group.started().await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let leader = group.leader().await;
    let mut lane = group.replica(leader).lane();
    (0..10).for_each(|count| lane.propose(command(1, count)).unwrap());
    let mut status = group.replica((leader + 1) % 3).status();
    let mut was_leaderless = false;
    // Left to themselves, followers let 11 heartbeats pass after the last one before any stands.
    let earliest_election = Instant::now() + 9 * Duration::from_millis(300);
    let succeeded = status.wait_for(|status| {
        was_leaderless |= !status.serving;
        status.leader.is_some_and(|id| usize::from(id.0) != leader)
    });
    let (succeeded, ()) = tokio::join!(
        async {
            soon("a successor", succeeded).await.is_ok() && Instant::now() < earliest_election
        },
        group.replica(leader).stop()
    );
    assert!(succeeded && !was_leaderless);
    for count in 0..10 {
        assert_eq!(lane.next().await, Ok(count));
    }
}

async fn a_failed_sync_or_a_full_disk_stops_one_replica_and_loses_nothing() {
    for is_full in [false, true] {
        let (mut group, leader, writer) = busy_group(3).await;
        let faults = group.nodes[leader].faults.clone();
        let fault = if is_full { &faults.full_disk } else { &faults.failing_sync };
        fault.store(true, Relaxed);
        let error = soon("a failure", group.replica(leader).failed()).await;
        assert!(matches!(error, Error::Disk(_)), "{error}");
        group.kill([leader]).await;
        writer.makes_progress().await;
        fault.store(false, Relaxed);
        group.start([leader]).await;
        group.expect(&[writer.finish().await]).await;
    }
}

async fn nothing_is_confirmed_before_it_is_synced() {
    let group = Group::keeping_its_log(1).await;
    group.nodes[0].faults.failing_sync.store(true, Relaxed);
    let mut lane = group.replica(0).lane();
    lane.propose(command(1, 0)).unwrap();
    assert_eq!(soon("an outcome", lane.next()).await, Err(Broken));
}

crate::harness::tests! {
    real: [
        the_leader_is_killed_and_returns,
        the_leader_is_cut_off_with_commands_of_its_own_in_flight,
        a_follower_that_hears_the_leader_but_cannot_call_it_stops_serving,
        every_connection_falls_silent,
        a_leader_with_a_slow_disk_hands_over_and_stops_serving,
        a_starved_leader_hands_over_to_one_that_is_not_and_goes_on_serving,
        a_leader_that_is_stopped_hands_over_and_finishes_its_commands_first,
        a_failed_sync_or_a_full_disk_stops_one_replica_and_loses_nothing,
        nothing_is_confirmed_before_it_is_synced,
    ],
    simulated: [
        the_leader_is_killed_and_returns,
        the_leader_is_cut_off_with_commands_of_its_own_in_flight,
        a_follower_that_hears_the_leader_but_cannot_call_it_stops_serving,
        every_connection_falls_silent,
        a_leader_with_a_slow_disk_hands_over_and_stops_serving,
        a_starved_leader_hands_over_to_one_that_is_not_and_goes_on_serving,
        a_leader_that_is_stopped_hands_over_and_finishes_its_commands_first,
        a_failed_sync_or_a_full_disk_stops_one_replica_and_loses_nothing,
        nothing_is_confirmed_before_it_is_synced,
    ]
}
