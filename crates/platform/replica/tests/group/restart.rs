//! Which restarts wait at the restart barrier (R7), and which do not.

use std::{fs, sync::atomic::Ordering::Relaxed};

use meterline_replica::{Error, ReplicaId};
use tokio::time::{sleep, timeout};

use crate::{
    harness::{A_WHILE, Group, PROMISED, until},
    repair::flip,
};

#[tokio::test]
async fn with_one_of_three_down_a_second_restarts_without_waiting_for_it() {
    let mut group = Group::serving(3).await;
    group.kill([2]).await;
    // Enough is written for the log to move on to new segments between the restarts.
    for round in 0..4 {
        group.write(0, 1, 200 * round..200 * (round + 1)).await;
        let restarted = if round < 2 { vec![1] } else { vec![0, 1] };
        group.kill(restarted.clone()).await;
        group.start(restarted).await;
    }
    group.expect(&[(1, 800)]).await;
}

#[tokio::test]
async fn a_replica_that_cannot_prove_its_disk_current_waits_however_often_it_restarts() {
    let harms: [fn(&Group, usize); 3] = [Group::lose_memory, Group::rewind, Group::wipe];
    for harm in harms {
        let mut group = Group::keeping_its_log(3).await;
        group.kill([2]).await;
        // The copy is taken while the replica runs, so the rewind stays within one segment.
        group.write(0, 1, 0..1).await;
        group.back_up(1);
        group.write(0, 1, 1..5).await;
        group.kill([1]).await;
        harm(&group, 1);
        for _ in 0..2 {
            group.kill([1]).await;
            group.start([1]).await;
            group.until_status(1, "waiting", |status| status.waiting_for == [ReplicaId(2)]).await;
        }
        sleep(A_WHILE).await;
        assert!(!group.status(1).serving);
        group.start([2]).await;
        group.expect(&[(1, 5)]).await;
    }
}

