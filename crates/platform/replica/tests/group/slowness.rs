//! Disks and links that are slow, but work.

use std::{path::PathBuf, sync::atomic::Ordering::Relaxed, time::Duration};

use bytes::Bytes;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    failover::busy_group,
    harness::{A_WHILE, Group, PROMISED, Writer, soon, until},
    machine::command,
};

async fn a_leader_is_elected_though_every_sync_is_slow() {
    for sync_ms in [700, 2000] {
        let mut group = Group::keeping_its_log(3).await;
        let leader = group.leader().await;
        group.nodes.iter().for_each(|node| node.faults.sync_ms.store(sync_ms, Relaxed));
        group.kill([leader]).await;
        soon("a command after the failover", group.write((leader + 1) % 3, 1, 0..1)).await;
    }
}

async fn a_leader_is_elected_though_one_voter_has_a_slow_disk() {
    let (mut group, leader, _writer) = busy_group(3).await;
    group.nodes[(leader + 2) % 3].faults.sync_ms.store(2000, Relaxed);
    sleep(A_WHILE).await;
    group.kill([leader]).await;
    soon("a command after the failover", group.write((leader + 1) % 3, 2, 0..1)).await;
}

async fn a_group_goes_on_committing_when_every_sync_takes_two_seconds() {
    let group = Group::keeping_its_log(3).await;
    group.nodes.iter().for_each(|node| node.faults.sync_ms.store(2000, Relaxed));
    let mut lane = group.replica(0).lane();
    for count in 0..100 {
        lane.propose(command(1, count)).unwrap();
        sleep(Duration::from_millis(100)).await;
    }
    for count in 0..100 {
        assert_eq!(soon("a command", lane.next()).await, Ok(count));
    }
}

/// As large as a hub's command for a full batch of vouchers.
pub fn large_command(count: u32) -> Bytes {
    command(1, count)[..8].repeat(3000).into()
}

async fn a_burst_of_commands_gets_through_a_narrow_link() {
    let group = Group::keeping_its_log(3).await;
    let leader = group.leader().await;
    // The two followers' copies take 5 s in all.
    group.nodes.iter().for_each(|node| node.faults.bytes_per_s.store(1_250_000, Relaxed));
    let mut lane = group.replica(leader).lane();
    (0..128).for_each(|count| lane.propose(large_command(count)).unwrap());
    for count in 0..128 {
        assert_eq!(soon("a command", lane.next()).await, Ok(count));
    }
}

async fn a_backlog_that_narrow_links_can_carry_in_five_seconds_is_answered_within_ten() {
    let group = Group::keeping_its_log(3).await;
    let leader = group.replica(group.leader().await);
    group.nodes.iter().for_each(|node| node.faults.bytes_per_s.store(1_250_000, Relaxed));
    let backlog = join_all((0..128).map(|count| leader.propose(large_command(count))));
    let answers = timeout(PROMISED, backlog).await.expect("answers in time");
    assert!(answers.into_iter().eq((0..128).map(Ok)));
}

async fn a_backlog_does_not_move_the_lead_to_a_follower_whose_link_is_as_narrow() {
    let group = Group::keeping_its_log(3).await;
    let leader = group.leader().await;
    group.nodes.iter().for_each(|node| node.faults.bytes_per_s.store(1_250_000, Relaxed));
    let backlog = join_all((0..256).map(|it| group.replica(leader).propose(large_command(it))));
    let watch = async {
        // The followers' second test of their links is due in this span.
        sleep(Duration::from_millis(3600)).await;
        let follower = group.nodes[(leader + 1) % 3].key.public();
        let until = Instant::now() + Duration::from_millis(1300);
        *group.nodes[leader].faults.held_back.lock() = Some((follower, until));
        sleep(PROMISED).await;
    };
    tokio::join!(backlog, watch);
    assert_eq!(group.leader().await, leader, "the lead moved");
}

/// One entry in flight stands for the usual three, so that the link may be a third as wide.
async fn a_leader_whose_entries_are_prompt_but_too_few_for_the_load_hands_over() {
    let mut group = Group::created(3).await;
    for node in &mut group.nodes {
        node.config.tuning.entries_in_flight = 1;
        node.config.tuning.checkpoint_floor_bytes = 1 << 40;
    }
    let group = group.started().await;
    let leader = group.leader().await;
    let follower = group.replica((leader + 1) % 3);
    // The two followers' copies need over twice as much.
    group.nodes[leader].faults.bytes_per_s.store(5_000_000, Relaxed);
    let propose = async |count: u32| {
        sleep(Duration::from_millis(4) * count).await;
        let answer = timeout(PROMISED, follower.propose(large_command(count))).await;
        assert!(answer.is_ok() || group.leader().await != leader, "the lead has not moved");
    };
    join_all((0..3500).map(propose)).await;
}

