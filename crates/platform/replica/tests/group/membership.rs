//! An operator changes the members of a running group.

use std::sync::atomic::Ordering::Relaxed;

use meterline_host::{Host, Tls, keyfile};
use meterline_replica::{
    Change, Endpoint, Error, Member, Refusal, ReplicaId,
    admin::{self, Command, Failure, Listed, Listing},
};
use tokio::time::timeout;

use crate::{
    harness::{A_WHILE, Group, Writer, free_address, soon, until},
    restart::save_watermark,
};

fn id(id: usize) -> ReplicaId {
    ReplicaId(id as u8)
}

pub async fn ask(group: &Group, through: usize, command: &Command) -> Result<Listing, Refusal> {
    let (node, net) = (&group.nodes[through], Tls::default());
    let outcome = async || match admin::send(&net, &node.config, &node.key, command).await {
        Ok(listing) => Some(Ok(listing)),
        Err(Failure::Refused(refusal)) => Some(Err(refusal)),
        Err(_) => None,
    };
    until("an outcome", outcome).await
}

/// Waits for as long as the replicas take to be ready for it.
async fn change(group: &Group, through: usize, change: Change) -> Listing {
    let command = Command::Change(change);
    let outcome = async || match ask(group, through, &command).await {
        Err(Refusal::NotReady(_) | Refusal::NoMajority) => None,
        outcome => Some(outcome.unwrap()),
    };
    until("a change", outcome).await
}

/// The learner is not started.
async fn add(group: &mut Group, through: usize) -> usize {
    let (key, address) = (keyfile::generate(), free_address());
    let listing =
        change(group, through, Change::Add(Endpoint { address, key: key.public() })).await;
    let member = |Listed { id, address, key, .. }| Member { id: Some(id), address, key };
    group.push(key, listing.members.into_iter().map(member).collect())
}

async fn grow(group: &mut Group, through: usize) {
    let new = add(group, through).await;
    group.start([new]).await;
    change(group, through, Change::Promote(id(new))).await;
}

pub async fn assert_unanswered(group: &Group, through: usize) {
    let read = timeout(A_WHILE, group.replica(through).read(|tape| tape.of(1).len())).await;
    assert!(!matches!(read, Ok(Ok(_))), "replica {through} answered: {read:?}");
}

#[tokio::test]
async fn three_grow_to_five_without_breaking_a_lane_and_then_outlast_two_founders() {
    let mut group = Group::keeping_its_log(3).await;
    let writer = Writer::start(group.replica(0).lane(), 1);
    for through in [1, 3] {
        grow(&mut group, through).await;
        writer.makes_progress().await;
    }
    group.kill([1, 2]).await;
    writer.makes_progress().await;
    group.expect(&[writer.finish().await]).await;
}

#[tokio::test]
async fn every_founder_is_replaced_and_checkpoints_keep_the_membership() {
    let mut group = Group::serving(3).await;
    let mut founders = vec![0, 1, 2];
    for round in 0..3 {
        group.write(founders[0], 1, 200 * round..200 * (round + 1)).await;
        grow(&mut group, founders[0]).await;
        let leader = group.leader().await;
        let leaving = founders.remove(founders.iter().position(|it| *it == leader).unwrap_or(0));
        change(&group, 3, Change::Remove(id(leaving))).await;
        assert_eq!(soon("its exit", group.replica(leaving).failed()).await, Error::Removed);
        group.kill([leaving]).await;
        assert_eq!(group.try_start(leaving).await, Err(Error::Removed));
    }
    group.write(3, 1, 600..1000).await;
    group.kill(3..6).await;
    (3..6).for_each(|id| group.lose_memory(id));
    group.wipe(4);
    group.start(3..6).await;
    group.expect(&[(1, 1000)]).await;
    assert_eq!(group.replica(3).voters(), [3, 4, 5].map(id));
}

