//! Folders that look sound, and are not what the replica last wrote.

use std::{fs, path::PathBuf, sync::atomic::Ordering::Relaxed};

use meterline_host::keyfile;
use meterline_replica::Error;
use tokio::time::{sleep, timeout};

use crate::{
    harness::{A_WHILE, Group, until},
    machine::{Tape, command},
    repair::write_past_a_purge,
};

fn contents(group: &Group, id: usize) -> Vec<(PathBuf, Vec<u8>)> {
    group.files(id, "").into_iter().map(|file| (file.clone(), fs::read(file).unwrap())).collect()
}

/// Starts a replica that must refuse its folder and leave it as it was.
async fn refusal(group: &mut Group, id: usize) -> Error {
    let before = contents(group, id);
    let error = group.try_start(id).await.expect_err("it started");
    assert!(contents(group, id) == before, "the folder was changed");
    error
}

fn fill(group: &Group, id: usize, files: Vec<PathBuf>) {
    group.wipe(id);
    for file in files {
        fs::copy(&file, group.nodes[id].folder.join(file.file_name().unwrap())).unwrap();
    }
}

#[tokio::test]
async fn a_replica_refuses_every_folder_but_its_own() {
    let mut namesake = Group::serving(3).await;
    namesake.write(0, 1, 0..9).await;
    namesake.kill(namesake.all()).await;
    let mut group = Group::serving(3).await;
    group.write(0, 2, 0..5).await;
    group.kill(group.all()).await;
    group.back_up(0);
    let ours = group.files(0, "replica-").remove(0);
    let is_wrong = |error: Error| {
        let says_which = error.to_string().contains(ours.file_name().unwrap().to_str().unwrap());
        matches!(error, Error::WrongFolder { .. }) && says_which
    };

    fill(&group, 0, namesake.files(0, ""));
    assert!(is_wrong(refusal(&mut group, 0).await), "a group of the same name, with other keys");
    fill(&group, 0, group.files(1, ""));
    assert!(is_wrong(refusal(&mut group, 0).await), "another member of the same group");

    group.rewind(0);
    let name = std::mem::replace(&mut group.nodes[0].config.group, "another".into());
    assert!(is_wrong(refusal(&mut group, 0).await), "another group with the same keys");
    group.nodes[0].config.group = name;

    fs::remove_file(&ours).unwrap();
    assert!(matches!(refusal(&mut group, 0).await, Error::UnmarkedFolder { .. }));
    fs::write(&ours, []).unwrap();
    group.started().await.expect(&[(2, 5)]).await;
}

#[tokio::test]
async fn a_peer_of_another_group_is_not_followed_though_it_has_a_members_key() {
    let mut group = Group::serving(3).await;
    group.write(0, 1, 0..5).await;
    group.kill([0]).await;
    group.wipe(0);
    group.nodes[0].config.group = "another".into();
    group.start([0]).await;
    group.write(1, 1, 5..10).await;
    sleep(A_WHILE).await;
    let status = group.status(0);
    assert_eq!((status.leader, status.applied), (None, 0));
}

#[tokio::test]
async fn one_member_can_be_given_a_new_key_and_an_empty_folder() {
    let mut group = Group::serving(3).await;
    group.write(0, 1, 0..5).await;
    group.kill(group.all()).await;
    let key = keyfile::generate();
    group.nodes.iter_mut().for_each(|node| node.config.members[0].key = key.public());
    group.nodes[0].key = key;
    group.wipe(0);
    group.started().await.expect(&[(1, 5)]).await;
}

/// Writes until every log has been purged, and then turns checkpoints off. Returns the count.
async fn write_a_last_checkpoint(group: &mut Group) -> u32 {
    let mut written = 0;
    for id in group.all() {
        written = write_past_a_purge(group, id, written).await;
    }
    group.expect(&[(1, written)]).await;
    group.kill(group.all()).await;
    group.nodes.iter_mut().for_each(|node| node.config.tuning.checkpoint_floor_bytes = 1 << 40);
    group.start(group.all()).await;
    group.expect(&[(1, written)]).await;
    written
}

