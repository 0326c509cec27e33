//! Random runs, which are longer than an exhaustive search can afford and mix every fault.

use std::{collections::HashSet, mem::discriminant};

use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;

use super::{Action, Root, Scenario, World, scenario};
use crate::{Clause, Rules};

const ATTEMPTS: usize = 1500;

/// How time passes in a run. The promises are checked under each.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pace {
    /// Twelve ticks, which are as rare during the notice of a replacement as at any other time.
    Even,
    /// Twice the ticks, which come quickly during a notice, so that replacements take effect.
    QuickNotices,
    /// As `Even`, but proofs may come only after the window, so that receipts are reserved.
    LateProofs,
    /// As `Even`, and provider 0 has a float.
    Refunds,
}

impl Pace {
    pub const ALL: [Self; 4] = [Self::Even, Self::QuickNotices, Self::LateProofs, Self::Refunds];
}

/// A run that starts at `World::new(&scenario)`.
pub struct Run {
    pub scenario: Scenario,
    pub steps: Vec<Step>,
}

pub struct Step {
    pub action: Action,
    /// Refused actions are recorded too, since real code must refuse them as well.
    pub is_accepted: bool,
    pub world_after: World,
}

/// Draws a scenario and plays it. The same seed and pace always give the same run.
pub fn random_run(seed: u64, pace: Pace) -> Run {
    let rng = &mut ChaCha8Rng::seed_from_u64(seed);
    let scenario = random_scenario(rng, pace);
    let mut world = World::new(&scenario);
    let mut steps = Vec::new();
    for _ in 0..ATTEMPTS {
        let Some(action) = random_action(&world, &scenario, pace, rng) else { continue };
        let next = world.after(&scenario, action);
        world = next.unwrap_or(world);
        steps.push(Step { action, is_accepted: next.is_some(), world_after: world });
    }
    Run { scenario, steps }
}

fn random_scenario(rng: &mut ChaCha8Rng, pace: Pace) -> Scenario {
    let hot_key_stolen = rng.random_bool(0.4);
    let restore = rng.random_bool(0.2);
    let hub_stays_up = !hot_key_stolen && !restore && rng.random_bool(0.3);
    let lease = rng.random_range(1..=3);
    Scenario {
        name: "random",
        honest_hub_runs: !hot_key_stolen || rng.random(),
        hub_stays_up,
        restore,
        hot_key_stolen,
        liars: rng.random_range(0..=2),
        validators_in_step: false,
        lost_stores: 8,
        faulty_at_once: if hub_stays_up { 4 } else { 2 },
        replacements: 3,
        unused_keys_leak: rng.random_bool(0.3),
        payouts: true,
        reservations: pace == Pace::LateProofs,
        lost_receipts: true,
        closing: true,
        providers: if rng.random_bool(0.1) { 1 } else { 2 },
        signed: [(); 2].map(|()| [rng.random_range(0..6), rng.random_range(0..6)]),
        opening: [rng.random_range(1..7), rng.random_range(0..4)],
        deposits: 6,
        requests: 6,
        purchases: 2,
        float_changes: if pace == Pace::Refunds { 20 } else { 0 },
        ceiling: 3,
        day: u8::MAX,
        amounts: &[1, 2, 3],
        prices: &[1, 2],
        allowance: rng.random_range(1..=2),
        pair_limit: rng.random_range(2..=4),
        cap: rng.random_range(1..6),
        roots: 12,
        admitted_at: rng.random_range(0..3),
        ticks: if pace == Pace::QuickNotices { 24 } else { 12 },
        lease,
        silence: lease + rng.random_range(0..3),
        presentation: lease + rng.random_range(0..2),
        ..scenario::HONEST
    }
}

/// Draws a kind of action first, so that the kinds with many forms do not crowd out the others.
fn random_action(
    world: &World,
    scenario: &Scenario,
    pace: Pace,
    rng: &mut ChaCha8Rng,
) -> Option<Action> {
    if world.can_forge(scenario) && rng.random_ratio(1, 100) {
        return random_forgery(world, scenario, rng).map(Action::Forge);
    }
    let mut actions = Vec::new();
    world.possible_actions(scenario, &mut actions);
    let mut kinds: Vec<Action> = Vec::new();
    for action in &actions {
        if !kinds.iter().any(|kind| discriminant(kind) == discriminant(action)) {
            kinds.push(*action);
        }
    }
    let is_notice = world.ledger.committee.pending.is_some_and(|it| world.ledger.now < it.due);
    let hurries = is_notice && pace == Pace::QuickNotices;
    let kind = kinds.choose_weighted(rng, |kind| weight(*kind, hurries)).ok()?;
    actions.retain(|action| discriminant(action) == discriminant(kind));
    // Old roots are mostly dead, so most draws among them would be wasted.
    if rng.random_ratio(3, 4) {
        actions.retain(|action| match *action {
            Action::Sign { root, .. } | Action::Post { root, .. } => {
                world.root(root).previous == world.ledger.newest()
            }
            _ => true,
        });
    }
    actions.choose(rng).copied()
}

/// Actions that end or stall a hub are rare, so that most runs get far.
fn weight(kind: Action, hurries: bool) -> u32 {
    use Action::*;
    match kind {
        ReplaceWithoutRoot | MisdirectValidators | ValidatorsLeave | PowerCut => 0,
        // A notice is long, and must pass before the run has used up its roots.
        Tick if hurries => 200,
        FreezeByOwner | Close | StealKey { .. } => 1,
        FreezeForSilence | FreezeForFraud | Failover | Backup | Restore => 5,
        Tick | Wipe { .. } | Rewind { .. } | ApproveReplacement { .. } | BuyPair { .. } => 20,
        Deposit { .. } | RequestWithdrawal { .. } | PayAndLoseReceipt { .. } => 20,
        SetFloat { .. } | FundFloat { .. } | SetCeiling { .. } => 10,
        Sign { .. } | CatchUp { .. } | ReadBlock | Pay { .. } => 400,
        _ => 100,
    }
}

/// Half of these roots would pass a validator. The others would pass one that skipped a single check.
fn random_forgery(world: &World, scenario: &Scenario, rng: &mut ChaCha8Rng) -> Option<Root> {
    use Clause::*;
    let checks = [
        PairHasVoucher,
        NoLeafFalls,
        AccountExists,
        ProviderExists,
        DepositedMatches,
        SpentIsSum,
        NoOverdraft,
        RequestsAreReleased,
    ];
    let seen = rng.random_range(world.newest().seen..=world.ledger.height());
    let true_roots = world.forgeries(scenario, seen);
    if rng.random() {
        return true_roots.choose(rng).copied();
    }
    let careless = Scenario { rules: Rules::Without(*checks.choose(rng)?), ..*scenario };
    let true_roots = HashSet::<Root>::from_iter(true_roots);
    let mut false_roots = world.forgeries(&careless, seen);
    false_roots.retain(|root| !true_roots.contains(root));
    false_roots.choose(rng).copied()
}