async fn a_leader_whose_link_is_too_narrow_for_the_load_hands_over() {
    let group = Group::keeping_its_log(3).await;
    let leader = group.leader().await;
    let follower = group.replica((leader + 1) % 3);
    // The two followers' copies need twice as much.
    group.nodes[leader].faults.bytes_per_s.store(1_200_000, Relaxed);
    let propose = async |count: u32| {
        sleep(Duration::from_millis(20) * count).await;
        let answer = timeout(PROMISED, follower.propose(large_command(count))).await;
        assert_eq!(answer, Ok(Ok(count)));
    };
    join_all((0..700).map(propose)).await;
}

async fn a_replica_whose_link_is_too_narrow_for_its_clients_sends_them_elsewhere() {
    let group = Group::keeping_its_log(3).await;
    let narrow = group.leader().await;
    // Its own commands need twice as much.
    group.nodes[narrow].faults.bytes_per_s.store(600_000, Relaxed);
    let propose = async |count: u32| {
        sleep(Duration::from_millis(20) * count).await;
        let answer = timeout(PROMISED, group.replica(narrow).propose(large_command(count))).await;
        assert!(answer.is_ok() || !group.status(narrow).serving, "it keeps clients that wait");
    };
    join_all((0..700).map(propose)).await;
}

async fn a_follower_catches_up_through_a_narrow_link() {
    let mut group = Group::keeping_its_log(3).await;
    let (leader, follower) = (group.leader().await, group.follower().await);
    group.kill([follower]).await;
    for count in 0..128 {
        assert_eq!(group.replica(leader).propose(large_command(count)).await, Ok(count));
    }
    // What it has missed takes 4 s.
    group.nodes.iter().for_each(|node| node.faults.bytes_per_s.store(800_000, Relaxed));
    group.start([follower]).await;
    group.until_status(follower, "catching up", |status| status.serving).await;
}

/// The time to send a checkpoint grows with the state, and the time to send the log does not.
async fn a_new_leader_has_kept_the_log_for_a_follower_that_was_away() {
    let mut group = Group::created(3).await;
    // So any checkpoint that it has was sent to it.
    let away = 2;
    group.nodes[away].config.tuning.checkpoint_floor_bytes = 1 << 40;
    let mut group = group.started().await;
    sleep(A_WHILE).await;
    group.nodes[away].faults.toggle_network();
    group.write(0, 1, 0..200).await;
    for id in [0, 1] {
        until("a checkpoint", async || group.files(id, "checkpoint").pop()).await;
    }
    sleep(A_WHILE).await;
    let leader = group.leader().await;
    group.kill([leader]).await;
    group.nodes[away].faults.toggle_network();
    group.write(1 - leader, 1, 200..201).await;
    assert!(group.files(away, "checkpoint").is_empty(), "the commit waited for a checkpoint");
    group.expect(&[(1, 201)]).await;
}