/// A start that gets nowhere leaves a segment without entries. Then all older segments go missing.
async fn lose_all_but_the_newest_segment(group: &mut Group, id: usize) {
    group.kill([id]).await;
    let faults = group.nodes[id].faults.clone();
    faults.hung_raft_thread.store(true, Relaxed);
    group.start([id]).await;
    // Raft has not begun, and the first thing that it stores will stop it.
    faults.failing_sync.store(true, Relaxed);
    tokio::join!(biased; group.kill([id]), async { faults.hung_raft_thread.store(false, Relaxed) });
    faults.failing_sync.store(false, Relaxed);
    let mut segments = group.files(id, "log-");
    segments.retain(|file| fs::metadata(file).unwrap().len() > 0);
    segments.pop();
    segments.iter().for_each(|file| fs::remove_file(file).unwrap());
}

#[tokio::test]
async fn a_group_of_one_refuses_to_start_without_its_oldest_segments() {
    let mut group = Group::serving(1).await;
    let written = write_a_last_checkpoint(&mut group).await;
    group.write(0, 1, written..written + 5).await;
    lose_all_but_the_newest_segment(&mut group, 0).await;
    assert!(matches!(refusal(&mut group, 0).await, Error::BeyondRepair(_)));
}

#[tokio::test]
async fn the_witness_does_not_vouch_for_a_log_that_has_lost_its_oldest_segments() {
    let mut group = Group::serving(3).await;
    let written = write_a_last_checkpoint(&mut group).await;
    let informed = group.leader().await;
    let (harmed, lagging) = ((informed + 1) % 3, (informed + 2) % 3);
    group.until_status(harmed, "serving", |status| status.serving).await;
    group.until_status(lagging, "serving", |status| status.serving).await;
    sleep(A_WHILE / 2).await;
    group.kill([lagging]).await;
    group.write(informed, 1, written..written + 5).await;
    group.kill([informed]).await;
    lose_all_but_the_newest_segment(&mut group, harmed).await;
    group.start([harmed, lagging]).await;

    let count = |tape: &Tape| tape.of(1).len() as u32;
    let read = timeout(2 * A_WHILE, group.replica(lagging).read(count)).await;
    assert!(read.is_err(), "{} commands were confirmed, and the group has {read:?}", written + 5);
    group.start([informed]).await;
    group.expect(&[(1, written + 5)]).await;
}

#[tokio::test]
async fn a_group_of_one_refuses_to_start_without_its_newest_segments() {
    let mut group = Group::keeping_its_log(1).await;
    group.kill([0]).await;
    let mut older = group.files(0, "log-");
    group.start([0]).await;
    group.write(0, 1, 0..5).await;
    group.kill([0]).await;
    older.retain(|file| file.exists());
    let newer = group.files(0, "log-").into_iter().filter(|file| !older.contains(file));
    newer.for_each(|file| fs::remove_file(file).unwrap());
    assert!(matches!(refusal(&mut group, 0).await, Error::BeyondRepair(_)));
}

#[tokio::test]
async fn a_newest_segment_that_was_emptied_or_overwritten_does_not_pass_for_unused() {
    for (size, contents) in [(1, &[][..]), (1, &[0x5a; 4096]), (3, &[])] {
        let mut group = Group::keeping_its_log(size).await;
        group.write(0, 1, 0..5).await;
        group.expect(&[(1, 5)]).await;
        group.kill(group.all()).await;
        for id in group.all() {
            group.lose_memory(id);
            let is_used = |file: &PathBuf| fs::metadata(file).unwrap().len() > 0;
            let newest = group.files(id, "log-").into_iter().rfind(is_used).unwrap();
            fs::write(newest, contents).unwrap();
            if size == 1 {
                assert!(matches!(refusal(&mut group, id).await, Error::BeyondRepair(_)));
            } else {
                group.start([id]).await;
                assert_eq!(group.files(id, "lost-data").len(), 1);
            }
        }
    }
}

#[tokio::test]
async fn a_group_of_one_notices_damage_to_its_last_commit_after_a_loss_of_power() {
    let mut group = Group::keeping_its_log(1).await;
    *group.nodes[0].faults.last_synced.lock() = Some(Vec::new());
    group.write(0, 0xfeed_beef, 0..1).await;
    let mut durable = group.nodes[0].faults.last_synced.lock().take().unwrap();
    group.kill([0]).await;
    group.lose_memory(0);

    let find = |bytes: &[u8]| memchr::memmem::find(bytes, &command(0xfeed_beef, 0));
    let mut segments = group.files(0, "log-").into_iter();
    let segment = segments.find(|file| find(&fs::read(file).unwrap()).is_some()).unwrap();
    let offset = find(&durable).unwrap();
    durable[offset] ^= 1;
    fs::write(segment, durable).unwrap();
    assert!(matches!(refusal(&mut group, 0).await, Error::BeyondRepair(_)));
}

