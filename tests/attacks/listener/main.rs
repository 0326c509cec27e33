//! Attacks the public ports of a fleet on loopback, while honest clients use it.
//!
//! Every honest call must succeed within 10 s, both before and after a leader is killed. The attack
//! goes on until the last call has ended. Run these with `tests/attacks/run listener`.

mod attacker;
mod attacks;
mod callers;
mod honest;
mod rekey;
mod trusting;
mod world;

use std::time::Duration;

use meterline_cluster::Group;
use tokio::time::sleep;

use crate::{
    attacks::{Attack, Siege},
    honest::Honest,
    world::{HUB, Kind, World},
};

/// Long enough for the honest providers to become established.
const WARM_UP: Duration = Duration::from_secs(5);
/// How long the attack runs before the leader is killed, and how long new calls begin after that.
const BEFORE_KILL: Duration = Duration::from_secs(7);
const AFTER_KILL: Duration = Duration::from_secs(4);

/// Runs each attack with so many connections to each node of those kinds.
async fn withstand(kinds: &[Kind], attacks: &[(Attack, u32)], loses_leader: Group) {
    withstand_in(World::start().await, kinds, attacks, loses_leader).await;
}

async fn withstand_in(
    world: World,
    kinds: &[Kind],
    attacks: &[(Attack, u32)],
    loses_leader: Group,
) {
    let honest = Honest::start(&world).await;
    sleep(WARM_UP).await;
    let leader = world.fleet.leader(loses_leader).await.unwrap();
    let before_mib = world.resident_mib();
    honest.begin_phase("attacked");
    let siege = Siege::begin(&world.targets(kinds), attacks);
    sleep(BEFORE_KILL).await;
    honest.begin_phase("without its leader");
    leader.kill();
    sleep(AFTER_KILL).await;
    let failures = honest.finish().await;
    let after_mib = world.resident_mib();
    siege.end();
    world.fleet.crashed().unwrap();
    assert!(failures.is_empty(), "{failures:#?}");
    for (node, after_mib) in after_mib {
        let grown_mib = after_mib.saturating_sub(before_mib[&node]);
        println!("{node} grew by {grown_mib} MiB");
        assert!(grown_mib < world.most_growth_mib(node), "{node} grew by {grown_mib} MiB");
    }
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn strangers_cannot_take_the_threads_of_a_hub_or_a_relay() {
    let attacks = [(Attack::Rekey, 256), (Attack::Hellos, 100), (Attack::Queries, 100)];
    withstand(&[Kind::Hub, Kind::Relay], &attacks, HUB).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn strangers_cannot_stop_proofs_or_the_ledger() {
    let attacks =
        [(Attack::Rekey, 200), (Attack::Hellos, 50), (Attack::Queries, 50), (Attack::Silent, 600)];
    withstand(&[Kind::Validator, Kind::Ledger], &attacks, Group::Ledger).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn idle_connections_lock_nobody_out() {
    let attacks = [(Attack::Squat, 1200), (Attack::Silent, 1500)];
    withstand(&[Kind::Hub, Kind::Relay], &attacks, HUB).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn free_identities_do_not_starve_established_providers() {
    let attacks = [(Attack::Forged, 400), (Attack::SelfPay, 400)];
    withstand(&[Kind::Hub, Kind::Relay], &attacks, HUB).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn replays_and_junk_in_many_payers_names_starve_nobody() {
    let attacks = [(Attack::Replays, 200), (Attack::Impersonate, 200)];
    withstand(&[Kind::Hub, Kind::Relay], &attacks, HUB).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn free_identities_cannot_stop_proofs_or_the_ledger() {
    let attacks = [(Attack::Forged, 100), (Attack::Replays, 100), (Attack::Squat, 1100)];
    withstand(&[Kind::Validator, Kind::Ledger], &attacks, Group::Ledger).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn callers_who_take_no_replies_keep_no_node_beyond_its_budget() {
    let kinds = [Kind::Hub, Kind::Relay, Kind::Validator, Kind::Ledger];
    withstand_in(World::with_small_budgets().await, &kinds, &[(Attack::Hoard, 300)], HUB).await;
}

#[tokio::test]
#[ignore = "run by tests/attacks/run"]
async fn idle_connections_do_not_keep_the_memory_that_they_once_filled() {
    const CONNECTIONS: u32 = 500;
    let world = World::start().await;
    let honest = Honest::start(&world).await;
    let replica = world.fleet.members(HUB).next().unwrap();
    let before_mib = world::resident_mib(replica);
    let siege = Siege::begin(&world.targets(&[Kind::Hub])[..1], &[(Attack::Bloat, CONNECTIONS)]);
    siege.until_done(CONNECTIONS).await;
    let after_mib = world::resident_mib(replica);
    let failures = honest.finish().await;
    siege.end();
    println!("the replica grew from {before_mib} to {after_mib} MiB");
    assert!(after_mib < before_mib + 3 * world::BUFFER_MIB);
    assert!(failures.is_empty(), "{failures:#?}");
}