async fn the_log_is_kept_for_a_follower_that_nobody_has_missed_yet() {
    let mut group = Group::created(3).await;
    // Its last report then counts as current for 5 s.
    group.nodes.iter_mut().for_each(|node| node.config.tuning.heartbeat_ms = 500);
    let mut group = group.started().await;
    let leader = group.leader().await;
    let (away, level) = ((leader + 1) % 3, (leader + 2) % 3);
    sleep(A_WHILE).await;
    group.nodes[away].faults.toggle_network();
    let is_begun = |segment: &PathBuf| segment.metadata().unwrap().len() > 0;
    let next_needed = group.files(level, "log-").into_iter().rfind(is_begun).unwrap();
    // These fill many segments, and stay within the bound on what is kept.
    for count in 0..30 {
        assert_eq!(group.replica(leader).propose(large_command(count)).await, Ok(count));
    }
    until("a checkpoint", async || group.files(level, "checkpoint").pop()).await;
    sleep(A_WHILE).await;
    group.kill([level]).await;
    assert!(next_needed.exists(), "it purged what the follower needs");
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/x2-leader-dies-while-a-follower-is-behind.md"]
async fn a_failover_does_not_wait_for_a_follower_that_is_far_behind() {
    let mut group = Group::keeping_its_log(3).await;
    let leader = group.leader().await;
    let (behind, level) = ((leader + 1) % 3, (leader + 2) % 3);
    group.write(behind, 2, 0..1).await;
    group.kill([behind]).await;
    for count in 0..768 {
        assert_eq!(group.replica(leader).propose(large_command(count)).await, Ok(count));
    }
    // What it has missed takes over 20 s.
    group.nodes.iter().for_each(|node| node.faults.bytes_per_s.store(800_000, Relaxed));
    group.start([behind]).await;
    group.until_status(behind, "a leader", |status| status.leader.is_some()).await;
    group.kill([leader]).await;
    timeout(PROMISED, group.write(level, 2, 1..2)).await.expect("a commit in time");
}

#[tokio::test]
async fn a_failover_does_not_wait_long_for_a_follower_that_was_too_slow_for_the_load() {
    let mut group = Group::keeping_its_log(3).await;
    let leader = group.leader().await;
    let (slow, level) = ((leader + 1) % 3, (leader + 2) % 3);
    // It would need 32 s for the commands of 8 s.
    group.nodes[slow].apply_ms.store(80, Relaxed);
    let propose = async |count: u32| {
        sleep(Duration::from_millis(20) * count).await;
        let command = large_command(count).repeat(2).into();
        assert_eq!(group.replica(level).propose(command).await, Ok(count));
    };
    join_all((0..400).map(propose)).await;
    sleep(A_WHILE * 2).await;
    group.kill([leader]).await;
    timeout(PROMISED, group.write(level, 2, 0..1)).await.expect("an answer in time");
}

#[tokio::test]
async fn a_follower_that_is_behind_is_not_counted_as_spare() {
    let group = Group::keeping_its_log(3).await;
    let (leader, slow) = (group.leader().await, group.follower().await);
    let (release, released) = std::sync::mpsc::channel::<()>();
    group.until_status(leader, "a spare", |status| status.spare_replicas == 1).await;
    let lose_it = async {
        let writer = Writer::start(group.replica(leader).lane(), 1);
        group.until_status(leader, "no spare", |status| status.spare_replicas == 0).await;
        drop(release);
        writer.finish().await;
    };
    let _ = tokio::join!(group.replica(slow).peek(move |_| released.recv().is_ok()), lose_it);
    group.until_status(leader, "a spare again", |status| status.spare_replicas == 1).await;
}

async fn a_leader_that_loses_half_of_its_cpu_time_hands_over_within_ten_seconds() {
    let (group, leader, writer) = busy_group(3).await;
    group.nodes[leader].faults.starved.store(true, Relaxed);
    let handover = group.until_status(leader, "a handover", |status| !status.leading);
    timeout(PROMISED, handover).await.expect("a handover in time");
    group.expect(&[writer.finish().await]).await;
}

crate::harness::tests! {
    real: [
        a_leader_is_elected_though_every_sync_is_slow,
        a_leader_is_elected_though_one_voter_has_a_slow_disk,
        a_group_goes_on_committing_when_every_sync_takes_two_seconds,
        a_burst_of_commands_gets_through_a_narrow_link,
        a_backlog_that_narrow_links_can_carry_in_five_seconds_is_answered_within_ten,
        a_backlog_does_not_move_the_lead_to_a_follower_whose_link_is_as_narrow,
        a_leader_whose_entries_are_prompt_but_too_few_for_the_load_hands_over,
        a_leader_whose_link_is_too_narrow_for_the_load_hands_over,
        a_replica_whose_link_is_too_narrow_for_its_clients_sends_them_elsewhere,
        a_follower_catches_up_through_a_narrow_link,
        a_new_leader_has_kept_the_log_for_a_follower_that_was_away,
        the_log_is_kept_for_a_follower_that_nobody_has_missed_yet,
        a_leader_that_loses_half_of_its_cpu_time_hands_over_within_ten_seconds,
    ],
    simulated: [
        a_leader_is_elected_though_every_sync_is_slow,
        a_leader_is_elected_though_one_voter_has_a_slow_disk,
        a_group_goes_on_committing_when_every_sync_takes_two_seconds,
        a_burst_of_commands_gets_through_a_narrow_link,
        a_backlog_that_narrow_links_can_carry_in_five_seconds_is_answered_within_ten,
        a_backlog_does_not_move_the_lead_to_a_follower_whose_link_is_as_narrow,
        a_leader_whose_entries_are_prompt_but_too_few_for_the_load_hands_over,
        a_leader_whose_link_is_too_narrow_for_the_load_hands_over,
        a_replica_whose_link_is_too_narrow_for_its_clients_sends_them_elsewhere,
        a_follower_catches_up_through_a_narrow_link,
        a_new_leader_has_kept_the_log_for_a_follower_that_was_away,
        the_log_is_kept_for_a_follower_that_nobody_has_missed_yet,
        a_leader_that_loses_half_of_its_cpu_time_hands_over_within_ten_seconds,
    ]
}
