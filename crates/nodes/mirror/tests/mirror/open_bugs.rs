//! What a mirror should withstand, and does not.

use futures_util::future::join_all;
use meterline_ledger_client::Ledger;
use meterline_protocol::{Amount, HubId, ledger::Action};

use crate::{
    funded, pay,
    solana::{Faults, Node},
    within,
    world::{FREE_ACCOUNTS, PRIORITY, World, key, pass},
};

#[tokio::test(start_paused = true)]
#[ignore = "known bug: journal/bug-new-mirror-needs-all-history.md"]
async fn a_mirror_with_no_checkpoint_starts_from_a_node_that_prunes() {
    let world = funded().await;
    let faults = Faults { pruned_to: world.solana.finalized(), ..Faults::default() };
    let _mirror = world.start(0, &[Node::new(&world.solana, 0, faults)]);
    assert!(within(60, world.client(&[0]).balance(key(1).public())).await.is_some());
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug: journal/bug-new-mirror-believes-one-node.md"]
async fn what_one_node_of_three_invents_is_not_shown() {
    let (world, invented) = (World::new(), World::new());
    invented.fund(&key(3), 7);
    pass(10).await;
    let _mirror = world.start(0, &[invented.node(), world.node(), world.node()]);
    assert_ne!(within(60, world.client(&[0]).balance(key(3).public())).await, Some(Ok(Amount(7))));
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug: journal/bug-new-exits-can-be-outbid.md"]
async fn an_exit_gets_in_although_others_bid_more_than_usual() {
    let world = funded().await;
    let faults = Faults { least_bid: 2 * PRIORITY, ..Faults::default() };
    let _mirror = world.start(0, &[Node::new(&world.solana, 0, faults)]);
    let freeze = Action::Freeze { hub: HubId(0) };
    assert!(matches!(within(200, world.client(&[0]).submit(&key(1), freeze)).await, Some(Ok(_))));
}

#[tokio::test(start_paused = true)]
#[ignore = "known bug: journal/bug-new-strangers-use-up-a-mirrors-rent.md"]
async fn one_sender_does_not_use_up_the_others_new_accounts() {
    let world = funded().await;
    let (_mirror, ledger, stranger) = (world.start(0, &[world.node()]), world.client(&[0]), key(1));
    join_all((0..FREE_ACCOUNTS as u8).map(|n| ledger.execute(&stranger, pay(20 + n, 1)))).await;
    assert!(matches!(within(60, ledger.execute(&key(2), pay(3, 1))).await, Some(Ok(_))));
}
