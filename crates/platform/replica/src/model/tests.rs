//! The scopes that are checked. Run with `--nocapture` to see their sizes and the counterexamples.

use stateright::{Checker, CheckerBuilder, HasDiscoveries};

use super::{Fault::*, Order::*, *};

const EVERY_FAULT: &[Fault] = &[Kill, PowerLoss, Wipe, Rewind];

/// Three replicas, one election, one write, and two restarts of any kind.
const THREE: Scope = Scope {
    replicas: 3,
    changes: &[],
    declares_lost: false,
    elections: 1,
    budget: Budget { restarts: 2, writes: 1, backups: 0, floor_entries: 0 },
    faults: EVERY_FAULT,
    interleaves_polls: false,
};
const THREE_RESTARTS_AMID_POLLS: Scope = Scope {
    budget: Budget { restarts: 3, ..THREE.budget },
    faults: &[PowerLoss, Wipe],
    interleaves_polls: true,
    ..THREE
};
const FIVE: Scope = Scope { replicas: 5, ..THREE };
const FIVE_LOSE_A_MAJORITY: Scope =
    Scope { budget: Budget { restarts: 3, ..FIVE.budget }, faults: &[Wipe], ..FIVE };
/// A change is itself an entry that must not be lost, so these have no other write.
const THREE_TO_FOUR: Scope = Scope {
    replicas: 4,
    changes: &[Promote(3)],
    budget: Budget { writes: 0, ..THREE.budget },
    ..THREE
};
const FOUR_TO_THREE: Scope = Scope { changes: &[Remove(3)], ..THREE_TO_FOUR };
const FOUR_TO_FIVE: Scope =
    Scope { replicas: 5, changes: &[Promote(4)], faults: &[Rewind], ..THREE_TO_FOUR };

fn checker(scope: Scope, bug: Option<Bug>) -> CheckerBuilder<Group> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    Group::new(scope, bug).checker().threads(threads).finish_when(HasDiscoveries::AnyFailures)
}

fn assert_safe(scope: Scope) {
    let checked = checker(scope, None).spawn_dfs().join();
    println!("{} states in {scope:?}", checked.unique_state_count());
    if let Some((property, path)) = checked.discoveries().into_iter().next() {
        panic!("it is false that {property}: {:#?}", path.into_actions());
    }
    let seen = &checked.model().seen;
    assert_eq!(seen.disk_repaired.load(Relaxed), scope.faults.contains(&Wipe));
    assert_eq!(seen.all_changes_made.load(Relaxed), !scope.changes.is_empty());
    assert_eq!(seen.went_on_without_one.load(Relaxed), scope.declares_lost);
    assert_eq!(seen.floor_from_leader.load(Relaxed), scope.budget.floor_entries > 0);
    assert!(seen.barrier_skipped.load(Relaxed) || !scope.faults.contains(&Kill));
}

#[test]
fn three_replicas_are_safe() {
    assert_safe(Scope { interleaves_polls: true, ..THREE });
}

#[test]
fn three_replicas_are_safe_in_longer_runs() {
    assert_safe(Scope { elections: 2, ..THREE });
    assert_safe(Scope { budget: Budget { floor_entries: 1, ..THREE.budget }, ..THREE });
    assert_safe(Scope { budget: Budget { restarts: 3, backups: 1, ..THREE.budget }, ..THREE });
    assert_safe(THREE_RESTARTS_AMID_POLLS);
}

#[test]
fn five_replicas_are_safe() {
    assert_safe(FIVE);
    assert_safe(Scope { budget: Budget { writes: 0, floor_entries: 1, ..FIVE.budget }, ..FIVE });
    assert_safe(Scope {
        budget: Budget { restarts: 1, ..FIVE.budget },
        interleaves_polls: true,
        ..FIVE
    });
    assert_safe(FIVE_LOSE_A_MAJORITY);
}

#[test]
#[ignore = "it takes a quarter of an hour: run it after a change to the barrier or the witness"]
fn larger_scopes_are_safe() {
    let budget = Budget { restarts: 3, writes: 1, backups: 1, floor_entries: 1 };
    assert_safe(Scope { budget, ..THREE });
    assert_safe(Scope { faults: EVERY_FAULT, ..THREE_RESTARTS_AMID_POLLS });
    assert_safe(Scope { faults: EVERY_FAULT, ..FIVE_LOSE_A_MAJORITY });
    assert_safe(Scope { budget: Budget { floor_entries: 1, ..FIVE.budget }, ..FIVE });
    assert_safe(Scope { faults: &[Wipe], interleaves_polls: true, ..FIVE });
}

#[test]
fn changes_of_membership_are_safe() {
    assert_safe(Scope { budget: Budget { restarts: 1, ..THREE_TO_FOUR.budget }, ..THREE_TO_FOUR });
    assert_safe(FOUR_TO_THREE);
}

#[test]
fn going_on_without_a_replica_that_is_declared_lost_is_safe() {
    assert_safe(Scope { declares_lost: true, ..THREE });
}

#[test]
fn any_number_of_old_disks_on_new_machines_is_safe() {
    let budget = Budget { restarts: 3, ..THREE.budget };
    let scope = Scope { budget, faults: &[Wipe, Restore, Move], ..THREE };
    assert_safe(scope);
    assert_found(Bug::TrustsNewMachines, scope);
}

fn assert_found(bug: Bug, scope: Scope) {
    // A breadth-first search finds a short counterexample.
    let checked = checker(scope, Some(bug)).spawn_bfs().join();
    let found = checked.discoveries().into_iter().next();
    let (property, path) = found.unwrap_or_else(|| panic!("{bug:?} was not found"));
    println!("with {bug:?} it is false that {property}: {:?}", path.into_actions());
    println!("{} states", checked.unique_state_count());
}

#[test]
fn the_checker_finds_the_deposed_leader_bug() {
    assert_found(Bug::TrustsDeposedLeader, THREE);
    assert_found(Bug::TrustsDeposedLeader, FIVE_LOSE_A_MAJORITY);
}

#[test]
fn the_checker_finds_that_each_part_of_the_rule_is_needed() {
    assert_found(Bug::VotesBelowFloor, THREE);
    assert_found(Bug::VoteNotStored, THREE);
    assert_found(Bug::TrustsAnyRecord, THREE);
    assert_found(Bug::MissesOnePeer, FIVE);
    assert_found(Bug::PollsOnce, THREE_RESTARTS_AMID_POLLS);
}

#[test]
#[ignore = "it takes minutes: run it after a change to the barrier or to the rules of membership"]
fn larger_scopes_of_membership_are_safe_and_need_each_rule() {
    assert_safe(Scope { faults: &[Rewind], ..THREE_TO_FOUR });
    assert_safe(FOUR_TO_FIVE);
    assert_found(Bug::DemotedStands, FOUR_TO_THREE);
    assert_found(Bug::TrustsOwnMembership, FOUR_TO_FIVE);
    assert_found(Bug::MissesStaging, FOUR_TO_FIVE);
}