/// Stops a group that has confirmed five commands since each replica's backup. If `is_rebooted`,
/// the machines then lose their memory.
pub async fn stopped_with_backups(size: u8, is_rebooted: bool) -> Group {
    let group = Group::created(size).await;
    group.all().for_each(|id| group.back_up(id));
    let at_founding = Vec::from_iter(group.all().map(|id| watermark(&group, id)));
    let mut group = group.started().await;
    group.write(0, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
    for id in group.all().filter(|_| is_rebooted) {
        until("a watermark", async || (watermark(&group, id) != at_founding[id]).then_some(()))
            .await;
    }
    group.kill(group.all()).await;
    group.all().filter(|_| is_rebooted).for_each(|id| group.lose_memory(id));
    group
}

#[tokio::test]
async fn a_group_of_one_refuses_a_disk_that_its_machine_knows_to_be_old() {
    for is_rebooted in [false, true] {
        let mut group = stopped_with_backups(1, is_rebooted).await;
        group.rewind(0);
        let files = group.files(0, "");
        for _ in 0..2 {
            assert!(matches!(group.try_start(0).await, Err(Error::BeyondRepair(_))));
            assert_eq!(group.files(0, ""), files);
        }
        group.nodes[0].config.unsafe_skip_restart_barrier = true;
        group.start([0]).await;
        group.write(0, 2, 0..1).await;
        group.kill([0]).await;
        group.nodes[0].config.unsafe_skip_restart_barrier = false;
        group.started().await.expect(&[(1, 0), (2, 1)]).await;
    }
}

#[tokio::test]
async fn a_group_whose_machines_know_that_its_disks_are_old_waits_for_an_operator() {
    for is_rebooted in [false, true] {
        let mut group = stopped_with_backups(3, is_rebooted).await;
        group.all().for_each(|id| group.rewind(id));
        for _ in 0..2 {
            group.start(group.all()).await;
            let read = timeout(A_WHILE, group.replica(0).read(|tape| tape.of(1).len())).await;
            assert!(read.is_err(), "the group resumed without confirmed commands: {read:?}");
            assert!(group.all().all(|id| group.files(id, "lost-data").len() == 1));
            group.kill(group.all()).await;
        }
    }
}

#[tokio::test]
async fn an_old_disk_and_an_empty_or_damaged_one_wait_for_an_operator() {
    let harms: [fn(&Group, usize); 2] =
        [Group::wipe, |group, id| flip(&group.files(id, "log-")[0], 20)];
    for harm in harms {
        let mut group = stopped_with_backups(3, false).await;
        group.rewind(1);
        harm(&group, 2);
        group.start(group.all()).await;
        let read = timeout(2 * A_WHILE, group.replica(0).read(|tape| tape.of(1).len())).await;
        assert!(read.is_err(), "the group resumed with one sound disk: {read:?}");
        assert!([1, 2].iter().all(|id| group.files(*id, "lost-data").len() == 1));

        group.kill(group.all()).await;
        for id in [0, 1] {
            group.nodes[id].config.unsafe_skip_restart_barrier = true;
        }
        group.start([0, 1]).await;
        group.until_status(1, "serving", |status| status.serving).await;
        group.expect(&[(1, 5)]).await;
    }
}

#[tokio::test]
async fn a_start_on_an_empty_folder_does_not_make_a_machine_forget_its_watermark() {
    let mut group = stopped_with_backups(3, false).await;
    for id in group.all() {
        // As if the copy had not caught up yet.
        group.nodes[id].faults.lasting_file.lock().as_ref().unwrap().resize(0).unwrap();
        group.wipe(id);
        group.start([id]).await;
        group.kill([id]).await;
        group.rewind(id);
        group.start([id]).await;
        assert_eq!(group.files(id, "lost-data").len(), 1);
        group.kill([id]).await;
    }
}

/// Stops a replica, harms its disk, and waits until its peers have repaired it.
async fn repair(group: &mut Group, id: usize, harm: fn(&Group, usize)) {
    group.kill([id]).await;
    harm(group, id);
    group.start([id]).await;
    group.until_status(id, "serving", |status| status.serving).await;
}

fn lose_newer_log_files(group: &Group, id: usize) {
    group.files(id, "log-").iter().skip(1).for_each(|file| fs::remove_file(file).unwrap());
}

#[tokio::test]
async fn a_copy_from_before_a_repair_is_known_to_be_old() {
    let harms: [fn(&Group, usize); 2] = [Group::wipe, lose_newer_log_files];
    for (harm, is_rebooted) in harms.into_iter().flat_map(|harm| [(harm, false), (harm, true)]) {
        let mut group = Group::keeping_its_log(3).await;
        // Each start adds a log file, so the copy will have higher numbers than the repaired log.
        for _ in 0..8 {
            group.kill([0]).await;
            group.start([0]).await;
        }
        group.kill([0]).await;
        group.back_up(0);
        repair(&mut group, 0, harm).await;
        group.write(0, 1, 0..5).await;
        group.expect(&[(1, 5)]).await;
        group.kill(group.all()).await;
        if is_rebooted {
            // A start brings the watermark's copy up to date.
            group.start([0]).await;
            group.kill([0]).await;
            group.lose_memory(0);
        }
        group.rewind(0);
        group.start([0]).await;
        assert_eq!(group.files(0, "lost-data").len(), 1, "rebooted: {is_rebooted}");
    }
}

pub fn watermark(group: &Group, id: usize) -> Vec<u8> {
    let file = group.nodes[id].faults.lasting_file.lock().clone().unwrap();
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    bytes
}

/// Returns a way to undo later writes to the watermark's copy.
pub fn save_watermark(group: &Group, id: usize) -> impl FnOnce() + use<> {
    let file = group.nodes[id].faults.lasting_file.lock().clone().unwrap();
    let bytes = watermark(group, id);
    move || file.write_at(&bytes, 0).unwrap()
}

#[tokio::test]
async fn a_repaired_disk_is_not_taken_for_old_after_a_loss_of_power() {
    let mut group = stopped_with_backups(3, true).await.started().await;
    let harms: [fn(&Group, usize); 3] = [Group::wipe, Group::rewind, lose_newer_log_files];
    for harm in harms {
        group.kill(group.all()).await;
        let put_back = save_watermark(&group, 0);
        group.start([1, 2]).await;
        repair(&mut group, 0, harm).await;
        group.kill(group.all()).await;
        put_back();
        group.lose_memory(0);
        group.start([0]).await;
        assert!(group.files(0, "lost-data").is_empty());
        assert_eq!(group.files(0, "generation-").len(), 1);
        group.start([1, 2]).await;
        group.expect(&[(1, 5)]).await;
    }
}

#[tokio::test]
async fn a_group_of_one_needs_the_flag_only_once_although_its_machine_loses_power() {
    let mut group = stopped_with_backups(1, false).await;
    // Each start adds a log file, so the watermark gets well ahead of the old disk.
    for _ in 0..4 {
        group = group.started().await;
        group.kill([0]).await;
    }
    group.rewind(0);
    group.nodes[0].config.unsafe_skip_restart_barrier = true;
    group = group.started().await;
    // The copy is synced before the replica serves, so only later writes can be lost.
    let put_back = save_watermark(&group, 0);
    group.write(0, 2, 0..1).await;
    group.kill([0]).await;
    put_back();
    group.lose_memory(0);
    group.nodes[0].config.unsafe_skip_restart_barrier = false;
    group.started().await.expect(&[(1, 0), (2, 1)]).await;
}

#[tokio::test]
async fn a_group_that_is_restored_onto_other_machines_does_not_serve() {
    let mut group = stopped_with_backups(3, false).await;
    for id in group.all() {
        group.rewind(id);
        group.nodes[id].faults.machine.store(1, Relaxed);
    }
    group.start(group.all()).await;
    let read = timeout(PROMISED, group.replica(0).read(|tape| tape.of(1).len())).await;
    assert!(read.is_err(), "the group resumed without confirmed commands: {read:?}");
}

/// The old machine's disk matches the record in its memory, but its replacement has confirmed more.
#[tokio::test]
async fn a_machine_that_was_replaced_and_left_on_does_not_skip_the_barrier() {
    let mut group = Group::keeping_its_log(3).await;
    let moved = group.follower().await;
    let (informed, lagging) = ((moved + 1) % 3, (moved + 2) % 3);
    group.kill([moved]).await;
    group.back_up(moved);
    group.wipe(moved);
    group.nodes[moved].faults.machine.store(1, Relaxed);
    group.start([moved]).await;
    group.until_status(moved, "serving", |status| status.serving).await;

    group.kill([lagging]).await;
    group.write(informed, 1, 0..5).await;
    group.kill([moved, informed]).await;
    group.rewind(moved);
    group.nodes[moved].faults.machine.store(0, Relaxed);
    group.start([moved, lagging]).await;

    let read = timeout(2 * A_WHILE, group.replica(lagging).read(|tape| tape.of(1).len())).await;
    assert!(read.is_err(), "the group resumed without confirmed commands: {read:?}");
    group.start([informed]).await;
    group.expect(&[(1, 5)]).await;
}

/// A replica that has a floor but has not reached it must not vote for a peer that lags.
#[tokio::test]
async fn a_wiped_replica_does_not_elect_a_peer_that_lacks_what_it_forgot() {
    let mut group = Group::keeping_its_log(3).await;
    let leader = group.leader().await;
    let (wiped, lagging) = ((leader + 1) % 3, (leader + 2) % 3);
    group.nodes[lagging].faults.toggle_network();
    group.write(leader, 1, 0..5).await;
    group.kill([wiped]).await;
    group.wipe(wiped);
    // The leader still answers polls, but it can send its log to nobody.
    group.nodes[leader].faults.cannot_call.store(true, Relaxed);
    group.nodes[lagging].faults.toggle_network();
    group.start([wiped]).await;

    let read = timeout(2 * A_WHILE, group.replica(lagging).read(|tape| tape.of(1).len())).await;
    assert!(matches!(read, Err(_) | Ok(Ok(5))), "confirmed commands are gone: {read:?}");
    group.nodes[leader].faults.cannot_call.store(false, Relaxed);
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn a_deposed_leader_and_two_empty_disks_wait_for_an_operator() {
    let mut group = Group::keeping_its_log(3).await;
    let deposed = group.leader().await;
    let others = [(deposed + 1) % 3, (deposed + 2) % 3];
    group.write(deposed, 1, 0..5).await;
    group.nodes[deposed].faults.toggle_network();
    group.write(others[0], 1, 5..10).await;
    group.kill(others).await;
    others.iter().for_each(|id| group.wipe(*id));
    group.nodes[deposed].faults.toggle_network();
    group.start(others).await;

    let read = timeout(4 * A_WHILE, group.replica(deposed).read(|tape| tape.of(1).len())).await;
    assert!(read.is_err(), "the group resumed without confirmed commands: {read:?}");
    assert!(group.all().all(|id| !group.status(id).serving));
}

#[tokio::test]
async fn a_deposed_leader_answers_no_read() {
    let group = Group::keeping_its_log(3).await;
    let deposed = group.leader().await;
    group.write(deposed, 1, 0..5).await;
    group.nodes[deposed].faults.toggle_network();
    group.write((deposed + 1) % 3, 1, 5..10).await;
    let read = timeout(A_WHILE, group.replica(deposed).read(|tape| tape.of(1).len())).await;
    assert!(read.is_err(), "a stale read: {read:?}");
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/k19-reboot-with-one-down.md"]
async fn with_one_of_three_down_a_second_is_rebooted_without_waiting_for_it() {
    let mut group = Group::serving(3).await;
    group.write(0, 1, 0..5).await;
    group.kill([1, 2]).await;
    group.lose_memory(1);
    group.start([1]).await;
    tokio::time::timeout(PROMISED, group.write(0, 1, 5..6)).await.expect("a commit in time");
}

/// Replica 2 has been down for a while, and replica 1 has been shut down in order.
async fn with_one_down_and_one_shut_down() -> Group {
    let group = with_one_down_and_one_stopped().await;
    group.lose_memory(1);
    group
}

async fn with_one_down_and_one_stopped() -> Group {
    let mut group = Group::keeping_its_log(3).await;
    group.write(0, 1, 0..5).await;
    group.kill([2]).await;
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    group.write(1, 1, 5..6).await;
    group.replica(1).stop().await;
    group.kill([1]).await;
    group
}

#[tokio::test]
async fn with_one_of_three_down_a_second_is_rebooted_in_order_without_waiting_for_it() {
    let mut group = with_one_down_and_one_shut_down().await;
    group.start([1]).await;
    group.write(0, 1, 6..7).await;
}

#[tokio::test]
async fn a_snapshot_of_a_machine_that_was_shut_down_resumes_with_neither_peer() {
    let mut group = with_one_down_and_one_shut_down().await;
    group.back_up(1);
    let snapshots = [2, 0].map(|peer| (peer, save_watermark(&group, 1)));
    group.start([1]).await;
    group.write(0, 1, 6..7).await;
    for (peer, put_back) in snapshots {
        group.kill(group.all()).await;
        group.rewind(1);
        group.lose_memory(1);
        put_back();
        group.start([1, peer]).await;
        crate::membership::assert_unanswered(&group, peer).await;
    }
}

#[tokio::test]
async fn a_replica_that_was_restarted_in_order_still_vouches_for_a_peer_that_had_crashed() {
    let mut group = with_one_down_and_one_stopped().await;
    group.start([1]).await;
    group.write(0, 1, 6..7).await;
    group.kill([0]).await;
    group.start([2]).await;
    group.write(1, 1, 7..8).await;
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/stopped-replica-needs-its-last-peer.md"]
async fn a_replica_that_was_stopped_while_one_was_down_goes_on_with_that_one() {
    let mut group = with_one_down_and_one_stopped().await;
    group.kill([0]).await;
    group.start([1, 2]).await;
    tokio::time::timeout(crate::harness::PROMISED, group.write(1, 1, 6..7)).await.unwrap();
}
