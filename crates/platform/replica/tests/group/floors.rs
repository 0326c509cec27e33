//! What a replica that has forgotten its vote takes over from its floor (R7). These groups keep no
//! anchors, which in a fleet would refuse the same leader.

use std::sync::atomic::Ordering::Relaxed;

use tokio::time::timeout;

use crate::harness::{A_WHILE, Group, until};

async fn a_wiped_replica_does_not_follow_the_leader_that_it_helped_to_depose() {
    let mut group = Group::keeping_its_log(3).await;
    let deposed = group.leader().await;
    group.write(deposed, 1, 0..5).await;
    let (others, key) = ([(deposed + 1) % 3, (deposed + 2) % 3], group.nodes[deposed].key.public());
    others.iter().for_each(|id| *group.nodes[*id].faults.cut_from.lock() = Some(key));
    group.write(others[0], 1, 5..10).await;
    let leads = |id: &usize| group.status(*id).leading;
    let successor = until("a successor", async || others.into_iter().find(leads)).await;
    let wiped = 3 - deposed - successor;
    group.kill([wiped]).await;
    group.wipe(wiped);
    // The successor still answers polls. But it sends its log to nobody, and the old leader never hears of it.
    group.nodes[successor].faults.cannot_call.store(true, Relaxed);
    *group.nodes[wiped].faults.cut_from.lock() = None;
    group.start([wiped]).await;

    let read = timeout(4 * A_WHILE, group.replica(deposed).read(|tape| tape.of(1).len())).await;
    assert!(matches!(read, Err(_) | Ok(Ok(10))), "a stale read: {read:?}");
    group.nodes[successor].faults.cannot_call.store(false, Relaxed);
    *group.nodes[successor].faults.cut_from.lock() = None;
    group.expect(&[(1, 10)]).await;
}

crate::harness::tests! {
    real: [],
    simulated: [a_wiped_replica_does_not_follow_the_leader_that_it_helped_to_depose]
}
