//! A newest disk that is put back into a group which was restored with its machines.

use std::{fs, sync::atomic::Ordering::Relaxed};

use meterline_protocol::Awaited;
use tokio::time::{sleep, timeout};

use crate::{
    harness::{A_WHILE, Group, PROMISED, until},
    restart::{save_watermark, stopped_with_backups},
};

/// Whether replica 0 waits with that disk, once the restored group has confirmed so many commands.
async fn is_spared_after(commands: u32) -> bool {
    is_spared(0, commands).await
}

/// The same, if the disk has at least so many commands that were `lost`.
async fn is_spared(lost: u32, commands: u32) -> bool {
    let mut group = stopped_with_backups(3, false).await;
    group.all().for_each(|id| group.back_up(id));
    let snapshots = Vec::from_iter(group.all().map(|id| (id, save_watermark(&group, id))));
    group = group.started().await;
    let folder = group.nodes[0].folder.clone();
    group.write(0, 3, 0..lost).await;
    // The note may lag, so its first change need not name one of these commands.
    let (mut notes, mut count) = (Vec::new(), 5);
    until("a milestone", async || {
        group.write(0, 1, count..count + 1).await;
        count += 1;
        notes.push(fs::read(folder.join("milestone")).unwrap_or_default());
        notes.dedup();
        (notes.len() > 3).then_some(())
    })
    .await;
    group.kill(group.all()).await;
    let (kept, put_machine_back) = (folder.with_extension("kept"), save_watermark(&group, 0));
    group.all().for_each(|id| group.lose_memory(id));
    fs::rename(&folder, &kept).unwrap();
    fs::create_dir(&folder).unwrap();
    for (id, put_back) in snapshots {
        group.rewind(id);
        put_back();
    }
    for _ in 0..4 {
        // Each election makes the old log seem later.
        group.kill(group.all()).await;
        group = group.started().await;
    }
    group.write(1, 2, 0..commands).await;

    group.kill([0]).await;
    group.lose_memory(0);
    fs::remove_dir_all(&folder).unwrap();
    fs::rename(&kept, &folder).unwrap();
    put_machine_back();
    group.start([0]).await;
    let waits = until("its decision", async || {
        let status = group.status(0);
        let waits = status.awaited == Some(Awaited::Operator);
        let has_given_up = !group.files(0, "diverged").is_empty();
        (waits || has_given_up || status.leader.is_some()).then_some(waits)
    })
    .await;
    sleep(A_WHILE).await;
    waits && group.files(0, "diverged").is_empty()
}

#[tokio::test]
async fn a_disk_with_commands_that_its_group_has_lost_does_not_join_it() {
    assert!(is_spared_after(0).await);
}

#[tokio::test]
async fn nor_does_it_once_that_group_has_confirmed_a_few_more() {
    assert!(is_spared_after(30).await);
}

#[tokio::test]
async fn nor_does_it_once_that_group_has_purged_its_log() {
    assert!(is_spared_after(2000).await);
}

#[tokio::test]
async fn nor_is_its_checkpoint_taken_for_a_wrong_result() {
    assert!(is_spared(400, 800).await);
}

#[tokio::test]
async fn a_milestone_is_made_durable() {
    let group = Group::keeping_its_log(3).await;
    let (node, mut count) = (&group.nodes[0], 0);
    *node.faults.last_synced.lock() = Some(Vec::new());
    let is_synced = async || {
        let note = fs::read(node.folder.join("milestone")).ok().filter(|it| !it.is_empty())?;
        (*node.faults.last_synced.lock() == Some(note)).then_some(())
    };
    // Only the last sync is seen, and that may be the log's.
    until("a synced milestone", async || {
        group.write(0, 1, count..count + 1).await;
        count += 1;
        timeout(2 * A_WHILE, until("its sync", is_synced)).await.ok()
    })
    .await;
}

#[tokio::test]
async fn a_restored_replica_that_kept_running_does_not_overwrite_machines_that_were_left_on() {
    let mut group = stopped_with_backups(3, false).await;
    let kept = |group: &Group, id: usize| group.nodes[id].folder.with_extension("kept");
    for id in group.all() {
        fs::rename(&group.nodes[id].folder, kept(&group, id)).unwrap();
        fs::create_dir(&group.nodes[id].folder).unwrap();
        group.rewind(id);
        group.nodes[id].faults.machine.store(1, Relaxed);
        group.nodes[id].config.unsafe_skip_restart_barrier = true;
    }
    for _ in 0..4 {
        group.kill(group.all()).await;
        group = group.started().await;
        group.nodes.iter_mut().for_each(|it| it.config.unsafe_skip_restart_barrier = false);
    }
    let leader = group.leader().await;
    let two = [(leader + 1) % 3, (leader + 2) % 3];
    group.nodes[leader].faults.toggle_network();
    group.kill(two).await;
    for id in two {
        fs::remove_dir_all(&group.nodes[id].folder).unwrap();
        fs::rename(kept(&group, id), &group.nodes[id].folder).unwrap();
        group.nodes[id].faults.machine.store(0, Relaxed);
    }
    group.start(two).await;
    group.write(two[0], 1, 5..6).await;
    group.nodes[leader].faults.toggle_network();
    sleep(3 * A_WHILE).await;
    for id in two {
        let read = timeout(PROMISED, group.replica(id).read(|tape| tape.of(1).len())).await;
        assert_eq!(read, Ok(Ok(6)));
    }
}
