//! Layers that a start does not read, and that a machine cannot repair from its memory.

use std::{fs, path::PathBuf};

use meterline_replica::Error;

use crate::{
    harness::{Group, soon, until},
    machine::{ARCHIVE_BYTES, ARCHIVING_WRITER},
    repair::{flip, write_past_a_purge},
};

/// Replica 0 has started with damage in such a layer. Returns the count of commands.
async fn started_with_damage(size: u8) -> (Group, u32) {
    let mut group = Group::serving(size).await;
    group.write(0, ARCHIVING_WRITER, 0..1).await;
    let mut written = 0;
    while group.all().any(|id| !group.nodes[id].folder.join("checkpoint").exists()) {
        written = write_past_a_purge(&group, 0, written).await;
    }
    group.kill([0]).await;
    let is_archive = |file: &&PathBuf| fs::metadata(file).unwrap().len() > ARCHIVE_BYTES as u64;
    group.files(0, "checkpoint-").iter().filter(is_archive).for_each(|file| flip(file, 100));
    group.start([0]).await;
    (group, written)
}

#[tokio::test]
async fn damage_is_found_after_the_start_and_the_peers_repair_it_at_the_next() {
    let (mut group, written) = started_with_damage(3).await;
    assert!(matches!(soon("a stop", group.replica(0).failed()).await, Error::Damaged(_)));
    group.kill([0]).await;
    assert!(group.files(0, "damaged-").is_empty());

    group.nodes[0].faults.toggle_network();
    group.start([0]).await;
    assert!(!group.files(0, "damaged-").is_empty());
    group.nodes[0].faults.toggle_network();
    group.expect(&[(1, written)]).await;
}

#[tokio::test]
async fn a_group_of_one_goes_on_and_keeps_the_damaged_file() {
    let (mut group, written) = started_with_damage(1).await;
    until("a new checkpoint", async || group.files(0, "kept-checkpoint-").pop()).await;
    group.kill([0]).await;
    group.start([0]).await;
    group.expect(&[(1, written)]).await;
    assert_eq!(group.files(0, "kept-").len(), 1);
}
