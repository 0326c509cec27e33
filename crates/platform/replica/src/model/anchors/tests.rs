//! The scopes that are checked. Run with `--nocapture` to see their sizes and the counterexamples.

use stateright::{Checker, Model};

use super::{Broken::*, Mistake::*, *};

const fn scope<const N: usize>(runs: u8, restores: u8, stops: Option<u8>) -> Group<N> {
    let (writes, returns, validators, is_coarse) = (0, 0, 1, stops.is_some());
    Group {
        runs,
        writes,
        restores,
        returns,
        stops,
        is_coarse,
        validators,
        change: None,
        mistake: None,
    }
}

const THREE: Group<3> = scope(2, 2, None);
const FIVE: Group<5> = scope(2, 3, Some(3));
const TWO_RETURN: Group<3> = Group { returns: 2, ..THREE };

fn search<const N: usize>(group: Group<N>) -> Option<Broken> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(4));
    let checked = group.checker().threads(threads).spawn_bfs().join();
    println!("{} states of {N} replicas in {group:?}", checked.unique_state_count());
    let path = checked.discovery("sound")?;
    let broken = path.last_state().err();
    path.into_actions().iter().for_each(|(step, _)| println!("    {step:?}"));
    broken
}

#[test]
fn three_replicas_keep_all_that_is_anchored() {
    assert_eq!(search(THREE), None);
}

#[test]
fn so_do_five() {
    assert_eq!(search(FIVE), None);
    assert_eq!(search(Group { mistake: Some(CountItself), ..FIVE }), Some(Anchored));
}

fn assert_kept_through(change: Change) {
    let group = Group { change: Some(change), ..scope::<4>(2, 2, Some(2)) };
    assert_eq!(search(group), None);
    assert_eq!(search(Group { mistake: Some(NeverAsk), ..group }), Some(Anchored));
}

#[test]
fn so_does_a_group_that_gains_a_voter() {
    assert_kept_through(Change::Promote);
}

#[test]
#[ignore = "takes a minute"]
fn so_does_one_that_loses_one() {
    assert_kept_through(Change::Remove);
}

#[test]
fn the_checker_finds_what_is_not_promised_and_that_each_part_of_the_rule_is_needed() {
    for (mistake, broken) in [
        (PromiseAll, Kept),
        (NoFloor, Alarm),
        (NeverAsk, Anchored),
        (CountItself, Anchored),
        (CountWaitingPeers, Anchored),
    ] {
        assert_eq!(search(Group { mistake: Some(mistake), ..THREE }), Some(broken), "{mistake:?}");
    }
    assert!(search(Group { mistake: Some(AnchorBeforeTheCommit), ..THREE }).is_some());
    assert_eq!(search(Group { mistake: Some(AskTooFew), validators: 3, ..THREE }), Some(Anchored));
}

#[test]
#[ignore = "takes minutes"]
fn larger_scopes_keep_all_that_is_anchored() {
    assert_eq!(search(Group { validators: 3, ..scope::<3>(2, 3, None) }), None);
    assert_eq!(search(Group { writes: 1, ..scope::<3>(2, 3, None) }), None);
    assert_eq!(search(scope::<3>(3, 2, None)), None);
    assert_eq!(search(TWO_RETURN), None);
    assert_eq!(search(scope::<5>(2, 3, Some(4))), None);
    for change in [Change::Promote, Change::Remove] {
        assert_eq!(
            search(Group { change: Some(change), is_coarse: false, ..scope::<4>(2, 2, Some(2)) }),
            None
        );
    }
}

#[test]
#[ignore = "takes minutes"]
fn the_checker_finds_the_mistakes_that_need_a_machine_to_return() {
    for mistake in [NoGuard, NoRuns, ForgetTheAnchor, ResumedStartDoesNotAsk] {
        assert!(search(Group { mistake: Some(mistake), ..TWO_RETURN }).is_some(), "{mistake:?}");
    }
}
