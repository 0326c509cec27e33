//! A replica that sends commands which its peers cannot decode does not stop them.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use meterline_host::Host;
use meterline_replica::Replica;
use tokio::time::timeout;

use crate::{
    harness::{A_WHILE, Group, until},
    machine::Tape,
};

/// Stands for a replica of another version, or one whose key was stolen. It takes any command.
type Lax = Tape<false>;

/// Restarts replica 0 with a [`Lax`] machine, and has it propose a command of three bytes.
async fn send_a_malformed_command(from_the_leader: bool) {
    let mut group = Group::serving(3).await;
    group.kill([0]).await;
    group.leader().await;
    let node = &group.nodes[0];
    let host = Host::os(&node.folder).unwrap();
    let lax =
        Replica::start(host, node.config.clone(), node.key.clone(), Lax::default()).await.unwrap();
    let status = lax.status();
    until("serving", async || status.borrow().serving.then_some(())).await;
    if from_the_leader {
        // While the others can make no calls, only replica 0 can be elected.
        let others = &group.nodes[1..];
        others.iter().for_each(|node| node.faults.cannot_call.store(true, Relaxed));
        until("leading", async || status.borrow().leading.then_some(())).await;
        others.iter().for_each(|node| node.faults.cannot_call.store(false, Relaxed));
    }

    let outcome = timeout(A_WHILE, lax.propose(Bytes::from_static(b"bad"))).await;
    assert!(outcome.is_err(), "the command was committed");
    drop(lax);
    group.write(1, 1, 0..5).await;
    group.kill([1, 2]).await;
    group.start([1, 2]).await;
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn a_leader_appends_no_command_that_it_cannot_decode() {
    send_a_malformed_command(false).await;
}

#[tokio::test]
async fn a_follower_appends_no_command_that_it_cannot_decode() {
    send_a_malformed_command(true).await;
}

#[tokio::test]
#[should_panic(expected = "cannot decode")]
async fn a_replica_proposes_no_command_that_it_cannot_decode() {
    let group = Group::serving(1).await;
    let _ = group.replica(0).propose(Bytes::from_static(b"bad")).await;
}
