//! A replica that is behind is sent only the layers that were written since its own checkpoint.

use std::{path::PathBuf, sync::atomic::Ordering::Relaxed};

use futures_util::future::join_all;
use meterline_protocol::Awaited;
use meterline_replica::Error;
use tokio::time::timeout;

use crate::{
    harness::{Group, PROMISED, soon, until},
    machine::{BULKY_WRITER, Tape},
    repair::{flip, write_past_a_purge},
    slowness::large_command,
};

/// Every replica has saved a state of 6 MB, in layers that it will keep. Returns the count of commands.
async fn with_a_large_state() -> (Group, u32) {
    let group = Group::serving(3).await;
    let leader = group.leader().await;
    group.write(leader, BULKY_WRITER, 0..20).await;
    // After two more purges at each, every checkpoint is newer than every large layer.
    let mut written = 0;
    for id in group.all().chain(group.all()) {
        written = write_past_a_purge(&group, id, written).await;
    }
    group.expect(&[(1, written)]).await;
    (group, written)
}

fn large_layers(group: &Group, id: usize) -> Vec<PathBuf> {
    let is_large = |file: &PathBuf| file.metadata().is_ok_and(|it| it.len() > 200_000);
    group.files(id, "checkpoint-").into_iter().filter(is_large).collect()
}

/// Writes until no log reaches back to replica 0.
async fn leave_behind(group: &Group, written: u32) -> u32 {
    write_past_a_purge(group, 2, write_past_a_purge(group, 1, written).await).await
}

/// Replica 0 comes back while replica 2 is down, so that no majority can outvote it.
async fn return_to_one_peer(group: &mut Group) {
    group.kill([2]).await;
    group.nodes[0].faults.toggle_network();
}

async fn deltas_taken(group: &Group) -> usize {
    group.replica(0).peek(|tape| tape.deltas).await.unwrap()
}

#[tokio::test]
async fn a_failover_that_needs_a_follower_which_is_behind_waits_only_for_what_has_changed() {
    let (mut group, written) = with_a_large_state().await;
    let own = large_layers(&group, 0);
    group.nodes[0].faults.toggle_network();
    let written = leave_behind(&group, written).await;
    let leader = group.leader().await;
    group.kill([leader]).await;
    // The whole state would take two minutes.
    group.nodes[3 - leader].faults.bulk_bytes_per_s.store(50_000, Relaxed);
    group.nodes[0].faults.toggle_network();
    timeout(PROMISED, group.write(3 - leader, 2, 0..1)).await.expect("a commit in time");
    assert!(deltas_taken(&group).await > 0);

    // It starts from its own layers and the delta, and then from its next checkpoint.
    let mut written = written;
    for _ in 0..2 {
        group.kill([0]).await;
        group.start([0]).await;
        group.expect(&[(BULKY_WRITER, 20), (1, written), (2, 1)]).await;
        assert_eq!(large_layers(&group, 0), own);
        group.nodes[3 - leader].faults.bulk_bytes_per_s.store(0, Relaxed);
        written = write_past_a_purge(&group, 0, written).await;
    }
}

#[tokio::test]
async fn a_delta_does_not_hide_a_wrong_result_that_nobody_had_compared() {
    let (mut group, written) = with_a_large_state().await;
    // Replica 0 is cut off while it is still at the command that it gets wrong.
    group.nodes[0].glitch.store(true, Relaxed);
    let faults = group.nodes[0].faults.clone();
    group
        .replica(0)
        .peek(move |tape| tape.on_glitch(move || faults.toggle_network()))
        .await
        .unwrap();
    group.write(1, 2, 0..1).await;
    until("the glitch", async || (!group.nodes[0].glitch.load(Relaxed)).then_some(())).await;
    let written = leave_behind(&group, written).await;
    return_to_one_peer(&mut group).await;
    group.expect(&[(BULKY_WRITER, 20), (1, written), (2, 1)]).await;
}

