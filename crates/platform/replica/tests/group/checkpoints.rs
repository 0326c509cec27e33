//! Layers, their transfer, and the scrub.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::atomic::Ordering::Relaxed,
};

use meterline_replica::Error;
use tokio::time::timeout;

use crate::{
    harness::{Group, PROMISED, Writer, until},
    machine::{BULKY_WRITER, URGENT_WRITER, command},
    repair::{flip, write_past_a_purge},
};

fn layers(group: &Group, id: usize) -> Vec<PathBuf> {
    group.files(id, "checkpoint-")
}

fn size(file: &Path) -> u64 {
    fs::metadata(file).map_or(0, |metadata| metadata.len())
}

/// Writes until every replica's checkpoint has several layers. Returns the count of commands.
async fn write_layers(group: &Group) -> u32 {
    let mut written = 0;
    while group.all().any(|id| layers(group, id).len() < 3) {
        written = write_past_a_purge(group, 0, written).await;
    }
    written
}

#[tokio::test]
async fn old_layers_are_kept_and_replaced_ones_are_removed() {
    let mut group = Group::serving(1).await;
    let mut written = write_layers(&group).await;
    let early = layers(&group, 0);
    for _ in 0..2 {
        for _ in 0..4 {
            written = write_past_a_purge(&group, 0, written).await;
        }
        until("removals", async || (layers(&group, 0).len() == 4).then_some(())).await;
        assert!(early.iter().filter(|layer| layer.exists()).count() >= 2);
        group.kill([0]).await;
        group.start([0]).await;
        group.expect(&[(1, written)]).await;
    }
}

#[tokio::test]
async fn an_urgent_checkpoint_is_not_paced() {
    let mut group = Group::created(1).await;
    group.nodes[0].config.tuning.checkpoint_bytes_per_s = 1;
    let group = group.started().await;
    group.write(0, URGENT_WRITER, 0..1).await;
    group.write(0, BULKY_WRITER, 0..30).await;
    write_past_a_purge(&group, 0, 0).await;
    assert!(layers(&group, 0).iter().any(|layer| size(layer) > 8 << 20));
}

#[tokio::test]
async fn any_harm_to_any_layer_is_found_at_a_start_and_nothing_is_removed() {
    let harms: [fn(&Path); 4] = [
        |layer| flip(layer, 2),
        |layer| flip(layer, size(layer) as usize - 1),
        |layer| File::options().write(true).open(layer).unwrap().set_len(size(layer) - 1).unwrap(),
        |layer| fs::remove_file(layer).unwrap(),
    ];
    let mut group = Group::serving(1).await;
    let written = write_layers(&group).await;
    // This start clears away any layer that the kill left unlisted, and it makes no checkpoint.
    group.kill([0]).await;
    group.nodes[0].config.tuning.checkpoint_floor_bytes = 1 << 40;
    group.start([0]).await;
    group.kill([0]).await;
    group.back_up(0);
    for layer in layers(&group, 0) {
        for harm in harms {
            harm(&layer);
            let files = group.files(0, "");
            assert!(matches!(group.try_start(0).await, Err(Error::BeyondRepair(_))));
            assert_eq!(group.files(0, ""), files);
            group.rewind(0);
        }
    }
    group.start([0]).await;
    group.expect(&[(1, written)]).await;
}

/// Without a manifest or a log, the layers look like the litter of an interrupted checkpoint.
#[tokio::test]
async fn layers_that_are_all_that_is_left_are_set_aside() {
    let mut group = Group::serving(3).await;
    let written = write_layers(&group).await;
    group.kill([0]).await;
    let contents = Vec::from_iter(layers(&group, 0).iter().map(|layer| fs::read(layer).unwrap()));
    fs::remove_file(group.nodes[0].folder.join("checkpoint")).unwrap();
    group.files(0, "log-").iter().for_each(|file| fs::remove_file(file).unwrap());
    group.nodes[0].faults.toggle_network();
    group.start([0]).await;
    let set_aside = group.files(0, "damaged-1-checkpoint-");
    assert_eq!(Vec::from_iter(set_aside.iter().map(|file| fs::read(file).unwrap())), contents);
    group.nodes[0].faults.toggle_network();
    group.expect(&[(1, written)]).await;
}

/// The oldest comes first. Only a repair replaces it, whereas any checkpoint may replace the newest.
/// Names are random, so they go by the label that follows the first record's length and checksum.
fn layers_by_age(group: &Group, id: usize) -> BTreeMap<u64, PathBuf> {
    let labelled = layers(group, id).into_iter().filter_map(|layer| {
        let label = u64::from_le_bytes(*fs::read(&layer).ok()?.get(8..)?.first_chunk()?);
        Some((label, layer))
    });
    labelled.collect()
}

/// All replicas rot at once, so only their memory can repair them.
#[tokio::test]
async fn the_scrub_repairs_rot_on_every_replica_before_a_restart_needs_the_file() {
    let victims: [fn(&Group, usize) -> PathBuf; 5] = [
        |group, id| group.files(id, "checkpoint").remove(0),
        |group, id| layers_by_age(group, id).pop_last().unwrap().1,
        |group, id| layers_by_age(group, id).pop_first().unwrap().1,
        |group, id| group.files(id, "log-").remove(0),
        |group, id| group.files(id, "log-").into_iter().rfind(|file| is_begun(file)).unwrap(),
    ];
    let mut group = Group::serving(3).await;
    let written = write_layers(&group).await;
    group.kill(group.all()).await;
    for node in &mut group.nodes {
        node.config.tuning.scrub_interval_ms = 100;
        node.config.tuning.checkpoint_floor_bytes = 1 << 40;
    }
    for victim in victims {
        group = group.started().await;
        for id in group.all() {
            let file = victim(&group, id);
            File::options().write(true).open(&file).unwrap().write_all_at(ROT, 4).unwrap();
            until("a repair", async || (!has_rot(&group, id)).then_some(())).await;
        }
        group.kill(group.all()).await;
        assert!(group.all().all(|id| group.files(id, "damaged-").is_empty()));
    }
    let group = group.started().await;
    group.expect(&[(1, written)]).await;
    assert!(group.all().all(|id| group.files(id, "kept-").is_empty()));
}