#[tokio::test]
async fn the_scrub_replaces_a_file_that_was_removed_under_a_running_replica() {
    for prefix in ["checkpoint-", "checkpoint", "log-"] {
        let mut group = Group::serving(1).await;
        group.nodes[0].config.tuning.scrub_interval_ms = 100;
        let written = write_a_last_checkpoint(&mut group).await;
        let manifest = group.files(0, "checkpoint").remove(0);
        let (before, oldest_log) = (fs::read(&manifest).unwrap(), group.files(0, "log-").remove(0));
        let removed = match prefix {
            // A gap is the worst: a start would lose all that follows it.
            "log-" => group.files(0, prefix).remove(1),
            _ => group.files(0, prefix).remove(0),
        };
        fs::remove_file(removed).unwrap();
        let is_rewritten = || fs::read(&manifest).is_ok_and(|now| now != before);
        let is_repaired = || is_rewritten() && (prefix != "log-" || !oldest_log.exists());
        until(prefix, async || is_repaired().then_some(())).await;
        group.kill([0]).await;
        group.start([0]).await;
        group.expect(&[(1, written)]).await;
    }
}

#[tokio::test]
async fn a_running_replica_makes_its_empty_files_again_if_they_are_removed() {
    for (prefix, scrub_interval_ms) in [("log-", 3_600_000), ("replica-", 100), ("format-", 100)] {
        let mut group = Group::created(1).await;
        group.nodes[0].config.tuning.scrub_interval_ms = scrub_interval_ms;
        group.nodes[0].config.tuning.checkpoint_floor_bytes = 1 << 40;
        let mut group = group.started().await;
        let is_empty = |file: &PathBuf| fs::read(file).unwrap().is_empty();
        let file = until(prefix, async || group.files(0, prefix).pop().filter(is_empty)).await;
        fs::remove_file(&file).unwrap();
        // Enough to fill a log file.
        group.write(0, 1, 0..300).await;
        until(prefix, async || file.exists().then_some(())).await;
        group.kill([0]).await;
        group.start([0]).await;
        group.expect(&[(1, 300)]).await;
    }
}

#[tokio::test]
async fn a_start_that_cannot_listen_adds_no_file() {
    let mut group = Group::created(1).await;
    let _taken = std::net::TcpListener::bind(&group.nodes[0].config.listen).unwrap();
    assert!(matches!(refusal(&mut group, 0).await, Error::Listen(_)));
}

#[tokio::test]
async fn the_spare_files_of_an_earlier_run_are_removed() {
    let group = Group::created(1).await;
    for number in 0..3 {
        fs::write(group.nodes[0].folder.join(format!("spare-{number}")), [1]).unwrap();
    }
    let group = group.started().await;
    until("their removal", async || group.files(0, "spare-").is_empty().then_some(())).await;
}

#[tokio::test]
async fn a_running_replica_does_without_a_spare_file_that_was_removed() {
    let mut group = Group::serving(1).await;
    let mut written = 0;
    let mut removed = 0;
    while removed == 0 {
        written = write_past_a_purge(&group, 0, written).await;
        removed = group.files(0, "spare-").iter().flat_map(fs::remove_file).count();
    }
    for _ in 0..2 {
        written = write_past_a_purge(&group, 0, written).await;
    }
    group.kill([0]).await;
    group.start([0]).await;
    group.expect(&[(1, written)]).await;
}

#[tokio::test]
async fn a_running_replica_purges_a_log_file_that_was_removed_before_the_scrub_noticed() {
    let mut group = Group::serving(1).await;
    fs::remove_file(&group.files(0, "log-")[0]).unwrap();
    let written = write_past_a_purge(&group, 0, 0).await;
    group.kill([0]).await;
    group.start([0]).await;
    group.expect(&[(1, written)]).await;
}
