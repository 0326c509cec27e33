//! Empty, old and damaged disks, and a machine that goes wrong.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
};

use meterline_replica::{Broken, Error, ReplicaId, Status};
use tokio::time::sleep;

use crate::{
    harness::{A_WHILE, Group, soon, until},
    machine::command,
};

pub fn flip(file: &Path, offset: usize) {
    let mut bytes = fs::read(file).unwrap();
    bytes[offset] ^= 0x10;
    fs::write(file, bytes).unwrap();
}

/// Writes on until `holder` has purged all the log that it has now. Returns the new count.
pub async fn write_past_a_purge(group: &Group, holder: usize, mut written: u32) -> u32 {
    let newest = group.files(holder, "log-").pop().unwrap();
    until("a purge", async || {
        group.write(holder, 1, written..written + 50).await;
        written += 50;
        (!newest.exists()).then_some(written)
    })
    .await
}

#[tokio::test]
async fn a_replica_repairs_itself_whatever_became_of_its_disk() {
    let harms: [fn(&Group, usize); 7] = [
        Group::wipe,
        Group::rewind,
        |group, id| flip(&group.files(id, "checkpoint")[0], 50),
        |group, id| group.files(id, "checkpoint-").iter().for_each(|layer| flip(layer, 15)),
        |group, id| fs::remove_file(&group.files(id, "checkpoint")[0]).unwrap(),
        |group, id| flip(&group.files(id, "log-")[0], 20),
        |group, id| group.files(id, "log-").iter().for_each(|file| fs::remove_file(file).unwrap()),
    ];
    let group = Group::created(3).await;
    group.back_up(0);
    let mut group = group.started().await;
    let mut written = write_past_a_purge(&group, group.leader().await, 0).await;
    for harm in harms {
        until("a checkpoint", async || {
            group.write(group.leader().await, 1, written..written + 10).await;
            written += 10;
            group.files(0, "checkpoint").pop()
        })
        .await;
        group.kill([0]).await;
        harm(&group, 0);
        group.start([0]).await;
        group.until_status(0, "serving", |status| status.serving).await;
        group.expect(&[(1, written)]).await;
    }
}

/// The contents of a stopped or waiting replica's files.
fn contents(group: &Group, id: usize) -> Vec<Vec<u8>> {
    // A replica that has just started may still be renaming its files.
    group.files(id, "").iter().filter_map(|file| fs::read(file).ok()).collect()
}

#[tokio::test]
async fn damage_on_every_replica_erases_nothing_and_an_operator_can_undo_it() {
    for (prefix, offset) in [("checkpoint", 50), ("checkpoint-", 15), ("log-", 20)] {
        let mut group = Group::serving(3).await;
        let mut written = 0;
        for id in group.all() {
            written = write_past_a_purge(&group, id, written).await;
        }
        group.kill(group.all()).await;
        for id in group.all() {
            group.back_up(id);
            // A kill can leave behind a layer that is not in use, so all layers are damaged.
            let count = if prefix == "checkpoint-" { usize::MAX } else { 1 };
            group.files(id, prefix).iter().take(count).for_each(|file| flip(file, offset));
            let state = [group.files(id, "checkpoint"), group.files(id, "log-")].concat();
            let before: Vec<_> = state.iter().map(|file| fs::read(file).unwrap()).collect();
            // The second start must not replace or remove what the first one set aside.
            for _ in 0..2 {
                group.kill([id]).await;
                group.start([id]).await;
            }
            sleep(A_WHILE / 2).await;
            let after = contents(&group, id);
            assert!(before.iter().all(|file| after.contains(file)), "{prefix} of replica {id}");
        }
        assert!(group.all().all(|id| !group.status(id).serving));

        group.kill(group.all()).await;
        group.rewind(0);
        group.rewind(1);
        group.start(group.all()).await;
        group.expect(&[(1, written)]).await;
        until("a clean folder", async || group.files(2, "damaged-").is_empty().then_some(())).await;
    }
}

#[tokio::test]
async fn a_file_that_cannot_be_read_is_replaced_from_a_peer() {
    let mut group = Group::serving(3).await;
    let mut written = 0;
    for prefix in ["checkpoint", "log-"] {
        written = write_past_a_purge(&group, 0, written).await;
        group.kill([0]).await;
        *group.nodes[0].faults.unreadable.lock() = Some(prefix.into());
        group.nodes[0].faults.toggle_network();
        group.start([0]).await;
        assert!(!group.files(0, &format!("damaged-1-{prefix}")).is_empty());
        *group.nodes[0].faults.unreadable.lock() = None;
        group.nodes[0].faults.toggle_network();
        group.expect(&[(1, written)]).await;
        until("a clean folder", async || group.files(0, "damaged-").is_empty().then_some(())).await;
        assert!(group.files(0, "kept-").is_empty());
    }
}