#[tokio::test]
async fn a_checkpoint_of_a_history_that_the_group_has_lost_gets_no_delta() {
    let (mut group, written) = with_a_large_state().await;
    group.kill(group.all()).await;
    group.back_up(1);
    group.back_up(2);
    let mut group = group.started().await;
    group.write(0, 2, 0..1).await;
    write_past_a_purge(&group, 0, written).await;
    let lost_at = group.status(0).applied;
    group.nodes[0].faults.toggle_network();
    group.kill([1, 2]).await;
    for id in [1, 2] {
        group.rewind(id);
        group.nodes[id].config.unsafe_skip_restart_barrier = true;
    }
    // Two more elections, so that their term is above any that replica 0 has seen.
    for count in 0..2 {
        group.start([1, 2]).await;
        group.write(1, 3, count..count + 1).await;
        group.kill([1, 2]).await;
    }
    group.start([1, 2]).await;
    let mut written = written;
    while group.status(1).applied <= lost_at {
        written = write_past_a_purge(&group, 1, written).await;
    }
    let written = leave_behind(&group, written).await;
    return_to_one_peer(&mut group).await;
    // It gives up its commands only at its operator's word.
    group.until_status(0, "its refusal", |it| it.awaited == Some(Awaited::Operator)).await;
    assert_eq!(group.replica(0).peek(|tape| tape.of(2)).await, Ok(vec![0]));
    group.kill([0]).await;
    group.nodes[0].config.unsafe_skip_restart_barrier = true;
    group.start([0]).await;
    group.expect(&[(BULKY_WRITER, 20), (1, written), (2, 0), (3, 2)]).await;
}

#[tokio::test]
async fn a_full_disk_a_kill_or_damage_in_the_course_of_a_delta_loses_nothing() {
    let (mut group, written) = with_a_large_state().await;
    group.kill([0]).await;
    let own = large_layers(&group, 0);
    let written = leave_behind(&group, written).await;
    group.nodes[0].config.tuning.checkpoint_floor_bytes = 1 << 40;
    let faults = group.nodes[0].faults.clone();
    faults.toggle_network();
    group.start([0]).await;
    let before = group.files(0, "checkpoint-");
    faults.full_disk.store(true, Relaxed);
    faults.toggle_network();
    assert!(matches!(soon("a failure", group.replica(0).failed()).await, Error::Disk(_)));
    group.kill([0]).await;
    faults.full_disk.store(false, Relaxed);

    faults.slow_writes.store(true, Relaxed);
    group.start([0]).await;
    let has_begun =
        || !group.files(0, "unfinished-").is_empty() || group.files(0, "checkpoint-") != before;
    until("a transfer", async || has_begun().then_some(())).await;
    group.kill([0]).await;
    faults.slow_writes.store(false, Relaxed);
    group.start([0]).await;
    group.expect(&[(BULKY_WRITER, 20), (1, written)]).await;
    assert!(deltas_taken(&group).await > 0);
    assert_eq!(large_layers(&group, 0), own);

    group.kill([0]).await;
    let layers = group.files(0, "checkpoint-");
    layers.iter().filter(|layer| !before.contains(layer)).for_each(|delta| flip(delta, 15));
    group.start([0]).await;
    group.expect(&[(BULKY_WRITER, 20), (1, written)]).await;
}

#[tokio::test]
async fn a_follower_that_has_stored_a_long_log_skips_it_instead_of_applying_it() {
    let mut group = Group::created(3).await;
    for node in &mut group.nodes {
        node.config.tuning.segment_bytes = 4 << 20;
        node.config.tuning.checkpoint_floor_bytes = 48 << 20;
    }
    let group = group.started().await;
    let (leader, slow) = (group.leader().await, group.follower().await);
    // It would need three minutes.
    group.nodes[slow].apply_ms.store(50, Relaxed);
    for round in 0..36 {
        let propose = |n: u32| group.replica(leader).propose(large_command(round * 100 + n));
        assert!(join_all((0..100).map(propose)).await.iter().all(Result::is_ok));
    }
    let length = async || group.replica(slow).peek(Tape::len).await.unwrap();
    until("a leap", async || (length().await > 1500).then_some(())).await;
    group.nodes[slow].apply_ms.store(0, Relaxed);
    group.expect(&[]).await;
    assert_eq!(length().await, 3600);
}
