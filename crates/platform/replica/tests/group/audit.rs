//! Two replicas whose results differ (R8), while the third cannot yet say which is right.

use std::sync::{atomic::Ordering::Relaxed, mpsc};

use meterline_replica::Error;
use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{
    harness::{A_WHILE, Group, PROMISED, soon, until},
    machine::{Tape, command},
};

/// Meanwhile replica `id` answers polls and applies nothing, like one that is being rebuilt.
async fn while_hung<T>(group: &Group, id: usize, work: impl Future<Output = T>) -> T {
    let (release, released) = mpsc::channel::<()>();
    let (hangs, has_hung) = oneshot::channel();
    let hang = group.replica(id).peek(move |_| (hangs.send(()), released.recv()));
    let work = async {
        let _release = release;
        has_hung.await.unwrap();
        work.await
    };
    tokio::join!(hang, work).1
}

#[tokio::test]
async fn two_replicas_whose_results_differ_serve_nobody_while_the_third_is_behind() {
    let group = Group::keeping_its_log(3).await;
    let sound = group.leader().await;
    let (wrong, behind) = ((sound + 1) % 3, (sound + 2) % 3);
    let serves = while_hung(&group, behind, async {
        group.nodes[wrong].glitch.store(true, Relaxed);
        group.write_unanswered(sound, 1, 0..5).await;
        sleep(2 * A_WHILE).await;
        group.status(wrong).serving
    });
    assert!(!serves.await, "a replica has served with wrong results for {:?}", 2 * A_WHILE);
}

