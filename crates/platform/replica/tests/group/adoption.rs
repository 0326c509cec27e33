//! Disks for which their machines do not vouch.

use std::sync::atomic::Ordering::Relaxed;

use meterline_protocol::Awaited;
use meterline_replica::{Error, Refusal, admin::Command};

use crate::{
    harness::{Group, free_address},
    membership::{ask, assert_unanswered},
    restart::{save_watermark, stopped_with_backups},
};

async fn start_on(group: &mut Group, machine: u8) {
    group.kill(group.all()).await;
    group.nodes.iter().for_each(|node| node.faults.machine.store(machine.into(), Relaxed));
    group.start(group.all()).await;
}

async fn until_all_await_their_operator(group: &Group) {
    for id in group.all() {
        group.until_status(id, "a stop", |status| status.awaited == Some(Awaited::Operator)).await;
    }
}

/// The command that adopts a replica's disk for its present start.
async fn adoption(group: &Group, id: usize) -> Command {
    match ask(group, id, &Command::Adopt { start: None }).await {
        Err(Refusal::NameTheStart { start, .. }) => Command::Adopt { start: Some(start) },
        other => panic!("replica {id} needs no adoption: {other:?}"),
    }
}

async fn adopt(group: &Group, id: usize) {
    ask(group, id, &adoption(group, id).await).await.unwrap();
}

#[tokio::test]
async fn a_group_that_has_moved_serves_once_a_majority_is_adopted_for_that_start() {
    for size in [1, 3] {
        let mut group = stopped_with_backups(size, false).await;
        start_on(&mut group, 1).await;
        let earlier = adoption(&group, 0).await;
        start_on(&mut group, 1).await;
        assert!(matches!(ask(&group, 0, &earlier).await, Err(Refusal::NameTheStart { .. })));
        for id in 0..=usize::from(size / 2) {
            assert_unanswered(&group, 0).await;
            until_all_await_their_operator(&group).await;
            adopt(&group, id).await;
        }
        group.expect(&[(1, 5)]).await;
        for id in group.all() {
            group.until_status(id, "serving", |status| status.serving).await;
        }
        group.kill(group.all()).await;
        group.all().for_each(|id| group.lose_memory(id));
        group.started().await.expect(&[(1, 5)]).await;
    }
}

#[tokio::test]
async fn a_machine_does_not_vouch_for_a_copy_from_after_its_replica_left_it() {
    let mut group = stopped_with_backups(1, false).await;
    start_on(&mut group, 1).await;
    adopt(&group, 0).await;
    group.write(0, 1, 5..6).await;
    group.kill([0]).await;
    group.back_up(0);
    group.start([0]).await;
    group.write(0, 1, 6..7).await;
    group.kill([0]).await;
    group.rewind(0);
    start_on(&mut group, 0).await;
    until_all_await_their_operator(&group).await;
}

#[tokio::test]
async fn an_old_disk_is_not_hidden_by_a_new_address() {
    let mut group = stopped_with_backups(1, false).await;
    group.nodes[0].config.listen = free_address();
    group = group.started().await;
    group.kill([0]).await;
    group.rewind(0);
    group.nodes[0].config.listen = free_address();
    assert!(matches!(group.try_start(0).await, Err(Error::BeyondRepair(_))));
}

#[tokio::test]
async fn an_old_disk_is_not_hidden_by_the_log_files_of_futile_starts_elsewhere() {
    let mut group = stopped_with_backups(1, false).await;
    group.rewind(0);
    for _ in 0..4 {
        start_on(&mut group, 1).await;
    }
    group.kill([0]).await;
    group.nodes[0].faults.machine.store(0, Relaxed);
    assert!(matches!(group.try_start(0).await, Err(Error::BeyondRepair(_))));
}

#[tokio::test]
async fn a_disk_that_is_known_to_be_old_is_not_adopted() {
    let mut group = stopped_with_backups(3, false).await;
    group.rewind(0);
    group.start([0]).await;
    assert_eq!(ask(&group, 0, &Command::Adopt { start: None }).await, Err(Refusal::LostData));
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/hub-restored-with-its-machines.md"]
async fn a_group_that_is_restored_with_its_machines_does_not_serve() {
    let mut group = stopped_with_backups(3, false).await;
    group.all().for_each(|id| group.back_up(id));
    let snapshots = Vec::from_iter(group.all().map(|id| (id, save_watermark(&group, id))));
    group = group.started().await;
    group.write(0, 1, 5..10).await;
    group.kill(group.all()).await;
    for (id, put_back) in snapshots {
        group.rewind(id);
        group.lose_memory(id);
        put_back();
    }
    group.start(group.all()).await;
    assert_unanswered(&group, 0).await;
}