#[tokio::test]
async fn a_learner_makes_no_majority_and_a_command_that_would_lose_one_is_refused() {
    let mut group = Group::serving(3).await;
    let learner = add(&mut group, 0).await;
    let node = &group.nodes[learner];
    let founding = meterline_replica::create(&Host::os(&node.folder).unwrap(), &node.config).await;
    assert!(matches!(founding, Err(Error::Config(_))));

    group.kill([2]).await;
    for (change, refusal) in [
        (Change::Promote(id(learner)), Refusal::NotReady(id(learner))),
        (Change::Remove(id(2)), Refusal::TooFew),
        (Change::Move { id: id(1), address: free_address() }, Refusal::NoMajority),
    ] {
        assert_eq!(ask(&group, 0, &Command::Change(change)).await, Err(refusal));
    }
    group.start([learner]).await;
    group.write(learner, 1, 0..5).await;
    group.kill([1]).await;
    assert_unanswered(&group, learner).await;

    group.start([1]).await;
    change(&group, 0, Change::Promote(id(learner))).await;
    let removal = Command::Change(Change::Remove(id(2)));
    change(&group, 0, Change::Remove(id(2))).await;
    assert_eq!(ask(&group, 0, &removal).await.unwrap().members.len(), 3);
    group.start([2]).await;
    assert_eq!(soon("its exit", group.replica(2).failed()).await, Error::Removed);
    assert_unanswered(&group, 2).await;
}

#[tokio::test]
async fn a_learner_is_no_spare_replica() {
    let mut group = Group::serving(3).await;
    let learner = add(&mut group, 0).await;
    group.kill([2]).await;
    group.start([learner]).await;
    group.until_status(learner, "serving", |status| status.serving).await;
    // Until it has heard from both voters, it would be right by chance.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    group.until_status(learner, "no spare", |it| it.serving && it.spare_replicas == 0).await;
}

#[tokio::test]
async fn nobody_waits_for_a_learner_after_a_power_cut() {
    let mut group = Group::serving(3).await;
    add(&mut group, 0).await;
    group.kill(0..3).await;
    (0..3).for_each(|id| group.lose_memory(id));
    group.start(0..3).await;
    group.write(0, 1, 0..1).await;
}