#[tokio::test]
async fn a_dispute_does_not_end_because_the_third_replica_returns_with_an_old_state() {
    let group = Group::keeping_its_log(3).await;
    let sound = group.leader().await;
    let (wrong, behind) = ((sound + 1) % 3, (sound + 2) % 3);
    group.write(sound, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
    group.nodes[behind].faults.toggle_network();
    group.nodes[wrong].glitch.store(true, Relaxed);
    group.write_unanswered(sound, 1, 5..10).await;
    group.until_status(wrong, "a dispute", |status| !status.serving).await;
    let serves = while_hung(&group, behind, async {
        group.nodes[behind].faults.toggle_network();
        sleep(2 * A_WHILE).await;
        group.status(wrong).serving
    });
    assert!(!serves.await, "the replica with wrong results serves again");
}

#[tokio::test]
async fn a_dispute_does_not_end_because_only_a_replica_with_an_old_state_is_left() {
    let group = Group::keeping_its_log(3).await;
    let sound = group.leader().await;
    let (wrong, behind) = ((sound + 1) % 3, (sound + 2) % 3);
    let serves = while_hung(&group, behind, async {
        group.nodes[wrong].glitch.store(true, Relaxed);
        group.write_unanswered(sound, 1, 0..5).await;
        group.until_status(wrong, "a dispute", |status| !status.serving).await;
        group.nodes[sound].faults.toggle_network();
        sleep(2 * A_WHILE).await;
        group.status(wrong).serving
    });
    assert!(!serves.await, "the replica with wrong results serves again");
}

#[tokio::test]
async fn a_leader_whose_results_differ_does_not_pass_them_on_in_a_checkpoint() {
    let mut group = Group::serving(3).await;
    let wrong = group.leader().await;
    let (sound, away) = ((wrong + 1) % 3, (wrong + 2) % 3);
    group.kill([away]).await;
    group.nodes[wrong].glitch.store(true, Relaxed);
    group.write_unanswered(sound, 1, 0..5).await;
    group.until_status(wrong, "a dispute", |status| !status.serving).await;
    // Enough for the log to be purged past what the third has.
    group.write_unanswered(sound, 1, 5..800).await;

    group.start([away]).await;
    let outvoted = async {
        tokio::select! {
            error = group.replica(wrong).failed() => (wrong, error),
            error = group.replica(sound).failed() => (sound, error),
        }
    };
    let (outvoted, error) = soon("a verdict", outvoted).await;
    assert!(matches!(error, Error::Diverged(_)), "{error}");
    assert_eq!(outvoted, wrong, "the only replica with the right results was outvoted");
}

#[tokio::test]
async fn no_checkpoint_takes_effect_before_a_majority_has_the_same_results() {
    let group = Group::serving(3).await;
    let leader = group.leader().await;
    let followers = [(leader + 1) % 3, (leader + 2) % 3];
    let write = async {
        group.write_unanswered(leader, 1, 0..300).await;
        sleep(A_WHILE).await;
        group.files(leader, "checkpoint")
    };
    let saved = while_hung(&group, followers[0], while_hung(&group, followers[1], write)).await;
    assert!(saved.is_empty(), "{saved:?}");
    until("a checkpoint", async || group.files(leader, "checkpoint").pop()).await;
}

#[tokio::test]
async fn a_replica_whose_results_differ_gives_no_answer_from_them() {
    let group = Group::keeping_its_log(3).await;
    group.nodes[0].glitch.store(true, Relaxed);
    let answer = group.replica(0).propose(command(1, 0)).await;
    assert!(answer.is_err(), "it answered the command that it got wrong");
}

#[tokio::test]
async fn a_replica_whose_results_differ_answers_no_read_from_them() {
    let mut group = Group::keeping_its_log(3).await;
    let wrong = group.leader().await;
    group.kill([(wrong + 1) % 3]).await;
    group.nodes[wrong].glitch.store(true, Relaxed);
    let mut lane = group.replica(wrong).lane();
    lane.propose(command(1, 0)).unwrap();
    let is_applied = async || group.replica(wrong).peek(|tape| tape.of(1).pop()).await.unwrap();
    until("the command to be applied", is_applied).await;
    let read = timeout(A_WHILE, group.replica(wrong).read(|tape| tape.of(1))).await;
    assert!(read.is_err(), "it read {read:?}");
}

#[tokio::test]
async fn a_replica_whose_results_differ_publishes_nothing_from_them() {
    let mut group = Group::keeping_its_log(3).await;
    group.kill([2]).await;
    let published =
        async |group: &Group| group.replica(0).peek(|tape| tape.published.load(Relaxed)).await;
    group.write(0, 1, 0..3).await;
    assert_eq!(published(&group).await, Ok(3));
    group.nodes[0].glitch.store(true, Relaxed);
    group.write_unanswered(0, 1, 3..6).await;
    group.until_status(0, "a dispute", |status| !status.serving).await;
    assert_eq!(published(&group).await, Ok(3));
}

/// Returns the replica that is level, once the leader has died. The third has stored all that was
/// committed, and needs half a minute to apply it.
async fn fail_over_to_a_backlog() -> (Group, usize) {
    let mut group = Group::keeping_its_log(3).await;
    let leader = group.leader().await;
    let (level, behind) = ((leader + 1) % 3, (leader + 2) % 3);
    group.nodes[behind].apply_ms.store(100, Relaxed);
    group.write(level, 1, 0..300).await;
    group.kill([leader]).await;
    (group, level)
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/x2-leader-dies-while-a-follower-is-behind.md"]
async fn a_failover_does_not_wait_for_a_follower_to_apply_its_backlog() {
    let (group, level) = fail_over_to_a_backlog().await;
    let answers = async {
        group.write(level, 1, 300..320).await;
        assert_eq!(group.replica(level).read(Tape::len).await, Ok(320));
    };
    timeout(PROMISED, answers).await.expect("answers in time");
    group.nodes.iter().for_each(|node| node.apply_ms.store(0, Relaxed));
    group.expect(&[(1, 320)]).await;
}

#[tokio::test]
async fn a_failover_ends_once_the_follower_has_applied_its_backlog() {
    let (group, level) = fail_over_to_a_backlog().await;
    let answers = async {
        group.write(level, 1, 300..320).await;
        assert_eq!(group.replica(level).read(Tape::len).await, Ok(320));
    };
    let end_the_backlog = async {
        // By then the replica that is level has stopped serving, since its answers are held.
        let held = group.until_status(level, "held answers", |status| !status.serving);
        let _ = timeout(PROMISED, held).await;
        group.nodes.iter().for_each(|node| node.apply_ms.store(0, Relaxed));
        sleep(PROMISED).await;
    };
    tokio::select! {
        () = answers => {}
        () = end_the_backlog => panic!("no answers in time"),
    }
    group.expect(&[(1, 320)]).await;
}

#[tokio::test]
async fn a_replica_whose_results_differ_gives_no_answer_while_its_only_peer_applies_a_backlog() {
    let (group, level) = fail_over_to_a_backlog().await;
    group.nodes[level].glitch.store(true, Relaxed);
    let answer = timeout(PROMISED, group.replica(level).propose(command(1, 300))).await;
    group.nodes.iter().for_each(|node| node.apply_ms.store(0, Relaxed));
    assert!(!matches!(answer, Ok(Ok(_))), "it answered the command that it got wrong");
}