/// The procedure of "A lost majority" in docs/operations.md.
fn put_files_back(group: &Group, id: usize) {
    let original = |file: &Path| PathBuf::from(file.to_str().unwrap().replace("damaged-1-", ""));
    let number = |file: &Path| file.to_str().unwrap().rsplit('-').nth(1).unwrap().to_owned();
    let first_damaged = number(&group.files(id, "damaged-1-log-")[0]);
    let newer = group.files(id, "log-").into_iter().filter(|file| number(file) >= first_damaged);
    newer.chain(group.files(id, "lost-data")).for_each(|file| fs::remove_file(file).unwrap());
    for file in group.files(id, "damaged-1-") {
        fs::rename(&file, original(&file)).unwrap();
    }
}

#[tokio::test]
async fn files_that_were_unreadable_for_a_time_on_every_replica_can_be_put_back() {
    for (prefix, nth) in [("checkpoint", 0), ("log-", 0), ("log-", 1)] {
        let mut group = Group::serving(3).await;
        let mut written = 0;
        for id in group.all() {
            written = write_past_a_purge(&group, id, written).await;
        }
        group.kill(group.all()).await;
        for id in group.all() {
            let files = group.files(id, prefix);
            let name = files[nth.min(files.len() - 1)].file_name().unwrap().to_str().unwrap();
            *group.nodes[id].faults.unreadable.lock() = Some(name.into());
        }
        group.start(group.all()).await;
        group.kill(group.all()).await;
        for id in group.all() {
            *group.nodes[id].faults.unreadable.lock() = None;
            put_files_back(&group, id);
        }
        group.start(group.all()).await;
        group.expect(&[(1, written)]).await;
    }
}