#[tokio::test]
async fn a_member_is_found_at_its_new_address_by_peers_whose_files_have_the_old() {
    let mut group = Group::serving(3).await;
    group.kill([2]).await;
    let address = free_address();
    change(&group, 0, Change::Move { id: id(2), address: address.clone() }).await;
    let config = &mut group.nodes[2].config;
    (config.members[2].address, config.listen) = (address.clone(), address);
    group.start([2]).await;
    group.until_status(2, "serving", |status| status.serving).await;
    group.kill([0]).await;
    group.write(1, 1, 0..5).await;
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn two_old_disks_and_a_laggard_do_not_pass_for_the_group_of_three_that_they_were() {
    let mut group = Group::keeping_its_log(3).await;
    group.write(0, 1, 0..1).await;
    group.expect(&[(1, 1)]).await;
    [0, 1].into_iter().for_each(|id| group.back_up(id));
    grow(&mut group, 0).await;
    grow(&mut group, 0).await;
    group.kill([2]).await;
    group.write(0, 1, 1..5).await;
    group.kill(group.all()).await;
    for id in [0, 1] {
        group.rewind(id);
        group.nodes[id].faults.machine.store(1, Relaxed);
    }
    group.start(0..3).await;
    group.until_status(0, "waiting", |status| status.waiting_for == [3, 4].map(id)).await;
    assert_unanswered(&group, 2).await;
    group.start([3, 4]).await;
    group.expect(&[(1, 5)]).await;
}

/// Replica 3 replaces 1 while 2 is down. Then all stop, and 0 gets its disk from before the change,
/// with either a new machine or its own machine as it was then.
async fn stopped_with_an_old_disk_and_a_laggard(is_machine_new: bool) -> Group {
    let mut group = Group::keeping_its_log(3).await;
    group.kill([2]).await;
    group.write(0, 1, 0..1).await;
    group.back_up(0);
    let put_back = save_watermark(&group, 0);
    grow(&mut group, 0).await;
    change(&group, 0, Change::Remove(id(1))).await;
    group.write(0, 1, 1..5).await;
    group.kill(group.all()).await;
    group.rewind(0);
    group.lose_memory(0);
    put_back();
    group.nodes[0].faults.machine.store(is_machine_new.into(), Relaxed);
    group
}

#[tokio::test]
async fn no_member_is_declared_lost_beside_a_disk_on_a_new_machine_although_all_files_are_old() {
    let mut group = stopped_with_an_old_disk_and_a_laggard(true).await;
    group.start([0, 2]).await;
    for through in [0, 2] {
        let declaration = Command::DeclareLost(vec![id(1)]);
        // One that has not heard from the other yet accepts it, and must still wait.
        let refusal = until("a refusal", async || ask(&group, through, &declaration).await.err());
        assert_eq!(refusal.await, Refusal::MajorityLost);
    }
    assert_unanswered(&group, 2).await;
}

#[tokio::test]
async fn an_old_disk_and_a_laggard_do_not_go_on_without_a_member_that_was_removed() {
    let mut group = stopped_with_an_old_disk_and_a_laggard(false).await;
    group.nodes[0].config.members = group.nodes[3].config.members.clone();
    group.nodes[0].config.members.remove(1);
    group.start([0, 2]).await;

    let declaration = Command::DeclareLost(vec![id(1)]);
    assert_eq!(ask(&group, 0, &declaration).await, Err(Refusal::Outdated));
    // The laggard's file is as old as its log, so it passes the declaration on.
    ask(&group, 2, &declaration).await.unwrap();
    assert_unanswered(&group, 2).await;
    group.until_status(0, "waiting", |status| status.waiting_for == [id(3)]).await;
    group.kill([2]).await;
    group.nodes[2].config.members = group.nodes[0].config.members.clone();
    group.start([2, 3]).await;
    group.expect(&[(1, 5)]).await;
}

#[tokio::test]
async fn four_of_five_go_on_after_a_power_cut_once_the_fifth_is_declared_lost() {
    let mut group = Group::keeping_its_log(5).await;
    group.kill([2, 3]).await;
    group.write(0, 1, 0..1).await;
    group.back_up(1);
    group.write(0, 1, 1..5).await;
    group.kill(group.all()).await;
    group.all().for_each(|id| group.lose_memory(id));
    // Only replica 0 now has the commands, and nobody knows that.
    group.rewind(1);
    group.nodes[1].faults.machine.store(1, Relaxed);
    group.start(0..4).await;
    group.until_status(2, "waiting", |status| status.waiting_for == [id(4)]).await;

    let declare = |lost| Command::DeclareLost(vec![id(lost)]);
    assert_eq!(ask(&group, 2, &declare(2)).await, Err(Refusal::Running(id(2))));
    let all_serve = async || {
        ask(&group, 2, &declare(4)).await.unwrap();
        (0..4).all(|id| group.status(id).serving).then_some(())
    };
    until("all four to serve", all_serve).await;
    group.write(2, 1, 5..10).await;
    group.start([4]).await;
    group.expect(&[(1, 10)]).await;
}

#[tokio::test]
async fn members_are_declared_lost_one_at_a_time_while_they_are_a_minority() {
    let mut group = Group::keeping_its_log(5).await;
    group.write(0, 1, 0..5).await;
    group.kill(group.all()).await;
    group.all().for_each(|id| group.lose_memory(id));
    let declare = |lost| Command::DeclareLost(vec![id(lost)]);
    group.start(0..3).await;
    for each in 0..3 {
        group.until_status(each, "waiting", |status| status.waiting_for == [3, 4].map(id)).await;
    }
    ask(&group, 0, &declare(3)).await.unwrap();
    ask(&group, 1, &declare(4)).await.unwrap();
    group.expect(&[(1, 5)]).await;

    group.kill(0..3).await;
    group.lose_memory(0);
    group.start([0]).await;
    ask(&group, 0, &Command::DeclareLost(vec![id(3), id(4)])).await.unwrap();
    assert_eq!(ask(&group, 0, &declare(2)).await, Err(Refusal::MajorityLost));
}

#[tokio::test]
async fn nobody_waits_for_a_learner_that_died_halfway_through_its_promotion() {
    let mut group = Group::keeping_its_log(3).await;
    loop {
        let leader = group.leader().await;
        let learner = add(&mut group, leader).await;
        group.start([learner]).await;
        group.until_status(learner, "serving", |status| status.serving).await;
        group.expect(&[]).await;
        // It seems ready for the first step, and cannot store that.
        group.nodes[learner].faults.full_disk.store(true, Relaxed);
        match ask(&group, leader, &Command::Change(Change::Promote(id(learner)))).await {
            Err(refusal) => break assert_eq!(refusal, Refusal::NotReady(id(learner))),
            Ok(_) => change(&group, leader, Change::Remove(id(learner))).await,
        };
    }
    group.kill(group.all()).await;
    (0..3).for_each(|id| group.lose_memory(id));
    group.start(0..3).await;
    group.write(0, 1, 0..1).await;
}

#[tokio::test]
#[ignore = "known bug: journal/bugs/replicas/hub-restored-with-its-machines.md"]
async fn a_restored_machine_and_a_laggard_with_old_files_do_not_go_on_without_a_removed_member() {
    let mut group = stopped_with_an_old_disk_and_a_laggard(false).await;
    group.start([0, 2]).await;
    for through in [0, 2] {
        let _ = ask(&group, through, &Command::DeclareLost(vec![id(1)])).await;
    }
    assert_unanswered(&group, 2).await;
}
