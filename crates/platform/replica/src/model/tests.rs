//! The scopes that are checked. Run with `--nocapture` to see their sizes and the counterexamples.

use stateright::{Checker, CheckerBuilder, HasDiscoveries};

use super::{Fault::*, *};

const EVERY_FAULT: &[Fault] = &[Kill, PowerLoss, Wipe, Rewind];

/// Three replicas, one election, one write, and two restarts of any kind.
const THREE: Scope = Scope {
    replicas: 3,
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
    assert!(seen.disk_repaired.load(Relaxed));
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

fn assert_found(bug: Bug, scope: Scope) {
    // A breadth-first search finds a short counterexample.
    let checked = checker(scope, Some(bug)).spawn_bfs().join();
    let found = checked.discoveries().into_iter().next();
    let (property, path) = found.unwrap_or_else(|| panic!("{bug:?} was not found"));
    println!("with {bug:?} it is false that {property}: {:?}", path.into_actions());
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
