//! With every clause in force, no promise can be broken.

use std::collections::HashSet;

use meterline_model::{
    Promises, Rules,
    cap::{Behaviour, DefaultCap},
    handover::Handover,
    search,
    settlement::{Action, Pace, random_run, scenario},
};
use rayon::prelude::*;

#[test]
fn every_state_of_every_scenario_keeps_the_promises() {
    scenario::ALL.par_iter().with_max_len(1).for_each(|scenario| match search(*scenario) {
        Ok(states) => println!("{states:>9} states: {}", scenario.name),
        Err(counterexample) => panic!("{}: {counterexample}", scenario.name),
    });
}

#[test]
fn leadership_settles_on_a_replica_that_can_post() {
    println!("{:>9} states: handover", search(Handover { rules: Rules::All }).unwrap());
}

#[test]
fn the_default_cap_stops_no_steady_provider_and_bounds_every_liar() {
    use Behaviour::*;
    for hub in [Honest, Withholds, Backdates, GivesGifts, BuysCredit] {
        let states = search(DefaultCap { rules: Rules::All, hub }).unwrap();
        println!("{states:>9} states: default cap, {hub:?}");
    }
}

/// Set `RUNS` for a longer search.
#[test]
fn random_runs_keep_the_promises() {
    let runs = std::env::var("RUNS").map_or(2000, |runs| runs.parse().expect("RUNS is a number"));
    let runs = (0..runs).into_par_iter().flat_map_iter(|seed| Pace::ALL.map(|pace| (seed, pace)));
    runs.for_each(|(seed, pace)| {
        let run = random_run(seed, pace);
        let accepted = Vec::from_iter(run.steps.iter().filter(|step| step.is_accepted));
        for (index, step) in accepted.iter().enumerate() {
            if let Err(violation) = run.scenario.check(&step.world_after) {
                let actions = Vec::from_iter(accepted[..=index].iter().map(|step| step.action));
                panic!(
                    "seed {seed}, {pace:?}: {violation:?} in {:?} after {actions:?}",
                    run.scenario
                );
            }
        }
    });
}

/// A random run that stalled early would pass the test above without showing anything.
#[test]
fn random_runs_reach_the_end_of_a_hubs_life() {
    reach_every_milestone(Pace::QuickNotices, 2);
    // A notice takes up to ten of these runs' twelve ticks.
    reach_every_milestone(Pace::Even, 1);
}

fn reach_every_milestone(pace: Pace, replacements: usize) {
    let mut reached = HashSet::new();
    for run in (0..200).map(|seed| random_run(seed, pace)) {
        for step in &run.steps {
            let ledger = &step.world_after.ledger;
            let milestones = [
                ("ten roots", ledger.chain.len() >= 10),
                ("the replacements", ledger.committee.former.iter().count() >= replacements),
                ("a presented receipt", ledger.recovered != [0, 0]),
                ("an empty pool", ledger.frozen_at.is_some() && ledger.pool == 0),
                ("a refused root", matches!(step.action, Action::Sign { .. }) && !step.is_accepted),
            ];
            reached.extend(milestones.iter().filter(|(_, is_met)| *is_met).map(|(name, _)| *name));
        }
    }
    assert_eq!(reached.len(), 5, "the runs at {pace:?} reached only {reached:?}");
}
