//! One false node among three.

use meterline_ledger_client::Ledger;
use meterline_protocol::Amount;

use crate::{
    FUNDS, funded, pay,
    solana::{Faults, Node},
    within,
    world::{World, key, pass},
};

#[tokio::test(start_paused = true)]
async fn what_one_node_of_three_invents_or_hides_is_not_shown() {
    for (truth, lie) in [(0, 7), (7, 0), (7, 8)] {
        for place in 0..3 {
            let (world, invented) = (World::new(), World::new());
            world.fund(&key(3), truth);
            invented.fund(&key(3), lie);
            pass(10).await;
            let mut nodes = [invented.node(), world.node(), world.node()];
            nodes.rotate_right(place);
            let (_mirror, ledger) = (world.start(0, &nodes), world.client(&[0]));
            for _ in 0..2 {
                assert_eq!(
                    within(60, ledger.balance(key(3).public())).await,
                    Some(Ok(Amount(truth)))
                );
                pass(20).await;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn two_sound_nodes_of_three_keep_up_with_a_busy_program() {
    for faults in [
        Faults { chance: 1.0, ..Faults::default() },
        Faults { chance: 0.3, ..Faults::default() },
        Faults { stuck_at: Some(50), ..Faults::default() },
        Faults { claimed_slot: Some(u64::MAX), ..Faults::default() },
        Faults { claimed_slot: Some(1 << 40), ..Faults::default() },
        Faults { lag: 60, ..Faults::default() },
    ] {
        for place in 0..3 {
            let world = funded().await;
            let slower = Faults { lag: 3, ..Faults::default() };
            let mut nodes = [faults.clone(), slower, Faults::default()]
                .map(|it| Node::new(&world.solana, 0, it));
            nodes.rotate_right(place);
            let (_mirror, ledger) = (world.start(0, &nodes), world.client(&[0]));
            let payments = (0..100).map(async |n| {
                tokio::time::sleep(std::time::Duration::from_millis(200 * n)).await;
                within(20, ledger.execute(&key(1), pay(2, 1))).await.unwrap().unwrap();
            });
            futures_util::future::join_all(payments).await;
            assert_eq!(ledger.balance(key(2).public()).await, Ok(Amount(FUNDS + 100)));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_quorum_that_limits_its_rates_gets_past_a_busy_slot() {
    let world = World::new();
    (0..40).for_each(|_| _ = world.fund(&key(3), 1));
    pass(10).await;
    let faults = |most| Faults { fetches_a_second: Some(most), ..Faults::default() };
    let _mirror =
        world.start(0, &[20, 4, 4].map(|most| Node::new(&world.solana, most.into(), faults(most))));
    assert_eq!(within(90, world.client(&[0]).balance(key(3).public())).await, Some(Ok(Amount(40))));
}