/// Replica 0 is down, and can catch up only from a checkpoint. Returns the count of commands.
async fn with_one_far_behind(mut group: Group) -> (Group, u32) {
    group.expect(&[]).await;
    group.kill([0]).await;
    let written = write_past_a_purge(&group, 1, 0).await;
    group.kill([1, 2]).await;
    group.nodes[1].config.tuning.checkpoint_floor_bytes = 1 << 40;
    (group, written)
}

#[tokio::test]
async fn a_transfer_is_not_timed_out_while_one_chunk_is_slow_to_arrive() {
    let group = Group::serving(3).await;
    group.write(1, BULKY_WRITER, 0..1).await;
    let (mut group, written) = with_one_far_behind(group).await;
    // The first chunk takes at least 6 s.
    group.nodes[1].config.tuning.streams = 2;
    group.nodes[1].faults.bulk_bytes_per_s.store(50_000, Relaxed);
    group.start([1, 0]).await;
    until("a checkpoint", async || group.files(0, "checkpoint-").pop()).await;
    group.nodes[1].faults.bulk_bytes_per_s.store(0, Relaxed);
    group.expect(&[(1, written), (BULKY_WRITER, 1)]).await;
}

fn rot_layers(group: &Group, id: usize) {
    for layer in layers(group, id) {
        File::options().write(true).open(&layer).unwrap().write_all_at(ROT, 4).unwrap();
    }
}

#[tokio::test]
async fn a_restarted_leader_repairs_the_checkpoint_that_its_only_peer_needs() {
    let (mut group, written) = with_one_far_behind(Group::serving(3).await).await;
    group.start([1]).await;
    rot_layers(&group, 1);
    group.start([0]).await;
    group.expect(&[(1, written)]).await;
}

#[tokio::test]
async fn a_leader_with_unconfirmed_results_repairs_the_checkpoint_that_its_only_peer_needs() {
    harm_a_leader_with_unconfirmed_results(Group::serving(3).await, rot_layers).await;
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/repair-waits-for-a-majority.md"]
async fn a_leader_with_unconfirmed_results_goes_on_although_its_layers_are_wiped() {
    let group = Group::serving(3).await;
    group.write(1, BULKY_WRITER, 0..1).await;
    harm_a_leader_with_unconfirmed_results(group, |group, id| {
        layers(group, id).iter().for_each(|layer| fs::write(layer, []).unwrap());
    })
    .await;
}

async fn harm_a_leader_with_unconfirmed_results(group: Group, harm: fn(&Group, usize)) {
    let (mut group, written) = with_one_far_behind(group).await;
    group.start([1, 2]).await;
    group.expect(&[(1, written)]).await;
    // Replica 2 stores one more command, and stops before it has applied it.
    group.nodes[2].apply_ms.store(2000, Relaxed);
    group.write_unanswered(1, 1, written..written + 1).await;
    group.nodes[2].faults.toggle_network();
    group.kill([2]).await;
    harm(&group, 1);
    group.start([0]).await;
    let answer = timeout(PROMISED, group.replica(1).propose(command(2, 0))).await;
    assert_eq!(answer, Ok(Ok(0)));
}

const ROT: &[u8] = b"this is rot";

fn has_rot(group: &Group, id: usize) -> bool {
    let files = group.files(id, "");
    // A file that has gone since the folder was listed may only have been renamed.
    files.iter().any(|file| fs::read(file).map_or(true, |it| it.get(4..4 + ROT.len()) == Some(ROT)))
}

/// The newest segment is only prepared, and it is empty unless its file has been used before.
fn is_begun(segment: &Path) -> bool {
    size(segment) > 0
}

#[tokio::test]
async fn a_transfer_that_breaks_in_the_middle_of_a_layer_resumes_there() {
    let mut group = Group::serving(3).await;
    group.kill([0]).await;
    group.wipe(0);
    let leader = group.leader().await;
    let oldest_segment = group.files(leader, "log-").remove(0);
    let writer = Writer::start(group.replica(leader).lane(), 1);
    until("large layers", async || {
        let bytes: u64 = layers(&group, leader).iter().map(|layer| size(layer)).sum();
        (bytes > 40_000 && !oldest_segment.exists()).then_some(())
    })
    .await;
    let written = writer.finish().await;

    // A transfer can resume only in a layer that its sender has, and the lead may move at any time.
    // So both senders get the same layers, and neither replaces one.
    group.kill([1, 2]).await;
    group.copy_state(leader, 3 - leader);
    group.nodes.iter_mut().for_each(|node| node.config.tuning.checkpoint_floor_bytes = 1 << 40);
    let faults = group.nodes[0].faults.clone();
    faults.slow_writes.store(true, Relaxed);
    group.start([1, 2, 0]).await;
    let begun = until("a part of a layer", async || {
        let files = group.files(0, "unfinished-");
        files.into_iter().find(|file| size(file) > 0)
    })
    .await;
    faults.toggle_network();
    faults.toggle_network();
    faults.slow_writes.store(false, Relaxed);
    group.expect(&[written]).await;
    let finished = begun.to_str().unwrap().replace("unfinished-", "checkpoint-");
    assert!(Path::new(&finished).exists());
}