#[tokio::test]
async fn what_was_set_aside_is_kept_for_good_if_the_barrier_is_overridden() {
    let mut group = Group::keeping_its_log(3).await;
    group.write(0, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
    group.kill([1, 2]).await;
    flip(&group.files(1, "log-")[0], 20);
    group.nodes[1].config.unsafe_skip_restart_barrier = true;
    group.start([1]).await;
    group.until_status(1, "serving", |status| status.serving).await;

    group.kill([1]).await;
    group.nodes[1].config.unsafe_skip_restart_barrier = false;
    group.start([1]).await;
    group.expect(&[(1, 5)]).await;
    assert!(!group.files(1, "kept-damaged-1-log-").is_empty());
}

#[tokio::test]
async fn what_was_set_aside_is_kept_if_only_the_peers_override_the_barrier() {
    let mut group = Group::keeping_its_log(3).await;
    group.write(0, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
    group.kill(group.all()).await;
    flip(&group.files(2, "log-")[0], 20);
    let last_copy = fs::read(&group.files(2, "log-")[0]).unwrap();
    group.wipe(1);
    for id in [0, 1] {
        group.nodes[id].config.unsafe_skip_restart_barrier = true;
    }
    group.start([0, 1]).await;
    group.until_status(1, "serving", |status| status.serving).await;

    group.start([2]).await;
    group.until_status(2, "serving", |status| status.serving).await;
    until("a decision", async || group.files(2, "damaged-").is_empty().then_some(())).await;
    let kept = group.files(2, "kept-damaged-1-log-");
    assert!(kept.iter().any(|file| fs::read(file).unwrap() == last_copy));
}

#[tokio::test]
async fn two_replicas_whose_results_differ_serve_nobody_until_the_third_decides() {
    let mut group = Group::keeping_its_log(3).await;
    group.kill([2]).await;
    group.nodes[0].glitch.store(true, Relaxed);
    group.write_unanswered(1, 1, 0..5).await;
    sleep(A_WHILE).await;
    for id in [0, 1] {
        group.until_status(id, "not serving", |status| !status.serving).await;
    }
    group.start([2]).await;
    assert!(matches!(soon("a failure", group.replica(0).failed()).await, Error::Diverged(_)));
    group.kill([0]).await;
    group.until_status(1, "serving", |status| status.serving).await;
    group.expect(&[(1, 5)]).await;
}

/// The simulation's seed 6866. An operator who sees it serve may go on to wipe the next.
#[tokio::test]
async fn a_replica_that_serves_no_longer_counts_as_damaged() {
    let mut group = Group::keeping_its_log(3).await;
    group.kill([0]).await;
    group.wipe(0);
    group.nodes[0].faults.slow_removal.store(true, Relaxed);
    group.start([0]).await;
    assert_eq!(group.files(0, "lost-data").len(), 1);
    group.until_status(0, "serving", |status| status.serving).await;
    assert!(group.files(0, "lost-data").is_empty());
}

/// The simulation's seed 42. A checkpoint of nothing has no members, and no start would take it.
#[tokio::test]
async fn a_group_that_is_due_a_checkpoint_before_its_first_election_can_restart() {
    let mut group = Group::created(3).await;
    group.nodes.iter_mut().for_each(|node| node.config.tuning.checkpoint_floor_bytes = 1);
    group.start(group.all()).await;
    let has_a_floor = |status: &Status| status.waiting_for.is_empty();
    group.until_status(0, "a floor", has_a_floor).await;
    group.nodes.iter().for_each(|node| node.faults.toggle_network());
    sleep(A_WHILE / 2).await;
    group.kill(group.all()).await;
    group.nodes.iter().for_each(|node| node.faults.toggle_network());
    let group = group.started().await;
    group.write(0, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
}

/// The case that R7 exists for: of the two that confirmed a command, one is down and the other
/// has forgotten it. Without the barrier, that one and the third would carry on without it.
#[tokio::test]
async fn a_replica_with_an_old_disk_waits_for_the_one_that_remembers() {
    let group = Group::created(3).await;
    group.back_up(1);
    let mut group = group.started().await;
    group.nodes[2].faults.toggle_network();
    group.write(0, 1, 0..5).await;
    group.kill([0, 1]).await;
    group.rewind(1);
    group.nodes[2].faults.toggle_network();
    group.start([1]).await;

    group.until_status(1, "waiting", |status| status.waiting_for == [ReplicaId(0)]).await;
    sleep(A_WHILE).await;
    assert!(!group.status(1).serving && !group.status(2).serving);
    group.start([0]).await;
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn with_one_of_five_down_another_rejoins_through_the_leader() {
    let mut group = Group::serving(5).await;
    group.write(0, 1, 0..5).await;
    group.kill([3, 4]).await;
    group.wipe(3);
    group.start([3]).await;
    group.until_status(3, "serving", |status| status.serving).await;
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn a_group_that_lost_most_of_its_disks_waits_for_an_operator() {
    let mut group = Group::serving(3).await;
    group.write(0, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
    group.kill(group.all()).await;
    group.wipe(1);
    group.wipe(2);
    group.start(group.all()).await;
    sleep(A_WHILE).await;
    assert!(group.all().all(|id| group.status(id).leader.is_none()));

    group.kill(group.all()).await;
    group.nodes.iter_mut().for_each(|node| node.config.unsafe_skip_restart_barrier = true);
    group.start([0, 1]).await;
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn a_group_of_one_refuses_to_start_from_a_damaged_disk() {
    let harms: [fn(&Group); 4] = [
        |group| group.wipe(0),
        |group| flip(&group.files(0, "checkpoint")[0], 50),
        |group| group.files(0, "checkpoint-").iter().for_each(|layer| flip(layer, 15)),
        |group| flip(&group.files(0, "log-")[0], 20),
    ];
    let mut group = Group::serving(1).await;
    let written = write_past_a_purge(&group, 0, 0).await;
    group.kill([0]).await;
    group.back_up(0);
    for harm in harms {
        harm(&group);
        let files = group.files(0, "");
        assert!(matches!(group.try_start(0).await, Err(Error::BeyondRepair(_))));
        assert_eq!(group.files(0, ""), files, "what is left is evidence");
        group.rewind(0);
    }
    group.start([0]).await;
    group.expect(&[(1, written)]).await;
}

#[tokio::test]
async fn a_replica_whose_results_differ_stops_and_returns_with_the_majoritys() {
    let mut group = Group::serving(3).await;
    group.nodes[0].glitch.store(true, Relaxed);
    group.write(1, 1, 0..5).await;
    assert!(matches!(soon("a failure", group.replica(0).failed()).await, Error::Diverged(_)));
    group.kill([0]).await;
    let old_log = group.files(0, "log-");
    group.start([0]).await;
    assert!(old_log.iter().all(|file| !file.exists()));
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn a_replica_that_was_cut_off_for_long_is_sent_a_checkpoint_and_its_lanes_carry_on() {
    let group = Group::serving(3).await;
    let (leader, follower) = (group.leader().await, group.follower().await);
    group.nodes[follower].faults.toggle_network();
    let mut lane = group.replica(follower).lane();
    lane.propose(command(2, 0)).unwrap();
    let written = write_past_a_purge(&group, leader, 0).await;
    group.nodes[follower].faults.toggle_network();
    group.until_status(follower, "serving", |status| status.serving).await;
    // It may be applied before the checkpoint is made, and then its output is lost.
    assert!(matches!(soon("an outcome", lane.next()).await, Ok(0) | Err(Broken)));
    group.expect(&[(1, written), (2, 1)]).await;
}

#[tokio::test]
async fn a_folder_of_another_version_is_refused_and_not_taken_for_damage() {
    let mut group = Group::created(3).await;
    let ours = group.files(0, "format-").remove(0);
    std::fs::rename(&ours, ours.with_file_name("format-99")).unwrap();
    std::fs::write(&group.files(0, "log-")[0], "what a later version writes").unwrap();
    let files = group.files(0, "");
    assert!(matches!(group.try_start(0).await, Err(Error::Format { .. })));
    assert_eq!(group.files(0, ""), files);
}
