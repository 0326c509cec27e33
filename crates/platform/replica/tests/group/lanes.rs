//! Commands, reads and restarts, when nothing is broken.

use bytes::Bytes;
use futures_util::future::join_all;
use meterline_host::Host;
use meterline_replica::{Broken, Error, Full, MAX_COMMAND_BYTES, MAX_IN_FLIGHT, Unknown};

use crate::{
    harness::{Group, Writer, soon, until},
    machine::{Tape, command},
};

#[tokio::test]
async fn lanes_on_every_replica_are_applied_in_order_and_survive_a_restart_of_all() {
    for size in [1, 3, 5] {
        let mut group = Group::keeping_its_log(size).await;
        let start = |name| Writer::start(group.replica(name as usize / 2).lane(), name);
        let writers: Vec<_> = (0..2 * u32::from(size)).map(start).collect();
        join_all(writers.iter().map(Writer::makes_progress)).await;
        let written = join_all(writers.into_iter().map(Writer::finish)).await;
        group.expect(&written).await;

        group.kill(group.all()).await;
        group.start(group.all()).await;
        group.expect(&written).await;
    }
}

#[tokio::test]
async fn checkpoints_bound_the_log_and_a_restart_resumes_from_one() {
    for size in [1, 3] {
        let mut group = Group::serving(size).await;
        let first_segment = group.files(0, "log-").remove(0);
        let mut written = 0;
        until("a purge", async || {
            group.write(group.leader().await, 1, written..written + 100).await;
            written += 100;
            (!first_segment.exists()).then_some(())
        })
        .await;
        group.kill(group.all()).await;
        group.start(group.all()).await;
        group.expect(&[(1, written)]).await;
    }
}

#[tokio::test]
async fn a_read_anywhere_sees_what_was_confirmed_elsewhere() {
    let group = Group::keeping_its_log(3).await;
    for count in 0..60 {
        group.write(count as usize % 3, 1, count..count + 1).await;
        let reads = group.all().map(|id| group.replica(id).read(Tape::len));
        assert_eq!(join_all(reads).await, [Ok(count as usize + 1); 3]);
    }
}

#[tokio::test]
async fn the_largest_commands_pass_through_a_follower() {
    let group = Group::keeping_its_log(3).await;
    let mut lane = group.replica(group.follower().await).lane();
    for count in 0..4 {
        let mut large = vec![0; MAX_COMMAND_BYTES - 8];
        large.extend(&command(1, count)[..8]);
        lane.propose(Bytes::from(large)).unwrap();
    }
    for count in 0..4 {
        assert_eq!(soon("an output", lane.next()).await, Ok(count));
    }
    group.expect(&[(1, 4)]).await;
}

#[tokio::test]
async fn without_a_leader_a_lane_fills_up_and_answers_are_unknown() {
    let mut group = Group::created(3).await;
    group.nodes[0].config.tuning.deadline_ms = 50;
    group.start([0]).await;
    let replica = group.replica(0);
    let mut lane = replica.lane();
    (0..MAX_IN_FLIGHT as u32).for_each(|count| lane.propose(command(1, count)).unwrap());
    assert_eq!(lane.propose(command(1, 0)), Err(Full));
    assert_eq!(replica.propose(command(2, 0)).await, Err(Unknown));
    assert_eq!(replica.read(Tape::len).await, Err(Unknown));

    replica.stop().await;
    assert_eq!(lane.next().await, Err(Broken));
    assert_eq!(replica.lane().next().await, Err(Broken));
}

#[tokio::test]
async fn a_wrong_configuration_is_refused_and_changes_nothing() {
    let mut group = Group::created(3).await;
    let right = group.nodes[0].config.clone();
    let host = Host::os(&group.nodes[0].folder).unwrap();
    assert_eq!(meterline_replica::create(&host, &right).await, Err(Error::AlreadyCreated));
    drop(host);

    let mistakes: [fn(&mut meterline_replica::Config); 6] = [
        |config| config.members.truncate(2),
        |config| config.members.truncate(1),
        |config| config.members[1].key = config.members[2].key,
        |config| config.id.0 = 1,
        |config| config.id.0 = 3,
        |config| config.tuning.streams = 0,
    ];
    let files = group.files(0, "");
    for mistake in mistakes {
        group.nodes[0].config = right.clone();
        mistake(&mut group.nodes[0].config);
        assert!(matches!(group.try_start(0).await, Err(Error::Config(_))));
        assert_eq!(group.files(0, ""), files);
    }
}
