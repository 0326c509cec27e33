//! Busy followers send each other their commands, and nothing waits long for that.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::{
    harness::{A_WHILE, Group, PROMISED, soon},
    slowness::large_command,
};

const EVERY: Duration = Duration::from_millis(20);
/// Far less than any timeout of a link, or an election.
const BRIEFLY: Duration = Duration::from_millis(250);

/// What a span of load has cost.
struct Cost {
    longest_wait: Duration,
    /// What each replica has sent, in copies of all the commands.
    copies: Vec<f64>,
}

/// Proposes 1.2 MB a second at each of these replicas.
async fn load(group: &Group, at: &[usize], span: Duration) -> Cost {
    let sent = || group.nodes.iter().map(|node| node.faults.sent_bytes.load(Relaxed));
    let (before, count) = (Vec::from_iter(sent()), span.div_duration_f64(EVERY) as u32);
    let propose = async |(id, count): (usize, u32)| {
        sleep(EVERY * count).await;
        let began = Instant::now();
        let answer = soon("an answer", group.replica(id).propose(large_command(count))).await;
        assert_eq!(answer, Ok(count));
        began.elapsed()
    };
    let commands = at.iter().flat_map(|id| (0..count).map(move |count| (*id, count)));
    let waits = join_all(commands.map(propose)).await;
    let bytes = (waits.len() * large_command(0).len()) as f64;
    let copies = sent().zip(before).map(|(now, before)| (now - before) as f64 / bytes).collect();
    Cost { longest_wait: waits.into_iter().max().unwrap(), copies }
}

/// The leader comes first.
async fn exchanging(size: u8) -> (Group, Vec<usize>) {
    let group = Group::keeping_its_log(size).await;
    let leader = group.leader().await;
    let ids = Vec::from_iter(group.all().map(|place| (leader + place) % usize::from(size)));
    load(&group, &ids[1..], A_WHILE).await;
    (group, ids)
}

async fn expect_agreement(group: &Group) {
    group.write(group.leader().await, 2, 0..1).await;
    group.expect(&[(2, 1)]).await;
}

async fn each_replica_sends_only_its_own_commands() {
    for size in [3, 5] {
        let (group, ids) = exchanging(size).await;
        let Cost { copies, .. } = load(&group, &ids, A_WHILE).await;
        let share = f64::from(size - 1) / f64::from(size);
        assert!(copies.iter().all(|it| *it < share * 1.2), "{copies:?}");
        expect_agreement(&group).await;
    }
}

async fn a_cut_between_followers_costs_one_brief_wait_and_their_exchange_resumes() {
    let (group, ids) = exchanging(3).await;
    let cut = |key| *group.nodes[ids[1]].faults.cut_from.lock() = key;
    cut(Some(group.nodes[ids[2]].key.public()));
    assert!(load(&group, &ids, A_WHILE / 2).await.longest_wait < BRIEFLY);
    assert!(load(&group, &ids, A_WHILE).await.longest_wait < EVERY * 2);
    cut(None);
    assert!(load(&group, &ids, A_WHILE).await.longest_wait < BRIEFLY);
    let Cost { copies, .. } = load(&group, &ids[1..], A_WHILE).await;
    assert!(copies[ids[0]] < 0.2, "{copies:?}");
    expect_agreement(&group).await;
}

/// The cut is too short for probes to show it, but the streams that it has caught stay silent.
async fn a_dead_link_between_followers_that_reach_each_other_is_replaced() {
    let (group, ids) = exchanging(3).await;
    let cut = |key| *group.nodes[ids[1]].faults.cut_from.lock() = key;
    cut(Some(group.nodes[ids[2]].key.public()));
    tokio::join!(load(&group, &ids, A_WHILE), async {
        sleep(BRIEFLY).await;
        cut(None);
    });
    let Cost { longest_wait, copies } = load(&group, &ids[1..], A_WHILE).await;
    assert!(longest_wait < EVERY * 2 && copies[ids[0]] < 0.2, "{longest_wait:?}, {copies:?}");
}

async fn a_silent_follower_holds_nobody_up_and_neither_does_its_return() {
    let (group, ids) = exchanging(3).await;
    for _ in 0..2 {
        group.nodes[ids[2]].faults.toggle_network();
        assert!(load(&group, &ids[..2], A_WHILE * 2).await.longest_wait < EVERY * 2);
    }
    // Its own first commands find its old link to the leader dead, and are late. That costs a pause.
    load(&group, &ids, A_WHILE * 2).await;
    let Cost { copies, .. } = load(&group, &ids[1..], A_WHILE).await;
    assert!(copies[ids[0]] < 0.2, "{copies:?}");
    expect_agreement(&group).await;
}

/// Its link carries its commands once, with room to spare, but not twice.
async fn a_follower_whose_link_is_too_narrow_for_copies_goes_without() {
    let (group, ids) = exchanging(3).await;
    group.nodes[ids[1]].faults.bytes_per_s.store(1_900_000, Relaxed);
    assert!(load(&group, &ids, PROMISED * 2).await.longest_wait < A_WHILE);
    assert!(group.status(ids[1]).serving);
    expect_agreement(&group).await;
}

async fn a_leader_whose_link_is_too_narrow_even_for_its_own_commands_hands_over() {
    let (group, ids) = exchanging(3).await;
    group.nodes[ids[0]].faults.bytes_per_s.store(1_900_000, Relaxed);
    assert!(load(&group, &ids, PROMISED * 2).await.longest_wait < PROMISED);
    assert_ne!(group.leader().await, ids[0]);
}

/// Copies would let a narrow leader stay. These commands are too small for any.
async fn a_narrow_leader_hands_over_although_one_follower_has_all_the_clients() {
    let (group, ids) = exchanging(3).await;
    // The two followers' copies of the log need twice as much.
    group.nodes[ids[0]].faults.bytes_per_s.store(200_000, Relaxed);
    let propose = async |count: u32| {
        sleep(Duration::from_millis(4) * count).await;
        let command = large_command(count).slice(..800);
        assert_eq!(timeout(PROMISED, group.replica(ids[1]).propose(command)).await, Ok(Ok(count)));
    };
    join_all((0..3000).map(propose)).await;
    assert_ne!(group.leader().await, ids[0]);
}

// They judge waits and shares of the traffic, which a busy machine would change.
crate::harness::tests! {
    real: [],
    simulated: [
        each_replica_sends_only_its_own_commands,
        a_cut_between_followers_costs_one_brief_wait_and_their_exchange_resumes,
        a_dead_link_between_followers_that_reach_each_other_is_replaced,
        a_silent_follower_holds_nobody_up_and_neither_does_its_return,
        a_follower_whose_link_is_too_narrow_for_copies_goes_without,
        a_leader_whose_link_is_too_narrow_even_for_its_own_commands_hands_over,
        a_narrow_leader_hands_over_although_one_follower_has_all_the_clients,
    ]
}
