//! When the files that recovery has set aside are removed, and when they are kept.

use tokio::time::sleep;

use crate::{
    harness::{A_WHILE, Group, until},
    repair::flip,
    restart::save_watermark,
};

async fn group_with_commands(size: u8) -> Group {
    let group = Group::keeping_its_log(size).await;
    group.write(0, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
    group
}

/// Damages a replica's log, and waits until its peers have repaired it.
async fn damage_and_repair(group: &mut Group, id: usize) {
    group.kill([id]).await;
    flip(&group.files(id, "log-")[0], 20);
    group.start([id]).await;
    group.until_status(id, "serving", |status| status.serving).await;
}

async fn until_none_is_quarantined(group: &Group, id: usize) {
    until("a clean folder", async || group.files(id, "damaged-").is_empty().then_some(())).await;
}

#[tokio::test]
async fn damaged_files_stay_while_a_peer_is_away_even_across_a_restart() {
    let mut group = group_with_commands(5).await;
    group.kill([4]).await;
    damage_and_repair(&mut group, 0).await;
    group.kill([0]).await;
    group.start([0]).await;
    sleep(A_WHILE).await;
    assert!(!group.files(0, "damaged-1-log-").is_empty());

    group.start([4]).await;
    until_none_is_quarantined(&group, 0).await;
    assert!(group.files(0, "kept-").is_empty());
}

#[tokio::test]
async fn an_override_keeps_the_files_of_its_own_time_and_no_later_ones() {
    let mut group = group_with_commands(3).await;
    group.nodes[1].config.unsafe_skip_restart_barrier = true;
    damage_and_repair(&mut group, 1).await;
    group.nodes[1].config.unsafe_skip_restart_barrier = false;
    let kept = group.files(1, "kept-");
    assert!(!kept.is_empty());

    for _ in 0..2 {
        group.expect(&[(1, 5)]).await;
        damage_and_repair(&mut group, 1).await;
        until_none_is_quarantined(&group, 1).await;
        assert_eq!(group.files(1, "kept-"), kept);
    }
}

/// Machines that are restored whole cannot see that an old disk has lost anything, so the group goes on without an operator.
#[tokio::test]
async fn damaged_files_are_kept_if_the_peers_disks_may_be_old() {
    let group = Group::created(3).await;
    group.back_up(0);
    group.back_up(1);
    let snapshots = [0, 1].map(|id| (id, save_watermark(&group, id)));
    let mut group = group.started().await;
    group.write(2, 1, 0..5).await;
    group.kill(group.all()).await;
    for (id, put_back) in snapshots {
        group.rewind(id);
        group.lose_memory(id);
        put_back();
    }
    flip(&group.files(2, "log-")[0], 20);
    let last_copy = std::fs::read(&group.files(2, "log-")[0]).unwrap();

    let group = group.started().await;
    until_none_is_quarantined(&group, 2).await;
    let kept = group.files(2, "kept-damaged-1-log-");
    assert!(kept.iter().any(|file| std::fs::read(file).unwrap() == last_copy));
}
