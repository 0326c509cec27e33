//! Plays the model's random runs on the real ledger, hub and validators, with real trees, proofs and
//! signatures. Every verdict, leaf, root and payout must agree, for refused actions too.
//!
//! Set `RUNS` for a longer search. Runs with a restored hub or a late admission are left out.

mod hub;
mod ledger;
mod translate;
mod validator;

use meterline_model::settlement::{Action, KEYS, Pace, Run, Scenario, Step, World, random_run};
use rayon::prelude::*;

use crate::{hub::Hub, ledger::Ledger, validator::Validator};

struct Real {
    scenario: Scenario,
    ledger: Ledger,
    hub: Hub,
    validators: Vec<Validator>,
    /// How many offers the validators refused, and how many they signed.
    verdicts: [usize; 2],
}

impl Real {
    fn new(scenario: Scenario) -> Self {
        let ledger = Ledger::new(&scenario);
        let validators = (0..KEYS).map(|_| Validator::new(&ledger, &scenario)).collect();
        Self { scenario, hub: Hub::new(&scenario), ledger, validators, verdicts: [0; 2] }
    }

    fn play(&mut self, before: &World, step: &Step) {
        let after = &step.world_after;
        match step.action {
            Action::ReadBlock => self.hub.read(self.ledger.page(before.hub.height)),
            Action::Seal => {
                let expected = self.ledger.root(after, after.hub.sealed.root);
                assert_eq!(self.hub.seal(self.ledger.id()), expected);
            }
            Action::Pay { account, provider, price } => {
                self.pay(before, step, (account, provider), price);
            }
            Action::PayAndLoseReceipt { account, provider } => {
                self.pay(before, step, (account, provider), 1);
            }
            Action::Sign { key, root } => self.offer(before, step, key, root),
            Action::Wipe { key } | Action::Rewind { key, .. } => self.wipe(key),
            _ => self.ledger.play(&self.scenario, before, step),
        }
        let newest = after.ledger.newest();
        for key in 0..KEYS {
            if !after.ledger.committee.serving().contains(key) {
                self.wipe(key);
            } else if newest != before.ledger.newest() && after.validators[key].vote == Some(newest)
            {
                self.validators[key].assert_holds_newest(&self.ledger);
            }
        }
        self.ledger.assert_agrees(after);
        self.hub.assert_agrees(after);
    }

    fn wipe(&mut self, key: usize) {
        self.validators[key] = Validator::new(&self.ledger, &self.scenario);
    }

    fn pay(&mut self, before: &World, step: &Step, (account, provider): (usize, usize), price: u8) {
        let total = before.hub.leaves.pairs[account][provider] + price;
        // The hub's node checks the lease and the signature before its state machine sees a voucher.
        if before.has_lease(&self.scenario) && total <= self.scenario.signed[account][provider] {
            let voucher = translate::voucher(self.ledger.id(), account, provider, total);
            assert_eq!(self.hub.pay(voucher), step.is_accepted);
        }
    }

    fn offer(&mut self, before: &World, step: &Step, key: usize, id: u8) {
        // A real validator reads the ledger to its end first. One that lags in the model may sign
        // only roots that can no longer land, so there is nothing to compare.
        let is_up_to_date = before.validators[key].base == Some(before.ledger.newest());
        if !is_up_to_date || before.ledger.frozen_at.is_some() {
            return;
        }
        let offer = if id == before.hub.sealed.root {
            self.hub.offer()
        } else {
            translate::forged_offer(self.ledger.id(), &self.scenario, before, id)
        };
        let validator = &mut self.validators[key];
        validator.catch_up(&self.ledger, before);
        let verdict = validator.consider(self.ledger.root(before, id), &offer);
        assert_eq!(verdict.is_ok(), step.is_accepted, "{verdict:?} for {:?}", before.root(id));
        self.verdicts[usize::from(verdict.is_ok())] += 1;
    }
}

/// Says where a replay was, if an assertion fails.
struct Position(u64, usize, Action);

impl Drop for Position {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("seed {}, step {}: {:?}", self.0, self.1, self.2);
        }
    }
}

/// Returns how many offers were refused and signed, and how many roots and replacements landed.
fn replay(seed: u64, run: &Run) -> [usize; 4] {
    let mut real = Real::new(run.scenario);
    let mut before = &World::new(&run.scenario);
    for (index, step) in run.steps.iter().enumerate() {
        let _position = Position(seed, index, step.action);
        real.play(before, step);
        before = &step.world_after;
    }
    let [refused, signed] = real.verdicts;
    [refused, signed, before.ledger.chain.len(), before.ledger.committee.former.iter().count()]
}

#[test]
fn the_real_code_agrees_with_the_model() {
    replay_all(Pace::Even);
}

#[test]
fn the_real_code_agrees_with_the_model_when_notices_pass_quickly() {
    replay_all(Pace::QuickNotices);
}

#[test]
fn the_real_code_agrees_with_the_model_when_receipts_are_reserved() {
    replay_all(Pace::LateProofs);
}

#[test]
fn the_real_code_agrees_with_the_model_when_credit_goes_back() {
    replay_all(Pace::Refunds);
    let is_paid = |it: &Step| matches!(it.action, Action::RepayFromFloat { .. }) && it.is_accepted;
    assert!((0..20).any(|seed| random_run(seed, Pace::Refunds).steps.iter().any(is_paid)));
}

fn replay_all(pace: Pace) {
    let seeds = std::env::var("RUNS").map_or(800, |runs| runs.parse().expect("RUNS is a number"));
    let runs = (0..seeds).into_par_iter().map(|seed| (seed, random_run(seed, pace)));
    let runs = runs.filter(|(_, run)| !run.scenario.restore && run.scenario.admitted_at == 0);
    let counts: Vec<_> = runs.map(|(seed, run)| replay(seed, &run)).collect();
    let names = ["offers refused", "offers signed", "roots landed", "validators replaced"];
    for (index, name) in names.into_iter().enumerate() {
        let total: usize = counts.iter().map(|count| count[index]).sum();
        println!("{total} {name} in {} runs", counts.len());
        assert!(total > 0, "the runs are too short to show anything");
    }
}
